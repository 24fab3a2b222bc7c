//! Digests the rows that a target's files hold.

use rebundle_columnar::{Input, Scan, ScanOptions, scan_schema};
use rebundle_digest::Digester;
use rebundle_model::Problem;
use rebundle_model::connection::StoreAccess;
use rebundle_model::digest::RowDigest;
use rebundle_model::inspection::DigestRows;
use rebundle_model::schema::Columns;
use rebundle_sources::stores::{inputs, read_problem, unless_unreadable};

/// It decodes every column, so it reads one file at a time.
pub async fn of_bundles(
    store: &StoreAccess,
    question: DigestRows,
) -> anyhow::Result<Vec<Option<RowDigest>>> {
    let files = question.bundles.iter().flatten().map(|it| it.as_source(&store.bucket));
    let mut digests = Vec::new();
    for input in inputs(store, files)? {
        digests.push(unless_unreadable(store, &input, || of_file(&question, &input)).await?);
    }
    let sum = |files: &Vec<_>| digests.drain(..files.len()).sum();
    Ok(question.bundles.iter().map(sum).collect())
}

async fn of_file(question: &DigestRows, input: &Input) -> Result<RowDigest, Problem> {
    let schema = scan_schema(&Columns::Target(question.columns.clone()))?;
    let mut scan = Scan::start(vec![input.clone()], ScanOptions::new(schema));
    let mut digester = Digester::new(question.key, &question.columns, None);
    while let Some(read) = scan.next().await.map_err(read_problem)? {
        digester.add(&read.batch)?;
    }
    Ok(digester.take())
}

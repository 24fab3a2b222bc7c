//! Compares files of a target with what their jobs recorded.

use std::sync::Arc;

use object_store::ObjectStore;
use rebundle_columnar::Footer;
use rebundle_model::connection::StoreAccess;
use rebundle_model::inspection::{CheckFiles, Condition};
use rebundle_model::job::DataFile;
use rebundle_model::{Problem, ProblemKind};
use rebundle_sources::steps::concurrently;
use rebundle_sources::stores::{Content, WITNESS, read_problem};

pub async fn check(store: &StoreAccess, question: CheckFiles) -> anyhow::Result<Vec<Condition>> {
    let CheckFiles { files, counts_rows } = question;
    let store: Arc<dyn ObjectStore> = Arc::new(rebundle_s3::connect(store)?);
    concurrently(files, || (), |file| condition(store.clone(), file, counts_rows)).await
}

async fn condition(
    store: Arc<dyn ObjectStore>,
    file: DataFile,
    counts_rows: bool,
) -> anyhow::Result<Condition> {
    let problem: Problem = match difference(&store, &file, counts_rows).await {
        Ok(difference) => return Ok(difference.map_or(Condition::Sound, Condition::Damaged)),
        Err(error) => error.downcast()?,
    };
    match problem.kind {
        ProblemKind::Conflict => Ok(Condition::Damaged(problem.message)),
        ProblemKind::Invalid => Ok(Condition::Refused(problem)),
        _ => Err(problem.into()),
    }
}

async fn difference(
    store: &Arc<dyn ObjectStore>,
    file: &DataFile,
    counts_rows: bool,
) -> anyhow::Result<Option<String>> {
    let content = Content::read_beside(store, &file.key, None, WITNESS).await?;
    let difference =
        content.difference(file).map(|it| format!("{it}, so it has changed since it was uploaded"));
    if difference.is_some() || !counts_rows {
        return Ok(difference);
    }
    let etag = content.etag.as_ref().unwrap_or(&file.etag);
    let rows = Footer::read(store, &file.key, file.bytes, etag).await.map_err(read_problem)?.rows();
    Ok((rows != file.rows).then(|| format!("{} has {rows} rows, not {}", file.key, file.rows)))
}

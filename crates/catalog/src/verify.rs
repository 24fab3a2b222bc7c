//! Has workers compare a target's files with what their jobs recorded.

use std::ops::Range;

use axum::extract::State;
use rebundle_catalog_core::records::TableKind;
use rebundle_catalog_core::{Records, Result, read};
use rebundle_model::api::tables::{DamagedFile, Verify};
use rebundle_model::inspection::{CheckFiles, Condition};
use rebundle_model::inspection_link::Asker;
use rebundle_model::job::DataFile;
use rebundle_model::{BUNDLE_BLOCKS, BundleId, JobId, Problem, TableName};
use rebundle_node::http::{Json, Path};
use rebundle_node::{ApiResult, Caller};

use crate::{Shared, listings, stored};

/// List the damaged files of a target
///
/// Workers read every file of the bundles that overlap `blocks`.
#[utoipa::path(post, path = "/api/v1/tables/{table}/verify", request_body = Verify,
    params(("table" = String, Path)),
    responses((status = OK, body = [DamagedFile]), (status = "default", body = Problem)))]
pub async fn verify(
    State(shared): State<Shared>,
    caller: Caller,
    Path(name): Path<TableName>,
    Json(Verify { blocks }): Json<Verify>,
) -> ApiResult<Vec<DamagedFile>> {
    caller.require_user()?;
    if blocks.start >= blocks.end {
        return Err(Problem::invalid(format!("the blocks {blocks} are none at all")).into());
    }
    let bundles = BundleId::of_block(blocks.start)..BundleId(blocks.end.div_ceil(BUNDLE_BLOCKS));
    let subject = name.clone();
    let table = stored::read(&shared.state, move |it| read::find_table(it, &subject)).await?;
    let cost = table.map_or(0, |table| {
        let all = table.totals.bundles.max(1);
        listings::cost(&table) / all * all.min(bundles.end.0 - bundles.start.0)
    });
    let _credit = shared.node.answers().credit(&caller.name(), cost).await?;
    let held = shared.read(move |records| files(records, &name, bundles)).await?;
    let (asker, files) = (Asker::User(caller.name()), held.iter().map(|it| it.1.clone()).collect());
    let question = |files| CheckFiles { files, counts_rows: true, patience: None };
    let conditions = shared.inspector.ask_in_batches(asker, files, |it| it.bytes, question).await?;
    let mut damaged = Vec::new();
    for (job, file) in held {
        match conditions[&file.key].clone() {
            Condition::Sound => {}
            Condition::Damaged(cause) => damaged.push(DamagedFile { job, file: file.key, cause }),
            Condition::Refused(problem) => return Err(problem.into()),
        }
    }
    Ok(Json(damaged))
}

fn files(
    records: &dyn Records,
    name: &TableName,
    bundles: Range<BundleId>,
) -> Result<Vec<(JobId, DataFile)>> {
    let table = read::table(records, name)?;
    if matches!(table.kind, TableKind::Imported(_)) {
        return Err(Verify::of_a_source(name));
    }
    let held = read::partitions(records, &table, table.version, bundles)?.into_iter();
    let files = held.flat_map(|held| {
        let files = held.content.into_iter().flat_map(|content| content.files);
        files.map(move |file| (held.job.clone(), file))
    });
    Ok(files.collect())
}

//! Has workers compare a target's files with what their jobs recorded, and plans their repair.

use std::ops::Range;

use axum::extract::State;
use rebundle_catalog_core::records::{Content, Held, TableKind};
use rebundle_catalog_core::{Answer, Command, Records, Result, read, repairs};
use rebundle_model::api::repair::Repair;
use rebundle_model::api::tables::{DamagedFile, Verify};
use rebundle_model::inspection::{CheckFiles, Condition, DigestRows};
use rebundle_model::inspection_link::Asker;
use rebundle_model::replay::ReplayPlan;
use rebundle_model::{BUNDLE_BLOCKS, BundleId, BundleSet, Problem, TableName};
use rebundle_node::http::{Json, Path};
use rebundle_node::{ApiResult, Caller};

use crate::{Shared, listings, stored};

/// Keeps one transaction short, since commits wait behind it.
const DIGESTS_AT_ONCE: usize = 500;

/// List the damaged files of a target
///
/// Workers read every file of the bundles that overlap `blocks`. Sound ones whose rows have no digest
/// get one, which a later repair needs.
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
    let partitions = shared.read(move |records| partitions(records, &name, bundles)).await?;
    let held = Vec::from_iter(partitions.iter().flat_map(|held| {
        let files = held.content.iter().flat_map(|content| &content.files);
        files.map(|file| (held.job.clone(), file.clone()))
    }));
    let (asker, files) = (Asker::User(caller.name()), held.iter().map(|it| it.1.clone()).collect());
    let question = |files| CheckFiles { files, counts_rows: true, patience: None };
    let conditions =
        shared.inspector.ask_in_batches(asker.clone(), files, |it| it.bytes, question).await?;
    let mut damaged = Vec::new();
    for (job, file) in held {
        match conditions[&file.key].clone() {
            Condition::Sound => {}
            Condition::Damaged(cause) => damaged.push(DamagedFile { job, file: file.key, cause }),
            Condition::Refused(problem) => return Err(problem.into()),
        }
    }
    let unsound: BundleSet = damaged.iter().map(|it| it.job.bundle).collect();
    let sound = partitions.into_iter().filter(|held| !unsound.contains(held.job.bundle));
    add_digests(&shared, asker, sound.filter_map(|held| held.content).collect()).await?;
    Ok(Json(damaged))
}

async fn add_digests(shared: &Shared, asker: Asker, sound: Vec<Content>) -> Result<()> {
    for (columns, contents) in shared.read(move |it| repairs::undigested(it, sound)).await? {
        let Answer::DigestKey(Some(key)) = shared.inbox.command(Command::DigestKey).await? else {
            unreachable!("a server can draw a key")
        };
        let jobs = Vec::from_iter(contents.iter().map(|it| it.staged_by.clone()));
        let question = |batch: Vec<Content>| {
            let bundles = batch.into_iter().map(|it| it.files).collect();
            DigestRows { key, columns: columns.clone(), bundles }
        };
        let digests = shared
            .inspector
            .ask_in_batches(asker.clone(), contents, Content::bytes, question)
            .await?;
        let found = jobs.into_iter().zip(digests).filter_map(|(job, it)| Some((job, it?)));
        for batch in Vec::from_iter(found).chunks(DIGESTS_AT_ONCE) {
            shared.inbox.command(Command::AddDigests(batch.to_vec())).await?;
        }
    }
    Ok(())
}

pub async fn plan_repair(
    State(shared): State<Shared>,
    caller: Caller,
    Json(repair): Json<Repair>,
) -> ApiResult<ReplayPlan> {
    caller.require_scheduler()?;
    Ok(Json(shared.read(move |records| repairs::plan(records, &repair)).await?))
}

fn partitions(
    records: &dyn Records,
    name: &TableName,
    bundles: Range<BundleId>,
) -> Result<Vec<Held>> {
    let table = read::table(records, name)?;
    if matches!(table.kind, TableKind::Imported(_)) {
        return Err(Verify::of_a_source(name));
    }
    read::partitions(records, &table, table.version, bundles)
}

//! Has workers compare a target's files with what their jobs recorded, and plans their repair.

use std::ops::Range;
use std::time::Duration;

use axum::extract::State;
use rebundle_catalog_core::records::{Content, Held, TableKind};
use rebundle_catalog_core::repairs::EarlierImport;
use rebundle_catalog_core::{Answer, Command, Records, Result, read, repairs};
use rebundle_model::api::repair::Repair;
use rebundle_model::api::tables::{DamagedFile, Verify};
use rebundle_model::inspection::{CheckFiles, CheckFooters, Condition, DigestRows};
use rebundle_model::inspection_link::Asker;
use rebundle_model::replay::ReplayPlan;
use rebundle_model::table::TablePin;
use rebundle_model::{BUNDLE_BLOCKS, BundleId, BundleSet, Problem, TableName};
use rebundle_node::http::{Json, Path};
use rebundle_node::{ApiResult, Caller};
use tokio::time::{Instant, timeout_at};

use crate::{Shared, listings, stored};

/// Keeps one transaction short, since commits wait behind it.
const DIGESTS_AT_ONCE: usize = 500;
/// A repair reads an earlier import's own files, unless workers have found one lost by then.
const FOOTERS_PATIENCE: Duration = Duration::from_secs(20);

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
    let read = move |records: &dyn Records| {
        let plan = repairs::plan(records, &repair)?;
        Ok((repairs::earlier_imports(records, &plan)?, plan))
    };
    let (earlier, mut plan) = shared.read(read).await?;
    let deadline = Instant::now() + FOOTERS_PATIENCE;
    // A new export may stand for a lost one. The replay's digests show whether it gives the same rows.
    for EarlierImport { version, own_files, present } in earlier {
        let (asker, question) = (Asker::User(caller.name()), |files| CheckFooters { files });
        let lost = shared.inspector.ask_in_batches(asker, own_files, |_| 0, question);
        if matches!(timeout_at(deadline, lost).await, Ok(Ok(lost)) if !lost.is_empty()) {
            let pins = plan.steps.iter_mut().flat_map(|it| &mut it.whole);
            for pin in pins.filter(|it| (it.id, it.version) == (present.id, version)) {
                *pin = TablePin { name: pin.name.clone(), ..present.clone() };
            }
        }
    }
    Ok(Json(plan))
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

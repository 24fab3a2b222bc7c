//! Has workers read the block hashes of imports, and applies the core's [`Check`] of them to an import,
//! a submit or a publish, beside the catalog's loop.

use axum::extract::State;
use futures::{StreamExt, TryStreamExt, stream};
use rebundle_catalog_core::censuses::Stamps;
use rebundle_catalog_core::chains::{Check, Memo, refuse_broken_links, refuse_to_follow_orphans};
use rebundle_catalog_core::records::{Table, TableKind};
use rebundle_catalog_core::{Records, Result, block_hashes, hashes, read, refresh};
use rebundle_model::api::tables::{Import, ImportFlags};
use rebundle_model::chains::{
    ChainChanges, ChainCheck, ChainQuestion, ChainsByBundle, ImportHashes, MAX_BUNDLES_OF_HASHES,
    Meeting,
};
use rebundle_model::connection::KeyPair;
use rebundle_model::inspection::ReadChains;
use rebundle_model::inspection_link::Asker;
use rebundle_model::{BlockSet, BundleSet, Problem, TableId, TableName};
use rebundle_node::http::{Json, Path};
use rebundle_node::{ApiResult, Caller};

use crate::import::ledger::Ledger;
use crate::{Shared, stored, upgrade};

const PAGES_AT_ONCE: usize = 8;

async fn read_chains(
    (shared, ledger): (&Shared, &Ledger),
    (keys, asker): (Option<KeyPair>, Asker),
    mut question: ReadChains,
) -> Result<ChainsByBundle> {
    let (mut recalled, mut all) =
        (ledger.recall_chains(&shared.bucket, &mut question).await, ChainsByBundle::new());
    if !question.files.is_empty() {
        all = shared.inspector.ask_with(keys, asker, question).await?;
    }
    all.append(&mut recalled);
    Ok(all)
}

/// For the bundles of `import` that have these `stamps`. It must read the files of the `new` blocks.
pub async fn record_hashes(
    (shared, ledger): (&Shared, &Ledger),
    (keys, asker): (Option<KeyPair>, Asker),
    id: TableId,
    import: &Import,
    stamps: &Stamps,
    new: &BlockSet,
) -> Result<()> {
    if !rebundle_sources::chains::are_shown_by(&import.columns) {
        return Ok(());
    }
    let record = |bundles| {
        let question = block_hashes::question(import, bundles, new);
        let asked = read_chains((shared, ledger), (keys.clone(), asker.clone()), question);
        async move {
            shared.inbox.independent_commands(block_hashes::batches(id, stamps, asked.await?)).await
        }
    };
    let pages = stream::iter(block_hashes::pages(import, stamps)).map(Ok);
    pages.try_for_each_concurrent(PAGES_AT_ONCE, record).await
}

/// For the version of an `import` that has these `stamps`, whose hashes are recorded.
pub async fn refuse_discontinuity(
    (shared, ledger): (&Shared, &Ledger),
    (keys, asker): (Option<KeyPair>, Asker),
    (id, previous): (TableId, Option<Table>),
    (import, stamps): (&Import, &Stamps),
    (new, flags): (BlockSet, ImportFlags),
) -> Result<()> {
    if flags.allow_other_chain {
        return Ok(());
    }
    if let Some(previous) = previous.filter(|_| !flags.replace) {
        let (stamps, new) = (stamps.clone(), new.clone());
        // The memo would keep what it finds of hashes that may never take effect.
        let check = move |records: &dyn Records| {
            refuse_to_follow_orphans(records, (&previous, &stamps), &new)?;
            Check::new(records, &Memo::default()).refuse_second_chain(&previous, stamps)
        };
        stored::read(&shared.state, check).await?;
    }
    let Some(of) = rebundle_sources::chains::link_in(&import.columns) else { return Ok(()) };
    let check = |question| {
        let asked = read_chains((shared, ledger), (keys.clone(), asker.clone()), question);
        let (stamps, new) = (stamps.clone(), new.clone());
        async move {
            let parents = asked.await?;
            let check = move |it: &dyn Records| {
                refuse_broken_links(it, (id, &stamps), (&parents, of), &new)
            };
            stored::read(&shared.state, check).await
        }
    };
    let pages = stream::iter(block_hashes::parent_questions(import, &new)).map(Ok);
    pages.try_for_each_concurrent(PAGES_AT_ONCE, check).await
}

pub async fn of_submit(
    State(shared): State<Shared>,
    caller: Caller,
    Path(name): Path<TableName>,
    Json(question): Json<ChainQuestion>,
) -> ApiResult<ChainCheck> {
    caller.require_scheduler()?;
    let read = question.reads.sources.iter().chain(&question.whole);
    upgrade::wait_for(&shared, read.map(|it| it.0).collect()).await?;
    upgrade::wait_for_name(&shared, &name).await?;
    let checked = with_check(&shared, move |records, check| {
        check.submit(&question, target(records, &name)?.as_ref())
    });
    Ok(Json(checked.await?))
}

/// Refuse if the two tables of any pair are on different forks
#[utoipa::path(post, path = "/api/v1/forks", request_body = [Meeting],
    responses((status = OK), (status = "default", body = Problem)))]
pub async fn refuse_forks(
    State(shared): State<Shared>,
    caller: Caller,
    Json(meetings): Json<Vec<Meeting>>,
) -> ApiResult<()> {
    caller.require_user()?;
    let read = meetings.iter().flat_map(|it| it.tables).map(|it| it.id);
    upgrade::wait_for(&shared, read.collect()).await?;
    let checked = with_check(&shared, move |_, check| {
        meetings.iter().try_for_each(|it| check.refuse_forks_of(it))
    });
    Ok(Json(checked.await?))
}

/// Show the fingerprints of the block hashes that an import has in some bundles, and has had retracted
#[utoipa::path(post, path = "/api/v1/tables/{table}/hashes", request_body = BundleSet,
    params(("table" = String, Path)),
    responses((status = OK, body = ImportHashes), (status = "default", body = Problem)))]
pub async fn of_import(
    State(shared): State<Shared>,
    caller: Caller,
    Path(name): Path<TableName>,
    Json(bundles): Json<BundleSet>,
) -> ApiResult<ImportHashes> {
    caller.require_user()?;
    if bundles.len() > MAX_BUNDLES_OF_HASHES {
        Err(Problem::invalid(format!("ask for at most {MAX_BUNDLES_OF_HASHES} bundles at once")))?;
    }
    upgrade::wait_for_name(&shared, &name).await?;
    Ok(Json(shared.read(move |records| hashes::of_import(records, &name, &bundles)).await?))
}

/// Passes whatever the edit itself will refuse for its names.
pub async fn refuse_to_publish(
    shared: &Shared,
    table: &TableName,
    name: &TableName,
    allow_other_chain: bool,
) -> Result<ChainChanges> {
    let (table, name) = (table.clone(), name.clone());
    let checked = with_check(shared, move |records, check| {
        let both = target(records, &table)?.zip(target(records, &name)?);
        both.map_or(Ok(ChainChanges::default()), |(new, old)| {
            check.publish(&new, &old, allow_other_chain)
        })
    });
    checked.await
}

pub fn target(records: &dyn Records, name: &TableName) -> Result<Option<Table>> {
    Ok(read::find_table(records, name)?.filter(|it| matches!(it.kind, TableKind::Target(_))))
}

async fn with_check<T: Send + 'static>(
    shared: &Shared,
    judge: impl FnOnce(&dyn Records, &mut Check) -> Result<T> + Send + 'static,
) -> Result<T> {
    let memo = shared.compared_hashes.clone();
    let judged = stored::read(&shared.state, move |records| {
        let mut check = Check::new(records, &memo);
        check.stale = refresh::stale_bundles;
        judge(records, &mut check)
    });
    judged.await
}

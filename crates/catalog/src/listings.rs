//! Reads that go through all of a table's files, within the node's budget for answers.

use axum::extract::State;
use rebundle_catalog_core::records::Table;
use rebundle_catalog_core::{Records, Result, coverage, read};
use rebundle_model::api::tables::BlocksQuery;
use rebundle_model::table::{SourceFile, TableVersion};
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, Problem, TableId, TableName, UserName};
use rebundle_node::Caller;
use rebundle_node::http::{Credit, Encoded, EncodedResult, Path, Query};
use serde::Serialize;

use crate::stored::Stored;
use crate::{Shared, upgrade};

/// A file's record, its decoded form and its JSON, all in memory at once.
pub const BYTES_PER_FILE: u64 = 2 << 10;

pub fn cost(table: &Table) -> u64 {
    table.totals.files.max(table.totals.bundles).saturating_mul(BYTES_PER_FILE)
}

/// That of so many of its bundles.
pub fn cost_of(table: &Table, bundles: u64) -> u64 {
    cost(table).min(cost(table).div_ceil(table.totals.bundles.max(1)).saturating_mul(bundles))
}

/// Room to read the table that has this name, if one has.
pub async fn credit(shared: &Shared, user: &UserName, name: &TableName) -> Result<Credit> {
    credit_with(shared, user, name, 0).await
}

/// Likewise, for a read that passes over the bundles without files.
pub async fn credit_for_files(
    shared: &Shared,
    user: &UserName,
    name: &TableName,
) -> Result<Credit> {
    let name = name.clone();
    let table = crate::stored::read(&shared.state, move |it| read::find_table(it, &name)).await?;
    let files = table.map_or(0, |it| it.totals.files);
    shared.node.answers().credit(user, files.saturating_mul(BYTES_PER_FILE)).await
}

/// With room for so many bytes more. Two credits of one user could wait for each other.
pub async fn credit_with(
    shared: &Shared,
    user: &UserName,
    name: &TableName,
    more: u64,
) -> Result<Credit> {
    let name = name.clone();
    let table = crate::stored::read(&shared.state, move |it| read::find_table(it, &name)).await?;
    shared.node.answers().credit(user, table.as_ref().map_or(0, cost) + more).await
}

/// For a `question`, called `what`, whose answer follows from one version of one table.
pub async fn of_version<T: Serialize>(
    shared: &Shared,
    caller: &Caller,
    name: TableName,
    what: &str,
    question: impl FnOnce(&dyn Records, &Table) -> Result<T> + Send + 'static,
) -> Result<Encoded> {
    caller.require_scheduler().or_else(|_| caller.require_user())?;
    shared.state.confirm().await?;
    let snapshot = shared.state.snapshot().await?;
    let table = Stored::At(snapshot.clone()).read(move |it| read::table(it, &name)).await?;
    let (key, cost) =
        (format!("{what} {} {} {:?}", table.name, table.id, table.version), cost(&table));
    let build = |credit: Credit| {
        Stored::At(snapshot).read(move |records| Ok(credit.encode(question(records, &table)?)))
    };
    shared.node.answers().share(key, &caller.name(), cost, build).await
}

/// List the files of one version of a table that overlap some blocks
///
/// A conflict once that version is no longer retained.
#[utoipa::path(get, path = "/api/v1/versions/{id}/{version}",
    params(("id" = String, Path), ("version" = u64, Path), BlocksQuery),
    responses((status = OK, body = [SourceFile]), (status = "default", body = Problem)))]
pub async fn files_in(
    State(shared): State<Shared>,
    caller: Caller,
    Path((id, version)): Path<(TableId, TableVersion)>,
    Query(BlocksQuery { start, end }): Query<BlocksQuery>,
) -> EncodedResult {
    caller.require_user()?;
    let (blocks, bucket) = (BlockRange { start, end }, shared.bucket.name.clone());
    let table = crate::stored::read(&shared.state, move |it| read::table_with_id(it, id)).await?;
    let bundles = end.saturating_sub(start) / BUNDLE_BLOCKS + 2;
    let cost = table.map_or(0, |table| cost_of(&table, bundles));
    let build = |credit: Credit| {
        shared.read(move |records| {
            let mut files = read::files_in(records, (id, version), blocks, &bucket)?;
            rebundle_catalog_core::checksums::demand_proofs(records, id, &mut files)?;
            Ok(credit.encode(files))
        })
    };
    let key = format!("files {id} {version:?} {blocks}");
    Ok(shared.node.answers().share(key, &caller.name(), cost, build).await?)
}

/// The files of a version that a run reads from a block on, and the table's rows. A conflict once that
/// version is no longer retained.
pub async fn pinned(
    State(shared): State<Shared>,
    caller: Caller,
    Path((id, version, block)): Path<(TableId, TableVersion, u64)>,
) -> EncodedResult {
    caller.require_scheduler()?;
    upgrade::wait_for(&shared, vec![id]).await?;
    let find = move |records: &dyn Records| {
        let Some(table) = read::table_with_id(records, id)? else { return Ok(0) };
        let later = BlockRange { start: block, end: u64::MAX }.into();
        let bundles = coverage::of(records, &table)?.blocks.intersection(&later).bundles().len();
        Ok(if block == 0 { cost(&table) } else { cost_of(&table, bundles) })
    };
    let cost = shared.read(find).await?;
    let (key, bucket) = (format!("listing {id} {version:?} {block}"), shared.bucket.name.clone());
    let build = |credit: Credit| {
        crate::stored::read(&shared.state, move |records| {
            let (mut listing, rows) = read::listing_after(records, (id, version), block, &bucket)?;
            rebundle_catalog_core::checksums::demand_proofs(records, id, &mut listing.files)?;
            Ok(credit.encode((listing, rows)))
        })
    };
    Ok(shared.node.answers().share(key, &caller.name(), cost, build).await?)
}

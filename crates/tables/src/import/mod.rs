//! Registers Parquet files as a source's next version.
//!
//! Every file is inspected, and the set as a whole, before the one request that changes the table.
//! So a bad file leaves the source as it was.

mod clickhouse;
mod copies;
mod find;
mod holes;
mod inspect;
mod names;
mod upload;
mod wanted;

use rebundle_client::Client;
use rebundle_model::api::revisions::Collection;
use rebundle_model::api::tables::{Import, TableSummary};
use rebundle_model::schema::Columns;
use rebundle_model::table::Listing;
use rebundle_model::{
    BlockRange, BundleSet, DEFAULT_BLOCK_COLUMN, Problem, ProblemKind, TableName,
};
use serde::Serialize;

use crate::steps::{Progress, for_each_file};

#[derive(Clone, Debug)]
pub struct ImportOptions {
    /// A file, a folder, or `s3://bucket/prefix` on the cluster's store.
    pub location: String,
    /// Defaults to the one of the previous import, or to `block_number`.
    pub block_column: Option<String>,
    /// Only files whose name or relative path matches this pattern.
    pub only: Option<String>,
    /// Columns of little-endian integers.
    pub little_endian: Vec<String>,
    /// Binary columns to take as they are stored.
    pub raw_bytes: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct Imported {
    #[serde(flatten)]
    pub table: TableSummary,
    /// Between the first and the last covered bundle.
    pub gaps: Vec<BlockRange>,
    /// Blocks of covered bundles that the files' names leave out.
    pub holes: Vec<BlockRange>,
    /// Columns that some files lack.
    pub partial_columns: Vec<String>,
    /// Bundles of the previous version that this one has no file for.
    pub bundles_dropped: u64,
    /// Files with no rows whose names give no blocks. They cover nothing.
    pub unplaced: Vec<String>,
}

pub async fn import(
    client: &Client,
    table: &TableName,
    options: &ImportOptions,
    progress: &dyn Progress,
) -> anyhow::Result<Imported> {
    let revision = client.revision(Collection::Tables).await?;
    let previous = match client.table(table).await {
        Ok(detail) => Some(detail),
        Err(rebundle_client::Error::Refused(problem)) if problem.kind == ProblemKind::NotFound => {
            None
        }
        Err(error) => return Err(error.into()),
    };
    let previous_pin = previous.as_ref().map(|detail| &detail.summary.pin);
    if previous_pin.is_some_and(|pin| matches!(pin.columns, Columns::Target(_))) {
        let problem = Problem::conflict(format!("`{table}` is the target of runs, not a source"));
        return Err(problem.hint("import under another name").into());
    }
    let block_column = (options.block_column.clone())
        .or_else(|| previous_pin.map(|pin| pin.block_column.clone()))
        .unwrap_or_else(|| DEFAULT_BLOCK_COLUMN.into());

    let found = find::find(&client.connection().store, options).await?;
    let inspect = |found| inspect::inspect(found, block_column.clone());
    let mut files = for_each_file("inspecting", found, progress, inspect).await?;
    clickhouse::find_text(&mut files, options);
    let mut columns =
        rebundle_columnar::unify(files.iter().map(|file| (&*file.name, &*file.schema)))?;
    clickhouse::mark_integers(&mut columns, &files, options)?;
    let covered = BundleSet::covering(files.iter().filter_map(|file| file.covers));
    let unplaced = files.iter().filter(|file| file.covers.is_none()).map(|file| file.name.clone());
    let unplaced: Vec<_> = unplaced.collect();
    if covered.is_empty() {
        let problem = Problem::invalid(format!("{} has no rows and names no blocks", unplaced[0]));
        return Err(problem.hint("name an empty file like `logs__1000_to_1999.parquet`").into());
    }
    let holes = holes::find(&files, &covered);

    let files: Vec<_> = files.into_iter().filter(|file| file.input.file.rows > 0).collect();
    let partial_columns = (columns.iter().map(|column| column.name.clone()))
        .filter(|name| !files.iter().all(|file| file.has_column(name)))
        .collect();
    copies::refuse(&files, &columns, &block_column, progress).await?;
    let is_new = previous.is_none();
    let mut files = upload::place_in_store(client, table, is_new, files, progress).await?;
    files.sort_by(|a, b| (a.blocks.start, &a.key).cmp(&(b.blocks.start, &b.key)));

    let bundles_dropped = previous.map_or(0, |previous| {
        // By ranges, since one wrong block number can make a source cover 10^15 bundles.
        let either = previous.covered.ranges().iter().chain(covered.ranges()).copied();
        BundleSet::covering(either).len() - covered.len()
    });
    let gaps = covered.gaps();
    let import = Import { columns, block_column, listing: Listing::whole(covered, files) };
    let table = client.import(table, &import, revision).await?;
    Ok(Imported { table, gaps, holes, partial_columns, bundles_dropped, unplaced })
}

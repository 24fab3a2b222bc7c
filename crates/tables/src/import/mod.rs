//! Registers Parquet files as a source's next version.
//!
//! Every file is inspected, and the set as a whole, before the one request that changes the table.
//! So a bad file leaves the source as it was.

mod append;
mod census;
mod clickhouse;
mod copies;
mod coverage;
mod find;
mod inspect;
pub mod lookup;
mod names;
mod upload;
mod wanted;

use rebundle_client::Client;
use rebundle_model::api::revisions::Collection;
use rebundle_model::api::tables::{Import, ImportFlags, TableSummary};
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::{Listing, NO_BLOCK_COLUMN};
use rebundle_model::{
    BlockRange, BlockSet, Coverage, DEFAULT_BLOCK_COLUMN, Problem, ProblemKind, TableName,
};
use rebundle_sources::{File, Version, columns};
use serde::Serialize;

use self::coverage::Claim;
use self::inspect::Inspected;
use crate::steps::{Progress, for_each_file};
use crate::stores::inputs;

#[derive(Clone, Debug)]
pub struct ImportOptions {
    /// A file, a folder, or `s3://bucket/prefix` on the cluster's store.
    pub location: String,
    /// Defaults to the one of the previous import, or to `block_number`.
    pub block_column: Option<String>,
    /// Only files whose name or relative path matches this pattern.
    pub only: Option<String>,
    /// Blocks that the files hold every row of, whatever their names and rows suggest.
    pub blocks: Vec<BlockRange>,
    /// Columns of little-endian integers.
    pub little_endian: Vec<String>,
    /// Binary columns to take as they are stored.
    pub raw_bytes: Vec<String>,
    pub flags: ImportFlags,
}

#[derive(Debug, Serialize)]
pub struct Imported {
    #[serde(flatten)]
    pub table: TableSummary,
    /// Between the first and the last covered block.
    pub gaps: BlockSet,
    /// What the covered bundles lack.
    pub holes: BlockSet,
    /// What the source has of those bundles.
    pub partial: BlockSet,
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
    let (access, flags) = (&client.connection().store, options.flags);
    let revision = client.revision(Collection::Tables).await?;
    let previous = previous(client, table).await?;
    let kept = previous.as_ref().filter(|_| flags.append);
    let block_column = (options.block_column.clone())
        .or_else(|| previous.as_ref().map(|previous| previous.block_column.clone()))
        .filter(|column| column != NO_BLOCK_COLUMN)
        .unwrap_or_else(|| DEFAULT_BLOCK_COLUMN.into());
    if let Some(previous) = previous.as_ref().filter(|_| !flags.replace) {
        rebundle_sources::lookups::refuse_other_kind(previous, &block_column)?;
    }

    let mut found = find::find(access, options).await?;
    if let Some(kept) = kept {
        found = append::only_new(found, &kept.listing.files, progress).await?;
    }
    let inspect = |found| inspect::inspect(found, block_column.clone());
    let mut files = for_each_file("inspecting", found, progress, inspect).await?;
    let unplaced = files.iter().filter(|file| file.claims.is_empty()).map(|file| file.name.clone());
    let unplaced: Vec<_> = unplaced.collect();
    let claims = files.iter().flat_map(|file| file.claims.iter().copied());
    let claims: Vec<_> = claims.chain(options.blocks.iter().copied().map(Claim::exactly)).collect();
    let coverage =
        coverage::infer(&claims, &kept.map(|kept| kept.listing.coverage()).unwrap_or_default());
    if let Some(first) = unplaced.first().filter(|_| coverage.blocks.is_empty()) {
        let problem = Problem::invalid(format!("{first} has no rows and names no blocks"));
        return Err(problem.hint("name an empty file like `logs__1000_to_1999.parquet`").into());
    }

    // An empty file's columns count only if there is no other, since it gives them no values.
    if kept.is_some() || files.iter().any(|file| file.input.file.rows > 0) {
        files.retain(|file| file.input.file.rows > 0);
    }
    let columns = columns_of(&mut files, kept, options)?;
    files.retain(|file| file.input.file.rows > 0);
    let is_everywhere = |name: &String| {
        kept.is_none_or(|kept| kept.columns.iter().any(|column| column.name == *name))
            && files.iter().all(|file| file.schema.column_with_name(name).is_some())
    };
    let names = columns.iter().map(|column| column.name.clone());
    let partial_columns = names.filter(|name| !is_everywhere(name)).collect();
    if !flags.allow_duplicates {
        copies::refuse_by_name(&files)?;
    }
    let version =
        Version { files: &[], columns: &columns, block_column: &block_column, coverage: &coverage };
    check_local(client, version, &files, previous.as_ref(), flags, progress).await?;
    let files =
        upload::place_in_store(client, table, revision, previous.is_none(), files, progress)
            .await?;

    let bundles_dropped = previous.map_or(0, |previous| dropped(&previous.listing, &coverage));
    let import = Import { columns, block_column, listing: Listing::new(&coverage, files) };
    let table = client.import(table, &import, flags, revision).await?;
    let (gaps, holes, partial) = (coverage.blocks.gaps(), coverage.missing(), coverage.partial());
    Ok(Imported { table, gaps, holes, partial, partial_columns, bundles_dropped, unplaced })
}

/// Checks `version` with the new `files` and those that are kept, before any is uploaded.
async fn check_local(
    client: &Client,
    version: Version<'_>,
    files: &[Inspected],
    previous: Option<&Import>,
    flags: ImportFlags,
    progress: &dyn Progress,
) -> anyhow::Result<()> {
    // The catalog checks files that are in the store already just as well.
    if !files.iter().any(|file| file.is_local) {
        return Ok(());
    }
    let kept =
        previous.filter(|_| flags.append).into_iter().flat_map(|it| it.listing.files.clone());
    let kept = inputs(&client.connection().store, kept)?.into_iter().map(File::kept);
    let files = &kept.chain(files.iter().map(Inspected::file)).collect::<Vec<_>>();
    Version { files, ..version }.check(previous, flags, progress).await
}

fn columns_of(
    files: &mut [Inspected],
    kept: Option<&Import>,
    options: &ImportOptions,
) -> Result<Vec<SourceColumn>, Problem> {
    let kept = kept.map_or(&[][..], |kept| &kept.columns);
    clickhouse::find_text(files, kept, options);
    let mut added = rebundle_columnar::unify(files.iter().map(|it| (&*it.name, &*it.schema)))?;
    if !files.is_empty() {
        clickhouse::mark_integers(&mut added, files, options)?;
    }
    columns::merge(kept, &added)
}

async fn previous(client: &Client, table: &TableName) -> anyhow::Result<Option<Import>> {
    match client.table_files(table).await {
        Ok(files) => Ok(Some(files.try_into()?)),
        Err(rebundle_client::Error::Refused(problem)) if problem.kind == ProblemKind::NotFound => {
            Ok(None)
        }
        Err(error) => Err(error.into()),
    }
}

fn dropped(previous: &Listing, next: &Coverage) -> u64 {
    BlockSet::from(&previous.covered).difference(&next.blocks.widened()).bundles().len()
}

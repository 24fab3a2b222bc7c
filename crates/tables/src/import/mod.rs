//! Registers Parquet files as a source's next version.
//!
//! Every file is inspected, and the set as a whole, before the one request that changes the table.
//! So a bad file leaves the source as it was.

mod append;
mod destination;
mod find;
mod inspect;
mod lakes;
mod meanings;
mod upload;
mod wanted;

use itertools::Itertools;
use rebundle_model::api::tables::{Import, ImportFlags, TableSummary};
use rebundle_model::census::Vouching;
use rebundle_model::table::{Listing, SourceFile};
use rebundle_model::{
    BlockRange, BlockSet, Coverage, DEFAULT_BLOCK_COLUMN, Problem, TableName, list_ranges,
};
use rebundle_sources::checksums::Recorded;
use rebundle_sources::vouching::{self, Witness};
use rebundle_sources::{File, Survey, Version, columns, datasets, names};
use serde::Serialize;

pub use self::destination::Destination;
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
    /// All the blocks that the files hold every row of, whatever their names and rows suggest.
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
    /// Files with no rows whose names give no blocks of this dataset. They cover nothing.
    pub unplaced: Vec<String>,
}

pub async fn import(
    cluster: &impl Destination,
    table: &TableName,
    options: &ImportOptions,
    progress: &dyn Progress,
) -> anyhow::Result<Imported> {
    let (access, mut flags) = (cluster.buckets(), options.flags);
    let (revision, previous) = cluster.current(table).await?;
    let appended = previous.as_ref().filter(|_| flags.append);
    let block_column = (options.block_column.clone())
        .or_else(|| previous.as_ref().map(|previous| previous.block_column.clone()))
        .unwrap_or_else(|| DEFAULT_BLOCK_COLUMN.into());

    let listed = inputs(access, appended.iter().flat_map(|it| it.listing.files.clone()))?;
    let (mut found, mut kept) = (find::find(access, table, options).await?, Vec::new());
    if appended.is_some() {
        (found, kept) = append::only_new(found, listed, progress).await?;
    }
    let (kept, survey) = (kept.into_iter().map(File::kept).collect_vec(), Survey::default());
    let recorded = Recorded::of(previous.as_ref());
    let inspect = |found: find::Found| {
        let (bucket, etag) = (found.bucket.as_deref(), found.meta.e_tag.as_deref());
        let key = found.meta.location.as_ref();
        let recorded = bucket.zip(etag).and_then(|(bucket, etag)| recorded.find(bucket, key, etag));
        let recorded = recorded.cloned();
        inspect::inspect(found, recorded, block_column.clone(), survey.clone())
    };
    let files = for_each_file("inspecting", found, progress, inspect).await?;
    let (mut files, empty): (Vec<_>, Vec<_>) =
        files.into_iter().partition(|it| it.input.file.rows > 0);
    rebundle_sources::mark_counted(&mut files, &empty).await?;

    // An empty file's columns count only if there is no other, since it gives them no values.
    let telling = if files.is_empty() && appended.is_none() { &empty } else { &files };
    let columns =
        meanings::columns((&telling.iter().collect_vec(), &kept), previous.as_ref(), options)
            .await?;
    let (datasets, mut unplaced) = (datasets(files.iter().chain(&kept)), Vec::new());
    let mut witnesses =
        kept.iter().chain(&files).map(|it| Witness::of(it, flags, previous.as_ref())).collect_vec();
    for file in &empty {
        match names::parse(&file.name).filter(|_| file.is_like(&datasets, &columns)) {
            Some(named) => {
                survey.add_empty(named);
                witnesses.push(Witness::of(file, flags, previous.as_ref()));
            }
            None => unplaced.push(file.name.clone()),
        }
    }
    let before = appended.map(|it| it.listing.coverage()).unwrap_or_default();
    let coverage = match &options.blocks[..] {
        [] => survey.coverage((&kept, &before), &columns, &block_column).await?,
        blocks => before.union(&declared(blocks, &before, &files)?),
    };
    let whole = options.blocks.iter().copied().collect();
    let vouching = Some(vouching::of(witnesses).union(&Vouching { whole, ..Vouching::default() }));
    if let Some(first) = unplaced.first().filter(|_| coverage.blocks.is_empty()) {
        let problem =
            Problem::invalid(format!("{first} has no rows, and names no blocks of this dataset"));
        return Err(problem.hint("name an empty file like `logs__1000_to_1999.parquet`, and choose one dataset with `--only`").into());
    }
    let is_everywhere = |name: &String| {
        appended.is_none_or(|it| columns::find(&it.columns, name).is_some())
            && files.iter().all(|file| file.contents().any(|(field, _)| field.name() == name))
    };
    let names = columns.iter().map(|column| column.name.clone());
    let partial_columns = names.filter(|name| !is_everywhere(name)).collect();
    // The catalog checks files that are in the store already just as well.
    if files.iter().any(is_local) {
        let (files, block_column) = (&[&kept[..], &files].concat(), &block_column);
        let version =
            Version { access, files, columns: &columns, block_column, coverage: &coverage };
        version.check(previous.as_ref(), flags, progress).await?;
        // The catalog cannot see which of the folder's files are empty, or were left out.
        flags.allow_missing_shards = true;
        // Nor can it see their manifests and partitions, which show what is one export.
        flags.allow_duplicates = true;
    }
    let files = cluster.place(table, (previous.is_none(), revision), files, progress).await?;

    let bundles_dropped = previous.map_or(0, |previous| dropped(&previous.listing, &coverage));
    let listing = Listing { vouching, ..Listing::new(&coverage, in_order(files)) };
    let import = Import { columns, block_column, listing };
    let table = cluster.record(table, &import, flags, revision).await?;
    let (gaps, holes, partial) = (coverage.blocks.gaps(), coverage.missing(), coverage.partial());
    Ok(Imported { table, gaps, holes, partial, partial_columns, bundles_dropped, unplaced })
}

fn is_local(file: &File) -> bool {
    file.input.file.bucket.is_empty()
}

/// What `--blocks` says. A run would pass over any rows beyond them.
fn declared(blocks: &[BlockRange], before: &Coverage, files: &[File]) -> Result<Coverage, Problem> {
    let blocks: BlockSet = blocks.iter().copied().collect();
    let covered = blocks.union(&before.blocks);
    for File { name, input, .. } in files {
        let rows = input.file.blocks;
        let ends = [rows.start, rows.end - 1].map(|start| BlockRange { start, end: start + 1 });
        if !ends.into_iter().all(|end| covered.overlaps(end)) {
            let shown = list_ranges(blocks.ranges());
            let message = format!("{name} has rows of blocks {rows}, beyond `--blocks` {shown}");
            return Err(Problem::invalid(message)
                .hint("name all the blocks that the files hold, or choose files with `--only`"));
        }
    }
    Ok(Coverage::exactly(blocks))
}

/// By name, with `part-9` before `part-10`. Of a local path, only the last two parts are kept.
fn in_order(mut files: Vec<SourceFile>) -> Vec<SourceFile> {
    files.sort_by_cached_key(|file| {
        let name = file.origin.name.as_ref().unwrap_or(&file.key).as_bytes();
        let runs = name.chunk_by(|a, b| a.is_ascii_digit() && b.is_ascii_digit());
        let padded = runs.flat_map(|run| {
            let width = if run[0].is_ascii_digit() { 20_usize } else { 0 };
            std::iter::repeat_n(b'0', width.saturating_sub(run.len())).chain(run.iter().copied())
        });
        (padded.collect_vec(), name.to_vec(), file.key.clone())
    });
    for name in files.iter_mut().filter_map(|file| file.origin.name.as_mut()) {
        let folder = name.rmatch_indices('/').nth(1).map_or(0, |(slash, _)| slash + 1);
        name.drain(..folder);
    }
    files
}

fn dropped(previous: &Listing, next: &Coverage) -> u64 {
    BlockSet::from(&previous.covered).difference(&next.blocks.widened()).bundles().len()
}

//! Compares what an import says of its files with the files themselves.

use std::collections::{HashMap, HashSet};

use arrow::datatypes::SchemaRef;
use itertools::Itertools;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use rebundle_columnar::{Footer, Input};
use rebundle_model::api::tables::{Import, ImportFlags};
use rebundle_model::connection::StoreAccess;
use rebundle_model::table::{Listing, NO_BLOCK_COLUMN, SourceFile};
use rebundle_model::{BlockRange, BlockSet, Problem, ProblemKind};

use crate::steps::{concurrently, scanning};
use crate::stores::{inputs, read_problem, store_problem};
use crate::{File, Version, blocks, columns, lookups};

/// The version that appending makes. A file that is listed again is there once.
pub fn with_previous(mut import: Import, previous: &Import) -> Result<Import, Problem> {
    lookups::refuse_other_kind(previous, &import.block_column)?;
    if import.block_column != previous.block_column {
        let message = format!("the source's block column is `{}`", previous.block_column);
        return Err(Problem::invalid(message).hint("appended files must have the same"));
    }
    import.columns = columns::merge(&previous.columns, &import.columns)?;
    let coverage = previous.listing.coverage().union(&import.listing.coverage());
    let listed: HashSet<_> = import.listing.files.iter().map(place).collect();
    let kept = previous.listing.files.iter().filter(|file| !listed.contains(&place(file)));
    let files = kept.chain(&import.listing.files).cloned().collect();
    Ok(Import { listing: Listing::new(&coverage, files), ..import })
}

fn place(file: &SourceFile) -> (&str, &str) {
    (&file.bucket, &file.key)
}

/// Makes every check of a whole version, and reads with no more rights than `access` has.
///
/// Files that `previous` lists just so are not read again, but for one in each bucket.
pub async fn check_listing(
    access: &StoreAccess,
    import: &Import,
    previous: Option<&Import>,
    flags: ImportFlags,
) -> anyhow::Result<()> {
    let Import { columns, block_column, listing } = import;
    if let Some((_, key)) = listing.files.iter().map(place).duplicates().next() {
        let problem = Problem::invalid(format!("the import lists {key} twice"));
        return Err(problem.hint("its rows would be doubled; list each file once").into());
    }
    let declared = columns::schema(columns)?;
    blocks::check_column(&declared, block_column)?;
    // What holds every value of the old columns holds every value of the old files.
    let holds = |schema: &SchemaRef| columns::hold(&declared, schema);
    let checked = previous.filter(|previous| {
        let before = columns::schema(&previous.columns);
        previous.block_column == *block_column && before.is_ok_and(|before| holds(&before))
    });
    let coverage = listing.coverage();
    let earlier = (checked.iter().flat_map(|previous| &previous.listing.files))
        .filter(|file| uncovered_end(file.blocks, &coverage.blocks).is_none());
    let earlier: HashMap<_, _> = earlier.map(|file| (place(file), file)).collect();
    let (kept, new): (Vec<_>, Vec<_>) = (inputs(access, listing.files.clone())?.into_iter())
        .partition(|input| earlier.get(&place(&input.file)) == Some(&&input.file));

    let buckets = new.iter().chain(&kept).unique_by(|input| &input.file.bucket).cloned().collect();
    concurrently(buckets, || (), may_read).await?;
    let read = concurrently(new, || (), |input| read_footer(input, block_column.clone())).await?;
    let column = blocks::column(columns, block_column);
    let bounded = scanning(
        read,
        || (),
        |(file, mut bounds)| {
            let (column, name) = (column.clone(), block_column.clone());
            async move {
                let has_statistics = bounds.is_some();
                let widen = |_: &_, blocks: &[i64]| {
                    for block in blocks.iter().map(|block| *block as u64) {
                        let all = bounds.get_or_insert(BlockRange { start: block, end: block });
                        *all =
                            BlockRange { start: all.start.min(block), end: all.end.max(block + 1) };
                    }
                    Ok(())
                };
                if !has_statistics && name != NO_BLOCK_COLUMN {
                    blocks::scan(file.input.clone(), column, &name, None, widen).await?;
                }
                Ok((file, bounds))
            }
        },
    );

    let mut files = Vec::new();
    for (file, bounds) in bounded.await? {
        bounds.map_or(Ok(()), |bounds| check_bounds(&file, bounds, &coverage.blocks))?;
        files.push(file);
    }
    let schemas = files.iter().filter_map(|file| Some((file, file.schema.as_ref()?)));
    let schemas: Vec<_> = schemas.unique_by(|(_, schema)| schema.fields()).collect();
    if let Some((file, _)) = schemas.iter().find(|(_, schema)| !holds(schema)) {
        return Err(untrue(file, "has a column that is not listed, or not with its type").into());
    }
    let is_found = |name: &String| {
        let earlier = checked.iter().filter(|_| !kept.is_empty()).flat_map(|it| &it.columns);
        earlier.map(|column| &column.name).contains(name)
            || schemas.iter().any(|(_, schema)| schema.column_with_name(name).is_some())
    };
    let unfound = columns.iter().map(|column| &column.name).find(|name| !is_found(name));
    if let Some(name) =
        unfound.filter(|_| !listing.files.is_empty() && !flags.allow_missing_columns)
    {
        return Err(Problem::invalid(format!("no file has the column `{name}`")).hint(HINT).into());
    }
    files.extend(kept.into_iter().map(File::kept));
    let version = Version { files: &files, columns, block_column, coverage: &coverage };
    version.check(previous, flags, &()).await
}

const HINT: &str =
    "list the files as they are, or let `rebundle import` do it; nothing was imported";

fn untrue(file: &File, what: &str) -> Problem {
    Problem::invalid(format!("{} {what}", file.name)).hint(HINT)
}

/// The store decides, and says nothing of what a closed bucket holds.
async fn may_read(Input { store, file }: Input) -> anyhow::Result<()> {
    use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
    let path = Path::parse(&file.key).map_err(|error| Problem::invalid(error.to_string()))?;
    match store.head(&path).await {
        Ok(_) | Err(NotFound { .. }) => Ok(()),
        Err(PermissionDenied { .. } | Unauthenticated { .. }) => {
            let message = format!("your store keys may not read the bucket `{}`", file.bucket);
            let problem = Problem::new(ProblemKind::Forbidden, message);
            Err(problem.hint("the operator decides which buckets analysts may read").into())
        }
        Err(error) => Err(store_problem(error).into()),
    }
}

/// The file with its schema, and its blocks if it has statistics.
async fn read_footer(
    input: Input,
    block_column: String,
) -> anyhow::Result<(File, Option<BlockRange>)> {
    let mut file = File::kept(input);
    let Input { store, file: SourceFile { key, bytes, rows, etag, .. } } = &file.input;
    if etag.is_empty() || etag.contains(['*', ',']) {
        return Err(untrue(&file, "is not listed with its ETag").into());
    }
    let footer = Footer::read(store, key, *bytes, etag).await.map_err(|error| {
        let problem = read_problem(error);
        match problem.kind {
            ProblemKind::Conflict => problem.hint(HINT),
            _ => problem,
        }
    })?;
    if footer.rows() != *rows {
        return Err(untrue(&file, &format!("has {} rows, not {rows}", footer.rows())).into());
    }
    blocks::check_column(footer.schema(), &block_column)
        .map_err(|problem| Problem { message: format!("{}: {problem}", file.name), ..problem })?;
    file.schema = Some(footer.schema().clone());
    Ok((file, footer.block_bounds(&block_column).filter(|_| block_column != NO_BLOCK_COLUMN)))
}

fn uncovered_end(blocks: BlockRange, covered: &BlockSet) -> Option<u64> {
    let is_left_out =
        |&start: &u64| !covered.overlaps(BlockRange { start, end: start.saturating_add(1) });
    [blocks.start, blocks.end.saturating_sub(1)].into_iter().find(is_left_out)
}

fn check_bounds(file: &File, rows: BlockRange, covered: &BlockSet) -> Result<(), Problem> {
    let listed = file.input.file.blocks;
    if rows.start < listed.start || listed.end < rows.end {
        return Err(untrue(file, &format!("has rows of blocks {rows}, not only of {listed}")));
    }
    match uncovered_end(rows, covered) {
        Some(block) => {
            Err(untrue(file, &format!("has rows of block {block}, which is not covered")))
        }
        None => Ok(()),
    }
}

//! The checks of a lookup's next version. It has no blocks, so only its rows can be compared.

use std::collections::HashMap;

use arrow::array::RecordBatch;
use arrow::row::{RowConverter, SortField};
use rebundle_columnar::{Input, Scan, ScanOptions};
use rebundle_model::Problem;
use rebundle_model::api::tables::{Import, ImportFlags};
use rebundle_model::connection::StoreAccess;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::{NO_BLOCK_COLUMN, check_whole_size};
use xxhash_rust::xxh3::xxh3_64;

use crate::steps::scanning;
use crate::stores::{inputs, read_problem};
use crate::{Version, columns};

/// About as many rows as are compared. They are chosen by their hashes, so copies go together.
const SAMPLE_ROWS: u64 = 1_000_000;

/// Eight bytes of each are in memory, for two versions.
const MAX_ROWS_COMPARED: u64 = 10_000_000;

/// Runs that read the table would mean something else.
pub fn refuse_other_kind(previous: &Import, block_column: &str) -> Result<(), Problem> {
    let (cause, hint) =
        match [&*previous.block_column, block_column].map(|it| it == NO_BLOCK_COLUMN) {
            [true, false] => ("a lookup, and this import has blocks", "add `--lookup`"),
            [false, true] => {
                ("a source with blocks, and this import is a lookup", "choose another name")
            }
            _ => return Ok(()),
        };
    Err(Problem::conflict(format!("the table is {cause}"))
        .hint(format!("{hint}, or pass `--replace` if that is meant")))
}

pub(crate) async fn check(
    next: &Version<'_>,
    previous: Option<&Import>,
    flags: ImportFlags,
) -> anyhow::Result<()> {
    let files = || next.files.iter().map(|file| &file.input.file);
    check_whole_size("the lookup", files())?;
    if !next.coverage.blocks.is_empty() || files().any(|file| file.blocks.end > 0) {
        return Err(Problem::invalid("an import without a block column cannot cover blocks").into());
    }
    let rows = files().fold(0, |sum, file| file.rows.saturating_add(sum));
    let before = previous.iter().flat_map(|it| &it.listing.files).map(|file| file.rows).sum();
    if rows < before && !flags.replace {
        return Err(Problem::conflict(format!(
            "this import has {rows} rows, where the lookup has {before}"
        ))
        .hint("add rows with `--append`, or pass `--replace` if it is meant to have fewer")
        .into());
    }
    if flags.allow_duplicates || next.files.len() < 2 {
        return Ok(());
    }
    let inputs = next.files.iter().map(|file| file.input.clone()).collect();
    let sample = |input| sample(input, next.columns.to_vec(), rows / SAMPLE_ROWS + 1);
    let mut holders = HashMap::new();
    for (file, hashes) in scanning(inputs, || (), sample).await?.into_iter().enumerate() {
        if let Some(hash) = hashes.iter().find(|it| *holders.entry(**it).or_insert(file) != file) {
            let [a, b] = [holders[hash], file].map(|at| &next.files[at].name);
            return Err(Problem::invalid(format!(
                "some rows would be in the lookup twice, and double what is joined to them: {a} \
                 and {b} both hold them"
            ))
            .hint(
                "to swap in a file that has the old rows too, leave out `--append`. If both are \
                 meant, pass `--allow-duplicates`; nothing was imported",
            )
            .into());
        }
    }
    Ok(())
}

/// Whether `next` is a lookup that has every row of `previous`, though not all of its files.
pub async fn keeps_rows(
    keys: &StoreAccess,
    previous: &Import,
    next: &Import,
) -> anyhow::Result<bool> {
    let files = |own: &Import, other: &Import| -> Vec<_> {
        own.listing.files.iter().filter(|it| !other.listing.files.contains(it)).cloned().collect()
    };
    let is_alike = [previous, next].iter().all(|it| it.block_column == NO_BLOCK_COLUMN)
        && previous.columns == next.columns;
    if !is_alike || files(previous, next).is_empty() {
        return Ok(false);
    }
    let rows = |import: &Import| import.listing.files.iter().map(|it| it.rows).sum::<u64>();
    if !(rows(previous)..=MAX_ROWS_COMPARED).contains(&rows(next)) {
        return Ok(false);
    }
    let sorted_hashes = async |files: Vec<_>| {
        let hashes = |input| sample(input, next.columns.clone(), 1);
        let mut hashes = scanning(inputs(keys, files)?, || (), hashes).await?.concat();
        anyhow::Ok(
            tokio::task::spawn_blocking(|| {
                hashes.sort_unstable();
                hashes
            })
            .await?,
        )
    };
    let old = sorted_hashes(files(previous, next)).await?;
    let mut new = sorted_hashes(files(next, previous)).await?.into_iter();
    Ok(old.into_iter().all(|hash| new.find(|it| *it >= hash) == Some(hash)))
}

async fn sample(input: Input, columns: Vec<SourceColumn>, stride: u64) -> anyhow::Result<Vec<u64>> {
    let mut hashes = Vec::new();
    let add = |batch: &RecordBatch| {
        let fields = batch.columns().iter().map(|it| SortField::new(it.data_type().clone()));
        let rows =
            RowConverter::new(fields.collect()).and_then(|it| it.convert_columns(batch.columns()));
        let rows = rows.map_err(|error| Problem::invalid(error.to_string()))?;
        let all = rows.iter().map(|row| xxh3_64(row.as_ref()));
        hashes.extend(all.filter(|hash| hash.is_multiple_of(stride)));
        Ok(())
    };
    scan(input, &columns, add).await?;
    Ok(hashes)
}

/// Shows `visit` each batch of a file.
pub async fn scan(
    input: Input,
    columns: &[SourceColumn],
    mut visit: impl FnMut(&RecordBatch) -> Result<(), Problem>,
) -> Result<(), Problem> {
    let mut scan = Scan::start(vec![input], ScanOptions::new(columns::schema(columns)?));
    while let Some(read) = scan.next().await.map_err(read_problem)? {
        visit(&read.batch)?;
    }
    Ok(())
}

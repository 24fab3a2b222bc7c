//! The checks of a lookup's next version. It has no blocks, so only its rows can show a mistake.

mod copies;
mod turnover;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::slice::from_ref;
use std::sync::Arc;

use arrow::row::{RowConverter, SortField};
use itertools::Itertools;
use rebundle_columnar::{Input, Scan, ScanOptions, little_endian_columns, to_text};
use rebundle_model::Problem;
use rebundle_model::api::tables::{Import, ImportFlags};
use rebundle_model::schema::{Columns, SourceColumn};
use xxhash_rust::xxh3::xxh3_128;

pub use self::copies::SCRATCH;
use self::turnover::Turnover;
use crate::kept_rows::list_files;
use crate::stores::{footer, read_problem};
use crate::{File, Version, columns};

/// The hashes that are held at once. More rows take more passes.
const ROWS_PER_PASS: u64 = 3 << 20;
const MAX_SHOWN_CHARS: usize = 200;

/// Refuses to turn a lookup into a source with blocks, or the other way round.
pub(crate) fn refuse_other_kind(is_lookup: bool, previous: Option<&Import>) -> Result<(), Problem> {
    let message = match previous.map(Import::is_lookup) {
        Some(true) if !is_lookup => "that table is a lookup, which has no block column",
        Some(false) if is_lookup => "that table is a source with blocks, and no lookup",
        Some(_) | None => return Ok(()),
    };
    Err(Problem::invalid(message).hint("import under another name, or drop the table first"))
}

pub(crate) async fn check(
    version: &Version<'_>,
    previous: Option<&Import>,
    flags: ImportFlags,
) -> anyhow::Result<()> {
    if !flags.allow_missing_columns {
        columns::refuse_renamed(version.files, previous)?;
        columns::refuse_partition_keys(version.files, version.columns)?;
    }
    let (kept, new): (Vec<_>, Vec<_>) = version.files.iter().partition(|it| it.schema.is_none());
    if !flags.allow_duplicates && !new.is_empty() && version.files.len() > 1 {
        let all = version.files.iter().collect_vec();
        copies::refuse(version.columns, if flags.append { &new } else { &all }).await?;
    }
    let Some(previous) = previous else { return Ok(()) };
    if flags.replace {
        return Ok(());
    }
    let mut files = Turnover::between(previous, version).await?;
    // A CSV that is converted with other types has other bytes.
    let csvs: HashSet<_> = files.added.iter().copied().filter_map(csv_digest).collect();
    files
        .gone
        .retain(|it| !(flags.append && csv_digest(&it.file).is_some_and(|it| csvs.contains(it))));
    if let Some(gone) = files.gone.first().filter(|_| flags.append) {
        let name = &gone.file.name;
        let message = format!("{name} has been overwritten, so the lookup would lose its rows");
        let hint = "give new rows a file of their own. Once the files hold all rows, import them \
                    without `--append`";
        return Err(Problem::conflict(message).hint(hint).into());
    }
    let rows = rows(version.files);
    let before: u64 = previous.listing.files.iter().map(|it| it.rows).sum();
    if rows < before {
        let message = format!("the files have {rows} rows, where the lookup has {before}");
        return Err(Problem::invalid(message)
            .hint("pass `--append` to add them to it, or `--replace` if it is meant to shrink")
            .into());
    }
    refuse_vanished_files(&files).await?;
    if flags.append && !flags.allow_duplicates {
        refuse_repeats(version.columns, &kept, &new).await?;
        refuse_grown(version.columns, &kept, &new).await?;
    }
    Ok(())
}

/// A file that has gained a column, or the first values of one, has its old rows too. Under another name, only
/// all of them show that, since the new column may be what tells two rows apart.
async fn refuse_grown(
    columns: &[SourceColumn],
    kept: &[&File],
    new: &[&File],
) -> Result<(), Problem> {
    let mut by_columns = BTreeMap::<_, Vec<_>>::new();
    for &file in kept {
        let footer = footer(&file.input).await?;
        let field = |name| footer.schema().field_with_name(name);
        let had = columns
            .iter()
            .positions(|it| field(&it.name).is_ok_and(|it| !it.data_type().is_null()));
        by_columns.entry(had.collect_vec()).or_default().push(file);
    }
    by_columns.retain(|had, _| (1..columns.len()).contains(&had.len()));
    for (had, mut kept) in by_columns {
        let old = had.into_iter().map(|at| columns[at].clone()).collect_vec();
        refuse_repeats(&old, &named_as(&kept, new), &named_as(new, &kept)).await?;
        let (others, _) = unfound(&old, &kept, new).await?;
        let others: HashSet<_> = others.iter().map(|it| &it.input.file.key).collect();
        kept.retain(|it| !others.contains(&it.input.file.key));
        refuse_repeats(&old, &kept, new).await?;
    }
    Ok(())
}

fn csv_digest(file: &File) -> Option<&str> {
    file.input.file.origin.csv_digest.as_deref()
}

/// Those of the `files` whose name one of the `others` has, in any folder.
fn named_as<'a>(files: &[&'a File], others: &[&File]) -> Vec<&'a File> {
    let names: HashSet<_> = others.iter().map(|it| it.name.rsplit('/').next()).collect();
    files.iter().copied().filter(|it| names.contains(&it.name.rsplit('/').next())).collect()
}

pub(crate) fn repeats(what: &str) -> Problem {
    Problem::invalid(format!("{what}, so a join to it would double rows")).hint(
        "append only new rows, or import all of them without `--append`; pass `--allow-duplicates` \
         if twice is meant",
    )
}

fn rows<'a>(files: impl IntoIterator<Item = &'a File>) -> u64 {
    files.into_iter().map(|it| it.input.file.rows).sum()
}

/// Where other files or partitions stay, the rows of one whose name has gone must be in the new ones.
async fn refuse_vanished_files(files: &Turnover<'_>) -> Result<(), Problem> {
    if files.is_counted() || files.staying().next().is_none() {
        return Ok(());
    }
    let (readable, mut lost): (Vec<_>, Vec<_>) =
        files.left_out().partition(|it| it.schema.is_some());
    // Of those that cannot be read, only the same number of rows shows that they were compacted.
    if rows(files.gone.iter().map(|it| &it.file)) == rows(files.added.iter().copied()) {
        lost.clear();
    }
    if !unfound(&files.columns, &readable, &files.added).await?.0.is_empty() {
        lost.extend(unfound(&lasting_columns(files).await?, &readable, &files.added).await?.0);
    }
    let lost = BTreeSet::from_iter(lost.iter().map(|it| it.name.clone()));
    let (which, whose) = match lost.len() {
        0 => return Ok(()),
        1 => ("shard", "its"),
        _ => ("shards", "their"),
    };
    Err(Problem::conflict(format!(
        "this import lacks the {which} {}, and nothing shows that the new files hold {whose} rows",
        list_files(&lost)
    ))
    .hint(
        "add files to the source with `--append`, or pass `--replace` if this version is meant to \
         have less; nothing was imported",
    ))
}

/// Those that have kept most of their values in the partitions that stay, if they tell all rows apart. Otherwise all.
async fn lasting_columns(files: &Turnover<'_>) -> Result<Vec<SourceColumn>, Problem> {
    let readable = || files.gone.iter().filter(|it| it.file.schema.is_some());
    let succeeded = readable().filter(|it| it.has_successor).map(|it| &it.file).collect_vec();
    let mut lasting = Vec::new();
    for column in &files.columns {
        if !unfound(from_ref(column), &succeeded, &files.added).await?.1 {
            lasting.push(column.clone());
        }
    }
    let old = readable().map(|it| &it.file).collect_vec();
    let is_key = !lasting.is_empty()
        && are_unique(&lasting, &old).await?
        && are_unique(&lasting, &files.added).await?;
    Ok(if is_key { lasting } else { files.columns.clone() })
}

async fn are_unique(columns: &[SourceColumn], files: &[&File]) -> Result<bool, Problem> {
    let passes = rows(files.iter().copied()).div_ceil(ROWS_PER_PASS);
    for pass in 0..passes {
        let mut seen = HashSet::new();
        let repeats = |hash: u128| hash as u64 % passes == pass && !seen.insert(hash as u64);
        if find_row(columns, files, repeats).await?.is_some() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Those of the `old` files with a row whose values in these `columns` no row of the `new` ones has, and whether
/// that goes for most values.
async fn unfound<'a>(
    columns: &[SourceColumn],
    old: &[&'a File],
    new: &[&File],
) -> Result<(Vec<&'a File>, bool), Problem> {
    let (mut all, mut lost) = (0, 0);
    let (passes, mut found) = (rows(old.iter().copied()).div_ceil(ROWS_PER_PASS), Vec::new());
    for pass in 0..passes * u64::from(!columns.is_empty()) {
        let mut sought = HashMap::new();
        for (at, &file) in old.iter().enumerate() {
            let note = |hash: u128| {
                sought.extend((hash as u64 % passes == pass).then_some((hash as u64, at)));
                false
            };
            find_row(columns, &[file], note).await?;
        }
        all += sought.len();
        let is_last = |hash: u128| sought.remove(&(hash as u64)).is_some() && sought.is_empty();
        find_row(columns, new, is_last).await?;
        lost += sought.len();
        found.extend(sought.into_values().unique().map(|at| old[at]));
    }
    Ok((found, 2 * lost > all))
}

async fn refuse_repeats(
    columns: &[SourceColumn],
    kept: &[&File],
    new: &[&File],
) -> Result<(), Problem> {
    let mut both = [kept, new];
    both.sort_by_key(|files| rows(files.iter().copied()));
    let passes = rows(both[0].iter().copied()).div_ceil(ROWS_PER_PASS);
    for pass in 0..passes {
        let (is_due, mut seen) = (|hash: u128| hash as u64 % passes == pass, Vec::new());
        let note = |hash| {
            seen.extend(is_due(hash).then_some(hash));
            false
        };
        find_row(columns, both[0], note).await?;
        seen.sort_unstable();
        let is_seen = |hash| is_due(hash) && seen.binary_search(&hash).is_ok();
        if let Some(row) = find_row(columns, both[1], is_seen).await? {
            return Err(repeats(&format!(
                "the lookup has the row ({row:.MAX_SHOWN_CHARS$}) already"
            )));
        }
    }
    Ok(())
}

/// As text, the first row whose hash `is_it`.
async fn find_row(
    columns: &[SourceColumn],
    files: &[&File],
    mut is_it: impl FnMut(u128) -> bool,
) -> Result<Option<String>, Problem> {
    let invalid = |error: arrow::error::ArrowError| {
        Problem::invalid(format!("the rows cannot be compared: {error}"))
            .hint("pass `--allow-duplicates` to take them unchecked")
    };
    let schema = columns::schema(columns)?;
    let fields = schema.fields().iter().map(|it| SortField::new(it.data_type().clone()));
    let converter = RowConverter::new(fields.collect()).map_err(invalid)?;
    let little_endian = little_endian_columns(&Columns::Imported(columns.to_vec()));
    let inputs: Vec<Input> = files.iter().map(|it| it.input.clone()).collect();
    let options = ScanOptions { little_endian, ..ScanOptions::new(Arc::clone(&schema)) };
    let mut scan = Scan::start(inputs, options);
    while let Some(read) = scan.next().await.map_err(read_problem)? {
        let rows = converter.convert_columns(read.batch.columns()).map_err(invalid)?;
        if let Some(row) = rows.iter().position(|it| is_it(xxh3_128(it.data()))) {
            let cells =
                read.batch.columns().iter().filter_map(|it| to_text(&it.slice(row, 1)).ok());
            let mut cells = cells.map(|it| it.iter().flatten().next().unwrap_or("null").to_owned());
            return Ok(Some(cells.join(", ")));
        }
    }
    Ok(None)
}

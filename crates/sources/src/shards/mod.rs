//! Refuses an export of which a file is missing, wherever its folder shows that.
//!
//! The shards of an unsorted export each span all of its blocks, so coverage cannot tell. What counts
//! is what the folder has, not what is imported: leaving a file out with `--only` is a choice.

mod folder;
mod manifests;
mod parts;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::{Arc, Mutex};

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{DataType, UInt64Type};
use itertools::Itertools;
use rebundle_model::layout::UploadKey;
use rebundle_model::{BlockRange, Problem};

use self::folder::Folder;
use self::parts::{Part, Writer};
use crate::columns::{LOG_INDEX, are_raw_logs, first_of};
use crate::steps::{concurrently, scanning};
use crate::{File, Version, blocks, names};

/// Smaller parts may have an empty one among them by chance.
const EVEN_ROWS: u64 = 30;
/// A missing shard takes logs from all over, so a stretch of blocks shows it.
const PROBED_BLOCKS: u64 = 10_000;

pub(crate) async fn refuse(version: &Version<'_>) -> anyhow::Result<()> {
    // An upload's key says nothing of its folder. The command has looked there.
    let is_placed = |file: &&File| UploadKey::parse(&file.input.file.key).is_none();
    let new = version.files.iter().filter(|file| file.schema.is_some()).filter(is_placed);
    let mut by_folder = BTreeMap::<&str, Vec<&File>>::new();
    new.for_each(|file| by_folder.entry(folder::split(&file.name).0).or_default().push(file));
    // A partitioned export has its manifest above the partitions.
    let mut paths = BTreeMap::new();
    for (&path, files) in &by_folder {
        let above = std::iter::successors(Some(path), |&it| {
            folder::is_partition(it).then(|| folder::parent(it))
        });
        paths.extend(above.map(|path| (path.to_owned(), files[0].input.store.clone())));
    }
    let list = |(path, store)| Folder::list(path, store);
    let folders = concurrently(paths.into_iter().collect(), || (), list).await?;

    for folder in &folders {
        if let Some((manifest, name)) = manifests::find_missing(folder, &folders).await? {
            let Folder { path, .. } = folder;
            return Err(refusal(format!("{path}{name} is missing, though {manifest} lists it")));
        }
        let Some(files) = by_folder.get(&*folder.path) else { continue };
        let files: HashMap<_, _> =
            files.iter().map(|it| (folder::split(&it.name).1, *it)).collect();
        let parts = folder.names.iter().flat_map(|name| Part::all(name));
        let series = parts.into_group_map_by(|part| (part.series, parts::extension(part.name)));
        for parts in series.into_values().sorted_by_key(|parts| (parts[0].name, parts[0].series)) {
            let files = parts.iter().filter_map(|part| files.get(part.name).copied()).collect_vec();
            if !files.is_empty() {
                refuse_holes(version, folder, &parts, &files).await?;
            }
        }
        refuse_uncounted(version, folder, &files).await?;
    }
    Ok(())
}

fn refusal(cause: String) -> anyhow::Error {
    let hint = "copy or export it again. If the source is meant to be without it, pass \
                `--allow-missing-shards`; nothing was imported";
    Problem::invalid(format!("the export is incomplete: {cause}")).hint(hint).into()
}

/// `parts` are one series as the folder has it, and `files` those of them that are imported.
async fn refuse_holes(
    version: &Version<'_>,
    folder: &Folder,
    parts: &[Part<'_>],
    files: &[&File],
) -> anyhow::Result<()> {
    let numbers = parts.iter().map(|part| part.number).sorted().dedup().collect_vec();
    let (part, present) = (&parts[0], numbers.len() as u64);
    let (lowest, highest) = (numbers[0], numbers[numbers.len() - 1]);
    // The parts before an append's may have been imported and cleared away.
    let kept = version.files.iter().filter(|file| file.schema.is_none());
    let kept = kept.flat_map(|file| Part::all(folder::split(&file.name).1));
    let before = kept.filter(|it| it.series == part.series).map(|it| it.number).max();
    let is_first = before.is_none_or(|before| before >= lowest);
    let expected = match part.writer {
        Writer::Counted(total) if highest == total && lowest > 0 => 1..total + 1,
        Writer::Counted(total) => 0..total,
        Writer::BigQuery | Writer::Spark if is_first && lowest <= present => 0..highest + 1,
        Writer::BigQuery | Writer::Spark | Writer::DuckDb | Writer::Unknown => lowest..highest + 1,
    };
    let missing = (expected.end - expected.start).saturating_sub(present);
    let first = expected.into_iter().find(|number| numbers.binary_search(number).is_err());
    let Some(first) = first.filter(|_| missing > 0) else {
        // Some writers count from 1, so only the rows can show that the first parts are missing.
        let is_late = is_first && (1..=present).contains(&lowest) && files.len() == parts.len();
        if is_late && let Some(evidence) = lacks_parts(version, files, lowest, present).await? {
            let name = part.sibling(0);
            return Err(refusal(format!("{}{name} is missing, and {evidence}", folder.path)));
        }
        return Ok(());
    };

    let is_unsorted = is_unsorted(files);
    let is_few = missing <= present;
    // A task writes nothing to a partition that it has no rows of.
    let is_partition = folder::is_partition(&folder.path);
    let evidence = match part.writer {
        Writer::Counted(total) => format!("the names count {total} parts"),
        Writer::BigQuery | Writer::DuckDb if is_few || is_unsorted => {
            "their writer skips no number".into()
        }
        _ if is_few && !is_unsorted && share_a_range(files) => {
            "the others' names claim its blocks".into()
        }
        // Among other sorted files, coverage shows what is missing.
        _ if !is_few || !is_unsorted => return Ok(()),
        _ => {
            let holes = missing as f64 / (missing + present) as f64;
            let lacked = lacked_share(version, files, holes).await?;
            let rows = || files.iter().map(|file| file.input.file.rows);
            let is_even = rows().min() >= rows().max().map(|most| EVEN_ROWS.max(most / 2));
            match lacked {
                Some(0.0) => return Ok(()),
                // A filtered export lacks logs too, but seldom just as many as would fit its holes.
                Some(share) if share <= (2.0 * holes).min(0.25) => lacking(share),
                Some(share) if (share - holes).abs() <= holes / 4.0 => lacking(share),
                _ if is_even && !is_partition => {
                    "the others are too even in size for it to have been empty".into()
                }
                _ => return Ok(()),
            }
        }
    };
    let name = format!("{}{}", folder.path, part.sibling(first));
    Err(refusal(match missing - 1 {
        0 => format!("{name} is missing, and {evidence}"),
        more => format!("{name} and {more} more are missing, and {evidence}"),
    }))
}

/// Raw logs are seldom filtered, so they show a missing shard whatever the files' names are.
async fn refuse_uncounted(
    version: &Version<'_>,
    folder: &Folder,
    files: &HashMap<&str, &File>,
) -> anyhow::Result<()> {
    let extensions: HashSet<_> = files.keys().map(|name| parts::extension(name)).collect();
    let is_left_out = |name: &String| {
        !name.starts_with(['.', '_'])
            && extensions.contains(parts::extension(name))
            && !files.contains_key(&**name)
    };
    if !are_raw_logs(version.columns) || folder.names.iter().any(is_left_out) {
        return Ok(());
    }
    let files = files.values().copied().collect_vec();
    match lacks_parts(version, &files, 1, files.len() as u64).await? {
        Some(evidence) => Err(refusal(format!("{} lacks a file, since {evidence}", folder.path))),
        None => Ok(()),
    }
}

/// The evidence, if unsorted `files` lack about as many logs as the `missing` parts would hold.
async fn lacks_parts(
    version: &Version<'_>,
    files: &[&File],
    missing: u64,
    present: u64,
) -> anyhow::Result<Option<String>> {
    if !is_unsorted(files) {
        return Ok(None);
    }
    let holes = missing as f64 / (missing + present) as f64;
    // Logs that are lost from the end of a block leave no hole in its indexes.
    let fits = |share: &f64| (holes / 4.0..=(1.5 * holes).min(0.3)).contains(share);
    Ok(lacked_share(version, files, holes).await?.filter(fits).map(lacking))
}

fn lacking(share: f64) -> String {
    format!("the others lack {:.1}% of their blocks' logs", 100.0 * share)
}

fn share_a_range(files: &[&File]) -> bool {
    let ranges = files.iter().map(|file| names::parse(&file.name).filter(|it| it.is_part));
    ranges.map(|named| named.map(|it| it.blocks)).all_equal_value().is_ok_and(|it| it.is_some())
}

/// Whether most files start well inside another, and not only at a seam.
fn is_unsorted(files: &[&File]) -> bool {
    let bounds = files.iter().map(|file| file.input.file.blocks).sorted();
    let inside = bounds.tuple_windows().filter(|(a, b)| b.start + 1 < a.end).count();
    2 * inside >= files.len().max(1)
}

/// The share of logs that the source lacks, in a stretch of `files`, by the holes in its indexes.
///
/// None if the rows cannot tell: they have no index, or so many blocks have none of them that
/// the `holes`, as a share of the parts, may have held those.
async fn lacked_share(
    version: &Version<'_>,
    files: &[&File],
    holes: f64,
) -> anyhow::Result<Option<f64>> {
    let Some(index) = first_of(version.columns, &LOG_INDEX) else {
        return Ok(None);
    };
    let starts = files.iter().map(|file| file.input.file.blocks.start).sorted().collect_vec();
    let start = starts[starts.len() / 2];
    let end = files.iter().map(|file| file.input.file.blocks.end).fold(start, u64::max);
    let probed = BlockRange { start, end: end.min(start + PROBED_BLOCKS) };
    let columns = [blocks::column(version.columns, version.block_column), vec![index]].concat();
    let inputs = version.files.iter().map(|file| file.input.clone());
    let inputs = inputs.filter(|input| input.file.blocks.overlaps(probed)).collect();

    // For each block, its rows and how many its highest index implies.
    let counts = vec![(0_u64, 0_u64); (probed.end - start) as usize];
    let counts = Arc::new(Mutex::new(counts));
    let count = |input| {
        let (columns, counts) = (columns.clone(), counts.clone());
        let (block_column, index) = (version.block_column.to_owned(), columns[1].name.clone());
        let add = move |batch: &RecordBatch, blocks: &[i64]| {
            let Ok(indexes) = arrow::compute::cast(&batch[&index], &DataType::UInt64) else {
                return Ok(());
            };
            let mut counts = counts.lock().expect("no holder panics");
            for (block, index) in blocks.iter().zip(indexes.as_primitive::<UInt64Type>()) {
                let place = (*block as u64).wrapping_sub(start) as usize;
                if let (Some((rows, implied)), Some(index)) = (counts.get_mut(place), index) {
                    (*rows, *implied) = (*rows + 1, index.saturating_add(1).max(*implied));
                }
            }
            Ok(())
        };
        async move { Ok(blocks::scan(input, columns, &block_column, Some(probed), add).await?) }
    };
    scanning(inputs, || (), count).await?;

    let counts = counts.lock().expect("no holder panics");
    let lacked: f64 = counts.iter().map(|(rows, it)| it.saturating_sub(*rows) as f64).sum();
    let implied: f64 = counts.iter().map(|(_, implied)| *implied as f64).sum();
    let quiet = counts.iter().filter(|(rows, _)| *rows == 0).count() as f64 / counts.len() as f64;
    let is_whole = quiet < holes / 2.0 && counts.iter().all(|(rows, implied)| rows == implied);
    Ok((lacked > 0.0 || is_whole).then(|| lacked / implied))
}

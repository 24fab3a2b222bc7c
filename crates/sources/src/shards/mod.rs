//! Refuses an export of which a file is missing, wherever its folder shows that.
//!
//! The shards of an unsorted export each span all of its blocks, so coverage cannot tell. What counts
//! is what the folder has, not what is imported: leaving a file out with `--only` is a choice.

mod folder;
mod indexes;
mod manifests;
mod parts;

use std::collections::{BTreeMap, HashSet};

use itertools::Itertools;
use rebundle_model::Problem;
use rebundle_model::layout::UploadKey;

use self::folder::Folder;
use self::indexes::lacked_share;
use self::parts::{Part, Writer};
use crate::columns::{CHAIN, are_raw_logs, first_of};
use crate::steps::concurrently;
use crate::{File, Version, names};

/// Smaller parts may have an empty one among them by chance.
const EVEN_ROWS: u64 = 30;
/// A little over one shard of three. Logs that lack more have most likely been filtered.
const MOST_LACKED: f64 = 0.37;

pub(crate) async fn refuse(version: &Version<'_>) -> anyhow::Result<()> {
    let (new, kept): (Vec<_>, Vec<_>) = version.files.iter().partition(|it| it.schema.is_some());
    let kept: HashSet<_> = kept.iter().map(|file| folder::split(&file.name).1).collect();
    let (mut placed, mut uploaded) = (Beside::new(), Beside::new());
    for file in new {
        let is_upload = UploadKey::parse(&file.input.file.key).is_some();
        let (path, name) = folder::split(&file.name);
        let by_folder = if is_upload { &mut uploaded } else { &mut placed };
        by_folder.entry(path).or_default().insert(name, file);
    }
    let store = |files: &BTreeMap<_, &File>| Some(files.values().next()?.input.store.clone());
    // A partitioned export has its manifest above the partitions.
    let mut paths = BTreeMap::new();
    for (&path, files) in &placed {
        let above = std::iter::successors(Some(path), |&it| {
            folder::is_partition(it).then(|| folder::parent(it))
        });
        paths.extend(above.filter_map(|path| Some((path.to_owned(), store(files)?))));
    }
    let list = |(path, store)| Folder::list(path, store);
    let folders = concurrently(paths.into_iter().collect(), || (), list).await?;

    let mut groups = Vec::new();
    for folder in &folders {
        let Folder { path, names, .. } = folder;
        if let Some((manifest, name)) = manifests::find_missing(folder, &folders).await? {
            return Err(refusal(format!("{path}{name} is missing, though {manifest} lists it")));
        }
        let names = names.iter().map(String::as_str).collect();
        groups.extend(placed.remove(&**path).map(|files| Group { path, names, files }));
    }
    // Of an upload's folder, only the names that came with the uploads are known.
    let of_uploads = uploaded.into_iter().map(|(path, files)| Group {
        path,
        names: files.keys().copied().collect(),
        files,
    });
    groups.extend(of_uploads);

    let has_chains = first_of(version.columns, &CHAIN).is_some();
    for Group { path, names, files } in &groups {
        let parts = names.iter().flat_map(|name| Part::all(name));
        let parts = parts.filter(|part| !(has_chains && part.is_of_a_chain()));
        let series = parts.into_group_map_by(|part| (part.series, parts::extension(part.name)));
        for parts in series.into_values().sorted_by_key(|parts| (parts[0].name, parts[0].series)) {
            let files = parts.iter().filter_map(|part| files.get(part.name).copied()).collect_vec();
            if !files.is_empty() {
                refuse_holes(version, path, &parts, &files).await?;
            }
        }
    }
    if are_raw_logs(version.columns) {
        // Each shard may have a numbered folder of its own.
        let family = |group: &&Group| group.path.replace(|it: char| it.is_ascii_digit(), "");
        let families = groups.iter().into_group_map_by(family);
        for (_, groups) in families.into_iter().sorted_by(|a, b| a.0.cmp(&b.0)) {
            refuse_uncounted(version, &groups, &kept).await?;
        }
    }
    Ok(())
}

/// New files, by folder and name.
type Beside<'a> = BTreeMap<&'a str, BTreeMap<&'a str, &'a File>>;

/// The new `files` of a folder, and the `names` of all that it has.
struct Group<'a> {
    path: &'a str,
    names: Vec<&'a str>,
    files: BTreeMap<&'a str, &'a File>,
}

fn refusal(cause: String) -> anyhow::Error {
    let hint = "copy or export it again. If the source is meant to be without it, pass \
                `--allow-missing-shards`; nothing was imported";
    Problem::invalid(format!("the export is incomplete: {cause}")).hint(hint).into()
}

/// `parts` are one series as the folder has it, and `files` those of them that are imported.
async fn refuse_holes(
    version: &Version<'_>,
    path: &str,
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
            return Err(refusal(format!("{path}{name} is missing, and {evidence}")));
        }
        return Ok(());
    };

    let is_unsorted = is_unsorted(files);
    let is_few = missing <= present;
    // A task writes nothing to a partition that it has no rows of.
    let is_partition = folder::is_partition(path);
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
    let name = format!("{path}{}", part.sibling(first));
    Err(refusal(match missing - 1 {
        0 => format!("{name} is missing, and {evidence}"),
        more => format!("{name} and {more} more are missing, and {evidence}"),
    }))
}

/// Raw logs are seldom filtered, so they show a missing shard whatever the files' names are.
async fn refuse_uncounted(
    version: &Version<'_>,
    groups: &[&Group<'_>],
    kept: &HashSet<&str>,
) -> anyhow::Result<()> {
    let mut left_out = HashSet::new();
    for Group { names, files, .. } in groups {
        let extensions: HashSet<_> = files.keys().map(|name| parts::extension(name)).collect();
        let is_left_out = |name: &&str| {
            !name.starts_with(['.', '_'])
                && extensions.contains(parts::extension(name))
                && !files.contains_key(name)
                && !kept.contains(name)
        };
        left_out.extend(names.iter().copied().filter(is_left_out).map(parts::stem));
    }
    for export in exports(groups.iter().flat_map(|group| group.files.values().copied()).collect()) {
        let stems = export.iter().map(|file| parts::stem(folder::split(&file.name).1));
        let may_be_left_out = match stems.collect_vec().into_iter().all_equal_value() {
            Ok(stem) => left_out.contains(stem),
            Err(_) => !left_out.is_empty(),
        };
        if !may_be_left_out
            && let Some(evidence) = lacks_parts(version, &export, 1, export.len() as u64).await?
        {
            let one = &export[0].name;
            return Err(refusal(format!("it lacks a file beside {one}, since {evidence}")));
        }
    }
    Ok(())
}

/// A folder may hold many exports. The shards of one overlap by more than a seam.
fn exports(files: Vec<&File>) -> Vec<Vec<&File>> {
    let (mut exports, mut reach) = (Vec::<Vec<_>>::new(), 0);
    let with_rows = files.into_iter().filter(|file| file.input.file.rows > 0);
    for file in with_rows.sorted_by_key(|file| (file.input.file.blocks, &file.name)) {
        let blocks = file.input.file.blocks;
        match exports.last_mut().filter(|_| blocks.start + 1 < reach) {
            Some(export) => export.push(file),
            None => exports.push(vec![file]),
        }
        reach = reach.max(blocks.end);
    }
    exports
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
    // A shard that is missing is not much smaller than the smallest that is there.
    let rows = || files.iter().map(|file| file.input.file.rows as f64);
    let smallest = rows().fold(f64::MAX, f64::min) * files.len() as f64 / rows().sum::<f64>();
    let least = holes * (smallest / 1.5).max(0.25);
    let fits = |share: &f64| (least..=(1.5 * holes).min(MOST_LACKED)).contains(share);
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

//! Refuses an export of which a file is missing, wherever its folder shows that.
//!
//! The shards of an unsorted export each span all of its blocks, so coverage cannot tell. What counts
//! is what the folder has, not what is imported: leaving a file out with `--only` is a choice.

mod chains;
mod counted;
pub(crate) mod exports;
mod folder;
mod indexes;
mod manifests;
mod nested;
mod parts;

use std::collections::{BTreeMap, HashMap, HashSet};

use futures::future::try_join_all;
use itertools::Itertools;
use rebundle_model::layout::UploadKey;
use rebundle_model::{BlockRange, Problem};

pub use self::counted::mark_counted;
use self::folder::Folder;
use self::indexes::{Lack, Logs};
use self::nested::Nest;
use self::parts::{Part, Writer};
use crate::columns::{CHAIN, are_raw_logs, first_of};
use crate::steps::concurrently;
use crate::{File, Version, names};

/// Smaller parts may have an empty one among them by chance.
const EVEN_ROWS: u64 = 30;
/// A little over one shard of three. Logs that lack more have most likely been filtered.
const MOST_LACKED: f64 = 0.37;
const PROBES_AT_ONCE: usize = 16;

/// If files `may_repeat` each other's rows, repeated indexes tell no chains apart.
pub(crate) async fn refuse(version: &Version<'_>, may_repeat: bool) -> anyhow::Result<()> {
    let (mut placed, mut uploaded) = (Beside::new(), Beside::new());
    for file in version.files.iter().filter(|file| file.schema.is_some()) {
        let (path, name) = folder::split(&file.name);
        let by_folder = if is_upload(file) { &mut uploaded } else { &mut placed };
        by_folder.entry(path).or_default().insert(name, file);
    }
    let in_place = placed.values().flat_map(BTreeMap::values).copied().collect_vec();
    let folders = folders_of(&in_place).await?;

    let mut groups = Vec::new();
    for folder in &folders {
        let Folder { path, files, .. } = folder;
        if let Some((manifest, name)) = manifests::find_missing(folder, &folders).await? {
            return Err(refusal(format!("{path}{name} is missing, though {manifest} lists it")));
        }
        let names = files.iter().map(|(name, bytes)| (&**name, *bytes)).collect();
        groups.extend(placed.remove(&**path).map(|files| Group { path, names, files }));
    }
    // Of an upload's folder, only the names that came with the uploads are known.
    let of_uploads = uploaded.into_iter().map(|(path, files)| Group {
        path,
        names: files.iter().map(|(name, file)| (*name, file.input.file.bytes)).collect(),
        files,
    });
    groups.extend(of_uploads);

    // Whatever logs or numbers whole exports lack, they were never written.
    if groups.iter().flat_map(|it| it.files.values()).all(|it| it.input.file.origin.is_counted) {
        return Ok(());
    }
    let nests = nested::find(&groups).await?;
    refuse_lacks(&Logs { version, by_dataset: false }, &groups, &nests).await?;
    // This can only find more, so no wrong guess at the chains lets a loss through.
    if !may_repeat && !version.files.iter().map(|it| chains::dataset(&it.name)).all_equal() {
        refuse_lacks(&Logs { version, by_dataset: true }, &groups, &nests).await?;
    }
    Ok(())
}

/// In order of path. A partitioned export has its manifest above the partitions, so those count too.
async fn folders_of(files: &[&File]) -> anyhow::Result<Vec<Folder>> {
    let mut paths = BTreeMap::new();
    for file in files.iter().filter(|file| !is_upload(file)) {
        let above = std::iter::successors(Some(folder::split(&file.name).0), |&it| {
            folder::is_partition(it).then(|| folder::parent(it))
        });
        paths.extend(above.map(|path| (path.to_owned(), file.input.store.clone())));
    }
    concurrently(paths.into_iter().collect(), || (), |(path, store)| Folder::list(path, store))
        .await
}

async fn refuse_lacks<'a>(
    logs: &Logs<'a>,
    groups: &[Group<'a>],
    nests: &[Nest<'a>],
) -> anyhow::Result<()> {
    let has_chains = first_of(logs.version.columns, &CHAIN).is_some();
    let partitions = groups.iter().filter(|group| folder::is_partition(group.path));
    let threads: HashSet<_> = partitions.flat_map(Group::numbers_of_duckdb).collect();
    let kept = logs.version.files.iter().filter(|file| file.schema.is_none());
    let kept = kept.flat_map(|file| Part::all(folder::split(&file.name).1));
    let last_kept = &kept.map(|part| (part.series, part.number)).into_grouping_map().max();
    for group @ Group { path, names, files } in groups {
        // DuckDB may number a partition's files by thread, and skip those that wrote only to others.
        let is_by_thread = folder::is_partition(path)
            && (0..group.numbers_of_duckdb().max().unwrap_or(0)).all(|it| threads.contains(&it));
        let parts = names.iter().flat_map(|(name, _)| Part::all(name));
        let parts = parts.map(|part| match part.writer {
            Writer::DuckDb if is_by_thread => Part { writer: Writer::DuckDbThreads, ..part },
            _ => part,
        });
        let parts = parts.filter(|part| !(has_chains && part.is_of_a_chain()));
        let series = parts.into_group_map_by(|part| (part.series, parts::extension(part.name)));
        for parts in series.into_values().sorted_by_key(|parts| (parts[0].name, parts[0].series)) {
            let shards = parts.iter().filter_map(|part| Some(vec![*files.get(part.name)?]));
            let shards = shards.collect_vec();
            if !shards.is_empty() {
                // A task writes nothing to a partition that it has no rows of.
                let dealt = !folder::is_partition(path) || parts[0].writer == Writer::DuckDbThreads;
                refuse_holes(logs, last_kept, path, &parts, &shards, dealt).await?;
            }
        }
    }
    for nest in nests.iter().filter(|nest| !nest.is_by_value()) {
        let shards = nest.imported.values().cloned().collect_vec();
        refuse_holes(logs, last_kept, nest.parent, &nest.parts(), &shards, nest.is_of_shards())
            .await?;
    }
    if are_raw_logs(logs.version.columns) {
        refuse_uncounted(logs, groups, nests).await?;
    }
    Ok(())
}

/// The series that a file's name may be of, and its number in each.
pub(crate) fn parts_of(path: &str) -> impl Iterator<Item = ((&str, &str), u64)> {
    Part::all(folder::split(path).1).into_iter().map(|it| (it.series, it.number))
}

fn is_upload(file: &File) -> bool {
    UploadKey::parse(&file.input.file.key).is_some()
}

/// One file, or all those below a shard's own folder.
type Shard<'a> = Vec<&'a File>;

/// New files, by folder and name.
type Beside<'a> = BTreeMap<&'a str, BTreeMap<&'a str, &'a File>>;

/// The new `files` of a folder, and the `names` and sizes of all that it has.
struct Group<'a> {
    path: &'a str,
    names: Vec<(&'a str, u64)>,
    files: BTreeMap<&'a str, &'a File>,
}

impl Group<'_> {
    fn numbers_of_duckdb(&self) -> impl Iterator<Item = u64> {
        let parts = self.names.iter().filter_map(|(name, _)| Part::parse(name));
        parts.filter(|part| part.writer == Writer::DuckDb).map(|part| part.number)
    }
}

fn refusal(cause: String) -> anyhow::Error {
    let hint = "copy or export it again. If the source is meant to be without it, pass \
                `--allow-missing-shards`; nothing was imported";
    Problem::invalid(format!("the export is incomplete: {cause}")).hint(hint).into()
}

/// `parts` are one series as the folder has it, and `shards` those of them that are imported.
/// If rows were `dealt` to them, none is empty where the others are even in size.
async fn refuse_holes<'a>(
    logs: &Logs<'a>,
    last_kept: &HashMap<(&str, &str), u64>,
    path: &str,
    parts: &[Part<'_>],
    shards: &[Shard<'a>],
    dealt: bool,
) -> anyhow::Result<()> {
    let files = &shards.concat();
    let numbers = parts.iter().map(|part| part.number).sorted().dedup().collect_vec();
    let (part, present) = (&parts[0], numbers.len() as u64);
    let (lowest, highest) = (numbers[0], numbers[numbers.len() - 1]);
    // The parts before an append's may have been imported and cleared away.
    let before = last_kept.get(&part.series).copied();
    let is_first = before.is_none_or(|before| before >= lowest);
    let expected = match part.writer {
        Writer::Counted(total) if highest == total && lowest > 0 => 1..total + 1,
        Writer::Counted(total) => 0..total,
        Writer::BigQuery | Writer::Spark if is_first && lowest <= present => 0..highest + 1,
        _ => lowest..highest + 1,
    };
    let missing = (expected.end - expected.start).saturating_sub(present);
    let first = expected.into_iter().find(|number| numbers.binary_search(number).is_err());
    let Some(first) = first.filter(|_| missing > 0) else {
        // Some writers count from 1, so only the rows can show that the first parts are missing.
        let is_late = is_first && (1..=present).contains(&lowest) && shards.len() == parts.len();
        if is_late && is_unsorted(shards) {
            let (lacks, sizes) = (logs.lacks(files).await?, sizes(shards));
            if let Some(lack) = lacks.iter().find(|lack| fits(lack.share, lowest, present, &sizes))
            {
                let (name, evidence) = (part.sibling(0), lacking(lack.share));
                return Err(refusal(format!("{path}{name} is missing, and {evidence}")));
            }
        }
        return Ok(());
    };

    let is_unsorted = is_unsorted(shards);
    let is_few = missing <= present;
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
            // The rows cannot tell if the missing parts may have held all the logs of the quiet blocks.
            let tells =
                |lack: &Lack| lack.share > 0.0 || lack.quiet.is_some_and(|it| it < holes / 2.0);
            let lacks = logs.lacks(files).await?;
            let is_one_chain = lacks.len() == 1;
            let lacked = lacks.into_iter().filter(tells).map(|lack| lack.share).reduce(f64::max);
            let sizes = sizes(shards);
            let is_even = sizes.iter().min().copied()
                >= sizes.iter().max().map(|most| EVEN_ROWS.max(most / 2));
            match lacked {
                // Loads of several chains overlap too, and a lost one leaves no holes in the others.
                Some(0.0) if is_one_chain || !is_even || !dealt => return Ok(()),
                Some(0.0) => "another chain would hide its blocks".into(),
                // A filtered export lacks logs too, but seldom just as many as would fit its holes.
                Some(share) if share <= (2.0 * holes).min(0.25) => lacking(share),
                Some(share) if (share - holes).abs() <= holes / 4.0 => lacking(share),
                _ if is_even && dealt => {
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
async fn refuse_uncounted<'a>(
    logs: &Logs<'a>,
    groups: &[Group<'a>],
    nests: &[Nest<'a>],
) -> anyhow::Result<()> {
    let kept = logs.version.files.iter().filter(|file| file.schema.is_none());
    let kept = kept.into_group_map_by(|file| folder::split(&file.name).1);
    // For each folder below a nest: the outermost one's place, and the shard that it belongs to.
    let mut nested = HashMap::new();
    for (place, nest) in nests.iter().enumerate() {
        for (name, shard) in &nest.imported {
            for file in shard {
                nested.entry(folder::split(&file.name).0).or_insert((place, *name));
            }
        }
    }
    let family = |group: &&Group<'a>| nested.get(group.path).map(|it| it.0).ok_or(group.path);
    let families = groups.iter().into_group_map_by(family).into_iter().sorted_by_key(|it| it.0);

    let mut suspects = Vec::new();
    for (family, groups) in families {
        let files = groups.iter().flat_map(|group| group.files.values().copied()).collect_vec();
        let name = |file: &&'a File| folder::split(&file.name).1;
        let extensions: HashSet<_> = files.iter().map(name).map(parts::extension).collect();
        let beside = groups.iter().flat_map(|Group { path, names, files }| {
            let others = names.iter().filter(|(name, _)| !files.contains_key(name));
            others.map(|(name, bytes)| (*path, *name, *bytes))
        });
        let below = family.iter().flat_map(|place| nests[*place].others.values().flatten());
        let below = below.map(|(path, name, bytes)| (&**path, &**name, *bytes));
        // A kept file's folder may have been renamed, but it alone tells exports whose names repeat.
        let names_repeat = files.iter().any(|file| kept.contains_key(name(file)));
        let is_left_out = |&(path, name, bytes): &(&str, &str, u64)| {
            let is_this = |file: &&File| {
                let kept_in = folder::name(folder::split(&file.name).0);
                file.input.file.bytes == bytes && (!names_repeat || kept_in == folder::name(path))
            };
            !names::is_hidden(name)
                && extensions.contains(parts::extension(name))
                && !kept.get(name).is_some_and(|files| files.iter().any(is_this))
        };
        let left_out = beside.chain(below).filter(is_left_out);
        let left_out: HashSet<_> = left_out.map(|(_, name, _)| parts::stem(name)).collect();
        let stems = files.iter().map(name).map(parts::stem).counts();
        for export in exports(files) {
            let stem = export.iter().map(name).map(parts::stem).all_equal_value().ok();
            let may_be_left_out = stem.map_or(!left_out.is_empty(), |it| left_out.contains(it));
            let may_be_shards = match &export[..] {
                [file] => stem.is_some_and(|it| stems[it] == 1) && is_a_first_part(file),
                _ => is_unsorted(&one_each(&export)),
            };
            if may_be_shards && !may_be_left_out {
                suspects.push(export);
            }
        }
    }
    for exports in suspects.chunks(PROBES_AT_ONCE) {
        let probes = exports.iter().map(|export| logs.lacks(export)).collect_vec();
        for Lack { files, share, is_one_of_two, .. } in
            try_join_all(probes).await?.into_iter().flatten()
        {
            let shard = |file: &&File| nested.get(folder::split(&file.name).0).map(|it| it.1);
            let folders =
                files.iter().copied().into_group_map_by(shard).into_values().collect_vec();
            let lacks_one = |shards: &[Shard]| {
                is_unsorted(shards) && fits(share, 1, shards.len() as u64, &sizes(shards))
            };
            let is_lone = is_one_of_two && is_a_first_part(files[0]);
            if is_lone || lacks_one(&one_each(&files)) || lacks_one(&folders) {
                let (one, evidence) = (&files[0].name, lacking(share));
                return Err(refusal(format!("it lacks a file beside {one}, since {evidence}")));
            }
        }
    }
    Ok(())
}

fn is_a_first_part(file: &File) -> bool {
    let is_first = |part: &Part| part.number == 0 || part.number == 1 && part.is_called_a_shard();
    // In a shard's own folder, each shard's file is a first part.
    let within = Part::all(folder::name(folder::split(&file.name).0));
    names::parse(&file.name).is_none_or(|named| named.is_part)
        && !within.iter().any(Part::is_called_a_shard)
        && Part::all(folder::split(&file.name).1).last().is_some_and(is_first)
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

/// Whether `missing` parts would hold about this share of the logs, beside parts of these `sizes`.
fn fits(share: f64, missing: u64, present: u64, sizes: &[u64]) -> bool {
    let holes = missing as f64 / (missing + present) as f64;
    let smallest = sizes.iter().min().copied().unwrap_or_default();
    // A writer that fills each file up to a limit leaves a last one of any size.
    let are_full = sizes.iter().all_equal() && [1000, 1024].iter().any(|it| smallest % it == 0);
    // Otherwise, a shard that is missing is not much smaller than the smallest that is there.
    let smallest = smallest as f64 * sizes.len() as f64 / sizes.iter().sum::<u64>() as f64;
    let least = if are_full { f64::MIN_POSITIVE } else { holes * (smallest / 1.5).max(0.25) };
    (least..=(1.5 * holes).min(MOST_LACKED)).contains(&share)
}

fn one_each<'a>(files: &[&'a File]) -> Vec<Shard<'a>> {
    files.iter().map(|file| vec![*file]).collect()
}

fn sizes(shards: &[Shard]) -> Vec<u64> {
    shards.iter().map(|shard| shard.iter().map(|file| file.input.file.rows).sum()).collect()
}

fn lacking(share: f64) -> String {
    format!("the others lack {:.1}% of their blocks' logs", 100.0 * share)
}

fn share_a_range(files: &[&File]) -> bool {
    let ranges = files.iter().map(|file| names::parse(&file.name).filter(|it| it.is_part));
    ranges.map(|named| named.map(|it| it.blocks)).all_equal_value().is_ok_and(|it| it.is_some())
}

/// Whether most shards start well inside another, and not only at a seam.
fn is_unsorted(shards: &[Shard]) -> bool {
    let hull = |a: BlockRange, b: BlockRange| BlockRange {
        start: a.start.min(b.start),
        end: a.end.max(b.end),
    };
    let bounds =
        shards.iter().filter_map(|it| it.iter().map(|it| it.input.file.blocks).reduce(hull));
    let inside = bounds.sorted().tuple_windows().filter(|(a, b)| b.start + 1 < a.end).count();
    2 * inside >= shards.len().max(1)
}

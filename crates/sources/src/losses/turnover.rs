//! Which files of a source have gone, stayed and come between two versions.

use std::collections::{BTreeSet, HashSet};

use arrow::datatypes::SchemaRef;
use itertools::Itertools;
use rebundle_model::api::tables::Import;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, ProblemKind};

use super::{have_same_checksums, likeness};
use crate::columns::{chain_in, is_stamp};
use crate::names::{self, path};
use crate::shards::exports::is_a_share;
use crate::steps::concurrently;
use crate::stores::{footer, inputs};
use crate::{File, Version};

/// With more, a shard all but surely spans some row of the others.
const FEW_ROWS: u64 = 16;

type Series = (String, Option<BlockRange>);

pub(crate) struct Turnover<'a> {
    /// The same bytes, under any name.
    pub kept: Vec<&'a File>,
    pub added: Vec<&'a File>,
    /// In block order.
    pub gone: Vec<Gone>,
    /// Those that all the added files have, and all the gone ones that can be read, but for stamps.
    pub columns: Vec<SourceColumn>,
    /// Each has a name that stays, and a new one.
    growing_series: BTreeSet<Series>,
    /// The places in [`above`] of the partitions that divide the files.
    levels: Vec<usize>,
}

pub(crate) struct Gone {
    /// With its schema, if it can still be read.
    pub file: File,
    /// An added file has its name, as a corrected copy would.
    pub is_rewritten: bool,
    /// It is rewritten. Or every file has a new name, and one of them is in its partition.
    pub has_successor: bool,
}

impl<'a> Turnover<'a> {
    pub async fn between(previous: &Import, next: &Version<'a>) -> anyhow::Result<Self> {
        let with_rows = || previous.listing.files.iter().filter(|file| file.rows > 0);
        let mut gone = with_rows().into_group_map_by(|file| likeness(file));
        let (kept, added): (Vec<&File>, Vec<&File>) = next.files.iter().partition(|it| {
            let file = &it.input.file;
            let alike = gone.get_mut(&likeness(file));
            alike
                .and_then(|alike| alike.extract_if(.., |old| have_same_checksums(old, file)).next())
                .is_some()
        });
        let gone = gone.into_values().flatten().sorted_by_key(|it| (it.blocks, &it.key));
        let gone = gone.cloned().collect_vec();

        let is_one_folder = with_rows().map(|it| name(it, false).1).all_equal();
        let levels = telling_levels(with_rows(), next.files.iter().map(|it| &it.input.file));
        let place = |file| {
            let ((chain, folder, name), above) = (name(file, is_one_folder), above(file));
            ((chain, levels.iter().map(|it| above.get(*it).copied()).collect_vec(), folder), name)
        };
        let mut names = added.iter().map(|it| place(&it.input.file)).counts();
        // Earlier releases recorded only the last of an upload's folders, so partitions may have one name.
        kept.iter().for_each(|it| _ = names.remove(&place(&it.input.file)));
        let takes_a_name = |file| {
            let left = names.get_mut(&place(file)).filter(|it| **it > 0);
            left.map(|it| *it -= 1).is_some()
        };
        let rewritten = gone.iter().map(takes_a_name).collect_vec();
        let are_all_renamed = kept.is_empty() && !rewritten.contains(&true);
        let partition = |file| Some(place(file).0).filter(|it| it.0.is_some() || it.2.is_some());
        let came = added.iter().map(|it| &it.input.file).into_group_map_by(|it| partition(*it));
        let went = gone.iter().into_group_map_by(|it| partition(*it));
        let untouched: HashSet<_> = kept.iter().map(|it| partition(&it.input.file)).collect();
        let rows = |files: &[&SourceFile]| files.iter().map(|it| it.rows).sum::<u64>();
        let succeeded = went.iter().filter(|(own, went)| {
            // A writer that draws its names has written a lookup's only file there again, beside others that came out the same.
            let is_rewritten = |came: &[&SourceFile]| {
                previous.is_lookup()
                    && went.len() == 1
                    && !untouched.contains(*own)
                    && rows(came) >= rows(went)
                    && went.iter().chain(came).all(|it| is_drawn(name(it, false).2))
            };
            own.is_some() && came.get(*own).is_some_and(|it| are_all_renamed || is_rewritten(it))
        });
        let succeeded: HashSet<_> = succeeded.map(|it| it.0.clone()).collect();
        let fates = gone.iter().zip(rewritten).map(|(file, is_rewritten)| {
            (is_rewritten, is_rewritten || succeeded.contains(&partition(file)))
        });
        let fates = fates.collect_vec();
        let has_same_blocks = previous.block_column == next.block_column;
        let try_to_read = |(input, (is_rewritten, has_successor))| async move {
            let schema = match footer(&input).await {
                Err(problem) if problem.kind == ProblemKind::Unavailable => Err(problem)?,
                read => read.ok().filter(|_| has_same_blocks).map(|it| it.schema().clone()),
            };
            Ok(Gone { file: File { schema, ..File::kept(input) }, is_rewritten, has_successor })
        };
        let gone = inputs(next.access, gone.clone())?.into_iter().zip(fates).collect();
        let gone = concurrently(gone, || (), try_to_read).await?;

        let files = gone.iter().map(|it| &it.file).chain(added.iter().copied());
        let schemas = files.filter_map(|it| it.schema.as_ref()).dedup().collect_vec();
        let is_shared = |column: &&SourceColumn| {
            let has_it = |schema: &&SchemaRef| schema.column_with_name(&column.name).is_some();
            previous.columns.iter().any(|it| it.reads_like(column))
                && schemas.iter().all(has_it)
                && !is_stamp(&column.name)
        };
        let columns = next.columns.iter().filter(is_shared).cloned().collect();
        let known: HashSet<_> =
            previous.listing.files.iter().map(|it| name(it, is_one_folder)).collect();
        let [stay, come] = [true, false].map(|was_there| {
            let own =
                |it: &&File| known.contains(&name(&it.input.file, is_one_folder)) == was_there;
            BTreeSet::from_iter(
                next.files.iter().filter(|_| !gone.is_empty()).filter(own).map(series),
            )
        });
        let all = || with_rows().chain(next.files.iter().map(|it| &it.input.file));
        let divides = |level: &usize| !all().map(|it| above(it)[*level]).all_equal();
        let levels = levels.iter().copied().filter(divides).collect();
        Ok(Self { kept, added, gone, columns, growing_series: &stay & &come, levels })
    }

    /// The files whose bytes stay, or that have a successor.
    pub fn staying(&self) -> impl Iterator<Item = &File> {
        let succeeded = self.gone.iter().filter(|it| it.has_successor).map(|it| &it.file);
        succeeded.chain(self.kept.iter().copied())
    }

    /// All the others.
    pub fn left_out(&self) -> impl Iterator<Item = &File> {
        self.gone.iter().filter(|it| !it.has_successor).map(|it| &it.file)
    }

    /// Those of which neither the bytes nor the name stay.
    pub fn vanished(&self) -> impl Iterator<Item = &File> {
        self.gone.iter().filter(|it| !it.is_rewritten).map(|it| &it.file)
    }

    /// Whether a `file` that is left out has too few rows to show that it lay among others, and a new one
    /// differs from it and from one that stays only in its number.
    pub fn may_be_a_small_shard(&self, file: &File) -> bool {
        let SourceFile { blocks, rows, .. } = file.input.file;
        let own = (rows < FEW_ROWS || blocks.end <= blocks.start + 2).then(|| series(file));
        own.is_some_and(|it| self.growing_series.contains(&it))
    }

    /// For each partition or shard that has lost a file's name while another has gained a file: those of its
    /// files that went and can be read, and those that came.
    pub fn shares(&self) -> Vec<[Vec<&File>; 2]> {
        let share = |file| share(file, &self.levels);
        let readable = self.gone.iter().map(|it| &it.file).filter(|it| it.schema.is_some());
        let went = readable.into_group_map_by(|it| share(it));
        let came = self.added.iter().copied().into_group_map_by(|it| share(it));
        let kept: HashSet<_> = self.kept.iter().map(|it| share(it)).collect();
        let kind =
            |folder: &str| without_digits(folder.split_inclusive('=').next().unwrap_or(folder));
        let kinds: HashSet<_> = came.keys().flat_map(|it| &it.0).map(|it| kind(it)).collect();
        let thinned = self.vanished().map(share).unique().filter(|own| {
            let stays = came.contains_key(own) || kept.contains(own);
            came.keys().any(|it| it != own)
                && (own.0.iter().any(|it| kinds.contains(&kind(it))) || own.1.is_some() && stays)
        });
        thinned
            .map(|own| [&went, &came].map(|it| it.get(&own).cloned().unwrap_or_default()))
            .collect()
    }

    /// Whether a snapshot or a manifest shows that no file was left out.
    pub fn is_counted(&self) -> bool {
        !self.added.is_empty() && self.added.iter().all(|it| it.input.file.origin.is_counted)
    }
}

/// The folders above a file's own that are known, the nearest first.
fn above(file: &SourceFile) -> Vec<&str> {
    match &file.origin.partitions {
        Some(partitions) => partitions.rsplit('/').collect(),
        None => path(file).rsplit('/').skip(2).collect(),
    }
}

/// The places in [`above`] that are known of all files, and at which the two versions share a folder. Any
/// other may be that of an export's own name.
fn telling_levels<'a>(
    old: impl Iterator<Item = &'a SourceFile>,
    new: impl Iterator<Item = &'a SourceFile>,
) -> Vec<usize> {
    let both = [old.map(above).dedup().collect_vec(), new.map(above).dedup().collect_vec()];
    let is_shared = |level: &usize| {
        let [old, new] =
            both.each_ref().map(|all| BTreeSet::from_iter(all.iter().map(|it| it[*level])));
        !old.is_disjoint(&new)
    };
    (0..both.iter().flatten().map(Vec::len).min().unwrap_or(0)).filter(is_shared).collect()
}

/// Whether a name has a UUID.
fn is_drawn(name: &str) -> bool {
    let mut runs = name.split(|it: char| !it.is_ascii_hexdigit() && it != '-');
    // An address has more digits in a row.
    runs.any(|it| it.len() >= 32 && it.split('-').all(|it| it.len() <= 32))
}

/// Those of a file's partitions that have a share of each block's rows, or else what its name has before a range.
fn share<'a>(file: &'a File, levels: &[usize]) -> (Vec<&'a str>, Option<&'a str>) {
    let ((_, folder, name), above) = (name(&file.input.file, false), above(&file.input.file));
    let is_share = |it: &&str| is_a_share(&format!("{it}/data"));
    let own = folder.filter(is_share);
    let partitions = own.into_iter().chain(levels.iter().map(|it| above[*it]).filter(is_share));
    (partitions.collect(), names::parse(name).map(|it| it.dataset).filter(|_| own.is_none()))
}

/// What files have in common whose names differ only in a number that is no block's.
fn series(file: &File) -> Series {
    let name = name(&file.input.file, false).2;
    (without_digits(name), names::parse(name).map(|it| it.blocks))
}

fn without_digits(name: &str) -> String {
    name.replace(|it: char| it.is_ascii_digit(), "")
}

/// A file's chain, folder and name. The folder of an export that has but one is no part of that, unless
/// it is a partition's.
fn name(file: &SourceFile, is_one_folder: bool) -> (Option<&str>, Option<&str>, &str) {
    let mut parts = path(file).rsplit('/');
    let (name, folder) = (parts.next().unwrap_or_default(), parts.next());
    let chain = file.origin.chain.as_deref().or(chain_in(path(file)));
    (chain, folder.filter(|it| !is_one_folder || it.contains('=')), name)
}

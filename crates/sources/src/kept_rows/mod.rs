//! An import keeps its rows: a new version holds every old row, in the old columns but for declared stamps.
//!
//! Only the files that go are compared with those that come, first by their sums, and row by row where
//! those differ. If an old file cannot be read, the sums that its import recorded decide. A lake's
//! snapshot is judged by its counts, and by its rows' index.

mod hashes;
mod local;
mod overwritten;
mod recording;
mod refusal;
mod sameness;
mod search;
mod sums;

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;

use itertools::Itertools;
use rebundle_model::api::tables::Import;
use rebundle_model::census::BlockCounts;
use rebundle_model::inspection::Excerpt;
use rebundle_model::row_sums::{FindRows, Missing, Recorded, SumRows, Summed};
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, BlockSet, BundleId, BundleSet, Problem, TableName};

pub use self::local::refuse_short_export;
pub(crate) use self::recording::can_be_overwritten;
pub use self::recording::{next_sums, overwritable};
use self::refusal::Losses;
pub(crate) use self::refusal::list_files;
pub use self::refusal::{advise_stamps, quoted};
pub use self::search::{Search, Side, find_rows};
pub(crate) use self::sums::Summing;
pub use self::sums::sum;
use crate::copies::key_of;
use crate::identity::{is_surely_same_file, outline};
use crate::{columns, names};

/// Whoever reads the files, with [`sum`] and [`find_rows`].
#[expect(async_fn_in_trait, reason = "every caller knows the type, and so whether it is `Send`")]
pub trait Readers {
    async fn sum(&self, question: SumRows) -> Result<Summed, Problem>;
    async fn find_rows(&self, question: FindRows) -> Result<Missing, Problem>;
}

/// What `--from-block` says, and the hashes show.
pub struct Reorg {
    pub from: u64,
    /// The blocks that are known to be on the same fork as before. All others from that one on are excused.
    pub unforked: BlockSet,
}

/// Of the files with rows, those that two versions do not share.
#[derive(Default)]
struct Turnover<'a> {
    gone: Vec<&'a SourceFile>,
    came: Vec<&'a SourceFile>,
}

impl<'a> Turnover<'a> {
    fn between(old: &'a Import, new: &'a Import) -> Self {
        let [new_files, old_files] =
            new.unshared(Some(old)).map(|it| it.iter().filter(|it| it.rows > 0));
        let mut gone = old_files.into_group_map_by(|it| outline(it));
        let is_kept = |new: &&SourceFile| {
            // A snapshot may rename its columns, but bare files lack those that it gave them.
            let is_same = |old: &mut &SourceFile| {
                is_surely_same_file(old, new)
                    && (is_of_snapshot(new)
                        || old.origin.projection.as_ref().is_none_or(|it| it.is_empty()))
            };
            gone.get_mut(&outline(new)).and_then(|it| it.extract_if(.., is_same).next()).is_some()
        };
        let (_, came): (Vec<_>, _) = new_files.partition(is_kept);
        let gone = gone.into_values().flatten().sorted_by_key(|it| (it.blocks, &it.key)).collect();
        Self { gone, came }
    }
}

fn is_of_snapshot(file: &SourceFile) -> bool {
    file.origin.projection.is_some()
}

fn spans(files: &[&SourceFile]) -> BlockSet {
    files.iter().map(|it| it.blocks).collect()
}

fn excerpt(import: &Import, files: &[&SourceFile], blocks: BlockSet) -> Excerpt {
    let files = files.iter().filter(|it| it.rows > 0 && blocks.overlaps(it.blocks));
    Excerpt {
        files: files.map(|it| (*it).clone()).collect(),
        columns: import.columns.clone(),
        block_column: import.block_column.clone(),
        blocks,
    }
}

/// The bundles whose counts and censuses a [`Change`] needs.
pub fn at_issue(old: &Import, new: &Import) -> BundleSet {
    spans(&Turnover::between(old, new).gone).bundles()
}

/// A source's next version, and what is known of it and the present one.
pub struct Change<'a> {
    pub name: &'a TableName,
    pub old: &'a Import,
    pub new: &'a Import,
    pub recorded: &'a Recorded,
    /// The new version's.
    pub counts: &'a BTreeMap<BundleId, BlockCounts>,
    pub reorg: Option<&'a Reorg>,
}

impl Change<'_> {
    pub async fn refuse_losses(&self, readers: &impl Readers) -> Result<(), Problem> {
        self.refuse(&self.losses(readers).await?)
    }

    fn refuse(&self, losses: &Losses) -> Result<(), Problem> {
        let Some(first) = losses.first_block() else { return Ok(()) };
        let otherwise = match self.reorg {
            None => {
                "add files to the source with `--append`, or pass `--replace` if this version is \
                     meant to have fewer or other rows"
                    .into()
            }
            Some(Reorg { from, unforked }) if first < *from && !unforked.contains(first) => {
                format!(
                    "pass `--from-block {first}` if the reorg begins there, or `--replace` too if other rows are meant"
                )
            }
            Some(_) => "extract those blocks again, since their hashes show no reorg, or pass \
                        `--replace` too if other rows are meant"
                .into(),
        };
        Err(losses.refusal(self.name, &otherwise))
    }

    async fn losses(&self, readers: &impl Readers) -> Result<Losses, Problem> {
        let Self { old, new, .. } = *self;
        let files = Turnover::between(old, new);
        let (blocks, excused) = match self.reorg {
            None => (lost_blocks(old, new, &files), BlockSet::default()),
            Some(Reorg { from, unforked }) => {
                let later = BlockSet::from(BlockRange { start: *from, end: u64::MAX });
                (BlockSet::default(), later.difference(unforked))
            }
        };
        let is_snapshot = new.listing.files.iter().any(is_of_snapshot);
        let mut columns = old.columns.clone();
        columns.retain(|it| !self.recorded.stamps.contains(&it.name));
        if is_snapshot {
            let index = key_of(&columns).into_iter().next();
            let index = index.filter(|it| columns::find(&new.columns, &it.name).is_some());
            columns.retain(|it| it.name == old.block_column || Some(it) == index.as_ref());
        }
        let gained = self.gained();
        let passed = gained.union(&blocks).union(&excused);
        let wanted = spans(&files.gone).difference(&passed);
        let sum = |import, files| {
            let excerpt = excerpt(import, files, wanted.clone());
            readers.sum(SumRows {
                excerpt,
                columns: columns.clone(),
                apart: BTreeSet::new(),
                singly_from: u64::MAX,
            })
        };
        let (had, has) = match old.block_column == new.block_column {
            true => futures::try_join!(sum(old, &files.gone), sum(new, &files.came))?,
            false => (
                Summed {
                    unread: excerpt(old, &files.gone, wanted.clone()).files,
                    ..Summed::default()
                },
                Summed::default(),
            ),
        };
        let rest = BlockSet::from_iter(had.unread.iter().map(|it| it.blocks)).difference(&passed);
        let differs = |it: &BundleId| {
            rest.overlaps(it.blocks())
                || had.sums.of_bundle(*it).rows != has.sums.of_bundle(*it).rows
        };
        let open: BundleSet = wanted.bundles().iter().filter(differs).collect();
        let open = wanted.intersection(&(&open).into()).difference(&rest);
        let question = FindRows {
            old: Excerpt { columns, ..excerpt(old, &files.gone, open.clone()) },
            new: excerpt(new, &files.came, open),
        };
        let mut missing = readers.find_rows(question).await?;

        let fewer = self.fewer_rows(&rest, &had.unread);
        let mut unproven = match is_snapshot {
            true => self.uncounted(&rest),
            false => self.by_sums(readers, &rest.difference(&fewer.rows.blocks()), &gained).await?,
        };
        missing.merge(fewer);
        let named = had.unread.iter().filter(|it| unproven.blocks.widened().overlaps(it.blocks));
        unproven.files = named.map(names::shown).collect();
        Ok(Losses { blocks, missing, unproven })
    }

    /// Each counted block of the bundles at issue, with its old rows and its new ones.
    fn counts(&self) -> impl Iterator<Item = (u64, (u64, u64))> {
        self.recorded.censuses.iter().flat_map(|(bundle, census)| {
            let has = self.counts.get(bundle).cloned().unwrap_or_default();
            zip(bundle.first_block().., zip(census.rows.unpack(), has.unpack()))
        })
    }

    /// The blocks that get their first rows.
    fn gained(&self) -> BlockSet {
        let blocks = self.counts().filter(|(_, (had, has))| *had == 0 && *has > 0);
        let ranges = blocks.map(|(start, _)| BlockRange { start, end: start + 1 });
        let join = |a: BlockRange, b: BlockRange| match a.end == b.start {
            true => Ok(BlockRange { end: b.end, ..a }),
            false => Err((a, b)),
        };
        ranges.coalesce(join).collect()
    }
}

/// Those that the `new` version no longer covers.
fn lost_blocks(old: &Import, new: &Import, files: &Turnover) -> BlockSet {
    let (before, after) = (old.listing.coverage(), new.listing.coverage());
    let mut lost = before.known.difference(&after.blocks);
    // With the same files, bundles that were only unsure have turned out to be gaps.
    if !files.gone.is_empty() {
        lost = lost.union(&before.blocks.difference(&after.blocks.widened()));
    }
    // A hole that is found inside a file that stays was there before.
    let came = BTreeSet::from_iter(files.came.iter().map(|it| (&it.bucket, &it.key)));
    let kept =
        new.listing.files.iter().filter(|it| it.rows > 0 && !came.contains(&(&it.bucket, &it.key)));
    let lost = lost.difference(&kept.map(|it| it.blocks).collect());
    // The new files may be taken to reach a little way into them.
    let doubted = before.known.difference(&new.listing.files.iter().map(names::span).collect());
    let with_rows = spans(&files.gone)
        .intersection(&doubted.ranges().iter().copied().filter(|it| lost.overlaps(*it)).collect());
    lost.union(&with_rows)
}

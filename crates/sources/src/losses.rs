//! Refuses a version that lacks blocks or rows of the one before it.
//!
//! Rows are counted block by block, and logs by their index, so other new rows make up for no loss. Of a file that has
//! been overwritten or deleted, only its number of rows and its first and last blocks are known.

use std::collections::{BTreeSet, HashSet};

use arrow::array::{AsArray, RecordBatch, new_null_array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, SchemaRef, UInt64Type};
use arrow::error::ArrowError;
use itertools::Itertools;
use rebundle_model::api::tables::Import;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::SourceFile;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BlockSet, Problem, ProblemKind, list_ranges};

use crate::columns::{LOG_INDEX, first_of, is_whole};
use crate::passes::{Entries, Passes, Tally};
use crate::steps::{Progress, concurrently};
use crate::stores::{footer, inputs};
use crate::{File, Version, blocks};

const HINT: &str = "add files to the source with `--append`, or pass `--replace` if this version \
                    is meant to have less; nothing was imported";

/// What copies of one file have in common, whichever release imported them.
pub fn likeness(file: &SourceFile) -> (BlockRange, u64, u64) {
    (file.blocks, file.rows, file.bytes)
}

/// Of two files with one [`likeness`]. A local file has no key yet, so this is how it is told to be
/// one of the previous version's.
pub(crate) fn have_same_checksums(a: &SourceFile, b: &SourceFile) -> bool {
    let (ours, theirs) = (&a.origin.chunk_crcs, &b.origin.chunk_crcs);
    a.footer_crc.zip(b.footer_crc).is_none_or(|(a, b)| a == b)
        // Earlier releases recorded fewer, or none.
        && ours.iter().zip(theirs).all(|(ours, theirs)| ours == theirs)
}

pub(crate) async fn refuse(
    previous: &Import,
    next: &Version<'_>,
    progress: &dyn Progress,
) -> anyhow::Result<()> {
    let with_rows = previous.listing.files.iter().filter(|file| file.rows > 0);
    let mut gone = with_rows.into_group_map_by(|file| likeness(file));
    let (kept, added): (Vec<&File>, Vec<&File>) = next.files.iter().partition(|it| {
        let file = &it.input.file;
        let alike = gone.get_mut(&likeness(file));
        alike
            .and_then(|alike| alike.extract_if(.., |old| have_same_checksums(old, file)).next())
            .is_some()
    });
    let kept: BlockSet = kept.iter().map(|file| file.input.file.blocks).collect();

    let (before, after) = (previous.listing.coverage(), &next.coverage.blocks);
    let mut lost = before.known.difference(after);
    // With the same files, bundles that were only unsure have turned out to be gaps.
    if gone.values().any(|files| !files.is_empty()) {
        lost = lost.union(&before.blocks.difference(&after.widened()));
    }
    // A hole that is found inside a file that stays was there before.
    let lost = lost.difference(&kept);
    if !lost.is_empty() {
        // The new files may be taken to reach a little way into them.
        let doubted = before.known.difference(&next.coverage.known);
        let around = doubted.ranges().iter().copied().filter(|blocks| lost.overlaps(*blocks));
        let lost = list_ranges(lost.union(&around.collect()).ranges());
        let message = format!("this import lacks blocks {lost}, which the source has now");
        return Err(Problem::conflict(message).hint(HINT).into());
    }

    let gone = gone.into_values().flatten().sorted_by_key(|file| file.blocks).cloned();
    let has_same_blocks = previous.block_column == next.block_column;
    let try_to_read = |input| async move {
        match footer(&input).await {
            Err(problem) if problem.kind == ProblemKind::Unavailable => Err(problem.into()),
            read => Ok((File::kept(input), read.is_ok() && has_same_blocks)),
        }
    };
    let gone = concurrently(inputs(next.access, gone)?, || (), try_to_read).await?;
    let wanted = gone.iter().map(|(file, _)| file.input.file.blocks).collect();
    let (readable, unreadable): (Vec<_>, Vec<_>) = gone.iter().partition(|(_, is_there)| *is_there);
    let unreadable = unreadable.iter().map(|(file, _)| &file.input.file).collect_vec();

    let mut ledger = Ledger::new(&unreadable);
    let is_in_both = |index: &SourceColumn| {
        let has_it = |schema: &SchemaRef| schema.column_with_name(&index.name).is_some();
        previous.columns.iter().any(|it| it.reads_like(index))
            && added.iter().all(|it| it.schema.as_ref().is_some_and(has_it))
    };
    let index = first_of(next.columns, &LOG_INDEX).filter(is_in_both);
    let sides = Sides { went: readable.len(), index: index.as_ref().map(|it| it.name.clone()) };
    let columns = blocks::column(next.columns, next.block_column).into_iter().chain(index);
    let files = readable.iter().map(|(file, _)| file).chain(added).collect_vec();
    let count = |entries: &Entries<u64, [Side; 2]>| {
        for (block, sides) in &entries.iter().chunk_by(|((block, _), _)| *block) {
            let (rows, logs) = sides.fold(([0, 0], 0), |([a, b], logs), (_, [went, came])| {
                ([a + went.rows, b + came.rows], logs + (went.logs & !came.logs).count_ones())
            });
            ledger.count(block, rows, logs.into());
        }
        Ok(())
    };
    let passes = Passes { files: &files, block_column: next.block_column, progress };
    passes
        .run(&wanted, &columns.unique_by(|it| it.name.clone()).collect_vec(), sides, count)
        .await?;
    ledger.refuse_shortfall()?;
    Ok(ledger.refuse_vanished_shard(&unreadable, &kept, next)?)
}

/// Counts the rows of the files that went, which are the first so many, and of those that came.
#[derive(Clone)]
struct Sides {
    went: usize,
    index: Option<String>,
}

#[derive(Clone, Copy, Default)]
struct Side {
    rows: u64,
    /// A bit for each of the 64 indexes that share a key.
    logs: u64,
}

impl Tally for Sides {
    type Key = u64;
    type Value = [Side; 2];

    fn entries(
        &self,
        file: usize,
        batch: &RecordBatch,
    ) -> Result<Vec<(u64, [Side; 2])>, ArrowError> {
        let indexes = match self.index.as_ref().map(|name| &batch[name]) {
            Some(index) if is_whole(index.data_type()) => cast(index, &DataType::UInt64)?,
            Some(_) | None => new_null_array(&DataType::UInt64, batch.num_rows()),
        };
        let entry = |index: Option<u64>| {
            let mut sides = [Side::default(); 2];
            let logs = index.map_or(0, |index| 1 << (index % 64));
            sides[usize::from(file >= self.went)] = Side { rows: 1, logs };
            (index.unwrap_or(0) / 64, sides)
        };
        Ok(indexes.as_primitive::<UInt64Type>().iter().map(entry).collect())
    }

    fn merge(a: [Side; 2], b: [Side; 2]) -> [Side; 2] {
        [0, 1].map(|it| Side { rows: a[it].rows + b[it].rows, logs: a[it].logs | b[it].logs })
    }
}

/// Blocks that unreadable files spanned.
struct Region {
    blocks: BlockRange,
    had: u64,
    has: u64,
}

#[derive(Default)]
struct Ledger {
    lost_rows: u64,
    /// Where they were, with those less than a bundle apart joined.
    lost: Vec<BlockRange>,
    regions: Vec<Region>,
    /// The first and last blocks of unreadable files, until rows are found in them.
    ends: BTreeSet<u64>,
}

impl Ledger {
    /// `unreadable` is in block order.
    fn new(unreadable: &[&SourceFile]) -> Self {
        let regions =
            unreadable.iter().map(|it| Region { blocks: it.blocks, had: it.rows, has: 0 });
        let regions = regions.coalesce(|a, b| match a.blocks.overlaps(b.blocks) {
            true => {
                let blocks = BlockRange { end: a.blocks.end.max(b.blocks.end), ..a.blocks };
                Ok(Region { blocks, had: a.had.saturating_add(b.had), has: 0 })
            }
            false => Err((a, b)),
        });
        let ends =
            unreadable.iter().flat_map(|it| [it.blocks.start, it.blocks.end.saturating_sub(1)]);
        Self { regions: regions.collect(), ends: ends.collect(), ..Self::default() }
    }

    fn region(&self, block: u64) -> Option<usize> {
        let place = self.regions.partition_point(|region| region.blocks.end <= block);
        self.regions.get(place).filter(|region| region.blocks.start <= block).map(|_| place)
    }

    /// Blocks come in order.
    fn count(&mut self, block: u64, [went, came]: [u64; 2], lost_logs: u64) {
        let lost = went.saturating_sub(came).max(lost_logs);
        if lost > 0 {
            self.lost_rows += lost;
            match self.lost.last_mut().filter(|last| block < last.end + BUNDLE_BLOCKS) {
                Some(last) => last.end = block + 1,
                None => self.lost.push(BlockRange { start: block, end: block + 1 }),
            }
        } else if let Some(place) = self.region(block).filter(|_| came > went) {
            self.regions[place].has += came - went;
            self.ends.remove(&block);
        }
    }

    fn refuse_shortfall(&self) -> Result<(), Problem> {
        let short = self.regions.iter().filter(|region| region.has < region.had);
        let rows =
            short.clone().fold(self.lost_rows, |sum, it| sum.saturating_add(it.had - it.has));
        let lost: BlockSet = short.map(|region| region.blocks).chain(self.lost.clone()).collect();
        let message = match self.ends.first() {
            _ if rows > 0 => {
                let lost = list_ranges(lost.ranges());
                format!("this import lacks {rows} of the rows that the source has in blocks {lost}")
            }
            Some(block) => format!("this import lacks rows of block {block} that the source has"),
            None => return Ok(()),
        };
        Err(Problem::conflict(message).hint(HINT))
    }

    /// Compacting shards keeps their number of rows, and exporting again keeps none of them. So if
    /// one is gone from among the others, and the count differs, other rows may hide its loss.
    fn refuse_vanished_shard(
        &self,
        unreadable: &[&SourceFile],
        kept: &BlockSet,
        next: &Version<'_>,
    ) -> Result<(), Problem> {
        let keys: HashSet<_> = next.files.iter().map(|file| &file.input.file.key).collect();
        let has_vanished = |file: &&&SourceFile| {
            let BlockRange { start, end } = file.blocks;
            let region = self.region(start).map(|place| &self.regions[place]);
            !keys.contains(&file.key)
                && start + 2 < end
                && kept.overlaps(BlockRange { start: start + 1, end: end - 1 })
                && region.is_some_and(|region| region.has != region.had)
        };
        unreadable.iter().find(has_vanished).map_or(Ok(()), |SourceFile { key, blocks, .. }| {
            let message = format!(
                "this import lacks the shard {key}, and nothing shows that the new files hold its \
                 rows of blocks {blocks}"
            );
            Err(Problem::conflict(message).hint(HINT))
        })
    }
}

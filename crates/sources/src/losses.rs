//! Finds the blocks and rows that a version lacks of the one before it.
//!
//! Rows are counted block by block, and logs by their index, so other new rows make up for no loss. Those of a file
//! whose name has gone must be found again by their key, or whole if other files stay. Of a file that has been
//! overwritten or deleted, only the catalog's censuses know the rows in each block.

mod turnover;

use std::iter::zip;
use std::slice::from_ref;

use arrow::array::{AsArray, RecordBatch, new_null_array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, UInt64Type};
use arrow::error::ArrowError;
use itertools::Itertools;
use rebundle_model::api::tables::Import;
use rebundle_model::losses::{Losses, LostRows};
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, BlockSet};

pub(crate) use self::turnover::Turnover;
use crate::columns::{LOG_INDEX, first_of, is_whole};
use crate::copies::{hashes, key_of};
use crate::passes::{Entries, Passes, Tally};
use crate::steps::Progress;
use crate::{File, Version, blocks};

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

/// Wherever each is, and whichever release imported it.
pub fn is_same_file(a: &SourceFile, b: &SourceFile) -> bool {
    likeness(a) == likeness(b) && have_same_checksums(a, b)
}

/// Refuses them if they are known to be all.
pub(crate) async fn find(
    previous: &Import,
    next: &Version<'_>,
    progress: &dyn Progress,
) -> anyhow::Result<Losses> {
    let files = Turnover::between(previous, next).await?;
    let mut losses = Losses { blocks: lost_blocks(previous, next, &files), ..Losses::default() };
    let gone = || files.gone.iter().map(|it| &it.file);
    let (readable, unreadable): (Vec<_>, Vec<_>) = gone().partition(|it| it.schema.is_some());
    let comparison = Comparison { went: &readable, came: &files.added, next, progress };

    let (mut regions, mut shared) = (Regions::of(&unreadable), Vec::<BlockRange>::new());
    let index = Vec::from_iter(first_of(&files.columns, &LOG_INDEX));
    let count = |block: BlockRange, found: Found| {
        losses.rows.add(block, found.lost);
        regions.count(block, found.came.saturating_sub(found.went));
        match shared.last_mut().filter(|it| it.end == block.start) {
            _ if !found.repeats => {}
            Some(last) => last.end = block.end,
            None => shared.push(block),
        }
    };
    comparison.run(&spans(gone()).difference(&losses.blocks), (&index, true), count).await?;

    let (staying, key) = (spans(files.staying()), key_of(&files.columns));
    let is_among_others = |file: &File| {
        let BlockRange { start, end } = file.input.file.blocks;
        let is_inside =
            start + 2 < end && staying.overlaps(BlockRange { start: start + 1, end: end - 1 });
        !files.is_counted()
            && (is_inside || file.schema.is_some() && files.may_be_a_small_shard(file))
    };
    let (mut sought, unread): (Vec<_>, Vec<_>) =
        files.left_out().filter(|it| is_among_others(it)).partition(|it| it.schema.is_some());
    if !key.is_empty() {
        sought = files.vanished().filter(|it| it.schema.is_some()).collect();
    }
    let mut wanted = spans(sought.iter().copied()).difference(&losses.blocks);
    if !index.is_empty() {
        // An index that no two logs share is their whole key.
        wanted = wanted.intersection(&staying.union(&shared.into()));
    }
    let (mut unfound, mut places) = (LostRows::default(), Vec::new());
    let mut count = |block, found: Found| {
        unfound.add(block, found.lost);
        // Fewer rows speak for themselves.
        places.extend((found.lost > found.went.saturating_sub(found.came)).then_some(block));
    };
    let key = comparison.without_blanks(&wanted, key).await?;
    let lasting = match key.is_empty() && !wanted.is_empty() {
        true => comparison.without_stamps(&wanted, &files).await?,
        false => Vec::new(),
    };
    let columns = if key.is_empty() { &lasting } else { &key };
    comparison.run(&wanted, (columns, !key.is_empty()), &mut count).await?;
    if key.is_empty() && !files.is_counted() {
        let (thinned, blocks) = comparison.lost_by_shares(&files, &losses.blocks).await?;
        for (block, found) in blocks.into_iter().filter(|it| !wanted.overlaps(it.0)) {
            count(block, found);
        }
        sought = sought.into_iter().chain(thinned).unique_by(|it| &it.input.file.key).collect();
    }
    losses.rows.merge(unfound);
    losses.rows.merge(regions.shortfall(&losses.blocks));

    let places = BlockSet::from(places);
    sought.retain(|it| places.overlaps(it.input.file.blocks));
    // Compacting shards keeps their number of rows, and exporting again keeps none of them. So if
    // one is gone from among the others, and there are more rows, those may hide its loss.
    let may_be_hidden = |it: &&File| regions.has_more(it.input.file.blocks);
    sought.extend(unread.into_iter().filter(may_be_hidden));
    losses.files = sought.iter().map(|it| it.name.clone()).collect();
    if unreadable.is_empty() {
        losses.refuse()?;
    }
    Ok(losses)
}

fn spans<'a>(files: impl Iterator<Item = &'a File>) -> BlockSet {
    files.map(|it| it.input.file.blocks).collect()
}

fn lost_blocks(previous: &Import, next: &Version<'_>, files: &Turnover) -> BlockSet {
    let (before, after) = (previous.listing.coverage(), &next.coverage.blocks);
    let mut lost = before.known.difference(after);
    // With the same files, bundles that were only unsure have turned out to be gaps.
    if !files.gone.is_empty() {
        lost = lost.union(&before.blocks.difference(&after.widened()));
    }
    // A hole that is found inside a file that stays was there before.
    let lost = lost.difference(&spans(files.kept.iter().copied()));
    // The new files may be taken to reach a little way into them.
    let doubted = before.known.difference(&next.coverage.known);
    lost.union(&doubted.ranges().iter().copied().filter(|it| lost.overlaps(*it)).collect())
}

struct Comparison<'a> {
    went: &'a [&'a File],
    came: &'a [&'a File],
    next: &'a Version<'a>,
    progress: &'a dyn Progress,
}

/// The rows of one block.
#[derive(Default)]
struct Found {
    went: u64,
    came: u64,
    /// Those that went, and have a null in the key's first column.
    blank: u64,
    /// Those that went, and whose key did not come as often.
    lost: u64,
    /// Two that went have one key, or one has no index.
    repeats: bool,
}

impl Comparison<'_> {
    /// A `key`'s index, and those of its other columns in which no row that went has a null, which a new
    /// export may fill in.
    async fn without_blanks(
        &self,
        wanted: &BlockSet,
        mut key: Vec<SourceColumn>,
    ) -> anyhow::Result<Vec<SourceColumn>> {
        for column in key.split_off(key.len().min(1)) {
            let (column, mut blank) = ([column], 0);
            let count = |_, found: Found| blank += found.blank;
            Comparison { came: &[], ..*self }.run(wanted, (&column, true), count).await?;
            key.extend(column.into_iter().filter(|_| blank == 0));
        }
        Ok(key)
    }

    /// The columns, less each of which a new export keeps no value, even of the files whose names stay. A partition's
    /// rows may have nothing else to be told by, so those are sought whole.
    async fn without_stamps(
        &self,
        wanted: &BlockSet,
        files: &Turnover<'_>,
    ) -> anyhow::Result<Vec<SourceColumn>> {
        let went = files.gone.iter().filter(|it| it.is_rewritten).map(|it| &it.file);
        let went = &went.filter(|it| it.schema.is_some()).collect_vec();
        // Beside a file that stays, that is a correction. And one with a new name could make up for a lost one.
        let is_extracted_anew = files.kept.is_empty() && went.len() == files.added.len();
        if !is_extracted_anew || files.left_out().any(|it| it.name.contains('=')) {
            return Ok(files.columns.clone());
        }
        Comparison { went, ..*self }.lasting(wanted, files).await
    }

    /// The columns of which some value stays in the `wanted` blocks, if those tell rows apart, and otherwise all.
    async fn lasting(
        &self,
        wanted: &BlockSet,
        files: &Turnover<'_>,
    ) -> anyhow::Result<Vec<SourceColumn>> {
        let mut lasting = Vec::new();
        for column in &files.columns {
            let (mut had, mut lost) = (0, 0);
            let count = |_, found: Found| (had, lost) = (had + found.went, lost + found.lost);
            self.run(wanted, (from_ref(column), false), count).await?;
            lasting.extend((had == 0 || lost < had).then(|| column.clone()));
        }
        let tells_rows = lasting.iter().any(|it| it.name != self.next.block_column);
        Ok(if tells_rows { lasting } else { files.columns.clone() })
    }

    /// The files whose [share](Turnover::shares) has fewer rows in a block that is not `named` as lost
    /// already, and what is found there. Another share's rows make up for those only if they are the same.
    async fn lost_by_shares<'a>(
        &self,
        files: &'a Turnover<'_>,
        named: &BlockSet,
    ) -> anyhow::Result<(Vec<&'a File>, Vec<(BlockRange, Found)>)> {
        let (mut thinned, mut short, mut all) = (Vec::new(), Vec::new(), Vec::new());
        for [went, came] in files.shares() {
            let (wanted, before) = (spans(went.iter().copied()).difference(named), short.len());
            let note = |block, found: Found| short.extend((found.lost > 0).then_some(block));
            Comparison { went: &went, came: &came, ..*self }
                .run(&wanted, (&[], false), note)
                .await?;
            thinned.extend(went.into_iter().filter(|_| short.len() > before));
        }
        if !short.is_empty() {
            let succeeded = files.gone.iter().filter(|it| it.has_successor).map(|it| &it.file);
            let went = &succeeded.filter(|it| it.schema.is_some()).collect_vec();
            let blocks = spans(went.iter().copied());
            let columns = Comparison { went, ..*self }.lasting(&blocks, files).await?;
            self.run(&short.into(), (&columns, false), |block, found| all.push((block, found)))
                .await?;
        }
        Ok((thinned, all))
    }

    /// Shows `visit` each of the `wanted` blocks that has rows, in order.
    async fn run(
        &self,
        wanted: &BlockSet,
        (key, has_index): (&[SourceColumn], bool),
        mut visit: impl FnMut(BlockRange, Found),
    ) -> anyhow::Result<()> {
        let Self { went, came, next, progress } = *self;
        let names = key.iter().map(|it| it.name.clone()).collect();
        let sides = Sides { went: went.len(), key: names, has_index };
        let columns = [&blocks::column(next.columns, next.block_column), key].concat();
        let columns = columns.into_iter().unique_by(|it| it.name.clone()).collect_vec();
        let count = |entries: &Entries<u64, [Side; 2]>| {
            for (start, sides) in &entries.iter().chunk_by(|((block, _), _)| *block) {
                let mut found = Found::default();
                for (_, [went, came]) in sides {
                    let unfound = u64::from((went.indexes & !came.indexes).count_ones());
                    found.went += went.rows;
                    found.came += came.rows;
                    found.blank += went.rows - went.keyed;
                    found.lost += went.keyed.saturating_sub(came.keyed).max(unfound);
                    found.repeats |= went.rows > went.indexes.count_ones().into();
                }
                found.lost = found.lost.max(found.went.saturating_sub(found.came));
                visit(BlockRange { start, end: start + 1 }, found);
            }
            Ok(())
        };
        let files = &[went, came].concat();
        let passes = Passes { files, block_column: next.block_column, progress };
        passes.run(wanted, &columns, sides, count).await
    }
}

/// Counts the rows of the files that went, which are the first so many, and of those that came.
#[derive(Clone)]
struct Sides {
    went: usize,
    key: Vec<String>,
    /// A row with a null in the key's first column may be any other.
    has_index: bool,
}

#[derive(Clone, Copy, Default)]
struct Side {
    rows: u64,
    /// Those of them that have a key.
    keyed: u64,
    /// A bit for each of the 64 indexes that share an entry.
    indexes: u64,
}

impl Tally for Sides {
    type Key = u64;
    type Value = [Side; 2];

    fn entries(
        &self,
        file: usize,
        batch: &RecordBatch,
    ) -> Result<Vec<(u64, [Side; 2])>, ArrowError> {
        let first = self.key.first().filter(|_| self.has_index).map(|name| &batch[name]);
        let nulls = first.and_then(|it| it.logical_nulls());
        let (indexes, rest) = match first.filter(|it| is_whole(it.data_type())) {
            Some(index) => (cast(index, &DataType::UInt64)?, &self.key[1..]),
            None => (new_null_array(&DataType::UInt64, batch.num_rows()), &self.key[..]),
        };
        let entry = |(row, (index, rest)): (usize, (Option<u64>, u64))| {
            let mut sides = [Side::default(); 2];
            sides[usize::from(file >= self.went)] = Side {
                rows: 1,
                keyed: nulls.as_ref().is_none_or(|it| it.is_valid(row)).into(),
                indexes: index.map_or(0, |index| 1 << (index % 64)),
            };
            (rest.wrapping_add(index.unwrap_or(0) / 64), sides)
        };
        let rows = zip(indexes.as_primitive::<UInt64Type>(), hashes(batch, rest)?);
        Ok(rows.enumerate().map(entry).collect())
    }

    fn merge(a: [Side; 2], b: [Side; 2]) -> [Side; 2] {
        [(a[0], b[0]), (a[1], b[1])].map(|(a, b)| Side {
            rows: a.rows + b.rows,
            keyed: a.keyed + b.keyed,
            indexes: a.indexes | b.indexes,
        })
    }
}

/// Blocks that unreadable files spanned. Their sums hold even where a release before 0.6.0 took no census.
struct Region {
    blocks: BlockRange,
    had: u64,
    has: u64,
}

/// In block order.
struct Regions(Vec<Region>);

impl Regions {
    fn of(unreadable: &[&File]) -> Self {
        let files = unreadable.iter().map(|it| &it.input.file);
        let regions = files.map(|it| Region { blocks: it.blocks, had: it.rows, has: 0 });
        let regions = regions.coalesce(|a, b| match a.blocks.overlaps(b.blocks) {
            true => {
                let blocks = BlockRange { end: a.blocks.end.max(b.blocks.end), ..a.blocks };
                Ok(Region { blocks, had: a.had.saturating_add(b.had), has: 0 })
            }
            false => Err((a, b)),
        });
        Self(regions.collect())
    }

    fn place(&self, blocks: BlockRange) -> Option<usize> {
        let place = self.0.partition_point(|region| region.blocks.end <= blocks.start);
        self.0.get(place).filter(|region| region.blocks.overlaps(blocks)).map(|_| place)
    }

    fn count(&mut self, block: BlockRange, rows: u64) {
        if let Some(place) = self.place(block) {
            self.0[place].has += rows;
        }
    }

    fn has_more(&self, blocks: BlockRange) -> bool {
        self.place(blocks).is_some_and(|it| self.0[it].has > self.0[it].had)
    }

    /// Of those that do not lie wholly in blocks which are `named` as lost already.
    fn shortfall(&self, named: &BlockSet) -> LostRows {
        let mut lost = LostRows::default();
        for region in
            self.0.iter().filter(|it| !BlockSet::from(it.blocks).difference(named).is_empty())
        {
            lost.add(region.blocks, region.had.saturating_sub(region.has));
        }
        lost
    }
}

//! One version of an imported source, beside the truth.

use std::iter::successors;
use std::ops::Range;
use std::rc::Rc;

use itertools::Itertools;

use super::Table;
use crate::script::chain::{BLOCKS, BUNDLE_BLOCKS, Chain, Dataset, Row, blocks_of};
use crate::script::export::{File, Flaw, Layout};
use crate::script::{Import, Mode};

/// A stretch without rows is nothing odd up to so many mean steps between blocks with rows.
const ORDINARY_STEPS: u32 = 2;

pub struct Version {
    /// The source's identity, which a drop and a new import change.
    pub table: usize,
    pub dataset: Dataset,
    pub is_keyed: bool,
    pub files: Vec<File>,
    /// In order.
    pub rows: Vec<Row>,
    /// The exports were meant to have every row before this block.
    pub tip: u32,
    /// How many its source had had by then.
    pub retractions: usize,
    /// The files that those took rows from, as they were imported.
    retracted: Vec<File>,
    blocks: Vec<Block>,
    /// The one that it followed.
    before: Option<Rc<Self>>,
    is_replacement: bool,
    /// The first block that it has retracted.
    from_block: Option<u32>,
}

#[derive(Clone, Copy, Default)]
pub struct Block {
    pub rows: u8,
    /// It is among the blocks of an export that lost nothing.
    pub is_exported: bool,
    /// The user has said of these very files that they have all its rows.
    pub is_vouched: bool,
    /// Or of an earlier version, from which no row was taken.
    was_vouched: bool,
    /// A range in a name or `--blocks` has said so, and no other file casts doubt on that.
    is_in_range: bool,
    /// The names of numbered parts include it, so rows can be missing only with a whole part.
    pub is_named: bool,
    /// It is in a stretch without rows that may look like a hole to someone who has only the files.
    is_silent: bool,
}

impl Block {
    pub fn has_users_word(self) -> bool {
        self.is_vouched || self.was_vouched
    }

    pub fn may_be_doubted(self) -> bool {
        !self.is_vouched && self.is_silent
    }
}

impl Version {
    pub fn new(
        chain: &Chain,
        (table, retractions): (usize, usize),
        (import, mut new): (&Import, Vec<File>),
        before: Option<Rc<Self>>,
    ) -> Self {
        let previous = before.as_deref();
        let kept = previous.filter(|_| !matches!(import.mode, Mode::Plain | Mode::Replace));
        let until = import.retracts_from().unwrap_or(BLOCKS);
        let mut files = kept.map(|it| it.files.clone()).unwrap_or_default();
        let mut retracted = previous.map(|it| it.retracted.clone()).unwrap_or_default();
        retracted.extend(
            files.iter().filter(|it| it.rows.last().is_some_and(|it| it.block >= until)).cloned(),
        );
        files.iter_mut().for_each(|it| it.rows.retain(|row| row.block < until));
        new.retain(|file| !kept.is_some_and(|it| it.passes_over(import, file)));
        let is_held = |row: &Row| {
            row.block < until && kept.is_some_and(|it| it.rows.binary_search(row).is_ok())
        };
        // What the source has already is taken once, if at all.
        new.iter_mut().for_each(|it| it.rows.retain(|row| !is_held(row)));
        let reach = kept.map_or(0, |it| it.tip.min(until));
        let adds_among_old_blocks = new.iter().flat_map(|it| &it.rows).any(|it| it.block < reach);

        let mut blocks = vec![Block::default(); BLOCKS as usize];
        let befores = previous.iter().flat_map(|it| &it.blocks).take(until as usize);
        for (block, before) in blocks.iter_mut().zip(befores) {
            if kept.is_some() {
                *block = Block { rows: 0, is_silent: false, ..*before };
            }
            block.is_in_range &= !adds_among_old_blocks;
            block.is_named = before.is_named && import.mode != Mode::Replace;
            block.was_vouched = before.has_users_word() && import.mode != Mode::Replace;
        }
        // Files without rows or ranges cannot move an end that the user has given, as a retraction does.
        let ends_exactly = |it: &Self| until < it.tip || it.block(it.tip - 1).is_vouched;
        let shows_nothing = kept.is_some_and(ends_exactly)
            && !import.declares_blocks
            && !import.export.layout.has_parts_that_name_blocks()
            && new.iter().all(|file| file.rows.is_empty() && file.named.is_none());
        if matches!(import.export.flaw, None | Some(Flaw::Overlap(_))) && !shows_nothing {
            import.export.blocks.clone().for_each(|it| blocks[it as usize].is_exported = true);
        }
        if import.export.layout.has_parts_that_name_blocks() {
            import.export.blocks.clone().for_each(|it| blocks[it as usize].is_named = true);
        }
        let is_tidy =
            !adds_among_old_blocks && !matches!(import.export.flaw, Some(Flaw::Overlap(_)));
        let declared = import.declares_blocks.then(|| import.export.blocks.clone());
        for block in new.iter().filter_map(|file| file.named.clone()).chain(declared).flatten() {
            blocks[block as usize].is_vouched = true;
            blocks[block as usize].is_in_range |= is_tidy && block >= reach;
        }
        for row in new.iter().filter(|_| import.allow_missing_shards).flat_map(|it| &it.rows) {
            blocks[row.block as usize].is_vouched = true;
        }

        files.append(&mut new);
        let rows = files.iter().flat_map(|file| &file.rows).copied().sorted().collect_vec();
        let dataset = import.dataset();
        rows.iter().for_each(|row| blocks[row.block as usize].rows += 1);
        let tip = import.export.blocks.end.max(kept.map_or(0, |it| it.tip.min(until)));
        let mut version = Self {
            table,
            dataset,
            is_keyed: chain.is_keyed(dataset),
            files,
            rows,
            tip,
            retractions,
            retracted,
            blocks,
            before: before.clone(),
            is_replacement: matches!(import.mode, Mode::Replace | Mode::Retract),
            from_block: import.retracts_from(),
        };
        version.mark_silences();
        if let Some(previous) = previous.filter(|_| import.mode == Mode::Replace) {
            version.replace(previous);
        }
        version
    }

    /// `--replace` says that the rows which it takes away are meant to go.
    fn replace(&mut self, previous: &Self) {
        let size = BUNDLE_BLOCKS as usize;
        for (blocks, before) in self.blocks.chunks_mut(size).zip(previous.blocks.chunks(size)) {
            let pairs = || blocks.iter().zip(before);
            let has_lost = pairs().any(|(it, before)| it.rows < before.rows);
            let changed = pairs().positions(|(it, before)| it.rows != before.rows).minmax();
            let changed =
                changed.into_option().filter(|_| has_lost).map_or(0..0, |it| it.0..it.1 + 1);
            for (at, block) in blocks.iter_mut().enumerate().filter(|(_, it)| it.rows > 0) {
                block.is_vouched |= block.rows < before[at].rows;
                block.was_vouched = changed.contains(&at) || before[at].has_users_word();
            }
        }
    }

    fn mark_silences(&mut self) {
        let busy = self.rows.iter().map(|row| row.block).dedup().collect_vec();
        let mean_step = self.tip.div_ceil(busy.len().max(1) as u32);
        let starts = [0].into_iter().chain(busy.iter().map(|block| block + 1));
        for (start, end) in
            starts.zip(busy.iter().copied().chain([BLOCKS])).filter(|it| it.0 < it.1)
        {
            let is_inside_a_file = self.files.iter().any(|File { rows, .. }| {
                rows.first()
                    .zip(rows.last())
                    .is_some_and(|(a, b)| a.block < start && end <= b.block)
            });
            let ordinary = (ORDINARY_STEPS * mean_step).min(BUNDLE_BLOCKS / 10 - 1);
            let is_silent = end - start > ordinary || !is_inside_a_file;
            self.blocks[start as usize..end as usize]
                .iter_mut()
                .for_each(|it| it.is_silent = is_silent);
        }
    }

    /// Whether it was said to cover blocks, whatever its rows show.
    pub fn names_blocks(&self) -> bool {
        self.blocks
            .iter()
            .any(|it| it.rows == 0 && (it.is_vouched || it.was_vouched || it.is_named))
    }

    /// The last `--replace` that changed a `bundle` before `version`, or else the first import. None if a restore has
    /// undone that version, or it is of another source.
    pub fn line_of(&self, version: &Self, bundle: usize) -> Option<*const Self> {
        let all = successors(Some(self), |it| it.before.as_deref());
        let mut earlier = all.skip_while(|it| !std::ptr::eq(*it, version));
        earlier.find(|it| it.begins_line(blocks_of(bundle..bundle + 1))).map(std::ptr::from_ref)
    }

    fn begins_line(&self, blocks: Range<u32>) -> bool {
        let stamped = |it: &Self| {
            let each = it.files.iter().flat_map(|it| it.rows.iter().map(|row| (*row, it.load)));
            each.filter(|it| blocks.contains(&it.0.block)).sorted().collect_vec()
        };
        let is_changed = |before| match self.from_block {
            Some(from) => from < blocks.end,
            None => stamped(self) != stamped(before),
        };
        self.before.as_deref().is_none_or(|it| self.is_replacement && is_changed(it))
    }

    /// Whether it lacks a row that a `--replace` has taken.
    pub fn has_given_up(&self, row: &Row) -> bool {
        let has = |it: &Self| it.rows.binary_search(row).is_ok();
        let mut all = successors(Some(self), |it| it.before.as_deref()).take_while(|it| !has(it));
        all.any(|it| it.is_replacement && it.before.as_deref().is_some_and(has))
    }

    pub fn has_retracted(&self, file: &File) -> bool {
        self.retracted.iter().any(|it| (&it.rows, it.load) == (&file.rows, file.load))
    }

    /// An append passes over a retracted file that was no shard, once the source covers its blocks again.
    pub fn passes_over(&self, import: &Import, file: &File) -> bool {
        let is_alone = match import.export.layout {
            Layout::Partitions | Layout::RangedShards(_) => false,
            Layout::Shards(_) | Layout::Dealt => import.export.files == 1,
            Layout::Ranges | Layout::BundleParts | Layout::Days | Layout::Sorted(_) => true,
        };
        import.mode == Mode::Append
            && is_alone
            && self.has_retracted(file)
            && file.rows.last().is_some_and(|row| row.block < self.tip)
    }

    /// Whether a stretch without rows may look like a hole among the blocks that a `file` spans.
    pub fn may_be_unsure_of(&self, file: &File) -> bool {
        let ends = file.rows.first().zip(file.rows.last());
        ends.is_some_and(|(a, b)| {
            self.blocks(a.block..b.block).iter().any(|it| it.may_be_doubted())
        })
    }

    /// Whether its files vouch for all blocks of a bundle that have rows, and leave none unsure.
    pub fn is_surely_complete(&self, bundle: usize) -> bool {
        let Range { start, end } = blocks_of(bundle..bundle + 1);
        let end = if self.block(self.tip - 1).is_in_range { end.min(self.tip) } else { end };
        let is_sure = |it: &Block| it.is_in_range || it.rows == 0 && !it.is_silent;
        self.blocks(start..end).iter().all(is_sure)
    }

    /// In order, each with the load of its file if that counts.
    pub fn stamped_rows(&self, do_loads_count: bool) -> Vec<(Row, u8)> {
        stamped_rows(&self.files, do_loads_count)
    }

    /// The version that its source has now, or had when it was dropped.
    pub fn present<'a>(&self, tables: &'a [Table]) -> &'a Self {
        tables[self.table].version.as_ref().expect("it was imported")
    }

    pub fn block(&self, block: u32) -> Block {
        self.blocks[block as usize]
    }

    pub fn blocks(&self, blocks: Range<u32>) -> &[Block] {
        &self.blocks[blocks.start.min(blocks.end) as usize..blocks.end as usize]
    }
}

pub fn stamped_rows(files: &[File], do_loads_count: bool) -> Vec<(Row, u8)> {
    let stamped = |file: &File| {
        let load = if do_loads_count { file.load } else { 0 };
        file.rows.iter().map(|row| (*row, load)).collect_vec()
    };
    files.iter().flat_map(stamped).sorted().collect()
}

//! One version of an imported source, beside the truth.

use std::ops::Range;

use itertools::Itertools;

use super::Table;
use crate::script::chain::{BLOCKS, BUNDLE_BLOCKS, Chain, Dataset, Row};
use crate::script::export::{File, Flaw, Tally};
use crate::script::{Import, Mode};

/// A stretch without rows is plain to see at so many mean steps between blocks with rows, and is
/// nothing odd up to so many. Between the two, the product may judge either way.
const GLARING_STEPS: u32 = 40;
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
    blocks: Vec<Block>,
}

#[derive(Clone, Copy, Default)]
pub struct Block {
    pub rows: u8,
    /// How many the chain has.
    true_rows: u8,
    /// It is among the blocks of an export that lost nothing.
    pub is_exported: bool,
    /// The user has said of these very files that they have all its rows.
    pub is_vouched: bool,
    /// Only by a file's name.
    pub is_vouched_by_name: bool,
    /// Or of an earlier version, from which no row was taken.
    was_vouched: bool,
    /// The names of numbered parts include it, so rows can be missing only with a whole part.
    pub is_named: bool,
    silence: Silence,
}

/// How the stretch without rows that a block is in looks to someone who has only the files.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Silence {
    /// Or it has rows.
    #[default]
    Ordinary,
    Odd,
    Glaring,
}

impl Block {
    pub fn has_users_word(self) -> bool {
        self.is_vouched || self.was_vouched
    }

    pub fn may_be_doubted(self) -> bool {
        !self.is_vouched && self.silence != Silence::Ordinary
    }

    pub fn is_in_glaring_hole(self) -> bool {
        self.silence == Silence::Glaring && !self.is_named
    }
}

impl Version {
    pub fn new(
        chain: &Chain,
        table: usize,
        (import, mut new): (&Import, Vec<File>),
        previous: Option<&Self>,
    ) -> Self {
        let kept = previous.filter(|_| import.mode == Mode::Append);
        let mut files = kept.map(|it| it.files.clone()).unwrap_or_default();
        let is_known =
            |file: &File| files.iter().any(|it| (it.load, &it.rows) == (file.load, &file.rows));
        new.retain(|file| file.rows.is_empty() || !is_known(file));

        let mut blocks = vec![Block::default(); BLOCKS as usize];
        for (block, before) in blocks.iter_mut().zip(previous.iter().flat_map(|it| &it.blocks)) {
            block.is_vouched = before.is_vouched && kept.is_some();
            block.is_vouched_by_name = before.is_vouched_by_name && kept.is_some();
            block.is_exported = before.is_exported && kept.is_some();
            block.is_named = before.is_named && import.mode != Mode::Replace;
            block.was_vouched =
                (before.is_vouched || before.was_vouched) && import.mode != Mode::Replace;
        }
        // Files without rows or ranges cannot move an end that the user has given.
        let ends_exactly = |it: &Self| it.block(it.tip - 1).is_vouched;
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
        for block in new.iter().filter_map(|file| file.named.clone()).flatten() {
            blocks[block as usize].is_vouched_by_name = !import.declares_blocks;
        }
        let declared = import.declares_blocks.then(|| import.export.blocks.clone());
        let ranges = new.iter().filter_map(|file| file.named.clone()).chain(declared);
        let vouches_for_rows =
            import.export.tally() != Tally::Uncounted || import.allow_missing_shards;
        let with_rows = new.iter().filter(|_| vouches_for_rows).flat_map(|file| &file.rows);
        for block in ranges.flatten().chain(with_rows.map(|row| row.block)) {
            blocks[block as usize].is_vouched = true;
        }

        files.append(&mut new);
        let rows = files.iter().flat_map(|file| &file.rows).copied().sorted().collect_vec();
        let dataset = import.dataset();
        rows.iter().for_each(|row| blocks[row.block as usize].rows += 1);
        chain.rows(dataset).iter().for_each(|row| blocks[row.block as usize].true_rows += 1);
        let tip = import.export.blocks.end.max(kept.map_or(0, |it| it.tip));
        let mut version =
            Self { table, dataset, is_keyed: chain.is_keyed(dataset), files, rows, tip, blocks };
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
            let silence = match end - start {
                length if length > GLARING_STEPS * mean_step => Silence::Glaring,
                length if length > ORDINARY_STEPS * mean_step => Silence::Odd,
                length if length >= BUNDLE_BLOCKS / 10 || !is_inside_a_file => Silence::Odd,
                _ => Silence::Ordinary,
            };
            self.blocks[start as usize..end as usize]
                .iter_mut()
                .for_each(|it| it.silence = silence);
        }
    }

    /// Whether it was said to cover blocks, whatever its rows show.
    pub fn names_blocks(&self) -> bool {
        self.blocks
            .iter()
            .any(|it| it.rows == 0 && (it.is_vouched || it.was_vouched || it.is_named))
    }

    /// The user's word stands in the place of the chain, until the `present` version disproves it.
    pub fn lacks_rows(&self, block: u32, present: &Self) -> bool {
        let own = self.block(block);
        own.rows < if own.has_users_word() { present.block(block).rows } else { own.true_rows }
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

    /// Whether `holds` is true of this version's rows and the other's in each of these blocks.
    pub fn compares(&self, other: &Self, blocks: Range<u32>, holds: fn(u8, u8) -> bool) -> bool {
        let mut pairs = self.blocks(blocks.clone()).iter().zip(other.blocks(blocks));
        pairs.all(|(own, other)| holds(own.rows, other.rows))
    }
}

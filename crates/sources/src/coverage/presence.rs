//! Which blocks one file has rows of, or several.

use std::collections::BTreeMap;

use itertools::Itertools;
use rebundle_model::api::runs::MAX_RUN_BUNDLES;
use rebundle_model::census::RowCounts;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BundleId, Problem};

/// The most blocks, at either end of a file, that can be strays.
const MAX_STRAYS: usize = 3;
/// Strays are this many times fewer than the other blocks, and further off than those are apart.
const OUTLIER: u64 = 10;

/// A bit for each block that has rows, by bundle.
#[derive(Default)]
pub struct Presence {
    bundles: BTreeMap<BundleId, [u64; BUNDLE_BLOCKS.div_ceil(64) as usize]>,
    rows: u64,
}

impl Presence {
    pub fn of(RowCounts(counts): &RowCounts) -> Result<Self, Problem> {
        let mut all = Self::default();
        for (bundle, counts) in counts {
            let bits = all.bundles.entry(*bundle).or_default();
            for (bit, rows) in counts.unpack().into_iter().enumerate().filter(|it| it.1 > 0) {
                bits[bit / 64] |= 1 << (bit % 64);
                all.rows += rows;
            }
        }
        all.check_size().map(|()| all)
    }

    pub fn add(&mut self, blocks: impl Iterator<Item = u64>) -> Result<(), Problem> {
        for (rows, block) in blocks.dedup_with_count() {
            let bit = (block % BUNDLE_BLOCKS) as usize;
            self.bundles.entry(BundleId::of_block(block)).or_default()[bit / 64] |= 1 << (bit % 64);
            self.rows += rows as u64;
        }
        self.check_size()
    }

    pub(super) fn merge(&mut self, other: Self) -> Result<(), Problem> {
        for (bundle, bits) in other.bundles {
            let words = self.bundles.entry(bundle).or_default().iter_mut();
            words.zip(bits).for_each(|(word, more)| *word |= more);
        }
        self.rows += other.rows;
        self.check_size()
    }

    fn check_size(&self) -> Result<(), Problem> {
        if self.bundles.len() as u64 > MAX_RUN_BUNDLES {
            return Err(Problem::invalid(format!("rows lie in over {MAX_RUN_BUNDLES} bundles"))
                .hint("check `--block-column`, or import fewer files and append the rest"));
        }
        Ok(())
    }

    /// In order.
    pub(super) fn blocks(&self) -> impl DoubleEndedIterator<Item = u64> + Clone {
        self.bundles.iter().flat_map(|(bundle, bits)| {
            let words = bits.iter().enumerate().filter(|(_, word)| **word != 0);
            words.flat_map(move |(place, word)| {
                let first = bundle.first_block() + 64 * place as u64;
                (0..64).filter(move |bit| word >> bit & 1 == 1).map(move |bit| first + bit)
            })
        })
    }

    pub fn bounds(&self) -> Option<BlockRange> {
        Some(BlockRange { start: self.blocks().next()?, end: self.blocks().next_back()? + 1 })
    }

    pub(super) fn has_several_rows_a_block(&self) -> bool {
        let words = self.bundles.values().flatten();
        self.rows > words.map(|word| u64::from(word.count_ones())).sum()
    }

    /// The few blocks outside a name's range, or None if they are so many that the name is untrue.
    pub(super) fn strays_beside(&self, named: BlockRange) -> Option<Vec<u64>> {
        let outside = self.blocks().filter(|block| !(named.start..named.end).contains(block));
        let outside = outside.take(2 * MAX_STRAYS + 1).collect_vec();
        // An end that is a multiple of 1,000 is exclusive, unless a row shows that it is not.
        let strays = outside.iter().filter(|block| **block != named.end).count();
        (outside.len() <= 2 * MAX_STRAYS && 2 * strays <= self.blocks().count()).then_some(outside)
    }

    /// The blocks that lie far out from the others, and those others.
    pub(super) fn split(&self) -> (Vec<u64>, impl Iterator<Item = u64>) {
        let count = self.blocks().count();
        let (before, after) = self.strays(count);
        let strays = self.blocks().take(before).chain(self.blocks().rev().take(after));
        (strays.collect(), self.blocks().skip(before).take(count - before - after))
    }

    /// How many of the first blocks, and of the last, lie far out from the others.
    fn strays(&self, count: usize) -> (usize, usize) {
        // The blocks without rows after each block: the first few, the last few, and the others.
        let quiet = self.blocks().tuple_windows().map(|(a, b)| b - a - 1).enumerate();
        let is_near_an_end = |place: usize| place < MAX_STRAYS || place + MAX_STRAYS + 1 >= count;
        let (mut ends, mut middle) = (BTreeMap::new(), 0);
        for (place, quiet) in quiet {
            if is_near_an_end(place) {
                ends.insert(place, quiet);
            } else {
                middle = middle.max(quiet);
            }
        }
        let are_strays = |&(before, after): &(usize, usize)| {
            if count < (before + after) * (OUTLIER as usize + 1) {
                return false;
            }
            let last = count - 1 - after;
            let longest = ends.range(before..last).map(|(_, quiet)| *quiet).fold(middle, u64::max);
            let is_far = |place| ends[&place] >= longest.saturating_mul(OUTLIER).max(BUNDLE_BLOCKS);
            (before == 0 || is_far(before - 1)) && (after == 0 || is_far(last))
        };
        let splits = (0..=MAX_STRAYS).cartesian_product(0..=MAX_STRAYS).skip(1);
        splits.filter(are_strays).max_by_key(|(before, after)| before + after).unwrap_or_default()
    }
}

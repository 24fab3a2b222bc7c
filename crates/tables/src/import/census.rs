//! Which blocks a file has rows of, and so which it stands for if its name does not say.

use std::collections::BTreeMap;

use itertools::Itertools;
use rebundle_model::api::runs::MAX_RUN_BUNDLES;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BundleId, Problem};

use super::coverage::{Claim, Spacing};
use super::names::{MAX_BLOCKS, Named};

/// The most blocks, at either end of a file, that can be strays.
const MAX_STRAYS: usize = 3;
/// Strays are this many times fewer than the other blocks, and further off than those are apart.
const OUTLIER: u64 = 10;

/// A bit for each block that has rows, by bundle.
#[derive(Default)]
pub struct Census {
    bundles: BTreeMap<BundleId, [u64; BUNDLE_BLOCKS.div_ceil(64) as usize]>,
}

impl Census {
    pub fn add(&mut self, blocks: &[i64]) -> Result<(), Problem> {
        for block in blocks.iter().dedup().map(|block| *block as u64) {
            let bit = (block % BUNDLE_BLOCKS) as usize;
            self.bundles.entry(BundleId::of_block(block)).or_default()[bit / 64] |= 1 << (bit % 64);
        }
        if self.bundles.len() as u64 > MAX_RUN_BUNDLES {
            return Err(Problem::invalid(format!("it has rows in over {MAX_RUN_BUNDLES} bundles"))
                .hint("check `--block-column`, or split the file"));
        }
        Ok(())
    }

    /// In order.
    fn blocks(&self) -> impl DoubleEndedIterator<Item = u64> + Clone {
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

    /// What the file stands for, and its name's range if its rows agree with that.
    ///
    /// A stray stands for its own block alone, never for those between it and the rest.
    pub fn claims(&self, named: Option<Named>) -> (Vec<Claim>, Option<Named>) {
        let count = self.blocks().count();
        let stray = |start| Claim::exactly(BlockRange { start, end: start + 1 });
        if let Some(named) = named {
            let BlockRange { start, end } = named.blocks;
            let outside = self.blocks().filter(|block| !(start..end).contains(block));
            let outside: Vec<_> = outside.take(2 * MAX_STRAYS + 1).collect();
            // An end that is a multiple of 1,000 is exclusive, unless a row shows that it is not.
            let strays = outside.iter().filter(|block| **block != end).count();
            if outside.len() <= 2 * MAX_STRAYS && 2 * strays <= count {
                let claims = outside.into_iter().map(stray).chain([Claim::named(named)]);
                return (claims.collect(), Some(named));
            }
        }
        let blocks = |skip, take| self.blocks().skip(skip).take(take);
        let (before, after) = self.strays(count);
        let body = blocks(before, count - before - after);
        let strays = blocks(0, before).chain(self.blocks().rev().take(after));
        let mut claims: Vec<_> = strays.map(stray).collect();
        let mut open: Option<(BlockRange, Spacing)> = None;
        for block in body {
            match &mut open {
                Some((blocks, spacing)) if block - blocks.end <= MAX_BLOCKS => {
                    *spacing = spacing.and(Spacing { steps: 1, longest: block - blocks.end });
                    blocks.end = block + 1;
                }
                _ => {
                    let next = (BlockRange { start: block, end: block + 1 }, Spacing::default());
                    claims.extend(open.replace(next).map(Claim::inferred));
                }
            }
        }
        claims.extend(open.map(Claim::inferred));
        (claims, None)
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

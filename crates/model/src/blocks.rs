//! Blocks, bundles, and ranges of both.

use derive_more::Display;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::coverage::BlockSet;

pub const BUNDLE_BLOCKS: u64 = 1000;
/// The column of block numbers, unless a user names another.
pub const DEFAULT_BLOCK_COLUMN: &str = "block_number";
/// The most block ranges that a message lists.
const RANGES_SHOWN: usize = 8;

/// Bundle `n` holds blocks `[1000n, 1000n + 1000)`.
#[derive(
    Clone,
    Copy,
    Debug,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct BundleId(pub u64);

impl BundleId {
    pub fn of_block(block: u64) -> Self {
        Self(block / BUNDLE_BLOCKS)
    }

    pub fn first_block(self) -> u64 {
        self.0 * BUNDLE_BLOCKS
    }

    pub fn blocks(self) -> BlockRange {
        let start = self.first_block();
        BlockRange { start, end: start.saturating_add(BUNDLE_BLOCKS) }
    }
}

/// Blocks `[start, end)`.
#[derive(
    Clone,
    Copy,
    Debug,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[display("{start}:{end}")]
#[serde(deny_unknown_fields)]
pub struct BlockRange {
    pub start: u64,
    pub end: u64,
}

impl BlockRange {
    pub fn overlaps(self, other: Self) -> bool {
        self.start < other.end && other.start < self.end
    }

    /// Every bundle that holds one of these blocks.
    pub fn bundles(self) -> impl DoubleEndedIterator<Item = BundleId> {
        (self.start / BUNDLE_BLOCKS..self.end.div_ceil(BUNDLE_BLOCKS)).map(BundleId)
    }
}

/// The first few ranges, as `--blocks` takes them.
pub fn list_ranges(ranges: &[BlockRange]) -> String {
    let shown: Vec<_> = ranges.iter().take(RANGES_SHOWN).map(ToString::to_string).collect();
    match ranges.len() - shown.len() {
        _ if shown.is_empty() => "none".to_owned(),
        0 => shown.join(", "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}

/// Positions `[start, end)` in one bundle's pinned input. [`crate::plan::Splitting`] gives the unit.
#[derive(
    Clone,
    Copy,
    Debug,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[display("{start}..{end}")]
pub struct Span {
    pub start: u64,
    pub end: u64,
}

impl Span {
    pub fn len(self) -> u64 {
        self.end.saturating_sub(self.start)
    }

    pub fn is_empty(self) -> bool {
        self.len() == 0
    }
}

/// A set of bundles, kept as sorted block ranges that neither touch nor overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BundleSet(Vec<BlockRange>);

impl BundleSet {
    pub fn ranges(&self) -> &[BlockRange] {
        &self.0
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = BundleId> + '_ {
        self.0.iter().flat_map(|range| range.bundles())
    }

    pub fn len(&self) -> u64 {
        self.0.iter().map(|range| (range.end - range.start) / BUNDLE_BLOCKS).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, bundle: BundleId) -> bool {
        self.overlaps(bundle.blocks())
    }

    pub fn overlaps(&self, blocks: BlockRange) -> bool {
        let next = self.0.partition_point(|range| range.end <= blocks.start);
        self.0.get(next).is_some_and(|range| range.overlaps(blocks))
    }

    /// The blocks that are missing between the first bundle and the last.
    pub fn gaps(&self) -> Vec<BlockRange> {
        self.0
            .windows(2)
            .map(|pair| BlockRange { start: pair[0].end, end: pair[1].start })
            .collect()
    }

    pub fn intersects(&self, other: &Self) -> bool {
        other.0.iter().any(|range| self.overlaps(*range))
    }

    /// Removes the lowest `count`, and returns them.
    pub fn take_first(&mut self, count: usize) -> Self {
        let first = self.iter().take(count).collect();
        *self = self.difference(&first);
        first
    }

    pub fn union(&self, other: &Self) -> Self {
        Self::covering(self.ranges().iter().chain(other.ranges()).copied())
    }

    pub fn intersection(&self, other: &Self) -> Self {
        BlockSet::from(self).intersection(&other.into()).bundles()
    }

    pub fn difference(&self, other: &Self) -> Self {
        BlockSet::from(self).difference(&other.into()).bundles()
    }

    /// As a command takes them.
    pub fn as_options(&self) -> String {
        self.0.iter().map(|blocks| format!("--blocks {blocks}")).collect::<Vec<_>>().join(" ")
    }

    /// The bundles that hold any block of `ranges`, without visiting each one.
    pub fn covering(ranges: impl IntoIterator<Item = BlockRange>) -> Self {
        let ranges = ranges.into_iter().filter(|range| range.start < range.end);
        let widened = ranges.map(|range| BlockRange {
            start: BundleId::of_block(range.start).first_block(),
            end: BundleId::of_block(range.end - 1).blocks().end,
        });
        Self(widened.collect::<BlockSet>().ranges().to_vec())
    }
}

impl FromIterator<BundleId> for BundleSet {
    fn from_iter<I: IntoIterator<Item = BundleId>>(bundles: I) -> Self {
        Self::covering(bundles.into_iter().map(BundleId::blocks))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bundle_set_merges_neighbours_and_keeps_gaps() {
        let set: BundleSet = [5, 1, 2, 2, 3].map(BundleId).into_iter().collect();
        let range = |start, end| BlockRange { start, end };
        assert_eq!(set.ranges(), [range(1000, 4000), range(5000, 6000)]);
        assert_eq!(set.len(), 4);
        assert!(set.contains(BundleId(3)) && !set.contains(BundleId(4)));
        assert_eq!(BundleSet::covering([range(1500, 3001), range(5999, 6000)]), set);
    }
}

//! Which blocks a table stands for, whether it has rows in them or not.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{BlockRange, BundleSet};

/// A set of blocks, kept as sorted ranges that neither touch nor overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(from = "Vec<BlockRange>")]
pub struct BlockSet(Vec<BlockRange>);

impl BlockSet {
    pub fn of_blocks(blocks: impl IntoIterator<Item = u64>) -> Self {
        blocks.into_iter().map(|start| BlockRange { start, end: start + 1 }).collect()
    }

    pub fn ranges(&self) -> &[BlockRange] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn overlaps(&self, blocks: BlockRange) -> bool {
        let next = self.0.partition_point(|range| range.end <= blocks.start);
        self.0.get(next).is_some_and(|range| range.overlaps(blocks))
    }

    pub fn contains(&self, block: u64) -> bool {
        self.overlaps(BlockRange { start: block, end: block + 1 })
    }

    /// From the first block to the last.
    pub fn hull(&self) -> Option<BlockRange> {
        Some(BlockRange { start: self.0.first()?.start, end: self.0.last()?.end })
    }

    /// The block after the last, or 0.
    pub fn end(&self) -> u64 {
        self.0.last().map_or(0, |it| it.end)
    }

    /// The blocks that are missing between the first and the last.
    pub fn gaps(&self) -> Self {
        Self::from_iter(self.hull()).difference(self)
    }

    /// The bundles that hold any of these blocks.
    pub fn bundles(&self) -> BundleSet {
        BundleSet::covering(self.0.iter().copied())
    }

    /// Every block of [`Self::bundles`].
    #[must_use]
    pub fn widened(&self) -> Self {
        Self::from(&self.bundles())
    }

    #[must_use]
    pub fn union(&self, other: &Self) -> Self {
        self.0.iter().chain(&other.0).copied().collect()
    }

    #[must_use]
    pub fn intersection(&self, other: &Self) -> Self {
        self.difference(&self.difference(other))
    }

    #[must_use]
    pub fn difference(&self, other: &Self) -> Self {
        let mut left = Vec::new();
        for &BlockRange { mut start, end } in &self.0 {
            let cuts = &other.0[other.0.partition_point(|cut| cut.end <= start)..];
            for cut in cuts.iter().take_while(|cut| cut.start < end) {
                left.push(BlockRange { start, end: cut.start });
                start = cut.end;
            }
            left.push(BlockRange { start, end });
        }
        left.into()
    }
}

impl From<Vec<BlockRange>> for BlockSet {
    fn from(mut ranges: Vec<BlockRange>) -> Self {
        ranges.retain(|range| range.start < range.end);
        ranges.sort_unstable();
        ranges.dedup_by(|next, kept| {
            let joins = next.start <= kept.end;
            if joins {
                kept.end = kept.end.max(next.end);
            }
            joins
        });
        Self(ranges)
    }
}

impl FromIterator<BlockRange> for BlockSet {
    fn from_iter<I: IntoIterator<Item = BlockRange>>(ranges: I) -> Self {
        Vec::from_iter(ranges).into()
    }
}

impl From<BlockRange> for BlockSet {
    fn from(range: BlockRange) -> Self {
        vec![range].into()
    }
}

impl From<&BundleSet> for BlockSet {
    fn from(bundles: &BundleSet) -> Self {
        bundles.ranges().to_vec().into()
    }
}

/// Rows alone do not show where a sparse file ends, so there are two bounds. A block is lost only
/// if it goes from `known` to outside `blocks`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Coverage {
    /// The table is known to lack every other block.
    pub blocks: BlockSet,
    /// Those of `blocks` that a file's name or rows, or whoever imported it, account for.
    pub known: BlockSet,
}

impl Coverage {
    pub fn new(blocks: BlockSet, known: BlockSet) -> Self {
        Self { blocks, known }
    }

    pub fn exactly(blocks: BlockSet) -> Self {
        Self::new(blocks.clone(), blocks)
    }

    /// What its bundles lack.
    pub fn missing(&self) -> BlockSet {
        self.blocks.widened().difference(&self.blocks)
    }

    pub fn unsure(&self) -> BlockSet {
        self.blocks.difference(&self.known)
    }

    /// The blocks to tell users of. Unsure ones beside a gap or an end are left out, so that whoever
    /// fills that extracts them too.
    pub fn trimmed(&self) -> BlockSet {
        let lacking =
            BlockSet::from(BlockRange { start: 0, end: u64::MAX }).difference(&self.blocks);
        self.blocks.difference(&self.around(&lacking))
    }

    /// These `gaps`, with the unsure blocks beside them.
    pub fn around(&self, gaps: &BlockSet) -> BlockSet {
        let touches = |it: &&BlockRange| {
            gaps.overlaps(BlockRange {
                start: it.start.saturating_sub(1),
                end: it.end.saturating_add(1),
            })
        };
        gaps.union(&self.unsure().ranges().iter().filter(touches).copied().collect())
    }

    /// What it has of the bundles that it has only part of.
    pub fn partial(&self) -> BlockSet {
        self.trimmed().intersection(&self.missing().widened())
    }

    #[must_use]
    pub fn union(&self, other: &Self) -> Self {
        Self::new(self.blocks.union(&other.blocks), self.known.union(&other.known))
    }

    #[must_use]
    pub fn without(&self, blocks: &BlockSet) -> Self {
        Self::new(self.blocks.difference(blocks), self.known.difference(blocks))
    }

    /// Without the blocks before that one, but for those of the `files` that are left.
    #[must_use]
    pub fn pruned(&self, from: u64, files: impl Iterator<Item = BlockRange>) -> Self {
        let end = files.map(|it| it.start).fold(from, u64::min);
        self.without(&BlockRange { start: 0, end }.into())
    }

    /// As if it were known to have no rows between its own end and that one.
    #[must_use]
    pub fn extended_to(&self, end: u64) -> Self {
        self.union(&Self::exactly(BlockRange { start: self.blocks.end(), end }.into()))
    }

    /// Of `bundles`, less `missing`.
    pub fn of(bundles: &BundleSet, missing: &BlockSet, unsure: &BlockSet) -> Self {
        let blocks = BlockSet::from(bundles).difference(missing);
        Self::new(blocks.clone(), blocks.difference(unsure))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The blocks that are set in `bits`.
    fn set(bits: u8) -> BlockSet {
        let blocks = (0..8).filter(|block| bits >> block & 1 == 1);
        blocks.map(|start| BlockRange { start, end: start + 1 }).collect()
    }

    #[test]
    fn set_operations_agree_with_those_on_bits() {
        for (a, b) in (0..=u8::MAX).flat_map(|a| (0..=u8::MAX).map(move |b| (a, b))) {
            assert_eq!(set(a).union(&set(b)), set(a | b));
            assert_eq!(set(a).intersection(&set(b)), set(a & b));
            assert_eq!(set(a).difference(&set(b)), set(a & !b));
        }
    }
}

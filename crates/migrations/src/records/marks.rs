//! A run's inputs, and the marks of the rows that it read.
//!
//! A target's bundle is marked by the run that last changed its rows, and an import's by the version
//! that last changed its files.

use std::ops::Range;

use rangemap::RangeMap;
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockRange, BundleSet, RunSeq, TableId, TableName};
use serde::{Deserialize, Serialize};

use super::ancestry::Ancestry;

/// One source as a run read it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Input {
    pub name: TableName,
    pub id: TableId,
    pub version: TableVersion,
    /// Over the run's own blocks. Where it is unknown what was read, there is none.
    pub marks: Marks,
    #[serde(default, skip_serializing_if = "Ancestry::is_empty")]
    pub ancestry: Ancestry,
}

/// From blocks to their mark.
pub type MarkMap = RangeMap<u64, u64>;

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<Marked>", into = "Vec<Marked>")]
pub struct Marks(pub MarkMap);

#[derive(Serialize, Deserialize)]
pub struct Marked {
    blocks: BlockRange,
    mark: u64,
}

impl From<Vec<Marked>> for Marks {
    fn from(all: Vec<Marked>) -> Self {
        Self(all.into_iter().map(|it| (range(it.blocks), it.mark)).collect())
    }
}

impl From<Marks> for Vec<Marked> {
    fn from(Marks(all): Marks) -> Self {
        all.iter().map(|(it, &mark)| Marked { blocks: blocks(it), mark }).collect()
    }
}

pub fn range(blocks: BlockRange) -> Range<u64> {
    blocks.start..blocks.end
}

pub fn blocks(range: &Range<u64>) -> BlockRange {
    BlockRange { start: range.start, end: range.end }
}

pub fn overlap(a: &Range<u64>, b: &Range<u64>) -> Range<u64> {
    a.start.max(b.start)..a.end.min(b.end)
}

pub fn onwards(start: u64) -> BlockRange {
    BlockRange { start, end: u64::MAX }
}

pub fn within<T: Clone + Eq>(map: &RangeMap<u64, T>, bundles: &BundleSet) -> RangeMap<u64, T> {
    let mut clipped = RangeMap::new();
    for wanted in bundles.ranges().iter().copied().map(range) {
        clipped.extend(map.overlapping(&wanted).map(|it| (overlap(it.0, &wanted), it.1.clone())));
    }
    clipped
}

/// Those that have a value.
pub fn bundles_of<T: Clone + Eq>(map: &RangeMap<u64, T>) -> BundleSet {
    BundleSet::covering(map.iter().map(|it| blocks(it.0)))
}

pub fn marked(bundles: &BundleSet, mark: u64) -> MarkMap {
    bundles.ranges().iter().map(|it| (range(*it), mark)).collect()
}

/// Those of `bundles` that this run marks.
pub fn with_mark(marks: &MarkMap, run: RunSeq, bundles: &BundleSet) -> BundleSet {
    bundles_of(&within(marks, bundles).into_iter().filter(|(_, mark)| *mark == run.0).collect())
}

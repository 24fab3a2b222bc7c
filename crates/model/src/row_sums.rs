//! What shows that a version of an import holds the rows of the one before: the rows themselves, or their sums.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::census::Census;
use crate::inspection::{Excerpt, Question};
use crate::schema::SourceColumn;
use crate::table::SourceFile;
use crate::{BUNDLE_BLOCKS, BlockRange, BlockSet, BundleId};

/// Of the hashes of some blocks' rows. Neither the order of the rows nor their files matter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct RowSums {
    /// Of whole rows with their blocks, but for the columns that are `apart`.
    pub rows: u64,
    /// Of each of these columns' values with the rest of its row, so that it can be declared a stamp later.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub apart: BTreeMap<String, u64>,
    /// Of each other column's values with their blocks. They prove nothing, but let a refusal name columns.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub columns: BTreeMap<String, u64>,
}

impl RowSums {
    pub fn add(&mut self, other: &Self) {
        self.rows = self.rows.wrapping_add(other.rows);
        for (own, its) in [(&mut self.apart, &other.apart), (&mut self.columns, &other.columns)] {
            for (name, more) in its {
                let sum = own.entry(name.clone()).or_default();
                *sum = sum.wrapping_add(*more);
            }
        }
    }

    /// Whether both are of the same rows, whatever their `stamps`.
    pub fn matches(&self, other: &Self, stamps: &BTreeSet<String>) -> bool {
        self.rows == other.rows && differing(&self.apart, &other.apart).is_subset(stamps)
    }

    /// The columns that are known to differ.
    pub fn differences(&self, other: &Self) -> BTreeSet<String> {
        if self.rows == other.rows {
            differing(&self.apart, &other.apart)
        } else {
            differing(&self.columns, &other.columns)
        }
    }
}

/// A column that was not summed has only nulls, which add nothing.
fn differing(old: &BTreeMap<String, u64>, new: &BTreeMap<String, u64>) -> BTreeSet<String> {
    let differs = |(name, sum): &(&String, &u64)| new.get(*name).unwrap_or(&0) != *sum;
    old.iter().filter(differs).map(|it| it.0.clone()).collect()
}

/// By block. One may stand for its whole bundle, and is then under that bundle's first block.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockSums(pub BTreeMap<u64, RowSums>);

impl BlockSums {
    pub fn add(&mut self, other: &Self) {
        other.0.iter().for_each(|(block, sums)| self.0.entry(*block).or_default().add(sums));
    }

    pub fn of_bundle(&self, bundle: BundleId) -> RowSums {
        let (BlockRange { start, end }, mut all) = (bundle.blocks(), RowSums::default());
        self.0.range(start..end).for_each(|(_, it)| all.add(it));
        all
    }
}

/// What the catalog has of a source's present version.
#[derive(Default)]
pub struct Recorded {
    /// The columns that are declared to describe the extraction.
    pub stamps: BTreeSet<String>,
    /// Of the bundles at issue.
    pub censuses: BTreeMap<BundleId, Census>,
    /// Those of its last blocks, unless it has been restored since.
    pub last: BlockSums,
}

impl Recorded {
    pub fn sums_of(&self, bundle: BundleId) -> Option<&RowSums> {
        self.censuses.get(&bundle)?.sums.as_ref()
    }

    /// Whether [`Self::last`] has the sums of all its blocks, which then add up to its own.
    pub fn has_blocks_of(&self, bundle: BundleId) -> bool {
        let matches = |it: &RowSums| it.matches(&self.last.of_bundle(bundle), &BTreeSet::new());
        self.sums_of(bundle).is_some_and(matches)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SumRows {
    pub excerpt: Excerpt,
    /// The columns that count, each with the fields that count.
    pub columns: Vec<SourceColumn>,
    /// Those of them that are [`RowSums::apart`].
    pub apart: BTreeSet<String>,
    /// Each block from this one on gets its own sums. Earlier ones are summed by bundle.
    pub singly_from: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summed {
    pub sums: BlockSums,
    /// The files that have been overwritten, deleted or damaged.
    pub unread: Vec<SourceFile>,
}

impl Summed {
    /// With those of other files.
    pub fn merge(&mut self, other: Self) {
        self.sums.add(&other.sums);
        self.unread.extend(other.unread);
    }
}

impl Question for SumRows {
    type Facts = Summed;
}

/// Seeks each row of the `old` files among the `new` ones, in the blocks of the first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindRows {
    /// With only the columns that count.
    pub old: Excerpt,
    pub new: Excerpt,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Missing {
    pub rows: LostRows,
    /// The files that had them.
    pub files: BTreeSet<String>,
    /// In the first bundle that lacks rows, those are there but for these columns.
    pub columns: BTreeSet<String>,
    /// Each of those columns may well describe the extraction.
    pub may_be_stamps: bool,
}

impl Missing {
    /// With those of other blocks.
    pub fn merge(&mut self, other: Self) {
        if other.rows.count() == 0 {
            return;
        }
        self.may_be_stamps = other.may_be_stamps && (self.may_be_stamps || self.rows.count() == 0);
        self.rows.merge(other.rows);
        self.files.extend(other.files);
        self.columns.extend(other.columns);
    }
}

impl Question for FindRows {
    type Facts = Missing;
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostRows {
    count: u64,
    /// Those less than a bundle apart are joined.
    blocks: Vec<BlockRange>,
}

impl LostRows {
    /// Blocks come in order.
    pub fn add(&mut self, block: u64, rows: u64) {
        if rows > 0 {
            self.count = self.count.saturating_add(rows);
            match self.blocks.last_mut().filter(|last| block < last.end + BUNDLE_BLOCKS) {
                Some(last) => last.end = block + 1,
                None => self.blocks.push(BlockRange { start: block, end: block + 1 }),
            }
        }
    }

    /// With those of other blocks.
    pub fn merge(&mut self, other: Self) {
        self.count = self.count.saturating_add(other.count);
        self.blocks.extend(other.blocks);
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn blocks(&self) -> BlockSet {
        self.blocks.clone().into()
    }
}

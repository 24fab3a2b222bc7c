//! Whether one export has another's values, in the blocks where that one has rows.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::inspection::Question;
use crate::schema::SourceColumn;
use crate::table::SourceFile;
use crate::{BlockSet, BundleId, BundleSet, TableId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Likeness {
    Differs,
    /// It may differ, but is vouched for in all those blocks.
    Vouched,
    /// In each column that was read.
    WhereRead,
    /// In every column.
    Wholly,
}

/// The columns that are read of each table. Of any other table, all may be.
pub type ColumnsRead = BTreeMap<TableId, BTreeSet<String>>;

/// For each column, the sum of the hashes of its values, each with its block. A null adds nothing, and
/// neither the order of the rows nor their files matter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValueSums(BTreeMap<String, u64>);

impl ValueSums {
    #[must_use]
    pub fn plus(mut self, other: Self) -> Self {
        for (name, more) in other.0 {
            let sum = self.0.entry(name).or_default();
            *sum = sum.wrapping_add(more);
        }
        self
    }

    /// To the `old` ones, of which these columns or else all were `read`. A column may have a new name.
    pub fn likeness(&self, old: &Self, read: Option<&BTreeSet<String>>) -> Likeness {
        let is_renamed = |sum| self.0.iter().any(|it| it.1 == sum && !old.0.contains_key(it.0));
        let each = old.0.iter().map(|(name, sum)| {
            if *sum == 0 || self.0.get(name).map_or_else(|| is_renamed(sum), |it| it == sum) {
                Likeness::Wholly
            } else if read.is_some_and(|it| !it.contains(name)) {
                Likeness::WhereRead
            } else {
                Likeness::Differs
            }
        });
        each.min().unwrap_or(Likeness::WhereRead)
    }
}

/// The [`ValueSums`] of many bundles.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SumsByBundle {
    pub columns: Vec<String>,
    /// For each bundle that has rows, one for each of those columns.
    pub sums: BTreeMap<BundleId, Vec<u64>>,
    /// Those of the files that cannot be read.
    pub unread: BundleSet,
}

impl SumsByBundle {
    /// None if they are not known.
    pub fn of(&self, bundle: BundleId) -> Option<ValueSums> {
        let sums = self.sums.get(&bundle).into_iter().flatten().copied();
        let named = zip(self.columns.iter().cloned(), sums);
        (!self.unread.contains(bundle)).then(|| ValueSums(named.collect()))
    }

    /// Adds those of other files with the same columns.
    pub fn merge(&mut self, other: Self) {
        self.columns = other.columns;
        self.unread = self.unread.union(&other.unread);
        self.add(other.sums);
    }

    pub fn add(&mut self, sums: BTreeMap<BundleId, Vec<u64>>) {
        for (bundle, more) in sums {
            let sums = self.sums.entry(bundle).or_insert_with(|| vec![0; more.len()]);
            zip(sums, more).for_each(|(sum, more)| *sum = sum.wrapping_add(more));
        }
    }
}

/// The rows that some files of an import have in some blocks. As a question, it asks for their sums.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Excerpt {
    pub files: Vec<SourceFile>,
    pub columns: Vec<SourceColumn>,
    pub block_column: String,
    pub blocks: BlockSet,
}

impl Question for Excerpt {
    type Facts = SumsByBundle;
}

/// Compares two exports in some bundles.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompareExports {
    /// It is empty if its files are gone.
    pub old: Excerpt,
    pub new: Excerpt,
    /// The columns that are read of either, if that is known.
    pub read: Option<BTreeSet<String>>,
    pub bundles: BTreeMap<BundleId, Measure>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Measure {
    /// Both have as many rows in each block, and the old one has these sums.
    Recorded(ValueSums),
    /// Both have as many rows in each block.
    Sums,
    /// The new one has more rows in some block, so each old one has to be found.
    Rows,
}

impl Question for CompareExports {
    /// Without the bundles whose files cannot be read.
    type Facts = BTreeMap<BundleId, Likeness>;
}

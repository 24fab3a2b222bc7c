//! Whether one export has another's values, in the blocks where that one has rows.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;

use derive_more::{From, Into};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::inspection::Question;
use crate::schema::SourceColumn;
use crate::table::SourceFile;
use crate::{BlockSet, BundleId, BundleSet, TableId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Likeness {
    /// It may lack some.
    Differs,
    /// It has other values, but no block gains nulls or placeholders such as 0 for them.
    Corrected,
    /// It has them, but also a hole of nulls in a further column that is read.
    Holed,
    /// It may differ, but is vouched for in all those blocks.
    Vouched,
    /// In each column that was read.
    WhereRead,
    /// In every column.
    Wholly,
}

/// The columns that are read of each table. Of any other table, all may be.
pub type ColumnsRead = BTreeMap<TableId, BTreeSet<String>>;

/// Of one column in one bundle. Neither the order of the rows nor their files matter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, From, Into, Serialize, Deserialize)]
#[serde(from = "(u64, u32, u32, u64, bool)", into = "(u64, u32, u32, u64, bool)")]
pub struct ColumnSums {
    /// Of the hashes of its values, each with its block. A null adds nothing.
    pub values: u64,
    /// Of those, each with its row's key, or else with its whole row.
    pub in_rows: u32,
    /// Of the hash of the block of each null and placeholder.
    pub blanks: u32,
    /// With those of its fields and elements.
    pub nulls: u64,
    /// It describes an extraction, as `extracted_at` does.
    pub is_stamp: bool,
}

impl ColumnSums {
    pub fn add(&mut self, other: Self) {
        self.values = self.values.wrapping_add(other.values);
        self.in_rows = self.in_rows.wrapping_add(other.in_rows);
        self.blanks = self.blanks.wrapping_add(other.blanks);
        self.nulls += other.nulls;
        self.is_stamp |= other.is_stamp;
    }

    /// Whether it is sure to have no more blanks in any block than the `old` one.
    pub fn gains_no_blanks(self, old: Self) -> bool {
        self.blanks == 0 || (self.blanks, self.nulls) == (old.blanks, old.nulls)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(value_type = BTreeMap<String, (u64, u32, u32, u64, bool)>)]
pub struct ValueSums(pub BTreeMap<String, ColumnSums>);

/// What the functions do with the columns of either export.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Uses {
    /// None if all may be.
    pub read: Option<BTreeSet<String>>,
    /// These may choose rows, or go into a value with other columns.
    pub deciding: BTreeSet<String>,
}

/// What has become of the columns that are read of two exports.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pairing {
    /// Their old names and their new ones. Each has the same values in each block.
    pub same: Vec<[String; 2]>,
    /// The sums do not show that those are in the same rows.
    pub may_be_shuffled: bool,
    pub changed: Vec<String>,
    /// Those that may differ, since nothing but their own copies rests on them.
    pub stamps: Vec<String>,
    /// Their values are not under any name.
    pub lost: Vec<String>,
    /// Only the new export has them.
    pub added: Vec<String>,
    pub added_with_blanks: Vec<String>,
    /// A column that is not read has changed or gone.
    pub differs_elsewhere: bool,
}

impl Pairing {
    /// The most that the files can show.
    pub fn at_best(&self) -> Likeness {
        if self.differs_elsewhere || !self.changed.is_empty() {
            Likeness::WhereRead
        } else {
            Likeness::Wholly
        }
    }

    /// None if only the files can show it.
    pub fn likeness(&self) -> Option<Likeness> {
        let open = [&self.changed, &self.lost, &self.added_with_blanks];
        (!self.may_be_shuffled && open.iter().all(|it| it.is_empty())).then(|| self.at_best())
    }
}

impl ValueSums {
    #[must_use]
    pub fn plus(mut self, other: Self) -> Self {
        other.0.into_iter().for_each(|(name, more)| self.0.entry(name).or_default().add(more));
        self
    }

    /// The column that has the values of the `old` one with this `name`.
    pub fn successor(&self, old: &Self, name: &str) -> Option<&String> {
        let had = old.0[name];
        let may_be = |it: &str| it == name || !self.0.contains_key(name) && !old.0.contains_key(it);
        let equal = self.0.iter().filter(|it| may_be(it.0) && it.1.values == had.values);
        equal.min_by_key(|it| it.1.in_rows != had.in_rows).map(|it| it.0)
    }

    /// With the `old` ones.
    pub fn pairing(&self, old: &Self, Uses { read, deciding }: &Uses) -> Pairing {
        let is_read = |name: &String| read.as_ref().is_none_or(|it| it.contains(name));
        let mut found = Pairing::default();
        for (name, had) in &old.0 {
            let is_free = |has: &ColumnSums| {
                !is_read(name) || !deciding.contains(name) && has.gains_no_blanks(*had)
            };
            match self.successor(old, name) {
                _ if had.is_stamp && self.0.get(name).is_some_and(is_free) => {
                    found.stamps.push(name.clone())
                }
                Some(new) if is_read(name) || is_read(new) => {
                    found.may_be_shuffled |= self.0[new].in_rows != had.in_rows;
                    found.same.push([name.clone(), new.clone()]);
                }
                Some(_) => {}
                None if !is_read(name) => found.differs_elsewhere |= had.values != 0,
                None if self.0.contains_key(name) => found.changed.push(name.clone()),
                None => found.lost.extend((had.values != 0).then(|| name.clone())),
            }
        }
        found.may_be_shuffled &= found.same.len() > 1;
        for (name, has) in self.0.iter().filter(|it| is_read(it.0) && !old.0.contains_key(it.0)) {
            if found.same.iter().all(|it| it[1] != *name) {
                found.added.push(name.clone());
                found.added_with_blanks.extend((has.blanks != 0).then(|| name.clone()));
            }
        }
        found
    }
}

/// The [`ValueSums`] of many bundles.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SumsByBundle {
    pub columns: Vec<String>,
    /// For each bundle that has rows, one for each of those columns.
    pub sums: BTreeMap<BundleId, Vec<ColumnSums>>,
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

    pub fn add(&mut self, sums: BTreeMap<BundleId, Vec<ColumnSums>>) {
        for (bundle, more) in sums {
            let sums =
                self.sums.entry(bundle).or_insert_with(|| vec![ColumnSums::default(); more.len()]);
            zip(sums, more).for_each(|(sum, more)| sum.add(more));
        }
    }
}

/// The rows that some files of an import have in some blocks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Excerpt {
    pub files: Vec<SourceFile>,
    pub columns: Vec<SourceColumn>,
    pub block_column: String,
    pub blocks: BlockSet,
}

impl Excerpt {
    /// Of these `blocks`, which are among its own.
    #[must_use]
    pub fn within(&self, blocks: &BlockSet) -> Self {
        Self {
            files: self.files.iter().filter(|it| blocks.overlaps(it.blocks)).cloned().collect(),
            columns: self.columns.clone(),
            block_column: self.block_column.clone(),
            blocks: blocks.clone(),
        }
    }
}

/// Compares two exports in some bundles.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompareExports {
    /// It is empty if its files are gone.
    pub old: Excerpt,
    pub new: Excerpt,
    pub uses: Uses,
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

/// Finds where two datasets of a chain stop sharing the values of a column, as logs and transactions share their hashes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MatchValues {
    /// Beside their block columns, both have the same names in the same order.
    pub sides: [Excerpt; 2],
    /// The blocks before this one show which values they share.
    pub from: u64,
}

impl Question for MatchValues {
    type Facts = Option<u64>;
}

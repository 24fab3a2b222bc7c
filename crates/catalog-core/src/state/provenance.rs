//! The imports behind a function run, through any tables, and the blocks that they lack.
//!
//! A run records both at its open, from the records of the runs whose rows it reads. So they hold
//! whatever becomes of the tables between, and a bundle finds them by the job that made its rows.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::flow::Part;
use rebundle_model::likeness::ColumnsRead;
use rebundle_model::{BlockRange, BlockSet, BundleId, BundleSet, RunId, TableId, TableName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use xxhash_rust::xxh3::xxh3_64;

use crate::state::censuses::{Stamp, Stamps, Trust};
use crate::state::keys;
use crate::state::records::{Table, TableKind};
use crate::state::roles::Roles;
use crate::state::store::Typed;
use crate::{Records, Result};

/// What the bundles of an import, or of a run, lack.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Holes {
    pub missing: BlockSet,
    /// Covered, but an import has no rows there, and nothing shows that there are none.
    pub unsure: BlockSet,
}

impl Holes {
    pub fn of_run(records: &dyn Records, run: &RunId) -> Result<Self> {
        Ok(records.find(&keys::run_holes(run))?.unwrap_or_default())
    }

    #[must_use]
    pub fn within(&self, blocks: &BlockSet) -> Self {
        Self {
            missing: blocks.intersection(&self.missing),
            unsure: blocks.intersection(&self.unsure),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Provenance {
    /// Behind the run's sources, but for its own target.
    pub read: Imports,
    /// Behind the rows that an update builds on.
    pub kept: Imports,
    /// What the imports of `read` had become by the run's open, where a table between is older. One
    /// that had been dropped is here as it was read too, with the import that had taken its name.
    pub latest: Imports,
    /// Behind the tables that it read whole, or that were read whole to make its sources.
    #[serde(default, skip_serializing_if = "Imports::is_empty")]
    pub whole: Imports,
    /// Those again, in all of their bundles, and also by way of tables without blocks.
    #[serde(default, skip_serializing_if = "Imports::is_empty")]
    pub spanned: Imports,
    /// Those tables themselves.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sizes: BTreeMap<TableId, Size>,
    #[serde(default)]
    pub roles: Roles,
    /// Of each import, here or in a table between. With none, or no entry, all may have been.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub columns_read: BTreeMap<TableId, Option<BTreeSet<String>>>,
    /// Of each import behind a table between, whether it was only joined to others' rows there, and so is no
    /// arm of a union.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub joined_between: BTreeMap<TableId, bool>,
    /// Its values may be meant to be another chain's. So may those of a run that did not record this.
    #[serde(default = "unrecorded")]
    pub allows_other_chain: bool,
    /// For a run whose only source is a target: the runs from whose rows its own follow, by way of
    /// such runs alone.
    pub roots: BTreeMap<RunId, BundleSet>,
    /// The targets behind it whose rows may have given way to a new chain's, here or in a table between.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub supplanted: BTreeSet<TableId>,
    /// Without any, no more is known than that some import gave each column.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub givers: Vec<Giver>,
    /// Whose rows its own are. Each group is an arm of a union, whose rows are those of at least one of
    /// its imports. Without any, all the imports are one group.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub bases: Vec<(BTreeSet<TableId>, BundleSet)>,
    /// Its own, and those behind the tables whose rows it has.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub blends: Vec<(Blend, BundleSet)>,
    /// Each two tables that were read whole by one run, this one or one behind it.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub whole_blends: BTreeSet<Blend>,
    /// Where its rows are only those of a union's other arms, here or in a table between.
    #[serde(default, skip_serializing_if = "Voids::is_empty")]
    pub voids: Voids,
    /// Where an arm of a union of chains began or ended inside a bundle, here or in a table between: the
    /// other blocks of that bundle.
    #[serde(default, skip_serializing_if = "Voids::is_empty")]
    pub unread: Voids,
    /// The imports behind what it, or a table between, has [subtracted](rebundle_model::flow::Flow::subtracted).
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub subtracted: BTreeSet<TableId>,
    /// It and all tables between are known [only to grow](rebundle_model::flow::Flow::only_grows).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub only_grows: bool,
}

fn unrecorded() -> bool {
    true
}

/// Blocks that each of some imports gives no rows, as after a retraction.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Voids(BTreeMap<TableId, BlockSet>);

impl Voids {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, import: TableId, blocks: &BlockSet) {
        if !blocks.is_empty() {
            self.0.insert(import, self.of(&[import]).union(blocks));
        }
    }

    pub fn extend(&mut self, other: &Self) {
        other.0.iter().for_each(|(import, its)| self.add(*import, its));
    }

    /// From any of these.
    pub fn of<'a>(&self, imports: impl IntoIterator<Item = &'a TableId>) -> BlockSet {
        let each = imports.into_iter().filter_map(|it| self.0.get(it));
        each.flat_map(BlockSet::ranges).copied().collect()
    }

    pub fn all(&self) -> BlockSet {
        self.of(self.0.keys())
    }

    #[must_use]
    pub fn within(&self, blocks: &BlockSet) -> Self {
        let mut found = Self::default();
        self.0.iter().for_each(|(import, its)| found.add(*import, &its.intersection(blocks)));
        found
    }
}

/// Of a table when it was read whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Size {
    pub name: TableName,
    pub rows: u64,
    /// It was imported without blocks.
    pub is_lookup: bool,
}

/// Two sources met in a function that does not show whose rows it returns.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Blend {
    /// As in its run's record.
    pub digest: String,
    /// The imports whose rows each had.
    pub sides: Vec<BTreeSet<TableId>>,
}

/// At least one of these `imports` fed each of these `parts` of a run's output. There are several only
/// behind a function whose plan is not known.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Giver {
    pub imports: BTreeSet<TableId>,
    pub bundles: BundleSet,
    pub parts: BTreeSet<Part>,
}

impl Provenance {
    pub fn of_run(records: &dyn Records, run: &RunId) -> Result<Self> {
        Ok(records.find(&keys::provenance(run))?.unwrap_or_default())
    }

    pub fn imports(&self) -> impl Iterator<Item = (TableId, &TableName, Option<Dataset>, &Stamps)> {
        self.kept.iter().chain(self.read.iter())
    }

    /// Notes that these `columns` of an `import` are read, or else that all may be.
    pub fn add_columns(&mut self, import: TableId, columns: Option<&BTreeSet<String>>) {
        let known = self.columns_read.entry(import).or_insert_with(|| columns.cloned());
        *known = known.as_ref().zip(columns).map(|(known, more)| known | more);
    }

    /// Notes what a run itself has `read` of these `tables`, which it has been given already.
    pub fn add_own_columns(&mut self, tables: impl Iterator<Item = TableId>, read: &ColumnsRead) {
        for id in tables {
            if self.imports().chain(self.spanned.iter()).any(|it| it.0 == id) {
                self.add_columns(id, read.get(&id));
            }
        }
    }

    /// Adds how each import was read for rows with this provenance `behind` them.
    pub fn inherit_uses(&mut self, behind: &Self) {
        let has_one_arm = behind.bases.iter().map(|it| &it.0).all_equal_value().is_ok();
        for (import, ..) in behind.imports().chain(behind.spanned.iter()) {
            *self.joined_between.entry(import).or_insert(true) &=
                behind.joined_between.get(&import) == Some(&true)
                    || behind.roles.is_only_joined(import, has_one_arm);
            self.add_columns(import, behind.columns_read.get(&import).and_then(Option::as_ref));
        }
    }

    /// All that a bundle's rows were made from.
    pub fn at(&self, bundle: BundleId) -> Vec<Reading> {
        self.within(&BundleSet::from_iter([bundle])).at(bundle)
    }

    pub fn within(&self, bundles: &BundleSet) -> Imports {
        let mut all = Imports::default();
        all.inherit(self, bundles);
        all
    }

    pub fn root(&self, bundle: BundleId) -> Option<&RunId> {
        self.roots.iter().find(|(_, its)| its.contains(bundle)).map(|(run, _)| run)
    }

    /// Notes that these `bundles` are made from nothing but the rows that `run` gave them, which have
    /// this provenance `behind` them.
    pub fn follow(&mut self, run: &RunId, behind: &Self, bundles: &BundleSet) {
        let earlier = behind.roots.iter().map(|(root, its)| (root, its.intersection(bundles)));
        let own = behind.roots.values().fold(bundles.clone(), |left, it| left.difference(it));
        for (root, its) in earlier.chain([(run, own)]).filter(|(_, its)| !its.is_empty()) {
            let known = self.roots.entry(root.clone()).or_default();
            *known = known.union(&its);
        }
    }

    /// The bundles that some import which it reads may not wholly vouch for.
    pub fn unvouched(&self) -> BundleSet {
        let read = self.read.stamps().filter(|(_, it)| it.trust < Trust::Vouched);
        BundleSet::covering(read.chain(self.latest.stamps()).map(|(blocks, _)| blocks))
    }
}

/// An import comes more than once where two paths have found a bundle in two states.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Imports(Vec<StampedImport>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
struct StampedImport {
    id: TableId,
    name: TableName,
    dataset: Option<Dataset>,
    stamps: Stamps,
}

/// Stands for the names of an import's columns. Two exports of one dataset have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Dataset(u64);

impl Dataset {
    /// None for a target.
    pub fn of(table: &Table) -> Option<Self> {
        let TableKind::Imported(columns) = &table.kind else { return None };
        let names = columns.iter().map(|it| it.name.to_lowercase()).sorted().join("\0");
        Some(Self(xxh3_64(names.as_bytes())))
    }
}

/// One bundle of an import, as it was read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reading {
    pub import: TableId,
    pub name: TableName,
    /// None if its columns are not known.
    pub dataset: Option<Dataset>,
    pub stamp: Stamp,
}

impl Reading {
    pub fn is_among(&self, others: &[Self]) -> bool {
        others.iter().any(|it| (self.import, self.stamp.census) == (it.import, it.stamp.census))
    }
}

impl Imports {
    pub fn iter(&self) -> impl Iterator<Item = (TableId, &TableName, Option<Dataset>, &Stamps)> {
        self.0.iter().map(|it| (it.id, &it.name, it.dataset, &it.stamps))
    }

    pub fn at(&self, bundle: BundleId) -> Vec<Reading> {
        let reading = |it: &StampedImport| {
            Some(Reading {
                stamp: it.stamps.at(bundle)?,
                import: it.id,
                name: it.name.clone(),
                dataset: it.dataset,
            })
        };
        self.0.iter().filter_map(reading).collect()
    }

    pub fn bundles_of(&self, import: TableId) -> BundleSet {
        let own = self.0.iter().filter(|it| it.id == import);
        BundleSet::covering(own.flat_map(|it| it.stamps.iter()).map(|it| it.0))
    }

    fn stamps(&self) -> impl Iterator<Item = (BlockRange, Stamp)> {
        self.0.iter().flat_map(|it| it.stamps.iter())
    }

    pub fn add(&mut self, id: TableId, name: &TableName, dataset: Option<Dataset>, stamps: Stamps) {
        self.merge(StampedImport { id, name: name.clone(), dataset, stamps });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn extend(&mut self, others: &Self, bundles: &BundleSet) {
        for (import, name, dataset, stamps) in others.iter() {
            self.add(import, name, dataset, stamps.within(bundles));
        }
    }

    /// Adds what is behind these bundles of a run.
    pub fn inherit(&mut self, maker: &Provenance, bundles: &BundleSet) {
        for (id, name, dataset, stamps) in maker.imports() {
            self.add(id, name, dataset, stamps.within(bundles));
        }
    }

    fn merge(&mut self, mut new: StampedImport) {
        for known in self.0.iter_mut().filter(|it| it.id == new.id) {
            let shared = new.stamps.shared_with(&known.stamps);
            let taken = known.stamps.bundles().difference(&shared);
            known.stamps = new.stamps.iter().chain(known.stamps.iter()).collect();
            new.stamps = new.stamps.within(&taken);
        }
        if new.stamps != Stamps::default() {
            self.0.push(new);
        }
    }
}

//! The imports behind a function run, through any tables, and the blocks that they lack.
//!
//! A run records both at its open, from the records of the runs whose rows it reads. So they hold
//! whatever becomes of the tables between, and a bundle finds them by the job that made its rows.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::chains::ChainChanges;
use rebundle_model::flow::Drift;
use rebundle_model::{BlockSet, BundleId, BundleSet, RunId, TableId, TableName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use xxhash_rust::xxh3::xxh3_64;

use crate::state::censuses::Stamps;
use crate::state::keys;
use crate::state::records::{Table, TableKind};
use crate::state::store::Typed;
use crate::state::survey::Survey;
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
        Ok(records.find_copy(keys::run_holes(run))?.unwrap_or_default())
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
    /// Behind the tables that it read whole, or that were read whole to make its sources.
    #[serde(default, skip_serializing_if = "Imports::is_empty")]
    pub whole: Imports,
    /// Those again, in all of their bundles, and also by way of tables without blocks.
    #[serde(default, skip_serializing_if = "Imports::is_empty")]
    pub spanned: Imports,
    /// Those tables themselves.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sizes: BTreeMap<TableId, Size>,
    /// Of a run whose rows have no blocks: the sources that it totalled, as one group. One that reads only
    /// other totals has their groups.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub totalled: Vec<Vec<Totalled>>,
    /// As its submit found them.
    #[serde(default, skip_serializing_if = "ChainChanges::is_empty")]
    pub chains: ChainChanges,
    #[serde(default, skip_serializing_if = "Survey::is_empty")]
    pub survey: Survey,
    /// Whose rows its own are. Each group is an arm of a union, whose rows are those of at least one of
    /// its imports. Without any, there is one import, or its arms are not known.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub bases: Vec<(BTreeSet<TableId>, BundleSet)>,
    /// Likewise by the [`SOURCE`](rebundle_model::flow::Flow::query_bases) of a Python function, if it has any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub query_bases: Vec<(BTreeSet<TableId>, BundleSet)>,
    /// Its own, and those behind the tables whose rows it has.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub blends: Vec<(Blend, BundleSet)>,
    /// Where its rows are only those of a union's other arms, here or in a table between.
    #[serde(default, skip_serializing_if = "Voids::is_empty")]
    pub voids: Voids,
    /// Where an arm of a union of chains began or ended inside a bundle, here or in a table between: the
    /// other blocks of that bundle.
    #[serde(default, skip_serializing_if = "Voids::is_empty")]
    pub unread: Voids,
    /// It and all tables between are known [only to grow](rebundle_model::flow::Flow::only_grows).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub only_grows: bool,
    /// For [`Self::drifts`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proven: Option<Drifts>,
}

/// What further blocks of its imports can do to a run's rows, through any tables.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Drifts {
    pub rows: Drift,
    /// Any other is unknown.
    pub columns: BTreeMap<String, Drift>,
    /// Those of the run's tables whose later blocks may take rows away, and the imports behind them. None
    /// are named if it is not known which.
    pub movers: BTreeSet<TableId>,
    /// Where each import ended, in the tables that were read whole.
    pub ends: BTreeMap<TableId, u64>,
}

impl Drifts {
    pub fn end_of(&self, import: TableId) -> u64 {
        self.ends.get(&import).copied().unwrap_or(u64::MAX)
    }

    pub fn is_moved_by(&self, table: TableId) -> bool {
        self.rows > Drift::Falls && (self.movers.is_empty() || self.movers.contains(&table))
    }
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

/// The blocks of a source when a total was made of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Totalled {
    /// Those that it had from each import behind it.
    pub imports: BTreeMap<TableId, BlockSet>,
    /// From the first that it was sure of to the last.
    pub known: BlockSet,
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
    /// The imports whose rows each had.
    pub sides: Vec<BTreeSet<TableId>>,
}

impl Provenance {
    pub fn of_run(records: &dyn Records, run: &RunId) -> Result<Self> {
        Ok(records.find_copy(keys::provenance(run))?.unwrap_or_default())
    }

    /// None if further blocks change nothing. Releases before 0.8.0 recorded no proof.
    pub fn drifts(&self) -> Option<Drifts> {
        let has_read_whole = !self.spanned.is_empty() || !self.whole.is_empty();
        self.proven.clone().or_else(|| has_read_whole.then(Drifts::default))
    }

    pub fn imports(&self) -> impl Iterator<Item = (TableId, &TableName, Option<Dataset>, &Stamps)> {
        self.kept.iter().chain(self.read.iter())
    }

    /// With those that were read whole.
    pub fn all_imports(
        &self,
    ) -> impl Iterator<Item = (TableId, &TableName, Option<Dataset>, &Stamps)> {
        self.imports().chain(self.spanned.iter())
    }

    /// Those that are behind one bundle. Some may come twice.
    pub fn imports_at(&self, bundle: BundleId) -> impl Iterator<Item = TableId> {
        let own = self.imports().filter(move |it| it.3.at(bundle).is_some());
        own.chain(self.spanned.iter()).map(|it| it.0)
    }

    pub(crate) fn states(&self) -> impl Iterator<Item = State<'_>> {
        self.kept.states().chain(self.read.states())
    }

    /// Those of an import that were read by the bundle.
    pub(crate) fn blocks_of(&self, import: TableId) -> BlockSet {
        let bundles = self.kept.bundles_of(import).union(&self.read.bundles_of(import));
        BlockSet::from(&bundles).difference(&self.unread.of([&import]))
    }

    pub fn within(&self, bundles: &BundleSet) -> Imports {
        let mut all = Imports::default();
        all.inherit(self, bundles);
        all
    }
}

/// An import comes more than once where two paths have found a bundle in two states.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Imports(Vec<StampedImport>);

/// An import, with the censuses of the bundles that were read.
pub(crate) type State<'a> = (TableId, &'a Stamps);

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

impl Imports {
    pub fn iter(&self) -> impl Iterator<Item = (TableId, &TableName, Option<Dataset>, &Stamps)> {
        self.0.iter().map(|it| (it.id, &it.name, it.dataset, &it.stamps))
    }

    pub(crate) fn states(&self) -> impl Iterator<Item = State<'_>> + Clone {
        self.0.iter().map(|it| (it.id, &it.stamps))
    }

    pub(crate) fn states_of(&self, import: TableId) -> impl Iterator<Item = State<'_>> + Clone {
        self.states().filter(move |it| it.0 == import)
    }

    pub(crate) fn ids(&self) -> BTreeSet<TableId> {
        self.0.iter().map(|it| it.id).collect()
    }

    pub fn bundles_of(&self, import: TableId) -> BundleSet {
        let own = self.0.iter().filter(|it| it.id == import);
        BundleSet::covering(own.flat_map(|it| it.stamps.iter()).map(|it| it.0))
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
            let taken = known.stamps.within(&new.stamps.bundles()).bundles().difference(&shared);
            known.stamps.fill_from(&new.stamps);
            new.stamps = new.stamps.within(&taken);
        }
        if new.stamps != Stamps::default() {
            self.0.push(new);
        }
    }
}

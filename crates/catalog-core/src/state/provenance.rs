//! The imports behind a function run, through any tables, and the blocks that they lack.
//!
//! A run records both at its open, from the records of the runs whose rows it reads. So they hold
//! whatever becomes of the tables between, and a bundle finds them by the job that made its rows.

use itertools::Itertools;
use rebundle_model::{BlockSet, BundleId, BundleSet, RunId, TableId, TableName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use xxhash_rust::xxh3::xxh3_64;

use crate::state::censuses::{Stamp, Stamps, Trust};
use crate::state::keys;
use crate::state::records::{Table, TableKind};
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
}

impl Provenance {
    pub fn of_run(records: &dyn Records, run: &RunId) -> Result<Self> {
        Ok(records.find(&keys::provenance(run))?.unwrap_or_default())
    }

    pub fn imports(&self) -> impl Iterator<Item = (TableId, &TableName, Option<Dataset>, &Stamps)> {
        self.kept.iter().chain(self.read.iter())
    }

    /// All that a bundle's rows were made from.
    pub fn at(&self, bundle: BundleId) -> Vec<Reading> {
        let (mut all, read) = (self.kept.at(bundle), self.read.at(bundle));
        all.retain(|kept| !kept.is_among(&read));
        all.extend(read);
        all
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

/// A hash of the names of an import's columns. Two exports of one dataset have the same.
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

    /// The bundles that some import does not wholly vouch for.
    pub fn unvouched(&self) -> BundleSet {
        let stamps = self.0.iter().flat_map(|it| it.stamps.iter());
        BundleSet::covering(stamps.filter(|(_, it)| it.trust < Trust::Vouched).map(|it| it.0))
    }

    pub fn add(
        &mut self,
        id: TableId,
        name: &TableName,
        dataset: Option<Dataset>,
        mut stamps: Stamps,
    ) {
        for known in self.0.iter_mut().filter(|it| it.id == id) {
            let taken = known.stamps.bundles().difference(&stamps.shared_with(&known.stamps));
            known.stamps = stamps.iter().chain(known.stamps.iter()).collect();
            stamps = stamps.within(&taken);
        }
        if stamps != Stamps::default() {
            self.0.push(StampedImport { id, name: name.clone(), dataset, stamps });
        }
    }

    /// Adds what is behind these bundles of a run.
    pub fn inherit(&mut self, maker: &Provenance, bundles: &BundleSet) {
        for (id, name, dataset, stamps) in maker.imports() {
            self.add(id, name, dataset, stamps.within(bundles));
        }
    }
}

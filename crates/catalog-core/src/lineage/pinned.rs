//! One version of a table, which lineage and the guards put their questions to.

use std::sync::Arc;

use rebundle_model::table::{TablePin, TableVersion};
use rebundle_model::{BlockSet, BundleSet, Coverage, TableId, TableName};

use crate::lineage::{coverage, provenance};
use crate::state::censuses::Stamps;
use crate::state::provenance::Provenance;
use crate::state::records::Table;
use crate::state::summaries::{self, Extent, every_bundle};
use crate::{Records, Result};

pub(crate) type Pin = (TableId, TableVersion);

#[derive(Clone)]
pub(crate) struct Pinned<'a> {
    pub records: &'a dyn Records,
    /// As it is now.
    pub table: Table,
    pub version: TableVersion,
    /// The one that it is read under.
    pub name: TableName,
    pub is_lookup: bool,
}

impl<'a> Pinned<'a> {
    pub fn now(records: &'a dyn Records, table: &Table) -> Self {
        let (version, name, is_lookup) = (table.version, table.name.clone(), table.is_lookup());
        Self { records, table: table.clone(), version, name, is_lookup }
    }

    /// Refused if that version has expired.
    pub fn load(records: &'a dyn Records, (id, version): Pin) -> Result<Self> {
        Ok(Self { version, ..Self::now(records, &coverage::retained(records, id, version)?) })
    }

    pub fn all(records: &'a dyn Records, pins: &[Pin]) -> Result<Vec<Self>> {
        pins.iter().map(|it| Self::load(records, *it)).collect()
    }

    pub fn of(records: &'a dyn Records, pin: &TablePin) -> Result<Self> {
        let it = Self::load(records, (pin.id, pin.version))?;
        Ok(Self { name: pin.name.clone(), is_lookup: pin.is_lookup(), ..it })
    }

    pub fn id(&self) -> TableId {
        self.table.id
    }

    pub fn pin(&self) -> Pin {
        (self.table.id, self.version)
    }

    pub fn coverage(&self) -> Result<Coverage> {
        coverage::at(self.records, &self.table, self.version, &every_bundle())
    }

    pub fn blocks(&self) -> Result<BlockSet> {
        Ok(self.coverage()?.blocks)
    }

    /// Of an import.
    pub fn stamps(&self) -> Result<Stamps> {
        Stamps::load(self.records, self.id(), self.version)
    }

    /// Those of `bundles` that runs have written, and so none of an import.
    pub fn held(&self, bundles: &BundleSet) -> Result<Vec<Extent>> {
        match self.table.is_import() {
            true => Ok(Vec::new()),
            false => summaries::at(self.records, &self.table, self.version, bundles),
        }
    }

    /// What each run behind these `bundles` has recorded, with its own of them.
    pub fn made(&self, bundles: &BundleSet) -> Result<Vec<(Arc<Provenance>, BundleSet)>> {
        provenance::by_maker(self.records, &self.held(bundles)?)
    }

    /// The bundles that stand for these. A table without blocks has one, which is made from all.
    pub fn scope(&self, bundles: &BundleSet) -> BundleSet {
        if self.is_lookup { every_bundle() } else { bundles.clone() }
    }
}

//! Some bundles of one version of a table, with the runs behind their rows.

use rebundle_model::BundleSet;
use rebundle_model::table::TableVersion;

use crate::lineage::ancestry;
use crate::lineage::applied::{self, Applied};
use crate::lineage::history::{Bases, History};
use crate::lineage::pinned::Pinned;
use crate::state::ancestry::Ancestry;
use crate::state::records::Table;
use crate::state::summaries::{self, Extent, every_bundle};
use crate::{Records, Result};

pub(crate) struct Rows<'a> {
    pub records: &'a dyn Records,
    pub table: Table,
    pub version: TableVersion,
    pub history: History,
    pub held: Vec<Extent>,
    pub bases: Bases,
}

impl<'a> Pinned<'a> {
    pub fn rows(&self, bundles: &BundleSet) -> Result<Rows<'a>> {
        let Self { records, version, .. } = *self;
        let (history, held) = (History::load(records, self.id())?, self.held(bundles)?);
        let (table, bases) = (self.table.clone(), history.bases(&held));
        Ok(Rows { records, table, version, history, held, bases })
    }
}

impl<'a> Rows<'a> {
    /// All that a table has now.
    pub fn present(records: &'a dyn Records, table: &Table) -> Result<Self> {
        Pinned::now(records, table).rows(&every_bundle())
    }

    /// Of the same version.
    pub fn others(&self, bundles: &BundleSet) -> Result<Self> {
        let held = summaries::at(self.records, &self.table, self.version, bundles)?;
        let (table, history) = (self.table.clone(), self.history.clone());
        Ok(Self { table, bases: history.bases(&held), history, held, ..*self })
    }

    pub fn applied(&self) -> Result<Vec<Applied>> {
        applied::of(self.records, &self.history, &self.bases)
    }

    pub fn ancestry(&self) -> Result<Ancestry> {
        ancestry::behind(self.records, &self.history, &self.bases)
    }
}

//! A table that is read whole has all its bundles on one fork.
//!
//! A run remakes only its own bundles, so after a reorg it can leave orphaned ones beside them. Those
//! share no block, so each is compared with the history of the import that it was made from.

use itertools::Itertools;
use rebundle_model::chains::Evidence;
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleSet, Problem, TableId, list_ranges};

use super::input::Input;
use super::{Check, Source};
use crate::Result;
use crate::lineage::coverage;
use crate::lineage::provenance::{self, followed};
use crate::state::provenance::Imports;
use crate::state::records::{Table, TableKind};
use crate::state::retractions::Retractions;
use crate::state::summaries::every_bundle;

impl Check<'_> {
    pub(super) fn refuse_mixed_forks(&mut self, pin: (TableId, TableVersion)) -> Result<()> {
        if matches!(coverage::retained(self.records, pin.0, pin.1)?.kind, TableKind::Imported(_)) {
            return Ok(());
        }
        let (source, all) = (self.source(pin)?, every_bundle());
        let (name, behind) =
            (&source.table.name, provenance::of_run(self.records, &[pin], pin.0, &all)?.kept);
        if self.disputed(&behind, &source.inputs, &all)?.is_empty() {
            return Ok(());
        }
        match self.disputed(&behind, &source.inputs, &self.stale_in(&source)?)? {
            bundles if bundles.is_empty() => Ok(()),
            bundles => Err(Problem::invalid(format!(
                "the function reads `{name}` whole, and that is on different forks: blocks {} were \
                 made from another fork than some of its other blocks",
                list_ranges(bundles.ranges())
            ))
            .hint(format!("first `rebundle refresh {name}`, or make all of it from one fork"))),
        }
    }

    pub(super) fn stale_in(&self, source: &Source) -> Result<BundleSet> {
        self.stale_at(&source.table, source.version)
    }

    /// Each as its import is now, if it is read through a table of which nothing is stale.
    pub(super) fn through_fresh_tables(&self, read: &[Input]) -> Result<Vec<Input>> {
        let mut inputs = Vec::new();
        for its in read.chunk_by(|a, b| a.name.table == b.name.table) {
            let stale = self.read.get(&its[0].name.table).map(|it| self.stale_at(&it.0, it.1));
            match stale.transpose()?.filter(BundleSet::is_empty) {
                Some(none) => inputs.extend(self.as_now(its, &none)?),
                None => inputs.extend_from_slice(its),
            }
        }
        Ok(inputs)
    }

    fn stale_at(&self, table: &Table, version: TableVersion) -> Result<BundleSet> {
        let is_present = version == table.version && table.retired.is_none();
        let stale = match table.kind {
            TableKind::Target(_) if is_present => (self.stale)(self.records, &table.name)?
                .union(&followed::parted(self.records, table)?),
            _ => every_bundle(),
        };
        // A table without blocks has one bundle, which is made from all.
        Ok(if table.pin().is_lookup() && !stale.is_empty() { every_bundle() } else { stale })
    }

    /// A refresh remakes no bundle whose input has the same rows on both forks. So those that are not
    /// `stale` count as made from the present imports.
    pub(super) fn as_now(&self, read: &[Input], stale: &BundleSet) -> Result<Vec<Input>> {
        let mut inputs = Vec::new();
        for input in read {
            let fresh = input.stamps.bundles().difference(stale);
            inputs.push(input.within(stale));
            if !fresh.is_empty() {
                inputs.push(input.present(self.records)?.as_ref().unwrap_or(input).within(&fresh));
            }
        }
        Ok(inputs)
    }

    fn disputed(&self, behind: &Imports, read: &[Input], stale: &BundleSet) -> Result<BundleSet> {
        let (mut found, inputs) = (BundleSet::default(), self.as_now(read, stale)?);
        for (import, .., stamps) in behind.iter() {
            let retractions = Retractions::load(self.records, import)?;
            let left = retractions.left_behind(self.records, import, stamps)?;
            found = found.union(&left.intersection(stale));
        }
        for input in &inputs {
            for (past, other) in input.ancestors(self.records)?.iter().cartesian_product(&inputs) {
                let fork = self.fork([past, other], &every_bundle())?;
                if let Some(fork) = fork.filter(|it| {
                    it.evidence == Evidence::Hashes
                        || it.evidence == Evidence::Name && past.is(other)
                }) {
                    found = found.union(&fork.blocks.bundles());
                }
            }
        }
        Ok(found)
    }
}

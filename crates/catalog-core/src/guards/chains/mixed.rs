//! A table that is read whole has all its bundles on one fork.
//!
//! A run remakes only its own bundles, so after a reorg it can leave orphaned ones beside them. Those
//! share no block, so each is compared with the history of the import that it was made from.

use itertools::Itertools;
use rebundle_model::chains::Evidence;
use rebundle_model::{BundleSet, Problem, list_ranges};

use super::input::Input;
use super::{Check, Source};
use crate::Result;
use crate::lineage::pinned::Pinned;
use crate::lineage::provenance::followed;
use crate::state::provenance::Imports;
use crate::state::retractions::Retractions;
use crate::state::summaries::every_bundle;

impl Check<'_> {
    pub(super) fn refuse_mixed_forks(&self, source: &Source) -> Result<()> {
        if source.table.table.is_import() {
            return Ok(());
        }
        let (name, behind, all) = (&source.table.name, source.table.imports()?, every_bundle());
        if self.disputed(&behind, &source.inputs, &all)?.is_empty() {
            return Ok(());
        }
        match self.disputed(&behind, &source.inputs, &self.stale_in(source)?)? {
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
        let Pinned { table, version, .. } = &source.table;
        if table.is_import() || *version != table.version || table.retired.is_some() {
            return Ok(every_bundle());
        }
        let stale =
            (self.stale)(self.records, &table.name)?.union(&followed::parted(self.records, table)?);
        Ok(if stale.is_empty() { stale } else { source.table.scope(&stale) })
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
        for (import, stamps) in behind.states() {
            let retractions = Retractions::load(self.records, import)?;
            let left = retractions.left_behind(self.records, import, stamps)?;
            found = found.union(&left.intersection(stale));
        }
        for input in &inputs {
            for (past, other) in input.ancestors(self.records)?.iter().cartesian_product(&inputs) {
                let fork = self.fork([past, other], &every_bundle())?;
                let is_proof =
                    |it: Evidence| it == Evidence::Hashes || it == Evidence::Name && past.is(other);
                if let Some(fork) = fork.filter(|it| is_proof(it.evidence)) {
                    found = found.union(&fork.blocks.bundles());
                }
            }
        }
        Ok(found)
    }
}

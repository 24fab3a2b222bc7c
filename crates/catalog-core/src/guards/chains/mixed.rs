//! A table that is read whole has all its bundles on one fork.
//!
//! A run remakes only its own bundles, so after a reorg it can leave orphaned ones beside them. Those
//! share no block, so each is compared with the history of the import that it was made from.

use itertools::Itertools;
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleSet, Problem, TableId, TableName, list_ranges};

use super::Check;
use super::input::Input;
use crate::Result;
use crate::lineage::{coverage, provenance};
use crate::state::provenance::Imports;
use crate::state::records::TableKind;
use crate::state::retractions::Retractions;
use crate::state::summaries::every_bundle;

impl Check<'_> {
    /// A bundle that is not `stale` has the rows of the present fork, whichever it was made from.
    pub fn refuse_mixed_forks(
        &mut self,
        (id, version): (TableId, TableVersion),
        stale: impl FnOnce(&TableName) -> Result<BundleSet>,
    ) -> Result<()> {
        let (table, all) = (coverage::retained(self.records, id, version)?, every_bundle());
        if matches!(table.kind, TableKind::Imported(_)) {
            return Ok(());
        }
        let (name, behind) =
            (&table.name, provenance::of_run(self.records, &[(id, version)], id, &all)?.kept);
        let inputs = self.load(name, &behind)?;
        if self.disputed(&behind, &inputs, &all)?.is_empty() {
            return Ok(());
        }
        match self.disputed(&behind, &inputs, &stale(name)?)? {
            bundles if bundles.is_empty() => Ok(()),
            bundles => Err(Problem::invalid(format!(
                "the function reads `{name}` whole, and that is on different forks: blocks {} were \
                 made from another fork than some of its other blocks",
                list_ranges(bundles.ranges())
            ))
            .hint(format!("first `rebundle refresh {name}`, or make all of it from one fork"))),
        }
    }

    fn disputed(&self, behind: &Imports, read: &[Input], stale: &BundleSet) -> Result<BundleSet> {
        let (mut found, mut inputs) = (BundleSet::default(), Vec::new());
        for (import, .., stamps) in behind.iter() {
            let retractions = Retractions::load(self.records, import)?;
            let left = retractions.left_behind(self.records, import, stamps)?;
            found = found.union(&left.intersection(stale));
        }
        for input in read {
            let fresh = input.stamps.bundles().difference(stale);
            inputs.push(input.within(stale));
            if !fresh.is_empty() {
                inputs.push(input.present(self.records)?.as_ref().unwrap_or(input).within(&fresh));
            }
        }
        for input in &inputs {
            for (past, other) in input.ancestors(self.records)?.iter().cartesian_product(&inputs) {
                let fork = self.fork([past, other], &every_bundle())?;
                if let Some(fork) = fork.filter(|it| !it.is_presumed || past.is(other)) {
                    found = found.union(&fork.blocks.bundles());
                }
            }
        }
        Ok(found)
    }
}

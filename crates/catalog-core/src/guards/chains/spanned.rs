//! A row that was made from a whole table rests on all of that table's blocks, wherever the row lies.
//! So the chains and forks behind it are compared in all blocks, and not only in those that are written.

use itertools::Itertools;
use rebundle_model::{BundleSet, RunId};

use super::input::Input;
use super::{Check, Source, at_stake, makers};
use crate::lineage::provenance;
use crate::state::keys;
use crate::state::provenance::Imports;
use crate::state::records::Table;
use crate::state::store::Typed;
use crate::state::summaries::every_bundle;
use crate::{Records, Result};

impl Check<'_> {
    /// Among the imports that were read whole for the `target`'s rows.
    pub(super) fn refuse_earlier_spanned_forks(
        &mut self,
        target: &Table,
        (sources, whole): (&[Source], &[Input]),
        made: &[(Imports, BundleSet)],
    ) -> Result<()> {
        let others = sources.iter().filter(|it| it.table.id != target.id).collect_vec();
        let all = every_bundle();
        for (old, bundles) in made {
            let old = self.load(&target.name, old)?;
            let mut new = whole.to_vec();
            for source in &others {
                let pin = [(source.table.id, source.version)];
                let behind = provenance::of_run(self.records, &pin, source.table.id, bundles)?;
                new.extend(self.load(&source.table.name, &behind.spanned)?);
            }
            // What both rest on is neither lost nor put back.
            let [gone, fresh] = [(&old, &new), (&new, &old)].map(|(own, others)| {
                own.iter().map(|it| it.within(&at_stake(it, others, &all))).collect_vec()
            });
            self.refuse_orphans(target, &gone, &fresh, &all)?;
        }
        Ok(())
    }
}

/// What was read whole for each run that gives a target its rows in these `bundles`, and its own of them.
pub(super) fn read_for(
    records: &dyn Records,
    target: &Table,
    bundles: &BundleSet,
) -> Result<Vec<(Imports, BundleSet)>> {
    let (runs, own): (Vec<RunId>, Vec<_>) = makers(records, target, bundles)?.into_iter().unzip();
    let behind = records.find_many(runs.iter().map(keys::provenance))?;
    let all = behind.into_iter().map(|it| it.unwrap_or_default().spanned).zip(own);
    Ok(all.filter(|(imports, own)| !imports.is_empty() && !own.is_empty()).collect())
}

pub(super) fn censuses(imports: &Imports) -> impl Iterator<Item = u64> {
    imports.iter().flat_map(|it| it.3.iter()).map(|(_, stamp)| stamp.census.0)
}

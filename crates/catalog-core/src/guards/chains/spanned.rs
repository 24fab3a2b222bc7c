//! A row that was made from a whole table rests on all of that table's blocks, wherever the row lies.
//! So the chains and forks behind it are compared in all blocks, and not only in those that are written.

use itertools::Itertools;
use rebundle_model::{BundleSet, RunId};

use super::input::Input;
use super::overwrites::Update;
use super::rows::all_members;
use super::{Check, Source, at_stake, inputs_of, makers};
use crate::lineage::givers::Givers;
use crate::lineage::provenance;
use crate::state::keys;
use crate::state::provenance::Imports;
use crate::state::records::Table;
use crate::state::store::Typed;
use crate::state::summaries::every_bundle;
use crate::{Records, Result};

impl Check<'_> {
    /// Why the `target` would lose a chain that was read whole for it. An earlier fork is an error.
    pub(super) fn replace_spanned(
        &mut self,
        target: &Table,
        (sources, whole): (&[Source], &[Input]),
        made: &[(Imports, BundleSet)],
    ) -> Result<Option<String>> {
        let others = sources.iter().filter(|it| it.table.id != target.id).collect_vec();
        let (is_update, by_bundle) = (others.len() < sources.len(), inputs_of(sources));
        let all = every_bundle();
        for (old, bundles) in made {
            let old = self.load(&target.name, old)?;
            let mut new = whole.to_vec();
            for source in &others {
                let pin = [(source.table.id, source.version)];
                let behind = provenance::of_run(self.records, &pin, source.table.id, bundles)?;
                new.extend(self.load(&source.table.name, &behind.spanned)?);
            }
            let heirs = if new.is_empty() { &by_bundle } else { &new };
            for own in old.iter().filter(|own| !is_update && !heirs.iter().any(|it| it.is(own))) {
                if self.is_only(own, heirs, true)? {
                    return Ok(Some(format!(
                        "{} would lose its rows to {}, which is of another chain",
                        own.name, heirs[0].name
                    )));
                }
            }
            // What both rest on is neither lost nor put back.
            let [gone, fresh] = [(&old, &new), (&new, &old)].map(|(own, others)| {
                own.iter().map(|it| it.within(&at_stake(it, others, &all))).collect_vec()
            });
            self.refuse_orphans(target, &gone, &fresh, &all)?;
        }
        Ok(None)
    }

    /// No record says which columns a whole table gives, so it overwrites only rows of its own chain.
    pub(super) fn update_from_whole(
        &self,
        own: &Source,
        update: &Update,
        bundles: &BundleSet,
    ) -> Result<Option<String>> {
        let new = update.read.iter().flat_map(|it| &it.1.spanned).chain(update.whole).collect_vec();
        if new.is_empty() {
            return Ok(None);
        }
        let givers = Givers::load(self.records, (own.table.id, own.version), bundles)?;
        let mut old = all_members(&own.inputs, &givers.bases());
        if old.is_empty() {
            old.clone_from(&own.spanned);
        } else if old.iter().all(|it| at_stake(it, &update.intact, bundles).is_empty()) {
            return Ok(None);
        }
        for new in new {
            if self.is_only(new, &old, true)? {
                return Ok(Some(format!(
                    "{} may lose its values to {}, which is read whole and is of another chain",
                    old[0].name, new.name
                )));
            }
        }
        Ok(None)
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

//! Which of the imports behind new rows are complete.
//!
//! One is complete in a bundle if it is declared so, or if [its files vouch](Census::is_complete) for that
//! bundle. It is not complete through a table that was made before it gained rows there. Nor does a declaration
//! say anything of the files that it had given up by then.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::census::Census;
use rebundle_model::{BlockSet, BundleId, BundleSet, TableId, TableName};

use super::reasons::Reasons;
use super::rule::{NewRows, Replacement};
use crate::lineage::sets::united;
use crate::state::censuses::{CensusId, Stamps, Trust};
use crate::state::keys::{self, Key};
use crate::state::load;
use crate::state::provenance::State;
use crate::state::store::Typed;
use crate::{Records, Result};

/// Names the census of one bundle of an import.
pub type Wanted = (TableId, CensusId, BundleId);

pub fn key(&(import, census, bundle): &Wanted) -> Key<Census> {
    keys::census(import, census, bundle)
}

pub struct Censuses(BTreeMap<Wanted, Option<Census>>);

impl Censuses {
    pub fn load(records: &dyn Records, wanted: Vec<Wanted>) -> Result<Self> {
        let found =
            if wanted.is_empty() { vec![] } else { records.find_many(wanted.iter().map(key))? };
        Ok(Self(wanted.into_iter().zip(found).collect()))
    }

    /// The imports that lack one.
    pub fn uncounted(&self) -> BTreeSet<TableId> {
        self.0.iter().filter(|it| it.1.is_none()).map(|it| it.0.0).collect()
    }
}

impl Replacement {
    /// The censuses by which a bundle is judged. Most need none, since their stamps tell.
    pub fn needs(&self, bundle: BundleId) -> Vec<Wanted> {
        let mut wanted = self.unstamped(bundle);
        wanted.retain(|_| !self.is_free_on_old_imports(&self.sides(bundle)));
        wanted
    }

    /// Why any import behind the new rows is not complete.
    pub fn flaws(&self, bundle: BundleId, censuses: &Censuses) -> Reasons {
        let (behind, holes) = (&self.new.behind, &self.new.holes);
        // What some source lacks is a gap or an end, and not in doubt, whatever the others have there.
        let lacking =
            BlockSet::from(bundle.blocks()).difference(&holes.unsure.difference(&holes.missing));
        let is_complete = |it: &Wanted| {
            censuses.0[it].as_ref().is_some_and(|it| it.is_complete(bundle, &lacking))
        };
        let own = self.unstamped(bundle).into_iter().filter(|it| !is_complete(it)).map(|it| it.0);
        let whole = behind.spanned.ids().into_iter();
        let whole =
            whole.filter(|it| !self.is_declared(*it) && !behind.survey.vouched.contains(it));
        let (counts, mut found) =
            (|it: &TableId| !behind.chains.concern(*it, bundle), Reasons::default());
        own.chain(whole).filter(counts).for_each(|it| found.add_unvouched(&self.imports[&it]));
        let mut refuted = behind.survey.refuted.iter().filter(|it| it.1.contains(bundle));
        found.outgrown = refuted.find(|it| counts(it.0)).map(|it| self.imports[it.0].name.clone());
        let lags = behind.survey.lags.iter().filter(|it| it.outdated.contains(bundle));
        found.outdated.extend(lags.filter(|it| counts(&it.import)).map(|it| self.remedy(it)));
        found
    }

    /// Of the imports that are read by the bundle, those that neither a declaration nor a stamp shows complete.
    fn unstamped(&self, bundle: BundleId) -> Vec<Wanted> {
        let stamps = self.new.behind.states().filter_map(|it| Some((it.0, it.1.at(bundle)?)));
        let open = stamps.filter(|(id, it)| it.trust != Trust::Vouched && !self.is_declared(*id));
        open.map(|(id, it)| (id, it.census, bundle)).collect()
    }

    /// The imports that were declared since the run was opened, each with the run's bundles that have not read its
    /// present files.
    pub fn outgrown(&self, records: &dyn Records) -> Result<Vec<(TableName, BundleSet)>> {
        let (NewRows { behind, bundles, seq, .. }, mut found) = (&*self.new, Vec::new());
        for (id, import) in &self.imports {
            if seq.zip(import.declared).is_some_and(|(run, it)| run <= it)
                && let Some(table) = load::table_with_id(records, *id)?
            {
                let present = Stamps::load(records, *id, table.version)?;
                let changed = |it: State| it.1.bundles().difference(&it.1.shared_with(&present));
                let its = match behind.spanned.states_of(*id).all(|it| changed(it).is_empty()) {
                    true => united(behind.read.states_of(*id).map(changed)),
                    false => bundles.clone(),
                };
                found.push((import.name.clone(), its));
            }
        }
        Ok(found)
    }

    fn is_declared(&self, import: TableId) -> bool {
        self.imports[&self.stand_in(import)].is_declared_complete
    }
}

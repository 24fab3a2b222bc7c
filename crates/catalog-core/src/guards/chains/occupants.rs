//! What is behind the rows that a target has, or that unfinished runs may yet give it.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use rebundle_model::chains::Clearance;
use rebundle_model::{BundleSet, Problem};

use super::input::Input;
use crate::Result;
use crate::lineage::pinned::Pinned;
use crate::lineage::sets::united;
use crate::lineage::{making, provenance};
use crate::state::provenance::{Imports, Provenance};

/// Each of those runs' provenance, with its own bundles.
pub(super) struct Occupants(Vec<(Arc<Provenance>, BundleSet)>);

impl Occupants {
    pub fn of(target: &Pinned, bundles: &BundleSet) -> Result<Self> {
        let mut makers = making::makers(target, bundles)?;
        makers.retain(|it| !it.1.is_empty());
        Ok(Self(provenance::of_runs(
            target.records,
            makers.iter().map(|it| (&it.0, it.1.clone())),
        )?))
    }

    /// Those that may have rows.
    pub fn bundles(&self) -> BundleSet {
        united(self.0.iter().map(|it| &it.1))
    }

    /// Rows stay of their chain whatever an update has joined to them.
    pub fn imports(&self) -> Imports {
        let mut all = Imports::default();
        for (run, bundles) in &self.0 {
            all.extend(if run.kept.is_empty() { &run.read } else { &run.kept }, bundles);
        }
        all
    }

    /// Those that were read whole, in the bundles that the rows of that `target` stand for.
    pub fn whole(&self, target: &Pinned) -> Imports {
        let mut all = Imports::default();
        self.0.iter().for_each(|(run, bundles)| all.extend(&run.whole, &target.scope(bundles)));
        all
    }

    /// Those again in all of their bundles, for each run that has any.
    pub fn spanned(&self) -> impl Iterator<Item = (&Imports, &BundleSet)> {
        self.0.iter().map(|it| (&it.0.spanned, &it.1)).filter(|it| !it.0.is_empty())
    }
}

/// For the open of a run with the imports `behind` it. It reads records of runs, and of no bundle.
pub(crate) fn refuse_if_outdated(
    target: &Pinned,
    cleared: &Clearance,
    behind: &Provenance,
    bundles: &BundleSet,
) -> Result<()> {
    let (old, own) =
        (Occupants::of(target, bundles)?, BTreeSet::from_iter(censuses(&behind.spanned)));
    let mut judged =
        old.spanned().flat_map(|it| censuses(it.0)).filter(|it| !own.contains(it)).collect_vec();
    let inputs = |imports| Input::all(target.records, &target.name, imports);
    let new = inputs(&behind.read)?;
    if !new.is_empty() {
        let new = [new, inputs(&behind.kept)?].concat();
        judged.extend(censuses_at_stake(&inputs(&old.imports())?, &new, &old.bundles()));
    }
    let cleared = BTreeSet::from_iter(&cleared.censuses);
    if judged.iter().all(|it| cleared.contains(it)) {
        Ok(())
    } else {
        Err(Problem::outdated(&target.name))
    }
}

/// Those of `bundles` in which an `old` input has rows that none of the `new` reads again.
pub(super) fn at_stake(old: &Input, new: &[Input], bundles: &BundleSet) -> BundleSet {
    let own = bundles.intersection(&old.with_rows);
    new.iter().fold(own, |left, new| left.difference(&old.shared_with(new)))
}

pub(super) fn censuses_at_stake(old: &[Input], new: &[Input], bundles: &BundleSet) -> Vec<u64> {
    let stamps = old.iter().map(|it| it.stamps.within(&at_stake(it, new, bundles))).collect_vec();
    stamps.iter().flat_map(|it| it.iter()).map(|(_, stamp)| stamp.census.0).collect()
}

pub(super) fn censuses(imports: &Imports) -> impl Iterator<Item = u64> {
    imports.states().flat_map(|it| it.1.iter()).map(|(_, stamp)| stamp.census.0)
}

//! The functions of frozen bundles.
//!
//! A run that is sent after a pruning says that it leaves them as they are. Any other is meant for all that it
//! claims, and once a bundle is frozen nothing can give it that run's function. Prunings, undos and refreshes ask here.

use std::collections::BTreeMap;

use rebundle_model::{BundleSet, RunSeq};

use super::kept_from;
use crate::lineage::history::{Bases, History};
use crate::lineage::likeness::Likeness;
use crate::lineage::recipes::{Recipes, is_alike};
use crate::lineage::sets::{blocks_before, onwards};
use crate::state::ancestry::unite;
use crate::state::writers::Recipe;
use crate::{Records, Result};

/// The bundles that a run has left as they were, since they had been pruned.
#[derive(Default)]
pub(crate) struct Spared {
    pub frozen: BundleSet,
    /// A restore has brought their blocks back.
    pub thawed: BundleSet,
}

impl Spared {
    pub fn by(records: &dyn Records, recipe: &Recipe) -> Result<Self> {
        let Some(until) = recipe.pruned_until else { return Ok(Self::default()) };
        let (all, mut from) = (blocks_before(until).bundles(), 0);
        for input in &recipe.inputs {
            if let Some(source) = input.table_now(records)? {
                from = from.max(kept_from(records, source.id)?);
            }
        }
        let thawed = all.intersection(&onwards(from));
        Ok(Self { frozen: all.difference(&thawed), thawed })
    }
}

/// Those of these `bundles` that have the rows of other and older functions than a `run`'s, which did not spare them.
pub(crate) fn lacking(
    records: &dyn Records,
    (history, bases): (&History, &Bases),
    run: RunSeq,
    bundles: &BundleSet,
) -> Result<BundleSet> {
    let recipe = history.recipe(run);
    let meant = bundles.intersection(&onwards(recipe.pruned_until.unwrap_or(0)));
    let older = bases.bundles(&meant, |basis| basis.iter().all(|it| history.age(*it) < run));
    if older.is_empty() {
        return Ok(older);
    }
    let likeness = Likeness::load(records, history, None)?;
    let differs = |it: &RunSeq| !is_alike(&likeness, history.recipe(*it), recipe);
    Ok(bases.bundles(&older, |basis| basis.iter().all(differs)))
}

/// For each run that claims any of the `frozen` bundles, those that are [`lacking`] its function.
pub(crate) fn owed(
    records: &dyn Records,
    rows: (&History, &Bases),
    recipes: &Recipes,
    frozen: &BundleSet,
) -> Result<BTreeMap<RunSeq, BundleSet>> {
    let mut found = BTreeMap::new();
    for (runs, claimed) in &recipes.bundles {
        let bundles = claimed.intersection(frozen);
        for &run in runs {
            unite(&mut found, run, &lacking(records, rows, run, &bundles)?);
        }
    }
    found.retain(|_, its| !its.is_empty());
    Ok(found)
}

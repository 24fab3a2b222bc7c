//! Follows a table's history to the [`Ancestry`] of its rows, and to the runs behind them.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::{BundleSet, RunSeq};

use crate::lineage::applied::{self, Applied};
use crate::lineage::cache::Cache;
use crate::lineage::history::{Bases, History};
use crate::state::ancestry::{Ancestry, unite};
use crate::state::marks::Input;
use crate::state::store::Typed;
use crate::state::{keys, summaries};
use crate::{Records, Result};

/// Of the rows with these `bases`. An update's own table is followed through the basis.
pub(crate) fn behind(records: &dyn Records, history: &History, bases: &Bases) -> Result<Ancestry> {
    let mut parts = Vec::new();
    for Applied { recipe, bundles, .. } in applied::of(records, history, bases)? {
        let others = recipe.inputs.iter().filter(|it| it.id != history.table);
        parts.extend(others.map(|input| (input.ancestry.clone(), bundles.clone())));
    }
    Ancestry::joined(records, &parts)
}

/// Runs, each with some bundles.
pub(crate) type Runs = BTreeMap<RunSeq, BundleSet>;

/// These runs of a table, and its others whose rows they read, directly or through other tables.
/// A remake counts as the runs of its recipe.
pub(crate) fn runs_behind(
    records: &dyn Records,
    history: &History,
    runs: Vec<(RunSeq, BundleSet)>,
) -> Result<Runs> {
    Ok(trace(records, history, runs)?.0)
}

/// That of each table which was read whole on the way to `bundles` of these rows. An ancestry goes
/// by the bundle, so it ends at such a table.
pub(crate) fn of_whole_tables(
    records: &dyn Records,
    ancestry: &Ancestry,
    bundles: &BundleSet,
) -> Result<Vec<Ancestry>> {
    let (mut found, mut seen, histories) = (Vec::new(), BTreeSet::new(), Cache::default());
    let mut pending = vec![(ancestry.clone(), bundles.clone())];
    while let Some((ancestry, bundles)) = pending.pop() {
        for (table, ..) in ancestry.tables() {
            let history = histories.get(&table, || History::load(records, table))?;
            let (_, whole) = trace(records, &history, ancestry.runs_of(table, &bundles))?;
            for input in whole.into_iter().filter(|it| seen.insert((it.id, it.version))) {
                pending.push((input.ancestry.clone(), summaries::every_bundle()));
                found.push(input.ancestry);
            }
        }
    }
    Ok(found)
}

/// The [`runs_behind`] these, and the tables that they read whole.
fn trace(
    records: &dyn Records,
    history: &History,
    mut pending: Vec<(RunSeq, BundleSet)>,
) -> Result<(Runs, Vec<Input>)> {
    let (mut found, mut replayed, mut whole) = (Runs::new(), Runs::new(), Vec::new());
    while let Some((run, bundles)) = pending.pop() {
        let known = found.entry(run).or_default();
        let bundles = bundles.difference(known);
        *known = known.union(&bundles);
        let mut inputs = Vec::new();
        if bundles.is_empty() {
            continue;
        } else if let Some(writer) = history.find(run) {
            pending.extend(history.read_by(run, &bundles));
            inputs.extend_from_slice(writer.inputs());
            whole.extend(writer.recipe().into_iter().flat_map(|it| it.whole.clone()));
        } else if let Some(remake) = records.find(&keys::remake(history.table, run))? {
            for (step, recipe) in remake.steps {
                unite(&mut replayed, step, &bundles);
                inputs.extend(recipe.inputs);
                whole.extend(recipe.whole);
            }
        }
        for input in inputs.iter().filter(|it| it.id != history.table) {
            pending.extend(input.ancestry.runs_of(history.table, &bundles));
        }
    }
    found.retain(|run, _| history.find(*run).is_some());
    replayed.iter().for_each(|(&run, its)| unite(&mut found, run, its));
    Ok((found, whole))
}

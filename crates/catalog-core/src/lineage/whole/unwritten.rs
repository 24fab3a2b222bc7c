//! What a run has left unwritten is not empty, so no table that lacks it is read whole.

use itertools::Itertools;
use rebundle_model::table::{TablePin, TableVersion};
use rebundle_model::{BundleSet, Problem, RunId, list_ranges};

use crate::lineage::applied::{self, Applied};
use crate::lineage::history::History;
use crate::lineage::{coverage, reach};
use crate::state::records::{Progress, Run, Table, TableKind};
use crate::state::writers::Recipe;
use crate::state::{load, summaries};
use crate::{Records, Result};

pub(super) fn refuse(records: &dyn Records, table: &Table, pin: &TablePin) -> Result<()> {
    if matches!(table.kind, TableKind::Imported(_)) {
        return Ok(());
    }
    let history = History::load(records, table.id)?;
    if refusal(records, table, &history, pin.version)?.is_none() {
        return Ok(());
    }
    Err(refusal(records, table, &history, table.version)?.unwrap_or(Problem::outdated(&pin.name)))
}

/// Each with the run or remake that applied it.
pub(crate) fn runs<'a>(
    records: &dyn Records,
    history: &History,
    applied: impl Iterator<Item = &'a Applied>,
) -> Result<Vec<(&'a Applied, Run, Progress)>> {
    let applied = applied.collect_vec();
    let runs = load::runs(records, applied.iter().map(|it| applier(history, it)))?;
    let with_run = |it: &'a Applied| {
        let (run, progress) = runs[applier(history, it)].clone();
        (it, run, progress)
    };
    Ok(applied.into_iter().map(with_run).collect())
}

fn applier<'a>(history: &'a History, applied: &'a Applied) -> &'a RunId {
    applied.remake.as_ref().map_or_else(|| &history.get(applied.run).run, |it| &it.0)
}

fn refusal(
    records: &dyn Records,
    table: &Table,
    history: &History,
    version: TableVersion,
) -> Result<Option<Problem>> {
    let (name, all) = (&table.name, summaries::every_bundle());
    let held = summaries::at(records, table, version, &all)?;
    if held.is_empty() {
        // A reorg may have taken all that its run wrote.
        let mut is_emptied = false;
        for (writer, recipe) in history.standing() {
            is_emptied |= still_due(records, recipe, writer.bundles.clone())?.is_empty();
        }
        return Ok((!is_emptied).then(|| {
            Problem::conflict(format!(
                "the function reads `{name}` whole, and no run that stands has written that"
            ))
            .hint(format!("first finish the run that makes `{name}`, or start a new one"))
        }));
    }
    let has = BundleSet::covering(held.iter().map(|it| it.blocks));
    let applied = applied::of(records, history, &history.bases(&held))?;
    for (it, run, progress) in runs(records, history, applied.iter())? {
        let id = applier(history, it);
        let mut lacking = still_due(records, &it.recipe, run.bundles.difference(&has))?;
        let absent = summaries::held(records, table.id, &lacking)?;
        let absent = absent.iter().filter(|it| it.by.made.is_none());
        let absent = BundleSet::covering(absent.map(|it| it.blocks));
        if !absent.is_empty() {
            let removed = absent.intersection(&reach::of(records, id, &run, &progress)?);
            lacking = lacking.difference(&removed);
        }
        if lacking.is_empty() {
            continue;
        }
        let refusal = Problem::conflict(format!(
            "the function reads `{name}` whole, and that has a gap: run `{id}` has not written \
             blocks {}",
            list_ranges(lacking.ranges())
        ));
        return Ok(Some(refusal.hint(match it.remake {
            Some(_) => format!("finish it with `rebundle refresh {name}`"),
            None => format!("finish it with `rebundle resume {id}`, or a new run of `{name}`"),
        })));
    }
    Ok(None)
}

/// Those of `bundles` that all of its sources still have.
fn still_due(records: &dyn Records, recipe: &Recipe, mut bundles: BundleSet) -> Result<BundleSet> {
    for input in &recipe.inputs {
        if !bundles.is_empty()
            && let Some(source) = input.table_now(records)?
        {
            bundles = bundles.intersection(&coverage::of(records, &source)?.blocks.bundles());
        }
    }
    Ok(bundles)
}

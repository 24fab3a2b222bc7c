//! What a run has left unwritten is not empty, so no table that lacks it is read whole.

use std::collections::BTreeMap;

use itertools::Itertools;
use rebundle_model::flow::Drift;
use rebundle_model::table::{TablePin, TableVersion};
use rebundle_model::{BundleSet, Problem, RunId, TableId, TableName, list_ranges};

use crate::lineage::applied::{self, Applied};
use crate::lineage::half_rewritten::moved::can_move_rows;
use crate::lineage::history::History;
use crate::lineage::{coverage, reach};
use crate::state::marks::Input;
use crate::state::records::{Progress, Run, Table, TableKind};
use crate::state::summaries::Extent;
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
    let gap = gaps(records, table, history, &held, &mut BTreeMap::new())?.found.into_iter().next();
    Ok(gap.map(|Gap { bundles, table, run, is_refresh }| {
        let blocks = list_ranges(bundles.ranges());
        let (of, then) = match table == *name {
            true => Default::default(),
            false => (format!(" of `{table}`"), format!(", and then `rebundle refresh {name}`")),
        };
        Problem::conflict(format!(
            "the function reads `{name}` whole, and that has a gap: run `{run}` has not written \
             blocks {blocks}{of}"
        ))
        .hint(match is_refresh {
            true => format!("finish it with `rebundle refresh {name}`"),
            false => {
                format!("finish it with `rebundle resume {run}`, or a new run of `{table}`{then}")
            }
        })
    }))
}

/// The `bundles` that a `run` has left unwritten in its `table`.
#[derive(Clone)]
struct Gap {
    bundles: BundleSet,
    table: TableName,
    run: RunId,
    is_refresh: bool,
}

#[derive(Clone, Default)]
struct Gaps {
    found: Vec<Gap>,
    /// The table's rows can move between bundles, by its own function or a source's.
    has_moving_rows: bool,
}

/// What a table that has the `held` bundles lacks for its own runs' sake, and then for its sources'.
fn gaps(
    records: &dyn Records,
    table: &Table,
    history: &History,
    held: &[Extent],
    seen: &mut BTreeMap<TableId, Gaps>,
) -> Result<Gaps> {
    seen.insert(table.id, Gaps::default());
    let has = BundleSet::covering(held.iter().map(|it| it.blocks));
    let (applied, mut found) = (applied::of(records, history, &history.bases(held))?, Vec::new());
    let runs = runs(records, history, applied.iter())?;
    for (it, run, progress) in &runs {
        let id = applier(history, it);
        let mut lacking = still_due(records, &it.recipe, run.bundles.difference(&has))?;
        let absent = summaries::held(records, table.id, &lacking)?;
        let absent = absent.iter().filter(|it| it.by.made.is_none());
        let absent = BundleSet::covering(absent.map(|it| it.blocks));
        if !absent.is_empty() {
            let removed = absent.intersection(&reach::of(records, id, run, progress)?);
            lacking = lacking.difference(&removed);
        }
        let (table, is_refresh) = (table.name.clone(), it.remake.is_some());
        found.push(Gap { bundles: lacking, table, run: id.clone(), is_refresh });
    }
    let mut has_moving_rows = false;
    for (own @ Applied { recipe, .. }, run, _) in &runs {
        has_moving_rows |= can_move_rows(recipe) && recipe.drift != Drift::Fixed;
        let asked =
            recipe.asked.as_ref().map_or_else(summaries::every_bundle, |it| it.blocks.clone());
        for input in &recipe.inputs {
            let source = input.table_now(records)?;
            let Some(source) = source.filter(|it| matches!(it.kind, TableKind::Target(_))) else {
                continue;
            };
            if !seen.contains_key(&source.id) {
                let history = History::load(records, source.id)?;
                gaps(records, &source, &history, &summaries::current(records, &source)?, seen)?;
            }
            has_moving_rows |= seen[&source.id].has_moving_rows;
            if seen[&source.id].has_moving_rows
                && let Some((id, ..)) = &own.remake
            {
                // Rows that it has written elsewhere may still be in these, or have moved to them.
                let bundles = run.bundles.intersection(&made_before(&applied, input));
                found.push(Gap {
                    bundles,
                    table: table.name.clone(),
                    run: id.clone(),
                    is_refresh: true,
                });
            }
            let mut wanted = asked.difference(&has);
            if (input.id, input.version) == (source.id, source.version) {
                wanted = wanted.union(&own.bundles);
            }
            let inherited =
                |it: &Gap| Gap { bundles: it.bundles.intersection(&wanted), ..it.clone() };
            found.extend(seen[&source.id].found.iter().map(inherited));
        }
    }
    found.retain(|it| !it.bundles.is_empty());
    let gaps = Gaps { found, has_moving_rows };
    seen.insert(table.id, gaps.clone());
    Ok(gaps)
}

/// The bundles that were made from an earlier version of that `input`.
fn made_before(applied: &[Applied], input: &Input) -> BundleSet {
    let is_earlier = |it: &Input| it.id == input.id && it.version < input.version;
    let earlier = applied.iter().filter(|it| it.recipe.inputs.iter().any(is_earlier));
    earlier.fold(BundleSet::default(), |all, it| all.union(&it.bundles))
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

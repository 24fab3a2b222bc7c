//! What a run has left unwritten is not empty, so no table that lacks it is read whole.

pub mod versions;

use std::collections::BTreeMap;

use itertools::Itertools;
use rebundle_model::flow::Drift;
use rebundle_model::table::{TablePin, TableVersion};
use rebundle_model::{BundleSet, Problem, RunId, TableId, TableName, list_ranges};

use crate::lineage::applied::{self, Applied};
use crate::lineage::half_rewritten::moved::can_move_rows;
use crate::lineage::history::History;
use crate::lineage::{coverage, drift, reach};
use crate::state::provenance::Provenance;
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
    Ok(gap.map(|it| {
        Problem::conflict(format!(
            "the function reads `{name}` whole, and that has a gap: {}",
            it.cause(name)
        ))
        .hint(it.way_on(name))
    }))
}

/// Its blocks do not show that some of its rows are missing or doubled.
pub(crate) fn refuse_to_publish(
    records: &dyn Records,
    table: &Table,
    history: &History,
) -> Result<()> {
    let (name, held) = (&table.name, summaries::current(records, table)?);
    let Gaps { found, .. } = gaps(records, table, history, &held, &mut BTreeMap::new())?;
    found.iter().find(|it| it.has_moved_rows).map_or(Ok(()), |it| {
        Err(Problem::conflict(format!(
            "`{name}` is half rewritten: its rows can move between bundles, and {}",
            it.cause(name)
        ))
        .hint(format!("{}. `--allow-shrink` publishes it as it is", it.way_on(name))))
    })
}

/// The bundles that these sources have yet to write, and that rows may have moved to or from.
pub(crate) fn of_sources(records: &dyn Records, sources: &[TablePin]) -> Result<BundleSet> {
    let mut all = BundleSet::default();
    for pin in sources {
        let table = coverage::retained(records, pin.id, pin.version)?;
        if drift::has_moving_rows(records, &table)? {
            let history = History::load(records, table.id)?;
            let held = summaries::at(records, &table, pin.version, &summaries::every_bundle())?;
            let Gaps { found, .. } = gaps(records, &table, &history, &held, &mut BTreeMap::new())?;
            let moved = found.iter().filter(|it| it.has_moved_rows);
            all = moved.fold(all, |all, it| all.union(&it.bundles));
        }
    }
    Ok(all)
}

/// The `bundles` that a `run` has left unwritten in its `table`.
#[derive(Clone)]
struct Gap {
    bundles: BundleSet,
    table: TableName,
    run: RunId,
    is_refresh: bool,
    /// Rows of the table's other bundles may have moved to them, or from them.
    has_moved_rows: bool,
}

impl Gap {
    /// As it shows in the table of this `name`.
    fn cause(&self, name: &TableName) -> String {
        let Self { bundles, table, run, .. } = self;
        let of = if table == name { String::new() } else { format!(" of `{table}`") };
        format!("run `{run}` has not written blocks {}{of}", list_ranges(bundles.ranges()))
    }

    fn way_on(&self, name: &TableName) -> String {
        let Self { table, run, is_refresh, .. } = self;
        let refresh = format!("`rebundle refresh {name}`");
        let then = if table == name { String::new() } else { format!(", and then {refresh}") };
        match is_refresh {
            true => format!("finish it with {refresh}"),
            false => {
                format!("finish it with `rebundle resume {run}`, or a new run of `{table}`{then}")
            }
        }
    }
}

#[derive(Clone)]
struct Gaps {
    found: Vec<Gap>,
    /// Of the table's rows between bundles, by its own function or a source's.
    drift: Drift,
}

/// What a table that has the `held` bundles lacks for its own runs' sake, and then for its sources'.
fn gaps(
    records: &dyn Records,
    table: &Table,
    history: &History,
    held: &[Extent],
    seen: &mut BTreeMap<TableId, Gaps>,
) -> Result<Gaps> {
    seen.insert(table.id, Gaps { found: Vec::new(), drift: Drift::Fixed });
    let has = BundleSet::covering(held.iter().map(|it| it.blocks));
    let applied = applied::of(records, history, &history.bases(held))?;
    let (mut missing, mut found, mut inherited) = (Vec::new(), Vec::new(), Vec::new());
    let runs = runs(records, history, applied.iter())?;
    let mut overall = Drift::Fixed;
    for (own @ Applied { recipe, .. }, run, progress) in &runs {
        let id = applier(history, own);
        let gap = |bundles, is_refresh, has_moved_rows| Gap {
            bundles,
            table: table.name.clone(),
            run: id.clone(),
            is_refresh,
            has_moved_rows,
        };
        let older = runs.iter().filter(|it| it.1.opened.seq < run.opened.seq).map(|it| it.0);
        let mixed = |read, bundles: &BundleSet| {
            Result::Ok(gap(
                versions::mixed(records, own, read, older.clone(), bundles)?,
                true,
                true,
            ))
        };
        let mut drift = if can_move_rows(recipe) { recipe.drift } else { Drift::Fixed };
        let proven = Provenance::of_run(records, id)?.drifts();
        let (movers, watched) =
            (versions::movers(recipe, proven.as_ref()), run.bundles.union(&recipe.left_behind));
        if !movers.is_empty() {
            drift = Drift::Moves;
        }
        // A table that totals its own source is half rewritten instead.
        if !movers.is_empty() && !can_move_rows(recipe) {
            for read in recipe.whole.iter().map(|it| (it, true)).filter(|it| !movers.contains(it)) {
                found.push(mixed(read, &run.bundles)?);
            }
            for read in &movers {
                found.push(mixed(*read, &watched)?);
            }
        }
        // No plan shows every way in which time can choose among rows.
        if !can_move_rows(recipe) {
            let timed = versions::of_another_time(own, older.clone(), &run.bundles);
            found.push(gap(timed, true, true));
        }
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
            drift = drift.max(seen[&source.id].drift);
            if seen[&source.id].drift != Drift::Fixed {
                found.push(mixed((input, false), &watched)?);
            }
            let mut wanted = asked.difference(&has);
            let is_current = (input.id, input.version) == (source.id, source.version);
            if is_current {
                wanted = wanted.union(&own.bundles);
            }
            // Rows that it made before the source had that gap are whole.
            inherited.extend(seen[&source.id].found.iter().map(|it| Gap {
                bundles: it.bundles.intersection(&wanted),
                has_moved_rows: it.has_moved_rows && is_current,
                ..it.clone()
            }));
        }
        // Its source may have been mended since.
        if !recipe.unwritten_input.is_empty() {
            let (unwritten, read) = (&recipe.unwritten_input, older.clone().chain([*own]));
            let lacking =
                still_due(records, recipe, unwritten.intersection(&asked).difference(&has))?;
            let stale = versions::stale(records, table, read, unwritten)?;
            inherited.push(gap(stale.union(&lacking), true, true));
        }
        let mut lacking = still_due(records, recipe, run.bundles.difference(&has))?;
        let absent = summaries::held(records, table.id, &lacking)?;
        let absent = absent.iter().filter(|it| it.by.made.is_none());
        let absent = BundleSet::covering(absent.map(|it| it.blocks));
        if !absent.is_empty() {
            let removed = absent.intersection(&reach::of(records, id, run, progress)?);
            lacking = lacking.difference(&removed);
        }
        missing.push(gap(lacking, own.remake.is_some(), drift > Drift::Falls));
        overall = overall.max(drift);
    }
    let mut found = [missing, found, inherited].concat();
    found.retain(|it| !it.bundles.is_empty());
    let gaps = Gaps { found, drift: overall };
    seen.insert(table.id, gaps.clone());
    Ok(gaps)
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

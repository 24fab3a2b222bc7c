//! What a run has left unwritten is not empty, so no table that lacks it is read whole.

pub mod versions;

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::{Itertools, chain, izip};
use rebundle_model::flow::Drift;
use rebundle_model::{BundleSet, Problem, RunId, TableId, TableName, list_ranges};

use crate::lineage::applied::Applied;
use crate::lineage::half_rewritten::moved::can_move_rows;
use crate::lineage::pinned::Pinned;
use crate::lineage::rows::Rows;
use crate::lineage::run_input::RunInput;
use crate::lineage::sets::united;
use crate::lineage::stale::Sources;
use crate::lineage::{coverage, drift, reach};
use crate::state::keys;
use crate::state::provenance::Provenance;
use crate::state::records::{Progress, Run};
use crate::state::store::Typed;
use crate::state::summaries::{self, every_bundle};
use crate::state::writers::Recipe;
use crate::{Records, Result};

pub(super) fn refuse(it @ Pinned { records, table, name, .. }: &Pinned) -> Result<()> {
    if table.is_import() || refusal(&it.rows(&every_bundle())?)?.is_none() {
        return Ok(());
    }
    Err(refusal(&Rows::present(*records, table)?)?.unwrap_or(Problem::outdated(name)))
}

/// Each with the run or remake that applied it.
pub(crate) fn runs<'a>(
    records: &dyn Records,
    applied: &[&'a Applied],
) -> Result<Vec<(&'a Applied, Arc<Run>, Progress)>> {
    let runs = records.find_shared(applied.iter().map(|it| keys::run(&it.by)))?;
    let progress = records.find_shared(applied.iter().map(|it| keys::progress(&it.by)))?;
    let each = izip!(applied, runs, progress).map(|(it, run, progress)| {
        let (run, progress) = run.zip(progress).expect("a run with rows has been opened");
        (*it, run, *progress)
    });
    Ok(each.collect())
}

fn refusal(rows: &Rows) -> Result<Option<Problem>> {
    let (records, name) = (rows.records, &rows.table.name);
    if rows.held.is_empty() {
        // A reorg may have taken all that its run wrote.
        let mut is_emptied = false;
        for (writer, recipe) in rows.history.standing() {
            is_emptied |= still_due(records, recipe, writer.bundles.clone())?.is_empty();
        }
        return Ok((!is_emptied).then(|| {
            Problem::conflict(format!(
                "the function reads `{name}` whole, and no run that stands has written that"
            ))
            .hint(format!("first finish the run that makes `{name}`, or start a new one"))
        }));
    }
    Ok(gaps(rows, &mut BTreeMap::new())?.found.first().map(|it| {
        let cause = it.cause(name);
        Problem::conflict(format!("the function reads `{name}` whole, and that has a gap: {cause}"))
            .hint(it.way_on(name))
    }))
}

/// Its blocks do not show that some of its rows are missing or doubled.
pub(crate) fn refuse_to_publish(rows: &Rows) -> Result<()> {
    let (name, found) = (&rows.table.name, gaps(rows, &mut BTreeMap::new())?.found);
    found.iter().find(|it| it.has_moved_rows).map_or(Ok(()), |it| {
        Err(Problem::conflict(format!(
            "`{name}` is half rewritten: its rows can move between bundles, and {}",
            it.cause(name)
        ))
        .hint(format!("{}. `--allow-shrink` publishes it as it is", it.way_on(name))))
    })
}

/// The bundles that these sources have yet to write, and that rows may have moved to or from.
pub(crate) fn of_sources(input: &RunInput) -> Result<BundleSet> {
    let mut all = Vec::new();
    for source in &input.sources {
        if drift::has_moving_rows(input.records, &source.table)? {
            all.extend(gaps(&source.rows(&every_bundle())?, &mut BTreeMap::new())?.found);
        }
    }
    Ok(united(all.iter().filter(|it| it.has_moved_rows).map(|it| &it.bundles)))
}

/// The `bundles` that a `run` has left unwritten in its `table`.
#[derive(Clone)]
struct Gap {
    bundles: BundleSet,
    table: TableName,
    run: RunId,
    is_refresh: bool,
    /// The run is neither done nor closed.
    can_resume: bool,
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
        let Self { table, run, is_refresh, can_resume, .. } = self;
        let refresh = format!("`rebundle refresh {name}`");
        let then = if table == name { String::new() } else { format!(", and then {refresh}") };
        match (is_refresh, can_resume) {
            (true, _) => format!("finish it with {refresh}"),
            (false, true) => {
                format!("finish it with `rebundle resume {run}`, or a new run of `{table}`{then}")
            }
            (false, false) => format!("finish it with a new run of `{table}`{then}"),
        }
    }
}

#[derive(Clone)]
struct Gaps {
    found: Vec<Gap>,
    /// Of the table's rows between bundles, by its own function or a source's.
    drift: Drift,
}

/// What a table with just these `rows` lacks for its own runs' sake, and then for its sources'.
fn gaps(rows: &Rows, seen: &mut BTreeMap<TableId, Gaps>) -> Result<Gaps> {
    let &Rows { records, ref table, ref held, .. } = rows;
    seen.insert(table.id, Gaps { found: Vec::new(), drift: Drift::Fixed });
    let has = BundleSet::covering(held.iter().map(|it| it.blocks));
    let applied = rows.applied()?;
    let (mut missing, mut found, mut inherited) = (Vec::new(), Vec::new(), Vec::new());
    let (runs, mut overall) = (runs(records, &applied.iter().collect_vec())?, Drift::Fixed);
    let in_order = runs.iter().sorted_by_key(|it| it.1.opened.seq);
    let (seqs, in_order): (Vec<_>, Vec<_>) = in_order.map(|it| (it.1.opened.seq, it.0)).unzip();
    let sources = Sources::new(records);
    for (own @ Applied { recipe, by: id, .. }, run, progress) in &runs {
        let gap = |bundles, is_refresh, has_moved_rows| Gap {
            bundles,
            table: table.name.clone(),
            run: id.clone(),
            is_refresh,
            can_resume: !progress.closed && progress.settled < run.bundles.len(),
            has_moved_rows,
        };
        let older = &in_order[..seqs.partition_point(|it| *it < run.opened.seq)];
        let moved = |bundles| gap(bundles, true, true);
        let mixed =
            |read, bundles: &_| versions::mixed(records, own, read, older, bundles).map(moved);
        let mut drift = if can_move_rows(recipe) { recipe.drift } else { Drift::Fixed };
        let proven = Provenance::of_run(records, id)?.drifts();
        let (movers, watched) =
            (versions::movers(recipe, proven.as_ref()), run.bundles.union(&recipe.left_behind));
        if !movers.is_empty() {
            drift = Drift::Moves;
        }
        // A table that totals its own source is half rewritten instead.
        if !can_move_rows(recipe) {
            let whole =
                recipe.reads().filter(|it| it.1 && !movers.is_empty() && !movers.contains(it));
            for (read, bundles) in
                chain(whole.map(|it| (it, &run.bundles)), movers.iter().map(|it| (*it, &watched)))
            {
                found.push(mixed(read, bundles)?);
            }
            // No plan shows every way in which time can choose among rows.
            found.push(moved(versions::of_another_time(own, older, &run.bundles)));
        }
        let asked =
            recipe.asked.as_ref().map_or_else(summaries::every_bundle, |it| it.blocks.clone());
        for input in &recipe.inputs {
            let Some(source) = sources.shared_table(input)?.filter(|it| !it.is_import()) else {
                continue;
            };
            if !seen.contains_key(&source.id) {
                gaps(&Rows::present(records, &source)?, seen)?;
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
            let (unwritten, read) = (&recipe.unwritten_input, [older, &[*own][..]].concat());
            let lacking =
                still_due(records, recipe, unwritten.intersection(&asked).difference(&has))?;
            let stale = versions::stale(rows, &read, unwritten)?;
            inherited.push(moved(stale.union(&lacking)));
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

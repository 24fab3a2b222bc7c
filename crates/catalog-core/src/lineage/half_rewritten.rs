//! Half-rewritten blocks: those that a run or an undo set out to replace, and did not.

mod claimed;
pub mod moved;

use std::collections::BTreeMap;

use itertools::Itertools;
use rebundle_model::api::runs::Redo;
use rebundle_model::{BundleSet, Problem, RunSeq, list_ranges};

use self::moved::can_move_rows;
pub(crate) use self::moved::refuse_to_leave_behind;
use crate::lineage::ancestry::Runs;
use crate::lineage::applied::Applied;
use crate::lineage::ends::pruned;
use crate::lineage::ends::pruned::functions::Spared;
use crate::lineage::history::History;
use crate::lineage::reach;
use crate::lineage::rows::Rows;
use crate::lineage::stale::Sources;
use crate::lineage::whole::unwritten;
use crate::state::ancestry::unite;
use crate::state::load;
use crate::state::records::{Table, TableKind};
use crate::state::writers::{hashes, is_one_build};
use crate::{Records, Result};

pub(crate) struct Leftover {
    pub bundles: BundleSet,
    /// The run whose rows should be there or, if it is undone, should not.
    pub run: RunSeq,
    cause: Cause,
}

enum Cause {
    Unreplaced,
    /// Rows can move, and a refresh has made others of that run's bundles from other input.
    NotRefreshed,
    /// Rows can move, and another run has read later input.
    EarlierInput,
    /// Rows can move with `now()`, and a later run had another.
    AnotherClock,
    /// Rows can move, and the table lacks these of that run's bundles.
    Lacking {
        bundles: BundleSet,
        can_resume: bool,
    },
}

impl Leftover {
    fn new(run: RunSeq, bundles: BundleSet) -> Self {
        Self { bundles, run, cause: Cause::Unreplaced }
    }

    pub fn reason(&self, history: &History) -> String {
        let run = &history.get(self.run).run;
        if let Some(by) = history.undoer(self.run) {
            return format!("run `{}` has not undone the rows of `{run}` there", by.run);
        }
        match &self.cause {
            Cause::Unreplaced => format!("run `{run}` has not replaced the older rows there"),
            Cause::NotRefreshed => "a refresh has not replaced the older rows there".into(),
            Cause::EarlierInput => "the source had changed when some of its blocks were made, and \
                                    rows can move between them"
                .into(),
            Cause::AnotherClock => "its blocks were made at different times, and rows can move \
                                    between them as `now()` changes"
                .into(),
            Cause::Lacking { bundles, .. } => format!(
                "its rows may have moved to blocks {}, which it lacks",
                list_ranges(bundles.ranges())
            ),
        }
    }

    /// Another update of just these blocks is how a stopped one is finished with a mended function.
    pub fn is_of_an_update(&self, history: &History) -> bool {
        history.undoer(self.run).is_none() && history.recipe(self.run).is_update
    }

    pub fn refusal(&self, rows: &Rows) -> Result<Problem> {
        let (name, blocks) = (&rows.table.name, list_ranges(self.bundles.ranges()));
        let reason = self.reason(&rows.history);
        Ok(Problem::conflict(format!("`{name}` is half rewritten in blocks {blocks}: {reason}"))
            .hint(self.way_on(rows)?))
    }

    /// A resume does nothing for a run that is done or closed, and no function of a pruned import reaches frozen bundles.
    fn way_on(&self, rows @ Rows { records, table, history, .. }: &Rows) -> Result<String> {
        let (name, id) = (&table.name, &history.get(self.run).run);
        let is_frozen = !history.recipe(self.run).is_update
            && pruned::made_from(&Sources::new(*records), &rows.applied()?)?
                .intersects(&self.bundles);
        let rerun = match is_frozen {
            true => "a new run without `--blocks`, which leaves the pruned ones as they are",
            false => "a new run over those `--blocks`",
        };
        if history.undoer(self.run).is_some() {
            return Ok(format!("roll `{id}` back again, or run a function over those `--blocks`"));
        }
        let (run, progress) = load::run_and_progress(*records, id)?;
        let has_stopped = progress.settled < run.bundles.len()
            && matches!(self.cause, Cause::Unreplaced | Cause::Lacking { can_resume: true, .. });
        let undo = format!("or undo it with `rebundle rollback {id}`");
        Ok(match (has_stopped, progress.closed) {
            (true, false) => format!("finish it with `rebundle resume {id}` or {rerun}, {undo}"),
            (true, true) => format!("finish it with {rerun}, {undo}"),
            (false, _) if is_frozen => format!("finish it with {rerun}"),
            (false, _) => format!("finish it with `rebundle refresh {name}`"),
        })
    }
}

pub(crate) fn leftovers(
    rows @ &Rows { records, ref history, ref bases, version, .. }: &Rows,
) -> Result<Vec<Leftover>> {
    let mut found = Vec::new();
    for (run, bundles) in bases.by_run() {
        for origin in history.undone_origins(run) {
            found.push(Leftover::new(origin.seq, bundles.intersection(&origin.bundles)));
        }
        found.extend(history.undoer(run).map(|_| Leftover::new(run, bundles)));
    }

    let missed = history.standing().map(|(it, _)| (it, history.missed_by(it.seq, bases)));
    let missed = missed.filter(|(_, bundles)| !bundles.is_empty()).collect_vec();
    let older =
        bases.by_run().into_iter().filter(|(_, its)| missed.iter().any(|it| it.1.intersects(its)));
    let involved = older.map(|(run, _)| history.get(run)).chain(missed.iter().map(|it| it.0));
    let loaded = load::runs(records, involved.map(|it| &it.run))?;
    for (writer, bundles) in missed {
        let (run, progress) = &loaded[&writer.run];
        // A run that has committed nothing has mixed nothing.
        if progress.first_swap.is_none_or(|first| first > version) {
            continue;
        }
        // Nor has one that would have made the rows beneath it in the same way, from the same tables.
        let is_alike = |older: &RunSeq| {
            let (own, its) = (history.recipe(writer.seq), history.recipe(*older));
            let is_one_meaning = own.meaning == its.meaning && !own.has_another_scope(its);
            let (older, _) = &loaded[&history.get(*older).run];
            is_one_meaning
                && !can_move_rows(history.recipe(writer.seq))
                && !run.builds_on_target()
                && is_one_build(&older.digest, &run.digest)
                && older.sources == run.sources
        };
        let is_mixed = |basis: &[RunSeq]| {
            !basis.iter().filter(|it| history.age(**it) < writer.seq).all(is_alike)
        };
        let bundles = bundles.difference(&given_up(records, history, writer.seq)?);
        found.push(Leftover::new(writer.seq, bases.bundles(&bundles, is_mixed)));
    }
    found.extend(claimed::leftovers(rows)?);
    found.extend(moved::leftovers(rows)?);
    found.retain(|it| !it.bundles.is_empty());
    Ok(found)
}

/// The frozen bundles that a later rerun, which is done, asked for and left as they are. Nothing else could take
/// the place of this `run` there.
fn given_up(records: &dyn Records, history: &History, run: RunSeq) -> Result<BundleSet> {
    let mut found = BundleSet::default();
    let later = history.standing().filter(|it| history.age(it.0.seq) > run && !it.1.is_update);
    for (writer, recipe) in later.filter(|_| !history.recipe(run).is_update) {
        let Some(asked) = &recipe.asked else { continue };
        let spared = Spared::by(records, recipe)?.frozen.intersection(&asked.blocks);
        if !spared.is_empty() {
            let (run, progress) = load::run_and_progress(records, &writer.run)?;
            if progress.settled == run.bundles.len() {
                found = found.union(&spared);
            }
        }
    }
    Ok(found)
}

/// Names the next redo, if a repair in the history has taken rows back to before an update.
pub(crate) fn refuse_while_half_repaired(
    rows: &Rows,
    is_that_redo: impl Fn(&Leftover) -> bool,
) -> Result<()> {
    let &Rows { records, ref table, ref history, ref bases, .. } = rows;
    if !bases.by_run().keys().any(|run| history.recipe(*run).is_repair) {
        return Ok(());
    }
    for leftover in leftovers(rows)?.iter().rev().filter(|it| it.is_of_an_update(history)) {
        let id = &history.get(history.age(leftover.run)).run;
        let (run, progress) = load::run_and_progress(records, id)?;
        let lost = leftover.bundles.intersection(&reach::of(records, id, &run, &progress)?);
        let Some(top) = lost.iter().next().map(|it| bases.of(it)[0]) else { continue };
        let lost = bases.bundles(&lost, |basis| basis[0] == top);
        if history.recipe(top).is_repair {
            if is_that_redo(leftover) {
                break;
            }
            let (name, blocks) = (&table.name, list_ranges(lost.ranges()));
            let TableKind::Target(target) = &table.kind else { panic!("a run wrote to a source") };
            let command =
                Redo::of(id.clone()).command(&lost, target.columns(), &run.opened.columns);
            return Err(Problem::conflict(format!(
                "blocks {blocks} of `{name}` are half repaired, and lack the change of run `{id}`"
            ))
            .hint(format!("first go on with `{command}`")));
        }
    }
    Ok(())
}

/// The runs whose function has also been run in this table under a later meaning, or is `due` to be.
/// They hold up nothing, or no new blocks could be added to such a table.
pub(crate) fn older_meanings(history: &History, applied: &[Applied], due: &[RunSeq]) -> Runs {
    // A redo has its origin's function, though they may share no hash.
    let known_by = |run: RunSeq| {
        let both = [run, history.first_origin(run)].into_iter();
        both.flat_map(|it| hashes(&history.recipe(it).digest))
    };
    let present = due.iter().map(|it| (*it, history.recipe(*it).dialect.meaning()));
    let meanings = applied.iter().map(|it| (it.run, it.recipe.meaning));
    let in_order = meanings.chain(present).sorted_by_key(|it| it.1);
    let latest: BTreeMap<_, _> = in_order
        .flat_map(|(run, meaning)| known_by(run).map(move |hash| (hash, meaning)))
        .collect();
    let mut runs = Runs::new();
    for Applied { run, recipe, bundles, .. } in applied {
        if known_by(*run).any(|hash| latest[hash] > recipe.meaning) {
            unite(&mut runs, *run, bundles);
        }
    }
    runs
}

/// A table whose rows come partly from a function that was meant to be replaced is no fit successor.
pub(crate) fn refuse_to_publish(records: &dyn Records, table: &Table) -> Result<()> {
    let rows = Rows::present(records, table)?;
    match leftovers(&rows)?.first() {
        Some(it) => Err(it.refusal(&rows)?.hint(
            "run a function over those `--blocks`, or pass `--allow-shrink` to publish it as it is",
        )),
        None => unwritten::refuse_to_publish(&rows),
    }
}

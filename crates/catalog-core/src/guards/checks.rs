//! Which checks a table keeps: those of its done runs that stand, and of the tables that it was
//! published over. So an undo takes checks away, or brings them back, with no record of its own.

use itertools::Itertools;
use rebundle_model::RunSeq;
use rebundle_model::checks::{Checks, uncheckable};
use rebundle_model::flow::Drift;
use rebundle_model::refresh::Ask;

use crate::lineage::half_rewritten::moved::can_move_rows;
use crate::lineage::history::History;
use crate::lineage::rows::Rows;
use crate::state::load;
use crate::state::records::{InheritedChecks, Table, TableKind};
use crate::state::writers::Recipe;
use crate::{Records, Result};

pub fn kept(records: &dyn Records, table: &Table) -> Result<Checks> {
    kept_up_to(records, table, RunSeq(u64::MAX))
}

/// Without those that runs after the `last` one have added.
pub(crate) fn kept_up_to(records: &dyn Records, table: &Table, last: RunSeq) -> Result<Checks> {
    let history = History::load(records, table.id)?;
    let (done, _) = askers(records, &history)?;
    let since = last_drop(&done);
    let inherited = inherited_since(table, since.unwrap_or(RunSeq(0)));
    let own = done.iter().rev().filter(|(run, _)| Some(*run) >= since && *run <= last);
    Ok(own.map(|(_, asked)| &*asked.checks).fold(inherited, Checks::and))
}

/// Those of these runs that are not done. They bind only what is made under those runs' names.
pub(crate) fn pending(records: &dyn Records, history: &History, runs: &[RunSeq]) -> Result<Checks> {
    let (done, others) = askers(records, history)?;
    let since = last_drop(&done);
    let own = others.iter().rev().filter(|(run, _)| runs.contains(run) && Some(*run) >= since);
    Ok(own.map(|(_, asked)| &*asked.checks).fold(Checks::default(), Checks::and))
}

/// Those that it was given by publishes after that run.
pub(crate) fn inherited_since(table: &Table, run: RunSeq) -> Checks {
    let TableKind::Target(target) = &table.kind else { return Checks::default() };
    let later = target.inherited_checks.iter().filter(|it| it.after >= run);
    later.map(|it| &it.checks).fold(Checks::default(), Checks::and)
}

/// The last run that has dropped a table's checks, or zero.
pub(crate) fn dropped_by(records: &dyn Records, history: &History) -> Result<RunSeq> {
    Ok(last_drop(&askers(records, history)?.0).unwrap_or(RunSeq(0)))
}

type Askers<'a> = Vec<(RunSeq, &'a Ask)>;

/// The standing runs that add or drop checks, newest first: those that are done, and the others.
fn askers<'a>(records: &dyn Records, history: &'a History) -> Result<(Askers<'a>, Askers<'a>)> {
    let has_a_say = |asked: &&Ask| asked.drops_checks || !asked.checks.is_empty();
    let all = history.standing();
    let all = all.filter_map(|(run, it)| Some((run.seq, it.asked.as_ref().filter(has_a_say)?)));
    let all = all.collect_vec();
    let runs = load::runs(records, all.iter().map(|(it, _)| &history.get(*it).run))?;
    Ok(all.into_iter().partition(|(run, _)| {
        let writer = history.get(*run);
        runs[&writer.run].1.settled == writer.bundles.len()
    }))
}

fn last_drop(done: &Askers) -> Option<RunSeq> {
    done.iter().filter(|(_, asked)| asked.drops_checks).map(|(run, _)| *run).max()
}

/// Refuses `checks` that every later refresh of a `table` would be refused for.
pub fn refuse_keys_of_totals(records: &dyn Records, table: &Table, checks: &Checks) -> Result<()> {
    let Some(key) = checks.hash_keys(&table.block_column).next() else { return Ok(()) };
    let made = Rows::present(records, table)?.applied()?;
    let is_total =
        |it: &Recipe| can_move_rows(it) && matches!(it.drift, Drift::Falls | Drift::Moves);
    if made.iter().any(|it| is_total(&it.recipe)) && !kept(records, table)?.unique.contains(key) {
        let why =
            format!("`{}`, which would inherit it, is a total with a block column", table.name);
        return Err(uncheckable(key, &why, &table.block_column).hint(
            "first run the function of the table that it replaces again, with `--drop-checks`",
        ));
    }
    Ok(())
}

/// For a table that is being published over another. The caller stores it.
pub(crate) fn inherit(records: &dyn Records, table: &mut Table, replaced: &Table) -> Result<()> {
    let checks = kept(records, replaced)?;
    if let (TableKind::Target(target), false) = (&mut table.kind, checks.is_empty()) {
        let after = load::run(records, &target.newest_run)?.opened.seq;
        target.inherited_checks.push(InheritedChecks { from: replaced.id, after, checks });
    }
    Ok(())
}

/// Undoes [`inherit`].
pub(crate) fn disinherit(table: &mut Table, replaced: &Table) {
    if let TableKind::Target(target) = &mut table.kind {
        target.inherited_checks.retain(|it| it.from != replaced.id);
    }
}

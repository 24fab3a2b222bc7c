//! Which checks a table keeps: those of its done runs that stand, and of the tables that it was
//! published over. So an undo takes checks away, or brings them back, with no record of its own.

use itertools::Itertools;
use rebundle_model::checks::Checks;
use rebundle_model::refresh::Ask;

use crate::lineage::history::History;
use crate::state::load;
use crate::state::records::{InheritedChecks, Table, TableKind};
use crate::{Records, Result};

pub fn kept(records: &dyn Records, table: &Table) -> Result<Checks> {
    let TableKind::Target(target) = &table.kind else { return Ok(Checks::default()) };
    let history = History::load(records, table.id)?;
    let has_a_say = |asked: &&Ask| asked.drops_checks || !asked.checks.is_empty();
    let askers = history.standing();
    let askers = askers.filter_map(|(run, it)| Some((run, it.asked.as_ref().filter(has_a_say)?)));
    let mut askers = askers.collect_vec();
    let runs = load::runs(records, askers.iter().map(|(it, _)| &it.run))?;
    askers.retain(|(it, _)| runs[&it.run].1.settled == it.bundles.len());

    let since = askers.iter().filter(|(_, asked)| asked.drops_checks).map(|(it, _)| it.seq).max();
    let inherited = target.inherited_checks.iter().filter(|it| Some(it.after) >= since);
    let own = askers.iter().rev().filter(|(it, _)| Some(it.seq) >= since);
    let all = inherited.map(|it| &it.checks).chain(own.map(|(_, asked)| &*asked.checks));
    Ok(all.fold(Checks::default(), Checks::and))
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

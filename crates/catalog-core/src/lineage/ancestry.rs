//! Follows a table's history to the [`Ancestry`] of its rows, and to the runs behind them.

use std::collections::BTreeMap;

use rebundle_model::{BundleSet, RunSeq};

use crate::lineage::history::{Bases, History};
use crate::state::ancestry::Ancestry;
use crate::state::records::{Table, TableKind};
use crate::state::summaries;
use crate::{Records, Result};

/// Of a table's present rows.
pub(crate) fn of(records: &dyn Records, table: &Table) -> Result<Ancestry> {
    if matches!(table.kind, TableKind::Imported(_)) {
        return Ok(Ancestry::default());
    }
    let history = History::load(records, table.id)?;
    let held = summaries::current(records, table)?;
    behind(records, &history, &history.bases(&held))
}

/// Of the rows with these `bases`. An update's own table is followed through the basis.
pub(crate) fn behind(records: &dyn Records, history: &History, bases: &Bases) -> Result<Ancestry> {
    let mut parts = Vec::new();
    for (run, bundles) in bases.by_run() {
        let others = history.get(run).inputs().iter().filter(|it| it.id != history.table);
        parts.extend(others.map(|input| (input.ancestry.clone(), bundles.clone())));
    }
    Ancestry::joined(records, &parts)
}

/// Runs, each with some bundles.
pub(crate) type Runs = BTreeMap<RunSeq, BundleSet>;

/// These runs of a table, and its others whose rows they read, directly or through other tables.
pub(crate) fn runs_behind(history: &History, mut pending: Vec<(RunSeq, BundleSet)>) -> Runs {
    let mut found = Runs::new();
    while let Some((run, bundles)) = pending.pop() {
        let known = found.entry(run).or_default();
        let bundles = bundles.difference(known);
        *known = known.union(&bundles);
        let Some(writer) = history.find(run).filter(|_| !bundles.is_empty()) else { continue };
        pending.extend(history.read_by(run, &bundles));
        for input in writer.inputs().iter().filter(|it| it.id != history.table) {
            pending.extend(input.ancestry.runs_of(history.table, &bundles));
        }
    }
    found
}

//! Records that follow from one older record each.

use super::{Next, Visit};
use crate::Result;
use crate::state::keys;
use crate::state::records::{EditKind, LoggedEdit, Progress, Retired, Run, Table};
use crate::state::txn::Txn;
use crate::state::writers::Application;

/// Format 1 logged no edits. A table that it retired comes back as a dropped one does.
pub fn edit(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let table: Table = visit.record(txn)?;
    if let Some(Retired { at, .. }) = table.retired {
        let edit = LoggedEdit { revision: 0, at, table: table.id, kind: EditKind::Dropped };
        txn.put(keys::edit(&table.name, &edit), &edit);
    }
    Ok(Next::Record)
}

/// Until format 4, runs were not kept by their functions.
pub fn applications(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let run: Run = visit.record(txn)?;
    Application::of(&run).for_each(|(key, it)| txn.put(key, &it));
    Ok(Next::Record)
}

/// Until format 4, only a run's own record said whether it was open.
pub fn open_run(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let (progress, id) = (visit.record::<Progress>(txn)?, visit.id(txn)?);
    if !progress.closed {
        txn.put(keys::open_run(&id), &id);
    }
    Ok(Next::Record)
}

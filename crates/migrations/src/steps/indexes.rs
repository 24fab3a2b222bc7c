//! Records that follow from one older record each.

use rebundle_model::RunId;
use serde_json::json;

use super::{Next, Visit};
use crate::Result;
use crate::records::runs::{Progress, Run};
use crate::records::tables::{Retired, Table};
use crate::txn::Txn;

/// Format 1 logged no edits. A table that it retired comes back as a dropped one does.
pub fn edit(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    if let Table { id, name, retired: Some(Retired { at, .. }), .. } = visit.record(txn)? {
        let edit = json!({ "revision": 0, "at": at, "table": id, "kind": "dropped" });
        txn.put(format!("edit/{name}/{:020}-{:020}", 0, at.0), &edit);
    }
    Ok(Next::Record)
}

/// Until format 4, runs were not kept by their functions.
pub fn applications(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let Run { opened, digest, bundles, rolls_back, remakes, .. } = visit.record(txn)?;
    let application = json!({ "table": opened.table, "seq": opened.seq, "bundles": bundles });
    for hash in digest.split('+').filter(|_| rolls_back.is_none() && remakes.is_none()) {
        txn.put(format!("function/{hash}/{:020}", opened.seq.0), &application);
    }
    Ok(Next::Record)
}

/// Until format 4, only a run's own record said whether it was open.
pub fn open_run(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let (progress, id): (Progress, RunId) = (visit.record(txn)?, visit.id(txn)?);
    if !progress.closed {
        txn.put(format!("open/{id}"), &id);
    }
    Ok(Next::Record)
}

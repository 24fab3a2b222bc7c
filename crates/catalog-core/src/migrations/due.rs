//! Until format 7, only a finished run made a table's Iceberg metadata due, so that may lack a removal.

use super::{Next, Visit};
use crate::Result;
use crate::state::keys;
use crate::state::records::{Table, TableKind};
use crate::state::txn::Txn;

pub fn present_version(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let mut table: Table = visit.record(txn)?;
    if let TableKind::Target(target) = &mut table.kind {
        target.due = table.version;
        txn.put(keys::table(table.id), &table);
    }
    Ok(Next::Record)
}

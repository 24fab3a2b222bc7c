//! Until format 7, only a finished run made a table's Iceberg metadata due, so that may lack a removal.

use super::{Next, Visit};
use crate::Result;
use crate::records::tables::Table;
use crate::txn::Txn;

pub fn present_version(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let table: Table = visit.record(txn)?;
    if !table.is_import() {
        txn.edit(visit.key.into(), |it| it["kind"]["target"]["due"] = table.version.0.into())?;
    }
    Ok(Next::Record)
}

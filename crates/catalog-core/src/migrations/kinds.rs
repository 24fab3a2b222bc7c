//! Until format 7, an import did not record that a column is hex without `0x`.

use super::{Next, Visit};
use crate::Result;
use crate::state::keys;
use crate::state::records::{Table, TableKind};
use crate::state::txn::Txn;

pub(super) fn read_again(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let table: Table = visit.record(txn)?;
    if let TableKind::Imported(columns) = &table.kind
        && table.has_kinds
        && columns.iter().any(|it| it.kind.is_none() && it.ty.contains("Utf8"))
    {
        txn.put(keys::table(table.id), &Table { has_kinds: false, ..table });
    }
    Ok(Next::Record)
}

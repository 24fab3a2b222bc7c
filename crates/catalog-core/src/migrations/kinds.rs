//! Until format 7, a table did not record that a column is hex without `0x`.

use rebundle_model::schema::ColumnType;

use super::{Next, Visit};
use crate::Result;
use crate::state::keys;
use crate::state::records::{Table, TableKind};
use crate::state::txn::Txn;

pub(super) fn read_again(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let table: Table = visit.record(txn)?;
    let has_plain_text = match &table.kind {
        TableKind::Imported(columns) => {
            columns.iter().any(|it| it.kind.is_none() && it.ty.contains("Utf8"))
        }
        TableKind::Target(target) => {
            target.columns().iter().any(|it| it.kind.is_none() && it.ty == ColumnType::String)
        }
    };
    if table.has_kinds && has_plain_text {
        let lacked_only_hex = matches!(table.kind, TableKind::Target(_));
        txn.put(keys::table(table.id), &Table { has_kinds: false, lacked_only_hex, ..table });
    }
    Ok(Next::Record)
}

//! Keeps the kinds of an import's columns in step with `declare --decimal`.

use rebundle_model::TableName;
use rebundle_model::declarations::Declarations;
use rebundle_model::schema::{ColumnKind, SourceColumn};

use crate::Result;
use crate::state::records::{Table, TableKind};
use crate::state::txn::Txn;
use crate::state::{keys, load};

/// Workers have checked the `named` columns in all files of the table's version.
pub(super) fn declare(txn: &mut Txn, name: &TableName, named: &[String]) -> Result<()> {
    let table = load::table(txn, name)?;
    set_kind(txn, table, Some(ColumnKind::DecimalText), |it| named.contains(&it.name));
    Ok(())
}

pub(super) fn undo(txn: &mut Txn, table: Table, before: &Declarations) -> Result<Table> {
    let added = &load::declarations(txn, table.id)?.decimal - &before.decimal;
    Ok(set_kind(txn, table, None, |it| {
        it.kind == Some(ColumnKind::DecimalText) && added.contains(&it.name)
    }))
}

/// The version stays, since no value that could be read before is read otherwise.
fn set_kind(
    txn: &mut Txn,
    mut table: Table,
    kind: Option<ColumnKind>,
    is_meant: impl Fn(&SourceColumn) -> bool,
) -> Table {
    if let TableKind::Imported(columns) = &mut table.kind
        && columns.iter().any(&is_meant)
    {
        columns.iter_mut().filter(|it| is_meant(it)).for_each(|it| it.kind = kind);
        txn.put(keys::table(table.id), &table);
    }
    table
}

//! Gives a table's text columns the kinds that it was recorded without.

use rebundle_model::schema::ColumnKind::BareHex;
use rebundle_model::schema::Digits;
use rebundle_model::table::{TablePin, TableVersion};
use rebundle_model::{RunSeq, TableId};

use crate::state::keys;
use crate::state::records::{Table, TableKind};
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::{Records, Result};

pub fn lacking(records: &dyn Records) -> Result<Vec<TablePin>> {
    let tables = records.all(keys::tables())?.into_iter();
    Ok(tables.filter(|it| !it.has_kinds && it.retains(it.version)).map(|it| it.pin()).collect())
}

/// Takes what all files of `version` show. That says nothing of a later one.
pub(crate) fn add(txn: &mut Txn, id: TableId, version: TableVersion, found: &Digits) -> Result<()> {
    let Some(mut table) = txn.find(&keys::table(id))?.filter(|it| it.version == version) else {
        return Ok(());
    };
    let kinds: Vec<_> = match &mut table.kind {
        TableKind::Imported(columns) => {
            columns.iter_mut().map(|it| (&it.name, &mut it.kind)).collect()
        }
        TableKind::Target(target) => {
            let schema = target.schemas.last_mut().expect("a target has a schema");
            schema.columns.iter_mut().map(|it| (&it.name, &mut it.kind)).collect()
        }
    };
    for (name, kind) in kinds {
        *kind = found.kind(name).filter(|it| *it == BareHex || !table.lacked_only_hex).or(*kind);
    }
    table.has_kinds = true;
    txn.put(keys::table(id), &table);
    if let TableKind::Target(target) = &table.kind {
        let hex = target.columns().iter().filter(|it| found.kind(&it.name) == Some(BareHex));
        hex.map(|it| it.id).try_for_each(|field| mark_runs(txn, &table, field))?;
    }
    Ok(())
}

/// A target's kinds follow those of its rows' runs, and an undo may bring back any run's.
fn mark_runs(txn: &mut Txn, table: &Table, field: i32) -> Result<()> {
    let writers = txn.all(keys::writers_after(table.id, RunSeq(0)))?.into_iter().map(|it| it.run);
    let remakes = txn.all(keys::remakes(table.id))?.into_iter().map(|it| it.run);
    let ids = Vec::from_iter(writers.chain(remakes));
    for (id, run) in ids.iter().zip(txn.find_many(ids.iter().map(keys::run))?) {
        if let Some(mut run) = run
            && let Some(column) =
                run.opened.columns.iter_mut().find(|it| it.id == field && it.kind.is_none())
        {
            column.kind = Some(BareHex);
            txn.put(keys::run(id), &run);
        }
    }
    Ok(())
}

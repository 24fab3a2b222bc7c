//! Gives a table's text columns the kinds that it was recorded without.

use rebundle_model::TableId;
use rebundle_model::schema::Digits;
use rebundle_model::table::{TablePin, TableVersion};

use crate::state::keys;
use crate::state::records::TableKind;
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
        *kind = found.kind(name).or(*kind);
    }
    table.has_kinds = true;
    txn.put(keys::table(id), &table);
    Ok(())
}

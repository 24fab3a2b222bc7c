//! Releases before 0.3.0 took a file to hold every row from its lowest block to its highest.
//!
//! So the files of a version that one of them imported are surveyed once, before it is next used.
//! The holes that this finds are unsure from then on, and never replace a target's rows.

use rebundle_model::table::TableVersion;
use rebundle_model::{BlockSet, TableId};

use crate::records::{Table, TableKind};
use crate::store::Typed;
use crate::txn::Txn;
use crate::{Records, Result, keys};

/// Whether this is a source whose current version has yet to be surveyed.
pub fn are_unknown(records: &dyn Records, table: &Table) -> Result<bool> {
    Ok(matches!(table.kind, TableKind::Imported(_))
        && table.retains(table.version)
        && records.find(&keys::imported_doubts(table.id, table.version))?.is_none())
}

pub(crate) fn record(
    txn: &mut Txn,
    id: TableId,
    version: TableVersion,
    doubts: &BlockSet,
) -> Result<()> {
    let key = keys::imported_doubts(id, version);
    if txn.find(&keys::table(id))?.is_some_and(|it| it.retains(version))
        && txn.find(&key)?.is_none()
    {
        txn.put(key, doubts);
    }
    Ok(())
}

/// For a `table` that has just been given the files of its version `before` again.
pub(crate) fn inherit(txn: &mut Txn, table: &Table, before: TableVersion) -> Result<()> {
    if txn.find(&keys::imported_doubts(table.id, before))?.is_none() {
        txn.delete(keys::imported_doubts(table.id, table.version));
    }
    Ok(())
}

//! Releases before 0.3.0 took a file to hold every row from its lowest block to its highest.
//!
//! So the files of a version that one of them imported are surveyed once, before it is next used.
//! The holes that this finds are unsure from then on, and never replace a target's rows.

use rebundle_model::table::TableVersion;
use rebundle_model::{BlockSet, RunId, TableId};

use crate::records::{Run, Table, TableKind};
use crate::store::Typed;
use crate::txn::Txn;
use crate::{Records, Result, coverage, keys};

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
        let (_, holes) = coverage::of_import(txn, id, version)?;
        txn.put(key, &holes.unsure.union(doubts));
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

/// What surveys have found in the versions that an unclosed run reads.
pub(crate) fn of_inputs(txn: &Txn, id: &RunId, run: &Run) -> Result<BlockSet> {
    let mut all = BlockSet::default();
    for &source in &run.sources {
        if let Some(version) = txn.find(&keys::table_use(source, id))?.and_then(|it| it.pins) {
            all =
                all.union(&txn.find(&keys::imported_doubts(source, version))?.unwrap_or_default());
        }
    }
    Ok(all)
}

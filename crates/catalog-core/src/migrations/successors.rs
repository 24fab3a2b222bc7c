//! Until format 7, a purge forgot what had become of its table. The logs of names' edits mostly tell.

use super::{Next, Visit};
use crate::Result;
use crate::state::keys;
use crate::state::records::{EditKind, LoggedEdit};
use crate::state::store::Typed;
use crate::state::succession::{self, Successor};
use crate::state::txn::Txn;

pub(super) fn of_edit(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let (edit, key): (LoggedEdit, String) = (visit.record(txn)?, visit.id(txn)?);
    succession::note(txn, &edit);
    let name = key.split_once('/').and_then(|(name, _)| name.parse().ok());
    let (table, successor) = match (edit.kind, name) {
        (EditKind::Published { replaced: Some(old), .. }, _) => (old, Successor::Table(edit.table)),
        (EditKind::Dropped, Some(name)) => (edit.table, Successor::Name(name, Some(edit.revision))),
        _ => return Ok(Next::Record),
    };
    if txn.find(&keys::purged(table))?.is_some() {
        txn.put(keys::successor(table), &successor);
        txn.delete(keys::dropped(table));
    }
    Ok(Next::Record)
}

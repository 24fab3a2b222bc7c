//! Until format 7, a purge forgot what had become of its table. The logs of names' edits mostly tell.

use super::{Next, Visit};
use crate::Result;
use crate::records::succession::{Successor, departure_key, drop_key};
use crate::records::tables::{Edit, EditKind};
use crate::txn::Txn;

pub fn of_edit(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let (Edit { revision, table, kind }, key): (_, String) = (visit.record(txn)?, visit.id(txn)?);
    let gone = match kind {
        EditKind::Published { from, replaced } => {
            txn.put(departure_key(&from, revision), &table);
            replaced.map(|old| (old, Successor::Table(table)))
        }
        EditKind::Dropped => {
            txn.put(drop_key(table), &revision);
            let name = key.split_once('/').and_then(|(name, _)| name.parse().ok());
            name.map(|name| (table, Successor::Name(name, Some(revision))))
        }
        _ => None,
    };
    if let Some((table, successor)) = gone
        && txn.has(&format!("purged/{table}"))?
    {
        txn.put(Successor::key(table), &successor);
        txn.delete(drop_key(table));
    }
    Ok(Next::Record)
}

//! Until format 7, a restore that undid a replacement of a source's files did not count as one.
//!
//! It took that import's entry out of the name's log, and the next entry says where the restores ended.

use rebundle_model::table::TableVersion;

use super::{Next, Visit};
use crate::Result;
use crate::records::imports;
use crate::records::tables::{Edit, EditKind, Table};
use crate::txn::Txn;

pub fn of_restore(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let table: Table = visit.record(txn)?;
    let key = format!("in/{}/last-replacement", table.id);
    let Some(replacement) = txn.find(&key)?.filter(|_| table.is_whole()) else {
        return Ok(Next::Record);
    };
    let log = Edit::all(txn, &table.name)?.into_iter().filter(|it| it.table == table.id);
    let mut replaced = log.filter_map(|it| match it.kind {
        EditKind::Imported { before } => Some(before),
        _ => None,
    });
    let next = replaced.find(|it| it.0 + 1 >= replacement).unwrap_or(table.version);
    // The log also forgets its oldest entries.
    let has_its_rows =
        imports::marks(txn, table.id, table.version)?.iter().any(|(_, mark)| *mark == replacement);
    if next > TableVersion(replacement) && !has_its_rows {
        txn.put(key, &next);
    }
    Ok(Next::Record)
}

//! Until format 7, a restore that undid a replacement of a source's files did not count as one.
//!
//! It took that import's entry out of the name's log, and the next entry says where the restores ended.

use rebundle_model::table::TableVersion;

use super::{Next, Visit};
use crate::Result;
use crate::lineage::{ingredients, inputs};
use crate::state::keys;
use crate::state::records::{EditKind, Table};
use crate::state::store::Typed;
use crate::state::txn::Txn;

pub(super) fn of_restore(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let table: Table = visit.record(txn)?;
    let replacement = txn.find(&keys::last_replacement(table.id))?;
    let Some(replacement) = replacement.filter(|_| table.retains(table.version)) else {
        return Ok(Next::Record);
    };
    let log = txn.all(keys::edits(&table.name))?.into_iter().filter(|it| it.table == table.id);
    let mut replaced = log.filter_map(|it| match it.kind {
        EditKind::Imported { before, .. } => Some(before),
        EditKind::FirstImport
        | EditKind::Declared { .. }
        | EditKind::Dropped
        | EditKind::Published { .. } => None,
    });
    let next = replaced.find(|it| it.0 + 1 >= replacement).unwrap_or(table.version);
    // The log also forgets its oldest entries.
    let has_its_rows = inputs::marks(txn, &table)?.iter().any(|(_, mark)| *mark == replacement);
    if next > TableVersion(replacement) && !has_its_rows {
        ingredients::note_replacement(txn, table.id, next);
    }
    Ok(Next::Record)
}

//! Which table has taken the place of one that was dropped or published over.
//!
//! While a table is retained its own record tells, so a restore undoes that. Its purge leaves the answer behind.

use rebundle_model::{TableId, TableName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::state::records::{EditKind, LoggedEdit, Table};
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::{keys, load};
use crate::{Records, Result};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Successor {
    /// It was published over it.
    Table(TableId),
    /// Whatever has the name under which it was dropped.
    Name(TableName),
}

impl Successor {
    /// That of a table which may have been purged.
    fn find(records: &dyn Records, id: TableId) -> Result<Option<Self>> {
        match load::table_with_id(records, id)? {
            Some(table) => Self::of(records, &table),
            None => records.find(&keys::successor(id)),
        }
    }

    /// None while the table has a name.
    fn of(records: &dyn Records, table: &Table) -> Result<Option<Self>> {
        let Some(retired) = &table.retired else { return Ok(None) };
        Ok(Some(match &retired.successor {
            Some(run) => Self::Table(load::run(records, run)?.opened.table),
            None => Self::Name(table.name.clone()),
        }))
    }
}

/// For a table that is being purged.
pub(crate) fn keep(txn: &mut Txn, table: &Table) -> Result<()> {
    if let Some(successor) = Successor::of(txn, table)? {
        txn.put(keys::successor(table.id), &successor);
    }
    Ok(())
}

/// This table, and those that have taken its place by one publish after another.
pub(crate) fn line(records: &dyn Records, mut id: TableId) -> Result<Vec<TableId>> {
    let mut all = vec![id];
    while let Some(Successor::Table(next)) = Successor::find(records, id)? {
        all.push(next);
        id = next;
    }
    Ok(all)
}

/// A table that was `read` under a name: itself under its present one, or else the last of its successors.
pub(crate) fn living(
    records: &dyn Records,
    read: TableId,
    read_as: &TableName,
) -> Result<Option<Table>> {
    let mut id = read;
    loop {
        let successor = match load::table_with_id(records, id)? {
            Some(table) if table.retired.is_none() => return Ok(Some(table)),
            Some(table) => Successor::of(records, &table)?,
            None => records.find(&keys::successor(id))?,
        };
        match successor {
            Some(Successor::Table(next)) => id = next,
            Some(Successor::Name(name)) if made_way(records, read, read_as, &name)? => {
                return Ok(None);
            }
            Some(Successor::Name(name)) => return load::find_table(records, &name),
            None => return Ok(None),
        }
    }
}

/// Whether a table was moved `aside`, and another then published under its `former` name. Its readers
/// have nothing to do with later tables of the name that it was dropped under.
fn made_way(
    records: &dyn Records,
    table: TableId,
    former: &TableName,
    aside: &TableName,
) -> Result<bool> {
    let is_publish = |it: &LoggedEdit| matches!(it.kind, EditKind::Published { .. });
    let moved = records
        .all(keys::edits(aside))?
        .into_iter()
        .filter(is_publish)
        .rfind(|it| it.table == table);
    let next = records.all(keys::edits(former))?.into_iter().rfind(is_publish);
    Ok(moved.zip(next).is_some_and(|(moved, next)| moved.revision < next.revision))
}

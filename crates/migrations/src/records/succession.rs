//! Which table has taken the place of one that was dropped or published over.

use rebundle_model::{TableId, TableName};
use serde::{Deserialize, Serialize};

use super::marks::Input;
use super::runs::Run;
use super::tables::{Edit, EditKind, Table};
use crate::Result;
use crate::txn::Txn;

/// Since format 7, a purge leaves it behind.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Successor {
    /// It was published over it.
    Table(TableId),
    /// Whatever has the name under which it was dropped, with the revision of the drop.
    Name(TableName, Option<u64>),
}

/// The revision of a table's drop, until a restore or its purge.
pub fn drop_key(table: TableId) -> String {
    format!("dropped/{table}")
}

/// The table that a standing publish has taken from this name.
pub fn departure_key(name: &TableName, revision: u64) -> String {
    format!("departure/{name}/{revision:020}")
}

impl Successor {
    pub fn key(table: TableId) -> String {
        format!("successor/{table}")
    }

    /// None while the table has a name.
    pub fn find(txn: &Txn, id: TableId) -> Result<Option<Self>> {
        match (txn.find(&Self::key(id))?, Table::find(txn, id)?) {
            (None, Some(Table { name, retired: Some(retired), .. })) => {
                Ok(Some(match retired.successor {
                    Some(run) => Self::Table(Run::load(txn, &run)?.opened.table),
                    None => Self::Name(name, txn.find(&drop_key(id))?),
                }))
            }
            (kept, _) => Ok(kept),
        }
    }
}

/// The table that a function would now read in an input's place: what has the name that was read or,
/// if nothing has, what has become of that table.
pub fn table_now(txn: &Txn, input: &Input) -> Result<Option<Table>> {
    if let Some(table) = Table::named(txn, &input.name)? {
        return Ok(Some(table));
    }
    let mut line = vec![input.id];
    loop {
        let id = line[line.len() - 1];
        match Successor::find(txn, id)? {
            None => return Table::find(txn, id),
            Some(Successor::Table(next)) => line.push(next),
            Some(Successor::Name(name, dropped)) => {
                // A table that only passed through the name may be unrelated.
                let later =
                    dropped.map(|it| departure_key(&name, it + 1)..departure_key(&name, u64::MAX));
                let passed = later.map_or(Ok(Vec::new()), |it| txn.first::<TableId>(it, 1))?;
                let is_gone = !passed.is_empty()
                    || name != input.name && made_way(txn, &line, &input.name, &name)?;
                return if is_gone { Ok(None) } else { Table::named(txn, &name) };
            }
        }
    }
}

/// Whether a table of this `line` was moved `aside`, and another then published under its `former` name.
fn made_way(txn: &Txn, line: &[TableId], former: &TableName, aside: &TableName) -> Result<bool> {
    let is_publish = |it: &Edit| matches!(it.kind, EditKind::Published { .. });
    let moved =
        Edit::all(txn, aside)?.into_iter().filter(is_publish).rfind(|it| line.contains(&it.table));
    let next = Edit::all(txn, former)?.into_iter().rfind(is_publish);
    Ok(moved.zip(next).is_some_and(|(moved, next)| moved.revision < next.revision))
}

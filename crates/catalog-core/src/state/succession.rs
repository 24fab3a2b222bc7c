//! Which table has taken the place of one that was dropped or published over.
//!
//! While a table is retained its own record tells, so a restore undoes that. Its purge leaves the answer behind.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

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
    /// Whatever has the name under which it was dropped, until a publish takes that table to another.
    /// With the revision of the drop, if that is known.
    Name(TableName, Option<u64>),
    /// Its stage has retired it, and whatever takes its staged name has nothing to do with it.
    Nobody,
}

impl Successor {
    /// That of a table which may have been purged.
    fn find(records: &dyn Records, id: TableId) -> Result<Option<Self>> {
        match (records.find(&keys::successor(id))?, load::table_with_id(records, id)?) {
            (None, Some(table)) => Self::of(records, &table),
            (kept, _) => Ok(kept),
        }
    }

    /// None while the table has a name.
    fn of(records: &dyn Records, table: &Table) -> Result<Option<Self>> {
        let Some(retired) = &table.retired else { return Ok(None) };
        Ok(Some(match &retired.successor {
            Some(run) => Self::Table(load::run(records, run)?.opened.table),
            None => Self::Name(table.name.clone(), records.find(&keys::dropped(table.id))?),
        }))
    }
}

/// For a table that is being purged.
pub(crate) fn keep(txn: &mut Txn, table: &Table) -> Result<()> {
    if let Some(successor) = Successor::find(txn, table.id)? {
        txn.put(keys::successor(table.id), &successor);
        txn.delete(keys::dropped(table.id));
    }
    Ok(())
}

/// Keeps the order of a name's drops and departures, which outlasts its log.
pub(crate) fn note(txn: &mut Txn, edit: &LoggedEdit) {
    match &edit.kind {
        EditKind::Dropped => txn.put(keys::dropped(edit.table), &edit.revision),
        EditKind::Published { from, .. } => {
            txn.put(keys::departure(from, edit.revision), &edit.table)
        }
        EditKind::FirstImport | EditKind::Imported { .. } | EditKind::Declared { .. } => {}
    }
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
    Successions::new(records).living(read, read_as)
}

/// Follows many tables, and reads each step of their lines once.
pub(crate) struct Successions<'a> {
    records: &'a dyn Records,
    /// With the first table that has left a dropped one's name for another.
    steps: BTreeMap<TableId, (Option<Successor>, Option<TableId>)>,
}

impl<'a> Successions<'a> {
    pub fn new(records: &'a dyn Records) -> Self {
        Self { records, steps: BTreeMap::new() }
    }

    /// As [`living`].
    pub fn living(&mut self, read: TableId, read_as: &TableName) -> Result<Option<Table>> {
        let (records, mut line) = (self.records, vec![read]);
        loop {
            let id = line[line.len() - 1];
            let step = match self.steps.entry(id) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(place) => place.insert(step(records, id)?),
            };
            match &*step {
                (Some(Successor::Nobody), _) => return Ok(None),
                (Some(Successor::Name(name, _)), _)
                    if name != read_as && made_way(records, &line, read_as, name)? =>
                {
                    return Ok(None);
                }
                // A table that only passed through the name may be unrelated. It is never read,
                // but it casts doubt on a later bearer.
                (_, Some(_)) if load::find_table(records, read_as)?.is_none() => return Ok(None),
                (Some(Successor::Table(next)), _) | (_, Some(next)) => line.push(*next),
                (Some(Successor::Name(name, _)), None) => return load::find_table(records, name),
                (None, None) => return load::table_with_id(records, id),
            }
        }
    }
}

fn step(records: &dyn Records, id: TableId) -> Result<(Option<Successor>, Option<TableId>)> {
    let (successor, mut moved) = (Successor::find(records, id)?, None);
    if let Some(Successor::Name(name, Some(dropped))) = &successor {
        moved = records.first(keys::departures_after(name, *dropped), 1)?.pop();
    }
    Ok((successor, moved))
}

/// Whether a table of this `line` was moved `aside`, and another then published under its `former` name. Its readers
/// have nothing to do with later tables of the name that it was dropped under.
fn made_way(
    records: &dyn Records,
    line: &[TableId],
    former: &TableName,
    aside: &TableName,
) -> Result<bool> {
    let is_publish = |it: &LoggedEdit| matches!(it.kind, EditKind::Published { .. });
    let moved = records
        .all(keys::edits(aside))?
        .into_iter()
        .filter(is_publish)
        .rfind(|it| line.contains(&it.table));
    let next = records.all(keys::edits(former))?.into_iter().rfind(is_publish);
    Ok(moved.zip(next).is_some_and(|(moved, next)| moved.revision < next.revision))
}

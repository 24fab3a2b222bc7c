//! An apply's place in the order of runs.
//!
//! It reserves a number for each model when it is sent, however much later that model is run. So its
//! runs are ordered against all others as if they had been sent together.

use rebundle_model::project::{ColumnOrder, Later, Places, Placing, Seat, Seating, Turn};
use rebundle_model::{Problem, RunId, RunSeq, TableName, UserName};

use crate::commands::{evolution, reservations};
use crate::guards::revisions;
use crate::state::records::{Table, TableKind};
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::writers::Act;
use crate::state::{keys, load};
use crate::{Records, Result};

pub fn reserve(
    txn: &mut Txn,
    (apply, user): (&RunId, UserName),
    models: u64,
    key: Option<String>,
) -> Result<RunSeq> {
    let before = txn.find(&keys::last_seq())?;
    let seq = reservations::reserve(txn, apply, user, false, key)?;
    // A repeat has its numbers already.
    if Some(seq) > before {
        let mut reserved = txn.require(&keys::reservations(apply))?;
        reserved.last_mut().expect("it has just been made").models = models;
        txn.put(keys::reservations(apply), &reserved);
        txn.put(keys::last_seq(), &RunSeq(seq.0 + models));
    }
    Ok(seq)
}

pub fn require_places(records: &dyn Records, places: &Places) -> Result<()> {
    let Places { apply, user, seq, models } = places;
    let reserved = records.find(&keys::reservations(apply))?.unwrap_or_default();
    match reserved.iter().find(|it| it.seq == *seq && it.user == *user && it.models >= *models) {
        Some(own) if own.withdrawn => {
            Err(Problem::conflict(format!("apply `{apply}` was cancelled before it was accepted"))
                .hint("nothing was started; send it again if you still want it"))
        }
        Some(_) => Ok(()),
        None => Err(unreserved(apply, *models)),
    }
}

pub fn unreserved(apply: &RunId, models: u64) -> Problem {
    Problem::invalid(format!("apply `{apply}` has not reserved its place in the order")).hint(format!(
        "send `POST /api/v1/reservations/{apply}?models={models}` first, and add its answer as `?seq=N`"
    ))
}

/// Gives the tables that users have changed since the apply looked at them.
pub fn place(txn: &mut Txn, Placing { seq, tables, orders }: &Placing) -> Result<Vec<TableName>> {
    let mut moved = Vec::new();
    for (name, seen) in tables {
        fence(txn, name, *seq)?;
        if load::find_table(txn, name)?.as_ref().and_then(turn) != *seen {
            moved.push(name.clone());
        }
    }
    orders.iter().filter(|it| !moved.contains(&it.table)).try_for_each(|it| reorder(txn, it))?;
    Ok(moved)
}

fn reorder(txn: &mut Txn, ColumnOrder { table, seq, columns }: &ColumnOrder) -> Result<()> {
    let Some(mut found) = load::find_table(txn, table)?.filter(|it| !it.is_import()) else {
        return Ok(());
    };
    let is_undone =
        txn.all(keys::writers_after(found.id, *seq))?.iter().any(|it| it.recipe().is_none());
    if !is_undone && txn.find(&keys::name_seq(table))? <= Some(*seq) {
        evolution::reorder(txn, &mut found, columns, *seq)?;
        txn.put(keys::table(found.id), &found);
    }
    Ok(())
}

/// Keeps every submit that was sent before this `seq` off a name, and every edit that is on its way.
pub(crate) fn fence(txn: &mut Txn, name: &TableName, seq: RunSeq) -> Result<()> {
    if txn.find(&keys::name_seq(name))? < Some(seq) {
        txn.put(keys::name_seq(name), &seq);
        revisions::raise(txn, keys::name_revision(name))?;
    }
    Ok(())
}

pub fn seat(txn: &mut Txn, Seating { run, user, seq, table }: &Seating) -> Result<Seat> {
    let found = load::find_table(txn, table)?;
    let writers = found.as_ref().map(|it| txn.all(keys::writers_after(it.id, *seq))).transpose()?;
    let writers = Vec::from_iter(writers.into_iter().flatten().filter(|it| it.run != *run));
    let is_undone = writers.iter().any(|it| !matches!(it.act, Act::Function(_)));
    let later = if is_undone || txn.find(&keys::name_seq(table))? >= Some(*seq) {
        Some(Later::Decision)
    } else {
        reservations::give(txn, run, user, *seq)?;
        writers.first().map(|_| Later::Run)
    };
    Ok(Seat { later, has_table: found.is_some() })
}

pub(crate) fn turn(table: &Table) -> Option<Turn> {
    match &table.kind {
        TableKind::Target(target) => Some(Turn { table: table.id, count: target.turn }),
        TableKind::Imported(_) => None,
    }
}

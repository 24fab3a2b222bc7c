//! Undoes a name's drops, publishes, imports and declarations, newest first.
//!
//! Each leaves an entry in the name's log. Nothing is copied: what they replace is retained anyway.

use std::collections::BTreeSet;

use rebundle_model::api::revisions::Collection;
use rebundle_model::api::undo::{Restored, TableEdit};
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::{SourceFile, TableVersion};
use rebundle_model::{Problem, TableId, TableName};

use crate::commands::{censuses, declare, reservations, stages, tables};
use crate::guards::{checks, frozen, revisions};
use crate::lineage::{coverage, inputs};
use crate::state::censuses::Stamps;
use crate::state::doubts::Renewal;
use crate::state::listings::Tree;
use crate::state::records::{EditKind, LoggedEdit, Retired, Table, TableKind};
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::{keys, load, succession};
use crate::{PagedImport, Records, Result};

/// How many of a name's edits can be undone in a row.
const EDITS_KEPT: usize = 100;

/// Carries out `edit`, which may change what `name` stands for, and logs how to undo that.
/// `from` is the name of a table that it publishes.
pub(crate) fn logging(
    txn: &mut Txn,
    name: &TableName,
    from: Option<&TableName>,
    edit: impl FnOnce(&mut Txn) -> Result<Table>,
) -> Result<Table> {
    [name].into_iter().chain(from).try_for_each(|it| stages::refuse_to_change(txn, it, None))?;
    let old = load::find_table(txn, name)?;
    let table = edit(txn)?;
    let kind = match (old, from) {
        (old, Some(from)) => {
            EditKind::Published { from: from.clone(), replaced: old.map(|it| it.id) }
        }
        _ if table.retired.is_some() => EditKind::Dropped,
        (None, None) => EditKind::FirstImport,
        (Some(old), None) if old.version == table.version => return Ok(table),
        (Some(old), None) => {
            inputs::mark_import(txn, &old, &table)?;
            let TableKind::Imported(columns) = old.kind else { panic!("a target was imported") };
            EditKind::Imported { before: old.version, columns, block_column: old.block_column }
        }
    };
    append(txn, name, table.id, kind)?;
    Ok(table)
}

pub(super) fn append(
    txn: &mut Txn,
    name: &TableName,
    table: TableId,
    kind: EditKind,
) -> Result<()> {
    let edit = LoggedEdit { revision: load::revision(txn)?, at: txn.now, table, kind };
    txn.put(keys::edit(name, &edit), &edit);
    succession::note(txn, &edit);
    let excess = txn.all(keys::edits(name))?.len().saturating_sub(EDITS_KEPT);
    if excess > 0 {
        txn.delete_first(keys::edits(name), excess)?;
    }
    Ok(())
}

/// The edits that a restore of the name would come to, oldest first, and then those that it would
/// pass over. Nothing is left to undo of a publish that replaced nothing, once its table has moved on.
fn log(records: &dyn Records, name: &TableName) -> Result<(Vec<LoggedEdit>, Vec<LoggedEdit>)> {
    let mut log = records.all(keys::edits(name))?;
    let is_free = records.find(&keys::name(name))?.is_none();
    let is_moot =
        |it: &&LoggedEdit| is_free && matches!(it.kind, EditKind::Published { replaced: None, .. });
    let moot = log.split_off(log.len() - log.iter().rev().take_while(is_moot).count());
    Ok((log, moot))
}

/// The name whose restore would now give `table` the name `wanted` back.
pub(crate) fn way_back(
    records: &dyn Records,
    table: TableId,
    wanted: &TableName,
) -> Result<Option<TableName>> {
    let Some(Table { name, .. }) = load::table_with_id(records, table)? else { return Ok(None) };
    let undoes_it = log(records, &name)?.0.pop().is_some_and(|last| match last.kind {
        EditKind::Dropped => last.table == table && name == *wanted,
        EditKind::Published { from, .. } if last.table == table => from == *wanted,
        EditKind::Published { replaced, .. } => replaced == Some(table) && name == *wanted,
        EditKind::FirstImport | EditKind::Imported { .. } | EditKind::Declared { .. } => false,
    });
    Ok(undoes_it.then_some(name))
}

/// The other name that a restore of this one would write.
pub fn other_name(records: &dyn Records, name: &TableName) -> Result<Option<TableName>> {
    Ok(log(records, name)?.0.pop().and_then(|last| match last.kind {
        EditKind::Published { from, .. } => Some(from),
        EditKind::Dropped
        | EditKind::FirstImport
        | EditKind::Imported { .. }
        | EditKind::Declared { .. } => None,
    }))
}

/// The table that a restore would put in the place of the published one which has this name.
pub fn predecessor(records: &dyn Records, name: &TableName) -> Result<Option<Table>> {
    match log(records, name)?.0.pop() {
        Some(LoggedEdit {
            table, kind: EditKind::Published { replaced: Some(old), .. }, ..
        }) if records.find(&keys::name(name))? == Some(table) => {
            Ok(load::table_with_id(records, old)?.filter(|it| it.retains(it.version)))
        }
        _ => Ok(None),
    }
}

/// `other` is the [`other_name`] that the caller was found to have the right to write.
pub(crate) fn restore(
    txn: &mut Txn,
    name: &TableName,
    other: Option<&TableName>,
    data_bucket: &str,
    seen: u64,
) -> Result<Restored> {
    [name].into_iter().chain(other).try_for_each(|it| stages::refuse_to_change(txn, it, None))?;
    let names: Vec<_> = [name].into_iter().chain(other).map(keys::name_revision).collect();
    if other_name(txn, name)?.as_ref() != other || !revisions::claim(txn, &names, seen)? {
        return Err(Collection::Tables.changed_meanwhile(format_args!("`{name}`")));
    }
    let nothing = || {
        Problem::not_found(format!("`{name}` has no drop, publish, import or declaration to undo"))
            .hint(format!("to undo runs, use `rebundle restore {name} --to RUN`"))
    };
    let (mut log, moot) = log(txn, name)?;
    let last = log.pop().ok_or_else(nothing)?;
    let current = load::find_table(txn, name)?;
    let is_same = current.as_ref().is_some_and(|table| table.id == last.table);
    if current.is_some() && !is_same {
        return Err(Problem::conflict(format!("another table has the name `{name}` now")).hint(
            format!("move it aside with `rebundle publish {name} --as OTHER`, and restore again"),
        ));
    }
    let (undid, unpublished, table) = match (last.kind.clone(), current) {
        (EditKind::Dropped, _) => {
            let table = retained(txn, last.table, name)?;
            txn.delete(keys::dropped(table.id));
            (TableEdit::Drop, None, give_name(txn, table, name))
        }
        (EditKind::Published { from, replaced }, mut published) => {
            let replaced = replaced.map(|id| retained(txn, id, name)).transpose()?;
            if let Some((table, replaced)) = published.as_mut().zip(replaced.as_ref()) {
                frozen::refuse_restore(txn, [replaced, table])?;
                checks::disinherit(table, replaced);
            }
            let moved = published.map(|table| unpublish(txn, table, &from)).transpose()?;
            replaced.iter().for_each(|old| txn.delete(keys::inherited(last.table, old.id)));
            let unpublished = moved.is_some().then_some(from);
            unpublished.iter().for_each(|from| txn.delete(keys::departure(from, last.revision)));
            let table = replaced.map(|table| give_name(txn, table, name)).or(moved);
            (TableEdit::Publish, unpublished, table.ok_or_else(nothing)?)
        }
        (EditKind::FirstImport, Some(mut imported)) => {
            let Some(drop) = log.pop().filter(|edit| edit.kind == EditKind::Dropped) else {
                return Err(Problem::conflict(format!("`{name}` has had no earlier import"))
                    .hint(format!("`rebundle drop {name}` removes it")));
            };
            let table = retained(txn, drop.table, name)?;
            tables::refuse_if_needed(txn, &imported)?;
            imported.retired = Some(Retired { at: txn.now, successor: None });
            txn.put(keys::table(imported.id), &imported);
            txn.delete(keys::edit(name, &drop));
            (TableEdit::Import, None, give_name(txn, table, name))
        }
        (EditKind::Imported { before, columns, block_column }, Some(table)) => {
            let table = give_back(txn, &table, (before, columns, block_column), data_bucket)?;
            (TableEdit::Import, None, table)
        }
        (EditKind::Declared { before, pruned }, Some(mut table)) => {
            if let (Some(version), TableKind::Imported(columns)) = (pruned, &table.kind) {
                let earlier = (version, columns.clone(), table.block_column.clone());
                table = give_back(txn, &table, earlier, data_bucket)?;
            }
            (TableEdit::Declaration, None, declare::undo(txn, table, &before)?)
        }
        (EditKind::FirstImport | EditKind::Imported { .. } | EditKind::Declared { .. }, None) => {
            return Err(nothing());
        }
    };
    [name].into_iter().chain(other).try_for_each(|name| reservations::fence(txn, name))?;
    moot.iter().chain([&last]).for_each(|edit| txn.delete(keys::edit(name, edit)));
    Ok(Restored { undid, unpublished, table: table.summary() })
}

/// Gives an import the files that it had in an earlier version, with these columns.
fn give_back(
    txn: &mut Txn,
    table: &Table,
    (before, columns, block_column): (TableVersion, Vec<SourceColumn>, String),
    data_bucket: &str,
) -> Result<Table> {
    let name = &table.name;
    if !table.retains(before) {
        return Err(expired(name));
    }
    let (coverage, seen) = (coverage::of_import(txn, table.id, before)?, load::revision(txn)?);
    let (files, uploads) = (Tree::of_version(txn, table.id, before)?, BTreeSet::new());
    let import = &PagedImport {
        columns,
        block_column,
        coverage,
        files,
        uploads,
        pending: None,
        request: None,
        retraction: None,
        renewal: Renewal::default(),
        last_sums: None,
    };
    let stamps = &Stamps::load(txn, table.id, before)?;
    censuses::undo(txn, table, stamps)?;
    let table = tables::import(txn, name.clone(), import, stamps, table.id, data_bucket, seen)?;
    inputs::mark_as(txn, &table, before)?;
    Ok(table)
}

/// The files that would take the place of a source's current ones, if its last import were undone.
pub fn earlier_files(records: &dyn Records, name: &TableName) -> Result<Vec<SourceFile>> {
    let (id, version) = match &records.all(keys::edits(name))?[..] {
        [
            ..,
            LoggedEdit {
                table,
                kind:
                    EditKind::Imported { before, .. } | EditKind::Declared { pruned: Some(before), .. },
                ..
            },
        ] => (*table, Some(*before)),
        [.., dropped, LoggedEdit { kind: EditKind::FirstImport, .. }] => (dropped.table, None),
        _ => return Ok(Vec::new()),
    };
    let files = |table: Option<Table>, version: Option<TableVersion>| match table {
        Some(table @ Table { kind: TableKind::Imported(_), .. })
            if table.retains(version.unwrap_or(table.version)) =>
        {
            Result::Ok(
                coverage::import_listing(records, table.id, version.unwrap_or(table.version))?
                    .files,
            )
        }
        Some(_) | None => Ok(Vec::new()),
    };
    let now = files(load::find_table(records, name)?, None)?;
    let now: BTreeSet<_> = now.iter().map(|file| (&file.bucket, &file.key, &file.etag)).collect();
    let mut earlier = files(load::table_with_id(records, id)?, version)?;
    earlier.retain(|file| !now.contains(&(&file.bucket, &file.key, &file.etag)));
    Ok(earlier)
}

/// A table that has lost its name, and none of its files yet.
fn retained(txn: &Txn, id: TableId, name: &TableName) -> Result<Table> {
    load::whole_table(txn, id)?.ok_or_else(|| expired(name))
}

fn expired(name: &TableName) -> Problem {
    Problem::conflict(format!("the earlier `{name}` has expired"))
        .hint("it was kept for `catalog.retention`; import it or run its function again")
}

fn unpublish(txn: &mut Txn, table: Table, from: &TableName) -> Result<Table> {
    if load::find_table(txn, from)?.is_some() {
        let message = format!("`{}` cannot get its name `{from}` back: it is taken", table.name);
        return Err(Problem::conflict(message)
            .hint(format!("drop `{from}` or publish it under another name, and restore again")));
    }
    tables::refuse_if_written(txn, &table)?;
    txn.delete(keys::name(&table.name));
    Ok(give_name(txn, table, from))
}

fn give_name(txn: &mut Txn, table: Table, name: &TableName) -> Table {
    let table = Table { name: name.clone(), retired: None, ..table };
    txn.put(keys::name(name), &table.id);
    txn.put(keys::table(table.id), &table);
    table
}

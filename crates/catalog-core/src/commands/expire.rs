//! Gives up old versions and retired tables.
//!
//! Expiry is a transaction like any other, and no file is deleted until it is durable. So a run
//! that opens meanwhile either pins its version first, or is refused.

use std::collections::BTreeSet;
use std::time::Duration;

use rebundle_model::table::TableVersion;
use rebundle_model::{RunId, TableId};

use crate::commands::{collect, repair, uploads};
use crate::state::imports::ColumnNames;
use crate::state::keys;
use crate::state::records::{Area, Content, Step, StepKind, Table, TableKind};
use crate::state::store::Typed;
use crate::state::succession;
use crate::state::thresholds::lowered;
use crate::state::txn::Txn;
use crate::{Answer, Rare, Result};

/// Keeps one transaction short, since commits wait behind it.
const RECORDS_AT_ONCE: usize = 1000;
const STEPS_AT_ONCE: usize = 8000;
const PAGES_AT_ONCE: usize = 32;

pub fn expire(txn: &mut Txn, id: TableId, retention: Duration) -> Result<Answer> {
    let Some(mut table) = txn.find(&keys::table(id))? else {
        return Ok(Answer::Expired { versions: 0, more: false });
    };
    // A purge that has begun goes on, even if the clock goes back.
    if txn.find(&keys::purged(id))?.is_some() {
        return purge(txn, table);
    }
    let uses = txn.all(keys::uses(id))?;
    let is_over = table.retired.as_ref().is_some_and(|it| it.at + retention <= txn.now);
    if is_over && uses.is_empty() {
        return purge(txn, table);
    }

    // One version of a source can hold a record for each of its files.
    let at_once =
        if matches!(table.kind, TableKind::Imported(_)) { 1 } else { lowered(STEPS_AT_ONCE) };
    let last = TableVersion(table.version.0.min(table.oldest.0 + at_once as u64));
    let mut steps =
        keys::steps(id, table.oldest, last).take_first(txn, at_once, RECORDS_AT_ONCE)?;
    let at_once = steps.len();
    steps.extend(txn.find(&keys::step(id, TableVersion(table.oldest.0 + at_once as u64 + 1)))?);
    steps.truncate(steps.iter().take_while(|step| step.at + retention <= txn.now).count());
    if let Some(pinned) = uses.iter().filter_map(|using| using.pins).min()
        && steps.last().is_some_and(|step| step.version > pinned)
    {
        txn.rare(Rare::ExpiryHeldByPin);
        steps.retain(|step| step.version <= pinned);
    }
    let more = steps.len() > at_once;
    steps.truncate(at_once);
    let Some(oldest) = steps.last().map(|step| step.version) else {
        return Ok(Answer::Expired { versions: 0, more: false });
    };

    let staged = steps.iter().filter_map(replaced).map(|content| &content.staged_by);
    txn.open(staged.map(|job| keys::jobs(&job.run, job.bundle)))?;
    let mut unheld = BTreeSet::new();
    for step in &steps {
        forget(txn, &table, step, &mut unheld)?;
    }
    unheld.into_iter().for_each(|run| collect::schedule(txn, Area::Run(id, run)));
    // A scan waits for the store, so one serves all batches. Nothing reads those before `oldest`.
    if !more {
        txn.delete_first(keys::finished_runs(id, TableVersion(0)..oldest), usize::MAX)?;
    }
    table.oldest = oldest;
    txn.put(keys::table(id), &table);
    collect::schedule(txn, Area::Listings(id));
    Ok(Answer::Expired { versions: steps.len() as u64, more })
}

fn replaced(step: &Step) -> Option<&Content> {
    match &step.kind {
        StepKind::Swap { replaced, .. } => replaced.as_ref()?.content.as_ref(),
        StepKind::Repair { .. } | StepKind::Columns | StepKind::Import => None,
    }
}

/// Makes the version before `step` unreadable, and notes a run whose files are `unheld` by that.
fn forget(txn: &mut Txn, table: &Table, step: &Step, unheld: &mut BTreeSet<RunId>) -> Result<()> {
    txn.set(keys::step(table.id, step.version), None)?;
    if step.kind == StepKind::Import {
        let before = TableVersion(step.version.0 - 1);
        txn.delete(keys::imported_bundles(table.id, before));
        txn.delete(keys::import_marks(table.id, before));
        txn.delete(keys::imported_holes(table.id, before));
        txn.delete(keys::stamps(table.id, before));
        uploads::release_version(txn, table, before)?;
    }
    if let StepKind::Repair { files_of, .. } = &step.kind {
        repair::release_files(txn, table, files_of)?;
    }
    if let Some(Content { staged_by, .. }) = replaced(step) {
        let key = keys::jobs(&staged_by.run, staged_by.bundle);
        let mut jobs = txn.require(&key)?;
        jobs.references = jobs.references.checked_sub(1).expect("a step holds a reference");
        let is_unheld = jobs.references == 0;
        let replacement = jobs.replacement.as_ref().map(|it| it.job.clone());
        txn.set(key, jobs)?;
        if is_unheld {
            unheld.insert(staged_by.run.clone());
            replacement.iter().try_for_each(|job| repair::release_files(txn, table, job))?;
        }
    }
    Ok(())
}

/// Condemns the table's files at once, and deletes its records a batch at a time.
fn purge(txn: &mut Txn, mut table: Table) -> Result<Answer> {
    let now = txn.now;
    txn.put(keys::purged(table.id), &now);
    succession::keep(txn, &table)?;
    ColumnNames::keep(txn, &table);
    collect::schedule(txn, Area::Table(table.id));
    let end = TableVersion(table.version.0 + 1);
    let versions = end.0 - table.oldest.0;
    table.oldest = end;
    let cursor = txn.find(&keys::purge_cursor(table.id))?;
    // Pages go first, with their uploads, so with a cursor there are none to scan for.
    let pages = if cursor.is_none() {
        txn.first(keys::page_uses(table.id), PAGES_AT_ONCE)?
    } else {
        Vec::new()
    };
    let more = !pages.is_empty() || delete_contents(txn, table.id, cursor)?;
    let held = pages.into_iter().flat_map(|page| page.delete(txn, table.id)).collect();
    uploads::release_all(txn, &table.name, held)?;
    if more {
        txn.put(keys::table(table.id), &table);
    } else {
        txn.delete(keys::table(table.id));
    }
    Ok(Answer::Expired { versions, more })
}

/// Deletes the next batch, and says whether there may be more.
fn delete_contents(txn: &mut Txn, table: TableId, from: Option<String>) -> Result<bool> {
    let cursor = keys::purge_cursor(table);
    let rest = keys::contents(table).starting_at(from);
    let last = txn.delete_first(rest, lowered(RECORDS_AT_ONCE))?;
    match &last {
        Some(last) => txn.put(cursor, last),
        None => txn.delete(cursor),
    }
    Ok(last.is_some())
}

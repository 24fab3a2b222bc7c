//! A refresh takes from a table the bundles that it is no longer to have: those that were made only from
//! retracted blocks, and those that no run claims since an undo. That needs no worker, and so no run.
//! A run that is done does the same beyond the end of its sources.

use std::collections::BTreeMap;

use rebundle_model::catalog_link::Orphaned;
use rebundle_model::refresh::Removal;
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleSet, Problem};

use crate::commands::remake;
use crate::guards::revisions;
use crate::lineage::history::History;
use crate::lineage::{arms, coverage};
use crate::state::records::{Held, Run, StepKind, Table, TableKind};
use crate::state::remakes::Remade;
use crate::state::store::Typed;
use crate::state::summaries::Extent;
use crate::state::txn::Txn;
use crate::state::writers::Recipe;
use crate::state::{keys, load, summaries};
use crate::{Records, Result};

/// Outdated unless the table and its sources are just as the plan found them, however late it comes.
pub fn remove(txn: &mut Txn, Removal { name, tables, turn, bundles }: &Removal) -> Result<()> {
    let present = txn.find_many(tables.iter().map(|(id, _)| keys::table(*id)))?;
    let present = present.iter().flatten().filter(|it| it.retired.is_none());
    let table = load::find_table(txn, name)?.filter(|table| {
        present.map(|it| (it.id, it.version)).eq(tables.iter().copied())
            && tables[0].0 == table.id
            && matches!(&table.kind, TableKind::Target(it) if it.turn == *turn)
    });
    let mut table = table.ok_or_else(|| Problem::outdated(name))?;
    let history = History::load(txn, table.id)?;
    for replaced in take(txn, &mut table, bundles)? {
        remake::note_removal(txn, &history, &replaced)?;
    }
    revisions::raise_name(txn, name, true)?;
    txn.make_due(&mut table);
    txn.put(keys::table(table.id), &table);
    Ok(())
}

/// For a run that has settled every bundle. It takes those that it asked for, and in which older runs
/// have left nothing but retracted blocks.
pub(crate) fn remove_left_behind(txn: &mut Txn, run: &Run, table: &mut Table) -> Result<()> {
    let due = asked_of(txn, run)?;
    if due.is_empty() {
        return Ok(());
    }
    // A restore or a refresh may have given them sound rows since the run's open.
    let due = due.intersection(&arms::gone_after(txn, table, &run.bundles)?);
    let held = summaries::held(txn, table.id, &due)?;
    let newer = held.iter().filter(|it| it.by.seq >= run.opened.seq);
    let due = due.difference(&BundleSet::covering(newer.map(|it| it.blocks)));
    // The absence is this run's, so it ends with an undo of that.
    let age = History::load(txn, table.id)?.age(run.opened.seq);
    let remade = Remade { by: run.opened.seq, recipe: vec![age], beside: Vec::new() };
    due.iter().try_for_each(|it| remake::note(txn, (table.id, it), None, &remade))?;
    take(txn, table, &due.intersection(&coverage::of(txn, table)?.blocks.bundles())).map(drop)
}

/// The bundles that a run is to remove once it is done.
fn asked_of(records: &dyn Records, run: &Run) -> Result<BundleSet> {
    let writer = records.find(&keys::writer(run.opened.table, run.opened.seq))?;
    Ok(writer.as_ref().and_then(|it| it.recipe()).map(asked_by).unwrap_or_default())
}

pub(crate) fn asked_by(recipe: &Recipe) -> BundleSet {
    let asked = recipe.asked.as_ref().filter(|_| !recipe.is_update);
    asked.map(|it| recipe.gone.intersection(&it.blocks)).unwrap_or_default()
}

/// What the `table` would lose with these `bundles`, if any of them has rows.
pub(crate) fn count(
    records: &dyn Records,
    table: &Table,
    bundles: &BundleSet,
) -> Result<Option<Orphaned>> {
    if bundles.is_empty() {
        return Ok(None);
    }
    let held = bundles.intersection(&coverage::of(records, table)?.blocks.bundles());
    let each = summaries::split_after(records, table.id, &held, TableVersion(0))?;
    let filled = BundleSet::covering(each.iter().filter(|it| it.rows > 0).map(|it| it.blocks));
    let rows = each.iter().map(|it| it.rows).sum();
    Ok((rows > 0).then(|| Orphaned { bundles: filled.len(), rows }))
}

/// Those of them that its table lacks, and that its undo may have to put back.
pub(crate) fn removed_by(records: &dyn Records, run: &Run, table: &Table) -> Result<BundleSet> {
    let asked = asked_of(records, run)?;
    if asked.is_empty() {
        return Ok(asked);
    }
    Ok(asked.difference(&coverage::of(records, table)?.blocks.bundles()))
}

/// Returns what they held.
fn take(txn: &mut Txn, table: &mut Table, bundles: &BundleSet) -> Result<Vec<Held>> {
    let mut swapped = BTreeMap::new();
    let held = txn.find_many(bundles.iter().map(|it| keys::partition(table.id, it)))?;
    let held = Vec::from_iter(held.into_iter().flatten());
    for replaced in held.iter().cloned() {
        let bundle = replaced.job.bundle;
        table.totals.swap(replaced.content.as_ref(), None);
        txn.advance(table, StepKind::Swap { bundle, replaced: Some(replaced.clone()) })?;
        let absent = Held { version: table.version, content: None, ..replaced };
        swapped.insert(bundle, Extent::of(&absent));
        txn.set(keys::partition(table.id, bundle), absent)?;
    }
    summaries::update(txn, table.id, &swapped)?;
    Ok(held)
}

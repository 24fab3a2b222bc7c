//! A refresh takes from a table the bundles that it is no longer to have: those that were made only from
//! retracted blocks, and those that no run claims since an undo. That needs no worker, and so no run.
//! A run that is done does the same beyond the end of its sources.

use std::collections::BTreeMap;

use rebundle_model::refresh::Removal;
use rebundle_model::{BundleSet, Problem};

use crate::Result;
use crate::commands::remake;
use crate::guards::revisions;
use crate::lineage::history::History;
use crate::lineage::{arms, coverage};
use crate::state::records::{Held, Run, StepKind, Table, TableKind};
use crate::state::store::Typed;
use crate::state::summaries::Extent;
use crate::state::txn::Txn;
use crate::state::{keys, load, summaries};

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
    take(txn, &mut table, bundles)?;
    revisions::raise(txn, keys::name_revision(name))?;
    txn.make_due(&mut table);
    txn.put(keys::table(table.id), &table);
    Ok(())
}

/// For a run that has settled every bundle. It takes those that it asked for, and in which older runs
/// have left nothing but retracted blocks.
pub(crate) fn remove_left_behind(txn: &mut Txn, run: &Run, table: &mut Table) -> Result<()> {
    let writer = txn.find(&keys::writer(table.id, run.opened.seq))?;
    let recipe = writer.as_ref().and_then(|it| it.recipe()).filter(|it| !it.is_update);
    let due = recipe.and_then(|it| Some(it.gone.intersection(&it.asked.as_ref()?.blocks)));
    let Some(due) = due.filter(|it| !it.is_empty()) else { return Ok(()) };
    // A restore or a refresh may have given them sound rows since the run's open.
    let due = due.intersection(&arms::gone_after(txn, table, &run.bundles)?);
    let due = due.intersection(&coverage::of(txn, table)?.blocks.bundles());
    let held = summaries::held(txn, table.id, &due)?;
    let older = held.iter().filter(|it| it.by.seq < run.opened.seq);
    take(txn, table, &BundleSet::covering(older.map(|it| it.blocks)))
}

fn take(txn: &mut Txn, table: &mut Table, bundles: &BundleSet) -> Result<()> {
    let mut swapped = BTreeMap::new();
    let held = txn.find_many(bundles.iter().map(|it| keys::partition(table.id, it)))?;
    let history = History::load(txn, table.id)?;
    for replaced in held.into_iter().flatten() {
        remake::note_removal(txn, &history, &replaced)?;
        let bundle = replaced.job.bundle;
        table.totals.swap(replaced.content.as_ref(), None);
        txn.advance(table, StepKind::Swap { bundle, replaced: Some(replaced.clone()) });
        let absent = Held { version: table.version, content: None, ..replaced };
        txn.put(keys::partition(table.id, bundle), &absent);
        swapped.insert(bundle, Extent::of(&absent));
    }
    summaries::update(txn, table.id, &swapped)
}

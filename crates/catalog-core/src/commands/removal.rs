//! A refresh takes from a table the bundles that it is no longer to have: those that were made only from
//! retracted blocks, and those that no run claims since an undo. That needs no worker, and so no run.

use std::collections::BTreeMap;

use rebundle_model::Problem;
use rebundle_model::refresh::Removal;

use crate::Result;
use crate::commands::remake;
use crate::guards::revisions;
use crate::lineage::history::History;
use crate::state::records::{Held, StepKind, TableKind};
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
    let (mut table, mut swapped) = (table.ok_or_else(|| Problem::outdated(name))?, BTreeMap::new());
    let held = txn.find_many(bundles.iter().map(|it| keys::partition(table.id, it)))?;
    let history = History::load(txn, table.id)?;
    for replaced in held.into_iter().flatten() {
        remake::note_removal(txn, &history, &replaced)?;
        let bundle = replaced.job.bundle;
        table.totals.swap(replaced.content.as_ref(), None);
        txn.advance(&mut table, StepKind::Swap { bundle, replaced: Some(replaced.clone()) });
        let absent = Held { version: table.version, content: None, ..replaced };
        txn.put(keys::partition(table.id, bundle), &absent);
        swapped.insert(bundle, Extent::of(&absent));
    }
    summaries::update(txn, table.id, &swapped)?;
    revisions::raise(txn, keys::name_revision(name))?;
    txn.make_due(&mut table);
    txn.put(keys::table(table.id), &table);
    Ok(())
}

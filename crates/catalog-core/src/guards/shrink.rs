//! Keeps a run from losing nine tenths of the rows that it replaces.
//!
//! The run is judged as a whole, on the table's real counts, before it commits anything. An older
//! run can still add rows after that, so every swap is judged again.

use rebundle_model::catalog_link::RowCount;
use rebundle_model::{BundleId, BundleSet, RunId};

use crate::Result;
use crate::lineage::retracted;
use crate::state::records::{Content, Guard, Held};
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::{keys, load, summaries};

/// Bundles that newer runs hold count on neither side, since this run's rows never land there. Nor do
/// those that have changed since an update read them.
pub fn release(txn: &mut Txn, id: &RunId, made: &[(BundleId, u64)]) -> Result<RowCount> {
    let (run, mut progress) = load::run_and_progress(txn, id)?;
    let Some(table) = txn.find(&keys::table(run.opened.table))? else {
        return Ok(RowCount::default());
    };
    let read = txn.find(&keys::table_use(table.id, id))?.and_then(|it| it.pins);
    let read = read.unwrap_or(table.version);
    let held = summaries::split_after(txn, table.id, &run.bundles, read)?;
    let (replaced, spared): (Vec<_>, Vec<_>) =
        held.iter().partition(|it| it.by.seq < run.opened.seq && it.version <= read);
    let spared = BundleSet::covering(spared.iter().map(|it| it.blocks));
    let mut count = RowCount {
        before: replaced.iter().map(|it| it.rows).sum(),
        after: made.iter().filter(|(bundle, _)| !spared.contains(*bundle)).map(|it| it.1).sum(),
    };
    if count.shrinks() {
        let replaced = replaced.iter().map(|it| it.blocks).collect();
        let retracted = retracted::among(txn, table.id, &replaced)?.bundles();
        count.before -=
            summaries::held(txn, table.id, &retracted)?.iter().map(|it| it.rows).sum::<u64>();
    }
    // Its table's other stale bundles may be about to shrink too, so their rows count as lost.
    if let Some(whole) = run.remakes.map(|it| it.premise.rows) {
        let whole = RowCount { after: whole.after + count.after, ..whole };
        return Ok(if count.shrinks() { whole } else { count });
    }
    // A late copy of an earlier call takes nothing back.
    if !count.shrinks() && progress.first_swap.is_none() && !progress.closed {
        let guard = progress.guard.get_or_insert_default();
        guard.promised = guard.promised.max(count.after);
        txn.put(keys::progress(id), &progress);
    }
    Ok(count)
}

impl Guard {
    /// The guard once `content` has taken the place of what is held.
    pub(crate) fn after_swap(mut self, held: Option<&Held>, content: Option<&Content>) -> Self {
        self.swapped.before += held.and_then(|held| held.content.as_ref()).map_or(0, Content::rows);
        self.swapped.after += content.map_or(0, Content::rows);
        self
    }

    /// Why the swaps that led to this may not be made.
    pub(crate) fn objection(self) -> Option<String> {
        let count = RowCount { after: self.promised.max(self.swapped.after), ..self.swapped };
        count.shrinks().then(|| {
            "an older run has filled these blocks meanwhile, and this run would lose nine tenths \
             of its rows; run the function again, with `--allow-shrink` if that is meant"
                .into()
        })
    }
}

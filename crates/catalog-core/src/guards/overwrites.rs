//! What a run would overwrite in its target.

use rebundle_model::{BundleSet, RunId, RunSeq};

use crate::Result;
use crate::state::records::Table;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::{keys, load, summaries};

/// The most partitions that are in memory at once.
pub const BUNDLES_PER_SCAN: u64 = 8192;

/// The rows that these bundles hold, but for those that a run newer than `seq` has taken.
pub fn rows(txn: &Txn, table: &Table, bundles: &BundleSet, seq: RunSeq) -> Result<u64> {
    let held = summaries::held(txn, table.id, bundles)?;
    Ok(held.iter().filter(|it| it.by.seq < seq).map(|it| it.rows).sum())
}

/// A run that has written one of these bundles, or may yet. A rollback of the run `undone` spares what
/// is held, so its rivals are only the later runs that may yet.
pub fn rival(
    txn: &Txn,
    table: &Table,
    bundles: &BundleSet,
    undone: Option<RunSeq>,
) -> Result<Option<RunId>> {
    let uses = txn.all(keys::uses(table.id))?;
    let unclosed = load::runs(txn, uses.iter().map(|using| &using.run))?;
    let writer = unclosed.into_iter().find(|(_, (run, progress))| {
        run.opened.table == table.id
            && run.repairs.is_none()
            && Some(run.opened.seq) > undone
            && progress.settled < run.bundles.len()
            && run.bundles.intersects(bundles)
    });
    if writer.is_some() || undone.is_some() {
        return Ok(writer.map(|(id, _)| id));
    }
    Ok(summaries::held(txn, table.id, bundles)?.into_iter().next().map(|it| it.by.holder))
}

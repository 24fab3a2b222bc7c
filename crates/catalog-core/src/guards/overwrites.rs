//! What a run would overwrite in its target.

use itertools::Itertools;
use rebundle_model::{BundleId, BundleSet, RunId, RunSeq};

use crate::Result;
use crate::commands::runs;
use crate::state::keys;
use crate::state::records::{Content, Held, Table};
use crate::state::store::Typed;
use crate::state::txn::Txn;

/// The most partitions that are in memory at once.
pub const BUNDLES_PER_SCAN: u64 = 8192;

/// The rows that these bundles hold, but for those that a run newer than `seq` has taken.
pub fn rows(txn: &Txn, table: &Table, bundles: &BundleSet, seq: RunSeq) -> Result<u64> {
    let older = partitions(txn, table, bundles).filter_ok(|held| held.seq < seq);
    older.map_ok(|held| held.content.as_ref().map_or(0, Content::rows)).sum()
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
    let unclosed = runs::load_many(txn, uses.iter().map(|using| &using.run))?;
    let writer = unclosed.into_iter().find(|(_, (run, progress))| {
        run.opened.table == table.id
            && Some(run.opened.seq) > undone
            && progress.settled < run.bundles.len()
            && run.bundles.intersects(bundles)
    });
    if writer.is_some() || undone.is_some() {
        return Ok(writer.map(|(id, _)| id));
    }
    holders(txn, table, bundles).map_ok(|held| held.job.run).next().transpose()
}

/// Those of these bundles that are not absent.
pub fn partitions(
    txn: &Txn,
    table: &Table,
    bundles: &BundleSet,
) -> impl Iterator<Item = Result<Held>> {
    holders(txn, table, bundles).filter_ok(|held| held.content.is_some())
}

/// Those of these bundles that any run has written, also if a rollback has made them absent.
pub fn holders(
    txn: &Txn,
    table: &Table,
    bundles: &BundleSet,
) -> impl Iterator<Item = Result<Held>> {
    let may_hold = table.version.0 > 0;
    let spans = bundles.iter().filter(move |_| may_hold).map(|bundle| (bundle, bundle));
    let scans = spans.coalesce(|(first, last), (next, _)| {
        let fits = next.0 - first.0 < BUNDLES_PER_SCAN;
        if fits { Ok((first, next)) } else { Err(((first, last), (next, next))) }
    });
    scans
        .map(|(first, last)| txn.all(keys::partitions(table.id, first..BundleId(last.0 + 1))))
        .flatten_ok()
        .filter_ok(|held| bundles.contains(held.job.bundle))
}

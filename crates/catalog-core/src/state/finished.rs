//! The finished runs of a table, each of which gets a snapshot and a tag.
//!
//! Iceberg's metadata names them all in one file, which is written whole after each. A follower finishes
//! thousands a day, so of the runs of refreshes only the latest and the last of each hour are kept.

use rebundle_model::table::TableVersion;

use crate::state::keys;
use crate::state::records::{FinishedRun, Table};
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::{Records, Result};

const LATEST_REFRESHES: usize = 16;
const HOUR_MS: u64 = 3_600_000;

pub fn add(txn: &mut Txn, table: &Table, run: FinishedRun, is_of_a_refresh: bool) -> Result<()> {
    if !is_of_a_refresh {
        keep(txn, table, &run);
        return Ok(());
    }
    let mut latest = txn.find(&keys::latest_refreshes(table.id))?.unwrap_or_default();
    latest.retain(|it| table.retains(it.version));
    latest.push(run);
    if latest.len() > LATEST_REFRESHES {
        let oldest = latest.remove(0);
        if oldest.at.0 / HOUR_MS != latest[0].at.0 / HOUR_MS {
            keep(txn, table, &oldest);
        }
    }
    txn.put(keys::latest_refreshes(table.id), &latest);
    Ok(())
}

fn keep(txn: &mut Txn, table: &Table, run: &FinishedRun) {
    txn.put(keys::finished_run(table.id, run.version, &run.run), run);
}

/// Those whose versions are retained, oldest first.
pub fn of(records: &dyn Records, table: &Table) -> Result<Vec<FinishedRun>> {
    let mut all =
        records.all(keys::finished_runs(table.id, table.oldest..TableVersion(u64::MAX)))?;
    let latest = records.find(&keys::latest_refreshes(table.id))?.unwrap_or_default();
    all.extend(latest.into_iter().filter(|it| table.retains(it.version)));
    all.sort_by_key(|it| (it.version, it.at));
    Ok(all)
}

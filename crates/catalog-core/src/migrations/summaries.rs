//! Before format 6, only each bundle's own record said who held it.

use rebundle_model::BundleId;

use super::{Next, Visit};
use crate::Result;
use crate::state::keys;
use crate::state::records::Table;
use crate::state::store::Typed;
use crate::state::summaries::{self, Extent};
use crate::state::txn::Txn;

const BUNDLES_PER_STEP: usize = 4096;

pub(super) fn summarise(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let table: Table = visit.record(txn)?;
    // Its purge may have passed the place of the summaries.
    if !table.retains(table.version) {
        return Ok(Next::Record);
    }
    let rest = keys::partitions(table.id, BundleId(visit.part)..BundleId(u64::MAX));
    let held = txn.first(rest, BUNDLES_PER_STEP)?;
    let Some(last) = held.last() else { return Ok(Next::Record) };
    let extents = held.iter().map(|it| (it.job.bundle, Extent::of(it))).collect();
    summaries::update(txn, table.id, &extents)?;
    Ok(Next::Part(last.job.bundle.0 + 1))
}

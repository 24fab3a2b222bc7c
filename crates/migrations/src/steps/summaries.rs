//! Before format 6, only each bundle's own record said who held it.

use rebundle_model::BundleId;

use super::{Next, Visit};
use crate::Result;
use crate::records::keys;
use crate::records::summaries::{self, Held};
use crate::records::tables::Table;
use crate::txn::Txn;

const BUNDLES_PER_STEP: usize = 4096;

pub fn summarise(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let table: Table = visit.record(txn)?;
    // Its purge may have passed the place of the summaries.
    if !table.is_whole() {
        return Ok(Next::Record);
    }
    let [next, end] = [visit.part, u64::MAX].map(|it| keys::partition(table.id, BundleId(it)));
    let held = txn.first::<Held>(next..end, BUNDLES_PER_STEP)?;
    let Some(last) = held.last() else { return Ok(Next::Record) };
    summaries::add(txn, table.id, &held)?;
    Ok(Next::Part(last.job.bundle.0 + 1))
}

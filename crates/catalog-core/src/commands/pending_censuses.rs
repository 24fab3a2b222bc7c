//! Collects the censuses and hashes of an import that was refused or cut off after it had stored them.
//!
//! They are pending until a version names them. Either that or their abandonment comes first, and the
//! other then does nothing, so no clock decides whether a version has its records.

use rebundle_model::{Problem, TableId, UnixMillis};

use crate::commands::requests::Answer;
use crate::commands::uploads::OFFER_LIFE;
use crate::state::censuses::{CensusId, PendingCensus};
use crate::state::keys;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::{Records, Result};

/// Deleting them reads about 1 MB.
const BUNDLES_PER_CHANGE: usize = 100;

pub(crate) fn begin(txn: &mut Txn, import: TableId, id: CensusId) {
    let pending = PendingCensus { import, id, at: txn.now, is_abandoned: false };
    txn.put(keys::pending_census(id), &pending);
}

/// For the version that names them.
pub(crate) fn keep(txn: &mut Txn, id: CensusId) -> Result<()> {
    if txn.find(&keys::pending_census(id))?.is_none_or(|it| it.is_abandoned) {
        return Err(Problem::conflict("the import took too long, and its counts were deleted")
            .hint("import the files again; nothing was imported"));
    }
    txn.delete(keys::pending_census(id));
    Ok(())
}

pub fn lapsed_censuses(records: &dyn Records, now: UnixMillis) -> Result<Vec<CensusId>> {
    let pending = records.all(keys::pending_censuses())?.into_iter();
    Ok(pending.filter(|it| it.at + OFFER_LIFE <= now).map(|it| it.id).collect())
}

pub(crate) fn abandon(txn: &mut Txn, id: CensusId) -> Result<Answer> {
    let mut more = false;
    if let Some(pending @ PendingCensus { import, .. }) = txn.find(&keys::pending_census(id))? {
        more |= txn.delete_first(keys::censuses(import, id), BUNDLES_PER_CHANGE)?.is_some();
        more |= txn.delete_first(keys::census_lines(import, id), BUNDLES_PER_CHANGE)?.is_some();
        more |= txn.delete_first(keys::all_block_hashes(import, id), BUNDLES_PER_CHANGE)?.is_some();
        txn.delete(keys::chain_index(import, id));
        match more {
            true => {
                txn.put(keys::pending_census(id), &PendingCensus { is_abandoned: true, ..pending })
            }
            false => txn.delete(keys::pending_census(id)),
        }
    }
    Ok(Answer::Expired { versions: 0, more })
}

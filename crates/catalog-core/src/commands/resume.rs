//! A run may have been stopped for long, and its imports may since have shown that they were not complete.

use std::collections::BTreeMap;

use rebundle_model::catalog_link::RequestId;
use rebundle_model::{BlockSet, BundleSet, RunId, TableId};

use super::reservations;
use crate::lineage::survey;
use crate::state::ancestry::unite;
use crate::state::censuses::Stamps;
use crate::state::provenance::{Provenance, State};
use crate::state::retractions::Retractions;
use crate::state::summaries::every_bundle;
use crate::state::txn::Txn;
use crate::state::{keys, load};
use crate::{Records, Result};

/// For a `run` that is about to be resumed by that `request`.
pub(crate) fn prepare(txn: &mut Txn, run: &RunId, request: RequestId) -> Result<()> {
    let (mut behind, mut refuted) = (Provenance::of_run(txn, run)?, BTreeMap::<TableId, _>::new());
    for read in behind.read.states() {
        unite(&mut refuted, read.0, &gained(txn, read)?);
    }
    for read in behind.spanned.states() {
        if !gained(txn, read)?.is_empty() {
            refuted.insert(read.0, every_bundle());
        }
    }
    reservations::fence_undos(txn, run, request)?;
    if behind.survey.refuted != refuted {
        behind.survey.refuted = refuted;
        txn.put(keys::provenance(run), &behind);
    }
    Ok(())
}

/// The bundles in which an import has gained rows among the blocks that were read, and not by a reorg.
fn gained(records: &dyn Records, (import, read): State) -> Result<BundleSet> {
    let Some(now) = load::whole_table(records, import)? else { return Ok(BundleSet::default()) };
    let present = Stamps::load(records, import, now.version)?;
    let changed = read.bundles().intersection(&present.bundles());
    let changed = changed.difference(&read.shared_with(&present));
    let changed = changed.difference(&Retractions::load(records, import)?.bundles());
    let [amid, _] =
        survey::gains(records, import, [read.within(&changed), present], &BlockSet::default())?;
    Ok(amid)
}

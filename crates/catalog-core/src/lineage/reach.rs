//! How far a run got.

use rebundle_model::{BundleSet, RunId};

use crate::state::keys;
use crate::state::long_reads::long_read;
use crate::state::records::{Progress, Run};
use crate::{Records, Result};

/// The bundles in which undoing a run may matter. Where it was superseded, it may be what keeps
/// another rollback from going further back.
pub(crate) fn of(
    records: &dyn Records,
    id: &RunId,
    run: &Run,
    progress: &Progress,
) -> Result<BundleSet> {
    if run.rolls_back.is_some() || progress.settled == run.bundles.len() {
        return Ok(run.bundles.clone());
    }
    let (subject, id) = (("reach", id, progress.settled), id.clone());
    long_read(records, run.bundles.len(), subject, move |records| {
        let mut settled = Vec::new();
        keys::jobs_of(&id)
            .for_each(records, |it| settled.extend(it.is_settled().then_some(it.bundle)))?;
        Ok(settled.into_iter().collect())
    })
}

//! How far a run got.

use rebundle_model::{BundleSet, RunId};

use crate::state::keys;
use crate::state::long_reads::long_read;
use crate::state::records::{Progress, Run};
use crate::state::store::Typed;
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
        let jobs = records.all(keys::jobs_of(&id))?;
        Ok(jobs.iter().filter(|jobs| jobs.is_settled()).map(|jobs| jobs.bundle).collect())
    })
}

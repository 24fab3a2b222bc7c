//! Mixes light bundles in early, so that the catalog commits while slots compute.
//!
//! Costliest first leaves for the end the bundles that come faster than a limited catalog takes them.

use crate::Scheduler;
use crate::run::Run;

/// A bundle is light if all slots together would seal more jobs than this from its like. The limit is
/// not known before it is reached, so this is half of the standard catalog's.
const JOBS_PER_MS: f64 = 1.5;
/// Fewer jobs than this are committed in a second or two, in whatever order.
const FEW_JOBS: u64 = 4000;
/// With this many sealed jobs, the catalog has its next requests waiting.
const ENOUGH_BACKLOG: u64 = 4000;
/// One lease in this many is of the costliest bundle anyway, so that hot ones still start early.
const LEASES_PER_COSTLIEST: u64 = 8;

impl Scheduler {
    pub(super) fn wants_light_bundle(&self, lead: &Run) -> bool {
        // The shrink guard is lifted by rows, of which light bundles have few.
        !lead.holds_back()
            && !self.scans.needed_by(lead).is_multiple_of(LEASES_PER_COSTLIEST)
            && self.catalog.queue.backlog() < ENOUGH_BACKLOG
            && self.rate_of_lightest(lead).is_some_and(|it| it > JOBS_PER_MS)
    }

    /// None if too few are left for it to matter, or their cost is not known yet.
    fn rate_of_lightest(&self, lead: &Run) -> Option<f64> {
        let (bundle, readers) = self.scans.next_for(lead.seat?, true)?;
        let (mut jobs, mut left, mut ms) = (0, 0, 0.0);
        for run in readers.map(|id| &self.runs[id]) {
            (jobs, left) = (jobs + 1, left + self.scans.needed_by(run));
            ms += run.record.ms_per_weight()? * run.inputs.as_ref()?.weight(bundle) as f64;
        }
        (left > FEW_JOBS).then(|| (self.fleet.slots * jobs) as f64 / ms)
    }
}

//! Decides which Python `transform`s share a task.
//!
//! Such a task is never split, and lasts as long as all of its functions together. So it is kept short
//! beside the work that is left, and has no function that would only hold up the others.

use rebundle_model::BundleId;
use rebundle_model::plan::Splitting;

use super::arrivals::HOT_FACTOR;
use super::crews::inputs;
use crate::Scheduler;
use crate::run::Run;

/// The most in one task. Each is a process in its slot, and one more would save little.
const MOST_TRANSFORMS: usize = 16;
/// A task takes at most this part of the work that is left for each slot.
const PART_OF_REST: f64 = 0.5;
/// About twenty times what a byte takes to read. A function that costs more gains nothing by sharing.
const COSTLY_MS_PER_WEIGHT: f64 = 8e-5;
/// The rows of a heavier bundle leave a slot of the default size no room for parked processes.
const CROWDING_WEIGHT: u64 = 6_000_000;

impl Run {
    /// Whether it is a Python `transform` without a `SOURCE`.
    pub(super) fn is_transform(&self) -> bool {
        self.function().is_some_and(|function| function.is_transform())
    }

    fn is_costly_transform(&self) -> bool {
        self.is_transform()
            && self.record.ms_per_weight().is_some_and(|ms| ms > COSTLY_MS_PER_WEIGHT)
    }

    /// Whether its process serves many bundles, as long as a slot has room for it.
    fn is_stateless_transform(&self) -> bool {
        self.function().is_some_and(|it| it.is_transform() && it.splitting != Splitting::Never)
    }
}

impl Scheduler {
    /// Those of the `riders` that may join `lead`, which is among them.
    pub(super) fn fit_transforms<'a>(
        &self,
        lead: &'a Run,
        mut riders: Vec<&'a Run>,
        bundle: BundleId,
    ) -> Vec<&'a Run> {
        // A cost includes the waits for the store, which would keep apart just those that should share.
        let is_costly = |run: &Run| run.is_costly_transform() && !self.reads_a_slow_store(run);
        if is_costly(lead) {
            return vec![lead];
        }
        riders.retain(|run| !is_costly(run));
        let Some(any) = riders.iter().find(|run| run.is_transform()) else { return riders };
        if self.spares_parked_processes(any, bundle) {
            riders
                .retain(|run| run.seat == lead.seat || !run.is_transform() && !lead.is_transform());
            return riders;
        }
        let weight = inputs(any).weight(bundle) as f64;
        if weight > HOT_FACTOR * any.record.ordinary_weight.max(inputs(any).mean_weight() as f64) {
            // SQL must stay free to split it.
            riders.retain(|run| run.is_transform() == lead.is_transform());
        }
        let transforms = riders.iter().filter(|run| run.is_transform());
        // The costliest go first, so no bundle that waits weighs more than this one.
        let waiting = |run: &Run| weight * self.scans.needed_by(run) as f64;
        let rest: f64 = transforms.map(|it| waiting(it).min(it.record.weight_left as f64)).sum();
        let fitting = rest * PART_OF_REST / (weight * self.fleet.slots.max(1) as f64);
        let mut places =
            (fitting as usize).clamp(1, MOST_TRANSFORMS) - usize::from(lead.is_transform());
        riders.retain(|run| {
            !run.is_transform()
                || run.seat == lead.seat
                || (places > 0).then(|| places -= 1).is_some()
        });
        riders
    }

    /// Whether the `transform`s of this one's scan each read the bundle alone.
    ///
    /// Held for them all, its rows would evict the stateless ones' processes, and to start one costs twice as
    /// much CPU as to read. Where most runs are of another kind, more reads are saved than processes lost.
    fn spares_parked_processes(&self, transform: &Run, bundle: BundleId) -> bool {
        let group = |run: &Run| run.seat.map(|seat| seat.group);
        let sharers = self.active.iter().map(|id| &self.runs[id]).filter(|run| {
            group(run) == group(transform)
                && self.scans.needed_by(run) > 0
                && !run.is_costly_transform()
        });
        let votes = sharers.map(|run| if run.is_stateless_transform() { 1 } else { -1 });
        inputs(transform).weight(bundle) > CROWDING_WEIGHT
            && !self.reads_a_slow_store(transform)
            && votes.sum::<i32>() > 0
    }
}

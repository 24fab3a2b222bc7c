//! Keeps a run's work from the workers that fail it. One that fails is the first to be free again,
//! and would otherwise get every retry.

use std::collections::BTreeMap;
use std::time::Duration;

use rebundle_model::worker_link::Failure;
use rebundle_model::{BundleId, JobId, Tick, WorkerId};

use crate::Scheduler;
use crate::run::Run;

const FIRST_REST: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(30);
/// How long a retry waits for another worker than the one that it failed on.
const AVOIDED_FOR: Duration = Duration::from_secs(5);

/// What one run has seen of the workers.
#[derive(Default)]
pub(crate) struct Fitness {
    /// Those whose last attempt failed by their own fault: how many did in a row, and until when
    /// they rest from this run.
    unfit: BTreeMap<WorkerId, (u32, Tick)>,
    /// Where each bundle's function last failed, and until when that worker is avoided.
    avoided: BTreeMap<BundleId, (WorkerId, Tick)>,
}

impl Fitness {
    pub(super) fn is_resting(&self, worker: WorkerId, now: Tick) -> bool {
        self.unfit.get(&worker).is_some_and(|(_, until)| now < *until)
    }

    pub(super) fn is_choosy(&self, now: Tick) -> bool {
        self.unfit.values().any(|(_, until)| now < *until)
            || self.avoided.values().any(|(_, until)| now < *until)
    }

    pub(super) fn note_result(&mut self, worker: WorkerId) {
        self.unfit.remove(&worker);
    }
}

impl Scheduler {
    pub(super) fn on_unfit(&mut self, worker: WorkerId, job: &JobId, failure: Failure) {
        let now = self.now.tick;
        let run = self.runs.get_mut(&job.run).expect("it held a lease");
        let (times, until) = run.record.fitness.unfit.entry(worker).or_insert((0, now));
        if now < *until {
            return;
        }
        *until = now + (FIRST_REST * 2u32.pow((*times).min(8))).min(LONGEST_REST);
        *times += 1;
        let (is_first, until) = (*times == 1, *until);
        self.wake_at(until);
        if is_first {
            let (host, cause) = (&self.fleet.workers[&worker].host, failure.cause);
            let detail = failure.detail.map(|detail| format!("{detail}\n")).unwrap_or_default();
            let text = format!("[a worker on {host} cannot run this for now: {cause}]\n{detail}");
            self.on_output(job.clone(), text);
        }
    }

    pub(super) fn avoid(&mut self, worker: WorkerId, job: &JobId) {
        let (now, until) = (self.now.tick, self.now.tick + AVOIDED_FOR);
        let run = self.runs.get_mut(&job.run).expect("it held a lease");
        run.record.fitness.avoided.retain(|_, (_, until)| now < *until);
        run.record.fitness.avoided.insert(job.bundle, (worker, until));
        // It did run the function. Tasks that gave way to this one must not make its rests grow.
        run.record.fitness.unfit.entry(worker).and_modify(|(times, _)| *times = 1);
        self.wake_at(until);
    }

    /// Whether the next piece of `run` may go to `worker`.
    pub(super) fn suits(&self, worker: WorkerId, run: &Run) -> bool {
        let (fitness, now) = (&run.record.fitness, self.now.tick);
        let is_avoided = |(other, until): &(WorkerId, Tick)| *other == worker && now < *until;
        let has_other =
            || self.fleet.usable().any(|other| other != worker && !fitness.is_resting(other, now));
        let is_retry = || {
            let piece = self.next_piece(run);
            piece.and_then(|piece| fitness.avoided.get(&piece.part.bundle)).is_some_and(is_avoided)
        };
        let waits_for_other = fitness.avoided.values().any(is_avoided) && is_retry() && has_other();
        !waits_for_other && !fitness.is_resting(worker, now)
    }

    /// Whether there are workers, and each has failed `run` by its own fault.
    pub(crate) fn lacks_fit_worker(&self, run: &Run) -> bool {
        let unfit = &run.record.fitness.unfit;
        !unfit.is_empty()
            && self.fleet.slots > 0
            && self.fleet.usable().all(|worker| unfit.contains_key(&worker))
    }
}

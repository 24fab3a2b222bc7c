//! Attempts that end without finishing.
//!
//! Only a function's own failure, in a task of its own, uses up a retry. A run that has only ever
//! failed is tried on a few bundles from across its range, and stopped if those fail too: the first
//! failures alone prove little, since the costliest bundles go first.

use std::collections::BTreeSet;
use std::time::Duration;

use itertools::Itertools;
use rebundle_model::worker_link::{Ending, Failure};
use rebundle_model::{AttemptId, BundleId, JobId, RunId, WorkerId};

use super::outlook::Blame;
use crate::job::{Job, Stage, Verdict};
use crate::outbox::Then;
use crate::stored::Stop;
use crate::{Rare, Scheduler};

const FAILURES_BEFORE_PROBING: u32 = 8;
const PROBES: usize = 16;
/// The jobs that leave a task of more than this are tried again in so many smaller ones.
const CROWD: usize = 16;
const CROWD_PARTS: usize = 4;
const MAX_CAUSE_BYTES: usize = 1 << 10;
const MAX_DETAIL_BYTES: usize = 16 << 10;
/// Bundles that fail after this many keep their cause but not their traceback.
const DETAILED_FAILURES: u64 = 256;
const FIRST_REST: Duration = Duration::from_millis(50);
const LONGEST_REST: Duration = Duration::from_secs(2);

impl Scheduler {
    pub(super) fn on_ended(&mut self, worker: WorkerId, attempt: &AttemptId, ending: Ending) {
        let AttemptId { task: id, job } = attempt;
        let Some(task) = self.fleet.tasks.get_mut(id).filter(|task| task.worker == worker) else {
            return;
        };
        let Some(place) = task.jobs.iter().position(|other| other == job) else { return };
        task.jobs.remove(place);
        let (shared, sharers, was_last) = (task.shared, task.sharers, task.jobs.is_empty());
        let started = task.started;
        match ending {
            Ending::Finished | Ending::Released | Ending::Unfit(_) | Ending::LostPartial(_) => {
                task.has_survivor = true
            }
            Ending::Unshared | Ending::Failed(_) => {
                task.unshared.extend(shared.then(|| job.run.clone()))
            }
        }
        let blamed = if was_last { std::mem::take(&mut task.unshared) } else { Vec::new() };
        let blame = if task.has_survivor { Blame::Own } else { Blame::Collective };
        let was_leased = match ending {
            Ending::Finished => self.drop_lease(*id, job).is_some(),
            Ending::Released
            | Ending::Unshared
            | Ending::Failed(_)
            | Ending::Unfit(_)
            | Ending::LostPartial(_) => self.lose_lease(*id, job),
        };
        if was_last {
            self.fleet.remove_task(*id, self.now.tick);
        }
        match ending {
            _ if !was_leased => {}
            Ending::Finished => {}
            Ending::LostPartial(key) => self.on_partial_lost(&job.run, &key),
            Ending::Released => {
                self.on_released(worker, job, was_last);
                if shared {
                    self.wait_for_sharers(job);
                }
            }
            Ending::Unfit(failure) => self.on_unfit(worker, job, failure),
            Ending::Failed(failure) if !shared => {
                self.avoid(worker, job);
                // Pieces that were under way together have had one try, however many of them fail.
                if self.runs[&job.run].working(job).is_some_and(|it| it.failed_at <= started) {
                    self.on_failed(job, failure);
                }
            }
            // Alone, they would read the bundle once each.
            Ending::Unshared if sharers > CROWD => {
                if let Some(job) = self.runs.get_mut(&job.run).and_then(|run| run.needs(job)) {
                    job.most_sharers = Some(sharers.div_ceil(CROWD_PARTS));
                }
                self.wait_for_sharers(job);
            }
            // A slot that dies takes every attempt in it along, so this one may be innocent.
            Ending::Unshared | Ending::Failed(_) => {
                if !shared {
                    self.count_rows_again(job);
                }
                self.go_alone(job);
                self.suspect(&job.run);
            }
        }
        blamed.iter().for_each(|run| self.strike(run, blame));
    }

    /// The store is the usual cause, and leasing the span straight back would only spin.
    fn on_released(&mut self, worker: WorkerId, job: &JobId, was_last: bool) {
        self.out.count(Rare::AttemptReleased);
        if self.fleet.workers[&worker].draining {
            return;
        }
        let (now, awake) = (self.now.tick, self.awake);
        self.runs.entry(job.run.clone()).and_modify(|run| run.record.store_wait_at = Some(now));
        self.fleet.change(worker, |worker| {
            let rest = FIRST_REST * 2u32.pow(worker.releases_in_a_row.min(8));
            worker.resting_until = Some(awake + rest.min(LONGEST_REST));
            worker.releases_in_a_row += u32::from(was_last);
        });
    }

    /// For a row-wise job that is stuck in one block even alone. Cut by rows, it can be split.
    fn count_rows_again(&mut self, id: &JobId) {
        let job = self.runs.get_mut(&id.run).and_then(|run| run.needs(id));
        if let Some(job) = job.filter(|job| job.by_blocks) {
            job.accepted.clear();
            self.revoke_all(&id.run, id.bundle);
            self.save_job(&id.run, id.bundle);
        }
    }

    fn go_alone(&mut self, id: &JobId) {
        if let Some(job) = self.runs.get_mut(&id.run).and_then(|run| run.needs(id)) {
            job.alone = true;
            self.out.count(Rare::JobUnshared);
            self.refresh(&id.run, id.bundle);
        }
    }

    pub(crate) fn on_failed(&mut self, id: &JobId, mut failure: Failure) {
        self.out.count(Rare::AttemptFailed);
        let run = self.runs.get_mut(&id.run).expect("it held a lease");
        failure.cause.truncate(failure.cause.floor_char_boundary(MAX_CAUSE_BYTES));
        failure.detail.take_if(|_| run.counts.failed >= DETAILED_FAILURES);
        if let Some(detail) = &mut failure.detail {
            // A traceback ends with what matters.
            detail
                .drain(..detail.ceil_char_boundary(detail.len().saturating_sub(MAX_DETAIL_BYTES)));
        }
        let job = run.needs(id).expect("it held a lease");
        (job.failures, job.failed_at) = (job.failures + 1, self.now.tick);
        job.alone = true;
        let is_first = job.failures == 1;
        if job.failures < self.config.max_failures {
            job.last_failure = Some(failure);
            run.save_job(id.bundle, &mut self.out);
            self.refresh(&id.run, id.bundle);
        } else if id.bundle.as_partial().is_some() {
            return self.fail_stages(&id.run, failure);
        } else if run.recheck.is_some() {
            self.on_recompute_failed(&id.run, id.bundle, failure);
        } else {
            self.give_up(&id.run, id.bundle, failure);
            self.review_probes(&id.run);
        }
        if is_first {
            self.strike(&id.run, Blame::Own);
            self.suspect(&id.run);
        }
        self.end_if_finished(&id.run);
    }

    pub(crate) fn give_up(&mut self, id: &RunId, bundle: BundleId, failure: Failure) {
        self.out.count(Rare::BundleFailed);
        self.settle_unsealed(id, bundle, Verdict::GaveUp(Box::new(failure)));
    }

    /// The catalog hears nothing of it.
    pub(crate) fn settle_unsealed(&mut self, id: &RunId, bundle: BundleId, verdict: Verdict) {
        self.finish_working(id, bundle, Stage::Settled(verdict));
        let run = self.runs.get_mut(id).expect("it was just there");
        run.settled += 1;
        run.note_failure(bundle);
        self.out.when_durable(Then::ShowVerdict(run.job_id(bundle)));
    }

    /// Fails every bundle that is not sealed. Only the first keeps the detail.
    pub(crate) fn give_up_rest(&mut self, id: &RunId, Failure { cause, mut detail }: Failure) {
        for bundle in self.runs[id].unsealed_bundles() {
            self.give_up(id, bundle, Failure { cause: cause.clone(), detail: detail.take() });
        }
    }

    fn suspect(&mut self, id: &RunId) {
        let run = self.runs.get_mut(id).expect("it held a lease");
        run.record.failures += 1;
        let is_doubted = !run.record.proven && run.record.failures == FAILURES_BEFORE_PROBING;
        let Some(inputs) = run.inputs.as_ref().filter(|_| is_doubted) else { return };
        let untold = |bundle: &_| run.is_unsealed(*bundle) && inputs.has_rows(*bundle);
        let untold = run.spec.bundles.iter().filter(untold).collect_vec();
        if untold.len() > PROBES {
            let spread = (0..PROBES).map(|probe| untold[probe * (untold.len() - 1) / (PROBES - 1)]);
            run.record.probes = Some(spread.collect::<BTreeSet<_>>());
            self.change_scan(id);
        }
    }

    /// An input with no rows proves nothing: the function was never called.
    pub(crate) fn note_success(&mut self, job: &JobId) {
        let run = self.runs.get_mut(&job.run).expect("it has just had a result");
        if !run.record.proven
            && run.inputs.as_ref().is_some_and(|inputs| inputs.has_rows(job.bundle))
        {
            run.record.proven = true;
            if run.record.probes.take().is_some() {
                self.change_scan(&job.run);
            }
        }
    }

    pub(crate) fn review_probes(&mut self, id: &RunId) {
        let run = self.runs.get_mut(id).expect("only an unfinished run's jobs change");
        let Some(probes) = &run.record.probes else { return };
        if !run.is_working() || probes.iter().any(|bundle| run.is_unsealed(*bundle)) {
            return;
        }
        let gave_up = |job: &Job| matches!(job.verdict(), Some(Verdict::GaveUp(_)));
        if probes.iter().all(|bundle| gave_up(&run.jobs[bundle])) {
            self.out.count(Rare::StoppedEarly);
            self.stop(id, Stop::FailsEverywhere);
        } else {
            // A newer run took some of them, so they tell too little.
            run.record.forget_failures();
            self.change_scan(id);
        }
    }
}

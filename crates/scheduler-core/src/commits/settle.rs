//! Settles sealed jobs. Only an outcome that the catalog has recorded does that.
//!
//! Silence, a refusal and `open` all leave a job unresolved, under the same ID and with the same
//! manifest. Outcomes are matched by job ID, so one that comes late or twice changes nothing twice.

use std::collections::BTreeMap;

use itertools::Itertools;
use rebundle_model::api::runs::BundleState;
use rebundle_model::catalog_link::{JobAnswer, RequestId};
use rebundle_model::job::{MAX_GENERATIONS, Manifest, Outcome};
use rebundle_model::time::millis;
use rebundle_model::worker_link::Failure;
use rebundle_model::{JobId, RunId};

use super::queue::Line;
use crate::config::sabotaged;
use crate::job::{Sealed, Stage, Verdict, Working};
use crate::outbox::Then;
use crate::{Action, Rare, Scheduler};

/// A commit that stays open after this many sends stops going ahead of other jobs.
const MAX_SENDS_AT_THE_FRONT: u32 = 16;

pub(super) struct Sent<'a> {
    pub commits: &'a mut u32,
    pub asks: &'a mut u32,
}

impl Scheduler {
    /// None unless this very generation is sealed and unsettled.
    pub(super) fn sealed_mut(&mut self, id: &JobId) -> Option<(Sent<'_>, &mut Sealed)> {
        let job = self.runs.get_mut(&id.run)?.jobs.get_mut(&id.bundle)?;
        match &mut job.stage {
            Stage::Sealed(sealed) if job.generation == id.generation => {
                Some((Sent { commits: &mut job.commits_sent, asks: &mut job.asks_sent }, sealed))
            }
            Stage::Sealed(_) | Stage::Working(_) | Stage::Settled(_) => None,
        }
    }

    /// Its manifest is durable.
    pub(crate) fn on_sealed(&mut self, job: JobId) {
        let line = if self.has_lane(&job.run) { Line::Lane } else { Line::OfItsRun };
        self.catalog.queue.recorded(job, line);
    }

    /// A stream of small runs must not take all of a limit on swaps.
    pub(super) fn has_lane(&self, run: &RunId) -> bool {
        self.runs.get(run).is_some_and(|run| run.is_small())
            && !self.catalog.quota.is_limited(self.now.tick)
    }

    /// Returns whether the job is still unsettled.
    pub(super) fn mark_unresolved(&mut self, id: &JobId) -> bool {
        if self.sealed_mut(id).is_none() {
            return false;
        }
        if self.catalog.queue.mark_unresolved(id, self.now.tick) {
            self.out.count(Rare::Unresolved);
            let run = self.runs.get_mut(&id.run).expect("it has a sealed job");
            run.show(id.bundle, BundleState::Unresolved);
            let is_counted = std::mem::replace(&mut run.job_mut(id.bundle).was_unresolved, true);
            run.header.cost.work.ever_unresolved += u64::from(!is_counted);
            run.cost_changed = true;
        }
        true
    }

    /// The last scheduler may have sent any of these, or none. The catalog answers a commit that it knows
    /// as it would an ask, so asking first would only cost all others a second place in a request.
    pub(crate) fn recover_sealed_jobs(&mut self, id: &RunId) {
        let sealed = self.runs[id]
            .jobs
            .single()
            .iter()
            .filter(|(_, job)| matches!(job.stage, Stage::Sealed(_)));
        for job in sealed.map(|(bundle, job)| job.id(id, *bundle)).collect_vec() {
            self.out.count(Rare::SealRecovered);
            self.catalog.queue.seal(job.clone());
            self.mark_unresolved(&job);
            self.look_ahead(&job);
            self.on_sealed(job);
        }
    }

    pub(super) fn on_job_answers(&mut self, request: RequestId, answers: Vec<(JobId, JobAnswer)>) {
        let batch = self.catalog.queue.stop_awaiting(request);
        let mut reasons = BTreeMap::new();
        let took_all =
            answers.iter().all(|(_, it)| matches!(it, JobAnswer::Recorded(_) | JobAnswer::Doubted));
        for (job, answer) in answers {
            match answer {
                JobAnswer::Recorded(outcome) => {
                    self.for_run(job.run.clone(), |it| it.settle(&job, outcome, batch.is_none()))
                }
                JobAnswer::Open | JobAnswer::Deferred
                    if sabotaged!(self.config, OpenTakenAsFailure) =>
                {
                    self.settle(&job, Outcome::Failed { reason: "open".into() }, false);
                }
                // The job is in a line or another request by now, so its resend has to wait.
                JobAnswer::Open | JobAnswer::Deferred | JobAnswer::Doubted if batch.is_none() => {
                    self.catalog.queue.hear_open(job);
                }
                JobAnswer::Open if self.catalog.queue.is_rejected(&job) => {
                    // Such as a job that yields to a run which the catalog's state has lost.
                    let reason = "the catalog has rejected its commit; submit the run again".into();
                    self.settle(&job, Outcome::Conflicted { reason }, false);
                }
                JobAnswer::Open => {}
                JobAnswer::Deferred | JobAnswer::Doubted => drop(reasons.insert(job, answer)),
                JobAnswer::Rejected(ref reason) => {
                    self.on_rejected(&job, reason);
                    reasons.insert(job, answer);
                }
            }
        }
        let Some(batch) = batch else {
            if let Some(sent) = self.catalog.pace.commits_in(request).filter(|_| took_all) {
                self.catalog.quota.adjust(self.now.tick, sent, 0, 0);
            }
            return;
        };
        let (sent, mut deferred, mut unchecked) = (batch.commits.len(), 0, 0);
        for job in batch.commits {
            if self.mark_unresolved(&job) {
                self.out.count(Rare::CommitAnsweredOpen);
                match reasons.get(&job) {
                    // Only time settles it, so other jobs go first.
                    Some(JobAnswer::Doubted) => {
                        self.catalog.queue.commit_last(job);
                        continue;
                    }
                    // A state that was restored may lack the manifest that the catalog has recorded.
                    Some(JobAnswer::Rejected(_)) => {
                        self.catalog.queue.reject(job);
                        continue;
                    }
                    Some(_) => deferred += 1,
                    None => unchecked += 1,
                }
                self.resend(job);
            }
        }
        for job in batch.asks {
            if let Some(JobAnswer::Rejected(why)) = reasons.get(&job) {
                // No commit of a job that the catalog does not know can land.
                let reason =
                    format!("the catalog's state has lost this run ({why}); submit it again");
                self.settle(&job, Outcome::Conflicted { reason }, false);
            } else if self.mark_unresolved(&job) {
                self.out.count(Rare::AskAnsweredOpen);
                self.resend(job);
            }
        }
        self.catalog.quota.adjust(self.now.tick, sent, deferred, unchecked);
    }

    /// The commit may be lost, or still on its way. Either way the same one is safe to send.
    pub(super) fn resend(&mut self, job: JobId) {
        self.catalog.queue.take_heard_open(&job);
        if self.sealed_mut(&job).is_some_and(|(sent, _)| *sent.commits < MAX_SENDS_AT_THE_FRONT) {
            self.catalog.queue.commit_again(job);
        } else {
            self.catalog.queue.commit_last(job);
        }
    }

    /// It is reported less and less often.
    fn on_rejected(&mut self, id: &JobId, reason: &str) {
        if self.sealed_mut(id).is_some_and(|(sent, _)| sent.commits.is_power_of_two()) {
            self.out.act(Action::Alarm(format!("the catalog rejected job {id}: {reason}")));
        }
    }

    fn settle(&mut self, id: &JobId, outcome: Outcome, is_late: bool) {
        let now = self.now.tick;
        let Some((_, sealed)) = self.sealed_mut(id) else {
            return self.out.count(Rare::RepeatedOutcome);
        };
        let unchanged = matches!(sealed.manifest, Manifest::Unchanged(_));
        let files = sealed.manifest.files().len() as u64;
        if is_late {
            self.out.count(Rare::SettledByLateReply);
        }
        let run = self.runs.get_mut(&id.run).expect("it has a sealed job");
        run.sealed -= 1;
        run.sound_files = match outcome {
            Outcome::Committed { .. } => run.sound_files + files,
            Outcome::Failed { .. } | Outcome::Unverified { .. } => 0,
            Outcome::Superseded { .. } | Outcome::Conflicted { .. } | Outcome::Abandoned => {
                run.sound_files
            }
        };
        self.catalog.quota.settling.add(now, 1.0);
        if let Some(since) = self.catalog.queue.settle(id) {
            let (cost, waited) = (&mut run.header.cost, millis(now - since));
            cost.work.longest_unresolved_ms = cost.work.longest_unresolved_ms.max(waited);
            cost.unresolved_waits.add(waited);
            run.cost_changed = true;
        }
        let failure = |cause: &str, detail| Box::new(Failure { cause: cause.into(), detail });
        match outcome {
            Outcome::Committed { rows } => {
                self.record_verdict(id, Verdict::Committed { rows, unchanged });
                self.overtake(&id.run, id.bundle);
            }
            Outcome::Superseded { by: _ } => {
                self.out.count(Rare::Superseded);
                self.record_verdict(id, Verdict::Superseded);
            }
            Outcome::Failed { reason } | Outcome::Unverified { reason }
                if id.generation + 1 >= MAX_GENERATIONS =>
            {
                self.out.count(Rare::GenerationsUsedUp);
                let cause = "the catalog refused the bundle's files";
                let detail = format!(
                    "{reason}\nThat was the last of {MAX_GENERATIONS} tries, so only a new run or \
                     rollback can write these blocks"
                );
                self.record_verdict(id, Verdict::Refused(failure(cause, Some(detail))));
            }
            // A rollback cannot make its files again, so another generation now would fail alike.
            Outcome::Failed { reason } if run.function().is_none() => {
                let cause = "the files to put back are missing or damaged, so the newer rows stay";
                self.record_verdict(id, Verdict::Unswapped(failure(cause, Some(reason))));
            }
            Outcome::Failed { reason: _ } => self.start_next_generation(id),
            Outcome::Unverified { reason } => {
                let cause = "the store refuses to show the catalog the bundle's files";
                self.record_verdict(id, Verdict::Unswapped(failure(cause, Some(reason))));
            }
            Outcome::Conflicted { reason } => {
                self.record_verdict(id, Verdict::Refused(failure(&reason, None)));
            }
            Outcome::Abandoned => {
                self.out.act(Action::Alarm(format!("job {id} was abandoned while it was sealed")));
                let cause = "the catalog had closed the run";
                self.record_verdict(id, Verdict::Refused(failure(cause, None)));
            }
        }
        self.end_if_finished(&id.run);
    }

    fn record_verdict(&mut self, id: &JobId, verdict: Verdict) {
        let run = self.runs.get_mut(&id.run).expect("it had a sealed job");
        run.job_mut(id.bundle).stage = Stage::Settled(verdict);
        run.settled += 1;
        run.settling.add(self.now.tick, 1.0);
        run.note_failure(id.bundle);
        run.save_job(id.bundle, &mut self.out);
        // Shown any sooner, a takeover could turn `committed` back into `unresolved`.
        self.out.when_durable(Then::ShowVerdict(id.clone()));
    }

    pub(crate) fn show_verdict(&mut self, id: &JobId) {
        self.runs.get_mut(&id.run).expect("its end is shown later").show_verdict(id.bundle);
    }

    /// The catalog has recorded this generation as failed, so the next cannot race it.
    fn start_next_generation(&mut self, id: &JobId) {
        self.out.count(Rare::NextGeneration);
        let run = self.runs.get_mut(&id.run).expect("it had a sealed job");
        let job = run.job_mut(id.bundle);
        *job = job.successor(Working { recording: true, ..Working::default() });
        run.record.weight_left += run.inputs.as_ref().map_or(0, |inputs| inputs.weight(id.bundle));
        run.save_job(id.bundle, &mut self.out);
        // A successor that found only the failed generation would throw this one's results away.
        self.out.when_durable(Then::Lease(run.job_id(id.bundle)));
        self.refresh(&id.run, id.bundle);
        // A listing that was found to be gone is no longer being looked for.
        if self.runs[&id.run].inputs.is_none() {
            self.start(&id.run);
        }
    }

    pub(crate) fn on_generation_recorded(&mut self, id: &JobId) {
        let run = self.runs.get_mut(&id.run).expect("its end is shown later");
        if let Some(job) = run.job_mut(id.bundle).working_mut() {
            job.recording = false;
            self.refresh(&id.run, id.bundle);
        }
    }
}

//! What schedulers and catalogs send, checked as it leaves: whether it arrives makes no difference.

use rebundle_model::api::runs::BundleState;
use rebundle_model::catalog_link::{
    Call, CallAnswer, Commit, JobAnswer, MAX_CALLS_PER_REQUEST, Reply, ReplyBody, Request,
    RequestBody,
};
use rebundle_model::job::{Manifest, Outcome};
use rebundle_model::worker_link::Task;
use rebundle_model::{BundleId, JobId, RunId, Span, TaskId};
use rebundle_scheduler_core::stored;
use serde::Deserialize;

use super::{Oracle, Promise, Verdict, ensure};
use crate::coverage::Seen;
use crate::env::state::Records;

/// Only a file that is lost this shortly before its commit leaves may be swapped in.
const OLDEST_WORD_MS: u64 = 5000;

impl Oracle {
    /// `durable` is the scheduler's stored state, or None if it is deposed: then it may lease what
    /// its successor has finished.
    pub fn leased(&mut self, task: &Task, durable: Option<&Records>) -> Verdict {
        ensure!(self.tasks.insert(task.id), Promise::Rule2, "task {} was leased twice", task.id);
        self.by_blocks.extend(task.by_blocks.then_some(task.id));
        for job in &task.jobs {
            let is_partial = job.bundle.as_partial().is_some();
            let run = self
                .runs
                .get(&job.run)
                .filter(|run| is_partial || run.open.bundles.contains(job.bundle));
            ensure!(run.is_some(), Promise::P5, "{job} was leased, and is not open");
            self.check_generation(job)?;
            self.check_stage(task, durable)?;
            if let Some(durable) = durable {
                let mut kept = stored_results(durable, job).unwrap_or_default();
                // What was only digested is computed again, to be written.
                let writes = !task.only_digests(job);
                kept.retain(|(by, span)| {
                    !(writes && self.fileless.contains(&(*by, job.clone(), *span))
                        || self.stages.lost.contains(job))
                });
                self.coverage.hit_if(!kept.is_empty(), Seen::LeasedBesideStoredResult);
                ensure!(
                    !kept.iter().any(|kept| self.overlap(*kept, (task.id, task.span))),
                    Promise::P4,
                    "{} of {job} is redone, though {kept:?} are stored",
                    task.span
                );
                ensure!(
                    !self.commits.contains_key(job),
                    Promise::P4,
                    "{job} is sealed, and redone"
                );
                let is_over = self.closes.contains(&job.run) || self.told[&job.run].is_cancelled;
                ensure!(!is_over, Promise::Rule7, "{job} was leased after its run was stopped");
            }
        }
        Ok(())
    }

    /// For two spans of one job. Nothing says which rows are of which blocks.
    pub(super) fn overlap(&self, (one, a): (TaskId, Span), (other, b): (TaskId, Span)) -> bool {
        self.by_blocks.contains(&one) != self.by_blocks.contains(&other)
            || a.start < b.end && b.start < a.end
    }

    pub(super) fn check_generation(&self, job: &JobId) -> Verdict {
        let Some(generation) = job.generation.checked_sub(1) else { return Ok(()) };
        let before = self.outcome(&JobId { generation, ..job.clone() });
        ensure!(
            matches!(before, Some(Outcome::Failed { .. } | Outcome::Unverified { .. })),
            Promise::P2,
            "{job} replaces a job whose outcome is {before:?}"
        );
        Ok(())
    }

    /// `durable` is the scheduler's stored state.
    pub fn requested(&mut self, request: &Request, durable: &Records) -> Verdict {
        let calls = request.body.calls();
        ensure!(calls <= MAX_CALLS_PER_REQUEST, Promise::Rule4, "{calls} calls at once");
        if let Some(rider) = request.clone().take_rider() {
            self.requested(&rider, durable)?;
        }
        match &request.body {
            RequestBody::Jobs { commits, .. } => {
                commits.iter().try_for_each(|commit| self.committing(commit, durable))
            }
            RequestBody::Control(calls) => calls.iter().try_for_each(|call| match call {
                Call::Describe { .. }
                | Call::Try(_)
                | Call::Release { .. }
                | Call::Digests { .. }
                | Call::Committed { .. }
                | Call::TakeMeaning { .. } => Ok(()),
                Call::Open(open) => {
                    let is_first = !self.opens.contains_key(&open.submit);
                    let first = self.opens.entry(open.submit).or_insert_with(|| (**open).clone());
                    ensure!(*first == **open, Promise::Rule1, "the open of {} changed", open.run);
                    let is_recorded = durable.contains_key(&stored::spec_key(&open.run));
                    ensure!(
                        !is_first || is_recorded,
                        Promise::Rule1,
                        "{} is not recorded",
                        open.run
                    );
                    Ok(())
                }
                Call::Close(run) => self.closing(run, durable),
                // No state goes back here, so a run that this closed would be found abandoned.
                Call::CloseOthers { .. } => Ok(()),
            }),
        }
    }

    /// The catalog takes a worker's word for a file, so that must be recent. `ages` has how long ago the
    /// scheduler last heard that each job's files were there, in milliseconds.
    pub fn check_vouched(request: &Request, ages: impl Fn(&JobId) -> Option<u64>) -> Verdict {
        let RequestBody::Jobs { commits, seen, .. } = &request.body else { return Ok(()) };
        for Commit { job, .. } in seen.iter().map(|at| &commits[*at]) {
            let age = ages(job);
            ensure!(
                age.is_some_and(|it| it <= OLDEST_WORD_MS),
                Promise::Rule4,
                "{job} is sent as seen, on a word that is {age:?} ms old"
            );
        }
        Ok(())
    }

    fn committing(&mut self, Commit { job, manifest }: &Commit, durable: &Records) -> Verdict {
        if let Some(first) = self.commits.get(job) {
            ensure!(first == manifest, Promise::Rule3, "{job} was sent with two manifests");
            return Ok(());
        }
        self.check_generation(job)?;
        ensure!(
            !self.closes.contains(&job.run),
            Promise::Rule7,
            "{job} was sealed after its close"
        );
        let records = records_of(durable, &job.run, job.bundle);
        let sealed = stored::sealed(&job.run, job.bundle, &records).ok().flatten();
        let stored = stored::bundle(&job.run, job.bundle, &records);
        let stored = stored.ok().and_then(Result::ok).map(|detail| detail.status);
        ensure!(
            stored.is_some_and(|it| it.job == *job && it.state == BundleState::Unresolved)
                && sealed.as_ref() == Some(manifest),
            Promise::Rule3,
            "{job} was sent before its manifest was durable"
        );
        if !matches!(manifest, Manifest::Restore | Manifest::Yield) {
            self.check_may_replace_rows(&job.run)?;
        }
        self.sent_after.insert(job.clone(), self.commits.len());
        self.commits.insert(job.clone(), manifest.clone());
        Ok(())
    }

    fn closing(&mut self, run: &RunId, durable: &Records) -> Verdict {
        if self.closes.insert(run.clone()) {
            let header = durable.get(&format!("{}run/{run}", stored::LIVE));
            let status = header.and_then(|header| stored::status(header).ok());
            ensure!(
                status.is_some_and(|status| status.state.has_ended() && !status.resumable),
                Promise::Rule7,
                "the close of {run} was sent before `closing` was durable"
            );
            let unsettled = self.unsettled(run).next();
            ensure!(
                unsettled.is_none(),
                Promise::Rule7,
                "{run} closes with {unsettled:?} unsettled"
            );
        }
        Ok(())
    }

    /// Whatever an answer says is durable already.
    pub fn catalog_replied(&self, reply: &Reply) -> Verdict {
        match &reply.body {
            ReplyBody::Overloaded => Ok(()),
            ReplyBody::Jobs(answers) => answers.iter().try_for_each(|(job, answer)| {
                let durable = self.outcome(job);
                let is_true = match answer {
                    JobAnswer::Recorded(outcome) => durable == Some(outcome),
                    JobAnswer::Open | JobAnswer::Deferred | JobAnswer::Doubted => true,
                    // No scheduler here breaks the protocol.
                    JobAnswer::Rejected(_) => false,
                };
                ensure!(
                    is_true,
                    Promise::Rule4,
                    "{job} was answered {answer:?}, and has {durable:?}"
                );
                Ok(())
            }),
            ReplyBody::Control(answers) => answers.iter().try_for_each(|answer| {
                if let Ok(CallAnswer::Opened(opened)) = answer {
                    let is_durable = self.runs.values().any(|run| run.opened == *opened);
                    ensure!(
                        is_durable,
                        Promise::Rule4,
                        "{opened:?} was answered, and is not durable"
                    );
                }
                Ok(())
            }),
        }
    }
}

/// The accepted results in a job's stored record. None once that has moved past this job's work.
pub(super) fn stored_results(durable: &Records, job: &JobId) -> Option<Vec<(TaskId, Span)>> {
    let Some(StoredJob { generation, stage }) = stored_job(durable, &job.run, job.bundle) else {
        return Some(Vec::new());
    };
    if generation < job.generation {
        return Some(Vec::new());
    }
    let accepted = stage.working.filter(|_| generation == job.generation)?.accepted;
    Some(accepted.into_iter().map(|result| (result.task, result.span)).collect())
}

/// Whether a bundle is sealed or has failed, in whichever generation.
pub(super) fn is_past_work(durable: &Records, run: &RunId, bundle: BundleId) -> bool {
    stored_job(durable, run, bundle).is_some_and(|it| it.stage.working.is_none())
}

fn records_of(durable: &Records, run: &RunId, bundle: BundleId) -> Vec<(String, Vec<u8>)> {
    let keys = stored::bundle_keys(run, bundle).into_iter();
    keys.filter_map(|key| Some((key.clone(), durable.get(&key)?.clone()))).collect()
}

fn stored_job(durable: &Records, run: &RunId, bundle: BundleId) -> Option<StoredJob> {
    let [_, key, page] = stored::bundle_keys(run, bundle);
    if let Some(record) = durable.get(&key) {
        return Some(serde_json::from_slice(record).expect("it is a job's record"));
    }
    durable.get(&page)?;
    // A page has only first generations that are past their work.
    let status = stored::bundle(run, bundle, &records_of(durable, run, bundle)).ok()?.ok()?.status;
    let paged = StoredJob { generation: 0, stage: Stage { working: None } };
    (status.state != BundleState::Pending).then_some(paged)
}

/// As much of the scheduler's record as is checked here.
#[derive(Deserialize)]
struct StoredJob {
    generation: u8,
    stage: Stage,
}

#[derive(Deserialize)]
struct Stage {
    working: Option<Working>,
}

#[derive(Deserialize)]
struct Working {
    accepted: Vec<Accepted>,
}

#[derive(Deserialize)]
struct Accepted {
    task: TaskId,
    span: Span,
}

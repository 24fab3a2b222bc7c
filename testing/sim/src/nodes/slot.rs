//! A slot process. It keeps the contract of the real one, and computes nothing.
//!
//! It never asks whether it still has its lease, so a slot that is cut off goes on uploading.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use itertools::Itertools;
use rebundle_model::plan::{RunPlan, Splitting};
use rebundle_model::slot_link::{FromSlot, ToSlot};
use rebundle_model::worker_link::{Ending, Failure, Progress, Report, SpanResult, Task};
use rebundle_model::{AttemptId, JobId, RunId, Span, TaskId, layout};

use crate::coverage::Seen;
use crate::env::Env;
use crate::env::bucket::Rows;
use crate::function::{Behaviour, Effect};
use crate::oracle::Verdict;

/// The most time between two reports of progress.
const STRIDE_MS: u64 = 150;
/// So many tasks of an earlier stage take as long as a bundle.
const PARTIALS_PER_BUNDLE: u64 = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Exit {
    Drained,
    Crashed,
}

pub struct Slot {
    pub output: Vec<FromSlot>,
    pub exit: Option<Exit>,
    slowness: u64,
    plans: BTreeMap<RunId, (Arc<RunPlan>, Behaviour)>,
    /// The first one runs.
    tasks: VecDeque<Work>,
    /// Tasks that are computed, and whose last files are not stored yet.
    uploads: Vec<Upload>,
    is_hung: bool,
    pulse: u64,
}

struct Work {
    /// Its jobs are those that have not ended, and its span is what has not been reported.
    task: Task,
    extent: u64,
    position: f64,
    running_ms: u64,
    store_wait_ms: u64,
    unreported_ms: u64,
    /// None until it starts, and then how much longer the store will keep it waiting.
    stall_ms: Option<u64>,
}

struct Upload {
    until: u64,
    progress: Progress,
    /// Its last results and its endings.
    reports: Vec<FromSlot>,
}

impl Slot {
    pub fn new(slowness: u64) -> Self {
        let (output, plans, tasks) = Default::default();
        Self {
            output,
            exit: None,
            slowness,
            plans,
            tasks,
            uploads: Vec::new(),
            is_hung: false,
            pulse: 0,
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.tasks.is_empty() || !self.uploads.is_empty()
    }

    pub fn hear(&mut self, env: &mut Env, message: ToSlot) -> Verdict {
        let is_stuck =
            |task| self.is_hung && self.tasks.front().is_some_and(|it| it.task.id == task);
        match message {
            ToSlot::Plan(plan) => {
                let function = Behaviour::parse(&plan.function.text);
                self.plans.insert(plan.run.clone(), (plan, function));
            }
            ToSlot::Forget(run) => drop(self.plans.remove(&run)),
            ToSlot::Run(task) => {
                let splitting = self.plans[&task.jobs[0].run].0.splitting.unit(task.by_blocks);
                self.tasks.push_back(Work {
                    extent: match task.bundle.as_partial() {
                        Some(_) => 1,
                        None => splitting.extent(task.inputs.iter().flatten()),
                    },
                    position: task.span.start as f64,
                    task,
                    running_ms: 0,
                    store_wait_ms: 0,
                    unreported_ms: 0,
                    stall_ms: None,
                });
                assert!(self.tasks.len() <= 2, "a slot was handed a third task");
            }
            ToSlot::Split(task) | ToSlot::Revoke(AttemptId { task, .. }) if is_stuck(task) => {}
            ToSlot::Split(task) => self.split(env, task),
            ToSlot::Revoke(attempt) => {
                self.abandon_upload(&attempt);
                self.end(attempt, Ending::Released);
            }
            ToSlot::OnlyDigest(AttemptId { task, job }) => {
                let work = self.tasks.iter_mut().filter(|work| work.task.id == task);
                work.for_each(|work| work.task.stop_uploading(&job));
            }
            ToSlot::Recall(task) => self.release(|it| it.task.id == task && it.stall_ms.is_none()),
            ToSlot::Drain if self.is_hung => {}
            ToSlot::Drain => {
                self.finish_uploads(u64::MAX);
                if !self.tasks.is_empty() {
                    self.report(env)?;
                }
                self.release(|_| true);
                self.exit = Some(Exit::Drained);
            }
            ToSlot::Query(_)
            | ToSlot::Sources(_)
            | ToSlot::Outlines(_)
            | ToSlot::Footprints(_)
            | ToSlot::Check(_)
            | ToSlot::Hashes(_)
            | ToSlot::Inspect(_) => {
                unreachable!("a worker checks no submit")
            }
        }
        Ok(())
    }

    fn release(&mut self, which: impl Fn(&&Work) -> bool) {
        let attempts = self.tasks.iter().filter(which).flat_map(Work::attempts).collect_vec();
        attempts.into_iter().for_each(|attempt| self.end(attempt, Ending::Released));
    }

    fn split(&mut self, env: &mut Env, task: TaskId) {
        if let Some(upload) = self.uploads.iter().find(|upload| upload.progress.task == task) {
            let end = upload.progress.position;
            self.output.push(FromSlot::Report(Report::Shrunk { task, end }));
        }
        let Some(work) = self.tasks.iter_mut().find(|work| work.task.id == task) else { return };
        let (unread, end) = (work.position as u64 + 1, &mut work.task.span.end);
        if unread < *end && env.dice.chance(0.9) {
            *end = unread.midpoint(*end);
        }
        self.output.push(FromSlot::Report(Report::Shrunk { task, end: *end }));
    }

    fn end(&mut self, attempt: AttemptId, ending: Ending) {
        let Some(work) = self.tasks.iter_mut().find(|work| work.task.id == attempt.task) else {
            return;
        };
        if work.task.jobs.extract_if(.., |job| *job == attempt.job).count() > 0 {
            self.tasks.retain(|work| !work.task.jobs.is_empty());
            self.output.push(FromSlot::Report(Report::Ended { attempt, ending }));
        }
    }

    fn abandon_upload(&mut self, attempt: &AttemptId) {
        let is_its = |message: &mut FromSlot| match message {
            FromSlot::Report(Report::Result(result)) => result.attempt == *attempt,
            FromSlot::Report(Report::Ended { attempt: ended, .. }) => ended == attempt,
            _ => false,
        };
        if self.uploads.iter_mut().any(|it| it.reports.extract_if(.., is_its).count() > 0) {
            let (attempt, ending) = (attempt.clone(), Ending::Released);
            self.output.push(FromSlot::Report(Report::Ended { attempt, ending }));
        }
    }

    fn finish_uploads(&mut self, now: u64) {
        let done = self.uploads.extract_if(.., |it| it.until <= now || it.reports.is_empty());
        self.output.extend(done.flat_map(|upload| upload.reports));
    }

    fn ms_per_position(&self, work: &Work) -> f64 {
        let costs = work.task.jobs.iter().map(|job| self.plans[&job.run].1.cost_ms(job.bundle));
        let positions = work.task.bundle.as_partial().map_or(work.extent, |_| PARTIALS_PER_BUNDLE);
        (self.slowness * costs.sum::<u64>()) as f64 / positions as f64
    }

    /// When to call [`Self::work`].
    pub fn next_work_ms(&self) -> Option<u64> {
        let Some(work) = self.tasks.front().filter(|_| !self.is_hung) else {
            return (!self.uploads.is_empty()).then_some(STRIDE_MS);
        };
        let left_ms = (work.task.span.end as f64 - work.position) * self.ms_per_position(work);
        Some(match work.stall_ms {
            None => 1,
            Some(0) => (left_ms as u64 + 1).min(STRIDE_MS),
            Some(_) => STRIDE_MS,
        })
    }

    pub fn work(&mut self, env: &mut Env) -> Verdict {
        self.finish_uploads(env.now);
        let Some(ms) = self.next_work_ms().filter(|_| !self.is_hung) else { return Ok(()) };
        if let Some(&Upload { progress, .. }) =
            self.uploads.last().filter(|_| self.tasks.is_empty())
        {
            self.pulse += 1;
            self.output.push(FromSlot::Progress { progress, pulse: self.pulse });
            return Ok(());
        }
        let work = &self.tasks[0];
        if let Some(key) = env.lost_partial(&work.task) {
            let attempt = work.attempts().next().expect("a task has a job");
            self.end(attempt, Ending::LostPartial(key));
            return Ok(());
        }
        let positions = ms as f64 / self.ms_per_position(&self.tasks[0]);
        let work = &mut self.tasks[0];
        work.running_ms += ms;
        work.unreported_ms += ms;
        match &mut work.stall_ms {
            None => {
                let stalls = env.dice.chance(env.rates.stalled_task);
                work.stall_ms = Some(if stalls { env.dice.spread(1000..=15_000) } else { 0 });
            }
            Some(0) => work.position = (work.position + positions).min(work.task.span.end as f64),
            Some(left) => {
                (*left, work.store_wait_ms) = (left.saturating_sub(ms), work.store_wait_ms + ms)
            }
        }
        let Work { task: Task { id: task, span, .. }, running_ms, store_wait_ms, .. } = *work;
        let position = work.position as u64;
        let is_due = position == span.end || work.unreported_ms >= env.scenario.checkpoint_ms;
        self.pulse += 1;
        let progress = Progress { task, position, running_ms, store_wait_ms };
        self.output.push(FromSlot::Progress { progress, pulse: self.pulse });

        if (span.start..position).contains(&(self.tasks[0].extent / 2)) {
            self.meet_flaws();
        }
        let is_running = self.tasks.front().is_some_and(|work| work.task.id == task);
        if is_due && is_running && !self.is_hung && self.exit.is_none() {
            let said = self.output.len();
            self.report(env)?;
            let is_late = env.dice.chance(env.rates.stalled_task);
            if position == span.end && self.output.len() > said && is_late {
                env.hit(Seen::UploadOutlastedItsTurn);
                let until = env.now + env.dice.spread(50..=5000);
                self.uploads.push(Upload { until, progress, reports: self.output.split_off(said) });
                self.output.push(FromSlot::Report(Report::Uploading { task }));
            }
        }
        Ok(())
    }

    fn meet_flaws(&mut self) {
        let attempts = self.tasks[0].attempts().collect_vec();
        let is_shared = attempts.len() > 1;
        for attempt in attempts {
            match self.plans[&attempt.job.run].1.effect_on(attempt.job.bundle) {
                Some(Effect::Raises) => {
                    let (job, text) = (attempt.job.clone(), "about to fail".into());
                    self.output.push(FromSlot::Report(Report::Output { job, text }));
                    let failure = Failure { cause: "the function raised".into(), detail: None };
                    self.end(attempt, Ending::Failed(failure));
                }
                Some(Effect::KillsItsSlot) => self.exit = Some(Exit::Crashed),
                Some(Effect::Hangs) => self.is_hung = true,
                Some(Effect::NeedsTheWholeSlot) if is_shared => self.end(attempt, Ending::Unshared),
                Some(Effect::NeedsTheWholeSlot) | None => {}
            }
        }
    }

    /// Uploads and reports what the running task has read since it last did.
    fn report(&mut self, env: &mut Env) -> Verdict {
        let work = &mut self.tasks[0];
        let span = Span { start: work.task.span.start, end: work.position as u64 };
        let is_indivisible = |job: &JobId| self.plans[&job.run].0.splitting == Splitting::Never;
        if work.task.by_blocks && work.task.jobs.iter().any(is_indivisible) {
            assert_eq!(work.task.span.len(), work.extent, "a job that is never split was");
            if span != work.task.span {
                return Ok(());
            }
        }
        if span.is_empty() {
            return Ok(());
        }
        work.task.span.start = span.end;
        let is_last = work.task.span.is_empty();
        if !is_last {
            env.hit(Seen::Checkpoint);
        }
        let cost_ms = std::mem::take(&mut work.unreported_ms) / work.task.jobs.len() as u64;
        let (task, extent) = (work.task.clone(), work.extent);
        let (digests, by_blocks) = (&task.digests, task.by_blocks);
        for attempt in work.attempts().collect_vec() {
            let (plan, function) = &self.plans[&attempt.job.run];
            let files = || task.inputs_of(plan).into_iter().flat_map(|at| &task.inputs[at]);
            let inputs = files().map(|file| file.key.clone()).collect_vec();
            // In the run's own positions. The blocks have about equal rows.
            let own = |position| position * plan.splitting.extent(files()) / extent;
            let own = Span { start: own(span.start), end: own(span.end) };
            let cut = if env.dice.chance(0.2) { own.start.midpoint(own.end) } else { own.end };
            let parts = [Span { end: cut, ..own }, Span { start: cut, ..own }];
            let is_partial = task.bundle.as_partial().is_some();
            let digest = digests
                .as_ref()
                .filter(|_| !is_partial)
                .map(|_| function.digest(attempt.job.bundle, &inputs, own));
            let writes = digests.as_ref().is_none_or(|it| !it.only.contains(&attempt.job));
            let parts = parts.into_iter().filter(|part| writes && function.rows(*part) > 0);
            let uploads = parts.map(|span| {
                let key =
                    format!("{}/{}.parquet", layout::attempt(plan.target, &attempt), span.start);
                let (attempt, inputs) = (attempt.clone(), inputs.clone());
                env.upload(key, Rows { attempt, function: *function, inputs, span })
            });
            let files = if is_partial {
                let rows = Rows {
                    attempt: attempt.clone(),
                    function: *function,
                    inputs: Vec::new(),
                    span,
                };
                env.upload_partial(plan, &task, rows)?.map(|file| vec![file])
            } else {
                uploads.collect::<Verdict<_>>()?
            };
            let Some(files) = files else {
                self.end(attempt, Ending::Released);
                continue;
            };
            let result = SpanResult {
                is_spared: false,
                attempt: attempt.clone(),
                span,
                by_blocks,
                files,
                digest,
                cost_ms,
                keys_differ: false,
                bytes_read: 0,
            };
            env.oracle.reported(&result);
            self.output.push(FromSlot::Report(Report::Result(result)));
            if is_last {
                self.end(attempt, Ending::Finished);
            }
        }
        Ok(())
    }
}

impl Work {
    fn attempts(&self) -> impl Iterator<Item = AttemptId> {
        self.task.jobs.iter().map(|job| AttemptId { task: self.task.id, job: job.clone() })
    }
}

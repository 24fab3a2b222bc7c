//! A worker in virtual time, whose function copies every row.

use std::collections::BTreeMap;
use std::sync::Arc;

use rebundle_model::digest::RowDigest;
use rebundle_model::inspection::Inspection;
use rebundle_model::inspection_link::{Encoded, Inspected};
use rebundle_model::job::DataFile;
use rebundle_model::plan::{RunPlan, Splitting};
use rebundle_model::worker_link::{
    Ending, Failure, Hello, Holding, Progress, Report, SpanResult, Staged, Task, ToScheduler,
    ToWorker, Transfer, Transfers,
};
use rebundle_model::{AttemptId, JobId, RunId, Span, WorkerId, layout};
use rebundle_scheduler_core::LinkId;

use super::ROW_BYTES;

const HEARTBEAT_MS: u64 = 500;
/// What a task has fetched beyond its position, queued or not. It is lost if the task is stopped.
const READ_AHEAD_BYTES: u64 = 4_000_000;
const CHECKPOINT_MS: u64 = 5000;
/// A lone task reads 100 MB a second.
pub const ROW_MS: f64 = 0.01;

/// How functions behave.
pub struct Functions {
    /// The part of a lone task's time that sharing saves.
    pub reading: f64,
    /// How many times the usual cost a bundle's rows have.
    pub cpu: Box<dyn Fn(u64) -> f64>,
    /// How long a task on a bundle waits for its first input, however few its rows.
    pub lead_in_ms: Box<dyn Fn(u64) -> u64>,
    /// The positions that it claims before that wait, which then counts as one for the store.
    pub first_step: Option<u64>,
    /// What a task says of its transfers at each heartbeat, by its bundle.
    pub store_delay_ms: Box<dyn Fn(u64) -> Option<u64>>,
    /// The size of every other of those, which takes a second more for each megabyte.
    pub transfer_bytes: Box<dyn Fn(u64) -> u64>,
    /// Whether tasks fetch all along, at the pace that they go, and mostly wait for that.
    pub streams: bool,
    /// How an attempt ends in place of reporting, given whether its task is shared.
    pub fate: Box<Fate>,
    /// Whether a job copies its rows, or gives none.
    pub gives_rows: Box<dyn Fn(&JobId) -> bool>,
    /// A file has at least one byte.
    pub written_per_row: u64,
    /// What each row adds to a digest, if results have any. A stored row adds 1.
    pub row_digest: Option<u128>,
}

type Fate = dyn Fn(&JobId, bool) -> Option<Ending>;

impl Default for Functions {
    fn default() -> Self {
        Self {
            reading: 0.7,
            cpu: Box::new(|_| 1.0),
            lead_in_ms: Box::new(|_| 0),
            first_step: None,
            store_delay_ms: Box::new(|_| None),
            transfer_bytes: Box::new(|_| 0),
            streams: false,
            fate: Box::new(|_, _| None),
            gives_rows: Box::new(|_| true),
            written_per_row: 0,
            row_digest: None,
        }
    }
}

pub fn failure(cause: &str) -> Option<Ending> {
    Some(Ending::Failed(Failure { cause: cause.into(), detail: None }))
}

fn digest(rows: u64, each: u128) -> RowDigest {
    RowDigest::of_unordered(rows, layout::Digest(u128::from(rows) * each))
}

struct Held {
    task: Task,
    rows_per_position: f64,
    splitting: Splitting,
    started: Option<u64>,
    /// What it has yet to wait, for its first input or for its files to be uploaded.
    wait_left: f64,
    is_uploading: bool,
    store_wait: f64,
    position: f64,
    /// When the span that is not reported yet was begun.
    checkpoint: u64,
}

pub struct Worker {
    /// What it says of a job's staged files, if anything.
    pub finds: fn(&JobId) -> Option<bool>,
    pub id: WorkerId,
    pub link: Option<LinkId>,
    pub slots: usize,
    pub slowdown: f64,
    /// How long each row takes to upload before its result.
    pub upload_ms: f64,
    /// How often a slot says how long its task has run, beginning as it starts.
    pub pulse_ms: u64,
    pub paused: bool,
    /// How each of its attempts ends in place of reporting.
    pub defect: Option<Ending>,
    pub wake: u64,
    pub bytes_read: u64,
    pub outbox: Vec<ToScheduler>,
    plans: BTreeMap<RunId, Arc<RunPlan>>,
    held: Vec<Held>,
    unacknowledged: Vec<SpanResult>,
    updated: u64,
    heartbeat: u64,
}

impl Worker {
    pub fn new(id: WorkerId, slots: usize, now: u64) -> Self {
        Self {
            finds: |_| Some(true),
            id,
            link: None,
            slots,
            slowdown: 1.0,
            upload_ms: 0.0,
            pulse_ms: 1,
            paused: false,
            defect: None,
            wake: u64::MAX,
            bytes_read: 0,
            outbox: Vec::new(),
            plans: BTreeMap::new(),
            held: Vec::new(),
            unacknowledged: Vec::new(),
            updated: now,
            heartbeat: now + id.0.as_u128() as u64 % HEARTBEAT_MS,
        }
    }

    /// Of each task that it holds.
    pub fn bundles(&self) -> impl Iterator<Item = u64> {
        self.held.iter().map(|held| held.task.bundle.0)
    }

    /// How many of its tasks have a slot.
    pub fn running(&self) -> usize {
        self.held.len().min(self.slots)
    }

    pub fn hello(&self) -> ToScheduler {
        let holding = |held: &Held| Holding {
            task: held.task.id,
            by_blocks: held.task.by_blocks,
            jobs: held.task.jobs.iter().map(|job| (job.clone(), held.task.span)).collect(),
        };
        ToScheduler::Hello(Hello {
            worker: self.id,
            host: "model".into(),
            pid: 1,
            slots: self.slots as u32,
            holding: self.held.iter().map(holding).collect(),
            results: self.unacknowledged.clone(),
        })
    }

    pub fn receive(&mut self, message: ToWorker) {
        match message {
            ToWorker::Welcome { .. } | ToWorker::Pace(_) | ToWorker::Forget(_) => {}
            ToWorker::Inspect(task, job) => {
                let Ok(Inspection::DigestRows(asked)) = job.question.decode() else {
                    unreachable!()
                };
                let rows = asked.bundles.iter().map(|files| files.iter().map(|it| it.rows).sum());
                let facts = Encoded::new(&Vec::from_iter(rows.map(|rows| digest(rows, 1))));
                self.outbox.push(ToScheduler::Inspected(task, Inspected::Answered(Ok(facts))));
            }
            ToWorker::StopInspecting(_) => {}
            ToWorker::LookUp(jobs) => {
                let found = |it: Staged| Some((it.job.clone(), (self.finds)(&it.job)?));
                let found = jobs.into_iter().filter_map(found).collect();
                self.outbox.push(ToScheduler::LookedUp(found));
            }
            ToWorker::Plan(plan) => drop(self.plans.insert(plan.run.clone(), plan)),
            ToWorker::Lease(task) => {
                let splitting = self.plans[&task.jobs[0].run].splitting.unit(task.by_blocks);
                // Every table here has the same rows.
                let files = || task.inputs[0].iter();
                let rows: u64 = files().map(|file| file.rows).sum();
                self.held.push(Held {
                    rows_per_position: rows as f64 / splitting.extent(files()) as f64,
                    position: task.span.start as f64,
                    splitting,
                    started: None,
                    wait_left: 0.0,
                    is_uploading: false,
                    store_wait: 0.0,
                    checkpoint: 0,
                    task,
                });
            }
            ToWorker::Split(task) => {
                let Some(held) = self.held.iter_mut().find(|held| held.task.id == task) else {
                    return;
                };
                let end = &mut held.task.span.end;
                *end -= end.saturating_sub(held.position as u64 + 1) / 2;
                self.outbox.push(ToScheduler::Report(Report::Shrunk { task, end: *end }));
            }
            ToWorker::OnlyDigest(AttemptId { task, job }) => {
                let held = self.held.iter_mut().filter(|it| it.task.id == task);
                held.for_each(|it| it.task.stop_uploading(&job));
            }
            ToWorker::Revoke(attempt) => {
                for held in self.held.iter_mut().filter(|held| held.task.id == attempt.task) {
                    held.task.jobs.retain(|job| *job != attempt.job);
                }
                for held in self.held.extract_if(.., |held| held.task.jobs.is_empty()) {
                    let rows =
                        (held.position - held.task.span.start as f64) * held.rows_per_position;
                    let unread =
                        (held.task.span.end as f64 - held.position) * held.rows_per_position;
                    let ahead = (unread as u64 * ROW_BYTES).min(READ_AHEAD_BYTES);
                    self.bytes_read += rows as u64 * ROW_BYTES + ahead;
                }
                self.end(attempt, Ending::Released);
            }
            ToWorker::Ack { attempt, start } => {
                self.unacknowledged.retain(|it| it.attempt != attempt || it.span.start != start);
            }
        }
    }

    fn end(&mut self, attempt: AttemptId, ending: Ending) {
        self.outbox.push(ToScheduler::Report(Report::Ended { attempt, ending }));
    }

    fn ms_per_position(&self, held: &Held, functions: &Functions) -> f64 {
        let jobs = functions.reading + (1.0 - functions.reading) * held.task.jobs.len() as f64;
        let cpu = (functions.cpu)(held.task.bundle.0);
        (held.rows_per_position * ROW_MS * jobs * cpu * self.slowdown).max(1e-9)
    }

    /// Works until `now`. Returns when it next has something to say.
    pub fn work(&mut self, now: u64, functions: &Functions) -> u64 {
        let elapsed = (now - std::mem::replace(&mut self.updated, now)) as f64;
        if self.paused {
            return u64::MAX;
        }
        for mut held in std::mem::take(&mut self.held) {
            if held.started.is_some() {
                let waited = held.wait_left.min(elapsed);
                held.wait_left -= waited;
                if held.is_uploading {
                    held.store_wait += waited;
                } else {
                    held.store_wait += functions.first_step.map_or(0.0, |_| waited);
                    held.position += (elapsed - waited) / self.ms_per_position(&held, functions);
                    if functions.streams {
                        held.store_wait += 0.8 * (elapsed - waited);
                    }
                }
                let reached = (held.position as u64).min(held.task.span.end);
                let is_due =
                    held.splitting != Splitting::Never && now >= held.checkpoint + CHECKPOINT_MS;
                if reached == held.task.span.end || (is_due && reached > held.task.span.start) {
                    if !std::mem::replace(&mut held.is_uploading, true) {
                        let positions = reached.saturating_sub(held.task.span.start) as f64;
                        held.wait_left = positions * held.rows_per_position * self.upload_ms;
                    }
                    if held.wait_left == 0.0 {
                        held.is_uploading = false;
                        self.report(&mut held, reached, now, functions);
                    }
                }
            }
            self.held.extend((!held.task.jobs.is_empty()).then_some(held));
        }
        for held in self.held.iter_mut().take(self.slots).filter(|held| held.started.is_none()) {
            (held.started, held.checkpoint) = (Some(now), now);
            held.wait_left = (functions.lead_in_ms)(held.task.bundle.0) as f64;
            held.position += functions.first_step.unwrap_or(0) as f64;
        }
        if now >= self.heartbeat {
            self.heartbeat = now + HEARTBEAT_MS;
            let progress = |held: &Held| Progress {
                task: held.task.id,
                position: held.position as u64,
                running_ms: held.started.map_or(0, |at| (now - at) / self.pulse_ms * self.pulse_ms),
                store_wait_ms: held.store_wait as u64,
            };
            let started = self.held.iter().filter(|held| held.started.is_some());
            self.outbox.push(ToScheduler::Heartbeat(started.map(progress).collect()));
            let reports = Vec::from_iter(self.held.iter().filter_map(|held| {
                let ms = (functions.store_delay_ms)(held.task.bundle.0)?;
                let bytes = (functions.transfer_bytes)(held.task.bundle.0);
                let sample = [bytes, 0].map(|bytes| Transfer {
                    bytes,
                    ms: ms + bytes / 1000,
                    has_ended: true,
                });
                // Its input comes evenly, in the time that a task takes now.
                let rows = held.task.inputs[0].iter().map(|file| file.rows).sum::<u64>();
                let task_ms = (functions.lead_in_ms)(held.task.bundle.0).max(1);
                let moved_bytes = if functions.streams {
                    held.started?;
                    let positions = HEARTBEAT_MS as f64 / self.ms_per_position(held, functions);
                    (positions * held.rows_per_position) as u64 * ROW_BYTES
                } else {
                    rows * ROW_BYTES * HEARTBEAT_MS / task_ms
                };
                let transfers = Transfers { sample: sample.repeat(2), moved_bytes };
                Some(ToScheduler::Report(Report::Transferred { task: held.task.id, transfers }))
            }));
            self.outbox.extend(reports);
        }
        let finishes = self.held.iter().take(self.slots).map(|held| {
            let left =
                (held.task.span.end as f64 - held.position) * self.ms_per_position(held, functions);
            let left = if held.is_uploading { 0.0 } else { left };
            now + ((held.wait_left + left).ceil() as u64).max(1)
        });
        finishes.fold(self.heartbeat, u64::min)
    }

    fn report(&mut self, held: &mut Held, end: u64, now: u64, functions: &Functions) {
        let span = Span { start: held.task.span.start, end };
        let row_at = |position: u64| (position as f64 * held.rows_per_position).round() as u64;
        let rows = row_at(span.end) - row_at(span.start);
        let sharers = held.task.jobs.len() as u64;
        self.bytes_read += rows * ROW_BYTES * held.task.inputs.len() as u64;
        for job in std::mem::take(&mut held.task.jobs) {
            let attempt = AttemptId { task: held.task.id, job };
            let fate = || (functions.fate)(&attempt.job, sharers > 1);
            if let Some(ending) = self.defect.clone().or_else(fate) {
                self.end(attempt, ending);
                continue;
            }
            let folder = layout::attempt(self.plans[&attempt.job.run].target, &attempt);
            let file = DataFile {
                key: format!("{folder}/{}-{}.parquet", row_at(span.start), row_at(span.end)),
                bytes: (rows * functions.written_per_row).max(1),
                rows,
                checksum: "0".repeat(16),
                footer_crc: None,
                times: Vec::new(),
                etag: "etag".into(),
                blocks: held.task.bundle.blocks(),
            };
            let gives_rows = (functions.gives_rows)(&attempt.job);
            let writes = gives_rows && !held.task.only_digests(&attempt.job);
            let result = SpanResult {
                is_spared: false,
                digest: functions.row_digest.map(|each| digest(rows * u64::from(gives_rows), each)),
                attempt: attempt.clone(),
                span,
                by_blocks: held.task.by_blocks,
                files: (rows > 0 && writes).then_some(file).into_iter().collect(),
                cost_ms: (now - held.checkpoint) / sharers,
                keys_differ: false,
                bytes_read: rows * ROW_BYTES / sharers,
            };
            self.unacknowledged.push(result.clone());
            self.outbox.push(ToScheduler::Report(Report::Result(result)));
            if end == held.task.span.end {
                self.end(attempt, Ending::Finished);
            } else {
                held.task.jobs.push(attempt.job);
            }
        }
        (held.task.span.start, held.checkpoint) = (end, now);
    }
}

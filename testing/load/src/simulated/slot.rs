//! A pretend slot. It speaks as a real one does, but declines every split.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use object_store::ObjectStoreExt;
use object_store::aws::AmazonS3;
use rebundle_model::job::DataFile;
use rebundle_model::slot_link::{FromSlot, ToSlot};
use rebundle_model::worker_link::{Ending, Progress, Report, SpanResult, Task};
use rebundle_model::{AttemptId, BundleId, RunId, TableId, layout};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};
use xxhash_rust::xxh3::xxh3_64;

/// What all the slots of a process have in common.
pub struct Workshop {
    pub store: AmazonS3,
    /// Each upload takes a socket, and most of those are needed for the workers' links.
    pub uploads: Semaphore,
    /// The mean time of a task, for each job in it.
    pub job_time: Duration,
    pub rows_in_every: u64,
}

pub fn has_rows(bundle: BundleId, rows_in_every: u64) -> bool {
    bundle.0.is_multiple_of(rows_in_every)
}

impl Workshop {
    async fn stage(&self, table: TableId, attempt: &AttemptId, rows: u64) -> DataFile {
        let key = format!("{}/0.parquet", layout::attempt(table, attempt));
        let content = format!("{rows} simulated rows of {}", attempt.job);
        let (bytes, checksum) = (content.len() as u64, xxh3_64(content.as_bytes()));
        let _turn = self.uploads.acquire().await;
        let put = self.store.put(&key.as_str().into(), content.into()).await;
        let etag = put.expect("the store is up").e_tag.expect("the store gives tags");
        let (checksum, blocks) = (format!("{checksum:016x}"), attempt.job.bundle.blocks());
        DataFile { key, bytes, rows, checksum, footer_crc: None, times: Vec::new(), etag, blocks }
    }
}

pub struct Slot {
    workshop: Arc<Workshop>,
    targets: BTreeMap<RunId, TableId>,
    /// The first is running. Each lists the attempts that have not ended.
    tasks: VecDeque<Task>,
    running: Option<Running>,
    said: VecDeque<FromSlot>,
}

struct Running {
    began: Instant,
    takes: Duration,
    results: BoxFuture<'static, Vec<SpanResult>>,
}

impl Slot {
    pub fn new(workshop: Arc<Workshop>) -> Self {
        let (targets, tasks, said) = Default::default();
        Self { workshop, targets, tasks, running: None, said }
    }

    pub fn hear(&mut self, message: ToSlot) {
        match message {
            ToSlot::Plan(plan) => drop(self.targets.insert(plan.run.clone(), plan.target)),
            ToSlot::Forget(run) => drop(self.targets.remove(&run)),
            ToSlot::Run(task) => self.tasks.push_back(task),
            ToSlot::Split(task) => {
                if let Some(end) = self.tasks.iter().find(|it| it.id == task).map(|it| it.span.end)
                {
                    self.said.push_back(FromSlot::Report(Report::Shrunk { task, end }));
                }
            }
            ToSlot::Revoke(attempt) => self.end(attempt, None),
            // It makes no digests.
            ToSlot::OnlyDigest(_) => {}
            ToSlot::Recall(id) => {
                let waiting = self.tasks.iter().skip(1).find(|task| task.id == id);
                for job in waiting.map(|task| task.jobs.clone()).unwrap_or_default() {
                    self.end(AttemptId { task: id, job }, None);
                }
            }
            ToSlot::Query(_)
            | ToSlot::Sources(_)
            | ToSlot::Outlines(_)
            | ToSlot::Footprints(_)
            | ToSlot::Check(_)
            | ToSlot::Hashes(_)
            | ToSlot::Inspect(_)
            | ToSlot::Drain => {
                unreachable!("a worker that never drains does not send {message:?}")
            }
        }
        self.start_next();
    }

    /// The slot's next message. Safe to cancel.
    pub async fn next(&mut self) -> FromSlot {
        loop {
            if let Some(message) = self.said.pop_front() {
                return message;
            }
            let Some(running) = &mut self.running else { return std::future::pending().await };
            for result in (&mut running.results).await {
                self.end(result.attempt.clone(), Some(result));
            }
            self.start_next();
        }
    }

    pub fn report_progress(&mut self) {
        let (Some(running), Some(task)) = (&self.running, self.tasks.front()) else { return };
        let elapsed = running.began.elapsed();
        let read = elapsed.div_duration_f64(running.takes).min(0.99) * task.span.len() as f64;
        let (position, running_ms) = (task.span.start + read as u64, elapsed.as_millis() as u64);
        let progress = Progress { task: task.id, position, running_ms, store_wait_ms: 0 };
        self.said.push_back(FromSlot::Progress { progress, pulse: running_ms });
    }

    /// Does nothing if the attempt has ended already.
    fn end(&mut self, attempt: AttemptId, result: Option<SpanResult>) {
        let holds = |task: &Task| task.id == attempt.task && task.jobs.contains(&attempt.job);
        let Some(place) = self.tasks.iter().position(holds) else { return };
        let jobs = &mut self.tasks[place].jobs;
        jobs.retain(|job| *job != attempt.job);
        if jobs.is_empty() {
            self.tasks.remove(place);
            self.running.take_if(|_| place == 0);
        }
        let ending = if result.is_some() { Ending::Finished } else { Ending::Released };
        let reports = result.map(Report::Result).into_iter();
        self.said.extend(reports.chain([Report::Ended { attempt, ending }]).map(FromSlot::Report));
    }

    fn start_next(&mut self) {
        let Some(task) = self.tasks.front().filter(|_| self.running.is_none()) else { return };
        let cost = self.workshop.job_time.mul_f64(rand::random_range(0.5..1.5));
        let (began, takes, span) = (Instant::now(), cost * task.jobs.len() as u32, task.span);
        let by_blocks = task.by_blocks;
        let attempts = task.jobs.iter().map(|job| {
            let attempt = AttemptId { task: task.id, job: job.clone() };
            let (workshop, table) = (self.workshop.clone(), self.targets[&job.run]);
            async move {
                // Tasks that start together must not upload together.
                sleep_until(began + takes / 2).await;
                let mut files = Vec::new();
                if has_rows(attempt.job.bundle, workshop.rows_in_every) {
                    files.push(workshop.stage(table, &attempt, span.len()).await);
                }
                sleep_until(began + takes).await;
                let cost_ms = cost.as_millis() as u64;
                SpanResult {
                    is_spared: false,
                    attempt,
                    span,
                    by_blocks,
                    files,
                    digest: None,
                    keys_differ: false,
                    cost_ms,
                    bytes_read: 0,
                }
            }
        });
        self.running = Some(Running { began, takes, results: join_all(attempts).boxed() });
        self.report_progress();
    }
}

//! What a task's threads share: how far it has got, where it ends, and which attempts are live.
//!
//! Input is claimed before it is computed, and a split gives away only what is unclaimed. Reports
//! are sent under the same lock, so each attempt ends exactly once and says nothing afterwards.

use std::pin::pin;
use std::time::{Duration, Instant};

use futures::future::poll_fn;
use parking_lot::Mutex;
use rebundle_model::digest::RowDigest;
use rebundle_model::job::DataFile;
use rebundle_model::time::millis;
use rebundle_model::worker_link::{Ending, Progress, Report, SpanResult, Task};
use rebundle_model::{AttemptId, BundleId, JobId, Span};
use tokio::sync::mpsc::UnboundedSender;
use tokio_util::sync::CancellationToken;

use crate::slot::Outbox;

const STORE_BEAT: Duration = Duration::from_millis(200);

pub struct LeasedTask {
    pub task: Task,
    /// Keeps apart the files of the tasks inside one attempt.
    pub file_prefix: String,
    /// Cancelled when no more input should be taken: on a drain, or when every attempt has ended.
    pub stop: CancellationToken,
    /// One for each job, cancelled when its attempt ends.
    ended: Vec<CancellationToken>,
    state: Mutex<State>,
    outbox: Outbox,
}

struct State {
    unclaimed: Span,
    may_split: bool,
    started: Option<Instant>,
    was_revoked: bool,
    /// The compute thread has left it.
    has_returned: bool,
    store_wait: Duration,
    /// Fetched, and not yet charged to a result.
    bytes_read: u64,
    stopped_uploading: Vec<JobId>,
}

/// What one result adds to its span.
pub struct Checkpoint {
    pub span: Span,
    pub cost: Duration,
    pub bytes_read: u64,
}

impl LeasedTask {
    pub fn new(task: Task, outbox: Outbox) -> Self {
        let state = State {
            unclaimed: task.span,
            may_split: task.staged.is_none(),
            started: None,
            was_revoked: false,
            has_returned: false,
            store_wait: Duration::ZERO,
            bytes_read: 0,
            stopped_uploading: Vec::new(),
        };
        Self {
            stop: CancellationToken::new(),
            ended: task.jobs.iter().map(|_| CancellationToken::new()).collect(),
            state: Mutex::new(state),
            task,
            file_prefix: String::new(),
            outbox,
        }
    }

    /// A task inside this one, which shares its pulse and reports only to it.
    pub fn inner(&self, task: Task, number: u32, reports: UnboundedSender<Report>) -> Self {
        Self { file_prefix: format!("{number}-"), ..Self::new(task, self.outbox.divert(reports)) }
    }

    pub fn start(&self) {
        self.state.lock().started = Some(Instant::now());
        self.beat();
        self.send_progress();
    }

    /// The bundle that it is on at this block. Only a stage's task has several.
    pub fn bundle_at(&self, block: u64) -> BundleId {
        self.task.staged.as_ref().map_or(self.task.bundle, |_| BundleId::of_block(block))
    }

    pub fn unclaimed(&self) -> Span {
        self.state.lock().unclaimed
    }

    /// Claims input up to `position`, or up to the end if that comes first. `None` if there is
    /// none, or the task should stop.
    pub fn claim(&self, position: u64) -> Option<Span> {
        let unclaimed = &mut self.state.lock().unclaimed;
        let claimed = Span { start: unclaimed.start, end: position.min(unclaimed.end) };
        (!claimed.is_empty() && !self.stop.is_cancelled()).then(|| {
            unclaimed.start = claimed.end;
            claimed
        })
    }

    /// Gives back claimed input whose output was thrown away.
    pub fn rewind(&self, position: u64) {
        self.state.lock().unclaimed.start = position;
    }

    /// Declines every split from now on.
    pub fn keep_whole(&self) {
        self.state.lock().may_split = false;
    }

    /// Keeps the first half of what is unclaimed.
    pub fn split(&self) {
        let State { unclaimed, may_split, .. } = &mut *self.state.lock();
        if self.is_live() {
            unclaimed.end -= if *may_split { unclaimed.len() / 2 } else { 0 };
            self.outbox.report(Report::Shrunk { task: self.task.id, end: unclaimed.end });
        }
    }

    pub fn revoke(&self, job: &JobId) {
        if let Some(at) = self.task.jobs.iter().position(|held| held == job) {
            self.state.lock().was_revoked = true;
            self.end(at, Ending::Released);
        }
    }

    pub fn note_returned(&self) {
        self.state.lock().has_returned = true;
    }

    /// Whether it has the compute thread, though a revocation has left it no attempt.
    pub fn is_abandoned(&self) -> bool {
        let State { started, was_revoked, has_returned, .. } = *self.state.lock();
        started.is_some() && was_revoked && !has_returned && !self.is_live()
    }

    pub fn release(&self) {
        (0..self.ended.len()).for_each(|at| self.end(at, Ending::Released));
    }

    /// A running task goes on to report what it has claimed.
    pub fn drain(&self) {
        self.stop.cancel();
        self.recall();
    }

    /// Releases the task unless it has started. The lock keeps it from starting half released.
    pub fn recall(&self) {
        let state = self.state.lock();
        for at in 0..self.ended.len() {
            if state.started.is_none() && !self.ended[at].is_cancelled() {
                self.outbox.report(self.last_word(at, Ending::Released));
            }
        }
    }

    pub fn attempt(&self, at: usize) -> AttemptId {
        AttemptId { task: self.task.id, job: self.task.jobs[at].clone() }
    }

    /// Whether the attempt is to upload nothing. Once true, it stays so: a file that went on after
    /// a pause would lack rows.
    pub fn only_digests(&self, at: usize) -> bool {
        let job = &self.task.jobs[at];
        self.task.only_digests(job) || self.state.lock().stopped_uploading.contains(job)
    }

    pub fn stop_uploading(&self, job: &JobId) {
        self.state.lock().stopped_uploading.push(job.clone());
    }

    pub fn ended(&self, at: usize) -> &CancellationToken {
        &self.ended[at]
    }

    fn is_live(&self) -> bool {
        !self.ended.iter().all(CancellationToken::is_cancelled)
    }

    pub fn result(
        &self,
        at: usize,
        piece: Checkpoint,
        files: impl IntoIterator<Item = DataFile>,
        digest: Option<RowDigest>,
        keys_differ: bool,
    ) {
        self.say(at, || {
            Report::Result(SpanResult {
                attempt: self.attempt(at),
                span: piece.span,
                by_blocks: self.task.by_blocks,
                files: files.into_iter().collect(),
                digest,
                keys_differ,
                cost_ms: millis(piece.cost),
                bytes_read: piece.bytes_read,
                is_spared: false,
            })
        });
    }

    /// Finishes an attempt that has not started, whose `rows` are known and sound. It does nothing after a split.
    pub fn spare(&self, at: usize, rows: RowDigest, cost: Duration) {
        self.finish_early(at, Some(rows), cost, true);
    }

    /// Likewise for one that has no rows.
    pub fn finish_empty(&self, at: usize, cost: Duration) {
        self.finish_early(at, self.digest_of_no_rows(), cost, false);
    }

    /// None if the task asks for no digests.
    pub fn digest_of_no_rows(&self) -> Option<RowDigest> {
        self.task.digests.as_ref().map(|_| RowDigest::EMPTY)
    }

    fn finish_early(&self, at: usize, digest: Option<RowDigest>, cost: Duration, is_spared: bool) {
        let (mut state, &Task { span, by_blocks, .. }) = (self.state.lock(), &self.task);
        if state.unclaimed == span && !self.ended[at].is_cancelled() {
            self.outbox.report(Report::Result(SpanResult {
                attempt: self.attempt(at),
                span,
                by_blocks,
                files: Vec::new(),
                digest,
                cost_ms: millis(cost),
                bytes_read: std::mem::take(&mut state.bytes_read),
                keys_differ: true,
                is_spared,
            }));
            self.outbox.report(self.last_word(at, Ending::Finished));
        }
    }

    /// Says that only its uploads are left.
    pub fn leave_slot(&self) {
        // A short task may meet no tick.
        self.note_delays();
        self.say_while_live(Report::Uploading { task: self.task.id });
    }

    pub fn note_throttled(&self) {
        self.say_while_live(Report::Throttled { task: self.task.id });
    }

    pub fn note_delays(&self) {
        if let Some(transfers) = rebundle_s3::take_transfers() {
            self.say_while_live(Report::Transferred { task: self.task.id, transfers });
        }
    }

    fn say_while_live(&self, report: Report) {
        let _order = self.state.lock();
        if self.is_live() {
            self.outbox.report(report);
        }
    }

    pub fn print(&self, at: usize, text: String) {
        self.say(at, || Report::Output { job: self.task.jobs[at].clone(), text });
    }

    pub fn end(&self, at: usize, ending: Ending) {
        self.say(at, || self.last_word(at, ending));
    }

    fn last_word(&self, at: usize, ending: Ending) -> Report {
        self.ended[at].cancel();
        if !self.is_live() {
            self.stop.cancel();
        }
        Report::Ended { attempt: self.attempt(at), ending }
    }

    fn say(&self, at: usize, report: impl FnOnce() -> Report) {
        let _order = self.state.lock();
        if !self.ended[at].is_cancelled() {
            self.outbox.report(report());
        }
    }

    /// Whether there was any to send: the task has started and not ended.
    pub fn send_progress(&self) -> bool {
        let state = self.state.lock();
        let Some(started) = state.started.filter(|_| self.is_live()) else { return false };
        self.outbox.progress(Progress {
            task: self.task.id,
            position: state.unclaimed.start,
            running_ms: millis(started.elapsed()),
            store_wait_ms: millis(state.store_wait),
        });
        true
    }

    /// What is reported while it is held leaves together.
    pub fn cork(&self) -> impl Sized + '_ {
        self.outbox.cork()
    }

    pub fn beat(&self) {
        self.outbox.beat();
    }

    pub fn count_read(&self, bytes: u64) {
        self.state.lock().bytes_read += bytes;
    }

    pub fn take_bytes_read(&self) -> u64 {
        std::mem::take(&mut self.state.lock().bytes_read)
    }

    pub fn store_wait(&self) -> Duration {
        self.state.lock().store_wait
    }

    /// Runs a read or a write. While it waits the pulse goes on, since a slow store is no hang.
    pub async fn with_store<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        let mut waiting_since: Option<Instant> = None;
        let mut timed = poll_fn(|context| {
            if let Some(since) = waiting_since {
                self.state.lock().store_wait += since.elapsed();
            }
            let poll = work.as_mut().poll(context);
            waiting_since = Some(Instant::now());
            poll
        });
        loop {
            let outcome = tokio::time::timeout(STORE_BEAT, &mut timed).await;
            self.beat();
            if let Ok(outcome) = outcome {
                return outcome;
            }
        }
    }
}

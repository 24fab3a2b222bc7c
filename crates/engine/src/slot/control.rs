//! Answers splits, revokes and drains at once, whatever the function is doing.

use std::collections::BTreeSet;
use std::io::BufRead;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rebundle_model::plan::Language;
use rebundle_model::slot_link::{FromSlot, ToSlot};
use rebundle_model::{RunId, TaskId};
use tokio::sync::mpsc::UnboundedSender;

use super::Outbox;
use super::freed::FreedPages;
use super::keys::Parent;
use super::queue::Request;
use crate::task::LeasedTask;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

/// The tasks that the slot holds, oldest first.
pub struct Board {
    leases: Mutex<Vec<Weak<LeasedTask>>>,
    outbox: Outbox,
    /// The runs that may start Python. None stands for a check, which any other may follow.
    python_runs: Mutex<BTreeSet<Option<RunId>>>,
}

impl Board {
    pub fn new(outbox: Outbox) -> Self {
        Self { leases: Mutex::default(), outbox, python_runs: Mutex::default() }
    }

    /// Returns once the parent has gone. Dropping `queue` lets the slot finish.
    pub fn listen(&self, input: impl BufRead, queue: &UnboundedSender<Request>, parent: &Parent) {
        for line in input.lines().map_while(Result::ok) {
            if let Ok(keys) = serde_json::from_str(&line) {
                parent.lent(keys);
                continue;
            }
            let request = match serde_json::from_str(&line) {
                Ok(message) => self.take(message),
                Err(error) => Some(Request::Unreadable(error)),
            };
            if request.is_some_and(|request| queue.send(request).is_err()) {
                return;
            }
        }
        self.held().iter().for_each(|lease| lease.release());
        parent.gone();
    }

    /// Acts on a message, and returns what is left for the compute thread.
    fn take(&self, message: ToSlot) -> Option<Request> {
        self.note_python(&message);
        Some(match message {
            ToSlot::Sources(function) => Request::Sources(function),
            ToSlot::Outlines(questions) => Request::Outlines(questions),
            ToSlot::Query(question) => Request::Query(question),
            ToSlot::Footprints(question) => Request::Footprints(question),
            ToSlot::Check(check) => Request::Check(check),
            ToSlot::Hashes(question) => Request::Hashes(question),
            ToSlot::Inspect(question) => Request::Inspect(question),
            ToSlot::Plan(plan) => Request::Plan(plan),
            ToSlot::Forget(run) => Request::Forget(run),
            ToSlot::Run(task) => {
                let lease = Arc::new(LeasedTask::new(task, self.outbox.clone()));
                self.leases.lock().push(Arc::downgrade(&lease));
                Request::Run(lease)
            }
            ToSlot::Split(task) => {
                self.find(task)?.split();
                return None;
            }
            ToSlot::Revoke(attempt) => {
                self.find(attempt.task)?.revoke(&attempt.job);
                return None;
            }
            ToSlot::OnlyDigest(attempt) => {
                self.find(attempt.task)?.stop_uploading(&attempt.job);
                return None;
            }
            ToSlot::Recall(task) => {
                self.find(task)?.recall();
                return None;
            }
            ToSlot::Drain => {
                self.held().iter().rev().for_each(|lease| lease.drain());
                Request::Drain
            }
        })
    }

    fn note_python(&self, message: &ToSlot) {
        let mut runs = self.python_runs.lock();
        match message {
            ToSlot::Plan(plan)
                if plan.function.language == Language::Python || !plan.replay.is_empty() =>
            {
                runs.insert(Some(plan.run.clone()))
            }
            ToSlot::Check(check) if check.function.language == Language::Python => {
                runs.insert(None)
            }
            ToSlot::Query(_) => runs.insert(None),
            ToSlot::Forget(run) => runs.remove(&Some(run.clone())),
            _ => false,
        };
    }

    /// Sends the progress of the task that started last, until the slot ends.
    pub fn tick(board: &Weak<Self>, mut freed: FreedPages) {
        let mut throttled = 0;
        while let Some(board) = board.upgrade() {
            let latest = board.held().into_iter().rfind(|lease| lease.send_progress());
            let before = std::mem::replace(&mut throttled, rebundle_s3::throttled_requests());
            latest.iter().for_each(|lease| lease.note_delays());
            if let Some(lease) = latest.filter(|_| throttled > before) {
                lease.note_throttled();
            }
            if board.held().iter().any(|lease| lease.is_abandoned()) {
                board.outbox.send(&FromSlot::InAbandonedCall);
            }
            let has_python = !board.python_runs.lock().is_empty();
            freed.adjust(has_python);
            drop(board);
            thread::sleep(PROGRESS_INTERVAL);
        }
    }

    fn held(&self) -> Vec<Arc<LeasedTask>> {
        let mut leases = self.leases.lock();
        leases.retain(|lease| lease.strong_count() > 0);
        leases.iter().filter_map(Weak::upgrade).collect()
    }

    fn find(&self, task: TaskId) -> Option<Arc<LeasedTask>> {
        // The newest, since a task that was revoked while it waited may be sent again.
        self.held().into_iter().rfind(|lease| lease.task.id == task)
    }
}

//! Collects one step's actions, and holds back whatever must wait for a write.

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use rebundle_model::state::{Change, Ticket};
use rebundle_model::{AttemptId, JobId, Problem, RunId, WorkerId};

use crate::{Action, Answer, CallId, Rare};

/// A step that may be taken only when every change made before it is durable.
pub(crate) enum Then {
    Open(RunId),
    Accept(RunId),
    Refuse(RunId, Problem),
    Answer(CallId, RunId),
    /// The result that starts at this position.
    Acknowledge(WorkerId, AttemptId, u64),
    Commit(JobId),
    Lease(JobId),
    OpenStage(RunId, usize),
    ShowVerdict(JobId),
    ShowEnd(RunId),
    Close(RunId),
    Forget(RunId),
}

impl Then {
    pub fn run(&self) -> &RunId {
        match self {
            Self::Open(run)
            | Self::Accept(run)
            | Self::Refuse(run, _)
            | Self::Answer(_, run)
            | Self::OpenStage(run, _)
            | Self::ShowEnd(run)
            | Self::Close(run)
            | Self::Forget(run) => run,
            Self::Acknowledge(_, AttemptId { job, .. }, _)
            | Self::Commit(job)
            | Self::Lease(job)
            | Self::ShowVerdict(job) => &job.run,
        }
    }
}

#[derive(Default)]
pub(crate) struct Outbox {
    actions: Vec<Action>,
    changes: Vec<Change>,
    held: Vec<Then>,
    last_ticket: Ticket,
    unfinished_writes: VecDeque<(Ticket, Vec<Then>)>,
    rare_paths: BTreeMap<Rare, u64>,
}

impl Outbox {
    pub fn act(&mut self, action: Action) {
        self.actions.push(action);
    }

    pub fn answer(&mut self, call: CallId, answer: Result<Answer, Problem>) {
        self.act(Action::Answer { call, answer });
    }

    pub fn write(&mut self, change: Change) {
        self.changes.push(change);
    }

    pub fn when_durable(&mut self, then: Then) {
        self.held.push(then);
    }

    pub fn count(&mut self, path: Rare) {
        *self.rare_paths.entry(path).or_default() += 1;
    }

    pub fn rare_paths(&self) -> &BTreeMap<Rare, u64> {
        &self.rare_paths
    }

    /// Whether a write is under way, and nobody is about to be told what may rest on later changes.
    pub fn may_gather(&self) -> bool {
        let answers = |action: &Action| matches!(action, Action::Answer { .. });
        !self.unfinished_writes.is_empty() && !self.actions.iter().any(answers)
    }

    /// Turns the changes into one write. Returns the steps that have nothing to wait for.
    pub fn flush(&mut self) -> Vec<Then> {
        if !self.changes.is_empty() {
            self.last_ticket.0 += 1;
            let (ticket, changes) = (self.last_ticket, mem::take(&mut self.changes));
            self.act(Action::Write { ticket, changes });
            self.unfinished_writes.push_back((ticket, Vec::new()));
        }
        if let Some((_, waiting)) = self.unfinished_writes.back_mut() {
            waiting.append(&mut self.held);
        }
        mem::take(&mut self.held)
    }

    /// The steps that waited for this write or an earlier one.
    pub fn durable(&mut self, ticket: Ticket) -> Vec<Then> {
        let finished = self.unfinished_writes.partition_point(|(waiting, _)| *waiting <= ticket);
        self.unfinished_writes.drain(..finished).flat_map(|(_, steps)| steps).collect()
    }

    pub fn take_actions(&mut self) -> Vec<Action> {
        mem::take(&mut self.actions)
    }
}

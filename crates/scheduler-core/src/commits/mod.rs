//! The scheduler's side of the catalog link.
//!
//! Every call is idempotent and every answer names its subject, so the only cure for silence is to
//! say the same thing again. What is decided here is when, and how much at once.

mod batches;
mod control;
mod kept_files;
mod lookahead;
mod looks;
mod pace;
mod queue;
mod settle;
mod turns;
mod withhold;

use std::time::Duration;

use rebundle_model::Tick;
use rebundle_model::catalog_link::{
    MAX_CALLS_PER_REQUEST, Reply, ReplyBody, Request, RequestBody, RequestId, Rider,
};

use crate::{Action, Rare, Scheduler};
pub(crate) use batches::Limit;
use batches::Quota;
use control::Control;
use kept_files::KeptFiles;
use lookahead::Lookahead;
use looks::Looks;
use pace::Pace;
use queue::CommitQueue;

pub(crate) struct CatalogLink {
    pub connected: bool,
    pub pace: Pace,
    pub queue: CommitQueue,
    pub quota: Quota,
    lookahead: Lookahead,
    looks: Looks,
    kept_files: KeptFiles,
    pub control: Control,
    /// Under a tight pace the two kinds of request take turns, so that neither starves.
    control_went_last: bool,
}

impl CatalogLink {
    pub fn new(now: Tick) -> Self {
        Self {
            connected: false,
            pace: Pace::default(),
            queue: CommitQueue::default(),
            quota: Quota::new(now),
            lookahead: Lookahead::default(),
            looks: Looks::default(),
            kept_files: KeptFiles::default(),
            control: Control::default(),
            control_went_last: false,
        }
    }
}

impl Scheduler {
    pub(crate) fn talk_to_catalog(&mut self) {
        self.seal_restores();
        self.spare_bundles();
        self.begin_looks();
        let queue = &self.catalog.queue;
        let may_hurry = queue.backlog() > 0 && !self.catalog.quota.is_limited(self.now.tick);
        let mut ending = self.runs.values().filter(|run| run.awaits_only_outcomes()).peekable();
        let hurry = may_hurry && ending.peek().is_some();
        // Hurrying for each of many runs that end together would spend a limited catalog's
        // slack just before the last of them needs it.
        let is_last =
            || !queue.is_recording() && self.active.iter().all(|id| self.runs[id].unsealed() == 0);
        let at_once = hurry
            && (ending.any(|run| run.is_small() && !self.sharers_are_ending(run)) || is_last());
        self.time_out_batches(hurry);
        self.time_out_control();
        while self.catalog.connected {
            let not_before = self.catalog.pace.not_before().max(self.now.tick);
            let control = self.catalog.control.due(self.closes_wait());
            let control = control.map(|due| due.max(not_before).max(self.control_gathered()));
            let jobs = self.batch_due(at_once).map(|due| due.max(not_before));
            let Some(due) = control.into_iter().chain(jobs).min() else { return };
            if due > self.now.tick {
                return self.wake_at(due);
            }
            let jobs_go =
                jobs == Some(due) && (self.catalog.control_went_last || control != Some(due));
            self.catalog.control_went_last = !jobs_go;
            let id = self.next_request_id();
            let request = if jobs_go {
                self.next_batch(id, MAX_CALLS_PER_REQUEST).map(|body| Request { id, body })
            } else {
                Some(self.control_request(id))
            };
            if let Some(Request { id, body }) = request {
                let jobs = match &body {
                    RequestBody::Jobs { commits, .. } => Some(commits.len()),
                    RequestBody::Control(_) => None,
                };
                self.catalog.pace.sent(self.now.tick, id, jobs);
                self.out.act(Action::ToCatalog(Request { id, body }));
                self.catalog.lookahead.note_sent(self.now.tick, jobs.unwrap_or(0));
                self.begin_looks();
                // So that the wake-up for its timeout is set.
                self.time_out_batches(hurry);
            }
        }
    }

    fn next_request_id(&mut self) -> RequestId {
        RequestId { epoch: self.epoch, serial: self.next_serial() }
    }

    /// The calls ride with commits, if those are waiting for the catalog too.
    fn control_request(&mut self, id: RequestId) -> Request {
        let (id, calls) = self.next_control(id);
        if self.fills_control_requests()
            && let outer = self.next_request_id()
            && let Some(RequestBody::Jobs { commits, asks, seen, .. }) =
                self.next_batch(outer, MAX_CALLS_PER_REQUEST - calls.len())
        {
            self.out.count(Rare::CallsRodeWithJobs);
            let rider = Some(Rider { id, calls });
            return Request { id: outer, body: RequestBody::Jobs { commits, asks, seen, rider } };
        }
        Request { id, body: RequestBody::Control(calls) }
    }

    pub(crate) fn on_reply(&mut self, Reply { id, body, lookup_ms, queue_ms, busy_ms }: Reply) {
        let (now, lookups) = (self.now.tick, Duration::from_millis(lookup_ms));
        let (queue, busy) = (Duration::from_millis(queue_ms), Duration::from_millis(busy_ms));
        let in_flight = self.catalog.queue.awaited().len();
        match body {
            ReplyBody::Jobs(answers) => {
                self.catalog.pace.note_queue(queue, in_flight);
                self.on_job_answers(id, answers);
                self.renew_readings();
                self.catalog.pace.resize(now, id, queue, busy, in_flight);
                self.catalog.pace.correct_gap(now, id, queue);
                self.catalog.pace.answered(now, id, lookups, self.catalog.quota.is_limited(now));
            }
            ReplyBody::Control(answers) => {
                self.catalog.pace.correct_gap(now, id, queue);
                self.catalog.pace.answered(now, id, lookups, false);
                self.on_control_answers(id, answers);
            }
            ReplyBody::Overloaded => {
                self.out.count(Rare::RequestRefused);
                self.catalog.pace.refused(now, id, queue);
                self.on_batch_refused(id);
                self.catalog.control.stop_awaiting(id);
            }
        }
    }

    /// Either state may have been restored since the two last spoke.
    pub(crate) fn on_catalog_up(&mut self) {
        self.catalog.connected = true;
        self.catalog.control.closes_others = true;
        self.catalog.queue.forget_sightings();
    }

    pub(crate) fn on_catalog_down(&mut self) {
        self.catalog.connected = false;
        self.catalog.control.awaited = None;
        self.give_up_on_batches();
    }
}

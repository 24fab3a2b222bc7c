//! Takes the scheduler's requests in, and carries out their control calls.

use std::collections::VecDeque;

use rebundle_model::catalog_link::{
    CONTROL_BYTES, Call, JobAnswer, MAX_CALLS_PER_REQUEST, Reply, ReplyBody, Request, RequestBody,
    RequestId,
};
use rebundle_model::{Problem, Tick, UnixMillis, size};

use super::jobs::JobsRequest;
use super::{Catalog, Later, Moment};
use crate::commands::config::Config;
use crate::commands::faults::Fate;
use crate::commands::runs;
use crate::state::long_reads::{LongReads, RECORDS_PER_TURN};
use crate::state::thresholds::lowered;
use crate::state::txn::Txn;
use crate::{Action, CheckId, Peer, Rare, Records, Result};

/// With this many requests delayed, being checked or not yet durable, more are refused.
const MAX_REQUESTS_IN_FLIGHT: usize = 1024;

impl Catalog {
    /// Whether the reply to this control request is still to come.
    fn is_under_way(&self, peer: Peer, id: RequestId) -> bool {
        let is_queued =
            |it: &Later| matches!(it, Later::Execute(to, it) if (*to, it.id) == (peer, id));
        let is_held =
            |it: &Action| matches!(it, Action::Reply(to, it) if (*to, it.id) == (peer, id));
        self.timers.values().any(is_queued) || self.held.iter().flat_map(|it| &it.1).any(is_held)
    }

    pub(super) fn receive(&mut self, now: Tick, peer: Peer, mut request: Request) {
        if request.body.calls() > MAX_CALLS_PER_REQUEST {
            let parts = request.take_rider().into_iter().chain([request]);
            return self.actions.extend(parts.map(|it| Action::Reply(peer, too_many(it))));
        }
        let carries_jobs = matches!(request.body, RequestBody::Jobs { .. });
        let mut parts = Vec::from_iter(request.take_rider().into_iter().chain([request]));
        if matches!(parts[0].body, RequestBody::Control(_)) && self.is_under_way(peer, parts[0].id)
        {
            self.rare(Rare::RequestJoined);
            parts.remove(0);
            if parts.is_empty() {
                return;
            }
        }
        let fate = if self.timers.len() + self.checking.len() + self.held.len()
            >= MAX_REQUESTS_IN_FLIGHT
        {
            self.rare(Rare::RequestRefused);
            Fate::Overloaded
        } else {
            self.faults.request(now, carries_jobs)
        };
        match fate {
            Fate::Overloaded => {
                let refusals = parts.iter().map(|it| refusal(it.id, ReplyBody::Overloaded));
                self.release(now, refusals.map(|it| Action::Reply(peer, it)).collect());
            }
            Fate::After(waits) => {
                for (wait, copy) in waits.iter().zip(std::iter::repeat_n(parts, waits.len())) {
                    copy.into_iter()
                        .for_each(|it| self.later(now + *wait, Later::Execute(peer, it)));
                }
            }
        }
    }

    pub(super) fn execute(&mut self, at: Moment, peer: Peer, Request { id, body }: Request) {
        match body {
            RequestBody::Control(calls) => self.control(at, peer, id, &calls),
            RequestBody::Jobs { commits, asks, seen, rider: _ } => {
                self.admit(at, JobsRequest::new(peer, id, commits, asks, seen))
            }
        }
    }

    fn control(&mut self, at: Moment, peer: Peer, id: RequestId, calls: &[Call]) {
        let (config, mut long_reads) = (self.config, std::mem::take(&mut self.long_reads));
        let mut trials = std::mem::take(&mut self.trials);
        long_reads
            .begin_turn(at.now.tick, config.records_per_turn.unwrap_or(lowered(RECORDS_PER_TURN)));
        let replied = self.reply_after(at, peer, id, 0, |txn, panics| {
            let mut bytes = 0;
            let answers = calls.iter().map(|call| {
                if bytes >= CONTROL_BYTES {
                    return Ok(Err(Problem::unavailable("the reply is full")));
                }
                let answer = panics.call(txn, call, |txn| match call {
                    Call::Try(commits) => {
                        trials.answer(at.now.tick, txn, config.sabotaged, commits)
                    }
                    _ => long_reads.attempt(txn, |txn| runs::call(txn, call, config)),
                });
                answer.inspect(|answer| bytes += size::bytes(answer))
            });
            answers.collect::<Result<_>>().map(ReplyBody::Control)
        });
        if replied.is_err() {
            self.rare(Rare::RecordsUnreadable);
        }
        for read in long_reads.take_due() {
            self.rare(Rare::LongRead);
            // Its snapshot must show all that its call has seen.
            let when_durable = self.held.back_mut().map_or(&mut self.actions, |it| &mut it.1);
            when_durable.push(Action::LongRead(read));
        }
        if let Some(counting) = trials.take_due(at.now.tick) {
            self.serial += 1;
            self.actions.push(Action::CheckFiles(CheckId(self.serial), counting.lookups()));
            self.counting.insert(CheckId(self.serial), counting);
        }
        (self.long_reads, self.trials) = (long_reads, trials);
    }
}

fn refusal(id: RequestId, body: ReplyBody) -> Reply {
    Reply { id, body, lookup_ms: 0, queue_ms: 0, busy_ms: 0 }
}

fn too_many(Request { id, body }: Request) -> Reply {
    let why = || format!("a request may hold {MAX_CALLS_PER_REQUEST} calls at most");
    let body = match body {
        RequestBody::Control(calls) => {
            ReplyBody::Control(vec![Err(Problem::invalid(why())); calls.len()])
        }
        RequestBody::Jobs { commits, asks, .. } => {
            let jobs = commits.into_iter().map(|commit| commit.job).chain(asks);
            ReplyBody::Jobs(jobs.map(|job| (job, JobAnswer::Rejected(why()))).collect())
        }
    };
    refusal(id, body)
}

/// Reads the records that a call will read, but for its long reads, so that a store's cache has them.
pub fn rehearse(records: &dyn Records, now: UnixMillis, call: &Call) -> Result<()> {
    let in_flight = VecDeque::new();
    let mut txn = Txn::new(now, records, &in_flight);
    LongReads::default().attempt(&mut txn, |txn| runs::call(txn, call, Config::default())).map(drop)
}

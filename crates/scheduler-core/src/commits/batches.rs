//! Packs commits and asks into requests.

use std::collections::BTreeSet;
use std::time::Duration;

use itertools::Itertools;
use rebundle_model::catalog_link::{
    Commit, FILES_PER_REQUEST, MAX_CALLS_PER_REQUEST, RequestBody, RequestId,
};
use rebundle_model::{JobId, Tick};

use super::queue::Batch;
use crate::Scheduler;
use crate::meter::Meter;
use crate::run::Run;

/// The commits in a request, until the catalog has shown that it takes more.
const FIRST_QUOTA: usize = 64;
/// Files that the store fails to show are their own trouble, up to one in this many of a request's.
const STRAY_FAILURES: usize = 16;
/// The next may have this many times what one was granted. A limit on swaps grants two seconds' worth at once.
const QUOTA_GROWTH: usize = 6;
const SUBMITS_LULL: Duration = Duration::from_millis(400);
const LONGEST_WAIT_FOR_SUBMITS: Duration = Duration::from_secs(1);
const LIMIT_REMEMBERED: Duration = Duration::from_secs(8);
/// The backlog may be this many times what the catalog settled in the last ten seconds. Slots then end
/// so long before it that their stragglers cost nothing. Under a limit on swaps it is only once that.
const BACKLOG_FACTOR: f64 = 3.0;
/// And this much more.
const BACKLOG_ALLOWANCE: f64 = 512.0;
const LIMITED_BACKLOG_ALLOWANCE: f64 = 32.0;
/// What a run may always have sealed, so that the others' backlog cannot stop it.
const OWN_BACKLOG: u64 = 8;
/// While a large run has more to seal, this many of its jobs gather before they widen the traffic. A
/// request costs the catalog as much for each run in it as for fifty empty bundles.
const STRETCH: usize = 128;
/// Requests that small runs may send beyond the window, so that lost replies do not hold them up.
const LANE: usize = 2;
/// While asks would take the place of commits, a reply that may only be late gets this much longer.
const ASKS_WAIT_WHEN_SATURATED: Duration = Duration::from_secs(4);

/// Why the catalog leaves commits open.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Limit {
    Swaps,
    /// Its lookups of staged files fail.
    Store,
}

/// How many commits the catalog takes at once.
pub(crate) struct Quota {
    commits: usize,
    limited: Option<(Tick, Limit)>,
    pub settling: Meter,
}

impl Quota {
    pub fn new(now: Tick) -> Self {
        Self { commits: FIRST_QUOTA, limited: None, settling: Meter::new(now) }
    }

    pub fn limit(&self, now: Tick) -> Option<Limit> {
        self.limited.filter(|(at, _)| now - *at < LIMIT_REMEMBERED).map(|(_, limit)| limit)
    }

    pub fn is_limited(&self, now: Tick) -> bool {
        self.limit(now).is_some()
    }

    /// A limit may appear before the next run, and all that a request has beyond it is unresolved.
    pub fn forget(&mut self) {
        self.commits = self.commits.min(FIRST_QUOTA);
    }

    /// Keeps each request a little larger than the catalog takes: it is never idle, and few jobs
    /// are left unresolved.
    pub(super) fn adjust(&mut self, now: Tick, sent: usize, deferred: usize, unchecked: usize) {
        if deferred > 0 || unchecked > (sent / STRAY_FAILURES).max(1) {
            if !self.is_limited(now) {
                self.settling = Meter::new(now);
            }
            self.limited = Some((now, if deferred > 0 { Limit::Swaps } else { Limit::Store }));
            let taken = sent - deferred - unchecked;
            self.commits = taken + taken / 4 + 2;
        } else if !self.is_limited(now) {
            self.commits = self.commits.max(sent * QUOTA_GROWTH);
        } else if sent >= self.commits {
            self.commits += self.commits / 2;
        }
        self.commits = self.commits.min(MAX_CALLS_PER_REQUEST);
    }
}

impl Scheduler {
    /// Whether the catalog keeps up well enough for this run to be leased more work.
    pub(crate) fn backlog_has_room(&self, run: &Run) -> bool {
        self.catalog.queue.backlog() < self.backlog_limit() || run.sealed < OWN_BACKLOG
    }

    /// Whether this run may join a task that is leased for another. Its limit is looser, so that a
    /// passing backlog does not make runs read the same bundle apart.
    pub(crate) fn may_ride_along(&self, run: &Run) -> bool {
        (self.catalog.queue.backlog() < 2 * self.backlog_limit() || run.sealed < 2 * OWN_BACKLOG)
            && self.knows_all_leases(run)
    }

    pub(crate) fn backlog_limit(&self) -> u64 {
        let (quota, now) = (&self.catalog.quota, self.now.tick);
        let settled = quota.settling.recent(now);
        let limit = if quota.is_limited(now) {
            LIMITED_BACKLOG_ALLOWANCE + settled
        } else {
            // Tasks of like size that began together end together, which is no sign of trouble.
            let together = self.fleet.slots * self.active.len() as u64;
            BACKLOG_ALLOWANCE + together as f64 + settled * BACKLOG_FACTOR
        };
        (limit as u64).min(self.config.max_backlog)
    }

    /// When the next batch should go, unless that waits for a reply. A part-filled one waits for
    /// all before it, so a catalog that answers late is asked less often, in larger batches.
    pub(super) fn batch_due(&self, at_once: bool) -> Option<Tick> {
        let (queue, quota, now) = (&self.catalog.queue, &self.catalog.quota, self.now.tick);
        let (commits, asks) = (queue.waiting_commits(), queue.waiting_asks());
        let is_limited = quota.is_limited(now);
        if commits + asks == 0 {
            None
        } else if !is_limited && commits.min(quota.commits) + asks >= MAX_CALLS_PER_REQUEST {
            let window = match self.catalog.pace.full_batches_at_once() {
                window if at_once && queue.has_small_run() => window + LANE,
                window if asks > 0 || self.has_long_stretches() => window,
                _ => 1,
            };
            self.catalog.pace.full_batch_due(now, queue.awaited().len(), window)
        } else if !queue.awaited().is_empty() {
            let has_lane = !is_limited
                && queue.has_small_run()
                && queue.awaited().values().all(|it| !it.has_small_run);
            (at_once && (has_lane || self.is_last_batch())).then_some(now)
        } else if self.is_stuck_on_resends() {
            Some(self.batch_gathered())
        } else if at_once
            || (!is_limited && commits >= quota.commits && !self.submits_need_the_catalog())
        {
            Some(now)
        } else {
            Some(self.batch_gathered())
        }
    }

    fn has_long_stretches(&self) -> bool {
        let queue = &self.catalog.queue;
        let growing = queue.runs_in_line().filter(|id| {
            self.runs
                .get(*id)
                .is_some_and(|it| it.is_working() && it.function().is_some() && it.unsealed() > 0)
        });
        queue.waiting_commits() + queue.awaiting_looks() >= STRETCH * growing.count()
    }

    /// Whether what waits is all that the active runs have left, behind one request to a catalog
    /// that keeps up. Waiting could add nothing to it. The two together must be small, since the
    /// first might have revealed a limit.
    fn is_last_batch(&self) -> bool {
        let queue = &self.catalog.queue;
        queue.is_all_behind_one_request()
            && queue.backlog() <= FIRST_QUOTA as u64
            && self.catalog.pace.requests_per_minute().is_none()
            && self.active.iter().all(|id| self.runs[id].unsealed() == 0)
    }

    fn submits_need_the_catalog(&self) -> bool {
        self.arrivals.expected(self.now.tick).next().is_some()
    }

    /// A part-filled batch waits for a pause in the submits, since each request may delay their
    /// opens, and a run that joins late has more to read again.
    fn batch_gathered(&self) -> Tick {
        let gathered = self.catalog.pace.gathered();
        let lull = self.catalog.control.last_submit.map_or(gathered, |sent| sent + SUBMITS_LULL);
        lull.clamp(gathered, gathered + LONGEST_WAIT_FOR_SUBMITS)
    }

    /// Whether all that waits has been answered `open` before. Hurrying that would only spin.
    fn is_stuck_on_resends(&self) -> bool {
        let queue = &self.catalog.queue;
        let sends = |id: &JobId| Some(self.runs.get(&id.run)?.jobs.get(&id.bundle)?.commits_sent);
        queue.waiting_asks() == 0
            && queue.commits().all(|id| sends(id).is_some_and(|sends| sends > 1))
    }

    /// At most `room` jobs. None if the line has changed, or all in it has been settled meanwhile.
    pub(super) fn next_batch(&mut self, id: RequestId, room: usize) -> Option<RequestBody> {
        if self.repeat_old_looks() {
            return None;
        }
        let (mut commits, mut asks, mut files) = (Vec::new(), Vec::new(), 0);
        let patience =
            if self.is_catalog_saturated() { ASKS_WAIT_WHEN_SATURATED } else { Duration::ZERO };
        self.add_asks(&mut asks, room / 2, patience);
        let for_commits = self.catalog.quota.commits.min(room - asks.len());
        // Under a limit on swaps, runs share it evenly.
        let takes_turns = self.catalog.quota.is_limited(self.now.tick);
        let (has_small_run, mut seen) = (self.catalog.queue.has_small_run(), BTreeSet::new());
        self.catalog.queue.end_turn();
        // A request too large for the link would be sent again for ever.
        while commits.len() < for_commits
            && files < FILES_PER_REQUEST
            && let Some(job) = self.catalog.queue.pop_commit(takes_turns)
        {
            // Failing its run would not end a panic here, since a sealed job must still be sent.
            self.for_run(job.run.clone(), |it| {
                it.catalog.kept_files.leave_line(&job);
                let is_seen =
                    it.catalog.queue.take_sighting(&job, it.now.tick) && !it.catalog.pace.is_slow();
                if let Some((sent, sealed)) = it.sealed_mut(&job) {
                    // Of kept files, the catalog has its own word.
                    let staged = sealed.manifest.files().len();
                    seen.extend((is_seen && staged > 0).then_some(commits.len()));
                    *sent.commits += 1;
                    files += staged;
                    commits.push(Commit { manifest: sealed.manifest.clone(), job });
                }
            });
        }
        self.add_asks(&mut asks, room - commits.len(), Duration::ZERO);
        if commits.is_empty() && asks.is_empty() {
            return None;
        }
        let committed = commits.iter().map(|commit| commit.job.clone()).collect();
        let batch =
            Batch { sent: self.now.tick, commits: committed, asks: asks.clone(), has_small_run };
        self.catalog.queue.sent(id, batch);
        Some(RequestBody::Jobs { commits, asks, seen, rider: None })
    }

    /// Those that have had this much `patience`, and the urgent ones.
    fn add_asks(&mut self, asks: &mut Vec<JobId>, most: usize, patience: Duration) {
        while asks.len() < most
            && let Some(job) = self.catalog.queue.pop_ask(self.now.tick, patience)
        {
            if let Some((sent, _)) = self.sealed_mut(&job) {
                *sent.asks += 1;
                asks.push(job);
            }
        }
    }

    /// Whether several full requests are waiting for their turns.
    fn is_catalog_saturated(&self) -> bool {
        self.catalog.queue.waiting_commits() >= 2 * MAX_CALLS_PER_REQUEST
    }

    /// Whether a control request would take the turn of a full one of commits, and so is to be
    /// filled up with those. The window holds this one back no more than it would its calls.
    pub(super) fn fills_control_requests(&self) -> bool {
        let (queue, quota) = (&self.catalog.queue, &self.catalog.quota);
        let full = self.config.jobs_worth_a_ride.unwrap_or(MAX_CALLS_PER_REQUEST);
        queue.waiting_commits().min(quota.commits) >= full && !quota.is_limited(self.now.tick)
    }

    /// With `hurry`, somebody is waiting, and an ask that proves needless is cheaper than the wait.
    pub(super) fn time_out_batches(&mut self, hurry: bool) {
        let link = &self.catalog;
        // With more than a request's worth still to send, the end is not near. A quota that is
        // growing soon takes all that has gathered behind a lost reply.
        let quota = link.quota.commits;
        let most = if quota > FIRST_QUOTA { MAX_CALLS_PER_REQUEST } else { quota };
        let hurry = hurry && link.queue.waiting_commits() < most;
        let deadline = |id, batch: &Batch| {
            let timeout = batch.sent + link.pace.timeout(batch.commits.len(), hurry);
            link.pace.taken_for_lost(id).filter(|_| hurry).map_or(timeout, |it| it.min(timeout))
        };
        let deadlines = link.queue.awaited().iter().map(|(id, batch)| (*id, deadline(*id, batch)));
        for (id, deadline) in deadlines.collect_vec() {
            if deadline > self.now.tick {
                self.wake_at(deadline);
            } else if let Some(batch) = self.catalog.queue.stop_awaiting(id) {
                self.catalog.pace.timed_out();
                self.ask_about(batch);
            }
        }
    }

    pub(super) fn give_up_on_batches(&mut self) {
        while let Some(id) = self.catalog.queue.awaited().keys().next().copied()
            && let Some(batch) = self.catalog.queue.stop_awaiting(id)
        {
            self.ask_about(batch);
        }
    }

    fn ask_about(&mut self, batch: Batch) {
        for job in batch.commits.into_iter().chain(batch.asks) {
            if !self.mark_unresolved(&job) {
                continue;
            }
            // If every answer is late, asking again would go on for ever.
            if self.catalog.queue.take_heard_open(&job) {
                self.resend(job);
            } else if self.runs[&job.run].is_small() {
                self.catalog.queue.ask_first(job);
            } else {
                self.catalog.queue.ask_unless_answered(job, self.now.tick);
            }
        }
    }

    /// Another copy may have been carried out, so even these are unresolved. Most likely none was,
    /// and sending the same commit again asks too.
    pub(super) fn on_batch_refused(&mut self, id: RequestId) {
        let Some(batch) = self.catalog.queue.stop_awaiting(id) else { return };
        for job in batch.commits {
            if self.mark_unresolved(&job) {
                self.catalog.queue.commit_again(job);
            }
        }
        batch.asks.into_iter().for_each(|job| self.catalog.queue.ask(job));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_failed_lookups_among_many_are_no_limit() {
        for (sent, unchecked, is_limit) in [(500, 5, false), (500, 100, true), (8, 2, true)] {
            let mut quota = Quota::new(Tick(0));
            quota.adjust(Tick(0), sent, 0, unchecked);
            assert_eq!(quota.is_limited(Tick(0)), is_limit, "{unchecked} of {sent}");
        }
    }
}

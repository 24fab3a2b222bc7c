//! Packs commits and asks into requests.
//!
//! A job whose manifest is durable is, until its outcome is known, in exactly one place: waiting
//! to be committed, waiting to be asked about, or in one awaited request. A job that a late reply
//! has settled meanwhile is dropped when its turn comes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use itertools::Itertools;
use rebundle_model::catalog_link::{
    Commit, FILES_PER_REQUEST, MAX_CALLS_PER_REQUEST, RequestBody, RequestId,
};
use rebundle_model::{JobId, RunId, Tick};

use crate::Scheduler;
use crate::meter::Meter;
use crate::run::Run;

/// The commits in a request, until the catalog has shown that it takes more.
const FIRST_QUOTA: usize = 64;
const SUBMITS_LULL: Duration = Duration::from_millis(400);
const LONGEST_WAIT_FOR_SUBMITS: Duration = Duration::from_secs(1);
const LIMIT_REMEMBERED: Duration = Duration::from_secs(8);
/// The backlog may be this much more than the catalog settled in the last ten seconds.
const BACKLOG_ALLOWANCE: f64 = 512.0;
const LIMITED_BACKLOG_ALLOWANCE: f64 = 32.0;
/// What a run may always have sealed, so that the others' backlog cannot stop it.
const OWN_BACKLOG: u64 = 8;

pub(crate) struct Batches {
    /// Sealed jobs with no outcome.
    pub backlog: u64,
    /// Those of them whose manifests are not durable yet, and which a last request waits for.
    pub recording: u64,
    pub unresolved: BTreeSet<(Tick, JobId)>,
    pub settling: Meter,
    /// Runs take turns, so that they share a limit on swaps evenly.
    unsent: BTreeMap<RunId, VecDeque<JobId>>,
    unsent_count: usize,
    last_turn: Option<RunId>,
    /// These have had their turn, and are unresolved, so they go first.
    pub(super) resends: VecDeque<JobId>,
    pub(super) asks: VecDeque<JobId>,
    pub(super) awaited: BTreeMap<RequestId, Batch>,
    quota: usize,
    limited_at: Option<Tick>,
}

pub(super) struct Batch {
    sent: Tick,
    pub commits: Vec<JobId>,
    pub asks: Vec<JobId>,
}

impl Batches {
    pub fn new(now: Tick) -> Self {
        Self {
            backlog: 0,
            recording: 0,
            unresolved: BTreeSet::new(),
            settling: Meter::new(now),
            unsent: BTreeMap::new(),
            unsent_count: 0,
            last_turn: None,
            resends: VecDeque::new(),
            asks: VecDeque::new(),
            awaited: BTreeMap::new(),
            quota: FIRST_QUOTA,
            limited_at: None,
        }
    }

    pub fn push_sealed(&mut self, job: JobId) {
        self.unsent.entry(job.run.clone()).or_default().push_back(job);
        self.unsent_count += 1;
    }

    fn pop_commit(&mut self) -> Option<JobId> {
        if let Some(job) = self.resends.pop_front() {
            return Some(job);
        }
        let after = self.last_turn.as_ref().map_or(Bound::Unbounded, Bound::Excluded);
        let later = self.unsent.range::<RunId, _>((after, Bound::Unbounded));
        let run = later.chain(&self.unsent).next()?.0.clone();
        let queue = self.unsent.get_mut(&run)?;
        let job = queue.pop_front();
        if queue.is_empty() {
            self.unsent.remove(&run);
        }
        self.unsent_count -= 1;
        self.last_turn = Some(run);
        job
    }

    fn waiting_commits(&self) -> usize {
        self.unsent_count + self.resends.len()
    }

    pub fn swaps_are_limited(&self, now: Tick) -> bool {
        self.limited_at.is_some_and(|at| now - at < LIMIT_REMEMBERED)
    }

    /// A limit may appear before the next run, and all that a request has beyond it is unresolved.
    pub fn forget_quota(&mut self) {
        self.quota = self.quota.min(FIRST_QUOTA);
    }

    /// Keeps each request a little larger than the catalog takes: it is never idle, and few jobs
    /// are left unresolved.
    pub(super) fn adjust_quota(&mut self, now: Tick, sent: usize, left_open: usize) {
        let taken = sent - left_open;
        // One open job is more likely its own files' trouble than a limit.
        if left_open > 1 {
            if !self.swaps_are_limited(now) {
                self.settling = Meter::new(now);
            }
            self.limited_at = Some(now);
            self.quota = taken + taken / 4 + 2;
        } else if sent >= self.quota {
            self.quota += if self.swaps_are_limited(now) { self.quota / 2 } else { self.quota };
        }
        self.quota = self.quota.min(MAX_CALLS_PER_REQUEST);
    }
}

impl Scheduler {
    /// Whether the catalog keeps up well enough for this run to be leased more work.
    pub(crate) fn backlog_has_room(&self, run: &Run) -> bool {
        self.catalog.jobs.backlog < self.backlog_limit() || run.sealed < OWN_BACKLOG
    }

    /// Whether this run may join a task that is leased for another. Its limit is looser, so that a
    /// passing backlog does not make runs read the same bundle apart.
    pub(crate) fn may_ride_along(&self, run: &Run) -> bool {
        self.catalog.jobs.backlog < 2 * self.backlog_limit() || run.sealed < 2 * OWN_BACKLOG
    }

    fn backlog_limit(&self) -> u64 {
        let (jobs, now) = (&self.catalog.jobs, self.now.tick);
        let allowance = if jobs.swaps_are_limited(now) {
            LIMITED_BACKLOG_ALLOWANCE
        } else {
            // Tasks of like size that began together end together, which is no sign of trouble.
            BACKLOG_ALLOWANCE + (self.fleet.slots * self.active.len() as u64) as f64
        };
        ((allowance + jobs.settling.recent(now)) as u64).min(self.config.max_backlog)
    }

    /// When the next batch should go, unless that waits for a reply. A part-filled one waits for
    /// all before it, so a catalog that answers late is asked less often, in larger batches.
    pub(super) fn batch_due(&self, at_once: bool) -> Option<Tick> {
        let (jobs, now) = (&self.catalog.jobs, self.now.tick);
        let (commits, asks) = (jobs.waiting_commits(), jobs.asks.len());
        let is_limited = jobs.swaps_are_limited(now);
        if commits + asks == 0 {
            None
        } else if !is_limited && commits.min(jobs.quota) + asks >= MAX_CALLS_PER_REQUEST {
            (jobs.awaited.len() < self.catalog.pace.full_batches_at_once()).then_some(now)
        } else if !jobs.awaited.is_empty() {
            (at_once && self.is_last_batch()).then_some(now)
        } else if self.is_stuck_on_resends() {
            Some(self.batch_gathered())
        } else if at_once
            || (!is_limited && commits >= jobs.quota && !self.submits_need_the_catalog())
        {
            Some(now)
        } else {
            Some(self.batch_gathered())
        }
    }

    /// Whether what waits is all that the active runs have left, behind one request to a catalog
    /// that keeps up. Waiting could add nothing to it. The two together must be small, since the
    /// first might have revealed a limit.
    fn is_last_batch(&self) -> bool {
        let jobs = &self.catalog.jobs;
        let Ok(before) = jobs.awaited.values().exactly_one() else { return false };
        jobs.backlog == (before.commits.len() + jobs.unsent_count) as u64
            && jobs.backlog <= FIRST_QUOTA as u64
            && jobs.unresolved.is_empty()
            && self.catalog.pace.requests_per_minute().is_none()
            && self.active.iter().all(|id| self.runs[id].unsealed() == 0)
    }

    fn submits_need_the_catalog(&self) -> bool {
        self.arrivals.expected(self.now.tick).next().is_some()
    }

    /// Submits come in bursts, and a run that joins late has more to read again. So for a while,
    /// they have a limited catalog to themselves.
    fn batch_gathered(&self) -> Tick {
        let gathered = self.catalog.pace.gathered();
        let lull = self.catalog.control.last_submit.map_or(gathered, |sent| sent + SUBMITS_LULL);
        lull.clamp(gathered, gathered + LONGEST_WAIT_FOR_SUBMITS)
    }

    /// Whether all that waits has been answered `open` before. Hurrying that would only spin.
    fn is_stuck_on_resends(&self) -> bool {
        let jobs = &self.catalog.jobs;
        let mut waiting = jobs.resends.iter().chain(jobs.unsent.values().flatten());
        let sends = |id: &JobId| Some(self.runs.get(&id.run)?.jobs.get(&id.bundle)?.commits_sent);
        jobs.asks.is_empty() && waiting.all(|id| sends(id).is_some_and(|sends| sends > 1))
    }

    /// None if everything that waited has been settled meanwhile.
    pub(super) fn next_batch(&mut self, id: RequestId) -> Option<RequestBody> {
        let jobs = &self.catalog.jobs;
        let for_asks = jobs.asks.len().min(MAX_CALLS_PER_REQUEST / 2);
        let for_commits = jobs.quota.min(MAX_CALLS_PER_REQUEST - for_asks);
        let (mut commits, mut asks, mut files) = (Vec::new(), Vec::new(), 0);
        // A request too large for the link would be sent again for ever.
        while commits.len() < for_commits
            && files < FILES_PER_REQUEST
            && let Some(job) = self.catalog.jobs.pop_commit()
        {
            if let Some((sent, sealed)) = self.sealed_mut(&job) {
                *sent.commits += 1;
                files += sealed.manifest.files().len();
                commits.push(Commit { manifest: sealed.manifest.clone(), job });
            }
        }
        while commits.len() + asks.len() < MAX_CALLS_PER_REQUEST
            && let Some(job) = self.catalog.jobs.asks.pop_front()
        {
            if let Some((sent, _)) = self.sealed_mut(&job) {
                *sent.asks += 1;
                asks.push(job);
            }
        }
        if commits.is_empty() && asks.is_empty() {
            return None;
        }
        let committed = commits.iter().map(|commit| commit.job.clone()).collect();
        let batch = Batch { sent: self.now.tick, commits: committed, asks: asks.clone() };
        self.catalog.jobs.awaited.insert(id, batch);
        Some(RequestBody::Jobs { commits, asks })
    }

    /// With `hurry`, somebody is waiting, and an ask that proves needless is cheaper than the wait.
    pub(super) fn time_out_batches(&mut self, hurry: bool) {
        let link = &self.catalog;
        // With more than a request's worth still to send, the end is not near.
        let hurry = hurry && link.jobs.waiting_commits() < link.jobs.quota;
        let deadline = |batch: &Batch| batch.sent + link.pace.timeout(batch.commits.len(), hurry);
        let deadlines = link.jobs.awaited.iter().map(|(id, batch)| (*id, deadline(batch)));
        for (id, deadline) in deadlines.collect_vec() {
            if deadline > self.now.tick {
                self.wake_at(deadline);
            } else if let Some(batch) = self.catalog.jobs.awaited.remove(&id) {
                self.catalog.pace.timed_out();
                self.ask_about(batch);
            }
        }
    }

    pub(super) fn give_up_on_batches(&mut self) {
        while let Some((_, batch)) = self.catalog.jobs.awaited.pop_first() {
            self.ask_about(batch);
        }
    }

    fn ask_about(&mut self, batch: Batch) {
        for job in batch.commits.into_iter().chain(batch.asks) {
            if self.mark_unresolved(&job) {
                self.catalog.jobs.asks.push_back(job);
            }
        }
    }

    /// Another copy may have been carried out, so even these are unresolved. Most likely none was,
    /// and sending the same commit again asks too.
    pub(super) fn on_batch_refused(&mut self, id: RequestId) {
        let Some(batch) = self.catalog.jobs.awaited.remove(&id) else { return };
        for job in batch.commits {
            if self.mark_unresolved(&job) {
                self.catalog.jobs.resends.push_back(job);
            }
        }
        self.catalog.jobs.asks.extend(batch.asks);
    }
}

//! Owns every sealed job until its outcome is known.
//!
//! Each is in exactly one place: waiting for its manifest to be durable and for any look at its files, waiting to be committed,
//! waiting to be asked about, in one awaited request, or [withheld](super::withhold). A job that a late reply has settled
//! meanwhile is dropped from its line when its turn comes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use itertools::{Itertools, iproduct};
use rebundle_model::catalog_link::RequestId;
use rebundle_model::{JobId, RunId, Tick};

use crate::{IndexMap, IndexSet};

/// The line takes 2 to 4 s. A commit that waits longer has been held up, and its files may be lost since.
const SIGHTING_COUNTS_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct CommitQueue {
    /// With the time since which each has been unresolved, if it is.
    jobs: IndexMap<JobId, Option<Tick>>,
    by_unresolved_since: BTreeSet<(Tick, JobId)>,
    recording: IndexSet<JobId>,
    /// Their files are yet to be looked up or read. Each has what it would be recorded with, once it is.
    looking: BTreeMap<JobId, Option<Line>>,
    /// When a worker has found or read their files. That counts for their first commit.
    seen: IndexMap<JobId, Tick>,
    /// None of those is older.
    oldest_seen: Tick,
    /// Those of small runs, which go before all others.
    lane: VecDeque<JobId>,
    /// Runs take turns.
    unsent: BTreeMap<RunId, VecDeque<JobId>>,
    last_turn: Option<RunId>,
    /// That run's turn goes on.
    is_in_turn: bool,
    /// These have had their turn, and are unresolved, so they go first.
    resends: VecDeque<JobId>,
    /// Each with the time at which its reply was given up on, if that may still come.
    asks: VecDeque<(JobId, Option<Tick>)>,
    /// A reply that was no longer awaited has said that these are open.
    heard_open: BTreeSet<JobId>,
    /// The catalog has rejected a commit of each.
    rejected: BTreeSet<JobId>,
    awaited: BTreeMap<RequestId, Batch>,
    withheld: BTreeMap<RunId, BTreeSet<JobId>>,
}

pub(super) struct Batch {
    pub sent: Tick,
    pub commits: Vec<JobId>,
    pub asks: Vec<JobId>,
    pub has_small_run: bool,
}

#[derive(Clone, Copy)]
pub(crate) enum Line {
    Lane,
    OfItsRun,
}

impl CommitQueue {
    /// It is not sent before [`Self::recorded`].
    pub fn seal(&mut self, job: JobId) {
        self.jobs.insert(job.clone(), None);
        self.recording.insert(job);
    }

    /// Its manifest is durable.
    pub fn recorded(&mut self, job: JobId, line: Line) {
        self.recording.swap_remove(&job);
        let is_withheld = self.withheld.get(&job.run).is_some_and(|it| it.contains(&job));
        match (self.looking.get_mut(&job), line) {
            (Some(waiting), _) => *waiting = Some(line),
            (None, _) if is_withheld || !self.jobs.contains_key(&job) => {}
            (None, Line::Lane) => self.lane.push_back(job),
            (None, Line::OfItsRun) => self.commit_last(job),
        }
    }

    /// It is not sent before [`Self::looked`] either.
    pub(super) fn await_look(&mut self, job: JobId) {
        self.looking.insert(job, None);
    }

    pub(super) fn looked(&mut self, job: JobId, seen: Option<Tick>) {
        let Some(line) = self.looking.remove(&job) else { return };
        self.seen.extend(seen.map(|at| (job.clone(), at)));
        line.into_iter().for_each(|line| self.recorded(job.clone(), line));
    }

    pub(super) fn take_sighting(&mut self, job: &JobId, now: Tick) -> bool {
        self.seen.swap_remove(job).is_some_and(|at| now - at < SIGHTING_COUNTS_FOR)
    }

    /// Takes the jobs whose sightings no longer count out of their runs' lines. They await new looks.
    pub(super) fn take_old_sightings(&mut self, now: Tick) -> Vec<JobId> {
        let is_old = |at: &Tick| now - *at >= SIGHTING_COUNTS_FOR;
        let mut old = Vec::new();
        if !is_old(&self.oldest_seen) {
            return old;
        }
        self.unsent.retain(|_, line| {
            line.retain(|job| {
                let stays = !self.seen.get(job).is_some_and(is_old);
                old.extend((!stays).then(|| job.clone()));
                stays
            });
            !line.is_empty()
        });
        self.looking.extend(old.iter().map(|job| (job.clone(), Some(Line::OfItsRun))));
        self.seen.retain(|_, at| !is_old(at));
        self.oldest_seen = self.seen.values().copied().min().unwrap_or(now);
        old
    }

    pub(super) fn awaits_record(&self, job: &JobId) -> bool {
        self.recording.contains(job)
    }

    pub(super) fn awaiting_looks(&self) -> usize {
        self.looking.len()
    }

    /// They may have waited for long.
    pub(super) fn forget_sightings(&mut self) {
        self.seen.clear();
    }

    /// For a job in no request. One that has been in any, or is from an earlier term, is unresolved.
    pub(super) fn was_never_sent(&self, job: &JobId) -> bool {
        self.jobs.get(job) == Some(&None)
    }

    /// Sets aside these jobs, which await looks that nobody will begin, and those of their run that were
    /// never sent and await none. Returns them all.
    pub(super) fn withhold(&mut self, run: &RunId, mut jobs: Vec<JobId>) -> &BTreeSet<JobId> {
        let recording = self.recording.iter().filter(|it| it.run == *run);
        jobs.extend(recording.filter(|it| !self.looking.contains_key(it)).cloned());
        for job in self.unsent.remove(run).into_iter().flatten() {
            if self.was_never_sent(&job) { jobs.push(job) } else { self.commit_last(job) }
        }
        for job in &jobs {
            self.looking.remove(job);
            self.seen.swap_remove(job);
        }
        let withheld = self.withheld.entry(run.clone()).or_default();
        withheld.extend(jobs);
        withheld
    }

    pub(super) fn withheld_of(&self, run: &RunId) -> u64 {
        self.withheld.get(run).map_or(0, BTreeSet::len) as u64
    }

    /// The caller must put each back in a line, or settle it.
    pub(super) fn take_withheld(&mut self, run: &RunId) -> BTreeSet<JobId> {
        self.withheld.remove(run).unwrap_or_default()
    }

    /// Returns whether that is news.
    pub(super) fn mark_unresolved(&mut self, job: &JobId, now: Tick) -> bool {
        let Some(since @ None) = self.jobs.get_mut(job) else { return false };
        *since = Some(now);
        self.by_unresolved_since.insert((now, job.clone()))
    }

    /// Returns since when it was unresolved, if it was.
    pub(super) fn settle(&mut self, job: &JobId) -> Option<Tick> {
        self.heard_open.remove(job);
        self.rejected.remove(job);
        let since = self.jobs.swap_remove(job).expect("a job is settled once")?;
        self.by_unresolved_since.remove(&(since, job.clone()));
        Some(since)
    }

    pub(super) fn hear_open(&mut self, job: JobId) {
        if self.jobs.contains_key(&job) {
            self.heard_open.insert(job);
        }
    }

    pub(super) fn take_heard_open(&mut self, job: &JobId) -> bool {
        self.heard_open.remove(job)
    }

    pub(super) fn commit_last(&mut self, job: JobId) {
        self.unsent.entry(job.run.clone()).or_default().push_back(job);
    }

    pub(super) fn commit_again(&mut self, job: JobId) {
        self.resends.push_back(job);
    }

    pub(super) fn ask(&mut self, job: JobId) {
        self.asks.push_back((job, None));
    }

    /// For a job whose reply is given up on `now`.
    pub(super) fn ask_unless_answered(&mut self, job: JobId, now: Tick) {
        self.asks.push_back((job, Some(now)));
    }

    pub(super) fn ask_first(&mut self, job: JobId) {
        self.asks.push_front((job, None));
    }

    pub(super) fn reject(&mut self, job: JobId) {
        self.rejected.insert(job.clone());
        self.ask(job);
    }

    pub(super) fn is_rejected(&self, job: &JobId) -> bool {
        self.rejected.contains(job)
    }

    /// A run's turn lasts while it has jobs in line, unless runs are to take turns `job_by_job`.
    pub(super) fn pop_commit(&mut self, job_by_job: bool) -> Option<JobId> {
        if let Some(job) = self.lane.pop_front().or_else(|| self.resends.pop_front()) {
            return Some(job);
        }
        let from = if self.is_in_turn && !job_by_job { Bound::Included } else { Bound::Excluded };
        let from = self.last_turn.as_ref().map_or(Bound::Unbounded, from);
        let later = self.unsent.range::<RunId, _>((from, Bound::Unbounded));
        let run = later.chain(&self.unsent).next()?.0.clone();
        let line = self.unsent.get_mut(&run)?;
        let job = line.pop_front();
        if line.is_empty() {
            self.unsent.remove(&run);
        }
        (self.last_turn, self.is_in_turn) = (Some(run), true);
        job
    }

    /// About what so many `requests` of this `size` will take from the runs' lines.
    pub(super) fn next_in_line(
        &self,
        requests: usize,
        size: usize,
    ) -> impl Iterator<Item = &JobId> {
        let has_had_turn = |(run, _): &(&RunId, _)| Some(*run) <= self.last_turn.as_ref();
        let lines = self.unsent.iter();
        let lines = lines.clone().skip_while(has_had_turn).chain(lines.take_while(has_had_turn));
        let turns = iproduct!(0..requests, lines.map(|(_, line)| line).collect_vec());
        let turns = turns.flat_map(move |(turn, line)| line.iter().skip(turn * size).take(size));
        turns.take(requests * size)
    }

    pub(super) fn end_turn(&mut self) {
        self.is_in_turn = false;
    }

    pub(super) fn has_small_run(&self) -> bool {
        !self.lane.is_empty()
    }

    pub(super) fn runs_in_line(&self) -> impl Iterator<Item = &RunId> {
        self.unsent.keys()
    }

    pub(super) fn in_line(&self, run: &RunId) -> usize {
        self.unsent.get(run).map_or(0, VecDeque::len)
    }

    /// The next, unless its reply may yet come within this much `patience`.
    pub(super) fn pop_ask(&mut self, now: Tick, patience: Duration) -> Option<JobId> {
        while self.asks.pop_front_if(|(job, _)| !self.jobs.contains_key(job)).is_some() {}
        let is_due =
            |(_, since): &mut (_, Option<Tick>)| since.is_none_or(|it| now - it >= patience);
        self.asks.pop_front_if(is_due).map(|(job, _)| job)
    }

    pub(super) fn sent(&mut self, id: RequestId, batch: Batch) {
        self.awaited.insert(id, batch);
    }

    /// The caller must put each of its unsettled jobs back in a line.
    pub(super) fn stop_awaiting(&mut self, id: RequestId) -> Option<Batch> {
        self.awaited.remove(&id)
    }

    pub(super) fn awaited(&self) -> &BTreeMap<RequestId, Batch> {
        &self.awaited
    }

    /// How many sealed jobs have no outcome.
    pub fn backlog(&self) -> u64 {
        self.jobs.len() as u64
    }

    /// How many are unresolved, and since when the oldest has been.
    pub fn unresolved(&self) -> (u64, Option<Tick>) {
        let oldest = self.by_unresolved_since.first().map(|(since, _)| *since);
        (self.by_unresolved_since.len() as u64, oldest)
    }

    /// Since when a run's oldest unresolved job has been.
    pub fn oldest_unresolved_of(&self, run: &RunId) -> Option<Tick> {
        self.by_unresolved_since.iter().find(|(_, job)| job.run == *run).map(|(since, _)| *since)
    }

    /// How many jobs wait for their manifests to be durable, for a look, for their turn, and for a reply.
    pub fn by_stage(&self) -> [(&'static str, usize); 4] {
        let sent = self.awaited.values().map(|it| it.commits.len() + it.asks.len()).sum();
        [
            ("recording", self.recording.len()),
            ("looking", self.looking.values().flatten().count()),
            ("waiting", self.waiting_commits() + self.waiting_asks()),
            ("sent", sent),
        ]
    }

    pub fn is_recording(&self) -> bool {
        !self.recording.is_empty() || !self.looking.is_empty()
    }

    pub(super) fn commits(&self) -> impl Iterator<Item = &JobId> {
        self.lane.iter().chain(&self.resends).chain(self.unsent.values().flatten())
    }

    pub(super) fn waiting_commits(&self) -> usize {
        self.resends.len() + self.unsent_count()
    }

    pub(super) fn waiting_asks(&self) -> usize {
        self.asks.len()
    }

    /// Whether nothing is unresolved, and all that is not in its first line is in one request.
    pub(super) fn is_all_behind_one_request(&self) -> bool {
        let Ok(before) = self.awaited.values().exactly_one() else { return false };
        self.jobs.len() == before.commits.len() + self.unsent_count()
            && self.by_unresolved_since.is_empty()
    }

    fn unsent_count(&self) -> usize {
        self.lane.len() + self.unsent.values().map(VecDeque::len).sum::<usize>()
    }
}

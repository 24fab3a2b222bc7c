//! Has each sealed job's files looked at as its turn nears, and no sooner.
//!
//! A file may be lost between its look and its swap. So a backlog waits here, before its looks, and the
//! line of jobs that have had theirs holds only what the catalog takes in a few seconds.

use std::collections::{BTreeMap, VecDeque};
use std::iter::from_fn;
use std::time::Duration;

use rebundle_model::catalog_link::MAX_CALLS_PER_REQUEST;
use rebundle_model::worker_link::Staged;
use rebundle_model::{JobId, RunId, Tick};

use crate::{IndexSet, Scheduler};

/// The line holds as many commits as the catalog has turns for in this time.
const LINE_TAKES: Duration = Duration::from_secs(2);
/// Until those are known, as many as have left in that time, or while it has no queue this many times that.
const GROWTH: usize = 2;
/// And at least this many, so that requests are full before the catalog has shown its pace.
const LEAST_IN_LINE: usize = 4 * MAX_CALLS_PER_REQUEST;
/// A look that takes longer gives up its place in the line, so that slow files hold up no others.
/// But not while its run's readings wait for a worker. More would only pile up there, and reach the line at once.
const PLACE_KEPT_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Lookahead {
    backlogs: BTreeMap<RunId, Backlog>,
    /// When the latest requests left, each with its commits.
    sent: VecDeque<(Tick, usize)>,
}

#[derive(Default)]
struct Backlog {
    waiting: VecDeque<JobId>,
    /// Those whose looks are under way, and keep a place in the line.
    placed: IndexSet<JobId>,
    /// Since when, of those and some whose looks have ended.
    begun: VecDeque<(Tick, JobId)>,
}

impl Lookahead {
    /// For a job that awaits its look.
    pub fn add(&mut self, job: JobId) {
        self.backlogs.entry(job.run.clone()).or_default().waiting.push_back(job);
    }

    /// Of the jobs whose looks have not begun.
    pub fn remove_waiting(&mut self, run: &RunId, mut leaves: impl FnMut(&JobId) -> bool) {
        if let Some(backlog) = self.backlogs.get_mut(run) {
            backlog.waiting.retain(|job| !leaves(job));
        }
    }

    pub fn note_sent(&mut self, now: Tick, commits: usize) {
        self.sent.push_back((now, commits));
    }
}

impl Scheduler {
    /// For a job that has just been sealed.
    pub(crate) fn look_ahead(&mut self, job: &JobId) {
        self.await_reading(job);
        self.await_lookup(job);
    }

    /// The job joins the line. A worker may have `seen` its files, or read them.
    pub(super) fn end_look(&mut self, job: JobId, seen: Option<Tick>) {
        if let Some(backlog) = self.catalog.lookahead.backlogs.get_mut(&job.run) {
            backlog.placed.swap_remove(&job);
        }
        self.catalog.queue.looked(job, seen);
    }

    /// For when a request is about to leave. Returns whether any job has left the line.
    ///
    /// The catalog would look for itself, and each such request would wait for its slowest file. That
    /// holds up the line, whose next looks are then too old as well.
    pub(super) fn repeat_old_looks(&mut self) -> bool {
        let (link, now) = (&mut self.catalog, self.now.tick);
        if link.quota.is_limited(now) || link.pace.is_slow() {
            return false;
        }
        let old = link.queue.take_old_sightings(now);
        if old.is_empty() {
            return false;
        }
        for job in old.into_iter().rev() {
            link.kept_files.leave_line(&job);
            link.lookahead.backlogs.entry(job.run.clone()).or_default().waiting.push_front(job);
        }
        self.begin_looks();
        true
    }

    pub(super) fn begin_looks(&mut self) {
        self.judge_first_files();
        let mut staged = Vec::new();
        for job in self.take_near_jobs() {
            match self.sealed_mut(&job).map(|(_, sealed)| sealed.manifest.clone()) {
                None => self.end_look(job, None),
                Some(manifest) if manifest.files().is_empty() => self.gather_reading(job, manifest),
                Some(_) if !self.workers_may_vouch(&job.run) => self.end_look(job, None),
                Some(manifest) => staged.push(Staged { job, files: manifest.files().to_vec() }),
            }
        }
        self.ask_for_lookups(staged);
        self.ask_to_prepare();
    }

    /// Runs share the line evenly, as they do the requests.
    fn take_near_jobs(&mut self) -> Vec<JobId> {
        let (link, now) = (&mut self.catalog, self.now.tick);
        let (Lookahead { backlogs, sent }, queue) = (&mut link.lookahead, &link.queue);
        while sent.pop_front_if(|(at, _)| now - *at >= LINE_TAKES).is_some() {}
        backlogs.retain(|run, Backlog { waiting, placed, begun }| {
            let is_slow = |(at, _): &mut (Tick, JobId)| {
                now - *at >= PLACE_KEPT_FOR && !self.inspections.keeps_waiting(run)
            };
            while let Some((_, job)) = begun.pop_front_if(is_slow) {
                placed.swap_remove(&job);
            }
            !waiting.is_empty() || !placed.is_empty()
        });
        let waiting = backlogs.values().filter(|it| !it.waiting.is_empty()).count();
        if waiting == 0 {
            return Vec::new();
        }
        let others = queue.runs_in_line().filter(|run| {
            queue.in_line(run) >= MAX_CALLS_PER_REQUEST
                && backlogs.get(*run).is_none_or(|it| it.waiting.is_empty())
        });
        let (left, turn) =
            (sent.iter().map(|(_, commits)| commits).sum(), link.pace.turn_spacing());
        let in_turns =
            |turn| LINE_TAKES.div_duration_f64(turn).round() as usize * MAX_CALLS_PER_REQUEST;
        let runs = waiting + others.count();
        let share = if turn.is_some() || link.pace.has_queued(now) || left < LEAST_IN_LINE / GROWTH
        {
            let working = self.active.iter().filter(|it| self.runs[*it].unsealed() > 0).count();
            let backlog = queue.awaiting_looks() + queue.waiting_commits();
            choked_share(LEAST_IN_LINE.max(turn.map_or(left, in_turns)), backlog, runs, working)
        } else {
            LEAST_IN_LINE.max(left * GROWTH).div_ceil(runs)
        };
        let mut near = Vec::new();
        for (run, Backlog { waiting, placed, begun }) in backlogs {
            let room = share.saturating_sub(queue.in_line(run) + placed.len());
            // Behind a slow write, jobs would be looked at and not join the line, until it had far too many.
            let is_ready = |job: &mut JobId| turn.is_none() || !queue.awaits_record(job);
            for job in from_fn(|| waiting.pop_front_if(is_ready)).take(room) {
                placed.insert(job.clone());
                begun.push_back((now, job.clone()));
                near.push(job);
            }
        }
        near
    }
}

/// The part of the line's `places` for each of so many `runs`, with this `backlog` in all. Some are still `working`.
fn choked_share(places: usize, backlog: usize, runs: usize, working: usize) -> usize {
    // The last looks begin sooner, since nothing can go in the place of the slowest.
    if working == 0 && backlog <= places + places / 2 {
        return backlog.max(places).div_ceil(runs);
    }
    // Runs take turns, so a long line would grow old once the others had joined.
    let for_all = places.div_ceil(working.max(1)).max(MAX_CALLS_PER_REQUEST);
    places.div_ceil(runs).min(for_all)
}

//! Has each sealed job's files looked at as its turn nears, and no sooner.
//!
//! A file may be lost between its look and its swap. So a backlog waits here, before its looks, and the
//! line of jobs that have had theirs holds only what the catalog takes in a few seconds.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rebundle_model::catalog_link::MAX_CALLS_PER_REQUEST;
use rebundle_model::worker_link::Staged;
use rebundle_model::{JobId, RunId, Tick};

use crate::Scheduler;

/// The line may hold as many commits as have left in this time.
const LINE_TAKES: Duration = Duration::from_secs(2);
/// Or this many, so that requests are full before the catalog has shown its pace.
const LEAST_IN_LINE: usize = 4 * MAX_CALLS_PER_REQUEST;
/// A look that takes longer gives up its place in the line, so that slow files hold up no others.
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
    /// Those whose looks are under way, since when.
    begun: VecDeque<(Tick, JobId)>,
}

impl Lookahead {
    /// For a job that awaits its look.
    pub fn add(&mut self, job: JobId) {
        self.backlogs.entry(job.run.clone()).or_default().waiting.push_back(job);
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

    pub(super) fn begin_looks(&mut self) {
        self.judge_first_files();
        let mut staged = Vec::new();
        for job in self.take_near_jobs() {
            match self.sealed_mut(&job).map(|(_, sealed)| sealed.manifest.clone()) {
                None => self.catalog.queue.looked(job, None),
                Some(manifest) if manifest.files().is_empty() => self.gather_reading(job, manifest),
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
        backlogs.retain(|_, Backlog { waiting, begun }| {
            let is_over = |(since, job): &mut (Tick, JobId)| {
                now - *since >= PLACE_KEPT_FOR || !queue.awaits_look(job)
            };
            while begun.pop_front_if(is_over).is_some() {}
            !waiting.is_empty() || !begun.is_empty()
        });
        let waiting = backlogs.values().filter(|it| !it.waiting.is_empty()).count();
        if waiting == 0 {
            return Vec::new();
        }
        let others = queue.runs_in_line().filter(|run| {
            queue.in_line(run) >= MAX_CALLS_PER_REQUEST
                && backlogs.get(*run).is_none_or(|it| it.waiting.is_empty())
        });
        let places = LEAST_IN_LINE.max(sent.iter().map(|(_, commits)| commits).sum());
        let share = places.div_ceil(waiting + others.count());
        let mut near = Vec::new();
        for (run, Backlog { waiting, begun }) in backlogs {
            let room = share.saturating_sub(queue.in_line(run) + begun.len());
            for job in waiting.drain(..room.min(waiting.len())) {
                begun.push_back((now, job.clone()));
                near.push(job);
            }
        }
        near
    }
}

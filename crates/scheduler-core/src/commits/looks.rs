//! Has workers look staged files up ahead of their commits, so that those need not wait for the store.
//!
//! A worker can only vouch for a file. Whatever it does not find, or not in time, the catalog looks up
//! and judges. So it does a run's first files, which show that it sees the store as the workers do.
//! Its next files wait for that verdict, or thousands would queue for the catalog's lookups.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use rebundle_model::catalog_link::MAX_CALLS_PER_REQUEST;
use rebundle_model::worker_link::{Staged, ToWorker};
use rebundle_model::{JobId, RunId, Tick};

use crate::run::Run;
use crate::{Action, Config, LinkId, Rare, Scheduler};

/// The jobs in one message.
const AT_ONCE: usize = 64;
/// The catalog would wait for a slow part of the store no less, and has fewer places to wait in.
const PATIENCE: Duration = Duration::from_secs(15);
/// The last lookups, for which the catalog is idle, are given to a second worker after this long.
const BACKED_UP_AFTER: Duration = Duration::from_secs(1);
/// A run of more bundles needs only so many first files. Each request with some waits for its slowest,
/// and until the last has been answered the catalog's other turns go unused.
const LARGE_RUN: u64 = 2048;
const FIRST_FILES_OF_LARGE_RUN: u64 = 32;
/// Some of a run's first files may be slow, or lose to a newer run. It gets this part more of them.
const SPARE_PART: u64 = 4;
/// If they have shown nothing by then, the catalog looks up all until they have.
const PATIENCE_WITH_FIRST: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Looks {
    asked: BTreeMap<JobId, Asked>,
    /// Workers take turns.
    last_link: Option<LinkId>,
    first_files: BTreeMap<RunId, FirstFiles>,
}

struct Asked {
    since: Tick,
    /// The first answer of either counts.
    link: LinkId,
    backup: Option<LinkId>,
}

#[derive(Default)]
struct FirstFiles {
    count: u64,
    /// The jobs after them, and since when they wait.
    waiting: Vec<JobId>,
    since: Option<Tick>,
    is_given_up: bool,
}

impl Looks {
    /// Of the jobs that wait for the verdict on their run's first files.
    pub fn remove_waiting(&mut self, run: &RunId, mut leaves: impl FnMut(&JobId) -> bool) {
        if let Some(first) = self.first_files.get_mut(run) {
            first.waiting.retain(|job| !leaves(job));
        }
    }
}

/// None if the catalog is to look up all.
fn first_files_of(run: &Run, config: &Config) -> Option<u64> {
    let most = if run.counts.total > LARGE_RUN { FIRST_FILES_OF_LARGE_RUN } else { u64::MAX };
    config.workers_look_after.map(|it| it.min(most))
}

fn has_shown_enough(run: &Run, config: &Config) -> bool {
    first_files_of(run, config).is_some_and(|it| run.sound_files >= it)
}

impl Scheduler {
    /// For a job that has just been sealed.
    pub(super) fn await_lookup(&mut self, job: &JobId) {
        let Some(enough) = first_files_of(&self.runs[&job.run], &self.config) else { return };
        let files = self.sealed_mut(job).map_or(0, |(_, sealed)| sealed.manifest.files().len());
        if job.generation > 0 || files == 0 {
            return;
        }
        if !self.workers_may_vouch(&job.run)
            && let first = self.catalog.looks.first_files.entry(job.run.clone()).or_default()
            && !first.is_given_up
        {
            if first.count < enough + enough / SPARE_PART {
                return first.count += files as u64;
            }
            first.waiting.push(job.clone());
            first.since.get_or_insert(self.now.tick);
            self.out.count(Rare::FirstFilesAwaited);
        } else {
            self.catalog.lookahead.add(job.clone());
        }
        self.catalog.queue.await_look(job.clone());
    }

    pub(super) fn workers_may_vouch(&self, run: &RunId) -> bool {
        has_shown_enough(&self.runs[run], &self.config)
    }

    pub(super) fn judge_first_files(&mut self) {
        let now = self.now.tick;
        self.catalog.looks.first_files.retain(|id, first| {
            let run = self.runs.get(id).filter(|it| it.is_working());
            if run.is_some_and(|it| has_shown_enough(it, &self.config)) {
                first.waiting.drain(..).for_each(|it| self.catalog.lookahead.add(it));
                return false;
            }
            if let Some(since) = first.since
                && (now - since >= PATIENCE_WITH_FIRST
                    || run.is_none_or(|it| it.sealed <= first.waiting.len() as u64))
            {
                first.waiting.drain(..).for_each(|it| self.catalog.lookahead.add(it));
                (first.since, first.is_given_up) = (None, true);
            }
            run.is_some()
        });
    }

    pub(super) fn ask_for_lookups(&mut self, jobs: Vec<Staged>) {
        for jobs in &jobs.into_iter().chunks(AT_ONCE) {
            let Some(link) = self.fleet.next_responsive(self.catalog.looks.last_link) else {
                jobs.for_each(|it| self.end_look(it.job, None));
                continue;
            };
            self.catalog.looks.last_link = Some(link);
            self.ask_worker(link, jobs.collect());
        }
    }

    fn ask_worker(&mut self, link: LinkId, jobs: Vec<Staged>) {
        for Staged { job, .. } in &jobs {
            let first = Asked { since: self.now.tick, link, backup: None };
            let asked = self.catalog.looks.asked.entry(job.clone());
            asked.and_modify(|it| it.backup = Some(link)).or_insert(first);
        }
        self.out.act(Action::ToWorker { link, message: ToWorker::LookUp(jobs) });
    }

    pub(crate) fn on_looked_up(&mut self, link: LinkId, found: Vec<(JobId, bool)>) {
        for (job, is_seen) in found {
            let was_asked = |it: &Asked| it.link == link || it.backup == Some(link);
            if !self.catalog.looks.asked.get(&job).is_some_and(was_asked) {
                continue;
            }
            self.catalog.looks.asked.remove(&job);
            self.out.count(if is_seen { Rare::SeenByWorker } else { Rare::MissedByWorker });
            if let Some(run) = self.runs.get_mut(&job.run).filter(|_| !is_seen) {
                run.sound_files = 0;
            }
            self.end_look(job, is_seen.then_some(self.now.tick));
        }
    }

    pub(crate) fn sweep_looks(&mut self) {
        let is_lost = |_: &JobId, Asked { since, link, .. }: &mut Asked| {
            self.now.tick - *since >= PATIENCE || !self.fleet.is_responsive(*link)
        };
        for (job, _) in self.catalog.looks.asked.extract_if(.., is_lost).collect_vec() {
            self.out.count(Rare::LookGivenUp);
            self.end_look(job, None);
        }
        self.back_up_last_lookups();
    }

    fn back_up_last_lookups(&mut self) {
        let (link, now) = (&self.catalog, self.now.tick);
        if link.queue.awaiting_looks() + link.queue.waiting_commits() > MAX_CALLS_PER_REQUEST {
            return;
        }
        let is_late = |it: &Asked| it.backup.is_none() && now - it.since >= BACKED_UP_AFTER;
        let late = link.looks.asked.iter().filter(|(_, it)| is_late(it));
        for (slow, job) in late.map(|(job, it)| (it.link, job.clone())).collect_vec() {
            if let Some(other) = self.fleet.next_responsive(Some(slow)).filter(|it| *it != slow)
                && let Some((_, sealed)) = self.sealed_mut(&job)
            {
                let files = sealed.manifest.files().to_vec();
                self.ask_worker(other, vec![Staged { job, files }]);
            }
        }
    }
}

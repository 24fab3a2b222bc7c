//! Has workers look staged files up ahead of their commits, so that those need not wait for the store.
//!
//! A worker can only vouch for a file. Whatever it does not find, or not in time, the catalog looks up
//! and judges. So it does a run's first files, which show that it sees the store as the workers do.
//! Its next files wait for that verdict, or thousands would queue for the catalog's lookups.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use rebundle_model::worker_link::{Staged, ToWorker};
use rebundle_model::{JobId, RunId, Tick};

use crate::{Action, LinkId, Rare, Scheduler};

/// The jobs in one message.
const AT_ONCE: usize = 64;
/// The catalog would wait for a slow part of the store no less, and has fewer places to wait in.
const PATIENCE: Duration = Duration::from_secs(15);
/// Some of a run's first files may be slow, or lose to a newer run. It gets this part more of them.
const SPARE_PART: u64 = 4;
/// If they have shown nothing by then, the catalog looks up all until they have.
const PATIENCE_WITH_FIRST: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Looks {
    asked: BTreeMap<JobId, (LinkId, Tick)>,
    /// Workers take turns.
    last_link: Option<LinkId>,
    first_files: BTreeMap<RunId, FirstFiles>,
}

#[derive(Default)]
struct FirstFiles {
    count: u64,
    /// The jobs after them, and since when they wait.
    waiting: Vec<JobId>,
    since: Option<Tick>,
    is_given_up: bool,
}

impl Scheduler {
    /// For a job that has just been sealed.
    pub(super) fn await_lookup(&mut self, job: &JobId) {
        let Some(enough) = self.config.workers_look_after else { return };
        let files = self.sealed_mut(job).map_or(0, |(_, sealed)| sealed.manifest.files().len());
        if job.generation > 0 || files == 0 {
            return;
        }
        if self.runs[&job.run].sound_files >= enough {
            self.catalog.lookahead.add(job.clone());
        } else {
            let first = self.catalog.looks.first_files.entry(job.run.clone()).or_default();
            if first.is_given_up || first.count < enough + enough / SPARE_PART {
                return first.count += files as u64;
            }
            first.waiting.push(job.clone());
            first.since.get_or_insert(self.now.tick);
            self.out.count(Rare::FirstFilesAwaited);
        }
        self.catalog.queue.await_look(job.clone());
    }

    pub(super) fn judge_first_files(&mut self) {
        let now = self.now.tick;
        self.catalog.looks.first_files.retain(|id, first| {
            let run = self.runs.get(id).filter(|it| it.is_working());
            if run.is_some_and(|it| Some(it.sound_files) >= self.config.workers_look_after) {
                first.waiting.drain(..).for_each(|it| self.catalog.lookahead.add(it));
                return false;
            }
            if let Some(since) = first.since
                && (now - since >= PATIENCE_WITH_FIRST
                    || run.is_none_or(|it| it.sealed <= first.waiting.len() as u64))
            {
                first.waiting.drain(..).for_each(|it| self.catalog.queue.looked(it, None));
                (first.since, first.is_given_up) = (None, true);
            }
            run.is_some()
        });
    }

    pub(super) fn ask_for_lookups(&mut self, jobs: Vec<Staged>) {
        for jobs in &jobs.into_iter().chunks(AT_ONCE) {
            let looks = &mut self.catalog.looks;
            let Some(link) = self.fleet.next_responsive(looks.last_link) else {
                jobs.for_each(|it| self.catalog.queue.looked(it.job, None));
                continue;
            };
            let jobs = jobs.collect_vec();
            looks.last_link = Some(link);
            looks.asked.extend(jobs.iter().map(|it| (it.job.clone(), (link, self.now.tick))));
            self.out.act(Action::ToWorker { link, message: ToWorker::LookUp(jobs) });
        }
    }

    pub(crate) fn on_looked_up(&mut self, link: LinkId, found: Vec<(JobId, bool)>) {
        for (job, is_seen) in found {
            if self.catalog.looks.asked.get(&job).is_none_or(|it| it.0 != link) {
                continue;
            }
            self.catalog.looks.asked.remove(&job);
            self.out.count(if is_seen { Rare::SeenByWorker } else { Rare::MissedByWorker });
            if let Some(run) = self.runs.get_mut(&job.run).filter(|_| !is_seen) {
                run.sound_files = 0;
            }
            self.catalog.queue.looked(job, is_seen.then_some(self.now.tick));
        }
    }

    pub(crate) fn sweep_looks(&mut self) {
        let is_lost = |_: &JobId, (link, asked): &mut (LinkId, Tick)| {
            self.now.tick - *asked >= PATIENCE || !self.fleet.is_responsive(*link)
        };
        for (job, _) in self.catalog.looks.asked.extract_if(.., is_lost) {
            self.out.count(Rare::LookGivenUp);
            self.catalog.queue.looked(job, None);
        }
    }
}

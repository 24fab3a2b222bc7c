//! Has workers look staged files up while their manifests become durable, so that the commits need
//! not wait for the store.
//!
//! A worker can only vouch for a file. Whatever it does not find, or not in time, the catalog looks up
//! and judges. So it does a run's first files, which show that it sees the store as the workers do.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use itertools::Itertools;
use rebundle_model::worker_link::{Staged, ToWorker};
use rebundle_model::{JobId, Tick};

use crate::{Action, LinkId, Rare, Scheduler};

/// The jobs in one message.
const AT_ONCE: usize = 64;
/// The catalog would wait for a slow part of the store no less, and has fewer places to wait in.
const PATIENCE: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Looks {
    due: Vec<Staged>,
    asked: BTreeMap<JobId, (LinkId, Tick)>,
    /// Workers take turns.
    last_link: Option<LinkId>,
}

impl Scheduler {
    /// For a job that has just been sealed.
    pub(crate) fn look_ahead(&mut self, job: &JobId) {
        self.prepare_kept_files(job);
        let sound = self.runs[&job.run].sound_files;
        if job.generation == 0
            && self.config.workers_look_after.is_some_and(|files| sound >= files)
            && let Some((_, sealed)) = self.sealed_mut(job)
            && !sealed.manifest.files().is_empty()
        {
            let files = sealed.manifest.files().to_vec();
            self.catalog.looks.due.push(Staged { job: job.clone(), files });
            self.catalog.queue.await_look(job.clone());
        }
    }

    pub(super) fn ask_for_looks(&mut self) {
        for jobs in &mem::take(&mut self.catalog.looks.due).into_iter().chunks(AT_ONCE) {
            let looks = &mut self.catalog.looks;
            let Some(link) = self.fleet.next_responsive(looks.last_link) else {
                jobs.for_each(|it| self.catalog.queue.looked(it.job, false));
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
            self.catalog.queue.looked(job, is_seen);
        }
    }

    pub(crate) fn sweep_looks(&mut self) {
        let is_lost = |_: &JobId, (link, asked): &mut (LinkId, Tick)| {
            self.now.tick - *asked >= PATIENCE || !self.fleet.is_responsive(*link)
        };
        for (job, _) in self.catalog.looks.asked.extract_if(.., is_lost) {
            self.out.count(Rare::LookGivenUp);
            self.catalog.queue.looked(job, false);
        }
    }
}

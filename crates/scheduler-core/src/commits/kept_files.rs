//! Has the catalog read the files that jobs will keep or restore, before their commits are sent.
//!
//! Only the catalog knows those files, and it judges them at the swap as ever. This just keeps a commit
//! back until the reading has ended, so that no request waits for the store, or is sent in vain.
//! The catalog trusts a reading only for a moment, so one that has waited in line is renewed as its turn nears.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use itertools::Itertools;
use rebundle_model::catalog_link::{Commit, MAX_CALLS_PER_REQUEST};
use rebundle_model::inspection_link::InspectReply;
use rebundle_model::job::Manifest;
use rebundle_model::{JobId, RunId, Tick};

use crate::{Action, IndexMap, Rare, Scheduler};

/// A run's jobs gather until they are this many, or for this long. Each message becomes an inspection.
const ENOUGH_JOBS: usize = 256;
const GATHER_FOR: Duration = Duration::from_millis(200);
/// A commit then goes anyway, and shows in its run's status what it waits for.
const PATIENCE: Duration = Duration::from_secs(30);
/// The readings for this many of the next requests are renewed, once they are this old.
const REQUESTS_AHEAD: usize = 3;
const RENEW_AFTER: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(super) struct KeptFiles {
    /// Each run's with the time at which they go.
    due: BTreeMap<RunId, (Tick, Vec<Commit>)>,
    asked: IndexMap<JobId, Tick>,
    /// The jobs in line, each with the time of its reading or last renewal.
    read: IndexMap<JobId, Tick>,
}

impl KeptFiles {
    pub fn leave_line(&mut self, job: &JobId) {
        self.read.swap_remove(job);
    }
}

impl Scheduler {
    /// For a job that has just been sealed. The requests of a short run are too few to matter.
    pub(super) fn await_reading(&mut self, job: &JobId) {
        let bundles = self.runs[&job.run].counts.total;
        if self.config.workers_look_after.is_some_and(|files| bundles > files)
            && let Some((_, sealed)) = self.sealed_mut(job)
            && matches!(sealed.manifest, Manifest::Restore | Manifest::Unchanged(_))
            && sealed.manifest.digest().is_none_or(|it| it.rows > 0)
        {
            self.catalog.queue.await_look(job.clone());
            self.catalog.lookahead.add(job.clone());
        }
    }

    /// For such a job, once its turn is near.
    pub(super) fn gather_reading(&mut self, job: JobId, manifest: Manifest) {
        if !self.inspections.is_linked() {
            return self.end_look(job, None);
        }
        let due = self.catalog.kept_files.due.entry(job.run.clone());
        due.or_insert((self.now.tick + GATHER_FOR, Vec::new())).1.push(Commit { job, manifest });
    }

    pub(super) fn ask_to_prepare(&mut self) {
        let (KeptFiles { due, asked, .. }, now) = (&mut self.catalog.kept_files, self.now.tick);
        let goes = |run: &RunId, (at, commits): &mut (Tick, Vec<Commit>)| {
            *at <= now
                || commits.len() >= ENOUGH_JOBS
                || self.runs.get(run).is_none_or(|it| it.awaits_only_outcomes())
        };
        for (_, (_, commits)) in due.extract_if(.., goes) {
            asked.extend(commits.iter().map(|it| (it.job.clone(), now)));
            for commits in &commits.into_iter().chunks(MAX_CALLS_PER_REQUEST) {
                self.out.act(Action::Inspected(InspectReply::Prepare(commits.collect())));
            }
        }
        if let Some(next) = due.values().map(|(at, _)| *at).min() {
            self.wake_at(next);
        }
    }

    pub(crate) fn on_prepared(&mut self, jobs: Vec<JobId>) {
        for job in jobs {
            if self.catalog.kept_files.asked.swap_remove(&job).is_some() {
                self.catalog.kept_files.read.insert(job.clone(), self.now.tick);
                self.end_look(job, Some(self.now.tick));
            }
        }
    }

    /// For when the catalog has answered, which shows that the line moves. No commit waits for this.
    pub(super) fn renew_readings(&mut self) {
        let (link, now) = (&mut self.catalog, self.now.tick);
        if link.kept_files.read.is_empty() || link.quota.is_limited(now) || link.pace.is_slow() {
            return;
        }
        let mut aged = Vec::new();
        for job in link.queue.next_in_line(REQUESTS_AHEAD, MAX_CALLS_PER_REQUEST) {
            if let Some(at) =
                link.kept_files.read.get_mut(job).filter(|at| now - **at >= RENEW_AFTER)
            {
                *at = now;
                aged.push(job.clone());
            }
        }
        let commit =
            |job| Some(Commit { manifest: self.sealed_mut(&job)?.1.manifest.clone(), job });
        for commits in
            aged.into_iter().filter_map(commit).collect_vec().chunks(MAX_CALLS_PER_REQUEST)
        {
            self.out.act(Action::Inspected(InspectReply::Prepare(commits.to_vec())));
        }
    }

    pub(crate) fn sweep_kept_files(&mut self) {
        let is_overdue = |_: &JobId, asked: &mut Tick| self.now.tick - *asked >= PATIENCE;
        for (job, _) in self.catalog.kept_files.asked.extract_if(.., is_overdue).collect_vec() {
            self.out.count(Rare::LookGivenUp);
            self.end_look(job, None);
        }
    }

    pub(crate) fn give_up_on_kept_files(&mut self) {
        let KeptFiles { due, asked, .. } = mem::take(&mut self.catalog.kept_files);
        let due = due.into_values().flat_map(|(_, commits)| commits).map(|it| it.job);
        asked.into_keys().chain(due).for_each(|job| self.end_look(job, None));
    }
}

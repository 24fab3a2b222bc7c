//! Keeps a run from losing nine tenths of the rows in its range, unless it is allowed to.
//!
//! Until a run has made more than a tenth of the rows that it would replace, its finished jobs are
//! held back. They keep their results and stay unsealed, so the table is as it was, and a takeover
//! or a resume finds them like any other results. From then on the run is not guarded.
//!
//! The rows to replace change as other runs commit. An estimate that is too high only delays
//! commits, and a run is refused only by a fresh count from the catalog.

use std::collections::BTreeMap;

use itertools::Itertools;
use rebundle_model::table::loses_most_rows;
use rebundle_model::worker_link::Failure;
use rebundle_model::{BundleId, RunId};

use super::start::is_older;
use crate::config::sabotaged;
use crate::job::{Accepted, Job, Working};
use crate::run::{Phase, Run};
use crate::stored::Stop;
use crate::{Rare, Scheduler};

/// The jobs whose results tile their input, and are not sealed.
#[derive(Default)]
pub(crate) struct HeldBack {
    jobs: BTreeMap<BundleId, u64>,
    rows: u64,
}

impl HeldBack {
    pub fn len(&self) -> u64 {
        self.jobs.len() as u64
    }

    pub fn remove(&mut self, bundle: BundleId) {
        self.rows -= self.jobs.remove(&bundle).unwrap_or(0);
    }

    fn insert(&mut self, bundle: BundleId, job: &Working) {
        self.remove(bundle);
        let rows = job.accepted.iter().map(Accepted::rows).sum();
        self.jobs.insert(bundle, rows);
        self.rows += rows;
    }

    fn would_shrink(&self, rows_before: u64) -> bool {
        loses_most_rows(self.rows, rows_before)
    }
}

impl Run {
    fn has_held_back_all_it_has_left(&self) -> bool {
        self.is_working() && self.held_back.len() > 0 && self.held_back.len() == self.unsealed()
    }
}

impl Scheduler {
    pub(crate) fn seal_or_hold_back(&mut self, id: &RunId, bundle: BundleId) {
        let run = self.runs.get_mut(id).expect("only an unfinished run's jobs change");
        if !run.header.guarded {
            return self.seal_results(id, bundle);
        }
        run.held_back.insert(bundle, run.jobs[&bundle].working().expect("it is not sealed"));
        let rows_before = self.most_rows_before(id);
        if !self.runs[id].held_back.would_shrink(rows_before) || sabotaged!(self.config, NoHoldBack)
        {
            return self.lift_guard(id);
        }
        self.out.count(Rare::HeldBack);
        self.revoke_all(id, bundle);
        self.out.write(self.runs[id].save_job(bundle));
        self.refresh(id, bundle);
        self.count_rows_if_all_is_held_back(id);
    }

    /// For a run that has just been given its inputs, after a takeover or a resume.
    pub(super) fn recover_held_back(&mut self, id: &RunId) {
        let run = self.runs.get_mut(id).expect("only an unfinished run starts");
        let Some(inputs) = run.inputs.as_ref().filter(|_| run.header.guarded) else { return };
        let working = run.jobs.iter().filter_map(|(bundle, job)| Some((*bundle, job.working()?)));
        for (bundle, job) in working.filter(|(bundle, job)| job.is_tiled(inputs.extent(*bundle))) {
            self.out.count(Rare::HeldBackRecovered);
            run.held_back.insert(bundle, job);
            // Or it could be chosen as a probe, which would never be leased.
            run.record.proven |= inputs.has_rows(bundle);
        }
        if sabotaged!(self.config, GuardLostOnRecovery) && run.held_back.len() > 0 {
            self.lift_guard(id);
        }
        self.count_rows_if_all_is_held_back(id);
    }

    /// No fewer than the rows that the run would replace, as far as this scheduler has heard.
    fn most_rows_before(&self, id: &RunId) -> u64 {
        let run = &self.runs[id];
        let is_at_work_below = |other: &&Run| {
            is_older(&other.header, &run.header)
                && other.header.summary.is_none()
                && other.spec.bundles.intersects(&run.spec.bundles)
        };
        let at_open = run.header.opened.as_ref().and_then(|opened| opened.rows_before);
        // One that has committed nothing yet may at any moment.
        let growing = self.runs.values().filter(is_at_work_below).map(|it| it.rows.max(1));
        at_open.unwrap_or(0) + run.header.rows_added + growing.sum::<u64>()
    }

    /// What this run has committed may be new since the guarded runs above it were opened.
    pub(super) fn tell_guarded_runs(&mut self, id: &RunId) {
        let (older, bundles) = (self.runs[id].header.clone(), self.runs[id].spec.bundles.clone());
        let rows = older.summary.as_ref().map_or(0, |summary| summary.rows);
        let is_refused = |run: &Run| run.phase == Phase::Answered && run.header.opened.is_none();
        let overlapping = (self.runs.values_mut())
            .filter(|run| !is_refused(run) && run.spec.bundles.intersects(&bundles));
        for header in overlapping.map(|run| &mut run.header).chain(self.ended.values_mut()) {
            let may_be_newer = is_older(&older, header)
                || (header.opened.is_none() && header.target == older.target);
            if may_be_newer && header.guarded && !header.closing && rows > 0 {
                header.rows_added += rows;
                self.out.write(header.save());
            }
        }
    }

    pub(super) fn count_rows_if_all_is_held_back(&mut self, id: &RunId) {
        if self.runs[id].has_held_back_all_it_has_left() {
            self.catalog.control.count_rows(id.clone());
        }
    }

    pub(crate) fn on_rows_counted(&mut self, id: &RunId, rows_before: u64) {
        let Some(run) = self.runs.get_mut(id).filter(|run| run.has_held_back_all_it_has_left())
        else {
            return;
        };
        run.header.opened.as_mut().expect("it has results").rows_before = Some(rows_before);
        if !run.held_back.would_shrink(rows_before) {
            self.out.count(Rare::GuardLiftedByCount);
            return self.lift_guard(id);
        }
        // The failed bundles may have the rows, so a resumed run is judged again.
        if run.jobs.values().filter_map(Job::verdict).any(|it| it.failure().is_some()) {
            return self.stop(id, Stop::FailsEverywhere);
        }
        self.out.count(Rare::ShrinkRefused);
        let rows = run.held_back.rows;
        let cause =
            format!("the run would leave {rows} of {rows_before} rows, without `--allow-shrink`");
        for bundle in run.held_back.jobs.keys().copied().collect_vec() {
            self.give_up(id, bundle, Failure { cause: cause.clone(), detail: None });
        }
        self.stop(id, Stop::Shrinks { rows });
    }

    /// In one write with the seals, so no run is ever guarded with a manifest of files.
    fn lift_guard(&mut self, id: &RunId) {
        let run = self.runs.get_mut(id).expect("only an unfinished run seals");
        run.header.guarded = false;
        self.out.write(run.header.save());
        for bundle in std::mem::take(&mut run.held_back).jobs.into_keys() {
            self.seal_results(id, bundle);
        }
    }
}

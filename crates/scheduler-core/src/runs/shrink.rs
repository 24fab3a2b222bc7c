//! Holds a run's finished jobs back until the catalog has found that it loses under nine tenths of
//! the rows in its range.
//!
//! They keep their results and stay unsealed, so the table is as it was, and a takeover or a resume
//! finds them like any other results. The scheduler only chooses when to ask.
//!
//! An older run that resumes can fill the range after that. The rest of the jobs are then held back again.

use std::collections::BTreeMap;

use itertools::Itertools;
use rebundle_model::catalog_link::RowCount;
use rebundle_model::spot_check::SpotCheck;
use rebundle_model::worker_link::Failure;
use rebundle_model::{BundleId, RunId};

use super::start::is_older;
use crate::config::sabotaged;
use crate::job::{Accepted, Job, Working};
use crate::run::Run;
use crate::stored::{Header, Stop};
use crate::{Rare, Scheduler};

/// The jobs whose results tile their input, and are not sealed.
#[derive(Default)]
pub(crate) struct HeldBack {
    jobs: BTreeMap<BundleId, u64>,
    rows: u64,
    /// Of those, the rows that the catalog last found to be in newer runs' bundles.
    overtaken_rows: u64,
    /// How many jobs have left. Another may have come in the place of one, with as many rows.
    departures: u64,
    /// How many older runs on its table have ended. Each may have added rows since a count.
    older_ended: u64,
    /// This scheduler recorded the run, and no other run on its table has ended since.
    pub(super) no_rival_has_ended: bool,
}

/// What was held back when the catalog was asked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Offer {
    jobs: u64,
    rows: u64,
    departures: u64,
    older_ended: u64,
}

impl HeldBack {
    pub fn len(&self) -> u64 {
        self.jobs.len() as u64
    }

    pub fn remove(&mut self, bundle: BundleId) {
        if let Some(rows) = self.jobs.remove(&bundle) {
            self.rows -= rows;
            self.departures += 1;
        }
    }

    fn insert(&mut self, bundle: BundleId, job: &Working) {
        self.remove(bundle);
        let rows = job.accepted.iter().map(Accepted::rows).sum();
        self.jobs.insert(bundle, rows);
        self.rows += rows;
    }

    pub fn offer(&self) -> Offer {
        let &Self { rows, departures, older_ended, .. } = self;
        Offer { jobs: self.len(), rows, departures, older_ended }
    }

    /// Whether every job of that offer is still here, with the same results.
    pub(super) fn still_has(&self, offer: Offer) -> bool {
        self.departures == offer.departures
    }

    pub fn rows_by_bundle(&self) -> Vec<(BundleId, u64)> {
        self.jobs.iter().map(|(bundle, rows)| (*bundle, *rows)).filter(|it| it.1 > 0).collect()
    }
}

impl Run {
    pub(crate) fn holds_back(&self) -> bool {
        self.header.guarded || self.header.awaits_trial
    }

    fn hold_back(&mut self, bundle: BundleId) {
        self.held_back.insert(bundle, self.jobs[&bundle].working().expect("it is not sealed"));
    }

    pub(super) fn has_held_back_all_it_has_left(&self) -> bool {
        self.held_back.len() == self.unsealed()
    }

    /// The catalog's last count.
    fn rows_before(&self) -> Option<u64> {
        self.header.opened.as_ref()?.rows_before
    }

    fn seems_to_shrink(&self) -> bool {
        let after = (self.rows + self.held_back.rows).saturating_sub(self.held_back.overtaken_rows);
        RowCount { before: self.rows_before().unwrap_or(0), after }.shrinks()
            && !self
                .spot_check()
                .is_some_and(|it| it.passes(|at| self.held_back.jobs.get(&at).copied()))
    }

    /// Whether commits that its first release let go are still on their way.
    fn is_draining(&self) -> bool {
        self.header.was_released && self.sealed > 0
    }

    /// Whether it may add rows where the `newer` run is to replace them.
    fn is_beneath(&self, newer: &Self) -> bool {
        is_older(&self.header, &newer.header)
            && self.header.summary.is_none()
            && self.spec.bundles.intersects(&newer.spec.bundles)
    }

    pub fn spot_check(&self) -> Option<&SpotCheck> {
        self.header.opened.as_ref()?.spot_check.as_deref()
    }
}

impl Scheduler {
    pub(crate) fn seal_or_hold_back(&mut self, id: &RunId, bundle: BundleId) {
        let run = self.runs.get_mut(id).expect("only an unfinished run's jobs change");
        if !run.holds_back() {
            return self.seal_results(id, bundle);
        }
        run.hold_back(bundle);
        self.note_computed(id, bundle, true);
        if self.has_nothing_to_replace(id) || sabotaged!(self.config, NoHoldBack) {
            return self.lift_guard(id);
        }
        self.out.count(Rare::HeldBack);
        self.revoke_all(id, bundle);
        self.save_job(id, bundle);
        self.refresh(id, bundle);
        self.ask_for_release(id);
    }

    /// For a run that has just been given its inputs, after a takeover or a resume.
    pub(super) fn recover_held_back(&mut self, id: &RunId) {
        let run = self.runs.get_mut(id).expect("only an unfinished run starts");
        run.begin_trial();
        let Some(inputs) = run.inputs.as_ref().filter(|_| run.holds_back()) else { return };
        let tiled =
            run.jobs.single().keys().filter(|it| run.is_tiled(**it) && !run.needs_review(**it));
        for (bundle, has_rows) in tiled.map(|it| (*it, inputs.has_rows(*it))).collect_vec() {
            self.out.count(Rare::HeldBackRecovered);
            let run = self.runs.get_mut(id).expect("it was just there");
            run.hold_back(bundle);
            // Or it could be chosen as a probe, which would never be leased.
            run.record.proven |= has_rows;
            self.note_computed(id, bundle, true);
        }
        if sabotaged!(self.config, GuardLostOnRecovery) && self.runs[id].held_back.len() > 0 {
            self.lift_guard(id);
        }
        self.ask_for_release(id);
    }

    /// Such a run saves the request. Should an older run come late, the catalog guards its swaps.
    fn has_nothing_to_replace(&self, id: &RunId) -> bool {
        let run = &self.runs[id];
        run.rows_before() == Some(0)
            && run.held_back.no_rival_has_ended
            && !self.has_older_run_at_work(run)
    }

    fn has_older_run_at_work(&self, run: &Run) -> bool {
        self.runs.values().any(|other| other.is_beneath(run))
    }

    /// For a run that is about to start. The released runs above it are guarded again, and it may
    /// start once their sealed jobs have settled. Those would be judged one by one against its rows.
    pub(super) fn guard_newer_runs(&mut self, id: &RunId) -> bool {
        let older = &self.runs[id];
        let above = self.runs.values().filter(|it| it.header.was_released && older.is_beneath(it));
        // A parked run sends no commit.
        let above = above.filter(|it| !self.panics.is_parked(it.id()));
        let mut may_start = true;
        for id in above.map(|it| it.id().clone()).collect_vec() {
            let run = self.runs.get_mut(&id).expect("it was just there");
            // Even a sealed job may fail, and be made again.
            if !run.header.guarded && run.sealed + run.unsealed() > 0 {
                self.out.count(Rare::GuardedAgain);
                run.header.guarded = true;
                self.out.write(run.header.save());
            }
            may_start &= !run.is_draining();
        }
        may_start
    }

    pub(super) fn start_older_runs(&mut self, id: &RunId) {
        let Some(run) = self.runs.get(id).filter(|it| it.header.was_released && it.sealed == 0)
        else {
            return;
        };
        let beneath = self.active.iter().filter(|it| self.runs[*it].is_beneath(run));
        beneath.cloned().collect_vec().iter().for_each(|it| self.start(it));
    }

    /// The runs on its table may have waited for this one to end, and their counts are outdated.
    pub(super) fn tell_guarded_runs(&mut self, ended: &RunId) {
        let Header { target, opened, .. } = &self.runs[ended].header;
        let table = opened.as_ref().map(|opened| opened.table);
        let rivals =
            self.runs.values().filter(|it| it.header.target == *target || it.table() == table);
        for id in rivals.map(|run| run.id().clone()).collect_vec() {
            let is_newer = is_older(&self.runs[ended].header, &self.runs[&id].header);
            let held_back = &mut self.runs.get_mut(&id).expect("it was just there").held_back;
            held_back.no_rival_has_ended = false;
            held_back.older_ended += u64::from(is_newer);
            self.ask_for_release(&id);
        }
    }

    /// While an older run is filling the range, a count would soon be too low. The run then waits
    /// for that one's end or its own, never for the other alone, which may be queued behind it.
    pub(super) fn ask_for_release(&mut self, id: &RunId) {
        let run = &self.runs[id];
        if !run.is_working() || run.held_back.len() == 0 || run.is_draining() {
            return;
        }
        if run.header.awaits_trial {
            self.ask_for_trial(id);
        } else if run.has_held_back_all_it_has_left()
            || !(run.seems_to_shrink() || self.has_older_run_at_work(run))
        {
            self.catalog.control.release(id.clone());
        }
    }

    pub(crate) fn on_rows_counted(&mut self, id: &RunId, offer: Offer, count: RowCount) {
        let Some(run) = self.runs.get(id).filter(|run| run.is_working() && run.header.guarded)
        else {
            return;
        };
        let is_whole = offer == run.held_back.offer() && run.has_held_back_all_it_has_left();
        // The catalog would judge the swaps by part of this run's rows, against all of the older one's.
        if !is_whole
            && (self.has_older_run_at_work(run) || offer.older_ended != run.held_back.older_ended)
        {
            return self.ask_for_release(id);
        }
        let run = self.runs.get_mut(id).expect("it was just there");
        if run.seems_to_shrink() && !count.shrinks() {
            self.out.count(Rare::GuardLiftedByCount);
        }
        let opened = run.header.opened.as_mut().expect("it has results");
        // Either it has served, or the table has changed since it was drawn.
        (opened.rows_before, opened.spot_check) = (Some(count.before), None);
        if !count.shrinks() {
            return self.lift_guard(id);
        }
        run.held_back.overtaken_rows = (run.rows + offer.rows).saturating_sub(count.after);
        if !is_whole {
            return self.ask_for_release(id);
        }
        // The failed bundles may have the rows, so a resumed run is judged again.
        if run.jobs.single().values().filter_map(Job::verdict).any(|it| it.failure().is_some()) {
            return self.stop(id, Stop::FailsEverywhere);
        }
        self.out.count(Rare::ShrinkRefused);
        let RowCount { before, after: rows } = count;
        let mut cause =
            format!("the run would leave {rows} of {before} rows, without `--allow-shrink`");
        let was_released = run.header.was_released;
        if was_released {
            cause += "; an older run has filled these blocks since this one began to commit";
        }
        for bundle in run.held_back.jobs.keys().copied().collect_vec() {
            self.give_up(id, bundle, Failure { cause: cause.clone(), detail: None });
        }
        // That stop says that the table is as it was.
        if was_released { self.end_if_finished(id) } else { self.stop(id, Stop::Shrinks { rows }) }
    }

    /// In one write with the seals, so no run has a manifest of files before its release.
    pub(super) fn lift_guard(&mut self, id: &RunId) {
        self.end_trial(id);
        let run = self.runs.get_mut(id).expect("only an unfinished run seals");
        run.header.was_released |= run.header.guarded;
        run.header.guarded = false;
        self.out.write(run.header.save());
        for bundle in std::mem::take(&mut run.held_back).jobs.into_keys() {
            self.seal_results(id, bundle);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offer_of_one_bundle_is_not_taken_for_that_of_another_with_as_many_rows() {
        let mut held_back = HeldBack::default();
        held_back.insert(BundleId(1), &Working::default());
        let asked = held_back.offer();
        held_back.remove(BundleId(1));
        held_back.insert(BundleId(0), &Working::default());
        assert!(held_back.offer() != asked);
    }
}

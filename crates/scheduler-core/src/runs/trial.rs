//! Holds a run's finished jobs back until the catalog has found that none of its watched bundles loses
//! rows. Those are computed first, and the first loss ends the run, which has then changed nothing.
//!
//! Only the bundles that its submit was told of are watched, and the catalog judges each swap again.

use std::collections::BTreeSet;

use rebundle_model::catalog_link::{Call, Commit, FILES_PER_REQUEST};
use rebundle_model::worker_link::Failure;
use rebundle_model::{BundleId, RunId};

use super::Offer;
use crate::Scheduler;
use crate::run::Run;
use crate::stored::Stop;

/// A run that has this many to try does not wait for its others.
const LEAST_JOBS_PER_TRIAL: usize = 16;
const MOST_JOBS_PER_TRIAL: usize = 200;

/// How far a run's watched bundles have come.
#[derive(Default)]
pub(crate) struct Trial {
    uncomputed: BTreeSet<BundleId>,
    /// They are held back.
    untried: BTreeSet<BundleId>,
    /// Those of them that the catalog is asked about. It answers once it knows about all, so no more join them.
    asked: Vec<BundleId>,
}

impl Run {
    /// For a run that has just been brought into memory.
    pub(crate) fn prepare_trial(&mut self) {
        let replaces = self.header.diff.is_none() && self.header.repairs.is_none();
        self.header.awaits_trial |=
            !self.header.has_forecast && replaces && self.function().is_some();
    }

    /// For a run that is starting, before it takes up its results.
    pub(super) fn begin_trial(&mut self) {
        self.trial = Trial::default();
        if self.header.awaits_trial {
            let is_due = |it: &BundleId| self.is_watched(*it) && self.is_unsealed(*it);
            self.trial.uncomputed = self.spec.bundles.iter().filter(is_due).collect();
        }
    }

    /// Whether it has to wait for the watched ones to be computed.
    pub(crate) fn comes_after_trial(&self, bundle: BundleId) -> bool {
        !self.trial.uncomputed.is_empty() && !self.is_watched(bundle)
    }

    fn is_watched(&self, bundle: BundleId) -> bool {
        !self.header.has_forecast || self.function().is_some_and(|it| it.watched.contains(bundle))
    }

    fn has_failed_where_watched(&self) -> bool {
        self.jobs.single().iter().any(|(bundle, job)| {
            self.function().is_some_and(|it| it.watched.contains(*bundle))
                && job.verdict().is_some_and(|it| it.failure().is_some())
        })
    }

    /// With the bundles that it asks about.
    pub fn trial_call(&self) -> (Vec<BundleId>, Call) {
        let (mut commits, mut files) = (Vec::new(), 0);
        for &bundle in self.trial.asked.iter().filter(|it| self.trial.untried.contains(it)) {
            let manifest = self.manifest(bundle);
            files += manifest.files().len();
            commits.push(Commit { job: self.job_id(bundle), manifest });
            if files >= FILES_PER_REQUEST {
                break;
            }
        }
        (commits.iter().map(|it| it.job.bundle).collect(), Call::Try(commits))
    }
}

impl Scheduler {
    /// For a job that `is_held_back` from now on, or else has been sealed or settled.
    pub(crate) fn note_computed(&mut self, id: &RunId, bundle: BundleId, is_held_back: bool) {
        let run = self.runs.get_mut(id).expect("only an unfinished run's jobs change");
        if !run.header.awaits_trial || !run.is_watched(bundle) {
            return;
        }
        if is_held_back && !run.is_unchanged(bundle) {
            run.trial.untried.insert(bundle);
        } else {
            run.trial.untried.remove(&bundle);
        }
        if run.trial.uncomputed.remove(&bundle) && run.trial.uncomputed.is_empty() {
            self.offer_other_bundles(id);
        }
    }

    pub(super) fn end_trial(&mut self, id: &RunId) {
        let run = self.runs.get_mut(id).expect("only an unfinished run is tried");
        (run.header.awaits_trial, run.header.has_forecast) = (false, true);
        if !std::mem::take(&mut run.trial).uncomputed.is_empty() {
            self.offer_other_bundles(id);
        }
    }

    fn offer_other_bundles(&mut self, id: &RunId) {
        let run = &self.runs[id];
        if run.seat.is_some() && !run.has_held_back_all_it_has_left() {
            self.change_scan(id);
        }
    }

    pub(super) fn ask_for_trial(&mut self, id: &RunId) {
        let run = self.runs.get_mut(id).expect("only an unfinished run is tried");
        let (untried, has_all) = (run.trial.untried.len(), run.trial.uncomputed.is_empty());
        if has_all && untried == 0 && run.has_failed_where_watched() {
            // A resumed run is tried again.
            self.stop(id, Stop::FailsEverywhere);
        } else if has_all && untried == 0 {
            self.end_trial(id);
            let run = &self.runs[id];
            self.out.write(run.header.save());
            self.catalog.control.forget_release(id);
            if run.header.guarded { self.ask_for_release(id) } else { self.lift_guard(id) }
        } else if has_all || untried >= LEAST_JOBS_PER_TRIAL {
            let Trial { untried, asked, .. } = &mut run.trial;
            if asked.is_empty() {
                asked.extend(untried.iter().take(MOST_JOBS_PER_TRIAL));
            }
            self.catalog.control.release(id.clone());
        }
    }

    pub(crate) fn on_tried(
        &mut self,
        id: &RunId,
        (offer, tried): (Offer, Vec<BundleId>),
        refused: Vec<(BundleId, String)>,
    ) {
        let Some(run) = self.runs.get_mut(id).filter(|run| run.is_working()) else { return };
        run.trial.asked.clear();
        if !run.header.awaits_trial || !run.held_back.still_has(offer) {
            return self.ask_for_release(id);
        }
        if refused.is_empty() {
            tried.iter().for_each(|bundle| _ = run.trial.untried.remove(bundle));
            return self.ask_for_release(id);
        }
        let mandate = run.function().and_then(|it| it.mandate.as_ref());
        let skips_gaps = mandate.is_some_and(|it| it.ask().is_none_or(|it| it.skip_gaps));
        // An earlier release let it commit, so it must stay resumable or its table is left half rewritten.
        let has_committed = run.sealed > 0 || run.committed().next().is_some();
        let state = match (has_committed, skips_gaps) {
            (true, _) => format!("`rebundle resume {id}` does that"),
            (false, true) => "The run has changed nothing".into(),
            (false, false) => {
                "The run has changed nothing; `--skip-gaps` would write its other bundles".into()
            }
        };
        for (bundle, reason) in refused {
            self.give_up(id, bundle, Failure { cause: format!("{reason}. {state}"), detail: None });
        }
        self.stop(id, if has_committed { Stop::FailsEverywhere } else { Stop::LosesRows });
    }
}

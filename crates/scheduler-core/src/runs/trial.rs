//! Holds a run's finished jobs back until the catalog has found that none of them loses rows where an
//! input may have a hole. So a run that fails for that has changed nothing.
//!
//! Only the bundles that its submit was told of are tried, and the catalog judges each swap again.

use rebundle_model::catalog_link::{Call, Commit, FILES_PER_REQUEST};
use rebundle_model::worker_link::Failure;
use rebundle_model::{BundleId, RunId};

use super::Offer;
use crate::Scheduler;
use crate::run::Run;
use crate::stored::{Purpose, Stop};

/// A run that has this many to try does not wait for its others.
const JOBS_PER_TRIAL: usize = 200;

impl Run {
    /// For a job that is about to be held back.
    pub(super) fn needs_trial(&self, bundle: BundleId) -> bool {
        self.header.awaits_trial && self.is_watched(bundle) && !self.is_unchanged(bundle)
    }

    fn is_watched(&self, bundle: BundleId) -> bool {
        matches!(&self.spec.purpose, Purpose::Function(it) if it.watched.contains(bundle))
    }

    fn has_failed_where_watched(&self) -> bool {
        self.jobs.iter().any(|(bundle, job)| {
            self.is_watched(*bundle) && job.verdict().is_some_and(|it| it.failure().is_some())
        })
    }

    /// With the bundles that it asks about.
    pub fn trial_call(&self) -> (Vec<BundleId>, Call) {
        let (mut commits, mut files) = (Vec::new(), 0);
        for &bundle in self.held_back.untried.iter().take(JOBS_PER_TRIAL) {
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
    pub(super) fn ask_for_trial(&mut self, id: &RunId) {
        let run = self.runs.get_mut(id).expect("only an unfinished run is tried");
        let (untried, has_all) = (run.held_back.untried.len(), run.has_held_back_all_it_has_left());
        if has_all && untried == 0 && run.has_failed_where_watched() {
            // A resumed run is tried again.
            self.stop(id, Stop::FailsEverywhere);
        } else if has_all && untried == 0 {
            run.header.awaits_trial = false;
            self.out.write(run.header.save());
            self.catalog.control.forget_release(id);
            if run.header.guarded { self.ask_for_release(id) } else { self.lift_guard(id) }
        } else if has_all || untried >= JOBS_PER_TRIAL {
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
        if !run.header.awaits_trial || !run.held_back.still_has(offer) {
            return self.ask_for_release(id);
        }
        if refused.is_empty() {
            tried.iter().for_each(|bundle| _ = run.held_back.untried.remove(bundle));
            return self.ask_for_release(id);
        }
        let mandate = run.function().and_then(|it| it.mandate.as_ref());
        let option = match mandate.is_some_and(|it| it.ask().is_none_or(|it| it.skip_gaps)) {
            true => "",
            false => "; `--skip-gaps` would write its other bundles",
        };
        for (bundle, reason) in refused {
            let cause = format!("{reason}. The run has changed nothing{option}");
            self.give_up(id, bundle, Failure { cause, detail: None });
        }
        self.stop(id, Stop::LosesRows);
    }
}

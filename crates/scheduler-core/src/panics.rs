//! Keeps a panic from repeating at every takeover.
//!
//! Memory is changed in place, so a panic ends the term, and nothing of its step leaves. All that is
//! stored is a count against the run that was being stepped. Steps that runs share count against none.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rebundle_model::api::runs::BundleState;
use rebundle_model::state::Change;
use rebundle_model::worker_link::Failure;
use rebundle_model::{Problem, RunId};

use crate::job::Stage;
use crate::{Action, Scheduler, stored};

/// The run then only settles its open and its sealed jobs. Its other bundles fail.
const PANICS_TO_FAIL: u64 = 2;
/// Even that has panicked, so this release leaves the run alone.
const PANICS_TO_PARK: u64 = 4;

pub(crate) struct Panics {
    pub counts: BTreeMap<RunId, u64>,
    pub stepping: Option<RunId>,
}

impl Panics {
    fn of(&self, run: &RunId) -> u64 {
        self.counts.get(run).copied().unwrap_or(0)
    }

    pub fn is_parked(&self, run: &RunId) -> bool {
        self.of(run) >= PANICS_TO_PARK
    }

    pub fn admit(&self, run: &RunId) -> Result<(), Problem> {
        if !self.is_parked(run) {
            return Ok(());
        }
        Err(Problem::unavailable(parked(run)).hint("its log has the panic; please report it"))
    }
}

fn parked(run: &RunId) -> String {
    format!("run `{run}` keeps meeting a bug in the scheduler, and is parked until an upgrade")
}

/// The scheduler must not be stepped again. Store these changes, and end the term.
#[derive(Debug)]
pub struct Panicked(pub Vec<Change>);

impl Scheduler {
    pub fn catching<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> Result<T, Panicked> {
        let before = Panics { counts: self.panics.counts.clone(), stepping: None };
        catch_unwind(AssertUnwindSafe(|| work(self))).map_err(|_logged| {
            let count = |run| stored::put(stored::panics_key(run), &(before.of(run) + 1));
            Panicked(self.panics.stepping.iter().map(count).collect())
        })
    }

    /// A panic in `step` counts against `run`.
    #[cfg_attr(feature = "sabotage", track_caller)]
    pub(crate) fn for_run<T>(&mut self, run: RunId, step: impl FnOnce(&mut Self) -> T) -> T {
        let outer = self.panics.stepping.replace(run);
        let done = step(self);
        #[cfg(feature = "sabotage")]
        if let Some((poison, run)) = self.config.poison.zip(self.panics.stepping.as_ref()) {
            poison(run, std::panic::Location::caller());
        }
        self.panics.stepping = outer;
        done
    }

    /// For a run that is about to start. True if it is not to.
    pub(crate) fn fail_if_it_panics(&mut self, id: &RunId) -> bool {
        let fails = self.panics.of(id) >= PANICS_TO_FAIL;
        if fails {
            let cause = "the run met a bug in the scheduler, whose log has the panic".into();
            self.give_up_rest(id, Failure { cause, detail: None });
            self.end_if_finished(id);
        }
        fails
    }

    /// In place of a run's recovery.
    pub(crate) fn park(&mut self, id: &RunId) {
        self.out.act(Action::Alarm(parked(id)));
        let run = self.runs.get_mut(id).expect("it was just recovered");
        let sealed = run.jobs.iter().filter(|(_, job)| matches!(job.stage, Stage::Sealed(_)));
        for bundle in Vec::from_iter(sealed.map(|(bundle, _)| *bundle)) {
            run.show(bundle, BundleState::Unresolved);
        }
    }

    /// For a run that is resumed or closed.
    pub(crate) fn forgive_panics(&mut self, id: &RunId) {
        if self.panics.counts.remove(id).is_some() {
            self.out.write(Change::delete(stored::panics_key(id)));
        }
    }
}

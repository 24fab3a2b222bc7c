//! Keeps a panic from repeating at every takeover.
//!
//! Memory is changed in place, so a panic ends the term, and nothing of its step leaves. All that is
//! stored is a count against the run that was being stepped. A step that runs share counts against
//! all that are active. If that repeats, they take turns, so that further ones meet only their cause.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use rebundle_model::api::runs::BundleState;
use rebundle_model::state::{Change, Record};
use rebundle_model::worker_link::Failure;
use rebundle_model::{Problem, RunId, UnixMillis};

use crate::job::Stage;
use crate::stored::{Corrupt, Step};
use crate::{Action, Scheduler, stored};

/// The run then only settles its open and its sealed jobs. Its other bundles fail.
const PANICS_TO_FAIL: u64 = 2;
/// Even that has panicked, so this release leaves the run alone.
const PANICS_TO_PARK: u64 = 4;
/// In steps that runs share. The run is then active beside no other such run.
const SHARED_TO_SUSPECT: u64 = 2;
/// Those park no run, since their cause may be none.
const SHARED_TO_FAIL: u64 = SHARED_TO_SUSPECT + PANICS_TO_FAIL;
/// For the count of an ID that no unclosed run has, such as that of a submit which panicked.
const STRAYS_KEPT: Duration = Duration::from_hours(24);

#[derive(Clone)]
pub(crate) struct Panics {
    /// By [`Step`].
    counts: [BTreeMap<RunId, u64>; 2],
    stepping: Option<RunId>,
    recovered_at: UnixMillis,
}

impl Panics {
    pub fn recover(live: &[Record], now: UnixMillis) -> Result<Self, Corrupt> {
        let [own, shared] = [Step::Own, Step::Shared].map(|it| stored::decode_panics(it, live));
        Ok(Self { counts: [own?, shared?], stepping: None, recovered_at: now })
    }

    fn of(&self, step: Step, run: &RunId) -> u64 {
        self.counts[step as usize].get(run).copied().unwrap_or(0)
    }

    pub fn is_parked(&self, run: &RunId) -> bool {
        self.of(Step::Own, run) >= PANICS_TO_PARK
    }

    pub fn is_suspect(&self, run: &RunId) -> bool {
        self.of(Step::Shared, run) >= SHARED_TO_SUSPECT && !self.is_parked(run)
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
        let before = self.panics.clone();
        catch_unwind(AssertUnwindSafe(|| work(self))).map_err(|_logged| {
            let count =
                |step, run| stored::put(stored::panics_key(step, run), &(before.of(step, run) + 1));
            Panicked(match &self.panics.stepping {
                Some(run) => vec![count(Step::Own, run)],
                None => self.active.iter().map(|run| count(Step::Shared, run)).collect(),
            })
        })
    }

    /// A panic in `step` counts against `run`.
    #[track_caller]
    pub(crate) fn for_run<T>(&mut self, run: RunId, step: impl FnOnce(&mut Self) -> T) -> T {
        let outer = self.panics.stepping.replace(run);
        let done = step(self);
        if let Some(run) = &self.panics.stepping {
            self.poison(run);
        }
        self.panics.stepping = outer;
        done
    }

    #[track_caller]
    pub(crate) fn poison(&self, run: &RunId) {
        if let Some(poison) = self.config.poison {
            poison(run, std::panic::Location::caller());
        }
    }

    /// For a run that is about to start. True if it is not to.
    pub(crate) fn fail_if_it_panics(&mut self, id: &RunId) -> bool {
        let fails = self.panics.of(Step::Own, id) >= PANICS_TO_FAIL
            || self.panics.of(Step::Shared, id) >= SHARED_TO_FAIL;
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
        let sealed =
            run.jobs.single().iter().filter(|(_, job)| matches!(job.stage, Stage::Sealed(_)));
        for bundle in Vec::from_iter(sealed.map(|(bundle, _)| *bundle)) {
            run.show(bundle, BundleState::Unresolved);
        }
    }

    /// For a run that is resumed or closed.
    pub(crate) fn forgive_panics(&mut self, id: &RunId) {
        for step in [Step::Own, Step::Shared] {
            if self.panics.counts[step as usize].remove(id).is_some() {
                self.out.write(Change::delete(stored::panics_key(step, id)));
            }
        }
    }

    pub(crate) fn expire_panics(&mut self) {
        if self.now.wall - self.panics.recovered_at >= STRAYS_KEPT {
            let counted = self.panics.counts.iter().flat_map(BTreeMap::keys);
            let is_stray =
                |id: &&RunId| !self.runs.contains_key(*id) && !self.ended.contains_key(id);
            for id in Vec::from_iter(counted.filter(is_stray).cloned()) {
                self.forgive_panics(&id);
            }
        }
    }
}

//! What users and operators see. None of it changes anything.

use std::time::Duration;

use rebundle_model::api::nodes::{CatalogPressure, NodeStatus};
use rebundle_model::api::runs::{
    BundleDetail, BundleStatus, RunState, RunStatus, Stretch, WaitingFor,
};
use rebundle_model::time::{Now, millis};
use rebundle_model::{BundleId, Problem, RunId, Tick};

use crate::commits::Limit;
use crate::run::Run;
use crate::{Scheduler, stored};

/// How long a sign of a slow store stays in a run's status.
const STORE_WAIT_SHOWN: Duration = Duration::from_secs(2);

impl Scheduler {
    /// None for a run that is closed, not accepted yet, or unknown.
    pub fn status(&self, now: Now, run: &RunId) -> Option<RunStatus> {
        match self.runs.get(run) {
            Some(run) => self.status_of(now.tick, run),
            None => self.ended.get(run)?.status(),
        }
    }

    /// Whether the run has been recorded, and is not closed.
    pub fn keeps(&self, run: &RunId) -> bool {
        self.runs.contains_key(run) || self.ended.contains_key(run)
    }

    /// Every accepted run that is not closed.
    pub fn runs(&self, now: Now) -> Vec<RunStatus> {
        self.runs.keys().chain(self.ended.keys()).filter_map(|run| self.status(now, run)).collect()
    }

    /// None unless the run is queued or running.
    pub fn bundles(&self, run: &RunId) -> Option<Vec<BundleStatus>> {
        let run = self.runs.get(run).filter(|run| run.is_visible())?;
        Some(stored::statuses(run.id(), &run.spec, &run.jobs))
    }

    /// None unless the run is queued or running.
    pub fn map(&self, run: &RunId) -> Option<Vec<Stretch>> {
        let run = self.runs.get(run).filter(|run| run.is_visible())?;
        Some(run.jobs.map(&run.spec.bundles))
    }

    /// None unless the run is queued or running.
    pub fn bundle(&self, run: &RunId, bundle: BundleId) -> Option<Result<BundleDetail, Problem>> {
        let run = self.runs.get(run).filter(|run| run.is_visible())?;
        Some(stored::detail(run.id(), &run.spec, &run.jobs, bundle))
    }

    pub fn workers(&self) -> Vec<NodeStatus> {
        self.fleet.statuses()
    }

    /// The work that more workers would take. What waits for the catalog or a full store is left out.
    pub fn waiting_tasks(&self, now: Now) -> u64 {
        let store_bears_more =
            self.store_window_bytes().is_none() && !self.catalog.quota.is_limited(now.tick);
        let of_run = |run: &Run| match self.waiting_for(now.tick, run) {
            Some(WaitingFor::Slots) => self.scans.needed_by(run),
            // Its tasks wait for the store, but more of them would wait no longer.
            Some(WaitingFor::Store) if store_bears_more => self.scans.needed_by(run),
            Some(WaitingFor::Admission)
                if run.function().is_some() && !self.catalog.quota.is_limited(now.tick) =>
            {
                run.counts.pending
            }
            _ => 0,
        };
        self.runs.values().map(of_run).sum::<u64>() + self.inspections.unleased()
    }

    pub fn pressure(&self, now: Now) -> CatalogPressure {
        let (pace, queue, quota) = (&self.catalog.pace, &self.catalog.queue, &self.catalog.quota);
        let (unresolved, oldest) = queue.unresolved();
        CatalogPressure {
            requests_sent: pace.requests_sent,
            requests_refused: pace.requests_refused,
            requests_per_minute: pace.requests_per_minute(),
            jobs_per_minute: (quota.limit(now.tick) == Some(Limit::Swaps))
                .then(|| quota.settling.per_second(now.tick).map_or(0.0, |rate| rate * 60.0)),
            backlog: queue.backlog(),
            unresolved,
            oldest_unresolved_ms: oldest.map_or(0, |since| millis(now.tick - since)),
        }
    }

    /// The jobs of the backlog, by what they wait for.
    pub fn commits_by_stage(&self) -> impl Iterator<Item = (&'static str, usize)> {
        self.catalog.queue.by_stage().into_iter()
    }

    /// The full requests that may be in flight.
    pub fn commit_window(&self) -> usize {
        self.catalog.pace.full_batches_at_once()
    }

    fn status_of(&self, now: Tick, run: &Run) -> Option<RunStatus> {
        let mut stored = run.header.status().filter(|_| run.is_visible())?;
        if run.counts.unresolved > 0
            && let Some(since) = self.catalog.queue.oldest_unresolved_of(run.id())
        {
            let longest = &mut stored.work.longest_unresolved_ms;
            *longest = millis(now - since).max(*longest);
        }
        let queued = run.queue_position.is_some();
        let stage = run.stage_progress();
        Some(RunStatus {
            state: if queued { RunState::Queued } else { RunState::Running },
            counts: run.counts,
            unchanged: run.unchanged,
            rows: run.rows,
            held_back: run.held_back.len(),
            // Until the summary is durable, a takeover could take these back.
            ended_at: None,
            stopping: run.header.stop.is_some(),
            resumable: false,
            queue_position: run.queue_position,
            waiting_for: self.waiting_for(now, run),
            bundles_per_second: run.settling.per_second(now).filter(|_| !queued),
            seconds_left: self.seconds_left(now, run).filter(|_| !queued && stage.is_none()),
            stage,
            errors: run.errors(),
            ..stored
        })
    }

    fn waiting_for(&self, now: Tick, run: &Run) -> Option<WaitingFor> {
        let is_recent = |at: Option<Tick>| at.is_some_and(|at| now - at < STORE_WAIT_SHOWN);
        if run.queue_position.is_some() {
            Some(WaitingFor::Admission)
        } else if self.lacks_inspector(run) {
            Some(WaitingFor::Worker)
        } else if run.sealed > 0 && self.catalog.quota.limit(now) == Some(Limit::Store) {
            Some(WaitingFor::Store)
        } else if run.awaits_only_outcomes() || self.is_held_back_by_catalog(run) {
            Some(WaitingFor::Catalog)
        } else if run.unsealed() == 0 || !run.is_working() {
            None
        } else if run.unsealed() == run.held_back.len() {
            Some(WaitingFor::Catalog)
        } else if self.lacks_fit_worker(run) {
            Some(WaitingFor::FitWorker)
        } else if is_recent(run.record.throttled_at) {
            Some(WaitingFor::StoreThrottling)
        } else if run.inputs.is_none()
            || run.record.reviews_await_store && !run.reviews.is_empty()
            || is_recent(run.record.store_wait_at)
            || self.scans.needed_by(run) > 0 && !self.store_has_room(run)
        {
            Some(WaitingFor::Store)
        } else if run.staging().is_some() {
            (self.scans.needed_by(run) > 0).then_some(WaitingFor::Slots)
        } else {
            (run.counts.pending > run.held_back.len()).then_some(WaitingFor::Slots)
        }
    }

    fn is_held_back_by_catalog(&self, run: &Run) -> bool {
        run.sealed > 0
            && (self.catalog.quota.is_limited(self.now.tick) || !self.backlog_has_room(run))
    }

    fn seconds_left(&self, now: Tick, run: &Run) -> Option<f64> {
        let unsettled =
            |run: &Run| run.sealed + if run.header.stop.is_none() { run.unsealed() } else { 0 };
        if self.is_held_back_by_catalog(run) {
            // Runs take turns, so this one ends when each has had as many turns as it needs.
            let others = self.active.iter().map(|other| unsettled(&self.runs[other]));
            let turns: u64 = others.map(|left| left.min(unsettled(run))).sum();
            return Some(turns as f64 / self.catalog.quota.settling.per_second(now)?);
        }
        let to_settle = || Some(run.sealed as f64 / run.settling.per_second(now)?);
        if unsettled(run) == run.sealed {
            return to_settle();
        }
        // The costliest bundles go first, so counting bundles would promise too late an end.
        let to_compute = run.record.weight_left as f64 / run.record.computing.per_second(now)?;
        Some(to_compute.max(to_settle().unwrap_or(0.0)))
    }
}

//! Makes a young scan easy to join while more submits are on their way to it.
//!
//! A run that joins must read every bundle, so whatever is read without it after that moment is read
//! twice. Slots do not wait for it, since the work that they do meanwhile need not be done again.
//! But they take the cheapest bundles, which end soonest, and fetch none ahead.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use rebundle_model::{RunId, TableName, TaskId, Tick};

use super::fleet::Task;
use crate::run::Run;
use crate::{Rare, Scheduler};

/// A submit that has not been heard of for this long was refused, or only a dry run.
const EXPECTED_FOR: Duration = Duration::from_secs(1);
/// Submits come in bursts, so after one run has joined, another may be this close behind.
const BURST_GAP: Duration = Duration::from_millis(200);
/// An older scan loses little of its whole to a task for each slot.
const YOUNG_FOR: Duration = Duration::from_secs(3);
/// A bundle of more ordinary ones than this is not left to finish without a run that joins.
const HOT_FACTOR: f64 = 3.0;
/// Starting it again for all costs less than the second file that a cut would leave.
const RESTART_WITHIN_MS: f64 = 200.0;
/// With less left, a cut would end it no sooner.
const LEAST_CUT_MS: f64 = 300.0;
/// What a byte is taken to cost before any was measured: 100 MB/s.
const GUESSED_MS_PER_WEIGHT: f64 = 1e-5;

/// The sources of the submits that are being checked or opened, by their targets.
#[derive(Default)]
pub(crate) struct Arrivals(BTreeMap<TableName, (Vec<TableName>, Tick)>);

impl Arrivals {
    pub fn expect(&mut self, target: TableName, sources: Vec<TableName>, now: Tick) {
        self.0.retain(|_, (_, heard)| now - *heard < EXPECTED_FOR);
        self.0.insert(target, (sources, now));
    }

    /// For a submit that was accepted or refused.
    pub fn forget(&mut self, target: &TableName) {
        self.0.remove(target);
    }

    /// Each submit's sources.
    pub fn expected(&self, now: Tick) -> impl Iterator<Item = &[TableName]> {
        let recent = self.0.values().filter(move |(_, heard)| now - *heard < EXPECTED_FOR);
        recent.map(|(sources, _)| &sources[..])
    }
}

impl Scheduler {
    /// Whether another run will probably join this one's scan in a moment.
    pub(super) fn expects_company(&self, run: &Run) -> bool {
        let now = self.now.tick;
        let Some((joins, function)) = self.scans.joins(run).zip(run.function()) else {
            return false;
        };
        let names = || function.sources.iter().map(|pin| &pin.name);
        now - joins.first < YOUNG_FOR
            && (joins.latest.is_some_and(|latest| now - latest < BURST_GAP)
                || self
                    .arrivals
                    .expected(now)
                    .any(|sources| names().any(|name| sources.contains(name))))
    }

    /// The costliest bundles go first, so they are what a run that starts alone is in the middle of
    /// when the next one joins. Left to finish, they would all be read twice.
    pub(super) fn cut_for_late_run(&mut self, id: &RunId) {
        let late = &self.runs[id];
        let (Some(seat), Some(inputs)) = (late.seat, &late.inputs) else { return };
        let is_missed = |(id, task): &(TaskId, &Task)| {
            late.spec.bundles.contains(task.bundle)
                && late.is_unsealed(task.bundle)
                && !task.uploading
                && task.jobs.iter().all(|job| job.run != *late.id())
                && self.leased_runs(*id, task).all(|run| {
                    run.seat.is_some_and(|its| its.group == seat.group)
                        && run.inputs.as_ref().is_some_and(|its| its.agree_on(inputs, task.bundle))
                        && run.working(&run.job_id(task.bundle)).is_some_and(|job| !job.alone)
                })
        };
        let (mut waiting, mut young, mut long) = (Vec::new(), Vec::new(), Vec::new());
        for (id, task) in self.live_tasks().filter(is_missed).collect_vec() {
            let own = self.leased_runs(id, task).filter_map(|run| run.inputs.as_ref());
            let share = own.map(|its| its.weight_of(task.part()) / its.weight(task.bundle) as f64);
            let weight = inputs.weight(task.bundle) as f64 * share.fold(0.0, f64::max);
            let outlook = self.outlook(id, task);
            let could_join_rest = task.by_blocks || late.is_row_wise();
            let left =
                if outlook.is_known() { outlook.left } else { weight * GUESSED_MS_PER_WEIGHT };
            let is_hot = weight > late.record.ordinary_weight * HOT_FACTOR;
            let outranks = |run: &Run| {
                run.header.user == late.header.user && run.header.priority < late.header.priority
            };
            let is_long =
                left >= LEAST_CUT_MS && (is_hot || self.leased_runs(id, task).all(outranks));
            if task.waiting {
                waiting.push(id);
            } else if is_long && outlook.elapsed < RESTART_WITHIN_MS {
                young.push(id);
            } else if is_long && could_join_rest && self.can_split(id, task) {
                long.push((id, left));
            }
        }
        waiting.into_iter().for_each(|id| self.take_back(id));
        young.into_iter().for_each(|id| self.revoke_task(id));
        for (id, left) in long {
            self.out.count(Rare::CutForLateRun);
            self.cut(id, left);
        }
    }
}

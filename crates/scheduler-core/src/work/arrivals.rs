//! Makes a young scan easy to join while more submits are on their way to it.
//!
//! A run that joins must read every bundle, so whatever is read without it after that moment is read
//! twice. So slots take the cheapest bundles, which end soonest, and fetch none ahead. In a burst of
//! submits they stop after a fifth of the bytes, and wait for the rest of the burst.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use itertools::Itertools;
use rebundle_model::{RunId, TableName, TaskId, Tick};

use super::fleet::Task;
use super::scan::MANY_BUNDLES;
use super::sources::Inputs;
use crate::run::Run;
use crate::{Rare, Scheduler};

/// A submit that has not been heard of for this long was refused, or only a dry run.
const EXPECTED_FOR: Duration = Duration::from_secs(1);
/// Submits come in bursts, so after one run has joined, another may be this close behind.
const BURST_GAP: Duration = Duration::from_millis(200);
/// An older scan loses little of its whole to a task for each slot.
const YOUNG_FOR: Duration = Duration::from_secs(3);
/// Runs of many bundles take seconds to start, so those of one burst join this far apart...
const LONG_BURST_GAP: Duration = Duration::from_secs(3);
/// ...and are reckoned with until one bundle in so many is begun.
const YOUNG_PART: u64 = 4;
/// The shares of a scan's bytes between which it waits for a burst. To read less would only leave
/// slots idle. With more begun, there is too little left to save.
const WAITS_BETWEEN: Range<f64> = 0.22..0.5;
/// A burst has ended when no submit has come for this many of its mean gaps.
const GAPS_TO_END: u32 = 2;
/// How often a scan that waits is looked at again.
const WAITING_ROUND: Duration = Duration::from_millis(5);
/// A bundle of more ordinary ones than this is not left to finish without a run that joins.
pub(super) const HOT_FACTOR: f64 = 3.0;
/// Starting it again for all costs less than the second file that a cut would leave.
const RESTART_WITHIN_MS: f64 = 200.0;
/// With less left, a cut would end it no sooner.
const LEAST_CUT_MS: f64 = 300.0;
/// What a byte is taken to cost before any was measured: 100 MB/s.
pub(super) const GUESSED_MS_PER_WEIGHT: f64 = 1e-5;

#[derive(Default)]
pub(crate) struct Arrivals {
    /// The sources of the submits that are being checked or opened, by their targets.
    pending: BTreeMap<TableName, (Vec<TableName>, Tick)>,
    burst: Burst,
}

/// The latest submits that came close behind each other.
#[derive(Default)]
struct Burst {
    first: Tick,
    latest: Tick,
    submits: u32,
    /// One came before another was accepted, so they are not one script's in turn.
    overlap: bool,
    /// Until then, they may all be dry runs.
    has_opened: bool,
}

impl Arrivals {
    pub fn overlap(&self) -> bool {
        self.burst.overlap
    }

    pub fn has_opened(&self) -> bool {
        self.burst.has_opened
    }

    /// Unless another submit comes by then.
    pub fn burst_ends(&self) -> Tick {
        let Burst { first, latest, submits, .. } = self.burst;
        latest + (latest - first) * GAPS_TO_END / submits.saturating_sub(1).max(1)
    }

    pub fn expect(&mut self, target: TableName, sources: Vec<TableName>, now: Tick) {
        self.pending.retain(|_, (_, heard)| now - *heard < EXPECTED_FOR);
        if self.burst.submits == 0 || now - self.burst.latest >= BURST_GAP {
            self.burst = Burst { first: now, latest: now, ..Burst::default() };
        }
        if self.pending.insert(target, (sources, now)).is_none() {
            (self.burst.latest, self.burst.submits) = (now, self.burst.submits + 1);
            self.burst.overlap |= self.pending.len() > 1;
        }
    }

    /// For a submit that was accepted or refused.
    pub fn forget(&mut self, target: &TableName) {
        self.burst.has_opened |= self.pending.remove(target).is_some();
    }

    /// Each submit's sources.
    pub fn expected(&self, now: Tick) -> impl Iterator<Item = &[TableName]> {
        let recent = self.pending.values().filter(move |(_, heard)| now - *heard < EXPECTED_FOR);
        recent.map(|(sources, _)| &sources[..])
    }
}

impl Scheduler {
    /// Whether another run will probably join this one's scan in a moment.
    pub(super) fn expects_company(&self, run: &Run) -> bool {
        let now = self.now.tick;
        self.scans.joins(run).is_some_and(|joins| {
            now - joins.first < YOUNG_FOR
                && (joins.latest.is_some_and(|latest| now - latest < BURST_GAP)
                    || self.is_sought(run))
        })
    }

    /// Whether more runs may join its scan of many bundles within seconds.
    pub(super) fn is_gathering(&self, run: &Run) -> bool {
        let Some(joins) = self.scans.joins(run) else { return false };
        let latest = joins.latest.or(self.arrivals.overlap().then_some(joins.first));
        let total = run.counts.total;
        total >= MANY_BUNDLES
            && latest.is_some_and(|latest| self.now.tick - latest < LONG_BURST_GAP)
            && total.saturating_sub(self.scans.needed_by(run)) < total / YOUNG_PART
    }

    /// Whether a submit that is on its way reads any of this run's sources.
    fn is_sought(&self, run: &Run) -> bool {
        let pins = || run.function().into_iter().flat_map(|function| &function.sources);
        self.arrivals.expected(self.now.tick).any(|names| pins().any(|it| names.contains(&it.name)))
    }

    /// Whether its scan has read as much as it should before the rest of a burst has joined.
    pub(super) fn waits_for_burst(&self, run: &Run) -> bool {
        let (burst, group) = (&self.arrivals.burst, |run: &Run| run.seat.map(|seat| seat.group));
        // Hot bundles go last, so those that are begun are ordinary ones.
        let begun = |run: &Run| {
            let mean = run.inputs.as_ref().map_or(1, Inputs::mean_weight) as f64;
            let bundles = 1.0 - self.scans.needed_by(run) as f64 / run.counts.total as f64;
            bundles * (run.record.ordinary_weight / mean).min(1.0)
        };
        let sharers =
            self.active.iter().map(|id| &self.runs[id]).filter(|it| group(it) == group(run));
        burst.submits > 1
            && self.expects_company(run)
            && (self.now.tick < self.arrivals.burst_ends() || self.is_sought(run))
            && WAITS_BETWEEN.contains(&sharers.map(begun).fold(0.0, f64::max))
    }

    /// No event marks the end of a burst.
    pub(super) fn wake_for_waiting_scans(&mut self) {
        if self.wanting_runs().any(|run| self.waits_for_burst(run)) {
            self.wake_at(self.now.tick + WAITING_ROUND);
        }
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
            let could_join_rest = (task.by_blocks || late.is_row_wise()) && !late.is_transform();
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

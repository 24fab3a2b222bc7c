//! What a run's results say about its cost, and so about how long a task has left.

use std::collections::BTreeSet;

use rebundle_model::time::millis;
use rebundle_model::{BundleId, JobId, TaskId, Tick};

use super::fitness::Fitness;
use super::fleet::Task;
use super::sources::Part;
use crate::Scheduler;
use crate::meter::Meter;
use crate::run::Run;

/// Results needed before their cost predicts anything.
const RESULTS_TO_PREDICT: u64 = 3;
/// A result that costs this many times what its size predicts marks its bundle as hot.
const HOT_FACTOR: f64 = 4.0;
/// Shorter times are mostly noise.
const LEAST_HOT_MS: u64 = 100;
/// Busy spells last, so this many bundles on each side of a hot one are moved up too.
const HOT_NEIGHBOURS: u64 = 4;
/// The weight of earlier results against each new one. Sharing changes what a byte costs.
const COST_MEMORY: f64 = 0.99;
/// A smaller part of a bundle costs mostly what any task does, which says nothing about its rows.
const LEAST_TELLING_PART: u64 = 16;
const STRIKES_TO_GO_ALONE: f64 = 3.0;
const STRIKES_FORGIVEN_PER_RESULT: f64 = 0.1;

#[derive(Clone, Copy)]
pub(super) enum Blame {
    Own,
    /// Every run in the task went down together, and most were probably bystanders.
    Collective,
}

/// What this term has seen of a run. None of it is stored.
pub(crate) struct TrackRecord {
    results: u64,
    cost_ms: f64,
    weight: f64,
    /// What its latest results wrote and read, in bytes.
    written: f64,
    written_from: f64,
    /// The median bundle's.
    pub(super) ordinary_weight: f64,
    pub weight_left: u64,
    pub computing: Meter,
    pub(super) slot_time: Meter,
    pub store_wait_at: Option<Tick>,
    pub throttled_at: Option<Tick>,
    /// Its latest review met an outage.
    pub reviews_await_store: bool,
    pub(super) starved_since: Option<Tick>,

    /// Its function has succeeded on some input.
    pub proven: bool,
    pub(super) failures: u32,
    pub(super) fitness: Fitness,
    /// The only bundles that it may try, until one succeeds.
    pub probes: Option<BTreeSet<BundleId>>,
    strikes: f64,
    pub(super) alone: bool,
}

impl TrackRecord {
    pub fn new(now: Tick) -> Self {
        Self {
            results: 0,
            cost_ms: 0.0,
            weight: 0.0,
            written: 0.0,
            written_from: 0.0,
            ordinary_weight: 0.0,
            weight_left: 0,
            computing: Meter::new(now),
            slot_time: Meter::new(now),
            store_wait_at: None,
            throttled_at: None,
            reviews_await_store: false,
            starved_since: None,
            proven: false,
            failures: 0,
            fitness: Fitness::default(),
            probes: None,
            strikes: 0.0,
            alone: false,
        }
    }

    pub(super) fn start(&mut self, now: Tick) {
        (self.computing, self.weight_left) = (Meter::new(now), 0);
    }

    pub(super) fn learn_ordinary_weight(&mut self, weights: &mut [u64]) {
        if let Some(last) = weights.len().checked_sub(1) {
            self.ordinary_weight = *weights.select_nth_unstable(last / 2).1 as f64;
        }
    }

    /// One stage's costs say nothing of the next one's.
    pub(super) fn forget_costs(&mut self) {
        (self.results, self.cost_ms, self.weight) = (0, 0.0, 0.0);
        (self.written, self.written_from) = (0.0, 0.0);
    }

    pub(super) fn learn_output(&mut self, bytes: u64, weight: f64) {
        self.written = self.written * COST_MEMORY + bytes as f64;
        self.written_from = self.written_from * COST_MEMORY + weight;
    }

    /// The bytes that it would write for so much input. None before its first result.
    pub(super) fn output_of(&self, weight: f64) -> Option<f64> {
        (self.written_from > 0.0).then(|| weight * self.written / self.written_from)
    }

    pub fn forget_failures(&mut self) {
        (self.failures, self.probes) = (0, None);
    }

    /// Returns whether this is the strike that sends the run off alone.
    pub(super) fn strike(&mut self, blame: Blame) -> bool {
        self.strikes += match blame {
            Blame::Own => 1.0,
            Blame::Collective => 0.125,
        };
        let forgiven = (self.results as f64 * STRIKES_FORGIVEN_PER_RESULT).floor();
        self.strikes >= STRIKES_TO_GO_ALONE + forgiven && !std::mem::replace(&mut self.alone, true)
    }

    /// Its part of the slot time of an ordinary bundle.
    pub(super) fn ordinary_ms(&self) -> Option<f64> {
        Some(self.ms_per_weight()? * self.ordinary_weight)
    }

    pub(super) fn ms_per_weight(&self) -> Option<f64> {
        (self.results >= RESULTS_TO_PREDICT).then(|| self.cost_ms / self.weight)
    }
}

/// In milliseconds.
#[derive(Clone, Copy)]
pub(super) struct Prediction {
    /// By its bytes alone, and with what is remembered of its bundle.
    pub by_size: f64,
    pub with_heat: f64,
    /// What the same runs would take over an ordinary bundle.
    pub ordinary: f64,
}

/// In milliseconds.
pub(super) struct Outlook {
    pub elapsed: f64,
    pub left: f64,
    /// Whether `left` comes from the task's own progress.
    pub measured: bool,
    /// How long it was seen to wait for its first input. Any other part of it would wait as long.
    pub lead_in: f64,
    /// None until every run in the task has some results.
    pub predicted: Option<Prediction>,
}

impl Outlook {
    /// Whether `left` is more than a guess from the task's age.
    pub fn is_known(&self) -> bool {
        self.measured || self.predicted.is_some()
    }
}

impl Scheduler {
    pub(super) fn learn_cost(
        &mut self,
        job: &JobId,
        part: Part,
        cost_ms: u64,
        is_checkpoint: bool,
    ) {
        let run = self.runs.get_mut(&job.run).expect("it has just had a result");
        let (Some(inputs), record) = (&run.inputs, &mut run.record) else { return };
        let (weight, cost) = (inputs.weight_of(part), cost_ms as f64);
        let (span, extent) = (part.span, inputs.extent(part.bundle, part.by_blocks));
        record.computing.add(self.now.tick, weight);
        record.slot_time.add(self.now.tick, cost);

        let is_crumb = span.len() < extent / LEAST_TELLING_PART && weight < record.ordinary_weight;
        if is_crumb && !is_checkpoint {
            return;
        }
        if let Some((rate, table)) = record.ms_per_weight().zip(inputs.main_table()) {
            let factor = cost / (rate * weight).max(1.0);
            let is_long = cost_ms >= LEAST_HOT_MS && cost >= rate * record.ordinary_weight;
            if factor >= HOT_FACTOR && is_long {
                self.heat.note_hot(table, job.bundle, factor as u64);
                let near =
                    job.bundle.0.saturating_sub(HOT_NEIGHBOURS)..=job.bundle.0 + HOT_NEIGHBOURS;
                for (seat, bundle) in run.seat.into_iter().cycle().zip(near.map(BundleId)) {
                    let cost = inputs.weight(bundle) as f64 * factor / 2.0;
                    self.scans.raise_cost(seat, bundle, cost as u64);
                }
                // It says nothing about the other bundles.
                return;
            } else if span.len() == extent {
                self.heat.note_ordinary(table, job.bundle);
            }
        }
        record.results += 1;
        record.cost_ms = record.cost_ms * COST_MEMORY + cost;
        record.weight = record.weight * COST_MEMORY + weight;
    }

    /// The runs that still hold a lease through this task.
    pub(super) fn leased_runs<'a>(
        &'a self,
        id: TaskId,
        task: &'a Task,
    ) -> impl Iterator<Item = &'a Run> + Clone {
        task.jobs.iter().filter_map(move |job| {
            let run = self.runs.get(&job.run)?;
            run.working(job)?.lease(id).map(|_| run)
        })
    }

    /// How long these runs would take together over a span.
    pub(super) fn predict<'a>(
        &self,
        runs: impl Iterator<Item = &'a Run>,
        part: Part,
    ) -> Option<Prediction> {
        let mut all = None;
        for run in runs {
            let (rate, inputs) = run.record.ms_per_weight().zip(run.inputs.as_ref())?;
            let by_size = rate * inputs.weight_of(part);
            let all = all.get_or_insert(Prediction { by_size: 0.0, with_heat: 0.0, ordinary: 0.0 });
            all.by_size += by_size;
            all.with_heat += by_size * self.heat.factor(inputs.main_table(), part.bundle) as f64;
            all.ordinary += rate * run.record.ordinary_weight;
        }
        all
    }

    pub(super) fn outlook(&self, id: TaskId, task: &Task) -> Outlook {
        let now = self.now.tick;
        let elapsed = if task.waiting { 0.0 } else { millis(now - task.started) as f64 };
        let predicted = self.predict(self.leased_runs(id, task), task.part());
        let before_any_input = task.first.filter(|first| task.is_at_start(first.position));
        let lead_in = before_any_input.map_or(0.0, |first| first.running_ms as f64);
        // Python that shares a scan has most of its work to do once that has ended.
        let is_ahead = task.shared && self.leased_runs(id, task).any(Run::is_transform);
        let measured = task.measured_left(now).filter(|_| !is_ahead);
        // The longer a task is overdue, the longer it probably has to go.
        let left = measured.unwrap_or((predicted.map_or(0.0, |it| it.with_heat) - elapsed).abs());
        Outlook { elapsed, left, measured: measured.is_some(), lead_in, predicted }
    }
}

//! Budgets the cluster's transfers, so that a slow store is never given more to do.
//!
//! A lease needs room in two [`Window`]s: the store's, which users share as they do slots, and its
//! scan's own, which closes if only the backend or prefix of that scan is slow. Small runs and
//! [light bundles](super::light) have a share besides. Without reports of a delay there is no limit, and nothing here is stored.

use std::collections::BTreeMap;
use std::ops::Add;

use rebundle_model::worker_link::Transfers;
use rebundle_model::{TaskId, Tick};

use super::fleet::Task;
use super::light::Mix;
use super::round::Measure;
use super::window::{Held, LEAST_BYTES, Window};
use crate::Scheduler;
use crate::run::Run;

/// A task streams, so no more of its input than this, or of its output, is under way at once.
const MOST_TASK_BYTES: u64 = 32_000_000;
/// The small runs' share is this part of the store's window, and at least this many bytes.
const SMALL_PART: f64 = 0.25;
const LEAST_SMALL_BYTES: f64 = 2.0 * LEAST_BYTES;
/// A task that mostly computes is not charged after this long. A shorter one will upload too soon.
const LONG_MS: u64 = 2000;
/// Beside the window of a scan that holds this part of all that is under way, the store needs none.
const MOST_PART: f64 = 0.75;
const MAX_BACKUPS: usize = 256;

#[derive(Default)]
pub(super) struct Budget {
    store: Flow,
    /// By the scan's group.
    scans: BTreeMap<u64, Flow>,
    small_held: u64,
    tasks: BTreeMap<TaskId, Load>,
}

#[derive(Default)]
struct Flow {
    window: Window,
    held: Held,
    mix: Mix,
    backups: usize,
    /// How many there may be in a queue, beyond one. It grows while they win.
    more_backups: usize,
}

#[derive(Clone, Copy)]
struct Load {
    scan: u64,
    is_small: bool,
    is_light: bool,
    bytes: u64,
    /// Not while it computes, or its worker is silent.
    counts: bool,
}

impl Flow {
    fn is_far_over(&self) -> bool {
        self.window.is_far_under(self.held)
    }

    fn has_room(&self) -> bool {
        self.window.has_room(self.held)
    }
}

impl Budget {
    fn count(&mut self, id: TaskId, counts: bool, now: Tick) {
        let Some(load) = self.tasks.get_mut(&id).filter(|it| it.counts != counts) else { return };
        load.counts = counts;
        let change =
            |held: &mut u64| *held = if counts { *held + load.bytes } else { *held - load.bytes };
        if load.is_small {
            change(&mut self.small_held);
        }
        for flow in [&mut self.store, self.scans.entry(load.scan).or_default()] {
            change(&mut flow.held.bytes);
            flow.held.tasks = if counts { flow.held.tasks + 1 } else { flow.held.tasks - 1 };
            flow.window.note_held(now, flow.held);
        }
    }

    pub fn note_backup(&mut self, id: TaskId) {
        if let Some(load) = self.tasks.get(&id) {
            self.scans.entry(load.scan).or_default().backups += 1;
        }
    }

    /// The scan of a task that waits for a slow store.
    fn queue_of(&self, id: TaskId, now: Tick) -> Option<&Flow> {
        let scan = self.scans.get(&self.tasks.get(&id).filter(|load| load.counts)?.scan)?;
        (scan.window.is_slow(now) || self.store.window.is_slow(now)).then_some(scan)
    }

    pub fn remove(&mut self, id: TaskId, task: &Task, now: Tick) {
        self.count(id, false, now);
        let Some(load) = self.tasks.remove(&id) else { return };
        let Some(Flow { mix, backups, more_backups: more, .. }) = self.scans.get_mut(&load.scan)
        else {
            return;
        };
        mix.remove(load.is_light, load.bytes);
        if task.backup {
            *backups = backups.saturating_sub(1);
            *more = if task.has_won { (*more + 1).min(MAX_BACKUPS) } else { *more / 2 };
        }
    }

    pub fn mix_mut(&mut self, scan: u64) -> &mut Mix {
        &mut self.scans.entry(scan).or_default().mix
    }

    fn has_room_for_light(&self, scan: u64, slots: u64) -> bool {
        self.scans.get(&scan).is_some_and(|own| {
            let windows = [own, &self.store].into_iter().filter_map(|it| it.window.bytes());
            windows.reduce(f64::min).is_some_and(|window| own.mix.has_room_kept(window, slots))
        })
    }

    fn has_room(&self, scan: u64, is_small: bool) -> bool {
        // So little is not the cause of a queue, whatever the window of its own scan has made of that.
        let harmless = LEAST_SMALL_BYTES.max(self.store.held.bytes as f64 * SMALL_PART);
        if is_small && (self.small_held as f64) < harmless {
            return true;
        }
        let own = self.scans.get(&scan);
        let Some(window) = self.store.window.bytes().filter(|_| !self.store.has_room()) else {
            return own.is_none_or(Flow::has_room);
        };
        let small_share = window * SMALL_PART;
        // One scan whose tasks are stuck keeps only half of the window from the others.
        let against_others = |flow: &Flow| (flow.held.bytes as f64).min(window / 2.0);
        own.is_none_or(Flow::has_room)
            && (is_small && (self.small_held as f64) < small_share
                || own.map_or(0.0, against_others) < window / 2.0
                    && self.scans.values().map(against_others).sum::<f64>() < window)
    }
}

impl Scheduler {
    pub(crate) fn store_has_room(&self, run: &Run) -> bool {
        let budget = &self.fleet.budget;
        run.seat.is_none_or(|seat| {
            budget.has_room(seat.group, run.is_small())
                || budget.has_room_for_light(seat.group, self.fleet.slots)
        })
    }

    pub(super) fn wants_light_bundle(&self, run: &Run) -> bool {
        let own = run.seat.and_then(|seat| self.fleet.budget.scans.get(&seat.group));
        own.is_some_and(|it| it.mix.wants_light(self.fleet.slots))
    }

    /// The input and output that may be under way, if the store is the limit.
    pub fn store_window_bytes(&self) -> Option<f64> {
        let Budget { store, scans, .. } = &self.fleet.budget;
        let of_scans = || scans.values().filter_map(|it| it.window.bytes()).reduce(f64::add);
        store.window.bytes().or_else(of_scans)
    }

    pub(super) fn charge(&mut self, id: TaskId, is_light: bool) {
        let task = &self.fleet.tasks[&id];
        let run = &self.runs[&task.jobs[0].run];
        let Some((seat, inputs)) = run.seat.zip(run.inputs.as_ref()) else { return };
        // Its runs share their input, and each writes its own output.
        let outputs =
            task.jobs.iter().map(|job| &self.runs[&job.run]).filter_map(|run| {
                run.record.output_of(run.inputs.as_ref()?.weight_of(task.part()))
            });
        let moved = [inputs.weight_of(task.part()), outputs.sum()];
        let bytes = moved.into_iter().map(|it| (it as u64).min(MOST_TASK_BYTES)).sum();
        let is_small = task.jobs.iter().all(|job| self.runs[&job.run].is_small());
        let budget = &mut self.fleet.budget;
        budget
            .tasks
            .insert(id, Load { scan: seat.group, is_small, is_light, bytes, counts: false });
        budget.mix_mut(seat.group).add(is_light, bytes);
        budget.count(id, true, self.now.tick);
    }

    pub(super) fn on_transfers(&mut self, task: TaskId, transfers: &Transfers) {
        // The stragglers of a run that is ending must not slow the start of the next one.
        let is_wanted = self.active.iter().any(|id| self.scans.needed_by(&self.runs[id]) > 0);
        let Budget { store, scans, tasks, .. } = &mut self.fleet.budget;
        if let Some(scan) = tasks.get(&task).and_then(|load| scans.get_mut(&load.scan)) {
            scan.window.note(self.now.tick, transfers, scan.held, Measure::Mean);
        }
        // Two windows on the same transfers would spoil each other's trials.
        let is_most = |scan: &Flow| scan.held.bytes as f64 >= MOST_PART * store.held.bytes as f64;
        if scans.values().any(|scan| scan.window.bytes().is_some() && is_most(scan)) {
            store.window.forget(self.now.tick);
        } else if is_wanted {
            store.window.note(self.now.tick, transfers, store.held, Measure::Median);
        }
    }

    /// Charges only the tasks that load the store now, and forgets the scans that have ended.
    pub(super) fn recount_transfers(&mut self) {
        let (fleet, now) = (&mut self.fleet, self.now.tick);
        for (id, task) in &fleet.tasks {
            let computes = !task.waits_for_store
                && task.latest.is_some_and(|it| it.running_ms >= LONG_MS.max(4 * it.store_wait_ms));
            fleet.budget.count(*id, !computes && !fleet.workers[&task.worker].silent, now);
        }
        let seats = || self.active.iter().filter_map(|id| self.runs[id].seat);
        fleet
            .budget
            .scans
            .retain(|id, flow| !flow.mix.is_empty() || seats().any(|it| it.group == *id));
    }

    /// Otherwise a window that has just closed would wait for two tasks on every slot.
    pub(super) fn take_back_what_overloads(&mut self) {
        let budget = &self.fleet.budget;
        let overloads = |load: &Load| {
            !load.is_small
                && !load.is_light
                && budget.scans.get(&load.scan).is_some_and(Flow::is_far_over)
        };
        if budget.scans.values().any(Flow::is_far_over) {
            let queued = self
                .live_tasks()
                .filter(|(id, task)| task.waiting && budget.tasks.get(id).is_some_and(overloads));
            Vec::from_iter(queued.map(|(id, _)| id)).into_iter().for_each(|id| self.take_back(id));
        }
    }

    pub(super) fn has_a_slow_store(&self, id: TaskId) -> bool {
        self.fleet.budget.queue_of(id, self.now.tick).is_some()
    }

    pub(super) fn reads_a_slow_store(&self, run: &Run) -> bool {
        let Budget { store, scans, .. } = &self.fleet.budget;
        let own = run.seat.and_then(|seat| scans.get(&seat.group));
        own.into_iter().chain([store]).any(|flow| flow.window.is_slow(self.now.tick))
    }

    /// Whether a half of it could start now, and would not only wait beside it.
    pub(super) fn store_bears_a_split(&self, id: TaskId) -> bool {
        let budget = &self.fleet.budget;
        !self.has_a_slow_store(id)
            && budget.tasks.get(&id).is_none_or(|load| budget.has_room(load.scan, load.is_small))
    }

    /// The fault may be its worker's, so one task in a queue is backed up, and more while that gains.
    pub(super) fn store_bears_a_backup(&self, id: TaskId) -> bool {
        let queue = self.fleet.budget.queue_of(id, self.now.tick);
        queue.is_none_or(|scan| scan.backups <= scan.more_backups)
    }
}

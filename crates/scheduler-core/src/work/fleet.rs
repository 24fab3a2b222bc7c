//! The connected workers and their tasks, indexed so that finding a free slot takes no search.
//!
//! A worker's times are on the scheduler's `awake` clock.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use rebundle_model::api::nodes::{NodeStatus, Role};
use rebundle_model::time::millis;
use rebundle_model::{BundleId, JobId, RunId, Span, TaskId, Tick, WorkerId};

use super::budget::Budget;
use super::homes::Homes;
use super::missing::Missing;
use super::readers::Readers;
use super::sources::Part;
use crate::LinkId;
use crate::job::WHOLE_SLOT;
use crate::run::Run;

/// A task's first steps are within a sixteenth of it.
const FIRST_STEPS_PART: u64 = 16;

/// The load of a worker with one task for each slot.
const FULL: u64 = 1 << 16;

#[derive(Default)]
pub(crate) struct Fleet {
    pub(super) workers: BTreeMap<WorkerId, Worker>,
    pub(super) links: BTreeMap<LinkId, WorkerId>,
    pub(super) tasks: BTreeMap<TaskId, Task>,
    pub(super) missing: Missing,
    pub(super) readers: Readers,
    pub(super) budget: Budget,
    pub(super) homes: Homes,
    /// The last scheduler's workers, while they may yet come back with its leases.
    pub(super) expected: BTreeSet<WorkerId>,
    pub(super) expected_until: Tick,
    /// Jobs that wait for those that they shared a task with, and until when.
    pub(super) regrouping: VecDeque<(Tick, JobId)>,
    pub(super) no_prefetch_until: Tick,
    /// When idle slots were last looked after, and how many there were.
    pub(super) last_round: (Tick, u64),
    /// Idle slots that are not lent to queued runs, since a split or a backup is waiting for them.
    pub(super) kept_idle: u64,
    /// Workers that can take a task, by their load.
    open: BTreeSet<(u64, WorkerId)>,
    /// The parts of each run's leases whose slots have passed on to other tasks, or are promised.
    passed_on: BTreeMap<RunId, u64>,
    pub slots: u64,
    pub(super) idle_slots: u64,
}

#[derive(Default)]
pub(super) struct Worker {
    pub link: Option<LinkId>,
    /// The newest connection that it ever said hello on.
    pub last_link: Option<LinkId>,
    pub host: String,
    pub pid: u32,
    pub slots: u32,
    /// In the order of leasing.
    pub tasks: Vec<TaskId>,
    /// How many of them only upload, and need no slot.
    uploading: usize,
    pub expires: Tick,
    /// When it was last heard, or went from idle to busy.
    pub heard: Tick,
    /// The time between heartbeats that it was last told, on this connection.
    pub pace: Option<Duration>,
    pub silent: bool,
    /// It closed its connection, or another has taken its place, so nobody will miss it.
    pub has_gone: bool,
    pub draining: bool,
    /// It gave work back unasked, so more would probably come back too.
    pub resting_until: Option<Tick>,
    pub slow_until: Option<Tick>,
    pub releases_in_a_row: u32,
}

pub(super) struct Task {
    pub worker: WorkerId,
    pub bundle: BundleId,
    pub span: Span,
    pub by_blocks: bool,
    /// The attempts that have not ended, revoked ones included.
    pub jobs: Vec<JobId>,
    pub shared: bool,
    /// How many it began with.
    pub sharers: usize,
    /// The runs that it has sent off alone, and whether any other came to a better end.
    pub unshared: Vec<RunId>,
    pub has_survivor: bool,
    pub backup: bool,
    /// A result of its was accepted.
    pub has_won: bool,
    /// It is queued behind another task.
    pub waiting: bool,
    /// The task that it is expected to follow in its slot. The worker has the last word.
    behind: Option<TaskId>,
    /// All its input is computed.
    pub uploading: bool,
    /// It has lately spent more time waiting for the store than computing.
    pub waits_for_store: bool,
    /// The runs for which it counts in [`Fleet::passed_on`].
    passed_on: Vec<RunId>,
    pub started: Tick,
    /// When it started, advanced or reported.
    pub moved: Tick,
    /// The last news of it from before it moved, and the latest. An adopted task begins with none.
    pub first: Option<Sample>,
    pub latest: Option<Sample>,
    /// Splits to go, of which one has been asked for.
    pub halvings: u32,
    pub no_split_until: Tick,
}

#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub position: u64,
    pub running_ms: u64,
    pub store_wait_ms: u64,
    pub at: Tick,
}

impl Task {
    pub fn part(&self) -> Part {
        Part { bundle: self.bundle, span: self.span, by_blocks: self.by_blocks }
    }

    pub fn new(
        worker: WorkerId,
        Part { bundle, span, by_blocks }: Part,
        jobs: Vec<JobId>,
        now: Tick,
    ) -> Self {
        Self {
            worker,
            bundle,
            span,
            by_blocks,
            shared: jobs.len() > 1,
            sharers: jobs.len(),
            jobs,
            unshared: Vec::new(),
            has_survivor: false,
            backup: false,
            has_won: false,
            waiting: false,
            behind: None,
            uploading: false,
            waits_for_store: false,
            passed_on: Vec::new(),
            started: now,
            moved: now,
            first: None,
            latest: None,
            halvings: 0,
            no_split_until: now,
        }
    }

    pub fn first_run(&self) -> Option<&RunId> {
        self.jobs.first().map(|job| &job.run)
    }

    /// Whether it has a slot to itself now.
    pub fn is_running(&self) -> bool {
        !self.waiting && !self.uploading
    }

    pub fn ms_per_position(&self) -> Option<f64> {
        let (first, latest) = self.first.zip(self.latest)?;
        let read = latest.position.checked_sub(first.position).filter(|read| *read > 0)?;
        Some(latest.running_ms.saturating_sub(first.running_ms) as f64 / read as f64)
    }

    /// In milliseconds, by its own pace.
    pub fn measured_left(&self, now: Tick) -> Option<f64> {
        let (pace, latest) = self.ms_per_position().zip(self.latest)?;
        let unread = self.span.end.saturating_sub(latest.position) as f64;
        Some((unread * pace - millis(now - latest.at) as f64).max(0.0))
    }

    /// Whether it has got no further than its first, short steps.
    pub fn is_at_start(&self, position: u64) -> bool {
        position.saturating_sub(self.span.start) <= self.span.len().div_ceil(FIRST_STEPS_PART)
    }

    pub fn stop_waiting(&mut self, now: Tick) {
        if std::mem::take(&mut self.waiting) {
            (self.started, self.moved) = (now, now);
        }
    }
}

impl Worker {
    fn usable_slots(&self) -> u64 {
        let usable = self.link.is_some() && !self.silent && !self.draining;
        if usable && self.resting_until.is_none() { self.slots.into() } else { 0 }
    }

    /// The tasks that have a slot or wait for one.
    pub fn computing(&self) -> usize {
        self.tasks.len() - self.uploading
    }

    fn idle_slots(&self) -> u64 {
        self.usable_slots().saturating_sub(self.computing() as u64)
    }

    pub fn is_idle_and_sound(&self) -> bool {
        self.idle_slots() > 0 && self.slow_until.is_none()
    }

    /// None if it can take no more, not even to prefetch.
    fn load(&self) -> Option<u64> {
        let load = (self.computing() as u64 * FULL).checked_div(self.usable_slots())?;
        match self.slow_until {
            None => (load < 2 * FULL).then_some(load),
            Some(_) => (load < FULL).then_some(FULL - 1),
        }
    }
}

impl Fleet {
    pub fn is_responsive(&self, link: LinkId) -> bool {
        self.links.get(&link).is_some_and(|it| !self.workers[it].silent)
    }

    /// The link after this one, in a circle, of a worker that answers and is to stay.
    pub fn next_responsive(&self, after: Option<LinkId>) -> Option<LinkId> {
        let after = after.map_or(Bound::Unbounded, Bound::Excluded);
        let mut links = self.links.range((after, Bound::Unbounded)).chain(&self.links);
        links.find(|it| self.is_responsive(*it.0) && !self.workers[it.1].draining).map(|it| *it.0)
    }

    pub fn expecting(workers: Vec<WorkerId>, lease: Duration) -> Self {
        let expected = workers.into_iter().collect();
        Self { expected, expected_until: Tick(0) + lease / 2, ..Self::default() }
    }

    pub fn worker_on(&self, link: LinkId) -> Option<WorkerId> {
        self.links.get(&link).copied()
    }

    /// The only way to change a worker's slots, tasks or fitness, since the indexes rest on them.
    pub(super) fn change<T>(&mut self, id: WorkerId, change: impl FnOnce(&mut Worker) -> T) -> T {
        let worker = self.workers.entry(id).or_default();
        let load_before = worker.load();
        self.slots -= worker.usable_slots();
        self.idle_slots -= worker.idle_slots();
        let result = change(worker);
        self.slots += worker.usable_slots();
        self.idle_slots += worker.idle_slots();
        if worker.load() != load_before {
            load_before.map(|load| self.open.remove(&(load, id)));
            self.open.extend(worker.load().map(|load| (load, id)));
        }
        result
    }

    /// The workers that can take a task, least loaded first, and whether the task would have to wait.
    pub(super) fn by_load(&self) -> impl Iterator<Item = (WorkerId, bool)> {
        self.open.iter().map(|(load, id)| (*id, *load >= FULL))
    }

    pub(super) fn usable(&self) -> impl Iterator<Item = WorkerId> {
        self.workers.iter().filter(|(_, worker)| worker.usable_slots() > 0).map(|(id, _)| *id)
    }

    pub(super) fn has_slots_to_lend(&self) -> bool {
        self.idle_slots > self.kept_idle
    }

    pub(super) fn idle_workers(&self) -> impl Iterator<Item = WorkerId> {
        self.by_load().take_while(|(_, would_wait)| !would_wait).map(|(id, _)| id)
    }

    pub(super) fn add_task(&mut self, id: TaskId, mut task: Task, awake: Tick) {
        let worker = task.worker;
        task.waiting = self.change(worker, |worker| {
            if worker.tasks.is_empty() {
                worker.heard = awake;
            }
            worker.tasks.push(id);
            worker.computing() > worker.slots as usize
        });
        if task.waiting {
            let is_warm = |other: &Task| other.first_run() == task.first_run();
            let unfollowed = self.unfollowed(worker).min_by_key(|(_, other)| !is_warm(other));
            task.behind = unfollowed.map(|(id, _)| id);
        }
        let followed = task.behind;
        self.tasks.insert(id, task);
        followed.into_iter().for_each(|id| self.pass_on(id, true));
    }

    /// The running tasks behind which the worker could queue one more, oldest first.
    pub(super) fn unfollowed(&self, worker: WorkerId) -> impl Iterator<Item = (TaskId, &Task)> {
        let tasks =
            self.workers[&worker].tasks.iter().filter_map(|id| Some((*id, self.tasks.get(id)?)));
        tasks.filter(|(_, task)| task.is_running() && task.passed_on.is_empty())
    }

    pub(super) fn remove_task(&mut self, id: TaskId, now: Tick) {
        self.pass_on(id, false);
        let Some(task) = self.tasks.remove(&id) else { return };
        self.budget.remove(id, &task, now);
        self.change(task.worker, |worker| {
            worker.tasks.retain(|other| *other != id);
            worker.uploading -= usize::from(task.uploading);
        });
        self.vacate(task.worker, id, now);
    }

    pub(super) fn on_uploading(&mut self, worker: WorkerId, id: TaskId, now: Tick) {
        let task = self.tasks.get_mut(&id).filter(|task| task.worker == worker && !task.uploading);
        let Some(task) = task else { return };
        task.stop_waiting(now);
        (task.uploading, task.waits_for_store, task.moved) = (true, true, now);
        self.change(worker, |worker| worker.uploading += 1);
        self.vacate(worker, id, now);
    }

    /// Starts the queued tasks for which there are slots now, the one behind `ended` first.
    fn vacate(&mut self, worker: WorkerId, ended: TaskId, now: Tick) {
        let worker = &self.workers[&worker];
        let held = worker.tasks.clone();
        let mut waiting: Vec<_> = held.iter().filter(|id| self.tasks[id].waiting).collect();
        waiting.sort_by_key(|id| self.tasks[id].behind != Some(ended));
        let free_slots = (worker.slots as usize).saturating_sub(worker.computing() - waiting.len());
        for id in waiting.drain(..free_slots.min(waiting.len())) {
            self.tasks.entry(*id).and_modify(|task| task.stop_waiting(now));
        }
        let followed: Vec<_> = waiting.iter().filter_map(|id| self.tasks[id].behind).collect();
        for id in held {
            self.pass_on(id, self.tasks[&id].uploading || followed.contains(&id));
        }
    }

    fn pass_on(&mut self, id: TaskId, has_passed: bool) {
        let Some(task) = self.tasks.get_mut(&id) else { return };
        if has_passed && task.passed_on.is_empty() {
            task.passed_on.extend(task.jobs.iter().map(|job| job.run.clone()));
            for run in &task.passed_on {
                let part = WHOLE_SLOT / task.passed_on.len() as u64;
                *self.passed_on.entry(run.clone()).or_default() += part;
            }
        } else if !has_passed {
            let runs = std::mem::take(&mut task.passed_on);
            for run in &runs {
                let parts = self.passed_on.get_mut(run).expect("it was counted");
                *parts -= WHOLE_SLOT / runs.len() as u64;
                if *parts == 0 {
                    self.passed_on.remove(run);
                }
            }
        }
    }

    /// In parts of [`WHOLE_SLOT`]. A slot is held by the last task that was promised it.
    pub(super) fn held_by(&self, run: &Run) -> u64 {
        run.held.saturating_sub(self.passed_on.get(run.id()).copied().unwrap_or(0))
    }

    pub fn statuses(&self) -> Vec<NodeStatus> {
        self.workers.values().map(|it| self.status(it)).chain(self.missing.statuses()).collect()
    }

    pub(super) fn status(&self, worker: &Worker) -> NodeStatus {
        NodeStatus {
            role: Role::Worker,
            release: Some(rebundle_model::release::RELEASE.into()),
            host: worker.host.clone(),
            pid: worker.pid,
            active: worker.link.is_some() && !worker.silent && !worker.draining,
            silent: worker.silent,
            url: None,
            slots: worker.slots,
            busy_slots: worker.slots.min(worker.tasks.len() as u32),
            jobs: (worker.tasks.iter().map(|id| &self.tasks[id]))
                .filter(|task| !task.waiting)
                .flat_map(|task| task.jobs.iter().cloned())
                .collect(),
        }
    }
}

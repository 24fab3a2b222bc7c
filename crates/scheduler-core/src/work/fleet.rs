//! The connected workers and their tasks, indexed so that finding a free slot takes no search.
//!
//! A worker's times are on the scheduler's `awake` clock.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rebundle_model::api::nodes::{NodeStatus, Role};
use rebundle_model::{BundleId, JobId, RunId, Span, TaskId, Tick, WorkerId};

use crate::LinkId;

/// The load of a worker with one task for each slot.
const FULL: u64 = 1 << 16;

#[derive(Default)]
pub(crate) struct Fleet {
    pub(super) workers: BTreeMap<WorkerId, Worker>,
    pub(super) links: BTreeMap<LinkId, WorkerId>,
    pub(super) tasks: BTreeMap<TaskId, Task>,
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
    pub expires: Tick,
    /// When it was last heard, or went from idle to busy.
    pub heard: Tick,
    /// The time between heartbeats that it was last told, on this connection.
    pub pace: Option<Duration>,
    pub silent: bool,
    pub draining: bool,
    /// It gave work back unasked, so more would probably come back too.
    pub resting_until: Option<Tick>,
    pub releases_in_a_row: u32,
    /// The run whose task has just ended, until another task takes its slot.
    pub vacated_by: Option<RunId>,
}

pub(super) struct Task {
    pub worker: WorkerId,
    pub bundle: BundleId,
    pub span: Span,
    /// The attempts that have not ended, revoked ones included.
    pub jobs: Vec<JobId>,
    pub shared: bool,
    /// The runs that it has sent off alone, and whether any other came to a better end.
    pub unshared: Vec<RunId>,
    pub has_survivor: bool,
    pub backup: bool,
    /// It is queued behind another task.
    pub waiting: bool,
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
    pub fn new(
        worker: WorkerId,
        bundle: BundleId,
        span: Span,
        jobs: Vec<JobId>,
        now: Tick,
    ) -> Self {
        Self {
            worker,
            bundle,
            span,
            shared: jobs.len() > 1,
            jobs,
            unshared: Vec::new(),
            has_survivor: false,
            backup: false,
            waiting: false,
            started: now,
            moved: now,
            first: None,
            latest: None,
            halvings: 0,
            no_split_until: now,
        }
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

    fn idle_slots(&self) -> u64 {
        self.usable_slots().saturating_sub(self.tasks.len() as u64)
    }

    /// None if it can take no more, not even to prefetch.
    fn load(&self) -> Option<u64> {
        (self.tasks.len() as u64 * FULL).checked_div(self.usable_slots()).filter(|l| *l < 2 * FULL)
    }
}

impl Fleet {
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

    /// The least loaded worker that can take a task, and whether the task would have to wait.
    pub(super) fn least_loaded(&self) -> Option<(WorkerId, bool)> {
        self.open.first().map(|(load, id)| (*id, *load >= FULL))
    }

    pub(super) fn has_slots_to_lend(&self) -> bool {
        self.idle_slots > self.kept_idle
    }

    pub(super) fn idle_worker_besides(&self, other: WorkerId) -> Option<WorkerId> {
        let idle = self.open.iter().take_while(|(load, _)| *load < FULL);
        idle.map(|(_, id)| *id).find(|id| *id != other)
    }

    pub(super) fn add_task(&mut self, id: TaskId, mut task: Task, awake: Tick) {
        task.waiting = self.change(task.worker, |worker| {
            if worker.tasks.is_empty() {
                worker.heard = awake;
            }
            worker.tasks.push(id);
            worker.vacated_by = None;
            worker.tasks.len() > worker.slots as usize
        });
        self.tasks.insert(id, task);
    }

    pub(super) fn remove_task(&mut self, id: TaskId, now: Tick) {
        let Some(task) = self.tasks.remove(&id) else { return };
        self.change(task.worker, |worker| worker.tasks.retain(|other| *other != id));
        let worker = &self.workers[&task.worker];
        let waiting: Vec<_> = worker.tasks.iter().filter(|id| self.tasks[id].waiting).collect();
        let free_slots = (worker.slots as usize).saturating_sub(worker.tasks.len() - waiting.len());
        for id in waiting.into_iter().take(free_slots) {
            self.tasks.entry(*id).and_modify(|task| task.stop_waiting(now));
        }
    }

    pub fn statuses(&self) -> Vec<NodeStatus> {
        let status = |worker: &Worker| NodeStatus {
            role: Role::Worker,
            host: worker.host.clone(),
            pid: worker.pid,
            active: worker.link.is_some() && !worker.silent && !worker.draining,
            url: None,
            slots: worker.slots,
            busy_slots: worker.slots.min(worker.tasks.len() as u32),
            jobs: (worker.tasks.iter().map(|id| &self.tasks[id]))
                .filter(|task| !task.waiting)
                .flat_map(|task| task.jobs.iter().cloned())
                .collect(),
        };
        self.workers.values().map(status).collect()
    }
}

//! A worker's bookkeeping: what it holds, which slot has it, and what is not acknowledged yet.
//!
//! It has no I/O and no clock, so the simulator drives the same code as the real worker. It
//! guarantees that:
//!
//! - an attempt starts in at most one slot, and ends exactly once;
//! - a result is repeated on every new connection until it is acknowledged;
//! - no task waits while a slot is idle, unless one of the [`suspects`] waits for a new slot;
//! - a slot's death is blamed only on a function that was alone in it.

mod inspections;
mod leases;
mod placement;
mod slots;
mod suspects;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rebundle_model::inspection_link::{InspectJob, Inspected};
use rebundle_model::plan::RunPlan;
use rebundle_model::slot_link::{FromSlot, ToSlot};
use rebundle_model::worker_link::{
    Ending, Failure, Hello, Holding, Progress, Report, SpanResult, Task, ToScheduler, ToWorker,
};
use rebundle_model::{AttemptId, JobId, RunId, Span, TaskId, Tick, WorkerId};

use self::slots::SlotState;

/// How often [`Event::Tick`] should come.
pub const TICK: Duration = Duration::from_millis(100);
/// The most time that one tick counts for. A longer gap was this process's own pause.
const LONGEST_TICK: Duration = Duration::from_secs(1);
/// Until a scheduler sets the pace.
const BUSY_HEARTBEAT: Duration = Duration::from_millis(300);
/// How long a drain waits for the slots, and then how long in all for acknowledgements.
const DRAIN_SLOTS: Duration = Duration::from_secs(5);
const DRAIN_ALL: Duration = Duration::from_secs(8);

#[derive(Clone, Debug)]
pub struct Identity {
    pub worker: WorkerId,
    pub host: String,
    pub pid: u32,
    pub slots: u32,
}

/// Slots are numbered from zero, and begin as not started.
#[derive(Clone, Debug)]
pub enum Event {
    Connected,
    Disconnected,
    FromScheduler(ToWorker),
    SlotStarted(usize),
    FromSlot(usize, FromSlot),
    /// Comes after the slot's last message, with a failure if its function may be to blame.
    SlotDied(usize, Option<Failure>),
    /// It was killed for its memory.
    SlotOutgrown(usize, Failure),
    /// It died of something that is wrong with this machine.
    SlotUnfit(usize, Failure),
    Inspected(TaskId, Inspected),
    Tick,
    Drain,
}

#[derive(Clone, Debug)]
pub enum Action {
    ToScheduler(ToScheduler),
    ToSlot(usize, ToSlot),
    /// The answer is [`Event::SlotDied`].
    Kill(usize),
    /// The answer is [`Event::Inspected`].
    Inspect(TaskId, InspectJob),
    StopInspecting(TaskId),
    /// The drain is over.
    Stop,
}

/// What a monitor sees.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub takes_work: bool,
    pub slots: usize,
    pub busy_slots: usize,
    pub inspections: usize,
}

/// A leased task with at least one attempt that has not ended.
#[derive(Debug)]
struct Held {
    task: Task,
    /// Each live attempt's first position without a result.
    unreported: BTreeMap<JobId, u64>,
    /// None while it is in the worker's queue.
    slot: Option<usize>,
    /// None until it starts.
    progress: Option<Progress>,
    /// Its slot owes the answer to a split.
    split_asked: bool,
}

#[derive(Debug)]
pub struct WorkerState {
    identity: Identity,
    connected: bool,
    /// Known once a scheduler has said welcome.
    lease: Option<Duration>,
    plans: BTreeMap<RunId, Arc<RunPlan>>,
    /// Plans to drop as soon as no held task needs them.
    forgotten: BTreeSet<RunId>,
    held: BTreeMap<TaskId, Held>,
    queue: VecDeque<TaskId>,
    slots: Vec<SlotState>,
    suspects: BTreeSet<JobId>,
    inspecting: BTreeSet<TaskId>,
    /// How often a task has been handed to a slot.
    handed: u64,
    unacknowledged: VecDeque<SpanResult>,
    last_tick: Option<Tick>,
    /// A busy worker's heartbeats also carry the progress that the scheduler splits by.
    busy_heartbeat: Duration,
    since_heartbeat: Duration,
    draining_for: Option<Duration>,
    actions: Vec<Action>,
}

impl WorkerState {
    pub fn new(identity: Identity) -> Self {
        Self {
            slots: (0..identity.slots).map(|_| SlotState::default()).collect(),
            identity,
            connected: false,
            lease: None,
            plans: BTreeMap::new(),
            forgotten: BTreeSet::new(),
            held: BTreeMap::new(),
            queue: VecDeque::new(),
            suspects: BTreeSet::new(),
            inspecting: BTreeSet::new(),
            handed: 0,
            unacknowledged: VecDeque::new(),
            last_tick: None,
            busy_heartbeat: BUSY_HEARTBEAT,
            since_heartbeat: Duration::ZERO,
            draining_for: None,
            actions: Vec::new(),
        }
    }

    pub fn step(&mut self, now: Tick, event: Event) -> Vec<Action> {
        match event {
            Event::Connected => self.greet(),
            Event::Disconnected => {
                self.connected = false;
                self.stop_all_inspections();
            }
            Event::FromScheduler(message) => self.hear_scheduler(message),
            Event::SlotStarted(slot) => self.slot_started(slot),
            Event::FromSlot(slot, message) => self.hear_slot(slot, message),
            Event::SlotDied(slot, failure) => self.slot_died(slot, failure.map(Ending::Failed)),
            Event::SlotOutgrown(slot, failure) => self.slot_outgrown(slot, failure),
            Event::SlotUnfit(slot, failure) => self.slot_died(slot, Some(Ending::Unfit(failure))),
            Event::Inspected(task, inspected) => self.inspected(task, inspected),
            Event::Tick => self.tick(now),
            Event::Drain => self.drain(),
        }
        self.place_tasks();
        self.drop_forgotten_plans();
        if self.has_drained() {
            self.actions.push(Action::Stop);
        }
        std::mem::take(&mut self.actions)
    }

    /// While it is, a slot that ends is not started again.
    pub fn is_draining(&self) -> bool {
        self.draining_for.is_some()
    }

    pub fn load(&self) -> Load {
        Load {
            takes_work: self.connected && !self.is_draining(),
            slots: self.slots.len(),
            busy_slots: BTreeSet::from_iter(self.held.values().filter_map(|it| it.slot)).len(),
            inspections: self.inspecting.len(),
        }
    }

    fn greet(&mut self) {
        self.connected = true;
        // A `Forget` may have been missed, and any plan that is still wanted will come again.
        self.forgotten = self.plans.keys().cloned().collect();
        let holding = self.held.values().filter_map(|held| {
            let rest = |(job, &start): (&JobId, _)| {
                Some((job.clone(), Span { start, end: held.task.span.end }))
                    .filter(|(_, span)| !span.is_empty())
            };
            let jobs: Vec<_> = held.unreported.iter().filter_map(rest).collect();
            (!jobs.is_empty()).then_some(Holding {
                task: held.task.id,
                jobs,
                by_blocks: held.task.by_blocks,
            })
        });
        let Identity { worker, host, pid, slots } = self.identity.clone();
        let (holding, results) = (holding.collect(), self.unacknowledged.clone().into());
        self.tell(ToScheduler::Hello(Hello { worker, host, pid, slots, holding, results }));
        if self.is_draining() {
            self.tell(ToScheduler::Draining);
        }
    }

    fn tick(&mut self, now: Tick) {
        let elapsed = (now - self.last_tick.replace(now).unwrap_or(now)).min(LONGEST_TICK);
        // While a tick is late nothing is heard from slots either, which is no fault of theirs.
        self.watch_slots(elapsed.min(2 * TICK));
        if let Some(draining_for) = &mut self.draining_for {
            *draining_for += elapsed;
            if *draining_for >= DRAIN_SLOTS {
                (0..self.slots.len()).for_each(|slot| self.kill(slot, None));
            }
        }
        self.since_heartbeat += elapsed;
        let Some(idle) = self.lease.map(|lease| lease / 5) else { return };
        let interval = if self.held.is_empty() { idle } else { idle.min(self.busy_heartbeat) };
        if self.since_heartbeat >= interval {
            self.since_heartbeat = Duration::ZERO;
            let progress = self.held.values().filter_map(|held| held.progress).collect();
            self.tell(ToScheduler::Heartbeat(progress));
        }
    }

    fn drain(&mut self) {
        if self.is_draining() {
            return;
        }
        self.draining_for = Some(Duration::ZERO);
        self.stop_all_inspections();
        self.tell(ToScheduler::Draining);
        for slot in 0..self.slots.len() {
            if self.slots[slot].is_usable() {
                self.actions.push(Action::ToSlot(slot, ToSlot::Drain));
            }
        }
    }

    fn has_drained(&self) -> bool {
        let finished =
            || self.unacknowledged.is_empty() && !self.slots.iter().any(SlotState::is_alive);
        self.draining_for.is_some_and(|elapsed| elapsed >= DRAIN_ALL || finished())
    }

    /// Gives an attempt its last word, unless it has had it.
    fn end(&mut self, attempt: AttemptId, ending: Ending) {
        let Some(held) = self.held.get_mut(&attempt.task) else { return };
        if held.unreported.remove(&attempt.job).is_none() {
            return;
        }
        if held.unreported.is_empty() {
            self.held.remove(&attempt.task);
            self.queue.retain(|task| *task != attempt.task);
        }
        self.report(Report::Ended { attempt, ending });
    }

    /// Ends all that is left of a task. An attempt whose results reach the end has finished.
    fn end_task(&mut self, task: TaskId, ending: &Ending) {
        let Some(held) = self.held.get(&task) else { return };
        let end = held.task.span.end;
        for (job, unreported) in held.unreported.clone() {
            let ending = if unreported >= end { Ending::Finished } else { ending.clone() };
            self.end(AttemptId { task, job }, ending);
        }
    }

    fn report(&mut self, report: Report) {
        self.tell(ToScheduler::Report(report));
    }

    /// With no connection nothing is kept: the next `Hello` says all that still matters.
    fn tell(&mut self, message: ToScheduler) {
        if self.connected {
            self.actions.push(Action::ToScheduler(message));
        }
    }
}

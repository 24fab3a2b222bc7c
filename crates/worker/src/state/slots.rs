//! What slots say, and what it means when one hangs or dies.

use std::collections::BTreeSet;
use std::time::Duration;

use rebundle_model::slot_link::{FromSlot, ToSlot};
use rebundle_model::table::SourceFile;
use rebundle_model::worker_link::{Ending, Failure, Progress, Report};
use rebundle_model::{AttemptId, JobId, RunId, TaskId};

use super::suspects::Tenants;
use super::{Action, Event, WorkerState};

/// How long a slot may take to stop a task that nobody wants any more.
const REVOKE_GRACE: Duration = Duration::from_secs(5);
/// How long a task may wait for a function that was revoked in the middle of a call.
const ABANDONED_CALL_GRACE: Duration = Duration::from_secs(1);
/// What one task's functions may print. It shares the link with heartbeats and results.
pub(super) const MAX_PRINTED_BYTES: usize = 256 << 10;

#[derive(Debug, Default)]
pub(super) struct SlotState {
    life: Life,
    /// In the order that they run. At most two are not uploading.
    pub tasks: Vec<Handed>,
    pub plans: BTreeSet<RunId>,
    pub last_run: Option<RunId>,
    pub tenants: Tenants,
}

#[derive(Debug, Default, PartialEq, Eq)]
enum Life {
    #[default]
    Down,
    Up,
    /// With the reason, if it is the function's fault.
    Killed(Option<Failure>),
}

/// A task as its slot has it.
#[derive(Debug)]
pub(super) struct Handed {
    pub task: TaskId,
    /// Its place among all that were handed to any slot.
    pub turn: u64,
    pub stage: Stage,
    /// It has kept another waiting for long, or is a suspect, so no more are put behind it.
    pub is_long: bool,
    /// It has been computed, and leaves the slot to the next.
    pub is_uploading: bool,
    /// The attempts that the slot has not ended.
    pub live: BTreeSet<JobId>,
    /// The attempts that the scheduler has revoked.
    pub revoked: BTreeSet<JobId>,
    timeout: Duration,
    pulse: Option<u64>,
    still_for: Duration,
    unwanted_for: Duration,
    printed: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    Waiting,
    /// Asked back, for another slot.
    Recalled,
    Started,
}

impl Handed {
    pub fn new(task: TaskId, turn: u64, jobs: &[JobId], timeout: Duration) -> Self {
        Self {
            task,
            turn,
            stage: Stage::Waiting,
            is_long: false,
            is_uploading: false,
            live: jobs.iter().cloned().collect(),
            revoked: BTreeSet::new(),
            timeout,
            pulse: None,
            still_for: Duration::ZERO,
            unwanted_for: Duration::ZERO,
            printed: 0,
        }
    }
}

impl SlotState {
    pub fn is_alive(&self) -> bool {
        self.life != Life::Down
    }

    pub fn is_usable(&self) -> bool {
        self.life == Life::Up
    }

    /// The task that has the slot or is about to, and the one that waits behind it.
    pub fn running_and_next(&mut self) -> (Option<&mut Handed>, Option<&mut Handed>) {
        let mut tasks = self.tasks.iter_mut().filter(|handed| !handed.is_uploading);
        (tasks.next(), tasks.next())
    }

    pub fn recalled(&self) -> Option<TaskId> {
        self.tasks.iter().find(|handed| handed.stage == Stage::Recalled).map(|handed| handed.task)
    }

    pub fn is_recalling(&self, task: TaskId) -> bool {
        self.tasks.iter().any(|handed| handed.task == task && handed.stage == Stage::Recalled)
    }

    pub fn note_revoked(&mut self, attempt: &AttemptId) {
        if let Some(handed) = self.handed(attempt.task) {
            handed.revoked.insert(attempt.job.clone());
        }
    }

    /// The place of the task whose function has the slot. One before it is only finishing its
    /// upload. The first may have started without its word having come yet.
    pub fn running(&self) -> usize {
        self.tasks.iter().rposition(|handed| handed.stage == Stage::Started).unwrap_or(0)
    }

    fn handed(&mut self, task: TaskId) -> Option<&mut Handed> {
        self.tasks.iter_mut().find(|handed| handed.task == task)
    }
}

impl WorkerState {
    pub(super) fn slot_started(&mut self, slot: usize) {
        assert!(!self.slots[slot].is_alive(), "slot {slot} was started twice");
        self.slots[slot].life = Life::Up;
        if self.is_draining() {
            self.actions.push(Action::ToSlot(slot, ToSlot::Drain));
        }
    }

    /// The inputs of the tasks that this event fails. Their bytes may be the cause.
    pub fn failed_inputs(&self, event: &Event) -> impl Iterator<Item = &SourceFile> + use<'_> {
        let tasks = match event {
            Event::FromSlot(
                _,
                FromSlot::Report(Report::Ended {
                    attempt,
                    ending: Ending::Failed(_) | Ending::Unshared,
                }),
            ) => vec![attempt.task],
            Event::SlotDied(slot, Some(_)) => {
                self.slots[*slot].tasks.iter().map(|it| it.task).collect()
            }
            _ => Vec::new(),
        };
        tasks
            .into_iter()
            .filter_map(|task| self.held.get(&task))
            .flat_map(|it| it.task.inputs.iter().flatten())
    }

    pub(super) fn hear_slot(&mut self, slot: usize, message: FromSlot) {
        match message {
            FromSlot::Progress { progress, pulse } => self.progressed(slot, progress, pulse),
            FromSlot::InAbandonedCall => self.free_if_awaited(slot),
            FromSlot::Report(Report::Result(result)) => {
                let AttemptId { task, job } = &result.attempt;
                self.task_started(slot, *task);
                let held = self.held.get_mut(task);
                if let Some(unreported) = held.and_then(|held| held.unreported.get_mut(job)) {
                    *unreported = result.span.end.max(*unreported);
                    self.unacknowledged.push_back(result.clone());
                    self.report(Report::Result(result));
                }
            }
            FromSlot::Report(Report::Shrunk { task, end }) => {
                if let Some(held) = self.held.get_mut(&task).filter(|held| held.slot == Some(slot))
                {
                    (held.task.span.end, held.split_asked) = (end, false);
                    self.report(Report::Shrunk { task, end });
                }
            }
            FromSlot::Report(Report::Uploading { task }) => {
                self.task_started(slot, task);
                if let Some(handed) = self.slots[slot].handed(task) {
                    handed.is_uploading = true;
                    self.report(Report::Uploading { task });
                }
            }
            FromSlot::Report(news @ (Report::Throttled { .. } | Report::Transferred { .. })) => {
                self.report(news)
            }
            FromSlot::Report(Report::Ended { attempt, ending }) => {
                self.attempt_ended(slot, attempt, ending);
            }
            FromSlot::Report(Report::Output { job, text }) => self.printed(slot, job, text),
            // Answers to questions that only a scheduler asks.
            FromSlot::Query(_)
            | FromSlot::Sources(_)
            | FromSlot::Outlines(_)
            | FromSlot::Footprints(_)
            | FromSlot::Checked(_)
            | FromSlot::Hashes(_) => {}
            // An inspection has a process of its own.
            FromSlot::Inspecting | FromSlot::Inspected(_) => {}
        }
    }

    fn printed(&mut self, slot: usize, job: JobId, mut text: String) {
        let place = self.slots[slot].running();
        let Some(running) = self.slots[slot].tasks.get_mut(place) else { return };
        let Some(room) = MAX_PRINTED_BYTES.checked_sub(running.printed) else { return };
        running.printed += text.len();
        if text.len() > room {
            text.truncate(text.floor_char_boundary(room));
            text.push_str("\n[the rest of this attempt's output was dropped]\n");
        }
        self.report(Report::Output { job, text });
    }

    fn progressed(&mut self, slot: usize, progress: Progress, pulse: u64) {
        self.task_started(slot, progress.task);
        let Some(handed) = self.slots[slot].handed(progress.task) else { return };
        if handed.pulse.replace(pulse) != Some(pulse) {
            handed.still_for = Duration::ZERO;
            // One that is uploading is watched between two later tasks. Those gaps must not add up.
            let uploading = self.slots[slot].tasks.iter_mut().filter(|it| it.is_uploading);
            uploading.for_each(|handed| handed.still_for = Duration::ZERO);
        }
        if let Some(held) = self.held.get_mut(&progress.task) {
            held.progress = Some(progress);
        }
    }

    /// A task that starts just as it is recalled stays where it is: its slot ignores the recall.
    fn task_started(&mut self, slot: usize, task: TaskId) {
        if let Some(handed) = self.slots[slot].handed(task) {
            handed.stage = Stage::Started;
        }
    }

    /// Kills a slot whose abandoned call keeps the next task from starting.
    fn free_if_awaited(&mut self, slot: usize) {
        let (next, _) = self.slots[slot].running_and_next();
        if next.is_some_and(|it| it.stage != Stage::Started && it.still_for >= ABANDONED_CALL_GRACE)
        {
            self.kill(slot, None);
        }
    }

    fn attempt_ended(&mut self, slot: usize, attempt: AttemptId, ending: Ending) {
        let task = attempt.task;
        let Some(handed) = self.slots[slot].handed(task) else { return };
        if !handed.live.remove(&attempt.job) {
            return;
        }
        let handed_back = handed.stage == Stage::Recalled
            && ending == Ending::Released
            && !handed.revoked.contains(&attempt.job);
        let slot_is_done = handed.live.is_empty();
        let is_unfit = matches!(ending, Ending::Unfit(_));
        if !handed_back {
            self.end(attempt, ending);
        }
        if slot_is_done {
            self.slots[slot].tasks.retain(|handed| handed.task != task);
            self.requeue(task);
        }
        // A new slot has a new folder and looks for its packages again. No other work is lost for it.
        if is_unfit && self.slots[slot].tasks.iter().all(|handed| handed.stage != Stage::Started) {
            self.kill(slot, None);
        }
    }

    /// Puts a task that never started at the head of the queue, if anything is left of it.
    fn requeue(&mut self, task: TaskId) {
        let Some(held) = self.held.get_mut(&task) else { return };
        held.slot = None;
        self.queue.push_front(task);
        if std::mem::take(&mut held.split_asked) {
            let end = held.task.span.end;
            self.report(Report::Shrunk { task, end });
        }
    }

    pub(super) fn watch_slots(&mut self, elapsed: Duration) {
        for slot in 0..self.slots.len() {
            let place = self.slots[slot].running();
            let Some(running) = self.slots[slot].tasks.get_mut(place) else { continue };
            running.still_for += elapsed;
            if running.live.is_subset(&running.revoked) {
                running.unwanted_for += elapsed;
            }
            if running.unwanted_for >= REVOKE_GRACE {
                self.kill(slot, None);
            } else if running.still_for >= running.timeout {
                let timeout = humantime::format_duration(running.timeout);
                let hang = Failure {
                    cause: format!("the function took no input and gave no output for {timeout}"),
                    detail: Some(
                        "if it is only slow, run it with a longer `--task-timeout`".into(),
                    ),
                };
                self.kill(slot, Some(hang));
            }
        }
    }

    pub(super) fn kill(&mut self, slot: usize, failure: Option<Failure>) {
        if self.slots[slot].is_usable() {
            self.slots[slot].life = Life::Killed(failure);
            self.actions.push(Action::Kill(slot));
        }
    }

    pub(super) fn slot_died(&mut self, slot: usize, failure: Option<Ending>) {
        let running = self.slots[slot].running();
        let SlotState { life, tasks, .. } = std::mem::take(&mut self.slots[slot]);
        let failure = match life {
            Life::Killed(reason) => reason.map(Ending::Failed),
            // A drained slot exits by itself.
            Life::Up | Life::Down => failure.filter(|_| !self.is_draining()),
        };
        for (place, handed) in tasks.into_iter().enumerate() {
            let task = handed.task;
            let alone = handed.live.len() == 1;
            for job in handed.revoked {
                self.end(AttemptId { task, job }, Ending::Released);
            }
            if place > running {
                self.requeue(task);
                continue;
            }
            let ending = match failure.as_ref().filter(|_| place == running) {
                None => Ending::Released,
                Some(Ending::Failed(_)) if !alone => Ending::Unshared,
                Some(ending) => ending.clone(),
            };
            self.end_task(task, &ending);
        }
    }
}

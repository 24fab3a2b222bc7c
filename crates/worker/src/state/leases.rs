//! What the scheduler asks of a worker. Every split and revocation gets its answer.

use rebundle_model::slot_link::ToSlot;
use rebundle_model::worker_link::{Ending, Report, SpanResult, Task, ToWorker};
use rebundle_model::{AttemptId, TaskId};

use super::{Action, Held, WorkerState};

impl WorkerState {
    pub(super) fn hear_scheduler(&mut self, message: ToWorker) {
        match message {
            ToWorker::Welcome { epoch: _, lease } => self.lease = Some(lease),
            ToWorker::Pace(interval) => self.busy_heartbeat = interval,
            ToWorker::Plan(plan) => {
                self.forgotten.remove(&plan.run);
                self.plans.insert(plan.run.clone(), plan);
            }
            ToWorker::Lease(task) => self.accept(task),
            ToWorker::Split(task) => self.split(task),
            ToWorker::Revoke(attempt) => self.revoke(attempt),
            ToWorker::OnlyDigest(attempt) => self.stop_uploading(attempt),
            ToWorker::Ack { attempt, start } => {
                // They are mostly acknowledged in order.
                let is_it = |it: &SpanResult| it.span.start == start && it.attempt == attempt;
                let place = self.unacknowledged.iter().position(is_it);
                place.and_then(|place| self.unacknowledged.remove(place));
            }
            ToWorker::Inspect(task, job) => self.inspect(task, job),
            ToWorker::StopInspecting(task) => self.stop_inspecting(task),
            ToWorker::LookUp(_) => unreachable!("it needs no state, and is answered beside that"),
            ToWorker::Forget(run) => {
                self.forgotten.insert(run);
            }
        }
    }

    fn accept(&mut self, task: Task) {
        let (id, start) = (task.id, task.span.start);
        assert!(!self.held.contains_key(&id), "task {id} was leased twice");
        assert!(!task.jobs.is_empty(), "task {id} has no job");
        for job in &task.jobs {
            assert!(self.plans.contains_key(&job.run), "{job} was leased before its plan came");
        }
        let held = Held {
            unreported: task.jobs.iter().map(|job| (job.clone(), start)).collect(),
            task,
            slot: None,
            progress: None,
            split_asked: false,
        };
        self.held.insert(id, held);
        self.queue.push_back(id);
    }

    fn split(&mut self, task: TaskId) {
        // An unknown task has ended, and that word is on its way.
        let Some(held) = self.held.get_mut(&task) else { return };
        match held.slot {
            Some(slot) if !self.slots[slot].is_recalling(task) => {
                held.split_asked = true;
                self.actions.push(Action::ToSlot(slot, ToSlot::Split(task)));
            }
            // Only a slot knows where the input can be cut. An unchanged end declines.
            Some(_) | None => {
                let end = held.task.span.end;
                self.report(Report::Shrunk { task, end });
            }
        }
    }

    fn revoke(&mut self, attempt: AttemptId) {
        let held = self.held.get(&attempt.task);
        let Some(held) = held.filter(|held| held.unreported.contains_key(&attempt.job)) else {
            return;
        };
        let Some(slot) = held.slot else { return self.end(attempt, Ending::Released) };
        self.slots[slot].note_revoked(&attempt);
        self.actions.push(Action::ToSlot(slot, ToSlot::Revoke(attempt.clone())));
        // The slot may have handed this attempt back already, and would not answer again.
        if self.slots[slot].is_recalling(attempt.task) {
            self.end(attempt, Ending::Released);
        }
    }

    fn stop_uploading(&mut self, attempt: AttemptId) {
        let Some(held) = self.held.get_mut(&attempt.task) else { return };
        held.task.stop_uploading(&attempt.job);
        if let Some(slot) = held.slot {
            self.actions.push(Action::ToSlot(slot, ToSlot::OnlyDigest(attempt)));
        }
    }

    pub(super) fn drop_forgotten_plans(&mut self) {
        for run in std::mem::take(&mut self.forgotten) {
            let mut jobs = self.held.values().flat_map(|held| &held.task.jobs);
            if jobs.any(|job| job.run == run) {
                self.forgotten.insert(run);
                continue;
            }
            self.plans.remove(&run);
            self.suspects.retain(|job| job.run != run);
            for (slot, state) in self.slots.iter_mut().enumerate() {
                if state.plans.remove(&run) {
                    self.actions.push(Action::ToSlot(slot, ToSlot::Forget(run.clone())));
                }
            }
        }
    }
}

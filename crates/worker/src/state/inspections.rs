//! The inspections that a worker is on. Each has a process to itself, and none outlasts the
//! connection that it was leased on.

use rebundle_model::TaskId;
use rebundle_model::inspection_link::{InspectJob, Inspected};
use rebundle_model::worker_link::ToScheduler;

use super::{Action, WorkerState};

impl WorkerState {
    /// The scheduler takes back every inspection of a worker that says it is draining.
    pub(super) fn inspect(&mut self, task: TaskId, job: InspectJob) {
        if !self.is_draining() {
            assert!(self.inspecting.insert(task), "inspection {task} was leased twice");
            self.actions.push(Action::Inspect(task, job));
        }
    }

    pub(super) fn inspected(&mut self, task: TaskId, inspected: Inspected) {
        if self.inspecting.remove(&task) {
            self.tell(ToScheduler::Inspected(task, inspected));
        }
    }

    pub(super) fn stop_inspecting(&mut self, task: TaskId) {
        self.actions.extend(self.inspecting.take(&task).map(Action::StopInspecting));
    }

    pub(super) fn stop_all_inspections(&mut self) {
        let tasks = std::mem::take(&mut self.inspecting);
        self.actions.extend(tasks.into_iter().map(Action::StopInspecting));
    }
}

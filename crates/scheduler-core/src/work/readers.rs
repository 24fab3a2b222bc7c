//! Bounds the tasks that read one bundle at once.
//!
//! A store serves each object at a limited rate. Past it, another piece or backup makes none of them
//! quicker, throws away what was fetched ahead, and holds up everything else on those machines. So
//! there are at most twice as many readers as are seen to spend most of their time computing.

use std::collections::BTreeMap;

use rebundle_model::{BundleId, Span, TableId, TaskId};

use super::fleet::Task;
use crate::Scheduler;

/// However slow they are. Fewer could not hide the latency of a distant store.
const LEAST_READERS: usize = 8;
/// A task has asked for much of this already, and its half would fetch a footer and a row group anew.
const LEAST_UNREAD_WEIGHT: f64 = 32e6;

/// As of the start of this round, and with what it has added since.
#[derive(Default)]
pub(super) struct Readers(BTreeMap<(Option<TableId>, BundleId), Crowd>);

#[derive(Clone, Copy, Default)]
struct Crowd {
    tasks: usize,
    computing: usize,
    waiting: usize,
    slowest_pace: f64,
}

impl Scheduler {
    pub(super) fn count_readers(&mut self) {
        let mut readers = Readers::default();
        for (&id, task) in self.fleet.tasks.iter().filter(|(_, task)| !task.uploading) {
            let worker = &self.fleet.workers[&task.worker];
            // These are held up by their machine, so they say nothing of the store.
            let key = self.read_by(id, task).filter(|_| !worker.silent && !worker.is_slow());
            let Some(key) = key else { continue };
            let crowd = readers.0.entry(key).or_default();
            crowd.tasks += 1 + usize::from(task.halvings > 0);
            crowd.computing += usize::from(task.latest.is_some() && !task.waits_for_store);
            crowd.waiting += usize::from(task.waits_for_store);
            crowd.slowest_pace = crowd.slowest_pace.max(task.pace().unwrap_or(0.0));
        }
        self.fleet.readers = readers;
    }

    /// Whether one more task may read this one's bundle.
    pub(super) fn has_room_beside(&self, id: TaskId, task: &Task) -> bool {
        let crowd = self.crowd(id, task);
        crowd.tasks < LEAST_READERS.max(2 * crowd.computing)
    }

    /// Whether the store would serve this task's halves any sooner than the whole.
    pub(super) fn store_favours_split(&self, id: TaskId, task: &Task) -> bool {
        let crowd = self.crowd(id, task);
        let start = task.latest.map_or(task.span.start, |latest| latest.position);
        let unread = Span { start: start.min(task.span.end), ..task.span };
        let mut inputs = self.leased_runs(id, task).flat_map(|run| &run.inputs);
        self.has_room_beside(id, task)
            && (crowd.waiting <= crowd.computing.max(1)
                || inputs.any(|it| it.weight_of(task.bundle, unread) >= LEAST_UNREAD_WEIGHT))
    }

    /// Counts one more reader of this task's bundle, if there is room.
    pub(super) fn add_reader_beside(&mut self, id: TaskId) -> bool {
        let task = &self.fleet.tasks[&id];
        let key = self.read_by(id, task).filter(|_| self.has_room_beside(id, task));
        key.map(|key| self.fleet.readers.0.entry(key).or_default().tasks += 1).is_some()
    }

    /// In milliseconds. Until it has a pace of its own, by the slowest on its bundle.
    pub(super) fn left_by_pace(&self, id: TaskId, task: &Task) -> f64 {
        let by_others = || self.crowd(id, task).slowest_pace * task.span.len() as f64;
        task.measured_left(self.now.tick).unwrap_or_else(by_others)
    }

    fn crowd(&self, id: TaskId, task: &Task) -> Crowd {
        let crowd = self.read_by(id, task).and_then(|key| self.fleet.readers.0.get(&key));
        crowd.copied().unwrap_or_default()
    }

    fn read_by(&self, id: TaskId, task: &Task) -> Option<(Option<TableId>, BundleId)> {
        Some((self.leased_runs(id, task).next()?.inputs.as_ref()?.main_table(), task.bundle))
    }
}

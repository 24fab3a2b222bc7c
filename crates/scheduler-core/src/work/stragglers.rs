//! Finds the tasks and machines that would hold up the end of a run.

use std::time::Duration;

use itertools::Itertools;
use rebundle_model::time::millis;
use rebundle_model::{Span, TaskId, WorkerId};

use super::crews::Assignment;
use super::fleet::Task;
use super::outlook::Outlook;
use super::preempt::NO_PREFETCH_FOR;
use super::sources::Part;
use crate::run::Run;
use crate::{Rare, Scheduler};

const LEAST_STALL_MS: f64 = 3000.0;
const STALL_FACTOR: f64 = 4.0;
/// On a slow worker, a wait for the store is known to be long.
const SLOW_WORKER_STALL_MS: f64 = 1000.0;
/// A task is slow once it has taken this many times what its input so far should have, and this
/// long besides.
const SLOW_FACTOR: f64 = 3.0;
const SLOW_BY_MS: f64 = 3000.0;
/// How long a worker counts as slow after half of its slots last were.
const SLOW_REMEMBERED: Duration = Duration::from_secs(10);

impl Scheduler {
    /// A slow worker is leased work last, and none ahead.
    pub(super) fn judge_speed(&mut self, id: WorkerId) {
        let (awake, worker) = (self.awake, &self.fleet.workers[&id]);
        let slow = worker.tasks.iter().filter(|id| self.is_slow(**id, &self.fleet.tasks[id]));
        let is_slow = self.fleet.workers.len() > 1 && 2 * slow.count() > worker.slots as usize;
        self.fleet.change(id, |worker| {
            worker.slow_until.take_if(|until| awake >= *until);
            if is_slow {
                worker.slow_until = Some(awake + SLOW_REMEMBERED);
            }
        });
    }

    fn is_slow(&self, id: TaskId, task: &Task) -> bool {
        let long_under_way = task.latest.filter(|latest| latest.running_ms as f64 > SLOW_BY_MS);
        let Some((first, latest)) = task.first.zip(long_under_way) else { return false };
        let read = Span { start: first.position, end: latest.position.max(first.position) };
        // One that cannot be split shows no progress.
        let read = if self.is_splittable(id, task) { read } else { task.span };
        self.predict(self.leased_runs(id, task), Part { span: read, ..task.part() }).is_some_and(
            |predicted| latest.running_ms as f64 > predicted.by_size * SLOW_FACTOR + SLOW_BY_MS,
        )
    }

    pub(super) fn has_stalled(&self, task: &Task, outlook: &Outlook) -> bool {
        let worker = &self.fleet.workers[&task.worker];
        let still = millis(self.now.tick - task.moved) as f64;
        // A function may be long over one call, but a wait for the store is no longer for a larger
        // task. Nor does what a slow machine has taught of a bundle's cost say how long to wait for it.
        let patience = outlook.predicted.map(|predicted| match worker.slow_until {
            Some(_) if task.waits_for_store => SLOW_WORKER_STALL_MS,
            None if task.waits_for_store && task.span.len() > 1 => LEAST_STALL_MS,
            Some(_) => predicted.by_size.max(LEAST_STALL_MS),
            None => (predicted.with_heat * STALL_FACTOR).max(LEAST_STALL_MS),
        });
        worker.silent || patience.is_some_and(|patience| still >= patience)
    }

    /// Beside long runs no slot is ever idle, and somebody is waiting for a small one. So its second
    /// attempts go before their work, though they may have to wait for a slot.
    pub(super) fn back_up_small_runs(&mut self) {
        let has_small = self.active.iter().any(|id| self.runs[id].is_small());
        if !has_small || self.fleet.workers.len() < 2 || self.wanting_runs().all(Run::is_small) {
            return;
        }
        let is_small = |id, task| self.leased_runs(id, task).all(Run::is_small);
        let small = self.live_tasks().filter(|(id, task)| !task.waiting && is_small(*id, task));
        let stalled = small.filter(|(id, task)| self.has_stalled(task, &self.outlook(*id, task)));
        for id in stalled.map(|(id, _)| id).collect_vec() {
            let is_due = self.may_gain_by_backup(id) && self.backup_piece(id).is_some();
            if is_due && !self.back_up(id, true) {
                // Every worker's queue is full, and would be filled again before the next round.
                self.fleet.no_prefetch_until = self.now.tick + NO_PREFETCH_FOR;
            }
        }
    }

    pub(super) fn may_gain_by_backup(&self, id: TaskId) -> bool {
        let task = &self.fleet.tasks[&id];
        self.fleet.workers[&task.worker].silent
            || !self.fleet.readers.all_wait(task) && self.store_bears_a_backup(id)
    }

    /// Starts a second attempt on another worker. Whichever reports first has the other revoked.
    pub(super) fn back_up(&mut self, id: TaskId, may_wait: bool) -> bool {
        let task = &self.fleet.tasks[&id];
        let rests = |worker| {
            self.leased_runs(id, task)
                .any(|run| run.record.fitness.is_resting(worker, self.now.tick))
        };
        let open = self.fleet.by_load().take_while(|(_, would_wait)| may_wait || !would_wait);
        let worker = open.map(|(it, _)| it).find(|it| *it != task.worker && !rests(*it));
        let Some((worker, piece)) = worker.zip(self.backup_piece(id)) else { return false };
        self.out.count(Rare::Backup);
        let backup = self.lease(worker, piece);
        self.fleet.tasks.entry(backup).and_modify(|task| task.backup = true);
        self.fleet.budget.note_backup(backup);
        true
    }

    /// None if every attempt in the task has a rival already.
    pub(super) fn backup_piece(&self, id: TaskId) -> Option<Assignment> {
        let task = &self.fleet.tasks[&id];
        let unrivalled = task.jobs.iter().filter_map(|job| {
            let working = self.runs.get(&job.run).filter(|run| run.seat.is_some())?.working(job)?;
            let span = working.lease(id)?.span;
            let rivals =
                working.leases.iter().filter(|other| crate::job::overlap(other.span, span));
            (rivals.count() == 1).then_some((job, span, working.alone))
        });
        let unrivalled = unrivalled.collect_vec();
        let &(first, span, alone) = unrivalled.first()?;
        // Otherwise a function that kills shared slots would be backed up, in company, for ever.
        let joins = |(job, other, other_alone): &(&_, _, bool)| {
            *job == first || (*other == span && !alone && !other_alone)
        };
        let jobs = unrivalled.into_iter().filter(joins).map(|(job, ..)| job.clone()).collect();
        Some(Assignment { part: Part { span, ..task.part() }, jobs, is_light: false })
    }
}

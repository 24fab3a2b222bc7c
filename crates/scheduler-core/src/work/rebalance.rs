//! Finds work for idle slots when nothing is pending: queued tasks first, then the unread tails of
//! long tasks, then second attempts at tasks that have stalled.

use std::time::Duration;

use itertools::Itertools;
use rebundle_model::plan::Splitting;
use rebundle_model::worker_link::ToWorker;
use rebundle_model::{TaskId, Tick, WorkerId};

use super::fleet::Task;
use super::outlook::Outlook;
use crate::run::Run;
use crate::{Rare, Scheduler};

/// Each round looks at every task, so rounds are further apart on a large cluster.
const ROUND_MS: u64 = 50;
const TASKS_PER_EXTRA_MS: u64 = 20;
/// With less left, the second half would start about when the first would have ended.
const LEAST_SPLIT_MS: f64 = 300.0;
/// Where whole bundles take less than that, a task starts sooner too, but never at once.
const LEAST_QUICK_SPLIT_MS: f64 = 50.0;
/// A whole bundle that takes less than this many ordinary ones stays one file...
const ORDINARY_FACTOR: f64 = 3.0;
/// ...unless it takes this long anyway.
const ALWAYS_WORTH_SPLITTING_MS: f64 = 10_000.0;
/// Stands in for the above while nothing is known of the run's cost.
const UNKNOWN_WORTH_SPLITTING_MS: f64 = 2000.0;
/// Until a task has shown its pace, only its bytes tell. These are enough for a bundle to be split,
/// and for a piece of it to be split again.
const LARGE_BUNDLE_WEIGHT: f64 = 256e6;
const LARGE_PIECE_WEIGHT: f64 = 64e6;
/// Once a bundle has had this many attempts, a piece of about a row group or less is left whole.
/// Otherwise a very costly bundle would become a small file for every idle slot.
const MANY_ATTEMPTS: u32 = 48;
const SMALL_PIECE_WEIGHT: f64 = 8e6;
const AFTER_DECLINED_SPLIT: Duration = Duration::from_millis(500);
/// A cut task is halved until about this much of it is left.
const CUT_TO_MS: f64 = 200.0;
const MAX_HALVINGS: u32 = 16;

impl Scheduler {
    pub(crate) fn rebalance(&mut self) {
        if self.fleet.tasks.is_empty() && std::mem::take(&mut self.fleet.kept_idle) > 0 {
            self.dispatch();
        }
        if self.fleet.tasks.is_empty() || !self.fleet.expected.is_empty() {
            return;
        }
        if self.now.tick >= self.next_round() {
            self.fleet.last_round = (self.now.tick, self.fleet.idle_slots);
            self.recount_transfers();
            self.review_mixes();
            self.take_back_what_overloads();
            self.fleet.kept_idle = self.slots_to_keep_idle();
            self.dispatch();
            self.back_up_small_runs();
            if self.fleet.idle_slots == 0 {
                self.preempt();
                self.split_ahead();
            } else if self.wanting_runs().next().is_none() {
                self.use_idle_slots();
            }
            self.dispatch();
        }
        self.wake_at(self.next_round());
    }

    /// A slot that has fallen idle, or is left over from the last round, does not wait for the next.
    fn next_round(&self) -> Tick {
        let ((at, idle_then), idle) = (self.fleet.last_round, self.fleet.idle_slots);
        let pause = if idle > 0 && idle != idle_then { 1 } else { ROUND_MS };
        at + Duration::from_millis(pause + self.fleet.tasks.len() as u64 / TASKS_PER_EXTRA_MS)
    }

    /// The tasks that some run still counts on.
    pub(super) fn live_tasks(&self) -> impl Iterator<Item = (TaskId, &Task)> {
        let tasks = self.fleet.tasks.iter().map(|(id, task)| (*id, task));
        tasks.filter(|(id, task)| self.leased_runs(*id, task).next().is_some())
    }

    /// How many slots the runs with a place could use, although they have nothing pending.
    fn slots_to_keep_idle(&self) -> u64 {
        let mut placed = self.placed_runs();
        if self.runs.len() == placed.clone().count()
            || placed.any(|run| self.scans.needed_by(run) > 0)
        {
            return 0;
        }
        let is_placed = |run: &Run| run.seat.is_some() && !run.borrows_slots;
        let own = self
            .fleet
            .tasks
            .iter()
            .filter(|(id, task)| self.leased_runs(**id, task).any(is_placed));
        let needs_a_slot = |(id, task): &(&TaskId, &Task)| {
            let outlook = self.outlook(**id, task);
            task.waiting
                || self.is_splitting(task)
                || self.should_split(**id, task, &outlook)
                || self.has_stalled(task, &outlook) && self.backup_piece(**id).is_some()
        };
        own.filter(needs_a_slot).count() as u64
    }

    /// Splits the tasks that would outlast all pending work. Left until slots fell idle, they would
    /// be the last to end, and be ground into a piece for each slot.
    fn split_ahead(&mut self) {
        let pending_ms =
            |run: &Run| Some(run.record.ordinary_ms()? * self.scans.needed_by(run) as f64);
        let pending_ms = self.wanting_runs().map(pending_ms).sum::<Option<f64>>();
        let Some(horizon) =
            pending_ms.filter(|ms| *ms > 0.0).map(|ms| ms / self.fleet.slots as f64)
        else {
            return;
        };
        let outlasts = |(id, task): &(&TaskId, &Task)| {
            task.measured_left(self.now.tick).is_some_and(|left| left > horizon) && {
                let outlook = self.outlook(**id, task);
                outlook.predicted.is_some_and(|it| outlook.left > it.ordinary * ORDINARY_FACTOR)
                    && self.should_split(**id, task, &outlook)
            }
        };
        let long = self.fleet.tasks.iter().filter(outlasts).map(|(id, _)| *id).collect_vec();
        long.into_iter().for_each(|id| self.halve(id, 1));
    }

    fn use_idle_slots(&mut self) {
        // Work that a full backlog keeps from being leased again is better left where it is.
        let movable = self.live_tasks().filter(|(id, task)| {
            let mut runs = self
                .leased_runs(*id, task)
                .filter(|run| !run.borrows_slots || self.fleet.kept_idle == 0);
            runs.any(|run| run.seat.is_some() && self.backlog_has_room(run))
        });
        let (waiting, running): (Vec<_>, Vec<_>) = movable.partition(|(_, task)| task.waiting);
        let splitting = running.iter().filter(|(_, task)| self.is_splitting(task)).count();
        let idle = (self.fleet.idle_slots as usize).saturating_sub(splitting);
        let taken_back = waiting.iter().map(|(id, _)| *id).take(idle).collect_vec();

        let outlooks = running.iter().map(|(id, task)| (*id, *task, self.outlook(*id, task)));
        let outlooks = outlooks.sorted_by(|a, b| b.2.left.total_cmp(&a.2.left)).collect_vec();
        let stalled = outlooks.iter().filter(|(_, task, outlook)| self.has_stalled(task, outlook));
        let stalled = stalled.map(|(id, ..)| *id).collect_vec();
        let long =
            outlooks.iter().filter(|(id, task, outlook)| self.should_split(*id, task, outlook));
        let mut long = long.map(|(id, ..)| *id).collect_vec();
        self.fleet.readers.count(self.fleet.tasks.values());
        long.retain(|id| {
            let task = &self.fleet.tasks[id];
            let inputs = self.leased_runs(*id, task).find_map(|run| run.inputs.as_ref());
            let is_large = inputs.is_some_and(|it| it.weight_of(task.part()) >= LARGE_PIECE_WEIGHT);
            self.fleet.readers.admit(task, is_large)
        });
        long.truncate(idle - taken_back.len());
        let spare = idle - taken_back.len() - long.len();

        taken_back.into_iter().for_each(|id| self.take_back(id));
        long.into_iter().for_each(|id| self.halve(id, 1));
        let mut backups = 0;
        for id in stalled {
            let may_help = backups < spare && self.may_gain_by_backup(id);
            backups += usize::from(may_help && self.back_up(id, false));
        }
    }

    pub(super) fn take_back(&mut self, id: TaskId) {
        self.out.count(Rare::TakenBack);
        // It never ran, so it was no attempt.
        for job in &self.fleet.tasks[&id].jobs {
            let run = self.runs.get_mut(&job.run);
            if let Some(run) =
                run.filter(|run| run.working(job).is_some_and(|it| it.lease(id).is_some()))
            {
                let attempts = &mut run.job_mut(job.bundle).attempts;
                *attempts = attempts.saturating_sub(1);
            }
        }
        self.revoke_task(id);
    }

    pub(super) fn is_splitting(&self, task: &Task) -> bool {
        task.halvings > 0 && !self.fleet.workers[&task.worker].silent
    }

    pub(super) fn is_splittable(&self, id: TaskId, task: &Task) -> bool {
        let mut runs = self.leased_runs(id, task).peekable();
        task.span.len() > 1
            && runs.peek().is_some()
            && runs.all(|run| run.may_be_split(task.shared))
    }

    pub(super) fn can_split(&self, id: TaskId, task: &Task) -> bool {
        let worker = &self.fleet.workers[&task.worker];
        self.is_splittable(id, task)
            && !task.uploading
            && task.halvings == 0
            && self.now.tick >= task.no_split_until
            && worker.link.is_some()
            && !worker.silent
    }

    fn should_split(&self, id: TaskId, task: &Task, outlook: &Outlook) -> bool {
        self.can_split(id, task)
            && self.store_bears_a_split(id)
            && self.is_worth_splitting(id, task, outlook)
            && (outlook.elapsed >= ALWAYS_WORTH_SPLITTING_MS || !self.is_crumb(id, task))
    }

    fn is_worth_splitting(&self, id: TaskId, task: &Task, outlook: &Outlook) -> bool {
        let inputs = self.leased_runs(id, task).next().and_then(|run| run.inputs.as_ref());
        let Some(inputs) = inputs else { return false };
        let is_whole = inputs.extent(task.bundle, task.by_blocks) == task.span.len();
        if !outlook.is_known() {
            // Pieces that end between blocks may each have to read all of an unsorted file.
            let large = if is_whole { LARGE_BUNDLE_WEIGHT } else { LARGE_PIECE_WEIGHT };
            return inputs.splitting.unit(task.by_blocks) == Splitting::Rows
                && inputs.weight_of(task.part()) >= large;
        }
        let long = outlook.predicted.map_or(UNKNOWN_WORTH_SPLITTING_MS, |predicted| {
            (predicted.ordinary * ORDINARY_FACTOR).clamp(LEAST_SPLIT_MS, ALWAYS_WORTH_SPLITTING_MS)
        });
        let least = outlook.predicted.map_or(LEAST_SPLIT_MS, |predicted| {
            (2.0 * predicted.ordinary).clamp(LEAST_QUICK_SPLIT_MS, LEAST_SPLIT_MS)
        });
        // Only progress and bytes show work that halves. Being late, or of a bundle that was slow
        // before, may come of a cost that each half would have again.
        let divisible = match outlook.predicted {
            Some(predicted) if !outlook.measured => predicted.by_size - outlook.elapsed,
            Some(_) | None => outlook.left,
        };
        divisible >= least.max(2.0 * outlook.lead_in)
            && (!is_whole || outlook.elapsed - outlook.lead_in + divisible >= long)
    }

    /// Whether this is a small piece of a bundle that has been split many times.
    fn is_crumb(&self, id: TaskId, task: &Task) -> bool {
        self.leased_runs(id, task).next().is_some_and(|run| {
            let job = run.jobs.get(&task.bundle);
            let weight = run.inputs.as_ref().map(|inputs| inputs.weight_of(task.part()));
            job.is_some_and(|job| job.attempts >= MANY_ATTEMPTS)
                && weight.is_some_and(|weight| weight < SMALL_PIECE_WEIGHT)
        })
    }

    fn halve(&mut self, id: TaskId, times: u32) {
        let task = self.fleet.tasks.get_mut(&id).expect("only a known task is split");
        task.halvings = times;
        let worker = task.worker;
        self.tell(worker, ToWorker::Split(id));
    }

    /// Makes a task end soon and lose nothing, by halving what it has left again and again.
    pub(super) fn cut(&mut self, id: TaskId, left_ms: f64) {
        self.halve(id, ((left_ms / CUT_TO_MS).log2().ceil() as u32).clamp(1, MAX_HALVINGS));
    }

    pub(super) fn on_shrunk(&mut self, worker: WorkerId, id: TaskId, end: u64) {
        let Some(task) = self.fleet.tasks.get_mut(&id).filter(|task| task.worker == worker) else {
            return;
        };
        if end >= task.span.end {
            (task.halvings, task.no_split_until) = (0, self.now.tick + AFTER_DECLINED_SPLIT);
            self.out.count(Rare::SplitDeclined);
        } else {
            (task.span.end, task.halvings) = (end, task.halvings.saturating_sub(1));
            self.out.count(Rare::Split);
        }
        // A cut frees its halves together. Each piece would fetch its row groups again, and be a file.
        if task.halvings > 0 {
            return self.tell(worker, ToWorker::Split(id));
        }
        let end = task.span.end;
        for job in task.jobs.clone() {
            let working = self.runs.get_mut(&job.run).and_then(|run| run.needs(&job));
            let Some(lease) = working.and_then(|job| job.lease_mut(id)) else { continue };
            lease.span.end = lease.span.end.min(end);
            if lease.span.is_empty() {
                self.drop_lease(id, &job);
            }
            self.refresh(&job.run, job.bundle);
        }
    }
}

//! Which slot gets which task.
//!
//! A busy slot is handed one more task early, so that it can fetch that task's first bytes. Nobody
//! knows how long the running one will take, so the early one is taken back when a slot falls idle,
//! or when many later tasks have passed it. The costliest come first, and must not end up last.
//! A task that is only uploading takes neither place.

use rebundle_model::TaskId;
use rebundle_model::slot_link::ToSlot;
use rebundle_model::worker_link::Ending;

use super::slots::{Handed, Stage};
use super::{Action, WorkerState};

/// A waiting task has been passed by many once this many for each slot were handed out after it.
const PASSED_PER_SLOT: u64 = 3;
/// A slot with this many tasks that are only uploading is handed no more.
const MAX_UPLOADING: usize = 8;

impl WorkerState {
    pub(super) fn place_tasks(&mut self) {
        if self.is_draining() {
            while let Some(task) = self.queue.pop_front() {
                self.end_task(task, &Ending::Released);
            }
            return;
        }
        while let Some(&task) = self.queue.front()
            && let Some(slot) = self.slot_for(task)
        {
            self.queue.pop_front();
            self.hand(slot, task);
        }
        self.recall_passed();
        let idle = self.slots_holding(0).count();
        let mut awaited = self.slots.iter().filter(|slot| slot.recalled().is_some()).count();
        while awaited < idle && self.recall_oldest() {
            awaited += 1;
        }
    }

    fn slot_for(&mut self, task: TaskId) -> Option<usize> {
        match self.is_suspect(task) {
            true => self.slot_for_suspect(task),
            false => self.idle_slot_for(task).or_else(|| self.slot_to_wait_in(task)),
        }
    }

    pub(super) fn slots_holding(&self, tasks: usize) -> impl Iterator<Item = usize> {
        let fits = move |&slot: &usize| {
            let state = &self.slots[slot];
            let uploading = state.tasks.iter().filter(|handed| handed.is_uploading).count();
            state.is_usable() && uploading < MAX_UPLOADING && state.tasks.len() - uploading == tasks
        };
        (0..self.slots.len()).filter(fits)
    }

    fn slot_to_wait_in(&self, task: TaskId) -> Option<usize> {
        let is_long = |slot: usize| {
            self.slots[slot].tasks.iter().any(|handed| handed.is_long && !handed.is_uploading)
        };
        self.warmest(task, self.slots_holding(1).filter(|&slot| !is_long(slot)))
    }

    fn idle_slot_for(&self, task: TaskId) -> Option<usize> {
        self.warmest(task, self.slots_holding(0))
    }

    /// Prefers a slot that last ran the same run, and then one that has its function loaded.
    fn warmest(&self, task: TaskId, slots: impl Iterator<Item = usize>) -> Option<usize> {
        let run = &self.held[&task].task.jobs[0].run;
        slots.min_by_key(|&slot| {
            let state = &self.slots[slot];
            (state.last_run.as_ref() != Some(run), !state.plans.contains(run))
        })
    }

    fn hand(&mut self, slot: usize, task: TaskId) {
        let is_suspect = self.is_suspect(task);
        let held = self.held.get_mut(&task).expect("a queued task is held");
        held.slot = Some(slot);
        held.task.jobs.retain(|job| held.unreported.contains_key(job));
        let jobs = &held.task.jobs;
        let state = &mut self.slots[slot];
        for job in jobs {
            state.tenants.add(&job.run);
            if state.plans.insert(job.run.clone()) {
                self.actions.push(Action::ToSlot(slot, ToSlot::Plan(self.plans[&job.run].clone())));
            }
        }
        let timeout = jobs.iter().map(|job| self.plans[&job.run].task_timeout).min();
        state.last_run = Some(jobs[0].run.clone());
        self.handed += 1;
        let mut handed =
            Handed::new(task, self.handed, jobs, timeout.expect("a held task has a job"));
        handed.is_long = is_suspect;
        state.tasks.push(handed);
        self.actions.push(Action::ToSlot(slot, ToSlot::Run(held.task.clone())));
    }

    fn recall_passed(&mut self) {
        let many = PASSED_PER_SLOT * self.slots.len() as u64;
        for (slot, state) in self.slots.iter_mut().enumerate() {
            if let (Some(running), Some(waiting)) = state.running_and_next()
                && waiting.stage == Stage::Waiting
                && self.handed - waiting.turn >= many
            {
                (running.is_long, waiting.stage) = (true, Stage::Recalled);
                self.actions.push(Action::ToSlot(slot, ToSlot::Recall(waiting.task)));
            }
        }
    }

    /// Asks for the oldest task that waits behind another. False if there is none.
    fn recall_oldest(&mut self) -> bool {
        let waiting = self.slots.iter_mut().enumerate().filter_map(|(slot, state)| {
            let handed = state.running_and_next().1.filter(|handed| handed.stage == Stage::Waiting);
            handed.map(|handed| (slot, handed))
        });
        let Some((slot, handed)) = waiting.min_by_key(|(_, handed)| handed.task) else {
            return false;
        };
        handed.stage = Stage::Recalled;
        self.actions.push(Action::ToSlot(slot, ToSlot::Recall(handed.task)));
        true
    }
}

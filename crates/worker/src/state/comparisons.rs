//! Lends slots to diffs.
//!
//! A comparison has a slot to itself, and so all of its memory. While tasks wait too, the two take
//! turns. One that gets no answer is sent elsewhere when the link closes, so nothing is kept for it.

use std::time::Duration;

use rebundle_model::Problem;
use rebundle_model::comparison::{ComparisonId, Difference};
use rebundle_model::slot_link::ToSlot;
use rebundle_model::worker_link::{Failure, ToScheduler};

use super::{Action, WorkerState};

/// Many times what the largest bundles take.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(30 * 60);

impl WorkerState {
    pub(super) fn place_comparisons(&mut self) {
        while !self.comparisons.is_empty() {
            let is_due = |slot: &usize| self.queue.is_empty() || !self.slots[*slot].compared_last;
            let Some(slot) = self.slots_holding(0).find(is_due) else { return };
            let state = &mut self.slots[slot];
            if state.may_be_in_abandoned_call {
                self.kill(slot, None);
                continue;
            }
            let comparison = self.comparisons.pop_front().expect("there is one");
            (state.comparing, state.compared_last) = (Some((comparison.id, Duration::ZERO)), true);
            self.actions.push(Action::ToSlot(slot, ToSlot::Compare(Box::new(comparison))));
        }
    }

    pub(super) fn compared(&mut self, slot: usize, answer: Result<Difference, Problem>) {
        if let Some((id, _)) = self.slots[slot].comparing.take() {
            self.tell(ToScheduler::Compared(id, answer));
        }
    }

    /// Its slot has died, perhaps through no fault of the comparison's.
    pub(super) fn comparison_lost(&mut self, id: ComparisonId, failure: Option<&Failure>) {
        let problem = match failure {
            Some(failure) => Problem::invalid(&failure.cause),
            None => Problem::unavailable("its slot was stopped"),
        };
        self.tell(ToScheduler::Compared(id, Err(problem)));
    }

    pub(super) fn watch_comparisons(&mut self, elapsed: Duration) {
        for slot in 0..self.slots.len() {
            let Some((_, taken)) = &mut self.slots[slot].comparing else { continue };
            *taken += elapsed;
            if *taken >= COMPARISON_TIMEOUT {
                let cause =
                    format!("it took over {}", humantime::format_duration(COMPARISON_TIMEOUT));
                self.kill(slot, Some(Failure { cause, detail: None }));
            }
        }
    }
}

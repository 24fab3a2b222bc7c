//! A slot keeps some memory from all that it has run. So a function that outgrows a slot which other runs have used
//! is only a suspect: it loses no try, and its next one here gets a slot to itself.

use itertools::Itertools;
use rebundle_model::worker_link::{Ending, Failure};
use rebundle_model::{RunId, TaskId};

use super::WorkerState;

/// Whose tasks a slot has been handed since it started.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) enum Tenants {
    #[default]
    None,
    One(RunId),
    Several,
}

impl Tenants {
    pub fn add(&mut self, run: &RunId) {
        *self = if self.has_none_but(run) { Self::One(run.clone()) } else { Self::Several };
    }

    fn has_none_but(&self, run: &RunId) -> bool {
        matches!(self, Self::None) || matches!(self, Self::One(own) if own == run)
    }
}

impl WorkerState {
    pub(super) fn slot_outgrown(&mut self, slot: usize, failure: Failure) {
        let state = &self.slots[slot];
        let job = state.tasks.get(state.running()).and_then(|it| it.live.iter().exactly_one().ok());
        let is_excused = state.tenants == Tenants::Several
            && job.is_some_and(|job| self.suspects.insert(job.clone()));
        self.slot_died(slot, (!is_excused).then_some(Ending::Failed(failure)));
    }

    pub(super) fn is_suspect(&self, task: TaskId) -> bool {
        matches!(&self.held[&task].task.jobs[..], [job] if self.suspects.contains(job))
    }

    /// An idle one that no other run has used. Otherwise it has an idle one replaced.
    pub(super) fn slot_for_suspect(&mut self, task: TaskId) -> Option<usize> {
        let (run, idle) = (&self.held[&task].task.jobs[0].run, self.slots_holding(0).collect_vec());
        let own = idle.iter().copied().find(|it| self.slots[*it].tenants.has_none_but(run));
        if let (None, Some(&used)) = (own, idle.first())
            && self.slots.iter().all(|it| it.is_usable())
        {
            self.kill(used, None);
        }
        own
    }
}

//! Workers that fell silent and lost their leases. They are kept only to be named.

use std::collections::VecDeque;
use std::time::Duration;

use rebundle_model::api::nodes::NodeStatus;
use rebundle_model::{Tick, WorkerId};

/// A machine that was taken away without a word would otherwise be named for good.
const NAMED_FOR: Duration = Duration::from_hours(24);
/// Beyond it, the longest silent is forgotten.
const MOST_NAMED: usize = 1000;

/// Longest silent first.
#[derive(Default)]
pub(super) struct Missing(VecDeque<(WorkerId, Tick, NodeStatus)>);

impl Missing {
    pub fn add(&mut self, id: WorkerId, last: NodeStatus, now: Tick) {
        if self.0.len() == MOST_NAMED {
            self.0.pop_front();
        }
        let (active, silent, busy_slots, jobs) = (false, true, 0, Vec::new());
        self.0.push_back((id, now, NodeStatus { active, silent, busy_slots, jobs, ..last }));
    }

    /// For a worker that joins: it is back, or else it stands in for one of its host. False if neither.
    pub fn relieve(&mut self, id: WorkerId, host: &str) -> bool {
        let own = self.0.iter().position(|it| it.0 == id);
        let place = own.or_else(|| self.0.iter().position(|it| it.2.host == host));
        place.and_then(|place| self.0.remove(place)).is_some()
    }

    pub fn expire(&mut self, now: Tick) {
        while self.0.pop_front_if(|(_, since, _)| now - *since >= NAMED_FOR).is_some() {}
    }

    pub fn statuses(&self) -> impl Iterator<Item = NodeStatus> {
        self.0.iter().map(|it| it.2.clone())
    }
}

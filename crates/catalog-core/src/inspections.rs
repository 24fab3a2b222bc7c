//! The inspections that the catalog waits for. Each is asked once on every link to a scheduler,
//! until it is answered or withdrawn.
//!
//! A deposed scheduler may still have its link, and may be the newer to have dialled. Facts are
//! true whoever brings them, so all are asked and the first answer counts.

use std::collections::BTreeMap;

use itertools::Itertools;
use rebundle_model::inspection_link::{InspectJob, InspectRequest, InspectionId};

use crate::Peer;

/// What to send, and on which link.
pub type Requests = Vec<(Peer, InspectRequest)>;

/// `W` is whoever waits for an answer.
pub struct Inspections<W> {
    /// Whether each link's scheduler has workers.
    links: BTreeMap<Peer, bool>,
    /// Each with its place in the order of asking.
    open: BTreeMap<InspectionId, (u64, InspectJob, W)>,
    asked: u64,
}

impl<W> Default for Inspections<W> {
    fn default() -> Self {
        Self { links: BTreeMap::new(), open: BTreeMap::new(), asked: 0 }
    }
}

impl<W> Inspections<W> {
    /// A link is used from the first time that its scheduler says this.
    pub fn hear_of_workers(&mut self, link: Peer, has_workers: bool) -> Requests {
        if self.links.insert(link, has_workers).is_some() {
            return Vec::new();
        }
        let oldest_first = self.open.values().sorted_by_key(|(turn, ..)| turn);
        oldest_first.map(|(_, job, _)| (link, InspectRequest::Ask(job.clone()))).collect()
    }

    pub fn link_closed(&mut self, link: Peer) {
        self.links.remove(&link);
    }

    pub fn ask(&mut self, job: InspectJob, waiter: W) -> Requests {
        self.asked += 1;
        self.open.insert(job.id, (self.asked, job.clone(), waiter));
        self.to_all(&InspectRequest::Ask(job))
    }

    /// For an answer, or an asker who gives up. Only the first call finds who waits.
    pub fn close(&mut self, id: InspectionId) -> Option<(W, Requests)> {
        let (.., waiter) = self.open.remove(&id)?;
        Some((waiter, self.to_all(&InspectRequest::Withdraw(id))))
    }

    pub fn has_workers(&self) -> bool {
        self.links.values().contains(&true)
    }

    pub fn unanswered(&self) -> usize {
        self.open.len()
    }

    fn to_all(&self, request: &InspectRequest) -> Requests {
        self.links.keys().map(|link| (*link, request.clone())).collect()
    }
}

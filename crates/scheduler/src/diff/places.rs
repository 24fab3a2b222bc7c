//! The workers' slots that diffs may use: half of each worker's, rounded up.
//!
//! The core knows nothing of this. To it, a worker that is comparing is only slower.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use rebundle_model::Problem;
use rebundle_model::comparison::{Comparison, ComparisonId, Difference};
use rebundle_model::worker_link::ToWorker;
use rebundle_node::link::Sender;
use tokio::sync::{Semaphore, oneshot};

type Answer = Result<Difference, Problem>;

pub struct Places {
    /// One entry for each free place.
    free: Mutex<VecDeque<Arc<Worker>>>,
    /// At least one permit for each entry. Waiters are served in order.
    count: Semaphore,
}

struct Worker {
    link: Sender<ToWorker>,
    /// None once the link has closed.
    awaited: Mutex<Option<HashMap<ComparisonId, oneshot::Sender<Answer>>>>,
}

/// One worker's link. Dropping it withdraws its places, and fails what they were comparing.
pub struct Offer {
    places: Arc<Places>,
    worker: Arc<Worker>,
}

pub struct Place {
    places: Arc<Places>,
    worker: Arc<Worker>,
}

impl Places {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { free: Mutex::default(), count: Semaphore::new(0) })
    }

    pub fn offer(self: &Arc<Self>, link: Sender<ToWorker>, slots: u32) -> Offer {
        let worker = Arc::new(Worker { link, awaited: Mutex::new(Some(HashMap::new())) });
        (0..slots.div_ceil(2)).for_each(|_| self.give_back(&worker));
        Offer { places: self.clone(), worker }
    }

    /// Safe to cancel.
    pub async fn take(self: &Arc<Self>) -> Place {
        loop {
            self.count.acquire().await.expect("it never closes").forget();
            if let Some(worker) = self.free.lock().pop_front() {
                return Place { places: self.clone(), worker };
            }
        }
    }

    fn give_back(&self, worker: &Arc<Worker>) {
        let mut free = self.free.lock();
        if worker.awaited.lock().is_some() {
            free.push_back(worker.clone());
            self.count.add_permits(1);
        }
    }
}

impl Offer {
    pub fn answer(&self, id: ComparisonId, answer: Answer) {
        let asker = self.worker.awaited.lock().as_mut().and_then(|awaited| awaited.remove(&id));
        asker.map(|asker| asker.send(answer));
    }
}

impl Drop for Offer {
    fn drop(&mut self) {
        *self.worker.awaited.lock() = None;
        self.places.free.lock().retain(|worker| !Arc::ptr_eq(worker, &self.worker));
    }
}

impl Place {
    /// Unavailable if the worker is lost first.
    pub async fn compare(self, comparison: Comparison) -> Answer {
        let (asker, answer) = oneshot::channel();
        self.worker.awaited.lock().as_mut().and_then(|it| it.insert(comparison.id, asker));
        self.worker.link.send(ToWorker::Compare(Box::new(comparison)));
        let answer = answer.await;
        self.places.give_back(&self.worker);
        answer.unwrap_or_else(|_| Err(Problem::unavailable("its worker was lost")))
    }
}

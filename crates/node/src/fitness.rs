//! Whether a node could hold its role. A rollout waits for this before it stops the next one.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use moka::future::Cache;
use object_store::aws::AmazonS3;
use object_store::{Error, ObjectStoreExt};
use rebundle_model::Problem;
use tokio::time::timeout;

use crate::checks::IDENTITY;
use crate::http::peer::PROBE_DEADLINE;

/// The probe needs no token, so the stores are asked only this often.
const FRESH_FOR: Duration = Duration::from_secs(1);

pub(crate) struct Fitness {
    has_started: AtomicBool,
    stores_answer: Cache<(), bool>,
}

impl Fitness {
    pub fn new() -> Self {
        let stores_answer = Cache::builder().time_to_live(FRESH_FOR).build();
        Self { has_started: false.into(), stores_answer }
    }

    /// For a node whose settings and stores have passed every check.
    pub fn note_start(&self) {
        self.has_started.store(true, Ordering::Relaxed);
    }

    pub async fn require(&self, data: &AmazonS3, state: &AmazonS3) -> Result<(), Problem> {
        let both = async { tokio::join!(answers(data), answers(state)) == (true, true) };
        if !self.has_started.load(Ordering::Relaxed) {
            Err(Problem::unavailable("this node is still checking its stores"))
        } else if !self.stores_answer.get_with((), both).await {
            Err(Problem::unavailable("this node cannot read its stores"))
        } else {
            Ok(())
        }
    }
}

/// A register stands in for the identity, so a bucket may lack that object.
async fn answers(store: &AmazonS3) -> bool {
    let answer = timeout(PROBE_DEADLINE, store.head(&IDENTITY.into())).await;
    matches!(answer, Ok(Ok(_) | Err(Error::NotFound { .. })))
}

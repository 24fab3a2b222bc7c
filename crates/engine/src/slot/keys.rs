//! Asks the parent for a role's keys, and hands its answers to those who wait.

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rebundle_model::Problem;
use rebundle_model::connection::{KeyPair, KeysLent, KeysWanted};
use tokio::sync::oneshot;

use super::Outbox;

type Waiter = (String, oneshot::Sender<Result<KeyPair, Problem>>);

pub struct Parent {
    outbox: Outbox,
    /// None once the parent has gone.
    waiting: Mutex<Option<Vec<Waiter>>>,
}

impl Parent {
    pub fn new(outbox: Outbox) -> Self {
        Self { outbox, waiting: Mutex::new(Some(Vec::new())) }
    }

    pub fn lent(&self, KeysLent { keys_for, keys }: KeysLent) {
        if let Some(waiting) = &mut *self.waiting.lock() {
            for (_, waiter) in waiting.extract_if(.., |(bucket, _)| *bucket == keys_for) {
                let _may_have_left = waiter.send(keys.clone());
            }
        }
    }

    pub fn gone(&self) {
        self.waiting.lock().take();
    }
}

impl std::fmt::Debug for Parent {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Parent")
    }
}

impl rebundle_s3::Lender for Parent {
    fn ask(&self, wanted: KeysWanted) -> BoxFuture<'static, Result<KeyPair, Problem>> {
        let (waiter, answer) = oneshot::channel();
        if let Some(waiting) = &mut *self.waiting.lock() {
            waiting.push((wanted.keys_for.clone(), waiter));
        }
        self.outbox.write(&wanted);
        answer
            .map(|it| it.unwrap_or_else(|_| Err(Problem::conflict("the worker has gone"))))
            .boxed()
    }
}

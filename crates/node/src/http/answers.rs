//! Bounds the memory of answers that grow with a table or a run, until their last byte is sent.
//!
//! Each takes its estimated cost from a budget before it is built. Readers who ask for the same
//! thing at the same time share one copy.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use futures::stream;
use parking_lot::Mutex;
use rebundle_model::{Problem, UserName};
use serde::Serialize;
use tokio::sync::{OnceCell, mpsc};
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::{FairPermit, FairSemaphore};

const BUDGET_BYTES: u32 = 1 << 30;
/// One that costs no more never waits, so small tables stay quick beside large ones.
const SMALL_COST_BYTES: u64 = 512 << 10;
/// Less than clients wait, so that they hear why.
const LONGEST_WAIT: Duration = Duration::from_secs(45);
/// A reader has this long, and a second more for each chunk that it has taken.
const GRACE: Duration = Duration::from_secs(30);
const CHUNK_BYTES: usize = 64 << 10;

pub struct Answers {
    budget: FairSemaphore,
    shared: Mutex<HashMap<String, Weak<Shared>>>,
}

#[derive(Default)]
struct Shared {
    answer: OnceCell<Encoded>,
    is_built: CancellationToken,
}

/// Room to build one answer. Move it into work that goes on when its request is dropped.
#[must_use]
pub struct Credit(Option<FairPermit>);

/// JSON that holds its part of the budget until it has been sent.
#[derive(Clone)]
pub struct Encoded {
    json: Bytes,
    held: Arc<dyn Send + Sync>,
}

impl Default for Answers {
    fn default() -> Self {
        let budget = FairSemaphore::new("large answers", BUDGET_BYTES, BUDGET_BYTES / 2);
        Self { budget, shared: Mutex::default() }
    }
}

impl Answers {
    /// `cost` is the memory that building the answer may take, in bytes.
    pub async fn credit(&self, user: &UserName, cost: u64) -> Result<Credit, Problem> {
        if cost <= SMALL_COST_BYTES {
            return Ok(Credit(None));
        }
        Ok(Credit(Some(self.budget.acquire_within(user, cost, LONGEST_WAIT).await?)))
    }

    /// `key` must determine the answer, whoever asks and whenever.
    pub async fn share<F: Future<Output = Result<Encoded, Problem>>>(
        &self,
        key: String,
        user: &UserName,
        cost: u64,
        build: impl FnOnce(Credit) -> F,
    ) -> Result<Encoded, Problem> {
        let shared = self.entry(key);
        // Each reader queues for itself, so that nobody waits in another user's queue.
        let answer = tokio::select! {
            biased;
            () = shared.is_built.cancelled() => shared.answer.get().expect("it is built"),
            credit = self.credit(user, cost) => {
                let credit = credit?;
                shared.answer.get_or_try_init(|| build(credit)).await?
            }
        };
        shared.is_built.cancel();
        Ok(Encoded { json: answer.json.clone(), held: shared })
    }

    fn entry(&self, key: String) -> Arc<Shared> {
        let mut all = self.shared.lock();
        all.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let shared = Arc::default();
            all.retain(|_, shared| shared.strong_count() > 0);
            all.insert(key, Arc::downgrade(&shared));
            shared
        })
    }
}

impl Credit {
    /// Keeps only as much as the JSON takes.
    pub fn encode(mut self, answer: impl Serialize) -> Encoded {
        let mut json = serde_json::to_vec(&answer).expect("API bodies serialise");
        drop(answer);
        json.shrink_to_fit();
        self.0.iter_mut().for_each(|permit| permit.shrink_to(json.len() as u64));
        Encoded { json: json.into(), held: Arc::new(self) }
    }
}

impl IntoResponse for Encoded {
    fn into_response(self) -> Response {
        let length = [(CONTENT_LENGTH, self.json.len())];
        let body = if self.json.len() <= CHUNK_BYTES { self.json.into() } else { self.stream() };
        ([(CONTENT_TYPE, "application/json")], length, body).into_response()
    }
}

impl Encoded {
    /// A body is not polled while its reader stalls, so only a task of its own can give up on it.
    fn stream(self) -> Body {
        let (sender, mut chunks) = mpsc::channel(1);
        tokio::spawn(async move {
            let Self { json, held: _held } = self;
            let mut deadline = Instant::now() + GRACE;
            for chunk in json.chunks(CHUNK_BYTES) {
                // A slice would keep the whole alive.
                let chunk = io::Result::Ok(Bytes::copy_from_slice(chunk));
                let Ok(Ok(())) = timeout_at(deadline, sender.send(chunk)).await else { return };
                deadline = (deadline + Duration::from_secs(1)).min(Instant::now() + GRACE);
            }
        });
        Body::from_stream(stream::poll_fn(move |context| chunks.poll_recv(context)))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use axum::body::to_bytes;
    use futures::FutureExt;
    use futures::future::try_join_all;

    use super::*;

    const SHARE: u64 = BUDGET_BYTES as u64 / 2;

    #[tokio::test(start_paused = true)]
    async fn readers_of_one_thing_share_one_copy_however_large() {
        let (answers, builds, ada) =
            (Answers::default(), AtomicUsize::new(0), "ada".parse().unwrap());
        let build = async |credit: Credit| {
            builds.fetch_add(1, Ordering::Relaxed);
            tokio::time::sleep(Duration::from_secs(5)).await;
            Ok(credit.encode("x".repeat(200_000)))
        };
        let read = |n: usize| answers.share(format!("table {}", n % 2), &ada, SHARE / 2, build);
        for answer in try_join_all((0..300).map(read)).await.unwrap() {
            let body = to_bytes(answer.into_response().into_body(), usize::MAX).await.unwrap();
            assert_eq!(body.len(), 200_002);
        }
        assert_eq!(builds.into_inner(), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_who_stalls_holds_only_their_own_share_and_not_for_long() {
        let (answers, ada, bo) =
            (Answers::default(), "ada".parse().unwrap(), "bo".parse().unwrap());
        let credit = answers.credit(&ada, SHARE).await.unwrap();
        let _unread = credit.encode("x".repeat(1 << 20)).into_response();
        assert!(answers.credit(&bo, SHARE).now_or_never().is_some());
        assert!(answers.credit(&ada, SHARE).now_or_never().is_none());
        let began = Instant::now();
        let _again = answers.credit(&ada, SHARE).await.unwrap();
        assert_eq!(began.elapsed().as_secs(), GRACE.as_secs());
    }
}

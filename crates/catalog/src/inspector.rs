//! Has workers answer questions about files, so that no table's bytes pass through the catalog.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use rebundle_catalog_core::inspections::{Inspections, Requests};
use rebundle_catalog_core::{Peer, Result};
use rebundle_model::Problem;
use rebundle_model::catalog_link::Commit;
use rebundle_model::connection::KeyPair;
use rebundle_model::inspection::Question;
use rebundle_model::inspection_link::{
    Asker, Encoded, InspectJob, InspectReply, InspectRequest, InspectionId, Work,
};
use rebundle_node::link::{Link, Sender};
use tokio::sync::{oneshot, watch};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use uuid::Uuid;

/// A batch is full at either. That is some seconds of work, and all that a lost worker costs.
const BATCH_ITEMS: usize = 512;
const BATCH_BYTES: u64 = 1 << 30;
/// What a link and a worker's process take in one message, less some room for escapes.
const MAX_QUESTION_BYTES: u64 = 900 << 20;
/// Of one list.
const BATCHES_AT_ONCE: usize = 256;
/// How long a user's request waits for a first worker, before it is told that there is none.
const WORKER_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub struct Inspector(Arc<Mutex<Desk>>);

#[derive(Default)]
struct Desk {
    inspections: Inspections<oneshot::Sender<Result<Encoded>>>,
    links: HashMap<Peer, Sender<InspectRequest>>,
    has_workers: watch::Sender<bool>,
    unanswered: Gauge,
}

impl Desk {
    fn send(&self, requests: Requests) {
        self.unanswered.set(self.inspections.unanswered() as i64);
        for (link, request) in requests {
            self.links[&link].send(request);
        }
    }

    fn close(&mut self, id: InspectionId) -> Option<oneshot::Sender<Result<Encoded>>> {
        let (waiter, requests) = self.inspections.close(id)?;
        self.send(requests);
        Some(waiter)
    }
}

/// Withdraws an inspection when its asker stops waiting.
struct Asked<'a>(&'a Inspector, InspectionId);

impl Drop for Asked<'_> {
    fn drop(&mut self) {
        self.0.0.lock().close(self.1);
    }
}

impl Inspector {
    pub fn new(unanswered: Gauge) -> Self {
        Self(Arc::new(Mutex::new(Desk { unanswered, ..Desk::default() })))
    }

    /// Refuses a user if there is no worker to begin with. Otherwise it waits for as long as it
    /// takes, also for a scheduler and a worker to come.
    pub async fn ask<Q: Question>(&self, asker: Asker, question: Q) -> Result<Q::Facts> {
        self.ask_with(None, asker, question).await
    }

    /// With `keys`, the files are read with those and not with the worker's.
    pub async fn ask_with<Q: Question>(
        &self,
        keys: Option<KeyPair>,
        asker: Asker,
        question: Q,
    ) -> Result<Q::Facts> {
        self.admit(&asker).await?;
        self.send(keys, asker, question).await
    }

    /// Lets a request in, as [`Self::ask`] does.
    pub async fn admit(&self, asker: &Asker) -> Result<()> {
        if let Asker::User(_) = asker {
            let mut has_workers = self.0.lock().has_workers.subscribe();
            let waited = timeout(WORKER_PATIENCE, has_workers.wait_for(|has| *has)).await;
            waited.map_err(|_| Problem::no_worker())?.map_err(stopped)?;
        }
        Ok(())
    }

    /// For the later questions of a request that [`Self::ask`] has let in.
    pub async fn send<Q: Question>(
        &self,
        keys: Option<KeyPair>,
        asker: Asker,
        question: Q,
    ) -> Result<Q::Facts> {
        let work = Work::of(&question);
        let question = spawn_blocking(|| Encoded::new(&question.into())).await.map_err(stopped)?;
        if question.bytes() > MAX_QUESTION_BYTES {
            let (size, limit) = (question.bytes() >> 20, MAX_QUESTION_BYTES >> 20);
            let message = format!("the lists of files take {size} MiB, and the limit is {limit}");
            return Err(Problem::invalid(message).hint("merge small files, or make two sources"));
        }
        let (asked, (waiter, answer)) =
            (Asked(self, InspectionId(Uuid::new_v4())), oneshot::channel());
        {
            let mut desk = self.0.lock();
            let job = InspectJob { id: asked.1, asker, keys, question, work };
            let requests = desk.inspections.ask(job, waiter);
            desk.send(requests);
        }
        let facts = answer.await.map_err(stopped)??;
        spawn_blocking(|| facts.decode()).await.map_err(stopped)?
    }

    /// Shares a long list between workers, and joins their facts in order.
    pub async fn ask_in_batches<T, Q: Question<Facts: Collection>>(
        &self,
        asker: Asker,
        items: Vec<T>,
        bytes: impl Fn(&T) -> u64,
        question: impl Fn(Vec<T>) -> Q,
    ) -> Result<Q::Facts> {
        self.ask_all(None, asker, batches(items, bytes).into_iter().map(question).collect()).await
    }

    /// Joins their facts in order.
    pub async fn ask_all<Q: Question<Facts: Collection>>(
        &self,
        keys: Option<KeyPair>,
        asker: Asker,
        questions: Vec<Q>,
    ) -> Result<Q::Facts> {
        if !questions.is_empty() {
            self.admit(&asker).await?;
        }
        let ask = |question| self.send(keys.clone(), asker.clone(), question);
        let asks = questions.into_iter().map(ask).enumerate();
        let asks = Vec::from_iter(asks.map(|(at, ask)| ask.map_ok(move |facts| (at, facts))));
        // A slow batch must not keep later ones from starting.
        let answers = stream::iter(asks).buffer_unordered(BATCHES_AT_ONCE);
        let (answers, mut all) =
            (answers.try_collect::<BTreeMap<_, _>>().await?, Q::Facts::default());
        all.extend(answers.into_values().flatten());
        Ok(all)
    }

    /// Serves one scheduler's link until it closes.
    pub async fn converse(
        self,
        peer: Peer,
        Link { tx, mut rx }: Link<InspectRequest, InspectReply>,
        prepare: impl Fn(Vec<Commit>),
    ) {
        self.0.lock().links.insert(peer, tx);
        while let Some(reply) = rx.recv().await {
            let mut desk = self.0.lock();
            match reply {
                InspectReply::HasWorkers(has_workers) => {
                    let requests = desk.inspections.hear_of_workers(peer, has_workers);
                    desk.send(requests);
                    desk.has_workers.send_replace(desk.inspections.has_workers());
                }
                InspectReply::Prepare(commits) => prepare(commits),
                InspectReply::Facts(id, facts) => {
                    if let Some(waiter) = desk.close(id) {
                        let _ = waiter.send(facts);
                    }
                }
            }
        }
        let mut desk = self.0.lock();
        desk.inspections.link_closed(peer);
        desk.links.remove(&peer);
        desk.has_workers.send_replace(desk.inspections.has_workers());
    }
}

/// Facts that can be joined.
pub trait Collection: Default + IntoIterator + Extend<Self::Item> {}

impl<C: Default + IntoIterator + Extend<C::Item>> Collection for C {}

/// Cuts a list into what one inspection should read, and keeps its order.
pub fn batches<T>(items: Vec<T>, bytes: impl Fn(&T) -> u64) -> Vec<Vec<T>> {
    rebundle_model::inspection::batches(items, (BATCH_ITEMS, BATCH_BYTES), bytes)
}

fn stopped<E>(_: E) -> Problem {
    Problem::unavailable("the catalog stopped before the files were checked")
}

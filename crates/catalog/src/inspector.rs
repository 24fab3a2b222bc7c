//! Has workers answer questions about files, so that no table's bytes pass through the catalog.

use std::collections::HashMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rebundle_catalog_core::inspections::{Inspections, Requests};
use rebundle_catalog_core::{Peer, Result};
use rebundle_model::Problem;
use rebundle_model::connection::KeyPair;
use rebundle_model::inspection::Question;
use rebundle_model::inspection_link::{
    Asker, Encoded, InspectJob, InspectReply, InspectRequest, InspectionId,
};
use rebundle_node::link::{Link, Sender};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use uuid::Uuid;

/// A batch is full at either. That is some seconds of work, and all that a lost worker costs.
const BATCH_ITEMS: usize = 512;
const BATCH_BYTES: u64 = 1 << 30;
/// Of one list.
const BATCHES_AT_ONCE: usize = 256;

#[derive(Clone, Default)]
pub struct Inspector(Arc<Mutex<Desk>>);

#[derive(Default)]
struct Desk {
    inspections: Inspections<oneshot::Sender<Result<Encoded>>>,
    links: HashMap<Peer, Sender<InspectRequest>>,
}

impl Desk {
    fn send(&self, requests: Requests) {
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
    /// Waits for as long as it takes, also for a scheduler and a worker to come.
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
        let question = spawn_blocking(|| Encoded::new(&question.into())).await.map_err(stopped)?;
        let (asked, (waiter, answer)) =
            (Asked(self, InspectionId(Uuid::new_v4())), oneshot::channel());
        {
            let mut desk = self.0.lock();
            let job = InspectJob { id: asked.1, asker, keys, question };
            let requests = desk.inspections.ask(job, waiter);
            desk.send(requests);
        }
        let facts = answer.await.map_err(stopped)??;
        spawn_blocking(|| facts.decode()).await.map_err(stopped)?
    }

    /// Shares a long list between workers, and joins their facts in order.
    pub async fn ask_in_batches<T, F, Q: Question<Facts = Vec<F>>>(
        &self,
        asker: Asker,
        items: Vec<T>,
        bytes: impl Fn(&T) -> u64,
        question: impl Fn(Vec<T>) -> Q,
    ) -> Result<Vec<F>> {
        let ask = |batch| self.ask(asker.clone(), question(batch));
        let asks = Vec::from_iter(batches(items, bytes).into_iter().map(ask));
        stream::iter(asks).buffered(BATCHES_AT_ONCE).try_concat().await
    }

    /// Serves one scheduler's link until it closes.
    pub async fn converse(
        self,
        peer: Peer,
        Link { tx, mut rx }: Link<InspectRequest, InspectReply>,
    ) {
        {
            let mut desk = self.0.lock();
            desk.links.insert(peer, tx);
            let requests = desk.inspections.link_opened(peer);
            desk.send(requests);
        }
        while let Some(InspectReply { id, facts }) = rx.recv().await {
            if let Some(waiter) = self.0.lock().close(id) {
                let _ = waiter.send(facts);
            }
        }
        let mut desk = self.0.lock();
        desk.inspections.link_closed(peer);
        desk.links.remove(&peer);
    }
}

/// Cuts a list into what one inspection should read, and keeps its order.
pub fn batches<T>(items: Vec<T>, bytes: impl Fn(&T) -> u64) -> Vec<Vec<T>> {
    let (mut batches, mut filled) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        filled += bytes(&item);
        match batches.last_mut().filter(|last| last.len() < BATCH_ITEMS && filled <= BATCH_BYTES) {
            Some(last) => last.push(item),
            None => {
                filled = bytes(&item);
                batches.push(vec![item]);
            }
        }
    }
    batches
}

fn stopped<E>(_: E) -> Problem {
    Problem::unavailable("the catalog stopped before the files were checked")
}

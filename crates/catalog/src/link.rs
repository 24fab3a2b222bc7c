//! The scheduler's link: requests go to the core, and replies come back as they are released.

use std::pin::pin;
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::State;
use axum::response::Response;
use axum::routing::get;
use futures::{StreamExt, stream};
use moka::Entry;
use moka::future::Cache;
use moka::ops::compute::Op;
use rebundle_catalog_core::{Result, read};
use rebundle_model::catalog_link::{
    CallAnswer, MAX_CALLS_PER_REQUEST, Reply, ReplyBody, Request, RequestBody,
};
use rebundle_model::table::TablePin;
use rebundle_model::{Problem, layout};
use rebundle_node::link::{self, Link};
use rebundle_node::{ApiError, Caller};
use tokio::sync::mpsc;
use tokio::task::JoinError;

use crate::{Shared, listings, stored};

/// Requests whose records are being read before the core sees them.
const READ_AHEAD: usize = 4;

/// A listing that somebody deletes by hand is stored again after this long.
const LISTING_TRUSTED_FOR: Duration = Duration::from_mins(10);

/// The listings that this process has stored, and when it last saw each. That saves each submit a
/// request for each source. The listing of a table's current version is never collected.
pub type Listed = Cache<String, Instant>;

pub fn listed() -> Listed {
    Cache::new(10_000)
}

pub fn routes(shared: Shared) -> Router {
    Router::new().route(link::CATALOG_PATH, get(accept)).with_state(shared)
}

async fn accept(
    State(shared): State<Shared>,
    caller: Caller,
    upgrade: link::Upgrade,
) -> std::result::Result<Response, ApiError> {
    caller.require_scheduler()?;
    Ok(upgrade.accept(|link| converse(shared, link)))
}

async fn converse(shared: Shared, Link { tx, rx }: Link<Reply, Request>) {
    let peer = shared.inbox.new_peer();
    let (replies, mut released) = mpsc::unbounded_channel();
    let listen = async {
        let received = stream::unfold(rx, |mut rx| async { Some((rx.recv().await?, rx)) });
        let mut ready = pin!(received.map(|it| read_ahead(&shared, it)).buffered(READ_AHEAD));
        while let Some(Ok(request)) = ready.next().await
            && shared.inbox.request(peer, request, replies.clone()).await.is_ok()
        {}
    };
    let speak = async {
        while let Some(reply) = released.recv().await {
            if matches!(reply.body, ReplyBody::Control(_)) {
                // A listing takes a while to store, and commits must not wait for it.
                let (shared, tx) = (shared.clone(), tx.clone());
                tokio::spawn(async move { tx.send(with_listings(&shared, reply).await) });
            } else {
                tx.send(reply);
            }
        }
    };
    tokio::select! {
        () = listen => {}
        () = speak => {}
    }
}

/// The core waits for its reads one request at a time. These overlap, and leave it a warm cache.
async fn read_ahead(shared: &Shared, request: Request) -> std::result::Result<Request, JoinError> {
    let records = shared.recent.clone();
    let read = move || {
        if let RequestBody::Jobs { commits, asks } = &request.body
            && commits.len() + asks.len() <= MAX_CALLS_PER_REQUEST
        {
            let _the_core_reads_again = rebundle_catalog_core::read_ahead(&*records, commits, asks);
        }
        request
    };
    tokio::task::spawn_blocking(read).await
}

/// Holds a description back until its sources' listings are in the bucket.
async fn with_listings(shared: &Shared, mut reply: Reply) -> Reply {
    let ReplyBody::Control(answers) = &mut reply.body else { return reply };
    for answer in answers {
        let Ok(CallAnswer::Described { sources, .. }) = answer else { continue };
        for source in sources.clone() {
            if let Err(problem) = store_listing(shared, &source).await {
                let message = format!("cannot list the files of `{}`: {problem}", source.name);
                *answer = Err(Problem::unavailable(message));
            }
        }
    }
    reply
}

pub async fn store_listing(shared: &Shared, source: &TablePin) -> Result<()> {
    let (table, version) = (source.id, source.version);
    let key = layout::listing(table, version);
    let is_trusted = |seen: Instant| seen.elapsed() < LISTING_TRUSTED_FOR;
    let store = async |seen: Option<Entry<String, Instant>>| {
        let is_stored = match seen.map(Entry::into_value) {
            Some(seen) if is_trusted(seen) => return Ok(Op::Nop),
            Some(_) => shared.bucket.has(&key).await?,
            // Once the state has been restored, what is there may be of a version that was forgotten.
            None => false,
        };
        if !is_stored {
            let _credit = listings::credit(shared, &Caller::Scheduler.name(), &source.name).await?;
            let bucket = shared.bucket.name.clone();
            let json = stored::read(&shared.state, move |records| {
                let listing = read::listing(records, table, version, &bucket)?;
                Ok(serde_json::to_vec(&listing).expect("a listing has only string keys"))
            });
            shared.bucket.put(&key, json.await?).await?;
        }
        Ok(Op::Put(Instant::now()))
    };
    // One at a time for each key, so that submits which come together build it once.
    shared.listed.entry(key.clone()).and_try_compute_with(store).await.map(drop)
}

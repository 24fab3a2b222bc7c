//! The scheduler's link: requests go to the core, and replies come back as they are released.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;

use axum::Router;
use axum::extract::{DefaultBodyLimit, State};
use axum::response::Response;
use axum::routing::{get, post};
use futures::future::join_all;
use futures::{StreamExt, stream};
use rebundle_catalog_core::lookups_ahead;
use rebundle_model::catalog_link::{
    Call, Commit, MAX_CALLS_PER_REQUEST, Reply, Request, RequestBody,
};
use rebundle_model::inspection_link::InspectRequest;
use rebundle_node::link::{self, Link, Sender};
use rebundle_node::{ApiError, Caller};
use tokio::sync::mpsc;
use tokio::task::{JoinError, spawn_blocking};

use crate::{Shared, chains, erasure, listings, reservations, stored};

/// Requests whose records are being read before the core sees them. One may overtake another.
const READ_AHEAD: usize = 64;
const REHEARSALS_AT_ONCE: usize = 32;

pub fn routes(shared: Shared) -> Router {
    Router::new()
        .route(link::CATALOG_PATH, get(accept))
        .route(link::INSPECTIONS_PATH, get(accept_for_inspections))
        .route(
            &format!("{}/{{table}}/{{version}}/{{block}}", link::LISTINGS_PATH),
            get(listings::pinned),
        )
        .route(&format!("{}/{{table}}", link::FORECASTS_PATH), post(erasure::of_submit))
        .route(&format!("{}/{{table}}", link::CHAINS_PATH), post(chains::of_submit))
        .route(&format!("{}/{{run}}", link::RESUMES_PATH), post(reservations::before_resume))
        .route(
            link::SHARED_HASHES_PATH,
            post(crate::hash_keys::of_columns).layer(DefaultBodyLimit::disable()),
        )
        .route(
            link::HASHES_PATH,
            post(crate::hash_keys::of_submit).layer(DefaultBodyLimit::disable()),
        )
        .route(
            link::REFRESHES_PATH,
            post(crate::api::refresh::plan).layer(DefaultBodyLimit::disable()),
        )
        .route(link::SURVEYS_PATH, post(crate::api::refresh::survey))
        .route(link::TABLE_ENDS_PATH, post(crate::api::refresh::ends))
        .route(link::ENDS_PATH, post(crate::ends::of_submit))
        .route(link::MAKERS_PATH, post(crate::hash_keys::makers))
        .route(link::AMENDMENTS_PATH, post(crate::api::refresh::amend))
        .route(link::UNDOS_PATH, post(crate::publish::checks::before_undo))
        .route(link::REPAIRS_PATH, post(crate::verify::plan_repair))
        .merge(crate::api::applies::routes())
        .merge(crate::api::stages::link_routes())
        .with_state(shared)
}

async fn accept(
    State(shared): State<Shared>,
    caller: Caller,
    upgrade: link::Upgrade,
) -> Result<Response, ApiError> {
    caller.require_scheduler()?;
    Ok(upgrade.accept(|link| converse(shared, link)))
}

async fn accept_for_inspections(
    State(shared): State<Shared>,
    caller: Caller,
    upgrade: link::Upgrade,
) -> Result<Response, ApiError> {
    caller.require_scheduler()?;
    Ok(upgrade.accept(move |link: Link<InspectRequest, _>| {
        let (inspector, peer, tx) =
            (shared.inspector.clone(), shared.inbox.new_peer(), link.tx.clone());
        let prepare =
            move |commits| drop(tokio::spawn(prepare(shared.clone(), commits, tx.clone())));
        inspector.converse(peer, link, prepare)
    }))
}

/// If their records cannot be read now, the commits will meet that themselves.
async fn prepare(shared: Shared, commits: Vec<Commit>, scheduler: Sender<InspectRequest>) {
    let mut jobs = BTreeSet::from_iter(commits.iter().map(|it| it.job.clone()));
    let records = shared.recent.clone();
    let lookups = spawn_blocking(move || lookups_ahead(&*records, &commits)).await;
    let lookups = lookups.ok().and_then(Result::ok).unwrap_or_default();
    lookups.iter().for_each(|it| _ = jobs.remove(&it.job));
    let ended = stream::iter(jobs).chain(shared.file_checks.ahead(&lookups).await);
    let mut ended = pin!(ended.ready_chunks(MAX_CALLS_PER_REQUEST));
    while let Some(jobs) = ended.next().await {
        scheduler.send(InspectRequest::Prepared(jobs));
    }
}

async fn converse(shared: Shared, Link { tx, rx }: Link<Reply, Request>) {
    let peer = shared.inbox.new_peer();
    let (replies, mut released) = mpsc::unbounded_channel();
    let listen = async {
        let received = stream::unfold(rx, |mut rx| async { Some((rx.recv().await?, rx)) });
        let mut ready =
            pin!(received.map(|it| read_ahead(&shared, it)).buffer_unordered(READ_AHEAD));
        while let Some(Ok(request)) = ready.next().await
            && shared.inbox.request(peer, request, replies.clone()).await.is_ok()
        {}
    };
    let speak = async {
        while let Some(reply) = released.recv().await {
            tx.send(reply);
        }
    };
    tokio::select! {
        () = listen => {}
        () = speak => {}
    }
}

/// The core waits for its reads one request at a time. These overlap, and leave it a warm cache.
async fn read_ahead(shared: &Shared, request: Request) -> Result<Request, JoinError> {
    match &request.body {
        RequestBody::Control(calls) => {
            rehearse(shared, calls).await;
            return Ok(request);
        }
        RequestBody::Jobs { rider: Some(rider), .. } => rehearse(shared, &rider.calls).await,
        RequestBody::Jobs { rider: None, .. } => {}
    }
    let records = shared.recent.clone();
    let read = move || {
        if let RequestBody::Jobs { commits, asks, .. } = &request.body
            && request.body.calls() <= MAX_CALLS_PER_REQUEST
        {
            let read = || rebundle_catalog_core::read_ahead(&*records, commits, asks);
            let _the_core_reads_again = catch_unwind(AssertUnwindSafe(read));
        }
        request
    };
    spawn_blocking(read).await
}

/// Each of these calls reads many records one after another, and the core would take them in turn.
async fn rehearse(shared: &Shared, calls: &[Call]) {
    let is_costly = |call: &&Call| matches!(call, Call::Open(_) | Call::Describe { .. });
    let calls = Vec::from_iter(calls.iter().filter(is_costly).take(REHEARSALS_AT_ONCE).cloned());
    if calls.len() > 1 {
        let now = rebundle_node::now().wall;
        let rehearse = |call: Call| {
            stored::read(&shared.state, move |it| rebundle_catalog_core::rehearse(it, now, &call))
        };
        join_all(calls.into_iter().map(rehearse)).await;
    }
}

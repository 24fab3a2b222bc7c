//! Carries messages from the workers and the catalog to the core.
//!
//! Each link has its own task and its own bounded queue, so a slow peer holds up only itself.

use std::sync::atomic::{AtomicU64, Ordering};

use axum::Router;
use axum::extract::State;
use axum::response::Response;
use axum::routing::get;
use rebundle_model::catalog_link::{JobAnswer, Reply, ReplyBody, Request};
use rebundle_model::job::Outcome;
use rebundle_model::worker_link::{Ending, Report, ToScheduler, ToWorker};
use rebundle_node::link::{Dialer, INSPECTIONS_PATH, Link, Upgrade, WORKER_PATH};
use rebundle_node::{ApiError, Caller, Halt};
use rebundle_scheduler_core::{Event, LinkId};

use crate::driver::{Core, Input};

pub fn worker_routes(core: Core) -> Router {
    Router::new().route(WORKER_PATH, get(accept_worker)).with_state(core)
}

async fn accept_worker(
    State(core): State<Core>,
    caller: Caller,
    upgrade: Upgrade,
) -> Result<Response, ApiError> {
    // The core takes a worker's link with the highest number for its current one.
    static NEXT_LINK: AtomicU64 = AtomicU64::new(1);
    caller.require_worker()?;
    let link = LinkId(NEXT_LINK.fetch_add(1, Ordering::Relaxed));
    Ok(upgrade.accept(move |Link { tx, mut rx }: Link<ToWorker, ToScheduler>| async move {
        core.post(Input::WorkerUp(link, tx)).await;
        while let Some(message) = rx.recv().await {
            log_worker(&message);
            core.event(Event::FromWorker { link, message }).await;
        }
        core.event(Event::LinkClosed(link)).await;
    }))
}

/// Follows the active catalog. Returns only if it refuses this scheduler's token.
pub async fn stay_with_catalog(mut dialer: Dialer, core: Core) -> Halt {
    loop {
        let Link { tx, mut rx } = match dialer.connect::<Request, Reply>().await {
            Ok(link) => link,
            Err(halt) => return halt,
        };
        core.post(Input::CatalogUp(tx)).await;
        while let Some(reply) = rx.recv().await {
            log_catalog(&reply);
            core.event(Event::FromCatalog(reply)).await;
        }
        tracing::warn!("lost the catalog; commits wait until one is active");
        core.event(Event::CatalogDown).await;
    }
}

/// The same, for the link on which the catalog asks for inspections.
pub async fn serve_inspections(dialer: Dialer, core: Core) -> Halt {
    let mut dialer = dialer.at(INSPECTIONS_PATH);
    loop {
        let Link { tx, mut rx } = match dialer.connect().await {
            Ok(link) => link,
            Err(halt) => return halt,
        };
        core.post(Input::InspectionLinkUp(tx)).await;
        while let Some(request) = rx.recv().await {
            core.event(Event::Inspect(request)).await;
        }
        core.event(Event::InspectionLinkClosed).await;
    }
}

fn log_worker(message: &ToScheduler) {
    match message {
        ToScheduler::Hello(hello) => {
            let (worker, host, pid, slots) = (hello.worker, &hello.host, hello.pid, hello.slots);
            tracing::info!(%worker, host, pid, slots, tasks = hello.holding.len(), "a worker joined");
        }
        ToScheduler::Report(Report::Ended { attempt, ending: Ending::Failed(failure) }) => {
            let (job, task) = (&attempt.job, attempt.task);
            tracing::warn!(run = %job.run, %job, %task, cause = failure.cause, "an attempt failed");
        }
        ToScheduler::Heartbeat(_)
        | ToScheduler::Report(_)
        | ToScheduler::Inspected(..)
        | ToScheduler::InspectionRoom(_)
        | ToScheduler::LookedUp(_)
        | ToScheduler::Draining => {}
    }
}

fn log_catalog(reply: &Reply) {
    let ReplyBody::Jobs(answers) = &reply.body else { return };
    let (request, jobs, Reply { lookup_ms, queue_ms, busy_ms, .. }) =
        (reply.id.serial, answers.len(), reply);
    tracing::debug!(target: "rebundle_scheduler::pace", request, jobs, lookup_ms, queue_ms, busy_ms, "a reply came");
    for (job, answer) in answers {
        if let JobAnswer::Recorded(Outcome::Failed { reason }) = answer {
            tracing::warn!(run = %job.run, %job, reason, "the catalog failed a job");
        } else {
            tracing::debug!(run = %job.run, %job, ?answer, "the catalog answered");
        }
    }
}

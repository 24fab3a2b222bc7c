//! Carries messages from the workers and the catalog to the core.
//!
//! Each link has its own task and its own bounded queue, so a slow peer holds up only itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use axum::Router;
use axum::extract::State;
use axum::response::Response;
use axum::routing::get;
use rebundle_model::catalog_link::{JobAnswer, Reply, ReplyBody, Request};
use rebundle_model::job::Outcome;
use rebundle_model::worker_link::{Ending, Report, ToScheduler, ToWorker};
use rebundle_node::link::{Dialer, Link, Upgrade, WORKER_PATH};
use rebundle_node::{ApiError, Caller, Halt};
use rebundle_scheduler_core::{Event, LinkId};

use crate::damage::DamageReports;
use crate::diff::Places;
use crate::driver::{Core, Input};

pub fn worker_routes(core: Core, places: Arc<Places>, damage: DamageReports) -> Router {
    Router::new().route(WORKER_PATH, get(accept_worker)).with_state((core, places, damage))
}

async fn accept_worker(
    State((core, places, damage)): State<(Core, Arc<Places>, DamageReports)>,
    caller: Caller,
    upgrade: Upgrade,
) -> Result<Response, ApiError> {
    // The core takes a worker's link with the highest number for its current one.
    static NEXT_LINK: AtomicU64 = AtomicU64::new(1);
    caller.require_worker()?;
    let link = LinkId(NEXT_LINK.fetch_add(1, Ordering::Relaxed));
    Ok(upgrade.accept(move |Link { tx, mut rx }: Link<ToWorker, ToScheduler>| async move {
        core.post(Input::WorkerUp(link, tx.clone())).await;
        let mut offer = None;
        while let Some(message) = rx.recv().await {
            log_worker(&message);
            damage.notice(&message);
            if let ToScheduler::Hello(hello) = &message {
                offer = Some(places.offer(tx.clone(), hello.slots));
            }
            match (message, &offer) {
                (ToScheduler::Compared(id, answer), Some(offer)) => offer.answer(id, answer),
                (message, _) => core.event(Event::FromWorker { link, message }).await,
            }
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
        | ToScheduler::Draining
        | ToScheduler::Compared(..) => {}
    }
}

fn log_catalog(reply: &Reply) {
    let ReplyBody::Jobs(answers) = &reply.body else { return };
    for (job, answer) in answers {
        if let JobAnswer::Recorded(Outcome::Failed { reason }) = answer {
            tracing::warn!(run = %job.run, %job, reason, "the catalog failed a job");
        } else {
            tracing::debug!(run = %job.run, %job, ?answer, "the catalog answered");
        }
    }
}

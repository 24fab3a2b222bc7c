//! One term of a scheduler: wait as a standby, take over, recover, and serve until deposed.

use std::sync::Arc;

use anyhow::anyhow;
use rebundle_model::Problem;
use rebundle_model::api::nodes::Role;
use rebundle_model::plan::Function;
use rebundle_node::http::{Catalogs, Probes};
use rebundle_node::{Halt, Mirror, Node, NodeArgs, Settings, State, logs, now};
use rebundle_scheduler_core::{Config, Panicked, Scheduler, stored};
use rebundle_slot::Launcher;
use utoipa::openapi::OpenApi;

use crate::api::{self, App, Health};
use crate::driver::Core;
use crate::listings::Listings;
use crate::refreshes::Refreshes;
use crate::runs::Runs;
use crate::submit::{Checker, Submitter, Targets};
use crate::web::sessions::Sessions;
use crate::web::sign_outs::KeptSignOuts;
use crate::{links, metrics, web};

/// Unless `max_active` is set: runs with scans of their own, and further ones that share those.
const PLACES: u32 = 16;
const RIDERS: usize = 112;
/// Of each run. They take the catalog one round of lookups.
const FILES_SEEN_BY_CATALOG: u64 = 256;
const CONTRADICTION: &str = "the scheduler stopped on a contradiction in its own state";

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,
}

/// Writes parameters into checks. It is passed in, so that this crate is built without a SQL engine.
pub type BindChecks = fn(&mut [String], &mut Function) -> Result<(), Problem>;

/// Returns only with the reason that the term ended. A new process starts again as a standby.
///
/// `catalog_api` describes the requests that are forwarded. It is passed in, so that this crate is built
/// without the catalog's server.
pub async fn run(args: Args, bind_checks: BindChecks, catalog_api: OpenApi) -> anyhow::Result<()> {
    let settings = args.node.load()?;
    logs::init(&settings.log);
    let node = Node::start(Role::Scheduler, settings).await?;
    // Whatever a bad setting can break is made before this process deposes a working one.
    let launcher = Launcher::from_settings(node.settings())?;
    let catalogs = Catalogs::new(node.settings())?;
    let dialer = node.dialer(Role::Catalog)?;
    let targets = Targets::new(node.settings())?;
    let listings = Listings::new(node.settings())?;
    let token = node.settings().token.clone().expect("the dialer needs it too");
    let sessions = Sessions::new(&token);
    let probes = Arc::new(Probes::new(node.settings())?);
    // The page is served here too, so that a reload after a takeover finds the active scheduler.
    let health = Health::new(probes.clone(), None);
    let mirror = Mirror::of_sign_outs(&node);
    node.stand_by(api::standby_router(health, sessions.clone(), mirror).merge(web::routes()));

    let state = node.take_over().await?;
    let scheduler = recover(node.settings(), &state).await.map_err(|error| state.explain(error))?;
    let sign_outs =
        KeptSignOuts::load(&node, &state).await.map_err(|error| state.explain(error))?;
    let (core, core_stopped) = Core::start(scheduler, state.clone(), listings.clone())?;
    let runs = Runs::new(core.clone(), state.clone());
    let checker = Checker::new(launcher, node.settings().scheduler.sample_time);
    let submitter = Submitter::new(core.clone(), runs.clone(), listings, targets, checker);
    let refreshes = Refreshes::recover(
        node.clone(),
        core.clone(),
        state.clone(),
        runs.clone(),
        submitter.clone(),
    );
    let refreshes = refreshes.await.map_err(|error| state.explain(error))?;
    tokio::spawn(metrics::keep_current(node.clone(), core.clone()));
    tokio::spawn(crate::table_metrics::keep_current(
        node.clone(),
        state.clone(),
        submitter.clone(),
    ));
    let app = Arc::new(App {
        bind_checks,
        core: core.clone(),
        state: state.clone(),
        runs,
        refreshes,
        submitter,
        catalogs,
        token,
        sessions,
        sign_outs,
        url: node.url().into(),
        schedulers: node.settings().schedulers.clone(),
    });
    let users = api::router(app, Health::new(probes, Some(core.clone())), catalog_api);
    node.activate(users.merge(links::worker_routes(core.clone())).merge(web::routes()));

    Err(tokio::select! {
        ended = state.ended() => ended,
        halt = links::serve_inspections(dialer.clone(), core.clone()) => halt.into(),
        halt = links::stay_with_catalog(dialer, core) => halt.into(),
        _ = core_stopped => anyhow!(CONTRADICTION),
    })
}

async fn recover(settings: &Settings, state: &State) -> anyhow::Result<Scheduler> {
    let (done, mut records) =
        tokio::try_join!(state.scan(stored::migrations::DONE), state.scan(stored::LIVE))?;
    let changes = stored::migrations::migrate(&done, &mut records).map_err(halt)?;
    if !changes.is_empty() {
        state.commit(changes).await?;
    }
    let prefixes = stored::unfinished_prefixes(&records).map_err(halt)?;
    let scans = prefixes.iter().map(|prefix| state.scan(prefix));
    records.extend(futures::future::try_join_all(scans).await?.into_iter().flatten());
    tracing::info!(epoch = %state.epoch(), records = records.len(), "recovering");
    let limits = &settings.scheduler;
    let config = Config {
        lease: limits.lease,
        max_active: limits.max_active.unwrap_or(PLACES) as usize,
        max_riders: if limits.max_active.is_some() { 0 } else { RIDERS },
        workers_look_after: Some(FILES_SEEN_BY_CATALOG),
        max_queued: limits.max_queued as usize,
        max_per_user: limits.max_runs_per_user as usize,
        resume_window: limits.run_expiry,
        task_timeout: limits.task_timeout,
        share_scans: limits.share_scans,
        comparing: limits.comparing,
        weights: limits.weights.clone(),
        ..Config::default()
    };
    match Scheduler::try_recover(config, state.epoch(), now(), records).map_err(halt)? {
        Ok(scheduler) => Ok(scheduler),
        Err(Panicked(changes)) => {
            state.commit(changes).await?;
            Err(anyhow!(CONTRADICTION))
        }
    }
}

/// A restart would only read the same record again.
fn halt(corrupt: stored::Corrupt) -> Halt {
    Halt::new(corrupt.to_string(), "run the release that wrote it, or restore the state's bucket")
}

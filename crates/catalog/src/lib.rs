//! The catalog server: the authority on tables, run order and write-job outcomes.
//!
//! Every decision is made in `rebundle_catalog_core`. This crate connects it to the scheduler's
//! link, the users' API, the durable state and the data bucket.

mod api;
mod bucket;
mod cached;
mod chains;
mod collector;
mod comparisons;
mod decimals;
mod declare;
mod driver;
mod ends;
mod erasure;
mod file_checks;
mod filters;
mod hash_keys;
mod import;
mod inspector;
mod lines;
mod link;
mod listings;
mod memos;
mod metrics;
mod multipart;
mod publish;
mod reading;
mod recent;
mod reservations;
mod stored;
mod undo;
mod upgrade;
mod verify;
mod views;

use std::sync::Arc;

use axum::middleware::from_fn_with_state;
use rebundle_catalog_core::{Answer, Command, Records, Result, backup_eras};
use rebundle_iceberg::Warehouse;
use rebundle_model::api::nodes::Role;
use rebundle_model::{Problem, ProblemKind};
use rebundle_node::http::Catalogs;
use rebundle_node::{Caller, FairSemaphore, Node, NodeArgs};

pub use crate::api::description;
use crate::bucket::Bucket;
use crate::cached::CachedState;
use crate::collector::Collector;
use crate::driver::{Driver, Inbox};
use crate::file_checks::FileChecks;
use crate::inspector::Inspector;
use crate::lines::Lines;
use crate::metrics::Metrics;
use crate::recent::Recent;
use crate::stored::Confirmed;

/// Imports whose files are being checked, and one user's share.
const IMPORTS_AT_ONCE: (u32, u32) = (8, 3);
/// Likewise, the requests that have files examined ahead of those.
const EXAMINATIONS_AT_ONCE: (u32, u32) = (192, 128);
/// Users' commands that have gone to the core. Commits queue behind them.
const COMMANDS_AT_ONCE: (u32, u32) = (256, 64);

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,
}

/// Runs a catalog, as a standby at first, until its term ends.
pub async fn run(args: Args) -> anyhow::Result<()> {
    let settings = args.node.load()?;
    rebundle_node::logs::init(&settings.log);
    serve(Node::start_with(Role::Catalog, settings, pass_iceberg_on).await?).await
}

/// From its first request on, since an Iceberg client can read no other kind of error.
fn pass_iceberg_on(node: &Node) -> anyhow::Result<()> {
    // A lone catalog passes requests to itself, once it has taken over.
    let mut peers = node.settings().clone();
    if peers.catalogs.is_empty() {
        peers.catalogs.push(node.url().to_owned());
    }
    node.stand_by(rebundle_iceberg::standby_routes(Catalogs::new(&peers)?));
    Ok(())
}

/// Takes over when it can, and serves until the term ends. Needs a multi-threaded runtime.
pub async fn serve(node: Node) -> anyhow::Result<()> {
    let metrics = Metrics::register(&node);
    let state = upgrade::take_over(&node, &Arc::new(Bucket::new(&node, None))).await?;
    let state = CachedState::new(state);
    let bucket = Arc::new(Bucket::new(&node, Some(state.plain())));
    let (store, retention) = (Arc::new(node.store().clone()), node.settings().catalog.retention);
    let warehouse = Warehouse::new(Confirmed(state.clone()), store, &bucket.name, retention);
    let inspector = Inspector::new(metrics.inspections.clone());
    let recent = Arc::new(Recent::new(&state));
    let file_checks = Arc::new(FileChecks::new(Arc::new(node.store().clone()), inspector.clone()));
    let recovered =
        Driver::recover(&node, &state, &recent, &file_checks, &metrics, &warehouse).await;
    let (driver, inbox) = recovered.map_err(|error| state.explain(error))?;
    let shared = Shared {
        node: node.clone(),
        state: state.clone(),
        recent,
        inbox,
        bucket,
        inspector,
        file_checks,
        compared_hashes: Arc::default(),
        hash_checks: Arc::default(),
        holds: Arc::default(),
        outlines: import::tip::outlines(),
        late_counts: upgrade::Rounds::builder().build(),
        metrics,
        views: Arc::default(),
        warehouse: warehouse.clone(),
        imports: Arc::new(FairSemaphore::new("imports", IMPORTS_AT_ONCE.0, IMPORTS_AT_ONCE.1)),
        examinations: Arc::new(FairSemaphore::new(
            "examinations",
            EXAMINATIONS_AT_ONCE.0,
            EXAMINATIONS_AT_ONCE.1,
        )),
        commands: Arc::new(FairSemaphore::new("changes", COMMANDS_AT_ONCE.0, COMMANDS_AT_ONCE.1)),
    };
    begin_era(&shared).await.map_err(|error| state.explain(error))?;
    tokio::spawn(upgrade::finish(shared.clone()));
    tokio::spawn(hash_keys::keep_current(shared.clone()));
    if node.settings().catalog.filters {
        tokio::spawn(filters::keep_current(shared.clone()));
    }
    let collector = Arc::new(Collector::new(shared.clone(), node.settings())?);
    node.activate(
        (api::routes(shared.clone(), collector.clone()))
            .merge(link::routes(shared))
            .merge(rebundle_iceberg::routes(warehouse.clone(), &node))
            .layer(from_fn_with_state(Lines::new(), lines::serve)),
    );

    let mut tasks = tokio::task::JoinSet::new();
    tasks.spawn(driver.run());
    tasks.spawn(collector.run(node.settings().catalog.gc_interval));
    tasks.spawn(async { Ok(warehouse.follow_runs().await?) });
    tokio::select! {
        biased;
        ended = state.ended() => Err(ended),
        stopped = tasks.join_next() => {
            Err(state.explain(anyhow::anyhow!("a part of the catalog stopped: {stopped:?}")))
        }
    }
}

/// Does nothing unless the state has just been restored.
async fn begin_era(shared: &Shared) -> Result<()> {
    let state = &shared.state;
    let (restores, now) = (state.restores(), rebundle_node::now().wall);
    let changes =
        stored::read(state, move |records| backup_eras::begin_era(records, restores, now));
    let changes = changes.await?;
    if changes.is_empty() {
        return Ok(());
    }
    Ok(state.commit(changes).await?)
}

/// What every handler needs of the active catalog.
#[derive(Clone)]
struct Shared {
    node: Node,
    state: CachedState,
    recent: Arc<Recent>,
    inbox: Inbox,
    bucket: Arc<Bucket>,
    inspector: Inspector,
    file_checks: Arc<FileChecks>,
    hash_checks: Arc<hash_keys::HashChecks>,
    holds: Arc<publish::rounds::Holds>,
    late_counts: upgrade::Rounds,
    outlines: import::tip::Outlines,
    compared_hashes: Arc<rebundle_catalog_core::chains::Memo>,
    metrics: Metrics,
    views: Arc<views::Views>,
    warehouse: Warehouse,
    imports: Arc<FairSemaphore>,
    examinations: Arc<FairSemaphore>,
    commands: Arc<FairSemaphore>,
}

impl Shared {
    /// For commands that any user can send by the thousand.
    async fn command_of(&self, caller: &Caller, command: Command) -> Result<Answer> {
        let turn = self.commands.acquire(&caller.name(), 1).await;
        // It may be a second try of something that has taken effect.
        let _turn = turn.map_err(|it| Problem { kind: ProblemKind::Unavailable, ..it })?;
        self.inbox.command(command).await
    }

    /// Answers from one snapshot, which holds every commit that any catalog had reported before.
    async fn read<T: Send + 'static>(
        &self,
        question: impl FnOnce(&dyn Records) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        // A deposed process cannot confirm its term, so it does not answer from the past.
        self.state.confirm().await?;
        stored::read(&self.state, question).await
    }
}

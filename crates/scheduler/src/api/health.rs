//! What a scheduler tells even as a standby, or without its store. None of it rests on the state.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use moka::future::Cache;
use rebundle_model::api::nodes::{ClusterHealth, NodeStatus};
use rebundle_model::api::users::WhoAmI;
use rebundle_node::Caller;
use rebundle_node::http::{Json, Probes};
use tokio::time::timeout;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::driver::Core;

/// However many pages are open, the nodes are asked this often.
const FRESH_FOR: Duration = Duration::from_secs(1);
const CORE_DEADLINE: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct Health {
    probes: Arc<Probes>,
    /// None on a standby.
    core: Option<Core>,
    latest: Cache<(), ClusterHealth>,
}

impl Health {
    pub fn new(probes: Arc<Probes>, core: Option<Core>) -> Self {
        Self { probes, core, latest: Cache::builder().time_to_live(FRESH_FOR).build() }
    }

    async fn look(&self) -> ClusterHealth {
        let (servers, workers) = tokio::join!(self.probes.ask_all(), self.workers());
        let active = |all: &Vec<NodeStatus>| all.iter().filter(|it| it.active).count() as u64;
        let active_workers = workers.as_ref().map(active);
        let silent_workers = workers.into_iter().flatten().filter(|it| it.silent).collect();
        ClusterHealth { servers, active_workers, silent_workers }
    }

    async fn workers(&self) -> Option<Vec<NodeStatus>> {
        let workers = self.core.as_ref()?.query(|core, _| core.workers());
        timeout(CORE_DEADLINE, workers).await.ok()?.ok()
    }
}

pub fn routes() -> OpenApiRouter<Health> {
    OpenApiRouter::new().routes(routes!(health)).routes(routes!(whoami))
}

/// Show which stores, catalogs and schedulers answer, and which are active
#[utoipa::path(get, path = "/api/v1/health", tag = "nodes", responses((status = OK, body = ClusterHealth)))]
async fn health(State(health): State<Health>) -> Json<ClusterHealth> {
    Json(health.latest.get_with((), health.look()).await)
}

/// Name the user whose token or session this is
#[utoipa::path(get, path = "/api/v1/whoami", tag = "users", responses((status = OK, body = WhoAmI)))]
async fn whoami(caller: Caller) -> Json<WhoAmI> {
    Json(WhoAmI { user: caller.name() })
}

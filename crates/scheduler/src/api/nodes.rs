//! The other nodes, as the scheduler sees them.

use std::sync::Arc;

use rebundle_model::api::nodes::{CatalogPressure, NodeStatus};
use rebundle_node::http::{ApiResult, Json};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{App, Shared};

pub fn routes() -> OpenApiRouter<Arc<App>> {
    OpenApiRouter::new()
        .routes(routes!(workers))
        .routes(routes!(pressure))
        .routes(routes!(schedulers))
}

/// List the workers, with the jobs that each is on
#[utoipa::path(get, path = "/api/v1/workers", tag = "nodes", responses((status = OK, body = [NodeStatus])))]
async fn workers(app: Shared) -> ApiResult<Vec<NodeStatus>> {
    Ok(Json(app.core.query(|core, _| core.workers()).await?))
}

/// Show how the catalog is keeping up
#[utoipa::path(get, path = "/api/v1/pressure", tag = "nodes", responses((status = OK, body = CatalogPressure)))]
async fn pressure(app: Shared) -> ApiResult<CatalogPressure> {
    Ok(Json(app.core.query(|core, now| core.pressure(now)).await?))
}

/// List the schedulers' addresses, one of which will be active after a takeover
#[utoipa::path(get, path = "/api/v1/schedulers", tag = "nodes", responses((status = OK, body = [String])))]
async fn schedulers(app: Shared) -> Json<Vec<String>> {
    Json(app.schedulers.clone())
}

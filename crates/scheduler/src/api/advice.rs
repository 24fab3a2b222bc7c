//! What state tables and stopped runs are in, and what helps. It takes the catalog's records and the scheduler's.

use std::sync::Arc;

use axum::http::HeaderMap;
use rebundle_model::api::advice::{Freshness, RunAdvice};
use rebundle_model::api::runs::RunState;
use rebundle_model::{Problem, RunId, TableName};
use rebundle_node::Caller;
use rebundle_node::http::{ApiResult, Json, Path};
use rebundle_scheduler_core::advice;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{App, Shared};

pub fn routes() -> OpenApiRouter<Arc<App>> {
    OpenApiRouter::new()
        .routes(routes!(freshness_of_all))
        .routes(routes!(freshness))
        .routes(routes!(run_advice))
}

/// List the state of each table that runs have written, and what the caller can do about it
#[utoipa::path(get, path = "/api/v1/freshness", tag = "refreshes",
    responses((status = OK, body = [Freshness]), (status = "default", body = Problem)))]
async fn freshness_of_all(app: Shared, caller: Caller) -> ApiResult<Vec<Freshness>> {
    Ok(Json(app.refreshes.freshness_of_all(caller).await?))
}

/// Show one table's state, and what the caller can do about it. An import has none
#[utoipa::path(get, path = "/api/v1/freshness/{table}", tag = "refreshes",
    params(("table" = String, Path)),
    responses((status = OK, body = Option<Freshness>), (status = "default", body = Problem)))]
async fn freshness(
    app: Shared,
    caller: Caller,
    Path(table): Path<TableName>,
) -> ApiResult<Option<Freshness>> {
    Ok(Json(app.refreshes.freshness(caller, table).await?))
}

/// Ask what to do about a run that has failed or was cancelled
#[utoipa::path(get, path = "/api/v1/runs/{run}/advice", tag = "runs", params(("run" = RunId, Path)),
    responses((status = OK, body = RunAdvice), (status = "default", body = Problem)))]
async fn run_advice(
    app: Shared,
    headers: HeaderMap,
    Path(id): Path<RunId>,
) -> ApiResult<RunAdvice> {
    let run = app.runs.status(&id).await?;
    if !matches!(run.state, RunState::Failed | RunState::Cancelled) {
        return Ok(Json(RunAdvice::default()));
    } else if run.diff.is_some() {
        return Ok(Json(advice::for_diff()));
    }
    let Some(remains) = app.catalogs.remains(&id, &headers).await? else {
        let fate = app.catalogs.fates(std::slice::from_ref(&id), &headers).await?.remove(&id);
        return Ok(Json(advice::without_remains(&run, fate.and_then(|it| it.table).as_ref())));
    };
    let has_function = !run.restores && run.repairs.is_none();
    let request = if has_function { Some(app.runs.function(&id).await?) } else { None };
    Ok(Json(advice::for_run(&run, &remains, request.as_ref())))
}

//! Applies. Any user may look at any, and ask what one would do.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::http::HeaderMap;
use rebundle_catalog_core::applies::unreserved;
use rebundle_model::api::apply::{ApplyRequest, ApplyStatus, DryApply};
use rebundle_model::api::refresh::WaitQuery;
use rebundle_model::api::reservations::SubmitQuery;
use rebundle_model::api::runs::RunState;
use rebundle_model::api::stages::SwitchRequest;
use rebundle_model::project::Places;
use rebundle_model::{Problem, RunId};
use rebundle_node::Caller;
use rebundle_node::http::{ApiResult, BodyCredit, Json, Path, Query, body_limit};
use rebundle_node::users::Bearer;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::fates::unless_lost;
use super::runs::LONGEST_WAIT;
use super::{App, Shared};
use crate::driver::stopping;

const MAX_PROJECT_BYTES: usize = 128 << 20;

pub fn routes() -> OpenApiRouter<Arc<App>> {
    OpenApiRouter::new()
        .routes(routes!(apply, apply_status))
        .routes(routes!(dry_apply))
        .routes(routes!(switch))
        .layer(body_limit("a project", MAX_PROJECT_BYTES))
}

/// Apply a project, or attach to that apply
///
/// Safe to repeat: the same ID with an equal body attaches, and with another body is refused. `seq` is
/// that of a reservation with its number of `models`. It is cancelled as a refresh is.
#[utoipa::path(put, path = "/api/v1/applies/{run}", tag = "applies", request_body = ApplyRequest,
    params(("run" = RunId, Path), SubmitQuery),
    responses((status = OK, body = ApplyStatus), (status = "default", body = Problem)))]
async fn apply(
    app: Shared,
    (caller, bearer): (Caller, Bearer),
    headers: HeaderMap,
    Path(run): Path<RunId>,
    Query(SubmitQuery { seq }): Query<SubmitQuery>,
    Extension(credit): Extension<BodyCredit>,
    Json(request): Json<ApplyRequest>,
) -> ApiResult<ApplyStatus> {
    let models = request.models.len() as u64;
    let seq = seq.ok_or_else(|| unreserved(&run, models))?;
    let places = Places { apply: run.clone(), user: caller.name(), seq, models };
    let asker = (bearer, caller);
    let begin = app.refreshes.clone().apply(places, asker, request, app.bind_checks);
    let begun = tokio::spawn(async move {
        let _credit = credit;
        begin.await
    });
    begun.await.map_err(stopping)??;
    let mut status = status(&app, &run, Duration::ZERO, &headers).await?;
    if status.state == RunState::Done
        && let Some(apply) = app.refreshes.after(&run, Duration::ZERO).await?
        && let Some(outcome) = apply.outcome()
    {
        status.undone = app.submitter.undone(&outcome).await?;
    }
    Ok(Json(status))
}

/// Publish or restore a stage, or attach to that switch
///
/// Safe to repeat. `seq` is that of a reservation. It is shown, listed and cancelled as an apply is.
#[utoipa::path(put, path = "/api/v1/switches/{run}", tag = "applies", request_body = SwitchRequest,
    params(("run" = RunId, Path), SubmitQuery),
    responses((status = OK, body = ApplyStatus), (status = "default", body = Problem)))]
async fn switch(
    app: Shared,
    (caller, bearer): (Caller, Bearer),
    headers: HeaderMap,
    Path(run): Path<RunId>,
    Query(SubmitQuery { seq }): Query<SubmitQuery>,
    Json(request): Json<SwitchRequest>,
) -> ApiResult<ApplyStatus> {
    let seq = seq.ok_or_else(|| unreserved(&run, 0))?;
    let places = Places { apply: run.clone(), user: caller.name(), seq, models: 0 };
    let begin = app.refreshes.clone().switch(places, (bearer, caller), request);
    tokio::spawn(begin).await.map_err(stopping)??;
    Ok(Json(status(&app, &run, Duration::ZERO, &headers).await?))
}

/// Show an apply, or wait for its end
///
/// A wait is cut to 60 s.
#[utoipa::path(get, path = "/api/v1/applies/{run}", tag = "applies",
    params(("run" = RunId, Path), WaitQuery),
    responses((status = OK, body = ApplyStatus), (status = "default", body = Problem)))]
async fn apply_status(
    app: Shared,
    headers: HeaderMap,
    Path(run): Path<RunId>,
    Query(WaitQuery { wait_ms, .. }): Query<WaitQuery>,
) -> ApiResult<ApplyStatus> {
    let patience = Duration::from_millis(wait_ms).min(LONGEST_WAIT);
    Ok(Json(status(&app, &run, patience, &headers).await?))
}

/// Check a project and show what an apply might compute, changing nothing
#[utoipa::path(post, path = "/api/v1/dry-apply", tag = "applies", request_body = ApplyRequest,
    responses((status = OK, body = DryApply), (status = "default", body = Problem)))]
async fn dry_apply(
    app: Shared,
    (caller, bearer): (Caller, Bearer),
    Json(request): Json<ApplyRequest>,
) -> ApiResult<DryApply> {
    let estimate = app.submitter.dry_apply(&caller, &request, app.bind_checks).await;
    // Even a refusal may quote rows.
    bearer.caller().await?;
    Ok(Json(estimate?))
}

async fn status(
    app: &App,
    id: &RunId,
    patience: Duration,
    caller: &HeaderMap,
) -> Result<ApplyStatus, Problem> {
    let unknown = || Problem::not_found(format!("there is no apply `{id}`"));
    let refresh = app.refreshes.after(id, patience).await?.ok_or_else(unknown)?;
    let status = unless_lost(app, refresh.status().clone(), caller).await?;
    let mut status = refresh.apply_status(status).ok_or_else(unknown)?;
    if refresh.stage().is_some() {
        status.last_switch = app.refreshes.last_switch(id).await?;
    }
    Ok(status)
}

//! Refreshes. Any user may look at any; only its owner or the operator may cancel one.

use std::sync::Arc;
use std::time::Duration;

use axum::http::HeaderMap;
use rebundle_model::api::refresh::{RefreshRequest, RefreshStatus, Refreshed, WaitQuery};
use rebundle_model::api::reservations::SubmitQuery;
use rebundle_model::refresh::PlanQuestion;
use rebundle_model::{Problem, RunId};
use rebundle_node::Caller;
use rebundle_node::http::{ApiResult, Json, Path, Query};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::fates::unless_lost;
use super::runs::{LONGEST_WAIT, require_owner};
use super::{App, Shared};
use crate::driver::stopping;
use crate::refreshes::question_of;

const MAX_NAMED_TABLES: usize = 10_000;

pub fn routes() -> OpenApiRouter<Arc<App>> {
    OpenApiRouter::new()
        .routes(routes!(refresh, refresh_status))
        .routes(routes!(list_refreshes))
        .routes(routes!(dry_refresh))
        .routes(routes!(cancel_refresh))
        .routes(routes!(refresh_sharers))
}

/// Start a refresh, or attach to it
///
/// Safe to repeat: the same ID with an equal body attaches, and with another body is refused. With the
/// `seq` of a reservation, it can be withdrawn until it is accepted, as a run can.
#[utoipa::path(put, path = "/api/v1/refreshes/{run}", tag = "refreshes", request_body = RefreshRequest,
    params(("run" = RunId, Path), SubmitQuery),
    responses((status = OK, body = RefreshStatus), (status = "default", body = Problem)))]
async fn refresh(
    app: Shared,
    caller: Caller,
    headers: HeaderMap,
    Path(run): Path<RunId>,
    Query(SubmitQuery { seq }): Query<SubmitQuery>,
    Json(request): Json<RefreshRequest>,
) -> ApiResult<RefreshStatus> {
    let (user, reserved) = (caller.name(), seq.map(|it| (run.clone(), it)));
    let begin = app.refreshes.clone().begin(
        run,
        user,
        PlanQuestion { reserved, ..question(caller, request)? },
    );
    let status = tokio::spawn(begin).await.map_err(stopping)??;
    Ok(Json(unless_lost(&app, status, &headers).await?))
}

/// Show what a refresh might compute, changing nothing
#[utoipa::path(post, path = "/api/v1/dry-refresh", tag = "refreshes", request_body = RefreshRequest,
    responses((status = OK, body = Refreshed), (status = "default", body = Problem)))]
async fn dry_refresh(
    app: Shared,
    caller: Caller,
    Json(request): Json<RefreshRequest>,
) -> ApiResult<Refreshed> {
    Ok(Json(app.refreshes.dry_run(&caller.name(), &question(caller, request)?).await?))
}

/// List the unfinished refreshes, and the 20 that ended last, newest first
#[utoipa::path(get, path = "/api/v1/refreshes", tag = "refreshes",
    responses((status = OK, body = [RefreshStatus]), (status = "default", body = Problem)))]
async fn list_refreshes(app: Shared) -> ApiResult<Vec<RefreshStatus>> {
    Ok(Json(app.refreshes.list().await?))
}

/// Show a refresh, or wait for its end
///
/// A wait is cut to 60 s.
#[utoipa::path(get, path = "/api/v1/refreshes/{run}", tag = "refreshes",
    params(("run" = RunId, Path), WaitQuery),
    responses((status = OK, body = RefreshStatus), (status = "default", body = Problem)))]
async fn refresh_status(
    app: Shared,
    headers: HeaderMap,
    Path(run): Path<RunId>,
    Query(WaitQuery { wait_ms, until_extended }): Query<WaitQuery>,
) -> ApiResult<RefreshStatus> {
    // After a withdrawal, "no such refresh" must be final.
    app.refreshes.until_decided(&run).await;
    let patience = Duration::from_millis(wait_ms).min(LONGEST_WAIT);
    let status = app.refreshes.status_once(&run, patience, |it| until_extended && it.is_extended());
    Ok(Json(unless_lost(&app, status.await?, &headers).await?))
}

/// List the other refreshes for which a refresh's work goes on
///
/// Those with the same request share it beside a rerun. It stops once all of them are cancelled.
#[utoipa::path(get, path = "/api/v1/refreshes/{run}/sharers", tag = "refreshes",
    params(("run" = RunId, Path)),
    responses((status = OK, body = [RunId]), (status = "default", body = Problem)))]
async fn refresh_sharers(app: Shared, Path(run): Path<RunId>) -> ApiResult<Vec<RunId>> {
    Ok(Json(app.refreshes.sharers(&run).await?))
}

/// Stop a refresh
///
/// What it has committed stays. Final, and safe to repeat.
#[utoipa::path(post, path = "/api/v1/refreshes/{run}/cancel", tag = "refreshes",
    params(("run" = RunId, Path)),
    responses((status = OK, body = RefreshStatus), (status = "default", body = Problem)))]
async fn cancel_refresh(
    app: Shared,
    caller: Caller,
    Path(run): Path<RunId>,
) -> ApiResult<RefreshStatus> {
    let owner = app.refreshes.status(&run, Duration::ZERO).await?.user;
    require_owner(&caller, &run, &owner, "cancel it")?;
    Ok(Json(tokio::spawn(app.refreshes.clone().cancel(run)).await.map_err(stopping)??))
}

fn question(caller: Caller, request: RefreshRequest) -> Result<PlanQuestion, Problem> {
    if !(1..=MAX_NAMED_TABLES).contains(&request.tables.len()) {
        return Err(Problem::invalid(format!("a refresh names 1 to {MAX_NAMED_TABLES} tables"))
            .hint("name a source, and set `downstream`"));
    }
    Ok(PlanQuestion { request, ..question_of(caller) })
}

//! What has become of runs. The catalog knows what was undone, but not what its own state has lost.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::http::HeaderMap;
use axum::response::IntoResponse;
use futures::future::join_all;
use rebundle_model::api::refresh::{RefreshStatus, TableState};
use rebundle_model::api::runs::{RunState, RunStatus};
use rebundle_model::api::undo::{Fate, FatesQuery, MAX_FATES, Undone};
use rebundle_model::{Problem, RunId};
use rebundle_node::ApiError;
use rebundle_node::http::{ApiResult, Json, Path, Query};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::runs::is_unknown;
use super::{App, Final, Shared};

pub fn routes() -> OpenApiRouter<Arc<App>> {
    OpenApiRouter::new().routes(routes!(undone)).routes(routes!(fates_of_runs))
}

/// Ask whether a run has been rolled back, has lost commits, or its table was dropped or replaced
#[utoipa::path(get, path = "/api/v1/undone/{run}", tag = "runs", params(("run" = RunId, Path)),
    responses((status = OK, body = Option<Undone>), (status = "default", body = Problem)))]
async fn undone(
    app: Shared,
    headers: HeaderMap,
    Path(run): Path<RunId>,
) -> Result<impl IntoResponse, ApiError> {
    let status = app.runs.status(&run).await.ok();
    // Clients call a run done only with this answer.
    if let Some(RunStatus { state: RunState::Done, ended_at: Some(at), .. }) = status {
        app.state.require_marked_as_of(at).await?;
    }
    let fate = fates(&app, std::slice::from_ref(&run), &headers).await?.remove(&run);
    let undone = fate.ok_or_else(|| Problem::unknown_run(&run))?.undone;
    Ok((status.as_ref().and_then(Final::of), Json(undone)))
}

/// Ask what has become of several runs
#[utoipa::path(get, path = "/api/v1/fates", tag = "runs", params(FatesQuery),
    responses((status = OK, body = BTreeMap<String, Fate>), (status = "default", body = Problem)))]
async fn fates_of_runs(
    app: Shared,
    headers: HeaderMap,
    Query(query): Query<FatesQuery>,
) -> ApiResult<BTreeMap<RunId, Fate>> {
    Ok(Json(fates(&app, &query.ids()?, &headers).await?))
}

/// A refresh that was done has failed, if the catalog has since lost commits of its runs.
pub async fn unless_lost(
    app: &App,
    mut refresh: RefreshStatus,
    caller: &HeaderMap,
) -> Result<RefreshStatus, Problem> {
    if refresh.state != RunState::Done {
        return Ok(refresh);
    }
    let tables = &mut refresh.progress.tables;
    let runs = Vec::from_iter(tables.iter().flat_map(|it| it.runs.clone()));
    for runs in runs.chunks(MAX_FATES) {
        for (run, fate) in fates(app, runs, caller).await? {
            let Some(lost) = fate.undone.filter(|it| it.lost) else { continue };
            for table in tables.iter_mut().filter(|it| it.runs.contains(&run)) {
                table.state = TableState::Waiting;
            }
            (refresh.state, refresh.error) =
                (RunState::Failed, Some(Problem::conflict(lost.reason)));
        }
    }
    Ok(refresh)
}

async fn fates(
    app: &App,
    runs: &[RunId],
    caller: &HeaderMap,
) -> Result<BTreeMap<RunId, Fate>, Problem> {
    // In this order, since a status counts only what the catalog has recorded before.
    let statuses = join_all(runs.iter().map(|run| app.runs.status(run))).await;
    let mut fates = app.catalogs.fates(runs, caller).await?;
    for status in statuses {
        if is_unknown(&status)? {
            continue;
        }
        let RunStatus { run, table, counts, diff, .. } = status?;
        if diff.is_some() {
            fates.insert(run, Fate::unrecorded(table));
            continue;
        }
        let fate = fates.entry(run).or_insert(Fate::unrecorded(table));
        if fate.settled < counts.committed + counts.superseded {
            let reason = "the catalog has gone back to a state that lacks commits of it".into();
            fate.undone = Some(Undone { reason, lost: true, unfinished_undo: None });
        }
    }
    Ok(fates)
}

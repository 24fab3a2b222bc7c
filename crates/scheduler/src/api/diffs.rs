//! Diffs. Any user may compare any tables.

use std::sync::Arc;
use std::time::Duration;

use axum::http::HeaderMap;
use rebundle_model::api::diff::{Compare, Diff, DiffQuery};
use rebundle_model::{Problem, RunId};
use rebundle_node::Caller;
use rebundle_node::http::{ApiResult, Json, Path, Query};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{App, Shared};

pub fn routes() -> OpenApiRouter<Arc<App>> {
    OpenApiRouter::new().routes(routes!(diff))
}

/// Compare two tables, or show what a run changed
///
/// The ID is any that the caller chooses, spelled as a run's. Repeat the request until the answer is
/// `done`. A wait is cut to 10 s, and a diff that nobody has asked about for 30 s is given up.
#[utoipa::path(put, path = "/api/v1/diffs/{id}", tag = "tables", request_body = Compare,
    params(("id" = RunId, Path), DiffQuery),
    responses((status = OK, body = Diff), (status = "default", body = Problem)))]
async fn diff(
    app: Shared,
    caller: Caller,
    headers: HeaderMap,
    Path(id): Path<RunId>,
    Query(DiffQuery { wait_ms }): Query<DiffQuery>,
    Json(compare): Json<Compare>,
) -> ApiResult<Diff> {
    let (plan, wait) = (app.catalogs.diff_plan(&compare, &headers), Duration::from_millis(wait_ms));
    Ok(Json(app.diffs.ask((caller.name(), id), &compare, plan, wait).await?))
}

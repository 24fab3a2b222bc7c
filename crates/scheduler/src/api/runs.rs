//! Runs. Any user may look at any run, and whoever may write its table may undo it. Only its owner
//! or the operator may cancel, resume or close it.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use rebundle_model::api::reservations::{CancelQuery, SubmitQuery};
use rebundle_model::api::revisions::RevisionQuery;
use rebundle_model::api::runs::{
    BundleDetail, BundleState, BundleStatus, Cancelled, DryRun, FunctionRun, ListQuery,
    MAX_FUNCTION_BYTES, RunLogs, RunStatus, StatusQuery, Stretch, Submit,
};
use rebundle_model::schema::Column;
use rebundle_model::{BUNDLE_BLOCKS, BundleId, Problem, ProblemKind, RunId, UserName};
use rebundle_node::http::{
    ApiResult, BodyCredit, Credit, EncodedResult, Json, Path, Query, Revision, body_limit,
};
use rebundle_node::users::Bearer;
use rebundle_node::{ApiError, Caller, Node};
use rebundle_scheduler_core::{Command, Order};
use tokio::time::timeout;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{App, Final, Shared};
use crate::submit::respell;

/// Leaves room for JSON's escapes around the largest function.
const MAX_SUBMIT_BYTES: usize = 4 * MAX_FUNCTION_BYTES;
pub(super) const LONGEST_WAIT: Duration = Duration::from_secs(60);
/// A run's status must stay readable while the catalog is down.
const REPLACED_DEADLINE: Duration = Duration::from_secs(2);
/// One bundle's record, its decoded form and its JSON, all in memory at once.
const BYTES_PER_BUNDLE: u64 = 2 << 10;

pub fn routes() -> OpenApiRouter<Arc<App>> {
    OpenApiRouter::new()
        .routes(routes!(submit, status))
        .routes(routes!(dry_run))
        .layer(body_limit("a submit or dry run", MAX_SUBMIT_BYTES))
        .routes(routes!(list))
        .routes(routes!(bundle))
        .routes(routes!(map))
        .routes(routes!(function))
        .routes(routes!(columns))
        .routes(routes!(logs))
        .routes(routes!(cancel))
        .routes(routes!(resume))
        .routes(routes!(close))
}

/// Start a run, or attach to it
///
/// Safe to repeat: the same ID with an equal body attaches, and with another body is refused. The
/// body may be 16 MiB, the function and its ABI files 4 MiB, and the run 1,000,000 bundles.
#[utoipa::path(put, path = "/api/v1/runs/{run}", tag = "runs", request_body = Submit,
    params(("run" = RunId, Path), SubmitQuery),
    responses(
        (status = OK, description = "Accepted: running or queued", body = RunStatus),
        (status = "4XX", description = "Refused, with nothing left behind", body = Problem),
        (status = SERVICE_UNAVAILABLE, description = "Unknown: send it again", body = Problem),
    ))]
async fn submit(
    app: Shared,
    (caller, bearer): (Caller, Bearer),
    headers: HeaderMap,
    Path(run): Path<RunId>,
    Query(SubmitQuery { mut seq }): Query<SubmitQuery>,
    Extension(credit): Extension<BodyCredit>,
    Json(mut submit): Json<Submit>,
) -> ApiResult<RunStatus> {
    let table = match &mut submit {
        Submit::Function(request) => {
            respell(request, app.bind_checks)?;
            request.into.clone()
        }
        Submit::Rollback(earlier) => named(&app, earlier).await?.table,
        Submit::Repair(repair) => repair.table.clone(),
        Submit::Restore { table, .. } => table.clone(),
    };
    caller.require_write(&table)?;
    refuse_a_refresh(&app, &run)
        .await
        .map_err(|it| it.hint("choose another `--id`, or leave it out"))?;
    if seq.is_none() && is_unknown(&app.runs.status(&run).await)? {
        seq = Some(app.catalogs.reserve(&run, &headers).await?);
    }
    Ok(Json(app.submitter.clone().submit(run, seq, caller.name(), bearer, submit, credit).await?))
}

/// Check a function and preview its output, writing nothing
#[utoipa::path(post, path = "/api/v1/dry-run", tag = "runs", request_body = FunctionRun,
    responses((status = OK, body = DryRun), (status = "default", body = Problem)))]
async fn dry_run(
    app: Shared,
    caller: Caller,
    bearer: Bearer,
    Json(mut request): Json<FunctionRun>,
) -> ApiResult<DryRun> {
    respell(&mut request, app.bind_checks)?;
    caller.require_write(&request.into)?;
    let dry_run = app.submitter.dry_run(&caller.name(), &request).await;
    // Even a refusal may quote rows.
    bearer.caller().await?;
    Ok(Json(dry_run?))
}

/// List runs, newest first
#[utoipa::path(get, path = "/api/v1/runs", tag = "runs", params(ListQuery),
    responses((status = OK, body = [RunStatus]), (status = "default", body = Problem)))]
async fn list(app: Shared, Query(query): Query<ListQuery>) -> ApiResult<Vec<RunStatus>> {
    Ok(Json(app.runs.list(query).await?))
}

/// Show a run, or wait for its end
///
/// A wait is cut to 60 s. `replaced_by_unknown` is set if the catalog does not answer in 2 s.
#[utoipa::path(get, path = "/api/v1/runs/{run}", tag = "runs",
    params(("run" = RunId, Path), StatusQuery),
    responses((status = OK, body = RunStatus), (status = "default", body = Problem)))]
async fn status(
    app: Shared,
    node: Extension<Node>,
    caller: Caller,
    headers: HeaderMap,
    Path(run): Path<RunId>,
    Query(query): Query<StatusQuery>,
) -> Result<Response, ApiError> {
    if query.wait_ms > 0 {
        app.runs.wait(&run, Duration::from_millis(query.wait_ms).min(LONGEST_WAIT)).await?;
    }
    if !query.bundles {
        let status = app.runs.status(&run).await?;
        return Ok((Final::of(&status), Json(status)).into_response());
    }
    let credit = credit_for_bundles(&app, &node, &caller, &run).await?;
    let mut status = app.runs.status_with_bundles(&run).await?;
    name_replacements(&app, &run, &headers, status.bundles.as_deref_mut().unwrap_or_default())
        .await;
    Ok(credit.encode(status).into_response())
}

async fn credit_for_bundles(
    app: &App,
    node: &Node,
    caller: &Caller,
    run: &RunId,
) -> Result<Credit, Problem> {
    let bundles = app.runs.status(run).await?.counts.total;
    node.answers().credit(&caller.name(), bundles * BYTES_PER_BUNDLE).await
}

/// Show one bundle of a run
#[utoipa::path(get, path = "/api/v1/runs/{run}/bundles/{first_block}", tag = "runs",
    params(("run" = RunId, Path), ("first_block" = u64, Path)),
    responses((status = OK, body = BundleDetail), (status = "default", body = Problem)))]
async fn bundle(
    app: Shared,
    headers: HeaderMap,
    Path((run, first_block)): Path<(RunId, u64)>,
) -> ApiResult<BundleDetail> {
    let bundle = BundleId::of_block(first_block);
    if !first_block.is_multiple_of(BUNDLE_BLOCKS) {
        let problem = Problem::invalid(format!("no bundle starts at block {first_block}"));
        return Err(problem.hint(format!("try {}", bundle.first_block())).into());
    }
    let mut detail = app.runs.bundle(&run, bundle).await?;
    name_replacements(&app, &run, &headers, std::slice::from_mut(&mut detail.status)).await;
    Ok(Json(detail))
}

/// Show the state of all of a run's bundles, in few bytes
#[utoipa::path(get, path = "/api/v1/runs/{run}/map", tag = "runs", params(("run" = RunId, Path)),
    responses((status = OK, body = [Stretch]), (status = "default", body = Problem)))]
async fn map(
    app: Shared,
    node: Extension<Node>,
    caller: Caller,
    Path(run): Path<RunId>,
) -> EncodedResult {
    let credit = credit_for_bundles(&app, &node, &caller, &run).await?;
    Ok(credit.encode(app.runs.map(&run).await?))
}

/// Show a run's function, as a request that would run it again
#[utoipa::path(get, path = "/api/v1/runs/{run}/function", tag = "runs",
    params(("run" = RunId, Path)),
    responses((status = OK, body = FunctionRun), (status = "default", body = Problem)))]
async fn function(
    app: Shared,
    node: Extension<Node>,
    caller: Caller,
    Path(run): Path<RunId>,
) -> EncodedResult {
    let credit = node.answers().credit(&caller.name(), MAX_SUBMIT_BYTES as u64).await?;
    Ok(credit.encode(app.runs.function(&run).await?))
}

/// List the columns that a run's function returns
#[utoipa::path(get, path = "/api/v1/runs/{run}/columns", tag = "runs",
    params(("run" = RunId, Path)),
    responses((status = OK, body = Vec<Column>), (status = "default", body = Problem)))]
async fn columns(app: Shared, Path(run): Path<RunId>) -> ApiResult<Vec<Column>> {
    Ok(Json(app.runs.columns(&run).await?))
}

/// Show what a run's function printed
#[utoipa::path(get, path = "/api/v1/runs/{run}/logs", tag = "runs", params(("run" = RunId, Path)),
    responses((status = OK, body = RunLogs), (status = "default", body = Problem)))]
async fn logs(app: Shared, Path(run): Path<RunId>) -> ApiResult<RunLogs> {
    Ok(Json(app.runs.logs(&run).await?))
}

/// Stop new work on a run, and settle what it has sealed
///
/// An ID that is reserved, and not accepted yet, is withdrawn. Its revision is 0, as a new run's is,
/// so give `seq` too: what `GET /api/v1/reservations/{run}` answers.
#[utoipa::path(post, path = "/api/v1/runs/{run}/cancel", tag = "runs",
    params(("run" = RunId, Path), RevisionQuery, CancelQuery),
    responses((status = OK, body = Cancelled), (status = "default", body = Problem)))]
async fn cancel(
    app: Shared,
    caller: Caller,
    headers: HeaderMap,
    Path(run): Path<RunId>,
    revision: Revision,
    Query(CancelQuery { seq }): Query<CancelQuery>,
) -> ApiResult<Cancelled> {
    let found = owned(&app, &caller, &run, "cancel it").await;
    if found.as_ref().is_ok_and(|status| seq.is_some_and(|seq| status.seq > seq)) {
        let problem = Problem::conflict(format!("run `{run}` was submitted after this cancel"));
        return Err(problem.hint("cancel it again if you still want this").into());
    }
    if !is_unknown(&found)? {
        let Json(status) = give(Order::Cancel, &app, &caller, run, revision).await?;
        return Ok(Json(Cancelled::Run(Box::new(status))));
    }
    let problem = match app.catalogs.withdraw(&run, seq, &headers).await {
        Ok(withdrawal) if withdrawal.withdrawn => {
            app.refreshes.until_decided(&run).await;
            refuse_a_refresh(&app, &run).await?;
            tracing::info!(%run, user = %caller.name(), "withdrew a submit");
            return Ok(Json(Cancelled::NotAccepted(withdrawal)));
        }
        Ok(_) => opened_but_unknown(&app, &run).await?,
        // The scheduler's has the closest name.
        Err(problem) => found.err().filter(|it| it.kind == problem.kind).unwrap_or(problem),
    };
    Err(problem.into())
}

/// A run is recorded here before the catalog opens it, and leaves memory only once it is filed.
async fn opened_but_unknown(app: &App, run: &RunId) -> Result<Problem, Problem> {
    let id = run.clone();
    let is_kept = app.core.query(move |core, _| core.keeps(&id)).await?;
    Ok(if is_kept || !is_unknown(&app.runs.status(run).await)? {
        Problem::unavailable(format!("run `{run}` is just being accepted")).hint("cancel it again")
    } else {
        Problem::not_found(format!("the scheduler's state has lost run `{run}`, so it has ended"))
            .hint("what it committed stays; to finish its work, submit it again under another ID")
    })
}

pub(super) fn is_unknown(found: &Result<RunStatus, Problem>) -> Result<bool, Problem> {
    match found {
        Ok(_) => Ok(false),
        Err(problem) if problem.kind == ProblemKind::NotFound => Ok(true),
        Err(problem) => Err(problem.clone()),
    }
}

/// Go on with a failed or cancelled run
#[utoipa::path(post, path = "/api/v1/runs/{run}/resume", tag = "runs",
    params(("run" = RunId, Path), RevisionQuery),
    responses((status = OK, body = RunStatus), (status = "default", body = Problem)))]
async fn resume(
    app: Shared,
    caller: Caller,
    Path(run): Path<RunId>,
    revision: Revision,
) -> ApiResult<RunStatus> {
    let submitted_to = owned(&app, &caller, &run, "resume it").await?.table;
    if caller.require_operator().is_err() {
        // The table may have been published under a name that is not the caller's to write.
        let name = app.catalogs.target(&run, &app.token).await?;
        caller.require_write(&name.unwrap_or(submitted_to))?;
    }
    give(Order::Resume, &app, &caller, run, revision).await
}

/// Give up resuming a failed or cancelled run
///
/// Final, and safe to repeat. Answers once the run no longer holds its target or its sources.
#[utoipa::path(post, path = "/api/v1/runs/{run}/close", tag = "runs",
    params(("run" = RunId, Path), RevisionQuery),
    responses((status = OK, body = RunStatus), (status = "default", body = Problem)))]
async fn close(
    app: Shared,
    caller: Caller,
    Path(run): Path<RunId>,
    revision: Revision,
) -> ApiResult<RunStatus> {
    owned(&app, &caller, &run, "close it").await?;
    give(Order::Close, &app, &caller, run, revision).await
}

async fn give(
    order: Order,
    app: &App,
    caller: &Caller,
    run: RunId,
    revision: Revision,
) -> ApiResult<RunStatus> {
    let revision = revision.require(&format!("GET /api/v1/runs/{run}"))?;
    if order == Order::Resume {
        // One that is refused, or a late copy, must not get in the way of an undo.
        if let Some(request) = app.core.expect_resume(run.clone(), revision).await? {
            let fenced = app.catalogs.before_resume(&run, request, &app.token).await;
            fenced.inspect_err(|problem| tracing::info!(%run, %problem, "cannot resume a run"))?;
        }
    }
    tracing::info!(%run, user = %caller.name(), ?order, revision, "took an order");
    Ok(Json(app.core.call_on_run(Command::Order { run, order, revision }).await?))
}

async fn named(app: &App, run: &RunId) -> Result<RunStatus, Problem> {
    let status = app.runs.status(run).await;
    if is_unknown(&status)? {
        refuse_a_refresh(app, run).await?;
    }
    status
}

async fn owned(app: &App, caller: &Caller, run: &RunId, deed: &str) -> Result<RunStatus, Problem> {
    let status = named(app, run).await?;
    require_owner(caller, run, &status.user, deed).map(|()| status)
}

async fn refuse_a_refresh(app: &App, id: &RunId) -> Result<(), Problem> {
    app.refreshes.find(id).await?.map_or(Ok(()), |_| {
        Err(Problem::conflict(format!("`{id}` is a refresh, and no run")).hint(
            "the next refresh finishes its work, and its rows are undone with their recipe's run",
        ))
    })
}

pub(super) fn require_owner(
    caller: &Caller,
    run: &RunId,
    owner: &UserName,
    deed: &str,
) -> Result<(), Problem> {
    if *owner == caller.name() || caller.require_operator().is_ok() {
        return Ok(());
    }
    Err(Problem::new(ProblemKind::Forbidden, format!("run `{run}` belongs to `{owner}`"))
        .hint(format!("only its owner or the operator can {deed}")))
}

async fn name_replacements(
    app: &App,
    run: &RunId,
    caller: &HeaderMap,
    bundles: &mut [BundleStatus],
) {
    let is_committed = |bundle: &BundleStatus| bundle.state == BundleState::Committed;
    if !bundles.iter().any(is_committed) {
        return;
    }
    let Ok(Ok(mut holders)) = timeout(REPLACED_DEADLINE, app.catalogs.replaced(run, caller)).await
    else {
        for bundle in bundles {
            bundle.replaced_by_unknown = is_committed(bundle);
        }
        return;
    };
    holders.retain(|holder| holder.run != *run);
    holders.sort_by_key(|holder| holder.blocks);
    for bundle in bundles.iter_mut().filter(|bundle| is_committed(bundle)) {
        let next = holders.partition_point(|holder| holder.blocks.end <= bundle.first_block);
        let holder = holders.get(next).filter(|holder| holder.blocks.start <= bundle.first_block);
        bundle.replaced_by = holder.map(|holder| holder.run.clone());
    }
}

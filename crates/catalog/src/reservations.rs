//! The part of the users' API that `rebundle_model::api::reservations` lists.

use axum::extract::State;
use axum::http::HeaderMap;
use rebundle_catalog_core::{Answer, Command, newest_seq};
use rebundle_model::api::apply::MAX_MODELS;
use rebundle_model::api::reservations::{ReserveQuery, WithdrawQuery, Withdrawal};
use rebundle_model::catalog_link::RequestId;
use rebundle_model::{Problem, RunId, RunSeq};
use rebundle_node::http::{Json, Path, Query, receipts};
use rebundle_node::{ApiResult, Caller};

use crate::Shared;
use crate::api::answer;

/// Reserve a run's place in the order, before its submit is sent
///
/// Safe to repeat. Give the answer as `seq` in every try of that submit.
#[utoipa::path(post, path = "/api/v1/reservations/{run}", tag = "runs",
    params(("run" = RunId, Path), ReserveQuery),
    responses((status = OK, body = RunSeq, content_type = "application/json"),
        (status = "default", body = Problem)))]
pub async fn reserve(
    State(shared): State<Shared>,
    caller: Caller,
    headers: HeaderMap,
    Path(run): Path<RunId>,
    Query(ReserveQuery { on_arrival, models }): Query<ReserveQuery>,
) -> ApiResult<RunSeq> {
    caller.require_user()?;
    let (user, key) = (caller.name(), receipts::key(&headers));
    let command = match models {
        0 => Command::Reserve { run, user, on_arrival, key },
        _ if models <= MAX_MODELS as u64 => Command::ReserveApply { apply: run, user, models, key },
        _ => Err(Problem::invalid(format!("a project has at most {MAX_MODELS} models")))?,
    };
    match shared.command_of(&caller, command).await? {
        Answer::Reserved(seq) => Ok(Json(seq)),
        other => unreachable!("a reservation was answered with {other:?}"),
    }
}

/// Read the highest number that has been reserved under an ID
#[utoipa::path(get, path = "/api/v1/reservations/{run}", tag = "runs",
    params(("run" = RunId, Path)),
    responses((status = OK, body = RunSeq, content_type = "application/json"),
        (status = "default", body = Problem)))]
pub async fn newest_reservation(
    State(shared): State<Shared>,
    caller: Caller,
    Path(run): Path<RunId>,
) -> ApiResult<RunSeq> {
    answer(&shared, &caller, move |records| newest_seq(records, &run)).await
}

/// Withdraw the submits under an ID that has not been accepted
///
/// Cancelling the run does this too.
#[utoipa::path(delete, path = "/api/v1/reservations/{run}", tag = "runs",
    params(("run" = RunId, Path), WithdrawQuery),
    responses((status = OK, body = Withdrawal), (status = "default", body = Problem)))]
pub async fn withdraw(
    State(shared): State<Shared>,
    caller: Caller,
    Path(run): Path<RunId>,
    Query(WithdrawQuery { seq, own }): Query<WithdrawQuery>,
) -> ApiResult<Withdrawal> {
    caller.require_user()?;
    let owner = (own || caller != Caller::Operator).then(|| caller.name());
    match shared.command_of(&caller, Command::Withdraw { run, owner, up_to: seq }).await? {
        Answer::Withdrawal(withdrawal) => Ok(Json(withdrawal)),
        other => unreachable!("a withdrawal was answered with {other:?}"),
    }
}

/// Gives a resume its place in the order. Only the scheduler calls it.
pub async fn before_resume(
    State(shared): State<Shared>,
    caller: Caller,
    Path(run): Path<RunId>,
    Query(request): Query<RequestId>,
) -> ApiResult<()> {
    caller.require_scheduler()?;
    Ok(Json(shared.command_of(&caller, Command::Resume(run, request)).await.map(drop)?))
}

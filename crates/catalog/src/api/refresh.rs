//! What is stale, for users, and the plans that the scheduler's refreshes follow.

use axum::extract::State;
use rebundle_catalog_core::{Command, coverage, read, refresh};
use rebundle_model::api::lineage::Lineage;
use rebundle_model::api::refresh::{StaleQuery, StaleRange};
use rebundle_model::refresh::{Amendment, PlanQuestion, RefreshPlan, Surveyed};
use rebundle_model::{Problem, TableName};
use rebundle_node::http::{Json, Path, Query};
use rebundle_node::{ApiResult, Caller, now};

use crate::Shared;
use crate::api::answer;

/// List the blocks that a refresh may have to make, through any number of tables
#[utoipa::path(get, path = "/api/v1/tables/{table}/stale", params(("table" = String, Path), StaleQuery),
    responses((status = OK, body = [StaleRange]), (status = "default", body = Problem)))]
pub async fn stale(
    State(shared): State<Shared>,
    caller: Caller,
    Path(name): Path<TableName>,
    Query(StaleQuery { at_work }): Query<StaleQuery>,
) -> ApiResult<Vec<StaleRange>> {
    let at_work = at_work.split_terminator(',').map(str::parse).collect::<Result<_, _>>()?;
    answer(&shared, &caller, move |it| refresh::stale_beside(it, &name, now().wall, at_work)).await
}

/// List what each table is made from, and how much of it is stale
#[utoipa::path(get, path = "/api/v1/lineage",
    responses((status = OK, body = [Lineage]), (status = "default", body = Problem)))]
pub async fn lineage(State(shared): State<Shared>, caller: Caller) -> ApiResult<Vec<Lineage>> {
    let mut all = answer(&shared, &caller, |records| refresh::lineage(records, now().wall)).await?;
    all.0.iter_mut().for_each(|it| it.is_writable = caller.may_write(&it.table));
    Ok(all)
}

/// For the scheduler's metrics. A table without blocks has 0.
pub async fn ends(
    State(shared): State<Shared>,
    caller: Caller,
) -> ApiResult<Vec<(TableName, u64)>> {
    caller.require_scheduler()?;
    let ends = shared.read(|records| {
        let each = read::tables(records)?.into_iter().map(|it| {
            let end =
                if it.pin().is_lookup() { 0 } else { coverage::of(records, &it)?.known.end() };
            Ok((it.name, end))
        });
        each.collect()
    });
    Ok(Json(ends.await?))
}

pub async fn plan(
    State(shared): State<Shared>,
    caller: Caller,
    Json(question): Json<PlanQuestion>,
) -> ApiResult<RefreshPlan> {
    caller.require_scheduler()?;
    let plan = shared.read(move |records| refresh::plan(records, &question)).await?;
    Ok(Json(RefreshPlan { held: shared.holds.names(), ..plan }))
}

pub async fn survey(
    State(shared): State<Shared>,
    caller: Caller,
    Json(question): Json<PlanQuestion>,
) -> ApiResult<Vec<Surveyed>> {
    caller.require_scheduler()?;
    Ok(Json(shared.read(move |records| refresh::survey(records, question)).await?))
}

pub async fn amend(
    State(shared): State<Shared>,
    caller: Caller,
    Json(amendment): Json<Amendment>,
) -> ApiResult<()> {
    caller.require_scheduler()?;
    Ok(Json(shared.command_of(&caller, Command::Amend(amendment)).await.map(drop)?))
}

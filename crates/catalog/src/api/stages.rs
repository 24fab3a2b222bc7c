//! The catalog's part of what `rebundle_model::api::stages` lists, and what the scheduler asks about stages.

use axum::Router;
use axum::extract::{DefaultBodyLimit, State};
use axum::routing::post;
use futures::{StreamExt, TryStreamExt, stream};
use rebundle_catalog_core::{Answer, Command, Edit, Result, stages};
use rebundle_model::api::revisions::{Collection, RevisionQuery};
use rebundle_model::api::stages::{StageDetail, StageState, StageSummary};
use rebundle_model::inspection_link::Asker;
use rebundle_model::project::{Admission, Stage, StagePlacing, Switch, SwitchAttempt, Versions};
use rebundle_model::{Problem, StageName, TableName};
use rebundle_node::http::{Json, Path, Revision};
use rebundle_node::link::STAGES_PATH;
use rebundle_node::users::Bearer;
use rebundle_node::{ApiResult, Caller, now};

use crate::api::answer;
use crate::{Shared, publish};

/// Each may have workers read a whole table.
const GUARDED_AT_ONCE: usize = 4;

/// List the stages, and the published ones that can still be restored
#[utoipa::path(get, path = "/api/v1/stages", tag = "applies",
    responses((status = OK, body = [StageSummary]), (status = "default", body = Problem)))]
pub async fn list_stages(
    State(shared): State<Shared>,
    caller: Caller,
) -> ApiResult<Vec<StageSummary>> {
    answer(&shared, &caller, |records| stages::list(records, now().wall)).await
}

/// Show a stage, with the ID of its last apply
#[utoipa::path(get, path = "/api/v1/stages/{stage}", tag = "applies", params(("stage" = String, Path)),
    responses((status = OK, body = StageDetail), (status = "default", body = Problem)))]
pub async fn show_stage(
    State(shared): State<Shared>,
    caller: Caller,
    Path(name): Path<StageName>,
) -> ApiResult<StageDetail> {
    let detail = |it: Stage| StageDetail { summary: it.summary(), apply: it.apply };
    answer(&shared, &caller, move |records| stages::load(records, &name, now().wall).map(detail))
        .await
}

/// Drop an unpublished stage, with its tables
#[utoipa::path(delete, path = "/api/v1/stages/{stage}", tag = "applies",
    params(("stage" = String, Path), RevisionQuery),
    responses((status = OK, body = StageSummary), (status = "default", body = Problem)))]
pub async fn drop_stage(
    State(shared): State<Shared>,
    caller: Caller,
    bearer: Bearer,
    Path(name): Path<StageName>,
    revision: Revision,
) -> ApiResult<StageSummary> {
    caller.require_stage(&name)?;
    let seen = revision.require(&Collection::Tables.source())?;
    bearer.caller().await?;
    match shared.inbox.command(Command::Edit(Edit::DropStage(name), seen)).await? {
        Answer::Stage(summary) => Ok(Json(summary)),
        other => unreachable!("the drop of a stage was answered with {other:?}"),
    }
}

pub fn link_routes() -> Router<Shared> {
    Router::new()
        .route(&format!("{STAGES_PATH}/find"), post(find))
        .route(&format!("{STAGES_PATH}/admit"), post(admit))
        .route(&format!("{STAGES_PATH}/place"), post(place))
        .route(&format!("{STAGES_PATH}/rest"), post(at_rest))
        .route(&format!("{STAGES_PATH}/switch"), post(switch))
        .layer(DefaultBodyLimit::disable())
}

async fn find(
    State(shared): State<Shared>,
    caller: Caller,
    Json(name): Json<StageName>,
) -> ApiResult<Stage> {
    caller.require_scheduler()?;
    Ok(Json(shared.read(move |records| stages::load(records, &name, now().wall)).await?))
}

async fn admit(
    State(shared): State<Shared>,
    caller: Caller,
    Json(admission): Json<Admission>,
) -> ApiResult<()> {
    caller.require_scheduler()?;
    Ok(Json(
        shared
            .read(move |records| stages::admit(records, &admission, now().wall).map(drop))
            .await?,
    ))
}

async fn place(
    State(shared): State<Shared>,
    caller: Caller,
    Json(placing): Json<StagePlacing>,
) -> ApiResult<Vec<TableName>> {
    caller.require_scheduler()?;
    match shared.command_of(&caller, Command::PlaceStage(Box::new(placing))).await? {
        Answer::Moved(tables) => Ok(Json(tables)),
        other => unreachable!("a placing was answered with {other:?}"),
    }
}

async fn at_rest(
    State(shared): State<Shared>,
    caller: Caller,
    Json(switch): Json<Switch>,
) -> ApiResult<Option<Versions>> {
    caller.require_scheduler()?;
    Ok(Json(shared.read(move |records| stages::at_rest(records, &switch, now().wall)).await?))
}

/// Only the loop answers, since the guards may object to what a copy of this request has done.
async fn switch(
    State(shared): State<Shared>,
    caller: Caller,
    Json(SwitchAttempt { switch, versions, attempt, user_since }): Json<SwitchAttempt>,
) -> ApiResult<()> {
    caller.require_scheduler()?;
    let guards = guard_all(&shared, &switch, &versions).await;
    let objection = shared.node.refuse_if_revoked(&switch.user, user_since).await.and(guards).err();
    let data_bucket = shared.bucket.name.clone();
    let checked = stages::CheckedSwitch { switch, versions, attempt, objection, data_bucket };
    Ok(Json(shared.command_of(&caller, Command::Switch(Box::new(checked))).await.map(drop)?))
}

/// The guards judge production's tables in those `versions`, which the commit requires, and staged
/// tables that only a refresh can change.
async fn guard_all(shared: &Shared, switch: &Switch, versions: &Versions) -> Result<()> {
    let asked = switch.clone();
    let found = shared.read(move |records| {
        let (stage, now) = (&asked.request.stage, now().wall);
        Ok((stages::at_rest(records, &asked, now)?, stages::load(records, stage, now)?))
    });
    let (present, stage) = found.await?;
    if stage.state() == switch.request.to || present.as_ref() != Some(versions) {
        return Err(Problem::outdated(&stage.name.any_table()));
    }
    let names = stage.tables.iter().map(|it| it.table.clone()).zip(stage.staged_names());
    let guards = Vec::from_iter(names.map(|names| guard(shared, switch, names)));
    stream::iter(guards).buffer_unordered(GUARDED_AT_ONCE).try_collect().await
}

async fn guard(
    shared: &Shared,
    switch: &Switch,
    (name, staged): (TableName, TableName),
) -> Result<()> {
    const OPTION: &str = "`--allow-other-chain`";
    let Switch { request, user, .. } = switch;
    match request.to {
        StageState::Published => {
            publish::refuse_to_replace(
                shared,
                user,
                [&staged, &name],
                (request.allow_shrink, false),
            )
            .await
            .map_err(|problem| match problem.hint.as_ref().is_some_and(|it| it.contains(OPTION)) {
                true => problem.hint(format!(
                    "a stage changes no table's chain or fork. If that is meant, run the model's file \
                     `--into {name}` with {OPTION}, and apply the stage again"
                )),
                false => problem,
            })
        }
        StageState::Staged => {
            publish::refuse_damaged_predecessor(shared, Asker::User(user.clone()), &name).await
        }
    }
}

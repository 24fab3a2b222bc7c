//! The part of the users' API that `rebundle_model::api::undo` lists.

use std::collections::BTreeMap;

use axum::extract::State;
use rebundle_catalog_core::{Answer, Command, Edit, fates, redo, restore};
use rebundle_model::api::revisions::{Collection, RevisionQuery};
use rebundle_model::api::undo::{Fate, FatesQuery, Remains, Restored};
use rebundle_model::inspection_link::Asker;
use rebundle_model::{Problem, RunId, TableName};
use rebundle_node::http::{Json, Path, Query, Revision};
use rebundle_node::users::Bearer;
use rebundle_node::{ApiResult, Caller};

use crate::Shared;
use crate::api::answer;

/// Undo a name's last drop, publish, import or declaration
#[utoipa::path(post, path = "/api/v1/tables/{table}/restore",
    params(("table" = String, Path), RevisionQuery),
    responses((status = OK, body = Restored), (status = "default", body = Problem)))]
pub async fn restore_table(
    State(shared): State<Shared>,
    caller: Caller,
    bearer: Bearer,
    Path(name): Path<TableName>,
    revision: Revision,
) -> ApiResult<Restored> {
    caller.require_write(&name)?;
    let seen = revision.require(&Collection::Tables.source())?;
    let subject = name.clone();
    let other = shared.read(move |records| restore::other_name(records, &subject)).await?;
    other.iter().try_for_each(|other| caller.require_write(other))?;
    crate::import::check_earlier(&shared, &caller, &name).await?;
    crate::publish::refuse_damaged_predecessor(&shared, Asker::User(caller.name()), &name).await?;
    bearer.caller().await?;
    let edit = Edit::Restore { name, other, data_bucket: shared.bucket.name.clone() };
    match shared.inbox.command(Command::Edit(edit, seen)).await? {
        Answer::Restored(restored) => Ok(Json(restored)),
        other => unreachable!("a restore was answered with {other:?}"),
    }
}

/// Ask what name a run's table has now
#[utoipa::path(get, path = "/api/v1/target/{run}",
    params(("run" = String, Path)),
    responses((status = OK, body = TableName), (status = "default", body = Problem)))]
pub async fn target(
    State(shared): State<Shared>,
    caller: Caller,
    Path(run): Path<RunId>,
) -> ApiResult<TableName> {
    answer(&shared, &caller, move |records| redo::target(records, &run)).await
}

/// The scheduler passes this on, with what it knows of the runs.
pub async fn fates_of_runs(
    State(shared): State<Shared>,
    caller: Caller,
    Query(query): Query<FatesQuery>,
) -> ApiResult<BTreeMap<RunId, Fate>> {
    Ok(Json(crate::views::fates(&shared, &caller, query.ids()?).await?))
}

/// Ask where a stopped run can be finished without replacing a newer run's rows
#[utoipa::path(get, path = "/api/v1/remains/{run}",
    params(("run" = String, Path)),
    responses((status = OK, body = Option<Remains>), (status = "default", body = Problem)))]
pub async fn remains(
    State(shared): State<Shared>,
    caller: Caller,
    Path(run): Path<RunId>,
) -> ApiResult<Option<Remains>> {
    answer(&shared, &caller, move |records| fates::remains(records, &run)).await
}

//! Takes a user's word about an import.

use axum::extract::State;
use rebundle_catalog_core::{Answer, Command, plan_declaration};
use rebundle_model::api::revisions::{Collection, RevisionQuery};
use rebundle_model::declarations::{Declarations, Declare};
use rebundle_model::{Problem, TableName};
use rebundle_node::http::{Json, Path, Revision};
use rebundle_node::users::Bearer;
use rebundle_node::{ApiResult, Caller};

use crate::Shared;

/// Say of an import what its files cannot show
///
/// The answer has all that is declared of it now.
#[utoipa::path(post, path = "/api/v1/tables/{table}/declare", request_body = Declare,
    params(("table" = String, Path), RevisionQuery),
    responses((status = OK, body = Declarations), (status = "default", body = Problem)))]
pub async fn declare(
    State(shared): State<Shared>,
    caller: Caller,
    bearer: Bearer,
    Path(name): Path<TableName>,
    revision: Revision,
    Json(mut request): Json<Declare>,
) -> ApiResult<Declarations> {
    caller.require_write(&name)?;
    request.replaces_anothers = request.replaces.as_ref().is_some_and(|it| !caller.may_write(it));
    let seen = revision.require(&Collection::Tables.source())?;
    crate::upgrade::wait_for_name(&shared, &name).await?;
    crate::decimals::check_declaration(&shared, &caller, &name, &request.decimal).await?;
    let edit = shared.read(move |records| plan_declaration(records, name, request)).await?;
    bearer.caller().await?;
    match shared.inbox.command(Command::Edit(edit, seen)).await? {
        Answer::Declared(declarations) => Ok(Json(declarations)),
        other => unreachable!("a declaration was answered with {other:?}"),
    }
}

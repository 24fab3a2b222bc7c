//! Tells a follower where its source's reorgs began, so that it knows which files they have orphaned.

use axum::extract::State;
use rebundle_catalog_core::hashes;
use rebundle_model::api::reorgs::TakenReorg;
use rebundle_model::chains::MAX_BUNDLES_OF_HASHES;
use rebundle_model::{BundleSet, Problem, TableName};
use rebundle_node::http::{Json, Path};
use rebundle_node::{ApiResult, Caller};

use crate::{Shared, upgrade};

/// Show the reorgs that have taken blocks of some bundles from an import, with the fingerprints of their hashes
#[utoipa::path(post, path = "/api/v1/tables/{table}/reorgs", request_body = BundleSet,
    params(("table" = String, Path)),
    responses((status = OK, body = [TakenReorg]), (status = "default", body = Problem)))]
pub async fn taken_reorgs(
    State(shared): State<Shared>,
    caller: Caller,
    Path(name): Path<TableName>,
    Json(bundles): Json<BundleSet>,
) -> ApiResult<Vec<TakenReorg>> {
    caller.require_user()?;
    if bundles.len() > MAX_BUNDLES_OF_HASHES {
        Err(Problem::invalid(format!("ask for at most {MAX_BUNDLES_OF_HASHES} bundles at once")))?;
    }
    upgrade::wait_for_name(&shared, &name).await?;
    Ok(Json(shared.read(move |records| hashes::reorgs(records, &name, &bundles)).await?))
}

//! Answers a submit's question about hashes from what is recorded, and has workers find out the rest.

mod desk;
mod upkeep;

use std::collections::BTreeMap;
use std::sync::Weak;

use axum::extract::State;
use parking_lot::Mutex;
use rebundle_catalog_core::{Result, hash_keys};
use rebundle_model::hash_keys::{
    HashCheck, HashColumn, HashQuestion, Makers, Repeats, SharedHashes,
};
use rebundle_model::{Problem, TableId, UserName};
use rebundle_node::http::Json;
use rebundle_node::{ApiResult, Caller, Turns};

use self::desk::{Desk, Part, through_outages};
pub use self::upkeep::keep_current;
use crate::Shared;

#[derive(Default)]
pub struct HashChecks {
    /// Submits that need the same column wait for one indexing of it.
    columns: Turns<HashColumn>,
    under_way: Mutex<Vec<Weak<(UserName, HashCheck)>>>,
    upkeep: upkeep::Upkeep,
}

/// Whether each hash lies in one block, unless the function is refused.
pub async fn of_submit(
    State(shared): State<Shared>,
    caller: Caller,
    Json(question): Json<HashQuestion>,
) -> ApiResult<bool> {
    caller.require_scheduler()?;
    let desk = Desk::of_user(&shared, &question.user, &question.function.sources);
    let repeats = desk.repeats(&rebundle_hashes::columns(&question)).await?;
    Ok(Json(through_outages(|| rebundle_hashes::judge(&desk, &question, &repeats)).await?))
}

pub async fn of_columns(
    State(state): State<Shared>,
    caller: Caller,
    Json(question): Json<SharedHashes>,
) -> ApiResult<Repeats> {
    caller.require_scheduler()?;
    Ok(Json(shared(&state, &question).await?))
}

pub async fn makers(
    State(shared): State<Shared>,
    caller: Caller,
    Json(target): Json<TableId>,
) -> ApiResult<Makers> {
    caller.require_scheduler()?;
    Ok(Json(shared.read(move |it| hash_keys::makers(it, target)).await?))
}

pub async fn shared(
    shared: &Shared,
    SharedHashes { user, columns, within }: &SharedHashes,
) -> Result<Repeats> {
    let mut desk = Desk::of_user(shared, user, columns.iter().map(|(pin, _)| pin));
    if let Some((((last, _), others), bundles)) = columns.split_last().zip(within.as_ref()) {
        let adds_files = others.iter().any(|it| it.0.id == last.id && it.0.version != last.version);
        desk.part = Some(Part { pin: last, bundles, adds_files });
    }
    let pinned = columns
        .iter()
        .rev()
        .map(|(pin, name)| (HashColumn { table: pin.id, name: name.clone() }, pin));
    let pinned = Vec::from_iter(BTreeMap::from_iter(pinned));
    desk.repeats(&pinned).await
}

/// List the checks of hashes that the caller's submits and dry runs wait for
#[utoipa::path(get, path = "/api/v1/hash-checks",
    responses((status = OK, body = [HashCheck]), (status = "default", body = Problem)))]
pub async fn hash_checks(
    State(shared): State<Shared>,
    caller: Caller,
) -> ApiResult<Vec<HashCheck>> {
    caller.require_user()?;
    let under_way = shared.hash_checks.under_way.lock();
    let own = under_way.iter().filter_map(Weak::upgrade).filter(|it| it.0 == caller.name());
    Ok(Json(own.map(|it| it.1.clone()).collect()))
}

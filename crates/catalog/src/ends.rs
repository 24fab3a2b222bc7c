//! Tells a submit how far to read its sources, from a snapshot.

use axum::extract::State;
use rebundle_catalog_core::ends;
use rebundle_model::ends::{EndsAnswer, EndsQuestion};
use rebundle_node::http::Json;
use rebundle_node::{ApiResult, Caller};

use crate::{Shared, stored, upgrade};

pub async fn of_submit(
    State(shared): State<Shared>,
    caller: Caller,
    Json(question): Json<EndsQuestion>,
) -> ApiResult<EndsAnswer> {
    caller.require_scheduler()?;
    let read = question.sources.iter().chain(&question.whole).map(|it| it.0);
    upgrade::wait_for(&shared, read.chain(question.target).collect()).await?;
    Ok(Json(stored::read(&shared.state, move |it| ends::of_submit(it, &question)).await?))
}

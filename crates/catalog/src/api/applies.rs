//! What the scheduler asks on behalf of an apply.

use axum::Router;
use axum::extract::{DefaultBodyLimit, State};
use axum::routing::post;
use rebundle_catalog_core::{Answer, Command, applies, fates, refresh};
use rebundle_model::TableName;
use rebundle_model::project::{Outcome, Places, Placing, Seat, Seating, Standing};
use rebundle_node::http::Json;
use rebundle_node::link::{OUTCOMES_PATH, PLACES_PATH, PLACINGS_PATH, SEATS_PATH, STANDINGS_PATH};
use rebundle_node::{ApiResult, Caller};

use crate::Shared;

pub fn routes() -> Router<Shared> {
    Router::new()
        .route(STANDINGS_PATH, post(standings))
        .route(PLACES_PATH, post(require_places))
        .route(PLACINGS_PATH, post(place))
        .route(SEATS_PATH, post(seat))
        .route(OUTCOMES_PATH, post(undone))
        .layer(DefaultBodyLimit::disable())
}

async fn standings(
    State(shared): State<Shared>,
    caller: Caller,
    Json(names): Json<Vec<TableName>>,
) -> ApiResult<Vec<Standing>> {
    caller.require_scheduler()?;
    Ok(Json(shared.read(move |records| refresh::standings(records, &names)).await?))
}

async fn require_places(
    State(shared): State<Shared>,
    caller: Caller,
    Json(places): Json<Places>,
) -> ApiResult<()> {
    caller.require_scheduler()?;
    Ok(Json(shared.read(move |records| applies::require_places(records, &places)).await?))
}

async fn undone(
    State(shared): State<Shared>,
    caller: Caller,
    Json(outcome): Json<Outcome>,
) -> ApiResult<Option<String>> {
    caller.require_scheduler()?;
    Ok(Json(shared.read(move |records| fates::of_apply(records, &outcome)).await?))
}

async fn place(
    State(shared): State<Shared>,
    caller: Caller,
    Json(placing): Json<Placing>,
) -> ApiResult<Vec<TableName>> {
    caller.require_scheduler()?;
    match shared.command_of(&caller, Command::Place(placing)).await? {
        Answer::Moved(tables) => Ok(Json(tables)),
        other => unreachable!("a placing was answered with {other:?}"),
    }
}

async fn seat(
    State(shared): State<Shared>,
    caller: Caller,
    Json(seating): Json<Seating>,
) -> ApiResult<Seat> {
    caller.require_scheduler()?;
    match shared.command_of(&caller, Command::Seat(seating)).await? {
        Answer::Seated(seat) => Ok(Json(seat)),
        other => unreachable!("a seating was answered with {other:?}"),
    }
}

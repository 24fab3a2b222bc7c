//! The users' HTTP API, and its OpenAPI description.
//!
//! Two layers hold for every route. Only the operator's and analysts' tokens get in. And no answer
//! from this process's memory gets out until the store has confirmed that it is still the active
//! scheduler and that all it wrote before is durable, so a deposed one acknowledges nothing.
//! Only [`health`] is spared the second.

mod advice;
mod applies;
mod fates;
mod health;
mod nodes;
mod refreshes;
mod runs;

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, Method};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use axum::routing::{any, get};
use axum::{Extension, Json, Router};
use rebundle_model::Problem;
use rebundle_model::api::runs::{RunState, RunStatus};
use rebundle_model::api::users::WebSession;
use rebundle_model::connection::Secret;
use rebundle_node::http::Catalogs;
use rebundle_node::http::confirmation::once_marked;
use rebundle_node::http::receipts::{Receipts, answer_once};
use rebundle_node::{ApiError, Caller, Mirror, now};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::{Modify, OpenApi, openapi};
use utoipa_axum::router::OpenApiRouter;

pub use self::health::Health;
use crate::driver::Core;
use crate::refreshes::Refreshes;
use crate::runs::Runs;
use crate::submit::Submitter;
use crate::web::sessions::{self, SessionEnd, Sessions};
use crate::web::sign_outs::{KeptSignOuts, SignOuts};

/// The catalog's part of the users' API, which is passed on so that users need one address.
const CATALOG_COLLECTIONS: [&str; 17] = [
    "tables",
    "pins",
    "stages",
    "lineage",
    "forks",
    "versions",
    "hash-checks",
    "uploads",
    "jobs",
    "replaced",
    "target",
    "remains",
    "gc",
    "faults",
    "users",
    "revisions",
    "reservations",
];

pub struct App {
    pub bind_checks: crate::BindChecks,
    pub core: Core,
    pub state: rebundle_node::State,
    pub runs: Runs,
    pub refreshes: Arc<Refreshes>,
    pub submitter: Arc<Submitter>,
    pub catalogs: Catalogs,
    /// The schedulers' own.
    pub token: Secret,
    pub sessions: Sessions,
    pub sign_outs: Arc<KeptSignOuts>,
    /// Where users reach this scheduler.
    pub url: String,
    /// Where they reach each scheduler.
    pub schedulers: Vec<String>,
}

type Shared = State<Arc<App>>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "rebundle",
        description = "Submit runs and follow them. A 503 means that this is a standby or that \
                       the outcome is unknown: try the next scheduler with the same run ID."
    ),
    components(schemas(Problem)),
    modifiers(&BearerToken),
    security(("token" = []))
)]
struct Description;

struct BearerToken;

impl Modify for BearerToken {
    fn modify(&self, api: &mut openapi::OpenApi) {
        let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        api.components.get_or_insert_default().add_security_scheme("token", bearer);
    }
}

pub fn router(app: Arc<App>, health: Health, catalog_api: openapi::OpenApi) -> Router {
    let (own, mut description) = described_routes(catalog_api).split_for_parts();
    description.merge(health::routes().into_openapi());
    let mut router = own
        .route_layer(from_fn_with_state(Receipts::new(app.state.clone()), answer_once))
        .route_layer(from_fn_with_state(app.state.clone(), once_marked))
        .route_layer(from_fn_with_state(app.clone(), only_while_active))
        .route("/api/v1/openapi.json", get(Json(description)));
    for collection in CATALOG_COLLECTIONS {
        router = router
            .route(&format!("/api/v1/{collection}"), any(forward))
            .route(&format!("/api/v1/{collection}/{{*rest}}"), any(forward));
    }
    let (sessions, sign_outs) = (app.sessions.clone(), app.sign_outs.all.clone());
    for_users(
        router.with_state(app).merge(health::routes().with_state(health)),
        sessions,
        (sign_outs, None),
    )
}

/// The part that every scheduler serves.
pub fn standby_router(health: Health, sessions: Sessions, sign_outs: Mirror) -> Router {
    let sign_outs = (SignOuts::default(), Some(Arc::new(sign_outs)));
    for_users(health::routes().with_state(health).into(), sessions, sign_outs)
}

/// A standby learns them from the mirror.
type KnownSignOuts = (SignOuts, Option<Arc<Mirror>>);

fn for_users(router: Router, sessions: Sessions, sign_outs: KnownSignOuts) -> Router {
    router
        .route_layer(from_fn_with_state(sign_outs, only_users))
        .route_layer(from_fn_with_state(sessions, sessions::resolve))
}

fn described_routes(catalog_api: openapi::OpenApi) -> OpenApiRouter<Arc<App>> {
    let passed_on = catalog_api.merge_from(rebundle_node::users::Description::openapi());
    OpenApiRouter::with_openapi(Description::openapi().merge_from(passed_on))
        .merge(runs::routes())
        .merge(refreshes::routes())
        .merge(applies::routes())
        .merge(advice::routes())
        .merge(fates::routes())
        .merge(nodes::routes())
        .routes(utoipa_axum::routes!(begin_session, end_session))
}

/// Begin a session for the web page
///
/// For 12 hours, at any scheduler, `Authorization: Session <session>` can look, cancel and resume
/// as the caller.
#[utoipa::path(post, path = "/api/v1/sessions", tag = "users",
    responses((status = OK, body = WebSession), (status = "default", body = Problem)))]
async fn begin_session(app: Shared, headers: HeaderMap) -> Json<WebSession> {
    let session = app.sessions.begin(&headers[AUTHORIZATION], now().wall);
    Json(WebSession { link: format!("{}/#session={}", app.url, session.expose()).into(), session })
}

/// End the session that this request comes with, at every scheduler
#[utoipa::path(delete, path = "/api/v1/sessions", tag = "users",
    responses((status = OK, description = "It has ended"), (status = "default", body = Problem)))]
async fn end_session(
    app: Shared,
    caller: Caller,
    session: Option<Extension<SessionEnd>>,
) -> Result<Json<()>, ApiError> {
    let Extension(SessionEnd(end)) = session.ok_or_else(|| {
        Problem::invalid("this request has no session to end")
            .hint("send it with `Authorization: Session ID`")
    })?;
    Ok(Json(app.sign_outs.add(&caller.name(), end).await?))
}

async fn only_users(
    State((sign_outs, mirror)): State<KnownSignOuts>,
    caller: Caller,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    caller.require_user()?;
    if let Some(&SessionEnd(end)) = request.extensions().get() {
        if let Some(mirror) = mirror {
            sign_outs.learn_from(&mirror).await;
        }
        if sign_outs.cover(&caller.name(), end) {
            return Err(sessions::has_ended().into());
        }
    }
    Ok(next.run(request).await)
}

/// An extension of an answer that tells only of a run that is done. That is durable once it shows, and
/// never changes, so the answer waits for no other run's writes.
#[derive(Clone, Copy)]
struct Final;

impl Final {
    fn of(status: &RunStatus) -> Option<Extension<Self>> {
        (status.state == RunState::Done).then_some(Extension(Self))
    }
}

/// Refusals wait too: "no such run" from a deposed scheduler is a stale read like any other.
///
/// What a read or a submit reports held at some moment after its request came, if the term did and all
/// writes so far are durable. So its term is confirmed meanwhile. Any other answer may set what this
/// scheduler lacks beside what the catalog has heard from a successor.
async fn only_while_active(
    app: Shared,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let on_arrival =
        matches!(*request.method(), Method::GET | Method::PUT).then(|| app.state.confirm());
    let response = next.run(request).await;
    match on_arrival.filter(|_| response.status().is_success()) {
        Some(confirmed) if response.extensions().get::<Final>().is_some() => confirmed.await?,
        Some(confirmed) => tokio::try_join!(confirmed, app.state.flushed()).map(drop)?,
        None => app.state.confirm().await?,
    }
    Ok(response)
}

async fn forward(app: Shared, request: Request) -> Result<Response, ApiError> {
    Ok(app.catalogs.forward(request).await?)
}

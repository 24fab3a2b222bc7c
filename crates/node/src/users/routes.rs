//! The operator's routes to add, list and revoke analysts.

use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::routing::{delete, get};
use object_store::ObjectStoreExt;
use rebundle_model::api::revisions::{Collection, RevisionQuery};
use rebundle_model::api::users::{NewUser, NewUserFlags, User};
use rebundle_model::connection::Connection;
use rebundle_model::{Problem, UserName};
use tokio::time::timeout;

use super::{Bearer, ReadAccess};
use crate::checks::IDENTITY;
use crate::http::{Json, Path, Query, Revision};
use crate::isolation::{Isolation, is_allowed};
use crate::{ApiResult, Caller, Node};

const TRIAL_TIME: Duration = Duration::from_secs(3);

/// The OpenAPI description of [`routes`].
#[derive(utoipa::OpenApi)]
#[openapi(paths(list, add, revoke, revision))]
pub struct Description;

/// The routes of [`rebundle_model::api::users`].
pub fn routes(node: &Node) -> Router {
    Router::new()
        .route("/api/v1/users", get(list).post(add))
        .route("/api/v1/users/{name}", delete(revoke))
        .route("/api/v1/revisions/users", get(revision))
        .with_state(node.clone())
}

/// List analysts
#[utoipa::path(get, path = "/api/v1/users", operation_id = "list_users",
    responses((status = OK, body = [User]), (status = "default", body = Problem)))]
async fn list(caller: Caller, State(node): State<Node>) -> ApiResult<Vec<User>> {
    caller.require_operator()?;
    Ok(Json(node.directory().analysts().await?))
}

/// Read the revision that adding or revoking an analyst needs
#[utoipa::path(get, path = "/api/v1/revisions/users", operation_id = "users_revision",
    responses((status = OK, body = u64, content_type = "application/json"),
        (status = "default", body = Problem)))]
async fn revision(caller: Caller, State(node): State<Node>) -> ApiResult<u64> {
    caller.require_operator()?;
    Ok(Json(node.directory().revision().await?))
}

/// Add an analyst, and get their connection file
#[utoipa::path(post, path = "/api/v1/users", operation_id = "add_users", request_body = NewUser,
    params(RevisionQuery, NewUserFlags),
    responses((status = OK, body = Connection), (status = "default", body = Problem)))]
async fn add(
    caller: Caller,
    bearer: Bearer,
    State(node): State<Node>,
    revision: Revision,
    Query(NewUserFlags { direct }): Query<NewUserFlags>,
    Json(user): Json<NewUser>,
) -> ApiResult<Connection> {
    caller.require_operator()?;
    let seen = revision.require(&Collection::Users.source())?;
    let settings = node.settings();
    let no_keys = || {
        Problem::conflict("the catalog has no read-only store keys to give to analysts")
            .hint("put a pair or a role under `[read_only_store]` in its settings, and restart it")
    };
    let breach = Isolation::of(settings)?.breach_by_analysts().await.map_err(|error| {
        Problem::unavailable(format!("cannot try analysts' keys on the state store: {error}"))
    })?;
    breach.map_or(Ok(()), Err)?;
    let ca_certificate = crate::authority(&settings.tls).map_err(|halt| halt.0)?;
    let own_url = [node.url().to_owned()];
    let catalogs = if settings.catalogs.is_empty() { &own_url[..] } else { &settings.catalogs };

    let name = user.name.clone();
    if node.analysts_keys().ok_or_else(no_keys)?.role_arn.is_some() && direct {
        return Err(Problem::conflict(
            "analysts read with a role, whose keys would expire in a file",
        )
        .hint("leave out `--direct`, or put a pair of keys under `[read_only_store]`")
        .into());
    }
    bearer.caller().await?;
    let (token, account) =
        node.directory().add(user, direct, settings.store_knows_analysts, seen).await?;
    node.note_a_change_of_tokens().await?;
    let store = ReadAccess::new(&node, &catalogs[0], &account, token.expose())
        .await?
        .0
        .ok_or_else(no_keys)?;
    tracing::info!(user = %name, "added an analyst");
    let connection = crate::init::connection(&settings.schedulers, catalogs, token, store);
    Ok(Json(Connection { ca_certificate, ..connection }))
}

/// Revoke an analyst's token
#[utoipa::path(delete, path = "/api/v1/users/{name}", operation_id = "revoke_users",
    params(("name" = String, Path), RevisionQuery),
    responses((status = OK, body = User), (status = "default", body = Problem)))]
async fn revoke(
    caller: Caller,
    State(node): State<Node>,
    Path(name): Path<UserName>,
    revision: Revision,
) -> ApiResult<User> {
    caller.require_operator()?;
    let seen = revision.require(&Collection::Users.source())?;
    let user = node.directory().revoke(&name, seen).await?;
    node.note_a_change_of_tokens().await?;
    tracing::info!(user = %name, "revoked an analyst");
    if let Some(gateway) = node.gateway() {
        gateway.outlast_addresses().await;
    }
    let shared_key = user.shared_key && !has_shared_key_ended(&node).await;
    let unrecorded = !node.directory().has_recorded_revocations().await?;
    Ok(Json(User { shared_key, unrecorded, ..user }))
}

/// Only the store's refusal shows that.
async fn has_shared_key_ended(node: &Node) -> bool {
    let access = node.analysts_keys().map(|keys| keys.to(&node.settings().store));
    let Some(Ok(store)) = access.as_ref().map(rebundle_s3::connect) else { return false };
    let read = timeout(TRIAL_TIME, store.get(&IDENTITY.into())).await;
    matches!(read.map(is_allowed), Ok(Ok(false)))
}

//! The reading half of the Iceberg REST catalog API, under `/iceberg`.
//!
//! Every answer about tables comes from a moment that was confirmed after the request arrived.
//! Imported sources are not listed: their files have no field IDs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::extract::{OriginalUri, State};
use axum::http::header::CACHE_CONTROL;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use rebundle_catalog_core::read;
use rebundle_model::connection::{Addressing, StoreAccess};
use rebundle_model::{Problem, ProblemKind, TableName};
use rebundle_node::http::{Answers, Path, Query};
use rebundle_node::users::{ReadAccess, VendedAccess};
use rebundle_node::{ApiError, Node};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::Warehouse;
use crate::error::{Reader, RestError};
use crate::history::History;
use crate::warehouse::has_metadata;

const ENDPOINTS: [&str; 7] = [
    "GET /v1/{prefix}/namespaces",
    "GET /v1/{prefix}/namespaces/{namespace}",
    "HEAD /v1/{prefix}/namespaces/{namespace}",
    "GET /v1/{prefix}/namespaces/{namespace}/tables",
    "GET /v1/{prefix}/namespaces/{namespace}/tables/{table}",
    "HEAD /v1/{prefix}/namespaces/{namespace}/tables/{table}",
    "GET /v1/{prefix}/namespaces/{namespace}/tables/{table}/credentials",
];

type Answer<T = Json<Value>> = Result<T, RestError>;
/// An extractor whose refusal still has to be put in Iceberg's shape.
type Parsed<T> = Result<T, ApiError>;

struct App {
    warehouse: Warehouse,
    answers: Arc<Answers>,
    store: StoreAccess,
}

pub fn routes(warehouse: Warehouse, node: &Node) -> Router {
    let (answers, store) = (node.answers().clone(), node.settings().store.clone());
    let api = Router::new()
        .route("/v1/config", get(config))
        .route("/v1/namespaces", get(list_namespaces))
        .route("/v1/namespaces/{namespace}", get(load_namespace).head(namespace_exists))
        .route("/v1/namespaces/{namespace}/tables", get(list_tables))
        .route("/v1/namespaces/{namespace}/tables/{table}", get(load_table).head(table_exists))
        .route("/v1/namespaces/{namespace}/tables/{table}/credentials", get(load_credentials))
        .method_not_allowed_fallback(unsupported)
        .fallback(unsupported)
        .with_state(Arc::new(App { warehouse, answers, store }));
    Router::new().nest("/iceberg", api)
}

/// What a reader needs to reach the store. The catalog's own keys can write, so they never go out.
fn store_config(own: &StoreAccess, ReadAccess(reader): ReadAccess) -> BTreeMap<&str, String> {
    let store = reader.as_ref().unwrap_or(own);
    let mut config = BTreeMap::from([
        ("s3.endpoint", store.endpoint.clone()),
        ("s3.path-style-access", (store.addressing == Addressing::Path).to_string()),
        ("s3.region", store.region.clone()),
        ("client.region", store.region.clone()),
    ]);
    if store.addressing == Addressing::Host {
        // PyIceberg's name for it.
        config.insert("s3.force-virtual-addressing", "true".into());
    }
    if let Some(keys) = &reader {
        config.insert("s3.access-key-id", keys.access_key.clone());
        config.insert("s3.secret-access-key", keys.secret_key.expose().into());
        config
            .extend(keys.session_token.as_ref().map(|it| ("s3.session-token", it.expose().into())));
    }
    if config.contains_key("s3.session-token") {
        let end = rebundle_node::now().wall + rebundle_s3::BRIEF_KEYS_LAST;
        config.insert("s3.session-token-expires-at-ms", end.0.to_string());
    }
    config
}

async fn config(_: Reader) -> Json<Value> {
    let defaults = json!({ "rest-metrics-reporting-enabled": "false" });
    Json(json!({ "defaults": defaults, "overrides": {}, "endpoints": ENDPOINTS }))
}

#[derive(Deserialize)]
struct Under {
    #[serde(default)]
    parent: String,
}

async fn list_namespaces(
    _: Reader,
    State(app): State<Arc<App>>,
    under: Parsed<Query<Under>>,
) -> Answer {
    let Query(Under { parent }) = under?;
    if !parent.is_empty() {
        // Namespaces have one level.
        app.tables_in(&parent).await?;
        return Ok(Json(json!({ "namespaces": [] })));
    }
    let names = app.names().await?;
    let namespaces = names.iter().map(TableName::namespace).chain([TableName::DEFAULT_NAMESPACE]);
    let namespaces: BTreeSet<_> = namespaces.map(|namespace| [namespace]).collect();
    Ok(Json(json!({ "namespaces": namespaces })))
}

async fn load_namespace(
    _: Reader,
    State(app): State<Arc<App>>,
    path: Parsed<Path<String>>,
) -> Answer {
    let Path(namespace) = path?;
    app.tables_in(&namespace).await?;
    Ok(Json(json!({ "namespace": [namespace], "properties": {} })))
}

async fn namespace_exists(
    _: Reader,
    State(app): State<Arc<App>>,
    path: Parsed<Path<String>>,
) -> Answer<StatusCode> {
    app.tables_in(&path?.0).await.map(|_| StatusCode::NO_CONTENT)
}

async fn list_tables(_: Reader, State(app): State<Arc<App>>, path: Parsed<Path<String>>) -> Answer {
    let identifier = |it: &TableName| json!({ "namespace": [it.namespace()], "name": it.name() });
    let identifiers: Vec<_> = app.tables_in(&path?.0).await?.iter().map(identifier).collect();
    Ok(Json(json!({ "identifiers": identifiers })))
}

async fn load_table(
    Reader(user): Reader,
    access: Parsed<ReadAccess>,
    State(app): State<Arc<App>>,
    path: Parsed<Path<(String, String)>>,
) -> Answer<Response> {
    let (Path((namespace, name)), mut config) = (path?, store_config(&app.store, access?));
    if config.contains_key("s3.session-token") {
        // Relative, so that it does not depend on the node that answers now.
        let renewal = format!("v1/namespaces/{namespace}/tables/{name}/credentials");
        config.insert("client.refresh-credentials-endpoint", renewal);
    }
    let history = app.history((namespace, name)).await?;
    let credit = app.answers.credit(&user, history.cost_of_load()).await?;
    let stored = app.warehouse.load(history).await?;
    let body = json!({
        "metadata-location": stored.url,
        "metadata": stored.document,
        "config": config,
    });
    // It holds keys, and a copy would miss later commits.
    Ok(([(CACHE_CONTROL, "no-store")], credit.encode(body)).into_response())
}

/// Renews a role's keys, which are the same for every table.
async fn load_credentials(
    _: Reader,
    access: Parsed<VendedAccess>,
    State(app): State<Arc<App>>,
) -> Answer<Response> {
    let config = store_config(&app.store, access?.0);
    let body = json!({ "storage-credentials": [{ "prefix": "s3", "config": config }] });
    Ok(([(CACHE_CONTROL, "no-store")], Json(body)).into_response())
}

async fn table_exists(
    _: Reader,
    State(app): State<Arc<App>>,
    path: Parsed<Path<(String, String)>>,
) -> Answer<StatusCode> {
    app.history(path?.0).await.map(|_| StatusCode::NO_CONTENT)
}

/// A write gets 403, which every client takes for a plain refusal and not an unknown outcome.
async fn unsupported(_: Reader, method: Method, OriginalUri(uri): OriginalUri) -> RestError {
    if method.is_safe() {
        let message = format!("this catalog does not serve {method} {:.200}", uri.path());
        return RestError::no_route(Problem::not_found(message));
    }
    Problem::new(ProblemKind::Forbidden, "this catalog is read-only")
        .hint("change tables with `rebundle run`, `rollback`, `publish` and `drop`")
        .into()
}

impl App {
    async fn names(&self) -> Answer<Vec<TableName>> {
        let tables = self.warehouse.moment().await?.read(read::tables).await?;
        Ok(tables.into_iter().filter(has_metadata).map(|table| table.name).collect())
    }

    /// A namespace exists while it has a table. The default one always does.
    async fn tables_in(&self, namespace: &str) -> Answer<Vec<TableName>> {
        let mut names = self.names().await?;
        names.retain(|name| name.namespace().eq_ignore_ascii_case(namespace));
        if names.is_empty() && !namespace.eq_ignore_ascii_case(TableName::DEFAULT_NAMESPACE) {
            return Err(RestError::no_namespace(namespace));
        }
        Ok(names)
    }

    async fn history(&self, (namespace, name): (String, String)) -> Answer<History> {
        // Engines probe names such as `t$files`, and must hear that there is no such table.
        let name = TableName::new(&namespace, &name)
            .map_err(|problem| Problem { kind: ProblemKind::NotFound, ..problem })?;
        let moment = self.warehouse.moment().await?;
        let history = moment.read(move |records| {
            let table = read::table(records, &name)?;
            if !has_metadata(&table) {
                let message = format!("`{name}` is an imported source, not an Iceberg table");
                return Err(Problem::not_found(message)
                    .hint("read it with `rebundle query`, or run a function over it"));
            }
            History::read(records, table)
        });
        Ok(history.await?)
    }
}

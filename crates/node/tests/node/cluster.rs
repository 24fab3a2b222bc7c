//! A cluster on the S3 stand-in, whose nodes run in the test's process.

use std::time::Duration;

use axum::Router;
use axum::response::Response;
use axum::routing::get;
use futures::TryStreamExt;
use object_store::ObjectStore;
use rebundle_model::api::nodes::Role;
use rebundle_node::init::{self, Cluster, NewCluster};
use rebundle_node::link::{self, Dialer};
use rebundle_node::{ApiError, Caller, Link, Node, Settings, State};
use rebundle_store::{Config, Server};
use rebundle_testkit::Proxy;
use tempfile::TempDir;

pub struct Fixture {
    pub cluster: Cluster,
    pub store: Server,
    pub dir: TempDir,
}

pub async fn empty_store() -> (Server, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    (Server::start(Config::generate(dir.path().join("store"))).await.unwrap(), dir)
}

impl Fixture {
    pub async fn new() -> Self {
        let (store, dir) = empty_store().await;
        let keys = store.read_only_access().into();
        let new =
            NewCluster { store: store.access(), state_store: None, read_only_store: Some(keys) };
        Self { cluster: init::create(new).await.unwrap(), store, dir }
    }

    pub fn settings(&self, role: Role) -> Settings {
        Settings { allow_shared_state: true, ..self.cluster.settings(role, &[], &[]) }
    }

    /// Settings that reach the state directly, and the data bucket through the proxy.
    pub async fn with_a_link_to_data(&self, role: Role) -> (Settings, Proxy) {
        let mut settings = self.settings(role);
        let address = settings.store.endpoint.trim_start_matches("http://").parse().unwrap();
        let proxy = Proxy::start(address).await;
        settings.state_store = Some(self.store.access());
        settings.store.endpoint = proxy.url();
        (settings, proxy)
    }

    /// Waits for an object in `folder` whose key has `part`.
    pub async fn until_stored(&self, folder: &str, part: &str) {
        let store = rebundle_s3::connect(&self.store.access()).unwrap();
        let is_stored = || {
            store.list(Some(&folder.into())).try_any(async |it| it.location.as_ref().contains(part))
        };
        soon(async {
            while !is_stored().await.unwrap() {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        })
        .await;
    }

    pub async fn standby(&self, role: Role) -> Node {
        Node::start(role, self.settings(role)).await.unwrap()
    }

    pub async fn active(&self, role: Role) -> (Node, State) {
        let node = self.standby(role).await;
        let state = activate(&node).await;
        (node, state)
    }

    pub fn worker_dialer(&self, schedulers: &[&str]) -> Dialer {
        let urls: Vec<_> = schedulers.iter().map(|url| url.to_string()).collect();
        Dialer::new(&self.cluster.settings(Role::Worker, &urls, &[]), Role::Scheduler).unwrap()
    }
}

/// Takes over, and serves the users' routes and links that echo.
pub async fn activate(node: &Node) -> State {
    let state = soon(node.take_over()).await.unwrap();
    let whoami = |caller: Caller| async move { caller.name().to_string() };
    let links = Router::new()
        .route("/whoami", get(whoami))
        .route(link::WORKER_PATH, get(echo))
        .route(link::CATALOG_PATH, get(echo));
    node.activate(links.merge(rebundle_node::users::routes(node)));
    state
}

async fn echo(upgrade: link::Upgrade) -> Result<Response, ApiError> {
    Ok(upgrade.accept(|Link { tx, mut rx }: Link<String, String>| async move {
        while let Some(text) = rx.recv().await {
            tx.send(text);
        }
    }))
}

/// Fails a test that would otherwise hang.
pub async fn soon<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_mins(2), work).await.expect("it never happened")
}

pub fn http() -> reqwest::Client {
    reqwest::Client::builder().user_agent("test").no_proxy().build().unwrap()
}

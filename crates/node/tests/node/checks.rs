//! What stops a node at its start, and what only delays it.

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use futures::FutureExt;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use rebundle_model::api::nodes::Role;
use rebundle_model::connection::{Connection, StoreAccess};
use rebundle_node::checks::{Bucket, verify_identity};
use rebundle_node::init::{self, NewCluster};
use rebundle_node::{Halt, Node, Settings};
use rebundle_s3::{Creation, create};
use tokio::net::TcpListener;
use tokio::time::timeout;
use uuid::Uuid;

use crate::cluster::{Fixture, activate, empty_store, soon};
use crate::faulty::{Fault, Faulty};

pub fn in_memory(fault: Fault) -> (Arc<Faulty>, StoreAccess) {
    let access = StoreAccess {
        endpoint: "memory".into(),
        access_key: String::new(),
        secret_key: String::new().into(),
        region: String::new(),
        bucket: "b".into(),
        ..StoreAccess::default()
    };
    (Faulty::over(&Arc::new(InMemory::new()), fault), access)
}

async fn refusal(settings: Settings) -> String {
    let error = soon(Node::start(Role::Catalog, settings)).await.err().expect("it started");
    error.downcast::<Halt>().unwrap().to_string()
}

#[tokio::test]
async fn a_creation_counts_only_if_it_was_acknowledged_and_a_409_is_retried() {
    for (fault, is_stored) in [(Fault::Resend, false), (Fault::ConflictOnce, true)] {
        let ((store, _), path) = (in_memory(fault), "key".into());
        let create = async || create(&*store, &path, "same".into()).await.unwrap();
        let outcomes = (create().await, create().await, is_stored);
        use Creation::{Stored, Taken, Unsure};
        assert!(
            matches!(outcomes, (Unsure, Taken, false) | (Stored(_), Taken, true)),
            "{outcomes:?}"
        );
    }
}

#[tokio::test]
async fn a_store_that_cannot_fence_is_refused() {
    for (fault, flaw) in [
        (Fault::IgnoreIfAbsent, "let several writers create one object"),
        (Fault::IgnoreIfMatch, "replaced an object that had changed"),
        (Fault::DropMetadata, "drops objects' user metadata"),
    ] {
        let (store, access) = in_memory(fault);
        let halt = Bucket::new(&*store, &access).can_fence().await.unwrap_err();
        assert!(halt.to_string().ends_with(flaw), "{halt}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_in_trouble_only_delays_the_checks() {
    for fault in [Fault::Down, Fault::Full, Fault::HANG] {
        let (store, access) = in_memory(fault);
        let bucket = Bucket::new(&*store, &access);
        let mut check = bucket.can_fence().boxed();
        assert!(timeout(Duration::from_hours(1), &mut check).await.is_err());
        store.set(Fault::Resend);
        check.await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn the_checks_pass_on_a_store_that_loses_replies() {
    let (store, access) = in_memory(Fault::LoseReplies);
    soon(Bucket::new(&*store, &access).can_fence()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn no_single_odd_answer_halts_a_node() {
    let (sound, access) = in_memory(Fault::None);
    Bucket::new(&*sound, &access).can_fence().await.unwrap();
    for fault in (0..sound.puts()).map(Fault::IgnoresConditionAt).chain([Fault::RefusesOnce]) {
        let verdict = Bucket::new(&*in_memory(fault).0, &access).can_fence().await;
        assert!(verdict.is_ok(), "{fault:?}: {verdict:?}");
    }
}

#[tokio::test]
async fn an_empty_store_is_not_a_new_cluster() {
    let (store, _dir) = empty_store().await;
    let settings = Settings::new(Uuid::new_v4(), store.access());
    assert!(verify_identity(&settings).await.is_err());
    assert!(refusal(settings).await.ends_with("is empty: it holds no cluster"));
}

#[tokio::test]
async fn another_clusters_store_and_wrong_keys_are_refused() {
    let (ours, theirs) = tokio::join!(Fixture::new(), Fixture::new());
    let settings = ours.settings(Role::Catalog);
    let expected = format!("belongs to another cluster, {}", theirs.cluster.id);
    let data = Settings { store: theirs.store.access(), ..settings.clone() };
    assert!(refusal(data).await.ends_with(&expected));
    let state = Settings { state_store: Some(theirs.store.access()), ..settings.clone() };
    assert!(refusal(state).await.ends_with(&expected));
    let reader =
        Settings { store: ours.store.read_only_access(), read_only_store: None, ..settings };
    assert!(refusal(reader).await.ends_with("refused this node's keys"));
}

#[tokio::test]
async fn a_bucket_in_another_region_and_an_expired_session_are_refused() {
    let fixture = Fixture::new().await;
    for (status, code, why) in [
        (StatusCode::MOVED_PERMANENTLY, "PermanentRedirect", "is in another region"),
        (StatusCode::BAD_REQUEST, "AuthorizationHeaderMalformed", "is in another region"),
        (StatusCode::BAD_REQUEST, "ExpiredToken", "refused this node's keys"),
    ] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut settings = fixture.settings(Role::Catalog);
        settings.store.endpoint = format!("http://{}", listener.local_addr().unwrap());
        let answer = async move || (status, format!("<Error><Code>{code}</Code></Error>"));
        tokio::spawn(axum::serve(listener, Router::new().fallback(answer)).into_future());
        assert!(refusal(settings).await.ends_with(why));
    }
}

#[tokio::test]
async fn a_newer_stored_format_is_refused() {
    let fixture = Fixture::new().await;
    let store = rebundle_s3::connect(&fixture.store.access()).unwrap();
    store.put(&"identity.json".into(), r#"{"format": 999, "other": 1}"#.into()).await.unwrap();
    assert!(refusal(fixture.settings(Role::Catalog)).await.contains("is in stored format 999"));
}

#[tokio::test]
async fn init_refuses_an_occupied_or_missing_bucket() {
    let fixture = Fixture::new().await;
    let missing = StoreAccess { bucket: "missing".into(), ..fixture.store.access() };
    for (store, why) in
        [(fixture.store.access(), "already holds a cluster"), (missing, "does not exist")]
    {
        let new = NewCluster { store, state_store: None, read_only_store: None };
        let halt = soon(init::create(new)).await.unwrap_err();
        assert!(halt.to_string().ends_with(why), "{halt}");
    }
    verify_identity(&fixture.settings(Role::Worker)).await.unwrap();
}

#[tokio::test]
async fn init_writes_private_files_that_start_a_node_on_a_separate_state_store() {
    let ((data, dir), (state, _state_dir)) = tokio::join!(empty_store(), empty_store());
    let (config, out) = (dir.path().join("stores.toml"), dir.path().join("out"));
    let section = |access| toml::to_string(&access).unwrap();
    let text =
        format!("[store]\n{}[state_store]\n{}", section(data.access()), section(state.access()));
    std::fs::write(&config, text).unwrap();
    let args = init::Args {
        allow_plaintext: false,
        config: Some(config),
        dir: out.clone(),
        schedulers: vec!["http://127.0.0.1:7410".into()],
        catalogs: vec!["http://127.0.0.1:7420".into()],
        ca_certificate: None,
        allow_shared_state: false,
    };
    init::run(args).await.unwrap();

    for name in ["cluster.json", "catalog.toml", "scheduler.toml", "worker.toml"] {
        assert_eq!(out.join(name).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    let connection: Connection =
        serde_json::from_slice(&std::fs::read(out.join("cluster.json")).unwrap()).unwrap();
    let worker = Settings::read(&out.join("worker.toml")).unwrap();
    assert_eq!(worker.state_store, None);
    assert_ne!(worker.token, Some(connection.token));

    let mut catalog = Settings::read(&out.join("catalog.toml")).unwrap();
    assert_eq!(catalog.listen.to_string(), "127.0.0.1:7420");
    catalog.listen.set_port(0);
    activate(&Node::start(Role::Catalog, catalog).await.unwrap()).await.confirm().await.unwrap();
}

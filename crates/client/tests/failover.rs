//! The client against scripted nodes that stand by, hang, or lose their answers.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use rebundle_client::{Client, Error, Patience};
use rebundle_model::api::nodes::{NodeStatus, Role};
use rebundle_model::api::receipts::FINAL_HEADER;
use rebundle_model::api::tables::Collected;
use rebundle_model::connection::{Connection, StoreAccess};
use rebundle_model::{Problem, TableName};
use tokio::net::{TcpListener, TcpSocket};

/// What becomes of a node once it has received a request.
#[derive(Clone, Copy, Debug, PartialEq)]
enum OnRequest {
    RefusesProbes,
    Freezes,
}

#[derive(Default)]
struct Script {
    active: AtomicBool,
    paused: AtomicBool,
    is_old: bool,
    /// This many requests are received and then answered with a bare 502.
    answers_to_lose: AtomicU32,
    refusal: Option<Problem>,
    is_final: bool,
    received: AtomicU32,
    on_request: Option<OnRequest>,
}

impl Script {
    fn active() -> Self {
        Self { active: true.into(), ..Self::default() }
    }

    async fn serve(self) -> (Arc<Self>, String) {
        let script = Arc::new(self);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let routes = Router::new()
            .route("/api/v1/node", get(identify))
            .route("/api/v1/revisions/tables", get(Json(0)))
            .fallback(answer);
        tokio::spawn(axum::serve(listener, routes.with_state(script.clone())).into_future());
        (script, url)
    }
}

async fn identify(State(script): State<Arc<Script>>) -> Result<Json<NodeStatus>, StatusCode> {
    let since = script.on_request.filter(|_| script.received.load(SeqCst) > 0);
    if script.paused.load(SeqCst) {
        pending::<()>().await;
    }
    if since == Some(OnRequest::RefusesProbes) {
        return Err(StatusCode::NOT_FOUND);
    }
    Ok(Json(NodeStatus {
        role: Role::Catalog,
        release: (!script.is_old).then(|| rebundle_model::release::RELEASE.into()),
        host: "test".into(),
        pid: 1,
        active: script.active.load(SeqCst),
        silent: false,
        url: None,
        slots: 0,
        busy_slots: 0,
        jobs: Vec::new(),
    }))
}

async fn answer(State(script): State<Arc<Script>>) -> Response {
    script.paused.fetch_or(script.on_request == Some(OnRequest::Freezes), SeqCst);
    if script.paused.load(SeqCst) {
        pending::<()>().await;
    }
    if script.received.fetch_add(1, SeqCst) < script.answers_to_lose.load(SeqCst) {
        return StatusCode::BAD_GATEWAY.into_response();
    }
    match &script.refusal {
        Some(problem) => {
            let mark = script.is_final.then_some([(FINAL_HEADER, "true")]);
            (StatusCode::BAD_REQUEST, mark, Json(problem)).into_response()
        }
        None => Json(Collected::default()).into_response(),
    }
}

fn client(urls: &[&str]) -> Client {
    let urls: Vec<_> = urls.iter().map(ToString::to_string).collect();
    let secret = || "secret".to_owned().into();
    let store = StoreAccess {
        endpoint: urls[0].clone(),
        access_key: "key".into(),
        secret_key: secret(),
        region: "us-east-1".into(),
        bucket: "bucket".into(),
        ..StoreAccess::default()
    };
    Client::new(Connection {
        iceberg_uri: urls[0].clone(),
        schedulers: urls.clone(),
        catalogs: urls,
        token: secret(),
        iceberg_token: secret(),
        store,
        ca_certificate: None,
    })
    .unwrap()
}

fn table() -> TableName {
    "swaps".parse().unwrap()
}

const BRIEF: Patience = Patience { down: Duration::ZERO, takeover: Duration::from_millis(100) };

#[tokio::test]
async fn only_the_active_node_is_sent_the_request() {
    let (standby, first) = Script::default().serve().await;
    let (_, paused) = Script { paused: true.into(), ..Script::active() }.serve().await;
    let (active, third) = Script::active().serve().await;
    client(&[&first, &paused, &third]).gc().await.unwrap();
    assert_eq!((standby.received.load(SeqCst), active.received.load(SeqCst)), (0, 1));
}

#[tokio::test]
async fn a_request_held_by_a_paused_node_moves_to_its_successor() {
    let (old, first) = Script::active().serve().await;
    let (new, second) = Script::default().serve().await;
    let client = client(&[&first, &second]);
    client.gc().await.unwrap();
    old.paused.store(true, SeqCst);
    new.active.store(true, SeqCst);
    client.gc().await.unwrap();
    assert_eq!(new.received.load(SeqCst), 1);
}

#[tokio::test]
async fn a_harmless_request_is_repeated_when_its_answer_is_lost() {
    let (node, url) = Script { answers_to_lose: 2.into(), ..Script::active() }.serve().await;
    client(&[&url]).gc().await.unwrap();
    assert_eq!(node.received.load(SeqCst), 3);
}

#[tokio::test]
async fn a_drop_is_never_repeated_and_its_outcome_is_unknown() {
    let (node, url) = Script { answers_to_lose: 1.into(), ..Script::active() }.serve().await;
    let error = client(&[&url]).drop_table(&table()).await.unwrap_err();
    assert!(matches!(error, Error::Unknown { .. }), "{error:?}");
    assert_eq!(node.received.load(SeqCst), 1);
}

#[tokio::test]
async fn a_refusal_is_final_but_unavailable_proves_nothing() {
    let refusal = Problem::invalid("no").hint("try this");
    let (node, url) = Script { refusal: Some(refusal.clone()), ..Script::active() }.serve().await;
    assert_eq!(client(&[&url]).gc().await, Err(Error::Refused(refusal)));
    assert_eq!(node.received.load(SeqCst), 1);

    let refusal = Some(Problem::unavailable("the term has ended"));
    let (_, url) = Script { refusal, ..Script::active() }.serve().await;
    let error = client(&[&url]).with_patience(BRIEF).gc().await.unwrap_err();
    assert!(matches!(error, Error::Unknown { .. }), "{error:?}");
}

#[tokio::test]
async fn a_request_that_was_never_sent_has_changed_nothing() {
    let closed = TcpSocket::new_v4().unwrap();
    closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let (_, standby) = Script::default().serve().await;
    for url in [format!("http://{}", closed.local_addr().unwrap()), standby] {
        let error = client(&[&url]).with_patience(BRIEF).drop_table(&table()).await.unwrap_err();
        assert!(matches!(error, Error::Unreachable { .. }), "{error:?}");
    }
}

#[tokio::test]
async fn a_node_of_another_release_is_sent_nothing() {
    let (old, url) = Script { is_old: true, ..Script::active() }.serve().await;
    let Err(Error::Refused(problem)) = client(&[&url]).drop_table(&table()).await else {
        panic!("it was not refused");
    };
    assert!(problem.message.contains("is of release 0.2.0 or earlier"), "{problem}");
    assert_eq!(old.received.load(SeqCst), 0);
}

#[tokio::test]
async fn a_refused_probe_does_not_settle_a_try_that_had_no_answer() {
    let on_request = Some(OnRequest::RefusesProbes);
    let (_, url) =
        Script { answers_to_lose: 1.into(), on_request, ..Script::active() }.serve().await;
    let error = client(&[&url]).gc().await.unwrap_err();
    assert!(matches!(error, Error::Unknown { .. }), "{error:?}");
}

#[tokio::test]
async fn a_request_gives_up_on_the_only_node_when_it_freezes() {
    let (_, url) =
        Script { on_request: Some(OnRequest::Freezes), ..Script::active() }.serve().await;
    let error = client(&[&url]).with_patience(BRIEF).gc().await.unwrap_err();
    assert!(
        matches!(&error, Error::Unknown { cause, .. } if cause.ends_with("is silent")),
        "{error:?}"
    );
}

#[tokio::test]
async fn after_a_try_without_an_answer_only_a_final_refusal_counts() {
    let (no, unknown) = (Problem::invalid("no"), Problem::unavailable("who knows"));
    for (refusal, is_final, counts) in
        [(&no, true, true), (&no, false, false), (&unknown, true, false)]
    {
        let refusal = Some(refusal.clone());
        let (node, url) =
            Script { answers_to_lose: 1.into(), refusal, is_final, ..Script::active() }
                .serve()
                .await;
        let error = client(&[&url]).gc().await.unwrap_err();
        assert_eq!(matches!(error, Error::Unknown { .. }), !counts, "{error:?}");
        assert_eq!(node.received.load(SeqCst), 2);
    }
}

#[tokio::test]
async fn a_token_that_ends_between_the_probe_and_a_change_leaves_its_outcome_unknown() {
    let refusal = Some(Problem::new(rebundle_model::ProblemKind::Unauthenticated, "revoked"));
    let (_, url) = Script { refusal, ..Script::active() }.serve().await;
    let error = client(&[&url]).drop_table(&table()).await.unwrap_err();
    assert!(matches!(error, Error::Unknown { .. }), "{error:?}");
}

//! Every copy of a request gets the first one's answer, from this process or its successor.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use axum::Router;
use axum::middleware::from_fn_with_state;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rebundle_model::Problem;
use rebundle_model::api::nodes::Role;
use rebundle_model::api::receipts::{FINAL_HEADER, KEY_HEADER};
use rebundle_node::http::Json;
use rebundle_node::http::receipts::{Receipts, answer_once};
use rebundle_node::{ApiError, Node, State};

use crate::cluster::{Fixture, http, soon};

const KEPT: u64 = 10;

/// Answers every request with its problem, or else with how many it has carried out.
struct Server {
    node: Node,
    state: State,
    problem: Arc<Mutex<Option<Problem>>>,
    token: String,
    http: reqwest::Client,
}

impl Server {
    async fn start(fixture: &Fixture) -> Self {
        let node = fixture.standby(Role::Catalog).await;
        let state = soon(node.take_over()).await.unwrap();
        let (problem, acts) = (Arc::new(Mutex::new(None)), Arc::new(AtomicU64::new(1)));
        let shared = problem.clone();
        let act = async move || match shared.lock().clone() {
            Some(problem) => Err(ApiError(problem)),
            None => Ok(Json(acts.fetch_add(1, SeqCst))),
        };
        let receipts = from_fn_with_state(Receipts::keeping(KEPT, state.clone()), answer_once);
        node.activate(Router::new().fallback(act).layer(receipts));
        let token = fixture.cluster.operator_token.expose().into();
        Self { node, state, problem, token, http: http() }
    }

    /// The status, whether it is final, and the body.
    async fn post(&self, path: &str, key: &str) -> (u16, bool, String) {
        let request = self.http.post(format!("{}/api/v1/{path}", self.node.url()));
        let answer = request.bearer_auth(&self.token).header(KEY_HEADER, key).send().await.unwrap();
        let is_final = answer.headers().contains_key(FINAL_HEADER);
        (answer.status().as_u16(), is_final, answer.text().await.unwrap())
    }
}

#[tokio::test]
async fn copies_get_the_first_answer_even_from_a_successor() {
    let fixture = Fixture::new().await;
    let first = Server::start(&fixture).await;
    let done = (200, true, "1".to_owned());
    let together = tokio::join!(first.post("x", "done"), first.post("x", "done"));
    assert_eq!(together, (done.clone(), done.clone()));
    *first.problem.lock() = Some(Problem::conflict("not now"));
    let refused = first.post("x", "refused").await;
    assert_eq!((refused.0, refused.1), (409, true));
    *first.problem.lock() = Some(Problem::unavailable("it may have acted"));
    for key in ["acted", "did not"] {
        assert!(!first.post("x", key).await.1);
    }
    first.node.stop();

    let next = Server::start(&fixture).await;
    assert_eq!(next.post("x", "refused").await, refused);
    assert_eq!(next.post("x", "did not").await.0, 200);
    *next.problem.lock() = Some(Problem::conflict("changed meanwhile"));
    assert_eq!(next.post("x", "done").await, done);
    let unknown = next.post("x", "acted").await;
    assert_eq!((unknown.0, unknown.1), (503, true));
    *next.problem.lock() = None;
    assert_eq!(next.post("x", "acted").await, unknown);
}

#[tokio::test]
async fn a_try_that_met_no_catalog_neither_raises_nor_settles_a_doubt() {
    let fixture = Fixture::new().await;
    let server = Server::start(&fixture).await;
    let doubt = Problem::unavailable("it may have acted");
    for (key, first, status) in [("a", Problem::no_catalog(), 409), ("b", doubt, 503)] {
        for problem in [first, Problem::no_catalog()] {
            *server.problem.lock() = Some(problem);
            assert!(!server.post("x", key).await.1);
        }
        *server.problem.lock() = Some(Problem::conflict("closed"));
        let answer = server.post("x", key).await;
        assert_eq!((answer.0, answer.1), (status, true));
    }
}

#[tokio::test]
async fn a_new_analysts_token_is_not_kept() {
    let fixture = Fixture::new().await;
    let server = Server::start(&fixture).await;
    assert_eq!(server.post("users", "key").await.0, 200);
    let kept = server.state.scan("receipt/").await.unwrap();
    assert_eq!(Vec::from_iter(kept.into_iter().map(|(_, value)| value)), [br#""begun""#]);
}

#[tokio::test]
async fn only_a_users_newest_receipts_are_kept() {
    let fixture = Fixture::new().await;
    let server = &Server::start(&fixture).await;
    let oldest = server.post("x", "oldest").await;
    let post = async |n: u64| assert_eq!(server.post("x", &n.to_string()).await.0, 200);
    stream::iter(1..KEPT).for_each_concurrent(None, post).await;
    assert_eq!(server.post("x", "oldest").await, oldest);
    post(KEPT).await;
    assert_eq!(server.state.scan("receipt/").await.unwrap().len() as u64, KEPT);
    assert_ne!(server.post("x", "oldest").await, oldest);
}

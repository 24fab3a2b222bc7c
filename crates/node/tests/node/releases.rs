//! Nodes and commands of another release are refused, also those that name none.

use axum::Router;
use axum::extract::WebSocketUpgrade;
use axum::routing::get;
use rebundle_model::api::nodes::Role;
use rebundle_model::release::{RELEASE, RELEASE_HEADER};
use rebundle_node::link::WORKER_PATH;
use tokio::net::TcpListener;
use tokio::sync::mpsc;

use crate::cluster::{Fixture, http, soon};

#[tokio::test]
async fn only_its_own_release_gets_a_link_or_finds_a_node() {
    let fixture = Fixture::new().await;
    let (node, _state) = fixture.active(Role::Scheduler).await;
    // As the commands of 0.1.0 and 0.2.0 set theirs up.
    let command = reqwest::Client::builder().no_proxy().build().unwrap();
    let token = fixture.cluster.worker_token.expose();
    for (release, expected) in
        [(None, [409, 503]), (Some("9.0.0"), [409, 409]), (Some(RELEASE), [101, 200])]
    {
        let get = |path: &str| {
            let request = command.get(format!("{}{path}", node.url())).bearer_auth(token);
            release.iter().fold(request, |request, name| request.header(RELEASE_HEADER, *name))
        };
        let link = get(WORKER_PATH)
            .header("connection", "upgrade")
            .header("upgrade", "websocket")
            .header("sec-websocket-version", "13")
            .header("sec-websocket-key", "AAAAAAAAAAAAAAAAAAAAAA==");
        let answers = [link.send().await, get("/api/v1/node").send().await];
        assert_eq!(answers.map(|it| it.unwrap().status().as_u16()), expected, "{release:?}");
    }
    let monitor = http().get(format!("{}/api/v1/node", node.url())).bearer_auth(token);
    assert_eq!(monitor.send().await.unwrap().status(), 200);
}

#[tokio::test]
async fn a_dialer_takes_no_link_from_a_node_that_names_no_release() {
    let fixture = Fixture::new().await;
    let (dialled, mut dials) = mpsc::unbounded_channel();
    let accept = async move |upgrade: WebSocketUpgrade| {
        dialled.send(()).unwrap();
        upgrade.on_upgrade(async |_| {})
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(
        axum::serve(listener, Router::new().route(WORKER_PATH, get(accept))).into_future(),
    );
    let mut dialer = fixture.worker_dialer(&[&url]);
    tokio::select! {
        _ = dialer.connect::<(), ()>() => panic!("it took the link"),
        _ = soon(async { (dials.recv().await, dials.recv().await) }) => {}
    }
}

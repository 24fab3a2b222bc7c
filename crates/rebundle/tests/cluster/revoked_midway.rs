//! A request can take long to arrive or to be checked, and its sender be revoked meanwhile.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use rebundle_model::api::nodes::Faults;
use rebundle_model::api::revisions::Collection;
use rebundle_testkit::{Cluster, eventually};
use reqwest::Method;
use serde_json::{Value, json};

use crate::http_api::send;
use crate::revocation::{read_json, with_analysts};

/// Returns once the server has let the request in. Sending its body then gives the status line.
fn begin(url: &str, token: &str, request: &str, body: &Value) -> impl FnOnce() -> String + use<> {
    let (mut socket, body) =
        (TcpStream::connect(url.trim_start_matches("http://")).unwrap(), body.to_string());
    let head = format!(
        "{request} HTTP/1.1\r\nhost: x\r\nauthorization: Bearer {token}\r\nexpect: 100-continue\r\n\
         idempotency-key: {}\r\ncontent-type: application/json\r\ncontent-length: {}\r\n\r\n",
        rebundle_testkit::new_key(),
        body.len()
    );
    socket.write_all(head.as_bytes()).unwrap();
    let lines = BufReader::new(socket.try_clone().unwrap()).lines().map(Result::unwrap);
    let mut statuses = lines.filter(|line| line.starts_with("HTTP/"));
    assert_eq!(statuses.next().unwrap(), "HTTP/1.1 100 Continue");
    move || {
        socket.write_all(body.as_bytes()).unwrap();
        statuses.next().unwrap()
    }
}

fn until_refused(cluster: &Cluster, node: &str, token: &str) {
    eventually("the node has heard", || {
        let (status, body) = send(cluster, Method::GET, &format!("{node}/api/v1/node"), token, "");
        (status == 401).then_some(()).ok_or(body)
    });
}

#[test]
fn a_request_that_was_let_in_does_nothing_once_its_sender_is_revoked() {
    let cluster = with_analysts("");
    cluster.ok("run double.sql --into ann_draft");
    let ann = read_json(&cluster, "ann.json");
    let (scheduler, catalog, token) = (&ann.schedulers[0], &ann.catalogs[0], ann.token.expose());
    let revision = cluster.block_on(cluster.client().revision(Collection::Tables)).unwrap();
    let publish = format!("POST /api/v1/tables/ann_draft/publish?revision={revision}");
    let (_, seq) =
        send(&cluster, Method::POST, &format!("{scheduler}/api/v1/reservations/r"), token, "");
    let function = json!({"language": "sql", "text": "select block_number, n from numbers"});
    let run = json!({"function": function, "into": "ann_t"});
    let upload = json!({"table": "ann_logs", "digests": ["0".repeat(32)]});
    let begun = [
        begin(catalog, token, "POST /api/v1/uploads", &upload),
        begin(
            scheduler,
            token,
            &format!("PUT /api/v1/runs/r?seq={seq}"),
            &json!({"function": run}),
        ),
        begin(scheduler, token, "POST /api/v1/dry-run", &run),
        begin(catalog, token, &publish, &json!({"as": "ann_live"})),
    ];

    cluster.ok("user revoke ann");
    for node in [scheduler, catalog] {
        until_refused(&cluster, node, token);
    }
    assert_eq!(begun.map(|finish| finish()), ["HTTP/1.1 401 Unauthorized"; 4]);
    cluster.run("status r").exits(2);
    cluster.ok("table ann_draft");
}

#[test]
fn an_operators_request_that_was_let_in_does_nothing_once_its_token_is_replaced() {
    let cluster = with_analysts("");
    let old = cluster.connection();
    let (catalog, token) = (&old.catalogs[0], old.token.expose());
    let revision = |of| cluster.block_on(cluster.client().revision(of)).unwrap();
    let add = format!("POST /api/v1/users?revision={}", revision(Collection::Users));
    let faults = format!("PUT /api/v1/faults?revision={}", revision(Collection::Faults));
    let begun = [
        begin(catalog, token, &add, &json!({"name": "eve", "writable": []})),
        begin(catalog, token, &faults, &json!(Faults::NONE)),
    ];

    for step in ["new", "revoke-old"] {
        cluster.ok(&format!("token {step} operator --config cluster/nodes/catalog-1.toml"));
    }
    until_refused(&cluster, catalog, token);
    assert_eq!(begun.map(|finish| finish()), ["HTTP/1.1 401 Unauthorized"; 2]);
}

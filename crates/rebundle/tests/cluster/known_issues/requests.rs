//! A proxy repeats the request of a program that sends no `Idempotency-Key`.

use rebundle_testkit::Cluster;
use reqwest::Method;
use serde_json::{Value, json};

use crate::http_api::ask;
use crate::with_numbers;

fn send(cluster: &Cluster, method: Method, path: &str) -> (u16, String) {
    let (status, body) = ask(cluster, method, &format!("/api/v1/{path}"), &Value::Null);
    (status.as_u16(), body)
}

fn submit(cluster: &Cluster, run: &str, seq: &str) -> (u16, String) {
    let function = json!({"language": "sql", "text": "select block_number, n from numbers"});
    let body = json!({"function": {"function": function, "into": run}});
    let (status, body) = ask(cluster, Method::PUT, &format!("/api/v1/runs/{run}?seq={seq}"), &body);
    (status.as_u16(), body)
}

fn with_one_place() -> Cluster {
    with_numbers("--workers 0 --max-active 1 --max-queued 0", 1)
}

fn stop(cluster: &Cluster, run: &str) {
    cluster.ok(&format!("cancel {run}"));
    cluster.run(&format!("wait {run}")).exits(1);
}

#[test]
fn known_issue_the_copy_of_a_refused_submit_is_accepted_when_there_is_room() {
    let cluster = with_one_place();
    cluster.ok("run double.sql --into t --id busy --detach");
    let (_, seq) = send(&cluster, Method::POST, "reservations/new");
    assert_eq!(submit(&cluster, "new", &seq).0, 429);
    stop(&cluster, "busy");
    assert_eq!(submit(&cluster, "new", &seq).0, 200);
}

#[test]
fn known_issue_the_copy_of_a_withdrawal_takes_a_later_submit() {
    let cluster = with_numbers("--workers 0", 1);
    let cancel = || send(&cluster, Method::POST, "runs/r/cancel?revision=0").0;
    send(&cluster, Method::POST, "reservations/r");
    assert_eq!(cancel(), 200);
    let (_, later) = send(&cluster, Method::POST, "reservations/r");
    assert_eq!(cancel(), 200);
    let (status, body) = submit(&cluster, "r", &later);
    assert!(
        status == 409 && body.contains("was cancelled before it was accepted"),
        "{status} {body}"
    );
}

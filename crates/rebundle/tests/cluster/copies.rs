//! A proxy may repeat any request, at once or much later. The copy gets the first one's answer.

use rebundle_model::api::receipts::{FINAL_HEADER, KEY_HEADER};
use rebundle_model::api::runs::RunState;
use rebundle_testkit::Cluster;
use reqwest::Method;
use serde_json::{Value, json};

use crate::with_numbers;

/// Always with one key, so that what is sent twice is a copy. The status, and the body.
fn send(cluster: &Cluster, method: Method, path: &str, body: &Value) -> (u16, String) {
    let connection = cluster.connection();
    let url = format!("{}/api/v1/{path}", connection.schedulers[0]);
    let request = rebundle_client::http_client(&url, None).unwrap().request(method, url);
    let request = request.bearer_auth(connection.token.expose()).header(KEY_HEADER, "key");
    cluster.block_on(async {
        let answer = request.json(body).send().await.unwrap();
        assert!(answer.status().is_success() || answer.headers().contains_key(FINAL_HEADER));
        (answer.status().as_u16(), answer.text().await.unwrap())
    })
}

fn post(cluster: &Cluster, path: &str) -> (u16, String) {
    send(cluster, Method::POST, path, &Value::Null)
}

fn submit(cluster: &Cluster, run: &str, seq: &str) -> (u16, String) {
    let function = json!({"language": "sql", "text": "select block_number, n from numbers"});
    let body = json!({"function": {"function": function, "into": run}});
    send(cluster, Method::PUT, &format!("runs/{run}?seq={seq}"), &body)
}

#[test]
fn a_refused_submit_or_resume_stays_refused_when_there_is_room() {
    let mut cluster = with_numbers("--workers 0 --max-active 1 --max-queued 0", 1);
    cluster.ok("run double.sql --into t --id stopped --detach");
    cluster.ok("cancel stopped");
    cluster.run("wait stopped").exits(1);
    cluster.ok("run double.sql --into u --id busy --detach");
    let (_, seq) = post(&cluster, "reservations/new");
    let both = |it: &Cluster| [submit(it, "new", &seq), post(it, "runs/stopped/resume?revision=1")];
    let refusals = both(&cluster);
    assert_eq!(refusals.each_ref().map(|(status, _)| *status), [429, 429]);

    cluster.kill();
    cluster.up("");
    cluster.ok("cancel busy");
    cluster.run("wait busy").exits(1);
    assert_eq!(both(&cluster), refusals);
    cluster.run("status new").exits(2);
    assert_eq!(cluster.status("stopped").state, RunState::Cancelled);
}

#[test]
fn a_refused_close_does_not_act_once_the_run_has_failed() {
    let cluster = with_numbers("", 2);
    cluster.write("f.sql", "select block_number, 1 / (block_number - 1000) as n from numbers");
    cluster.ok("faults --drop-reply 1");
    cluster.ok("run f.sql --into t --id r --detach");
    let refusal = post(&cluster, "runs/r/close?revision=0");
    assert_eq!(refusal.0, 409);
    cluster.ok("faults --clear");
    cluster.run("wait r").exits(1);

    assert_eq!(post(&cluster, "runs/r/close?revision=0"), refusal);
    assert!(cluster.status("r").resumable);
}

#[test]
fn the_copy_of_a_change_is_not_refused_for_what_the_first_did() {
    let cluster = with_numbers("--workers 0", 1);
    cluster.ok("user add ann");
    for (collection, name) in [("tables", "numbers"), ("users", "ann")] {
        let (_, revision) =
            send(&cluster, Method::GET, &format!("revisions/{collection}"), &Value::Null);
        let path = format!("{collection}/{name}?revision={revision}");
        let [first, copy] = [(); 2].map(|()| send(&cluster, Method::DELETE, &path, &Value::Null));
        assert_eq!((first.0, &first), (200, &copy));
    }
}

#[test]
fn a_withdrawal_holds_for_a_copy_of_its_reservation_and_for_no_later_one() {
    let cluster = with_numbers("--workers 0", 1);
    let (_, seq) = post(&cluster, "reservations/r");
    cluster.ok("cancel r");
    assert_eq!(post(&cluster, "reservations/r").1, seq);
    assert_eq!(submit(&cluster, "r", &seq).0, 409);

    let (_, later) =
        crate::http_api::ask(&cluster, Method::POST, "/api/v1/reservations/r", &Value::Null);
    assert_eq!(post(&cluster, &format!("runs/r/cancel?revision=0&seq={seq}")).0, 200);
    assert_eq!(submit(&cluster, "r", &later).0, 200);
}

#[test]
fn a_run_is_rolled_back_though_its_redo_was_reserved_before_it() {
    let cluster = with_numbers("", 2);
    let (_, seq) = post(&cluster, "reservations/redo");
    cluster.ok("run double.sql --into t --id first --blocks 0:1000");
    let (_, run) = send(&cluster, Method::GET, "runs/first/function", &Value::Null);
    let mut run: Value = serde_json::from_str(&run).unwrap();
    run["redo"] = json!({"run": "first"});
    run["blocks"] = json!([{"start": 1000, "end": 2000}]);
    send(&cluster, Method::PUT, &format!("runs/redo?seq={seq}"), &json!({"function": run}));
    cluster.ok("wait redo");
    cluster.ok("rollback first");
    let rows = cluster.numbers("t");
    assert!(rows.len() == 10 && rows.iter().all(|it| it.0 >= 1000), "{rows:?}");
}

fn keyless(cluster: &Cluster, method: Method, path: &str, body: &Value) -> (u16, String) {
    let connection = cluster.connection();
    let url = format!("{}/api/v1/{path}", connection.schedulers[0]);
    let request = rebundle_client::http_client(&url, None).unwrap().request(method, url);
    cluster.block_on(async {
        let answer =
            request.bearer_auth(connection.token.expose()).json(body).send().await.unwrap();
        (answer.status().as_u16(), answer.text().await.unwrap())
    })
}

fn submit_without_a_key(cluster: &Cluster, run: &str, seq: &str) -> (u16, String) {
    // It is longer than the part of a body that tells it from others.
    let text = format!("select block_number, n from numbers -- {}", "x".repeat(100_000));
    let body = json!({"function": {"function": {"language": "sql", "text": text}, "into": run}});
    keyless(cluster, Method::PUT, &format!("runs/{run}?seq={seq}"), &body)
}

#[test]
fn the_copy_of_a_refused_submit_without_a_key_stays_refused_and_names_the_key() {
    let cluster = with_numbers("--workers 0 --max-active 1 --max-queued 0", 1);
    cluster.ok("run double.sql --into t --id busy --detach");
    let (_, seq) = keyless(&cluster, Method::POST, "reservations/new", &Value::Null);
    assert_eq!(submit_without_a_key(&cluster, "new", &seq).0, 429);
    cluster.ok("cancel busy");
    cluster.run("wait busy").exits(1);
    let (status, answer) = submit_without_a_key(&cluster, "new", &seq);
    assert!(status == 409 && answer.contains("Idempotency-Key"), "{status} {answer}");
    cluster.run("status new").exits(2);
    assert_eq!(submit(&cluster, "new", &seq).0, 200);
}

#[test]
fn the_copy_of_a_withdrawal_without_a_key_spares_a_later_submit() {
    let cluster = with_numbers("--workers 0", 1);
    let post = |path| keyless(&cluster, Method::POST, path, &Value::Null);
    post("reservations/r");
    assert_eq!(post("runs/r/cancel?revision=0").0, 200);
    let (_, later) = post("reservations/r");
    assert_eq!(post("runs/r/cancel?revision=0").0, 409);
    for _ in 0..2 {
        assert_eq!(submit_without_a_key(&cluster, "r", &later).0, 200);
    }
}

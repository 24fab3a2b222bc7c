//! A program takes a project through a stage with plain JSON, as the API's description says.

use rebundle_testkit::{Cluster, numbers};
use reqwest::{Method, StatusCode};
use serde_json::{Value, json};

use crate::http_api::ask;

#[test]
fn a_project_is_applied_reviewed_published_restored_and_dropped_over_http() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..2);
    let call = |method, path: &str, body: Value| {
        let (status, answer) = ask(&cluster, method, &format!("/api/v1/{path}"), &body);
        assert_eq!(status, StatusCode::OK, "{path}: {answer}");
        serde_json::from_str::<Value>(&answer).unwrap()
    };
    let get = |path: &str| call(Method::GET, path, Value::Null);
    let see_through = |collection: &str, id: &str, body: Value| {
        let models = body["models"].as_array().map_or(0, Vec::len);
        let seq = call(Method::POST, &format!("reservations/{id}?models={models}"), Value::Null);
        let mut status = call(Method::PUT, &format!("{collection}/{id}?seq={seq}"), body);
        while status["state"] == "running" {
            status = get(&format!("applies/{id}?wait_ms=10000"));
        }
        assert_eq!(status["state"], "done", "{status}");
        status["tables"][0].clone()
    };
    let function =
        json!({"language": "sql", "text": "select block_number, n * $by as n from numbers"});
    let models = json!([{"file": "t.sql", "run": {"function": function, "into": "t"}}]);

    let first = json!({"models": models, "params": {"by": "2"}});
    assert_eq!(call(Method::POST, "dry-apply", first.clone())["tables"][0]["change"], "new");
    assert_eq!(see_through("applies", "first", first)["bundles"], 2);
    let fix = json!({"models": models, "params": {"by": "3"}, "stage": "pr", "diff": true});
    let staged = see_through("applies", "fix", fix);
    assert_eq!((&staged["staged_as"], &staged["added"]), (&json!("pr.t"), &json!(19)));
    for (to, factor) in [("published", 3), ("staged", 2)] {
        see_through("switches", to, json!({"stage": "pr", "to": to}));
        assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * factor));
        let shown = json!({"stage": "pr", "state": to, "user": "operator", "tables": ["t"], "apply": "fix"});
        assert_eq!(get("stages/pr"), shown);
    }
    call(Method::DELETE, &format!("stages/pr?revision={}", get("revisions/tables")), Value::Null);
    assert_eq!(get("stages"), json!([]));
}

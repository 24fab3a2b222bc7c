//! A request or a command does what it says, or says that it could not.

use std::thread;
use std::time::{Duration, Instant};

use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::RunStatus;
use rebundle_testkit::{Cluster, Signal};
use reqwest::{Method, StatusCode};
use serde_json::{Value, json};

use crate::http_api::ask;
use crate::with_numbers;

fn with_a_table() -> Cluster {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..2);
    cluster.write("f.sql", "select block_number, n from numbers");
    cluster.ok("run f.sql --into t --id first");
    cluster
}

#[test]
fn an_unknown_field_or_option_is_refused_by_name() {
    let cluster = with_a_table();
    let sql = json!({"language": "sql", "text": "select block_number, n from numbers"});
    let submit = json!({"function": {"function": sql, "into": "u"}});
    let mut misplaced = submit.clone();
    misplaced["function"]["function"]["blocks"] = json!([]);
    let restore = json!({"restore": {"table": "t", "to": "first", "blocks": []}});
    let publish = json!({"as": "u", "dry_run": true});
    let covered = json!([{"start": 0, "end": 1000, "inclusive": true}]);
    let listing = json!({"covered": covered, "files": []});
    let import = json!({"columns": [], "block_column": "block_number", "listing": listing});
    for (method, path, body, name) in [
        (Method::PUT, "tables/s/import?revision=0", &import, "inclusive"),
        (Method::PUT, "runs/r?dry_run=true", &submit, "dry_run"),
        (Method::PUT, "runs/r", &misplaced, "blocks"),
        (Method::PUT, "runs/r", &restore, "blocks"),
        (Method::POST, "tables/t/publish?revision=0", &publish, "dry_run"),
        (Method::DELETE, "tables/t?revision=0&blocks=0:1000", &Value::Null, "blocks"),
        (Method::POST, "gc?dry_run=true", &Value::Null, "dry_run"),
        (Method::GET, "tables/t/files?version=1", &Value::Null, "version"),
    ] {
        let (status, answer) = ask(&cluster, method, &format!("/api/v1/{path}"), body);
        assert_eq!(status, StatusCode::BAD_REQUEST, "{path}: {answer}");
        assert!(answer.contains(&format!("`{name}`")), "{path}: {answer}");
    }
    assert_eq!(cluster.json::<Vec<Value>>("runs").len(), 1);
}

#[test]
fn the_description_puts_a_revision_in_the_query() {
    let cluster = Cluster::start("--workers 0");
    let (_, text) = ask(&cluster, Method::GET, "/api/v1/openapi.json", &Value::Null);
    let api: Value = serde_json::from_str(&text).unwrap();
    let cancel = api["paths"]["/api/v1/runs/{run}/cancel"]["post"]["parameters"].as_array();
    assert_eq!(cancel.unwrap().iter().find(|it| it["name"] == "revision").unwrap()["in"], "query");
}

#[test]
fn a_status_says_when_it_cannot_tell_what_was_replaced() {
    let cluster = with_a_table();
    cluster.signal(cluster.active(Role::Catalog), Signal::STOP);
    let status: Value = cluster.json("status first --bundles");
    assert_eq!(status["bundles"][0]["replaced_by_unknown"], true);
}

#[test]
fn every_exported_file_has_an_added_column() {
    let cluster = with_a_table();
    cluster.write("g.sql", "select block_number, n, n as added from numbers");
    cluster.ok("run g.sql --into t --blocks 1000:2000 --evolve-schema");
    cluster.ok("export t out");
    let script = "import glob, pyarrow.parquet as pq\n\
                  print([pq.read_schema(f).names[-1] for f in glob.glob('out/*')])";
    let mut read = std::process::Command::new(rebundle_testkit::python());
    let output = read.args(["-c", script]).current_dir(cluster.path(".")).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout).trim(), "['added', 'added']");
}

#[test]
fn a_command_that_may_no_longer_follow_its_run_exits_4() {
    let cluster = Cluster::start("--workers 0");
    cluster.import_numbers("numbers", 0..1);
    cluster.write("f.sql", "select block_number, n from numbers");
    cluster.ok("user add ann --write t --out ann.json");
    let following = cluster.spawn("run f.sql --into t --id r --cluster ann.json");
    following.until_it_says("Run ");
    cluster.ok("user revoke ann");
    following.finish().exits(4).says("cannot follow run r");
}

#[test]
fn following_gives_up_on_a_frozen_scheduler_before_its_request_times_out() {
    let cluster = with_numbers("--workers 0", 1);
    let following = cluster.spawn("run double.sql --into t --id r --give-up-after 1s");
    following.until_it_says("Run ");
    cluster.signal(cluster.active(Role::Scheduler), Signal::STOP);
    let frozen = Instant::now();
    following.finish().exits(4).says("`rebundle wait r`");
    assert!(frozen.elapsed() < Duration::from_secs(60));
}

/// Nothing can hold a status between its reads, so many race with many resumes.
#[test]
fn a_status_counts_the_bundles_that_it_lists_while_its_run_is_resumed() {
    let cluster = with_numbers("", 3);
    cluster.write("f.sql", "select block_number, 1 / (block_number % 1000) as n from numbers");
    cluster.run("run f.sql --into t --id r").exits(1);
    let read = |query: &str| {
        let (status, body) =
            ask(&cluster, Method::GET, &format!("/api/v1/runs/r?{query}"), &Value::Null);
        status.is_success().then(|| serde_json::from_str::<RunStatus>(&body).unwrap())
    };
    let resume = |revision| {
        let path = format!("/api/v1/runs/r/resume?revision={revision}");
        assert_eq!(ask(&cluster, Method::POST, &path, &Value::Null).0, StatusCode::OK);
        read("wait_ms=60000");
    };
    let check = || {
        let Some(RunStatus { counts, bundles: Some(bundles), .. }) = read("bundles=true") else {
            return;
        };
        for (state, count) in counts.by_state() {
            let listed = bundles.iter().filter(|it| it.state == state).count();
            assert_eq!(listed as u64, count, "{counts:?} beside {bundles:?}");
        }
    };
    for revision in 0..20 {
        thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| (0..4).for_each(|_| check()));
            }
            resume(revision);
        });
    }
}

#[test]
fn a_function_has_one_digest_however_its_namespace_is_spelt() {
    let cluster = with_a_table();
    let text = "select block_number, n from numbers";
    let sql = json!({"language": "sql", "text": text, "namespace": "Default"});
    let submit = json!({"function": {"function": sql, "into": "u"}});
    assert_eq!(ask(&cluster, Method::PUT, "/api/v1/runs/r", &submit).0, StatusCode::OK);
    assert_eq!(cluster.status("r").digest, cluster.status("first").digest);
}

//! Applies, switches, drops and publishes of one name share one order.

use rebundle_model::api::apply::ApplyStatus;
use rebundle_testkit::{Cluster, numbers};
use reqwest::{Method, StatusCode};
use serde_json::{Value, json};

use super::{A, apply, model, outline};
use crate::http_api::ask;

fn times(factor: i64) -> String {
    A.replace('2', &factor.to_string())
}

#[track_caller]
fn has(cluster: &Cluster, factor: i64) {
    assert_eq!(cluster.numbers("a"), numbers(0..3, |n| n * factor));
}

/// Production's `a` multiplies by 2, and that of the stage `pr` and of the files by 3.
fn staged() -> Cluster {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..3);
    for (factor, options) in [(2, ""), (3, "--stage pr")] {
        model(&cluster, "a.sql", &times(factor));
        apply(&cluster, options);
    }
    cluster
}

/// Takes a place in the order now. The answer sends the request, and gives the refusal unless that exits 0.
fn held_up(
    cluster: &Cluster,
    collection: &str,
    id: &str,
    body: Value,
) -> impl FnOnce() -> Result<(), String> {
    let models = body["models"].as_array().map_or(0, Vec::len);
    let reserve = format!("/api/v1/reservations/{id}?models={models}");
    let (_, seq) = ask(cluster, Method::POST, &reserve, &Value::Null);
    let (path, wait) = (format!("/api/v1/{collection}/{id}?seq={seq}"), format!("wait {id}"));
    move || match ask(cluster, Method::PUT, &path, &body) {
        (StatusCode::OK, _) => {
            Some(cluster.run(&wait)).filter(|it| it.code != 0).map_or(Ok(()), |it| Err(it.stderr))
        }
        (_, refusal) => Err(refusal),
    }
}

fn held_switch(cluster: &Cluster, id: &str, to: &str) -> impl FnOnce() -> Result<(), String> {
    held_up(cluster, "switches", id, json!({"stage": "pr", "to": to}))
}

#[test]
fn an_earlier_switch_does_not_undo_an_apply_that_had_nothing_to_do() {
    let cluster = staged();
    for (to, verb, factor) in [("published", "publish", 2), ("staged", "restore", 3)] {
        let late = held_switch(&cluster, verb, to);
        model(&cluster, "a.sql", &times(factor));
        assert_eq!(apply(&cluster, ""), ["a unchanged done 0"]);
        assert!(late().unwrap_err().contains("has had a later"));
        has(&cluster, factor);
        cluster.ok(&format!("{verb} --stage pr"));
        has(&cluster, 5 - factor);
    }
}

#[test]
fn an_earlier_switch_that_lands_first_does_not_supersede_an_apply() {
    let cluster = staged();
    let publish = held_switch(&cluster, "publish", "published");
    let function = json!({"language": "sql", "text": times(5)});
    let project =
        json!({"models": [{"file": "a.sql", "run": {"function": function, "into": "a"}}]});
    let later = held_up(&cluster, "applies", "later", project);
    assert_eq!([publish(), later()], [Ok(()), Ok(())]);
    assert_eq!(outline(&cluster.ok("status later --json")), ["a changed done 3"]);
    has(&cluster, 5);
}

#[test]
fn an_earlier_switch_does_not_undo_one_that_had_nothing_to_do() {
    let cluster = staged();
    for (to, later, factor) in [("staged", "publish", 3), ("published", "restore", 2)] {
        cluster.ok(&format!("{later} --stage pr"));
        let late = held_switch(&cluster, to, to);
        cluster.ok(&format!("{later} --stage pr"));
        assert!(late().unwrap_err().contains("has had a later"));
        has(&cluster, factor);
    }
}

#[test]
fn a_late_drop_or_publish_does_not_undo_an_apply_that_had_nothing_to_do() {
    let cluster = staged();
    cluster.ok("run p/a.sql --into draft");
    model(&cluster, "a.sql", A);
    let publish = (Method::POST, "tables/draft/publish", json!({"as": "a"}));
    for (method, path, body) in [(Method::DELETE, "tables/a", Value::Null), publish] {
        let (_, revision) = ask(&cluster, Method::GET, "/api/v1/revisions/tables", &Value::Null);
        assert_eq!(apply(&cluster, ""), ["a unchanged done 0"]);
        let (status, answer) =
            ask(&cluster, method, &format!("/api/v1/{path}?revision={revision}"), &body);
        assert!(status == StatusCode::CONFLICT && answer.contains("`a`"), "{answer}");
        has(&cluster, 2);
    }
}

#[test]
fn only_a_run_that_has_committed_or_still_may_bars_a_restore() {
    let cluster = staged();
    cluster.ok("publish --stage pr");
    model(&cluster, "a.sql", &format!("{A} where n < 0"));
    let failed: ApplyStatus = cluster.run("apply p --json").exits(1).json();
    assert_eq!(failed.tables[0].bundles, 0);
    cluster.write(
        "fix.sql",
        "select block_number, n / (block_number - block_number) as n from numbers",
    );
    cluster.run("run fix.sql --into a --id fix").exits(1);
    cluster.run("restore --stage pr").exits(2).says("`rebundle close fix`");
    cluster.ok("close fix");
    cluster.ok("restore --stage pr");
    cluster.run("resume fix").exits(2);
    has(&cluster, 2);
    cluster.ok("publish --stage pr");
    has(&cluster, 3);
}

#[test]
fn no_run_has_the_name_of_its_tables_stage_tag() {
    let cluster = staged();
    cluster.ok("publish --stage pr");
    cluster.write("f.sql", times(5));
    cluster.run("run f.sql --into a --id pr").exits(2).says("another `--id`");
    has(&cluster, 3);
    cluster.ok("run f.sql --into other --id pr");
}

#[test]
fn a_publish_that_was_undone_by_name_is_not_reported_again() {
    let cluster = staged();
    cluster.ok("publish --stage pr");
    cluster.ok("restore a");
    cluster.run("publish --stage pr").exits(2).says("`rebundle publish pr.a --as a`");
    has(&cluster, 2);
    cluster.ok("publish pr.a --as a");
    cluster.ok("publish --stage pr");
    has(&cluster, 3);
    cluster.ok("restore --stage pr");
    has(&cluster, 2);
}

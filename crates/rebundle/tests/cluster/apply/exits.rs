//! Exit 2 and 3 mean that nothing has changed or will, and exit 0 that the work stands.

use rebundle_model::api::apply::{ApplyStatus, ModelState};
use rebundle_model::api::nodes::Role;
use rebundle_testkit::{Condition, numbers};
use reqwest::Method;
use serde_json::{Value, json};

use super::{A, apply, model, three_levels};
use crate::gateway;
use crate::http_api::ask;

const TOO_MANY: (&str, &str) = ("429 Too Many Requests", "SlowDown");

#[test]
fn a_refused_look_at_accepted_work_is_an_unknown_outcome() {
    let cluster = three_levels("");
    apply(&cluster, "");
    let gateway = gateway(&cluster, Role::Scheduler);
    for (factor, command, look) in [
        (3, "apply p", "/refreshes/"),
        (4, "apply p", "/applies/"),
        (5, "publish --stage pr", "/applies/"),
    ] {
        model(&cluster, "a.sql", &A.replace('2', &factor.to_string()));
        if command.contains("--stage") {
            apply(&cluster, "--stage pr");
        }
        gateway.set(Condition::Refuses(("GET ", look), TOO_MANY));
        let said = cluster.run(&format!("{command} --cluster far.json")).exits(4).stderr;
        let hint = said.split('`').find_map(|it| it.strip_prefix("rebundle wait ")).unwrap();
        cluster.ok(&format!("wait {hint}"));
        assert_eq!(cluster.numbers("a"), numbers(0..3, |n| n * factor));
    }

    cluster.ok("run p/a.sql --into t --id r");
    gateway.set(Condition::Refuses(("GET ", "/undone/"), TOO_MANY));
    cluster.run("run p/a.sql --into t --id r --cluster far.json").exits(4);
    cluster.run("run p/a.sql --into u --cluster far.json").exits(4);
}

#[test]
fn a_gateways_refusal_of_a_repeat_does_not_deny_what_the_first_try_did() {
    let cluster = three_levels("");
    let gateway = gateway(&cluster, Role::Scheduler);
    gateway.set(Condition::Refuses(("PUT ", ""), TOO_MANY));
    for command in ["apply p --id first", "refresh a --id second", "run p/a.sql --into t --id r"] {
        cluster.run(&format!("{command} --cluster far.json")).exits(2);
        cluster.ok(command);
        cluster.run(&format!("{command} --cluster far.json")).exits(4);
    }
}

#[test]
fn a_refusal_withdraws_the_tries_that_are_on_their_way() {
    let cluster = three_levels("");
    apply(&cluster, "");
    model(&cluster, "a.sql", &A.replace('2', "3"));
    let gateway = gateway(&cluster, Role::Scheduler);
    gateway.set(Condition::Refuses(("PUT ", ""), TOO_MANY));
    let function = json!({"language": "sql", "text": A.replace('2', "3")});
    let project =
        json!({"models": [{"file": "a.sql", "run": {"function": function, "into": "a"}}]});
    for (id, command, collection, body) in [
        ("one", "apply p", "applies", project),
        ("two", "refresh a", "refreshes", json!({"tables": ["a"]})),
    ] {
        let reserve = format!("/api/v1/reservations/{id}?models=1");
        let seq = ask(&cluster, Method::POST, &reserve, &Value::Null).1;
        cluster.run(&format!("{command} --id {id} --cluster far.json")).exits(2);
        let first_try = format!("/api/v1/{collection}/{id}?seq={seq}");
        let (_, answer) = ask(&cluster, Method::PUT, &first_try, &body);
        assert!(answer.contains("was cancelled before it was accepted"), "{answer}");
    }
    assert_eq!(cluster.numbers("a"), numbers(0..3, |n| n * 2));
}

#[test]
fn the_repeat_of_an_apply_that_was_undone_fails() {
    let cluster = three_levels("");
    apply(&cluster, "");
    model(&cluster, "a.sql", &A.replace('2', "3"));
    let fix: ApplyStatus = cluster.json("apply p --id fix");
    cluster.ok("apply p --id fix");
    cluster.ok(&format!("rollback {}", fix.tables[0].runs[0]));
    cluster.run("apply p --id fix").exits(1).says("rolled it back").says("another `--id`");

    cluster.ok("apply p --id again");
    assert_eq!(cluster.numbers("a"), numbers(0..3, |n| n * 3));
    cluster.ok("drop dex.c");
    cluster.run("apply p --id again --detach").exits(1).says("has been dropped");
}

#[test]
fn a_switch_whose_model_fails_prints_its_status() {
    let cluster = three_levels("");
    apply(&cluster, "");
    model(
        &cluster,
        "a.sql",
        &format!("-- rebundle: --check 'block_number < 3000'\n{A} where true"),
    );
    apply(&cluster, "--stage pr");
    cluster.import_numbers("numbers", 0..4);
    let status: ApplyStatus = cluster.run("publish --stage pr --json").exits(1).json();
    assert_eq!(status.tables[0].state, ModelState::Failed);
}

#[test]
fn a_switch_that_is_refused_after_its_catch_up_exits_1() {
    let cluster = three_levels("");
    apply(&cluster, "");
    model(&cluster, "a.sql", &format!("{A} where n = 5"));
    apply(&cluster, "--stage pr");
    cluster.import_numbers("numbers", 0..4);
    cluster.run("publish --stage pr").exits(1).says("caught up").says("--allow-shrink");
    cluster.run("publish --stage pr").exits(2).says("--allow-shrink");
    cluster.ok("publish --stage pr --allow-shrink");
}

#[test]
fn the_repeat_of_an_apply_that_needed_no_run_fails_after_an_undo() {
    let cluster = three_levels("");
    apply(&cluster, "");
    let repeat = |flags: &str| cluster.run(&format!("apply p {flags}"));
    repeat("--stage empty --id nothing").exits(0);
    cluster.ok("drop --stage empty");
    repeat("--stage empty --id nothing").exits(1).says("the stage `empty` has been dropped");

    model(&cluster, "a.sql", &A.replace('2', "3"));
    apply(&cluster, "--stage pr");
    repeat("--stage pr --id staged").exits(0);
    cluster.ok("drop --stage pr");
    apply(&cluster, "--stage pr");
    repeat("--stage pr --id staged").exits(1).says("has been dropped").says("another `--id`");
    repeat("--stage pr --id again").exits(0);
    cluster.ok("publish --stage pr");
    repeat("--stage pr --id again").exits(0);
    repeat("--id published").exits(0);
    cluster.ok("restore --stage pr");
    repeat("--id published").exits(1).says("dropped or replaced");

    let fix: ApplyStatus = cluster.json("apply p");
    repeat("--id idle").exits(0);
    cluster.import_numbers("numbers", 0..4);
    cluster.ok("refresh numbers --downstream");
    repeat("--id idle").exits(0);
    cluster.ok(&format!("rollback {}", fix.tables[0].runs[0]));
    repeat("--id idle").exits(1).says("rolled it back");

    // An undo from before an apply is none of its own.
    model(&cluster, "a.sql", A);
    apply(&cluster, "");
    repeat("--id later").exits(0);
    repeat("--id later").exits(0);
}

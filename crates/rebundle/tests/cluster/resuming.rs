//! A resume needs the catalog, which gives it its place among the undos.

use rebundle_model::api::nodes::Role;
use rebundle_testkit::{Deployment, Layout, Shell, eventually, numbers};
use reqwest::Method;
use serde_json::json;

use crate::http_api::request;

/// With the run `fix` failed halfway over `base`, and one place for a run.
fn start() -> Deployment {
    let layout = Layout { schedulers: 1, catalogs: 1, workers: 1, ..Layout::default() };
    let cluster = Deployment::start(Shell::default(), layout, |settings| {
        (settings.scheduler.max_active, settings.scheduler.max_queued) = (Some(1), 0);
    });
    cluster.import_numbers("numbers", 0..3);
    cluster.write("f.sql", "select block_number, n from numbers");
    let fails = "select block_number, n / (block_number / 1000 - 2) as n from numbers";
    cluster.write("fix.sql", fails);
    cluster.ok("run f.sql --into t --id base");
    cluster.run("run fix.sql --into t --id fix").exits(1).says("2 committed");
    cluster
}

#[test]
fn a_resume_waits_for_the_next_catalog() {
    let cluster = start();
    cluster.node("catalog-1").kill();
    let mut resume = cluster.spawn("resume fix");
    eventually("it has been tried", || {
        let has_tried = cluster.node("scheduler-1").log().contains("cannot resume a run");
        (has_tried || resume.has_ended()).then_some(()).ok_or("not yet")
    });
    cluster.node("catalog-1").start();
    resume.finish().exits(0);
}

#[test]
fn a_refused_resume_does_not_stop_a_rollback_that_is_on_its_way() {
    let cluster = start();
    let post = |method, path: &str, body: &str| {
        let url = format!("{}/api/v1/{path}", cluster.active(Role::Scheduler).url());
        let token = cluster.client().connection().token.expose();
        cluster.block_on(request(method, &url, token, body))
    };
    let (_, seq) = post(Method::POST, "reservations/undo", "");
    cluster.node("worker-1").pause();
    cluster.ok("run f.sql --into u --id other --detach");
    cluster.run("resume fix").exits(3);
    cluster.node("worker-1").wake();
    cluster.ok("wait other");

    let undo = json!({"rollback": "fix"}).to_string();
    let (status, text) = post(Method::PUT, &format!("runs/undo?seq={seq}"), &undo);
    assert_eq!(status, 200, "{text}");
    cluster.ok("wait undo");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n));
}

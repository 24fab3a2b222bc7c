//! The operator has accepted states of which only one went back.

use rebundle_testkit::{Deployment, eventually};
use serde_json::Value;

use crate::lost_files::{forgetful, go_back, go_back_stopping};
use crate::python::client::drive_run;

fn listed(cluster: &Deployment) -> Vec<String> {
    let row = |it: &Value| format!("{} {}", it["run"].as_str().unwrap(), it["undone"].is_object());
    cluster.json::<Vec<Value>>("runs --all").iter().map(row).collect()
}

#[test]
fn a_run_whose_commits_are_lost_is_done_for_no_client() {
    let cluster = forgetful();
    cluster.node("worker-1").kill();
    let fix = "run second.sql --into t --id nightly --blocks 1000:";
    cluster.ok(&format!("{fix} --detach"));
    go_back(&cluster, "/catalog/", || {
        cluster.node("worker-1").start();
        cluster.ok("wait nightly");
    });

    let task = drive_run(&cluster, cluster.client().connection(), "second.sql").output().unwrap();
    assert!(String::from_utf8_lossy(&task.stderr).contains("lacks commits"), "{task:?}");
    assert_eq!(task.status.code(), Some(1));
    cluster.run(fix).exits(1).says("lacks commits");
    cluster.run("wait nightly").exits(1).says("lacks commits");
    eventually("it lets go", || (cluster.run("drop t").code == 0).then_some(()).ok_or("not yet"));
}

#[test]
fn a_refresh_whose_commits_are_lost_is_not_done() {
    let cluster = forgetful();
    cluster.ok("run first.sql --into t");
    cluster.import_numbers("numbers", 0..4);
    let daily = "refresh t --id daily";
    go_back(&cluster, "/catalog/", || {
        cluster.node("worker-1").start();
        cluster.ok(daily);
    });

    cluster.run("wait daily").exits(1).says("lacks commits");
    cluster.run(daily).exits(1).says("lacks commits").says("the next refresh");
    cluster.node("worker-1").start();
    cluster.ok("refresh t");
    assert_eq!(cluster.numbers("t"), rebundle_testkit::numbers(0..4, |n| n));
}

#[test]
fn an_unfinished_run_whose_commits_are_lost_is_not_attached_to() {
    let cluster = forgetful();
    cluster.node("worker-1").kill();
    let text = "select block_number, 1 / (block_number / 1000 - 2) as n from numbers";
    cluster.write("fails.sql", text);
    let half = "run fails.sql --into t --id half --detach";
    cluster.ok(half);
    go_back(&cluster, "/catalog/", || {
        cluster.node("worker-1").start();
        cluster.run("wait half").exits(1).says("2 committed");
        cluster.node("worker-1").kill();
        cluster.ok("resume half");
        cluster.ok(half);
    });

    cluster.run(half).exits(1).says("lacks commits").says("`rebundle cancel half`");
}

#[test]
fn a_run_that_the_catalog_has_lost_stays_in_the_list() {
    let cluster = forgetful();
    go_back(&cluster, "/catalog/", || {
        cluster.node("worker-1").start();
        cluster.ok("run first.sql --into t --id lost");
    });
    cluster.node("worker-1").start();
    cluster.ok("run first.sql --into u --id next");
    cluster.ok("close lost");
    cluster.ok("close next");
    assert_eq!(listed(&cluster), ["next false", "lost true"]);
}

#[test]
fn a_run_that_the_scheduler_has_lost_lets_go_of_its_tables() {
    let cluster = forgetful();
    go_back(&cluster, "/scheduler/", || drop(cluster.ok("run first.sql --into t --id r --detach")));
    eventually("it lets go", || (cluster.run("drop t").code == 0).then_some(()).ok_or("not yet"));
    cluster.run("cancel r").exits(2).says("has lost run `r`");
}

#[test]
fn a_run_that_the_catalog_has_closed_is_not_resumed() {
    let cluster = forgetful();
    cluster.node("worker-1").kill();
    cluster.ok("run first.sql --into t --id r --detach");
    cluster.ok("cancel r");
    cluster.run("wait r").exits(1);
    go_back(&cluster, "/scheduler/", || drop(cluster.ok("close r")));
    cluster.run("resume r").exits(2).says("has closed run `r`");
}

/// As when a backup is tried, and its `catalogs` still name the original's.
fn with_a_halted_older_scheduler() -> Deployment {
    let cluster = forgetful();
    go_back_stopping(&["scheduler-1"], &cluster, "/scheduler/", || {
        cluster.ok("run first.sql --into t --id r --detach");
    });
    cluster.node("scheduler-1").halts_saying("another node saw the scheduler's state");
    cluster
}

#[test]
fn an_older_scheduler_closes_no_run_of_a_catalog_that_has_seen_the_newer() {
    with_a_halted_older_scheduler().run("drop t").exits(2).says("`r`");
}

#[test]
fn an_older_scheduler_closes_no_run_however_often_it_is_started() {
    let cluster = with_a_halted_older_scheduler();
    let scheduler = cluster.node("scheduler-1");
    for _ in 0..50 {
        let exits = scheduler.exits().len();
        scheduler.start();
        eventually("it halts again", || {
            let is_closed = cluster.run("drop t").code == 0;
            assert!(!is_closed, "its own writes have passed the newer version");
            (scheduler.exits().len() > exits).then_some(()).ok_or("not yet")
        });
    }
}

//! A run that would lose nine tenths of the rows in its range.

use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::{RunState, RunStatus};
use rebundle_testkit::{Cluster, GATE, Gate, Signal, numbers};
use reqwest::{Method, StatusCode};
use serde_json::{Value, json};

use crate::http_api::ask;

/// `t` has 20 bundles of 10 rows.
fn start(options: &str) -> Cluster {
    let cluster = Cluster::start(options);
    cluster.import_numbers("numbers", 0..20);
    cluster.write("good.sql", "select block_number, n from numbers");
    cluster.ok("run good.sql --into t").says("20 committed, 0 rows before, 200 rows after");
    cluster
}

fn negate_where(cluster: &Cluster, filter: &str) {
    cluster.write("f.sql", format!("select block_number, -n as n from numbers where {filter}"));
}

#[test]
fn a_run_that_would_lose_nine_tenths_leaves_the_table_as_it_was() {
    let cluster = start("--workers 1");
    // No rows; a few in every bundle; and all of a few bundles, first or last.
    for (filter, rows) in [("n < 0", 0), ("n % 10 = 3", 20), ("n < 20", 20), ("n >= 190", 10)] {
        negate_where(&cluster, filter);
        let refused = cluster.run("run f.sql --into t").exits(1);
        let last_line = refused.stderr.lines().last().unwrap();
        assert!(last_line.contains(&format!("200 rows before, {rows} rows after")), "{last_line}");
        assert!(last_line.contains("--allow-shrink"), "{last_line}");
        assert_eq!(cluster.numbers("t"), numbers(0..20, |n| n));
    }
    cluster.run("run f.sql --into t --id typo").exits(1);
    cluster.run("resume typo").exits(2).says("--allow-shrink");
    cluster.run("redo typo").exits(1);
    cluster.ok("redo typo --allow-shrink").says("200 rows before, 10 rows after");
    assert_eq!(cluster.numbers("t"), numbers(19..20, |n| -n));
    // No refused run is in the way.
    cluster.ok("drop t");
}

#[test]
fn a_first_run_that_makes_no_rows_says_so() {
    let cluster = start("--workers 1");
    negate_where(&cluster, "n < 0");
    cluster.ok("run f.sql --into new").says("made no rows; check its filters");
    assert!(!cluster.ok("run good.sql --into new").stderr.contains("made no rows"));
}

#[test]
fn emptying_most_bundles_is_ordinary_and_a_range_is_judged_by_its_own_rows() {
    let cluster = start("--workers 1");
    negate_where(&cluster, "n >= 170");
    cluster.run("run f.sql --into t --blocks 3000:4000").exits(1).says("10 rows before, 0 rows");
    cluster.ok("run f.sql --into t --blocks 19000:").says("10 rows before, 10 rows after");
    cluster.ok("run f.sql --into t").says("200 rows before, 30 rows after");
    assert_eq!(cluster.numbers("t"), numbers(17..20, |n| -n));
}

#[test]
fn a_late_run_is_judged_only_by_the_bundles_that_are_left_to_it() {
    let cluster = start("--workers 1");
    let (_, seq) = ask(&cluster, Method::POST, "/api/v1/reservations/typo", &Value::Null);
    cluster.ok("run good.sql --into t --blocks :19000");
    let text = "select block_number, -n as n from numbers where n % 10 = 3";
    let body = json!({"function": {"function": {"language": "sql", "text": text}, "into": "t"}});
    let path = format!("/api/v1/runs/typo?seq={seq}");
    assert_eq!(ask(&cluster, Method::PUT, &path, &body).0, StatusCode::OK);
    cluster.run("wait typo").exits(1).says("10 rows before, 1 row");
    assert_eq!(cluster.numbers("t"), numbers(0..20, |n| n));
}

#[test]
fn the_guard_outlasts_a_cancel_a_takeover_and_a_resume() {
    let cluster = start("--workers 1 --slots 1 --schedulers 2 --lease 2s");
    let slow =
        "BATCH_ROWS = 16384\ndef transform(batch):\n    gate()\n    return batch.slice(0, 0)\n";
    cluster.write("slow.py", format!("{GATE}{slow}"));
    let gate = Gate::under(&cluster.path("cluster/scratch/worker-1"));
    let _checks_pass =
        [1, 2].map(|n| Gate::under(&cluster.path(format!("cluster/scratch/scheduler-{n}"))).open());
    cluster.ok("run slow.py --from numbers --into t --id typo --detach");
    cluster.until("typo", "some bundles are held back", |status| {
        gate.admit();
        status.held_back >= 2
    });
    cluster.with_workers_paused(|| cluster.ok("cancel typo"));
    cluster.run("wait typo").exits(1).says("was cancelled");
    cluster.ok("resume typo");
    cluster.signal(cluster.active(Role::Scheduler), Signal::KILL);

    let _open = gate.open();
    let status: RunStatus = cluster.run("wait typo --json").exits(1).json();
    assert_eq!((status.state, status.rows_refused), (RunState::Failed, Some(0)));
    assert_eq!(cluster.numbers("t"), numbers(0..20, |n| n));
}

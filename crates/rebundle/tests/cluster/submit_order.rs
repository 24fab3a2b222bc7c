//! A submit that was sent before another began never overwrites it.

use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::RunStatus;
use rebundle_testkit::{Cluster, GATE, Gate, Running, Signal, eventually, numbers, processes};
use reqwest::{Method, StatusCode};
use serde_json::{Value, json};

use crate::http_api::ask;

fn start() -> Cluster {
    let cluster = Cluster::start("--workers 1");
    cluster.import_numbers("numbers", 0..3);
    cluster.write("fix.sql", "select block_number, n from numbers");
    cluster
}

/// Starts a run that negates `n`, and returns once its check is held at the gate.
fn submit_slowly(cluster: &Cluster) -> (Running, Gate) {
    let function = "import pyarrow.compute as pc\n\ngate()\n\n\
        def transform(batch):\n    return batch.set_column(1, 'n', pc.negate(batch['n']))\n";
    cluster.write("bug.py", format!("{GATE}{function}"));
    let running = cluster.spawn("run bug.py --from numbers --into t --id bug");
    let gate = Gate::under(&cluster.path("cluster/scratch"));
    gate.until_one_waits();
    (running, gate)
}

#[test]
fn an_interrupted_submit_that_is_checked_slowly_spares_its_fix() {
    let cluster = start();
    let (running, gate) = submit_slowly(&cluster);
    running.stop(Signal::INT).exits(130).says("rebundle cancel bug");
    cluster.ok("run fix.sql --into t --blocks :2000");
    let _open = gate.open();
    eventually("it is accepted", || {
        (cluster.run("status bug").code == 0).then_some(()).ok_or("no")
    });

    cluster.ok("wait bug");
    assert_eq!(cluster.numbers("t"), [numbers(0..2, |n| n), numbers(2..3, |n| -n)].concat());
}

#[test]
fn a_cancel_withdraws_a_submit_that_is_being_checked_and_leaves_its_id_free() {
    let cluster = start();
    let (running, gate) = submit_slowly(&cluster);
    cluster.run("cancel bog").exits(2).says("there is no run `bog`");
    assert_eq!(cluster.json::<Value>("cancel bug"), json!({"withdrawn": true}));
    let _open = gate.open();
    running.finish().exits(2).says("was cancelled before it was accepted");
    cluster.run("table t").exits(2);

    cluster.ok("run fix.sql --into t --id bug");
}

#[test]
fn submits_that_race_are_all_accepted_and_the_highest_number_wins() {
    let cluster = start();
    let racing = [1, 2, 3, 4, 5, 6].map(|factor| {
        cluster.write(
            &format!("{factor}.sql"),
            format!("select block_number, n * {factor} as n from numbers"),
        );
        (factor, cluster.spawn(&format!("run {factor}.sql --into t --json")))
    });
    let ended = racing.map(|(factor, run)| (run.finish().exits(0).json::<RunStatus>().seq, factor));
    let (_, newest) = ended.into_iter().max().unwrap();
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * newest));
}

#[test]
fn over_http_a_reservation_orders_a_submit_and_one_without_overwrites_nothing() {
    let cluster = start();
    let post = |path: &str| ask(&cluster, Method::POST, &format!("/api/v1/{path}"), &Value::Null);
    let put = |run: &str, start: u64| {
        let function =
            json!({"language": "sql", "text": "select block_number, -n as n from numbers"});
        let body =
            json!({"function": {"function": function, "into": "t", "blocks": [{"start": start}]}});
        ask(&cluster, Method::PUT, &format!("/api/v1/runs/{run}"), &body)
    };
    let [(_, late), (_, withdrawn)] = ["reservations/late", "reservations/withdrawn"].map(post);
    cluster.ok("run fix.sql --into t --blocks :2000");

    let (status, refusal) = put("bare", 1000);
    assert_eq!(status, StatusCode::BAD_REQUEST);
    assert!(refusal.contains("POST /api/v1/reservations/bare"), "{refusal}");
    assert_eq!(post("runs/withdrawn/cancel").0, StatusCode::OK);
    assert_eq!(put(&format!("withdrawn?seq={withdrawn}"), 0).0, StatusCode::CONFLICT);
    assert_eq!(put(&format!("borrowed?seq={late}"), 0).0, StatusCode::BAD_REQUEST);
    assert_eq!(put(&format!("late?seq={late}"), 1000).0, StatusCode::OK);
    // Attaching needs no number.
    assert_eq!(put("late", 1000).0, StatusCode::OK);
    cluster.ok("wait late").says("1 committed, 1 superseded");
    assert_eq!(cluster.numbers("t"), [numbers(0..2, |n| n), numbers(2..3, |n| -n)].concat());
}

#[test]
fn a_check_whose_process_is_killed_is_made_again() {
    for is_slot in [true, false] {
        let cluster = start();
        let (running, gate) = submit_slowly(&cluster);
        let mut family = processes::family(cluster.active(Role::Scheduler)).split_off(1);
        // The function's own process is the last.
        let doomed = if is_slot { family } else { family.split_off(family.len() - 1) };
        doomed.iter().for_each(|it| processes::signal(*it, Signal::KILL));
        let _open = gate.open();
        running.finish().exits(0);
        assert_eq!(cluster.numbers("t"), numbers(0..3, |n| -n));
    }
}

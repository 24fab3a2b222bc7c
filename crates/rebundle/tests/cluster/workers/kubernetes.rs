//! What an orchestrator relies on: probes, metrics, limits and a quick drain.

use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::WaitingFor;
use rebundle_node::ports::Port;
use rebundle_node::settings::memory::memory_limit;
use rebundle_testkit::{Cluster, Deployment, Layout, Shell, Signal, eventually, numbers};

use super::only_slot_of;
use crate::with_numbers;

#[track_caller]
fn until_it_answers(url: &str, path: &str, status: u16, text: &str) {
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    eventually(&format!("{path} answers {status} with {text:?}"), || {
        let answer = http.get(format!("{url}{path}")).send().map_err(|it| it.to_string())?;
        let (code, body) = (answer.status(), answer.text().map_err(|it| it.to_string())?);
        if code == status && body.contains(text) { Ok(()) } else { Err(format!("{code} {body}")) }
    });
}

/// While no slot is busy, an autoscaler is asked for as many slots.
#[track_caller]
fn until_waiting(cluster: &Cluster, wanted: impl Fn(f64) -> bool) {
    eventually("the waiting tasks are counted", || {
        let found = ["rebundle_waiting_tasks", "rebundle_wanted_slots"]
            .map(|name| cluster.metric(Role::Scheduler, name));
        if found.into_iter().all(&wanted) { Ok(()) } else { Err(format!("{found:?}")) }
    });
}

#[test]
fn a_standby_is_fit_only_while_it_could_take_over() {
    let layout = Layout { workers: 0, ..Layout::default() };
    let cluster = Deployment::set_up(Shell::default(), layout, |_| {});
    let nodes = || cluster.of(Role::Catalog).chain(cluster.of(Role::Scheduler));
    let all_answer =
        |path, status, text| nodes().for_each(|it| until_it_answers(&it.url(), path, status, text));
    let store = cluster.node("store");
    store.pause();
    nodes().for_each(|node| node.start());
    all_answer("/health", 200, "ok");
    all_answer("/fit", 503, "still checking");

    store.wake();
    all_answer("/fit", 200, "fit");
    cluster.active(Role::Catalog);
    cluster.active(Role::Scheduler);
    assert!(nodes().filter(|node| !cluster.is_active(node)).count() >= 2);
    store.pause();
    all_answer("/fit", 503, "its stores");
    all_answer("/health", 200, "ok");
}

#[test]
fn a_worker_serves_probes_and_metrics_and_drains_even_with_a_frozen_slot() {
    // The lease outlasts the test, so only a drain can hand the work back.
    let cluster = with_numbers("--workers 0 --lease 10m", 6);
    let (port, store) = (Port::reserve(None).unwrap(), cluster.active(Role::Store));
    let (url, listen) = (port.url(), port.address);
    cluster.signal(store, Signal::STOP);
    let mut worker = cluster.spawn(&format!("worker --config added-worker.toml --listen {listen}"));
    until_it_answers(&url, "/health", 200, "ok");
    until_it_answers(&url, "/ready", 503, "has no scheduler");
    cluster.signal(store, Signal::CONT);
    until_it_answers(&url, "/ready", 200, "ready");

    rebundle_testkit::processes::signal(only_slot_of(worker.pid()), Signal::KILL);
    until_it_answers(&url, "/metrics", 200, "rebundle_worker_slot_restarts_total 1\n");
    rebundle_testkit::processes::signal(only_slot_of(worker.pid()), Signal::STOP);
    cluster.ok("run double.sql --into t --id r --detach");
    until_it_answers(&url, "/metrics", 200, "rebundle_worker_busy_slots 1\n");

    worker.signal(Signal::TERM);
    worker.finish().exits(0).says("drained");
    cluster.until("r", "all work is back", |status| status.counts.pending == 6);
    cluster.with_a_worker(|| cluster.ok("wait r"));
    assert_eq!(cluster.numbers("t"), numbers(0..6, |n| n * 2));
}

#[test]
fn only_work_that_more_workers_would_take_counts_as_waiting() {
    let cluster = with_numbers("--workers 0", 6);
    cluster.ok("faults --drop-reply 1");
    cluster.ok("run double.sql --into t --id r --detach");
    until_waiting(&cluster, |tasks| tasks == 6.0);
    cluster.with_a_worker(|| {
        cluster.until("r", "it is computed", |it| it.waiting_for == Some(WaitingFor::Catalog));
        until_waiting(&cluster, |tasks| tasks == 0.0);
        cluster.ok("faults --clear");
        cluster.ok("wait r");
    });
}

#[test]
fn a_worker_has_no_more_slots_than_its_memory_holds() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let settings = std::fs::read_to_string(cluster.path("cluster/nodes/worker-1.toml")).unwrap();
    cluster.write("pod.toml", settings.replace("slots = 1\n", ""));
    let cores = std::thread::available_parallelism().unwrap().get() as u32;
    // The worker itself takes some of one share, and its inspections two more.
    let cases = [(5, "", cores.min(2)), (4, "", 1), (1, "", 1), (1, "--slots 3", 3)];
    for (share, more, slots) in cases {
        let each = memory_limit().as_u64() / share;
        let worker =
            cluster.spawn(&format!("worker --config pod.toml --slot-memory {each} {more}"));
        assert_eq!(cluster.node(Role::Worker, |it| it.pid == worker.pid()).slots, slots);
    }
}

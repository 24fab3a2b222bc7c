//! A run shows as done only once that is durable. From then on, it waits for no later write.

use std::thread;

use rebundle_client::http_client;
use rebundle_model::api::nodes::Faults;
use rebundle_model::api::runs::{RunState, RunStatus, StatusQuery};
use rebundle_model::time::millis;
use rebundle_node::Settings;
use rebundle_testkit::{
    Condition, DEADLINE, Deployment, Layout, Proxy, Shell, eventually, numbers,
};

fn start() -> Deployment {
    let layout = Layout { schedulers: 1, catalogs: 1, workers: 1, ..Layout::default() };
    let cluster = Deployment::start(Shell::default(), layout, |_| {});
    cluster.import_numbers("numbers", 0..1);
    cluster.write("f.sql", "select block_number, n from numbers");
    cluster
}

fn link<'a>(cluster: &'a Deployment, from: &str, to: &str) -> &'a Proxy {
    &cluster.links.iter().find(|it| it.from == from && it.to == to).unwrap().proxy
}

/// No write of that role's state ends from now on. Returns once `cause` has led to one.
fn stall_a_write<T>(cluster: &Deployment, role: &str, cause: impl FnOnce() -> T) -> T {
    let node = format!("{role}-1");
    let id = Settings::read(&cluster.node(&node).config).unwrap().cluster;
    let proxy = link(cluster, &node, "store");
    let before = proxy.spoiled();
    proxy.set(Condition::Stalls(format!("PUT /rebundle/state/{id}/{role}/db/wal/").leak(), 1));
    let outcome = cause();
    eventually("a write is stalled", || (proxy.spoiled() > before).then_some(()).ok_or(role));
    outcome
}

#[test]
fn only_an_answer_about_a_done_run_passes_a_later_write() {
    let cluster = start();
    cluster.ok("run f.sql --into t --id r");
    cluster.ok("close r");
    let client = cluster.client();
    // The client would send a request again, and that copy would come after the write.
    let ask = |path: &str| {
        let url = format!("{}/api/v1/{path}", cluster.node("scheduler-1").url());
        let request = http_client(&url, None).unwrap().get(&url).timeout(DEADLINE);
        let request = request.bearer_auth(client.connection().token.expose());
        cluster.block_on(async { request.send().await?.error_for_status()?.text().await })
    };
    thread::scope(|scope| {
        // Both wait for the catalog, and have the scheduler's term confirmed meanwhile.
        let to_catalog = link(&cluster, "scheduler-1", "catalog-1");
        let (undone, fates) = stall_a_write(&cluster, "catalog", || {
            let before = to_catalog.gets();
            let asked = (scope.spawn(|| ask("undone/r")), scope.spawn(|| ask("fates?runs=r")));
            // Each asks whether the catalog is active, and then its question.
            eventually("both have come", || {
                (to_catalog.gets() >= before + 4).then_some(()).ok_or(to_catalog.gets())
            });
            asked
        });
        cluster.block_on(client.runs()).unwrap();
        let later = stall_a_write(&cluster, "scheduler", || scope.spawn(|| ask("runs")));

        link(&cluster, "catalog-1", "store").set(Condition::Healthy);
        assert_eq!(undone.join().unwrap().unwrap(), "null");
        cluster.block_on(client.tables()).unwrap();
        assert!(!fates.is_finished() && !later.is_finished());
        link(&cluster, "scheduler-1", "store").set(Condition::Healthy);
        fates.join().unwrap().unwrap();
    });
}

#[test]
fn a_run_whose_end_is_not_durable_is_not_reported_done() {
    let cluster = start();
    let (client, scheduler) = (cluster.client(), cluster.node("scheduler-1"));
    let until_unresolved = |bundles: u32| {
        eventually("the scheduler has that many unresolved bundles", || {
            let metrics = cluster.metrics(scheduler).unwrap_or_default();
            let sample = format!("\nrebundle_unresolved_bundles {bundles}.0\n");
            metrics.contains(&sample).then_some(()).ok_or(metrics)
        });
    };
    cluster.ok("faults --drop-reply 1");
    cluster.ok("run f.sql --into t --id r --detach");
    until_unresolved(1);
    thread::scope(|scope| {
        let query = StatusQuery { bundles: false, wait_ms: millis(DEADLINE) };
        let cluster = &cluster;
        let waiting =
            scope.spawn(move || cluster.block_on(client.status(&"r".parse().unwrap(), query)));
        assert_eq!(cluster.json::<RunStatus>("status r").state, RunState::Running);
        stall_a_write(cluster, "scheduler", || {
            cluster.block_on(client.set_faults(&Faults::NONE)).unwrap();
        });
        until_unresolved(0);
        cluster.block_on(client.tables()).unwrap();
        assert!(!waiting.is_finished());
        scheduler.kill();
        link(cluster, "scheduler-1", "store").set(Condition::Healthy);
        scheduler.start();
    });
    cluster.ok("wait r");
    assert_eq!(cluster.numbers("t"), numbers(0..1, |n| n));
}

//! A store that cannot be trusted stops a node, and one that is only in trouble delays runs.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_model::api::runs::RunStatus;
use rebundle_node::Settings;
use rebundle_testkit::{
    Condition, Deployment, Layout, Proxy, Shell, copy_folder, eventually, numbers,
};

const NODES: [&str; 3] = ["catalog-1", "scheduler-1", "worker-1"];
/// Longer than the S3 client goes on retrying, and than every lease.
const OUTAGE: Duration = Duration::from_secs(45);

fn one_of_each() -> Layout {
    Layout { schedulers: 1, catalogs: 1, workers: 1, ..Layout::default() }
}

fn all_halt_saying(cluster: &Deployment, names: &[&str], message: &str) {
    names.iter().for_each(|name| cluster.node(name).start());
    names.iter().for_each(|name| cluster.node(name).halts_saying(message));
}

#[test]
fn a_store_without_a_real_conditional_put_stops_the_nodes_that_keep_state() {
    let cluster = Deployment::set_up(Shell::default(), one_of_each(), |_| {});
    cluster.spoil(Condition::IgnoresConditions, |link| link.to == "store");
    all_halt_saying(&cluster, &NODES[..2], "cannot keep state safely: its conditional PUT");
}

#[test]
fn an_empty_store_stops_every_node() {
    let cluster = Deployment::set_up(Shell::default(), one_of_each(), |_| {});
    let store = cluster.node("store");
    store.kill();
    fs::remove_dir_all(&store.disk).unwrap();
    fs::create_dir(&store.disk).unwrap();
    store.start();
    all_halt_saying(&cluster, &NODES, "is empty: it holds no cluster");
}

#[test]
fn another_clusters_store_stops_every_node() {
    let other = Deployment::set_up(Shell::default(), one_of_each(), |_| {});
    let use_the_others =
        |settings: &mut Settings| settings.store = other.client().connection().store.clone();
    let cluster = Deployment::set_up(Shell::default(), one_of_each(), use_the_others);
    all_halt_saying(&cluster, &NODES, "belongs to another cluster");
}

#[test]
fn a_state_that_has_lost_its_tables_halts_the_nodes_with_no_restart() {
    let cluster = Deployment::start(Shell::default(), one_of_each(), |_| {});
    cluster.import_numbers("numbers", 0..2);
    cluster.write("f.sql", "select block_number, n from numbers");
    cluster.ok("run f.sql --into t");
    // Each answer takes a write, and every 256 are flushed into a table.
    for _ in 0..300 {
        cluster.block_on(cluster.client().tables()).unwrap();
        cluster.block_on(cluster.client().runs()).unwrap();
    }
    NODES.iter().for_each(|name| cluster.node(name).kill());

    // The last write is still in the log, so the takeover itself succeeds.
    let settings = Settings::read(&cluster.node("catalog-1").config).unwrap();
    let store = rebundle_s3::connect(settings.state_access()).unwrap();
    let objects: Vec<_> = cluster.block_on(store.list(None).try_collect()).unwrap();
    for table in objects.iter().filter(|it| it.location.as_ref().contains("/compacted/")) {
        cluster.block_on(store.delete(&table.location)).unwrap();
    }
    all_halt_saying(&cluster, &NODES[..2], "state is damaged");
    for name in &NODES[..2] {
        assert_eq!(cluster.node(name).exits(), [78], "{}", cluster.node(name).log());
    }
}

/// A cluster whose store has lost the run `second`, and is not running.
fn restored_from_a_backup() -> Deployment {
    let cluster = Deployment::start(Shell::default(), one_of_each(), |_| {});
    cluster.import_numbers("numbers", 0..2);
    cluster.write("first.sql", "select block_number, n from numbers");
    cluster.write("second.sql", "select block_number, n * 2 as n from numbers");
    cluster.ok("run first.sql --into t --id first");
    let (store, backup) = (cluster.node("store"), cluster.path("backup"));
    store.pause();
    copy_folder(&store.disk, &backup);
    store.wake();
    cluster.ok("run second.sql --into t --id second");
    store.kill();
    copy_folder(&backup, &store.disk);
    cluster
}

#[test]
fn a_store_that_goes_back_in_time_stops_the_nodes_that_are_running() {
    let cluster = restored_from_a_backup();
    cluster.node("store").start();
    all_halt_saying(&cluster, &NODES[..2], "the store has gone back in time");
}

#[test]
fn a_worker_tells_restarted_nodes_that_the_store_has_gone_back() {
    let cluster = restored_from_a_backup();
    NODES[..2].iter().for_each(|name| cluster.node(name).kill());
    // As on new machines. Their notes would tell them too, if those had caught up.
    for node in NODES[..2].iter().map(|name| cluster.node(name)) {
        std::fs::remove_dir_all(node.config.with_added_extension("notes")).unwrap();
        node.start();
    }
    cluster.node("store").start();
    cluster.node("scheduler-1").halts_saying("the store has gone back in time: another node saw");

    // The operator accepts the loss, as the message says to.
    NODES.iter().for_each(|name| cluster.node(name).kill());
    NODES.iter().for_each(|name| cluster.node(name).start());
    cluster.run("status second").exits(2);
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n));
}

/// Starts a run, lets `trouble` loose as its work begins, and requires that only time is lost.
fn only_delays_a_run(trouble: impl FnOnce(&Deployment)) {
    let cluster = Deployment::start(Shell::default(), Layout::default(), |_| {});
    cluster.import_numbers("numbers", 0..12);
    cluster.write("f.sql", "select block_number, n * 2 as n from numbers");
    cluster.spoil(Condition::Cut, |link| link.from.starts_with("worker") && link.to == "store");
    cluster.ok("run f.sql --into t --id r --detach");
    let waiting = cluster.spawn("wait r --json");
    trouble(&cluster);

    let status: RunStatus = waiting.finish().exits(0).json();
    assert_eq!((status.counts.committed, status.errors), (12, Vec::new()));
    assert_eq!(cluster.numbers("t"), numbers(0..12, |n| n * 2));
    for node in &cluster.nodes {
        assert!(node.exits().iter().all(|code| *code == 1), "{}: {}", node.name, node.log());
    }
}

#[test]
fn a_store_that_is_down_only_delays_a_run() {
    only_delays_a_run(|cluster| {
        cluster.node("store").kill();
        cluster.spoil(Condition::Healthy, |_| true);
        sleep(OUTAGE);
        cluster.node("store").start();
    });
}

#[test]
fn a_store_that_is_full_only_delays_a_run() {
    only_delays_a_run(|cluster| {
        cluster.spoil(Condition::Full, |link| link.to == "store");
        eventually("a worker's upload is refused", || {
            let mut links = cluster.links.iter().filter(|link| link.from.starts_with("worker"));
            links.find(|link| link.proxy.spoiled() > 0).map(drop).ok_or("none is")
        });
        sleep(OUTAGE);
        cluster.spoil(Condition::Healthy, |_| true);
    });
}

#[test]
fn a_store_that_stays_slow_only_delays_a_run() {
    let slow = Condition::Slow(Duration::from_secs(1));
    only_delays_a_run(|cluster| cluster.spoil(slow, |link| link.to == "store"));
}

#[test]
fn a_store_that_keeps_losing_replies_to_puts_only_delays_a_run() {
    let lossy = Condition::LosesPutReplies(3);
    only_delays_a_run(|cluster| cluster.spoil(lossy, |link| link.to == "store"));
}

/// The catalog and the scheduler reach the data bucket, and not their state, through the proxy.
fn with_a_proxy_to_the_data() -> (Deployment, Proxy) {
    with_such_a_proxy_and(|_| {})
}

fn with_such_a_proxy_and(adjust: fn(&mut Settings)) -> (Deployment, Proxy) {
    let layout = Layout { private_state: true, ..one_of_each() };
    let cluster = Deployment::set_up(Shell::default(), layout, adjust);
    let store = &cluster.client().connection().store.endpoint;
    let to_data = cluster.block_on(Proxy::start(store["http://".len()..].parse().unwrap()));
    for config in NODES[..2].iter().map(|name| &cluster.node(name).config) {
        let mut settings = Settings::read(config).unwrap();
        settings.store.endpoint = to_data.url();
        settings.save(config).unwrap();
    }
    NODES.iter().for_each(|name| cluster.node(name).start());
    cluster.until_whole();
    cluster.import_numbers("numbers", [0]);
    cluster.write("f.sql", "select block_number, n * $by as n from numbers");
    for (table, by) in [("t", 1), ("fixed", 2), ("spare", 3)] {
        cluster.ok(&format!("run f.sql --into {table} --param by={by}"));
    }
    (cluster, to_data)
}

#[test]
fn nodes_take_over_a_full_data_bucket_to_free_it_and_confirm_nothing_else() {
    let (cluster, to_data) = with_a_proxy_to_the_data();
    let restart = || {
        for node in NODES[..2].iter().map(|name| cluster.node(name)) {
            node.kill();
            node.start();
        }
        cluster.until_whole();
    };
    to_data.set(Condition::Full);
    restart();
    cluster.ok("drop spare");
    restart();
    cluster.ok("gc");
    cluster.run("publish fixed --as t").exits(4).says("cannot be confirmed");
    to_data.set(Condition::Healthy);
    cluster.ok("run f.sql --into next --param by=4");
    restart();
    cluster.run("table spare").exits(2);
    assert_eq!(cluster.numbers("next"), numbers([0], |n| n * 4));
}

/// Without the reserve it cannot tell itself from a copy of the state, whose original may have restored the table.
#[test]
fn a_catalog_that_takes_over_a_full_data_bucket_collects_only_with_a_claim_or_once_there_is_room() {
    let (cluster, to_data) = with_a_proxy_to_the_data();
    let store = rebundle_s3::connect(&cluster.client().connection().store).unwrap();
    let under = |folder: &str| {
        let all = store.list(Some(&folder.into())).map_ok(|it| it.location);
        cluster.block_on(all.try_collect::<Vec<_>>()).unwrap()
    };
    let files = || under("tables").iter().filter(|it| it.extension() == Some("parquet")).count();
    let until_left =
        |count| eventually("it is collected", || (files() == count).then_some(()).ok_or(files()));
    let catalog = cluster.node("catalog-1");
    cluster.ok("drop spare");
    to_data.set(Condition::Full);
    catalog.kill();
    let mut settings = Settings::read(&catalog.config).unwrap();
    settings.catalog.retention = Duration::ZERO;
    settings.catalog.gc_interval = Duration::from_millis(100);
    settings.save(&catalog.config).unwrap();
    catalog.start();
    cluster.until_whole();
    until_left(2);

    catalog.kill();
    for key in under("anchor/catalog/reserve") {
        cluster.block_on(object_store::ObjectStoreExt::delete(&store, &key)).unwrap();
    }
    catalog.start();
    cluster.until_whole();
    cluster.ok("drop fixed");
    cluster.run("gc").exits(2).says("cannot tell itself from a copy").says("make room");
    let passes_left_out = || catalog.log().matches("deletes nothing yet").count();
    let before = passes_left_out();
    eventually("two passes are due", || {
        (passes_left_out() >= before + 2).then_some(()).ok_or("fewer were")
    });
    assert_eq!(files(), 2);
    to_data.set(Condition::Healthy);
    until_left(1);
}

#[test]
fn while_the_data_bucket_is_full_only_what_frees_it_is_confirmed() {
    let (cluster, to_data) = with_a_proxy_to_the_data();
    let config = &cluster.node("catalog-1").config;
    let token = |verb| cluster.run(&format!("token {verb} worker --config {}", config.display()));
    token("new").exits(0);

    to_data.set(Condition::Full);
    cluster.run("publish fixed --as t").exits(4).says("cannot be confirmed");
    cluster.ok("drop spare");
    cluster.ok("gc");
    cluster.ok("verify t");
    token("revoke-old").exits(1).says("could undo this revocation");
    to_data.set(Condition::Healthy);
    cluster.ok("faults --clear");
    assert_eq!(cluster.numbers("t"), numbers([0], |n| n * 2));
}

#[test]
fn gc_frees_a_full_data_bucket_without_trying_to_write_each_tables_metadata() {
    let (cluster, to_data) = with_such_a_proxy_and(|it| it.catalog.retention = Default::default());
    for (table, by) in itertools::iproduct!(0..20, 1..3) {
        cluster.ok(&format!("run f.sql --into t{table} --param by={by}"));
    }
    to_data.set(Condition::Full);
    let collected: serde_json::Value = cluster.json("gc");
    assert_eq!(collected["files"], 20, "{collected}");
    // The store's client tries each write about 60 times.
    assert!(to_data.spoiled() < 20 * 30, "{}", to_data.spoiled());
}

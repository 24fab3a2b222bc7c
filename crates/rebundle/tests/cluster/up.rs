//! `up` starts a whole cluster, keeps it running, and takes it along when it ends.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;

use rebundle_model::api::nodes::{NodeStatus, Role};
use rebundle_testkit::{Cluster, Shell, Signal, eventually, numbers};

use crate::with_numbers;

#[test]
fn every_node_is_serving_once_the_connection_file_exists() {
    let cluster = Cluster::start("--schedulers 2 --catalogs 2 --workers 3 --slots 1");
    let nodes: Vec<NodeStatus> = cluster.json("nodes");
    let count =
        |role, active| nodes.iter().filter(|n| (n.role, n.active) == (role, active)).count();
    assert_eq!(nodes.len(), 8);
    assert_eq!((count(Role::Store, true), count(Role::Worker, true)), (1, 3));
    for role in [Role::Catalog, Role::Scheduler] {
        assert_eq!((count(role, true), count(role, false)), (1, 1));
    }
    assert!(nodes.iter().all(|node| cluster.pids().contains(&node.pid)));
}

#[test]
fn a_command_waits_for_a_cluster_that_is_starting() {
    let shell = Shell::default();
    let up = shell.spawn("up --dir new --workers 0");
    eventually("it holds its folder", || fs::metadata(shell.path("new/up.json")));
    shell.ok("tables --cluster new/cluster.json");
    up.stop(Signal::TERM).exits(0);
}

#[test]
fn secrets_are_in_no_argument_no_log_and_no_file_that_others_can_read() {
    let cluster = with_numbers("", 1);
    cluster.ok("run double.sql --into t");
    let connection = cluster.connection();
    let mut public: Vec<_> = (cluster.pids().iter())
        .filter_map(|pid| fs::read_to_string(format!("/proc/{pid}/cmdline")).ok())
        .collect();
    public.extend(["store", "catalog-1", "scheduler-1", "worker-1"].map(|node| cluster.log(node)));
    for secret in [&connection.token, &connection.iceberg_token, &connection.store.secret_key] {
        assert!(!public.iter().any(|text| text.contains(secret.expose())));
    }
    for entry in fs::read_dir(cluster.path("cluster")).unwrap().map(Result::unwrap) {
        assert_eq!(entry.metadata().unwrap().permissions().mode() & 0o077, 0, "{entry:?}");
    }
}

#[test]
fn a_node_that_dies_is_restarted() {
    let cluster = with_numbers("--workers 1", 2);
    for role in [Role::Worker, Role::Store, Role::Catalog, Role::Scheduler] {
        let old = cluster.active(role);
        cluster.signal(old, Signal::KILL);
        cluster.node(role, |node| node.active && node.pid != old);
    }
    cluster.ok("run double.sql --into t");
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 2));
}

#[test]
fn the_same_folder_brings_the_same_cluster_back_however_it_ended() {
    let mut cluster = with_numbers("--workers 3", 2);
    cluster.ok("run double.sql --into t");
    let token = cluster.connection().token;
    for (signal, code) in [(Signal::TERM, 0), (Signal::INT, 0), (Signal::KILL, 137)] {
        let before = cluster.connection();
        cluster.stop(signal).exits(code);
        cluster.up("");
        // Only another program's taking a port in between may move a node.
        assert!(cluster.connection() == before || cluster.said().contains("is taken"));
        assert_eq!(cluster.nodes(Role::Worker).len(), 3);
    }
    assert_eq!(cluster.connection().token, token);
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 2));
}

#[test]
fn a_cluster_whose_ports_were_taken_moves_and_is_followed() {
    let mut cluster = with_numbers("--workers 0", 2);
    let running = cluster.spawn("run double.sql --into t");
    running.until_it_says("Run ");
    let before = cluster.connection();
    cluster.stop(Signal::TERM);
    let _squatters = [&before.store.endpoint, &before.schedulers[0], &before.catalogs[0]]
        .map(|url| TcpListener::bind(url.trim_start_matches("http://")));

    cluster.up("--workers 1");
    running.finish().exits(0);
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 2));
}

#[test]
fn a_second_up_in_the_same_folder_is_refused_and_harms_nothing() {
    let cluster = Cluster::start("");
    cluster.run("up --dir cluster").exits(2).says("a cluster is already up in cluster");
    cluster.ok("tables");
}

#[test]
fn a_folder_with_someone_elses_store_is_left_alone() {
    let shell = Shell::default();
    fs::create_dir(shell.path("store")).unwrap();
    shell.write("store/precious", "data");
    shell.run("up --dir .").exits(2).says("choose an empty `--dir`");
    assert!(shell.path("store/precious").exists());
}

#[test]
fn a_node_that_halts_stops_the_cluster_with_its_message() {
    let mut cluster = Cluster::start("");
    cluster.stop(Signal::TERM);
    fs::remove_dir_all(cluster.path("cluster/store")).unwrap();
    cluster.run("up --dir cluster").exits(2).says("(exit status: 78): ").says("\nhint: ");
    assert!(!cluster.path("cluster/cluster.json").exists());
}

#[test]
fn a_catalog_that_is_stopped_first_writes_the_metadata_of_a_run_that_has_just_ended() {
    let cluster = with_numbers("--store-delay 100ms", 1);
    let catalog = cluster.active(Role::Catalog);
    cluster.ok("run double.sql --into t");
    cluster.signal(catalog, Signal::TERM);
    eventually("it exits", || fs::metadata(format!("/proc/{catalog}")).err().ok_or(()));
    assert!(cluster.objects("tables").iter().any(|key| key.ends_with("version-hint.text")));
}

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
fn a_copy_of_the_folder_does_not_reach_the_original() {
    let cluster = with_numbers("", 1);
    fs::create_dir_all(cluster.path("copy/nodes")).unwrap();
    for file in ["cluster.json", "up.json", "up.lock", "nodes/catalog-1.toml"] {
        fs::copy(cluster.path("cluster").join(file), cluster.path("copy").join(file)).unwrap();
    }
    cluster.run("drop numbers --cluster copy").exits(4).says("no `up` of this release is running");
    cluster.run("token new worker --config copy/nodes/catalog-1.toml").exits(2);
    cluster.ok("user add ada --write '*' --out cluster/ada.json");
    cluster.ok("table numbers --cluster cluster/ada.json");
    fs::copy(cluster.path("cluster/ada.json"), cluster.path("copy/ada.json")).unwrap();
    cluster.run("drop numbers --cluster copy/ada.json").exits(4).says("no `up` runs there");
    cluster.ok("table numbers");
}

#[test]
fn a_copy_of_the_folder_leaves_the_originals_ports_to_it_and_a_moved_one_keeps_them() {
    let mut cluster = Cluster::start("--workers 0");
    cluster.kill();
    let saved = |folder: &str| -> serde_json::Value {
        serde_json::from_slice(&fs::read(cluster.path(folder).join("up.json")).unwrap()).unwrap()
    };
    let ports =
        |folder| Vec::from_iter(saved(folder)["ports"].as_object().unwrap().values().cloned());
    let start = |folder| {
        let up = cluster.spawn(&format!("up --dir {folder}"));
        up.until_it_says("Ready in");
        up.stop(Signal::TERM).exits(0).stderr
    };
    rebundle_testkit::copy_folder(&cluster.path("cluster"), &cluster.path("copy"));
    assert!(start("copy").contains("This is a copy of"));
    assert!(ports("copy").iter().all(|port| !ports("cluster").contains(port)));

    // Its old name still leads to it.
    fs::rename(cluster.path("cluster"), cluster.path("moved")).unwrap();
    std::os::unix::fs::symlink(cluster.path("moved"), cluster.path("cluster")).unwrap();
    let before = ports("moved");
    let said = start("moved");
    assert!(!said.contains("This is a copy of"), "{said}");
    // Another test may have taken one.
    assert!(ports("moved") == before || said.contains("is taken"));
}

#[test]
fn a_copy_with_fewer_nodes_keeps_no_settings_that_name_the_originals_store() {
    let mut cluster = Cluster::start("--workers 0 --catalogs 2");
    cluster.kill();
    rebundle_testkit::copy_folder(&cluster.path("cluster"), &cluster.path("copy"));
    cluster.up("");
    let copy = cluster.spawn("up --dir copy --catalogs 1");
    copy.until_it_says("Ready in");
    cluster.run("token new operator --config copy/nodes/catalog-2.toml").exits(2);
    cluster.ok("token new operator --config copy/nodes/catalog-1.toml");
}

#[test]
fn a_cluster_whose_folder_is_moved_stops_and_writes_nothing_under_the_old_name() {
    let shell = Shell::default();
    let up = shell.spawn("up --dir here --workers 0");
    up.until_it_says("Ready in");
    // The scheduler's checker makes its folder as it starts, which an answer shows to be over.
    shell.write("f.sql", "select block_number from absent");
    shell.run("run f.sql --into t --dry-run --cluster here").exits(2).says("`absent`");
    fs::rename(shell.path("here"), shell.path("there")).unwrap();
    up.finish().exits(2).says("was moved or deleted");
    assert!(!shell.path("here").exists());
    shell.spawn("up --dir there").until_it_says("Ready in");
}

#[test]
fn a_store_follows_its_folder() {
    use object_store::ObjectStoreExt;
    use rebundle_store::{Config, Server};

    let shell = Shell::default();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let first = Server::start(Config::generate(shell.path("here"))).await.unwrap();
        fs::rename(shell.path("here"), shell.path("there")).unwrap();
        let second = Server::start(Config::generate(shell.path("here"))).await.unwrap();
        let stores = [&first, &second].map(|it| rebundle_s3::connect(&it.access()).unwrap());
        let (key, bodies) = ("key".into(), ["first", "second"]);
        for (store, body) in stores.iter().zip(bodies) {
            store.put(&key, body.into()).await.unwrap();
        }
        for (store, body) in stores.iter().zip(bodies) {
            assert_eq!(store.get(&key).await.unwrap().bytes().await.unwrap(), body);
        }
    });
}

#[test]
fn flags_override_the_environment_and_are_remembered_exactly() {
    let shell = Shell::default().env("REBUNDLE_WORKER__SLOTS", "3");
    let mut cluster = Cluster::start_in(shell, "--workers 1 --slots 1 --slot-memory 1070MiB");
    assert_eq!(cluster.nodes(Role::Worker)[0].slots, 1);
    cluster.stop(Signal::TERM);
    cluster.up("");
    let settings = rebundle_node::Settings::read(&cluster.path("cluster/nodes/worker-1.toml"));
    assert_eq!(settings.unwrap().worker.slot_memory.as_u64(), 1070 << 20);
}

#[test]
fn a_copy_whose_original_has_been_moved_gets_ports_of_its_own_until_it_is_said_to_have_moved() {
    let mut cluster = Cluster::start("--workers 0");
    cluster.kill();
    let originals = cluster.connection().catalogs;
    rebundle_testkit::copy_folder(&cluster.path("cluster"), &cluster.path("copy"));
    fs::rename(cluster.path("cluster"), cluster.path("renamed")).unwrap();
    let asks_for_the_originals = |folder: &str, flag: &str| {
        let up = cluster.spawn(&format!("up --dir {folder} {flag}"));
        up.until_it_says("Ready in");
        let ours = crate::revocation::read_json(&cluster, &format!("{folder}/cluster.json"));
        // Another test may have taken it.
        let port = originals[0].rsplit(':').next().unwrap();
        let is_taken = up.stop(Signal::TERM).stderr.contains(&format!("port {port} is taken"));
        ours.catalogs == originals || is_taken
    };
    assert!(!asks_for_the_originals("copy", ""));
    rebundle_testkit::copy_folder(&cluster.path("copy"), &cluster.path("moved-copy"));
    assert!(!asks_for_the_originals("moved-copy", "--moved"));
    assert!(asks_for_the_originals("copy", "--moved"));
    // A backup that is restored in place.
    rebundle_testkit::copy_folder(&cluster.path("renamed"), &cluster.path("cluster"));
    assert!(asks_for_the_originals("cluster", ""));
    assert!(asks_for_the_originals("renamed", ""));
}

#[test]
fn every_node_ends_on_sigterm_as_a_containers_first_process() {
    let layout = rebundle_testkit::Layout::default();
    let cluster = rebundle_testkit::Deployment::set_up(Shell::default(), layout, |_| {});
    // So the worker is still at its start, where it does not drain.
    cluster.node("store").kill();
    let container = Shell::with_binary("unshare");
    for role in [Role::Catalog, Role::Scheduler, Role::Worker, Role::Store] {
        let node = container.spawn(&format!(
            "--user --map-root-user --pid --kill-child --mount-proc '{}' {role} --config '{}'",
            env!("CARGO_BIN_EXE_rebundle"),
            cluster.of(role).next().unwrap().config.display()
        ));
        node.until_it_says(if role == Role::Store { "is serving" } else { "waiting for" });
        let first = rebundle_testkit::processes::family(node.pid())[1];
        rebundle_testkit::processes::signal(first, Signal::TERM);
        node.finish().exits(143);
    }
}

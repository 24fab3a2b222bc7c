//! Workers' and analysts' keys do not reach the state, and `init` can be run until it succeeds.

use std::fs;

use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_model::connection::StoreAccess;
use rebundle_node::Settings;
use rebundle_node::settings::KeyPair;
use rebundle_store::{Config, Server};
use rebundle_testkit::{Cluster, Deployment, Layout, Shell, Signal, numbers};
use tokio::runtime::Runtime;

const INIT: &str = "init --config stores.toml --dir cluster";

fn stand_in(shell: &Shell) -> (Server, Runtime) {
    let mut config = Config::generate(shell.path("store"));
    config.buckets.push("other".into());
    let runtime = Runtime::new().unwrap();
    (runtime.block_on(Server::start(config)).unwrap(), runtime)
}

fn describe(shell: &Shell, data: StoreAccess, state: Option<StoreAccess>, read: StoreAccess) {
    let text = |access: StoreAccess| toml::to_string(&access).unwrap();
    let state = state.map(|it| format!("[state_store]\n{}", text(it))).unwrap_or_default();
    let read = toml::to_string(&KeyPair::from(read)).unwrap();
    shell.write("stores.toml", format!("[store]\n{}{state}[read_only_store]\n{read}", text(data)));
}

#[test]
fn init_refuses_every_way_of_sharing_the_state_and_then_succeeds() {
    let shell = Shell::default();
    let (store, _runtime) = stand_in(&shell);
    let (data, private, read) = (store.access(), store.private_access(), store.read_only_access());
    let other_bucket = StoreAccess { bucket: "other".into(), ..data.clone() };
    for (state, analysts, breach) in [
        (None, &read, "workers' keys, `store`, can write the cluster's state"),
        (Some(data.clone()), &read, "workers' keys, `store`, can write"),
        (Some(other_bucket), &read, "can write the cluster's state in bucket `other`"),
        (
            private.clone(),
            private.as_ref().unwrap(),
            "analysts' keys, `read_only_store`, can write",
        ),
    ] {
        describe(&shell, data.clone(), state, analysts.clone());
        shell.run(INIT).exits(2).says(breach).says("--allow-shared-state");
    }
    describe(&shell, data, private, read);
    shell.ok(INIT);
    assert!(!shell.path("cluster/unfinished-init.json").exists());
}

#[test]
fn init_leaves_plaintext_urls_for_the_nodes_to_refuse() {
    let shell = Shell::default();
    let (store, _runtime) = stand_in(&shell);
    describe(&shell, store.access(), store.private_access(), store.read_only_access());
    shell.ok(&format!("{INIT} --scheduler http://a.invalid:7410 --catalog http://a.invalid:7420"));
    shell.run("worker --config cluster/worker.toml").exits(78).says("tls.allow_plaintext");
}

#[test]
fn init_can_be_run_again_after_a_key_that_cannot_write_or_an_interruption() {
    let shell = Shell::default();
    let (store, runtime) = stand_in(&shell);
    describe(&shell, store.read_only_access(), store.private_access(), store.access());
    shell.run(INIT).exits(2).says("bucket `rebundle` at").says("refused this node's keys");

    // Both buckets are claimed by the time that this file cannot be written.
    describe(&shell, store.access(), store.private_access(), store.read_only_access());
    fs::create_dir(shell.path("cluster/worker.toml")).unwrap();
    assert_ne!(shell.run(INIT).code, 0);
    shell.run("init --config stores.toml --dir other").exits(2).says("already holds a cluster");
    fs::remove_dir(shell.path("cluster/worker.toml")).unwrap();
    shell.ok(INIT);

    let settings = Settings::read(&shell.path("cluster/worker.toml")).unwrap();
    runtime.block_on(rebundle_node::checks::verify_identity(&settings)).unwrap();
    shell.ok("token new worker --config cluster/catalog.toml");
    shell.run(INIT).exits(2).says("already has a cluster's files");
}

#[test]
fn a_cluster_whose_state_is_in_the_data_bucket_halts_until_it_has_consent_again() {
    let shell = Shell::default();
    let store_file = shell.path("store.toml");
    let layout = Layout { schedulers: 1, catalogs: 1, workers: 1, ..Layout::default() };
    let cluster = Deployment::start(shell, layout, |settings| {
        let store: Config = toml::from_str(&fs::read_to_string(&store_file).unwrap()).unwrap();
        settings.read_only_store = Some(store.read_only_access().into());
    });
    for node in ["catalog-1", "scheduler-1"].map(|it| cluster.node(it)) {
        let settings = Settings::read(&node.config).unwrap();
        let listen = ([127, 0, 0, 1], 0).into();
        let withdrawn = Settings { allow_shared_state: false, listen, ..settings };
        withdrawn.save(&cluster.path("withdrawn.toml")).unwrap();
        let unset = fs::read_to_string(cluster.path("withdrawn.toml")).unwrap();
        for line in ["", "allow_shared_state = false"] {
            cluster.write("withdrawn.toml", format!("{line}\n{unset}"));
            let started = cluster.spawn(&format!("{} --config withdrawn.toml", node.role));
            assert_ne!(started.finish().says("can write the cluster's state").code, 0);
        }
    }
    cluster.ok("user add ada");
}

fn workers_key_is_refused_the_state(cluster: &Cluster) {
    let settings = |node| Settings::read(&cluster.path(format!("cluster/nodes/{node}.toml")));
    let (worker, catalog) = (settings("worker-1").unwrap(), settings("catalog-1").unwrap());
    let state = rebundle_s3::connect_bucket(&worker.store, &catalog.state_access().bucket).unwrap();
    let path = "identity.json".into();
    for outcome in [
        cluster.block_on(state.get(&path)).map(drop),
        cluster.block_on(state.put(&path, "".into())).map(drop),
        cluster.block_on(state.delete(&path)),
        cluster.block_on(state.list_with_delimiter(None)).map(drop),
    ] {
        assert_eq!(rebundle_s3::cause(&outcome.unwrap_err()), "403 AccessDenied");
    }
}

#[test]
fn under_up_a_workers_key_is_refused_the_state_even_in_a_folder_that_had_one_key() {
    let mut cluster = crate::with_numbers("", 2);
    workers_key_is_refused_the_state(&cluster);
    cluster.ok("run double.sql --into t --id r");
    cluster.stop(Signal::TERM);

    let file = cluster.path("cluster/up.json");
    let mut saved: serde_json::Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    saved["store"]
        .as_object_mut()
        .unwrap()
        .retain(|key, _| !key.ends_with("_key") || !key.starts_with("private_"));
    for key in ["access_key", "secret_key"] {
        saved["cluster"]["state_store"][key] = saved["store"][key].clone();
    }
    fs::write(file, saved.to_string()).unwrap();
    cluster.up("");
    workers_key_is_refused_the_state(&cluster);
    cluster.ok("wait r");
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 2));
}

#[test]
fn a_second_init_is_refused_while_the_first_waits_for_its_store() {
    let shell = Shell::default();
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let config = Config { listen: silent.local_addr().unwrap(), ..Config::generate("unused") };
    describe(&shell, config.access(), config.private_access(), config.read_only_access());
    let _first = shell.spawn(INIT);
    let _request = silent.accept().unwrap();
    shell.run(INIT).exits(2).says("another `init` is at work");
}

#[test]
fn revoking_no_token_is_refused() {
    let cluster = Cluster::start("");
    let revoke = "token revoke-old operator --config cluster/nodes/catalog-1.toml";
    cluster.run(revoke).exits(2).says("`rebundle token new` first");
}

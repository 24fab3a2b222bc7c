//! Revoking a token ends all that it gave, for good.

use std::fs;
use std::path::Path;
use std::process::Command;

use object_store::{Error, ObjectStoreExt};
use rebundle_model::api::nodes::Role;
use rebundle_model::connection::{Connection, StoreAccess};
use rebundle_node::Settings;
use rebundle_testkit::{Cluster, Deployment, Layout, Shell, Signal, eventually, numbers, python};
use reqwest::Method;

use crate::iceberg_readers::request;
use crate::reading::file_of;
use crate::with_numbers;

pub fn with_analysts(options: &str) -> Cluster {
    let cluster = with_numbers(options, 2);
    cluster.ok("run double.sql --into t --id first");
    cluster.ok("user add ann --write 'ann_*'");
    cluster.ok("user add bob");
    cluster
}

pub fn read_json(cluster: &Cluster, file: &str) -> Connection {
    serde_json::from_slice(&fs::read(cluster.path(file)).unwrap()).unwrap()
}

pub fn read(cluster: &Cluster, keys: &StoreAccess) -> object_store::Result<usize> {
    let (store, file) = (rebundle_s3::connect(keys).unwrap(), file_of(cluster, "first.0.0"));
    cluster.block_on(async { Ok(store.get(&file).await?.bytes().await?.len()) })
}

#[track_caller]
pub fn is_refused<T>(outcome: object_store::Result<T>) -> bool {
    match outcome {
        Ok(_) => false,
        Err(Error::PermissionDenied { .. }) => true,
        Err(error) => panic!("{error}"),
    }
}

#[test]
fn a_revoked_analysts_keys_read_nothing_at_any_catalog_or_at_the_store() {
    let cluster = with_analysts("--catalogs 2");
    let (ann, bob) = (read_json(&cluster, "ann.json"), read_json(&cluster, "bob.json"));
    let settings = Settings::read(&cluster.path("cluster/nodes/catalog-1.toml")).unwrap();
    let load = format!("{}/v1/namespaces/default/tables/t", ann.iceberg_uri);
    let (status, loaded) = request(&cluster, Method::GET, &load, ann.token.expose());
    let given = loaded.to_string() + &fs::read_to_string(cluster.path("ann.json")).unwrap();
    assert!(
        status == 200 && !given.contains(settings.read_only_store.unwrap().secret_key.expose())
    );

    let at = |endpoint: &String, keys: &StoreAccess| {
        read(&cluster, &StoreAccess { endpoint: endpoint.clone(), ..keys.clone() })
    };
    let whole = read(&cluster, &cluster.connection().store).unwrap();
    for catalog in &ann.catalogs {
        assert_eq!(at(catalog, &ann.store).unwrap(), whole);
    }
    cluster.ok("user revoke ann");
    for endpoint in ann.catalogs.iter().chain([&settings.store.endpoint]) {
        eventually("her keys end", || is_refused(at(endpoint, &ann.store)).then_some(()).ok_or(()));
    }
    cluster.ok("user add ann --out again.json");
    assert!(is_refused(read(&cluster, &ann.store)));
    for other in [bob, read_json(&cluster, "again.json")] {
        assert_eq!(read(&cluster, &other.store).unwrap(), whole);
    }
}

#[test]
fn an_analysts_keys_only_read_and_need_their_own_secret() {
    let cluster = with_analysts("");
    let (ann, bob) = (read_json(&cluster, "ann.json").store, read_json(&cluster, "bob.json").store);
    let (store, file) = (rebundle_s3::connect(&ann).unwrap(), file_of(&cluster, "first.0.0"));
    assert!(is_refused(cluster.block_on(store.put(&file, "other".into()))));
    assert!(cluster.block_on(store.delete(&file)).is_err());
    let shortened = StoreAccess { access_key: ann.access_key[..31].into(), ..ann.clone() };
    for wrong in [shortened, StoreAccess { secret_key: bob.secret_key, ..ann }] {
        assert!(is_refused(read(&cluster, &wrong)));
    }
    cluster.ok("verify t");
}

#[test]
fn an_analyst_imports_and_reads_in_every_way_also_with_the_first_catalog_frozen() {
    let cluster = with_analysts("--catalogs 2");
    let data = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let odd = "their logs/day=1 (é+$)/0_to_999.parquet";
    let file = file_of(&cluster, "first.0.0");
    cluster.block_on(async {
        let bytes = data.get(&file).await.unwrap().bytes().await.unwrap();
        data.put(&odd.into(), bytes.into()).await.unwrap();
    });
    let commands = |name: &str| {
        let as_ann = |line: &str| cluster.ok(&format!("{line} --cluster ann.json")).stdout;
        as_ann("verify t");
        as_ann(&format!("export t {name}"));
        as_ann(&format!("import ann_{name} {name}"));
        as_ann(&format!("import ann_{name}_in_place 's3://rebundle/their logs'"));
        let sum = |table: &str| as_ann(&format!("query 'select sum(n) as n from {table}' --csv"));
        let expected = |bundles| numbers(bundles, |n| n * 2).iter().map(|it| it.1).sum::<i64>();
        assert_eq!(sum(&format!("ann_{name}")), format!("n\n{}\n", expected(0..2)));
        assert_eq!(sum(&format!("ann_{name}_in_place")), format!("n\n{}\n", expected(0..1)));
    };
    commands("before");

    // As the README does it, and with the keys of the connection file.
    let script = "
import json
import polars as pl
import pyarrow.fs
from pyiceberg.catalog.rest import RestCatalog
ann = json.load(open('ann.json'))
catalog = RestCatalog('rebundle', uri=ann['iceberg_uri'], token=ann['iceberg_token'])
table = catalog.load_table('default.t')
print(table.scan().to_arrow().num_rows)
print(pl.scan_iceberg(table, storage_options=table.config).collect().height)
store = ann['store']
files = pyarrow.fs.S3FileSystem(endpoint_override=store['endpoint'], region=store['region'],
    access_key=store['access_key'], secret_key=store['secret_key'])
print(len(files.get_file_info(pyarrow.fs.FileSelector(store['bucket'] + '/their logs'))))";
    let mut reader = Command::new(python());
    reader.args(["-c", script]).current_dir(cluster.path(""));
    let read = reader.env("AWS_EC2_METADATA_DISABLED", "true").output().unwrap();
    let (rows, errors) = (numbers(0..2, |n| n).len(), String::from_utf8(read.stderr));
    assert_eq!(
        String::from_utf8(read.stdout).unwrap(),
        format!("{rows}\n{rows}\n1\n"),
        "{errors:?}"
    );

    let endpoint = Some(read_json(&cluster, "ann.json").store.endpoint);
    let first = cluster.node(Role::Catalog, |node| node.url == endpoint).pid;
    cluster.signal(first, Signal::STOP);
    commands("after");
    cluster.signal(first, Signal::CONT);
}

#[test]
fn revoking_a_direct_analyst_of_a_local_cluster_ends_her_reads_and_no_others() {
    let mut cluster = with_analysts("");
    let [spark, trino] = ["spark", "trino"].map(|name| {
        cluster.ok(&format!("user add {name} --direct"));
        read_json(&cluster, &format!("{name}.json")).store
    });
    assert_eq!(spark.endpoint, cluster.connection().store.endpoint);
    read(&cluster, &spark).unwrap();
    let (hers, file) = (rebundle_s3::connect(&spark).unwrap(), file_of(&cluster, "first.0.0"));
    assert!(is_refused(cluster.block_on(hers.put(&file, "other".into()))));
    let state = rebundle_s3::connect_bucket(&spark, "rebundle-state").unwrap();
    assert!(is_refused(cluster.block_on(state.get(&"identity.json".into()))));

    assert_eq!(cluster.ok("user revoke spark").stderr, "");
    eventually("her keys end", || is_refused(read(&cluster, &spark)).then_some(()).ok_or(()));
    read(&cluster, &trino).unwrap();
    cluster.kill();
    cluster.up("");
    let endpoint = cluster.connection().store.endpoint;
    assert!(is_refused(read(&cluster, &StoreAccess { endpoint: endpoint.clone(), ..spark })));
    read(&cluster, &StoreAccess { endpoint, ..trino }).unwrap();
}

/// As on any store but that of `up`.
fn with_a_shared_key() -> Cluster {
    let shell = Shell::default().env("REBUNDLE_STORE_KNOWS_ANALYSTS", "false");
    let cluster = Cluster::start_in(shell, "");
    cluster.import_numbers("numbers", 0..1);
    cluster.write("copy.sql", "select block_number, n from numbers");
    cluster.ok("run copy.sql --into t --id first");
    cluster.ok("user add ann");
    cluster.ok("user add spark --direct");
    cluster
}

#[test]
fn revoking_an_analyst_who_has_the_stores_shared_key_ends_her_token_and_fails() {
    let cluster = with_a_shared_key();
    let spark = read_json(&cluster, "spark.json").store;
    assert_eq!(spark.endpoint, cluster.connection().store.endpoint);
    read(&cluster, &spark).unwrap();
    cluster.run("user revoke spark").exits(1).says("can still read every table");
    cluster.run("tables --cluster spark.json").exits(2).says("revoked");
    assert_eq!(cluster.ok("user revoke ann").stderr, "");
}

#[test]
fn the_shared_key_of_a_local_cluster_is_replaced_without_touching_analysts_files() {
    let mut cluster = with_a_shared_key();
    let spark = read_json(&cluster, "spark.json").store;
    cluster.kill();
    let saved = fs::read_to_string(cluster.path("cluster/up.json")).unwrap();
    cluster.write("cluster/up.json", saved.replacen(spark.secret_key.expose(), "replaced", 1));
    cluster.up("");
    assert!(is_refused(read(&cluster, &spark)));
    cluster.ok("verify t --cluster ann.json");
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[test]
fn restoring_a_backup_of_the_state_revives_no_token() {
    let mut cluster = with_analysts("");
    let keys = "--config cluster/nodes/catalog-1.toml";
    let settings = |node| Settings::read(&cluster.path(format!("cluster/nodes/{node}.toml")));
    let mut old = vec![read_json(&cluster, "ann.json").token, cluster.connection().token];
    old.extend(["scheduler-1", "worker-1"].map(|node| settings(node).unwrap().token.unwrap()));
    for holder in ["operator", "scheduler", "worker"] {
        cluster.ok(&format!("token new {holder} {keys}"));
    }
    cluster.kill();
    let (state, backup) = (cluster.path("cluster/store/rebundle-state"), cluster.path("backup"));
    copy(&state, &backup);

    cluster.up("");
    cluster.ok("user revoke ann");
    for holder in ["operator", "scheduler", "worker"] {
        cluster.ok(&format!("token revoke-old {holder} {keys}"));
    }
    cluster.ok("drop t");
    cluster.kill();
    fs::remove_dir_all(&state).unwrap();
    copy(&backup, &state);
    cluster.run("up --dir cluster").exits(2).says("REBUNDLE_ACCEPT_OLDER_STATE=1");
    let accepting = Shell::default().env("REBUNDLE_ACCEPT_OLDER_STATE", "1");
    let up = accepting.spawn(&format!("up --dir '{}'", cluster.path("cluster").display()));
    up.until_it_says("Ready in");
    up.stop(Signal::TERM).exits(0);
    cluster.up("");

    cluster.ok("verify t --cluster bob.json");
    let Connection { catalogs, schedulers, .. } = cluster.connection();
    for node in catalogs.iter().chain(&schedulers) {
        for token in &old {
            let url = format!("{node}/api/v1/node");
            assert_eq!(request(&cluster, Method::GET, &url, token.expose()).0, 401);
        }
    }
    assert!(is_refused(read(&cluster, &read_json(&cluster, "ann.json").store)));
    assert!(!cluster.ok("user list").stdout.contains("ann"));
    cluster.ok("user add ann --out again.json");
}

#[test]
fn up_starts_on_a_backup_from_before_its_tokens_were_replaced() {
    let mut cluster = crate::with_numbers("", 1);
    cluster.kill();
    let (state, backup) = (cluster.path("cluster/store/rebundle-state"), cluster.path("backup"));
    copy(&state, &backup);
    cluster.up("");
    for holder in ["operator", "scheduler", "worker"] {
        cluster.ok(&format!("token new {holder} --config cluster/nodes/catalog-1.toml"));
    }
    cluster.kill();
    fs::remove_dir_all(&state).unwrap();
    copy(&backup, &state);
    let saved_token = || {
        let saved = fs::read(cluster.path("cluster/up.json")).unwrap();
        serde_json::from_slice::<serde_json::Value>(&saved).unwrap()["cluster"]["operator_token"]
            .take()
    };
    let before = saved_token();
    cluster.run("up --dir cluster").exits(2).says("REBUNDLE_ACCEPT_OLDER_STATE=1");
    assert!(saved_token() == before, "a token was replaced on a state that halts");
    let accepting = Shell::default().env("REBUNDLE_ACCEPT_OLDER_STATE", "1");
    let up = accepting.spawn(&format!("up --dir '{}'", cluster.path("cluster").display()));
    up.until_it_says("Ready in");
    cluster.ok("run double.sql --into t");
}

#[test]
fn both_buckets_going_back_together_halts_and_revives_no_token() {
    let mut cluster = with_analysts("");
    cluster.kill();
    let (store, backup) = (cluster.path("cluster/store"), cluster.path("backup"));
    copy(&store, &backup);
    cluster.up("");
    cluster.ok("user revoke ann");
    cluster.kill();
    fs::remove_dir_all(&store).unwrap();
    fs::rename(&backup, &store).unwrap();
    cluster.run("up --dir cluster").exits(2).says("REBUNDLE_ACCEPT_OLDER_STATE=1");
    let accepting = Shell::default().env("REBUNDLE_ACCEPT_OLDER_STATE", "1");
    let up = accepting.spawn(&format!("up --dir '{}'", cluster.path("cluster").display()));
    up.until_it_says("Ready in");
    assert!(!cluster.ok("user list").stdout.contains("ann"));
}

async fn with_session(scheduler: &str, link: &str, method: Method, path: &str) -> u16 {
    let session = format!("Session {}", link.trim().split_once("session=").unwrap().1);
    let url = format!("{scheduler}/api/v1/{path}");
    let request = rebundle_client::http_client(&url, None).unwrap().request(method, &url);
    let request = request.header("idempotency-key", rebundle_testkit::new_key());
    request.header("authorization", session).send().await.unwrap().status().as_u16()
}

#[test]
fn a_restore_revives_no_link_that_was_signed_out_and_ends_no_other() {
    // The data bucket tells of the first loss, and the notes of the second.
    for (restored, has_notes) in [("cluster/store/rebundle-state", false), ("cluster/store", true)]
    {
        let mut cluster = Cluster::start("");
        let [ended, other] = [(); 2].map(|()| cluster.ok("web").stdout);
        let ask = |cluster: &Cluster, link: &str, method, path: &str| {
            cluster.block_on(with_session(&cluster.connection().schedulers[0], link, method, path))
        };
        cluster.kill();
        let (restored, backup) = (cluster.path(restored), cluster.path("backup"));
        copy(&restored, &backup);
        cluster.up("");
        assert_eq!(ask(&cluster, &ended, Method::DELETE, "sessions"), 200);
        cluster.kill();
        fs::remove_dir_all(&restored).unwrap();
        fs::rename(&backup, &restored).unwrap();
        if !has_notes {
            fs::remove_dir_all(cluster.path("cluster/nodes")).unwrap();
        }
        let accepting = Shell::default().env("REBUNDLE_ACCEPT_OLDER_STATE", "1");
        let up = accepting.spawn(&format!("up --dir '{}'", cluster.path("cluster").display()));
        up.until_it_says("Ready in");
        assert_eq!(ask(&cluster, &ended, Method::GET, "runs"), 401);
        assert_eq!(ask(&cluster, &other, Method::GET, "runs"), 200);
    }
}

#[test]
fn a_sign_out_that_only_a_standby_remembers_holds_once_it_has_started() {
    let layout = Layout { catalogs: 1, workers: 0, ..Layout::default() };
    let cluster = Deployment::set_up(Shell::default(), layout, |_| {});
    let [store, catalog, first, second] =
        ["store", "catalog-1", "scheduler-1", "scheduler-2"].map(|name| cluster.node(name));
    let (buckets, backup) = (store.disk.clone(), cluster.path("backup"));
    copy(&buckets, &backup);
    let start = |scheduler: &rebundle_testkit::Node| {
        catalog.start();
        scheduler.start();
        cluster.until_whole();
    };
    start(first);
    let [ended, other] = [(); 2].map(|()| cluster.ok("web").stdout);
    let ask = |node: &rebundle_testkit::Node, link, method, path| {
        cluster.block_on(with_session(&node.url(), link, method, path))
    };
    assert_eq!(ask(first, &ended, Method::DELETE, "sessions"), 200);

    [first, catalog, store].iter().for_each(|node| node.kill());
    fs::remove_dir_all(&buckets).unwrap();
    fs::rename(&backup, &buckets).unwrap();
    cluster.accept_older_state();
    store.start();
    start(second);
    first.start();
    eventually("the link ends", || match ask(second, &ended, Method::GET, "runs") {
        401 => Ok(()),
        status => Err(status),
    });
    assert_eq!(ask(second, &other, Method::GET, "runs"), 200);
}

#[test]
fn a_standby_refuses_a_link_that_was_signed_out() {
    let cluster = Cluster::start("--schedulers 2");
    let [ended, other] = [(); 2].map(|()| cluster.ok("web").stdout);
    let [active, standby] = [true, false]
        .map(|active| cluster.node(Role::Scheduler, |it| it.active == active).url.unwrap());
    assert_eq!(cluster.block_on(with_session(&active, &ended, Method::DELETE, "sessions")), 200);
    let health = |link| cluster.block_on(with_session(&standby, link, Method::GET, "health"));
    eventually("it refuses", || (health(&ended) == 401).then_some(()).ok_or("it answers"));
    assert_eq!(health(&other), 200);
}

#[test]
fn an_address_that_a_local_cluster_has_signed_ends_with_its_analyst() {
    let cluster = with_analysts("");
    let (hers, file) = (read_json(&cluster, "ann.json").store, file_of(&cluster, "first.0.0"));
    let http = rebundle_client::http_client(&hers.endpoint, None).unwrap();
    let address = cluster.block_on(signed_address(&http, &hers, file.as_ref()));
    let status = || cluster.block_on(async { http.get(&address).send().await }).unwrap().status();
    assert_eq!(status(), 200);
    cluster.ok("user revoke ann");
    eventually("it ends", || (status() == 403).then_some(()).ok_or("it works"));
    let refusal = cluster.block_on(async { http.get(&address).send().await?.text().await });
    assert!(refusal.unwrap().contains("revoked"));
}

#[test]
fn an_address_at_an_outside_store_ends_with_its_analyst() {
    let shell = Shell::default();
    let store_file = shell.path("store.toml");
    let layout =
        Layout { schedulers: 1, catalogs: 1, workers: 0, private_state: true, ..Layout::default() };
    let cluster = Deployment::start(shell, layout, |settings| {
        let store = fs::read_to_string(&store_file).unwrap();
        let store: rebundle_store::Config = toml::from_str(&store).unwrap();
        settings.read_only_store = Some(store.read_only_access().into());
    });
    cluster.ok("user add ann");
    let ann = fs::read(cluster.path("ann.json")).unwrap();
    let hers = serde_json::from_slice::<Connection>(&ann).unwrap().store;
    let http = rebundle_client::http_client(&hers.endpoint, None).unwrap();
    let address = cluster.block_on(signed_address(&http, &hers, "identity.json"));
    let status = || cluster.block_on(async { http.get(&address).send().await }).unwrap().status();
    assert_eq!(status(), 200);
    cluster.ok("user revoke ann");
    assert_eq!(status(), 403);
}

async fn signed_address(http: &reqwest::Client, keys: &StoreAccess, key: &str) -> String {
    let place = rebundle_s3::Place::of(keys, &keys.bucket).unwrap();
    let (url, signed) = place.request(&Method::GET, &format!("/{key}")).await.unwrap();
    let request = http.get(url).headers(signed).header(rebundle_s3::ACCEPTS_SIGNED_URL, "1");
    request.send().await.unwrap().headers()["location"].to_str().unwrap().to_owned()
}

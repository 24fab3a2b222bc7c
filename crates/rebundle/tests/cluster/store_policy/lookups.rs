//! What the catalog, `verify` and `gc` make of a store that hides, denies or withholds a file.

use object_store::ObjectStoreExt;
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use rebundle_model::connection::StoreAccess;
use rebundle_model::layout;
use rebundle_testkit::{Condition, Deployment, Proxy, USERS, eventually, numbers, processes};
use serde_json::Value;

use super::cut_off::{keys, link, store};
use super::start;

/// A failure that the store's client does not go on trying for half a minute.
const FAILS: (&str, &str) = ("410 Gone", "InternalError");

#[test]
fn a_lookup_that_stays_refused_fails_its_bundle_and_the_run_can_be_resumed() {
    let cluster = start();
    let proxy = &link(&cluster, "catalog-1").proxy;
    proxy.set(Condition::Refuses(("HEAD", "/r.1000."), ("403 Forbidden", "AccessDenied")));
    cluster.run("run f.sql --into t --id r").exits(1).says("2 committed, 1 failed").says("403");
    proxy.set(Condition::Healthy);
    cluster.ok("resume r");
    cluster.ok("wait r");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n));
}

#[test]
fn a_new_file_that_stays_denied_but_listed_is_made_again() {
    let cluster = start();
    let proxy = &link(&cluster, "catalog-1").proxy;
    proxy.set(Condition::Refuses(("HEAD", "/r.1000.0/"), ("404 Not Found", "NoSuchKey")));
    cluster.ok("run f.sql --into t --id r");
    assert_eq!(cluster.json::<Value>("job r.1000.1")["state"], "committed");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n));
}

#[test]
fn a_store_that_denies_all_new_files_leaves_a_run_that_can_be_resumed() {
    let cluster = start();
    let proxy = &link(&cluster, "catalog-1").proxy;
    proxy.set(Condition::Refuses(("HEAD", "/r.1000."), ("404 Not Found", "NoSuchKey")));
    cluster.ok("run f.sql --into t --id r --detach");
    until_ended(&cluster, "r", &[proxy]);
    cluster.run("wait r").exits(1).says("2 committed, 1 failed").says("/r.1000.1/");
    proxy.set(Condition::Healthy);
    cluster.ok("resume r");
    cluster.ok("wait r");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n));
}

#[test]
fn a_source_file_that_stays_denied_fails_its_bundle_by_name_and_the_run_can_be_resumed() {
    let cluster = start();
    let (proxy, key) = (&link(&cluster, "worker-1").proxy, keys(&cluster, "uploads/").remove(0));
    let key = &*key.leak();
    proxy.set(Condition::Refuses(("", key), ("404 Not Found", "NoSuchKey")));
    cluster.ok("run f.sql --into t --id r --detach");
    until_ended(&cluster, "r", &[proxy]);
    cluster.run("wait r").exits(1).says("2 committed, 1 failed").says(key);
    proxy.set(Condition::Healthy);
    cluster.ok("resume r");
    cluster.ok("wait r");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n));
}

#[test]
fn a_file_that_gets_a_5xx_for_good_is_given_up_on_but_not_in_an_outage_or_for_throttling() {
    use rebundle_s3::ErrorKind::{self, Denied, Throttled, Transient};
    let cluster = start();
    let key = &*keys(&cluster, "uploads/").remove(0).leak();
    let access = cluster.client().connection().store.clone();
    let verdict = async |failing, answer| {
        let proxy = Proxy::start(access.endpoint["http://".len()..].parse().unwrap()).await;
        proxy.set(Condition::Refuses(("GET", failing), answer));
        let endpoint = proxy.url();
        let store = rebundle_s3::connect(&StoreAccess { endpoint, ..access.clone() }).unwrap();
        let read = rebundle_s3::get(&store, &key.into(), Default::default()).await;
        ErrorKind::of(&read.unwrap_err())
    };
    let verdicts = cluster.block_on(futures::future::join_all([
        verdict(key, ("500 Internal Server Error", "InternalError")),
        verdict(key, ("503 Service Unavailable", "SlowDownRead")),
        verdict("", ("500 Internal Server Error", "InternalError")),
        verdict(key, ("503 Slow Down", "SlowDown")),
    ]));
    assert_eq!(verdicts, [Denied, Denied, Transient, Throttled]);
}

#[test]
fn a_file_that_the_store_cannot_read_is_not_said_to_have_changed() {
    let cluster = start();
    let key = &*keys(&cluster, "uploads/").remove(0).leak();
    link(&cluster, USERS).proxy.set(Condition::Refuses(("", key), ("404 Not Found", "NoSuchKey")));
    let failed = cluster.run("query 'select sum(n) from numbers'");
    assert!(!failed.stderr.contains("has changed"), "{}", failed.stderr);
    failed.says(&format!("the store lists {key}, but cannot read it"));
}

#[test]
fn an_append_replaces_a_file_that_the_store_cannot_read() {
    std::thread::scope(|scope| {
        for (method, answer) in [
            ("HEAD", ("500 Internal Server Error", "InternalError")),
            ("GET", ("404 Not Found", "NoSuchKey")),
        ] {
            scope.spawn(move || {
                let cluster = start();
                let key = &*keys(&cluster, "uploads/").remove(0).leak();
                cluster.spoil(Condition::Refuses((method, key), answer), |it| it.to == "store");
                let append = cluster.spawn("import numbers numbers --append");
                let failures = || cluster.links.iter().map(|it| it.proxy.spoiled()).sum();
                while_it_asks(failures, 2000, || !processes::is_alive(append.pid()));
                append.finish().exits(0);
                cluster.ok("run f.sql --into t");
                assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n));
            });
        }
    });
}

#[test]
fn an_outage_only_delays_a_diff() {
    let cluster = start();
    cluster.ok("run f.sql --into t --id old");
    cluster.write("g.sql", "select block_number, n + 1 as n from numbers");
    let proxy = &link(&cluster, "worker-1").proxy;
    for (run, files) in [("own", "/own.1000.0/"), ("held", "/old.1000.0/")] {
        let before = proxy.spoiled();
        proxy.set(Condition::Refuses(("GET", files), FAILS));
        cluster.ok(&format!("run g.sql --into t --id {run} --diff --detach"));
        eventually("it has waited through many tries", || {
            let status: Value = cluster.json(&format!("status {run}"));
            assert!(status["ended_at"].is_null(), "{status}");
            let waits = proxy.spoiled() > before + 30 && status["waiting_for"] == "store";
            waits.then_some(()).ok_or(status)
        });
        proxy.set(Condition::Healthy);
        cluster.ok(&format!("wait {run}"));
        assert!(cluster.ok(&format!("logs {run}")).stdout.contains(files));
    }
}

/// With a submit whose check of hashes has met failures of these requests.
fn waiting_for_hashes(failing: (&'static str, &'static str), then: impl FnOnce(&Deployment)) {
    let cluster = start();
    let hash = "sha256(concat(block_number, '-', n)) as transaction_hash";
    cluster.write("txs.sql", format!("select block_number, {hash} from numbers"));
    cluster.ok("run txs.sql --into txs --id made");
    cluster.write("g.sql", "select a.* from txs a join txs b using (transaction_hash)");
    let proxy = &link(&cluster, "worker-1").proxy;
    proxy.set(Condition::Refuses(failing, FAILS));
    let submit = cluster.spawn("run g.sql --into t");
    eventually("the catalog asks again", || {
        let log = cluster.node("catalog-1").log();
        (log.matches("waits for the store").count() > 3).then_some(()).ok_or(log)
    });
    then(&cluster);
    proxy.set(Condition::Healthy);
    submit.finish().exits(0);
}

#[test]
fn an_outage_only_delays_the_check_of_a_submits_hashes() {
    waiting_for_hashes(("PUT", "/hashes/"), |_| {});
}

#[test]
fn a_check_of_hashes_that_waits_for_a_file_holds_up_no_later_one() {
    waiting_for_hashes(("GET", "/made.1000.0/"), |cluster| {
        cluster.ok("run txs.sql --into txs --rewrite");
        cluster.ok("run g.sql --into later");
    });
}

fn until_ended(cluster: &Deployment, run: &str, proxies: &[&Proxy]) {
    let denials = || proxies.iter().map(|it| it.spoiled()).sum();
    let has_ended = || !cluster.json::<Value>(&format!("status {run}"))["ended_at"].is_null();
    while_it_asks(denials, 400, has_ended);
}

/// Waits for as long as the store is asked again, up to a number of requests.
fn while_it_asks(denials: impl Fn() -> u64, most: u64, has_ended: impl Fn() -> bool) {
    while !has_ended() {
        let before = denials();
        assert!(before < most, "it goes on asking");
        eventually("it asks or ends", || {
            (denials() > before || has_ended()).then_some(()).ok_or(before)
        });
    }
}

#[test]
fn an_old_file_that_stays_denied_is_replaced_by_a_rerun_and_fails_a_rollback_for_now() {
    let cluster = start();
    cluster.write("g.sql", "select block_number, n * 2 as n from numbers");
    for line in
        ["f.sql --into kept --id a-old", "f.sql --into t --id b-old", "g.sql --into t --id bad"]
    {
        cluster.ok(&format!("run {line}"));
    }
    let proxies = ["catalog-1", "worker-1"].map(|node| &link(&cluster, node).proxy);
    let denies = Condition::Refuses(("", "-old.1000.0/"), ("404 Not Found", "NoSuchKey"));
    proxies.iter().for_each(|it| it.set(denies));
    cluster.ok("run f.sql --into kept --id rerun --detach");
    cluster.ok("rollback bad --id undo --detach");
    ["rerun", "undo"].iter().for_each(|run| until_ended(&cluster, run, &proxies));
    cluster.ok("wait rerun");
    cluster.ok("verify kept");
    cluster.run("wait undo").exits(1).says("/b-old.1000.0/");

    proxies.iter().for_each(|it| it.set(Condition::Healthy));
    cluster.ok("resume undo");
    cluster.ok("wait undo");
    for table in ["kept", "t"] {
        assert_eq!(cluster.numbers(table), numbers(0..3, |n| n));
    }
}

#[test]
fn a_file_that_is_denied_but_listed_fails_no_rollback_and_no_publish() {
    let cluster = start();
    cluster.write("g.sql", "select block_number, n * 2 as n from numbers");
    for line in
        ["f.sql --into t --id old", "g.sql --into t --id bad", "g.sql --into next --id old2"]
    {
        cluster.ok(&format!("run {line}"));
    }
    let proxy = &link(&cluster, "catalog-1").proxy;
    proxy.set(Condition::Refuses(("HEAD", "/data/old"), ("404 Not Found", "NoSuchKey")));
    let commands = ["rollback bad", "publish next --as live"].map(|line| cluster.spawn(line));
    // Six files, each twice a second, for longer than the catalog once took to give one up.
    eventually("the files are denied", || (proxy.spoiled() > 96).then_some(()).ok_or("too few"));
    proxy.set(Condition::Healthy);
    commands.into_iter().for_each(|command| drop(command.finish().exits(0)));
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n));
    assert_eq!(cluster.numbers("live"), numbers(0..3, |n| n * 2));
}

#[test]
fn verify_names_a_file_that_cannot_be_read_but_blames_no_file_for_an_outage() {
    let cluster = start();
    cluster.ok("run f.sql --into t --id r");
    let proxy = &link(&cluster, "worker-1").proxy;
    proxy.set(Condition::Refuses(("GET", "/r.1000.0/"), FAILS));
    let verified: Value = cluster.run("verify t --json").exits(1).json();
    let [damage] = &verified["damaged"].as_array().unwrap()[..] else { panic!("{verified}") };
    assert_eq!(damage["first_block"], 1000);

    proxy.set(Condition::Refuses(("GET", ""), FAILS));
    let verify = cluster.spawn("verify t --json");
    verify.until_it_says("the store failed");
    proxy.set(Condition::Healthy);
    assert_eq!(verify.finish().exits(0).json::<Value>()["damaged"], Value::Array(Vec::new()));
}

#[test]
fn gc_aborts_an_upload_that_the_store_lists_only_by_its_key_even_if_that_key_was_committed() {
    let cluster = start();
    cluster.ok("run f.sql --into t --id r");
    let (store, key) = (store(&cluster), keys(&cluster, "/r.1000.0/").remove(0));
    let (mark, path) = (format!("{key}{}", layout::BEGUN).into(), Path::from(key));
    cluster.block_on(store.put(&mark, "".into())).unwrap();
    let upload = cluster.block_on(store.create_multipart(&path)).unwrap();

    // That reads as an empty list.
    let none = Condition::Refuses(("GET", "uploads=&X-Amz"), ("200 OK", ""));
    let proxy = &link(&cluster, "catalog-1").proxy;
    proxy.set(none);
    cluster.ok("gc");
    assert!(proxy.spoiled() > 0);
    assert!(cluster.block_on(store.put_part(&path, &upload, 0, "part".into())).is_err());
    assert_eq!(keys(&cluster, layout::BEGUN), [""; 0]);
    cluster.ok("verify t");
}

#[test]
fn a_catalog_that_is_still_checking_its_store_gives_errors_in_icebergs_shape() {
    let cluster = start();
    let catalog = cluster.node("catalog-1");
    catalog.kill();
    link(&cluster, "catalog-1").proxy.set(Condition::Cut);
    catalog.start();
    let url = format!("{}/iceberg/v1/config", catalog.url());
    let http = rebundle_client::http_client(&url, None).unwrap();
    let ask = || cluster.block_on(async { http.get(&url).send().await?.json::<Value>().await });
    let answer = eventually("the catalog listens", ask);
    assert_eq!(answer["error"]["type"], "NotAuthorizedException", "{answer}");
}

#[test]
fn an_outage_only_delays_verify_an_import_a_publish_and_a_refusal() {
    let cluster = start();
    cluster.ok("run f.sql --into t");
    cluster.ok("run f.sql --into next");
    cluster.ok("export t files");
    cluster.ok("run f.sql --into short --blocks 0:1000");
    cluster.ok("export short fewer");
    cluster.ok("import whole files");
    let proxy = &link(&cluster, "worker-1").proxy;
    proxy.set(Condition::Refuses(("GET", ""), FAILS));
    let lines = ["verify t", "import copy files", "publish next --as live", "import whole fewer"];
    let mut commands = lines.map(|line| cluster.spawn(line));
    commands[..2].iter().for_each(|it| it.until_it_says("the store failed"));
    while proxy.spoiled() < 1000 {
        let before = proxy.spoiled();
        assert!(!commands[..2].iter_mut().any(|it| it.has_ended()));
        eventually("they ask again", || (proxy.spoiled() > before).then_some(()).ok_or(before));
    }
    proxy.set(Condition::Healthy);
    for (command, code) in commands.into_iter().zip([0, 0, 0, 2]) {
        command.finish().exits(code);
    }
    let count = cluster.ok("query 'select count(*) = (select count(*) from t) as same from copy'");
    assert!(count.stdout.contains("true"));
}

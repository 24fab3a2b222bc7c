//! Nothing rests on a write that the store did not acknowledge, or on one answer of 404.

use futures::TryStreamExt;
use object_store::aws::AmazonS3;
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_model::api::tables::TableDetail;
use rebundle_testkit::{Condition, Deployment, Link, eventually, numbers};
use serde_json::Value;

use super::start;

pub(super) fn store(cluster: &Deployment) -> AmazonS3 {
    rebundle_s3::connect(&cluster.client().connection().store).unwrap()
}

pub(super) fn link<'a>(cluster: &'a Deployment, node: &str) -> &'a Link {
    cluster.links.iter().find(|link| link.from == node && link.to == "store").unwrap()
}

pub(super) fn keys(cluster: &Deployment, part: &str) -> Vec<String> {
    let keys = store(cluster).list(None).map_ok(|object| object.location.to_string());
    let keys: Vec<String> = cluster.block_on(keys.try_collect()).unwrap();
    keys.into_iter().filter(|key| key.contains(part)).collect()
}

/// The rows that a reader finds at a location, by its metadata. Every file of that must be there.
fn rows_at(cluster: &Deployment, location: &str) -> u64 {
    let store = store(cluster);
    let read = |url: &str| {
        let path = url.splitn(4, '/').nth(3).unwrap().into();
        cluster.block_on(async { store.get(&path).await?.bytes().await }).expect(url)
    };
    let hint = read(&format!("{location}/metadata/version-hint.text"));
    let document =
        read(&format!("{location}/metadata/v{}.metadata.json", str::from_utf8(&hint).unwrap()));
    let document: Value = serde_json::from_slice(&document).unwrap();
    let snapshot = document["snapshots"].as_array().unwrap().last().unwrap();
    let list = read(snapshot["manifest-list"].as_str().unwrap());
    let list =
        iceberg::spec::ManifestList::parse_with_version(&list, iceberg::spec::FormatVersion::V2);
    list.unwrap().entries().iter().for_each(|manifest| drop(read(&manifest.manifest_path)));
    snapshot["summary"]["total-records"].as_str().unwrap().parse().unwrap()
}

fn location(cluster: &Deployment, table: &str) -> String {
    cluster.json::<TableDetail>(&format!("table {table}")).iceberg.unwrap().location
}

fn rows_in(bundles: u64) -> u64 {
    numbers(0..bundles, |n| n).len() as u64
}

#[test]
fn an_object_whose_reply_was_lost_may_be_lost_too() {
    let cluster = start();
    let kinds = [
        ("catalog-1", "/uploads/"),
        ("worker-1", "/data/"),
        ("catalog-1", "-m0-"),
        ("catalog-1", "-list-"),
        ("catalog-1", ".metadata.json"),
        ("catalog-1", "/wal/"),
    ];
    for (n, (node, kind)) in kinds.into_iter().enumerate() {
        let proxy = &link(&cluster, node).proxy;
        proxy.strike_next(Condition::HalfKeeps(kind));
        cluster.import_numbers(&format!("source{n}"), 0..2);
        cluster.write("f.sql", format!("select block_number, n from source{n}"));
        cluster.ok(&format!("run f.sql --into t{n}"));
        let location = location(&cluster, &format!("t{n}"));
        let [key] = &proxy.half_kept()[..] else { panic!("nothing like {kind} was written") };
        cluster.block_on(store(&cluster).delete(&key.as_str().into())).unwrap();
        assert_eq!(rows_at(&cluster, &location), rows_in(2), "{kind}");
    }
    for node in ["catalog-1", "scheduler-1"] {
        cluster.node(node).kill();
        cluster.node(node).start();
    }
    cluster.until_whole();
    for n in 0..kinds.len() {
        assert_eq!(cluster.numbers(&format!("t{n}")), numbers(0..2, |n| n));
        cluster.write("f.sql", format!("select block_number, n from source{n}"));
        cluster.ok(&format!("run f.sql --into again{n}"));
    }
}

#[test]
fn a_location_has_a_runs_rows_once_the_command_has_exited() {
    let cluster = start();
    cluster.ok("run f.sql --into t --blocks 0:1000");
    let (location, proxy) = (location(&cluster, "t"), &link(&cluster, "catalog-1").proxy);
    proxy.set(Condition::Refuses(("PUT", "/metadata/"), ("403 Forbidden", "AccessDenied")));
    cluster.ok("run f.sql --into t --id r --detach");
    cluster.run("wait r --give-up-after 1s").exits(4);
    proxy.set(Condition::Healthy);
    cluster.ok("wait r");
    assert_eq!(rows_at(&cluster, &location), rows_in(3));
}

#[test]
fn table_gives_a_location_with_every_commit_whatever_became_of_its_hint() {
    let cluster = start();
    cluster.ok("run f.sql --into t --blocks 0:1000");
    let refusal = Condition::Refuses(("PUT", ".2000.0/"), ("403 Forbidden", "AccessDenied"));
    link(&cluster, "worker-1").proxy.set(refusal);
    cluster.run("run f.sql --into t --id r").exits(1);
    assert_eq!(rows_at(&cluster, &location(&cluster, "t")), rows_in(2));

    // The first generation has been collected, and an overwrite has destroyed the hint.
    for key in [keys(&cluster, "/v1.metadata"), keys(&cluster, "version-hint")].concat() {
        cluster.block_on(store(&cluster).delete(&key.into())).unwrap();
    }
    assert_eq!(rows_at(&cluster, &location(&cluster, "t")), rows_in(2));
    assert_eq!(keys(&cluster, "/v1.metadata"), [""; 0], "the history began again");
}

#[test]
fn a_store_that_denies_its_files_for_a_while_fails_no_bundle() {
    let cluster = start();
    let proxy = &link(&cluster, "worker-1").proxy;
    proxy.set(Condition::Refuses(("GET", ".parquet "), ("404 Not Found", "NoSuchKey")));
    cluster.ok("run f.sql --into t --id r --detach");
    // More than all the tries of all the bundles.
    eventually("the reads are denied", || (proxy.spoiled() > 12).then_some(()).ok_or("too few"));
    proxy.set(Condition::Healthy);
    cluster.ok("wait r");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n));
}

#[test]
fn the_location_of_a_table_with_no_commit_has_metadata() {
    let cluster = start();
    let refusal = Condition::Refuses(("PUT", "/data/"), ("403 Forbidden", "AccessDenied"));
    link(&cluster, "worker-1").proxy.set(refusal);
    cluster.run("run f.sql --into t").exits(1);
    location(&cluster, "t");
    assert_eq!([".metadata.json", "version-hint"].map(|it| keys(&cluster, it).len()), [1, 1]);
}

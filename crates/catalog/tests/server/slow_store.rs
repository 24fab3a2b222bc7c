//! A store that leaves some of the catalog's requests unanswered.

use std::time::Duration;

use object_store::ObjectStoreExt;
use rebundle_model::connection::StoreAccess;
use rebundle_model::{TableId, layout};
use rebundle_testkit::{Condition, Proxy};

use crate::cluster::{Cluster, DEADLINE, id};

async fn behind_a_proxy(access: StoreAccess) -> (Cluster, Proxy) {
    let target = access.endpoint.trim_start_matches("http://").trim_end_matches('/');
    let proxy = Proxy::start(target.parse().unwrap()).await;
    (Cluster::start(StoreAccess { endpoint: proxy.url(), ..access }).await, proxy)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_is_described_while_reads_of_its_metadata_hang() {
    let (access, _running) = crate::stand_in().await;
    let reads = format!("GET /{}/tables/", access.bucket).leak();
    let (mut cluster, proxy) = behind_a_proxy(access).await;
    cluster.write("first", "swaps").await;
    let sound = cluster.client.table(&id("swaps")).await.unwrap().iceberg;
    proxy.set(Condition::Stalls(reads, 1));
    assert_eq!(cluster.client.table(&id("swaps")).await.unwrap().iceberg, sound);
    assert!(proxy.spoiled() > 0);

    proxy.set(Condition::Healthy);
    cluster.write("second", "swaps").await;
    assert_ne!(cluster.client.table(&id("swaps")).await.unwrap().iceberg, sound);
}

/// How the requests begin for those of a table's metadata files whose names start like this.
fn requests(cluster: &Cluster, method: &str, table: TableId, name: &str) -> &'static str {
    format!("{method} /{}/{}/{name}", cluster.identity.store.bucket, layout::metadata(table)).leak()
}

/// Gives `swaps` two bundles, each in a manifest of its own, and their metadata.
async fn two_manifests(cluster: &mut Cluster) -> TableId {
    let table = cluster.open("first", "swaps", 0..701).await;
    for job in ["first.0.0", "first.700000.0"] {
        let commit = cluster.stage(table, job, 1).await;
        assert_eq!(cluster.commit(&[commit]).await, [crate::COMMITTED]);
    }
    cluster.client.table(&id("swaps")).await.unwrap();
    table
}

async fn until(is_so: impl AsyncFn() -> bool) {
    let wait = async {
        while !is_so().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(DEADLINE, wait).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_manifest_is_raced_under_another_name() {
    let (access, _running) = crate::stand_in().await;
    let (mut cluster, proxy) = behind_a_proxy(access).await;
    let table = cluster.write("first", "swaps").await;
    cluster.client.table(&id("swaps")).await.unwrap();
    proxy.strike_next(Condition::Stalls(requests(&cluster, "PUT", table, "2-m0-"), u64::MAX));
    cluster.write("second", "swaps").await;
    assert_eq!(cluster.iceberg_runs("swaps").await, ["first", "second"]);
    assert_eq!((proxy.spoiled(), proxy.hedges()), (1, 0));
    assert!(!cluster.client.mend_metadata(&id("swaps")).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn manifests_are_written_while_the_last_list_is_read_and_other_tables_go_on() {
    let (access, _running) = crate::stand_in().await;
    let (mut cluster, proxy) = behind_a_proxy(access).await;
    let table = two_manifests(&mut cluster).await;
    proxy.set(Condition::Stalls(requests(&cluster, "GET", table, "1-list-"), 1));
    cluster.write("second", "swaps").await;
    until(async || cluster.objects(table).await.iter().any(|it| it.contains("/2-m0-"))).await;
    for other in (0..64).map(|n| format!("other{n}")) {
        cluster.write(&other, &other).await;
        assert_eq!(cluster.iceberg_runs(&other).await, [other]);
    }
    assert!(!cluster.objects(table).await.iter().any(|it| it.contains("/2-list-")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_generation_whose_last_list_is_lost_has_the_unchanged_bundles_too() {
    let (access, _running) = crate::stand_in().await;
    let mut cluster = Cluster::start(access).await;
    let table = two_manifests(&mut cluster).await;
    let list = cluster.objects(table).await.into_iter().find(|it| it.contains("-list-")).unwrap();
    cluster.bucket.delete(&format!("{}/{list}", layout::table(table)).into()).await.unwrap();

    cluster.write("second", "swaps").await;
    let url = cluster.client.table(&id("swaps")).await.unwrap().iceberg.unwrap().metadata_location;
    let key = url.unwrap().splitn(4, '/').nth(3).unwrap().into();
    let document = cluster.bucket.get(&key).await.unwrap().bytes().await.unwrap();
    let document: serde_json::Value = serde_json::from_slice(&document).unwrap();
    assert_eq!(document["snapshots"][1]["summary"]["total-data-files"], "2");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_collection_asks_again_if_the_list_of_unfinished_uploads_does_not_come() {
    let (access, _running) = crate::stand_in().await;
    let listing = format!("GET /{}/?uploads", access.bucket).leak();
    let (cluster, proxy) = behind_a_proxy(access).await;
    proxy.strike_next(Condition::Stalls(listing, u64::MAX));
    cluster.client.gc().await.unwrap();
    assert_eq!((proxy.spoiled(), proxy.hedges()), (1, 1));
}

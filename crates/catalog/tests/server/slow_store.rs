//! A store that leaves some of the catalog's requests unanswered.

use rebundle_model::connection::StoreAccess;
use rebundle_testkit::{Condition, Proxy};

use crate::cluster::{Cluster, id};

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

#[tokio::test(flavor = "multi_thread")]
async fn a_collection_asks_again_if_the_list_of_unfinished_uploads_does_not_come() {
    let (access, _running) = crate::stand_in().await;
    let listing = format!("GET /{}/?uploads", access.bucket).leak();
    let (cluster, proxy) = behind_a_proxy(access).await;
    proxy.strike_next(Condition::Stalls(listing, u64::MAX));
    cluster.client.gc().await.unwrap();
    assert_eq!((proxy.spoiled(), proxy.hedges()), (1, 1));
}

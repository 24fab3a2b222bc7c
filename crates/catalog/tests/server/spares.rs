//! An upload outlasts an address of 0.1.0 that overwrites it.

use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use rebundle_model::api::nodes::Role;
use rebundle_model::connection::StoreAccess;
use rebundle_model::layout;
use rebundle_model::state::Change;
use rebundle_node::Node;
use rebundle_testkit::{Condition, Proxy};
use serde_json::json;

use crate::cluster::Cluster;

/// Restarts the catalog as one that knows of addresses which last until then.
async fn exposed_until(cluster: Cluster, until: u64) -> Cluster {
    cluster.node.stop();
    let node = Node::start(Role::Catalog, cluster.node.settings().clone()).await.unwrap();
    let record = Change::put("spares".into(), &json!({"sources": ["logs"], "until": until}));
    node.take_over().await.unwrap().commit(vec![record]).await.unwrap();
    node.stop();
    cluster.restart().await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_overwritten_upload_is_read_from_its_spare_and_put_back_in_the_end() {
    let (access, _running) = crate::stand_in().await;
    let cluster = Cluster::start(access).await;
    let (store, digest) = (cluster.bucket.clone(), xxhash_rust::xxh3::xxh3_128(b"sound"));
    let key = Path::from(format!("uploads/default/logs/{digest:032x}.1.parquet"));
    let etag = store.put(&key, "sound".into()).await.unwrap().e_tag.unwrap();
    let spare = layout::spare(key.as_ref()).into();
    let until_spare_is_gone = async || {
        let wait = async {
            while store.head(&spare).await.is_ok() {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(Duration::from_mins(2), wait).await.unwrap();
    };
    let read = async || rebundle_s3::read_range(&store, &key, &etag, 0..5).await.unwrap().0;

    let cluster = exposed_until(cluster, rebundle_node::now().wall.0 + 86_400_000).await;
    store.put(&key, "other".into()).await.unwrap();
    assert_eq!(read().await, "sound");

    let _cluster = exposed_until(cluster, 0).await;
    until_spare_is_gone().await;
    assert_eq!(read().await, "sound");
}

/// Which of two uploads have a spare once the catalog serves, if the store gives that answer to the
/// first copy until it has done so `times` times.
async fn spared_despite(answer: (&'static str, &'static str), times: u64) -> [bool; 2] {
    let (access, _running) = crate::stand_in().await;
    let proxy = Proxy::start(access.endpoint["http://".len()..].parse().unwrap()).await;
    let endpoint = proxy.url();
    let cluster = Cluster::start(StoreAccess { endpoint, ..access }).await;
    let (store, digest) = (cluster.bucket.clone(), xxhash_rust::xxh3::xxh3_128(b"sound"));
    let keys = [1, 2].map(|it| format!("uploads/default/logs/{digest:032x}.{it}.parquet"));
    for key in &keys {
        store.put(&key.as_str().into(), "sound".into()).await.unwrap();
    }
    let spares = keys.map(|key| &*layout::spare(&key).leak());
    proxy.set(Condition::Refuses(("PUT", spares[0]), answer));
    let heal = async {
        while proxy.spoiled() < times {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        proxy.set(Condition::Healthy);
        std::future::pending().await
    };
    let _cluster = tokio::select! {
        cluster = exposed_until(cluster, rebundle_node::now().wall.0 + 86_400_000) => cluster,
        never = heal => never,
    };
    [store.head(&spares[0].into()).await.is_ok(), store.head(&spares[1].into()).await.is_ok()]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_catalog_serves_only_once_it_has_made_every_spare_that_the_store_takes() {
    assert_eq!(spared_despite(("410 Gone", "InternalError"), 4).await, [true, true]);
    assert_eq!(spared_despite(("403 Forbidden", "AccessDenied"), u64::MAX).await, [false, true]);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue")]
async fn known_issue_an_upload_in_a_full_bucket_has_a_spare() {
    let full = ("400 Bad Request", "XMinioAdminBucketQuotaExceeded");
    assert!(spared_despite(full, u64::MAX).await[0], "known issue: it has no room");
}

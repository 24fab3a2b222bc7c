//! An upload outlasts an address of 0.1.0 that overwrites it.

use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use rebundle_model::api::nodes::Role;
use rebundle_model::api::users::{NewUser, NewUserFlags};
use rebundle_model::connection::StoreAccess;
use rebundle_model::layout;
use rebundle_model::state::Change;
use rebundle_node::{Halt, Node, Settings};
use rebundle_testkit::{Condition, Proxy};
use serde_json::json;

use crate::cluster::{Cluster, id};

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
async fn the_state_stays_in_format_1_until_every_spare_is_made_or_the_addresses_have_expired() {
    let (full, forbidden) =
        (("400 Bad Request", "XMinioAdminBucketQuotaExceeded"), ("403 Forbidden", "AccessDenied"));
    for (refusal, cause, is_mended) in [(full, "is full", true), (forbidden, "403", false)] {
        let (access, (server, _dir)) = crate::stand_in().await;
        let proxy = Proxy::start(access.endpoint["http://".len()..].parse().unwrap()).await;
        let for_analysts =
            |it: &mut Settings| it.read_only_store = Some(server.read_only_access().into());
        let cluster =
            Cluster::start_with(StoreAccess { endpoint: proxy.url(), ..access }, for_analysts)
                .await;
        let (store, digest) = (cluster.bucket.clone(), xxhash_rust::xxh3::xxh3_128(b"sound"));
        let keys = [1, 2].map(|it| format!("uploads/default/logs/{digest:032x}.{it}.parquet"));
        for key in &keys {
            store.put(&key.as_str().into(), "sound".into()).await.unwrap();
        }
        let spares = keys.map(|key| &*layout::spare(&key).leak());
        let has = async |spare: &str| store.head(&spare.into()).await.is_ok();
        let analyst = NewUser { name: id("ann"), writable: vec![id("logs")] };
        cluster.client.add_user(&analyst, NewUserFlags { direct: true }).await.unwrap();
        let now = rebundle_node::now().wall.0;
        as_left_by_the_first_release(&cluster, now).await;
        proxy.set(Condition::Refuses(("PUT", spares[1]), refusal));

        let start = async |role| {
            let mut settings = cluster.node.settings().clone();
            settings.listen = ([127, 0, 0, 1], 0).into();
            Node::start(role, settings).await.unwrap()
        };
        let (catalog, scheduler) = (start(Role::Catalog).await, start(Role::Scheduler).await);
        let halt = tokio::select! {
            halt = rebundle_catalog::serve(catalog.clone()) => halt.unwrap_err(),
            _ = scheduler.take_over() => panic!("the scheduler has upgraded its state"),
        };
        let Halt(problem) = halt.downcast().unwrap();
        assert!(problem.message.contains(cause), "{problem}");
        assert!(catalog.is_in_format_1().await.unwrap());
        assert_eq!(catalog.state_reader().scan("migration/").await.unwrap(), []);
        // A full bucket gets its room back.
        assert_eq!(has(spares[0]).await, refusal != full);

        match is_mended {
            true => proxy.set(Condition::Healthy),
            false => as_left_by_the_first_release(&cluster, now - 25 * 3_600_000).await,
        }
        let cluster = cluster.restart().await;
        assert!(!cluster.node.is_in_format_1().await.unwrap());
        assert_eq!(has(spares[1]).await, is_mended);
    }
}

/// With an analyst, who was offered places for files of `logs` at that time.
async fn as_left_by_the_first_release(cluster: &Cluster, offered: u64) {
    cluster.node.stop();
    let node = Node::start(Role::Catalog, cluster.node.settings().clone()).await.unwrap();
    let state = node.take_over().await.unwrap();
    assert!(node.has_had_analysts().await.unwrap());
    let done = state.scan("migration/").await.unwrap().into_iter().map(|it| Change::delete(it.0));
    let digest = "0".repeat(32);
    let offer = json!({ "table": "logs", "digest": digest, "at": offered });
    let offer = Change::put(format!("offer/logs/{digest}"), &offer);
    state.commit(done.chain([offer, Change::delete("spares".into())]).collect()).await.unwrap();
    node.stop();
    let identity = json!({ "format": 1, "cluster": cluster.identity.id }).to_string();
    cluster.bucket.put(&"identity.json".into(), identity.into()).await.unwrap();
}

//! The stand-in as a distant store. It is never quicker than it is told to be.

use std::time::{Duration, Instant};

use object_store::ObjectStoreExt;
use object_store::aws::AmazonS3;
use object_store::signer::Signer;
use rebundle_store::{Config, Emulation, Server};
use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_64;

async fn start(delay: Duration, emulation: Emulation) -> (AmazonS3, Server, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let server = Server::start(Config { delay, emulation, ..Config::generate(dir.path()) }).await;
    let server = server.unwrap();
    (rebundle_s3::connect(&server.access()).unwrap(), server, dir)
}

/// Past the client, which would hide what the store does.
async fn get(store: &AmazonS3, key: &str) -> reqwest::Response {
    let url = store.signed_url(http::Method::GET, &key.into(), Duration::from_secs(60)).await;
    reqwest::Client::builder().no_proxy().build().unwrap().get(url.unwrap()).send().await.unwrap()
}

#[tokio::test]
async fn connections_share_the_stores_total_rate() {
    let emulation = Emulation { total_megabytes_per_second: 10, ..Emulation::default() };
    let (store, _server, _dir) = start(Duration::ZERO, emulation).await;
    let put = async |key: &str| store.put(&key.into(), vec![7; 2_000_000].into()).await.unwrap();
    let began = Instant::now();
    tokio::join!(put("a"), put("b"), put("c"));
    assert!(began.elapsed() >= Duration::from_millis(590));
}

#[tokio::test]
async fn a_slow_backend_holds_up_only_its_own_keys() {
    let emulation = Emulation {
        total_megabytes_per_second: 400,
        backends: 4,
        slow_backend_factor: u16::MAX,
        ..Emulation::default()
    };
    let (store, _server, _dir) = start(Duration::ZERO, emulation).await;
    let keys = Vec::from_iter((0..16).map(|it| it.to_string()));
    let is_slow = |key: &&String| xxh3_64(format!("/rebundle/{key}").as_bytes()).is_multiple_of(4);
    let (slow, others): (Vec<_>, Vec<_>) = keys.iter().partition(is_slow);
    let put = async |key: &str| store.put(&key.into(), vec![7; 1_000_000].into()).await.unwrap();
    tokio::select! {
        biased;
        _ = put(slow[0]) => panic!("that takes ten minutes"),
        _ = futures::future::join_all(others.into_iter().map(|key| put(key))) => {}
    }
}

#[tokio::test]
async fn a_request_takes_the_first_bytes_time_and_its_bodys() {
    let emulation = Emulation { megabytes_per_second: 10, ..Emulation::default() };
    let (store, _server, _dir) = start(Duration::from_millis(100), emulation).await;
    let (body, began) = (vec![7; 3_000_000], Instant::now());
    store.put(&"key".into(), body.clone().into()).await.unwrap();
    assert_eq!(get(&store, "key").await.bytes().await.unwrap(), body);
    assert!(began.elapsed() >= Duration::from_millis(2 * (100 + 290)));
}

#[tokio::test]
async fn requests_are_late() {
    let emulation = Emulation { late_share: 1.0, ..Emulation::default() };
    let ((store, _server, _dir), began) = (start(Duration::ZERO, emulation).await, Instant::now());
    assert_eq!(get(&store, "key").await.status(), 404);
    assert!(began.elapsed() >= Duration::from_secs(1));
}

#[tokio::test]
async fn a_body_stalls_half_way() {
    let (store, server, dir) = start(Duration::ZERO, Emulation::default()).await;
    store.put(&"key".into(), "halfrest".into()).await.unwrap();
    drop(server);
    let emulation = Emulation { stall_share: 1.0, ..Emulation::default() };
    let server = Server::start(Config { emulation, ..Config::generate(dir.path()) }).await.unwrap();
    let mut reply = get(&rebundle_s3::connect(&server.access()).unwrap(), "key").await;
    assert_eq!(reply.chunk().await.unwrap().unwrap(), "half");
    assert!(tokio::time::timeout(Duration::from_secs(1), reply.chunk()).await.is_err());
}

#[tokio::test]
async fn each_prefix_has_a_request_rate_of_its_own() {
    let emulation = Emulation { writes_per_second: 1, prefix_length: 1, ..Emulation::default() };
    let (store, _server, _dir) = start(Duration::ZERO, emulation).await;
    let replies = ["a1", "a2", "a3", "a4", "b1"].map(|key| get(&store, key));
    let replies = futures::future::join_all(replies).await;
    assert!(replies[..4].iter().any(|reply| reply.status() == 503));
    assert_eq!(replies[4].status(), 404);
}

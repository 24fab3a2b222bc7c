//! Which late requests get a second copy before they count as stalled, and how many.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::http::{HeaderMap, StatusCode, Uri};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use object_store::aws::AmazonS3;
use object_store::multipart::MultipartStore;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::time::sleep;

use crate::policy::{FOUND, mock};

/// Far later than the others, and not yet a stall.
const LATE: Duration = Duration::from_millis(1200);

/// A prompt store, but for the key `late`. It counts the requests for that one.
async fn store_with_a_late_key() -> (AmazonS3, Arc<AtomicU64>) {
    let copies = Arc::new(AtomicU64::new(0));
    let counted = copies.clone();
    let answer = async move |uri: Uri, _body: Bytes| {
        if uri.path().ends_with("late") {
            counted.fetch_add(1, Relaxed);
            sleep(LATE).await;
        }
        FOUND
    };
    let (store, path, id) = (mock(Router::new().fallback(answer)).await, "key".into(), "1".into());
    for _ in 0..16 {
        store.head(&path).await.unwrap();
        store.put_part(&path, &id, 0, "part".into()).await.unwrap();
        let _stored = rebundle_s3::create(&store, &path, "whole".into()).await.unwrap();
    }
    (store, copies)
}

#[tokio::test]
async fn late_reads_are_copied_and_late_writes_are_not() {
    let ((store, copies), late) = (store_with_a_late_key().await, "late".into());
    store.head(&late).await.unwrap();
    assert_eq!(copies.swap(0, Relaxed), 2);
    store.put_part(&late, &"1".into(), 0, "part".into()).await.unwrap();
    assert_eq!(copies.swap(0, Relaxed), 1);
    let _stored = rebundle_s3::create(&store, &late, "whole".into()).await.unwrap();
    store.put(&late, "whole".into()).await.unwrap();
    assert_eq!(copies.load(Relaxed), 2);
}

#[tokio::test]
async fn a_store_that_turns_slow_gets_few_copies() {
    let ((store, copies), late) = (store_with_a_late_key().await, "late".into());
    try_join_all((0..40).map(|_| store.head(&late))).await.unwrap();
    assert!((41..=44).contains(&copies.load(Relaxed)), "{copies:?}");
}

#[tokio::test]
async fn a_read_that_stalls_after_the_time_for_retries_is_resumed() {
    let answer = async |request: HeaderMap| {
        let (range, length, body) = if request["range"] == "bytes=0-319" {
            let drip = async |_| {
                sleep(Duration::from_millis(100)).await;
                std::io::Result::Ok("a")
            };
            let body = stream::iter(0..310).then(drip).chain(stream::pending());
            ("bytes 0-319/320", "320", Body::from_stream(body))
        } else {
            assert_eq!(request["range"], "bytes=310-319");
            ("bytes 310-319/320", "10", Body::from("b".repeat(10)))
        };
        let head = [("content-range", range), ("content-length", length)];
        (StatusCode::PARTIAL_CONTENT, FOUND, head, body)
    };
    let store = mock(Router::new().fallback(answer)).await;
    let (bytes, _) = rebundle_s3::read_range(&store, &"key".into(), "1", 0..320).await.unwrap();
    assert_eq!(bytes, "a".repeat(310) + &"b".repeat(10));
}

#[tokio::test]
async fn a_listing_that_stalls_half_way_is_asked_for_again() {
    let calls = Arc::new(AtomicU64::new(0));
    let answer = async move || match calls.fetch_add(1, Relaxed) {
        0 => {
            let half = stream::iter([std::io::Result::Ok("<ListBucketResult>")]);
            Body::from_stream(half.chain(stream::pending()))
        }
        _ => Body::from("<ListBucketResult></ListBucketResult>"),
    };
    let store = mock(Router::new().fallback(answer)).await;
    assert!(store.list_with_delimiter(None).await.unwrap().objects.is_empty());
}

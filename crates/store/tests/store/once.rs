//! What the client sends again, and what it takes an answer to mean.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::http::{StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use futures::stream;
use object_store::GetOptions;
use object_store::aws::AmazonS3;
use object_store::multipart::{MultipartStore, PartId};
use rebundle_s3::{Creation, ErrorKind, Missing, Refusal};
use tokio::time::{sleep, timeout};

use crate::policy::{FOUND, WELL_BEFORE_THE_TIMEOUT, error, mock};

const COMPLETED: &str =
    "<CompleteMultipartUploadResult><ETag>1</ETag></CompleteMultipartUploadResult>";

#[derive(Clone, Copy, Debug)]
enum First {
    Answer(u16, &'static str),
    /// The connection breaks.
    Break,
    /// Success, long after a copy of any other request would have been sent.
    Late,
    /// An error whose body never comes.
    StalledError,
}

/// A store that is sound after its first answer, and counts the requests.
async fn store(first: First) -> (AmazonS3, Arc<AtomicU64>) {
    let calls = Arc::new(AtomicU64::new(0));
    let counted = calls.clone();
    let answer = async move |_body: Bytes| -> Response {
        match (counted.fetch_add(1, Relaxed), first) {
            (0, First::Answer(status, code)) => {
                return (StatusCode::from_u16(status).unwrap(), error(code)).into_response();
            }
            (0, First::Break) => std::panic::resume_unwind(Box::new(())),
            (0, First::Late) => sleep(Duration::from_secs(4)).await,
            (0, First::StalledError) => {
                let body = Body::from_stream(stream::pending::<io::Result<Bytes>>());
                return (StatusCode::BAD_REQUEST, body).into_response();
            }
            _ => {}
        }
        (FOUND, COMPLETED).into_response()
    };
    (mock(Router::new().fallback(answer)).await, calls)
}

async fn complete(store: &AmazonS3) -> object_store::Result<()> {
    let parts = vec![PartId { content_id: "1".into() }];
    store.complete_multipart(&"key".into(), &"1".into(), parts).await.map(drop)
}

#[tokio::test]
async fn a_part_or_a_completion_is_sent_again_only_after_a_definite_refusal() {
    let check = async |(first, requests, succeeds)| {
        for is_part in [true, false] {
            let (store, calls) = store(first).await;
            let outcome = match is_part {
                true => {
                    store.put_part(&"key".into(), &"1".into(), 0, "part".into()).await.map(drop)
                }
                false => complete(&store).await,
            };
            assert_eq!((calls.load(Relaxed), outcome.is_ok()), (requests, succeeds), "{first:?}");
            assert!(outcome.err().is_none_or(|it| ErrorKind::of(&it) == ErrorKind::Transient));
        }
    };
    let cases = [
        (First::Late, 1, true),
        (First::Break, 1, false),
        (First::Answer(504, "GatewayTimeout"), 1, false),
        (First::Answer(503, ""), 1, false),
        (First::Answer(499, "ClientDisconnected"), 1, false),
        (First::Answer(500, "InternalError"), 1, false),
        (First::Answer(503, "SlowDownWrite"), 1, false),
        (First::Answer(503, "SlowDownRead"), 1, false),
        (First::Answer(503, "SlowDown"), 2, true),
        (First::Answer(400, "BadDigest"), 2, true),
    ];
    futures::future::join_all(cases.map(check)).await;
}

#[tokio::test]
async fn only_a_store_that_replaces_parts_whole_gets_one_again_after_any_fault() {
    for (server, is_resent) in [("AmazonS3", true), ("MinIO", false), ("nginx", false)] {
        for breaks in [false, true] {
            let calls = Arc::new(AtomicU64::new(0));
            let answer = async move |_body: Bytes| match calls.fetch_add(1, Relaxed) {
                1 if breaks => std::panic::resume_unwind(Box::new(())),
                1 => (StatusCode::INTERNAL_SERVER_ERROR, error("InternalError")).into_response(),
                _ => (FOUND, [("server", server)]).into_response(),
            };
            let (store, path, id) =
                (mock(Router::new().fallback(answer)).await, "key".into(), "1".into());
            store.put_part(&path, &id, 0, "first".into()).await.unwrap();
            let second = store.put_part(&path, &id, 1, "second".into()).await;
            assert_eq!(second.is_ok(), is_resent, "{server}, {breaks}");
        }
    }
}

#[tokio::test]
async fn an_error_under_a_200_is_sorted_by_its_code() {
    for (code, kind) in [
        ("AccessDenied", ErrorKind::Refused(Refusal::Keys)),
        ("EntityTooSmall", ErrorKind::Refused(Refusal::Request)),
        ("InvalidPart", ErrorKind::Transient),
        ("NoSuchUpload", ErrorKind::Missing(Missing::Object)),
    ] {
        let (store, _) = store(First::Answer(200, code)).await;
        assert_eq!(ErrorKind::of(&complete(&store).await.unwrap_err()), kind, "{code}");
    }
}

#[tokio::test]
async fn a_stopping_store_and_an_error_that_stalls_only_delay_an_upload() {
    for first in [First::Answer(499, "ClientDisconnected"), First::StalledError] {
        let ((store, _), path) = (store(first).await, "key".into());
        let created = rebundle_s3::create(&store, &path, vec![0; 200_000].into());
        let created = timeout(WELL_BEFORE_THE_TIMEOUT, created).await.unwrap();
        assert!(matches!(created, Ok(Creation::Stored(_))), "{first:?}");
    }
    assert_eq!(ErrorKind::of_answer(499, &error("ClientDisconnected")), ErrorKind::Transient);
}

#[tokio::test]
async fn a_404_is_believed_only_if_a_listing_agrees() {
    let listing = |key: &str| {
        let rest = "<Size>0</Size><LastModified>2020-01-01T00:00:00Z</LastModified>";
        let page = format!("<Contents><Key>{key}</Key>{rest}</Contents>");
        (StatusCode::OK, format!("<ListBucketResult>{page}</ListBucketResult>"))
    };
    for (listed, expected) in [
        (listing("folder/key"), None),
        (listing("folder/other"), Some(ErrorKind::Missing(Missing::Object))),
        ((StatusCode::NOT_FOUND, String::new()), Some(ErrorKind::Transient)),
        ((StatusCode::NOT_FOUND, error("NoSuchBucket")), Some(ErrorKind::Missing(Missing::Bucket))),
    ] {
        let reads = Arc::new(AtomicU64::new(0));
        let answer = async move |uri: Uri| match uri.query() {
            Some(_) => listed.into_response(),
            None if reads.fetch_add(1, Relaxed) % 3 < 2 => StatusCode::NOT_FOUND.into_response(),
            None => FOUND.into_response(),
        };
        let (store, path) = (mock(Router::new().fallback(answer)).await, "folder/key".into());
        let outcome = rebundle_s3::get(&store, &path, GetOptions::new()).await;
        assert_eq!(outcome.err().map(|it| ErrorKind::of(&it)), expected);
    }
}

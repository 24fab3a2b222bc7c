//! How the client meets a store that stalls, throttles, refuses or is slow.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Body;
use axum::http::{HeaderMap, StatusCode};
use futures::{StreamExt, stream};
use object_store::aws::AmazonS3;
use object_store::multipart::MultipartStore;
use object_store::{ObjectStoreExt, PutPayload};
use parking_lot::Mutex;
use rebundle_model::connection::StoreAccess;
use rebundle_s3::{Creation, ErrorKind, Missing, Refusal};
use rebundle_store::{Config, Server};
use rebundle_testkit::{Condition, Proxy};
use tokio::net::TcpListener;

/// Half of the time after which a request is given up.
pub const WELL_BEFORE_THE_TIMEOUT: Duration = Duration::from_secs(15);
pub const FOUND: [(&str, &str); 2] =
    [("etag", "\"1\""), ("last-modified", "Wed, 21 Oct 2015 07:28:00 GMT")];

pub async fn mock(routes: Router) -> AmazonS3 {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config = Config { listen: listener.local_addr().unwrap(), ..Config::generate("") };
    tokio::spawn(axum::serve(listener, routes).into_future());
    rebundle_s3::connect(&config.access()).unwrap()
}

pub fn error(code: &str) -> String {
    format!("<Error><Code>{code}</Code></Error>")
}

#[tokio::test]
async fn answers_are_sorted_by_remedy() {
    for (status, code, kind) in [
        (404, "NoSuchKey", ErrorKind::Missing(Missing::Object)),
        (404, "NoSuchBucket", ErrorKind::Missing(Missing::Bucket)),
        (412, "PreconditionFailed", ErrorKind::Changed),
        (403, "AccessDenied", ErrorKind::Refused(Refusal::Keys)),
        (400, "ExpiredToken", ErrorKind::Refused(Refusal::Keys)),
        (403, "InvalidObjectState", ErrorKind::Refused(Refusal::Archived)),
        (301, "PermanentRedirect", ErrorKind::Refused(Refusal::Region)),
        (400, "InvalidArgument", ErrorKind::Refused(Refusal::Request)),
        (501, "NotImplemented", ErrorKind::Refused(Refusal::Request)),
        (400, "InvalidPart", ErrorKind::Transient),
    ] {
        let answer = async move || (StatusCode::from_u16(status).unwrap(), error(code));
        let store = mock(Router::new().fallback(answer)).await;
        // A key's name has no say.
        let failure = store.get(&"ExpiredToken/NoSuchBucket".into()).await.unwrap_err();
        assert_eq!(ErrorKind::of(&failure), kind, "{failure}");
    }
}

#[tokio::test]
async fn a_request_that_kms_throttles_is_sent_again_and_slows_the_client() {
    const CODE: &str = "KMS.ThrottlingException";
    assert_eq!(ErrorKind::of_answer(400, &error(CODE)), ErrorKind::Throttled);
    let calls = Arc::new(AtomicU64::new(0));
    let answer = async move |_: axum::body::Bytes| match calls.fetch_add(1, Relaxed) % 2 {
        0 => (StatusCode::BAD_REQUEST, FOUND, error(CODE)),
        _ => (StatusCode::OK, FOUND, String::new()),
    };
    let (store, path) = (mock(Router::new().fallback(answer)).await, "key".into());
    let before = rebundle_s3::throttled_requests();
    store.get(&path).await.unwrap();
    store.put_part(&path, &"1".into(), 0, "part".into()).await.unwrap();
    assert!(rebundle_s3::throttled_requests() >= before + 2);
}

#[tokio::test]
async fn an_upload_that_timed_out_at_the_store_is_sent_again() {
    let calls = Arc::new(AtomicU64::new(0));
    let answer = async move || match calls.fetch_add(1, Relaxed) {
        0 => (StatusCode::BAD_REQUEST, FOUND, error("RequestTimeout")),
        _ => (StatusCode::OK, FOUND, String::new()),
    };
    let store = mock(Router::new().fallback(answer)).await;
    let created = rebundle_s3::create(&store, &"key".into(), "body".into()).await.unwrap();
    assert!(matches!(created, Creation::Stored(_)));
}

#[tokio::test]
async fn a_store_that_ignores_checksums_is_found_out() {
    let store = mock(Router::new().fallback(async || FOUND)).await;
    assert!(!rebundle_s3::verifies_checksums(&store, &"probe".into()).await.unwrap());
}

#[tokio::test]
async fn a_read_that_stalls_half_way_is_resumed() {
    let answer = async |request: HeaderMap| {
        if request["range"] == "bytes=0-7" {
            let half = stream::iter([std::io::Result::Ok("half")]).chain(stream::pending());
            let head = [("content-range", "bytes 0-7/8"), ("content-length", "8")];
            (StatusCode::PARTIAL_CONTENT, FOUND, head, Body::from_stream(half))
        } else {
            let head = [("content-range", "bytes 4-7/8"), ("content-length", "4")];
            (StatusCode::PARTIAL_CONTENT, FOUND, head, Body::from("rest"))
        }
    };
    let store = mock(Router::new().fallback(answer)).await;
    // One that waited for its timeout would have no time left for retries.
    assert_eq!(store.get_range(&"key".into(), 0..8).await.unwrap(), "halfrest");
}

#[tokio::test]
async fn a_store_that_is_always_slow_works_and_is_soon_asked_only_once() {
    let calls = Arc::new(AtomicU64::new(0));
    let counted = calls.clone();
    let answer = async move || {
        counted.fetch_add(1, Relaxed);
        tokio::time::sleep(Duration::from_secs(3)).await;
        FOUND
    };
    let (store, path) = (mock(Router::new().fallback(answer)).await, "key".into());
    futures::future::try_join_all((0..8).map(|_| store.head(&path))).await.unwrap();
    let before = calls.load(Relaxed);
    store.head(&path).await.unwrap();
    assert_eq!(calls.load(Relaxed), before + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_start_of_a_multipart_upload_may_stall() {
    let dir = tempfile::tempdir().unwrap();
    let server = Server::start(Config::generate(dir.path())).await.unwrap();
    let link = Proxy::start(server.access().endpoint["http://".len()..].parse().unwrap()).await;
    let store = rebundle_s3::connect(&StoreAccess { endpoint: link.url(), ..server.access() });
    let (store, path) = (store.unwrap(), "parts".into());
    let stall = |method| link.strike_next(Condition::Stalls(method, u64::MAX));
    stall("POST ");
    let mut upload = store.put_multipart(&path).await.unwrap();
    upload.put_part(PutPayload::from(vec![7; 5 << 20])).await.unwrap();
    upload.complete().await.unwrap();
    assert!(link.hedges() > 0);
    assert_eq!((link.spoiled(), store.head(&path).await.unwrap().size), (1, 5 << 20));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_throttled_client_slows_down_to_the_stores_rate() {
    const REQUESTS: u64 = 500;
    const PER_SECOND: f64 = 100.0;
    // How soon the rate is found depends on the machine, so the transport has its own test of that.
    const STEADY: Range<u64> = 100..350;
    let (refused, bucket) =
        (Arc::new(AtomicU64::new(0)), Arc::new(Mutex::new((0.0, Instant::now(), 0))));
    let counted = refused.clone();
    let answer = async move || {
        let (tokens, at, accepted) = &mut *bucket.lock();
        *tokens = f64::min(10.0, *tokens + PER_SECOND * at.elapsed().as_secs_f64());
        *at = Instant::now();
        if *tokens < 1.0 {
            counted.fetch_add(STEADY.contains(accepted).into(), Relaxed);
            return (StatusCode::SERVICE_UNAVAILABLE, FOUND);
        }
        (*tokens, *accepted) = (*tokens - 1.0, *accepted + 1);
        (StatusCode::OK, FOUND)
    };
    let (store, path) = (mock(Router::new().fallback(answer)).await, "key".into());
    let lookups = stream::iter(0..REQUESTS).map(|_| store.head(&path));
    lookups.buffer_unordered(128).for_each(async |found| drop(found.unwrap())).await;
    let refused = refused.load(Relaxed);
    assert!(refused < STEADY.end - STEADY.start, "{refused} refusals");
}

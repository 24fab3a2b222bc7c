//! How soon the transport acts, on a virtual clock.

use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::stream;
use http_body::{Body, Frame};
use object_store::client::HttpRequestBody;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::*;

const ROUND_TRIP: Duration = Duration::from_millis(1);

/// Never answers a request for which its function gives nothing.
struct Store<F>(F);

impl<F> std::fmt::Debug for Store<F> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Store")
    }
}

#[async_trait::async_trait]
impl<F: Fn() -> Option<HttpResponse> + Send + Sync + 'static> HttpService for Store<F> {
    async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
        sleep(ROUND_TRIP).await;
        match self.0() {
            Some(reply) => Ok(reply),
            None => std::future::pending().await,
        }
    }
}

fn transport(answer: impl Fn() -> Option<HttpResponse> + Send + Sync + 'static) -> Transport {
    let client = HttpClient::new(Store(answer));
    Transport::new(Connector::default(), [client.clone(), client.clone(), client])
}

fn request(method: &str) -> HttpRequest {
    let mut request = HttpRequest::new(HttpRequestBody::empty());
    *request.method_mut() = method.parse().unwrap();
    request
}

fn reply(status: u16) -> HttpResponse {
    let mut reply = HttpResponse::new(Bytes::new().into());
    *reply.status_mut() = status.try_into().unwrap();
    reply.headers_mut().insert("etag", "1".parse().unwrap());
    reply
}

struct Dripping(mpsc::Receiver<Bytes>);

impl Body for Dripping {
    type Data = Bytes;
    type Error = HttpError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, HttpError>>> {
        self.0.poll_recv(context).map(|bytes| Some(Ok(Frame::data(bytes?))))
    }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_request_is_copied_after_two_seconds() {
    for method in ["GET", "HEAD", "PUT", "POST"] {
        let (calls, began) = (AtomicU64::new(0), Instant::now());
        let transport = transport(move || (calls.fetch_add(1, Relaxed) > 0).then(|| reply(200)));
        transport.call(request(method)).await.unwrap();
        assert_eq!(began.elapsed().as_secs(), 2, "{method}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_body_is_given_up_after_two_seconds_while_it_can_be_resumed() {
    for (moves_for, resumed) in [(1, None), (31, Some(Resumed))] {
        let (drip, body) = mpsc::channel(1);
        let body = Mutex::new(Some(HttpResponseBody::new(Dripping(body))));
        let transport = transport(move || Some(reply(200).map(|_| body.lock().take().unwrap())));
        let mut request = request("GET");
        resumed.map(|it| request.extensions_mut().insert(it));
        let (body, began) = (transport.call(request).await.unwrap().into_body(), Instant::now());
        let send = async {
            for _ in 0..moves_for {
                sleep(Duration::from_secs(1)).await;
                drip.send("a".into()).await.unwrap();
            }
        };
        let (read, ()) = tokio::join!(timeout(2 * SILENCE, body.bytes()), send);
        assert_eq!(read.unwrap().unwrap_err().kind(), HttpErrorKind::Timeout);
        assert_eq!(began.elapsed().as_secs(), moves_for + 2);
    }
}

#[tokio::test(start_paused = true)]
async fn the_stores_rate_is_found_with_fewer_refusals_than_requests() {
    const REQUESTS: u64 = 500;
    const PER_SECOND: f64 = 100.0;
    let (refused, began) = (AtomicU64::new(0), Instant::now());
    let bucket = Mutex::new((0.0, began));
    let transport = transport(move || {
        let (tokens, at) = &mut *bucket.lock();
        *tokens = f64::min(10.0, *tokens + PER_SECOND * at.elapsed().as_secs_f64());
        *at = Instant::now();
        let is_accepted = *tokens >= 1.0;
        *tokens -= f64::from(is_accepted);
        Some(reply(if is_accepted { 200 } else { 503 }))
    });
    let look_up = async |_| {
        while transport.call(request("HEAD")).await.unwrap().status() == 503 {
            refused.fetch_add(1, Relaxed);
            sleep(crate::RETRY.backoff.init_backoff).await;
        }
    };
    stream::iter(0..REQUESTS).for_each_concurrent(128, look_up).await;
    let (refused, took) = (refused.into_inner(), began.elapsed());
    assert!(refused < REQUESTS && took < Duration::from_secs(6), "{refused} in {took:?}");
}

#[test]
fn a_prefix_is_a_table_wherever_the_bucket_is_named() {
    for base in ["https://s3.test/lake", "https://lake.s3.test", "https://s3.test/behind/lake"] {
        let mut request = request("GET");
        *request.uri_mut() = format!("{base}/tables/7/0/file").parse().unwrap();
        assert_eq!(Connector::for_bucket(base).prefix_of(&request), Prefix::of(true, "/tables/7/"));
    }
}

fn large_read() -> HttpRequest {
    let mut request = request("GET");
    request.headers_mut().insert("range", "bytes=0-999999".parse().unwrap());
    request
}

#[tokio::test(start_paused = true)]
async fn stalled_requests_get_as_many_copies_as_gain() {
    const READS: u64 = 100;
    for (copies_answer, answered, most_sent) in [(false, 0, READS + 2), (true, READS, 2 * READS)] {
        let sent = Arc::new(AtomicU64::new(0));
        let counted = sent.clone();
        let transport = transport(move || {
            (counted.fetch_add(1, Relaxed) >= READS && copies_answer).then(|| reply(200))
        });
        let ends =
            futures::future::join_all((0..READS).map(|_| transport.call(large_read()))).await;
        assert_eq!(ends.iter().flatten().count() as u64, answered);
        assert!(sent.load(Relaxed) <= most_sent, "{sent:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn bodies_that_all_queue_on_a_full_line_are_not_given_up() {
    let transport = transport(|| {
        let (drip, body) = mpsc::channel(1);
        tokio::spawn(async move {
            sleep(Duration::from_secs(5)).await;
            drip.send("a".into()).await
        });
        Some(reply(200).map(|_| HttpResponseBody::new(Dripping(body))))
    });
    let read = async |_| transport.call(large_read()).await.unwrap().into_body().bytes().await;
    let reads = stream::iter(0..200).map(read).buffer_unordered(20);
    let given_up = reads.filter(|it| std::future::ready(it.is_err())).count().await;
    assert!(given_up <= 12, "{given_up}");
}

/// Takes a piece of each upload at this interval, and answers after so many.
#[derive(Debug)]
struct SlowLine(Duration, u32);

#[async_trait::async_trait]
impl HttpService for SlowLine {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        for _ in 0..self.1 {
            sleep(self.0).await;
            request.extensions().get::<crate::progress::Progress>().unwrap().note();
        }
        Ok(reply(200))
    }
}

fn on_a_slow_line(seconds: u64, pieces: u32) -> HttpClient {
    around(HttpClient::new(SlowLine(Duration::from_secs(seconds), pieces)))
}

fn upload(bytes: usize) -> HttpRequest {
    let mut upload = request("PUT").map(|_| vec![0; bytes].into());
    upload.extensions_mut().insert(Raced);
    upload
}

#[tokio::test(start_paused = true)]
async fn an_upload_is_waited_for_while_it_moves_but_not_for_ever() {
    on_a_slow_line(30, 20).execute(upload(2 << 20)).await.unwrap();
    for (seconds, given_up_after) in [(30, 1200 + 512), (3600, 40 + 32)] {
        let began = Instant::now();
        let error = on_a_slow_line(seconds, u32::MAX).execute(upload(2 << 20)).await.unwrap_err();
        assert_eq!(error.kind(), HttpErrorKind::Timeout);
        assert_eq!(began.elapsed().as_secs(), given_up_after);
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_that_queue_in_buffers_together_are_waited_for_and_longer_after_each_miss() {
    for (files, bytes, seconds, misses) in
        [(12, 500_000, 100, 0), (100, 40_000, 90, 0), (12, 500_000, 300, 2)]
    {
        let line = on_a_slow_line(seconds, 1);
        for round in 0..=misses {
            let ends = futures::future::join_all((0..files).map(|_| line.execute(upload(bytes))));
            assert!(
                ends.await.iter().all(|it| it.is_ok() == (round == misses)),
                "{files}, {round}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn any_read_outwaits_a_store_that_first_waits_30_seconds_for_one_of_its_machines() {
    let store = crate::mock::client(async |_| {
        sleep(Duration::from_secs(31)).await;
        let mut reply = reply(200);
        reply.headers_mut().insert("content-length", 0.into());
        reply
    });
    object_store::ObjectStoreExt::get(&store, &"hint".into()).await.unwrap();
}

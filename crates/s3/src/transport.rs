//! Sends each request: again if it is late or stalls, and more slowly if the store is over its rate.
//!
//! Such a request is hedged, not cancelled: a copy goes on another connection, and the first
//! answer counts. So a store that is merely slow still works. Any write may arrive twice or late
//! as it is, since a reply can be lost; `journal/late-requests.md` says why each is safe.
//!
//! A request is given up only once it has stopped moving.
//!
//! A part or a completion is never copied, and is sent again only after a definite refusal. MinIO
//! deletes a part before it stores its second copy, even under an upload that is being completed. Only
//! a store that has named itself as one that replaces a part in one step gets it again after any fault.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpResponseBody, HttpService, ReqwestConnector,
};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use crate::create::Raced;
use crate::delays::Stopwatch;
use crate::error::{ErrorKind, is_definite, is_spoiled_in_transit};
use crate::hedge::{Hedging, Rescue};
use crate::presigned::Relayed;
use crate::progress::{SILENCE, Uploads};
use crate::read::Resumed;
use crate::sender::{Streamed, body_bytes};
use crate::stall::{Latency, Read, WatchedBody, listen_for};
use crate::throttle::{Prefix, Throttle};
use crate::{balance, sender};

/// A body of this size takes a time of its own to send.
const LARGE_UPLOAD_BYTES: u64 = 64 << 10;
/// How many copies of a small request may follow it, each after twice the wait.
const SMALL_HEDGES: u32 = 3;
/// How often a stalled request asks whether the budget has a copy for it.
const BUDGET_POLL: Duration = Duration::from_millis(100);

/// A connection keeps a buffer as large as its largest reply. So reads of more than this have a pool
/// of their own, or each of the hundreds that small reads open would swell in its turn.
const SMALL_READ_BYTES: u64 = 32 << 10;

const FATE_UNKNOWN: &str = "a part of an upload may or may not be stored; giving up its file";

/// An extension that has a request's body replaced after its checksum was taken, to test a store.
#[derive(Clone, Copy)]
pub(crate) struct DamageBody;

/// The `Server` of Amazon S3 and of the stand-in.
const REPLACING_PARTS_WHOLE: [&str; 2] = ["AmazonS3", "rebundle"];

#[derive(Clone, Copy, Debug, Default)]
pub struct Connector {
    /// How much of a request's path comes before its key.
    bucket_path_len: usize,
}

impl Connector {
    /// `base` is the bucket's address, which names it in its host or in its path.
    pub fn for_bucket(base: &str) -> Self {
        let path_len = |url: url::Url| url.path().trim_end_matches('/').len();
        Self { bucket_path_len: base.parse().map_or(0, path_len) }
    }

    /// The client keeps its count of the store's `addresses` there.
    pub(crate) fn open(
        self,
        options: &ClientOptions,
        addresses: &Arc<AtomicUsize>,
    ) -> object_store::Result<HttpClient> {
        let reads = || {
            let options = options.clone().with_read_timeout(SILENCE);
            balance::connect(Arc::clone(addresses), move |resolver| {
                ReqwestConnector::default().connect(&options.clone().with_dns_resolver(resolver))
            })
        };
        let for_uploads = options.clone();
        let uploads = balance::connect(Arc::clone(addresses), move |resolver| {
            sender::connect(&for_uploads, resolver)
        });
        Ok(HttpClient::new(Transport::new(self, [reads()?, reads()?, uploads?])))
    }

    fn prefix_of(self, request: &HttpRequest) -> Prefix {
        let key = request.uri().path().get(self.bucket_path_len..).unwrap_or_default();
        Prefix::of(request.method().is_safe(), key)
    }
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        self.open(options, &Arc::new(AtomicUsize::new(1)))
    }
}

#[derive(Debug)]
struct Transport {
    connector: Connector,
    small_reads: HttpClient,
    large_reads: HttpClient,
    uploads: HttpClient,
    under_way: Uploads,
    latency: Arc<Latency>,
    hedging: Arc<Hedging>,
    /// Copies of large uploads would clog a slow line, so there is one at a time.
    upload_hedges: Semaphore,
    throttle: Throttle,
    /// By its latest success. An error may come from a gateway, which has a name of its own.
    replaces_parts_whole: AtomicBool,
}

#[async_trait::async_trait]
impl HttpService for Transport {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_damaged = request.extensions().get::<DamageBody>().is_some();
        if is_damaged {
            *request.body_mut() = vec![0; request.body().content_length()].into();
        }
        let prefix = self.connector.prefix_of(&request);
        let sent_at = self.throttle.wait_for_turn(&prefix).await;
        let uploaded = (request.method() == "PUT").then(|| body_bytes(&request));
        let transfer = uploaded.or(range_bytes(&request)).map(Stopwatch::begin);
        let mut reply = self.send_hedged(&request).await.map_err(|error| match error.kind() {
            HttpErrorKind::Connect => error,
            // This is the kind of error that the client never retries.
            _ if self.sends_once(&request) => {
                tracing::warn!(%error, "{FATE_UNKNOWN}");
                crate::error::as_kind(HttpErrorKind::Unknown, &error)
            }
            // Otherwise the client would not repeat a conditional PUT whose connection broke.
            HttpErrorKind::Interrupted | HttpErrorKind::Unknown if request.method() == "PUT" => {
                crate::error::as_kind(HttpErrorKind::Request, &error)
            }
            _ => error,
        })?;
        if !reply.status().is_success() && !is_damaged {
            return self.decide_on_retry(&request, reply, (prefix, sent_at)).await;
        }
        self.throttle.note_accepted(&prefix);
        let server = reply.headers().get("server");
        let is_known = server.is_some_and(|it| REPLACING_PARTS_WHOLE.iter().any(|name| it == name));
        self.replaces_parts_whole.store(is_known, Relaxed);
        let is_relayed = request.extensions().get::<Relayed>().is_some();
        if request.method() == "GET" && reply.headers().contains_key("etag") && !is_relayed {
            crate::etags::mark(&mut reply);
            let length = reply.headers().get("content-length");
            let length = length.and_then(|it| it.to_str().ok()?.parse::<u64>().ok());
            transfer.as_ref().zip(length).inspect(|(transfer, bytes)| transfer.resize(*bytes));
            let read = Read {
                path: request.uri().path().to_owned(),
                sent_at,
                caller_resumes: request.extensions().get::<Resumed>().is_some(),
                transfer,
                rescue: Rescue::of(length.is_none_or(|it| it > SMALL_READ_BYTES)),
                latency: self.latency.clone(),
                hedging: self.hedging.clone(),
            };
            Ok(reply.map(|body| HttpResponseBody::new(WatchedBody::new(body, read))))
        } else {
            transfer.into_iter().for_each(Stopwatch::succeed);
            Ok(reply)
        }
    }
}

impl Transport {
    fn new(connector: Connector, [small_reads, large_reads, uploads]: [HttpClient; 3]) -> Self {
        Self {
            connector,
            small_reads,
            large_reads,
            uploads,
            under_way: Uploads::default(),
            latency: Arc::default(),
            hedging: Arc::default(),
            upload_hedges: Semaphore::new(1),
            throttle: Throttle::default(),
            replaces_parts_whole: false.into(),
        }
    }

    async fn send_hedged(&self, request: &HttpRequest) -> Result<HttpResponse, HttpError> {
        let bytes = body_bytes(request);
        let upload = (bytes >= LARGE_UPLOAD_BYTES).then_some(bytes as usize);
        let watched = (bytes > 0).then(|| self.under_way.begin(bytes));
        let mut stuck = std::pin::pin!(async {
            match &watched {
                Some(upload) => upload.stuck().await,
                None => sleep(SILENCE).await,
            }
        });
        let send = async |rescue: Option<Rescue>| {
            let mut request = request.clone();
            watched.as_ref().map(|it| request.extensions_mut().insert(it.progress.clone()));
            let reply = self.send(request, upload).await;
            // The first copy that ends drops the others, so this one has gained.
            if let Some(rescue) = rescue.filter(|_| reply.is_ok()) {
                self.hedging.refund(rescue);
            }
            reply
        };
        let mut copies = FuturesUnordered::from_iter([send(None)]);
        let rescue = Rescue::of(upload.is_some() || range_bytes(request) > Some(SMALL_READ_BYTES));
        let (mut hedges, mut _permit) = (0, None);
        let most_hedges = if goes_alone(request) { 0 } else { upload.map_or(SMALL_HEDGES, |_| 1) };
        let late_after = self.hedging.late_after().filter(|_| request.method().is_safe());
        let late_after = late_after.map(|it| it.max(self.latency.long_gap()));
        let mut late_after = late_after.filter(|it| *it < self.latency.patience(upload));
        loop {
            let stalled = async move {
                listen_for(self.latency.patience(upload) * (1 << hedges)).await;
                let permit = match upload {
                    Some(_) => self.upload_hedges.acquire().await.ok(),
                    None => None,
                };
                while !self.hedging.spend_on(rescue) {
                    sleep(BUDGET_POLL).await;
                }
                permit
            };
            tokio::select! {
                biased;
                Some(reply) = copies.next() => {
                    watched.iter().filter(|_| reply.is_ok()).for_each(|it| it.note_answered());
                    return reply;
                }
                () = listen_for(late_after.unwrap_or_default()), if late_after.is_some() => {
                    late_after = None;
                    if self.hedging.spend() {
                        copies.push(send(None));
                    }
                }
                permit = stalled, if hedges < most_hedges => {
                    copies.push(send(Some(rescue)));
                    (hedges, _permit) = (hedges + 1, permit);
                }
                () = &mut stuck => {
                    let cause = "the store did not answer in time".into();
                    return Err(HttpError::new_boxed(HttpErrorKind::Timeout, cause));
                }
            }
        }
    }

    async fn send(
        &self,
        request: HttpRequest,
        upload: Option<usize>,
    ) -> Result<HttpResponse, HttpError> {
        let is_upload = request.method() == "PUT" && (upload.is_some() || goes_alone(&request));
        let client = match range_bytes(&request) {
            _ if is_upload => &self.uploads,
            Some(bytes) if bytes > SMALL_READ_BYTES => &self.large_reads,
            _ => &self.small_reads,
        };
        let (began, method) = (Instant::now(), request.method().clone());
        let mut reply = client.execute(request).await?;
        if !reply.status().is_success() {
            let (head, body) = reply.into_parts();
            let body = timeout(SILENCE, body.bytes()).await;
            let body = body.map_err(|late| HttpError::new(HttpErrorKind::Timeout, late))??;
            reply = HttpResponse::from_parts(head, body.into());
        } else if method == "GET" && !reply.headers().contains_key("etag") {
            // A listing cannot be resumed, so it has not answered until all of it is here.
            let (head, body) = reply.into_parts();
            reply = HttpResponse::from_parts(head, body.bytes().await?.into());
        }
        self.latency.note(upload, began.elapsed());
        if method.is_safe() {
            self.hedging.note(began.elapsed(), &reply);
        }
        Ok(reply)
    }

    /// Whether it may be sent again only after a definite refusal.
    fn sends_once(&self, request: &HttpRequest) -> bool {
        is_of_parts(request) && !self.replaces_parts_whole.load(Relaxed)
    }

    /// Overrules the client, which retries every 5xx and hardly any 4xx, by the kind of error returned.
    async fn decide_on_retry(
        &self,
        request: &HttpRequest,
        reply: HttpResponse,
        (prefix, sent_at): (Prefix, Instant),
    ) -> Result<HttpResponse, HttpError> {
        let (mut head, body) = reply.into_parts();
        let body = body.bytes().await?;
        let (status, text) = (head.status.as_u16(), String::from_utf8_lossy(&body));
        let cause = || crate::cause_of_answer(status, &text);
        let is_throttled = ErrorKind::of_answer(status, &text) == ErrorKind::Throttled;
        if is_throttled {
            self.throttle.note_refused(prefix, sent_at);
        } else {
            self.throttle.note_accepted(&prefix);
        }
        if self.sends_once(request) && !is_definite(status, &text) {
            tracing::warn!(cause = cause(), "{FATE_UNKNOWN}");
            return Err(HttpError::new_boxed(HttpErrorKind::Unknown, cause().into()));
        }
        // A MinIO that is stopping answers 499.
        if status == 499 || (status == 400 && is_spoiled_in_transit(&text)) {
            tracing::warn!(cause = cause(), "a request did not get through; sending it again");
            return Err(HttpError::new_boxed(HttpErrorKind::Request, cause().into()));
        }
        // Amazon S3 passes on the throttling of KMS as a 400, which the client would not repeat.
        if is_throttled && status == 400 {
            head.status = 429.try_into().expect("it is a status");
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// Whether no copy of it may be sent.
fn goes_alone(request: &HttpRequest) -> bool {
    has_no_rescue(request) || request.extensions().get::<Raced>().is_some()
}

/// Whether none is sent under another key either.
pub fn has_no_rescue(request: &HttpRequest) -> bool {
    is_of_parts(request) || request.extensions().get::<Streamed>().is_some()
}

/// Whether this is a part of an upload, or its completion.
fn is_of_parts(request: &HttpRequest) -> bool {
    let mut query = request.uri().query().unwrap_or_default().split('&');
    matches!(request.method().as_str(), "PUT" | "POST")
        && query.any(|pair| pair.starts_with("uploadId="))
}

fn range_bytes(request: &HttpRequest) -> Option<u64> {
    let range = request.headers().get("range")?.to_str().ok()?.strip_prefix("bytes=")?;
    let (first, last) = range.split_once('-')?;
    (last.parse::<u64>().ok()? + 1).checked_sub(first.parse().ok()?)
}

#[cfg(test)]
pub fn around(client: HttpClient) -> HttpClient {
    HttpClient::new(Transport::new(Connector::default(), [client.clone(), client.clone(), client]))
}

#[cfg(test)]
mod timing_tests;

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use object_store::ObjectStoreExt;
    use rebundle_model::connection::StoreAccess;

    use super::*;

    #[tokio::test]
    async fn a_large_upload_may_take_longer_than_silence_may_last() {
        const BYTES: usize = 16 << 20;
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let store = crate::connect(&StoreAccess {
            endpoint: format!("http://{}", listener.local_addr().unwrap()),
            access_key: "key".into(),
            secret_key: String::from("secret").into(),
            region: "us-east-1".into(),
            bucket: "bucket".into(),
            ..StoreAccess::default()
        });
        let slow_line = async {
            let accept = tokio::task::spawn_blocking(move || {
                let (mut socket, _) = listener.accept().unwrap();
                socket.read_exact(&mut [0; 1]).unwrap();
                socket
            });
            let mut socket = accept.await.unwrap();
            tokio::time::pause();
            tokio::time::advance(2 * SILENCE).await;
            tokio::time::resume();
            let answer = move || {
                std::io::copy(&mut (&socket).take(BYTES as u64), &mut std::io::sink()).unwrap();
                let reply = b"HTTP/1.1 200 OK\r\nETag: \"1\"\r\nContent-Length: 0\r\n\r\n";
                socket.write_all(reply).map(|()| socket)
            };
            tokio::task::spawn_blocking(answer).await
        };
        let (store, path) = (store.unwrap(), "part".into());
        let (put, _still_open) = tokio::join!(store.put(&path, vec![0; BYTES].into()), slow_line);
        put.unwrap();
    }
}

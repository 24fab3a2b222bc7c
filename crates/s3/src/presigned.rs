//! Requests to addresses that are signed already. They take the same way to the store as any other.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use backon::{BackoffBuilder, ExponentialBuilder};
use futures::{Stream, StreamExt};
use object_store::client::{HttpClient, HttpError, HttpErrorKind, HttpRequestBody, HttpResponse};
use rebundle_model::Problem;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};
use url::Url;

use crate::balance::count_addresses;
use crate::sender::Streamed;
use crate::{RETRY, client_options, parse_endpoint, transport};

/// An extension for a read whose answer is passed on as it is, to a reader that may not resume it.
#[derive(Clone, Copy)]
pub(crate) struct Relayed;

pub struct Presigned {
    endpoint: Url,
    http: HttpClient,
    addresses: Arc<AtomicUsize>,
    has_counted: OnceCell<()>,
}

pub struct Answer {
    pub status: u16,
    pub etag: Option<String>,
    pub body: String,
}

impl Presigned {
    pub fn new(endpoint: &str) -> Result<Self, Problem> {
        let (endpoint, addresses) = (parse_endpoint(endpoint)?, Arc::new(AtomicUsize::new(1)));
        let http = transport::Connector::default().open(&client_options(&endpoint)?, &addresses);
        let http = http.map_err(crate::unusable_client)?;
        Ok(Self { endpoint, http, addresses, has_counted: OnceCell::new() })
    }

    /// It is repeated as the store's client would repeat it.
    pub async fn get(&self, url: &str) -> Result<Answer, HttpError> {
        let began = Instant::now();
        let mut pauses = ExponentialBuilder::new()
            .with_min_delay(RETRY.backoff.init_backoff)
            .with_max_delay(RETRY.backoff.max_backoff)
            .with_max_times(RETRY.max_retries)
            .with_jitter()
            .build();
        loop {
            let answer = self.send(http::Request::get(url)).await;
            let has_failed = !answer.as_ref().is_ok_and(|it| it.status < 500 && it.status != 429);
            match pauses.next().filter(|_| has_failed && began.elapsed() < RETRY.retry_timeout) {
                Some(pause) => sleep(pause).await,
                None => return answer,
            }
        }
    }

    /// The `body` has so many `bytes`. It is sent only once.
    pub async fn put<'a>(
        &self,
        url: &str,
        headers: impl IntoIterator<Item = (&'a String, &'a String)>,
        bytes: u64,
        body: impl Stream<Item = std::io::Result<bytes::Bytes>> + Send + 'static,
    ) -> Result<Answer, HttpError> {
        let request = http::Request::put(url).extension(Streamed::new(bytes, body.boxed()));
        let request = headers.into_iter().fold(request, |it, (name, value)| it.header(name, value));
        // No copy rescues an upload, so even the first must know whether it has a choice.
        let host = self.endpoint.host_str().unwrap_or_default();
        self.has_counted.get_or_init(|| count_addresses(host, &self.addresses)).await;
        self.send(request).await
    }

    /// A read whose signature is in its `headers`. It gets copies if it is late, and is not repeated.
    pub async fn relay(
        &self,
        method: http::Method,
        url: &Url,
        headers: http::HeaderMap,
    ) -> Result<HttpResponse, HttpError> {
        let mut request = http::Request::builder().method(method).uri(url.as_str());
        request.headers_mut().into_iter().for_each(|all| all.clone_from(&headers));
        self.execute(request.extension(Relayed)).await
    }

    async fn execute(&self, request: http::request::Builder) -> Result<HttpResponse, HttpError> {
        let request = request.body(HttpRequestBody::empty());
        let request = request.map_err(|it| HttpError::new(HttpErrorKind::InvalidRequest, it))?;
        self.http.execute(request).await
    }

    async fn send(&self, request: http::request::Builder) -> Result<Answer, HttpError> {
        let (head, body) = self.execute(request).await?.into_parts();
        let etag = head.headers.get("etag").and_then(|it| it.to_str().ok()).map(str::to_owned);
        let has_news = etag.is_none() || !head.status.is_success();
        let body = if has_news { body.bytes().await? } else { Default::default() };
        Ok(Answer {
            status: head.status.as_u16(),
            etag,
            body: String::from_utf8_lossy(&body).into(),
        })
    }
}

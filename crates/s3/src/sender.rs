//! The HTTP client for uploads. `object_store`'s own shows no progress, and takes no body from a file.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use http_body_util::BodyExt;
use object_store::client::{
    ClientConfigKey, DnsResolver, HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpResponseBody, HttpService,
};
use object_store::{ClientOptions, Error};
use parking_lot::Mutex;
use reqwest::header::CONTENT_LENGTH;

use crate::progress::Progress;

/// A body is handed over in pieces of at most this size, each once there is room for it.
const PIECE_BYTES: usize = 128 << 10;

pub type Pieces = BoxStream<'static, std::io::Result<Bytes>>;

/// An extension that takes the place of a request's body. Such a request can be sent only once.
#[derive(Clone)]
pub struct Streamed {
    bytes: u64,
    pieces: Arc<Mutex<Option<Pieces>>>,
}

impl Streamed {
    pub fn new(bytes: u64, pieces: Pieces) -> Self {
        Self { bytes, pieces: Arc::new(Some(pieces).into()) }
    }
}

pub fn body_bytes(request: &HttpRequest) -> u64 {
    let streamed = request.extensions().get::<Streamed>();
    streamed.map_or(request.body().content_length() as u64, |it| it.bytes)
}

/// `options` are those of [`crate::client_options`].
pub fn connect(
    options: &ClientOptions,
    resolver: Arc<dyn DnsResolver>,
) -> object_store::Result<HttpClient> {
    let mut builder = reqwest::Client::builder()
        .user_agent("rebundle")
        .http1_only()
        .connect_timeout(crate::CONNECT_TIMEOUT)
        .redirect(reqwest::redirect::Policy::none())
        .dns_resolver(Arc::new(Resolver(resolver)));
    if options.get_config_value(&ClientConfigKey::ProxyExcludes).is_some() {
        builder = builder.no_proxy();
    }
    let unusable = |error: reqwest::Error| Error::Generic { store: "S3", source: error.into() };
    if options.get_config_value(&ClientConfigKey::AllowHttp).is_some_and(|it| it == "true") {
        builder = builder.tls_certs_only([]);
    } else if let Some(pem) = crate::trusted() {
        let roots = reqwest::Certificate::from_pem_bundle(pem.as_bytes()).map_err(unusable)?;
        builder = builder.tls_certs_merge(roots);
    }
    Ok(HttpClient::new(Sender(builder.build().map_err(unusable)?)))
}

struct Resolver(Arc<dyn DnsResolver>);

impl reqwest::dns::Resolve for Resolver {
    fn resolve(&self, name: reqwest::dns::Name) -> reqwest::dns::Resolving {
        let found = self.0.resolve(name.as_str());
        // The URL gives the port.
        Box::pin(async move {
            Ok(Box::new(found.await?.into_iter().map(|ip| SocketAddr::new(ip, 0))) as _)
        })
    }
}

#[derive(Debug)]
struct Sender(reqwest::Client);

#[async_trait::async_trait]
impl HttpService for Sender {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let bytes = body_bytes(&request);
        let (mut head, body) = request.into_parts();
        let pieces = match head.extensions.get::<Streamed>() {
            Some(streamed) => streamed.pieces.lock().take().expect("it is never copied"),
            None => body.into_data_stream().map_err(std::io::Error::other).boxed(),
        };
        let progress = head.extensions.remove::<Progress>();
        let pieces = pieces.map_ok(cut).try_flatten();
        let pieces = pieces.inspect_ok(move |_| progress.iter().for_each(Progress::note));
        if head.method == "PUT" {
            head.headers.insert(CONTENT_LENGTH, bytes.into());
        }
        let request = self.0.request(head.method, head.uri.to_string()).headers(head.headers);
        let request =
            if bytes > 0 { request.body(reqwest::Body::wrap_stream(pieces)) } else { request };
        let reply = http::Response::<reqwest::Body>::from(request.send().await.map_err(failed)?);
        Ok(reply.map(|body| HttpResponseBody::new(body.map_err(failed))))
    }
}

fn cut(bytes: Bytes) -> impl futures::Stream<Item = std::io::Result<Bytes>> {
    let starts = (0..bytes.len()).step_by(PIECE_BYTES);
    stream::iter(starts.map(move |at| Ok(bytes.slice(at..bytes.len().min(at + PIECE_BYTES)))))
}

fn failed(error: reqwest::Error) -> HttpError {
    let kind = if error.is_builder() {
        HttpErrorKind::InvalidRequest
    } else if error.is_connect() {
        HttpErrorKind::Connect
    } else if error.is_timeout() {
        HttpErrorKind::Timeout
    } else {
        HttpErrorKind::Interrupted
    };
    // The address may hold a signature.
    HttpError::new(kind, error.without_url())
}

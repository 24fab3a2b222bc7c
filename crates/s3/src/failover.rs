//! Moves reads on to the next of the catalogs, which all serve one store.
//!
//! A failure only turns to the next endpoint: the client's retry then goes there. A silent endpoint
//! would use up all the time for retries, so the others are asked beside it.

use std::iter::once;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use object_store::ClientOptions;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use rebundle_model::Problem;
use rebundle_model::connection::StoreAccess;
use url::Url;

use crate::signed_urls::SignedUrls;
use crate::stall::listen_for;
use crate::{client_options, parse_endpoint, transport};

/// How long a read waits before it asks one more endpoint.
const SILENCE: Duration = Duration::from_secs(4);

#[derive(Debug)]
pub struct Connector {
    /// The client addresses and signs its requests for the first.
    endpoints: Vec<(Url, ClientOptions)>,
    signer: Arc<Signer>,
    transport: transport::Connector,
}

#[derive(Debug)]
struct Signer {
    credentials: AwsCredentialProvider,
    region: String,
}

impl Connector {
    pub fn new(
        access: &StoreAccess,
        credentials: &AwsCredentialProvider,
        transport: transport::Connector,
    ) -> Result<Self, Problem> {
        let endpoints =
            once(&access.endpoint).chain(access.other_catalogs.iter().flatten()).map(|text| {
                let url = parse_endpoint(text)?;
                client_options(&url).map(|options| (url, options))
            });
        let signer = Signer { credentials: credentials.clone(), region: access.region.clone() };
        Ok(Self {
            endpoints: endpoints.collect::<Result<_, _>>()?,
            signer: signer.into(),
            transport,
        })
    }
}

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        let endpoints = self.endpoints.iter().map(|(url, options)| {
            let base = url.as_str().trim_end_matches('/').to_owned();
            Ok(Endpoint { base, http: self.transport.connect(options)? })
        });
        Ok(HttpClient::new(Failover {
            endpoints: endpoints.collect::<object_store::Result<_>>()?,
            signer: self.signer.clone(),
            current: AtomicUsize::new(0),
            signed_urls: SignedUrls::default(),
        }))
    }
}

#[derive(Debug)]
struct Endpoint {
    base: String,
    http: HttpClient,
}

#[derive(Debug)]
struct Failover {
    endpoints: Vec<Endpoint>,
    signer: Arc<Signer>,
    current: AtomicUsize,
    signed_urls: SignedUrls,
}

#[async_trait::async_trait]
impl HttpService for Failover {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if !request.method().is_safe() {
            return self.endpoints[0].http.execute(request).await;
        }
        self.signed_urls.read(request, |request| self.ask_any(request)).await
    }
}

impl Failover {
    async fn ask_any(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (first, count) = (self.current.load(Relaxed), self.endpoints.len());
        let mut others = (1..count).map(|step| (first + step) % count).cycle();
        let ask = async |index, request| (index, self.send(index, request).await);
        let mut tries = FuturesUnordered::from_iter([ask(first, request.clone())]);
        loop {
            let (index, reply) = tokio::select! {
                biased;
                Some(answered) = tries.next() => answered,
                () = listen_for(SILENCE) => {
                    tries.extend(others.next().map(|index| ask(index, request.clone())));
                    continue;
                }
            };
            let has_failed = !reply.as_ref().is_ok_and(|it| !it.status().is_server_error());
            // Another's failure is no reason to give up on an endpoint that is merely slow.
            if has_failed && index != first {
                continue;
            }
            let next = (index + usize::from(has_failed)) % count;
            let _moved_meanwhile = self.current.compare_exchange(first, next, Relaxed, Relaxed);
            return reply;
        }
    }

    async fn send(
        &self,
        index: usize,
        mut request: HttpRequest,
    ) -> Result<HttpResponse, HttpError> {
        let Endpoint { base, http } = &self.endpoints[index];
        if index > 0 {
            let readdressed = self.readdress(&mut request, base).await;
            readdressed.map_err(|error| HttpError::new_boxed(HttpErrorKind::Unknown, error))?;
        }
        http.execute(request).await
    }

    /// A signature covers the host.
    async fn readdress(
        &self,
        request: &mut HttpRequest,
        base: &str,
    ) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
        let url = Url::parse(&request.uri().to_string())?;
        let rest = url.as_str().strip_prefix(&self.endpoints[0].base);
        *request.uri_mut() = format!("{base}{}", rest.ok_or("it is for another store")?).parse()?;
        let keys = self.signer.credentials.get_credential().await?;
        Ok(AwsAuthorizer::new(&keys, "s3", &self.signer.region).try_authorize(request, None)?)
    }
}

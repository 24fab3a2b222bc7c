//! The store as analysts see it: an S3 endpoint on every catalog, which only reads.
//!
//! Each analyst signs with keys of their own, which end with their token. The catalog signs an
//! address in the store with `read_only_store`, or for a client that cannot take one, sends the
//! request on. It needs no state for that, so a standby serves too.

use std::collections::HashMap;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Extension;
use axum::body::Body;
use axum::extract::Request;
use axum::http::header::{AUTHORIZATION, CACHE_CONTROL, CONNECTION, LOCATION, TRANSFER_ENCODING};
use axum::http::request::Parts;
use axum::http::{Extensions, HeaderMap, HeaderName, Method, StatusCode, Uri};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures::TryStreamExt;
use lru::LruCache;
use object_store::GetOptions;
use object_store::aws::AmazonS3;
use object_store::client::HttpResponse;
use object_store::path::Path;
use object_store::signer::Signer;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use rebundle_model::connection::StoreAccess;
use rebundle_model::{Problem, UserName};
use rebundle_s3::{ACCEPTS_SIGNED_URL, Place, Presigned, READ_CONDITIONS};
use s3s::auth::{S3Auth, SecretKey};
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::route::S3Route;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{S3, S3Error, S3Request, S3Response, S3Result, s3_error};
use uuid::Uuid;

use super::Directory;
use super::expiry::{ALL_HAVE_ENDED, StoreClocks};
use crate::http::peer::only;
use crate::settings::KeyPair;
use crate::{FairSemaphore, Node};

/// Answers that are on their way, and one analyst's share. Each buffers under 1 MiB.
const READS_AT_ONCE: (u32, u32) = (1024, 256);
const KEPT_SIGNERS: NonZeroUsize = NonZeroUsize::new(64).unwrap();
/// For a turn.
const PATIENCE: Duration = Duration::from_secs(30);
/// Of an address that ends with its analyst's keys. It allows for the store's clock.
const OWN_URL_LIFE: Duration = Duration::from_mins(2);
/// An analyst's clock and this one may each be 15 minutes from the store's.
const MAX_SKEW_SECONDS: u32 = 30 * 60;

pub(crate) struct Gateway {
    signatures: S3Service,
    store: StoreAccess,
    /// The data bucket, with the same keys.
    bucket: AmazonS3,
    /// By bucket and access key, for those that have been used lately.
    signers: Mutex<LruCache<(String, String), AmazonS3>>,
    store_knows_analysts: bool,
    clocks: StoreClocks,
    /// By bucket. The data bucket's serves any that is not listed.
    http: HashMap<String, Presigned>,
    reads: FairSemaphore,
    relayed_bytes: Counter,
}

impl Gateway {
    pub fn new(node: &Node, keys: &KeyPair) -> Result<Self, Problem> {
        let store = keys.to(&node.settings().store);
        let mut signatures = S3ServiceBuilder::new(NoOperations);
        let mut config = S3Config::default();
        config.presigned_url_max_skew_time_secs = MAX_SKEW_SECONDS;
        signatures.set_config(Arc::new(StaticConfigProvider::new(config.into())));
        signatures.set_auth(AnalystKeys(node.directory().clone()));
        signatures.set_route(AnalystKeys(node.directory().clone()));
        let client_for = |bucket: &String| {
            Ok((bucket.clone(), Presigned::new(Place::of(&store, bucket)?.endpoint.as_str())?))
        };
        let buckets = store.source_buckets.keys().chain([&store.bucket]);
        let relayed_bytes = Counter::default();
        let help = "Bytes of analysts' reads that this catalog has passed on";
        node.metrics(|all| all.register("catalog_relayed_bytes", help, relayed_bytes.clone()));
        Ok(Self {
            relayed_bytes,
            signatures: signatures.build(),
            http: buckets.map(client_for).collect::<Result<_, Problem>>()?,
            bucket: rebundle_s3::connect(&store)?,
            signers: Mutex::new(LruCache::new(KEPT_SIGNERS)),
            store_knows_analysts: node.settings().store_knows_analysts,
            clocks: StoreClocks::default(),
            store,
            reads: FairSemaphore::new("the store", READS_AT_ONCE.0, READS_AT_ONCE.1),
        })
    }

    /// An S3 client takes a host and no path, so its requests are known by their signature.
    pub async fn intercept(node: Extension<Node>, request: Request, next: Next) -> Response {
        let scheme = request.headers().get(AUTHORIZATION);
        if !scheme.is_some_and(|it| it.as_bytes().starts_with(b"AWS4-HMAC-SHA256")) {
            return next.run(request).await;
        }
        let answer = match node.gateway() {
            Some(gateway) => gateway.serve(request.into_parts().0).await,
            None => Err(s3_error!(ServiceUnavailable, "this node has no keys for analysts' reads")),
        };
        answer.unwrap_or_else(|error| {
            let answer = error.to_http_response().map(|answer| answer.map(Body::new));
            answer.unwrap_or_else(|_| StatusCode::INTERNAL_SERVER_ERROR.into_response())
        })
    }

    /// Returns once no address works that any catalog has signed for an analyst who is revoked by now.
    pub async fn outlast_addresses(&self) {
        if !self.store_knows_analysts || !self.store.source_buckets.is_empty() {
            tokio::time::sleep(ALL_HAVE_ENDED).await;
        }
    }

    async fn serve(&self, head: Parts) -> S3Result<Response> {
        let asked = Instant::now();
        if !matches!(head.method, Method::GET | Method::HEAD) {
            return Err(s3_error!(AccessDenied, "an analyst's keys can only read"));
        }
        let signed = Request::from_parts(head.clone(), s3s::Body::empty());
        let verdict = self.signatures.call(signed).await.map_err(|_| s3_error!(InternalError))?;
        let Some((analyst, keys)) = verdict.extensions().get::<(UserName, KeyPair)>() else {
            return Ok(verdict.map(Body::new));
        };
        let (bucket, rest) = bucket_and_rest(&head);
        let place = Place::of(&self.store, bucket);
        let place = place.map_err(|problem| s3_error!(InvalidBucketName, "{problem}"))?;
        place.url(rest).map_err(|problem| s3_error!(InvalidURI, "{problem}"))?;
        if let Some(url) = self.signed_url(&place, &head, keys, asked).await {
            let headers = [(LOCATION, &*url), (CACHE_CONTROL, "no-store")];
            return Ok((StatusCode::NO_CONTENT, headers).into_response());
        }
        let turn = self.reads.acquire_within(analyst, 1, PATIENCE).await;
        let turn = turn.map_err(|problem| s3_error!(SlowDown, "{problem}"))?;
        let answer = self.ask_until_sure(&place, &head).await.map_err(|error| {
            tracing::warn!(%error, "cannot pass an analyst's read on to the store");
            s3_error!(ServiceUnavailable, "this catalog cannot reach the store")
        })?;
        let (status, mut headers) = (answer.status(), answer.headers().clone());
        headers.remove(CONNECTION);
        headers.remove(TRANSFER_ENCODING);
        let relayed = self.relayed_bytes.clone();
        let body = answer.into_body().bytes_stream().inspect_ok(move |piece| {
            relayed.inc_by(piece.len() as u64);
            let _held_to_the_end = &turn;
        });
        Ok((status, headers, Body::from_stream(body)).into_response())
    }

    /// For the GET of an object, if its sender accepts one. Whatever prevents that, passing the
    /// request on will report.
    async fn signed_url(
        &self,
        place: &Place,
        head: &Parts,
        own: &KeyPair,
        asked: Instant,
    ) -> Option<String> {
        let (bucket, rest) = bucket_and_rest(head);
        let is_wanted = head.method == Method::GET && head.headers.contains_key(ACCEPTS_SIGNED_URL);
        if !is_wanted || head.uri.query().is_some() || rest.len() < 2 {
            return None;
        }
        if place.anonymous {
            return Some(place.request(&Method::GET, rest).await.ok()?.0.into());
        }
        // An address that is signed with her own keys ends with them.
        let is_hers = self.store_knows_analysts && !self.store.source_buckets.contains_key(bucket);
        let access = if is_hers { &own.to(&self.store) } else { &self.store };
        let key = (bucket.to_owned(), access.access_key.clone());
        let connect = || rebundle_s3::connect_bucket(access, bucket);
        let signer = self.signers.lock().try_get_or_insert(key, connect).ok()?.clone();
        let path = Path::from_url_path(rest).ok()?;
        // A role's keys may take long to come, and the life counts from the signature.
        signer.credentials().get_credential().await.ok()?;
        let life = match is_hers {
            true => OWN_URL_LIFE,
            false => self.clocks.life(place, self.http_for(bucket), asked).await?,
        };
        Some(signer.signed_url(Method::GET, &path, life).await.ok()?.into())
    }

    fn http_for(&self, bucket: &str) -> &Presigned {
        self.http.get(bucket).unwrap_or(&self.http[&self.store.bucket])
    }

    /// Other engines believe one 404, which a store can give for a while after a restart.
    async fn ask_until_sure(&self, place: &Place, head: &Parts) -> anyhow::Result<HttpResponse> {
        let answer = self.ask_store(place, head).await?;
        let is_denial = |answer: &HttpResponse| answer.status() == StatusCode::NOT_FOUND;
        let key = head.uri.path().strip_prefix(&format!("/{}/", self.store.bucket));
        let denied = key.filter(|_| is_denial(&answer)).map(Path::from_url_path);
        let Some(Ok(path)) = denied else { return Ok(answer) };
        match rebundle_s3::get(&self.bucket, &path, GetOptions::new().with_head(true)).await {
            Err(object_store::Error::NotFound { .. }) => return Ok(answer),
            found => found?,
        };
        let answer = self.ask_store(place, head).await?;
        anyhow::ensure!(!is_denial(&answer), "the store both has and denies {path}");
        Ok(answer)
    }

    async fn ask_store(&self, place: &Place, head: &Parts) -> anyhow::Result<HttpResponse> {
        let (bucket, rest) = bucket_and_rest(head);
        let (url, mut headers) = place.request(&head.method, rest).await?;
        headers.extend(only(&head.headers, &READ_CONDITIONS.map(HeaderName::from_static)));
        Ok(self.http_for(bucket).relay(head.method.clone(), &url, headers).await?)
    }
}

/// Analysts name the bucket in the path, however the store wants it.
fn bucket_and_rest(head: &Parts) -> (&str, &str) {
    let path = head.uri.path_and_query().map_or("", |it| it.as_str().trim_start_matches('/'));
    path.split_at(path.find(['/', '?']).unwrap_or(path.len()))
}

/// `s3s` only checks signatures here. It answers a good one with the signer's name.
struct NoOperations;

impl S3 for NoOperations {}

/// The keys that analysts have of their own, as the cluster's tokens now stand.
pub struct AnalystKeys(Arc<Directory>);

impl AnalystKeys {
    /// For a store that checks those keys itself.
    pub fn of_cluster(
        cluster: Uuid,
        data: &StoreAccess,
        state: &StoreAccess,
    ) -> anyhow::Result<Self> {
        Ok(Self(Arc::new(Directory::connect(cluster, data, state, Default::default())?)))
    }

    async fn holder(&self, access_key: &str) -> S3Result<(UserName, KeyPair)> {
        let holder = self.0.holder_of_keys(access_key).await;
        let holder = holder.map_err(|problem| s3_error!(ServiceUnavailable, "{problem}"))?;
        holder.ok_or_else(unknown_keys)
    }
}

fn unknown_keys() -> S3Error {
    s3_error!(InvalidAccessKeyId, "the keys are unknown, or their analyst has been revoked")
}

#[async_trait::async_trait]
impl S3Auth for AnalystKeys {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<SecretKey> {
        Ok(self.holder(access_key).await?.1.secret_key.expose().into())
    }
}

#[async_trait::async_trait]
impl S3Route for AnalystKeys {
    fn is_match(&self, _: &Method, _: &Uri, _: &HeaderMap, _: &mut Extensions) -> bool {
        true
    }

    async fn call(&self, request: S3Request<s3s::Body>) -> S3Result<S3Response<s3s::Body>> {
        let signer = request.credentials.ok_or_else(unknown_keys)?;
        let mut verdict = S3Response::new(s3s::Body::empty());
        verdict.extensions.insert(self.holder(&signer.access_key).await?);
        Ok(verdict)
    }
}

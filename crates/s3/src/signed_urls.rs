//! Reads an object from the store itself, at an address that a catalog signs for that one read.
//!
//! The catalog answers 204 with a `Location`. A redirect would be followed with the headers of the
//! first signature, which S3 refuses beside a signed address.

use std::collections::HashMap;
use std::time::Duration;

use object_store::client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse};
use parking_lot::Mutex;
use tokio::time::Instant;
use url::{Origin, Url};

use crate::{client_options, transport};

/// A GET with this header may be answered with an address.
pub const ACCEPTS_SIGNED_URL: &str = "x-rebundle-accepts-signed-url";
/// The headers that say which bytes a read wants.
pub const READ_CONDITIONS: [&str; 6] =
    ["range", "if-range", "if-match", "if-none-match", "if-modified-since", "if-unmodified-since"];
/// How long catalogs pass reads on, after this machine could not read from the store.
const DETOUR: Duration = Duration::from_mins(1);

#[derive(Debug, Default)]
pub struct SignedUrls {
    stores: Mutex<HashMap<Origin, HttpClient>>,
    failed_at: Mutex<Option<Instant>>,
}

impl SignedUrls {
    pub async fn read<Reply: Future<Output = Result<HttpResponse, HttpError>>>(
        &self,
        request: HttpRequest,
        ask_catalog: impl Fn(HttpRequest) -> Reply,
    ) -> Result<HttpResponse, HttpError> {
        if self.failed_at.lock().is_some_and(|at| at.elapsed() < DETOUR) {
            return ask_catalog(request).await;
        }
        let mut accepting = request.clone();
        accepting.headers_mut().insert(ACCEPTS_SIGNED_URL, 1.into());
        let reply = ask_catalog(accepting).await?;
        let Some(url) = signed_url(&reply) else { return Ok(reply) };
        match self.fetch(&url, &request).await {
            // Only the catalog can make sure of that.
            Ok(reply) if reply.status() == 404 => {}
            Ok(reply) if !matches!(reply.status().as_u16(), 400..=403) => return Ok(reply),
            _ => *self.failed_at.lock() = Some(Instant::now()),
        }
        ask_catalog(request).await
    }

    async fn fetch(
        &self,
        url: &Url,
        original: &HttpRequest,
    ) -> Result<HttpResponse, Box<dyn std::error::Error + Send + Sync>> {
        let known = self.stores.lock().get(&url.origin()).cloned();
        let http = match known {
            Some(http) => http,
            None => transport::Connector::default().connect(&client_options(url)?)?,
        };
        self.stores.lock().insert(url.origin(), http.clone());
        let mut request = original.clone();
        let wanted =
            original.headers().iter().filter(|it| READ_CONDITIONS.contains(&it.0.as_str()));
        *request.headers_mut() =
            wanted.map(|(name, value)| (name.clone(), value.clone())).collect();
        *request.uri_mut() = url.as_str().parse()?;
        Ok(http.execute(request).await?)
    }
}

fn signed_url(reply: &HttpResponse) -> Option<Url> {
    let location = reply.headers().get("location").filter(|_| reply.status() == 204)?;
    location.to_str().ok()?.parse().ok()
}

//! HTTP clients that trust the cluster's certificate and keep loopback traffic off proxies.

use std::time::Duration;

use rebundle_model::Problem;
use rebundle_model::connection::is_loopback;
use rebundle_model::release::{RELEASE, RELEASE_HEADER};
use reqwest::header::{HeaderMap, HeaderName, HeaderValue};
use url::Url;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// A client for `url` and others on its host. It neither retries nor follows redirects.
pub fn http_client(url: &str, ca_certificate: Option<&str>) -> Result<reqwest::Client, Problem> {
    let parsed = Url::parse(url)
        .map_err(|error| Problem::invalid(format!("{url:?} is not a URL: {error}")))?;
    let build = || {
        let mut builder = reqwest::Client::builder()
            .default_headers(HeaderMap::from_iter([(
                HeaderName::from_static(RELEASE_HEADER),
                HeaderValue::from_static(RELEASE),
            )]))
            .connect_timeout(CONNECT_TIMEOUT)
            .redirect(reqwest::redirect::Policy::none())
            .retry(reqwest::retry::never());
        if is_loopback(&parsed) {
            builder = builder.no_proxy();
        }
        if parsed.scheme() == "http" {
            // Reading the system's certificates is slow, and fails on a machine that has none.
            builder = builder.tls_certs_only([]);
        } else if let Some(pem) = ca_certificate {
            builder =
                builder.tls_certs_merge(reqwest::Certificate::from_pem_bundle(pem.as_bytes())?);
        }
        builder.build()
    };
    build().map_err(|error| {
        Problem::invalid(format!("cannot set up a connection to {url}: {}", root_cause(&error)))
    })
}

/// The innermost message, such as "Connection refused". The outer ones only say that it failed.
pub(crate) fn root_cause(error: &reqwest::Error) -> String {
    let mut cause: &dyn std::error::Error = error;
    while let Some(source) = cause.source() {
        cause = source;
    }
    cause.to_string()
}

//! The connection file, which tells a client where a cluster is and who is asking.

use std::fmt;

use serde::{Deserialize, Serialize};
use url::{Host, Url};

/// A token or key. It prints as `***`.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Secret(String);

impl Secret {
    pub fn expose(&self) -> &str {
        &self.0
    }
}

impl From<String> for Secret {
    fn from(text: String) -> Self {
        Self(text)
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("***")
    }
}

/// Where keys come from, if they are not written down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Credentials {
    /// The AWS credential chain of the machine that makes the request.
    Aws,
}

/// A bucket behind an S3 API. It needs keys or `credentials`: no client looks for any unasked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StoreAccess {
    pub endpoint: String,
    #[serde(default)]
    pub access_key: String,
    #[serde(default)]
    pub secret_key: Secret,
    /// Comes with temporary keys.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub session_token: Option<Secret>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub credentials: Option<Credentials>,
    pub region: String,
    pub bucket: String,
    /// Where else these keys can read, when `endpoint` fails: an analyst's other catalogs.
    #[serde(skip)]
    pub other_endpoints: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyPair {
    pub access_key: String,
    pub secret_key: Secret,
    pub session_token: Option<Secret>,
}

impl KeyPair {
    /// That bucket, with these keys and no other credentials.
    pub fn to(&self, bucket: &StoreAccess) -> StoreAccess {
        let Self { access_key, secret_key, session_token } = self.clone();
        StoreAccess { access_key, secret_key, session_token, credentials: None, ..bucket.clone() }
    }
}

impl From<StoreAccess> for KeyPair {
    fn from(StoreAccess { access_key, secret_key, session_token, .. }: StoreAccess) -> Self {
        Self { access_key, secret_key, session_token }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Connection {
    /// Base URLs of every scheduler and catalog, standbys included.
    pub schedulers: Vec<String>,
    pub catalogs: Vec<String>,
    pub token: Secret,
    pub iceberg_uri: String,
    pub iceberg_token: Secret,
    /// An analyst's keys can only read, and their endpoint is usually a catalog.
    pub store: StoreAccess,
    /// A PEM certificate to trust, beside the system's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_certificate: Option<String>,
}

/// Whether traffic to `url` stays on this machine, and so needs neither TLS nor a proxy.
pub fn is_loopback(url: &Url) -> bool {
    match url.host() {
        Some(Host::Domain(name)) => name == "localhost",
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        None => false,
    }
}

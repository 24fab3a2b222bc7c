//! The connection file, which tells a client where a cluster is and who is asking.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use url::{Host, Url};

use crate::Problem;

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

/// Where a request names its bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Addressing {
    #[default]
    Path,
    Host,
}

/// What an upload carries, for the store to verify.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum UploadChecksum {
    #[default]
    Crc64Nvme,
    /// Far slower to compute, so `init` chooses it only for a store that ignores the other.
    Md5,
}

/// A value of `x-amz-server-side-encryption`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub enum Encryption {
    #[serde(rename = "AES256")]
    S3,
    #[serde(rename = "aws:kms")]
    Kms,
    #[serde(rename = "aws:kms:dsse")]
    DualKms,
}

/// How a bucket that is imported from in place differs from the cluster's own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SourceBucket {
    pub endpoint: Option<String>,
    pub region: Option<String>,
    pub addressing: Option<Addressing>,
    /// Assumed with the keys of whoever reads.
    pub role_arn: Option<String>,
    /// What that role's trust policy demands as `sts:ExternalId`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub external_id: Option<String>,
    /// Requests are not signed.
    pub anonymous: bool,
    pub requester_pays: bool,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// A bucket behind an S3 API. It needs keys or `credentials`: no client looks for any unasked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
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
    /// A role to assume with those keys.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub role_arn: Option<String>,
    /// What that role's trust policy demands as `sts:ExternalId`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub external_id: Option<String>,
    pub region: String,
    pub bucket: String,
    #[serde(default, skip_serializing_if = "is_default")]
    pub addressing: Addressing,
    #[serde(default, skip_serializing_if = "is_default")]
    pub upload_checksum: UploadChecksum,
    /// Asked for with every upload. A bucket's default encryption needs neither this nor `kms_key`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub encryption: Option<Encryption>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kms_key: Option<String>,
    /// By name. Any other bucket is reached as this one is.
    #[serde(default, skip_serializing_if = "is_default")]
    pub source_buckets: BTreeMap<String, SourceBucket>,
    /// If `endpoint` is known to be a catalog, where else these keys can read when it fails.
    #[serde(skip)]
    pub other_catalogs: Option<Vec<String>>,
}

/// Who signs requests: the part of a [`StoreAccess`] that says so.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct KeyPair {
    #[serde(skip_serializing_if = "is_default")]
    pub access_key: String,
    #[serde(skip_serializing_if = "is_default")]
    pub secret_key: Secret,
    pub session_token: Option<Secret>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub credentials: Option<Credentials>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub role_arn: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub external_id: Option<String>,
}

impl KeyPair {
    /// That bucket, with these keys and no others. A role alone is assumed with the bucket's own.
    pub fn to(&self, bucket: &StoreAccess) -> StoreAccess {
        let Self { access_key, secret_key, session_token, credentials, role_arn, external_id } =
            self.clone();
        let bucket = StoreAccess { role_arn, external_id, ..bucket.clone() };
        if bucket.role_arn.is_some() && access_key.is_empty() && credentials.is_none() {
            return bucket;
        }
        StoreAccess { access_key, secret_key, session_token, credentials, ..bucket }
    }
}

/// A slot's line that asks for a role's keys to a bucket. Its supervisor answers, unseen by the rest
/// of the parent.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeysWanted {
    pub keys_for: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeysLent {
    pub keys_for: String,
    pub keys: Result<KeyPair, Problem>,
}

impl From<StoreAccess> for KeyPair {
    fn from(access: StoreAccess) -> Self {
        let StoreAccess {
            access_key,
            secret_key,
            session_token,
            credentials,
            role_arn,
            external_id,
            ..
        } = access;
        Self { access_key, secret_key, session_token, credentials, role_arn, external_id }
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

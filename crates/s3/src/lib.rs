//! The one way that rebundle reaches an S3 store.
//!
//! A client uses exactly the endpoint, region and keys that it is given. It reads `AWS_*` variables
//! or asks a metadata address only if its settings say `credentials = "aws"` or name a role. Every
//! upload carries a checksum. Every request ends, in an answer or an error, and [`ErrorKind`] says
//! what to do then.

mod balance;
mod checksum;
mod create;
mod credentials;
mod delays;
mod encryption;
mod error;
mod etags;
mod failover;
mod hedge;
mod list;
mod missing;
#[cfg(test)]
mod mock;
mod place;
mod presigned;
mod progress;
mod race;
mod read;
mod sender;
mod signed_urls;
mod stall;
mod throttle;
mod transport;
mod versions;

use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum, S3ConditionalPut};
use object_store::path::Path;
use object_store::{BackoffConfig, Certificate, ClientOptions, ObjectStoreExt, RetryConfig};
use parking_lot::Mutex;
use rebundle_model::Problem;
use rebundle_model::connection::{StoreAccess, UploadChecksum, is_loopback};
use url::Url;

pub use self::checksum::{Checksummer, create_headers, verifies_checksums};
pub use self::create::{Creation, create, create_anew, create_marked};
pub use self::credentials::{
    BRIEF_KEYS_LAST, Lender, borrow_keys, brief_keys, current_keys, for_borrower, lend_keys,
};
pub use self::delays::take_transfers;
pub use self::error::{
    ErrorKind, Missing, Refusal, cause, cause_of_answer, cause_of_silence, says_expired, says_full,
};
pub use self::etags::{hash_in_etag, matches_etag};
pub use self::list::{list, list_starting_with};
pub use self::missing::{WITNESS, get, is_listed};
pub use self::place::Place;
pub use self::presigned::{Answer, Presigned};
pub use self::race::Racer;
pub use self::read::{locate, read_range};
pub use self::signed_urls::{ACCEPTS_SIGNED_URL, READ_CONDITIONS};
pub use self::throttle::throttled_requests;

const LOOPBACK: &str = "localhost,127.0.0.0/8,::1";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Rides out a restart of the store. Longer outages are the caller's to wait for.
const RETRY: RetryConfig = RetryConfig {
    backoff: BackoffConfig {
        init_backoff: Duration::from_millis(25),
        max_backoff: Duration::from_secs(1),
        base: 3.0,
    },
    max_retries: 60,
    retry_timeout: Duration::from_secs(30),
};

static AUTHORITY: Mutex<Option<String>> = Mutex::new(None);

/// From now on, this process's clients trust these PEM certificates beside the system's.
pub fn trust(authority: &str) -> Result<(), Problem> {
    parse_authority(authority)?;
    *AUTHORITY.lock() = Some(authority.to_owned());
    Ok(())
}

/// What [`trust`] was given, for other clients of the store.
pub fn trusted() -> Option<String> {
    AUTHORITY.lock().clone()
}

fn parse_authority(pem: &str) -> Result<Vec<Certificate>, Problem> {
    Certificate::from_pem_bundle(pem.as_bytes())
        .map_err(|error| Problem::invalid(format!("`ca_certificate` is not valid: {error}")))
}

/// A client for the bucket that `access` names. Nothing is sent yet.
pub fn connect(access: &StoreAccess) -> Result<AmazonS3, Problem> {
    connect_bucket(access, &access.bucket)
}

/// A client for another bucket: as `source_buckets` says, or else behind the same endpoint and keys.
pub fn connect_bucket(access: &StoreAccess, bucket: &str) -> Result<AmazonS3, Problem> {
    client(access, bucket, RETRY)
}

/// Whether the store answers a write at `probe` by saying that it has no room. It is asked only once.
pub async fn is_full(access: &StoreAccess, probe: &Path) -> bool {
    let once = RetryConfig { max_retries: 0, ..RETRY };
    let Ok(store) = client(access, &access.bucket, once) else { return false };
    match store.put(probe, "room".into()).await {
        Ok(_) => {
            let _litter_at_worst = store.delete(probe).await;
            false
        }
        Err(error) => error::says_full(&error),
    }
}

fn client(access: &StoreAccess, bucket: &str, retry: RetryConfig) -> Result<AmazonS3, Problem> {
    let place = Place::of(access, bucket)?;
    let builder = encryption::apply(access, AmazonS3Builder::new())?;
    let transport = transport::Connector::for_bucket(&place.base);
    let builder = match access.upload_checksum {
        // The store verifies this CRC, which costs a small part of the SHA-256 of a signed payload.
        UploadChecksum::Crc64Nvme => {
            (builder.with_checksum_algorithm(Checksum::CRC64NVME)).with_http_connector(transport)
        }
        UploadChecksum::Md5 => builder.with_http_connector(checksum::Md5Connector(transport)),
    };
    // Such keys only read.
    let builder = if access.other_catalogs.is_none() {
        builder
    } else {
        builder.with_http_connector(failover::Connector::new(
            access,
            &place.credentials,
            transport,
        )?)
    };
    builder
        .with_client_options(client_options(&place.endpoint)?)
        .with_retry(retry)
        // In this style, the address is used as it is given.
        .with_virtual_hosted_style_request(true)
        .with_endpoint(place.base)
        .with_bucket_name(bucket)
        .with_region(place.region)
        .with_credentials(place.credentials)
        .with_skip_signature(place.anonymous)
        .with_request_payer(place.requester_pays)
        .with_unsigned_payload(true)
        .with_conditional_put(S3ConditionalPut::ETagMatch)
        .build()
        .map_err(unusable_client)
}

fn unusable_client(error: object_store::Error) -> Problem {
    Problem::invalid(format!("cannot set up the store's client: {error}"))
}

fn parse_endpoint(text: &str) -> Result<Url, Problem> {
    Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https")).ok_or_else(|| {
        Problem::invalid(format!("the store's endpoint {text:?} is not a URL"))
            .hint("write it like `https://s3.us-east-1.amazonaws.com`")
    })
}

fn client_options(endpoint: &Url) -> Result<ClientOptions, Problem> {
    let plaintext = endpoint.scheme() == "http";
    let mut options = ClientOptions::new()
        .with_allow_http(plaintext)
        .with_no_system_certificates(plaintext)
        .with_connect_timeout(CONNECT_TIMEOUT)
        .with_timeout_disabled();
    if is_loopback(endpoint) {
        // The only way to ignore HTTP_PROXY is to name another proxy, and exclude ourselves from it.
        options = options.with_proxy_url(endpoint.as_str()).with_proxy_excludes(LOOPBACK);
    }
    if let Some(authority) = trusted().filter(|_| endpoint.scheme() == "https") {
        options = parse_authority(&authority)?
            .into_iter()
            .fold(options, ClientOptions::with_root_certificate);
    }
    Ok(options)
}

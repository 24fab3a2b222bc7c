//! The checksum that every upload carries, for the store to verify: CRC-64/NVME.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use crc_fast::{CrcAlgorithm, Digest};
use object_store::path::Path;
use object_store::signer::{HeaderMap, HeaderValue};
use object_store::{Error, ObjectStore, PutOptions};

use crate::transport::DamageBody;
use crate::{ErrorKind, Refusal};

/// Computes the checksum of a body that the client does not send itself.
#[derive(Clone, Debug)]
pub struct Crc64(Digest);

impl Default for Crc64 {
    fn default() -> Self {
        Self(Digest::new(CrcAlgorithm::Crc64Nvme))
    }
}

impl Crc64 {
    pub fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    /// As S3 spells it.
    pub fn finish(&self) -> String {
        BASE64_STANDARD.encode(self.0.finalize().to_be_bytes())
    }
}

/// The headers of a PUT that replaces no object, and stores only a body with this checksum. None if
/// that is no checksum.
pub fn create_headers(checksum: Option<&str>) -> Option<HeaderMap> {
    let mut headers = HeaderMap::new();
    headers.insert("if-none-match", HeaderValue::from_static("*"));
    if let Some(checksum) = checksum {
        BASE64_STANDARD.decode(checksum).ok().filter(|bytes| bytes.len() == 8)?;
        headers.insert("x-amz-checksum-crc64nvme", checksum.parse().ok()?);
    }
    Some(headers)
}

/// Whether the store refuses a body that differs from its checksum. One that does not know the
/// algorithm ignores it, and then `path` is left behind.
pub async fn verifies_checksums(store: &dyn ObjectStore, path: &Path) -> Result<bool, Error> {
    let mut options = PutOptions::default();
    options.extensions.insert(DamageBody);
    match store.put_opts(path, "sound".into(), options).await {
        Ok(_) => Ok(false),
        Err(error) if crate::cause(&error).starts_with("400") => match ErrorKind::of(&error) {
            ErrorKind::Transient | ErrorKind::Refused(Refusal::Request) => Ok(true),
            _ => Err(error),
        },
        Err(error) => Err(error),
    }
}

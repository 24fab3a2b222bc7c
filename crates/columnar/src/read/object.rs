//! Ranged reads of one version of one object.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use object_store::ObjectStore;
use object_store::path::Path;
use rebundle_s3::ErrorKind;

use crate::Error;

/// No object has this ETag. An upload with another than is asked for is compared with the digest in its key.
pub(super) const BY_DIGEST: &str = "\"by-digest\"";

pub(crate) struct Object {
    pub store: Arc<dyn ObjectStore>,
    pub key: String,
    pub bytes: u64,
    pub etag: String,
    pub counts: Arc<Counts>,
}

/// Bytes, of all objects of a scan.
#[derive(Default)]
pub(crate) struct Counts {
    pub fetched: AtomicU64,
    pub decompressed: AtomicU64,
}

impl Object {
    /// Exactly these bytes of the version that was imported, or an error.
    pub async fn read(&self, range: Range<u64>) -> Result<Bytes, Error> {
        let changed =
            |reason: &str| Error::Changed { key: self.key.clone(), reason: reason.into() };
        let failed = |error| match ErrorKind::of(&error) {
            ErrorKind::Changed if self.etag == BY_DIGEST => {
                Error::corrupt(&self.key, "it does not have the digest in its key")
            }
            ErrorKind::Changed if self.etag.starts_with(BY_DIGEST) => Error::corrupt(
                &self.key,
                "it does not have the checksum that it was committed with",
            ),
            ErrorKind::Changed => changed("its content differs"),
            ErrorKind::Missing(_) => changed("it is gone"),
            ErrorKind::Denied => Error::Denied { key: self.key.clone() },
            ErrorKind::Refused(_) | ErrorKind::Throttled | ErrorKind::Transient => {
                Error::store(&self.key, error)
            }
        };
        let path = Path::parse(&self.key).map_err(|error| Error::corrupt(&self.key, error))?;
        let read = rebundle_s3::read_range(&*self.store, &path, &self.etag, range.clone());
        let (bytes, size) = read.await.map_err(failed)?;
        if size != self.bytes {
            return Err(changed("its size differs"));
        }
        if bytes.len() as u64 != range.end - range.start {
            let source = "the reply was cut short".into();
            return Err(failed(object_store::Error::Generic { store: "data", source }));
        }
        self.counts.fetched.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        Ok(bytes)
    }
}

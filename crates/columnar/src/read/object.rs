//! Ranged reads of one version of one object.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use object_store::ObjectStore;
use object_store::path::Path;
use rebundle_cache::Entry;
use rebundle_model::table::SourceFile;
use rebundle_s3::ErrorKind;
use tokio::time::Instant;

use crate::{Error, Io};

/// No object has this ETag. An upload with another than is asked for is compared with the digest in its key.
pub(super) const BY_DIGEST: &str = "\"by-digest\"";

pub(crate) struct Object {
    pub store: Arc<dyn ObjectStore>,
    pub key: String,
    pub bytes: u64,
    pub etag: String,
    pub counts: Arc<Counts>,
    /// Of a scan, with its entry in the cache if it has one.
    pub scanned: Option<(Io, Option<Entry>)>,
}

/// Bytes, of all objects of a scan.
#[derive(Default)]
pub(crate) struct Counts {
    pub fetched: AtomicU64,
    pub decompressed: AtomicU64,
}

impl Object {
    pub fn of(store: &Arc<dyn ObjectStore>, file: &SourceFile) -> Self {
        let (store, key, etag) = (store.clone(), file.key.clone(), file.etag.clone());
        Self { store, key, bytes: file.bytes, etag, counts: Arc::default(), scanned: None }
    }

    /// Exactly these bytes of the version that was imported, or an error.
    pub async fn read(&self, range: Range<u64>) -> Result<Bytes, Error> {
        let bytes = match &self.scanned {
            Some((_, Some(entry))) => entry.read(range, |range| self.fetch(range)).await?,
            _ => self.fetch(range).await?,
        };
        self.counts.fetched.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        Ok(bytes)
    }

    async fn fetch(&self, range: Range<u64>) -> Result<Bytes, Error> {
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
        let began = Instant::now();
        let (bytes, size) = read.await.map_err(failed)?;
        self.scanned.iter().for_each(|(io, _)| io.note_round_trip(began.elapsed()));
        if size != self.bytes {
            return Err(changed("its size differs"));
        }
        if bytes.len() as u64 != range.end - range.start {
            let source = "the reply was cut short".into();
            return Err(failed(object_store::Error::Generic { store: "data", source }));
        }
        Ok(bytes)
    }
}

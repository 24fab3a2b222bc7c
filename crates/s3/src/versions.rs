//! Finds the ETag that a file's bytes have now.
//!
//! Copying or restoring a bucket can give the same bytes another ETag. Where their checksum is
//! known, the file is read once in each process, and its new ETag taken for the old.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, Result};
use parking_lot::Mutex;
use rebundle_model::job::split_version;
use rebundle_model::layout::UploadKey;
use xxhash_rust::xxh3::Xxh3;

/// Past this, all are forgotten.
const MAX_REMEMBERED: usize = 10_000;

static RENAMED: Mutex<BTreeMap<(Path, String), String>> = Mutex::new(BTreeMap::new());

/// As far as this process knows.
pub(crate) fn etag(path: &Path, version: &str) -> String {
    let renamed = RENAMED.lock().get(&(path.clone(), version.to_owned())).cloned();
    renamed.unwrap_or_else(|| split_version(version).0.to_owned())
}

/// The object's present ETag, if its bytes are known to be those of `version`.
pub(crate) async fn find(
    store: &dyn ObjectStore,
    path: &Path,
    version: &str,
) -> Result<Option<String>> {
    let checksum = split_version(version).1;
    let digest = UploadKey::parse(path.as_ref())
        .map(|upload| upload.digest.0)
        .filter(|_| checksum.is_none());
    if checksum.is_none() && digest.is_none() {
        return Ok(None);
    }
    let found = store.get_opts(path, GetOptions::new()).await?;
    let (etag, mut hash) = (found.meta.e_tag.clone(), Xxh3::new());
    let mut pieces = found.into_stream();
    while let Some(piece) = pieces.try_next().await? {
        hash.update(&piece);
    }
    let is_same =
        digest == Some(hash.digest128()) || checksum == Some(&format!("{:016x}", hash.digest()));
    let Some(etag) = etag.filter(|_| is_same) else { return Ok(None) };
    let mut renamed = RENAMED.lock();
    if renamed.len() >= MAX_REMEMBERED {
        renamed.clear();
    }
    renamed.insert((path.clone(), version.to_owned()), etag.clone());
    Ok(Some(etag))
}

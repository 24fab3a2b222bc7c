//! Finds the ETag that a file's bytes have now.
//!
//! Copying or restoring a bucket can give the same bytes another ETag. Where their checksum is
//! known, the file is read once in each process, and its new ETag taken for the old.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{Error, GetOptions, ObjectStore, Result};
use parking_lot::Mutex;
use rebundle_model::job::split_version;
use rebundle_model::layout::{self, UploadKey};
use xxhash_rust::xxh3::Xxh3;

/// Past this, all are forgotten.
pub(crate) const MAX_REMEMBERED: usize = 10_000;

/// A key and an ETag.
type Place = (Path, String);

static MOVED: Mutex<BTreeMap<Place, Place>> = Mutex::new(BTreeMap::new());

/// Where a version is, as far as this process knows.
pub(crate) fn known(path: &Path, version: &str) -> Place {
    let moved = MOVED.lock().get(&(path.clone(), version.to_owned())).cloned();
    moved.unwrap_or_else(|| (path.clone(), split_version(version).0.to_owned()))
}

/// Looks for the bytes of `version` under another ETag, and for an upload's in its spare.
pub(crate) async fn find(
    store: &dyn ObjectStore,
    path: &Path,
    version: &str,
) -> Result<Option<Place>> {
    let found = match (split_version(version).1, UploadKey::parse(path.as_ref())) {
        (Some(checksum), _) => {
            look(store, path.clone(), |hash| format!("{:016x}", hash.digest()) == checksum).await?
        }
        (None, Some(upload)) => {
            let is_right = |hash: &Xxh3| upload.is_for(hash.digest128());
            match look(store, path.clone(), is_right).await? {
                None => look(store, layout::spare(path.as_ref()).into(), is_right).await?,
                found => found,
            }
        }
        (None, None) => None,
    };
    Ok(found.inspect(|found| {
        let mut moved = MOVED.lock();
        if moved.len() >= MAX_REMEMBERED {
            moved.clear();
        }
        moved.insert((path.clone(), version.to_owned()), found.clone());
    }))
}

async fn look(
    store: &dyn ObjectStore,
    path: Path,
    is_right: impl Fn(&Xxh3) -> bool,
) -> Result<Option<Place>> {
    let found = match crate::get(store, &path, GetOptions::new()).await {
        Err(Error::NotFound { .. }) => return Ok(None),
        found => found?,
    };
    let (etag, mut hash) = (found.meta.e_tag.clone(), Xxh3::new());
    let mut pieces = found.into_stream();
    while let Some(piece) = pieces.try_next().await? {
        hash.update(&piece);
    }
    Ok(etag.filter(|_| is_right(&hash)).map(|etag| (path, etag)))
}

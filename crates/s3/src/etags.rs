//! Compares an object with its ETag, where that is a hash of its bytes.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use md5::{Digest, Md5};
use object_store::client::HttpResponse;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, Result};
use parking_lot::Mutex;
use xxhash_rust::xxh3::Xxh3;

use crate::versions::MAX_REMEMBERED;

static PASSED: Mutex<BTreeMap<(Path, u128), Option<bool>>> = Mutex::new(BTreeMap::new());

/// An extension of a reply. Under a key of KMS or of the customer's, an ETag only resembles a hash.
#[derive(Clone, Copy)]
struct IsHashed;

pub(crate) fn mark(reply: &mut HttpResponse) {
    let headers = reply.headers();
    if headers.get("x-amz-server-side-encryption").is_none_or(|it| it == "AES256")
        && !headers.contains_key("x-amz-server-side-encryption-customer-algorithm")
    {
        reply.extensions_mut().insert(IsHashed);
    }
}

/// The hash that the ETag of an object may be, if that was uploaded in one piece.
pub fn hash_in_etag(etag: &str) -> Option<u128> {
    let digits = Some(etag.trim_matches('"')).filter(|it| it.len() == 32);
    digits.and_then(|it| u128::from_str_radix(it, 16).ok())
}

/// Whether an object has the MD5 in its `etag` or, as the stand-in's do, that XXH3. None if the ETag is no
/// such hash. Each process reads a sound one once.
pub async fn matches_etag(
    store: &dyn ObjectStore,
    path: &Path,
    etag: &str,
) -> Result<Option<bool>> {
    let Some(hash) = hash_in_etag(etag) else { return Ok(None) };
    if let Some(known) = PASSED.lock().get(&(path.clone(), hash)) {
        return Ok(*known);
    }
    let found = crate::get(store, path, GetOptions::new().with_if_match(Some(etag))).await?;
    let is_hashed = found.extensions.get::<IsHashed>().is_some();
    if is_hashed {
        let (mut md5, mut xxh3, mut pieces) = (Md5::new(), Xxh3::new(), found.into_stream());
        while let Some(piece) = pieces.try_next().await? {
            md5.update(&piece);
            xxh3.update(&piece);
        }
        if xxh3.digest128() != hash && md5.finalize()[..] != hash.to_be_bytes() {
            return Ok(Some(false));
        }
    }
    let mut passed = PASSED.lock();
    if passed.len() >= MAX_REMEMBERED {
        passed.clear();
    }
    passed.insert((path.clone(), hash), is_hashed.then_some(true));
    Ok(is_hashed.then_some(true))
}

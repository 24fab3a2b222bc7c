//! Compares an object with its ETag, where that is a hash of its bytes.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use md5::{Digest, Md5};
use object_store::client::HttpResponse;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, Result};
use parking_lot::Mutex;
use xxhash_rust::xxh3::Xxh3;

use crate::versions::MAX_REMEMBERED;

static PASSED: Mutex<BTreeSet<(Path, u128)>> = Mutex::new(BTreeSet::new());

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

/// Whether an object that was uploaded in one piece has neither the MD5 in its `etag` nor, as the stand-in's
/// do, that XXH3. Each process reads a sound one once.
pub async fn belies_etag(store: &dyn ObjectStore, path: &Path, etag: &str) -> Result<bool> {
    let digits = Some(etag.trim_matches('"')).filter(|it| it.len() == 32);
    let hash = digits.and_then(|it| u128::from_str_radix(it, 16).ok());
    let Some(hash) = hash.filter(|it| !PASSED.lock().contains(&(path.clone(), *it))) else {
        return Ok(false);
    };
    let found = crate::get(store, path, GetOptions::new().with_if_match(Some(etag))).await?;
    if found.extensions.get::<IsHashed>().is_some() {
        let (mut md5, mut xxh3, mut pieces) = (Md5::new(), Xxh3::new(), found.into_stream());
        while let Some(piece) = pieces.try_next().await? {
            md5.update(&piece);
            xxh3.update(&piece);
        }
        if xxh3.digest128() != hash && md5.finalize()[..] != hash.to_be_bytes() {
            return Ok(true);
        }
    }
    let mut passed = PASSED.lock();
    if passed.len() >= MAX_REMEMBERED {
        passed.clear();
    }
    passed.insert((path.clone(), hash));
    Ok(false)
}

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

const MIB: u64 = 1 << 20;
/// What clients of S3 choose by default, and the round numbers that people set.
const USUAL_PART_MIB: [u64; 14] = [5, 8, 10, 15, 16, 25, 32, 50, 64, 100, 128, 256, 512, 1024];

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

/// The hash that an ETag may be, and the number of parts if its object was uploaded in parts.
pub fn hash_in_etag(etag: &str) -> Option<(u128, Option<u64>)> {
    let (digits, parts) = match etag.trim_matches('"').split_once('-') {
        Some((digits, parts)) => (digits, Some(parts.parse().ok().filter(|it| *it > 0)?)),
        None => (etag.trim_matches('"'), None),
    };
    Some((u128::from_str_radix(digits, 16).ok().filter(|_| digits.len() == 32)?, parts))
}

/// Whether an object has the MD5 in its `etag` or, as the stand-in's do, that XXH3. None if the ETag is no
/// such hash. The sizes of parts are guessed, so for an upload in parts only a match proves anything.
/// Each process reads an object once, unless it is damaged.
pub async fn matches_etag(
    store: &dyn ObjectStore,
    path: &Path,
    etag: &str,
) -> Result<Option<bool>> {
    let Some((hash, parts)) = hash_in_etag(etag) else { return Ok(None) };
    if let Some(known) = PASSED.lock().get(&(path.clone(), hash)) {
        return Ok(*known);
    }
    let found = crate::get(store, path, GetOptions::new().with_if_match(Some(etag))).await?;
    let sizes = match (found.extensions.get::<IsHashed>(), parts) {
        (None, _) => Vec::new(),
        (Some(_), None) => vec![u64::MAX],
        (Some(_), Some(parts)) => part_sizes(found.meta.size, parts),
    };
    let mut hashers = Vec::from_iter(sizes.into_iter().map(Hasher::new));
    let mut pieces = found.into_stream();
    while !hashers.is_empty()
        && let Some(piece) = pieces.try_next().await?
    {
        hashers.iter_mut().for_each(|it| it.update(&piece));
    }
    let is_conclusive = parts.is_none() && !hashers.is_empty();
    let matches = hashers.into_iter().any(|it| it.finish(parts.is_some()).contains(&hash));
    if is_conclusive && !matches {
        return Ok(Some(false));
    }
    let mut passed = PASSED.lock();
    if passed.len() >= MAX_REMEMBERED {
        passed.clear();
    }
    passed.insert((path.clone(), hash), matches.then_some(true));
    Ok(matches.then_some(true))
}

/// The usual sizes that divide an object into that many parts, and the least whole MiB that does.
fn part_sizes(bytes: u64, parts: u64) -> Vec<u64> {
    if parts == 1 {
        return vec![u64::MAX];
    }
    let least = bytes.div_ceil(parts).div_ceil(MIB).max(1);
    let mut sizes = Vec::from_iter(USUAL_PART_MIB.into_iter().chain([least]).map(|it| it * MIB));
    sizes.retain(|it| bytes.div_ceil(*it) == parts);
    sizes.sort_unstable();
    sizes.dedup();
    sizes
}

/// Computes an ETag as S3 does, and as the stand-in does.
struct Hasher {
    part_bytes: u64,
    /// Of the present part.
    filled: u64,
    part: (Md5, Xxh3),
    of_parts: (Md5, Xxh3),
}

impl Hasher {
    fn new(part_bytes: u64) -> Self {
        Self { part_bytes, filled: 0, part: Default::default(), of_parts: Default::default() }
    }

    fn update(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            if self.filled == self.part_bytes {
                self.end_part();
            }
            let room = (self.part_bytes - self.filled).min(bytes.len() as u64);
            let (taken, rest) = bytes.split_at(room as usize);
            self.part.0.update(taken);
            self.part.1.update(taken);
            (self.filled, bytes) = (self.filled + room, rest);
        }
    }

    fn end_part(&mut self) {
        let (md5, xxh3) = std::mem::take(&mut self.part);
        self.of_parts.0.update(md5.finalize());
        self.of_parts.1.update(format!("{:032x}", xxh3.digest128()).as_bytes());
        self.filled = 0;
    }

    fn finish(mut self, is_in_parts: bool) -> [u128; 2] {
        if is_in_parts {
            self.end_part();
        }
        let (md5, xxh3) = if is_in_parts { self.of_parts } else { self.part };
        [u128::from_be_bytes(md5.finalize().into()), xxh3.digest128()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_etag_of_an_upload_in_parts_is_computed_as_s3_does() {
        let bytes = vec![7; 11 << 20];
        assert_eq!(part_sizes(bytes.len() as u64, 2), [6 * MIB, 8 * MIB, 10 * MIB]);
        let mut hasher = Hasher::new(8 * MIB);
        bytes.chunks(1_000_003).for_each(|it| hasher.update(it));
        // From Python's hashlib.
        let etag = "\"0e4d83200cd56b0c4e702c4ad83cce88-2\"";
        assert_eq!(Some((hasher.finish(true)[0], Some(2))), hash_in_etag(etag));
    }
}

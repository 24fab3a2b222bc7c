//! The objects that hold sorted [`Sighting`]s.
//!
//! A directory comes first, with each bucket's start, end and checksum. So any buckets can be read
//! and checked in two requests.

use std::iter::repeat_with;
use std::ops::Range;
use std::sync::Arc;

use object_store::ObjectStore;
use object_store::path::Path;
use rebundle_model::hash_keys::{BUCKETS, Segment};
use rebundle_model::{TableId, layout};
use rebundle_s3::{ErrorKind, Missing};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::sightings::{Buckets, Sighting};

const LINE_BYTES: usize = 3 * size_of::<u64>();
const DIRECTORY_BYTES: usize = BUCKETS as usize * LINE_BYTES;
/// A segment is one PUT, and a comparison may fetch several whole.
const MAX_ENTRIES: usize = 2 << 20;

pub struct SegmentWriter {
    store: Arc<dyn ObjectStore>,
    table: TableId,
    room: usize,
    held: Buckets,
    written: Vec<Segment>,
}

impl SegmentWriter {
    pub fn new(store: Arc<dyn ObjectStore>, table: TableId, memory: usize) -> Self {
        let room = (memory / (size_of::<Sighting>() + Sighting::BYTES)).clamp(1, MAX_ENTRIES);
        Self { store, table, room, held: Buckets::default(), written: Vec::new() }
    }

    pub async fn add(&mut self, mut sightings: Vec<Sighting>) -> object_store::Result<()> {
        sightings.dedup_by(|later, kept| kept.absorb(*later));
        for sighting in sightings {
            if self.held.entries == self.room {
                self.write().await?;
            }
            self.held.add(sighting);
        }
        Ok(())
    }

    pub async fn finish(mut self) -> object_store::Result<Vec<Segment>> {
        if self.held.entries > 0 {
            self.write().await?;
        }
        Ok(self.written)
    }

    async fn write(&mut self) -> object_store::Result<()> {
        let body = encode(self.held.take());
        let entries = ((body.len() - DIRECTORY_BYTES) / Sighting::BYTES) as u64;
        let folder = layout::hash_index(self.table);
        let keys = repeat_with(|| Path::from(format!("{folder}/{}", Uuid::new_v4())));
        let (key, stored) = rebundle_s3::create_anew(&*self.store, keys, body.into()).await?;
        let etag = stored.e_tag.unwrap_or_default();
        self.written.push(Segment { key: key.into(), etag, entries });
        Ok(())
    }
}

fn encode(buckets: Vec<Vec<Sighting>>) -> Vec<u8> {
    let entries: usize = buckets.iter().map(Vec::len).sum();
    let mut body = Vec::with_capacity(DIRECTORY_BYTES + entries * Sighting::BYTES);
    body.resize(DIRECTORY_BYTES, 0);
    for (bucket, own) in (0..).zip(buckets) {
        let start = body.len();
        own.iter().for_each(|it| body.extend_from_slice(&it.encode()));
        let line = [start as u64, body.len() as u64, xxh3_64_with_seed(&body[start..], bucket)];
        body[bucket as usize * LINE_BYTES..][..LINE_BYTES]
            .copy_from_slice(line.map(u64::to_le_bytes).as_flattened());
    }
    body
}

/// The encoded sightings of those buckets. None if the segment is missing or damaged.
pub async fn read(
    store: &dyn ObjectStore,
    segment: &Segment,
    buckets: Range<u64>,
) -> object_store::Result<Option<Vec<u8>>> {
    let size = (DIRECTORY_BYTES as u64) + segment.entries * Sighting::BYTES as u64;
    let fetch = async |range: Range<u64>| {
        if range.is_empty() {
            return Ok(Some(Vec::new()));
        }
        let path = Path::from(&*segment.key);
        match rebundle_s3::read_range(store, &path, &segment.etag, range).await {
            Ok((bytes, found)) => Ok((found == size).then(|| bytes.into())),
            Err(error) => match ErrorKind::of(&error) {
                ErrorKind::Missing(Missing::Object) | ErrorKind::Changed => Ok(None),
                _ => Err(error),
            },
        }
    };
    let Some(directory) = fetch(0..DIRECTORY_BYTES as u64).await? else { return Ok(None) };
    let words = Vec::from_iter(directory.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it)));
    let lines = &words.as_chunks::<3>().0[buckets.start as usize..buckets.end as usize];
    let (first, last) = (lines[0][0], lines[lines.len() - 1][1]);
    if last > size || !lines.windows(2).all(|pair| pair[0][1] == pair[1][0]) {
        return Ok(None);
    }
    let Some(bytes) = fetch(first..last).await? else { return Ok(None) };
    let is_sound = |(bucket, [start, end, checksum]): (u64, &[u64; 3])| {
        let own = bytes.get(start.wrapping_sub(first) as usize..end.wrapping_sub(first) as usize);
        own.is_some_and(|own| xxh3_64_with_seed(own, bucket) == *checksum)
    };
    Ok(buckets.zip(lines).all(is_sound).then_some(bytes))
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;
    use object_store::memory::InMemory;
    use xxhash_rust::xxh3::xxh3_128;

    use super::*;

    #[tokio::test]
    async fn shares_of_the_buckets_have_each_sighting_once_and_show_damage() {
        let store = Arc::new(InMemory::new());
        let sighting = |n: u64| Sighting::new(xxh3_128(&n.to_le_bytes()), n, 1);
        let mut all = Vec::from_iter((0..700).map(sighting));
        let mut writer = SegmentWriter::new(store.clone(), TableId(Uuid::nil()), 45 * 300);
        writer.add(all.clone()).await.unwrap();
        let mut segments = writer.finish().await.unwrap();
        assert_eq!(segments.len(), 3);

        let mut found = Vec::new();
        for buckets in [0..1, 1..2, 2..100, 100..BUCKETS] {
            for segment in &segments {
                let bytes = read(&*store, segment, buckets.clone()).await.unwrap().unwrap();
                found.extend(bytes.as_chunks().0.iter().map(Sighting::decode));
            }
        }
        all.sort();
        found.sort();
        assert_eq!(found, all);

        // As on a store's disk, where damage changes no ETag.
        let path = Path::from(&*segments[0].key);
        let sound = store.get(&path).await.unwrap().bytes().await.unwrap();
        for at in (0..2 * LINE_BYTES).chain([DIRECTORY_BYTES, sound.len() - 1]) {
            let mut damaged = sound.to_vec();
            damaged[at] ^= 1;
            segments[0].etag = store.put(&path, damaged.into()).await.unwrap().e_tag.unwrap();
            assert_eq!(read(&*store, &segments[0], 0..BUCKETS).await.unwrap(), None, "byte {at}");
        }
    }
}

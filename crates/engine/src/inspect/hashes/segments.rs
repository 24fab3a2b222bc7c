//! The objects that hold sorted [`Entry`]s, in pages that each end with a checksum.
//!
//! Fingerprints are spread evenly, so a [`SegmentLayout`] says where any of them would lie, and one
//! request reads it.

use std::collections::BTreeMap;
use std::iter::repeat_with;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use object_store::path::Path;
use object_store::{ObjectStore, PutPayload, PutPayloadMut, Result};
use rebundle_model::hash_keys::{Segment, SegmentLayout};
use rebundle_model::{TableId, layout};
use rebundle_s3::{ErrorKind, Missing, Racer};
use tokio::task::{JoinSet, spawn_blocking};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::sightings::{Entry, Sighting};

const PAGE_BYTES: usize = 4 << 10;
/// The checksum takes the room of one.
const PAGE_ENTRIES: usize = PAGE_BYTES / Entry::BYTES - 1;
/// A segment is one PUT. The larger they are, the fewer requests a comparison takes.
const MAX_ENTRIES: usize = 4 << 20;
/// Each is sorted apart, so that it fits a core's cache.
const BUCKETS: usize = 256;
/// Pages that are no further apart are read with all between them, up to the longest read.
const JOINED_PAGES: u64 = 64;
const LONGEST_READ: u64 = 1024;

pub struct SegmentWriter {
    store: Arc<dyn ObjectStore>,
    racer: Arc<Racer>,
    table: TableId,
    room: usize,
    /// By the block that their entries count from, and then in buckets.
    held: BTreeMap<u64, Vec<Vec<Entry>>>,
    entries: usize,
    /// What was held before is sorted and stored while the next fills.
    storing: JoinSet<Result<Segment>>,
    written: Vec<Segment>,
}

impl SegmentWriter {
    pub fn new(store: Arc<dyn ObjectStore>, table: TableId, memory: usize) -> Self {
        Self {
            store,
            racer: Arc::default(),
            table,
            room: (memory / (2 * Entry::BYTES)).clamp(1, MAX_ENTRIES),
            held: BTreeMap::new(),
            entries: 0,
            storing: JoinSet::new(),
            written: Vec::new(),
        }
    }

    pub async fn add(&mut self, mut sightings: Vec<Sighting>) -> Result<()> {
        sightings.dedup_by(|later, kept| kept.absorb(*later));
        for sighting in sightings {
            if self.entries == self.room {
                self.wait().await?;
                self.store_held();
            }
            let (first_block, entry) = sighting.entry();
            let buckets = self.held.entry(first_block).or_insert_with(|| vec![Vec::new(); BUCKETS]);
            buckets[(entry.prefix() >> (u64::BITS - BUCKETS.ilog2())) as usize].push(entry);
            self.entries += 1;
        }
        Ok(())
    }

    pub async fn finish(mut self) -> Result<Vec<Segment>> {
        self.store_held();
        self.wait().await?;
        Ok(self.written)
    }

    async fn wait(&mut self) -> Result<()> {
        for segment in std::mem::take(&mut self.storing).join_all().await {
            self.written.push(segment?);
        }
        Ok(())
    }

    fn store_held(&mut self) {
        self.entries = 0;
        for (first_block, buckets) in std::mem::take(&mut self.held) {
            let (store, racer) = (self.store.clone(), self.racer.clone());
            let folder = layout::hash_index(self.table);
            self.storing.spawn(async move {
                let encoding = spawn_blocking(move || encode(first_block, buckets));
                let Encoded { body, entries, layout } = encoding.await?;
                let keys = repeat_with(|| Path::from(format!("{folder}/{}", Uuid::new_v4())));
                let (key, stored) = racer.create(&*store, keys, body).await?;
                let etag = stored.e_tag.unwrap_or_default();
                Ok(Segment { key: key.into(), etag, entries, layout: Some(layout) })
            });
        }
    }
}

struct Encoded {
    body: PutPayload,
    entries: u64,
    layout: SegmentLayout,
}

/// There is at least one entry.
fn encode(first_block: u64, mut buckets: Vec<Vec<Entry>>) -> Encoded {
    buckets.retain(|it| !it.is_empty());
    for bucket in &mut buckets {
        // One integer is compared without a branch.
        bucket.sort_unstable_by_key(|it| it.prefix());
        let of_one = bucket.chunk_by_mut(|a, b| a.prefix() == b.prefix());
        of_one.for_each(|it| it.sort_unstable_by_key(|it| it.sighting(first_block)));
        bucket.dedup_by(|later, kept| kept.absorb(*later, first_block));
    }
    let entries = buckets.iter().map(Vec::len).sum::<usize>() as u64;
    let mut prefixes = buckets.iter().flatten().map(|it| it.prefix());
    let lowest = prefixes.next().expect("there is one");
    let highest = prefixes.next_back().unwrap_or(lowest);
    let mut layout = SegmentLayout { first_block, lowest, highest, drift: 0 };
    let place = even_place(&layout, entries);

    let mut body = PutPayloadMut::new().with_block_size(16 * PAGE_BYTES);
    let mut page = Vec::with_capacity(PAGE_BYTES);
    for (at, entry) in (0..).zip(buckets.into_iter().flatten()) {
        layout.drift = layout.drift.max(place(entry.prefix()).abs_diff(at));
        page.extend_from_slice(&entry.encode());
        if page.len() == PAGE_ENTRIES * Entry::BYTES || at + 1 == entries {
            page.extend_from_slice(&checksum(&page, at / PAGE_ENTRIES as u64));
            body.extend_from_slice(&page);
            page.clear();
        }
    }
    Encoded { body: body.freeze(), entries, layout }
}

/// Where even spacing would put a prefix. It never falls as the prefix rises, and its rounding is the
/// same on all machines, so the drift bounds where an entry lies.
fn even_place(layout: &SegmentLayout, entries: u64) -> impl Fn(u64) -> u64 + use<> {
    let SegmentLayout { lowest, highest, .. } = *layout;
    let density = entries as f64 / ((highest - lowest) as f64 + 1.0);
    move |prefix| ((prefix.clamp(lowest, highest) - lowest) as f64 * density) as u64
}

fn checksum(entries: &[u8], page: u64) -> [u8; Entry::BYTES] {
    u128::from(xxh3_64_with_seed(entries, page)).to_le_bytes()
}

/// The prefixes that are to be read.
#[derive(Clone, Copy)]
pub enum Wanted<'a> {
    All(&'a RangeInclusive<u64>),
    /// They are sorted.
    Only(&'a [u64]),
}

/// Some pages of a segment, which one request reads.
pub struct Extent {
    pub segment: Arc<Segment>,
    pages: Range<u64>,
}

/// Entries that are sorted by their prefixes.
pub struct Sorted {
    pub first_block: u64,
    pub entries: Vec<Entry>,
}

impl Extent {
    /// They do not overlap, and have every wanted entry among others.
    pub fn covering(segment: Segment, wanted: Wanted) -> Vec<Self> {
        let segment = Arc::new(segment);
        let Some(layout @ SegmentLayout { lowest, highest, drift, .. }) = segment.layout else {
            return vec![Self { segment, pages: 0..0 }];
        };
        let (place, last) = (even_place(&layout, segment.entries), segment.entries - 1);
        let page = |entry: u64| entry.min(last) / PAGE_ENTRIES as u64;
        let start = |prefix: u64| page(place(prefix).saturating_sub(drift));
        let end = |prefix: u64| page(place(prefix) + drift) + 1;
        let mut ranges = Vec::<Range<u64>>::new();
        match wanted {
            Wanted::All(all) => ranges.push(start(*all.start())..end(*all.end())),
            Wanted::Only(all) => {
                let mut rest = &all[all.partition_point(|it| *it < lowest)..];
                rest = &rest[..rest.partition_point(|it| *it <= highest)];
                while let Some(&first) = rest.first() {
                    if ranges.last().is_none_or(|it| start(first) > it.end + JOINED_PAGES) {
                        ranges.push(start(first)..end(first));
                    }
                    let range = ranges.last_mut().expect("there is one");
                    let near = rest.partition_point(|it| start(*it) <= range.end + JOINED_PAGES);
                    (range.end, rest) = (end(rest[near - 1]), &rest[near..]);
                }
            }
        }
        let cut = |Range { start, end }| {
            let starts = (start..end).step_by(LONGEST_READ as usize);
            starts.map(move |start: u64| start..end.min(start + LONGEST_READ))
        };
        let extent = |pages| Self { segment: segment.clone(), pages };
        ranges.into_iter().flat_map(cut).map(extent).collect()
    }

    /// At most.
    pub fn entries(&self) -> usize {
        (self.pages.end - self.pages.start) as usize * PAGE_ENTRIES
    }

    /// None if the segment is missing or damaged.
    pub async fn read(
        &self,
        store: &dyn ObjectStore,
        keeps: impl Fn(u64) -> bool,
    ) -> Result<Option<Sorted>> {
        let Segment { key, etag, entries, layout } = &*self.segment;
        let Some(SegmentLayout { first_block, .. }) = *layout else { return Ok(None) };
        let size = (entries + entries.div_ceil(PAGE_ENTRIES as u64)) * Entry::BYTES as u64;
        let [start, end] = [self.pages.start, self.pages.end].map(|it| it * PAGE_BYTES as u64);
        let (path, range) = (Path::from(&**key), start..end.min(size));
        let bytes = match rebundle_s3::read_range(store, &path, etag, range.clone()).await {
            Ok((bytes, found)) if found == size && bytes.len() as u64 == range.end - start => bytes,
            Ok(_) => return Ok(None),
            Err(error) => match ErrorKind::of(&error) {
                ErrorKind::Missing(Missing::Object) | ErrorKind::Changed => return Ok(None),
                _ => return Err(error),
            },
        };
        let mut entries = Vec::with_capacity(self.entries());
        for (number, page) in self.pages.clone().zip(bytes.chunks(PAGE_BYTES)) {
            let (own, sum) = page.split_at(page.len() - Entry::BYTES);
            if checksum(own, number) != sum {
                return Ok(None);
            }
            let own = own.as_chunks().0.iter().map(Entry::decode);
            entries.extend(own.filter(|it| keeps(it.prefix())));
        }
        Ok(Some(Sorted { first_block, entries }))
    }
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;
    use object_store::memory::InMemory;
    use xxhash_rust::xxh3::xxh3_128;

    use super::*;

    const EVERY: RangeInclusive<u64> = 0..=u64::MAX;

    fn random(n: u64) -> Sighting {
        Sighting::new(xxh3_128(&n.to_le_bytes()), n, 1)
    }

    async fn written(all: &[Sighting], room: usize) -> (Arc<InMemory>, Vec<Segment>) {
        let store = Arc::new(InMemory::new());
        let memory = 2 * Entry::BYTES * room;
        let mut writer = SegmentWriter::new(store.clone(), TableId(Uuid::nil()), memory);
        writer.add(all.to_vec()).await.unwrap();
        (store, writer.finish().await.unwrap())
    }

    async fn read(
        store: &InMemory,
        segment: &Segment,
        wanted: Wanted<'_>,
    ) -> Option<Vec<Sighting>> {
        let keeps = |prefix| match wanted {
            Wanted::All(all) => all.contains(&prefix),
            Wanted::Only(all) => all.binary_search(&prefix).is_ok(),
        };
        let mut found = Vec::new();
        for extent in Extent::covering(segment.clone(), wanted) {
            let Sorted { first_block, entries } = extent.read(store, keeps).await.unwrap()?;
            found.extend(entries.iter().map(|it| it.sighting(first_block)));
        }
        Some(found)
    }

    #[tokio::test]
    async fn shares_and_searches_find_each_sighting_once_however_they_are_spread() {
        let even = (0..700_000).map(random);
        let one_hash = (0..9000).map(|n| Sighting::new(77 << 120, n * 1000, 2));
        let at_the_ends = [0, u128::MAX].map(|it| Sighting::new(it, u64::MAX, 3));
        let mut all = Vec::from_iter(even.chain(one_hash).chain(at_the_ends));
        let (store, segments) = written(&all, 300_000).await;
        assert_eq!(segments.len(), 4);
        all.sort();
        let found = async |wanted: &[Wanted<'_>]| {
            let mut found = Vec::new();
            for (segment, wanted) in itertools::iproduct!(&segments, wanted) {
                found.extend(read(&store, segment, *wanted).await.unwrap());
            }
            found.sort();
            found
        };

        let shares = [0..=0, 1..=(77 << 56) - 1, 77 << 56..=77 << 56, (77 << 56) + 1..=u64::MAX];
        assert!(found(&shares.each_ref().map(Wanted::All)).await == all);
        assert!(found(&[Wanted::All(&EVERY)]).await == all);
        let prefix = |it: &Sighting| it.entry().1.prefix();
        for step in [1, 5000, 70_001] {
            let mut sought = Vec::from_iter(all.iter().step_by(step).map(prefix));
            sought.extend([5, 77 << 56, u64::MAX]);
            sought.sort();
            let due = all.iter().filter(|it| sought.binary_search(&prefix(it)).is_ok());
            assert!(found(&[Wanted::Only(&sought)]).await.iter().eq(due), "every {step}th");
        }
    }

    #[tokio::test]
    async fn a_share_takes_one_request_and_a_search_few_pages() {
        let (_, segments) = written(&Vec::from_iter((0..1 << 20).map(random)), 1 << 20).await;
        let read = |wanted| {
            let extents = Extent::covering(segments[0].clone(), wanted);
            Vec::from_iter(extents.iter().map(Extent::entries))
        };
        assert!(matches!(read(Wanted::All(&(1 << 60..=2 << 60)))[..], [65_536..70_000]));
        assert!(matches!(read(Wanted::Only(&[1 << 60, 9 << 60]))[..], [..4000, ..4000]));
    }

    #[tokio::test]
    async fn damage_shows() {
        let (store, mut segments) = written(&Vec::from_iter((0..700).map(random)), 700).await;
        // As on a store's disk, where damage changes no ETag.
        let path = Path::from(&*segments[0].key);
        let sound = store.get(&path).await.unwrap().bytes().await.unwrap();
        let flipped = (0..40).chain(PAGE_BYTES - 20..PAGE_BYTES + 20).chain([sound.len() - 1]);
        let flipped = flipped.map(|at| {
            let mut damaged = sound.to_vec();
            damaged[at] ^= 1;
            damaged
        });
        let swapped = [PAGE_BYTES..2 * PAGE_BYTES, 0..PAGE_BYTES, 2 * PAGE_BYTES..sound.len()];
        let others = [swapped.map(|it| &sound[it]).concat(), sound[..2 * PAGE_BYTES].to_vec()];
        for (case, damaged) in flipped.chain(others).enumerate() {
            segments[0].etag = store.put(&path, damaged.into()).await.unwrap().e_tag.unwrap();
            assert_eq!(read(&store, &segments[0], Wanted::All(&EVERY)).await, None, "{case}");
        }
    }
}

//! Brings one share of the hashes together from many segments, to compare or merge them.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;

use anyhow::Result;
use foldhash::HashSet;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::ObjectStore;
use rebundle_model::hash_keys::{Compare, Compared, Merge, Repeats, Segment};
use tokio_util::task::AbortOnDropHandle;

use super::segments::{Extent, SegmentWriter, Sorted, Wanted};
use super::sightings::{Entry, repeats};
use super::sorter::Sorter;
use crate::inspect::Room;

const READS_AT_ONCE: usize = 64;

pub async fn compare(
    store: Arc<dyn ObjectStore>,
    room: Room,
    question: Compare,
) -> Result<Compared> {
    let Compare { segments, against, prefixes } = question;
    let mut reader = Reader::new(store, &room);
    let extents = covering(segments, Wanted::All(&prefixes));
    let entries = extents.iter().map(Extent::entries).sum();
    let mut sorter = Sorter::new(&room.scratch, room.budget().operators(), &prefixes, entries);
    let mut sought = HashSet::default();
    let add = |sorted: Sorted| {
        if !against.is_empty() {
            sought.extend(sorted.entries.iter().map(|it| it.prefix()));
        }
        sorter.add(sorted)
    };
    reader.read(extents, move |it| prefixes.contains(&it), add).await?;

    let in_order = sought.iter().copied().sorted_unstable().collect_vec();
    let extents = covering(against, Wanted::Only(&in_order));
    reader.read(extents, move |it| sought.contains(&it), |it| sorter.add(it)).await?;

    let mut compared = Compared { repeats: Repeats::default(), lost: reader.lost };
    let mut partitions = pin!(sorter.finish(|it| repeats(&it)));
    while let Some(repeats) = partitions.try_next().await? {
        compared.repeats.add(&repeats);
    }
    Ok(compared)
}

pub async fn merge(
    store: Arc<dyn ObjectStore>,
    room: Room,
    Merge { table, segments, prefixes }: Merge,
) -> Result<Option<Vec<Segment>>> {
    let (mut reader, memory) = (Reader::new(store.clone(), &room), room.budget().operators());
    let extents = covering(segments, Wanted::All(&prefixes));
    let entries = extents.iter().map(Extent::entries).sum();
    let mut sorter = Sorter::new(&room.scratch, memory / 2, &prefixes, entries);
    reader.read(extents, move |it| prefixes.contains(&it), |it| sorter.add(it)).await?;
    if !reader.lost.is_empty() {
        return Ok(None);
    }
    let mut writer = SegmentWriter::new(store, table, memory / 2);
    let mut partitions = pin!(sorter.finish(|it| it));
    while let Some(sightings) = partitions.try_next().await? {
        writer.add(sightings).await?;
    }
    Ok(Some(writer.finish().await?))
}

/// Each share begins with other segments, so that not all wait for the same few of the store's machines.
fn covering(mut segments: Vec<Segment>, wanted: Wanted) -> Vec<Extent> {
    let start = match wanted {
        Wanted::All(all) => *all.start(),
        Wanted::Only(all) => all.first().copied().unwrap_or(0),
    };
    let first = (u128::from(start) * segments.len() as u128) >> u64::BITS;
    segments.rotate_left(first as usize);
    segments.into_iter().flat_map(|it| Extent::covering(it, wanted)).collect()
}

struct Reader {
    store: Arc<dyn ObjectStore>,
    memory: usize,
    /// The keys of missing and damaged segments.
    lost: BTreeSet<String>,
}

impl Reader {
    fn new(store: Arc<dyn ObjectStore>, room: &Room) -> Self {
        Self { store, memory: room.budget().scan(), lost: BTreeSet::new() }
    }

    /// Gives `add` the entries whose prefixes it `keeps`.
    async fn read(
        &mut self,
        extents: Vec<Extent>,
        keeps: impl Fn(u64) -> bool + Send + Sync + 'static,
        mut add: impl FnMut(Sorted) -> std::io::Result<()>,
    ) -> Result<()> {
        let largest = extents.iter().map(Extent::entries).max().unwrap_or(0) * Entry::BYTES;
        let at_once = (self.memory / largest.max(1)).clamp(1, READS_AT_ONCE);
        let (store, keeps) = (self.store.clone(), Arc::new(keeps));
        let read = move |extent: Extent| {
            let (store, keeps) = (store.clone(), keeps.clone());
            AbortOnDropHandle::new(tokio::spawn(async move {
                (extent.read(&*store, &*keeps).await, extent.segment)
            }))
        };
        let mut reads = stream::iter(extents).map(read).buffer_unordered(at_once).boxed();
        while let Some((sorted, segment)) = reads.try_next().await? {
            match sorted? {
                Some(sorted) => add(sorted)?,
                None => _ = self.lost.insert(segment.key.clone()),
            }
        }
        Ok(())
    }
}

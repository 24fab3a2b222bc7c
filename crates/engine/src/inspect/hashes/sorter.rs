//! Sorts more entries than memory holds. Their prefixes are spread evenly, so it cuts them into
//! partitions by those, and sorts each apart.

use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::{Stream, StreamExt, stream};
use rebundle_columnar::{Frame, OpenScratch, ScratchFile};
use tokio::task::spawn_blocking;

use super::segments::Sorted;
use super::sightings::{Entry, Sighting, condense};

const SORTING_THREADS: usize = 4;
/// Larger ones miss the cache, and smaller ones are read from scratch in crumbs.
const PARTITION_ENTRIES: usize = 1 << 20;

pub struct Sorter {
    lowest: u64,
    /// A partition has the prefixes that agree in all but so many bits, after `lowest` is taken off.
    shift: u32,
    partitions: Vec<Vec<Slice>>,
    /// The bytes that may still be held.
    room: usize,
    folder: PathBuf,
    /// Once something has not fitted.
    scratch: Option<Arc<OpenScratch>>,
}

struct Slice {
    first_block: u64,
    place: Place,
}

enum Place {
    Memory(Vec<u8>),
    Scratch(Arc<OpenScratch>, Frame),
}

impl Sorter {
    /// For about so many `entries`. Half of the `memory` holds them, and half sorts.
    pub fn new(
        scratch: &Path,
        memory: usize,
        prefixes: &RangeInclusive<u64>,
        entries: usize,
    ) -> Self {
        let fit = memory / 2 / SORTING_THREADS / size_of::<Sighting>();
        let wanted = entries.div_ceil(fit.clamp(1, PARTITION_ENTRIES)).max(SORTING_THREADS);
        let span = prefixes.end() - prefixes.start();
        let shift = (span / wanted as u64).max(1).ilog2();
        Self {
            lowest: *prefixes.start(),
            shift,
            partitions: (0..=span >> shift).map(|_| Vec::new()).collect(),
            room: memory / 2,
            folder: scratch.to_owned(),
            scratch: None,
        }
    }

    pub fn add(&mut self, Sorted { first_block, entries }: Sorted) -> io::Result<()> {
        let partition = |it: &Entry| (it.prefix() - self.lowest) >> self.shift;
        for own in entries.chunk_by(|a, b| partition(a) == partition(b)) {
            let bytes = Vec::from_iter(own.iter().map(|it| it.encode())).into_flattened();
            let place = match self.room.checked_sub(bytes.len()) {
                Some(left) => {
                    self.room = left;
                    Place::Memory(bytes)
                }
                None => {
                    let scratch = match &mut self.scratch {
                        Some(scratch) => scratch,
                        none => none.insert(ScratchFile::new_in(&self.folder)?.open()?.into()),
                    };
                    Place::Scratch(scratch.clone(), scratch.append(&bytes)?)
                }
            };
            self.partitions[partition(&own[0]) as usize].push(Slice { first_block, place });
        }
        Ok(())
    }

    /// What `then` makes of each [condensed](condense) partition, in order.
    pub fn finish<T: Send + 'static>(
        self,
        then: fn(Vec<Sighting>) -> T,
    ) -> impl Stream<Item = io::Result<T>> {
        let sort = move |slices: Vec<Slice>| {
            spawn_blocking(move || {
                let mut sightings = Vec::new();
                for Slice { first_block, place } in slices {
                    let bytes = match place {
                        Place::Memory(bytes) => bytes,
                        Place::Scratch(scratch, frame) => scratch.read(frame)?,
                    };
                    let entries = bytes.as_chunks().0.iter().map(Entry::decode);
                    sightings.extend(entries.map(|it| it.sighting(first_block)));
                }
                condense(&mut sightings);
                Ok(then(sightings))
            })
        };
        stream::iter(self.partitions).map(sort).buffered(SORTING_THREADS).map(|it| it?)
    }
}

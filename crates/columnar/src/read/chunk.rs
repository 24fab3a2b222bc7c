//! The bytes of one column chunk, in order, fetched ahead of their use.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use futures::future::{self, BoxFuture, Shared};
use futures::{FutureExt, TryFutureExt};
use tokio_util::task::AbortOnDropHandle;

use super::checksums::{Chunk, WINDOW_BYTES, check, check_windows};
use super::object::Object;
use super::page_starts::Cut;
use super::requests::{holds, length};
use crate::io::Use;
use crate::{Error, Io};

/// The most requests that a chunk read in windows keeps on their way.
const REQUESTS: u64 = 3;
/// A store reads whole stripes, of 1 MiB in MinIO, so smaller requests are not worth overlapping.
const GOOD_REQUEST_BYTES: u64 = 2 << 20;
const MIN_REQUEST_BYTES: u64 = 4 << 10;

pub(super) type Fetch = BoxFuture<'static, Result<Bytes, Error>>;

/// Starts a read that goes on whether or not it is awaited, and ends when dropped. `crcs` are those
/// of its windows, or none.
fn fetch(io: &Io, object: &Arc<Object>, range: Range<u64>, crcs: Vec<u32>) -> Fetch {
    let (timer, object, key) = (io.clone(), object.clone(), object.key.clone());
    let size = (range.end - range.start) as usize;
    let read = async move {
        let bytes = timer.timed(Use::Input, size, object.read(range)).await?;
        check_windows(&object.key, &bytes, &crcs).map(|()| bytes)
    };
    let task = AbortOnDropHandle::new(io.spawn(read));
    async move { task.await.map_err(|error| Error::store(key, error))? }.boxed()
}

/// A read that may have several chunks.
pub(super) struct Requested {
    pub range: Range<u64>,
    pub fetch: Shared<Fetch>,
}

impl Requested {
    pub fn start(io: &Io, object: &Arc<Object>, range: Range<u64>) -> Self {
        Self { fetch: fetch(io, object, range.clone(), vec![]).shared(), range }
    }

    /// Bytes that are here already.
    pub fn at(start: u64, bytes: Bytes) -> Self {
        Self { range: start..start + bytes.len() as u64, fetch: future::ok(bytes).boxed().shared() }
    }
}

/// Dropping one of its futures loses nothing.
pub(super) struct ChunkBytes {
    pub object: Arc<Object>,
    pub cut: Option<Box<Cut<ChunkBytes>>>,
    arrived: VecDeque<Bytes>,
    requested: VecDeque<Fetch>,
    unrequested: Option<Unrequested>,
    remaining: u64,
}

struct Unrequested {
    range: Range<u64>,
    crcs: std::vec::IntoIter<u32>,
    io: Io,
    request_bytes: u64,
    at_once: u64,
}

impl ChunkBytes {
    /// A chunk that one of these reads brings, if any has all of it.
    pub fn whole(object: &Arc<Object>, chunk: &Chunk, reads: &[Requested]) -> Option<Self> {
        let read = reads.iter().find(|it| holds(&it.range, &chunk.range))?;
        let (offset, remaining) = (chunk.range.start - read.range.start, length(&chunk.range));
        let (named, crc) = (object.clone(), chunk.crc);
        let part = move |bytes: Bytes| {
            let bytes = bytes.slice(offset as usize..(offset + remaining) as usize);
            future::ready(check(&named.key, crc, || crc32fast::hash(&bytes)).map(|()| bytes))
        };
        let (arrived, requested) =
            (VecDeque::new(), [read.fetch.clone().and_then(part).boxed()].into());
        Some(Self {
            object: object.clone(),
            cut: None,
            arrived,
            requested,
            unrequested: None,
            remaining,
        })
    }

    /// A chunk of which only about `memory` is held at once, or else two of the windows that `crcs`
    /// are for. Nothing is fetched until it is needed.
    pub fn in_windows(
        io: &Io,
        object: Arc<Object>,
        range: Range<u64>,
        crcs: Vec<u32>,
        memory: u64,
    ) -> Self {
        let unit = if crcs.is_empty() { MIN_REQUEST_BYTES } else { WINDOW_BYTES };
        let wanted = (memory / (REQUESTS + 1)).max(GOOD_REQUEST_BYTES.min(memory / 2));
        let request_bytes = (wanted / unit).max(1) * unit;
        let at_once = (memory / request_bytes).clamp(2, REQUESTS + 1) - 1;
        let (remaining, crcs, io) = (range.end - range.start, crcs.into_iter(), io.clone());
        let unrequested = Some(Unrequested { range, crcs, io, request_bytes, at_once });
        let (arrived, requested) = (VecDeque::new(), VecDeque::new());
        Self { object, cut: None, arrived, requested, unrequested, remaining }
    }

    pub fn request(&mut self) {
        let Some(rest) = &mut self.unrequested else { return };
        while (self.requested.len() as u64) < rest.at_once && !rest.range.is_empty() {
            let range = rest.range.start..rest.range.end.min(rest.range.start + rest.request_bytes);
            rest.range.start = range.end;
            let crcs = rest.crcs.by_ref().take((rest.request_bytes / WINDOW_BYTES) as usize);
            self.requested.push_back(fetch(&rest.io, &self.object, range, crcs.collect()));
        }
    }

    pub fn key(&self) -> &str {
        &self.object.key
    }

    /// Whether only a part of it is held at a time.
    pub fn is_in_windows(&self) -> bool {
        self.unrequested.is_some()
    }

    pub fn remaining(&self) -> u64 {
        self.remaining
    }

    /// Waits until the next `count` bytes are here.
    pub async fn wait_for(&mut self, count: usize) -> Result<(), Error> {
        self.request();
        let mut here: usize = self.arrived.iter().map(Bytes::len).sum();
        while here < count {
            let Some(next) = self.requested.front_mut() else {
                return Err(Error::corrupt(self.key(), "a column ends before its last value"));
            };
            let bytes = next.await?;
            here += bytes.len();
            self.arrived.push_back(bytes);
            self.requested.pop_front();
            self.request();
        }
        Ok(())
    }

    /// At least the next `count` bytes, which must be here. They are copied if they span windows.
    pub fn peek(&self, count: usize) -> Bytes {
        match self.arrived.front() {
            Some(front) if front.len() >= count => front.clone(),
            _ => {
                let mut joined = Vec::with_capacity(count);
                for piece in &self.arrived {
                    joined.extend_from_slice(&piece[..piece.len().min(count - joined.len())]);
                }
                joined.into()
            }
        }
    }

    /// Takes at least one of the next `most` bytes, without a copy.
    pub async fn take(&mut self, most: usize) -> Result<Bytes, Error> {
        self.wait_for(1).await?;
        let mut bytes = self.peek(1);
        bytes.truncate(most);
        self.advance(bytes.len());
        Ok(bytes)
    }

    /// Passes over the next `count` bytes, which must be here.
    pub fn advance(&mut self, mut count: usize) {
        self.remaining -= count as u64;
        while count > 0 {
            let step = count.min(self.arrived[0].len());
            self.arrived[0].advance(step);
            self.arrived.pop_front_if(|front| front.is_empty());
            count -= step;
        }
    }
}

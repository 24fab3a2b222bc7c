//! The bytes of one column chunk, in order, fetched ahead of their use.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use futures::future::{self, BoxFuture, Shared};
use futures::{FutureExt, TryFutureExt};
use tokio_util::task::AbortOnDropHandle;

use super::checksums::{Chunk, Verifier, WINDOW_BYTES};
use super::object::Object;
use super::page_starts::Cut;
use super::requests::{STRIPE_BYTES, length};
use crate::io::Use;
use crate::{Error, Io};

/// The most requests that a chunk read in windows keeps on their way.
const REQUESTS: u64 = 3;
/// A store reads whole stripes, so smaller requests are not worth overlapping.
const GOOD_REQUEST_BYTES: u64 = 2 * STRIPE_BYTES;
const MIN_REQUEST_BYTES: u64 = 4 << 10;

pub(super) type Fetch = BoxFuture<'static, Result<Bytes, Error>>;

/// Starts a read that goes on whether or not it is awaited, and ends when dropped.
fn fetch(io: &Io, object: &Arc<Object>, range: Range<u64>) -> Fetch {
    let (timer, object, key) = (io.clone(), object.clone(), object.key.clone());
    let size = length(&range) as usize;
    let read = async move { timer.timed(Use::Input, size, object.read(range)).await };
    let task = AbortOnDropHandle::new(io.spawn(read));
    async move { task.await.map_err(|error| Error::store(key, error))? }.boxed()
}

/// A read that may have bytes of several chunks.
pub(super) struct Requested {
    pub range: Range<u64>,
    pub fetch: Shared<Fetch>,
}

impl Requested {
    pub fn start(io: &Io, object: &Arc<Object>, range: Range<u64>) -> Self {
        Self { fetch: fetch(io, object, range.clone()).shared(), range }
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
    /// How many of those have passed their checksum. No others are given out.
    verified: usize,
    verifier: Verifier,
    requested: VecDeque<Fetch>,
    unrequested: Option<Unrequested>,
    remaining: u64,
}

struct Unrequested {
    range: Range<u64>,
    io: Io,
    request_bytes: u64,
    /// Requests end at multiples of this in the file.
    border: u64,
    at_once: u64,
}

impl ChunkBytes {
    fn new(object: Arc<Object>, chunk: &Chunk, verifier: Verifier) -> Self {
        Self {
            object,
            cut: None,
            arrived: VecDeque::new(),
            verified: 0,
            verifier,
            requested: VecDeque::new(),
            unrequested: None,
            remaining: length(&chunk.range),
        }
    }

    /// A chunk that these reads bring, if they have all of it.
    pub fn whole(object: Arc<Object>, chunk: &Chunk, reads: &[Requested]) -> Option<Self> {
        let (mut rest, mut requested) = (chunk.range.clone(), VecDeque::new());
        while !rest.is_empty() {
            let Requested { range, fetch } =
                reads.iter().find(|it| it.range.contains(&rest.start))?;
            let end = rest.end.min(range.end);
            let part = (rest.start - range.start) as usize..(end - range.start) as usize;
            requested.push_back(fetch.clone().map_ok(move |bytes| bytes.slice(part)).boxed());
            rest.start = end;
        }
        Some(Self { requested, ..Self::new(object, chunk, Verifier::at_its_end(chunk)) })
    }

    /// A chunk of which only about `memory` is held at once, or else two of its windows. Nothing is
    /// fetched until it is needed.
    pub fn in_windows(io: &Io, object: Arc<Object>, chunk: &Chunk, memory: u64) -> Self {
        let wanted = (memory / (REQUESTS + 1)).max(GOOD_REQUEST_BYTES.min(memory / 2));
        let border = match wanted {
            STRIPE_BYTES.. => STRIPE_BYTES,
            _ if chunk.window_crcs.is_empty() => MIN_REQUEST_BYTES,
            _ => WINDOW_BYTES,
        };
        let request_bytes = (wanted / border).max(1) * border;
        let at_once = (memory / request_bytes).clamp(2, REQUESTS + 1) - 1;
        let (range, io) = (chunk.range.clone(), io.clone());
        let unrequested = Some(Unrequested { range, io, request_bytes, border, at_once });
        Self { unrequested, ..Self::new(object, chunk, Verifier::by_windows(chunk)) }
    }

    pub fn request(&mut self) {
        let Some(rest) = &mut self.unrequested else { return };
        while (self.requested.len() as u64) < rest.at_once && !rest.range.is_empty() {
            let end = match rest.range.start + rest.request_bytes {
                end if end >= rest.range.end => rest.range.end,
                end => end / rest.border * rest.border,
            };
            let start = std::mem::replace(&mut rest.range.start, end);
            self.requested.push_back(fetch(&rest.io, &self.object, start..end));
        }
    }

    pub fn key(&self) -> &str {
        &self.object.key
    }

    pub fn remaining(&self) -> u64 {
        self.remaining
    }

    /// Waits until the next `count` bytes are here.
    pub async fn wait_for(&mut self, count: usize) -> Result<(), Error> {
        self.request();
        while self.verified < count {
            let Some(next) = self.requested.front_mut() else {
                return Err(Error::corrupt(self.key(), "a column ends before its last value"));
            };
            let bytes = next.await?;
            self.requested.pop_front();
            self.verified += self.verifier.add(&self.object.key, &bytes)?;
            self.arrived.push_back(bytes);
            self.request();
        }
        Ok(())
    }

    /// At least the next `count` bytes, which must be here. They are copied if they span requests.
    pub fn peek(&self, count: usize) -> Bytes {
        match self.arrived.front() {
            Some(front) if front.len() >= count => front.slice(..self.verified.min(front.len())),
            _ => {
                let mut joined = Vec::with_capacity(count);
                for piece in &self.arrived {
                    joined.extend_from_slice(&piece[..piece.len().min(count - joined.len())]);
                }
                joined.into()
            }
        }
    }

    /// Passes over the next `count` bytes, which must be here.
    pub fn advance(&mut self, mut count: usize) {
        self.remaining -= count as u64;
        self.verified -= count;
        while count > 0 {
            let step = count.min(self.arrived[0].len());
            self.arrived[0].advance(step);
            self.arrived.pop_front_if(|front| front.is_empty());
            count -= step;
        }
    }
}

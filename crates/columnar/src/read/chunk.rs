//! The bytes of one column chunk, in order, fetched ahead of their use.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio_util::task::AbortOnDropHandle;

use super::object::Object;
use crate::io::Use;
use crate::{Error, Io};

/// The requests that a chunk read in windows keeps on their way.
pub(super) const WINDOWS: u64 = 3;

pub(super) type Fetch = BoxFuture<'static, Result<Bytes, Error>>;

/// Starts a read that goes on whether or not it is awaited, and ends when dropped.
pub(super) fn fetch(io: &Io, object: &Arc<Object>, range: Range<u64>) -> Fetch {
    let (timer, object, key) = (io.clone(), object.clone(), object.key.clone());
    let bytes = (range.end - range.start) as usize;
    let read = async move { timer.timed(Use::Input, bytes, object.read(range)).await };
    let task = AbortOnDropHandle::new(io.spawn(read));
    async move { task.await.map_err(|error| Error::store(key, error))? }.boxed()
}

/// Dropping one of its futures loses nothing.
pub(super) struct ChunkBytes {
    object: Arc<Object>,
    arrived: VecDeque<Bytes>,
    requested: VecDeque<Fetch>,
    unrequested: Range<u64>,
    /// The size of each further request, and where it runs.
    window: Option<(u64, Io)>,
    remaining: u64,
}

impl ChunkBytes {
    /// A chunk that one request brings.
    pub fn whole(object: Arc<Object>, bytes: u64, fetch: Fetch) -> Self {
        let (arrived, requested) = (VecDeque::new(), [fetch].into());
        Self { object, arrived, requested, unrequested: 0..0, window: None, remaining: bytes }
    }

    /// A chunk that is too large to hold at once. Nothing is fetched until it is needed.
    pub fn in_windows(io: &Io, object: Arc<Object>, range: Range<u64>, window: u64) -> Self {
        let (arrived, requested, remaining) =
            (VecDeque::new(), VecDeque::new(), range.end - range.start);
        let window = Some((window, io.clone()));
        Self { object, arrived, requested, unrequested: range, window, remaining }
    }

    pub fn request(&mut self) {
        let Some((window, io)) = &self.window else { return };
        while (self.requested.len() as u64) < WINDOWS && !self.unrequested.is_empty() {
            let start = self.unrequested.start;
            self.unrequested.start = self.unrequested.end.min(start + window);
            self.requested.push_back(fetch(io, &self.object, start..self.unrequested.start));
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

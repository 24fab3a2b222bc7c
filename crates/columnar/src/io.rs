//! Where requests run, and the one pool of memory that reads and uploads draw on.
//!
//! Nobody waits for memory that only more computing would free. A writer waits for uploads, which
//! end by themselves, and a scan borrows only beyond a share of its own.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use rebundle_cache::Cache;
use rebundle_s3::Racer;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinHandle;

/// The least that S3 takes.
const MIN_PART_BYTES: usize = 5 << 20;
/// S3 limits requests and not bytes, but one connection takes 0.2 s for this much.
const FULL_PART_BYTES: usize = 16 << 20;

/// A transfer is slow once it has taken this long, and the time for its bytes at that rate.
const SLOW_AFTER: Duration = Duration::from_secs(1);
const SLOW_BYTES_PER_SECOND: f64 = 20e6;
/// A smaller transfer is quick on any line.
const TELLING_BYTES: usize = 1 << 20;

/// A scan's own share hides the latency of a store that has ever answered this soon. To read further
/// ahead there would only fetch more that a split then gives away.
const NEAR: Duration = Duration::from_millis(10);

/// In bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Limits {
    /// Of fetched input, open row groups and output that is not stored yet.
    pub total: usize,
    /// Scans borrow only while all fetched input is less than this.
    pub read_ahead: usize,
}

/// Whether the process can take so many more bytes.
pub(crate) type HasRoom = fn(usize) -> bool;

/// By default, requests run on their caller's runtime and there is nothing to borrow.
#[derive(Clone, Default)]
pub struct Io {
    runtime: Option<Handle>,
    pub(crate) cache: Option<Cache>,
    pub(crate) racer: Arc<Racer>,
    pub(crate) has_room: Option<HasRoom>,
    pool: watch::Sender<Pool>,
}

#[derive(Default)]
struct Pool {
    limits: Limits,
    /// Bytes, by [`Use`].
    used: [usize; 4],
    /// The scans that have requests left to make. Only the oldest borrows.
    borrowers: BTreeSet<u64>,
    is_near: bool,
    /// The process is close to its limit, whatever the pool holds.
    is_short: bool,
    reads: Speed,
    uploads: Speed,
}

#[derive(Clone, Copy)]
pub(crate) enum Use {
    Input,
    /// An open row group, and output that is too little for a part.
    Encoding,
    /// Output that could be sent, and waits only so as to take fewer requests.
    Buffered,
    Sending,
}

/// How transfers have gone of late. It moves by one step at a time, so one late request is not a
/// slow store. More requests at once hide latency, but on a slow line they only take memory.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Speed {
    Fast,
    #[default]
    Unknown,
    Slow,
    Slowest,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pressure {
    Low,
    Tight,
    Full,
}

impl Pool {
    fn total(&self) -> usize {
        self.used.iter().sum()
    }

    fn part_bytes(&self) -> usize {
        let most = if self.uploads >= Speed::Slow { MIN_PART_BYTES } else { FULL_PART_BYTES };
        (self.limits.total / 12).clamp(MIN_PART_BYTES, most)
    }

    /// By how full it would be even with all uploads done.
    fn pressure(&self) -> Pressure {
        let staying = self.total() - self.used[Use::Sending as usize];
        match staying * 10 / self.limits.total.max(1) {
            _ if self.is_short => Pressure::Full,
            ..8 => Pressure::Low,
            8 => Pressure::Tight,
            _ => Pressure::Full,
        }
    }

    fn has_room(&self) -> bool {
        let backlog = self.used[Use::Buffered as usize] + self.used[Use::Sending as usize];
        // Work that piles up behind a slow line is better left to another machine.
        let is_behind = self.uploads >= Speed::Slow && backlog > self.limits.total / 6;
        backlog == 0 || (self.total() <= self.limits.total && !is_behind && !self.is_short)
    }
}

impl Io {
    pub fn on(runtime: Handle) -> Self {
        Self { runtime: Some(runtime), ..Self::default() }
    }

    /// Scans then read through it. An inspection has none, since it asks what the store holds.
    pub fn with_cache(self, cache: Option<Cache>) -> Self {
        Self { cache, ..self }
    }

    /// Scans then ask it before they take a large page whole, and fail if there is no room.
    pub fn asking(self, has_room: fn(usize) -> bool) -> Self {
        Self { has_room: Some(has_room), ..self }
    }

    /// What is held beyond them is not taken back. [`Self::room`] waits for it to leave.
    pub fn set_limits(&self, limits: Limits) {
        self.pool.send_modify(|pool| pool.limits = limits);
    }

    /// Meanwhile nothing is lent, no output is held back, and writers wait until all is stored.
    pub fn set_short_of_memory(&self, is_short: bool) {
        self.pool.send_if_modified(|it| std::mem::replace(&mut it.is_short, is_short) != is_short);
    }

    pub fn is_short_of_memory(&self) -> bool {
        self.pool.borrow().is_short
    }

    pub fn spawn<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        self.runtime.clone().unwrap_or_else(Handle::current).spawn(work)
    }

    /// Waits until the pool is within its limit, or no upload is left that could bring it there.
    pub async fn room(&self) {
        self.wait_for(Pool::has_room).await;
    }

    pub fn uploads_are_slow(&self) -> bool {
        self.pool.borrow().uploads >= Speed::Slow
    }

    /// How much of one file's output may be waiting for the store.
    pub(crate) fn upload_window(&self) -> usize {
        let pool = self.pool.borrow();
        pool.part_bytes() * if pool.uploads == Speed::Fast { 5 } else { 2 }
    }

    /// The size of every part of a file whose writer has this much memory, in which to gather one.
    pub(crate) fn part_bytes(&self, writer_memory: usize) -> usize {
        (writer_memory / 2).clamp(MIN_PART_BYTES, self.pool.borrow().part_bytes())
    }

    /// Waits until a file with this much buffered output should go in parts.
    ///
    /// That turns one request into four, so it is put off while there is room.
    pub(crate) async fn parts_are_due(&self, bytes: usize) {
        let is_due = |pool: &Pool| match pool.pressure() {
            Pressure::Full => true,
            _ if pool.uploads == Speed::Fast => bytes >= pool.part_bytes() * 3 / 2,
            Pressure::Tight => true,
            Pressure::Low => bytes >= pool.part_bytes(),
        };
        self.wait_for(is_due).await;
    }

    async fn wait_for(&self, condition: impl Fn(&Pool) -> bool) {
        if !condition(&self.pool.borrow()) {
            self.pool.subscribe().wait_for(condition).await.expect("`self` is a sender");
        }
    }

    /// Counts memory that is in use already, or that its user has a share for.
    pub(crate) fn credit(&self, purpose: Use, bytes: usize) -> Credit {
        let mut credit = Credit { pool: self.pool.clone(), purpose, bytes: 0 };
        credit.resize(bytes);
        credit
    }

    /// Takes a place in the queue of scans.
    pub(crate) fn borrower(&self, read_ahead: usize) -> Borrower {
        let mut place = 0;
        self.pool.send_if_modified(|pool| {
            place = pool.borrowers.last().map_or(0, |last| last + 1);
            pool.borrowers.insert(place);
            false
        });
        Borrower { io: self.clone(), place, read_ahead }
    }

    /// Of a read that the store itself has answered.
    pub(crate) fn note_round_trip(&self, took: Duration) {
        self.pool.send_if_modified(|pool| {
            pool.is_near |= took < NEAR;
            false
        });
    }

    /// Runs a read ([`Use::Input`]) or an upload, and notes whether it was slow.
    pub(crate) async fn timed<T>(
        &self,
        purpose: Use,
        bytes: usize,
        transfer: impl Future<Output = T>,
    ) -> T {
        let allowed = SLOW_AFTER + Duration::from_secs_f64(bytes as f64 / SLOW_BYTES_PER_SECOND);
        let mut transfer = pin!(transfer);
        let in_time = tokio::time::timeout(allowed, &mut transfer).await;
        self.pool.send_if_modified(|pool| {
            let speed =
                if matches!(purpose, Use::Input) { &mut pool.reads } else { &mut pool.uploads };
            let next = match (*speed, in_time.is_ok()) {
                (Speed::Unknown, true) if bytes >= TELLING_BYTES => Speed::Fast,
                (Speed::Slow, true) | (Speed::Fast, false) => Speed::Unknown,
                (Speed::Slowest, true) | (Speed::Unknown, false) => Speed::Slow,
                (Speed::Slow, false) => Speed::Slowest,
                (same, _) => same,
            };
            std::mem::replace(speed, next) != next
        });
        match in_time {
            Ok(done) => done,
            Err(_) => transfer.await,
        }
    }
}

/// Bytes of the pool, until it is dropped.
pub(crate) struct Credit {
    pool: watch::Sender<Pool>,
    purpose: Use,
    bytes: usize,
}

impl Credit {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn resize(&mut self, bytes: usize) {
        let before = std::mem::replace(&mut self.bytes, bytes);
        self.pool.send_if_modified(|pool| {
            let (pressure, used) = (pool.pressure(), self.purpose as usize);
            pool.used[used] = pool.used[used] + bytes - before;
            // Writers grow all the time, and that should wake nobody.
            bytes < before || pool.pressure() != pressure
        });
    }

    pub fn start_sending(&mut self) {
        let before = std::mem::replace(&mut self.purpose, Use::Sending);
        self.pool.send_modify(|pool| {
            pool.used[before as usize] -= self.bytes;
            pool.used[Use::Sending as usize] += self.bytes;
        });
    }
}

impl Drop for Credit {
    fn drop(&mut self) {
        self.resize(0);
    }
}

/// A scan that may read further ahead than its own share allows.
pub(crate) struct Borrower {
    io: Io,
    place: u64,
    read_ahead: usize,
}

impl Borrower {
    pub async fn borrow(&self, bytes: usize) -> Credit {
        let can_lend = |pool: &Pool| {
            let most = self.read_ahead.min(pool.limits.read_ahead);
            pool.reads == Speed::Fast
                && !pool.is_near
                && !pool.is_short
                && pool.borrowers.first() == Some(&self.place)
                && pool.used[Use::Input as usize] + bytes <= most
                && pool.total() + bytes <= pool.limits.total / 4 * 3
        };
        self.io.wait_for(can_lend).await;
        self.io.credit(Use::Input, bytes)
    }
}

impl Drop for Borrower {
    fn drop(&mut self) {
        self.io.pool.send_modify(|pool| pool.borrowers.retain(|place| *place != self.place));
    }
}

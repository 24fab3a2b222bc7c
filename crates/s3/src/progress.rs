//! Says when an upload has stopped moving.
//!
//! A socket takes megabytes before the store has read any, and then nothing shows until the answer.
//! So a silent upload also gets the time in which a slow line would carry what may lie in such buffers:
//! its own bytes, and those of the other silent ones, which share that line.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

/// How long any transfer may stand still. MinIO waits 30 s for a machine that hangs, on every read, and
/// then answers from the others.
pub const SILENCE: Duration = Duration::from_secs(40);
/// The most that Linux buffers for a socket, by default.
const MOST_BUFFERED_BYTES: u64 = 4 << 20;
const SLOW_LINE_BYTES_PER_SECOND: u64 = 64 << 10;
const LONGEST_DRAIN: Duration = Duration::from_mins(2);
/// If that was too short, the next uploads get twice as long. Otherwise a slower line would stay full
/// of uploads that are all given up.
const MOST_DOUBLINGS: u32 = 3;
/// One that only trickles is given up after this long, and a second more for so many bytes.
const TRICKLE: (Duration, u64) = (Duration::from_mins(20), 4 << 10);

/// One client's uploads that are under way.
#[derive(Debug, Default)]
pub struct Uploads(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    serial: u64,
    under_way: BTreeMap<u64, Progress>,
    doublings: u32,
}

/// An extension of an upload, on which its sender notes each piece that the socket takes.
#[derive(Clone, Debug)]
pub struct Progress {
    bytes: u64,
    moved_at: Arc<Mutex<Instant>>,
}

impl Progress {
    pub fn note(&self) {
        *self.moved_at.lock() = Instant::now();
    }

    fn moved_at(&self) -> Instant {
        *self.moved_at.lock()
    }
}

pub struct Upload<'a> {
    all: &'a Uploads,
    serial: u64,
    began: Instant,
    doublings: u32,
    pub progress: Progress,
}

impl Uploads {
    pub fn begin(&self, bytes: u64) -> Upload<'_> {
        let (mut state, began) = (self.0.lock(), Instant::now());
        state.serial += 1;
        let (serial, progress) =
            (state.serial, Progress { bytes, moved_at: Arc::new(began.into()) });
        state.under_way.insert(serial, progress.clone());
        Upload { all: self, serial, began, doublings: state.doublings, progress }
    }

    fn time_to_drain(&self) -> Duration {
        let state = self.0.lock();
        let silent = state.under_way.values().filter(|it| it.moved_at().elapsed() >= SILENCE / 2);
        let buffered: u64 = silent.map(|it| it.bytes.min(MOST_BUFFERED_BYTES)).sum();
        Duration::from_secs(buffered / SLOW_LINE_BYTES_PER_SECOND).min(LONGEST_DRAIN)
    }
}

impl Upload<'_> {
    /// Returns once it should be given up.
    pub async fn stuck(&self) {
        let longest = TRICKLE.0 + Duration::from_secs(self.progress.bytes / TRICKLE.1);
        tokio::select! {
            () = self.stands_still() => {}
            () = sleep_until(self.began + longest) => return,
        }
        let doublings = &mut self.all.0.lock().doublings;
        *doublings = (self.doublings + 1).max(*doublings).min(MOST_DOUBLINGS);
    }

    async fn stands_still(&self) {
        loop {
            let moved_at = self.progress.moved_at();
            sleep_until(moved_at + SILENCE).await;
            if self.progress.moved_at() == moved_at {
                sleep(self.all.time_to_drain() * (1 << self.doublings)).await;
            }
            if self.progress.moved_at() == moved_at {
                return;
            }
        }
    }

    pub fn note_answered(&self) {
        if self.began.elapsed() < SILENCE {
            self.all.0.lock().doublings = 0;
        }
    }
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        self.all.0.lock().under_way.remove(&self.serial);
    }
}

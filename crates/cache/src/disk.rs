//! The one thread on which a slot touches the cache, so that a slow or hung disk holds up no scan.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::oneshot;
use tokio::time::timeout;

/// A read is left to the store after this long, and the time for its bytes at that rate. So a disk
/// that is slower than the line serves only as much as it can.
const PATIENCE: Duration = Duration::from_millis(250);
const SLOWEST_BYTES_PER_SECOND: f64 = 40e6;
/// With this much waiting for the disk, further bytes wait only while their reader holds them anyway.
pub const MAX_HELD_BYTES: usize = 16 << 20;
/// With this much, no more is kept, since reads wait behind it.
const MAX_UNWRITTEN_BYTES: usize = 48 << 20;
const STACK_BYTES: usize = 256 << 10;

type Job = Box<dyn FnOnce() + Send>;

struct Shared(Arc<Bytes>);

impl AsRef<[u8]> for Shared {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

#[derive(Default)]
pub struct Disk {
    jobs: OnceLock<mpsc::Sender<Job>>,
    unwritten_bytes: Arc<AtomicUsize>,
    /// A read was given up, and the thread has not come to its end yet.
    is_behind: Arc<AtomicBool>,
}

impl Disk {
    /// If there can be no thread, every job is dropped.
    fn queue(&self, job: impl FnOnce() + Send + 'static) {
        let jobs = self.jobs.get_or_init(|| {
            let (jobs, queued) = mpsc::channel::<Job>();
            let thread = std::thread::Builder::new().name("cache".into()).stack_size(STACK_BYTES);
            let _runs_alone = thread.spawn(move || queued.into_iter().for_each(|job| job()));
            jobs
        });
        let _may_be_dropped = jobs.send(Box::new(job));
    }

    /// None if it takes too long.
    pub async fn read<T: Send + 'static>(
        &self,
        bytes: u64,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        if self.is_behind.load(Relaxed) {
            return None;
        }
        let (answer, answered) = oneshot::channel();
        self.queue(move || {
            if !answer.is_closed() {
                let _may_be_given_up = answer.send(read());
            }
        });
        let patience = PATIENCE + Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_SECOND);
        let Ok(answer) = timeout(patience, answered).await else {
            let is_behind = self.is_behind.clone();
            is_behind.store(true, Relaxed);
            self.queue(move || is_behind.store(false, Relaxed));
            return None;
        };
        answer.ok()
    }

    /// Later, or not at all. It gives the bytes back for their reader.
    pub fn write(&self, bytes: Bytes, write: impl FnOnce(&[u8]) + Send + 'static) -> Bytes {
        let (unwritten, length) = (self.unwritten_bytes.clone(), bytes.len());
        let waiting = unwritten.load(Relaxed);
        if waiting >= MAX_UNWRITTEN_BYTES {
            return bytes;
        }
        unwritten.fetch_add(length, Relaxed);
        let bytes = Arc::new(bytes);
        let (weak, held) =
            (Arc::downgrade(&bytes), (waiting < MAX_HELD_BYTES).then(|| bytes.clone()));
        self.queue(move || {
            if let Some(bytes) = held.or_else(|| weak.upgrade()) {
                write(&bytes);
            }
            unwritten.fetch_sub(length, Relaxed);
        });
        Bytes::from_owner(Shared(bytes))
    }

    #[cfg(test)]
    pub fn finish(&self) {
        let (done, is_done) = mpsc::channel();
        self.queue(move || done.send(()).unwrap());
        is_done.recv().unwrap();
    }
}

//! The one thread on which a slot touches the cache, so that a slow or hung disk holds up no scan.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::timeout;

/// A read is left to the store after this long, and the time for its bytes at that rate. So a disk
/// that is slower than the line serves only as much as it can.
const PATIENCE: Duration = Duration::from_millis(250);
const SLOWEST_BYTES_PER_SECOND: f64 = 40e6;
/// With this much of the slot's memory waiting for the disk, no more is kept.
const MAX_UNWRITTEN_BYTES: usize = 16 << 20;
const STACK_BYTES: usize = 256 << 10;

type Job = Box<dyn FnOnce() + Send>;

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

    /// Later, or not at all.
    pub fn write(&self, bytes: usize, write: impl FnOnce() + Send + 'static) {
        let unwritten = self.unwritten_bytes.clone();
        if unwritten.load(Relaxed) < MAX_UNWRITTEN_BYTES {
            unwritten.fetch_add(bytes, Relaxed);
            self.queue(move || {
                write();
                unwritten.fetch_sub(bytes, Relaxed);
            });
        }
    }

    #[cfg(test)]
    pub fn finish(&self) {
        let (done, is_done) = mpsc::channel();
        self.queue(move || done.send(()).unwrap());
        is_done.recv().unwrap();
    }
}

//! Tells a stalled request from a slow store, by how long its other requests have taken.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http_body::{Body, Frame, SizeHint};
use object_store::client::{HttpError, HttpErrorKind, HttpResponseBody};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::delays::Stopwatch;
use crate::hedge::{Hedging, Rescue};

/// What AWS advises for small requests.
pub const LEAST_PATIENCE: Duration = Duration::from_secs(2);
/// A request is stalled once it has taken this many times what is usual.
const TIMES_USUAL: f64 = 3.0;
/// The weight of the newest request in what is usual.
const WEIGHT: f64 = 0.25;
/// The client resumes a read only within its time for retries, so a later stall is waited out,
/// unless the caller resumes it.
const RESUMABLE_FOR: Duration = Duration::from_secs(20);

/// Moving averages of the time from a request to the head of its reply.
#[derive(Debug)]
pub struct Latency(Mutex<Averages>);

#[derive(Debug)]
struct Averages {
    small_seconds: f64,
    /// The longest wait for the next piece of a body. On a full line, heads are quick and bodies are not.
    gap_seconds: f64,
    upload_seconds: f64,
    upload_bytes: f64,
}

impl Default for Latency {
    /// Until it knows better, a prompt store and a line of 16 MB/s.
    fn default() -> Self {
        Self(Mutex::new(Averages {
            small_seconds: 0.0,
            gap_seconds: 0.0,
            upload_seconds: 0.001,
            upload_bytes: 16e3,
        }))
    }
}

fn blend(average: &mut f64, newest: f64) {
    *average += WEIGHT * (newest - *average);
}

impl Latency {
    /// `upload` is the size of a large upload's body.
    pub fn note(&self, upload: Option<usize>, took: Duration) {
        let mut usual = self.0.lock();
        match upload {
            None => blend(&mut usual.small_seconds, took.as_secs_f64()),
            Some(bytes) => {
                blend(&mut usual.upload_seconds, took.as_secs_f64());
                blend(&mut usual.upload_bytes, bytes as f64);
            }
        }
    }

    /// How long a request may be silent before it counts as stalled.
    pub fn patience(&self, upload: Option<usize>) -> Duration {
        let usual = self.0.lock();
        let sending = upload.unwrap_or(0) as f64 * usual.upload_seconds / usual.upload_bytes;
        let [waiting, sending] = [usual.small_seconds.max(usual.gap_seconds), sending]
            .map(|it| Duration::from_secs_f64(TIMES_USUAL * it));
        waiting.max(LEAST_PATIENCE) + sending
    }

    /// No request is late before this.
    pub fn long_gap(&self) -> Duration {
        Duration::from_secs_f64(TIMES_USUAL * self.0.lock().gap_seconds)
    }
}

const STEPS: u32 = 8;

/// Sleeps in steps, so that time in which this thread was busy or the process paused hardly counts.
/// A reply that arrived meanwhile has only not been read yet.
pub async fn listen_for(time: Duration) {
    for _ in 0..STEPS {
        sleep(time / STEPS).await;
    }
}

/// An object's bytes, which fail if they stall. The client then asks for the rest of them again.
pub struct WatchedBody {
    body: HttpResponseBody,
    /// Whether a frame has come since the watch last looked, which spares each one a new timer.
    has_moved: Arc<AtomicBool>,
    /// Ends at a stall.
    watch: Option<Pin<Box<dyn Future<Output = ()> + Send + Sync>>>,
    read: Read,
    has_begun: bool,
    waiting_since: Option<Instant>,
    longest_wait: Duration,
}

/// The request whose reply is watched.
pub struct Read {
    pub path: String,
    pub sent_at: Instant,
    pub caller_resumes: bool,
    pub transfer: Option<Stopwatch>,
    pub rescue: Rescue,
    pub latency: Arc<Latency>,
    pub hedging: Arc<Hedging>,
}

impl WatchedBody {
    pub fn new(body: HttpResponseBody, read: Read) -> Self {
        let (has_moved, began) = (Arc::new(AtomicBool::new(false)), Instant::now());
        let (moved, latency, hedging) =
            (has_moved.clone(), read.latency.clone(), read.hedging.clone());
        let (path, caller_resumes, rescue) = (read.path.clone(), read.caller_resumes, read.rescue);
        let watch = async move {
            let late = hedging.late_after().unwrap_or(latency.patience(None));
            let step = (late / 2).min(LEAST_PATIENCE / STEPS);
            let (mut silence, mut has_begun) = (Duration::ZERO, false);
            loop {
                sleep(step).await;
                let moved = moved.swap(false, Relaxed);
                (silence, has_begun) =
                    (if moved { Duration::ZERO } else { silence + step }, has_begun || moved);
                if began.elapsed() >= RESUMABLE_FOR && !(caller_resumes && has_begun) {
                    continue;
                }
                // Giving up costs more than a copy does, so it gets twice the time. A small object may
                // be a lease, which has changed by the time that the rest of it is asked for.
                let is_late = rescue.is_large && silence >= (2 * late).max(latency.long_gap());
                if (is_late || silence >= latency.patience(None)) && hedging.spend_on(rescue) {
                    return hedging.note_given_up(path, silence);
                }
            }
        };
        let watch = Some(Box::pin(watch) as _);
        Self {
            body,
            has_moved,
            watch,
            read,
            has_begun: false,
            waiting_since: None,
            longest_wait: Duration::ZERO,
        }
    }

    fn note_frame(&mut self, is_end: bool) {
        self.has_moved.store(true, Relaxed);
        let waited = self.waiting_since.take().map(|since| since.elapsed());
        self.longest_wait = self.longest_wait.max(waited.unwrap_or_default());
        let Read { path, sent_at, hedging, latency, transfer, rescue, .. } = &mut self.read;
        if !std::mem::replace(&mut self.has_begun, true)
            && hedging.has_gained(path, sent_at.elapsed())
        {
            hedging.refund(*rescue);
        }
        if is_end {
            blend(&mut latency.0.lock().gap_seconds, self.longest_wait.as_secs_f64());
            transfer.take().into_iter().for_each(Stopwatch::succeed);
        }
    }
}

impl Body for WatchedBody {
    type Data = Bytes;
    type Error = HttpError;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, HttpError>>> {
        let this = self.get_mut();
        if let Poll::Ready(frame) = Pin::new(&mut this.body).poll_frame(context) {
            this.note_frame(frame.is_none());
            return Poll::Ready(frame);
        }
        this.waiting_since.get_or_insert_with(Instant::now);
        let Some(watching) = this.watch.as_mut() else { return Poll::Pending };
        ready!(watching.as_mut().poll(context));
        this.watch = None;
        let stalled = HttpError::new_boxed(HttpErrorKind::Timeout, "the reply has stalled".into());
        Poll::Ready(Some(Err(stalled)))
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

//! Lets an expression wait for the store, which DataFusion gives it no way to do.
//!
//! The work runs on threads of its own. It must share no connection and no memory credit with the thread
//! that waits, which would never free them.

use std::panic::{AssertUnwindSafe, resume_unwind};
use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{RecvTimeoutError, sync_channel};
use std::time::{Duration, Instant};

use futures::FutureExt;
use rebundle_columnar::Io;
use tokio::runtime::{Builder, Runtime};

use crate::slot::STACK_BYTES;

const BEAT: Duration = Duration::from_millis(200);

static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    // One computes, while the other fetches.
    builder.worker_threads(2).thread_name("lookups").thread_stack_size(STACK_BYTES);
    builder.enable_all().build().expect("a slot may start threads")
});
static WAITED_MICROS: AtomicU64 = AtomicU64::new(0);

/// For the requests of such work.
pub fn io() -> Io {
    Io::on(THREADS.handle().clone())
}

pub fn wait_for<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    let (sender, receiver) = sync_channel(1);
    THREADS.spawn(AssertUnwindSafe(work).catch_unwind().map(move |it| drop(sender.send(it))));
    loop {
        let (started, outcome) = (Instant::now(), receiver.recv_timeout(BEAT));
        WAITED_MICROS.fetch_add(started.elapsed().as_micros() as u64, Relaxed);
        match outcome {
            Ok(outcome) => return outcome.unwrap_or_else(|panic| resume_unwind(panic)),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => unreachable!("its threads never stop"),
        }
    }
}

/// In this process so far. It is no hang, and no cost of a function's rows.
pub fn waited() -> Duration {
    Duration::from_micros(WAITED_MICROS.load(Relaxed))
}

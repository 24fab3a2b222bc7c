//! The runtimes of the processes that need more than the default one.
//!
//! A catalog's or scheduler's size must follow what it holds. These run for months, and
//! mix blocks that are cached for minutes with buffers that last a moment.
//! As it comes, the allocator then keeps about twice what is in use, and more on a larger machine.

use std::num::NonZero;
use std::panic::resume_unwind;
use std::{io, thread};

use mimalloc::sys::{mi_option_allow_thp, mi_option_purge_delay};
use tokio::runtime::{Builder, Runtime};

/// Each thread keeps partly used pages of its own. At full load, either role needs about two cores.
const MAX_THREADS: usize = 8;
/// How long freed pages are kept for reuse. The default is ten times this.
const PURGE_DELAY_MS: std::ffi::c_long = 100;
/// Operators and expressions recurse over a plan, and analysts generate deep ones.
const QUERY_STACK_BYTES: usize = 64 << 20;

/// Returns without waiting for a planner that has passed its deadline.
pub fn run_query<T: Send>(query: impl AsyncFnOnce() -> T + Send) -> io::Result<T> {
    let runtime =
        Builder::new_multi_thread().thread_stack_size(QUERY_STACK_BYTES).enable_all().build()?;
    let outcome = thread::scope(|scope| {
        let roomy = thread::Builder::new().stack_size(QUERY_STACK_BYTES);
        let main = roomy.spawn_scoped(scope, || runtime.block_on(query()))?;
        Ok(main.join().unwrap_or_else(|panic| resume_unwind(panic)))
    });
    // A shutdown would detach threads as they end, which in glibc can read a stack that is gone.
    std::mem::forget(runtime);
    outcome
}

/// Also for a command that only sends requests, which would clear a huge page for each of its threads.
pub fn for_control_plane() -> io::Result<Runtime> {
    // With huge pages, memory goes back only in whole 2 MiB, which one cached block can hold on to.
    mimalloc::option_set_enabled(mi_option_allow_thp, false);
    let _costs_only_memory = rustix::thread::disable_transparent_huge_pages(true);
    mimalloc::option_set(mi_option_purge_delay, PURGE_DELAY_MS);
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    Builder::new_multi_thread().worker_threads(cores.min(MAX_THREADS)).enable_all().build()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_query_leaves_its_runtime_running() {
        let runtime = run_query(async || tokio::runtime::Handle::current()).unwrap();
        assert_eq!(runtime.block_on(runtime.spawn_blocking(|| 1)).unwrap(), 1);
    }
}

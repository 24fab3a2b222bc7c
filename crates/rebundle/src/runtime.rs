//! Sets up a catalog's or scheduler's process so that its size follows what it holds.
//!
//! These run for months, and mix blocks that are cached for minutes with buffers that last a moment.
//! As it comes, the allocator then keeps about twice what is in use, and more on a larger machine.

use std::io;
use std::num::NonZero;

use mimalloc::sys::{mi_option_allow_thp, mi_option_purge_delay};
use tokio::runtime::{Builder, Runtime};

/// Each thread keeps partly used pages of its own. At full load, either role needs about two cores.
const MAX_THREADS: usize = 8;
/// How long freed pages are kept for reuse. The default is ten times this.
const PURGE_DELAY_MS: std::ffi::c_long = 100;

pub fn for_control_plane() -> io::Result<Runtime> {
    // With huge pages, memory goes back only in whole 2 MiB, which one cached block can hold on to.
    mimalloc::option_set_enabled(mi_option_allow_thp, false);
    let _costs_only_memory = rustix::thread::disable_transparent_huge_pages(true);
    mimalloc::option_set(mi_option_purge_delay, PURGE_DELAY_MS);
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    Builder::new_multi_thread().worker_threads(cores.min(MAX_THREADS)).enable_all().build()
}

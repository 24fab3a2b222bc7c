//! When the slot gives freed memory back to the system.
//!
//! The allocator does so every four seconds, and the kernel then clears as much again for the next
//! task. So while there is room, freed pages are kept for a minute. See `journal/slot-memory.md`.

use std::ffi::c_long;
use std::time::Duration;

use mimalloc::sys::mi_option_purge_delay;
use procfs::process::Process;

/// The allocator waits four times as long.
const USUAL_DELAY_MS: c_long = 1000;
const LONG_DELAY_MS: c_long = 15_000;
/// Shares of the slot's memory. Past the second, all freed pages go at each tick.
const CROWDED: f64 = 0.65;
const NEARLY_FULL: f64 = 0.8;
const TICK: Duration = Duration::from_millis(250);

/// For a slot that holds no run.
pub fn keep_freed_pages() {
    mimalloc::option_set(mi_option_purge_delay, LONG_DELAY_MS);
}

/// For memory that the pool does not count: operators, lookups, or a child process. It holds until
/// the slot's runs have all ended.
pub fn make_room() {
    if mimalloc::option_get(mi_option_purge_delay) != USUAL_DELAY_MS {
        mimalloc::option_set(mi_option_purge_delay, USUAL_DELAY_MS);
        mimalloc::collect(true);
    }
}

/// Keeps freed pages from taking the slot past `limit`.
pub async fn tend(limit: u64) {
    loop {
        tokio::time::sleep(TICK).await;
        // Mapped files are left out, since lookups have a limit of their own.
        let pages = Process::myself().and_then(|it| it.statm()).map(|it| it.resident - it.shared);
        let share = pages.map_or(1.0, |it| (it * procfs::page_size()) as f64 / limit as f64);
        if share > CROWDED {
            make_room();
        }
        // By itself the allocator looks only while it is used, so an idle slot would keep it all.
        mimalloc::collect(share > NEARLY_FULL);
    }
}

//! Keeps freed pages for the next task, while the slot is far from its limit.
//!
//! As it comes, the allocator returns them after a second, and the kernel then clears them again for
//! the next large bundle or the next run.

use std::ffi::c_long;

use mimalloc::sys::mi_option_purge_delay;

const KEPT_MS: c_long = 60_000;

pub struct FreedPages {
    limit: u64,
    usual_ms: c_long,
    are_kept: bool,
}

impl FreedPages {
    pub fn new(limit: u64) -> Self {
        Self { limit, usual_ms: mimalloc::option_get(mi_option_purge_delay), are_kept: false }
    }

    /// Python's processes share the limit, and cannot use the slot's pages.
    pub fn adjust(&mut self, has_python: bool) {
        let keeps = !has_python && anonymous_bytes().is_some_and(|it| it < self.limit / 2);
        mimalloc::option_set(mi_option_purge_delay, if keeps { KEPT_MS } else { self.usual_ms });
        if std::mem::replace(&mut self.are_kept, keeps) && !keeps {
            mimalloc::collect(true);
        }
    }
}

fn anonymous_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    Some(status.split_once("RssAnon:")?.1.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

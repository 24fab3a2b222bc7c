//! Keeps freed pages for the next task while the slot is far from its limit, and sheds what it can near that.
//!
//! As it comes, the allocator returns them after a second, and the kernel then clears them again for
//! the next large bundle or the next run. But a second's freed pages, and the code that has planned a
//! hundred queries, each take more than the [budget](crate::budget) leaves for both.

use std::ffi::c_long;

use mimalloc::sys::mi_option_purge_delay;
use procfs::process::Process;
use rebundle_footprint::unmap_program;

const KEPT_MS: c_long = 60_000;
const BRIEFLY_MS: c_long = 20;
/// Code that is still run comes back at once, so it is shed only when this much more has been mapped.
const LEAST_SHED_BYTES: u64 = 32 << 20;

pub struct FreedPages {
    limit: u64,
    usual_ms: c_long,
    delay_ms: c_long,
    /// What stayed of its code, the last time that was shed.
    running_code: Option<u64>,
    has_just_shed: bool,
}

#[derive(Clone, Copy)]
struct Resident {
    data: u64,
    code: u64,
}

impl FreedPages {
    pub fn new(limit: u64) -> Self {
        let usual_ms = mimalloc::option_get(mi_option_purge_delay);
        Self { limit, usual_ms, delay_ms: usual_ms, running_code: None, has_just_shed: false }
    }

    /// Python's processes share the limit, and cannot use the slot's pages.
    pub fn adjust(&mut self, has_python: bool) {
        let Ok(slot) = Process::myself() else { return };
        let Some(Resident { data, code }) = Resident::of(&slot) else { return };
        if std::mem::take(&mut self.has_just_shed) {
            self.running_code = Some(code);
        }
        let has_idle_code = code >= self.running_code.unwrap_or(0) + LEAST_SHED_BYTES;
        let is_crowded = data + code > self.limit / 4 * 3;
        if is_crowded && has_idle_code {
            unmap_program(&slot);
            self.has_just_shed = true;
        }
        let delay_ms = match () {
            () if data + code > self.limit / 6 * 5 && !self.has_just_shed => BRIEFLY_MS,
            () if has_python || data >= self.limit / 2 => self.usual_ms,
            () => KEPT_MS,
        };
        mimalloc::option_set(mi_option_purge_delay, delay_ms);
        if delay_ms < std::mem::replace(&mut self.delay_ms, delay_ms) {
            mimalloc::collect(true);
        }
    }
}

impl Resident {
    fn of(slot: &Process) -> Option<Self> {
        let sizes = slot.statm().ok()?;
        let [all, code] = [sizes.resident, sizes.shared].map(|it| it * procfs::page_size());
        Some(Self { data: all.saturating_sub(code), code })
    }
}

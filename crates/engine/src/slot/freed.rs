//! Keeps freed pages for the next task while the slot is far from its limit, and sheds what it can near that.
//!
//! As it comes, the allocator returns them after some seconds, and the kernel then clears them again for
//! the next large bundle or the next run. But freed pages, and the code that has planned a
//! hundred queries, each take more than the [budget](crate::budget) leaves for both.

use std::ffi::c_long;
use std::sync::OnceLock;
use std::time::Duration;
use std::{io, thread};

use mimalloc::sys::{mi_option_arena_purge_min_size, mi_option_purge_delay};
use procfs::process::Process;
use rebundle_columnar::Io;
use rebundle_footprint::{most_for_program, unmap_program};

const KEPT_MS: c_long = 60_000;
const BRIEFLY_MS: c_long = 20;
/// Code that is still run comes back at once, so it is shed only when this much more has been mapped.
const LEAST_SHED_BYTES: u64 = 32 << 20;
/// By default only whole huge pages go back, which a few small blocks can each hold on to.
const SMALL_PIECE_KIB: c_long = 64;
/// Of the limit. What is left above the second must hold one function's turn.
const CLOSE_PERCENT: u64 = 84;
const SHORT_PERCENT: u64 = 86;
/// What is left above this is for the writers, and for the small steps that nobody asks about.
const FULL_PERCENT: u64 = 93;
/// About the fastest that a function fills fresh pages.
const BYTES_PER_SECOND: f64 = 4e9;
const SHORTEST_PAUSE: Duration = Duration::from_millis(4);

/// The process and its limit, if it is a slot's alone.
static GUARDED: OnceLock<Guarded> = OnceLock::new();

struct Guarded {
    slot: Process,
    limit: u64,
}

impl Guarded {
    /// What counts towards the limit. Above `bytes`, it first returns every freed page.
    fn held_near(&self, bytes: u64) -> u64 {
        let counted = |it: Resident| it.data + it.code.min(most_for_program(self.limit));
        let held = || Resident::of(&self.slot).map_or(0, counted);
        Some(held()).filter(|it| *it <= bytes).unwrap_or_else(|| {
            return_all();
            held()
        })
    }
}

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

/// Starts a thread that returns every freed page whenever the process is close to its `limit`. While
/// that is not enough, it has the writers give back memory.
///
/// Like the watchdog, it looks again before the room that is left could be used up.
pub fn guard(limit: u64, pool: Io) -> io::Result<()> {
    let Ok(slot) = Process::myself() else { return Ok(()) };
    let guarded = GUARDED.get_or_init(|| Guarded { slot, limit });
    let (close, short) = (limit / 100 * CLOSE_PERCENT, limit / 100 * SHORT_PERCENT);
    let watch = move || {
        loop {
            let bytes = guarded.held_near(close);
            pool.set_short_of_memory(bytes > short);
            let pause = close.saturating_sub(bytes) as f64 / BYTES_PER_SECOND;
            thread::sleep(Duration::from_secs_f64(pause).max(SHORTEST_PAUSE));
        }
    };
    thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

/// Whether the slot can take so many more `bytes` and stay clear of its limit.
pub fn has_room(bytes: usize) -> bool {
    GUARDED.get().is_none_or(|it| {
        let most = (it.limit / 100 * FULL_PERCENT).checked_sub(bytes as u64);
        most.is_some_and(|most| it.held_near(most) <= most)
    })
}

fn return_all() {
    let usual = mimalloc::option_get(mi_option_arena_purge_min_size);
    mimalloc::option_set(mi_option_arena_purge_min_size, SMALL_PIECE_KIB);
    mimalloc::collect(true);
    mimalloc::option_set(mi_option_arena_purge_min_size, usual);
}

impl Resident {
    fn of(slot: &Process) -> Option<Self> {
        let sizes = slot.statm().ok()?;
        let [all, code] = [sizes.resident, sizes.shared].map(|it| it * procfs::page_size());
        Some(Self { data: all.saturating_sub(code), code })
    }
}

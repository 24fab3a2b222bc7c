//! The Python processes of one slot. One that no running task [`Hold`]s, as a spare or a check's,
//! lives only as long as the slot has memory for it.

use std::io;
use std::process::{self, Command, ExitStatus};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Once, Weak};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use procfs::process::Process;
use rustix::process::{Pid, Signal, kill_process};

use crate::shared::Shared;

/// Past this share of the slot's memory, children go. The rest is a lead over the worker's
/// watchdog, which would end the whole slot.
const CROWDED: f64 = 0.75;
/// About what an interpreter takes once it has imported pyarrow and numpy.
const NEWCOMER_BYTES: u64 = 100 << 20;
const WATCH_PAUSE: Duration = Duration::from_millis(10);

/// While a clone of it exists, the children that were started with it are not evicted.
#[derive(Clone, Default)]
pub struct Hold(Arc<()>);

pub struct Children {
    crowded: u64,
    all: Mutex<Vec<Weak<Child>>>,
    watching: Once,
}

/// Killed when dropped.
pub struct Child {
    process: Mutex<process::Child>,
    usage: Process,
    shared: Arc<Shared>,
    hold: Weak<()>,
    used: Mutex<Instant>,
    evicted: AtomicBool,
}

impl Children {
    pub fn new(slot_memory: u64) -> Self {
        let crowded = (slot_memory as f64 * CROWDED) as u64;
        Self { crowded, all: Mutex::default(), watching: Once::new() }
    }

    pub fn start(
        self: &Arc<Self>,
        mut command: Command,
        shared: Arc<Shared>,
        hold: &Hold,
    ) -> io::Result<Arc<Child>> {
        self.make_room(NEWCOMER_BYTES);
        let process = command.spawn()?;
        let child = Arc::new(Child {
            usage: Process::new(process.id().cast_signed()).map_err(io::Error::other)?,
            process: Mutex::new(process),
            shared,
            hold: Arc::downgrade(&hold.0),
            used: Mutex::new(Instant::now()),
            evicted: AtomicBool::new(false),
        });
        self.all.lock().push(Arc::downgrade(&child));
        // A thread, since the memory may be going to SQL that does not yield.
        self.watching.call_once(|| {
            let children = Arc::downgrade(self);
            thread::spawn(move || {
                while children.upgrade().map(|children| children.make_room(0)).is_some() {
                    thread::sleep(WATCH_PAUSE);
                }
            });
        });
        Ok(child)
    }

    fn make_room(&self, wanted: u64) {
        let mut all = self.all.lock();
        all.retain(|child| child.upgrade().is_some_and(|child| !child.was_evicted()));
        let mut living: Vec<_> = all.iter().filter_map(Weak::upgrade).collect();
        if living.iter().all(|child| child.is_held()) {
            return;
        }
        let slot = Process::myself().map_or(0, |myself| resident(&myself));
        let mut total = wanted + slot + living.iter().map(|c| resident(&c.usage)).sum::<u64>();
        living.sort_by_cached_key(|child| *child.used.lock());
        for child in &living {
            if total > self.crowded {
                total = total.saturating_sub(child.evict());
            }
        }
    }
}

impl Child {
    /// One of the references is the function's own.
    fn is_held(&self) -> bool {
        self.hold.strong_count() > 1
    }

    /// The bytes that it freed.
    fn evict(&self) -> u64 {
        // Locked first, so that a task that takes a hold and then resumes it knows which won.
        let mut process = self.process.lock();
        if self.is_held() {
            return 0;
        }
        let freed = resident(&self.usage);
        self.evicted.store(true, Relaxed);
        let _ = process.kill().and_then(|()| process.wait());
        // Its session lasts until the function is next called.
        let _ = self.shared.release();
        freed
    }

    pub fn was_evicted(&self) -> bool {
        self.evicted.load(Relaxed)
    }

    /// Stops its threads too, so that it takes no time or memory from another run's task.
    pub fn suspend(&self) {
        *self.used.lock() = Instant::now();
        self.signal(Signal::STOP);
    }

    /// False if it has ended meanwhile.
    pub fn resume(&self) -> bool {
        self.signal(Signal::CONT)
    }

    fn signal(&self, signal: Signal) -> bool {
        let mut process = self.process.lock();
        // Once it has been waited for, its number may be another process's.
        matches!(process.try_wait(), Ok(None))
            && kill_process(Pid::from_child(&process), signal).is_ok()
    }

    /// Returns once its memory is free. One that was already exiting keeps its own status.
    pub fn end(&self) -> io::Result<ExitStatus> {
        let mut process = self.process.lock();
        process.kill()?;
        process.wait()
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        let _ = self.end();
    }
}

fn resident(process: &Process) -> u64 {
    process.statm().map_or(0, |statm| statm.resident * procfs::page_size())
}

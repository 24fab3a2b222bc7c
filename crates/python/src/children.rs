//! The Python processes of one slot. One that no running task [`Hold`]s, as a template or a
//! check's, lives only as long as the slot has memory for it.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitStatus};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Once, Weak};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use procfs::process::Process;
use rebundle_footprint::{Footprint, anonymous_pages, unmap_program};
use rustix::process::{
    Pid, PidfdFlags, Signal, WaitId, WaitIdOptions, pidfd_open, pidfd_send_signal, waitid,
};
use tokio::io::unix::AsyncFd;

use crate::shared::Shared;

/// Past this share of the slot's memory, children go. The rest is a lead over the worker's
/// watchdog, which would end the whole slot.
const CROWDED: f64 = 0.75;
/// While functions take turns in one task, what their next turns need may take this share besides. Rows are
/// held for them, and each template or parked process that went would be made again for every bundle.
const REPRIEVE: f64 = 0.125;
/// What the slot's program counts for, however much of it is mapped. That depends on the page cache,
/// which must not decide whether a function fits.
const PROGRAM_BYTES: u64 = 15 << 20;
/// About what a footprint's quick bound overstates. With less room, every look would walk the page
/// tables, so the slot first gives up what it can cheaply get back.
const ELBOW_ROOM: u64 = 48 << 20;
/// Less than this is not worth giving up.
const LEAST_GAIN: u64 = 16 << 20;
/// About what an interpreter takes once it has imported pyarrow and numpy.
const NEWCOMER_BYTES: u64 = 100 << 20;
const SHORTEST_PAUSE: Duration = Duration::from_millis(10);
/// The room that is left is looked at again before it could be used up at this rate.
const BYTES_PER_SECOND: f64 = 4e9;
/// Bounds that pause, since the same thread waits for processes that have ended.
const MOST_ROOM: u64 = 256 << 20;
const FREEZE_PAUSE: Duration = Duration::from_micros(50);
const FOREVER: i32 = -1;
/// A template that has not forked for so long is the first to go.
const STALE: Duration = Duration::from_secs(30);
/// Once no process has been used for so long, the slot has other work, and is spared even a close watch.
const IDLE: Duration = Duration::from_secs(2);
/// Long enough for an analyst's next edit.
const TEMPLATE_LIFE: Duration = Duration::from_secs(5 * 60);

/// While a clone of it exists, the children that work for it are not evicted.
#[derive(Clone, Default)]
pub struct Hold(Arc<()>);

/// How far a process that waits has got. Those that serve the fewest come first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// It has run one function's file.
    Parked,
    /// Its task would have to be done again.
    Paused,
    Imports,
    Interpreter,
}

pub struct Children {
    crowded: u64,
    reprieve: u64,
    /// Of each function.
    holds: Mutex<Vec<Weak<()>>>,
    all: Mutex<Vec<Weak<Child>>>,
    footprint: Mutex<Footprint>,
    /// They have ended. Each is its template's to wait for, or the slot's once that is gone.
    zombies: Mutex<Vec<(OwnedFd, Process)>>,
    /// The size of the slot itself, when it held nothing that it had freed.
    trimmed: Mutex<u64>,
    /// What it had mapped, when that was none of its code.
    unmapped: Mutex<u64>,
    /// It has lacked [`ELBOW_ROOM`] since it was last trimmed.
    is_cramped: AtomicBool,
    watching: Once,
}

/// Killed when dropped.
pub struct Child {
    /// Unlike its number, this never comes to mean another process.
    handle: OwnedFd,
    process: Process,
    born: Instant,
    state: Mutex<State>,
    children: Arc<Children>,
}

struct State {
    hold: Weak<()>,
    /// Set while it is a template or parked, with the time of its last use.
    template: Option<(Stage, Instant)>,
    shared: Option<Arc<Shared>>,
    is_protected: bool,
    evicted: bool,
}

impl Children {
    pub fn new(slot_memory: u64) -> Self {
        let crowded = ((slot_memory as f64 * CROWDED) as u64).saturating_sub(PROGRAM_BYTES);
        let (all, zombies, trimmed, unmapped, is_cramped) = Default::default();
        let (footprint, watching) = (Mutex::new(Footprint::new(0)), Once::new());
        let (reprieve, holds) = ((slot_memory as f64 * REPRIEVE) as u64, Mutex::default());
        Self {
            crowded,
            reprieve,
            holds,
            all,
            footprint,
            zombies,
            trimmed,
            unmapped,
            is_cramped,
            watching,
        }
    }

    /// A function's own.
    pub fn new_hold(&self) -> Hold {
        let (hold, mut holds) = (Hold::default(), self.holds.lock());
        holds.retain(|it| it.strong_count() > 0);
        holds.push(Arc::downgrade(&hold.0));
        hold
    }

    pub fn start(self: &Arc<Self>, mut command: Command, hold: &Hold) -> io::Result<Arc<Child>> {
        self.make_room(NEWCOMER_BYTES);
        let mut process = command.spawn()?;
        self.adopt(process.id(), hold).inspect_err(|_| {
            let _ = process.kill().and_then(|()| process.wait());
        })
    }

    /// Nobody must have waited for it yet.
    fn adopt(self: &Arc<Self>, pid: u32, hold: &Hold) -> io::Result<Arc<Child>> {
        let pid = Pid::from_raw(pid.cast_signed()).ok_or(io::ErrorKind::InvalidInput)?;
        let hold = Arc::downgrade(&hold.0);
        let child = Arc::new(Child {
            handle: pidfd_open(pid, PidfdFlags::empty())?,
            process: Process::new(pid.as_raw_pid()).map_err(io::Error::other)?,
            born: Instant::now(),
            state: Mutex::new(State {
                hold,
                template: None,
                shared: None,
                is_protected: false,
                evicted: false,
            }),
            children: Arc::clone(self),
        });
        self.all.lock().push(Arc::downgrade(&child));
        // A thread, since the memory may be going to SQL that does not yield.
        self.watching.call_once(|| {
            let children = Arc::downgrade(self);
            thread::spawn(move || {
                while let Some(room) = children.upgrade().map(|children| children.make_room(0)) {
                    let pause = Duration::from_secs_f64(room as f64 / BYTES_PER_SECOND);
                    thread::sleep(pause.max(SHORTEST_PAUSE));
                }
            });
        });
        Ok(child)
    }

    /// Has the allocator `give_back` what earlier tasks have freed, if that may be much. A little
    /// is better kept, as the next task would only ask for it again, unless `is_tight`.
    pub fn trim_slot(&self, is_tight: bool, give_back: impl FnOnce()) {
        let size = || Process::myself().map_or(0, |slot| anonymous_bytes(&slot));
        let mut trimmed = self.trimmed.lock();
        *trimmed = size().min(*trimmed);
        let kept = if self.is_cramped.load(Relaxed) { LEAST_GAIN } else { u64::MAX };
        if is_tight || size().saturating_sub(*trimmed) > kept.min(self.crowded / 4) {
            give_back();
            self.is_cramped.store(false, Relaxed);
            *trimmed = size();
        }
    }

    /// Gives the bytes that are known to be left.
    pub fn make_room(&self, wanted: u64) -> u64 {
        self.reap();
        let mut footprint = self.footprint.lock();
        let mut living: Vec<_> = {
            let mut all = self.all.lock();
            all.retain(|child| child.upgrade().is_some_and(|child| !child.was_evicted()));
            all.iter().filter_map(Weak::upgrade).collect()
        };
        // Runs take turns, so to evict the template that was used longest ago would evict the one
        // that is needed next. The youngest goes, and the others stay.
        living.sort_by_cached_key(|child| {
            let template = child.state.lock().template;
            let worth = template.map(|(stage, used)| (used.elapsed() < STALE, stage));
            (worth.is_none(), worth, Reverse(child.born))
        });
        let Ok(slot) = Process::myself() else { return 0 };
        let is_idle = living.iter().all(|it| it.state.lock().has_waited(IDLE));
        let most =
            self.crowded.saturating_sub(if is_idle { wanted.max(ELBOW_ROOM) } else { wanted });
        let processes = Vec::from_iter(living.iter().map(|it| &it.process));
        let take_turns = self.holds.lock().iter().filter(|it| it.strong_count() > 1).count() > 1;
        let (mut may_be_crowded, mut room) = (true, 0);
        for child in living.iter().filter(|child| !child.state.lock().is_held()) {
            if may_be_crowded {
                let waiting = child.state.lock().template;
                // To walk the page tables would cost more than to fork it again.
                let is_parked = waiting.is_some_and(|(stage, _)| stage == Stage::Parked);
                let is_needed = waiting.is_some_and(|(_, used)| used.elapsed() < STALE);
                let most = most + if take_turns && is_needed { self.reprieve } else { 0 };
                let measure = if is_parked { Footprint::rough_bytes } else { Footprint::bytes };
                let mut used = measure(&mut footprint, &slot, &processes, most);
                let least_gain = if used > most { 0 } else { 2 * LEAST_GAIN };
                if !is_idle && used + ELBOW_ROOM > most && self.shed_code(&slot, least_gain) {
                    used = measure(&mut footprint, &slot, &processes, most);
                }
                self.is_cramped.fetch_or(used + ELBOW_ROOM > most, Relaxed);
                (may_be_crowded, room) = (used > most, most.saturating_sub(used));
            }
            if may_be_crowded || child.state.lock().has_waited(TEMPLATE_LIFE) {
                child.evict();
            }
        }
        room.min(MOST_ROOM)
    }

    /// False if the slot has mapped too little since the last time.
    fn shed_code(&self, slot: &Process, least_gain: u64) -> bool {
        let mapped = || slot.statm().map_or(0, |sizes| sizes.shared * procfs::page_size());
        let mut unmapped = self.unmapped.lock();
        let is_worthwhile = mapped().saturating_sub(*unmapped) >= least_gain;
        if is_worthwhile {
            unmap_program(slot);
            *unmapped = mapped();
        }
        is_worthwhile
    }

    fn reap(&self) {
        self.zombies.lock().retain(|(handle, process)| {
            let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG;
            let is_reaped = matches!(waitid(WaitId::PidFd(handle.as_fd()), options), Ok(Some(_)));
            // Any file in its folder can be opened until somebody has waited for it.
            !is_reaped && process.open_relative("comm").is_ok()
        });
    }
}

pub fn anonymous_bytes(process: &Process) -> u64 {
    process.statm().map_or(0, |sizes| anonymous_pages(&sizes) * procfs::page_size())
}

impl State {
    fn has_waited(&self, time: Duration) -> bool {
        !self.is_protected && self.template.is_some_and(|(_, used)| used.elapsed() > time)
    }

    /// One of the references is the function's own.
    fn is_held(&self) -> bool {
        self.is_protected || self.template.is_none() && self.hold.strong_count() > 1
    }
}

impl Child {
    pub fn id(&self) -> u32 {
        self.process.pid.cast_unsigned()
    }

    pub fn process(&self) -> &Process {
        &self.process
    }

    /// The number and the starting time of each child of its own.
    pub fn forks(&self) -> BTreeSet<(u32, u64)> {
        let pids = self.process.task_main_thread().and_then(|thread| thread.children());
        let start =
            |pid: u32| Process::new(pid.cast_signed())?.stat().map(|it| (pid, it.starttime));
        pids.into_iter().flatten().flat_map(start).collect()
    }

    pub fn adopt(&self, fork: u32, hold: &Hold) -> io::Result<Arc<Self>> {
        self.children.adopt(fork, hold)
    }

    pub fn keep_as(&self, stage: Stage) {
        let mut state = self.state.lock();
        (state.template, state.is_protected) = (Some((stage, Instant::now())), false);
    }

    /// From now on a parked one is kept by its hold, as at first.
    pub fn put_to_work(&self) {
        self.state.lock().template = None;
    }

    /// Keeps a template from being evicted, until [`Self::keep_as`].
    pub fn protect(&self) {
        self.state.lock().is_protected = true;
    }

    /// Has this memory freed if it is evicted.
    pub fn shares(&self, shared: Arc<Shared>) {
        self.state.lock().shared = Some(shared);
    }

    fn evict(&self) {
        // Locked first, so that a task that takes a hold and then resumes it knows which won.
        let mut state = self.state.lock();
        if !state.is_held() {
            state.evicted = true;
            let _ = self.end();
            // Its session lasts until the function is next called.
            let _ = state.shared.as_ref().map(|shared| shared.release());
        }
    }

    pub fn was_evicted(&self) -> bool {
        self.state.lock().evicted
    }

    /// Stops its threads too, so that it takes no time or memory from another run's task.
    pub fn suspend(&self) {
        let _ = pidfd_send_signal(&self.handle, Signal::STOP);
    }

    /// Returns once all its threads have stopped. False if it has ended instead.
    pub fn freeze(&self) -> bool {
        loop {
            self.suspend();
            match self.process.stat().map(|stat| stat.state) {
                Ok('T' | 't') if !self.has_running_thread() => return true,
                Ok('Z' | 'X') | Err(_) => return false,
                Ok(_) => thread::sleep(FREEZE_PAUSE),
            }
        }
    }

    fn has_running_thread(&self) -> bool {
        let others = self.process.tasks().into_iter().flatten().flatten();
        let mut states = others.filter(|it| it.tid != it.pid).flat_map(|it| it.stat());
        states.any(|it| !matches!(it.state, 'T' | 't' | 'Z' | 'X'))
    }

    /// False if it has ended meanwhile.
    pub fn resume(&self) -> bool {
        !self.was_evicted()
            && pidfd_send_signal(&self.handle, Signal::CONT).is_ok()
            && !self.has_ended()
    }

    pub fn has_ended(&self) -> bool {
        self.wait(0)
    }

    #[allow(unsafe_code)]
    pub async fn ended(&self) -> io::Result<()> {
        // SAFETY: the borrow keeps the descriptor open, and the same.
        let handle = unsafe { AsyncFd::register(self.handle.as_fd()) }?;
        handle.readable().await.map(drop)
    }

    #[allow(unsafe_code)]
    fn wait(&self, timeout_ms: i32) -> bool {
        let mut end =
            libc::pollfd { fd: self.handle.as_raw_fd(), events: libc::POLLIN, revents: 0 };
        // SAFETY: the pointer is to one live `pollfd`, and the count is one.
        while unsafe { libc::poll(&raw mut end, 1, timeout_ms) } < 0 {}
        end.revents != 0
    }

    /// Returns once its memory is free. One that was already exiting keeps its own status.
    pub fn end(&self) -> io::Result<ExitStatus> {
        pidfd_send_signal(&self.handle, Signal::KILL)?;
        self.wait(FOREVER);
        // Only its parent could wait for it.
        let code = self.process.stat().map_err(io::Error::other)?.exit_code;
        code.map(ExitStatus::from_raw).ok_or_else(|| io::ErrorKind::Unsupported.into())
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        if self.end().is_ok()
            && let (Ok(handle), Ok(process)) =
                (self.handle.try_clone(), Process::new(self.process.pid))
        {
            self.children.zombies.lock().push((handle, process));
            self.children.reap();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a process that waits as `stage`, and was last `used` then, outlasts a look.
    fn is_kept(children: Children, running: usize, stage: Stage, used: Instant) -> bool {
        let children = Arc::new(children);
        let own = [(); 2].map(|()| children.new_hold());
        let (_running, starting) = (own[..running].to_vec(), Hold::default());
        let (mut command, _held) = (Command::new("sleep"), starting.clone());
        command.arg("600");
        let child = children.start(command, &starting).unwrap();
        child.state.lock().template = Some((stage, used));
        children.make_room(0);
        !child.was_evicted()
    }

    /// However slow the test is, no time has passed since.
    fn just_now() -> Instant {
        Instant::now() + Duration::from_hours(1)
    }

    #[test]
    fn an_idle_template_goes_before_the_slot_is_so_full_that_it_needs_a_close_watch() {
        let is_kept = |crowded, used| {
            is_kept(Children { crowded, ..Children::new(0) }, 0, Stage::Interpreter, used)
        };
        let long_ago = Instant::now() - 2 * IDLE;
        assert!(is_kept(ELBOW_ROOM, just_now()) && is_kept(10 * ELBOW_ROOM, long_ago));
        assert!(!is_kept(ELBOW_ROOM, long_ago));
    }

    #[test]
    fn only_while_functions_take_turns_does_what_they_need_have_more_room() {
        for stage in [Stage::Parked, Stage::Paused, Stage::Imports] {
            let is_kept = |running| {
                let children = Children { crowded: 1, reprieve: 1 << 30, ..Children::new(0) };
                is_kept(children, running, stage, just_now())
            };
            assert_eq!([1, 2].map(is_kept), [false, true]);
        }
    }
}

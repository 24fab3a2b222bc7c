//! Finds and signals the processes that a test started, and no others.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use procfs::process::{Process, all_processes};
use rustix::process::{Pid, Signal, kill_process};

/// When each process that [`family`] found was started. A busy machine reuses a pid within seconds.
static STARTS: Mutex<BTreeMap<u32, u64>> = Mutex::new(BTreeMap::new());

/// `root`, then its children, then theirs. Tests judge the slot's watchdog by this, so it does not
/// share the watchdog's own walk.
pub fn family(root: u32) -> Vec<u32> {
    let all: BTreeMap<_, _> = (all_processes().expect("/proc is readable"))
        .filter_map(|process| process.ok()?.stat().ok())
        .map(|stat| (stat.pid.cast_unsigned(), stat))
        .collect();
    let mut family = vec![root];
    let mut next = 0;
    while let Some(&member) = family.get(next) {
        STARTS.lock().extend(all.get(&member).map(|stat| (member, stat.starttime)));
        let mut children =
            Vec::from_iter(all.values().filter(|it| it.ppid.cast_unsigned() == member));
        children.sort_by_key(|it| it.starttime);
        family.extend(children.iter().map(|it| it.pid.cast_unsigned()));
        next += 1;
    }
    family
}

/// Whether the process that [`family`] last found with this pid still runs.
pub fn is_alive(pid: u32) -> bool {
    running_since(pid).is_some_and(|start| STARTS.lock().get(&pid).is_none_or(|it| *it == start))
}

/// When the process that has this pid now was started. A child keeps its pid until it is waited for.
pub(crate) fn running_since(pid: u32) -> Option<u64> {
    let stat = Process::new(pid.cast_signed()).and_then(|process| process.stat()).ok()?;
    // The first thread is a zombie while others still hold the process's locks and ports.
    (!matches!(stat.state, 'Z' | 'X') || stat.num_threads > 1).then_some(stat.starttime)
}

/// The resident bytes that no file backs.
pub fn own_memory(pid: u32) -> u64 {
    let status = Process::new(pid.cast_signed()).and_then(|process| process.status());
    let status = status.expect("the process is alive");
    (status.rssanon.unwrap() + status.rssshmem.unwrap()) << 10
}

/// A process that has just ended is no error.
pub fn signal(pid: u32, signal: Signal) {
    let _ = kill_process(Pid::from_raw(pid.cast_signed()).expect("a pid is not zero"), signal);
}

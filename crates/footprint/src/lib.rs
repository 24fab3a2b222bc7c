//! The memory that a slot and its descendants hold, with the pages that they share counted once.
//!
//! A resident size costs microseconds to read, but a fork shows its parent's pages as its own. The
//! exact share costs a walk of the page tables. So that is read only when the resident sizes are
//! too large, and is then used for as long as it gives an upper bound.

use std::time::{Duration, Instant};

use procfs::process::Process;

/// A fault that brings in a huge page is taken for one of a small page. This bounds the error.
const TRUSTED_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Footprint(Option<Sharing>);

/// What was last measured exactly.
struct Sharing {
    at: Instant,
    /// The bytes that the resident sizes counted more than once.
    repeated: u64,
    members: Vec<Member>,
}

struct Member {
    pid: i32,
    anonymous: u64,
    faults: u64,
}

impl Footprint {
    /// At least what they hold, and just that if it is above `limit`.
    pub fn bytes(&mut self, slot: &Process, descendants: &[&Process], limit: u64) -> u64 {
        let resident = resident(slot, descendants);
        if resident <= limit {
            return resident;
        }
        let known = self.0.as_ref().filter(|sharing| sharing.at.elapsed() < TRUSTED_FOR);
        let bound = resident.saturating_sub(known.map_or(0, |it| it.still_repeated(descendants)));
        if bound <= limit {
            return bound;
        }
        let repeated = self.0.insert(Sharing::of(descendants)).repeated;
        // Again, since one that has ended meanwhile was measured as sharing nothing.
        resident.min(self::resident(slot, descendants)).saturating_sub(repeated)
    }
}

/// Interpreters map the same libraries, so only the one that maps most is charged for them.
fn resident(slot: &Process, descendants: &[&Process]) -> u64 {
    let sizes: Vec<_> = descendants.iter().flat_map(|process| process.statm()).collect();
    let anonymous: u64 = sizes.iter().map(|it| it.resident.saturating_sub(it.shared)).sum();
    let mapped = sizes.iter().map(|it| it.shared).max().unwrap_or(0);
    (slot.statm().map_or(0, |it| it.resident) + anonymous + mapped) * procfs::page_size()
}

impl Sharing {
    fn of(processes: &[&Process]) -> Self {
        let mut sharing = Self { at: Instant::now(), repeated: 0, members: Vec::new() };
        for process in processes {
            let (Ok(stat), Ok(rollup)) = (process.stat(), process.smaps_rollup()) else { continue };
            let Some(sizes) = rollup.memory_map_rollup.0.first() else { continue };
            let size = |name| sizes.extension.map.get(name).copied();
            let Some((anonymous, share)) = size("Anonymous").zip(size("Pss_Anon")) else {
                continue;
            };
            sharing.repeated += anonymous.saturating_sub(share);
            sharing.members.push(Member { pid: process.pid, anonymous, faults: stat.minflt });
        }
        sharing
    }

    /// A page stops being shared when a process writes to it, which takes a fault, or ends.
    fn still_repeated(&self, processes: &[&Process]) -> u64 {
        let unshared = |member: &Member| {
            let stat = processes.iter().find(|it| it.pid == member.pid).map(|it| it.stat());
            let faults = stat.and_then(Result::ok).filter(|stat| stat.rss > 0).map(|it| it.minflt);
            faults.map_or(member.anonymous, |faults| {
                (faults.saturating_sub(member.faults) * procfs::page_size()).min(member.anonymous)
            })
        };
        self.repeated.saturating_sub(self.members.iter().map(unshared).sum())
    }
}

//! The memory that a slot and its descendants hold, with the pages that they share counted once.
//!
//! A resident size costs microseconds to read, but a fork shows its parent's pages as its own. The
//! exact share costs a walk of the page tables. So that is read only when the resident sizes are
//! large, and is then used for as long as it gives an upper bound.

use std::time::{Duration, Instant};

use procfs::process::{Process, StatFlags, StatM};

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
        if resident <= limit / 2 || descendants.len() < 2 {
            return resident;
        }
        let known = self.0.as_ref().filter(|sharing| sharing.at.elapsed() < TRUSTED_FOR);
        let bound = known.map(|it| resident.saturating_sub(it.still_repeated(descendants)));
        if let Some(bound) = bound.filter(|bound| *bound <= limit) {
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
    let anonymous: u64 = sizes.iter().map(anonymous_pages).sum();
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
        let stats: Vec<_> =
            processes.iter().flat_map(|it| it.stat()).filter(|it| it.rss > 0).collect();
        let member = |pid| self.members.iter().find(|member| member.pid == pid);
        let unshared = |member: &Member| {
            let stat = stats.iter().find(|stat| stat.pid == member.pid);
            let faults = stat.map(|stat| stat.minflt.saturating_sub(member.faults));
            faults.map_or(member.anonymous, |it| (it * procfs::page_size()).min(member.anonymous))
        };
        // A fork that is newer began with the pages of its parent.
        let inherited = |process: &&Process| {
            let stat = stats.iter().find(|it| it.pid == process.pid && member(it.pid).is_none())?;
            let is_fork = stat.flags & StatFlags::PF_FORKNOEXEC.bits() != 0;
            let parent = processes.iter().find(|it| is_fork && it.pid == stat.ppid)?;
            let pages =
                anonymous_pages(&parent.statm().ok()?).min(anonymous_pages(&process.statm().ok()?));
            Some(pages.saturating_sub(stat.minflt) * procfs::page_size())
        };
        let measured = self.repeated.saturating_sub(self.members.iter().map(unshared).sum());
        measured + processes.iter().filter_map(inherited).sum::<u64>()
    }
}

pub fn anonymous_pages(sizes: &StatM) -> u64 {
    sizes.resident.saturating_sub(sizes.shared)
}

//! The memory that a slot and its descendants hold, with the pages that they share counted once.
//!
//! A resident size costs microseconds to read, but a fork shows its parent's pages as its own. The
//! exact share costs a walk of the page tables. So page faults bound what is still shared, and the
//! exact share is read only if the resident sizes are over the limit.
//!
//! Page tables count too. No resident size has them, and reading a sparse mapping makes any number.

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use procfs::FromRead;
use procfs::process::{MMPermissions, MMapPath, Process, Stat, StatFlags, StatM};

/// A huge page takes one fault, and so may hide copies of up to a template's size. This bounds how long.
const TRUSTED_FOR: Duration = Duration::from_secs(2);
/// Page tables above this part of the limit are not walked, as they could grow far past it meanwhile.
/// Shared pages then count in full. Memory that is really used needs a 512th.
const SPARSE_RATIO: u64 = 8;
/// A rough figure walks the page tables for at most this part of the time.
const REST_PER_WALK: u32 = 40;
/// A slot's program counts towards its memory, but always leaves it this much.
const LEAST_DATA_BYTES: u64 = 96 << 20;
/// More than the files that are read usually hold.
const FILE_BYTES: usize = 2048;
const PAGE_TABLES: &str = "\nVmPTE:";

pub struct Footprint {
    most_for_program: u64,
    sharing: Option<Sharing>,
    /// By process and name. To open one costs several times as much as to read it.
    files: HashMap<(i32, String), File>,
    /// The processes that are frozen or have ended, as most are, with the `stat` that they had then.
    /// It counts every thread's faults, so nothing has grown while it stays the same.
    resting: HashMap<i32, (Vec<u8>, Option<Member>)>,
}

/// What was last measured exactly.
struct Sharing {
    at: Instant,
    took: Duration,
    /// The bytes that the resident sizes counted more than once.
    repeated: u64,
    members: Vec<Member>,
}

/// One descendant at one moment, in bytes.
#[derive(Clone, PartialEq)]
struct Member {
    pid: i32,
    /// The process that it is a fork of.
    original: Option<i32>,
    anonymous: u64,
    mapped: u64,
    page_tables: u64,
    /// A page for each fault.
    faulted: u64,
}

impl Footprint {
    /// No more of the slot's own program can take it past a limit. All slots share those pages, and
    /// the kernel maps them by the megabyte, whether or not they are run.
    pub fn new(most_for_program: u64) -> Self {
        let (sharing, files, resting) = Default::default();
        Self { most_for_program, sharing, files, resting }
    }

    /// At least what they hold, and just that if it is above `limit`, unless their page tables are huge.
    pub fn bytes(&mut self, slot: &Process, descendants: &[&Process], limit: u64) -> u64 {
        self.total(slot, descendants, limit, true)
    }

    /// At least what they hold. It stays cheap while they are near the limit.
    pub fn rough_bytes(&mut self, slot: &Process, descendants: &[&Process], limit: u64) -> u64 {
        let has_rested = |it: &Sharing| it.at.elapsed() > it.took * REST_PER_WALK;
        self.total(slot, descendants, limit, self.sharing.as_ref().is_none_or(has_rested))
    }

    fn total(
        &mut self,
        slot: &Process,
        descendants: &[&Process],
        limit: u64,
        may_walk: bool,
    ) -> u64 {
        let (resident, members) = self.read(slot, descendants);
        // A slot maps no other file than its program.
        let [tables, program] = self.status_bytes(slot, [PAGE_TABLES, "\nRssFile:"]);
        let tables = tables + members.iter().map(|it| it.page_tables).sum::<u64>();
        // What cannot take it past the limit is no reason for a walk either.
        let excused = program.saturating_sub(self.most_for_program);
        let pages = match tables > limit / SPARSE_RATIO {
            true => resident,
            false => {
                let room = (limit - tables).saturating_add(excused);
                self.pages(slot, descendants, (resident, members), room, may_walk)
            }
        };
        // One that fits only without those pages is still full.
        let held = tables + pages;
        held.saturating_sub(excused).max(held.min(limit))
    }

    fn pages(
        &mut self,
        slot: &Process,
        descendants: &[&Process],
        (resident, members): (u64, Vec<Member>),
        limit: u64,
        may_walk: bool,
    ) -> u64 {
        if members.len() < 2 {
            return resident;
        }
        let is_current = |it: &&Sharing| it.at.elapsed() < TRUSTED_FOR || it.members == members;
        let repeated = match self.sharing.as_ref().filter(is_current) {
            Some(sharing) => Some(sharing.still_repeated(&members)),
            None => (resident <= limit).then(|| inherited(members.iter(), &members)),
        };
        if let Some(bound) = repeated.map(|it| resident.saturating_sub(it))
            && (bound <= limit || !may_walk)
        {
            return bound;
        }
        let repeated = self.sharing.insert(Sharing::of(descendants, members)).repeated;
        // Again, since one that has ended meanwhile was measured as sharing nothing.
        resident.min(self.read(slot, descendants).0).saturating_sub(repeated)
    }

    /// The sum of the resident sizes, and the descendants that are alive.
    fn read(&mut self, slot: &Process, descendants: &[&Process]) -> (u64, Vec<Member>) {
        let is_listed = |pid| pid == slot.pid || descendants.iter().any(|it| it.pid == pid);
        self.files.retain(|(pid, _), _| is_listed(*pid));
        self.resting.retain(|pid, _| is_listed(*pid));
        let members: Vec<_> = descendants.iter().filter_map(|it| self.member(it)).collect();
        let own = self.parse::<StatM>(slot, "statm").map_or(0, |it| it.resident);
        let anonymous: u64 = members.iter().map(|it| it.anonymous).sum();
        // Interpreters map the same libraries, so only the one that maps most is charged for them.
        let mapped = members.iter().map(|it| it.mapped).max().unwrap_or(0);
        (own * procfs::page_size() + anonymous + mapped, members)
    }

    /// Only those lines are parsed, since a process can give itself a name that is not text.
    fn status_bytes<const N: usize>(&mut self, process: &Process, labels: [&str; N]) -> [u64; N] {
        let status = self.text(process, "status".to_owned()).unwrap_or_default();
        let status = String::from_utf8_lossy(&status);
        let kib = |label| status.split_once(label)?.1.split_whitespace().next()?.parse().ok();
        labels.map(|label| kib(label).unwrap_or(0) << 10)
    }

    fn member(&mut self, process: &Process) -> Option<Member> {
        let text = self.text(process, "stat".to_owned())?;
        if let Some((_, member)) = self.resting.get(&process.pid).filter(|it| it.0 == text) {
            return member.clone();
        }
        let stat = Stat::from_read(text.as_slice()).ok()?;
        let member = self.measure(process, &stat);
        if matches!((stat.state, &member), ('T', Some(_)) | ('Z', None)) {
            self.resting.insert(process.pid, (text, member.clone()));
        }
        member
    }

    fn measure(&mut self, process: &Process, stat: &Stat) -> Option<Member> {
        let sizes = self.parse::<StatM>(process, "statm").filter(|it| it.resident > 0)?;
        Some(Member {
            pid: process.pid,
            original: (stat.flags & StatFlags::PF_FORKNOEXEC.bits() != 0).then_some(stat.ppid),
            anonymous: anonymous_pages(&sizes) * procfs::page_size(),
            mapped: sizes.shared * procfs::page_size(),
            page_tables: self.status_bytes(process, [PAGE_TABLES])[0],
            faulted: stat.minflt * procfs::page_size(),
        })
    }

    /// The children of a descendant's first thread.
    pub fn forks(&mut self, process: &Process) -> Vec<i32> {
        let text = self.text(process, format!("task/{}/children", process.pid)).unwrap_or_default();
        String::from_utf8_lossy(&text).split_whitespace().flat_map(str::parse).collect()
    }

    fn parse<T: FromRead>(&mut self, process: &Process, name: &str) -> Option<T> {
        T::from_read(self.text(process, name.to_owned())?.as_slice()).ok()
    }

    fn text(&mut self, process: &Process, name: String) -> Option<Vec<u8>> {
        let key = (process.pid, name);
        // One that fails is dropped, since its number may come to mean another process.
        let file = self.files.remove(&key).or_else(|| process.open_relative(&key.1).ok())?;
        let mut text = vec![0; FILE_BYTES];
        let mut length = file.read_at(&mut text, 0).ok()?;
        while length == text.len() {
            text.resize(2 * length, 0);
            length = file.read_at(&mut text, 0).ok()?;
        }
        text.truncate(length);
        self.files.insert(key, file);
        Some(text)
    }
}

impl Sharing {
    fn of(processes: &[&Process], members: Vec<Member>) -> Self {
        let repeated = |process: &&Process| {
            let rollup = process.smaps_rollup().ok()?;
            let sizes = &rollup.memory_map_rollup.0.first()?.extension.map;
            Some(sizes.get("Anonymous")?.saturating_sub(*sizes.get("Pss_Anon")?))
        };
        let at = Instant::now();
        let repeated = processes.iter().filter_map(repeated).sum();
        Self { at, took: at.elapsed(), repeated, members }
    }

    /// A page stops being shared when a process writes to it, which takes a fault, or ends.
    fn still_repeated(&self, members: &[Member]) -> u64 {
        let unshared = |then: &Member| {
            let copied = |now: &Member| now.copied_since(then.faulted, then.anonymous);
            find(members, then.pid).map_or(u64::MAX, copied).min(self.most_shared_by(then))
        };
        let newer = members.iter().filter(|it| find(&self.members, it.pid).is_none());
        self.repeated.saturating_sub(self.members.iter().map(unshared).sum())
            + inherited(newer, members)
    }

    /// One that has no forks of its own shares only what it began with.
    fn most_shared_by(&self, member: &Member) -> u64 {
        let has_forks = self.members.iter().any(|it| it.original == Some(member.pid));
        let original =
            member.original.filter(|_| !has_forks).and_then(|it| find(&self.members, it));
        member.anonymous.min(original.map_or(u64::MAX, |it| it.anonymous))
    }
}

impl Member {
    /// At most. A fault by which it has grown copied nothing.
    fn copied_since(&self, faulted: u64, anonymous: u64) -> u64 {
        self.faulted.saturating_sub(faulted + self.anonymous.saturating_sub(anonymous))
    }
}

/// A fork begins with the pages of its original.
fn inherited<'a>(forks: impl Iterator<Item = &'a Member>, all: &[Member]) -> u64 {
    let kept = |fork: &Member| {
        let original = find(all, fork.original?)?;
        Some(
            original
                .anonymous
                .min(fork.anonymous)
                .saturating_sub(fork.copied_since(0, original.anonymous)),
        )
    };
    forks.filter_map(kept).sum()
}

fn find(members: &[Member], pid: i32) -> Option<&Member> {
    members.iter().find(|member| member.pid == pid)
}

/// As much of its program as counts against a slot's `limit`.
pub fn most_for_program(limit: u64) -> u64 {
    limit.saturating_sub(LEAST_DATA_BYTES)
}

pub fn anonymous_pages(sizes: &StatM) -> u64 {
    sizes.resident.saturating_sub(sizes.shared)
}

/// Unmaps the slot's own code. What it has run, as to plan a query, then takes no room from its rows or children.
#[allow(unsafe_code)]
pub fn unmap_program(slot: &Process) {
    let Ok(program) = slot.exe().map(MMapPath::Path) else { return };
    let maps = slot.maps().into_iter().flatten().filter(|map| map.pathname == program);
    for (start, end) in
        maps.filter(|it| it.perms.contains(MMPermissions::EXECUTE)).map(|it| it.address)
    {
        // SAFETY: code is never written, so each page comes back from the file as it was.
        unsafe { libc::madvise(start as *mut _, (end - start) as usize, libc::MADV_DONTNEED) };
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_process_that_grew_between_two_looks_is_measured_again_although_frozen_at_both() {
        let script = "kill -STOP $$; printf -v held %20000000s; kill -STOP $$";
        let mut child = Command::new("bash").args(["-c", script]).spawn().unwrap();
        let (slot, pid) = (Process::myself().unwrap(), child.id().cast_signed());
        let (process, mut footprint) = (Process::new(pid).unwrap(), Footprint::new(u64::MAX));
        let [before, after] = [(); 2].map(|()| {
            while process.stat().unwrap().state != 'T' {
                std::thread::sleep(Duration::from_millis(1));
            }
            let bytes = footprint.bytes(&slot, &[&process], u64::MAX);
            Command::new("bash").args(["-c", &format!("kill -CONT {pid}")]).status().unwrap();
            bytes
        });
        child.wait().unwrap();
        assert!(after > before + 16_000_000, "{before}, and then {after}");
    }

    #[test]
    fn code_that_cannot_pass_the_limit_causes_no_walk() {
        static CODE: [u8; 16 << 20] = [1; _];
        assert!(std::hint::black_box(&CODE).iter().step_by(4096).all(|it| *it == 1));
        let stopped = |()| Command::new("bash").args(["-c", "kill -STOP $$"]).spawn().unwrap();
        let mut children = [(); 2].map(stopped);
        let processes = children.each_ref().map(|it| Process::new(it.id().cast_signed()).unwrap());
        while processes.iter().any(|it| it.stat().unwrap().state != 'T') {
            std::thread::sleep(Duration::from_millis(1));
        }
        let measure = |most_for_program, limit| {
            let (slot, mut footprint) =
                (Process::myself().unwrap(), Footprint::new(most_for_program));
            (footprint.bytes(&slot, &processes.each_ref(), limit), footprint.sharing.is_some())
        };
        let limit = measure(0, u64::MAX).0 - CODE.len() as u64 / 2;
        let (excused, counted) = (measure(0, limit), measure(u64::MAX, limit));
        children.iter_mut().for_each(|it| _ = it.kill().and_then(|()| it.wait()).unwrap());
        assert_eq!(excused, (limit, false));
        assert!(counted.0 > limit && counted.1, "{counted:?}, {limit}");
    }
}

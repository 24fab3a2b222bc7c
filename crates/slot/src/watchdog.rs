//! The watchdog on the memory, threads and scratch files of a slot and its descendants.
//!
//! It reads `/proc`, since a worker cannot count on a control group or a disk quota. Resource
//! limits would not do: they bound one file, or all the threads of a user.

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use procfs::process::{MMapPath, MemoryMap, Process, StatFlags};
use tokio::task::spawn_blocking;
use walkdir::WalkDir;

use crate::ExitCause;

/// About the fastest that a process can touch fresh huge pages. The watchdog looks again before
/// the headroom could be used up at this rate.
const BYTES_PER_SECOND: f64 = 16e9;
const SHORTEST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
const SURVEY_PAUSE: Duration = Duration::from_secs(1);

/// Room for a few libraries that each start a thread for every core.
const MAX_THREADS: i64 = 1024;

const SCRATCH_BYTES_PER_SECOND: f64 = 4e9;
const LONGEST_SCRATCH_PAUSE: Duration = Duration::from_secs(2);
/// What even an empty file counts as, so that a disk's bytes run short before its inodes do.
const LEAST_FILE_BYTES: u64 = 32 << 10;

/// Returns once the family of `pid` holds more than `limit` bytes, or has too many threads. The
/// files in `lookups` have a limit of their own, and all slots map the same pages of them.
pub async fn memory_and_threads(pid: i32, limit: u64, lookups: &Path) -> ExitCause {
    let (mut processes, mut listed) = (family(pid), Instant::now());
    let (mut mapped, mut surveyed) = (0, Instant::now());
    loop {
        // Listing reads a file for each thread, so it is done less often than measuring.
        if listed.elapsed() >= LONGEST_PAUSE {
            (processes, listed) = (family(pid), Instant::now());
            let threads = processes.iter().flat_map(Process::stat).map(|stat| stat.num_threads);
            if threads.sum::<i64>() > MAX_THREADS {
                return ExitCause::TooManyThreads { limit: MAX_THREADS };
            }
        }
        let (mut resident, of_files) = resident_bytes(&processes);
        mapped = of_files.min(mapped);
        // A survey walks every page, so it is made only when it could change the verdict.
        if resident - mapped > limit || mapped > 0 && surveyed.elapsed() >= SURVEY_PAUSE {
            (mapped, surveyed) = (mapped_bytes(&processes, lookups), Instant::now());
            // What has been unmapped meanwhile is in neither figure.
            resident = resident.min(resident_bytes(&processes).0);
        }
        let Some(headroom) = limit.checked_sub(resident.saturating_sub(mapped)) else {
            return ExitCause::OutOfMemory { limit };
        };
        let pause = Duration::from_secs_f64(headroom as f64 / BYTES_PER_SECOND);
        tokio::time::sleep(pause.clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
    }
}

/// In all, and of files.
fn resident_bytes(processes: &[Process]) -> (u64, u64) {
    let pages = processes.iter().flat_map(Process::statm).map(|it| (it.resident, it.shared));
    let (all, of_files) = pages.fold((0, 0), |sum, pages| (sum.0 + pages.0, sum.1 + pages.1));
    (all * procfs::page_size(), of_files.min(all) * procfs::page_size())
}

/// What is resident of the files under `folder`, but for private copies of their pages.
fn mapped_bytes(processes: &[Process], folder: &Path) -> u64 {
    let Ok(folder) = folder.canonicalize() else { return 0 };
    let is_inside =
        |map: &MemoryMap| matches!(&map.pathname, MMapPath::Path(it) if it.starts_with(&folder));
    let shared = |map: MemoryMap| {
        let bytes = |name| map.extension.map.get(name).copied().unwrap_or(0);
        bytes("Rss").saturating_sub(bytes("Anonymous"))
    };
    processes.iter().flat_map(Process::smaps).flatten().filter(is_inside).map(shared).sum()
}

/// Returns once the files of the family of `pid` take more than `limit` bytes, or more than their
/// disk has left. So however small the disk and however many the slots, none of them fills it.
pub async fn scratch(pid: i32, folder: &Path, limit: u64) -> ExitCause {
    loop {
        let folder = folder.to_owned();
        let measured = spawn_blocking(move || (file_bytes(pid, &folder), free_bytes(&folder)));
        // It fails only while the runtime shuts down.
        let Ok((used, free)) = measured.await else { return ExitCause::Stopped };
        let pause = match scratch_headroom(used, free, limit) {
            Ok(headroom) => Duration::from_secs_f64(headroom as f64 / SCRATCH_BYTES_PER_SECOND),
            Err(cause) => return cause,
        };
        tokio::time::sleep(pause.clamp(LONGEST_PAUSE, LONGEST_SCRATCH_PAUSE)).await;
    }
}

pub(crate) fn scratch_headroom(used: u64, free: u64, limit: u64) -> Result<u64, ExitCause> {
    let by_limit = limit.checked_sub(used).ok_or(ExitCause::OutOfScratch { limit })?;
    // A byte that is written is both one more used and one less free.
    let by_disk = free.checked_sub(used).ok_or(ExitCause::DiskNearlyFull)? / 2;
    Ok(by_limit.min(by_disk))
}

fn free_bytes(folder: &Path) -> u64 {
    // A tmpfs without a size reports no blocks at all.
    let disk = rustix::fs::statvfs(folder).ok().filter(|disk| disk.f_blocks > 0);
    disk.map_or(u64::MAX, |disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// What is under `folder`, and the open files that have no name, as temporary ones often don't.
fn file_bytes(pid: i32, folder: &Path) -> u64 {
    let named = WalkDir::new(folder).min_depth(1).into_iter().flatten();
    let named = named.flat_map(|entry| fs::symlink_metadata(entry.path()));
    let open = family(pid).into_iter().flat_map(|p| fs::read_dir(format!("/proc/{}/fd", p.pid)));
    let open = open.flatten().flatten().flat_map(|link| fs::metadata(link.path()));
    let mut nameless: Vec<Metadata> = open.filter(|f| f.is_file() && f.nlink() == 0).collect();
    // One file may be open several times.
    nameless.sort_by_key(|file| (file.dev(), file.ino()));
    nameless.dedup_by_key(|file| (file.dev(), file.ino()));
    named.chain(nameless).map(|file| (file.blocks() * 512).max(LEAST_FILE_BYTES)).sum()
}

/// The process and its descendants. One that ends meanwhile is left out.
pub fn family(pid: i32) -> Vec<Process> {
    let Ok(root) = Process::new(pid) else { return Vec::new() };
    let root_stack = root.stat().map(|stat| stat.startstack).ok();
    // Between its fork and its exec, a child of the slot shows the slot's memory as its own.
    let mirrors_root = |child: &Process| {
        child.stat().is_ok_and(|stat| {
            stat.flags & StatFlags::PF_FORKNOEXEC.bits() != 0 && Some(stat.startstack) == root_stack
        })
    };
    let mut found = vec![root];
    let mut visited = 0;
    while let Some(parent) = found.get(visited) {
        let threads = parent.tasks().into_iter().flatten().flatten();
        let children: Vec<_> = threads.flat_map(|thread| thread.children()).flatten().collect();
        let children = children.into_iter().flat_map(|child| Process::new(child.cast_signed()));
        found.extend(children.filter(|child| !mirrors_root(child)));
        visited += 1;
    }
    found
}

//! The watchdog on the memory, threads and scratch files of a slot and its descendants.
//!
//! It reads `/proc`, since a worker cannot count on a control group or a disk quota. Resource
//! limits would not do: they bound one file, or all the threads of a user.

use std::fs;
use std::io::{BufRead, BufReader, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use procfs::FromBufRead;
use procfs::process::{MMapPath, MemoryMap, MemoryMaps, Process, StatFlags};
use rebundle_footprint::Footprint;
use rebundle_settings::host::is_in_ram;
use tokio::task::spawn_blocking;
use walkdir::WalkDir;

use crate::ExitCause;
use crate::neighbours::Neighbours;
use crate::scratch::is_scratch;

/// About the fastest that a process can touch fresh huge pages. The watchdog looks again before
/// the headroom could be used up at this rate.
const BYTES_PER_SECOND: f64 = 16e9;
const SHORTEST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// Room for a few libraries that each start a thread for every core.
const MAX_THREADS: i64 = 1024;

const SCRATCH_BYTES_PER_SECOND: f64 = 4e9;
const LONGEST_SCRATCH_PAUSE: Duration = Duration::from_secs(2);
/// What even an empty file counts as, so that a disk's bytes run short before its inodes do.
const LEAST_FILE_BYTES: u64 = 32 << 10;
/// A disk is full if less than a twentieth is left, taken to within these bytes.
const FULL_BELOW: Range<u64> = 2 << 20..1 << 30;
/// The same, for its inodes.
const FEW_INODES: Range<u64> = 16..10_000;

/// Returns once the family of `pid`, whose files are in `folder`, passes a limit.
pub async fn watch(pid: i32, memory: u64, folder: &Path, scratch_limit: u64) -> ExitCause {
    let files_in_ram = AtomicU64::new(0);
    tokio::select! {
        cause = memory_and_threads(pid, memory, &files_in_ram) => cause,
        cause = scratch(pid, folder, scratch_limit, is_in_ram(folder).then_some(&files_in_ram)) => cause,
    }
}

/// Returns once the family of `pid` holds more than `limit` bytes, or has too many threads.
async fn memory_and_threads(pid: i32, limit: u64, files_in_ram: &AtomicU64) -> ExitCause {
    let (mut processes, mut listed) = (family(pid), Instant::now());
    let mut footprint = Footprint::new(rebundle_footprint::most_for_program(limit));
    loop {
        // Listing reads a file for each thread, so it is done less often than measuring.
        if listed.elapsed() >= LONGEST_PAUSE {
            (processes, listed) = (family(pid), Instant::now());
            let threads = processes.iter().flat_map(Process::stat).map(|stat| stat.num_threads);
            if threads.sum::<i64>() > MAX_THREADS {
                return ExitCause::TooManyThreads { limit: MAX_THREADS };
            }
        }
        add_forks(&mut processes, &mut footprint);
        let used = processes.split_first().map_or(0, |(slot, descendants)| {
            footprint.bytes(slot, &Vec::from_iter(descendants), limit)
        });
        let Some(headroom) = limit.checked_sub(used) else {
            return ExitCause::OutOfMemory { limit };
        };
        let Some(headroom) = headroom.checked_sub(files_in_ram.load(Relaxed)) else {
            return ExitCause::FilesFilledMemory { limit };
        };
        let pause = Duration::from_secs_f64(headroom as f64 / BYTES_PER_SECOND);
        tokio::time::sleep(pause.clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
    }
}

/// A fork needs no time to start, so it could use up the headroom before the next listing.
fn add_forks(family: &mut Vec<Process>, footprint: &mut Footprint) {
    let children = family.iter().skip(1).flat_map(|process| footprint.forks(process));
    let new = children.filter(|pid| family.iter().all(|known| known.pid != *pid));
    // One whose first thread has ended may be there already, by another thread.
    let new: Vec<_> = new.flat_map(Process::new).filter(Process::is_alive).collect();
    family.extend(new);
}

/// Returns once the files of the family of `pid` take more than `limit` bytes, or too much of their
/// disk. So however small the disk and however many the slots, they do not fill it.
///
/// It also returns once `folder` has been removed, so that the slot is replaced.
async fn scratch(pid: i32, folder: &Path, limit: u64, in_ram: Option<&AtomicU64>) -> ExitCause {
    let longest_pause = in_ram.map_or(LONGEST_SCRATCH_PAUSE, |_| LONGEST_PAUSE);
    loop {
        let is_short = |used, disk: Disk| used > disk.free;
        let Some(seen) = measure(pid, folder, is_short).await else { return ExitCause::Stopped };
        if let Some(in_ram) = in_ram {
            in_ram.store(seen.used, Relaxed);
        }
        let pause = match scratch_headroom(seen, limit) {
            Ok(headroom) => Duration::from_secs_f64(headroom as f64 / SCRATCH_BYTES_PER_SECOND),
            Err(cause) => return cause,
        };
        tokio::time::sleep(pause.clamp(LONGEST_PAUSE, longest_pause)).await;
    }
}

pub async fn others_filled_the_disk(pid: i32, folder: &Path) -> bool {
    // No slot takes more than half.
    let seen = measure(pid, folder, |used, disk| disk.room_for(used) < disk.size / 2).await;
    let is_full = seen.is_some_and(Usage::is_crowded_out);
    let folder = folder.to_owned();
    let has_no_inodes = move || {
        let own = WalkDir::new(&folder).min_depth(1).into_iter().count() as u64;
        rustix::fs::statvfs(&folder).is_ok_and(|it| lacks_inodes(it.f_files, it.f_favail + own))
    };
    is_full || spawn_blocking(has_no_inodes).await.unwrap_or(false)
}

/// A disk that makes inodes as it needs them reports none at all.
pub(crate) fn lacks_inodes(all: u64, left: u64) -> bool {
    all > 0 && left < (all / 20).clamp(FEW_INODES.start, FEW_INODES.end)
}

/// A slot's part of its disk.
#[derive(Clone, Copy)]
pub(crate) struct Usage {
    /// In bytes.
    pub used: u64,
    pub disk: Disk,
    pub neighbours: Neighbours,
}

impl Usage {
    /// Whether others leave it hardly any room, or less than another slot has taken.
    pub(crate) fn is_crowded_out(self) -> bool {
        let Self { used, disk, neighbours } = self;
        disk.is_full_without(used) || disk.room_for(used) < neighbours.largest_slot
    }
}

/// None once `folder` has been removed. It looks at the neighbours only if the disk `is_short`.
async fn measure(pid: i32, folder: &Path, is_short: fn(u64, Disk) -> bool) -> Option<Usage> {
    let folder = folder.to_owned();
    let measured = spawn_blocking(move || {
        let folder = fs::canonicalize(folder).ok()?;
        let (mut disk, mut neighbours) = (Disk::of(&folder), Neighbours::default());
        let used = file_bytes(pid, &folder, disk);
        if is_short(used, disk) {
            neighbours = Neighbours::of(&folder, disk);
            // One may have ended meanwhile, and left its room.
            disk.free = disk.free.max(Disk::of(&folder).free);
        }
        Some(Usage { used, disk, neighbours })
    });
    // The task itself fails only while the runtime shuts down.
    measured.await.ok()?
}

/// A slot is to blame only past half of the room that it would have alone. Short of that, the smaller
/// slots give way to the largest, so that one always ends or earns its blame.
pub(crate) fn scratch_headroom(seen: Usage, limit: u64) -> Result<u64, ExitCause> {
    let Usage { used, disk, neighbours } = seen;
    let by_limit = limit.checked_sub(used).ok_or(ExitCause::OutOfScratch { limit })?;
    let alone = Disk { free: disk.free.saturating_add(neighbours.all), ..disk };
    match disk.free.checked_sub(used) {
        // A byte that is written is both one more used and one less free.
        Some(spare) => Ok(by_limit.min(spare / 2)),
        None if alone.is_full_without(used) => Err(ExitCause::DiskFilledByOthers),
        None if used > alone.free => Err(ExitCause::DiskNearlyFull),
        None if used < neighbours.largest_slot => Err(ExitCause::DiskCrowded),
        None => Ok(0),
    }
}

/// In bytes.
#[derive(Clone, Copy)]
pub(crate) struct Disk {
    pub size: u64,
    pub free: u64,
}

impl Disk {
    fn of(folder: &Path) -> Self {
        // A tmpfs without a size reports no blocks at all.
        let disk = rustix::fs::statvfs(folder).ok().filter(|disk| disk.f_blocks > 0);
        disk.map_or(Self { size: u64::MAX, free: u64::MAX }, |disk| Self {
            size: disk.f_blocks.saturating_mul(disk.f_frsize),
            free: disk.f_bavail.saturating_mul(disk.f_frsize),
        })
    }

    /// No slot's files take more than this.
    fn taken(self) -> u64 {
        if self.size == u64::MAX { u64::MAX } else { self.size.saturating_sub(self.free) }
    }

    /// What a slot writes does not change this, so a function cannot pass its blame on.
    fn room_for(self, used: u64) -> u64 {
        self.free.saturating_add(used)
    }

    fn is_full_without(self, used: u64) -> bool {
        self.room_for(used) < (self.size / 20).clamp(FULL_BELOW.start, FULL_BELOW.end)
    }
}

/// What is under `folder`, and the files that have no name, as temporary ones often don't.
pub(crate) fn file_bytes(pid: i32, folder: &Path, disk: Disk) -> u64 {
    let (family, mut files) = (family(pid), Vec::new());
    // A file that is mapped after this may be missed below, without being hidden.
    let mapped = Vec::from_iter(family.iter().flat_map(deleted_maps).map(|map| map.inode));
    for entry in WalkDir::new(folder).min_depth(1).into_iter().flatten() {
        match fs::symlink_metadata(entry.path()) {
            Ok(file) => files.push(file),
            // It lies too deep for a path, and so does all that it hides.
            Err(error) if error.kind() == ErrorKind::InvalidFilename => return u64::MAX,
            Err(_) => {}
        }
    }
    let open = family.iter().flat_map(|p| fs::read_dir(format!("/proc/{}/fd", p.pid)));
    let nameless = open.flatten().flatten().filter_map(|link| {
        let file = fs::metadata(link.path()).ok().filter(|it| it.is_file() && it.nlink() == 0)?;
        (!fs::read_link(link.path()).is_ok_and(|it| was_cached(&it, folder))).then_some(file)
    });
    files.extend(nameless);
    // One file may be open several times.
    files.sort_by_key(|file| (file.dev(), file.ino()));
    files.dedup_by_key(|file| (file.dev(), file.ino()));
    let seen: u64 = files.iter().map(|file| (file.blocks() * 512).max(LEAST_FILE_BYTES)).sum();
    let hidden =
        Vec::from_iter(mapped.into_iter().filter(|it| files.iter().all(|file| file.ino() != *it)));
    let guesses = family.iter().map(|process| mapped_bytes(process, folder, &hidden));
    guesses.map(|guess| guess.min(disk.taken())).fold(seen, u64::max)
}

/// The cache is the one folder beside its own that a slot uses. It may evict a file that is being read.
fn was_cached(file: &Path, folder: &Path) -> bool {
    file.parent().is_some_and(|it| it != folder && it.parent() == folder.parent() && is_scratch(it))
}

/// A file that only a mapping holds cannot be measured, unless the slot has kept a handle on it. So a
/// process that has one is charged with all that it has ever written, or with what it maps if more.
fn mapped_bytes(process: &Process, folder: &Path, inodes: &[u64]) -> u64 {
    if inodes.is_empty() {
        return 0;
    }
    let hidden = deleted_maps(process).filter(|map| {
        let MMapPath::Path(path) = &map.pathname else { return false };
        path.starts_with(folder) && inodes.contains(&map.inode)
    });
    let mapped = hidden.map(|map| map.address.1 - map.address.0).sum();
    if mapped == 0 {
        return 0;
    }
    let written = process.io().map_or(0, |io| io.wchar.max(io.write_bytes));
    (written + touched_in_ram(process, folder)).max(mapped)
}

fn deleted_maps(process: &Process) -> impl Iterator<Item = MemoryMap> {
    // An interpreter has a thousand mappings, and to parse one costs more than to read it.
    let lines = process.open_relative("maps").map(|it| BufReader::new(it).split(b'\n'));
    let deleted =
        lines.into_iter().flatten().map_while(Result::ok).filter(|it| it.ends_with(b" (deleted)"));
    deleted.flat_map(|line| MemoryMaps::from_buf_read(line.as_slice())).flatten()
}

/// On a RAM disk, Linux counts no write through a mapping. But each new page took a fault.
fn touched_in_ram(process: &Process, folder: &Path) -> u64 {
    if !is_in_ram(folder) {
        return 0;
    }
    process.stat().map_or(0, |stat| stat.minflt * procfs::page_size())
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
        found.extend(children.filter(|child| !mirrors_root(child)).map(by_live_thread));
        visited += 1;
    }
    found
}

/// Once its first thread has ended, a process shows its memory and files only through another.
fn by_live_thread(process: Process) -> Process {
    if process.is_alive() {
        return process;
    }
    let threads = process.tasks().into_iter().flatten().flatten();
    threads.flat_map(|thread| Process::new(thread.tid)).find(Process::is_alive).unwrap_or(process)
}

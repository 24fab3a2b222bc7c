//! Whether the forks of a process would each be as good as a new one.
//!
//! A fork has only the thread that forked, so it hangs on a lock or a pool that needs another. And
//! it shares open files, mapped files and the folder, which would carry state to the next fork.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use procfs::process::Process;

/// `import polars` starts it, to remove old spill files. Nothing ever waits for it.
const CLEANER: &str = "polars-ooc-clea";
const CLEANER_TIME: Duration = Duration::from_millis(250);
/// A fork replaces these descriptors and the link. It would share any other, even a copy of one.
const STREAMS: [&str; 3] = ["0", "1", "2"];

/// What a process was given, and so may keep: its link, the pipe for what it prints, and any shared memory.
pub type Given = BTreeSet<PathBuf>;

pub fn name_of(file: &impl std::os::fd::AsRawFd) -> io::Result<PathBuf> {
    fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))
}

/// Lets a thread that an import has started finish, so that it is not frozen with a lock in hand.
pub async fn let_threads_rest(process: &Process) {
    let until = Instant::now() + CLEANER_TIME;
    let is_busy = || {
        let others = process.tasks().into_iter().flatten().flatten().filter(|it| it.tid != it.pid);
        others.flat_map(|thread| thread.stat()).any(|stat| matches!(stat.state, 'R' | 'D'))
    };
    while is_busy() && Instant::now() < until {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

/// The process must be frozen.
pub fn is_fit(pid: u32, given: &Given, home: &Path) -> io::Result<bool> {
    let own = PathBuf::from(format!("/proc/{pid}"));
    let mut threads = 0;
    for thread in fs::read_dir(own.join("task"))? {
        let name = thread?.path().join("comm");
        threads += usize::from(fs::read_to_string(name)?.trim() != CLEANER);
    }
    let mut files = 0;
    for file in fs::read_dir(own.join("fd"))? {
        let file = file?;
        let target = fs::read_link(file.path())?;
        if given.contains(&target) || target == Path::new("/dev/null") {
            files += usize::from(!STREAMS.iter().any(|it| file.file_name() == *it));
        } else if !is_only_a_path(&own, &file)? {
            return Ok(false);
        }
    }
    Ok(threads == 1 && files == 1 && has_nothing_in(&own, &fs::canonicalize(home)?)?)
}

/// Whether another process in its sandbox could neither reach nor miss anything of this frozen one's.
pub fn is_apart(pid: u32, given: &Given, home: &Path) -> io::Result<bool> {
    let (own, home) = (PathBuf::from(format!("/proc/{pid}")), fs::canonicalize(home)?);
    for file in fs::read_dir(own.join("fd"))? {
        let target = fs::read_link(file?.path())?;
        let name = target.to_string_lossy();
        // Landlock does not judge what has no path, and of that only these cannot be opened again.
        let is_out_of_reach = name.starts_with("anon_inode:") || name.starts_with("socket:");
        let is_outside = target.is_absolute() && target.exists() && !target.starts_with(&home);
        if !(given.contains(&target) || is_out_of_reach || is_outside) {
            return Ok(false);
        }
    }
    has_nothing_in(&own, &home)
}

/// Only in its `home` can a process write to a file, and even a private mapping shows such a write.
fn has_nothing_in(process: &Path, home: &Path) -> io::Result<bool> {
    let maps = fs::read(process.join("maps"))?;
    let maps_a_file = String::from_utf8_lossy(&maps).contains(&*home.to_string_lossy());
    Ok(!maps_a_file && fs::read_dir(home)?.next().is_none())
}

/// The sandbox keeps such descriptors of files in `/proc`. They have no position.
fn is_only_a_path(own: &Path, file: &fs::DirEntry) -> io::Result<bool> {
    let facts = fs::read_to_string(own.join("fdinfo").join(file.file_name()))?;
    let flags = facts.lines().find_map(|line| line.strip_prefix("flags:"));
    let flags = flags.and_then(|octal| i32::from_str_radix(octal.trim(), 8).ok());
    Ok(flags.is_some_and(|flags| flags & libc::O_PATH != 0)
        && fs::read_link(file.path())?.starts_with("/proc"))
}

//! The machine that a process runs on: its clocks, name, limits and private files.

use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use rebundle_model::time::Now;
use rebundle_model::{Tick, UnixMillis};
use rustix::io::Errno;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};

/// Reads both clocks, for a state machine.
pub fn now() -> Now {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    let since_1970 = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    Now { tick: Tick(0) + START.elapsed(), wall: UnixMillis(0) + since_1970 }
}

pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// Replaces a file atomically with one that only its owner can read, at every moment.
pub fn write_private(path: &Path, contents: &[u8]) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    std::fs::File::open(folder)?.sync_all()
}

/// The usual soft limit of 1,024 open files would turn away most of 10,000 workers.
pub fn allow_many_connections() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// Has the kernel kill the child when the thread that starts it ends, however that happens.
#[allow(unsafe_code)]
pub fn die_with_parent(command: &mut Command) {
    let parent = getpid();
    let tie = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // The parent may have died just before.
        if getppid() == Some(parent) { Ok(()) } else { Err(Errno::SRCH.into()) }
    };
    // SAFETY: between fork and exec, `tie` makes two system calls and neither allocates nor locks.
    unsafe { command.pre_exec(tie) };
}

pub fn is_in_ram(folder: &Path) -> bool {
    rustix::fs::statfs(folder).is_ok_and(|disk| disk.f_type == libc::TMPFS_MAGIC)
}

/// Where large temporary files go. Many systems keep `/tmp` in memory, and `/var/tmp` for these.
pub fn scratch_dir() -> PathBuf {
    let (usual, large) = (std::env::temp_dir(), Path::new("/var/tmp"));
    let moves = std::env::var_os("TMPDIR").is_none()
        && is_in_ram(&usual)
        && rustix::fs::access(large, rustix::fs::Access::WRITE_OK).is_ok();
    if moves { large.to_owned() } else { usual }
}

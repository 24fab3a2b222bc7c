//! Keeps a handle on each file of a working folder for as long as a process maps it.
//!
//! Once such a file is deleted and closed, nothing else tells its size. The worker's watchdog finds
//! it among the slot's open files.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use procfs::process::Process;

/// For any more, the watchdog assumes the worst.
const MOST_FILES: usize = 256;
/// A handle keeps a deleted file's blocks for this long after its last mapping.
const RELEASE_PAUSE: Duration = Duration::from_millis(50);

pub struct MappedFiles {
    folder: PathBuf,
    files: Vec<Mapped>,
    released: Instant,
}

struct Mapped {
    _handle: File,
    inode: u64,
    process: Process,
    /// The process's own descriptor, which it has until its mapping is made.
    link: String,
}

impl MappedFiles {
    /// `folder` is canonical.
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, files: Vec::new(), released: Instant::now() }
    }

    /// The thread is about to map its descriptor `file`.
    pub fn note(&mut self, thread: u32, file: i32) -> Option<()> {
        let path = fs::read_link(format!("/proc/{thread}/fd/{file}")).ok()?;
        if !path.starts_with(&self.folder) || self.files.len() == MOST_FILES {
            return None;
        }
        let pid = Process::new(thread.cast_signed()).ok()?.status().ok()?.tgid;
        let link = format!("/proc/{pid}/fd/{file}");
        let handle = File::options().read(true).custom_flags(libc::O_PATH).open(&link).ok()?;
        let inode = handle.metadata().ok()?.ino();
        self.files.retain(|it| it.inode != inode);
        self.files.push(Mapped { _handle: handle, inode, process: Process::new(pid).ok()?, link });
        Some(())
    }

    /// Lets go of those that are no longer mapped. Gives the time until it must be called again.
    pub fn release(&mut self) -> Option<Duration> {
        if self.released.elapsed() >= RELEASE_PAUSE {
            self.files.retain(Mapped::is_in_use);
            self.released = Instant::now();
        }
        (!self.files.is_empty()).then_some(RELEASE_PAUSE)
    }
}

impl Mapped {
    fn is_in_use(&self) -> bool {
        fs::metadata(&self.link).is_ok_and(|file| file.ino() == self.inode)
            || self.process.maps().into_iter().flatten().any(|map| map.inode == self.inode)
    }
}

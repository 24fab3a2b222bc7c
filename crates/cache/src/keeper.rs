//! Bounds the cache: by its limit, and by half of the room that it shares with spills.
//!
//! Reruns read a history from end to end, so evicting the least recent file for each new one would
//! hit nothing once the history outgrew the cache. A full cache keeps what is in use instead.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};
use std::{fs, io};

use crate::room;

/// A file that has not been read for this long makes way for others.
const IDLE: Duration = Duration::from_mins(30);
/// Idle files are evicted until this part of the cache is free.
const FREE_PART: u64 = 8;
/// Between two looks at every file, unless the cache is over its bound.
const LIST_EVERY: Duration = Duration::from_secs(20);
/// Each file counts for at least this much, which bounds their number too.
const LEAST_COUNTED_BYTES: u64 = 64 << 10;

pub struct Keeper {
    folder: PathBuf,
    limit: u64,
    /// In bytes, as of the last sweep.
    used: u64,
    granted: u64,
    listed_at: Option<Instant>,
}

impl Keeper {
    pub fn new(folder: PathBuf, limit: u64) -> Self {
        Self { folder, limit, used: 0, granted: 0, listed_at: None }
    }

    /// Evicts what is due, and gives the slots the room that is left. Returns the bytes in use.
    pub fn sweep(&mut self) -> io::Result<u64> {
        self.count_what_was_taken();
        let disk = rustix::fs::statvfs(&self.folder)?;
        let bound = self.limit.min((disk.f_bavail * disk.f_frsize + self.used) / 2);
        if self.used > bound || self.listed_at.is_none_or(|at| at.elapsed() >= LIST_EVERY) {
            self.evict(bound)?;
            self.count_what_was_taken();
        }
        self.granted = room::set(&self.folder, bound.saturating_sub(self.used))?;
        Ok(self.used)
    }

    fn count_what_was_taken(&mut self) {
        let left = room::left(&self.folder).min(self.granted);
        self.used += std::mem::replace(&mut self.granted, left) - left;
    }

    fn evict(&mut self, bound: u64) -> io::Result<()> {
        let entries = fs::read_dir(&self.folder)?.flatten();
        let files = entries.filter(|it| it.file_name() != room::FILE_NAME).filter_map(|entry| {
            let facts = entry.metadata().ok()?;
            Some((
                facts.modified().ok()?,
                (facts.blocks() * 512).max(LEAST_COUNTED_BYTES),
                entry.file_name(),
            ))
        });
        let mut files = Vec::from_iter(files);
        files.sort_unstable();
        self.used = files.iter().map(|(_, bytes, _)| bytes).sum();
        self.listed_at = Some(Instant::now());
        let is_over = self.used > bound;
        for (used_at, bytes, name) in files {
            let is_idle = SystemTime::now().duration_since(used_at).is_ok_and(|age| age >= IDLE);
            if self.used <= bound - bound / FREE_PART || !(is_over || is_idle) {
                break;
            }
            self.used -= fs::remove_file(self.folder.join(name)).map_or(0, |()| bytes);
        }
        Ok(())
    }
}

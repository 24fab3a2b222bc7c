//! A worker's folder of lookups, which its slots share without a word to each other.
//!
//! Each entry is a folder with a lock. A slot holds it alone to build or remove the entry, and
//! shared for as long as it maps a file of it. A slot that dies lets go, and what it left half
//! built is built again.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use arrow::buffer::Buffer;
use bytes::Bytes;
use memmap2::Mmap;
use rebundle_model::slot_link::LookupSetup;
use sha2::{Digest, Sha256};

use crate::Fault;

/// An empty file that is made last. No file of its entry changes after that.
const COMPLETE: &str = "complete";
const LOOK_AGAIN: Duration = Duration::from_millis(5);

pub struct Folder {
    path: PathBuf,
    limit: u64,
    pub for_one_run: u64,
}

pub struct Entry {
    path: PathBuf,
    lock: Arc<File>,
    is_draft: bool,
}

impl Folder {
    pub fn new(setup: &LookupSetup) -> Self {
        Self { path: setup.folder.clone(), limit: setup.memory, for_one_run: setup.for_one_run() }
    }

    /// Waits while another slot builds it. If it is not complete then, it is the caller's to build.
    pub async fn open(&self, identity: &str) -> Result<Entry, Fault> {
        let path = self.path.join(const_hex::encode(Sha256::digest(identity)));
        let lock = |how| {
            fs::create_dir_all(&path).and_then(|()| Entry::lock(&path, how)).map_err(Fault::scratch)
        };
        loop {
            if let Some(entry) = lock(File::try_lock_shared)?.filter(Entry::is_complete) {
                entry.lock.set_modified(SystemTime::now()).map_err(Fault::scratch)?;
                return Ok(entry);
            }
            if let Some(mut entry) = lock(File::try_lock)?.filter(|entry| !entry.is_complete()) {
                entry.is_draft = true;
                return self.make_room().map(|()| entry);
            }
            tokio::time::sleep(LOOK_AGAIN).await;
        }
    }

    /// Keeps the entries that were used last, up to one run's worth, for the runs to come.
    fn make_room(&self) -> Result<(), Fault> {
        let (mut in_use, mut unused) = (0, Vec::new());
        for path in fs::read_dir(&self.path).map_err(Fault::scratch)?.flatten() {
            match Entry::lock(&path.path(), File::try_lock).map_err(Fault::scratch)? {
                Some(entry) => unused.push(entry),
                None => in_use += bytes_in(&path.path()),
            }
        }
        let spare = (self.limit - self.for_one_run).checked_sub(in_use);
        let mut keep = spare.unwrap_or(0).min(self.for_one_run);
        unused.sort_by_cached_key(|entry| entry.lock.metadata().and_then(|it| it.modified()).ok());
        for entry in unused.iter().rev() {
            match keep.checked_sub(entry.bytes()).filter(|_| entry.is_complete()) {
                Some(left) => keep = left,
                None => fs::remove_dir_all(&entry.path).map_err(Fault::scratch)?,
            }
        }
        // Like a store that is down, it is no fault of the function, and passes.
        spare.map(drop).ok_or_else(|| {
            Fault::Store("the lookups of other runs fill `worker.lookup_memory`".into())
        })
    }
}

impl Entry {
    /// None if another slot holds it, or has just removed it.
    fn lock(path: &Path, how: fn(&File) -> Result<(), TryLockError>) -> io::Result<Option<Self>> {
        let lock = match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        match how(&lock) {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Ok(None),
            Err(TryLockError::Error(error)) => return Err(error),
        }
        let locked = lock.metadata()?.ino();
        let is_there = fs::metadata(path).is_ok_and(|now| now.ino() == locked);
        Ok(is_there.then(|| Self { path: path.to_owned(), lock: Arc::new(lock), is_draft: false }))
    }

    pub fn is_complete(&self) -> bool {
        self.path(COMPLETE).exists()
    }

    /// Lets the other slots in.
    pub fn complete(&mut self) -> Result<(), Fault> {
        File::create(self.path(COMPLETE)).map_err(Fault::scratch)?;
        self.is_draft = false;
        // Linux changes the kind of a lock that it can grant without letting go of it.
        self.lock.lock_shared().map_err(Fault::scratch)
    }

    pub fn path(&self, file: &str) -> PathBuf {
        self.path.join(file)
    }

    pub fn bytes(&self) -> u64 {
        bytes_in(&self.path)
    }

    /// The entry stays locked for as long as any part of the buffer lives.
    #[allow(unsafe_code)]
    pub fn map(&self, file: &str) -> Result<Buffer, Fault> {
        struct Mapped {
            map: Mmap,
            _lock: Arc<File>,
        }
        impl AsRef<[u8]> for Mapped {
            fn as_ref(&self) -> &[u8] {
                &self.map
            }
        }
        let file = File::open(self.path(file)).map_err(Fault::scratch)?;
        // SAFETY: only a slot that holds the lock alone writes a file, and before it maps it.
        let map = unsafe { Mmap::map(&file) }.map_err(Fault::scratch)?;
        Ok(Bytes::from_owner(Mapped { map, _lock: Arc::clone(&self.lock) }).into())
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        if self.is_draft {
            // What stays is removed when room is next made.
            let _ = fs::remove_dir_all(&self.path);
        }
    }
}

fn bytes_in(folder: &Path) -> u64 {
    let files = fs::read_dir(folder).into_iter().flatten().flatten();
    files.flat_map(|file| file.metadata()).map(|file| file.len()).sum()
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    async fn open(folder: &Folder, name: &str, builds: &Cell<u32>) -> Result<Entry, Fault> {
        let mut entry = folder.open(name).await?;
        if !entry.is_complete() {
            builds.set(builds.get() + 1);
            tokio::task::yield_now().await;
            fs::write(entry.path("rows"), [0; 100]).unwrap();
            entry.complete()?;
        }
        Ok(entry)
    }

    fn folder() -> (Folder, tempfile::TempDir) {
        let dir = tempfile::tempdir().unwrap();
        (Folder::new(&LookupSetup { folder: dir.path().to_owned(), memory: 400 }), dir)
    }

    #[tokio::test]
    async fn slots_that_ask_at_once_build_it_once_and_a_failure_leaves_nothing() {
        let ((folder, dir), builds) = (folder(), Cell::new(0));
        drop(folder.open("a").await.unwrap());
        assert!(dir.path().read_dir().unwrap().next().is_none());
        let (a, b) = tokio::join!(open(&folder, "a", &builds), open(&folder, "a", &builds));
        assert_eq!((a.unwrap().bytes(), b.unwrap().bytes(), builds.get()), (100, 100, 1));
    }

    #[tokio::test]
    async fn a_full_folder_keeps_what_is_mapped_and_makes_the_next_run_wait() {
        let ((folder, dir), builds) = (folder(), Cell::new(0));
        let mut mapped = Vec::new();
        for name in ["a", "b", "c", "d"] {
            mapped.push(open(&folder, name, &builds).await.unwrap().map("rows").unwrap());
        }
        assert!(matches!(open(&folder, "e", &builds).await, Err(Fault::Store(_))));
        mapped.truncate(1);
        open(&folder, "e", &builds).await.unwrap();
        assert_eq!(dir.path().read_dir().unwrap().count(), 3, "one in use, one kept, one new");
        open(&folder, "a", &builds).await.unwrap();
        assert_eq!(builds.get(), 5);
    }
}

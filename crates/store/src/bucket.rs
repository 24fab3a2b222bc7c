//! A bucket on disk, and its index in memory.
//!
//! Each version of a key is a new file named by a rising serial number, so keys never become paths.
//! The index names a file only once it is durable: nobody reads what a power cut could take back.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::SystemTime;

use anyhow::Context;
use parking_lot::{Mutex, MutexGuard, RwLock, RwLockReadGuard};
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use crate::object::{Attributes, Description, Draft};
use crate::sync::{sync, sync_dir};

/// Every version of a key is in one folder, so one sync orders their renames and removals.
const FOLDERS: u64 = 16;
/// Writers of one key take turns. Keys share this many locks.
const KEY_LOCKS: u64 = 4096;

pub struct Stored {
    serial: u64,
    pub description: Description,
}

pub type Index = BTreeMap<String, Arc<Stored>>;

pub struct Bucket {
    dir: PathBuf,
    /// Kept open, since a sync that cannot be made ends the process.
    folders: Vec<File>,
    index: RwLock<Index>,
    next_serial: AtomicU64,
    key_locks: Vec<Mutex<()>>,
}

impl Bucket {
    pub fn open(dir: PathBuf) -> anyhow::Result<Self> {
        let (mut folders, mut paths) = (Vec::new(), Vec::new());
        for folder in (0..FOLDERS).map(|folder| dir.join(folder.to_string())) {
            fs::create_dir_all(&folder)?;
            // A killed process may have renamed a file here without syncing.
            sync_dir(&folder)?;
            folders.push(File::open(&folder)?);
            for entry in fs::read_dir(folder)? {
                paths.push(entry?.path());
            }
        }
        sync_dir(&dir)?;
        let mut found: Vec<Stored> = paths
            .par_iter()
            .map(|path| {
                let shown = || path.canonicalize().unwrap_or_else(|_| path.clone());
                load(path).with_context(|| format!("{} is damaged", shown().display()))
            })
            .collect::<anyhow::Result<_>>()?;
        found.sort_unstable_by_key(|stored| stored.serial);
        let bucket = Self {
            dir,
            folders,
            index: RwLock::default(),
            next_serial: found.last().map_or(0, |newest| newest.serial + 1).into(),
            key_locks: (0..KEY_LOCKS).map(|_| Mutex::new(())).collect(),
        };
        for stored in found {
            bucket.show(Arc::new(stored))?;
        }
        Ok(bucket)
    }

    pub fn index(&self) -> RwLockReadGuard<'_, Index> {
        self.index.read()
    }

    pub fn head(&self, key: &str) -> Option<Arc<Stored>> {
        self.index().get(key).cloned()
    }

    pub fn get(&self, key: &str) -> io::Result<Option<(Arc<Stored>, File)>> {
        let open = || {
            let stored = self.head(key);
            stored.map(|stored| File::open(self.path(&stored)).map(|file| (stored, file)))
        };
        match open().transpose() {
            // A writer removed that version just now. Wait for it to finish.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let _turn = self.lock(key);
                open().transpose()
            }
            opened => opened,
        }
    }

    /// Stores the draft, if `condition` accepts the key's current version.
    pub fn put<E>(
        &self,
        key: String,
        draft: Draft,
        attributes: Attributes,
        condition: impl FnOnce(Option<&Description>) -> Result<(), E>,
    ) -> io::Result<Result<Arc<Stored>, E>> {
        let Draft { file, size, etag } = draft;
        let description = Description { key, size, etag, modified: SystemTime::now(), attributes };
        description.append_to(file.as_file())?;
        sync(file.as_file())?;

        let _turn = self.lock(&description.key);
        let current = self.head(&description.key);
        if let Err(refusal) = condition(current.as_ref().map(|stored| &stored.description)) {
            return Ok(Err(refusal));
        }
        let serial = self.next_serial.fetch_add(1, Ordering::Relaxed);
        let stored = Arc::new(Stored { serial, description });
        file.persist(self.path(&stored))?;
        self.sync_folder(&stored.description.key);
        self.show(stored.clone())?;
        Ok(Ok(stored))
    }

    pub fn delete(&self, key: &str) -> io::Result<()> {
        let _turn = self.lock(key);
        if let Some(stored) = self.head(key) {
            fs::remove_file(self.path(&stored))?;
            self.sync_folder(key);
            self.index.write().remove(key);
        }
        Ok(())
    }

    /// Makes a durable version the current one, and removes the one before it.
    fn show(&self, stored: Arc<Stored>) -> io::Result<()> {
        let replaced = self.index.write().insert(stored.description.key.clone(), stored);
        replaced.map_or(Ok(()), |replaced| fs::remove_file(self.path(&replaced)))
    }

    fn sync_folder(&self, key: &str) {
        if let Err(error) = sync(&self.folders[folder_of(key)]) {
            // The disk may or may not hold the change, so the index can't be trusted any more.
            tracing::error!(%error, "cannot sync the store's folder");
            std::process::exit(1);
        }
    }

    fn lock(&self, key: &str) -> MutexGuard<'_, ()> {
        self.key_locks[(xxh3_64(key.as_bytes()) % KEY_LOCKS) as usize].lock()
    }

    fn path(&self, stored: &Stored) -> PathBuf {
        self.dir.join(format!("{}/{}", folder_of(&stored.description.key), stored.serial))
    }
}

fn folder_of(key: &str) -> usize {
    (xxh3_64(key.as_bytes()) % FOLDERS) as usize
}

fn load(path: &Path) -> anyhow::Result<Stored> {
    let serial = path.file_name().unwrap_or_default().to_string_lossy().parse()?;
    Ok(Stored { serial, description: Description::read(path)? })
}

#[cfg(test)]
mod tests {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    use tempfile::NamedTempFile;

    use super::*;

    /// The limit is the whole process's, and nextest gives each test its own.
    #[test]
    fn a_write_that_has_begun_ends_without_opening_anything() {
        let dir = tempfile::tempdir().unwrap();
        let bucket = Bucket::open(dir.path().join("bucket")).unwrap();
        let file = NamedTempFile::new_in(&dir).unwrap();
        let draft = Draft { file, size: 0, etag: "empty".into() };
        let before = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..before }).unwrap();
        let put = bucket.put("key".into(), draft, Attributes::default(), |_| Ok::<_, ()>(()));
        assert!(put.unwrap().is_ok() && bucket.head("key").is_some());
        bucket.delete("key").unwrap();
        setrlimit(Resource::Nofile, before).unwrap();
        assert!(bucket.head("key").is_none());
    }
}

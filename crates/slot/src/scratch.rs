//! A slot's private folder, or a worker's cache. The node holds a lock on it, so an unlocked one is abandoned.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

const PREFIX: &str = "rebundle-slot-";

/// Removed when dropped.
pub struct Scratch {
    path: PathBuf,
    _lock: File,
}

impl Scratch {
    pub fn create(root: &Path) -> io::Result<Self> {
        // A cleaner may have removed it.
        fs::create_dir_all(root)?;
        // It gets the name that `remove_abandoned` looks for only once it is locked.
        let unlocked = tempfile::Builder::new()
            .prefix("")
            .rand_bytes(12)
            .permissions(Permissions::from_mode(0o700))
            .tempdir_in(root)?;
        let lock = File::open(unlocked.path())?;
        lock.lock()?;
        let name = unlocked.path().file_name().expect("a temporary folder has a name");
        let path = root.join(format!("{PREFIX}{}", name.display()));
        fs::rename(unlocked.keep(), &path)?;
        Ok(Self { path, _lock: lock })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        if let Err(error) = fs::remove_dir_all(&self.path) {
            tracing::warn!(path = %self.path.display(), %error, "cannot remove a scratch folder");
        }
    }
}

pub fn is_scratch(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(PREFIX.as_bytes()))
}

pub fn remove_abandoned(root: &Path) -> io::Result<()> {
    for entry in fs::read_dir(root)? {
        let entry = entry?;
        if is_scratch(&entry.path())
            && entry.file_type().is_ok_and(|kind| kind.is_dir())
            && let Ok(lock) = File::open(entry.path())
            && lock.try_lock().is_ok()
        {
            drop(Scratch { path: entry.path(), _lock: lock });
        }
    }
    Ok(())
}

//! What an interpreter shares with all that are forked from it: a working folder, and a gate.
//!
//! The sandbox is applied once, so they can all write the one folder. They therefore take turns:
//! all but one are frozen, and the folder is emptied between turns.

use std::fs;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tempfile::TempDir;

use crate::sandbox::Gate;

pub struct Home {
    folder: TempDir,
    /// Without one, nothing may fork.
    pub gate: Option<Arc<Gate>>,
    is_taken: AtomicBool,
}

/// The right to run in a [`Home`]. Drop it only once the processes that had it are frozen or gone.
pub struct Turn(Arc<Home>);

impl Home {
    pub fn first_turn(folder: TempDir, gate: Option<Arc<Gate>>) -> Turn {
        Turn(Arc::new(Self { folder, gate, is_taken: AtomicBool::new(true) }))
    }

    pub fn turn(self: &Arc<Self>) -> Option<Turn> {
        (!self.is_taken.swap(true, SeqCst)).then(|| Turn(Arc::clone(self)))
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    fn empty(&self) -> io::Result<()> {
        for entry in fs::read_dir(self.path())? {
            let entry = entry?;
            match entry.file_type()?.is_dir() {
                true => fs::remove_dir_all(entry.path())?,
                false => fs::remove_file(entry.path())?,
            }
        }
        Ok(())
    }
}

impl Turn {
    pub fn home(&self) -> &Arc<Home> {
        &self.0
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        // One that cannot be emptied is never used again.
        self.0.is_taken.store(self.0.empty().is_err(), SeqCst);
    }
}

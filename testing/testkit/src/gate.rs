//! Holds Python functions at a line of their code, until the test lets them go on.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{fs, thread};

use walkdir::WalkDir;

use crate::eventually;

/// Defines `gate()`. The sandbox leaves a function only its own folder, so it waits by a file there.
pub const GATE: &str = "import os, pathlib, time
def gate():
    pathlib.Path('at-the-gate').touch()
    while os.path.exists('at-the-gate'): time.sleep(0.005)
";

/// The gate of every function that runs under one scratch folder.
#[derive(Clone)]
pub struct Gate(PathBuf);

impl Gate {
    pub fn under(scratch: &Path) -> Self {
        Self(scratch.into())
    }

    fn waiting(&self) -> impl Iterator<Item = PathBuf> {
        let files = WalkDir::new(&self.0).into_iter().flatten();
        files.filter(|file| file.file_name() == "at-the-gate").map(|file| file.into_path())
    }

    pub fn has_one_waiting(&self) -> bool {
        self.waiting().next().is_some()
    }

    pub fn until_one_waits(&self) {
        eventually("a function is at the gate", || self.waiting().next().ok_or("none is"));
    }

    /// Lets those pass that are waiting now.
    pub fn admit(&self) {
        for file in self.waiting() {
            let _may_have_ended = fs::remove_file(file);
        }
    }

    /// Lets all pass, until the result is dropped.
    #[must_use]
    pub fn open(&self) -> impl Sized + use<> {
        let (gate, (keeper, dropped)) = (self.clone(), mpsc::channel::<()>());
        thread::spawn(move || {
            while dropped.recv_timeout(Duration::from_millis(5)) == Err(RecvTimeoutError::Timeout) {
                gate.admit();
            }
        });
        keeper
    }
}

//! The hidden folder in which an export gathers its files, and by which it claims the folder.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, PoisonError, RwLock};

use anyhow::Context;
use rebundle_model::Problem;

const NAME: &str = ".partial";

/// Dropping it removes the files that it still has.
pub struct Staging {
    dir: PathBuf,
    files: Files,
}

/// A task's way into a [`Staging`], which it may outlive.
#[derive(Clone)]
pub struct Files(Arc<RwLock<Option<PathBuf>>>);

impl Files {
    /// The folder is not removed while `make` runs.
    pub fn make<T>(&self, name: &str, make: impl FnOnce(&Path) -> T) -> anyhow::Result<T> {
        let folder = self.0.read().unwrap_or_else(PoisonError::into_inner);
        Ok(make(&folder.as_ref().context("the export has stopped")?.join(name)))
    }

    fn close(&self) -> Option<PathBuf> {
        self.0.write().unwrap_or_else(PoisonError::into_inner).take()
    }
}

impl Staging {
    /// Files of another version in the same folder would double rows for whoever reads it.
    pub fn claim(dir: &Path) -> Result<Self, Problem> {
        let unusable =
            |error| Problem::invalid(format!("cannot write to {}: {error}", dir.display()));
        let taken = |name: &dyn std::fmt::Display| {
            Problem::invalid(format!("{} is not empty: it holds {name}", dir.display()))
                .hint("name a new or empty folder, so that no older file mixes with these")
        };
        fs::create_dir_all(dir).map_err(unusable)?;
        let folder = dir.join(NAME);
        fs::create_dir(&folder).map_err(|error| match error.kind() {
            ErrorKind::AlreadyExists => taken(&NAME),
            _ => unusable(error),
        })?;
        let staging = Self { dir: dir.into(), files: Files(Arc::new(RwLock::new(Some(folder)))) };
        for entry in fs::read_dir(dir).map_err(unusable)? {
            let name = entry.map_err(unusable)?.file_name();
            if name != NAME {
                return Err(taken(&name.display()));
            }
        }
        Ok(staging)
    }

    pub fn files(&self) -> Files {
        self.files.clone()
    }

    /// Moves the files into a folder that was there before, and may be a mount or a shell's own.
    pub fn move_in(self, names: &[String]) -> io::Result<()> {
        let folder = self.dir.join(NAME);
        let moved =
            names.iter().try_for_each(|name| fs::rename(folder.join(name), self.dir.join(name)));
        if moved.is_err() {
            names.iter().for_each(|name| drop(fs::remove_file(self.dir.join(name))));
        }
        moved
    }

    /// Takes the place of a folder that the export made, so that all files appear in one step.
    pub fn swap_in(self) -> io::Result<()> {
        let dir = self.dir.canonicalize()?;
        let beside = tempfile::Builder::new().prefix(NAME).tempdir_in(dir.join(".."))?;
        let whole = dir.with_file_name(beside.path().file_name().unwrap_or_default()).join(NAME);
        fs::rename(dir.join(NAME), &whole)?;
        self.files.close();
        // This fails if another export has claimed the folder since the last line.
        fs::rename(whole, dir)
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        if let Some(folder) = self.files.close() {
            let _nobody_to_tell = fs::remove_dir_all(folder);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(dir: &Path) -> Vec<String> {
        let name = |entry: io::Result<fs::DirEntry>| entry.unwrap().file_name().into_string();
        fs::read_dir(dir).unwrap().map(|entry| name(entry).unwrap()).collect()
    }

    #[test]
    fn a_folder_takes_one_export() {
        for swaps in [false, true] {
            let parent = tempfile::tempdir().unwrap();
            let dir = parent.path().join("out");
            let first = Staging::claim(&dir).unwrap();
            first.files().make("a", |path| fs::write(path, "a")).unwrap().unwrap();
            assert!(Staging::claim(&dir).is_err());
            if swaps { first.swap_in() } else { first.move_in(&["a".into()]) }.unwrap();
            assert!(Staging::claim(&dir).is_err());
            assert_eq!(names(&dir), ["a"]);
            assert_eq!(names(parent.path()), ["out"]);
        }
    }

    #[test]
    fn a_task_that_outlives_its_export_writes_nothing_into_the_next() {
        let dir = tempfile::tempdir().unwrap();
        let late = Staging::claim(dir.path()).unwrap().files();
        let next = Staging::claim(dir.path()).unwrap();
        assert!(late.make("a", |path| fs::write(path, "a")).is_err());
        drop(next);
        assert!(names(dir.path()).is_empty());
    }

    #[test]
    fn a_move_that_fails_midway_leaves_no_file() {
        let dir = tempfile::tempdir().unwrap();
        let staging = Staging::claim(dir.path()).unwrap();
        staging.files().make("a", |path| fs::write(path, "a")).unwrap().unwrap();
        assert!(staging.move_in(&["a".into(), "lost".into()]).is_err());
        assert!(names(dir.path()).is_empty());
    }
}

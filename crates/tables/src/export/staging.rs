//! The hidden folder in which an export gathers its files, and by which it claims the folder.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, PoisonError, RwLock};
use std::{fs, thread};

use anyhow::Context;
use rebundle_model::Problem;
use tempfile::TempDir;

const NAME: &str = ".partial";
/// Lies among the files while only some are there. It is no Parquet, so readers fail on it.
const INCOMPLETE: &str = "INCOMPLETE.parquet";
const SYNCS_AT_ONCE: usize = 16;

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

    /// Moves the files into a folder that was there before. That keeps its identity, since it may be
    /// a shell's own or shared with a container. It is set aside meanwhile, so that its path never
    /// shows some of the files. A mount, or a folder whose parent is read-only, cannot be.
    pub fn move_in<'a>(self, names: impl IntoIterator<Item = &'a String>) -> io::Result<()> {
        let dir = self.synced()?;
        let aside = beside(&dir).and_then(|(guard, aside)| {
            fs::rename(&dir, &aside)?;
            Ok((guard, aside))
        });
        let Ok((mut guard, aside)) = aside else { return move_up(&dir, names) };
        // Another export may claim the path now.
        self.files.close();
        let moved = move_up(&aside, names);
        let emptied = fs::remove_dir_all(aside.join(NAME));
        let back = put_in_place(&aside, &dir).map_err(|error| {
            io::Error::new(error.kind(), format!("{error}; the folder is now {}", aside.display()))
        });
        // The folder is the user's, who may have put something else into it.
        guard.disable_cleanup(back.is_err());
        back.and(moved).and(emptied)
    }

    /// Takes the place of a folder that the export made, so that all files appear in one step.
    pub fn swap_in(self) -> io::Result<()> {
        let dir = self.synced()?;
        let (_guard, whole) = beside(&dir)?;
        fs::rename(dir.join(NAME), &whole)?;
        self.files.close();
        put_in_place(&whole, &dir)
    }

    /// The folder's real path, once a power cut can no longer cut a file short.
    fn synced(&self) -> io::Result<PathBuf> {
        let paths = fs::read_dir(self.dir.join(NAME))?.map(|entry| Ok(entry?.path()));
        let paths: Vec<_> = paths.collect::<io::Result<_>>()?;
        thread::scope(|scope| {
            let shares = paths.chunks(paths.len().div_ceil(SYNCS_AT_ONCE).max(1));
            let syncs = shares.map(|share| scope.spawn(|| share.iter().try_for_each(sync)));
            Vec::from_iter(syncs).into_iter().try_for_each(|it| it.join().expect("a sync returns"))
        })?;
        self.dir.canonicalize()
    }
}

fn sync(path: impl AsRef<Path>) -> io::Result<()> {
    fs::File::open(path)?.sync_all()
}

/// Some file systems cannot sync a folder, and a parent need not be readable.
fn sync_folder(path: &Path) {
    let _where_possible = sync(path);
}

/// A free path in a hidden neighbour of `dir`, which goes with its guard.
fn beside(dir: &Path) -> io::Result<(TempDir, PathBuf)> {
    let guard = tempfile::Builder::new().prefix(NAME).tempdir_in(dir.parent().unwrap_or(dir))?;
    let path = guard.path().join(NAME);
    Ok((guard, path))
}

/// Fails if another export has claimed `dir` meanwhile.
fn put_in_place(whole: &Path, dir: &Path) -> io::Result<()> {
    sync_folder(whole);
    fs::rename(whole, dir)?;
    dir.parent().into_iter().for_each(sync_folder);
    Ok(())
}

/// Out of the staging folder, one by one. After an error none is left in `dir`, and after a kill
/// no reader takes those that are for the table.
fn move_up<'a>(dir: &Path, names: impl IntoIterator<Item = &'a String>) -> io::Result<()> {
    let (mark, mut moved) = (dir.join(INCOMPLETE), Vec::new());
    let warning = "This export was stopped, and lacks files. Empty the folder, and export again.\n";
    let outcome = fs::write(&mark, warning).and_then(|()| sync(&mark)).and_then(|()| {
        sync_folder(dir);
        names.into_iter().try_for_each(|name| {
            fs::rename(dir.join(NAME).join(name), dir.join(name)).map(|()| moved.push(name))
        })
    });
    if outcome.is_err() {
        moved.into_iter().try_for_each(|name| fs::remove_file(dir.join(name)))?;
    }
    sync_folder(dir);
    let unmarked = fs::remove_file(mark);
    sync_folder(dir);
    outcome.and(unmarked)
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
    use std::os::unix::fs::MetadataExt;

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

    /// With two files. `look` sees the folder before each is moved, as a kill would leave it.
    fn fill<T>(
        dir: &Path,
        step: impl FnOnce(Staging, &mut dyn Iterator<Item = &String>) -> T,
        look: impl Fn(),
    ) -> T {
        let (staging, files) = (Staging::claim(dir).unwrap(), ["a", "b"].map(String::from));
        for name in &files {
            staging.files().make(name, |path| fs::write(path, name)).unwrap().unwrap();
        }
        step(staging, &mut files.iter().inspect(|_| look()))
    }

    #[test]
    fn a_folder_that_was_there_shows_all_files_or_none_and_stays_the_same_folder() {
        let parent = tempfile::tempdir().unwrap();
        let dir = parent.path().join("out");
        fs::create_dir(&dir).unwrap();
        let inode = fs::metadata(&dir).unwrap().ino();
        let look = || assert!(!dir.join("a").exists(), "one file shows alone");
        fill(&dir, |staging, names| staging.move_in(names), look).unwrap();
        assert_eq!((names(&dir).len(), fs::metadata(&dir).unwrap().ino()), (2, inode));
    }

    #[test]
    fn a_folder_that_cannot_be_set_aside_is_unreadable_until_it_has_all_files() {
        let dir = tempfile::tempdir().unwrap();
        let dir = dir.path();
        let look = || assert!(!fs::read(dir.join(INCOMPLETE)).unwrap().ends_with(b"PAR1"));
        fill(dir, |_staging, names| move_up(dir, names), look).unwrap();
        assert_eq!(names(dir).len(), 2);
    }

    #[test]
    fn a_folder_that_cannot_be_put_back_is_kept_and_named() {
        let parent = tempfile::tempdir().unwrap();
        let dir = parent.path().join("out");
        let step = |staging: Staging, names: &mut dyn Iterator<Item = &String>| {
            fs::write(dir.join("notes"), "the user's").unwrap();
            staging.move_in(names)
        };
        let another_claims_it = || fs::create_dir_all(dir.join(NAME)).unwrap();
        let error = fill(&dir, step, another_claims_it).unwrap_err().to_string();
        let (_, aside) = error.split_once("the folder is now ").unwrap();
        assert_eq!(fs::read(Path::new(aside).join("notes")).unwrap(), b"the user's");
        assert_eq!(names(&dir), [NAME]);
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

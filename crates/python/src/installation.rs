//! A folder of installed packages. It counts only while it has every file that was installed: a
//! cleaner may delete some, and a package that lacks a data file may well give other answers.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use sha2::{Digest, Sha256};
use walkdir::WalkDir;

const INVENTORY: &str = ".inventory";

/// It is not removed as stale while this is held.
pub struct Installation {
    pub folder: PathBuf,
    pub(crate) in_use: File,
}

impl Installation {
    /// False once an operator has cleared the cache, even if the same packages are back.
    pub fn is_intact(&self) -> bool {
        let recorded = fs::read(self.folder.join(INVENTORY));
        recorded.is_ok_and(|recorded| inventory(&self.folder).is_ok_and(|now| now == recorded))
            && self.in_use.metadata().is_ok_and(|home| home.nlink() > 0)
    }
}

pub fn take_inventory(folder: &Path) -> io::Result<()> {
    fs::write(folder.join(INVENTORY), inventory(folder)?)
}

/// A digest of the files' names and sizes.
fn inventory(folder: &Path) -> io::Result<Vec<u8>> {
    let mut files = Vec::new();
    for entry in WalkDir::new(folder).min_depth(1) {
        let path = entry.map_err(io::Error::other)?.path().to_owned();
        let file = fs::symlink_metadata(&path)?;
        let name = path.strip_prefix(folder).map_err(io::Error::other)?;
        if file.is_file() && name != INVENTORY {
            files.push(format!("{} {}", name.display(), file.len()));
        }
    }
    files.sort_unstable();
    Ok(Sha256::digest(files.join("\n")).to_vec())
}

/// Whether it has the files that its wheels list. `uv` links them from a cache of its own, and
/// does not notice if some have gone from there.
pub fn has_recorded_files(folder: &Path) -> io::Result<bool> {
    for entry in fs::read_dir(folder)? {
        let info = entry?.path();
        if info.extension().is_none_or(|extension| extension != "dist-info") {
            continue;
        }
        let Ok(record) = fs::read_to_string(info.join("RECORD")) else { return Ok(false) };
        let names = record.lines().filter_map(|line| line.rsplitn(3, ',').nth(2));
        if !names.map(|name| name.trim_matches('"')).all(|name| folder.join(name).exists()) {
            return Ok(false);
        }
    }
    Ok(true)
}

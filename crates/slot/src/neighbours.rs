//! What the other slots and the caches take of a slot's scratch disk, whichever worker they belong to.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

use crate::scratch::is_scratch;
use crate::watchdog::{Disk, file_bytes};

/// In bytes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Neighbours {
    pub all: u64,
    /// A cache is none, since it shrinks by itself.
    pub largest_slot: u64,
}

impl Neighbours {
    /// It looks at every process, so it is only for a disk that is short of room.
    pub fn of(folder: &Path, disk: Disk) -> Self {
        let (slots, mut found) = (leaders_by_folder(), Self::default());
        let beside = folder.parent().into_iter().flat_map(fs::read_dir).flatten().flatten();
        for other in beside.map(|it| it.path()).filter(|it| it != folder && is_scratch(it)) {
            let of_slot = slots.get(&other).map(|pid| file_bytes(*pid, &other, disk));
            found.all = found.all.saturating_add(of_slot.unwrap_or_else(|| bytes_under(&other)));
            found.largest_slot = found.largest_slot.max(of_slot.unwrap_or(0));
        }
        found
    }
}

/// A slot leads a process group, and works in its own folder.
fn leaders_by_folder() -> BTreeMap<PathBuf, i32> {
    let processes = procfs::process::all_processes().into_iter().flatten().flatten();
    let leaders = processes.filter_map(|process| {
        let folder = process.cwd().ok().filter(|it| is_scratch(it))?;
        let stat = process.stat().ok().filter(|it| it.pgrp == it.pid)?;
        Some((Reverse(stat.starttime), folder, process.pid))
    });
    // A descendant may lead a group too. The oldest comes last, and stays.
    let leaders = BTreeSet::from_iter(leaders);
    leaders.into_iter().map(|(_, folder, pid)| (folder, pid)).collect()
}

fn bytes_under(folder: &Path) -> u64 {
    let files = WalkDir::new(folder).min_depth(1).into_iter().flatten();
    files.flat_map(|it| fs::symlink_metadata(it.path())).map(|it| it.blocks() * 512).sum()
}

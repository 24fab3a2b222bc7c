//! What a thread that the gate holds is about to open.
//!
//! Another thread could change the path meanwhile. So this forbids nothing: Landlock does.

use std::ffi::{CStr, OsStr};
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

const RANDOM_DEVICES: [libc::dev_t; 2] = [libc::makedev(1, 8), libc::makedev(1, 9)];

pub enum Target {
    /// A random device, or else a path that the slot cannot read.
    Entropy,
    /// glibc reads it to tell where the stack ends. No rule of Landlock can name a fork's.
    OwnMemoryMap,
    Other,
}

/// `folder` and `address` are the first two arguments of `openat`.
pub fn target(thread: u32, folder: i32, address: u64) -> Target {
    let Some(path) = path_at(thread, address) else { return Target::Entropy };
    if path == Path::new("/proc/self/maps") {
        return Target::OwnMemoryMap;
    }
    let base = match folder {
        libc::AT_FDCWD => format!("/proc/{thread}/cwd"),
        _ => format!("/proc/{thread}/fd/{folder}"),
    };
    match fs::metadata(Path::new(&base).join(path)) {
        Ok(it) if it.file_type().is_char_device() && RANDOM_DEVICES.contains(&it.rdev()) => {
            Target::Entropy
        }
        _ => Target::Other,
    }
}

fn path_at(thread: u32, address: u64) -> Option<PathBuf> {
    let mut bytes = [0; libc::PATH_MAX as usize];
    let memory = File::open(format!("/proc/{thread}/mem")).ok()?;
    let length = memory.read_at(&mut bytes, address).ok()?;
    Some(OsStr::from_bytes(CStr::from_bytes_until_nul(&bytes[..length]).ok()?.to_bytes()).into())
}

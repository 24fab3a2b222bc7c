//! The room that is left in the cache, which slots take from before they write.
//!
//! It is kept as the length of a file, since an append is atomic and needs no lock that a paused
//! slot could hold. Each byte stands for one unit, and the cache is full at [`FULL`].

use std::fs::{self, File};
use std::io::{self, Seek, Write};
use std::path::Path;

use crate::blocks::BLOCK_BYTES;

pub const FILE_NAME: &str = "room";
const UNIT_BYTES: u64 = BLOCK_BYTES;
/// It allows for 4 GiB between two sweeps. The file is sparse, but a copy of it may not be.
const FULL: u64 = 1 << 20;

/// In bytes.
pub fn left(folder: &Path) -> u64 {
    let length = fs::metadata(folder.join(FILE_NAME)).map_or(FULL, |it| it.len());
    FULL.saturating_sub(length) * UNIT_BYTES
}

pub fn is_left(folder: &Path) -> bool {
    left(folder) >= crate::LEAST_FILE_BYTES
}

pub fn take(folder: &Path, bytes: u64) -> bool {
    let append = || {
        let mut file = File::options().append(true).open(folder.join(FILE_NAME))?;
        file.write_all(&vec![0; bytes.div_ceil(UNIT_BYTES) as usize])?;
        file.stream_position()
    };
    left(folder) >= bytes && append().is_ok_and(|length| length <= FULL)
}

/// A new file each time, or what was appended would stay on the disk. Returns what is left now.
pub fn set(folder: &Path, bytes: u64) -> io::Result<u64> {
    let draft = folder.join(FILE_NAME).with_extension("new");
    let units = FULL.min(bytes / UNIT_BYTES);
    File::create(&draft)?.set_len(FULL - units)?;
    fs::rename(draft, folder.join(FILE_NAME))?;
    Ok(units * UNIT_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_is_small_however_much_room_there_is() {
        let folder = tempfile::tempdir().unwrap();
        for bytes in [0, 1 << 30, u64::MAX] {
            assert_eq!(set(folder.path(), bytes).unwrap(), left(folder.path()));
            assert!(fs::metadata(folder.path().join(FILE_NAME)).unwrap().len() <= 1 << 20);
        }
    }
}

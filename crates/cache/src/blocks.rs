//! One sparse file for each version of an object: its bytes at their own offsets, and then a checksum
//! for each block.
//!
//! Every writer of a block writes the same bytes, and a reader believes only what has its checksum.
//! So slots need no lock, and nothing is synced.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rebundle_model::table::SourceFile;
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

/// A read is widened to whole blocks, so a larger one would fetch more than it was asked for.
pub const BLOCK_BYTES: u64 = 4096;
const SUM_BYTES: usize = size_of::<u64>();

#[derive(Clone, Copy)]
pub struct Layout {
    id: u128,
    bytes: u64,
}

pub enum Found {
    Nothing,
    All(Vec<u8>),
    /// With one range of the object that holds every block that is missing.
    AllBut(Vec<u8>, Range<u64>),
}

impl Layout {
    pub fn of(SourceFile { bucket, key, etag, bytes, .. }: &SourceFile) -> Self {
        Self { id: xxh3_128(format!("{:?}", (bucket, key, etag, bytes)).as_bytes()), bytes: *bytes }
    }

    pub fn path(self, folder: &Path) -> PathBuf {
        folder.join(format!("{:032x}", self.id))
    }

    pub fn last_byte(self) -> Range<u64> {
        self.bytes - 1..self.bytes
    }

    /// The whole blocks that hold this range, if it is one of the object's.
    pub fn around(self, range: &Range<u64>) -> Option<Range<u64>> {
        (range.start < range.end && range.end <= self.bytes).then(|| {
            let end = range.end.next_multiple_of(BLOCK_BYTES).min(self.bytes);
            range.start / BLOCK_BYTES * BLOCK_BYTES..end
        })
    }

    /// The most of the disk that a write takes.
    pub fn room_for(bytes: usize) -> u64 {
        bytes as u64 + bytes as u64 / BLOCK_BYTES * SUM_BYTES as u64 + 3 * BLOCK_BYTES
    }

    /// Its time of change is that of its last use, by which it is evicted.
    pub fn open(self, folder: &Path, may_create: bool) -> io::Result<File> {
        let file =
            File::options().read(true).write(true).create(may_create).open(self.path(folder))?;
        file.set_modified(SystemTime::now())?;
        Ok(file)
    }

    fn sums_at(self, start: u64) -> u64 {
        self.bytes.next_multiple_of(BLOCK_BYTES) + start / BLOCK_BYTES * SUM_BYTES as u64
    }

    fn sums_of(self, start: u64, bytes: &[u8]) -> impl Iterator<Item = [u8; SUM_BYTES]> {
        let blocks = bytes.chunks(BLOCK_BYTES as usize).zip(start / BLOCK_BYTES..);
        blocks.map(move |(block, place)| {
            xxh3_64_with_seed(block, (self.id as u64).wrapping_add(place)).to_le_bytes()
        })
    }

    pub fn read(self, file: &File, blocks: Range<u64>) -> io::Result<Found> {
        let length = blocks.end - blocks.start;
        let mut sums = vec![[0; SUM_BYTES]; length.div_ceil(BLOCK_BYTES) as usize];
        // The file may end before these do, and then the rest are missing.
        file.read_at(sums.as_flattened_mut(), self.sums_at(blocks.start))?;
        if sums.iter().all(|sum| *sum == [0; SUM_BYTES]) {
            return Ok(Found::Nothing);
        }
        let mut bytes = Vec::with_capacity(length as usize);
        while bytes.len() < length as usize {
            let at = blocks.start + bytes.len() as u64;
            if rustix::io::pread(file, rustix::buffer::spare_capacity(&mut bytes), at)? == 0 {
                return Ok(Found::Nothing);
            }
        }
        bytes.truncate(length as usize);
        let starts = blocks.clone().step_by(BLOCK_BYTES as usize);
        let checked = self.sums_of(blocks.start, &bytes).zip(sums).zip(starts);
        let missing = checked.filter(|((found, kept), _)| found != kept).map(|(_, start)| start);
        let missing = missing.map(|start| start..blocks.end.min(start + BLOCK_BYTES));
        Ok(match missing.reduce(|first, last| first.start..last.end) {
            None => Found::All(bytes),
            Some(missing) if missing == blocks => Found::Nothing,
            Some(missing) => Found::AllBut(bytes, missing),
        })
    }

    pub fn write(self, file: &File, start: u64, bytes: &[u8]) -> io::Result<()> {
        let sums = Vec::from_iter(self.sums_of(start, bytes));
        file.write_all_at(bytes, start)?;
        file.write_all_at(sums.as_flattened(), self.sums_at(start))
    }
}

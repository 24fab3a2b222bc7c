//! Memory that a slot shares with one function's process, so that batches need not pass through
//! the kernel. It has two parts: first the one for input, then the one for output.
//!
//! The process can write to any of it at any time. So the slot only ever copies into it and out of
//! it, and validates its own copy. Its size is sealed, so no page can be taken from under the slot.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use memmap2::{MmapOptions, MmapRaw};
use rustix::fs::{FallocateFlags, MemfdFlags, Mode, SealFlags};

/// runner.py has the same two. Only the pages that have been used take memory.
pub const INPUT_BYTES: usize = 16 << 20;
pub const OUTPUT_BYTES: usize = 4 << 20;
const BYTES: usize = INPUT_BYTES + OUTPUT_BYTES;

pub struct Shared {
    file: OwnedFd,
    map: MmapRaw,
}

#[allow(unsafe_code)]
impl Shared {
    pub fn new() -> io::Result<Self> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = rustix::fs::memfd_create("batches", flags)?;
        rustix::fs::ftruncate(&file, BYTES as u64)?;
        rustix::fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        // Python keeps it open, so another process could open it by way of `/proc`.
        rustix::fs::fchmod(&file, Mode::empty())?;
        Ok(Self { map: MmapOptions::new().len(BYTES).map_raw(&file)?, file })
    }

    pub fn file(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }

    /// Puts `bytes` in the input's part, where they must fit.
    pub fn write(&self, at: usize, bytes: &[u8]) {
        assert!(at <= INPUT_BYTES && bytes.len() <= INPUT_BYTES - at);
        // SAFETY: the range is inside the mapping, and no reference to the mapping ever exists.
        unsafe { self.map.as_mut_ptr().add(at).copy_from(bytes.as_ptr(), bytes.len()) };
    }

    /// A copy of a range of the output's part, if there is such a range.
    pub fn read(&self, at: usize, length: usize) -> Option<Vec<u8>> {
        if at.checked_add(length)? > OUTPUT_BYTES {
            return None;
        }
        let mut copy = Vec::with_capacity(length);
        // SAFETY: the range is inside the mapping, and fills the copy's capacity. If the process
        // writes meanwhile, that changes only which bytes are copied, and any bytes will do.
        unsafe {
            self.map.as_ptr().add(INPUT_BYTES + at).copy_to(copy.as_mut_ptr(), length);
            copy.set_len(length);
        }
        Some(copy)
    }

    /// Frees its pages, once the process is gone.
    pub fn release(&self) -> io::Result<()> {
        let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(rustix::fs::fallocate(&self.file, hole, 0, BYTES as u64)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_ranges_of_the_output_can_be_read() {
        let shared = Shared::new().unwrap();
        rustix::io::pwrite(&shared.file, b"end", BYTES as u64 - 3).unwrap();
        assert_eq!(shared.read(OUTPUT_BYTES - 3, 3).unwrap(), b"end");
        for (at, length) in [(OUTPUT_BYTES - 3, 4), (0, OUTPUT_BYTES + 1), (usize::MAX, 2)] {
            assert_eq!(shared.read(at, length), None);
        }
        shared.release().unwrap();
        assert_eq!(shared.read(OUTPUT_BYTES - 3, 3).unwrap(), [0; 3]);
    }
}

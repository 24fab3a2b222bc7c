//! The difference of two multisets of hashes, in bounded memory.
//!
//! Each side is sorted, through scratch files if need be, and the two are then walked together. So
//! a hash that is repeated a million times takes no more memory than any other.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::iter;
use std::path::{Path, PathBuf};

use itertools::{EitherOrBoth, Itertools};

/// An entry is the upper 88 bits of a hash, and then a label.
const LABEL_BITS: u32 = 40;

type Entries = Box<dyn Iterator<Item = io::Result<u128>>>;

/// One side's hashes, each with a label.
pub struct Tally {
    scratch: PathBuf,
    room: usize,
    entries: Vec<u128>,
    /// Each has `room` entries, sorted.
    spills: Vec<File>,
}

impl Tally {
    pub fn new(scratch: &Path, memory: usize) -> Self {
        let room = memory / size_of::<u128>();
        let entries = Vec::with_capacity(room);
        Self { scratch: scratch.to_owned(), room, entries, spills: Vec::new() }
    }

    pub fn add(&mut self, hash: u128, label: u64) -> io::Result<()> {
        if self.entries.len() == self.room {
            self.entries.sort_unstable();
            let mut file = BufWriter::new(tempfile::tempfile_in(&self.scratch)?);
            self.entries.drain(..).try_for_each(|entry| file.write_all(&entry.to_le_bytes()))?;
            file.rewind()?;
            self.spills.push(file.into_inner()?);
        }
        self.entries.push(hash >> LABEL_BITS << LABEL_BITS | u128::from(label));
        Ok(())
    }

    /// An error comes as soon as it is met.
    fn sorted(mut self) -> impl Iterator<Item = io::Result<u128>> {
        let room = self.room;
        let read = |file| -> Entries {
            let (mut file, mut bytes) = (BufReader::new(file), [0; size_of::<u128>()]);
            let next = move || file.read_exact(&mut bytes).map(|()| u128::from_le_bytes(bytes));
            Box::new(iter::repeat_with(next).take(room))
        };
        self.entries.sort_unstable();
        let last: Entries = Box::new(self.entries.into_iter().map(Ok));
        let runs = self.spills.into_iter().map(read).chain([last]);
        runs.kmerge_by(|a, b| a.as_ref().ok() < b.as_ref().ok())
    }
}

/// Visits the side and the label of each entry that the other side has none left to match.
pub fn unmatched([old, new]: [Tally; 2], mut visit: impl FnMut(usize, u64)) -> io::Result<()> {
    let hash = |entry: &io::Result<u128>| entry.as_ref().ok().map(|entry| entry >> LABEL_BITS);
    let label = |entry: u128| entry as u64 & ((1 << LABEL_BITS) - 1);
    for pair in old.sorted().merge_join_by(new.sorted(), |a, b| hash(a).cmp(&hash(b))) {
        match pair {
            EitherOrBoth::Both(old, new) => drop((old?, new?)),
            EitherOrBoth::Left(entry) => visit(0, label(entry?)),
            EitherOrBoth::Right(entry) => visit(1, label(entry?)),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeats_are_counted_alike_in_memory_and_through_any_number_of_spills() {
        let scratch = tempfile::tempdir().unwrap();
        for memory in [16, 48, 1024, 1 << 20] {
            // Hash n is on the old side n % 5 times, and on the new one n % 3 times.
            let sides = [5, 3].map(|period| {
                let mut tally = Tally::new(scratch.path(), memory);
                for n in (0..4).flat_map(|round| (0..60u64).filter(move |n| n % period > round)) {
                    tally.add(u128::from(n) << 100, n).unwrap();
                }
                tally
            });
            let mut surplus = [0i64; 60];
            unmatched(sides, |side, n| surplus[n as usize] += [1, -1][side]).unwrap();
            assert_eq!(surplus, std::array::from_fn(|n| (n % 5) as i64 - (n % 3) as i64));
        }
    }
}

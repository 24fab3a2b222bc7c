//! Finds a row that two files of a lookup both have. It reads each file once, whatever their size and order.

use std::collections::HashSet;
use std::io;
use std::path::PathBuf;
use std::sync::OnceLock;

use itertools::Itertools;
use rebundle_columnar::{Frame, OpenScratch, ScratchFile};
use rebundle_model::Problem;
use rebundle_model::schema::SourceColumn;

use super::{MAX_SHOWN_CHARS, find_row, rows};
use crate::File;

/// Of a share, which is sorted in memory.
const SHARE_ROWS: u64 = 1 << 20;
/// Of all shares together. The rest go to a temporary file.
const HELD_ROWS: usize = 1 << 21;
/// An entry is a row's hash, with its file's place in these bits.
const FILE_BITS: u128 = u32::MAX as u128;

/// A slot sets its own. Any other process uses the system's folder for temporary files.
pub static SCRATCH: OnceLock<PathBuf> = OnceLock::new();

fn scratch() -> PathBuf {
    SCRATCH.get().cloned().unwrap_or_else(std::env::temp_dir)
}

pub(super) async fn refuse(columns: &[SourceColumn], files: &[&File]) -> Result<(), Problem> {
    let mut shares = Shares::new(rows(files.iter().copied()).div_ceil(SHARE_ROWS), HELD_ROWS);
    for (at, &file) in (0..).zip(files) {
        let mut outcome = Ok(());
        let note = |hash: u128| {
            outcome = shares.add(hash & !FILE_BITS | at);
            outcome.is_err()
        };
        find_row(columns, &[file], note).await?;
        outcome.map_err(no_room)?;
    }
    let Some(([holder, copy], hashes)) = shares.first_copies().map_err(no_room)? else {
        return Ok(());
    };
    let row = find_row(columns, &[files[copy]], |it| hashes.contains(&(it & !FILE_BITS))).await?;
    Err(Problem::invalid(format!(
        "{} and {} both have the row ({:.MAX_SHOWN_CHARS$}), so a join would double rows",
        files[holder].name,
        files[copy].name,
        row.unwrap_or_default()
    ))
    .hint("leave the copy out, or pass `--allow-duplicates` if twice is meant"))
}

fn no_room(error: io::Error) -> Problem {
    let folder = scratch();
    Problem::unavailable(format!("the rows cannot be compared in {}: {error}", folder.display()))
        .hint("that takes 16 bytes a row; make room there, or pass `--allow-duplicates` to take them unchecked")
}

/// Entries, divided by their hashes.
struct Shares {
    each: Vec<Share>,
    /// What one share holds in memory.
    most: usize,
    spilled: Option<OpenScratch>,
}

#[derive(Clone, Default)]
struct Share {
    held: Vec<[u8; 16]>,
    frames: Vec<Frame>,
}

/// The places of two files, and the hashes of some rows that both have.
type Copies = ([usize; 2], HashSet<u128>);

impl Shares {
    fn new(count: u64, held: usize) -> Self {
        let count = count.max(1) as usize;
        Self { each: vec![Share::default(); count], most: (held / count).max(1), spilled: None }
    }

    fn add(&mut self, entry: u128) -> io::Result<()> {
        let at = (((entry >> 64) * self.each.len() as u128) >> 64) as usize;
        let Share { held, frames } = &mut self.each[at];
        held.push(entry.to_le_bytes());
        if held.len() >= self.most {
            let file = match &mut self.spilled {
                Some(file) => file,
                none => none.insert(ScratchFile::new_in(&scratch())?.open()?),
            };
            frames.push(file.append(held.as_flattened())?);
            held.clear();
        }
        Ok(())
    }

    /// Of the earliest two files, in the first share that has any.
    fn first_copies(self) -> io::Result<Option<Copies>> {
        for Share { held, frames } in self.each {
            let mut entries = held.into_iter().map(u128::from_le_bytes).collect_vec();
            for (file, frame) in self.spilled.iter().cartesian_product(frames) {
                let bytes = file.read(frame)?;
                entries.extend(bytes.as_chunks().0.iter().map(|it| u128::from_le_bytes(*it)));
                // One file may have one row millions of times, which are all in one share.
                if entries.len() > 4 * SHARE_ROWS as usize {
                    entries.sort_unstable();
                    entries.dedup();
                }
            }
            entries.sort_unstable();
            let pairs = || {
                let equal =
                    entries.windows(2).filter(|it| (1..=FILE_BITS).contains(&(it[0] ^ it[1])));
                equal.map(|it| {
                    ([it[0], it[1]].map(|it| (it & FILE_BITS) as usize), it[0] & !FILE_BITS)
                })
            };
            if let Some(files) = pairs().map(|it| it.0).min_by_key(|[a, b]| (*b, *a)) {
                return Ok(Some((
                    files,
                    pairs().filter(|it| it.0 == files).map(|it| it.1).collect(),
                )));
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_128;

    use super::*;

    #[test]
    fn a_copy_is_found_in_any_share_on_disk_or_not_and_a_repeat_within_a_file_is_none() {
        let hash = |row: u32| xxh3_128(&row.to_le_bytes()) & !FILE_BITS;
        for (held, copied) in [64, 1 << 20].into_iter().cartesian_product([0, 1, 700, 1999, 5000]) {
            let mut shares = Shares::new(7, held);
            for row in (0..3000).chain([5, 5, 2500]) {
                shares.add(hash(row) | u128::from(row / 1000)).unwrap();
            }
            shares.add(hash(copied) | 3).unwrap();
            assert_eq!(shares.spilled.is_some(), held == 64);
            let wanted =
                (copied < 3000).then(|| ([copied as usize / 1000, 3], [hash(copied)].into()));
            assert_eq!(shares.first_copies().unwrap(), wanted);
        }
    }
}

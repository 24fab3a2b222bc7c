//! Deals the hashes of rows into shares, so that files are read once though only one share fits in memory.

use std::hash::BuildHasher;
use std::io;
use std::ops::ControlFlow;
use std::path::Path;

use foldhash::quality::FixedState;
use rebundle_columnar::{Frame, OpenScratch, ScratchFile};

use crate::Fault;

const HASH_BYTES: usize = size_of::<u128>();
const WORD_BYTES: usize = size_of::<u64>();
/// Less would be read back in crumbs.
const LEAST_FRAME_BYTES: usize = 4 << 10;

#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub hash: u128,
    /// Where it is, as its number among the rows or as its block.
    pub place: u64,
    /// Those whose values the hash leaves out.
    pub floats: &'a [f64],
}

/// Rows with one hash are in one share, in the order in which they came.
pub struct Shares<'a> {
    shares: Vec<Share>,
    row_bytes: usize,
    /// Together, the shares hold about as many rows in memory as one of them has.
    frame_bytes: usize,
    folder: &'a Path,
    /// Once something has not fitted.
    scratch: Option<OpenScratch>,
}

#[derive(Default)]
struct Share {
    spilled: Vec<Frame>,
    latest: Vec<u8>,
}

impl<'a> Shares<'a> {
    /// What a row with so many floats takes here.
    pub const fn row_bytes(floats: usize) -> usize {
        HASH_BYTES + WORD_BYTES * (1 + floats)
    }

    /// `count` of them, for so many `rows`. A single one never spills.
    pub fn new(count: usize, rows: u64, floats: usize, folder: &'a Path) -> Self {
        let row_bytes = Self::row_bytes(floats);
        let frame_bytes = (rows as usize * row_bytes / count / count).max(LEAST_FRAME_BYTES);
        let share = || Share { latest: Vec::with_capacity(frame_bytes), ..Share::default() };
        let shares = std::iter::repeat_with(share).take(count).collect();
        Self { shares, row_bytes, frame_bytes, folder, scratch: None }
    }

    pub fn count(&self) -> usize {
        self.shares.len()
    }

    pub fn add(&mut self, Row { hash, place, floats }: Row) -> Result<(), Fault> {
        let number = FixedState::default().hash_one(hash) as usize % self.count();
        if self.shares[number].latest.len() + self.row_bytes > self.frame_bytes {
            self.spill(number).map_err(Fault::scratch)?;
        }
        let latest = &mut self.shares[number].latest;
        latest.extend(hash.to_le_bytes());
        latest.extend(place.to_le_bytes());
        latest.extend(floats.iter().flat_map(|it| it.to_le_bytes()));
        Ok(())
    }

    fn spill(&mut self, number: usize) -> io::Result<()> {
        let scratch = match &mut self.scratch {
            Some(scratch) => scratch,
            none => none.insert(ScratchFile::new_in(self.folder)?.open()?),
        };
        let Share { spilled, latest } = &mut self.shares[number];
        spilled.push(scratch.append(latest)?);
        latest.clear();
        Ok(())
    }

    /// Shows `visit` the rows of one share, until it has found something.
    pub fn search<T>(
        &self,
        number: usize,
        mut visit: impl FnMut(Row) -> ControlFlow<T>,
    ) -> Result<Option<T>, Fault> {
        let (Share { spilled, latest }, mut floats) = (&self.shares[number], Vec::new());
        let mut search_in = |frame: &[u8]| {
            let each = frame.chunks_exact(self.row_bytes).try_for_each(|row| {
                let (hash, rest) = row.split_first_chunk().expect("a row has a hash");
                let (place, rest) = rest.split_first_chunk().expect("a row has a place");
                floats.clear();
                floats.extend(rest.as_chunks().0.iter().copied().map(f64::from_le_bytes));
                let (hash, place) = (u128::from_le_bytes(*hash), u64::from_le_bytes(*place));
                visit(Row { hash, place, floats: &floats })
            });
            each.break_value()
        };
        for frame in spilled {
            let scratch = self.scratch.as_ref().expect("the frame is there");
            if let Some(found) = search_in(&scratch.read(*frame).map_err(Fault::scratch)?) {
                return Ok(Some(found));
            }
        }
        Ok(search_in(latest))
    }

    pub fn for_each(&self, number: usize, mut visit: impl FnMut(Row)) -> Result<(), Fault> {
        let go_on = |row: Row| {
            visit(row);
            ControlFlow::<()>::Continue(())
        };
        self.search(number, go_on).map(drop)
    }
}

//! Hands out the routes of a scan up to any position, whatever the scan's own batches are.

use std::collections::VecDeque;
use std::iter::zip;

use arrow::array::RecordBatch;
use rebundle_columnar::ScanBatch;

use super::source::Reader;
use crate::Fault;

/// A batch of each route, all up to one position.
pub type Window = Vec<ScanBatch>;

pub struct Cursor {
    /// Those that have been read. The first may be partly handed out.
    windows: VecDeque<Window>,
    /// Gives the rest.
    reader: Option<Reader>,
    /// For each route, the rows of the first window that have been handed out.
    taken: Vec<usize>,
    position: u64,
}

impl Cursor {
    pub fn new(reader: Reader) -> Self {
        Self { reader: Some(reader), ..Self::replay(Vec::new()) }
    }

    pub fn replay(windows: Vec<Window>) -> Self {
        Self { windows: windows.into(), reader: None, taken: Vec::new(), position: 0 }
    }

    /// Leaves the rows from `position` on unread.
    pub fn stop_at(&mut self, position: u64) {
        self.reader.iter_mut().for_each(|reader| reader.scan.stop_at(position));
    }

    /// Every row before this has been handed out.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// Reads on if nothing is at hand. Dropping the future loses nothing.
    pub async fn fill(&mut self) -> Result<(), Fault> {
        if let Some(reader) = self.reader.as_mut().filter(|_| self.windows.is_empty()) {
            self.windows.extend(reader.next_routed().await?);
        }
        Ok(())
    }

    /// How far it can go at once, if each of these routes is to give at most so many rows.
    pub fn reach(&self, most: impl Iterator<Item = (usize, usize)>) -> u64 {
        let Some(window) = self.windows.front() else { return u64::MAX };
        let taken = |route| self.taken.get(route).copied().unwrap_or(0_usize);
        let ends = most.map(|(at, rows)| window[at].position_after(taken(at).saturating_add(rows)));
        ends.min().unwrap_or(window[0].position)
    }

    /// Each route's rows before `end`, which is within [`Self::reach`]. None once the scan has ended.
    pub fn take(&mut self, end: u64) -> Vec<RecordBatch> {
        self.position = end;
        let Some(window) = self.windows.front() else { return Vec::new() };
        self.taken.resize(window.len(), 0);
        let take = |(read, taken): (&ScanBatch, &mut usize)| {
            let start = std::mem::replace(taken, read.rows_before(end));
            read.batch.slice(start, *taken - start)
        };
        let batches = zip(window, &mut self.taken).map(take).collect();
        if end == window[0].position {
            self.windows.pop_front();
            self.taken.clear();
        }
        batches
    }

    /// Each route's next rows before `end`, until it is there.
    pub async fn next_before(&mut self, end: u64) -> Result<Option<Vec<RecordBatch>>, Fault> {
        if self.position >= end {
            return Ok(None);
        }
        self.fill().await?;
        Ok(Some(self.take(self.reach(std::iter::empty()).min(end))))
    }
}

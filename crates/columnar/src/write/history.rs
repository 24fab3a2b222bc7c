//! What a column's earlier chunks and pages showed, which spares measuring each of the next.
//!
//! A finding is used for longer each time that it is confirmed. Once one has proved wrong, the next
//! must be confirmed a few times first. So a column that keeps changing is always measured, and one
//! that changes late misleads only briefly.

use std::sync::Arc;

use parking_lot::Mutex;

use super::compress::Estimates;

/// The most times in a row that a finding stands in for a measurement.
const MAX_USES: u32 = 7;
const DOUBTS: u32 = 2;

/// Shared by writers of one target's files. It bears on their time and size, never on their rows.
#[derive(Clone, Default)]
pub struct History(Arc<Mutex<Vec<ColumnHistory>>>);

impl History {
    pub(super) fn get(&self, column: usize) -> ColumnHistory {
        self.0.lock().get(column).copied().unwrap_or_default()
    }

    pub(super) fn set(&self, column: usize, history: ColumnHistory) {
        let mut columns = self.0.lock();
        if columns.len() <= column {
            columns.resize(column + 1, ColumnHistory::default());
        }
        columns[column] = history;
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct ColumnHistory {
    /// Those of the last chunk's dictionary.
    pub entries: usize,
    /// Those that a dictionary needed to prove its worth, if it had to be written again.
    pub min_entries: Memo<usize>,
    pub census: Memo<Census>,
    pub estimates: Estimates,
}

/// What counting a chunk's distinct values showed.
#[derive(Clone, Copy)]
pub(super) struct Census {
    pub rows: usize,
    /// The share of its first values that were new, of those that differed from the one before.
    pub novelty: f64,
    /// The share of the chunk that a dictionary would have saved. All, if it had one.
    pub saving: f64,
}

impl Census {
    pub fn is_against_dictionary(&self) -> bool {
        self.saving < 0.15
    }
}

#[derive(Clone, Copy)]
pub(super) struct Memo<T> {
    finding: Option<T>,
    /// How often it may be used in all, and how often still.
    uses: u32,
    left: u32,
    /// The confirmations that it needs before it is used.
    doubts: u32,
}

impl<T> Default for Memo<T> {
    fn default() -> Self {
        Self { finding: None, uses: 0, left: 0, doubts: 0 }
    }
}

impl<T: Copy> Memo<T> {
    /// `None` when it is time to measure.
    pub fn recall(&mut self, applies: impl FnOnce(&T) -> bool) -> Option<T> {
        let finding = self.finding.filter(|finding| self.left > 0 && applies(finding))?;
        self.left -= 1;
        Some(finding)
    }

    /// `is_alike` is given the last finding, if there is one.
    pub fn record(&mut self, finding: T, is_alike: impl FnOnce(&T) -> bool) {
        let is_confirmed = self.finding.as_ref().is_none_or(is_alike);
        let (uses, doubts) = match (is_confirmed, self.doubts) {
            (true, 0) => ((2 * self.uses + 1).min(MAX_USES), 0),
            (true, doubts) => (0, doubts - 1),
            (false, _) => (0, DOUBTS),
        };
        *self = Self { finding: Some(finding), uses, left: uses, doubts };
    }
}

//! What one file's columns may spend between them: bytes to save time, and memory to save bytes.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use parquet::schema::types::ColumnPath;

/// A slower way to write a page is always taken if it saves this share of it.
const WORTHWHILE_SAVING: f64 = 0.25;
/// Smaller savings are lost only while together they stay under this share of the file.
const MAX_LOSS: f64 = 0.07;

#[derive(Default)]
pub(super) struct EncodingBudget {
    /// About the file's size, were it finished now.
    pub file_bytes: u64,
    /// The part of the writer's memory that nothing holds.
    pub free_memory: usize,
    pub min_entries: MinEntries,
    lost_bytes: f64,
}

/// For columns that had to be written again: the entries that their later dictionaries may reach before
/// they fall back. The files of one function share them, so that only the first is written twice.
#[derive(Clone, Default)]
pub struct MinEntries(Arc<Mutex<HashMap<ColumnPath, usize>>>);

impl MinEntries {
    pub(super) fn get(&self, column: &ColumnPath) -> usize {
        self.0.lock().get(column).copied().unwrap_or(0)
    }

    pub(super) fn set(&self, column: &ColumnPath, entries: usize) {
        self.0.lock().insert(column.clone(), entries);
    }

    pub(super) fn forget(&self, column: &ColumnPath) {
        self.0.lock().remove(column);
    }
}

impl EncodingBudget {
    /// Whether to leave `bytes` as they are, when more work would save this share of them.
    pub fn allows_loss(&mut self, bytes: f64, saving: f64) -> bool {
        self.still_allows_loss(bytes, saving, &mut 0.0)
    }

    /// The same for bytes that were `charged` for when they were fewer.
    pub fn still_allows_loss(&mut self, bytes: f64, saving: f64, charged: &mut f64) -> bool {
        self.lost_bytes -= *charged;
        let loss = saving.max(0.0) * bytes;
        let is_affordable = self.lost_bytes + loss <= MAX_LOSS * self.file_bytes as f64;
        let allows = saving <= 0.0 || saving < WORTHWHILE_SAVING && is_affordable;
        *charged = if allows { loss } else { 0.0 };
        self.lost_bytes += *charged;
        allows
    }

    /// Takes this much of the free memory, if there is enough.
    pub fn try_reserve(&mut self, memory: usize) -> bool {
        self.free_memory.checked_sub(memory).map(|left| self.free_memory = left).is_some()
    }
}

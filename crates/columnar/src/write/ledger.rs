//! What one file's columns may spend between them: bytes to save time, and memory to save bytes.

use std::collections::HashMap;

use parquet::schema::types::ColumnPath;

/// The share of a page that a slower way to write it must save.
const WORTHWHILE_SAVING: f64 = 0.25;
/// Smaller savings are passed up only while together they stay under this share of the file.
const MAX_FORGONE: f64 = 0.07;

#[derive(Default)]
pub(super) struct Ledger {
    /// About the file's size, were it finished now.
    pub file_bytes: u64,
    /// The part of the writer's memory that nothing holds.
    pub free_memory: usize,
    /// For columns that had to be written again: the entries that their later dictionaries may reach
    /// before they are doubted.
    pub patience: HashMap<ColumnPath, usize>,
    forgone: f64,
}

impl Ledger {
    /// Whether to leave `bytes` as they are, when more work would save this share of them.
    pub fn passes_up(&mut self, bytes: usize, saving: f64) -> bool {
        self.still_passes_up(bytes, saving, &mut 0.0)
    }

    /// The same for bytes that were `charged` for when they were fewer.
    pub fn still_passes_up(&mut self, bytes: usize, saving: f64, charged: &mut f64) -> bool {
        self.forgone -= *charged;
        let loss = saving.max(0.0) * bytes as f64;
        let is_affordable = self.forgone + loss <= MAX_FORGONE * self.file_bytes as f64;
        let passes = saving <= 0.0 || saving < WORTHWHILE_SAVING && is_affordable;
        *charged = if passes { loss } else { 0.0 };
        self.forgone += *charged;
        passes
    }

    /// Takes this much of the free memory, if there is enough.
    pub fn lends(&mut self, memory: usize) -> bool {
        self.free_memory.checked_sub(memory).map(|left| self.free_memory = left).is_some()
    }
}

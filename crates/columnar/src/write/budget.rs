//! What one file's columns may spend between them: bytes to save time, and memory to save bytes.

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
    lost_bytes: f64,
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

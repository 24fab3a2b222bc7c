//! Some of an import's rows, as a question names them.

use serde::{Deserialize, Serialize};

use super::Question;
use crate::BlockSet;
use crate::schema::SourceColumn;
use crate::table::SourceFile;

/// The rows that some files of an import have in some blocks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Excerpt {
    pub files: Vec<SourceFile>,
    pub columns: Vec<SourceColumn>,
    pub block_column: String,
    pub blocks: BlockSet,
}

impl Excerpt {
    /// Of these `blocks`, which are among its own.
    #[must_use]
    pub fn within(&self, blocks: &BlockSet) -> Self {
        Self {
            files: self.files.iter().filter(|it| blocks.overlaps(it.blocks)).cloned().collect(),
            columns: self.columns.clone(),
            block_column: self.block_column.clone(),
            blocks: blocks.clone(),
        }
    }
}

/// Finds where two datasets of a chain stop sharing the values of a column, as logs and transactions share their hashes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MatchValues {
    /// Beside their block columns, both have the same names in the same order.
    pub sides: [Excerpt; 2],
    /// The blocks before this one show which values they share.
    pub from: u64,
    /// No reorg is known, so only a mismatch counts that goes on to the last block, beside a side with every block.
    pub is_unprompted: bool,
}

impl Question for MatchValues {
    type Facts = Option<u64>;
}

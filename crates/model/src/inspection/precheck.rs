//! What workers find in batches of an import's new files, so that no one worker reads them all.

use serde::{Deserialize, Serialize};

use super::Question;
use crate::census::RowCounts;
use crate::schema::SourceColumn;
use crate::table::SourceFile;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrecheckFiles {
    pub files: Vec<SourceFile>,
    pub columns: Vec<SourceColumn>,
    pub block_column: String,
    pub allow_duplicates: bool,
}

impl Question for PrecheckFiles {
    /// One, or none if a file cannot be read as it is listed.
    type Facts = Vec<Precheck>;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Precheck {
    /// The bucket, key and ETag of each.
    pub files: Vec<[String; 3]>,
    pub rows: RowCounts,
    /// No file by itself holds a row twice, or two forks of a block.
    pub has_no_copies: bool,
}

impl Precheck {
    pub fn merge(mut self, other: Self) -> Self {
        self.files.extend(other.files);
        self.rows.merge(other.rows);
        self.has_no_copies &= other.has_no_copies;
        self
    }
}

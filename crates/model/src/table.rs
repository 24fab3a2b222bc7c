//! Tables as runs see them: a pinned version, and the files in it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::schema::Columns;
use crate::{BlockRange, BlockSet, BundleSet, Coverage, TableId, TableName};

/// Counts a table's changes: one for each swap, import, or undo that takes columns back.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct TableVersion(pub u64);

/// One immutable version of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TablePin {
    pub name: TableName,
    pub id: TableId,
    pub version: TableVersion,
    pub columns: Columns,
    pub block_column: String,
}

/// A Parquet file that a function may read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SourceFile {
    /// A bucket of the cluster's data store.
    pub bucket: String,
    pub key: String,
    pub bytes: u64,
    pub rows: u64,
    /// Sent as `If-Match` with every read, so that a file changed after import fails loudly.
    /// For a target's file, its checksum follows.
    pub etag: String,
    /// CRC-32 of the footer, which readers check. Releases before 0.3.0 recorded none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub footer_crc: Option<u32>,
    /// The blocks that the file stands for. Every row is inside.
    pub blocks: BlockRange,
}

/// The content of one table version, stored as JSON at [`crate::layout::listing`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Listing {
    /// Bundles outside this set are gaps. An emptied bundle of a target is inside, with no file.
    pub covered: BundleSet,
    /// Blocks that those bundles are known to lack.
    #[serde(default, skip_serializing_if = "BlockSet::is_empty")]
    pub missing: BlockSet,
    /// Blocks that may be missing, or may just have no rows.
    #[serde(default, skip_serializing_if = "BlockSet::is_empty")]
    pub unsure: BlockSet,
    /// Sorted by first block, then key. This order defines positions in a bundle's input.
    pub files: Vec<SourceFile>,
}

impl Listing {
    pub fn new(coverage: &Coverage, mut files: Vec<SourceFile>) -> Self {
        files.sort_by(|a, b| (a.blocks.start, &a.key).cmp(&(b.blocks.start, &b.key)));
        let (missing, unsure) = (coverage.missing(), coverage.unsure());
        Self { covered: coverage.blocks.bundles(), missing, unsure, files }
    }

    /// Of bundles that lack no block.
    pub fn whole(covered: BundleSet, files: Vec<SourceFile>) -> Self {
        Self { covered, files, ..Self::default() }
    }

    pub fn coverage(&self) -> Coverage {
        let rows = self.files.iter().map(|file| file.blocks);
        Coverage::of(&self.covered, &self.missing, &self.unsure, rows)
    }
}

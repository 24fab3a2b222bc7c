//! Tables as runs see them: a pinned version, and the files in it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::api::tables::Import;
use crate::census::Vouching;
use crate::layout::UploadKey;
use crate::schema::Columns;
use crate::{BlockRange, BlockSet, BundleSet, Coverage, TableId, TableName};

/// The block column of a lookup. That covers no bundle, and each of its files stands for blocks `0:0`.
pub const NO_BLOCK_COLUMN: &str = "";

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
    /// Empty for a lookup.
    pub block_column: String,
}

impl TablePin {
    pub fn is_lookup(&self) -> bool {
        self.block_column == NO_BLOCK_COLUMN
    }
}

impl Import {
    pub fn is_lookup(&self) -> bool {
        self.block_column == NO_BLOCK_COLUMN
    }
}

/// A table that every job of a run reads whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WholeInput {
    pub pin: TablePin,
    pub files: Vec<SourceFile>,
}

/// A Parquet file that a function may read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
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
    #[serde(default, skip_serializing_if = "Origin::is_unknown")]
    pub origin: Origin,
}

impl SourceFile {
    /// Whether only the digest in its key can show that it is damaged.
    pub fn is_unchecked_upload(&self) -> bool {
        self.rows > 0 && self.origin.chunk_crcs.is_empty() && UploadKey::parse(&self.key).is_some()
    }
}

/// What an import recorded of a file, beside where it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Origin {
    /// An uploaded file's folder and name, which its key does not show.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// The chain that one of an uploaded file's folders names, as `chain=base/` does.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub chain: Option<String>,
    /// The CRC-32 of each column chunk, row group by row group, which readers check. Those of each
    /// 512 KiB of the chunks that are longer may follow. Releases before 0.6.0 recorded only the
    /// first kind, and those before 0.3.0 none. If an import gives none, a worker reads the file.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub chunk_crcs: Vec<u32>,
    /// A manifest, or a count in its name, showed that all the files of its export were imported.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_counted: bool,
    /// Imported under stored format 1, when nobody was asked what ClickHouse's columns hold.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_unchecked: bool,
}

impl Origin {
    fn is_unknown(&self) -> bool {
        *self == Self::default()
    }
}

/// The content of one table version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Listing {
    /// Bundles outside this set are gaps. An emptied bundle of a target is inside, with no file.
    pub covered: BundleSet,
    /// Blocks that those bundles are known to lack.
    #[serde(default, skip_serializing_if = "BlockSet::is_empty")]
    pub missing: BlockSet,
    /// Blocks that may be missing, or may just have no rows.
    #[serde(default, skip_serializing_if = "BlockSet::is_empty")]
    pub unsure: BlockSet,
    /// Only in an import with `vouch`: what it vouches for, if not for all blocks that it is sure of.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vouching: Option<Vouching>,
    /// Sorted by first block, and otherwise as they were named or written. This order defines
    /// positions in a bundle's input.
    pub files: Vec<SourceFile>,
}

impl Listing {
    pub fn new(coverage: &Coverage, mut files: Vec<SourceFile>) -> Self {
        files.sort_by_key(|file| file.blocks.start);
        let (missing, unsure) = (coverage.missing(), coverage.unsure());
        Self { covered: coverage.blocks.bundles(), missing, unsure, vouching: None, files }
    }

    /// Of bundles that lack no block.
    pub fn whole(covered: BundleSet, files: Vec<SourceFile>) -> Self {
        Self { covered, files, ..Self::default() }
    }

    pub fn coverage(&self) -> Coverage {
        Coverage::of(&self.covered, &self.missing, &self.unsure)
    }
}

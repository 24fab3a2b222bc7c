//! Tables and write jobs, served by the catalog.
//!
//! | Request | Body | Answer |
//! |---|---|---|
//! | `GET /api/v1/tables` | | a list of [`TableSummary`] |
//! | `GET /api/v1/tables/{table}` | | [`TableDetail`] |
//! | `GET /api/v1/tables/{table}/files` | | [`TableFiles`] |
//! | `GET /api/v1/tables/{table}/pin` | | [`TablePin`] |
//! | `GET /api/v1/versions/{id}/{version}` | [`BlocksQuery`] | a list of [`SourceFile`] |
//! | `GET /api/v1/tables/{table}/coverage` | | [`crate::Coverage`] |
//! | `PUT /api/v1/tables/{table}/import` | [`Import`], with [`ImportFlags`] | [`TableSummary`] |
//! | `POST /api/v1/tables/{table}/declare` | [`Declare`](crate::declarations::Declare) | [`Declarations`] |
//! | `POST /api/v1/tables/{table}/publish` | [`Publish`] | [`TableSummary`] |
//! | `POST /api/v1/tables/{table}/verify` | [`Verify`] | a list of [`DamagedFile`] |
//! | `DELETE /api/v1/tables/{table}` | | the dropped [`TableSummary`] |
//! | `POST /api/v1/uploads` | [`UploadRequest`] | a list of [`Upload`] |
//! | `GET /api/v1/jobs/{job}` | | [`JobStatus`] |
//! | `GET /api/v1/replaced/{run}` | | a list of [`Written`]: who now holds what the run committed |
//! | `GET /api/v1/hash-checks` | | a list of [`crate::hash_keys::HashCheck`] |
//! | `POST /api/v1/gc` | | [`Collected`] |
//!
//! An import, a declaration, a publish and a drop each need a [revision](super::revisions).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use strum::Display;
use utoipa::{IntoParams, ToSchema};

use super::undo::{InputVersion, Stale};
use crate::checks::Checks;
use crate::declarations::Declarations;
use crate::job::DataFile;
use crate::schema::{Columns, SourceColumn};
use crate::table::{Listing, SourceFile, TablePin};
use crate::{BlockRange, BlockSet, BundleSet, JobId, Problem, RunId, TableName, UserName};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TableSummary {
    #[serde(flatten)]
    pub pin: TablePin,
    pub bundles: u64,
    pub files: u64,
    pub rows: u64,
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TableDetail {
    #[serde(flatten)]
    pub summary: TableSummary,
    pub covered: BundleSet,
    /// The blocks of those bundles that it has, less `unsure` ones beside a gap or an end.
    pub blocks: BlockSet,
    /// Those of `blocks` that are in bundles which it has only part of.
    pub partial: BlockSet,
    /// Between the first and the last of `blocks`.
    pub gaps: Vec<BlockRange>,
    /// Blocks of those bundles that may be missing, or may just have no rows.
    #[serde(default, skip_serializing_if = "BlockSet::is_empty")]
    pub unsure: BlockSet,
    /// The first files that may have been damaged unnoticed before their checksums were recorded.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unverified: Vec<String>,
    /// Empty for an imported source.
    pub written: Vec<Written>,
    /// Bundles whose inputs have changed since they were made, or that a run left half rewritten.
    pub stale: Vec<Stale>,
    /// The reruns beside which a refresh has made bundles that still have an older function.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub made_beside: Vec<RunId>,
    /// What binds its later runs, refreshes and publishes.
    #[serde(default)]
    pub checks: Checks,
    /// Empty for a target.
    #[serde(default, skip_serializing_if = "Declarations::is_empty")]
    pub declared: Declarations,
    /// The type of each column, as SQL names it.
    #[serde(default)]
    pub types: Vec<String>,
    /// Absent for an imported source.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub iceberg: Option<IcebergLocation>,
}

/// Where an Iceberg reader finds a target without the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct IcebergLocation {
    /// Its `metadata/version-hint.text` names the newest `metadata.json`.
    pub location: String,
    /// A `metadata.json` that holds every commit so far. None if the table has just gone.
    pub metadata_location: Option<String>,
}

/// Consecutive bundles, and the run whose function made their rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Written {
    pub blocks: BlockRange,
    pub run: RunId,
    pub user: UserName,
    pub digest: String,
    /// The versions of its sources that the run read.
    pub inputs: Vec<InputVersion>,
    /// The rollback or restore that put these rows back.
    pub restored_by: Option<RunId>,
    /// The run of a refresh that made these rows, with the functions of `run` and those beneath it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refreshed_by: Option<RunId>,
    /// For an update, the run whose rows it changed, and so on down to one that wrote them whole.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub beneath: Vec<RunId>,
}

#[derive(Clone, Copy, Debug, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct BlocksQuery {
    /// The first block.
    pub start: u64,
    /// The block after the last.
    pub end: u64,
}

/// One consistent version of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TableFiles {
    pub pin: TablePin,
    pub content: TableContent,
}

/// One version's files, and the blocks that they stand for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TableSnapshot {
    pub files: TableFiles,
    pub coverage: crate::Coverage,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TableContent {
    Imported(Listing),
    /// In block order.
    Target(Vec<Partition>),
}

impl TableContent {
    /// Every file, in order. A target's are in `data_bucket`.
    pub fn source_files(&self, data_bucket: &str) -> Vec<SourceFile> {
        match self {
            Self::Imported(listing) => listing.files.clone(),
            Self::Target(partitions) => (partitions.iter().flat_map(|held| &held.files))
                .map(|file| file.as_source(data_bucket))
                .collect(),
        }
    }
}

/// One bundle of a target, and the job that put it there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Partition {
    pub job: JobId,
    pub files: Vec<DataFile>,
}

/// The whole content of a source's next version. An unchanged one makes no new version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Import {
    pub columns: Vec<SourceColumn>,
    pub block_column: String,
    pub listing: Listing,
}

/// The import that made this version.
/// A large source, with only the files that an append of later blocks is checked against.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Tip {
    pub import: Import,
    /// No new file may begin before this block.
    pub from: u64,
}

impl TryFrom<TableFiles> for Import {
    type Error = Problem;

    fn try_from(TableFiles { pin, content }: TableFiles) -> Result<Self, Problem> {
        match (pin.columns, content) {
            (Columns::Imported(columns), TableContent::Imported(listing)) => {
                Ok(Self { columns, block_column: pin.block_column, listing })
            }
            (Columns::Target(_), _) | (_, TableContent::Target(_)) => Err(Problem::conflict(
                format!("`{}` is the target of runs, not a source", pin.name),
            )
            .hint("import under another name")),
        }
    }
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams, ToSchema,
)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct ImportFlags {
    /// Add the files, columns and blocks to those of the current version.
    pub append: bool,
    /// Accept a version that lacks blocks or rows of the current one.
    pub replace: bool,
    /// Retract the blocks from this one on, and append. The listing also has a copy of the earlier rows of
    /// each file that reaches the block. With this, `replace` only lets over 1,000 blocks be lost.
    pub from_block: Option<u64>,
    /// Accept files that hold the same rows.
    pub allow_duplicates: bool,
    /// Accept columns that look like one column under two names, and are null in each other's files.
    pub allow_missing_columns: bool,
    /// Accept an export whose folder shows that one of its files is missing.
    pub allow_missing_shards: bool,
    /// Accept files of another chain, or blocks that do not follow from those before them.
    pub allow_other_chain: bool,
    /// The files hold every row of the blocks that the listing covers and is not unsure of. Without
    /// this, it is unsure of all that their names and rows do not vouch for.
    pub vouch: bool,
    /// The exporter writes a reorg's blocks again, and has written the source's twice, or has gone on from them. That
    /// ends the doubts which other imports' reorgs have raised there.
    pub followed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Publish {
    /// The name that the table takes over.
    #[serde(rename = "as")]
    pub name: TableName,
    /// Go ahead though the table lacks bundles of the one that it replaces, or nine tenths of its rows.
    #[serde(default)]
    pub allow_shrink: bool,
    /// Go ahead though the table that it replaces was made from another chain.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_other_chain: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Verify {
    /// Every bundle that overlaps these is read whole.
    pub blocks: BlockRange,
}

impl Verify {
    pub fn of_a_source(name: &TableName) -> Problem {
        Problem::invalid(format!("`{name}` is an imported source, which no job wrote"))
            .hint("a run checks what it reads of a source, and importing again mends an upload")
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DamagedFile {
    /// The job that holds its bundle.
    pub job: JobId,
    /// The key in the data bucket.
    pub file: String,
    pub cause: String,
}

/// Asks where to put local files, so that an analyst needs no key that can write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UploadRequest {
    pub table: TableName,
    /// Each file's XXH3-128, as 32 hex digits.
    pub digests: Vec<String>,
    /// Each file's CRC-64/NVME, in Base64. The store then refuses any other content. Without
    /// them, the import compares each file with its digest.
    #[serde(default)]
    pub checksums: Vec<String>,
    /// The one that the import will give. A late copy of this request then holds no file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revision: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Upload {
    /// `uploads/<namespace>/<table>/<digest>.<serial>.parquet`, in the data bucket.
    pub key: String,
    /// Signed for a `PUT` that creates that key. It gets 412 if the key exists.
    pub url: String,
    /// The `PUT` must have these.
    pub headers: BTreeMap<String, String>,
}

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum JobState {
    Open,
    Committed,
    Superseded,
    Failed,
    Abandoned,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct JobStatus {
    pub job: JobId,
    pub state: JobState,
    pub rows: u64,
    pub files: Vec<DataFile>,
    /// Why it failed, or which run superseded it.
    pub reason: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Collected {
    pub files: u64,
    pub bytes: u64,
    pub unfinished_uploads: u64,
    pub versions: u64,
}

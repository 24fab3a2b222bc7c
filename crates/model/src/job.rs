//! A write job's content and its outcome.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::digest::RowDigest;
use crate::table::SourceFile;
use crate::{BlockRange, RunId};

/// A finished Parquet file of a target.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DataFile {
    /// The key in the data bucket.
    pub key: String,
    pub bytes: u64,
    /// Never zero: no rows means no file.
    pub rows: u64,
    /// XXH3-64 of the whole file, as 16 hex digits.
    pub checksum: String,
    /// What the store called this content when the upload finished.
    pub etag: String,
    /// CRC-32 of the footer, which readers check. Releases before 0.3.0 recorded none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub footer_crc: Option<u32>,
    /// From the lowest block in the file to one past the highest.
    pub blocks: BlockRange,
    /// Of its first few timestamp and date columns. Releases before 0.6.0 recorded none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub times: Vec<TimeBounds>,
}

/// One column's values in one file, in microseconds or days since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TimeBounds {
    /// Its field ID.
    pub column: i32,
    pub lower: i64,
    pub upper: i64,
    pub nulls: u64,
}

impl DataFile {
    /// This file as a function's input.
    pub fn as_source(&self, bucket: &str) -> SourceFile {
        SourceFile {
            bucket: bucket.to_owned(),
            key: self.key.clone(),
            bytes: self.bytes,
            rows: self.rows,
            etag: format!("{}{CHECKSUM_MARK}{}", self.etag, self.checksum),
            footer_crc: self.footer_crc,
            blocks: self.blocks,
            origin: Default::default(),
        }
    }
}

/// No ETag has a space.
const CHECKSUM_MARK: &str = " xxh3=";

/// The ETag in a [`SourceFile::etag`], and the [`DataFile::checksum`] that a target's file adds.
pub fn split_version(version: &str) -> (&str, Option<&str>) {
    version.split_once(CHECKSUM_MARK).map_or((version, None), |(etag, sum)| (etag, Some(sum)))
}

/// What a sealed job puts in its bundle. It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Manifest {
    /// Staged files, in input order. None empties the bundle.
    Files(Vec<DataFile>),
    /// Likewise, with the digest of their rows.
    Digested { files: Vec<DataFile>, digest: RowDigest },
    /// The files that the bundle has, provided that their rows have this digest.
    Unchanged(RowDigest),
    /// The files of the newest run that is not rolled back.
    Restore,
    /// Nothing: a newer run holds the bundle, so the catalog can only record that.
    Yield,
}

impl Manifest {
    /// What the job has staged.
    pub fn files(&self) -> &[DataFile] {
        match self {
            Self::Files(files) | Self::Digested { files, .. } => files,
            Self::Unchanged(_) | Self::Restore | Self::Yield => &[],
        }
    }

    pub fn digest(&self) -> Option<RowDigest> {
        match self {
            Self::Digested { digest, .. } | Self::Unchanged(digest) => Some(*digest),
            Self::Files(_) | Self::Restore | Self::Yield => None,
        }
    }
}

/// How the reason of a conflict ends, after the other run's ID, if nothing is left to do there.
pub const APPLIED_BY_A_TWIN: &str = "has applied the same function here since this run read the \
                                     rows, so they have its change once; close this run";

/// How the cause of a failure starts if the run's function no longer gives the rows that it committed.
pub const OF_AN_EARLIER_RELEASE: &str = "an earlier release accepted this run";

/// The catalog's final word on a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[must_use]
pub enum Outcome {
    Committed {
        rows: u64,
    },
    Superseded {
        by: RunId,
    },
    /// A file to swap in is definitely missing or wrong, or the rows to keep are gone. The next
    /// generation may now be sent.
    Failed {
        reason: String,
    },
    /// The store refused to show the catalog a file. The next generation may be sent, but would
    /// fare no better until someone has seen to that.
    Unverified {
        reason: String,
    },
    /// The bundle cannot be given the right rows, and was left alone. No generation follows.
    Conflicted {
        reason: String,
    },
    /// The run was closed first.
    Abandoned,
}

impl Outcome {
    pub fn allows_successor(&self) -> bool {
        matches!(self, Self::Failed { .. } | Self::Unverified { .. })
    }
}

/// The generations that a bundle may use in one run.
pub const MAX_GENERATIONS: u8 = 8;

/// A replicated store has been seen to answer 404 for a stored key while one of its nodes
/// restarted. So a file is missing only once this many looks, over [`MISSING_FOR`], have said so.
pub const MISSES_NEEDED: u32 = 3;
pub const MISSING_FOR: Duration = Duration::from_secs(5);

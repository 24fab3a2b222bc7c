//! `POST /api/v1/tables/{table}/draft` takes a [`DraftRequest`], and answers with a [`Draft`]. A worker
//! reads the files, and nothing changes. `POST /api/v1/tables/{table}/examined` takes one too, and only has
//! them read.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::tables::{Import, ImportFlags};
use crate::BlockRange;
use crate::schema::Column;
use crate::table::{Origin, Projection, SourceFile};

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DraftRequest {
    pub bucket: String,
    pub files: Vec<StoredFile>,
    #[serde(default)]
    pub options: DraftOptions,
}

impl DraftRequest {
    pub fn unread_files(&self) -> Vec<SourceFile> {
        self.files.iter().map(|it| it.unread(&self.bucket)).collect()
    }
}

/// As a listing of its bucket shows it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StoredFile {
    pub key: String,
    pub bytes: u64,
    pub etag: String,
    /// For a file of an Iceberg or Delta snapshot.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub projection: Option<Box<Projection>>,
}

impl StoredFile {
    pub fn of(SourceFile { key, bytes, etag, origin, .. }: &SourceFile) -> Self {
        Self {
            key: key.clone(),
            bytes: *bytes,
            etag: etag.clone(),
            projection: origin.projection.clone(),
        }
    }

    /// With no rows or blocks, since those are not known yet.
    pub fn unread(&self, bucket: &str) -> SourceFile {
        let Self { key, bytes, etag, projection } = self.clone();
        let (blocks, origin) =
            (BlockRange { start: 0, end: 0 }, Origin { projection, ..Origin::default() });
        SourceFile {
            bucket: bucket.into(),
            key,
            bytes,
            rows: 0,
            etag,
            footer_crc: None,
            blocks,
            origin,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct DraftOptions {
    /// Defaults to the one of the previous import, or to `block_number`. Empty for a lookup.
    pub block_column: Option<String>,
    /// All the blocks that the files hold every row of, whatever their names and rows suggest.
    pub blocks: Vec<BlockRange>,
    /// Columns of little-endian integers.
    pub little_endian: Vec<String>,
    /// Binary columns to take as they are stored.
    pub raw_bytes: Vec<String>,
    /// The columns of the Iceberg or Delta table that the files are a snapshot of. The source takes
    /// their order and types.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub schema: Vec<Column>,
    /// What that table knows each column by, whatever it is renamed to.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub identities: BTreeMap<String, String>,
    pub flags: ImportFlags,
}

/// The import that would register some files, and what its user should know of it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Draft {
    pub import: Import,
    /// Columns that some files lack.
    pub partial_columns: Vec<String>,
    /// Bundles of the previous version that this one has no file for.
    pub bundles_dropped: u64,
    /// Files with no rows whose names give no blocks of this dataset. They cover nothing.
    pub unplaced: Vec<String>,
}

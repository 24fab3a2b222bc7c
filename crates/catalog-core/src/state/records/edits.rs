//! What users' edits leave behind.

use rebundle_model::api::nodes::Faults;
use rebundle_model::declarations::Declarations;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::TableVersion;
use rebundle_model::{TableId, TableName, UnixMillis};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LoggedEdit {
    /// Zero for those of format 1, which only their time orders.
    pub revision: u64,
    pub at: UnixMillis,
    pub table: TableId,
    pub kind: EditKind,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EditKind {
    Dropped,
    Published {
        from: TableName,
        replaced: Option<TableId>,
    },
    FirstImport,
    Imported {
        before: TableVersion,
        columns: Vec<SourceColumn>,
        block_column: String,
    },
    Declared {
        before: Declarations,
        /// The version that it took earlier blocks from.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pruned: Option<TableVersion>,
    },
}

/// Only refreshes have raised a name's revision from `after` to `until`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RefreshedRevisions {
    pub(crate) after: u64,
    pub(crate) until: u64,
}

/// Only a catalog that was started for testing stores these, so they follow the API's type.
#[derive(serde::Serialize, serde::Deserialize, utoipa::ToSchema)]
pub struct FaultsRecord(pub Faults);

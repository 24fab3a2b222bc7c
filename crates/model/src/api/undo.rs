//! What has been undone, and what is out of date. The catalog serves it.
//!
//! | Request | Body | Answer |
//! |---|---|---|
//! | `POST /api/v1/tables/{table}/restore` | a [revision](super::revisions) | [`Restored`] |
//! | `GET /api/v1/undone/{run}` | | [`Undone`], or null |
//! | `GET /api/v1/target/{run}` | | the name that the run's table has now |

use serde::{Deserialize, Serialize};
use strum::Display;
use utoipa::ToSchema;

use super::tables::TableSummary;
use crate::table::TableVersion;
use crate::{BlockRange, TableName};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Restored {
    pub undid: TableEdit,
    /// The name that a published table has got back.
    pub unpublished: Option<TableName>,
    /// The table that came back, or the published one if it had replaced none.
    pub table: TableSummary,
}

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum TableEdit {
    Drop,
    Publish,
    Import,
}

/// Says that what a run did no longer stands, whatever its state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Undone {
    pub reason: String,
}

/// The version of a source that a run read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct InputVersion {
    pub table: TableName,
    pub version: TableVersion,
}

/// Consecutive bundles whose rows are out of date for one reason.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stale {
    pub blocks: BlockRange,
    pub reason: String,
}

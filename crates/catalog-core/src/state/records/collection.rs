//! What keeps an upload, and where garbage is looked for.

use rebundle_model::layout::Digest;
use rebundle_model::{RunId, TableId, TableName, UnixMillis, layout};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A local file that `import` has uploaded, or may be uploading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Upload {
    /// Part of its key.
    pub serial: u64,
    /// One for its [`Offer`], and one for each page that lists it. At zero the record goes.
    pub references: u64,
}

/// Holds an [`Upload`] until the import that asked where to put it has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Offer {
    pub table: TableName,
    pub digest: Digest,
    pub at: UnixMillis,
}

/// A part of the data bucket that may hold garbage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Area {
    Run(TableId, RunId),
    Listings(TableId),
    /// With the time when the table last got another function.
    Memos(TableId, UnixMillis),
    Table(TableId),
    Uploads(TableName),
}

impl Area {
    /// Each of its keys starts with one of these. A run's are not whole path segments.
    pub fn prefixes(&self) -> Vec<String> {
        match self {
            Self::Run(table, run) => {
                layout::data_folders(*table).map(|folder| format!("{folder}/{run}.")).collect()
            }
            Self::Memos(table, _) => layout::memo_folders(*table).collect(),
            Self::Listings(_) | Self::Table(_) | Self::Uploads(_) => vec![self.prefix()],
        }
    }

    /// The one that is in no shard, which also names its record.
    pub(crate) fn prefix(&self) -> String {
        match self {
            Self::Run(table, run) => format!("{}/data/{run}.", layout::table(*table)),
            Self::Listings(table) => format!("{}/", layout::listings(*table)),
            Self::Memos(table, _) => format!("{}/memos/", layout::table(*table)),
            Self::Table(table) => format!("{}/", layout::table(*table)),
            Self::Uploads(table) => format!("{}/", layout::uploads(table)),
        }
    }
}

/// When an area is next looked at.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Sweep {
    pub area: Area,
    pub due: UnixMillis,
    /// Sweeps since anything last happened there.
    pub round: u32,
}

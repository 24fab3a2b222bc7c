//! Applying a project, served by the scheduler. An apply is a [refresh](super::refresh) that first runs
//! its new and changed models, so the requests that list and cancel refreshes take it too.
//!
//! | Request | Body | Answer |
//! |---|---|---|
//! | `PUT /api/v1/applies/{run}` | [`ApplyRequest`], and a [reservation](super::reservations) | [`ApplyStatus`], once it has its place |
//! | `GET /api/v1/applies/{run}` | [`WaitQuery`](super::refresh::WaitQuery) | [`ApplyStatus`] |
//! | `POST /api/v1/dry-apply` | [`ApplyRequest`] | [`DryApply`] |

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use strum::Display;
use utoipa::ToSchema;

use super::refresh::TableRefresh;
use super::runs::{FunctionRun, RunState};
use super::stages::{Comparison, SwitchRequest};
use crate::schema::ColumnType;
use crate::{Problem, RunId, StageName, TableName, UnixMillis, UserName};

pub const MAX_MODELS: usize = 10_000;

/// The same ID with an equal body attaches to the apply. With another body it is refused.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ApplyRequest {
    pub models: Vec<Model>,
    /// Files that the sender could make no model of. The refusal lists them with all other faults.
    #[serde(default)]
    pub faults: Vec<Fault>,
    /// Only these models, all below them, and the inputs of all those. Empty means every model.
    #[serde(default)]
    pub select: Vec<TableName>,
    /// The one that the whole project was put in, if any. A stage holds one project in one namespace.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub namespace: Option<String>,
    /// Any text that is the same for all checkouts of the project, and for no other project. An apply to a stage
    /// drops no table that one with another origin has staged. A repeat may have another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<String>,
    /// Each goes to the models that use it, in the place of their own.
    #[serde(default)]
    pub params: BTreeMap<String, String>,
    #[serde(default)]
    pub allow_shrink: bool,
    /// Builds what would change in this stage, and changes nothing in production.
    #[serde(default)]
    pub stage: Option<StageName>,
    /// Compares each staged table with production's.
    #[serde(default)]
    pub diff: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Model {
    /// What errors call it.
    pub file: String,
    /// Without the options that describe one submit, such as `rewrite`.
    pub run: FunctionRun,
    /// Columns that it must give, or else be a fault.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub contract: BTreeMap<String, TypeFamily>,
}

/// The types that one warehouse's type may be here.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum TypeFamily {
    /// Also a decimal without places.
    Integer,
    Float,
    Boolean,
    /// Of characters or of bytes.
    String,
    /// A date or a timestamp.
    Time,
}

impl TypeFamily {
    pub fn has(self, ty: &ColumnType) -> bool {
        use ColumnType as Type;
        match self {
            Self::Integer => matches!(ty, Type::Int | Type::Long | Type::Decimal { scale: 0, .. }),
            Self::Float => matches!(ty, Type::Float | Type::Double),
            Self::Boolean => matches!(ty, Type::Boolean),
            Self::String => matches!(ty, Type::String | Type::Binary | Type::Fixed(_)),
            Self::Time => matches!(ty, Type::Date | Type::Timestamp | Type::Timestamptz),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub file: String,
    /// The one that it would make, if that is known.
    pub table: Option<TableName>,
    pub problem: Problem,
}

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ModelChange {
    New,
    Changed,
    Unchanged,
}

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ModelState {
    Waiting,
    Running,
    Done,
    Failed,
    /// A table above it has failed, and it keeps its rows.
    Blocked,
    /// A later command has the say in some or all of its bundles.
    Superseded,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ApplyStatus {
    pub run: RunId,
    pub state: RunState,
    pub user: UserName,
    pub submitted_at: UnixMillis,
    pub ended_at: Option<UnixMillis>,
    /// Why it could not go on at all, as when one of its tables was dropped.
    pub error: Option<Problem>,
    /// The selected models, inputs first.
    pub tables: Vec<ModelStatus>,
    /// The tables without a file that they are made from. Those are only refreshed.
    pub others: Vec<TableRefresh>,
    /// If it is the publish or the restore of a stage.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub switch: Option<SwitchRequest>,
    /// For an apply to a stage, the last publish or restore that was accepted while it was the stage's latest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_switch: Option<RunId>,
    /// Only in the answer to a `PUT` that finds it done: what has since happened to a table or stage that it
    /// left as its files say. Its own runs have [fates](super::undo::Fate).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub undone: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ModelStatus {
    pub table: TableName,
    pub file: String,
    pub change: ModelChange,
    pub state: ModelState,
    /// Those that have been computed and committed.
    pub bundles: u64,
    pub error: Option<Problem>,
    /// The tables that it reads.
    pub inputs: Vec<TableName>,
    /// Those that the apply has started in this table.
    pub runs: Vec<RunId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub staged_as: Option<TableName>,
    /// With `diff`, once a staged table has been compared.
    #[serde(flatten)]
    #[schema(value_type = Comparison)]
    pub comparison: Option<Comparison>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DryApply {
    /// The selected models, inputs first.
    pub tables: Vec<DryModel>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DryModel {
    pub table: TableName,
    pub file: String,
    pub change: ModelChange,
    /// All that might be computed.
    pub bundles: u64,
    /// An estimate. Null if it reads a table that is yet to be made.
    pub bytes_to_read: Option<u64>,
    /// The slot time that so many bundles took when its function was last run. Null for a new model.
    pub slot_ms: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub staged_as: Option<TableName>,
}

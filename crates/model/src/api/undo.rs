//! What has been undone, and what is out of date. The catalog serves it, but only the scheduler
//! can add to a run's fate that its commits are lost.
//!
//! | Request | Body | Answer |
//! |---|---|---|
//! | `POST /api/v1/tables/{table}/restore` | a [revision](super::revisions) | [`Restored`] |
//! | `GET /api/v1/undone/{run}` | | [`Undone`], or null |
//! | `GET /api/v1/target/{run}` | | the name that the run's table has now |
//! | `GET /api/v1/fates` | [`FatesQuery`] | from each known run to its [`Fate`] |
//! | `GET /api/v1/remains/{run}` | | [`Remains`], or null if its table was dropped or replaced |

use serde::{Deserialize, Serialize};
use strum::Display;
use utoipa::{IntoParams, ToSchema};

use super::tables::TableSummary;
use crate::table::TableVersion;
use crate::{BlockRange, BundleSet, Problem, RunId, TableName};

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
    Declaration,
}

/// Says that what a run did no longer stands, whatever its state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Undone {
    pub reason: String,
    /// Nobody undid it: a restore of the catalog's state has lost commits of it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lost: bool,
    /// The rollback or restore, while it has bundles left to put back. Those keep this run's rows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unfinished_undo: Option<RunId>,
}

/// The most runs in one [`FatesQuery`], so that its address stays short enough for any proxy.
pub const MAX_FATES: usize = 50;

#[derive(Clone, Debug, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FatesQuery {
    /// Up to 50 IDs, with commas between them.
    pub runs: String,
}

impl FatesQuery {
    pub fn ids(&self) -> Result<Vec<RunId>, Problem> {
        let runs: Vec<RunId> = self.runs.split(',').map(str::parse).collect::<Result<_, _>>()?;
        if runs.len() > MAX_FATES {
            let message = format!("`runs` names {} runs, and the limit is {MAX_FATES}", runs.len());
            return Err(Problem::invalid(message).hint("ask in several requests"));
        }
        Ok(runs)
    }
}

/// The request for these runs' fates, under `/api/v1/`.
pub fn fates_path(runs: &[RunId]) -> String {
    format!("fates?runs={}", runs.iter().map(RunId::as_str).collect::<Vec<_>>().join(","))
}

/// What has become of a run's work.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Fate {
    /// The name that its table has now. Null if that was dropped or replaced.
    pub table: Option<TableName>,
    pub undone: Option<Undone>,
    /// Its bundles that are committed or superseded.
    pub settled: u64,
    /// The run that it rolls back, or that it restores its table to.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub undoing: Option<Undoing>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = UndoneRun)]
pub enum Undoing {
    RollsBack(RunId),
    RestoresTo(RunId),
}

impl Fate {
    /// Of a run that the catalog has no record of.
    pub fn unrecorded(table: TableName) -> Self {
        Self { table: Some(table), undone: None, settled: 0, undoing: None }
    }
}

/// Where a run can be finished or mended without replacing a newer run's rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Remains {
    /// The name that its table has now.
    pub table: TableName,
    /// The stage whose applies alone may change that table.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stage: Option<crate::StageName>,
    pub is_undone: bool,
    /// It reads its own target.
    pub is_update: bool,
    pub is_repair: bool,
    /// It returns columns that the table lacks.
    pub adds_columns: bool,
    /// Each table that it read still has the name by which it did.
    pub has_its_sources: bool,
    /// Its bundles, but for those that a newer run has written or is to write.
    pub own: BundleSet,
    /// Those of `own` that it has not written.
    pub left: BundleSet,
    /// The blocks that it asked for and its sources lacked, but for those that a newer run has.
    #[serde(default)]
    pub awaited: Vec<super::runs::BlockBounds>,
    /// It ends the checks that its table kept.
    #[serde(default)]
    pub drops_checks: bool,
    /// One bundle's input decides which rows another gets, as in a running total.
    #[serde(default)]
    pub moves_rows: bool,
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

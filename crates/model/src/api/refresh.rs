//! Keeping tables current. The scheduler serves refreshes, and the catalog what is stale.
//!
//! | Request | Body | Answer |
//! |---|---|---|
//! | `GET /api/v1/tables/{table}/stale` | [`StaleQuery`] | a list of [`StaleRange`] |
//! | `PUT /api/v1/refreshes/{run}` | [`RefreshRequest`] | [`RefreshStatus`], once it is accepted |
//! | `GET /api/v1/refreshes/{run}` | [`WaitQuery`] | [`RefreshStatus`] |
//! | `POST /api/v1/refreshes/{run}/cancel` | | [`RefreshStatus`], once recorded |
//! | `GET /api/v1/refreshes/{run}/sharers` | | the IDs of the others for which its work goes on |
//! | `POST /api/v1/dry-refresh` | [`RefreshRequest`] | [`Refreshed`] |

use serde::{Deserialize, Serialize};
use strum::Display;
use utoipa::{IntoParams, ToSchema};

use super::runs::RunState;
use crate::{BlockSet, Problem, RunId, TableName, UnixMillis, UserName};

/// Blocks `[start, end)`, which a refresh may have to make.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StaleRange {
    pub start: u64,
    pub end: u64,
    pub cause: String,
}

#[derive(Clone, Debug, Default, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct StaleQuery {
    /// The runs that have not ended, with commas between. Any other that is unfinished counts as stopped.
    pub at_work: String,
}

/// The same ID with an equal body attaches to the refresh. With another body it is refused.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RefreshRequest {
    /// Their inputs are covered too.
    pub tables: Vec<TableName>,
    /// First add the tables that are made from those, and that the caller may write.
    #[serde(default)]
    pub downstream: bool,
    /// The run whose recipe is to make the blocks of its table whose function is unknown.
    #[serde(default)]
    pub using: Option<RunId>,
    /// Lets a table lose nine tenths of its rows, or more.
    #[serde(default)]
    pub allow_shrink: bool,
    /// Only give the functions of reruns that are done to the bundles of these tables that were made beside them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub catch_up: bool,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct WaitQuery {
    /// Hold the answer until the refresh ends, for at most this long.
    pub wait_ms: u64,
    /// Also answer once every table that is not blocked has the new blocks.
    pub until_extended: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RefreshStatus {
    pub run: RunId,
    /// It fails if a table is blocked.
    pub state: RunState,
    pub user: UserName,
    pub submitted_at: UnixMillis,
    pub ended_at: Option<UnixMillis>,
    /// Why it could not go on at all, as when one of its tables was dropped.
    pub error: Option<Problem>,
    /// It is an [apply](super::apply), whose own status says more.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_apply: bool,
    /// The earlier refresh with the same request that does what this one has left until other runs have ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub continued_by: Option<RunId>,
    #[serde(flatten)]
    pub progress: Refreshed,
}

impl RefreshStatus {
    /// Whether all that is left to do waits for other runs, and keeps no new block from any table.
    pub fn is_extended(&self) -> bool {
        let states = || self.progress.tables.iter().map(|it| it.state);
        states().any(|it| it == TableState::Extended)
            && states().all(|it| !matches!(it, TableState::Waiting | TableState::Running))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Refreshed {
    /// Inputs first. Imports are not listed.
    pub tables: Vec<TableRefresh>,
    /// Tables downstream that the caller may not write.
    pub left_out: Vec<TableName>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TableRefresh {
    pub table: TableName,
    pub state: TableState,
    /// The bundles that have been computed and committed. In a dry run, all that might be.
    pub bundles: u64,
    /// Those of them whose rows came out the same.
    pub unchanged: u64,
    /// Further bundles that were not computed, since nothing that they had looked for had changed.
    pub spared: u64,
    /// The runs that the refresh has started in this table.
    pub runs: Vec<RunId>,
    /// Blocks that only some of its inputs have yet. They are not due.
    pub later: BlockSet,
    pub blocked_by: Option<Problem>,
    /// Which runs it waits for, and why.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waits_for: Option<String>,
}

impl TableRefresh {
    pub fn waiting(table: TableName) -> Self {
        let (bundles, unchanged, spared, runs, later, blocked_by, waits_for) = Default::default();
        Self {
            table,
            state: TableState::Waiting,
            bundles,
            unchanged,
            spared,
            runs,
            later,
            blocked_by,
            waits_for,
        }
    }
}

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum TableState {
    /// It is stale, or something is writing it or its inputs.
    Waiting,
    Running,
    /// It has the new blocks. Its other bundles are left until runs on it or above it have ended.
    Extended,
    Fresh,
    Blocked,
}

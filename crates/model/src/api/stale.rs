//! What is out of date, and how to bring it up to date. The catalog serves it.
//!
//! | Request | Body | Answer |
//! |---|---|---|
//! | `GET /api/v1/stale` | [`StaleQuery`] | a list of [`Stale`] |
//! | `GET /api/v1/tables/{table}/refresh` | [`RefreshQuery`] | [`RefreshPlan`] |
//! | `GET /api/v1/tables/{table}/downstream` | | a list of [`Dependent`], each after those that it reads |

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{BlockRange, BundleSet, Problem, RunId, TableName};

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct StaleQuery {
    /// By default, every table.
    #[param(value_type = Option<String>)]
    pub table: Option<TableName>,
}

/// Consecutive bundles that are out of date for one reason.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stale {
    pub table: TableName,
    pub blocks: BlockRange,
    pub cause: Cause,
    pub reason: String,
}

/// A bundle is listed under the first of these that holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// A run or a rollback set out to replace its rows, and did not.
    HalfRewritten,
    /// It was made from only some of its blocks, and the sources now have more.
    Partial,
    InputChanged,
    /// A table that it saw whole has lost or changed rows.
    LookupChanged,
    OlderFunction,
    /// The sources have it, and the table does not.
    Missing,
    /// The table lacks it, and so does a source that has blocks on both sides.
    Gap,
    /// A table that it saw whole has only gained rows. They may or may not match any of its own.
    LookupGrown,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct RefreshQuery {
    /// Also redo the bundles whose lookups have only grown.
    pub lookups: bool,
    /// Accept gaps in the sources.
    pub skip_gaps: bool,
}

/// What a refresh of one table would do now.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RefreshPlan {
    pub stale: Vec<Stale>,
    /// The run that brought the table's latest function. A source has none.
    pub function: Option<RunId>,
    /// That run's options, beyond those that come with its function.
    pub allow_shrink: bool,
    pub priority: i8,
    /// Those to run it over.
    pub bundles: BundleSet,
    /// Stale bundles that must wait, because the sources lack some of their blocks.
    pub waiting: BundleSet,
    /// Why other stale bundles cannot be refreshed.
    pub obstacle: Option<Problem>,
    /// Unclosed runs that could still write the table or its inputs. Plan again once they have ended.
    pub writers: Vec<RunId>,
}

/// A table, or one that is made from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Dependent {
    pub table: TableName,
    /// What its latest function reads.
    pub reads: Vec<TableName>,
    /// Whether the caller may write it.
    pub writable: bool,
}

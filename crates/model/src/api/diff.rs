//! How rows differ, served by the scheduler.
//!
//! | Request | Body | Answer |
//! |---|---|---|
//! | `PUT /api/v1/diffs/{id}` | [`Compare`], with [`DiffQuery`] | [`Diff`]. Repeat it until that is `done` |

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use strum::Display;
use utoipa::{IntoParams, ToSchema};

use crate::{BundleSet, RunId, TableName};

/// The most sample rows that were removed, and likewise added.
pub const SAMPLES: usize = 5;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Compare {
    /// What each of its commits replaced, with what that put there.
    Run(RunId),
    Tables {
        old: TableName,
        new: TableName,
    },
}

#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct DiffQuery {
    /// Hold the answer until it is done, for at most this long.
    pub wait_ms: u64,
}

/// Rows are compared whole, and each repeat counts. So a changed row is removed and added.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Diff {
    /// Until then, the rest is only what has been found so far.
    pub done: bool,
    /// All that either side has.
    pub bundles: u64,
    /// Not read, since their digests or their files are the same.
    pub bundles_skipped: u64,
    pub bundles_pending: u64,
    pub bundles_changed: u64,
    /// The blocks of the changed bundles.
    pub blocks: BundleSet,
    pub rows_added: u64,
    pub rows_removed: u64,
    /// Those of either side. A side that lacks one is null in it.
    pub columns: Vec<String>,
    /// Those in which, within a block, one value has taken the place of another.
    pub columns_changed: Vec<String>,
    pub columns_added: Vec<String>,
    pub columns_removed: Vec<String>,
    /// Their values are compared as text.
    pub columns_retyped: Vec<String>,
    /// The first few rows that were removed and added, in block order.
    pub samples: Vec<Sample>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Sample {
    pub change: Change,
    pub block: u64,
    /// Each column's value as text, cut short if it is long.
    pub row: BTreeMap<String, Option<String>>,
}

#[derive(
    Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Change {
    Removed,
    Added,
}

impl Change {
    /// That of a row which only the old side has, and only the new one.
    pub const BY_SIDE: [Self; 2] = [Self::Removed, Self::Added];
}

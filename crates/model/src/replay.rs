//! Replays: one job makes a bundle's rows by applying the functions of several runs in turn.
//!
//! Steps are oldest first, and a bundle goes through those that include it. Only the last one's
//! output is committed.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::job::DataFile;
use crate::plan::{Function, Splitting};
use crate::schema::Column;
use crate::table::TablePin;
use crate::{BundleId, BundleSet, RunId, TableName, UnixMillis};

/// A step as the catalog knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedStep {
    pub run: RunId,
    pub bundles: BundleSet,
    /// Those that the run was opened with.
    pub columns: Vec<Column>,
    pub sources: Vec<PlannedSource>,
}

/// What is left of a table that a run read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedSource {
    /// What the function calls it.
    pub name: TableName,
    /// It is the run's own target, so the step before can make its rows.
    pub is_own: bool,
    /// The version that the run read, unless that has expired.
    pub as_read: Option<TablePin>,
    /// The files that repairs have since made for bundles of that version, in block order.
    pub repaired: Vec<DataFile>,
    /// What a new run would read in its place, if that is anything else.
    pub present: Option<TablePin>,
}

impl PlannedSource {
    pub fn pins(&self) -> impl Iterator<Item = &TablePin> {
        self.as_read.iter().chain(&self.present)
    }
}

/// One run's function, with all that its [`crate::plan::RunPlan`] fixed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplayStep {
    pub run: RunId,
    pub bundles: BundleSet,
    pub function: Function,
    pub lock: Option<String>,
    pub splitting: Splitting,
    /// In the function's order, and under its names.
    pub sources: Vec<StepSource>,
    pub columns: Vec<Column>,
    pub block_column: String,
    pub submitted_at: UnixMillis,
    #[schema(value_type = Object)]
    pub task_timeout: Duration,
}

impl ReplayStep {
    /// Whether it needs no step before it.
    pub fn can_start(&self) -> bool {
        self.sources.iter().all(|it| it.is_retained || !it.is_own)
    }
}

/// A [`PlannedSource`], with the columns that its run saw.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StepSource {
    /// The run's own.
    pub pin: TablePin,
    pub is_own: bool,
    pub is_retained: bool,
    pub repaired: Vec<DataFile>,
    pub present: Option<TablePin>,
}

impl StepSource {
    /// Those that can be read.
    pub fn pins(&self) -> impl Iterator<Item = &TablePin> {
        self.is_retained.then_some(&self.pin).into_iter().chain(&self.present)
    }

    /// Empty unless the bundle has been repaired.
    pub fn repaired_in(&self, bundle: BundleId) -> &[DataFile] {
        let before = |block| self.repaired.partition_point(|file| file.blocks.start < block);
        &self.repaired[before(bundle.blocks().start)..before(bundle.blocks().end)]
    }
}

//! What has been undone, and what is out of date. The catalog serves it.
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

use super::runs::Counts;
use super::tables::TableSummary;
use crate::table::TableVersion;
use crate::{BlockRange, BundleSet, TableName};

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

/// The most runs in one [`FatesQuery`], so that its address stays short enough for any proxy.
pub const MAX_FATES: usize = 50;

#[derive(Clone, Debug, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FatesQuery {
    /// Up to 50 IDs, with commas between them.
    pub runs: String,
}

/// What has become of a run's work.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Fate {
    /// The name that its table has now. Null if that was dropped or replaced.
    pub table: Option<TableName>,
    pub undone: Option<Undone>,
    /// Its bundles that are committed or superseded. A status that counts more was read from a
    /// scheduler's state that is newer than the catalog's.
    pub settled: u64,
}

impl Undone {
    /// For a run with these `counts`, of which the catalog has since told this `fate`, or none.
    pub fn of(counts: &Counts, fate: Option<Fate>) -> Option<Self> {
        let (undone, settled) = fate.map_or((None, 0), |it| (it.undone, it.settled));
        let reason = "the catalog has gone back to a state that lacks commits of it".to_owned();
        undone.or((settled < counts.committed + counts.superseded).then_some(Self { reason }))
    }
}

/// Where a run can be finished or mended without replacing a newer run's rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Remains {
    /// The name that its table has now.
    pub table: TableName,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_whose_commits_the_catalog_lacks_is_undone() {
        let counts = Counts { committed: 2, superseded: 1, ..Counts::default() };
        let fate = |settled| Some(Fate { table: None, undone: None, settled });
        let undone = [None, fate(2), fate(3), fate(4)].map(|it| Undone::of(&counts, it).is_some());
        assert_eq!(undone, [true, true, false, false]);
    }
}

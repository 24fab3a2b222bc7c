//! Repairs, which are submitted as [runs](super::runs).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::runs::BlockBounds;
use super::tables::Written;
use crate::{BlockRange, BundleSet, RunId, TableName};

/// Makes new files of the rows that a run committed. It changes no row, and no table's history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Repair {
    pub run: RunId,
    /// The name that the run's table has now.
    pub table: TableName,
    /// Empty means wherever the table has that run's rows.
    #[serde(default)]
    pub blocks: Vec<BlockBounds>,
}

impl Repair {
    /// One for each series of runs behind the `damaged` bundles of a table that is so `written`.
    pub fn of_damage(table: &TableName, written: &[Written], damaged: &BundleSet) -> Vec<Self> {
        let mut by_basis = BTreeMap::<_, Vec<_>>::new();
        for Written { blocks, run, refreshed_by, beneath, .. } in written {
            let maker = refreshed_by.as_ref().unwrap_or(run);
            by_basis.entry((maker, beneath)).or_default().push(*blocks);
        }
        let bounds = |it: &BlockRange| BlockBounds { start: Some(it.start), end: Some(it.end) };
        let repairs = by_basis.into_iter().map(|((run, _), ranges)| {
            let bundles = BundleSet::covering(ranges).intersection(damaged);
            let blocks = bundles.ranges().iter().map(bounds).collect();
            Self { run: run.clone(), table: table.clone(), blocks }
        });
        repairs.filter(|it| !it.blocks.is_empty()).collect()
    }

    /// Those that `blocks` name.
    pub fn bundles(&self) -> BundleSet {
        BundleSet::covering(self.blocks.iter().map(|it| it.widest()))
    }

    pub fn command(&self) -> String {
        let Self { run, table, .. } = self;
        format!("rebundle redo {run} --into {table} {} --repair", self.bundles().as_options())
    }
}

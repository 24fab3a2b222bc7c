//! Stages: how one run groups or orders rows across bundles.
//!
//! Every row that a stage gives has a *place*, which is its block or the bucket of its key's hash.
//! A task of a later stage takes the rows of one range of places. The last stage is the run's
//! ordinary jobs. The others write *partials*: files that only this run reads.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::job::DataFile;
use crate::{BUNDLE_BLOCKS, BlockRange, BundleId, TableName, UnixMillis};

/// As many as a bundle has blocks, so that the one job of a whole table counts its positions in them.
pub const BUCKETS: u64 = BUNDLE_BLOCKS;
/// The bundle that holds all rows of a table with no block column.
pub const WHOLE_TABLE: BundleId = BundleId(0);
/// The most jobs that a stage before the last has.
pub const MAX_STAGE_JOBS: u64 = 1000;
/// Its first block is past every 64-bit signed number, so no table has it.
const FIRST_PARTIAL: u64 = 10_000_000_000_000_000;

/// What a stage's tasks divide among them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Cut {
    /// Each takes some whole bundles in a row.
    Blocks,
    /// Each takes a range of `0..BUCKETS`. Rows with no key are in bucket 0.
    Keys,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stage {
    pub cut: Cut,
    /// The run's sources of which a task scans its own blocks.
    pub tables: Vec<TableName>,
    /// The earlier stages that it reads, whose rows are placed by its own cut.
    pub inputs: Vec<usize>,
    /// It only copies its one input, so that each place lies in one file. It is left out if that
    /// has few files, which are then read in the place of its own.
    pub gathers: bool,
    /// Its rows have no places: each task that reads it gets them all.
    pub broadcasts: bool,
    /// It sends what each bundle tells the others of its keys. Beyond the [`Wanted`] blocks, it may tell
    /// that for many bundles at once, and leave out the keys that those blocks lack.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub summarises: bool,
    /// It is the last, and no later block of any source has a say in a bundle's rows.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub looks_back: bool,
}

/// Whether the result has no block column, so that one commit replaces all of it.
pub fn make_whole_table(stages: &[Stage]) -> bool {
    stages.last().is_some_and(|last| last.cut == Cut::Keys)
}

/// What a task of a run with stages computes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageTask {
    pub stage: usize,
    pub places: BlockRange,
    /// For each of [`Stage::inputs`], the files that have any of those places, in the order of
    /// their jobs. A partial's [`DataFile::blocks`] are its places.
    pub partials: Vec<Vec<DataFile>>,
    /// None stands for all blocks.
    #[serde(default)]
    pub wanted: Option<Wanted>,
    /// What `now()` returns, if not the run's time. A repair's bundles may be of several days.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub now: Option<UnixMillis>,
}

/// The bundles that a run computes. Its partials may lack what any other would need.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wanted {
    pub blocks: BlockRange,
    /// The task's inputs have their files too.
    pub has_files: bool,
}

/// The cause of a job's failure, if its bundle is not [`Wanted`] and must be computed after all.
pub const NOT_SPARED: &str = "the table no longer has the rows that this refresh meant to keep";

impl StageTask {
    pub fn wanted_blocks(&self) -> BlockRange {
        self.wanted.map_or(BlockRange { start: 0, end: u64::MAX }, |it| it.blocks)
    }
}

impl BundleId {
    /// Names a job of a stage before the last, where another job's ID has its bundle.
    pub fn of_partial(stage: usize, job: usize) -> Self {
        Self(FIRST_PARTIAL + stage as u64 * MAX_STAGE_JOBS + job as u64)
    }

    /// The stage and the job that it names, if it is no bundle.
    pub fn as_partial(self) -> Option<(usize, usize)> {
        let number = self.0.checked_sub(FIRST_PARTIAL)?;
        Some(((number / MAX_STAGE_JOBS) as usize, (number % MAX_STAGE_JOBS) as usize))
    }
}

//! Runs, served by the scheduler.
//!
//! | Request | Body | Answer |
//! |---|---|---|
//! | `PUT /api/v1/runs/{run}` | [`Submit`], and a [reservation](super::reservations) | [`RunStatus`], once the run is accepted |
//! | `POST /api/v1/dry-run` | [`FunctionRun`] | [`DryRun`] |
//! | `GET /api/v1/runs` | [`ListQuery`] | a list of [`RunStatus`], newest first |
//! | `GET /api/v1/runs/{run}` | [`StatusQuery`] | [`RunStatus`] |
//! | `GET /api/v1/runs/{run}/bundles/{first_block}` | | [`BundleDetail`] |
//! | `GET /api/v1/runs/{run}/map` | | a list of [`Stretch`] |
//! | `GET /api/v1/runs/{run}/function` | | a [`FunctionRun`] that would run it again |
//! | `GET /api/v1/runs/{run}/columns` | | a list of [`Column`]: what its function returns |
//! | `GET /api/v1/runs/{run}/logs` | | [`RunLogs`] |
//! | `POST /api/v1/runs/{run}/cancel` | a [revision](super::revisions) | [`Cancelled`], once recorded |
//! | `POST /api/v1/runs/{run}/resume` | a [revision](super::revisions) | [`RunStatus`], once recorded |
//! | `POST /api/v1/runs/{run}/close` | a [revision](super::revisions) | [`RunStatus`], once it holds no table |

use std::time::Duration;

use serde::{Deserialize, Serialize};
use strum::Display;
use utoipa::{IntoParams, ToSchema};

use super::repair::Repair;
use super::reservations::Withdrawal;
use crate::diff::Diff;
use crate::inspection::Unproven;
use crate::plan::{Function, Splitting};
use crate::schema::Column;
use crate::worker_link::Failure;
use crate::{BlockRange, BundleSet, JobId, RunId, RunSeq, TableName, UnixMillis, UserName};

/// The most bytes in a function's text and ABI files together.
pub const MAX_FUNCTION_BYTES: usize = 4 << 20;
/// The most bundles in one run.
pub const MAX_RUN_BUNDLES: u64 = 1_000_000;
/// The most runs that one listing goes back. The whole history would not fit in memory for long.
pub const MAX_LISTED_RUNS: usize = 1000;

/// The same run ID with an equal body attaches to the run. With another body it is refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[expect(clippy::large_enum_variant, reason = "there is one for each request")]
pub enum Submit {
    Function(FunctionRun),
    Rollback(RunId),
    /// Undoes all that later runs have done to the table that `to` wrote.
    Restore {
        table: TableName,
        to: RunId,
    },
    Repair(Repair),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FunctionRun {
    pub function: Function,
    pub into: TableName,
    /// SQL needs none.
    #[serde(default)]
    pub from: Vec<TableName>,
    /// Empty means all of the source.
    #[serde(default)]
    pub blocks: Vec<BlockBounds>,
    #[serde(default)]
    pub skip_gaps: bool,
    /// Lets the run lose nine tenths of the rows in its range, or more.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_shrink: bool,
    /// Lets the run replace rows that were made from another chain.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_other_chain: bool,
    /// Writes new files even for bundles whose rows are unchanged.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub rewrite: bool,
    /// Accepts SQL whose rows depend on where bundles end, such as a total by address.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub per_bundle: bool,
    #[serde(default)]
    pub evolve_schema: bool,
    /// Columns of the target that the function need not return. They are then null in its bundles,
    /// none of which may have them now.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub null_if_missing: Vec<String>,
    /// The output's block column. Defaults to the target's, or to `block_number`.
    #[serde(default)]
    pub block_column: Option<String>,
    /// Orders one user's runs. Higher goes first.
    #[serde(default)]
    pub priority: i8,
    #[serde(default, with = "humantime_serde")]
    #[schema(value_type = Option<String>, example = "10m")]
    pub task_timeout: Option<Duration>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub redo: Option<Redo>,
    /// The columns of each key that no two rows may share. The table keeps it once the run is done.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unique: Vec<Vec<String>>,
    /// SQL conditions that must be true of every row. The table keeps these too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub check: Vec<String>,
    /// Ends the checks that the table has kept so far.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub drop_checks: bool,
    /// Changes nothing. Its status counts the rows that it would add and remove.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub diff: bool,
}

/// Says that a run applies an earlier one's function again, to the tables which that one read.
///
/// It is refused where it would apply an update twice, or where a newer run has yet to write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Redo {
    pub run: RunId,
    /// Refuse unless `into` is the table that `run` wrote.
    #[serde(default)]
    pub same_table: bool,
    /// Refuse to replace the rows of a newer run.
    #[serde(default)]
    pub spare_newer: bool,
    /// Where `blocks` are that run's bundles, ask for all that it asked for, future blocks too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub same_blocks: bool,
}

impl Redo {
    pub fn of(run: RunId) -> Self {
        Self { run, same_table: false, spare_newer: false, same_blocks: false }
    }

    /// For a table that has `columns`, of which the run `made` some.
    pub fn command(&self, bundles: &BundleSet, columns: &[Column], made: &[Column]) -> String {
        let mut command = format!("rebundle redo {} {}", self.run, bundles.as_options());
        let added = columns.iter().filter(|it| made.iter().all(|own| own.name != it.name));
        for name in added.flat_map(|it| shlex::try_quote(&it.name)) {
            command += &format!(" --null-if-missing {name}");
        }
        command
    }
}

impl FunctionRun {
    /// With no options.
    pub fn new(function: Function, into: TableName) -> Self {
        Self {
            function,
            into,
            from: Vec::new(),
            blocks: Vec::new(),
            skip_gaps: false,
            allow_shrink: false,
            allow_other_chain: false,
            rewrite: false,
            per_bundle: false,
            evolve_schema: false,
            null_if_missing: Vec::new(),
            block_column: None,
            priority: 0,
            task_timeout: None,
            redo: None,
            unique: Vec::new(),
            check: Vec::new(),
            drop_checks: false,
            diff: false,
        }
    }

    /// The columns of `target` that `output` lacks, and may.
    pub fn left_null(&self, mut target: Vec<Column>, output: &[Column]) -> Vec<Column> {
        target.retain(|Column { name, .. }| {
            self.null_if_missing.contains(name) && output.iter().all(|given| given.name != *name)
        });
        target
    }
}

/// Blocks `[start, end)`. A missing bound is the source's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BlockBounds {
    pub start: Option<u64>,
    pub end: Option<u64>,
}

impl BlockBounds {
    /// All the blocks that they could come to.
    pub fn widest(self) -> BlockRange {
        BlockRange { start: self.start.unwrap_or(0), end: self.end.unwrap_or(u64::MAX) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DryRun {
    /// None if the output has no block column, and replaces its table whole.
    pub bundles: BundleSet,
    pub skipped_gaps: BundleSet,
    /// Why some bundles must keep every row that they have. Nothing is committed until workers have found that they do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unproven: Option<Box<Unproven>>,
    /// An estimate, from the sample.
    pub bytes_to_read: u64,
    /// The tables that are read whole, and not by the bundle. That estimate leaves out those that are only looked up.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub read_whole: Vec<TableName>,
    pub splitting: Splitting,
    pub plan: String,
    pub columns: Vec<Column>,
    pub sample: Vec<Vec<Option<String>>>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
pub struct StatusQuery {
    /// Include every bundle.
    pub bundles: bool,
    /// Hold the answer until the run ends, for at most this long.
    pub wait_ms: u64,
}

#[derive(Clone, Copy, Debug, Deserialize, IntoParams)]
#[serde(default)]
pub struct ListQuery {
    /// Only this many of the newest runs, and any older one that has not ended. 1,000 is both the
    /// default and the limit.
    pub newest: usize,
    /// Only runs with a lower `seq`. For the next page, give that of the last of the `newest`.
    pub before: RunSeq,
}

impl Default for ListQuery {
    fn default() -> Self {
        Self { newest: MAX_LISTED_RUNS, before: RunSeq(u64::MAX) }
    }
}

impl ListQuery {
    /// What to ask after this query has given `page`, if there are older runs.
    pub fn next(self, page: &[RunStatus]) -> Option<Self> {
        let before = page.get(self.newest.checked_sub(1)?)?.seq;
        (before > RunSeq(1)).then_some(Self { before, ..self })
    }
}

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum RunState {
    Queued,
    /// Also while a cancelled or failing run settles what it sealed.
    Running,
    Done,
    Failed,
    Cancelled,
}

impl RunState {
    pub fn has_ended(self) -> bool {
        !matches!(self, Self::Queued | Self::Running)
    }
}

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum BundleState {
    Pending,
    Running,
    Committing,
    Unresolved,
    Committed,
    Superseded,
    Failed,
}

/// `total` is the sum of the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Counts {
    pub total: u64,
    pub pending: u64,
    pub running: u64,
    pub committing: u64,
    pub unresolved: u64,
    pub committed: u64,
    pub superseded: u64,
    pub failed: u64,
}

impl Counts {
    /// Every count but `total`, in the order of a bundle's life.
    pub fn by_state(&self) -> [(BundleState, u64); 7] {
        [
            (BundleState::Pending, self.pending),
            (BundleState::Running, self.running),
            (BundleState::Committing, self.committing),
            (BundleState::Unresolved, self.unresolved),
            (BundleState::Committed, self.committed),
            (BundleState::Superseded, self.superseded),
            (BundleState::Failed, self.failed),
        ]
    }
}

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum WaitingFor {
    Admission,
    Slots,
    Catalog,
    Store,
    /// The store is answering 503 or 429.
    StoreThrottling,
    /// Every worker has failed it by a fault of its own. The run's logs say which.
    FitWorker,
    /// Its commits need files read, and no worker is connected.
    Worker,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RunStatus {
    pub run: RunId,
    pub state: RunState,
    pub user: UserName,
    pub table: TableName,
    pub seq: RunSeq,
    pub digest: String,
    /// It is a rollback or a restore: it puts earlier rows back, and makes none.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub restores: bool,
    /// For a repair, the run whose files it makes again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub repairs: Option<RunId>,
    /// For a diff, what it has found so far. Its `committed` bundles are those that it has compared.
    #[serde(flatten)]
    #[schema(value_type = Diff)]
    pub diff: Option<Box<Diff>>,
    pub counts: Counts,
    /// Committed bundles that kept their files, because their rows were equal.
    #[serde(default)]
    pub unchanged: u64,
    /// Bundles that `skip_gaps` left out of the run, and so of its counts.
    #[serde(default)]
    pub skipped: u64,
    /// Why some bundles must keep every row that they have. Nothing is committed until workers have found that they do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unproven: Option<Box<Unproven>>,
    /// Which pruned blocks it leaves as they are, or how a Python file could run faster. Only the answer to its submit has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub advice: Option<String>,
    /// Rows in committed bundles.
    pub rows: u64,
    /// Rows that its range had before it, but for bundles that newer runs held. Null for a run
    /// that was accepted before they were counted.
    pub rows_before: Option<u64>,
    /// The rows that it would have left, if it failed for want of `allow_shrink`.
    pub rows_refused: Option<u64>,
    /// Bundles beyond its sources' end, which a reorg has orphaned. It removes them once it is done, and
    /// a diff counts them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub orphaned: Option<crate::catalog_link::Orphaned>,
    /// Pending bundles that are computed, and wait until the run has made a tenth of `rows_before`.
    #[serde(default)]
    pub held_back: u64,
    pub submitted_at: UnixMillis,
    pub ended_at: Option<UnixMillis>,
    /// It was cancelled or has failed, and starts no more work, but has not ended yet.
    pub stopping: bool,
    /// Whether it has ended, and `resume` would be accepted.
    pub resumable: bool,
    /// How many cancels and resumes it has been given.
    pub revision: u64,
    /// 1 is next.
    pub queue_position: Option<u64>,
    pub waiting_for: Option<WaitingFor>,
    /// While it groups or orders rows across bundles, before it can write any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stage: Option<StageProgress>,
    /// This and `seconds_left` are null after half a minute without progress.
    pub bundles_per_second: Option<f64>,
    pub seconds_left: Option<f64>,
    /// Failed bundles, grouped by cause.
    pub errors: Vec<ErrorGroup>,
    pub work: Work,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bundles: Option<Vec<BundleStatus>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StageProgress {
    /// From 1 to `stages`.
    pub number: usize,
    pub stages: usize,
    pub tasks: usize,
    pub done: usize,
}

/// What a cancel found under its ID.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum Cancelled {
    Run(Box<RunStatus>),
    NotAccepted(Withdrawal),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorGroup {
    /// The first failure with this cause.
    pub failure: Failure,
    pub bundles: BundleSet,
}

/// What a run has cost so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Work {
    pub slot_ms: u64,
    /// Slot time whose results were lost or ignored.
    pub redone_ms: u64,
    pub bytes_read: u64,
    pub bytes_written: u64,
    /// Bundles that a refresh did not compute, since nothing that they had looked for had changed.
    #[serde(default)]
    pub spared: u64,
    /// Bundles that were ever unresolved, the longest wait of any, and the 99th percentile.
    pub ever_unresolved: u64,
    pub longest_unresolved_ms: u64,
    pub p99_unresolved_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BundleStatus {
    pub first_block: u64,
    pub state: BundleState,
    pub job: JobId,
    pub attempts: u32,
    pub rows: Option<u64>,
    /// A newer run that has since overwritten this committed bundle.
    pub replaced_by: Option<RunId>,
    /// The catalog did not answer, so `replaced_by` says nothing.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub replaced_by_unknown: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BundleDetail {
    #[serde(flatten)]
    pub status: BundleStatus,
    pub commits_sent: u32,
    pub asks_sent: u32,
    pub error: Option<Failure>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RunLogs {
    pub entries: Vec<LogEntry>,
    /// Output beyond the cap.
    pub dropped_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LogEntry {
    pub job: JobId,
    pub text: String,
}

/// Consecutive bundles in one state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stretch {
    pub blocks: BlockRange,
    pub state: BundleState,
}

//! The records of a run, and what the API shows of them.

use std::time::Duration;

use itertools::Itertools;
use rebundle_model::api::runs::{Counts, ErrorGroup, Redo, RunState, RunStatus, Work};
use rebundle_model::catalog_link::{Opened, Orphaned, RequestId};
use rebundle_model::chains::Clearance;
use rebundle_model::checks::Checks;
use rebundle_model::diff::Diff;
use rebundle_model::flow::Flow;
use rebundle_model::inspection::Unproven;
use rebundle_model::plan::{Function, Language, Splitting};
use rebundle_model::refresh::Mandate;
use rebundle_model::replay::{Mended, ReplayStep};
use rebundle_model::schema::Column;
use rebundle_model::slot_link::ColumnsRead;
use rebundle_model::stages::{self, Stage};
use rebundle_model::state::Change;
use rebundle_model::table::TablePin;
use rebundle_model::{
    BlockRange, BundleId, BundleSet, RunId, RunSeq, TableId, TableName, UnixMillis, UserName,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::job::FailureRecord;
use super::{live_key, put};
use crate::Order;
use crate::meter::Histogram;

/// The small, changing part of a run.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub(crate) struct Header {
    pub run: RunId,
    pub user: UserName,
    pub target: TableName,
    pub digest: String,
    /// It is a rollback or a restore. Format 1 did not say.
    #[serde(default)]
    pub restores: bool,
    /// The stopped runs that it closes once it starts. To resume one of them before that closes it instead.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub undoes: Vec<RunId>,
    /// For a repair, the run whose files it makes again. It writes no rows, so it is no other run's rival.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub repairs: Option<RunId>,
    /// It replays a recipe for a refresh. Its commits give way to any other run's, so it is no rival either.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub remakes: bool,
    /// For a diff, what its settled bundles add up to.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub diff: Option<Box<Diff>>,
    /// SHA-256 of the submit's body, which a repeated submit must match.
    pub fingerprint: String,
    /// Also the recorded order of submits.
    pub submit: RequestId,
    /// The sequence number that it asks for.
    #[serde(default)]
    pub reserved: Option<RunSeq>,
    pub submitted_at: UnixMillis,
    pub priority: i8,
    /// Bundles that were left out as gaps. Format 1 did not count them.
    #[serde(default)]
    pub skipped: u64,
    /// None until the catalog has opened the run.
    pub opened: Option<Opened>,
    /// It has been admitted before, so it goes ahead of runs that have not.
    pub started: bool,
    pub stop: Option<Stop>,
    /// Its cancels and resumes so far, and the last. One that changed nothing counts too, or a
    /// resume that was on its way could undo a later cancel of a run that had already stopped.
    pub revision: u64,
    pub last_order: Option<Order>,
    /// Bundles that newer runs, since ended, committed in the same table.
    pub overtaken: BundleSet,
    /// It may seal no files until the catalog has released it.
    #[serde(default)]
    pub guarded: bool,
    /// The catalog has released it once. It is guarded again if an older run may have added rows since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_released: bool,
    /// Nor until its watched bundles have passed their trial.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_trial: bool,
    /// The catalog has said which those are, by the present rules. Otherwise all of them are watched.
    #[serde(default)]
    pub has_forecast: bool,
    /// Why some of them must keep every row.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unproven: Option<Box<Unproven>>,
    pub cost: Cost,
    pub summary: Option<Summary>,
    /// Forbids resuming. Durable before the close is sent.
    pub closing: bool,
}

/// Why a run takes no new work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Stop {
    Cancelled,
    FailsEverywhere,
    /// It would have left only these rows.
    Shrinks {
        rows: u64,
    },
    /// It would have lost rows where an input may have a hole.
    LosesRows,
}

impl Stop {
    /// Resuming would only make the same rows again.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Shrinks { .. } | Self::LosesRows)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub(crate) struct Cost {
    pub work: WorkRecord,
    pub unresolved_waits: Histogram,
    pub logged_bytes: u64,
    pub dropped_log_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub(crate) struct WorkRecord {
    pub slot_ms: u64,
    pub redone_ms: u64,
    pub bytes_read: u64,
    pub bytes_written: u64,
    #[serde(default)]
    pub spared: u64,
    pub ever_unresolved: u64,
    pub longest_unresolved_ms: u64,
}

/// All that is remembered of an ended run's bundles.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub(crate) struct Summary {
    pub state: Ending,
    pub ended_at: UnixMillis,
    pub counts: CountsRecord,
    #[serde(default)]
    pub unchanged: u64,
    pub rows: u64,
    pub errors: Vec<ErrorGroupRecord>,
    pub committed: BundleSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Ending {
    Done,
    Failed,
    Cancelled,
}

/// An ended run has no bundle at work.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub(crate) struct CountsRecord {
    pub total: u64,
    pub pending: u64,
    pub committed: u64,
    pub superseded: u64,
    pub failed: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub(crate) struct ErrorGroupRecord {
    failure: FailureRecord,
    bundles: BundleSet,
}

/// The large part of a run, of which only its meaning can change.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub(crate) struct Spec {
    pub bundles: BundleSet,
    pub purpose: Purpose,
    #[serde(default)]
    pub allowed: Allowed,
}

/// The guards that its request lifted, which a run that mends it has to lift too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub(crate) struct Allowed {
    pub shrink: bool,
    pub other_chain: bool,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Purpose {
    Function(Box<FunctionSpec>),
    Rollback(RunId),
    Restore(RunId),
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub(crate) struct FunctionSpec {
    pub function: Function,
    /// The [meaning](rebundle_model::plan::Dialect::meaning) that its results were made under.
    #[serde(default)]
    pub meaning: u32,
    pub lock: Option<String>,
    pub splitting: Splitting,
    /// It is Python with a `SOURCE`. That can share a scan, but only of a whole bundle.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_query: bool,
    /// It is a Python `transform` without a `SOURCE`, whose calls can be cut from a shared scan.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub transforms_table: bool,
    pub sources: Vec<TablePin>,
    /// The tables that every job reads all of.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub whole: Vec<TablePin>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub staging: Option<Staging>,
    pub columns: Vec<Column>,
    /// As in its [check](rebundle_model::slot_link::Checked).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stamps: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub flow: Option<Flow>,
    #[serde(default, skip_serializing_if = "ColumnsRead::is_empty")]
    #[schema(value_type = BTreeMap<TableId, Vec<String>>)]
    pub columns_read: ColumnsRead,
    /// The target's other columns. The run's files leave them out, so they read as null.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left_null: Vec<Column>,
    pub block_column: String,
    /// Whether the submit said so. Only a later run of the same function asks.
    #[serde(default = "saw_one_bundle")]
    pub per_bundle: bool,
    #[serde(default)]
    pub rewrite: bool,
    pub evolve_schema: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clearance: Option<Clearance>,
    #[serde(flatten)]
    pub ends: rebundle_model::ends::Ends,
    #[serde(default, skip_serializing_if = "BundleSet::is_empty")]
    pub watched: BundleSet,
    pub new_table: TableId,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mandate: Option<Mandate>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub redo: Option<RedoRecord>,
    /// For a redo, those that its function is also known by.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_digests: Vec<String>,
    #[schema(value_type = Object)]
    pub task_timeout: Duration,
    /// As in [`rebundle_model::plan::RunPlan`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replay: Vec<ReplayStep>,
    /// For the repair of a function with stages, the time that its rows were made with.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub now: Option<UnixMillis>,
    #[serde(default, skip_serializing_if = "Mended::is_empty")]
    #[schema(value_type = BTreeMap<String, rebundle_model::replay::Mend>)]
    pub mended: Mended,
    /// Its own, and those that its table kept.
    #[serde(default, skip_serializing_if = "Checks::is_empty")]
    pub checks: Checks,
    /// For a diff, the table that it would have written, if that exists.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub compared: Option<TablePin>,
}

/// Every function did, until a spec had to say so.
fn saw_one_bundle() -> bool {
    true
}

impl FunctionSpec {
    /// A function that sees a bundle whole may need all of a slot's memory.
    pub fn can_share(&self) -> bool {
        let is_sql = self.function.language == Language::Sql || self.has_query;
        self.is_transform() || is_sql && self.splitting != Splitting::Never
    }

    pub fn is_transform(&self) -> bool {
        self.transforms_table && self.replay.is_empty()
    }

    pub fn is_remake(&self) -> bool {
        matches!(self.mandate, Some(Mandate::Refresh(_)))
    }

    /// Every version that it reads.
    pub fn pins(&self) -> impl Iterator<Item = &TablePin> {
        self.sources.iter().chain(&self.whole).chain(&self.compared)
    }

    /// The tables that give its bundles their blocks, and those that each bundle rests on all of.
    pub fn lineage(&self) -> (Vec<TablePin>, Vec<TablePin>) {
        let Some(staging) = &self.staging else {
            return (self.sources.clone(), self.whole.clone());
        };
        let own = if staging.makes_whole_table() { Vec::new() } else { self.sources.clone() };
        (own, self.pins().unique_by(|it| it.id).cloned().collect())
    }

    /// A run may have been opened with the columns that it leaves null, too.
    pub fn writes(&self, column: &Column) -> bool {
        self.left_null.iter().all(|it| it.name != column.name)
    }
}

/// A run's stages, and how far they have been divided.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Staging {
    pub stages: Vec<Stage>,
    /// From the first bundle of any source to the last.
    pub read: BlockRange,
    /// For each stage that has begun, the places of each task. There are none if it was left out, or
    /// its tasks are the run's bundles.
    pub(crate) cuts: Vec<Vec<BlockRange>>,
    /// Its bundles before this block keep their rows, and are not computed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) spared_until: Option<u64>,
    /// For a repair, the bundles whose rows have another time than the rest, since a refresh spared them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) stamped: Vec<Stamped>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub(crate) struct Stamped {
    pub bundles: BundleSet,
    pub now: UnixMillis,
}

impl Staging {
    pub fn new(stages: Vec<Stage>, read: BlockRange) -> Self {
        Self { stages, read, cuts: Vec::new(), spared_until: None, stamped: Vec::new() }
    }

    pub fn makes_whole_table(&self) -> bool {
        stages::make_whole_table(&self.stages)
    }

    pub(crate) fn last(&self) -> usize {
        self.stages.len() - 1
    }

    pub(crate) fn stage_of(&self, job: BundleId) -> usize {
        job.as_partial().map_or(self.last(), |(stage, _)| stage)
    }

    /// Of a stage before the last, which has begun.
    pub(crate) fn jobs(&self, stage: usize) -> impl Iterator<Item = BundleId> + use<> {
        (0..self.cuts[stage].len()).map(move |job| BundleId::of_partial(stage, job))
    }

    pub(crate) fn has_partial(&self, job: BundleId) -> bool {
        job.as_partial().is_some_and(|(stage, job)| {
            stage < self.last() && self.cuts.get(stage).is_some_and(|cut| job < cut.len())
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub(crate) struct RedoRecord {
    run: RunId,
    #[serde(default)]
    same_table: bool,
    #[serde(default)]
    spare_newer: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    same_blocks: bool,
    /// Set if it was sent as one step of a repair, which is never to replace a newer run's rows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    repair: Option<RunId>,
}

impl From<Redo> for RedoRecord {
    fn from(Redo { run, same_table, spare_newer, same_blocks }: Redo) -> Self {
        Self { run, same_table, spare_newer, same_blocks, repair: None }
    }
}

impl From<RedoRecord> for Redo {
    fn from(RedoRecord { run, same_table, spare_newer, same_blocks, repair }: RedoRecord) -> Self {
        let is_step = repair.is_some();
        Self {
            run,
            same_table: same_table || is_step,
            spare_newer: spare_newer || is_step,
            same_blocks,
        }
    }
}

impl Header {
    /// Whether it has a place among the runs of its table.
    pub fn is_ordered(&self) -> bool {
        self.changes_rows() && !self.remakes
    }

    pub fn changes_rows(&self) -> bool {
        self.repairs.is_none() && self.diff.is_none()
    }

    pub fn save(&self) -> Change {
        put(live_key(&self.run), self)
    }

    #[must_use]
    pub fn record(&mut self, order: Order) -> Change {
        self.revision += 1;
        self.last_order = Some(order);
        self.save()
    }

    /// The status as far as the header tells it, which is all of it once the run has ended.
    pub fn status(&self) -> Option<RunStatus> {
        let summary = self.summary.as_ref();
        let orphaned = self.opened.as_ref()?.orphaned;
        let mut diff = self.diff.clone();
        if let Some((diff, Orphaned { bundles, rows })) = diff.as_mut().zip(orphaned) {
            diff.merge(Diff { removed: rows, bundles_changed: bundles, ..Diff::default() });
        }
        Some(RunStatus {
            advice: None,
            run: self.run.clone(),
            state: summary.map_or(RunState::Running, |summary| summary.state.into()),
            user: self.user.clone(),
            table: self.target.clone(),
            seq: self.opened.as_ref()?.seq,
            digest: self.digest.clone(),
            restores: self.restores,
            repairs: self.repairs.clone(),
            diff,
            orphaned,
            counts: summary.map(|summary| summary.counts.into()).unwrap_or_default(),
            unchanged: summary.map_or(0, |summary| summary.unchanged),
            skipped: self.skipped,
            unproven: self.unproven.clone(),
            rows: summary.map_or(0, |summary| summary.rows),
            rows_before: self.opened.as_ref()?.rows_before,
            rows_refused: if let Some(Stop::Shrinks { rows }) = self.stop {
                Some(rows)
            } else {
                None
            },
            held_back: 0,
            submitted_at: self.submitted_at,
            ended_at: summary.map(|summary| summary.ended_at),
            stopping: false,
            resumable: summary.is_some() && !self.closing,
            revision: self.revision,
            queue_position: None,
            waiting_for: None,
            stage: None,
            bundles_per_second: None,
            seconds_left: None,
            errors: summary.iter().flat_map(|it| &it.errors).cloned().map(Into::into).collect(),
            work: self.cost.work(),
            bundles: None,
        })
    }
}

impl Cost {
    fn work(&self) -> Work {
        let work = self.work;
        Work {
            slot_ms: work.slot_ms,
            redone_ms: work.redone_ms,
            bytes_read: work.bytes_read,
            bytes_written: work.bytes_written,
            spared: work.spared,
            ever_unresolved: work.ever_unresolved,
            longest_unresolved_ms: work.longest_unresolved_ms,
            p99_unresolved_ms: self
                .unresolved_waits
                .percentile_99()
                .min(work.longest_unresolved_ms),
        }
    }
}

impl From<Ending> for RunState {
    fn from(ending: Ending) -> Self {
        match ending {
            Ending::Done => Self::Done,
            Ending::Failed => Self::Failed,
            Ending::Cancelled => Self::Cancelled,
        }
    }
}

impl From<Counts> for CountsRecord {
    fn from(Counts { total, pending, committed, superseded, failed, .. }: Counts) -> Self {
        Self { total, pending, committed, superseded, failed }
    }
}

impl From<CountsRecord> for Counts {
    fn from(CountsRecord { total, pending, committed, superseded, failed }: CountsRecord) -> Self {
        Self { total, pending, committed, superseded, failed, ..Self::default() }
    }
}

impl From<ErrorGroup> for ErrorGroupRecord {
    fn from(ErrorGroup { failure, bundles }: ErrorGroup) -> Self {
        Self { failure: (&failure).into(), bundles }
    }
}

impl From<ErrorGroupRecord> for ErrorGroup {
    fn from(ErrorGroupRecord { failure, bundles }: ErrorGroupRecord) -> Self {
        Self { failure: failure.into(), bundles }
    }
}

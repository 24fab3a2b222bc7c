//! The scheduler's records, and how to answer from them for a run that has left memory.
//!
//! | Key | Holds |
//! |---|---|
//! | `live/run/<run>` | the header of a run that is not closed |
//! | `live/worker/<worker>` | nothing: this worker may hold leases |
//! | `live/heat/<table>` | the bundles of a source that cost more than their size says |
//! | `run/<run>/spec` | what the run does |
//! | `run/<run>/job/<bundle>` | a job that has a result, a failure or an outcome |
//! | `logs/<run>/…` | what its function printed |
//! | `closed/<run>` | the header of a closed run |
//! | `history/<place>` | the same again, newest first, so that a listing can stop early |
//!
//! A takeover reads `live/` and the unfinished runs, so finished ones cost it nothing.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use itertools::Itertools;
use rebundle_model::api::runs::{
    BlockBounds, BundleDetail, BundleStatus, Counts, ErrorGroup, FunctionRun, ListQuery, RunLogs,
    RunState, RunStatus, Work,
};
use rebundle_model::catalog_link::{Opened, RequestId};
use rebundle_model::plan::{Function, Splitting};
use rebundle_model::schema::Column;
use rebundle_model::state::{Change, Record};
use rebundle_model::table::TablePin;
use rebundle_model::{
    BundleId, BundleSet, Epoch, Problem, RunId, RunSeq, TableId, TableName, UnixMillis, UserName,
    WorkerId,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Order;
use crate::job::Job;
use crate::meter::Histogram;

pub const LIVE: &str = "live/";
pub(crate) const CLOSED: &str = "closed/";
const HISTORY: Range<&str> = "history/".."history0";
pub(crate) const LIVE_RUNS: &str = "live/run/";
pub(crate) const WORKERS: &str = "live/worker/";
pub(crate) const HEAT: &str = "live/heat/";

#[derive(Debug, thiserror::Error)]
#[error("the scheduler's stored state is damaged at `{key}`: {reason}")]
pub struct Corrupt {
    key: String,
    reason: String,
}

/// The small, changing part of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    pub run: RunId,
    pub user: UserName,
    pub target: TableName,
    pub digest: String,
    /// SHA-256 of the submit's body, which a repeated submit must match.
    pub fingerprint: String,
    /// Also the recorded order of submits.
    pub submit: RequestId,
    pub submitted_at: UnixMillis,
    pub priority: i8,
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
    pub cost: Cost,
    pub summary: Option<Summary>,
    /// Forbids resuming. Durable before the close is sent.
    pub closing: bool,
}

/// Why a run takes no new work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Stop {
    Cancelled,
    FailsEverywhere,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Cost {
    pub work: Work,
    pub unresolved_waits: Histogram,
    pub logged_bytes: u64,
    pub dropped_log_bytes: u64,
}

/// All that is remembered of an ended run's bundles.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub state: RunState,
    pub ended_at: UnixMillis,
    pub counts: Counts,
    pub rows: u64,
    pub errors: Vec<ErrorGroup>,
    pub committed: BundleSet,
}

/// The large part of a run, which never changes.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Spec {
    pub bundles: BundleSet,
    pub purpose: Purpose,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Purpose {
    Function(Box<FunctionSpec>),
    Rollback(RunId),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FunctionSpec {
    pub function: Function,
    pub lock: Option<String>,
    pub splitting: Splitting,
    pub sources: Vec<TablePin>,
    pub columns: Vec<Column>,
    /// The target's other columns. The run's files leave them out, so they read as null.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left_null: Vec<Column>,
    pub block_column: String,
    pub evolve_schema: bool,
    pub new_table: TableId,
    pub task_timeout: Duration,
}

impl Header {
    pub fn save(&self) -> Change {
        Change::put(live_key(&self.run), self)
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
        let mut work = self.cost.work;
        work.p99_unresolved_ms =
            self.cost.unresolved_waits.percentile_99().min(work.longest_unresolved_ms);
        Some(RunStatus {
            run: self.run.clone(),
            state: summary.map_or(RunState::Running, |summary| summary.state),
            user: self.user.clone(),
            table: self.target.clone(),
            seq: self.opened.as_ref()?.seq,
            digest: self.digest.clone(),
            counts: summary.map(|summary| summary.counts).unwrap_or_default(),
            rows: summary.map_or(0, |summary| summary.rows),
            submitted_at: self.submitted_at,
            ended_at: summary.map(|summary| summary.ended_at),
            stopping: false,
            resumable: summary.is_some() && !self.closing,
            revision: self.revision,
            queue_position: None,
            waiting_for: None,
            bundles_per_second: None,
            seconds_left: None,
            errors: summary.map(|summary| summary.errors.clone()).unwrap_or_default(),
            work,
            bundles: None,
        })
    }
}

pub(crate) fn live_key(run: &RunId) -> String {
    format!("{LIVE_RUNS}{run}")
}

pub(crate) fn worker_key(worker: WorkerId) -> String {
    format!("{WORKERS}{worker}")
}

pub(crate) fn heat_key(table: TableId) -> String {
    format!("{HEAT}{table}")
}

pub fn closed_key(run: &RunId) -> String {
    format!("{CLOSED}{run}")
}

pub(crate) fn history_key(RunSeq(seq): RunSeq) -> String {
    format!("{}{:020}", HISTORY.start, u64::MAX - seq)
}

/// The keys that hold the closed runs before this one, newest first.
pub fn history_before(RunSeq(seq): RunSeq) -> Range<String> {
    history_key(RunSeq(seq.saturating_sub(1)))..HISTORY.end.into()
}

pub fn run_prefix(run: &RunId) -> String {
    format!("run/{run}/")
}

pub fn spec_key(run: &RunId) -> String {
    format!("run/{run}/spec")
}

pub(crate) fn job_key(run: &RunId, bundle: BundleId) -> String {
    format!("run/{run}/job/{bundle}")
}

/// The records that [`bundle`] needs.
pub fn bundle_keys(run: &RunId, bundle: BundleId) -> [String; 2] {
    [spec_key(run), job_key(run, bundle)]
}

pub fn logs_prefix(run: &RunId) -> String {
    format!("logs/{run}/")
}

pub(crate) fn log_key(run: &RunId, epoch: Epoch, serial: u64) -> String {
    format!("{}{:020}-{serial:020}", logs_prefix(run), epoch.0)
}

pub(crate) fn dropped_logs_key(run: &RunId) -> String {
    format!("{}dropped", logs_prefix(run))
}

pub(crate) fn decode<T: DeserializeOwned>(key: &str, value: &[u8]) -> Result<T, Corrupt> {
    serde_json::from_slice(value).map_err(|error| corrupt(key, error))
}

fn corrupt(key: &str, reason: impl ToString) -> Corrupt {
    Corrupt { key: key.to_owned(), reason: reason.to_string() }
}

/// The records whose keys start with `prefix`, decoded.
pub(crate) fn decode_under<T: DeserializeOwned>(
    prefix: &str,
    records: &[Record],
) -> Result<Vec<T>, Corrupt> {
    let under = records.iter().filter(|(key, _)| key.starts_with(prefix));
    under.map(|(key, value)| decode(key, value)).collect()
}

/// One run's spec and jobs, from the records under its prefix.
pub(crate) fn decode_run(
    run: &RunId,
    records: &[Record],
) -> Result<(Spec, BTreeMap<BundleId, Job>), Corrupt> {
    let (spec_key, jobs_prefix) = (spec_key(run), format!("{}job/", run_prefix(run)));
    let (mut spec, mut jobs) = (None, BTreeMap::new());
    for (key, value) in records {
        if let Some(bundle) = key.strip_prefix(&jobs_prefix) {
            let bundle = bundle.parse().map_err(|error| corrupt(key, error))?;
            jobs.insert(BundleId(bundle), decode(key, value)?);
        } else if *key == spec_key {
            spec = Some(decode(key, value)?);
        }
    }
    Ok((spec.ok_or_else(|| corrupt(&spec_key, "the record is missing"))?, jobs))
}

/// What a takeover must read besides `live`, the records under [`LIVE`].
pub fn unfinished_prefixes(live: &[Record]) -> Result<Vec<String>, Corrupt> {
    let headers = decode_under::<Header>(LIVE_RUNS, live)?;
    let unfinished = headers.iter().filter(|header| header.summary.is_none());
    Ok(unfinished.map(|header| run_prefix(&header.run)).collect())
}

/// The status in the record at a [`closed_key`].
pub fn status(value: &[u8]) -> Result<RunStatus, Corrupt> {
    decode::<Header>(CLOSED, value)?.status().ok_or_else(|| corrupt(CLOSED, "it never opened"))
}

/// Answers a listing, given its `newest` records of [`history_before`].
/// Take `in_memory` before reading those, or a run that closes in between is missed.
pub fn list(
    in_memory: Vec<RunStatus>,
    closed: &[Record],
    ListQuery { newest, before }: ListQuery,
) -> Result<Vec<RunStatus>, Corrupt> {
    let mut runs: Vec<_> = closed.iter().map(|(_, value)| status(value)).try_collect()?;
    runs.extend(in_memory.into_iter().filter(|status| status.seq < before));
    runs.sort_by_key(|status| Reverse(status.seq));
    runs.dedup_by(|a, b| a.run == b.run);
    let older = runs.split_off(newest.min(runs.len()));
    runs.extend(older.into_iter().filter(|status| !status.state.has_ended()));
    Ok(runs)
}

/// Every bundle of an ended run, from the records under its [`run_prefix`].
pub fn bundles(run: &RunId, records: &[Record]) -> Result<Vec<BundleStatus>, Corrupt> {
    let (spec, jobs) = decode_run(run, records)?;
    Ok(statuses(run, &spec, &jobs))
}

/// One bundle of an ended run, from the records at its [`bundle_keys`].
pub fn bundle(
    run: &RunId,
    bundle: BundleId,
    records: &[Record],
) -> Result<Result<BundleDetail, Problem>, Corrupt> {
    let (spec, jobs) = decode_run(run, records)?;
    Ok(detail(run, &spec, &jobs, bundle))
}

/// A request for the same function over the same bundles, from the record at a [`spec_key`]. A
/// rollback has none.
pub fn function(status: &RunStatus, records: &[Record]) -> Result<Option<FunctionRun>, Corrupt> {
    let (Spec { bundles, purpose }, _) = decode_run(&status.run, records)?;
    let Purpose::Function(spec) = purpose else { return Ok(None) };
    let ranges = bundles.ranges().iter();
    Ok(Some(FunctionRun {
        function: spec.function,
        into: status.table.clone(),
        from: spec.sources.into_iter().map(|source| source.name).collect(),
        blocks: ranges.map(|r| BlockBounds { start: Some(r.start), end: Some(r.end) }).collect(),
        skip_gaps: false,
        evolve_schema: false,
        null_if_missing: Vec::new(),
        block_column: Some(spec.block_column),
        priority: 0,
        task_timeout: Some(spec.task_timeout),
    }))
}

/// What a run's function returns, from the record at a [`spec_key`]. A rollback returns nothing.
pub fn columns(run: &RunId, records: &[Record]) -> Result<Vec<Column>, Corrupt> {
    Ok(match decode_run(run, records)?.0.purpose {
        Purpose::Function(spec) => spec.columns,
        Purpose::Rollback(_) => Vec::new(),
    })
}

/// From the records under a [`logs_prefix`], in key order.
pub fn logs(records: &[Record]) -> Result<RunLogs, Corrupt> {
    let mut logs = RunLogs::default();
    for (key, value) in records {
        if key.ends_with("/dropped") {
            logs.dropped_bytes = decode(key, value)?;
        } else {
            logs.entries.push(decode(key, value)?);
        }
    }
    Ok(logs)
}

pub(crate) fn statuses(
    run: &RunId,
    spec: &Spec,
    jobs: &BTreeMap<BundleId, Job>,
) -> Vec<BundleStatus> {
    let untouched = Job::default();
    let status = |bundle| jobs.get(&bundle).unwrap_or(&untouched).status(run, bundle);
    spec.bundles.iter().map(status).collect()
}

pub(crate) fn detail(
    run: &RunId,
    spec: &Spec,
    jobs: &BTreeMap<BundleId, Job>,
    bundle: BundleId,
) -> Result<BundleDetail, Problem> {
    if !spec.bundles.contains(bundle) {
        return Err(Problem::not_found(format!("run `{run}` has no bundle {}", bundle.blocks())));
    }
    Ok(jobs.get(&bundle).unwrap_or(&Job::default()).detail(run, bundle))
}

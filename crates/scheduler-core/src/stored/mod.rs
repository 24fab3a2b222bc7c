//! The scheduler's records, and how to answer from them for a run that has left memory.
//!
//! | Key | Holds |
//! |---|---|
//! | `live/run/<run>` | the header of a run that is not closed |
//! | `live/worker/<worker>` | nothing: this worker may hold leases |
//! | `live/heat/<table>` | the bundles of a source that cost more than their size says |
//! | `live/panics/<release>/<run>` | how often a step of that run has panicked |
//! | `run/<run>/spec` | what the run does |
//! | `run/<run>/job/<bundle>` | a job that has a result, files to commit, a failure or a later generation |
//! | `run/<run>/page/<page>` | the other sealed and settled jobs of 64 bundles. Earlier formats have none |
//! | `logs/<run>/…` | what its function printed |
//! | `closed/<run>` | the header of a closed run |
//! | `history/<place>` | the same again, newest first, so that a listing can stop early |
//!
//! A takeover reads `live/` and the unfinished runs, so finished ones cost it nothing.

mod job;
pub mod migrations;
pub(crate) mod page;
mod run;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;
use rebundle_model::api::runs::{
    BlockBounds, BundleDetail, BundleStatus, FunctionRun, ListQuery, LogEntry, Redo, RunLogs,
    RunStatus, Stretch,
};
use rebundle_model::job::Manifest;
use rebundle_model::plan::Function;
use rebundle_model::release::RELEASE;
use rebundle_model::schema::Column;
use rebundle_model::state::{Change, Record};
use rebundle_model::table::NO_BLOCK_COLUMN;
use rebundle_model::{
    BundleId, Epoch, Problem, RunId, RunSeq, TableId, TableName, WorkerId, stored_records,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use self::job::JobRecord;
pub(crate) use self::job::LogRecord;
use self::page::{PageId, PageRecord};
pub use self::run::Staging;
pub(crate) use self::run::{
    Allowed, Cost, Ending, FunctionSpec, Header, Purpose, Spec, Stamped, Stop, Summary,
};
use crate::job::{Job, Stage};
use crate::jobs::Jobs;
use crate::refresh::Refresh;
use crate::refresh::outcomes::Outcome;

pub const LIVE: &str = "live/";
pub(crate) const CLOSED: &str = "closed/";
const HISTORY: Range<&str> = "history/".."history0";
pub(crate) const LIVE_RUNS: &str = "live/run/";
pub(crate) const WORKERS: &str = rebundle_model::state::WORKERS;
pub(crate) const HEAT: &str = "live/heat/";

#[derive(Debug, thiserror::Error)]
#[error("the scheduler's stored state is damaged at `{key}`: {reason}")]
pub struct Corrupt {
    key: String,
    reason: String,
}

stored_records![
    Header,
    Spec,
    JobRecord,
    PageRecord,
    LogRecord,
    HotBundlesRecord,
    Refresh,
    Outcome,
    FunctionRun,
    RunId,
    WorkerId,
    u64
];

/// The bundles of a source that cost far more than their size says.
#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct HotBundlesRecord {
    pub table: TableId,
    pub factors: BTreeMap<BundleId, u64>,
}

pub(crate) fn put(key: String, record: &impl Stored) -> Change {
    Change::put(key, record)
}

pub(crate) fn put_job(run: &RunId, bundle: BundleId, job: &Job) -> Change {
    put(job_key(run, bundle), &JobRecord::from(job))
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

/// The kind of step that has panicked.
#[derive(Clone, Copy)]
pub(crate) enum Step {
    Own,
    Shared,
}

/// Another release may not have the bug.
fn panics_prefix(step: Step) -> String {
    match step {
        Step::Own => format!("{LIVE}panics/{RELEASE}/"),
        Step::Shared => format!("{LIVE}shared-panics/{RELEASE}/"),
    }
}

pub(crate) fn panics_key(step: Step, run: &RunId) -> String {
    format!("{}{run}", panics_prefix(step))
}

pub(crate) fn decode_panics(
    step: Step,
    records: &[Record],
) -> Result<BTreeMap<RunId, u64>, Corrupt> {
    let prefix = panics_prefix(step);
    let counts = records.iter().filter_map(|(key, value)| {
        let run = key.strip_prefix(&prefix)?.parse().ok()?;
        Some(decode(key, value).map(|count| (run, count)))
    });
    counts.collect()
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

pub(crate) fn page_key(run: &RunId, PageId(page): PageId) -> String {
    format!("run/{run}/page/{page}")
}

pub(crate) fn job_key(run: &RunId, bundle: BundleId) -> String {
    format!("run/{run}/job/{bundle}")
}

/// The records that [`bundle`] needs.
pub fn bundle_keys(run: &RunId, bundle: BundleId) -> [String; 3] {
    [spec_key(run), job_key(run, bundle), page_key(run, PageId::of(bundle))]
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

pub(crate) fn decode<T: Stored>(key: &str, value: &[u8]) -> Result<T, Corrupt> {
    serde_json::from_slice(value).map_err(|error| corrupt(key, error))
}

fn corrupt(key: &str, reason: impl ToString) -> Corrupt {
    Corrupt { key: key.to_owned(), reason: reason.to_string() }
}

/// The records whose keys start with `prefix`, decoded.
pub(crate) fn decode_under<T: Stored>(prefix: &str, records: &[Record]) -> Result<Vec<T>, Corrupt> {
    let under = records.iter().filter(|(key, _)| key.starts_with(prefix));
    under.map(|(key, value)| decode(key, value)).collect()
}

/// One run's spec and jobs, from the records under its prefix.
pub(crate) fn decode_run(run: &RunId, records: &[Record]) -> Result<(Spec, Jobs), Corrupt> {
    let key = spec_key(run);
    let spec = records.iter().find(|it| it.0 == key);
    let spec = spec.ok_or_else(|| corrupt(&key, "the record is missing"))?;
    Ok((decode(&key, &spec.1)?, decode_jobs(run, records)?))
}

fn decode_jobs(run: &RunId, records: &[Record]) -> Result<Jobs, Corrupt> {
    let [of_jobs, of_pages] = ["job", "page"].map(|it| format!("{}{it}/", run_prefix(run)));
    let (mut pages, mut jobs) = (Vec::new(), BTreeMap::new());
    for (key, value) in records {
        let number = |text: &str| text.parse::<u64>().map_err(|error| corrupt(key, error));
        if let Some(bundle) = key.strip_prefix(&of_jobs) {
            jobs.insert(BundleId(number(bundle)?), decode::<JobRecord>(key, value)?.into());
        } else if let Some(page) = key.strip_prefix(&of_pages) {
            pages.push((PageId(number(page)?), decode(key, value)?));
        }
    }
    Ok(Jobs::load(pages, jobs))
}

/// What a successor would commit for a bundle, from the records at its [`bundle_keys`].
pub fn sealed(
    run: &RunId,
    bundle: BundleId,
    records: &[Record],
) -> Result<Option<Manifest>, Corrupt> {
    Ok(match decode_jobs(run, records)?.get(&bundle).map(|job| &job.stage) {
        Some(Stage::Sealed(sealed)) => Some(sealed.manifest.clone()),
        Some(Stage::Working(_) | Stage::Settled(_)) | None => None,
    })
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

/// Likewise, by stretches.
pub fn map(run: &RunId, records: &[Record]) -> Result<Vec<Stretch>, Corrupt> {
    let (spec, jobs) = decode_run(run, records)?;
    Ok(jobs.map(&spec.bundles))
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
/// rollback or a repair has none.
pub fn function(status: &RunStatus, records: &[Record]) -> Result<Option<FunctionRun>, Corrupt> {
    let (Spec { allowed, bundles, purpose }, _) = decode_run(&status.run, records)?;
    let (Purpose::Function(spec), None) = (purpose, &status.repairs) else { return Ok(None) };
    let ranges = bundles.ranges().iter().filter(|_| spec.block_column != NO_BLOCK_COLUMN);
    let asked = spec.mandate.as_ref().and_then(|it| it.ask());
    let checks = asked.map(|it| it.checks.clone()).unwrap_or_default();
    Ok(Some(FunctionRun {
        function: spec.function,
        into: status.table.clone(),
        from: spec
            .sources
            .into_iter()
            .filter(|_| !spec.has_query)
            .map(|source| source.name)
            .collect(),
        blocks: ranges.map(|r| BlockBounds { start: Some(r.start), end: Some(r.end) }).collect(),
        skip_gaps: false,
        allow_shrink: allowed.shrink,
        allow_other_chain: allowed.other_chain,
        rewrite: false,
        per_bundle: spec.per_bundle,
        evolve_schema: false,
        null_if_missing: Vec::new(),
        block_column: Some(spec.block_column),
        priority: 0,
        task_timeout: Some(spec.task_timeout),
        redo: status.diff.is_none().then(|| Redo::of(status.run.clone())),
        unique: checks.unique,
        check: checks.check,
        drop_checks: false,
        diff: status.diff.is_some(),
    }))
}

/// What a run's check has pinned, from the record at a [`spec_key`], if `function` is its own.
pub fn lock(
    run: &RunId,
    function: &Function,
    records: &[Record],
) -> Result<Option<String>, Corrupt> {
    Ok(match decode_run(run, records)?.0.purpose {
        Purpose::Function(spec) if spec.function == *function => spec.lock,
        Purpose::Function(_) | Purpose::Rollback(_) | Purpose::Restore(_) => None,
    })
}

/// The names of a run's sources, from the record at a [`spec_key`].
pub fn sources(run: &RunId, records: &[Record]) -> Result<Vec<TableName>, Corrupt> {
    Ok(match decode_run(run, records)?.0.purpose {
        Purpose::Function(spec) => spec.sources.into_iter().map(|it| it.name).collect(),
        Purpose::Rollback(_) | Purpose::Restore(_) => Vec::new(),
    })
}

/// What a run's function returns, from the record at a [`spec_key`]. A rollback returns nothing.
pub fn columns(run: &RunId, records: &[Record]) -> Result<Vec<Column>, Corrupt> {
    Ok(match decode_run(run, records)?.0.purpose {
        Purpose::Function(spec) => spec.columns,
        Purpose::Rollback(_) | Purpose::Restore(_) => Vec::new(),
    })
}

/// From the records under a [`logs_prefix`], in key order.
pub fn logs(records: &[Record]) -> Result<RunLogs, Corrupt> {
    let mut logs = RunLogs::default();
    for (key, value) in records {
        if key.ends_with("/dropped") {
            logs.dropped_bytes = decode(key, value)?;
        } else {
            let LogRecord { job, text } = decode(key, value)?;
            logs.entries.push(LogEntry { job, text });
        }
    }
    Ok(logs)
}

pub(crate) fn statuses(run: &RunId, spec: &Spec, jobs: &Jobs) -> Vec<BundleStatus> {
    let untouched = Job::default();
    let status = |bundle| jobs.get(&bundle).unwrap_or(&untouched).status(run, bundle);
    spec.bundles.iter().map(status).collect()
}

pub(crate) fn detail(
    run: &RunId,
    spec: &Spec,
    jobs: &Jobs,
    bundle: BundleId,
) -> Result<BundleDetail, Problem> {
    if !spec.bundles.contains(bundle) {
        return Err(Problem::not_found(format!("run `{run}` has no bundle {}", bundle.blocks())));
    }
    Ok(jobs.get(&bundle).unwrap_or(&Job::default()).detail(run, bundle))
}

//! The judge. It decides nothing in the cluster, and believes no process's memory.
//!
//! It keeps its own account of runs, outcomes and tables, from the catalog's durable writes alone.
//! Everything else is held against that account: each message as it leaves, each answer to a user,
//! each upload and each delete.

mod acks;
mod answers;
mod files;
mod history;
mod messages;
mod order;
mod refreshes;
mod refusals;
mod shrink;
mod stages;
mod swaps;
mod unchanged;
mod undo;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use derive_more::Display;
use rebundle_catalog_core::records::{Job, Table};
use rebundle_model::api::runs::BundleState;
use rebundle_model::catalog_link::{Open, OpenKind, Opened, RequestId};
use rebundle_model::job::{Manifest, Outcome};
use rebundle_model::table::{Listing, TablePin, TableVersion};
use rebundle_model::{BundleId, JobId, RunId, RunSeq, Span, TableId, TaskId, UnixMillis};

pub use self::acks::Heard;
use crate::coverage::Coverage;
use crate::function::Behaviour;
use crate::refreshes::RefreshEvent;
use crate::scenario::{Body, Scenario};

/// The promises, and the rules of the write-job protocol that keep them.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq)]
pub enum Promise {
    #[display("P1 (a committed bundle holds exactly its run's output)")]
    P1,
    #[display("P2 (an unknown commit is settled under its own job ID)")]
    P2,
    #[display("P3 (nothing older overwrites something newer)")]
    P3,
    #[display("P4 (a commit is never lost or redone)")]
    P4,
    #[display("P5 (a run is accepted whole, or not at all)")]
    P5,
    #[display("P7 (a refresh leaves each recipe's rows from the pinned input)")]
    P7,
    #[display("rule 1 (open)")]
    Rule1,
    #[display("rule 2 (upload)")]
    Rule2,
    #[display("rule 3 (seal)")]
    Rule3,
    #[display("rule 4 (commit)")]
    Rule4,
    #[display("rule 5 (settle)")]
    Rule5,
    #[display("rule 6 (succeed a failure)")]
    Rule6,
    #[display("rule 7 (end)")]
    Rule7,
    #[display("rule 8 (collect)")]
    Rule8,
    #[display("rule 9 (read)")]
    Rule9,
    #[display("no loss of nine tenths of a range's rows without leave")]
    Shrink,
    #[display("each bundle holds the newest run that is not rolled back")]
    Rollbacks,
    #[display("no update is lost, or applied twice")]
    Updates,
    #[display("half-rewritten blocks are marked, until a run rewrites them")]
    Marks,
    #[display("a refused request changes no table")]
    Refusals,
    #[display("an inspection gets its own facts once, unless it keeps crashing")]
    Facts,
    #[display("a stage reads all of its input, from one attempt of each job")]
    Stages,
    #[display("progress once the faults end")]
    Progress,
    #[display("collection of all garbage")]
    NoGarbage,
    #[display("an assertion")]
    Assertion,
}

#[derive(Clone, Debug, Display, PartialEq, Eq)]
#[display("{promise}: {detail}")]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

pub type Verdict<T = ()> = Result<T, Violation>;

macro_rules! ensure {
    ($holds:expr, $promise:expr, $($detail:tt)+) => {
        if !$holds {
            return Err($crate::oracle::Violation { promise: $promise, detail: format!($($detail)+) });
        }
    };
}
pub(crate) use ensure;

#[derive(Default)]
pub struct Oracle {
    pub coverage: Coverage,
    pub stages: stages::Stages,
    pub refresh_events: BTreeSet<RefreshEvent>,
    /// How often each run's own steps have panicked. After two, its bundles may fail.
    pub own_panics: BTreeMap<RunId, u64>,
    /// None where clocks jump, since retention is a time on the catalog's clock.
    retention: Option<Duration>,
    limits: rebundle_scheduler_core::Config,

    // What the catalog has made durable.
    runs: BTreeMap<RunId, Run>,
    jobs: BTreeMap<JobId, Job>,
    /// The rollbacks and restores that count. One that has settled no job has done nothing.
    in_force: BTreeSet<RunId>,
    tables: BTreeMap<TableId, Table>,
    purged: BTreeSet<TableId>,
    imports: BTreeMap<(TableId, TableVersion), Listing>,
    /// Every swap that a bundle of a target has had, oldest first.
    swaps: BTreeMap<(TableId, BundleId), Vec<Swap>>,
    /// For each committed job that kept its bundle's files, the job that staged them.
    kept: BTreeMap<JobId, JobId>,
    stakes: BTreeMap<RunId, shrink::Stake>,

    // What schedulers have sent.
    /// The guarded runs that have begun to commit.
    released: BTreeSet<RunId>,
    opens: BTreeMap<RequestId, Open>,
    commits: BTreeMap<JobId, Manifest>,
    /// How many other jobs had been sent before each.
    sent_after: BTreeMap<JobId, usize>,
    closes: BTreeSet<RunId>,
    tasks: BTreeSet<TaskId>,

    // What slots and the bucket have seen.
    /// Each job's, by task and start.
    results: BTreeMap<JobId, BTreeMap<(TaskId, u64), Span>>,
    /// Results whose rows were only digested. They are dropped if the bundle has changed.
    fileless: BTreeSet<(TaskId, JobId, Span)>,
    /// The tasks whose positions are blocks.
    by_blocks: BTreeSet<TaskId>,
    uploads: BTreeSet<String>,
    /// How many lookups were told that each file is missing, truly or not.
    denials: BTreeMap<String, u32>,
    /// The jobs for which the store has refused a lookup.
    refusals: BTreeSet<JobId>,
    /// How many jobs had been sent when a lookup last gave cause to call each file bad.
    convictions: BTreeMap<String, usize>,
    /// How many jobs had been sent when a lookup last found each file sound.
    sightings: BTreeMap<String, usize>,
    vouchers: BTreeSet<(String, JobId)>,

    // What users have asked, and been told.
    told: BTreeMap<RunId, Told>,
    submits: order::Submits,
    /// Edits and opens, newest first.
    refused: VecDeque<rebundle_catalog_core::Event>,
    /// Bundles whose slot was killed under them.
    excused: BTreeSet<(RunId, BundleId)>,
}

struct Run {
    open: Open,
    opened: Opened,
    /// None for a rollback.
    function: Option<Behaviour>,
    /// The updates whose change it must not make a second time.
    repeats: BTreeSet<RunId>,
    is_closed: bool,
}

#[derive(Clone)]
struct Swap {
    by: JobId,
    seq: RunSeq,
    /// The job that made what the bundle now holds. None if a rollback made it absent.
    content: Option<JobId>,
    /// The table's versions before and after the write that had this swap in it.
    before: TableVersion,
    version: TableVersion,
    /// When the catalog decided it.
    at: UnixMillis,
}

#[derive(Default)]
struct Told {
    /// Those that were handed to a scheduler, and not refused since.
    candidates: Vec<Body>,
    settled: BTreeMap<BundleId, BundleState>,
    is_done: bool,
    cancels: u64,
    resumes: u64,
    is_cancelled: bool,
}

impl Run {
    fn sources(&self) -> &[TablePin] {
        match &self.open.kind {
            OpenKind::Function { sources, .. } | OpenKind::Repair { sources, .. } => sources,
            OpenKind::Diff(diff) => &diff.pins,
            OpenKind::Rollback(_) | OpenKind::Restore(_) => &[],
        }
    }

    /// A function's only one, however it reads it.
    fn source(&self) -> &TablePin {
        match &self.open.kind {
            OpenKind::Function { whole, .. } if !whole.is_empty() => &whole[0],
            _ => &self.sources()[0],
        }
    }

    fn redoes(&self) -> Option<&RunId> {
        let OpenKind::Function { redo, .. } = &self.open.kind else { return None };
        redo.as_ref().map(|it| &it.run)
    }

    /// The run that a rollback or a restore names.
    fn undoes(&self) -> Option<&RunId> {
        match &self.open.kind {
            OpenKind::Function { .. } | OpenKind::Repair { .. } | OpenKind::Diff(_) => None,
            OpenKind::Rollback(run) | OpenKind::Restore(run) => Some(run),
        }
    }
}

impl Oracle {
    pub fn new(scenario: &Scenario) -> Self {
        let retention = scenario.has_true_clocks().then_some(scenario.catalog.retention);
        Self { retention, limits: scenario.scheduler.clone(), ..Self::default() }
    }

    pub fn opened_runs(&self) -> Vec<RunId> {
        self.runs.keys().cloned().collect()
    }

    fn outcome(&self, job: &JobId) -> Option<&Outcome> {
        self.jobs.get(job).map(|job| &job.outcome)
    }

    fn holder(&self, table: TableId, bundle: BundleId) -> Option<&Swap> {
        self.swaps.get(&(table, bundle))?.last()
    }

    /// The jobs of this run whose commit has been sent, and has no outcome.
    fn unsettled<'a>(&'a self, run: &'a RunId) -> impl Iterator<Item = &'a JobId> {
        of_run(&self.commits, run).map(|(job, _)| job).filter(|job| !self.jobs.contains_key(job))
    }
}

fn of_run<'a, T>(
    jobs: &'a BTreeMap<JobId, T>,
    run: &'a RunId,
) -> impl Iterator<Item = (&'a JobId, &'a T)> {
    let first = JobId { run: run.clone(), bundle: BundleId(0), generation: 0 };
    jobs.range(first..).take_while(move |(job, _)| job.run == *run)
}

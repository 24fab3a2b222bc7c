//! JSON lines on the standard input and output of `rebundle slot`, the child process in which
//! functions are planned and run.
//!
//! A worker keeps one for each slot, and the scheduler starts one to check a submit. So no function
//! can crash, hang or exhaust a node.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::checks::{Checks, CopiedHashes};
use crate::connection::StoreAccess;
use crate::flow::Flow;
use crate::hash_keys::{HashUse, KeyedFunction};
use crate::inspection_link::Encoded;
use crate::plan::{Function, Language, RunPlan, Splitting};
use crate::project::{Outline, OutlineQuestion};
use crate::schema::Column;
use crate::stages::Stage;
use crate::table::{SourceFile, TablePin, WholeInput};
use crate::worker_link::{Progress, Report, Task};
use crate::{AttemptId, BundleId, Problem, RunId, TableId, TableName, TaskId, UnixMillis};

/// The columns that are read of each table. Of any other table, all may be.
pub type ColumnsRead = BTreeMap<TableId, BTreeSet<String>>;

/// The first line that a slot reads. Keys travel here, never in arguments or the environment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlotSetup {
    pub store: StoreAccess,
    /// A PEM certificate to trust for the store, beside the system's.
    pub authority: Option<String>,
    /// Resident bytes for the slot and its children together.
    pub memory: u64,
    /// This slot's own folder for spills. Its parent process removes it.
    pub scratch: PathBuf,
    /// The cache of source bytes, which the slots of a worker share.
    pub cache: Option<PathBuf>,
    pub python: PythonSetup,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PythonSetup {
    /// A prepared interpreter. Without one, `uv` builds an environment for each lock.
    pub interpreter: Option<PathBuf>,
    /// Where environments are kept, by digest.
    pub cache: PathBuf,
    /// Run functions even where the kernel cannot confine them.
    pub allow_unsandboxed: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToSlot {
    /// The answer is [`FromSlot::Query`].
    Query(QueryQuestion),
    /// Which tables does this SQL read? The answer is [`FromSlot::Sources`].
    Sources(Function),
    /// The answer is [`FromSlot::Outlines`], with one for each.
    Outlines(Vec<OutlineQuestion>),
    /// The answer is [`FromSlot::Footprints`].
    Footprints(Box<FootprintQuestion>),
    /// The answer is [`FromSlot::Checked`].
    Check(Box<Check>),
    /// What does this SQL take from hashes? It reads no file. The answer is [`FromSlot::Hashes`].
    Hashes(Box<KeyedFunction>),
    /// The answer is [`FromSlot::Inspected`].
    Inspect(Encoded),
    Plan(Arc<RunPlan>),
    /// Tasks run in order. One that waits may have its first bytes fetched meanwhile.
    Run(Task),
    Split(TaskId),
    Revoke(AttemptId),
    /// Drop the open file of this attempt, and report only digests from there on.
    OnlyDigest(AttemptId),
    /// Release every attempt of a task that has not started. One that has goes on.
    Recall(TaskId),
    Forget(RunId),
    /// Report what is finished, release the rest, and exit.
    Drain,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromSlot {
    Query(Result<Option<String>, Problem>),
    Sources(Result<Vec<TableName>, Problem>),
    Outlines(Vec<Result<Outline, Problem>>),
    Footprints(Result<Footprints, Problem>),
    Checked(Result<Checked, Problem>),
    Hashes(Result<HashUse, Problem>),
    /// Sent every [`INSPECTION_PULSE`] until the answer.
    Inspecting,
    Inspected(Result<Encoded, Problem>),
    Report(Report),
    /// Sent when a task starts, and a few times a second while it runs.
    Progress {
        progress: Progress,
        /// Rises whenever the function takes input or gives output, or waits for the store. A
        /// worker kills a slot in which it stands still for the run's task timeout.
        pulse: u64,
    },
    /// Sent as often while the function of a revoked task has yet to return. A slot ends the attempt at
    /// once, but cannot interrupt a call.
    InAbandonedCall,
}

pub const INSPECTION_PULSE: Duration = Duration::from_secs(1);

/// The default of [`Check::sample_time`].
pub const SAMPLE_TIME: Duration = Duration::from_secs(3);

/// What is this Python file's `SOURCE`, if it has one?
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QueryQuestion {
    pub text: String,
    /// As in [`Check`]. Its query is kept.
    pub earlier_lock: Option<String>,
}

/// How much of each table must a job of this SQL read? It reads no file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FootprintQuestion {
    pub function: Function,
    pub tables: Vec<TablePin>,
    /// Of each of them.
    pub rows: Vec<u64>,
    /// Whether the answer may have stages.
    pub may_stage: bool,
    /// It reads no table with blocks whole.
    pub per_bundle: bool,
    /// The output's.
    pub block_column: String,
    pub submitted_at: UnixMillis,
}

/// A table may be read in both ways.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Footprints {
    /// Those of which a job, of any stage, reads its own bundles.
    pub own: Vec<TableName>,
    pub whole: Vec<TableName>,
    pub stages: Vec<Stage>,
    pub arms: crate::ends::Arms,
}

/// Plans a function and tries it on a small sample. Writes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Check {
    pub function: Function,
    pub sources: Vec<TablePin>,
    pub whole: Vec<WholeInput>,
    pub stages: Vec<Stage>,
    /// The target's columns, if it exists. Output is cast to them where nothing is lost.
    pub target: Option<Vec<Column>>,
    /// The output's block column.
    pub block_column: String,
    pub submitted_at: UnixMillis,
    /// Accept SQL whose rows depend on where bundles end.
    pub per_bundle: bool,
    /// They are planned, and not tried.
    pub checks: Checks,
    /// A few bundles to sample, each with its files for every source.
    pub samples: Vec<(BundleId, Vec<Vec<SourceFile>>)>,
    /// The lock of the run that this one redoes. Its packages are kept.
    pub earlier_lock: Option<String>,
    /// The output rows to return.
    pub preview_rows: usize,
    /// How long to wait for the sample. A function that is slower may still be computing after the
    /// answer, so the parent ends a slot whose check took this long.
    pub sample_time: Duration,
}

impl Check {
    /// What is left to ask once this check has passed, if anything.
    pub fn hashes(&self, checked: &Checked) -> Option<KeyedFunction> {
        let (sql, ties_by_hash) = match self.function.language {
            Language::Sql => (&self.function.text, checked.lock.is_some()),
            Language::Python => (checked.python.query.as_ref()?, checked.python.ties_by_hash),
        };
        ties_by_hash.then(|| KeyedFunction {
            function: self.function.with_sql(sql),
            sources: self.sources.clone(),
            whole: self.whole.clone(),
            block_column: self.block_column.clone(),
            submitted_at: self.submitted_at,
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checked {
    /// The output, without field IDs.
    pub columns: Vec<Column>,
    pub splitting: Splitting,
    pub lock: Option<String>,
    /// The plan, as text for a person.
    pub explain: String,
    /// The share of the sample's bytes that is in the columns that the function reads.
    /// It is measured only for a check with a preview.
    pub read_share: f64,
    /// None if no plan shows it.
    pub flow: Option<Flow>,
    pub columns_read: ColumnsRead,
    pub hashes: Box<CopiedHashes>,
    /// Its rows go stale as `now()` moves on.
    pub reads_clock: bool,
    /// The output columns that depend on `now()` and on no row. No comparison of rows looks at them.
    pub stamps: Box<[String]>,
    /// Sample output, one text cell for each column.
    pub preview: Vec<Vec<Option<String>>>,
    pub python: Box<PythonFacts>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PythonFacts {
    /// The function's `SOURCE`.
    pub query: Option<String>,
    /// That query is right only while certain hashes lie in one bundle.
    pub ties_by_hash: bool,
    /// It is a `transform` without a `SOURCE`.
    pub transforms_table: bool,
    /// Nothing sorts the rows that it gets of a block.
    pub has_order_of_files: bool,
    /// The versions of its packages, as text.
    pub packages: Option<String>,
    /// Its lock with only the packages that it lists, as in stored format 6, if it needs others too.
    pub listed_lock: Option<String>,
    /// Its lock without what has no say in its rows.
    pub digested_lock: Option<String>,
    /// How its file could run faster.
    pub advice: Option<String>,
}

/// What `signal` did to a slot or to its child, to follow "the function's process".
pub fn describe_signal(signal: i32) -> String {
    match signal {
        libc::SIGSEGV => "crashed with a segmentation fault (SIGSEGV)".into(),
        libc::SIGBUS => "crashed with a bus error (SIGBUS)".into(),
        libc::SIGABRT => "aborted (SIGABRT)".into(),
        libc::SIGKILL => {
            "was killed (SIGKILL), perhaps because its machine ran out of memory".into()
        }
        other => format!("was ended by signal {other}"),
    }
}

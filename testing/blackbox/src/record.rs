//! All that the clients sent and got back. The checker sees nothing else.

use std::collections::{BTreeMap, BTreeSet};

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, new_null_array};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use rebundle_model::api::revisions::ERA;
use rebundle_model::api::runs::RunStatus;
use rebundle_model::api::tables::JobStatus;
use rebundle_model::{BUNDLE_BLOCKS, JobId, RunId, TableId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::function::Function;
use crate::oracle::Question;
use crate::source::{Row, Source};

/// Microseconds since the test began, on one monotonic clock.
pub type Time = u64;

pub const DONE: i32 = 0;
pub const NOT_DONE: i32 = 1;
pub const INVALID: i32 = 2;
pub const OVERLOADED: i32 = 3;
pub const UNKNOWN: i32 = 4;
pub const INTERRUPTED: i32 = 130;

/// The columns that say which run made a row, and from what.
const LABELS: [&str; 2] = ["run", "input"];

/// Tables and analysts that have one name in turn are recorded as `NAME#SERIAL`. The cluster is
/// told only the name.
pub fn name_of(bearer: &str) -> &str {
    bearer.split_once('#').map_or(bearer, |(name, _)| name)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub seed: u64,
    pub source: Source,
    pub max_active: usize,
    /// The most runs that may be active and queued together.
    pub max_unfinished: usize,
    /// How long the catalog keeps what was replaced.
    pub retention: Time,
    /// How long a stopped run can be resumed.
    pub run_expiry: Time,
    /// In the order in which they ended.
    pub calls: Vec<Call>,
    /// Those that were made between a backup and its restore. Nothing may show that they were.
    pub forgotten: Vec<Call>,
    pub faults: Vec<Fault>,
    /// From here on nothing was broken, no run was unfinished, and no target changed.
    pub settled_at: Option<Time>,
    /// What the store held in the end, if everything settled.
    pub inventory: Option<Inventory>,
    /// What went wrong outside any call, such as a node's panic.
    pub incidents: Vec<String>,
    /// How often the nodes said that they took each unusual path.
    pub rare_paths: BTreeMap<String, u64>,
    /// When each part of the test ended.
    #[serde(default)]
    pub phases: Vec<(String, Time)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inventory {
    /// The name of each table.
    pub tables: BTreeMap<TableId, String>,
    /// The keys of their current files.
    pub needed: BTreeSet<String>,
    /// Every key under `tables/` and `uploads/`.
    pub stored: BTreeSet<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub begin: Time,
    pub end: Time,
    pub what: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub begin: Time,
    pub end: Time,
    pub request: Request,
    pub code: i32,
    /// The end of stderr, if the code is not zero.
    pub said: String,
    pub answer: Answer,
}

#[derive(Clone, Debug, Serialize, Deserialize, strum::IntoStaticStr)]
pub enum Request {
    Submit {
        run: RunId,
        work: Work,
        follow: bool,
    },
    /// Takes a place in the order, for a submit over HTTP that arrives much later.
    Reserve(RunId),
    /// The ID of an accepted run, with other arguments.
    ReuseId(RunId),
    Wait(RunId),
    Status(RunId),
    Runs,
    Cancel(RunId),
    Resume(RunId),
    Close(RunId),
    /// A cancel, resume or close over HTTP that names a revision which the run has left behind.
    Outdated {
        run: RunId,
        verb: String,
        revision: u64,
    },
    Job(JobId),
    /// A new version of a source, from the folder that is named after its label.
    Import {
        source: String,
        label: String,
    },
    /// An export of the source whose files come and go.
    ExportChurn,
    Publish {
        table: String,
        name: String,
    },
    Drop(String),
    /// A step in the story of a name that only one client uses.
    Change {
        name: String,
        change: Change,
    },
    /// An export of such a name, or of its [`draft`].
    Look(String),
    Export(String),
    Table(String),
    Iceberg(String),
    /// An Iceberg read of the snapshot that is tagged with a run's ID.
    Travel {
        table: String,
        run: RunId,
    },
    /// `table`, and then an Iceberg read from the store alone, by way of `version-hint.text`.
    Hinted(String),
    /// A read by Polars or pyiceberg, while nothing is broken.
    Library(String),
    /// `query`, of a whole table.
    Query(String),
    Verify(String),
    /// A current file was deleted or changed behind the cluster's back.
    Damage {
        table: String,
        /// The job that staged it.
        job: JobId,
    },
    /// A job's files were changed after it was sealed, and before the catalog heard of it.
    Spoil(JobId),
    Gc,
    /// Adds an analyst who may write nothing.
    AddUser(String),
    Revoke(String),
    /// An HTTP request to one process, with an analyst's token or anybody's web session.
    AsUser {
        user: String,
        in_session: bool,
        method: String,
        path: String,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// Each letter labels the rows of one file of `CHURN_SOURCE`, and `_` leaves that file out.
    Import {
        letters: String,
        mode: Mode,
    },
    /// Of the name's [`draft`].
    Publish,
    Drop,
    Restore,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    Plain,
    Append,
    Replace,
}

/// The table that is published under a name.
pub fn draft(name: &str) -> String {
    format!("{name}_draft")
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Work {
    Function(Function),
    Question(Question),
    Rollback(RunId),
    Restore {
        table: String,
        to: RunId,
    },
    /// A `redo` that `verify` printed.
    Redo {
        earlier: RunId,
        options: String,
    },
    /// A command that starts a run, and must be refused.
    Invalid(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Nothing,
    Runs(Vec<RunStatus>),
    /// A cancel found a submit that was not accepted yet.
    Withdrawn,
    Job(JobStatus),
    HttpStatus(u16),
    /// The run whose function made each damaged bundle.
    Damaged(BTreeMap<u64, RunId>),
    /// One version of a table. A bundle that is right has at most one part.
    Rows {
        version: Option<u64>,
        bundles: BTreeMap<u64, Vec<Part>>,
        /// Whether the column `place`, if there is one, ascends in each file.
        in_order: bool,
    },
    /// The run that holds each bundle.
    Holders {
        version: u64,
        bundles: BTreeMap<u64, RunId>,
        rows: u64,
    },
}

/// The rows of one bundle that have the same `run` and `input`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub run: String,
    pub input: String,
    pub content: Content,
}

/// Stands for a multiset of rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content {
    pub rows: u64,
    pub digest: u64,
}

impl Content {
    pub fn of(rows: Vec<Row>) -> Self {
        rows.into_iter().fold(Self::default(), Self::with)
    }

    fn with(self, (block, n): Row) -> Self {
        let hash = xxh3_64_with_seed(&n.to_le_bytes(), block.cast_unsigned());
        Self { rows: self.rows + 1, digest: self.digest.wrapping_add(hash) }
    }
}

impl Answer {
    /// No batch may have rows of two files.
    pub fn rows(version: Option<u64>, batches: &[RecordBatch]) -> Self {
        let mut places = batches.iter().filter_map(|batch| batch.column_by_name("place"));
        let in_order = places.all(|places| integers(places).values().is_sorted());
        Self::Rows { version, bundles: parts(batches), in_order }
    }
}

pub fn parts(batches: &[RecordBatch]) -> BTreeMap<u64, Vec<Part>> {
    let mut bundles = BTreeMap::<u64, Vec<Part>>::new();
    for batch in batches {
        let [runs, inputs] = LABELS.map(|name| match batch.column_by_name(name) {
            Some(labels) => cast(labels, &DataType::Utf8).unwrap(),
            None => new_null_array(&DataType::Utf8, batch.num_rows()),
        });
        let labels = runs.as_string::<i32>().iter().zip(inputs.as_string::<i32>());
        let n = batch.column_by_name("n").map_or_else(|| fingerprints(batch), integers);
        let extra = batch.column_by_name("extra").map(integers);
        let extra = extra.unwrap_or_else(|| Int64Array::new_null(batch.num_rows()));
        let n = n.iter().zip(&extra).map(|(n, extra)| Some(n? + extra.unwrap_or(0)));
        for ((block, n), (run, input)) in integers(&batch["block_number"]).iter().zip(n).zip(labels)
        {
            // No expected row has these in place of a null.
            let row = (block.unwrap_or(-1), n.unwrap_or(-1));
            let (run, input) = (run.unwrap_or_default(), input.unwrap_or_default());
            let parts = bundles.entry(row.0.cast_unsigned() / BUNDLE_BLOCKS).or_default();
            match parts.iter_mut().find(|part| part.run == run && part.input == input) {
                Some(part) => part.content = part.content.with(row),
                None => parts.push(Part {
                    run: run.into(),
                    input: input.into(),
                    content: Content::of(vec![row]),
                }),
            }
        }
    }
    bundles
}

fn integers(column: &ArrayRef) -> Int64Array {
    cast(column, &DataType::Int64).unwrap().as_primitive().clone()
}

/// Stands in for `n`: a hash of each row as text, which is the same whatever its types' widths.
fn fingerprints(batch: &RecordBatch) -> Int64Array {
    let options = FormatOptions::new().with_null("\0");
    let columns = batch.schema_ref().fields().iter().zip(batch.columns());
    let columns: Vec<_> = columns
        .filter(|(field, _)| !LABELS.contains(&field.name().as_str()))
        .map(|(_, column)| ArrayFormatter::try_new(column, &options).unwrap())
        .collect();
    let fingerprint = |row| {
        let values = columns.iter().map(|column| column.value(row).to_string());
        values.fold(0, |hash, value| xxh3_64_with_seed(value.as_bytes(), hash)).cast_signed()
    };
    (0..batch.num_rows()).map(fingerprint).collect()
}

impl Work {
    /// Whether it puts back rows that other runs made.
    pub fn is_undo(&self) -> bool {
        matches!(self, Self::Rollback(_) | Self::Restore { .. })
    }
}

impl Call {
    /// The statuses in its answer.
    pub fn statuses(&self) -> &[RunStatus] {
        match &self.answer {
            Answer::Runs(statuses) => statuses,
            _ => &[],
        }
    }

    /// The run that this call proves to be accepted, if it is a submit.
    pub fn accepted(&self) -> Option<&RunId> {
        match &self.request {
            Request::Submit { run, .. } if matches!(self.code, DONE | NOT_DONE) => Some(run),
            _ => None,
        }
    }
}

/// How many orders a run's revision has counted since the last restore of the state.
pub fn orders(status: &RunStatus) -> u64 {
    status.revision % ERA
}

//! All that the clients sent and got back. The checker sees nothing else.

use std::collections::BTreeMap;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use rebundle_model::api::runs::RunStatus;
use rebundle_model::api::tables::JobStatus;
use rebundle_model::{BUNDLE_BLOCKS, JobId, RunId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::function::Function;
use crate::source::{Row, Source};

/// Microseconds since the test began, on one monotonic clock.
pub type Time = u64;

pub const DONE: i32 = 0;
pub const NOT_DONE: i32 = 1;
pub const INVALID: i32 = 2;
pub const OVERLOADED: i32 = 3;
pub const UNKNOWN: i32 = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub seed: u64,
    pub source: Source,
    /// The most runs that may be active and queued together.
    pub max_unfinished: usize,
    /// How long the catalog keeps what was replaced.
    pub retention: Time,
    /// In the order in which they ended.
    pub calls: Vec<Call>,
    pub faults: Vec<Fault>,
    /// From here on nothing was broken, no run was unfinished, and clients only read.
    pub settled_at: Option<Time>,
    /// What went wrong outside any call, such as a node's panic or a file left behind.
    pub incidents: Vec<String>,
    /// How often the nodes said that they took each unusual path.
    pub rare_paths: BTreeMap<String, u64>,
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
    /// The ID of an accepted run, with other arguments.
    ReuseId(RunId),
    Wait(RunId),
    Status(RunId),
    Runs,
    Cancel(RunId),
    Resume(RunId),
    Job(JobId),
    /// A new version of the source, with this label on its rows.
    Import(String),
    Publish {
        table: String,
        name: String,
    },
    Export(String),
    Table(String),
    Iceberg(String),
    Verify(String),
    Gc,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Work {
    Function(Function),
    Rollback(RunId),
    /// Arguments of `run` that must be refused.
    Invalid(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Nothing,
    Runs(Vec<RunStatus>),
    Job(JobStatus),
    /// One version of a table. A bundle that is right has at most one part.
    Rows {
        version: Option<u64>,
        bundles: BTreeMap<u64, Vec<Part>>,
    },
    /// The run that holds each bundle.
    Holders {
        version: u64,
        bundles: BTreeMap<u64, RunId>,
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
    pub fn rows(version: Option<u64>, batches: &[RecordBatch]) -> Self {
        let mut bundles = BTreeMap::<u64, Vec<Part>>::new();
        for batch in batches {
            let numbers = |name: &str| batch[name].as_primitive::<Int64Type>().iter();
            let [runs, inputs] =
                ["run", "input"].map(|name| cast(&batch[name], &DataType::Utf8).unwrap());
            let labels = runs.as_string::<i32>().iter().zip(inputs.as_string::<i32>());
            for ((block, n), (run, input)) in numbers("block_number").zip(numbers("n")).zip(labels)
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
        Self::Rows { version, bundles }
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

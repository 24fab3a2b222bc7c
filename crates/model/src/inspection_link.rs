//! How [inspections](crate::inspection) travel: from the catalog, through the scheduler, to a
//! worker, and back.
//!
//! They have a link of their own to the catalog, so that a large one holds up no commit. Only the
//! catalog remembers them. When a link closes, whatever was asked or leased on it is dropped, and
//! the end that still wants it says so on the next.

use std::fmt;
use std::sync::Arc;

use derive_more::Display;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::catalog_link::Commit;
use crate::connection::KeyPair;
use crate::inspection::Question;
use crate::{JobId, Problem, RunId, UserName};

/// One question, whatever the number of attempts. No other has it, even of another catalog.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct InspectionId(pub Uuid);

/// Who waits for an inspection. Workers are shared evenly between them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Asker {
    User(UserName),
    /// Its commits. Runs have places of their own on every worker.
    Run(RunId),
    /// The commits whose files were too slow for those places.
    SlowFiles,
    /// The catalog's work in the background.
    Upkeep,
}

impl Asker {
    pub fn is_a_run(&self) -> bool {
        matches!(self, Self::Run(_))
    }
}

/// A question or its facts, in JSON. Only the catalog and the process that answers read it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Encoded(Arc<String>);

impl Encoded {
    pub fn new(value: &impl Serialize) -> Self {
        Self(Arc::new(serde_json::to_string(value).expect("questions and facts are plain data")))
    }

    pub fn decode<T: DeserializeOwned>(self) -> Result<T, Problem> {
        serde_json::from_str(&self.0)
            .map_err(|error| Problem::unavailable(format!("cannot read an inspection: {error}")))
    }

    pub fn bytes(&self) -> u64 {
        self.0.len() as u64
    }
}

impl fmt::Debug for Encoded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.200}", self.0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InspectJob {
    pub id: InspectionId,
    pub asker: Asker,
    /// To read with, in place of the worker's own.
    pub keys: Option<KeyPair>,
    /// An [`Inspection`](crate::inspection::Inspection).
    pub question: Encoded,
    pub work: Work,
}

/// What the scheduler knows of a question, to tell when it is late.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Work {
    /// Questions of one kind take about as long for each byte.
    pub kind: String,
    /// Those of its files. It is 0 for a kind whose questions are all about as large.
    pub bytes: u64,
}

impl Work {
    pub fn of<Q: Question>(question: &Q) -> Self {
        Self { kind: std::any::type_name::<Q>().into(), bytes: question.bytes() }
    }
}

/// What the catalog says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InspectRequest {
    Ask(InspectJob),
    /// Nobody waits for it any more. There is no answer.
    Withdraw(InspectionId),
    /// Whatever the commits of these jobs would wait for has ended, well or not.
    Prepared(Vec<JobId>),
}

/// What the scheduler says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InspectReply {
    /// Its first message on a link. It says so again whenever this changes.
    HasWorkers(bool),
    Facts(InspectionId, Result<Encoded, Problem>),
    /// These commits will keep or restore files, which the catalog may have read now. It changes
    /// nothing. Each is answered in some [`InspectRequest::Prepared`], unless the link closes.
    Prepare(Vec<Commit>),
}

/// How one attempt ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Inspected {
    Answered(Result<Encoded, Problem>),
    /// Its process ended without an answer. This is the problem, if that keeps happening.
    Crashed(Problem),
    /// The worker's own fault, as of its disk. This is the problem, if every worker has one.
    Unfit(Problem),
}

//! The stream between the scheduler and the catalog.
//!
//! Any message may be lost, late or doubled, so every call is idempotent and every answer names
//! its subject.

mod packed;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::api::runs::Redo;
use crate::chains::Clearance;
use crate::checks::Checks;
use crate::digest::{DigestKey, RowDigest};
use crate::ends::Ends;
use crate::flow::Flow;
use crate::job::{DataFile, Manifest, Outcome};
use crate::refresh::{Mandate, Remaking};
use crate::schema::Column;
use crate::table::TablePin;
use crate::{
    BundleId, BundleSet, Epoch, JobId, Problem, RunId, RunSeq, TableId, TableName, UserName,
};

/// The most commits, asks and control calls in one request, all together.
pub const MAX_CALLS_PER_REQUEST: usize = 500;
/// The control call, or the answer, that brings a message to this many bytes is the last in it.
pub const CONTROL_BYTES: usize = 4 << 20;
/// The commits that bring a request to this many files are the last to be sent in it, and the last
/// whose files are checked. A slow job has a file for each checkpoint.
pub const FILES_PER_REQUEST: usize = 10_000;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct RequestId {
    pub epoch: Epoch,
    pub serial: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub id: RequestId,
    pub body: RequestBody,
}

impl Request {
    /// Takes out the control calls that ride in it, as the request that they are answered as.
    pub fn take_rider(&mut self) -> Option<Self> {
        let RequestBody::Jobs { rider, .. } = &mut self.body else { return None };
        rider.take().map(|Rider { id, calls }| Self { id, body: RequestBody::Control(calls) })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestBody {
    /// The only kind that injected drops, delays and duplicates apply to.
    Jobs {
        commits: Vec<Commit>,
        asks: Vec<JobId>,
        /// The positions of the commits whose staged files a worker has just looked up and found.
        seen: BTreeSet<usize>,
        rider: Option<Rider>,
    },
    /// Carried out in order. A call that is answered `Unavailable` has changed nothing, and is to be
    /// sent again. A copy of a request that has no reply yet joins it.
    Control(Vec<Call>),
}

impl RequestBody {
    pub fn jobs(commits: Vec<Commit>, asks: Vec<JobId>) -> Self {
        Self::Jobs { commits, asks, seen: BTreeSet::new(), rider: None }
    }

    /// What counts against [`MAX_CALLS_PER_REQUEST`].
    pub fn calls(&self) -> usize {
        match self {
            Self::Jobs { commits, asks, rider, .. } => {
                commits.len() + asks.len() + rider.as_ref().map_or(0, |it| it.calls.len())
            }
            Self::Control(calls) => calls.len(),
        }
    }
}

/// Control calls that share a request with jobs, and so take no turn of their own at a limited catalog.
/// They are carried out first, and have their own reply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rider {
    pub id: RequestId,
    pub calls: Vec<Call>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub job: JobId,
    pub manifest: Manifest,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    /// Changes nothing.
    Describe {
        sources: Vec<TableName>,
        target: TableName,
        /// The sources are then those that the earlier run read under these names.
        redo: Option<Redo>,
    },
    Open(Box<Open>),
    /// Asks whether a run that has made these rows so far may begin to commit. If so, the catalog
    /// holds each of its swaps to that count.
    Release {
        run: RunId,
        made: Vec<(BundleId, u64)>,
    },
    /// Changes nothing. Asks which of these commits of one run would lose rows where an input may have
    /// a hole. It is put off while their files are counted.
    Try(Vec<Commit>),
    /// Changes nothing. What the run's bundles hold now, from that one on.
    Digests {
        run: RunId,
        from: BundleId,
    },
    /// What the run itself has committed, from that bundle on.
    Committed {
        run: RunId,
        from: BundleId,
    },
    /// Records that the run's function gives those same rows under this later meaning.
    TakeMeaning {
        run: RunId,
    },
    /// Marks the run's remaining jobs abandoned.
    Close(RunId),
    /// Closes every run that was submitted `before` this, and is not one of the `kept` submits.
    ///
    /// A scheduler keeps each run from before its open until after its close. So this finds one only
    /// if a state has gone back, and does no harm however late it is, or if its sender is deposed.
    CloseOthers {
        before: RequestId,
        kept: BTreeSet<RequestId>,
    },
}

/// Pins a run's tables, gives it its sequence number and opens all its jobs.
///
/// The answer is recorded, a refusal too, so that a late copy cannot open a refused run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Open {
    pub run: RunId,
    /// Tells this submit from an earlier, refused one under the same run ID.
    pub submit: RequestId,
    /// What was reserved for it. With none, it takes the next number.
    pub seq: Option<RunSeq>,
    pub user: UserName,
    /// SHA-256 of the function's text and resolved dependencies, in hex.
    pub digest: String,
    pub target: TableName,
    pub bundles: BundleSet,
    /// Its swaps may not lose nine tenths of the rows that they replace.
    pub guarded: bool,
    pub kind: OpenKind,
}

impl Open {
    pub fn remaking(&self) -> Option<&Remaking> {
        let OpenKind::Function { mandate, .. } = &self.kind else { return None };
        mandate.as_ref()?.remaking()
    }

    pub fn rolls_back(&self) -> Option<&RunId> {
        if let OpenKind::Rollback(undone) = &self.kind { Some(undone) } else { None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OpenKind {
    Function {
        sources: Vec<TablePin>,
        /// The tables that every job reads all of.
        whole: Vec<TablePin>,
        /// The function's output, without field IDs.
        columns: Vec<Column>,
        /// None if it is not known.
        flow: Option<Box<Flow>>,
        /// As in its [check](crate::slot_link::Checked).
        #[serde(default)]
        stamps: Vec<String>,
        /// The target's other columns.
        left_null: Vec<String>,
        block_column: String,
        evolve_schema: bool,
        /// None if it may replace the rows of any chain.
        clearance: Option<Clearance>,
        ends: Box<Ends>,
        redo: Option<Redo>,
        /// For a redo, those that its function is also known by.
        other_digests: Vec<String>,
        /// Its rows may not be those of one query, since it was run `--per-bundle`.
        per_bundle: bool,
        dialect: crate::plan::Dialect,
        /// As in [`Dialect::meaning`](crate::plan::Dialect::meaning).
        meaning: u32,
        /// The target's identity, if this run creates it.
        new_table: TableId,
        /// None for a run that was accepted before this was recorded.
        mandate: Option<Box<Mandate>>,
    },
    /// Undoes that run, with [`Manifest::Restore`]. The catalog chooses the bundles.
    Rollback(RunId),
    /// Likewise undoes every run after that one.
    Restore(RunId),
    /// Replaces the files of that run's rows, and may read these versions.
    Repair { of: RunId, sources: Vec<TablePin> },
    /// Commits nothing.
    Diff(OpenDiff),
}

/// Its columns are judged as those of [`OpenKind::Function`] are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenDiff {
    /// Every version that it reads.
    pub pins: Vec<TablePin>,
    /// Those that it reads by the bundle.
    pub sources: Vec<TablePin>,
    /// The bundles that it asks for, also beyond its sources' end. None for an update, which removes none.
    pub asked: BundleSet,
    /// The one of those tables that the run would have written, if that exists.
    pub compared: Option<TableId>,
    pub columns: Vec<Column>,
    pub left_null: Vec<String>,
    pub block_column: String,
    pub evolve_schema: bool,
    /// Names the folder of its uploads.
    pub scratch: TableId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    pub id: RequestId,
    pub body: ReplyBody,
    /// How long the store took over the request's files. That wait is no sign of a busy catalog.
    #[serde(default)]
    pub lookup_ms: u64,
    /// How long a request that came now would wait for its turn under the catalog's limit.
    pub queue_ms: u64,
    /// How long the latest request has waited for the catalog's work on others.
    pub busy_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplyBody {
    Jobs(Vec<(JobId, JobAnswer)>),
    /// One answer for each call, in order.
    Control(Vec<Result<CallAnswer, Problem>>),
    /// This copy of the request was turned away unread. Another copy may have been carried out.
    Overloaded,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[must_use]
pub enum JobAnswer {
    Recorded(Outcome),
    /// Settles nothing. To an ask: the commit may be lost, or still on its way. To a commit: the
    /// store has not vouched for its files.
    Open,
    /// Still open, as the catalog is at its limit of swaps.
    Deferred,
    /// Still open, as a file was not found, and not yet for long enough to be sure, or its input has
    /// yet to be surveyed. That is the job's own trouble, and no sign of a busy catalog.
    Doubted,
    /// The request broke the protocol, such as with a second manifest under one ID.
    Rejected(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallAnswer {
    Described {
        sources: Vec<TablePin>,
        target: Option<TablePin>,
        /// Those that the target keeps.
        checks: Checks,
    },
    Opened(Opened),
    /// The run is released, unless this count shrinks.
    Counted(RowCount),
    /// The bundles that would be refused, and why.
    Tried(Vec<(BundleId, String)>),
    Digests(DigestPage),
    Committed(CommittedPage),
    MeaningTaken,
    Closed,
}

/// The rows that a change replaces, and those that it puts in their place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RowCount {
    pub before: u64,
    pub after: u64,
}

impl RowCount {
    /// Whether it leaves a tenth of the rows, or less.
    pub fn shrinks(self) -> bool {
        self.before > 0 && self.after <= self.before / 10
    }
}

/// Only advice: what counts is what a bundle holds when a commit is decided.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DigestPage {
    /// Leaves out the bundles that are absent or `empty`, or whose rows have no digest.
    #[serde(with = "packed")]
    pub bundles: Vec<(BundleId, HeldRows)>,
    /// Those that hold [`HeldRows::NONE`].
    pub empty: BundleSet,
    /// Where each later page starts.
    pub later: Vec<BundleId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldRows {
    pub digest: RowDigest,
    pub bytes: u64,
}

impl HeldRows {
    pub const NONE: Self = Self { digest: RowDigest::EMPTY, bytes: 0 };
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommittedPage {
    /// For a run whose [`Opened`] has none.
    pub key: Option<DigestKey>,
    pub bundles: Vec<(BundleId, CommittedRows)>,
    /// The run's sources that are still as it pinned them, with the kinds that they have since got.
    pub sources: Vec<TablePin>,
    /// Where the next page starts.
    pub next: Option<BundleId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommittedRows {
    pub digest: Option<RowDigest>,
    pub files: Vec<DataFile>,
}

/// Both ends store it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Opened {
    pub seq: RunSeq,
    pub table: TableId,
    /// The rows in the run's bundles, but for those that newer runs hold. Format 1 has none.
    #[serde(default)]
    pub rows_before: Option<u64>,
    /// The run's columns, in the target's order and with its field IDs.
    pub columns: Vec<Column>,
    /// A run that has none gets it with its first [`CommittedPage`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub digest_key: Option<DigestKey>,
    /// For a large run that may not shrink its table.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spot_check: Option<Box<crate::spot_check::SpotCheck>>,
    /// For a rollback or a restore.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub undoing: Option<Undoing>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub orphaned: Option<Orphaned>,
}

/// What a table has beyond the end of a run's sources, since a reorg. The run removes that once it is done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Orphaned {
    pub bundles: u64,
    pub rows: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Undoing {
    /// The run's bundles, in place of those that its open named.
    pub bundles: BundleSet,
    /// The runs that it undoes, which must not be resumed.
    pub runs: Vec<RunId>,
}

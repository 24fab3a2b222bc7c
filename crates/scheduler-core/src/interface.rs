//! What goes into the scheduler, and what comes out.

use std::sync::Arc;

use rebundle_model::api::runs::{FunctionRun, Redo, RunStatus, Submit};
use rebundle_model::catalog_link::{Reply, Request};
use rebundle_model::chains::Clearance;
use rebundle_model::checks::Checks;
use rebundle_model::inspection_link::{InspectReply, InspectRequest};
use rebundle_model::slot_link::Checked;
use rebundle_model::state::{Change, Record, Ticket};
use rebundle_model::table::{Listing, TablePin, TableVersion};
use rebundle_model::worker_link::{ToScheduler, ToWorker};
use rebundle_model::{
    BundleSet, Problem, RunId, RunSeq, TableId, TableName, Tick, UnixMillis, UserName,
};
use serde::{Deserialize, Serialize};

/// Pairs a [`Command`] with its answer. The caller chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// One connection from a worker. A later connection has a higher number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// Pairs an [`Action::Read`] with its [`Event::Loaded`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReadId(pub u64);

#[derive(Clone, Debug)]
pub enum Event {
    Tick,
    /// Every change so far leaves in this step's [`Action::Write`]. Send it before showing what is in memory.
    Flush,
    /// Gets exactly one [`Action::Answer`], which may have to wait for the catalog.
    Call {
        call: CallId,
        command: Command,
    },
    /// This write is durable, and so are all before it.
    Durable(Ticket),
    Loaded {
        read: ReadId,
        records: Vec<Record>,
    },
    Listing {
        table: TableId,
        version: TableVersion,
        from: u64,
        /// None if it is definitely missing from the store.
        listing: Option<Arc<Listing>>,
    },
    FromWorker {
        link: LinkId,
        message: ToScheduler,
    },
    LinkClosed(LinkId),
    /// Nothing is sent to the catalog before the first of these.
    CatalogUp,
    CatalogDown,
    FromCatalog(Reply),
    InspectionLinkOpened,
    Inspect(InspectRequest),
    /// The catalog will ask again for all that it still wants.
    InspectionLinkClosed,
}

#[derive(Clone, Debug)]
pub enum Action {
    /// One atomic batch. Where it names a key twice, the later change wins.
    Write {
        ticket: Ticket,
        changes: Vec<Change>,
    },
    /// Reads durable records. It must be answered, however many tries that takes.
    Read {
        read: ReadId,
        lookup: Lookup,
    },
    /// Asks for an [`Event::Listing`], however many tries that takes.
    FetchListing {
        table: TableId,
        version: TableVersion,
        /// It may leave out the files that end by this block.
        from: u64,
    },
    ToWorker {
        link: LinkId,
        message: ToWorker,
    },
    /// A worker that still lives will connect again, and say what it holds.
    CloseLink(LinkId),
    ToCatalog(Request),
    Inspected(InspectReply),
    Answer {
        call: CallId,
        answer: Result<Answer, Problem>,
    },
    /// The run's status now shows that it has ended.
    Ended(RunId),
    /// Something that an operator should look into.
    Alarm(String),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lookup {
    Key(String),
    Prefix(String),
}

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "there is one for each request")]
pub enum Command {
    /// The status of the run with this ID and body, or `NotFound` if the ID is free.
    Attach { run: RunId, submit: Submit },
    /// Asks the catalog for these tables' current versions.
    Describe { sources: Vec<TableName>, target: TableName, redo: Option<Redo> },
    /// Answered once the run is accepted, or once nothing is left of it.
    Submit(Box<Submission>),
    /// It does nothing if another order has been recorded since `revision`.
    Order { run: RunId, order: Order, revision: u64 },
}

/// What its owner can tell a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    Cancel,
    Resume,
    /// Makes an ended run expire now. Answered once the catalog has let go of its tables.
    Close,
}

#[derive(Clone, Debug)]
pub enum Answer {
    Run(Box<RunStatus>),
    Described(Described),
}

#[derive(Clone, Debug)]
pub struct Described {
    pub sources: Vec<TablePin>,
    /// The check moves here the tables that are read whole. One may be a source as well.
    pub whole: Vec<TablePin>,
    /// The check sets it, if the function has stages.
    pub staging: Option<Box<crate::stored::Staging>>,
    pub target: Option<TablePin>,
    /// Those that the target keeps.
    pub checks: Box<Checks>,
    /// The versions are no older than this.
    pub asked_at: Tick,
}

#[derive(Clone, Debug)]
pub struct Submission {
    pub run: RunId,
    /// What the catalog has reserved for it. With none, it takes the next number when it opens.
    pub seq: Option<RunSeq>,
    pub user: UserName,
    /// What the function's `now()` returns.
    pub submitted_at: UnixMillis,
    pub work: Submitted,
}

#[derive(Clone, Debug)]
pub enum Submitted {
    Function(Box<CheckedRun>),
    Rollback(RunId),
    Restore {
        table: TableName,
        to: RunId,
    },
    Repair(Box<crate::CheckedRepair>),
    /// A refresh's, with what the check of its request found.
    Pass(Box<CheckedRun>, Box<crate::refresh::PreparedPass>),
}

/// A request whose function has passed its check.
#[derive(Clone, Debug)]
pub struct CheckedRun {
    /// As the client sent it.
    pub request: FunctionRun,
    pub digest: String,
    /// For a redo, those that its function is also known by.
    pub other_digests: Vec<String>,
    pub checked: Checked,
    pub described: Described,
    pub bundles: BundleSet,
    /// How many more it would have had, but for gaps.
    pub skipped: u64,
    /// As in a [`Forecast`](rebundle_model::census::Forecast).
    pub watched: BundleSet,
    pub unproven: Option<Box<rebundle_model::inspection::Unproven>>,
    pub clearance: Option<Clearance>,
    /// As in a [`ChainCheck`](rebundle_model::chains::ChainCheck).
    pub ends: rebundle_model::ends::Ends,
    pub block_column: String,
    /// The target's identity, should this run create it.
    pub new_table: TableId,
}

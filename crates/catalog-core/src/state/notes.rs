//! What the catalog reports of its work, with names for the paths that seldom run.

use rebundle_model::job::Outcome;
use rebundle_model::{JobId, Problem, RunId, RunSeq, TableId};
use strum::{Display, EnumIter, IntoStaticStr};

/// For logs, metrics and checkers. A note about a change comes once the change is durable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Note {
    Opened(RunId, RunSeq),
    Refused(RunId, Problem),
    /// The run has changed this table, and can change it no more.
    Finished(RunId, TableId),
    /// The table's Iceberg metadata is to be written.
    Due(TableId),
    /// Some name has gone to another table, or to none.
    Named,
    Closed(RunId),
    Recorded(JobId, Outcome),
    Rejected(JobId, String),
    Rare(Rare),
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Display, EnumIter, IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum Rare {
    RequestDropped,
    RequestDelayed,
    RequestDuplicated,
    RequestOverLimit,
    RequestRefused,
    RequestJoined,
    LongRead,
    ReplyDropped,
    ReplyDelayed,
    ReplyDuplicated,
    SwapOverLimit,
    RecordsUnreadable,
    Panicked,
    OpenRepeated,
    RefusalRepeated,
    OpenedBehindNewerRun,
    OpenWithdrawn,
    OpenBehindUnorderedRun,
    UnorderedRunRefused,
    CommitRepeated,
    CommitAfterClose,
    AskedWhileOpen,
    FileSuspected,
    FileUnchecked,
    FirstLookMissed,
    LaterGeneration,
    ExpiryHeldByPin,
}

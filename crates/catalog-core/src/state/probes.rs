//! Aids for testing: names for the paths that seldom run, and bugs that can be switched on.

use strum::{Display, EnumIter, IntoStaticStr};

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
    LaterGeneration,
    ExpiryHeldByPin,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, EnumIter)]
#[strum(serialize_all = "snake_case")]
pub enum Sabotage {
    NoRunOrder,
    RunOrderBeforeOutcome,
    AnswerBeforeDurable,
    CollectOpenJobs,
    UpdateOverChangedRows,
    OrderByArrival,
    TrustArrival,
    IgnoreWithdrawal,
    KeepAnyRows,
    NoInputRule,
    NoOutputRule,
    RepairWithAnyRows,
}

/// The bug that one instance plays. Without the `sabotage` feature there is never one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sabotaged(#[cfg(feature = "sabotage")] pub Option<Sabotage>);

impl Sabotaged {
    #[cfg(feature = "sabotage")]
    pub(crate) fn by(self, bug: Sabotage) -> bool {
        self.0 == Some(bug)
    }

    #[cfg(not(feature = "sabotage"))]
    pub(crate) fn by(self, _: Sabotage) -> bool {
        false
    }
}

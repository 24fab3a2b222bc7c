//! Bugs that can be switched on, to show that the checks which should catch them do.

use strum::{Display, EnumIter};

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
    /// A refresh's commit lands, whatever users have done since its plan.
    RemakeOverAnyRows,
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

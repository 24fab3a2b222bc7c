//! A submit that a cancel withdrew, or did not find, never becomes a run.
//!
//! That a late one keeps its place is judged with the runs.

use rebundle_model::RunId;

use super::{Found, History, at, require};
use crate::record::{Answer, Call, INVALID, Request, Time};

/// No client uses an ID again once it has withdrawn it.
pub(super) fn check(history: &History<'_>, found: &mut Found) {
    for run in history.runs.values().filter(|run| !run.seen.is_empty()) {
        let withdrawal = history.withdrawal(run.id, Time::MAX).map(at);
        require!(found, RunOrder, withdrawal.is_none(), "{} exists after {withdrawal:?}", run.id);
    }
}

impl<'a> History<'a> {
    /// A cancel that had said by then that there is no such run, and will be none.
    pub(super) fn withdrawal(&self, run: &RunId, by: Time) -> Option<&'a Call> {
        self.calls(|it| matches!(it, Request::Cancel(id) if id == run)).find(|call| {
            let is_unknown = call.code == INVALID && call.said.contains("there is no run");
            call.end < by && (matches!(call.answer, Answer::Withdrawn) || is_unknown)
        })
    }
}

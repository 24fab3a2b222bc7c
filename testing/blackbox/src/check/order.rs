//! A submit that a cancel withdrew, or did not find, never becomes a run. Nor does one whose
//! table was dropped or replaced while it was on its way.
//!
//! That a late one keeps its place is judged with the runs.

use rebundle_model::RunId;

use super::{Found, History, at, require};
use crate::record::{Answer, Call, DONE, INVALID, Request, Time};

/// No client uses an ID again once it has withdrawn it.
pub(super) fn check(history: &History<'_>, found: &mut Found) {
    for run in history.runs.values().filter(|run| !run.seen.is_empty()) {
        let withdrawal = history.withdrawal(run.id, Time::MAX).map(at);
        require!(found, RunOrder, withdrawal.is_none(), "{} exists after {withdrawal:?}", run.id);
    }
}

impl<'a> History<'a> {
    /// A call that had made sure by then that there will be no such run.
    pub(super) fn withdrawal(&self, run: &RunId, by: Time) -> Option<&'a Call> {
        let reserved = self.runs[run].reservation.map_or(Time::MAX, |call| call.end);
        let mut earlier = self.record.calls.iter().filter(|call| call.end < by);
        earlier.find(|call| match &call.request {
            Request::Cancel(id) if id == run => {
                let is_unknown = call.code == INVALID && call.said.contains("there is no run");
                matches!(call.answer, Answer::Withdrawn) || is_unknown
            }
            Request::Change { name, .. } => {
                call.code == DONE && reserved < call.begin && name == self.table_of(run)
            }
            _ => false,
        })
    }
}

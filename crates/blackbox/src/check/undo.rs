//! Which runs are rolled back, and which bundles may have failed because of a rollback.

use rebundle_model::{BundleId, RunId};

use super::jobs::Commit;
use super::{History, Run};
use crate::record::{Call, NOT_DONE, Request, Work};

impl<'a> History<'a> {
    /// The function run at the end of a chain of rollbacks, and whether the chain undoes it.
    fn subject(&self, run: &Run<'a>) -> (&'a RunId, bool) {
        let Work::Rollback(earlier) = run.work else { return (run.id, false) };
        let (function, is_undone) = self.subject(&self.runs[earlier]);
        (function, !is_undone)
    }

    /// Whether a function run stood when a rollback made this commit. The last word on it counts.
    pub(super) fn stood(&self, function: &RunId, commit: &Commit<'_>) -> bool {
        let words = self.accepted().filter(|(run, last)| {
            self.subject(run).0 == function
                && (last.seq <= commit.seq || run.accepted_by() < commit.after)
        });
        words.max_by_key(|(_, last)| last.seq).is_none_or(|(run, _)| !self.subject(run).1)
    }

    /// Whether a run said that this bundle could not be given the right rows, on a table where a
    /// rollback can have caused that.
    pub(super) fn is_conflicted(&self, run: &RunId, bundle: BundleId) -> bool {
        let Some(run) = self.runs.get(run) else { return false };
        let is_rollback = |it: &Run<'_>| matches!(it.work, Work::Rollback(_));
        let cause = if is_rollback(run) { "are due here" } else { "has put back rows here" };
        let mut errors = run.seen.iter().flat_map(|(_, status)| &status.errors);
        errors.any(|it| it.bundles.contains(bundle) && it.failure.cause.contains(cause))
            && (self.accepted())
                .any(|(it, _)| is_rollback(it) && self.table_of(it.id) == self.table_of(run.id))
    }

    /// Whether a repeated submit has said that its run is undone, and something may have undone it.
    pub(super) fn says_undone(&self, call: &Call, run: &RunId) -> bool {
        let function = self.subject(&self.runs[run]).0;
        let may_undo = |request: &Request| match request {
            Request::Submit { run: other, work: Work::Rollback(_), .. } => {
                other != run && self.subject(&self.runs[other]).0 == function
            }
            Request::Drop(table) => table == self.table_of(run),
            Request::Publish { .. } => {
                call.said.contains("published") || call.said.contains("replaced")
            }
            _ => false,
        };
        call.code == NOT_DONE
            && call.said.contains("has ended already, and since then")
            && self.calls(may_undo).any(|it| it.begin < call.end)
    }
}

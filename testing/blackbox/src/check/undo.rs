//! Which runs are rolled back, which rows are then due, and which bundles may have failed for that.

use rebundle_model::api::runs::BundleState;
use rebundle_model::{BundleId, RunId, RunSeq};

use super::jobs::{Commit, Commits};
use super::{Found, History, Run, at, bundles, bundles_in, require};
use crate::record::{Call, DONE, NOT_DONE, Request, Work};

/// Whether a run, with this number, had opened.
type Known<'k> = &'k dyn Fn(&Run<'_>, RunSeq) -> bool;

/// What an undo commits is judged with the reads. This judges the bundles that it left alone.
pub(super) fn check<'a>(history: &History<'a>, commits: &Commits<'a>, found: &mut Found) {
    for (run, last) in history.accepted().filter(|(run, _)| run.work.is_undo()) {
        let (id, table) = (run.id, history.table_of(run.id));
        let commits = |bundle| commits.get(&(table, bundle)).map_or(&[][..], Vec::as_slice);
        let others: Vec<_> =
            history.accepted().filter(|(it, _)| history.table_of(it.id) == table).collect();
        let ended = run.seen.iter().find(|(_, it)| it.counts == last.counts);
        let ended = ended.map_or(u64::MAX, |(call, _)| call.end);
        // Newer runs may have opened, or committed, before it came to a bundle.
        let views =
            others.iter().filter(|(it, its)| its.seq >= last.seq && it.submitted_at() < ended);
        let views: Vec<_> = views.map(|(_, its)| its.seq).collect();
        for bundle in bundles_in(last, BundleState::Superseded) {
            let commits = commits(bundle);
            let is_taken = commits.iter().any(|it| it.seq > last.seq && it.after < ended);
            let known = commits.iter().rposition(|it| it.by < run.submitted_at());
            let was_right = (known.map_or(0, |at| at + 1)..=commits.len()).any(|count| {
                let is_due = |view: &RunSeq| {
                    history.author(&commits[..count])
                        == history.due(&commits[..count], &|_, seq| seq <= *view)
                };
                views.iter().any(is_due)
            });
            require!(
                found,
                Undo,
                is_taken || was_right,
                "{id} left wrong rows in {table}[{bundle}]"
            );
        }
        for bundle in bundles_in(last, BundleState::Failed) {
            let is_unmade = others.iter().filter(|(it, _)| !it.work.is_undo()).any(|(_, its)| {
                bundles(its)
                    .any(|(number, it)| number == bundle && it.state != BundleState::Committed)
            });
            let replaced = commits(bundle).get(1).map(|it| it.after);
            let may_have_expired =
                replaced.is_some_and(|at| ended.saturating_sub(at) >= history.record.retention);
            let is_deserved = is_unmade || may_have_expired;
            require!(found, Undo, is_deserved, "{id} failed in {table}[{bundle}] for no reason");
        }
    }
    crosses_only_undoing(history, commits, found);
    repeats_tell_the_truth(history, found);
}

/// Repeating the ID of a run that is done exits 0 only if it stands.
fn repeats_tell_the_truth(history: &History<'_>, found: &mut Found) {
    for (run, _) in history.accepted().filter(|(run, _)| !run.work.is_undo()) {
        for call in run.submits.iter().filter(|it| it.code == DONE && run.done_by() < it.begin) {
            let stands = history.stands(run.id, &|it, _| it.accepted_by() < call.begin)
                || history.stands(run.id, &|it, _| it.submitted_at() < call.end);
            require!(found, Undo, stands, "{} calls {} done, which is undone", at(call), run.id);
        }
    }
}

/// A function run fails by conflict only where a newer undo has put back rows older than its own.
fn crosses_only_undoing<'a>(history: &History<'a>, commits: &Commits<'a>, found: &mut Found) {
    for (run, last) in history.accepted().filter(|(run, _)| !run.work.is_undo()) {
        let (id, table) = (run.id, history.table_of(run.id));
        let failed = bundles_in(last, BundleState::Failed);
        for bundle in failed.filter(|it| history.is_conflicted(id, BundleId(*it))) {
            let commits = commits.get(&(table, bundle)).map_or(&[][..], Vec::as_slice);
            let is_deserved = (0..commits.len()).any(|at| {
                let author = history.author(&commits[..=at]);
                commits[at].seq > last.seq && author.is_none_or(|it| history.seq(it) < last.seq)
            });
            require!(found, Undo, is_deserved, "{id} crossed no undo in {table}[{bundle}]");
        }
    }
}

impl<'a> History<'a> {
    /// The run at the end of a chain of rollbacks.
    fn subject(&self, run: &Run<'a>) -> &'a RunId {
        let Work::Rollback(earlier) = run.work else { return run.id };
        self.subject(&self.runs[earlier])
    }

    pub(super) fn seq(&self, run: &RunId) -> RunSeq {
        self.runs[run].last().map_or(RunSeq(0), |status| status.seq)
    }

    /// The run whose function made what these commits leave. An undo brings back the newest that
    /// stands.
    pub(super) fn author(&self, commits: &[Commit<'a>]) -> Option<&'a RunId> {
        let (last, earlier) = commits.split_last()?;
        if self.is_repair(last.run) {
            return self.author(earlier);
        } else if !self.runs[last.run].work.is_undo() {
            return Some(last.run);
        }
        self.due(earlier, &|run, seq| seq <= last.seq || run.accepted_by() < last.after)
    }

    /// The newest function run among these commits that stands, by the word of the known runs.
    fn due(&self, commits: &[Commit<'a>], is_known: Known<'_>) -> Option<&'a RunId> {
        let mut runs = commits.iter().map(|commit| commit.run).filter(|run| !self.is_repair(run));
        runs.rfind(|run| !self.runs[run].work.is_undo() && self.stands(run, is_known))
    }

    /// A run stays undone while any undo that covers it stands. One that has settled nothing is void.
    fn stands(&self, id: &RunId, is_known: Known<'_>) -> bool {
        let own = self.seq(id);
        !self.accepted().any(|(undo, last)| {
            let covers = match undo.work {
                Work::Rollback(subject) => subject == id,
                Work::Restore { table, to } => {
                    table == self.table_of(id) && self.seq(to) < own && own < last.seq
                }
                _ => false,
            };
            covers
                && last.counts.committed + last.counts.superseded > 0
                && is_known(undo, last.seq)
                && self.stands(undo.id, is_known)
        })
    }

    /// Whether a run said that this bundle could not be given the right rows, on a table where a
    /// rollback can have caused that.
    pub(super) fn is_conflicted(&self, run: &RunId, bundle: BundleId) -> bool {
        let Some(run) = self.runs.get(run) else { return false };
        let is_rollback = |it: &Run<'_>| it.work.is_undo();
        let cause = if is_rollback(run) { "are due here" } else { "has put back rows here" };
        let mut errors = run.seen.iter().flat_map(|(_, status)| &status.errors);
        errors.any(|it| it.bundles.contains(bundle) && it.failure.cause.contains(cause))
            && (self.accepted())
                .any(|(it, _)| is_rollback(it) && self.table_of(it.id) == self.table_of(run.id))
    }

    /// Whether a repeated submit has said that its run is undone, and something may have undone it.
    pub(super) fn says_undone(&self, call: &Call, run: &RunId) -> bool {
        let function = self.subject(&self.runs[run]);
        let may_undo = |request: &Request| match request {
            Request::Submit { run: other, work: Work::Rollback(_), .. } => {
                other != run && self.subject(&self.runs[other]) == function
            }
            Request::Submit { work: Work::Restore { table, .. }, .. } | Request::Drop(table) => {
                table == self.table_of(run)
            }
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

//! A stopped run holds its table until it is closed, and then never changes again.

use rebundle_model::api::runs::{RunState, RunStatus};
use rebundle_model::api::tables::JobState;

use super::{Found, History, Run, at, require};
use crate::record::{Answer, Call, DONE, INVALID, Request, UNKNOWN, Work};

pub(super) fn check(history: &History<'_>, found: &mut Found) {
    for (run, _) in history.accepted() {
        let closes: Vec<_> =
            history.calls(|it| matches!(it, Request::Close(id) if id == run.id)).collect();
        for close in &closes {
            answers_truly(history, run, close, found);
        }
        if let Some(close) = closes.iter().find(|close| close.code == DONE) {
            has_let_go(history, run, close, found);
        }
        if let Some((call, status)) = run.seen.iter().find(|(_, status)| is_closed(status)) {
            let asked = closes.iter().any(|close| may_have_acted(close, call));
            let fits = asked || closes_unasked(history, run, call, status);
            require!(found, Closing, fits, "{} shows {} closed, by nobody", at(call), run.id);
            stays_closed(history, run, call, status, found);
        }
        holds_its_table(history, run, found);
    }
}

fn is_closed(status: &RunStatus) -> bool {
    status.state.has_ended() && !status.resumable
}

fn may_have_acted(order: &Call, before: &Call) -> bool {
    matches!(order.code, DONE | UNKNOWN) && order.begin < before.end
}

/// A close is refused only if the run had not ended, or was cancelled or resumed meanwhile.
fn answers_truly(history: &History<'_>, run: &Run<'_>, close: &Call, found: &mut Found) {
    let id = run.id;
    let is_true = close.code != DONE || matches!(close.statuses(), [it] if is_closed(it));
    require!(found, Closing, is_true, "{} left {id} open", at(close));
    let stood_still_since = |seen: &Call| {
        !history
            .calls(|it| matches!(it, Request::Cancel(run) | Request::Resume(run) if run == id))
            .any(|it| may_have_acted(it, close) && (it.code == UNKNOWN || it.end > seen.begin))
    };
    let mut ended = run.seen.iter().filter(|(_, status)| status.state.has_ended());
    let is_undeserved = close.code == INVALID
        && ended.any(|(seen, _)| seen.end < close.begin && stood_still_since(seen));
    require!(found, Closing, !is_undeserved, "{} of {id}: {}", at(close), close.said);
}

/// Once `close` has returned, the catalog has no open job of the run and keeps no table for it.
fn has_let_go(history: &History<'_>, run: &Run<'_>, close: &Call, found: &mut Found) {
    for call in history.record.calls.iter().filter(|call| call.begin > close.end) {
        let holds = match (&call.request, &call.answer) {
            (_, Answer::Job(it)) => it.job.run == *run.id && it.state == JobState::Open,
            (Request::Drop(_) | Request::Publish { .. }, _) => {
                call.code == INVALID && call.said.contains(&format!("`{}`", run.id))
            }
            _ => false,
        };
        require!(found, Closing, !holds, "{} finds {} open after {}", at(call), run.id, at(close));
    }
}

/// A run also closes when it is done or has nothing left to try, when it is refused for shrinking or
/// rolled back, and when it expires.
fn closes_unasked(history: &History<'_>, run: &Run<'_>, seen: &Call, status: &RunStatus) -> bool {
    let undoes_it = |it: &&Run<'_>| matches!(it.work, Work::Rollback(undone) if undone == run.id);
    let resumes = run.seen.iter().filter(|(call, status)| {
        matches!(call.request, Request::Resume(_)) && !status.state.has_ended()
    });
    let at_work = resumes.map(|(call, _)| call.begin).fold(run.submitted_at(), Ord::max);
    let mut failed = status.errors.iter().flat_map(|it| it.bundles.iter());
    let has_only_conflicts = (status.counts.pending == 0 && !status.errors.is_empty())
        && failed.all(|bundle| history.is_conflicted(run.id, bundle));
    status.state == RunState::Done
        || has_only_conflicts
        || status.rows_refused.is_some()
        || history.runs.values().filter(undoes_it).any(|it| it.submitted_at() < seen.end)
        || at_work + history.record.run_expiry <= seen.end
}

fn stays_closed(
    history: &History<'_>,
    run: &Run<'_>,
    seen: &Call,
    was: &RunStatus,
    found: &mut Found,
) {
    let changed = run.seen.iter().find(|(call, is)| {
        call.begin > seen.end
            && (is.resumable || (is.state, is.counts, is.rows) != (was.state, was.counts, was.rows))
    });
    let resumed = history
        .calls(|it| matches!(it, Request::Resume(id) if id == run.id))
        .find(|it| it.begin > seen.end && it.code == DONE && was.state != RunState::Done);
    let revived = changed.map(|(call, _)| *call).or(resumed).map(at);
    require!(found, Closing, revived.is_none(), "{} is not closed in {revived:?}", run.id);
}

/// No table is dropped under a run that can still go on. Such a table has only one writer.
fn holds_its_table(history: &History<'_>, run: &Run<'_>, found: &mut Found) {
    let table = history.table_of(run.id);
    let drops = history.calls(|it| matches!(it, Request::Drop(name) if name == table));
    for drop in drops.filter(|drop| drop.code == DONE) {
        let goes_on = run.seen.iter().any(|(call, it)| {
            let is_left = it.counts.pending + it.counts.running + it.counts.failed > 0;
            call.begin > drop.end && is_left && !is_closed(it)
        });
        require!(found, Closing, !goes_on, "{} took {table} from {}", at(drop), run.id);
    }
}

//! Each run's life: whether it exists, what it covers, its place in the order, and how it ends.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::api::runs::{BundleState, RunState, RunStatus};

use super::repairs::damage;
use super::{Found, History, Promise, Run, at, bundles, bundles_in, in_order, require};
use crate::record::{Call, DONE, INTERRUPTED, Request, UNKNOWN, Work, orders};

pub(super) fn check(history: &History<'_>, found: &mut Found) {
    lists_newest_first(history, found);
    for run in history.runs.values() {
        exists_as_told(history, run, found);
    }
    for (run, last) in history.accepted() {
        covers_what_was_asked(history, run, last, found);
        moves_only_as_asked(history, run, found);
        for (earlier, other) in history.accepted().filter(|(other, _)| other.id != run.id) {
            let came_first = earlier.placed().end < run.placed().start;
            let in_order = if came_first { other.seq < last.seq } else { other.seq != last.seq };
            let (a, b) = ((earlier.id, other.seq), (run.id, last.seq));
            require!(found, RunOrder, in_order, "{a:?} is not older than {b:?}");
        }
    }
}

fn lists_newest_first(history: &History<'_>, found: &mut Found) {
    let spans: BTreeMap<_, _> = history.runs.values().map(|run| (run.id, run.placed())).collect();
    for list in history.calls(|request| matches!(request, Request::Runs)) {
        let listed = list.statuses().iter().filter_map(|status| spans.get(&status.run));
        let in_order = listed.is_sorted_by(|above, below| below.start <= above.end);
        require!(found, Contract, in_order, "{} does not list the newest first", at(list));
    }
}

fn exists_as_told(history: &History<'_>, run: &Run<'_>, found: &mut Found) {
    let id = run.id;
    let is_open = |call: &Call| matches!(call.code, UNKNOWN | INTERRUPTED);
    let may_exist = run.submits.iter().any(|call| call.accepted().is_some() || is_open(call));
    let may_exist = may_exist && !matches!(run.work, Work::Invalid(_));
    require!(
        found,
        WholeAdmission,
        may_exist || run.seen.is_empty(),
        "{id} was refused, but exists"
    );
    let accepted_by = run.accepted_by();
    for list in history.calls(|request| matches!(request, Request::Runs)) {
        let listed = list.statuses().iter().filter(|status| status.run == *id).count();
        let fits = listed == 1 || listed == 0 && (list.code != DONE || list.begin <= accepted_by);
        require!(found, WholeAdmission, fits, "{} lists {id} {listed} times", at(list));
    }
}

fn covers_what_was_asked(
    history: &History<'_>,
    run: &Run<'_>,
    last: &RunStatus,
    found: &mut Found,
) {
    let id = run.id;
    let covered: BTreeSet<u64> = bundles(last).map(|(bundle, _)| bundle).collect();
    let (whole, poison) = match run.work {
        Work::Function(function) => {
            (covered.iter().copied().eq(function.covered()), function.poison)
        }
        Work::Question(_) => (covered.iter().copied().eq(0..history.record.source.bundles), None),
        Work::Rollback(earlier) => {
            let is_rollback = history.runs[earlier].work.is_undo();
            let reached = |before| -> BTreeSet<u64> {
                let seen = history.runs[earlier].seen.iter().filter(|(call, _)| call.end < before);
                let is_settled =
                    |state| matches!(state, BundleState::Committed | BundleState::Superseded);
                let all = seen.flat_map(|(_, status)| bundles(status));
                all.filter(|(_, it)| is_rollback || is_settled(it.state))
                    .map(|(number, _)| number)
                    .collect()
            };
            (
                reached(run.submitted_at()).is_subset(&covered)
                    && covered.is_subset(&reached(u64::MAX)),
                None,
            )
        }
        Work::Restore { table, to } => {
            let later = history.seq(to).0 + 1..last.seq.0;
            let undone = (history.accepted()).filter(|(it, last)| {
                history.table_of(it.id) == table && later.contains(&last.seq.0)
            });
            let (least, most): (Vec<_>, Vec<_>) = undone
                .flat_map(|(_, last)| bundles(last))
                .partition(|(_, it)| it.state == BundleState::Committed);
            let is_reached = |bundle: &u64| least.iter().chain(&most).any(|(it, _)| it == bundle);
            (
                least.iter().all(|(it, _)| covered.contains(it)) && covered.iter().all(is_reached),
                None,
            )
        }
        Work::Redo { earlier, .. } => {
            let damaged = damage(history, history.table_of(id), run.submitted_at());
            let its = damaged.iter().filter(|(_, made_by)| *made_by == earlier);
            (covered.iter().eq(its.map(|(bundle, _)| bundle)), None)
        }
        Work::Invalid(_) => (false, None),
    };
    require!(found, WholeAdmission, whole, "{id} covers {covered:?}");
    for (call, status) in &run.seen {
        let same = (status.seq, status.counts.total) == (last.seq, last.counts.total);
        require!(found, WholeAdmission, same, "{} gives {id} another number or size", at(call));
        let same = (&status.digest, status.submitted_at) == (&last.digest, last.submitted_at);
        require!(found, WholeAdmission, same, "{} gives {id} another function or time", at(call));
    }
    // Whether a refusal for shrinking was deserved has a check of its own.
    let unrefused = run.seen.iter().filter(|(_, status)| status.rows_refused.is_none());
    let failures = unrefused.flat_map(|(_, status)| &status.errors);
    let undeserved = failures.into_iter().find(|it| {
        it.bundles.iter().any(|it| Some(it.0) != poison && !history.is_conflicted(id, it))
    });
    require!(found, Recovery, undeserved.is_none(), "a fault failed {id}: {undeserved:?}");
    let swallowed = bundles_in(last, BundleState::Committed).any(|bundle| Some(bundle) == poison);
    require!(found, ExactRows, !swallowed, "{id} committed the bundle that its function fails on");
}

fn moves_only_as_asked(history: &History<'_>, run: &Run<'_>, found: &mut Found) {
    let id = run.id;
    let cancels: Vec<_> =
        history.calls(|it| matches!(it, Request::Cancel(run) if run == id)).collect();
    let resumes: Vec<_> =
        history.calls(|it| matches!(it, Request::Resume(run) if run == id)).collect();
    let may_be_resumed = |after: &Call, before: &Call| {
        resumes.iter().any(|resume| {
            resume.begin < before.end
                && (resume.code == UNKNOWN || resume.code == DONE && resume.end > after.begin)
        })
    };
    for (call, status) in &run.seen {
        let asked = cancels.iter().any(|cancel| cancel.begin < call.end);
        let fits = asked || status.state != RunState::Cancelled;
        require!(found, Contract, fits, "{} shows {id} cancelled, by nobody", at(call));
        // However often a command is repeated or arrives, it acts once. An outdated one never does.
        let may_have_acted = |it: &&&Call| it.begin < call.end && matches!(it.code, DONE | UNKNOWN);
        let most = cancels.iter().chain(&resumes).filter(may_have_acted).count() as u64;
        let least = u64::from(status.state == RunState::Cancelled);
        let (revision, shown) = (orders(status), at(call));
        let fits = (least..=most).contains(&revision);
        require!(found, Revisions, fits, "{shown}: {id} is at {revision}, not {least} to {most}");
    }
    let mut broken = BTreeMap::new();
    for ((first, was), (second, is)) in in_order(&run.seen) {
        let sealed = |it: &RunStatus| {
            it.counts.committing + it.counts.unresolved + it.counts.committed + it.counts.superseded
        };
        let stays_stopped = !may_be_resumed(first, second);
        let was_cancelled = matches!(first.request, Request::Cancel(_));
        // There is nothing to record about a run that can never go on.
        let is_recorded = matches!(second.request, Request::Cancel(_) | Request::Resume(_))
            && (is.resumable || !is.state.has_ended());
        let (promise, how) = if is.counts.committed < was.counts.committed {
            (Promise::NothingLost, "has fewer committed bundles")
        } else if is.revision < was.revision {
            (Promise::Revisions, "has an earlier revision")
        } else if is_recorded && is.revision == was.revision {
            (Promise::Revisions, "did not count a cancel or resume")
        } else if was.state == RunState::Done && is.state != RunState::Done {
            (Promise::NothingLost, "is no longer done")
        } else if was.state.has_ended() && !is.state.has_ended() && stays_stopped {
            (Promise::Contract, "goes on though nobody resumed it")
        } else if (was_cancelled || was.state.has_ended())
            && sealed(is) > sealed(was)
            && stays_stopped
        {
            (Promise::Contract, "sealed new work after it was stopped")
        } else {
            continue;
        };
        let detail = || format!("{id} {how} between {} and {}", at(first), at(second));
        broken.entry(promise).or_insert_with(detail);
    }
    broken.into_iter().for_each(|(promise, detail)| found.push(promise, detail));
}

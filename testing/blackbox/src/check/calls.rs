//! Each call by itself: its exit code, and whether its answer adds up.

use rebundle_model::api::runs::{BundleState, Counts, RunState, RunStatus};

use super::{Found, History, at, bundles, bundles_in, require};
use crate::record::{
    Answer, Call, DONE, INTERRUPTED, INVALID, NOT_DONE, OVERLOADED, Request, UNKNOWN, Work, orders,
};

pub(super) fn check(history: &History<'_>, found: &mut Found) {
    for call in &history.record.calls {
        let Call { request, code, said, .. } = call;
        let fits = match *code {
            UNKNOWN => !history.is_settled(call),
            INTERRUPTED => matches!(request, Request::Submit { .. }),
            _ => code_fits(history, call),
        };
        require!(found, Contract, fits, "{} exited {code}: {request:?}: {said}", at(call));
        for status in call.statuses() {
            let run = &status.run;
            require!(found, WholeAdmission, history.runs.contains_key(run), "nobody sent {run}");
            adds_up(call, status, found);
        }
        let unfinished = call.statuses().iter().filter(|run| !run.state.has_ended()).count();
        let within = unfinished <= history.record.max_unfinished;
        require!(found, WholeAdmission, within, "{} has {unfinished} unfinished runs", at(call));
        let running = call.statuses().iter().filter(|run| run.state == RunState::Running);
        let running = running.filter(|run| !may_be_stopping(history, run, call)).count();
        let within = running <= history.record.max_active;
        require!(found, WholeAdmission, within, "{} has {running} running runs", at(call));
    }
}

/// A queued run that is cancelled shows `running`, without a place, until it settles or is resumed.
fn may_be_stopping(history: &History<'_>, run: &RunStatus, seen: &Call) -> bool {
    let is_undone = |cancel: &Call| {
        let mut resumes = history.calls(|it| matches!(it, Request::Resume(id) if *id == run.run));
        resumes.any(|it| it.code == DONE && cancel.end < it.begin && it.end < seen.begin)
    };
    let mut cancels = history.calls(|it| matches!(it, Request::Cancel(id) if *id == run.run));
    orders(run) > 0
        && cancels
            .any(|it| matches!(it.code, DONE | UNKNOWN) && it.begin < seen.end && !is_undone(it))
}

fn code_fits(history: &History<'_>, call: &Call) -> bool {
    let as_it_ended = || match call.statuses().first().map(|status| status.state) {
        Some(RunState::Done) => call.code == DONE,
        Some(RunState::Failed | RunState::Cancelled) => call.code == NOT_DONE,
        _ => false,
    };
    let one_of = |codes: &[i32]| codes.contains(&call.code);
    match &call.request {
        Request::Submit { run, .. } if history.says_undone(call, run) => true,
        Request::Submit { run, .. } if history.withdrawal(run, call.begin).is_some() => {
            one_of(&[INVALID, OVERLOADED])
        }
        Request::Submit { follow: true, .. } | Request::Wait(_) => as_it_ended(),
        Request::Submit { run, .. } if history.runs[run].accepted_by() < call.begin => {
            one_of(&[DONE])
        }
        Request::Submit {
            work: Work::Function(_) | Work::Question(_) | Work::Redo { .. }, ..
        } => one_of(&[DONE, OVERLOADED]),
        Request::Submit { work: Work::Rollback(_) | Work::Restore { .. }, .. } => {
            one_of(&[DONE, INVALID, OVERLOADED])
        }
        Request::Submit { work: Work::Invalid(_), .. } => one_of(&[INVALID, OVERLOADED]),
        Request::ReuseId(_) => one_of(&[INVALID]),
        Request::Status(_) | Request::Runs | Request::Import { .. } | Request::Gc => {
            one_of(&[DONE])
        }
        Request::ExportChurn | Request::Library(_) | Request::Reserve(_) => one_of(&[DONE]),
        // These are judged with their name's story.
        Request::Change { .. } | Request::Look(_) => one_of(&[DONE, INVALID]),
        Request::AddUser(_)
        | Request::AsUser { .. }
        | Request::Damage { .. }
        | Request::Spoil(_) => one_of(&[DONE]),
        Request::Cancel(_)
        | Request::Close(_)
        | Request::Drop(_)
        | Request::Revoke(_)
        | Request::Outdated { .. }
        | Request::Publish { .. } => one_of(&[DONE, INVALID]),
        Request::Resume(_) => one_of(&[DONE, INVALID, OVERLOADED]),
        Request::Job(job) => {
            let mut listed = history.runs[&job.run].last().into_iter().flat_map(bundles);
            let exists = listed
                .any(|(_, it)| it.job.bundle == job.bundle && it.job.generation >= job.generation);
            one_of(if exists { &[DONE] } else { &[INVALID] })
        }
        // Whether a table may be missing is judged with the reads.
        Request::Export(_)
        | Request::Table(_)
        | Request::Iceberg(_)
        | Request::Travel { .. }
        | Request::Hinted(_)
        | Request::Query(_) => one_of(&[DONE, INVALID]),
        Request::Verify(_) => match &call.answer {
            Answer::Damaged(bundles) if !bundles.is_empty() => one_of(&[NOT_DONE]),
            _ => one_of(&[DONE, INVALID]),
        },
    }
}

fn adds_up(call: &Call, status: &RunStatus, found: &mut Found) {
    let Counts { total, committing, unresolved, committed, superseded, failed, .. } = status.counts;
    let counts = status.counts.by_state();
    let shown =
        format!("{} shows {} {} with {:?}", at(call), status.run, status.state, status.counts);
    let sum: u64 = counts.iter().map(|(_, count)| count).sum();
    require!(found, Contract, sum == total, "{shown}, which do not add up");
    require!(found, Contract, status.unchanged <= committed, "{shown}, and more unchanged");
    let in_doubt = committing + unresolved;
    require!(found, SettledCommits, !status.state.has_ended() || in_doubt == 0, "{shown}");
    let (done, complete) = (status.state == RunState::Done, committed + superseded == total);
    require!(found, SettledCommits, !done || complete, "{shown}");
    require!(found, Contract, status.state != RunState::Failed || failed > 0, "{shown}");
    if status.bundles.is_some() {
        let agree =
            counts.iter().all(|(state, count)| bundles_in(status, *state).count() as u64 == *count);
        require!(found, Contract, agree, "{shown}, but its bundles differ");
        let committed =
            bundles(status).filter(|(_, bundle)| bundle.state == BundleState::Committed);
        let rows: u64 = committed.filter_map(|(_, bundle)| bundle.rows).sum();
        require!(
            found,
            Contract,
            rows == status.rows,
            "{shown} and {} rows, not {rows}",
            status.rows
        );
    }
}

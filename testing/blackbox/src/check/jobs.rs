//! Each write job's life, as the scheduler and the catalog told it.

use std::collections::BTreeMap;

use rebundle_model::api::runs::BundleState;
use rebundle_model::api::tables::JobState;
use rebundle_model::{JobId, RunId, RunSeq};

use super::{Found, History, Promise, Run, at, bundles, bundles_in, in_order, require};
use crate::record::{Answer, Call, INVALID, Request, Time, Work};

/// A status that took longer than this may lack `replaced_by`.
const ASKS_CATALOG_FOR: Time = 2_000_000;

/// One swap of a bundle, which happened after `after` and before `by`.
pub(super) struct Commit<'a> {
    pub run: &'a RunId,
    pub seq: RunSeq,
    pub after: Time,
    pub by: Time,
}

/// For each table and bundle, in the order of runs.
pub(super) type Commits<'a> = BTreeMap<(&'a str, u64), Vec<Commit<'a>>>;

type Words<'a> = BTreeMap<&'a JobId, Vec<(&'a Call, Word)>>;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Word {
    Scheduler { state: BundleState, attempts: u32 },
    Catalog(JobState),
}

pub(super) fn check<'a>(history: &History<'a>, found: &mut Found) -> Commits<'a> {
    let mut commits = Commits::new();
    let words = words(history, found);
    for (job, words) in &words {
        let mut broken = BTreeMap::new();
        let is_conflict = words.iter().any(|(_, word)| *word == Word::Catalog(JobState::Failed))
            && history.is_conflicted(&job.run, job.bundle);
        for ((first, was), (second, is)) in in_order(words) {
            if let Some(promise) = broken_by(*was, *is, is_conflict) {
                broken.entry(promise).or_insert_with(|| {
                    format!("{job} is {was:?} in {}, then {is:?} in {}", at(first), at(second))
                });
            }
        }
        broken.into_iter().for_each(|(promise, detail)| found.push(promise, detail));
        let Some(run) = history.runs.get(&job.run) else { continue };
        let says = |wanted: fn(Word) -> bool| {
            words.iter().filter(move |(_, word)| wanted(*word)).map(|(call, _)| *call)
        };
        if let Some(by) = says(Word::is_committed).map(|call| call.end).min() {
            // `wait` lists no bundles, but its counts may show that the run has made every commit.
            let all = run.last().map(|last| last.counts.committed);
            let whole = run.seen.iter().find(|(_, it)| Some(it.counts.committed) == all);
            let by = whole.map_or(by, |(call, _)| by.min(call.end));
            let after = says(Word::is_before_commit).map(|call| call.begin).max();
            let after = after.unwrap_or_default().max(run.submitted_at());
            let seq = run.last().map_or(RunSeq(0), |status| status.seq);
            let place = (history.table_of(run.id), job.bundle.0);
            commits.entry(place).or_default().push(Commit { run: run.id, seq, after, by });
        }
    }
    commits.values_mut().for_each(|commits| commits.sort_by_key(|commit| commit.seq));
    explain_failures(history, &words, &commits, found);
    respect_the_order(history, &commits, found);
    show_each_overwrite(history, &commits, found);
    allow_rollbacks(history, &commits, found);
    commits
}

/// A job fails, and has a successor, only if a client spoilt its files or it lost a race.
fn explain_failures(
    history: &History<'_>,
    words: &Words<'_>,
    commits: &Commits<'_>,
    found: &mut Found,
) {
    let spoilt = history.record.calls.iter().filter_map(|call| match &call.request {
        Request::Spoil(job) => Some(job),
        _ => None,
    });
    let spoilt: Vec<_> = spoilt.collect();
    for (job, words) in words {
        let is_spoilt = spoilt.contains(job);
        let spoilings = spoilt.iter().filter(|it| (&it.run, it.bundle) == (&job.run, job.bundle));
        let spoilings = spoilings.count();
        for (call, word) in words {
            let lost = || may_have_lost_a_race(history, commits, job, call.end);
            let generation = usize::from(job.generation);
            let fits = (generation <= spoilings || generation == spoilings + 1 && lost())
                && match word {
                    Word::Catalog(JobState::Failed) => {
                        is_spoilt
                            || history.is_conflicted(&job.run, job.bundle)
                            || generation == 0 && lost()
                    }
                    Word::Catalog(_) => !is_spoilt,
                    Word::Scheduler { .. } => !(is_spoilt && word.is_committed()),
                };
            require!(found, SettledCommits, fits, "{} shows {job} as {word:?}", at(call));
        }
    }
}

/// Whether the bundle had the rows of this job's run, and an older run replaced them between the
/// submit and `until`. Only a first generation keeps files, so it explains one failure.
fn may_have_lost_a_race(
    history: &History<'_>,
    commits: &Commits<'_>,
    job: &JobId,
    until: Time,
) -> bool {
    let Some(run) = history.runs.get(&job.run) else { return false };
    let (bundle, seq) = (job.bundle.0, history.seq(run.id));
    let commits = commits.get(&(history.table_of(run.id), bundle)).map_or(&[][..], Vec::as_slice);
    let is_empty = |run: &RunId| history.output(run, bundle).rows == 0;
    // Rows bear the ID of their function's first run, so no other function's are the same.
    let has_its_rows = |count| {
        history.author(&commits[..count]).is_some_and(|author| {
            history.origin(author).id == history.origin(run.id).id
                || is_empty(author) && is_empty(run.id)
        })
    };
    matches!(run.work, Work::Function(_))
        && commits.iter().enumerate().any(|(place, rival)| {
            rival.seq < seq
                && run.submitted_at() < rival.by
                && rival.after < until
                && has_its_rows(place)
                && !has_its_rows(place + 1)
        })
}

/// All that was said about each job. Checks the rows on the way.
fn words<'a>(history: &History<'a>, found: &mut Found) -> Words<'a> {
    let mut words = BTreeMap::<_, Vec<_>>::new();
    let mut expected = BTreeMap::new();
    for call in &history.record.calls {
        let from_scheduler = call.statuses().iter().flat_map(bundles).map(|(_, it)| {
            (&it.job, Word::Scheduler { state: it.state, attempts: it.attempts }, it.rows)
        });
        let from_catalog = match &call.answer {
            Answer::Job(it) => Some((&it.job, Word::Catalog(it.state), Some(it.rows))),
            _ => None,
        };
        for (job, word, rows) in from_scheduler.chain(from_catalog) {
            words.entry(job).or_default().push((call, word));
            let work = history.runs.get(&job.run).map(|run| run.work);
            let computes =
                matches!(work, Some(Work::Function(_) | Work::Question(_) | Work::Redo { .. }));
            if word.is_committed() && computes {
                let right = *expected
                    .entry(job)
                    .or_insert_with(|| history.output(&job.run, job.bundle.0).rows);
                let shown = at(call);
                require!(
                    found,
                    ExactRows,
                    rows == Some(right),
                    "{shown}: {job} has {rows:?} rows, not {right}"
                );
            }
        }
    }
    words
}

impl Word {
    fn is_committed(self) -> bool {
        matches!(
            self,
            Self::Scheduler { state: BundleState::Committed, .. }
                | Self::Catalog(JobState::Committed)
        )
    }

    fn is_before_commit(self) -> bool {
        use BundleState::{Failed, Pending, Running};
        matches!(
            self,
            Self::Scheduler { state: Pending | Running | Failed, .. }
                | Self::Catalog(JobState::Open)
        )
    }
}

/// The promise that is broken if `is` is said after `was`. The scheduler may lag the catalog.
/// A conflict is the one outcome of a commit that leaves its bundle failed.
fn broken_by(was: Word, is: Word, is_conflict: bool) -> Option<Promise> {
    use BundleState as Bundle;
    use JobState as Job;
    use Word::{Catalog, Scheduler};
    let in_doubt = |state| matches!(state, Bundle::Committing | Bundle::Unresolved);
    let outcome = |state| match state {
        Bundle::Committed => Some(Job::Committed),
        Bundle::Superseded => Some(Job::Superseded),
        _ => None,
    };
    let is_settled = |state| outcome(state).is_some() || is_conflict && state == Bundle::Failed;
    let (holds, promise) = match (was, is) {
        (Catalog(Job::Open), _) => return None,
        (Catalog(was), Catalog(is)) => (was == is, Promise::NothingLost),
        (Catalog(Job::Abandoned), Scheduler { state, .. }) => {
            (!in_doubt(state) && outcome(state).is_none(), Promise::SettledCommits)
        }
        (Catalog(was), Scheduler { state, .. }) => (
            in_doubt(state) || is_settled(state) && outcome(state).unwrap_or(Job::Failed) == was,
            Promise::NothingLost,
        ),
        (Scheduler { state, .. }, Scheduler { .. }) if outcome(state).is_some() => {
            (was == is, Promise::NothingLost)
        }
        (Scheduler { state, .. }, Catalog(is)) if outcome(state).is_some() => {
            (outcome(state) == Some(is), Promise::FreshReads)
        }
        (Scheduler { state: was, .. }, Scheduler { state: is, .. }) => {
            (!in_doubt(was) || in_doubt(is) || is_settled(is), Promise::SettledCommits)
        }
        (Scheduler { state, .. }, Catalog(is)) => {
            (!in_doubt(state) || is != Job::Abandoned, Promise::SettledCommits)
        }
    };
    (!holds).then_some(promise)
}

/// Commits happen in the order of runs, and a bundle is superseded or replaced only by a newer run.
fn respect_the_order(history: &History<'_>, commits: &Commits<'_>, found: &mut Found) {
    for ((table, bundle), commits) in commits {
        for (index, commit) in commits.iter().enumerate() {
            let run = commit.run;
            let overwritten = commits[index + 1..].iter().find(|newer| newer.by < commit.after);
            let newer = overwritten.map(|newer| newer.run);
            require!(
                found,
                RunOrder,
                newer.is_none(),
                "{run} overwrote {newer:?} in {table}[{bundle}]"
            );
        }
    }
    for (run, last) in history.accepted() {
        let table = history.table_of(run.id);
        let commits = |bundle| commits.get(&(table, bundle)).into_iter().flatten();
        // An undo also leaves alone a bundle that is right already, which has a check of its own.
        let since = if run.work.is_undo() { RunSeq(0) } else { last.seq };
        for bundle in bundles_in(last, BundleState::Superseded) {
            let deserved = commits(bundle).any(|commit| commit.seq > since);
            require!(
                found,
                RunOrder,
                deserved,
                "no newer run superseded {} in {table}[{bundle}]",
                run.id
            );
        }
        for (call, status) in &run.seen {
            for (bundle, by) in
                bundles(status).filter_map(|(n, it)| Some((n, it.replaced_by.as_ref()?)))
            {
                let is_true = commits(bundle)
                    .any(|it| it.run == by && it.seq > last.seq && it.after < call.end);
                require!(
                    found,
                    RunOrder,
                    is_true,
                    "{}: {by} did not replace {}[{bundle}]",
                    at(call),
                    run.id
                );
            }
        }
    }
}

/// In the end, a run's status has `replaced_by` wherever it no longer holds a table that is left.
fn show_each_overwrite(history: &History<'_>, commits: &Commits<'_>, found: &mut Found) {
    let Some(inventory) = &history.record.inventory else { return };
    for run in history.runs.values() {
        let table = history.table_of(run.id);
        let is_left = inventory.tables.values().any(|name| name == table);
        // A rollback may have put this run's rows back.
        let is_overwritten = |bundle| {
            let mut all = commits.get(&(table, bundle)).into_iter().flatten();
            let last = all.rfind(|it| it.run == run.id || !history.is_repair(it.run));
            last.is_some_and(|it| it.run != run.id && !history.runs[it.run].work.is_undo())
        };
        for (call, status) in &run.seen {
            let is_full = history.is_settled(call) && call.end - call.begin < ASKS_CATALOG_FOR;
            let hidden = bundles(status).find(|(bundle, it)| {
                it.state == BundleState::Committed
                    && it.replaced_by.is_none()
                    && is_overwritten(*bundle)
            });
            let fits = !is_left || !is_full || hidden.is_none();
            require!(found, Contract, fits, "{}: {hidden:?} was replaced", at(call));
        }
    }
}

/// A run that is done can be rolled back until retention has passed since its first commit,
/// unless another run is at work on its table.
fn allow_rollbacks(history: &History<'_>, commits: &Commits<'_>, found: &mut Found) {
    for run in history.runs.values() {
        let (Work::Rollback(undone) | Work::Restore { to: undone, .. }) = run.work else {
            continue;
        };
        let is_undone = |commit: &&Commit<'_>| match run.work {
            Work::Restore { table, to } => {
                history.table_of(commit.run) == table
                    && commit.seq > history.seq(to)
                    && commit.by < run.submitted_at()
            }
            _ => commit.run == undone,
        };
        let own = commits.values().flatten().filter(is_undone);
        let Some(first) = own.map(|commit| commit.after).min() else { continue };
        let was_done = history.runs[undone].done_by() < run.submitted_at();
        for call in run.submits.iter().filter(|call| call.code == INVALID) {
            let is_rival = |other: &Run<'_>| {
                other.id != run.id
                    && history.table_of(other.id) == history.table_of(undone)
                    && other.submitted_at() < call.end
                    && run.submitted_at() < other.done_by()
                    && call.said.contains(&format!("`{}`", other.id))
            };
            let is_contested = history.runs.values().any(is_rival);
            let fits = !was_done
                || is_contested
                || call.end.saturating_sub(first) > history.record.retention;
            require!(found, NothingLost, fits, "{}: {}", at(call), call.said);
        }
    }
}

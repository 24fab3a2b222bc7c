//! The fixed share of the black-box test, and proof that its checker can fail.

mod pipelines;
mod races;
mod second_lives;
mod second_thoughts;
mod upgrade;

use std::time::Duration;

use rayon::prelude::*;
use rebundle_blackbox::record::{
    Answer, Call, DONE, INVALID, Inventory, NOT_DONE, OVERLOADED, Part, Record, Request, UNKNOWN,
    Work, orders,
};
use rebundle_blackbox::{GAP, Options, Promise, SPARSE, check, report, run};
use rebundle_model::RunId;
use rebundle_model::api::runs::{BundleState, RunState, RunStatus};
use rebundle_model::api::tables::JobState;
use rebundle_testkit::python;

type Forge = fn(&mut Record);

/// What is done to a true record, and the promise that must then be found broken.
const FORGERIES: [(&str, Forge, Promise); 56] = [
    ("a row doubled", |it| parts(it)[0].content.rows += 1, Promise::ExactRows),
    ("a value changed", |it| parts(it)[0].content.digest ^= 1, Promise::ExactRows),
    ("two runs mixed", mix_two_runs, Promise::ExactRows),
    ("another answer than the oracle's", change_an_answer, Promise::ExactRows),
    ("a library that reads other rows", misread_with_a_library, Promise::ExactRows),
    ("a skipped gap that is emptied", empty_a_gap, Promise::NothingLost),
    ("a gap that is not skipped", cover_a_gap, Promise::WholeAdmission),
    ("a column added twice", add_a_column_twice, Promise::FreshReads),
    ("a sorted file out of order", unsort_a_file, Promise::ExactRows),
    ("an answer from another edition", rename_the_editions, Promise::ExactRows),
    ("an import that lacks a file", lose_an_imported_file, Promise::ExactRows),
    ("an imported file collected", |it| last(it, is_churn).code = NOT_DONE, Promise::Contract),
    ("a cancel that acted twice", |it| done(it).revision += 1000, Promise::Revisions),
    ("a revision that goes back", take_back_a_revision, Promise::Revisions),
    ("an outdated cancel that acted", obey_an_outdated_cancel, Promise::Revisions),
    ("a close that leaves its run open", leave_a_run_open, Promise::Closing),
    ("a close refused for no reason", refuse_a_close, Promise::Closing),
    ("a closed run that is resumed", resume_a_closed_run, Promise::Closing),
    ("a closed run with an open job", leave_a_job_open, Promise::Closing),
    ("a closed run that holds its table", hold_a_table, Promise::Closing),
    ("an outdated close that acted", obey_an_outdated_close, Promise::Closing),
    ("a table dropped under a stopped run", drop_too_soon, Promise::Closing),
    ("a dropped table that lives on", outlive_a_drop, Promise::WholeAdmission),
    ("too many runs running", |it| it.max_active = 0, Promise::WholeAdmission),
    ("a resumed run that runs without a place", resume_without_a_place, Promise::WholeAdmission),
    ("done with a commit in doubt", end_in_doubt, Promise::SettledCommits),
    ("the order of runs reversed", reverse_the_order, Promise::RunOrder),
    ("a table emptied", empty_a_table, Promise::NothingLost),
    ("a retained file collected", collect_too_soon, Promise::NothingLost),
    ("a rollback refused too soon", refuse_a_rollback, Promise::NothingLost),
    ("a committed bundle redone", redo_a_bundle, Promise::NothingLost),
    ("an outcome changed", change_an_outcome, Promise::NothingLost),
    ("a refused run that exists", refuse_a_run, Promise::WholeAdmission),
    ("a stale read", repeat_an_old_read, Promise::FreshReads),
    ("a wrong manifest", |it| last(it, is_iceberg).code = NOT_DONE, Promise::Contract),
    ("a table that miscounts its rows", miscount_a_table, Promise::Contract),
    (
        "a table that `verify` can't find",
        |it| last(it, is_verify).code = INVALID,
        Promise::NothingLost,
    ),
    (
        "another `now()`",
        |it| statuses(it).for_each(|it| it.submitted_at.0 += 1),
        Promise::ExactRows,
    ),
    ("a function that changes", |it| done(it).digest.clear(), Promise::WholeAdmission),
    ("a run without a tag", |it| travel(it).code = INVALID, Promise::Snapshots),
    (
        "a tag from before its run",
        |it| travel(it).answer = Answer::rows(None, &[]),
        Promise::Snapshots,
    ),
    ("a tag that shows later runs", move_a_tag, Promise::Snapshots),
    ("a stale hint", |it| last(it, is_hinted).answer = Answer::rows(None, &[]), Promise::Snapshots),
    ("a revoked token that works", |it| change_a_status(it, false, 401, 200), Promise::Access),
    ("a token that is forgotten", |it| change_a_status(it, false, 200, 401), Promise::Access),
    ("an analyst who is not stopped", |it| change_a_status(it, false, 403, 200), Promise::Access),
    ("a session that outlives its user", |it| change_a_status(it, true, 401, 200), Promise::Access),
    ("a session that ends too soon", |it| change_a_status(it, true, 200, 401), Promise::Access),
    ("a session that writes", |it| change_a_status(it, true, 403, 200), Promise::Access),
    ("a current file collected", |it| inventory(it).stored.clear(), Promise::Recovery),
    ("a dropped table's metadata left", |it| inventory(it).tables.clear(), Promise::Recovery),
    ("an overwrite that is not shown", hide_every_overwrite, Promise::Contract),
    ("runs listed oldest first", reverse_a_list, Promise::Contract),
    ("a cancel that was not counted", forget_a_cancel, Promise::Revisions),
    ("counts that do not add up", |it| done(it).counts.pending += 1, Promise::Contract),
    (
        "no answer after healing",
        |it| it.calls.last_mut().unwrap().code = UNKNOWN,
        Promise::Contract,
    ),
];

fn options() -> Options {
    Options {
        binary: env!("CARGO_BIN_EXE_rebundle").into(),
        seed: 1,
        duration: Duration::from_secs(60),
        bundles: 16,
        workers: 3,
        rounds: 16,
        retention: None,
        python: Some(python().into()),
    }
}

#[test]
fn every_promise_holds_under_faults_and_a_forged_record_is_caught() {
    let record = run(&options()).unwrap_or_else(|failure| panic!("{failure}"));
    println!("{}", report(&record, &[]));

    let forgeries =
        FORGERIES.into_par_iter().chain(second_lives::FORGERIES).chain(second_thoughts::FORGERIES);
    forgeries.for_each(|(forgery, forge, promise)| {
        let mut forged = record.clone();
        forge(&mut forged);
        let found = check(&forged);
        assert!(found.iter().any(|it| it.promise == promise), "{forgery} gave only {found:#?}");
    });
}

/// A bundle of the last read of a target that has rows.
fn parts(record: &mut Record) -> &mut Vec<Part> {
    let bundle = record.calls.iter_mut().rev().find_map(|call| match &mut call.answer {
        Answer::Rows { bundles, .. } if !is_churn(&call.request) => bundles.values_mut().next(),
        _ => None,
    });
    bundle.expect("some read has rows")
}

fn statuses(record: &mut Record) -> impl DoubleEndedIterator<Item = &mut RunStatus> {
    record.calls.iter_mut().flat_map(|call| match &mut call.answer {
        Answer::Runs(statuses) => statuses.as_mut_slice(),
        _ => &mut [],
    })
}

/// The last status, with bundles, of a run that is done and committed something.
fn done(record: &mut Record) -> &mut RunStatus {
    let wanted = |it: &&mut RunStatus| {
        it.state == RunState::Done && it.counts.committed > 0 && it.bundles.is_some()
    };
    statuses(record).rfind(wanted).expect("some run is done")
}

/// Adds a copy of a call, made after all the others.
fn repeat_at_the_end(record: &mut Record, wanted: impl Fn(&Call) -> bool) {
    let begin = record.calls.last().unwrap().end + 1;
    let copy = record.calls.iter().find(|call| wanted(call)).expect("there is such a call").clone();
    record.calls.push(Call { begin, end: begin + 1, ..copy });
}

fn is_churn(request: &Request) -> bool {
    matches!(request, Request::ExportChurn)
}

fn last(record: &mut Record, wanted: fn(&Request) -> bool) -> &mut Call {
    record.calls.iter_mut().rfind(|call| wanted(&call.request)).expect("there is such a call")
}

fn is_iceberg(request: &Request) -> bool {
    matches!(request, Request::Iceberg(_))
}

fn is_verify(request: &Request) -> bool {
    matches!(request, Request::Verify(table) if table == "t0")
}

fn is_hinted(request: &Request) -> bool {
    matches!(request, Request::Hinted(table) if table == "t0")
}

fn inventory(record: &mut Record) -> &mut Inventory {
    record.inventory.as_mut().expect("everything settled")
}

/// The first read of a tag that has rows. Its run is the only one to write that table.
fn travel(record: &mut Record) -> &mut Call {
    let wanted = |call: &&mut Call| match (&call.request, &call.answer) {
        (Request::Travel { .. }, Answer::Rows { bundles, .. }) => !bundles.is_empty(),
        _ => false,
    };
    record.calls.iter_mut().find(wanted).expect("some tag has rows")
}

/// The last state of `t0` is passed off as the one that its first run left.
fn move_a_tag(record: &mut Record) {
    let run = record.calls.iter().find_map(Call::accepted).expect("a run was accepted").clone();
    last(record, is_hinted).request = Request::Travel { table: "t0".into(), run };
}

fn miscount_a_table(record: &mut Record) {
    let table = last(record, |it| matches!(it, Request::Table(table) if table == "t0"));
    if let Answer::Holders { rows, .. } = &mut table.answer {
        *rows += 1;
    }
}

fn change_a_status(record: &mut Record, of_sessions: bool, from: u16, to: u16) {
    for call in &mut record.calls {
        if matches!(call.request, Request::AsUser { in_session, .. } if in_session == of_sessions)
            && matches!(call.answer, Answer::HttpStatus(status) if status == from)
        {
            call.answer = Answer::HttpStatus(to);
        }
    }
}

fn hide_every_overwrite(record: &mut Record) {
    let bundles = statuses(record).flat_map(|status| status.bundles.iter_mut().flatten());
    bundles.for_each(|bundle| bundle.replaced_by = None);
}

fn reverse_a_list(record: &mut Record) {
    if let Answer::Runs(list) = &mut last(record, |it| matches!(it, Request::Runs)).answer {
        list.reverse();
    }
}

/// A run that is at work answers a cancel as it answered `status`.
fn forget_a_cancel(record: &mut Record) {
    repeat_at_the_end(record, |call| matches!(call.statuses(), [it] if !it.state.has_ended()));
    let run = statuses(record).next_back().unwrap().run.clone();
    record.calls.last_mut().unwrap().request = Request::Cancel(run);
}

fn change_an_answer(record: &mut Record) {
    for call in &mut record.calls {
        if let Request::Submit { work: Work::Question(question), .. } = &mut call.request {
            question.answers.entry(0).and_modify(|content| content.digest ^= 1);
        }
    }
}

fn misread_with_a_library(record: &mut Record) {
    for call in &mut record.calls {
        if let (Request::Library(_), Answer::Rows { bundles, .. }) =
            (&call.request, &mut call.answer)
        {
            bundles.values_mut().flatten().for_each(|part| part.content.digest ^= 1);
        }
    }
}

/// The last `table` of the first table that gained a column, from a run that skipped a gap.
fn widened(record: &mut Record) -> &mut Answer {
    let table = record.calls.iter().find_map(|call| match &call.request {
        Request::Export(table) if table.starts_with("wide") => Some(table.clone()),
        _ => None,
    });
    let reads_it = |call: &&mut Call| matches!(&call.request, Request::Table(it) if Some(it) == table.as_ref());
    &mut record.calls.iter_mut().rfind(reads_it).expect("the audit read it").answer
}

fn add_a_column_twice(record: &mut Record) {
    if let Answer::Holders { version, .. } = widened(record) {
        *version += 1;
    }
}

fn empty_a_gap(record: &mut Record) {
    if let Answer::Holders { bundles, .. } = widened(record) {
        bundles.retain(|bundle, _| !GAP.contains(bundle));
    }
}

/// Every run over the whole source is passed off as one over the source with a gap.
fn cover_a_gap(record: &mut Record) {
    for call in &mut record.calls {
        if let Request::Submit { work: Work::Function(function), .. } = &mut call.request {
            function.from = SPARSE.into();
        }
    }
}

fn unsort_a_file(record: &mut Record) {
    let export = last(record, |it| matches!(it, Request::Export(table) if table == "t0"));
    if let Answer::Rows { in_order, .. } = &mut export.answer {
        *in_order = false;
    }
}

fn rename_the_editions(record: &mut Record) {
    for call in &mut record.calls {
        if let Request::Import { label, .. } = &mut call.request {
            *label = label.replace("edition", "another");
        }
    }
}

fn lose_an_imported_file(record: &mut Record) {
    if let Answer::Rows { bundles, .. } = &mut last(record, is_churn).answer {
        bundles.pop_last();
    }
}

fn outlive_a_drop(record: &mut Record) {
    repeat_at_the_end(record, |call| matches!(call.request, Request::Library(_)));
}

/// One run more than there are places is shown running, after one was cancelled and resumed.
fn resume_without_a_place(record: &mut Record) {
    let mut list = last(record, |it| matches!(it, Request::Runs)).clone();
    let Answer::Runs(statuses) = &mut list.answer else { panic!("the last list failed") };
    let untouched = statuses.iter_mut().filter(|it| orders(it) == 0);
    let mut running: Vec<_> = untouched.take(record.max_active + 1).collect();
    running.iter_mut().for_each(|it| it.state = RunState::Running);
    running[0].revision += 2;
    let orders = [Request::Cancel, Request::Resume].map(|order| order(running[0].run.clone()));
    let orders = orders.map(|request| Call { request, answer: Answer::Nothing, ..list.clone() });
    for call in orders.into_iter().chain([list]) {
        let begin = record.calls.last().unwrap().end + 1;
        record.calls.push(Call { begin, end: begin + 1, ..call });
    }
}

fn take_back_a_revision(record: &mut Record) {
    let is_revised = |it: &RunStatus| orders(it) > 0 && it.bundles.is_some();
    repeat_at_the_end(record, |call| call.statuses().iter().any(is_revised));
    statuses(record).next_back().unwrap().revision -= 1;
}

/// Every cancel and resume that acted is passed off as one that named an old revision.
fn obey_an_outdated_cancel(record: &mut Record) {
    for call in &mut record.calls {
        if let Request::Cancel(run) | Request::Resume(run) = call.request.clone() {
            call.request = Request::Outdated { run, verb: "cancel".into(), revision: 0 };
        }
    }
}

/// The first close that succeeded. It comes before any fault, and its run had stopped.
fn close(record: &mut Record) -> &mut Call {
    let wanted = |it: &&mut Call| matches!(it.request, Request::Close(_)) && it.code == DONE;
    record.calls.iter_mut().find(wanted).expect("some run was closed")
}

/// Adds a call about the first closed run, after all the others.
fn follow_a_close(record: &mut Record, request: fn(RunId) -> Request, code: i32) {
    let run = close(record).statuses()[0].run.clone();
    let (said, begin) = (format!("run `{run}`"), record.calls.last().unwrap().end + 1);
    let (request, answer) = (request(run), Answer::Nothing);
    record.calls.push(Call { begin, end: begin + 1, request, code, said, answer });
}

fn leave_a_run_open(record: &mut Record) {
    if let Answer::Runs(statuses) = &mut close(record).answer {
        statuses[0].resumable = true;
    }
}

fn refuse_a_close(record: &mut Record) {
    follow_a_close(record, Request::Close, INVALID);
}

fn resume_a_closed_run(record: &mut Record) {
    follow_a_close(record, Request::Resume, DONE);
}

fn hold_a_table(record: &mut Record) {
    follow_a_close(record, |_| Request::Drop("scrap".into()), INVALID);
}

fn leave_a_job_open(record: &mut Record) {
    let run = close(record).statuses()[0].run.clone();
    for call in &mut record.calls {
        match &mut call.answer {
            Answer::Job(it) if it.job.run == run && it.state == JobState::Abandoned => {
                it.state = JobState::Open;
            }
            _ => {}
        }
    }
}

/// Every close is passed off as one that named an old revision.
fn obey_an_outdated_close(record: &mut Record) {
    for call in &mut record.calls {
        if let Request::Close(run) = call.request.clone() {
            call.request = Request::Outdated { run, verb: "close".into(), revision: 0 };
        }
    }
}

/// The first closed run's table is dropped at the very start.
fn drop_too_soon(record: &mut Record) {
    let close = close(record).clone();
    let request = Request::Drop(close.statuses()[0].table.name().into());
    record.calls.insert(0, Call { begin: 0, end: 1, request, answer: Answer::Nothing, ..close });
}

fn mix_two_runs(record: &mut Record) {
    let parts = parts(record);
    parts.push(Part { run: "another".into(), ..parts[0].clone() });
}

fn end_in_doubt(record: &mut Record) {
    let counts = &mut done(record).counts;
    (counts.committed, counts.unresolved) = (counts.committed - 1, 1);
}

fn reverse_the_order(record: &mut Record) {
    statuses(record).for_each(|status| status.seq.0 = u64::MAX - status.seq.0);
}

fn empty_a_table(record: &mut Record) {
    let holders = record.calls.iter_mut().rev().find_map(|call| match &mut call.answer {
        Answer::Holders { bundles, .. } if !bundles.is_empty() => Some(bundles),
        _ => None,
    });
    holders.expect("some table has bundles").clear();
}

/// The last export of a table finds a file gone, though it was quicker than the retention time.
fn collect_too_soon(record: &mut Record) {
    let is_export = |call: &&mut Call| {
        call.code == DONE
            && matches!(&call.request, Request::Export(table) if table.starts_with('t'))
    };
    let export = record.calls.iter_mut().rfind(is_export).expect("some export succeeded");
    (export.code, export.answer) = (INVALID, Answer::Nothing);
    export.said = "tables/some.parquet is missing".into();
    (record.retention, record.settled_at) = (u64::MAX, Some(u64::MAX));
}

fn refuse_a_rollback(record: &mut Record) {
    let (run, work) = ("undo".parse().unwrap(), Work::Rollback(done(record).run.clone()));
    repeat_at_the_end(record, |call| call.accepted().is_some());
    let call = record.calls.last_mut().unwrap();
    (call.request, call.code) = (Request::Submit { run, work, follow: false }, INVALID);
    // Reads that found a file gone would be held against this retention time too.
    record
        .calls
        .retain(|call| call.code != INVALID || matches!(call.request, Request::Submit { .. }));
    record.retention = u64::MAX;
}

fn redo_a_bundle(record: &mut Record) {
    let status = done(record).clone();
    repeat_at_the_end(record, |call| call.statuses() == std::slice::from_ref(&status));
    let bundles = done(record).bundles.iter_mut().flatten();
    bundles.filter(|it| it.state == BundleState::Committed).for_each(|it| it.attempts += 1);
}

fn change_an_outcome(record: &mut Record) {
    let is_committed =
        |call: &Call| matches!(&call.answer, Answer::Job(it) if it.state == JobState::Committed);
    repeat_at_the_end(record, is_committed);
    if let Answer::Job(job) = &mut record.calls.last_mut().unwrap().answer {
        job.state = JobState::Superseded;
    }
}

fn refuse_a_run(record: &mut Record) {
    let refused = done(record).run.clone();
    for call in &mut record.calls {
        if matches!(&call.request, Request::Submit { run, .. } if *run == refused) {
            (call.code, call.answer) = (OVERLOADED, Answer::Nothing);
        }
    }
}

/// Gives a table's first answer again at the end, as a deposed catalog might.
fn repeat_an_old_read(record: &mut Record) {
    repeat_at_the_end(record, |call| {
        call.code == DONE
            && matches!(&call.request, Request::Export(table) if table.starts_with('t'))
    });
    record.settled_at = Some(u64::MAX);
}

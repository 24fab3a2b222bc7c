//! Forgeries about submits that are late or withdrawn, runs that shrink a table, and undoing.

use rebundle_blackbox::Promise;
use rebundle_blackbox::record::{
    Answer, Call, Change, DONE, INTERRUPTED, INVALID, Mode, Record, Request, Work,
};
use rebundle_model::RunId;
use rebundle_model::api::runs::{BundleState, ErrorGroup, RunStatus};
use rebundle_model::worker_link::Failure;

use super::{Forge, done, statuses};

pub const FORGERIES: [(&str, Forge, Promise); 21] = [
    ("a late submit that is numbered on arrival", number_on_arrival, Promise::RunOrder),
    ("an interrupted submit that overtakes its fix", overtake_a_fix, Promise::RunOrder),
    ("a withdrawn submit that becomes a run", withdraw_a_run, Promise::RunOrder),
    ("a withdrawn submit that is accepted", accept_a_withdrawn_submit, Promise::Contract),
    ("a late submit that overwrites a publish", outlive_a_publish, Promise::RunOrder),
    ("more unchanged than committed", |it| done(it).unchanged = 999, Promise::Contract),
    ("a refused run that commits", |it| refused(it).counts.committed = 1, Promise::Shrinking),
    ("a refusal for other rows", |it| refused(it).rows_refused = Some(999), Promise::Shrinking),
    ("rows before that are miscounted", |it| refused(it).rows_before = Some(1), Promise::Shrinking),
    ("a refusal despite the flag", |it| done(it).rows_refused = Some(0), Promise::Shrinking),
    ("bundles held back despite the flag", |it| done(it).held_back = 1, Promise::Shrinking),
    (
        "a rollback that leaves the rows",
        |it| undo(it, false, BundleState::Superseded),
        Promise::Undo,
    ),
    ("a restore that leaves the rows", |it| undo(it, true, BundleState::Superseded), Promise::Undo),
    (
        "a rollback that fails for no reason",
        |it| undo(it, false, BundleState::Failed),
        Promise::Undo,
    ),
    ("a conflict with no rollback", invent_a_conflict, Promise::Undo),
    ("a repeated ID that is done though undone", repeat_an_undone_run, Promise::Undo),
    ("an append that replaces", lose_earlier_files, Promise::Versions),
    ("an import that loses blocks unasked", lose_blocks, Promise::Versions),
    ("a restore that changes nothing", |it| restore(it, DONE), Promise::Versions),
    ("a restore refused too soon", |it| restore(it, INVALID), Promise::Versions),
    ("a name that is free and has rows", fill_a_free_name, Promise::Versions),
];

fn first(record: &mut Record, wanted: impl Fn(&Call) -> bool) -> &mut Call {
    record.calls.iter_mut().find(|call| wanted(call)).expect("there is such a call")
}

fn append(record: &mut Record, request: Request, code: i32, answer: Answer) {
    let begin = record.calls.last().unwrap().end + 1;
    record.calls.push(Call { begin, end: begin + 1, request, code, said: String::new(), answer });
}

/// The first late run was reserved before all others, and yet is newer than they are.
fn number_on_arrival(record: &mut Record) {
    let call = first(record, |it| matches!(it.request, Request::Reserve(_)) && it.code == DONE);
    (call.begin, call.end) = (0, 1);
}

/// The last run was submitted once, at the very start, and nobody saw it accepted then.
fn overtake_a_fix(record: &mut Record) {
    let newest = statuses(record).max_by_key(|it| it.seq).unwrap().run.clone();
    for call in &mut record.calls {
        if let Request::Submit { run, .. } | Request::Reserve(run) = &call.request
            && *run == newest
        {
            (call.begin, call.end, call.answer) = (0, 1, Answer::Nothing);
            call.code = INTERRUPTED;
        }
    }
}

/// The table of a late run that exists is published over, just after that run was reserved.
fn outlive_a_publish(record: &mut Record) {
    let reserve = first(record, |it| matches!(it.request, Request::Reserve(_))).clone();
    let request = Request::Change { name: "t1".into(), change: Change::Publish };
    record.calls.push(Call { begin: reserve.end + 1, end: reserve.end + 2, request, ..reserve });
}

fn withdraw_a_run(record: &mut Record) {
    let run = done(record).run.clone();
    append(record, Request::Cancel(run), DONE, Answer::Withdrawn);
}

fn accept_a_withdrawn_submit(record: &mut Record) {
    let cancel = first(record, |it| matches!(it.answer, Answer::Withdrawn)).request.clone();
    let Request::Cancel(id) = cancel else { panic!("only a cancel withdraws") };
    let submit =
        first(record, |it| matches!(&it.request, Request::Submit { run, .. } if *run == id));
    let submit = submit.request.clone();
    append(record, submit, DONE, Answer::Nothing);
}

fn refused(record: &mut Record) -> &mut RunStatus {
    statuses(record).find(|it| it.rows_refused.is_some()).expect("some run was refused")
}

/// Undoes the only run of the first draft table, and swaps none of its bundles.
fn undo(record: &mut Record, by_restore: bool, state: BundleState) {
    let only = statuses(record).find(|it| it.table.name().ends_with("_draft")).unwrap();
    let (only, table) = (only.run.clone(), only.table.name().to_owned());
    let to = record.calls.iter().find_map(Call::accepted).unwrap().clone();
    let run: RunId = "undo".parse().unwrap();
    let mut status =
        statuses(record).rfind(|it| it.run == only && it.bundles.is_some()).unwrap().clone();
    (status.run, status.seq.0) = (run.clone(), u64::MAX);
    for bundle in status.bundles.iter_mut().flatten() {
        (bundle.job.run, bundle.state) = (run.clone(), state);
    }
    let work = if by_restore { Work::Restore { table, to } } else { Work::Rollback(only) };
    append(record, Request::Submit { run, work, follow: false }, DONE, Answer::Runs(vec![status]));
}

/// A run fails in a bundle that a rollback has left alone, and blames that rollback.
fn invent_a_conflict(record: &mut Record) {
    let failure = statuses(record).find_map(|it| it.errors.first()).unwrap().failure.clone();
    undo(record, false, BundleState::Superseded);
    let table = statuses(record).next_back().unwrap().table.clone();
    let is_writer = |it: &&mut RunStatus| it.table == table && it.run.as_str() != "undo";
    for status in statuses(record).filter(is_writer) {
        status.bundles.iter_mut().flatten().for_each(|it| it.state = BundleState::Failed);
        let bundles = status.bundles.iter().flatten().map(|it| it.job.bundle).collect();
        let failure = Failure { cause: "`undo` has put back rows here".into(), ..failure.clone() };
        status.errors.push(ErrorGroup { failure, bundles });
    }
    // Then nothing was committed there, so no rollback can have been.
    record.calls.retain(|it| !matches!(it.request, Request::Job(_)));
}

fn repeat_an_undone_run(record: &mut Record) {
    // A rollback that has not begun its work leaves nothing else to object to.
    undo(record, false, BundleState::Pending);
    let Request::Submit { work: Work::Rollback(id), .. } =
        record.calls.last().unwrap().request.clone()
    else {
        panic!("the last call is the rollback")
    };
    let submit = first(record, |it| it.accepted() == Some(&id)).request.clone();
    append(record, submit, DONE, Answer::Nothing);
}

/// Where the first append is among the calls.
fn first_append(record: &Record) -> usize {
    let is_append = |it: &Call| {
        matches!(
            it.request,
            Request::Change { change: Change::Import { mode: Mode::Append, .. }, .. }
        )
    };
    record.calls.iter().position(is_append).expect("something was appended")
}

fn lose_earlier_files(record: &mut Record) {
    let at = first_append(record);
    for call in &mut record.calls[at..] {
        if let (Request::Look(_), Answer::Rows { bundles, .. }) = (&call.request, &mut call.answer)
        {
            bundles.remove(&0);
        }
    }
}

fn lose_blocks(record: &mut Record) {
    let is_refused = |it: &Call| {
        matches!(it.request, Request::Change { change: Change::Import { .. }, .. })
            && it.code == INVALID
    };
    first(record, is_refused).code = DONE;
}

/// Follows the first append with a restore, after which the source reads as it did.
fn restore(record: &mut Record, code: i32) {
    let at = first_append(record);
    let mut call = record.calls[at].clone();
    if let Request::Change { change, .. } = &mut call.request {
        *change = Change::Restore;
    }
    record.calls.insert(at + 1, Call { begin: call.end, code, ..call });
    record.retention = u64::MAX;
}

fn fill_a_free_name(record: &mut Record) {
    let is_draft = |it: &Call| matches!(&it.request, Request::Look(it) if it.ends_with("_draft"));
    let call = first(record, |it| is_draft(it) && it.code == INVALID);
    (call.code, call.answer) = (DONE, Answer::rows(None, &[]));
}

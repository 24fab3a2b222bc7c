//! Forgeries about tables that are repaired, made again under an old name, or restored.

use std::collections::BTreeMap;

use rebundle_blackbox::Promise;
use rebundle_blackbox::record::{Answer, Call, DONE, INVALID, NOT_DONE, Record, Request, Work};
use rebundle_model::api::tables::JobState;

use super::{Forge, is_verify, last, repeat_at_the_end, statuses};

pub const FORGERIES: [(&str, Forge, Promise); 20] = [
    ("a redo that holds bundles back after a commit", hold_a_redo_back, Promise::Shrinking),
    ("damage that `verify` misses", miss_damage, Promise::Repairs),
    ("damage where there is none", invent_damage, Promise::Repairs),
    ("damage blamed on another run", blame_another_run, Promise::Repairs),
    ("damage with exit code 0", |it| verdict(it).code = DONE, Promise::Contract),
    ("damage that no command repairs", |it| repeat_at_the_end(it, is_damage), Promise::Repairs),
    ("an export that leaves damage out", export_past_damage, Promise::FreshReads),
    ("a redo of sound bundles", |it| it.calls.retain(|it| !is_damage(it)), Promise::WholeAdmission),
    ("a repair from another source", repair_from_another_source, Promise::ExactRows),
    ("a redo that erases a column", |it| accept(it, "redo"), Promise::Contract),
    ("a spoilt job that is committed", commit_a_spoilt_job, Promise::SettledCommits),
    (
        "a successor to a sound job",
        |it| it.calls.retain(|it| !is_spoil(it)),
        Promise::SettledCommits,
    ),
    ("a query that gives other rows", change_a_query, Promise::ExactRows),
    ("a dropped table's rows in its namesake", inherit_rows, Promise::ExactRows),
    ("a late drop that takes a namesake", lose_a_namesake, Promise::NothingLost),
    ("a rollback that reaches a namesake", |it| accept(it, "rollback"), Promise::Contract),
    ("a published table under its old name", keep_the_old_name, Promise::WholeAdmission),
    ("a forgotten commit that is read", read_what_was_forgotten, Promise::ExactRows),
    ("a forgotten run that is shown", show_a_forgotten_run, Promise::WholeAdmission),
    ("a restore with nothing to forget", |it| it.forgotten[0].code = INVALID, Promise::Recovery),
];

fn first(calls: &mut [Call], wanted: impl Fn(&Call) -> bool) -> &mut Call {
    calls.iter_mut().find(|call| wanted(call)).expect("there is such a call")
}

fn is_damage(call: &Call) -> bool {
    matches!(call.request, Request::Damage { .. })
}

/// The first `verify` that found damage.
fn verdict(record: &mut Record) -> &mut Call {
    first(&mut record.calls, |it| matches!(it.request, Request::Verify(_)) && it.code == NOT_DONE)
}

fn miss_damage(record: &mut Record) {
    let call = verdict(record);
    (call.code, call.answer) = (DONE, Answer::Damaged(BTreeMap::new()));
}

fn invent_damage(record: &mut Record) {
    let answer = verdict(record).answer.clone();
    let call = last(record, is_verify);
    (call.code, call.answer) = (NOT_DONE, answer);
}

fn blame_another_run(record: &mut Record) {
    if let Answer::Damaged(bundles) = &mut verdict(record).answer {
        bundles.values_mut().for_each(|run| *run = "another".parse().unwrap());
    }
}

fn export_past_damage(record: &mut Record) {
    let call = first(&mut record.calls, |it| it.said.contains("rebundle verify"));
    (call.code, call.answer) = (DONE, Answer::rows(None, &[]));
}

/// The first repair's rows name an import that its run did not read.
fn repair_from_another_source(record: &mut Record) {
    let Request::Import { label, .. } = record.calls[0].request.clone() else {
        panic!("no import")
    };
    let is_redo = |it: &Call| matches!(it.request, Request::Submit { work: Work::Redo { .. }, .. });
    let redo = first(&mut record.calls, is_redo).accepted().cloned();
    let mut statuses = record.calls.iter().flat_map(Call::statuses);
    let status = statuses.rfind(|it| Some(&it.run) == redo.as_ref() && it.bundles.is_some());
    let job = status.unwrap().bundles.as_ref().unwrap()[0].job.clone();
    let is_mended =
        |it: &Call| matches!(&it.request, Request::Iceberg(it) if it.starts_with("mended"));
    let Answer::Rows { bundles, .. } = &first(&mut record.calls, is_mended).answer else { return };
    let new = bundles[&job.bundle.0][0].clone();
    for call in &mut record.calls {
        if let Answer::Rows { bundles, .. } = &mut call.answer {
            let parts = bundles.get_mut(&job.bundle.0).into_iter().flatten();
            for part in parts.filter(|it| (&it.run, &it.input) == (&new.run, &new.input)) {
                part.input = label.clone();
            }
        }
    }
}

/// The first of these commands that had to be refused is accepted.
fn accept(record: &mut Record, command: &str) {
    let wanted = |call: &Call| match &call.request {
        Request::Submit { work: Work::Invalid(line), .. } => line.starts_with(command),
        _ => false,
    };
    first(&mut record.calls, wanted).code = DONE;
}

fn is_spoil(call: &Call) -> bool {
    matches!(call.request, Request::Spoil(_))
}

fn commit_a_spoilt_job(record: &mut Record) {
    for call in &mut record.calls {
        match &mut call.answer {
            Answer::Job(job) if job.state == JobState::Failed => job.state = JobState::Committed,
            _ => {}
        }
    }
}

fn change_a_query(record: &mut Record) {
    let query = last(record, |it| matches!(it, Request::Query(table) if table == "t0"));
    if let Answer::Rows { bundles, .. } = &mut query.answer {
        bundles.values_mut().flatten().for_each(|part| part.content.digest ^= 1);
    }
}

/// Exports of the first two tables called `again`, which come before any fault.
fn namesakes(record: &mut Record) -> [&mut Call; 2] {
    let mut exports = (record.calls.iter_mut())
        .filter(|call| matches!(&call.request, Request::Export(table) if table == "again"));
    [exports.next(), exports.next()].map(|export| export.expect("each was exported"))
}

fn inherit_rows(record: &mut Record) {
    let [old, new] = namesakes(record);
    new.answer = old.answer.clone();
}

fn lose_a_namesake(record: &mut Record) {
    let [_, new] = namesakes(record);
    (new.code, new.answer) = (INVALID, Answer::Nothing);
}

fn keep_the_old_name(record: &mut Record) {
    let is_live = |it: &Request| matches!(it, Request::Table(table) if table == "live");
    last(record, is_live).request = Request::Table("staging".into());
}

fn read_what_was_forgotten(record: &mut Record) {
    let is_grown =
        |it: &Call| matches!(&it.request, Request::Iceberg(it) if it.starts_with("grown"));
    let answer = first(&mut record.forgotten, is_grown).answer.clone();
    first(&mut record.calls, is_grown).answer = answer;
}

/// The last one, whose ID was not used again.
fn show_a_forgotten_run(record: &mut Record) {
    let forgotten = record.forgotten.iter().flat_map(Call::statuses).next_back().cloned();
    if let Answer::Runs(list) = &mut last(record, |it| matches!(it, Request::Runs)).answer {
        list.extend(forgotten);
    }
}

fn hold_a_redo_back(record: &mut Record) {
    // A fault may have left any one submit without an answer.
    let redos = record.calls.iter().filter_map(|call| match &call.request {
        Request::Submit { run, work: Work::Redo { .. }, .. } => Some(run.clone()),
        _ => None,
    });
    let redos: Vec<_> = redos.collect();
    let status = statuses(record).rfind(|it| redos.contains(&it.run) && it.counts.committed > 0);
    status.expect("a redo was seen to commit").held_back = 1;
}

//! Lookups, `stale`, `refresh`, `diff` and tasks of two kinds of SQL under faults, and their forgeries.

use std::time::Duration;

use rayon::prelude::*;
use rebundle_blackbox::record::{Answer, Call, DONE, INVALID, Record, Request, Time};
use rebundle_blackbox::upkeep::{Formula, PRICED, Refreshed, SUMS, Step};
use rebundle_blackbox::{Options, Promise, Workload, check, report, run};
use rebundle_model::api::diff::Diff;
use rebundle_model::api::runs::RunStatus;
use rebundle_model::api::stale::{Cause, Stale};

use super::{Forge, options};

const FORGERIES: [(&str, Forge, Promise); 23] = [
    ("a join to an older lookup", read_an_older_lookup, Promise::ExactRows),
    ("an import that reaches a run", unpin_a_lookup, Promise::ExactRows),
    ("a wrong join to a whole table", |it| misread(it, Formula::Marked), Promise::ExactRows),
    ("a wrong sum from a shared task", |it| misread(it, Formula::Turnover), Promise::ExactRows),
    ("a wrong sum from Python", |it| misread(it, Formula::PythonTurnover), Promise::ExactRows),
    ("a changed input not listed", |it| stale(it, Cause::InputChanged).clear(), Promise::Staleness),
    ("a new bundle not listed", |it| stale(it, Cause::Missing).clear(), Promise::Staleness),
    (
        "an old function not listed",
        |it| stale(it, Cause::OlderFunction).clear(),
        Promise::Staleness,
    ),
    (
        "a changed lookup taken for grown",
        |it| stale(it, Cause::LookupChanged)[0].cause = Cause::LookupGrown,
        Promise::Staleness,
    ),
    ("a current table listed", list_a_current_table, Promise::Staleness),
    ("a refresh of current bundles", |it| refreshed(it).counts.total += 1, Promise::Refreshes),
    ("a refresh that stops short", |it| tables(it)[2].run = None, Promise::Refreshes),
    ("a refresh out of order", |it| tables(it).reverse(), Promise::Refreshes),
    ("a refresh that leaves old rows", keep_old_rows, Promise::ExactRows),
    ("a diff that counts a row twice", |it| diff(it).rows_added += 1, Promise::Diffs),
    ("a diff without its blocks", |it| diff(it).blocks = Default::default(), Promise::Diffs),
    ("a sample that is no row", |it| diff(it).samples[0].row.clear(), Promise::Diffs),
    ("a diff the wrong way round", reverse_the_diffs, Promise::Diffs),
    ("a diff refused too soon", |it| fail_a_diff(it, u64::MAX, "have expired"), Promise::Contract),
    ("an old file gone too soon", |it| fail_a_diff(it, u64::MAX, "it is gone"), Promise::Contract),
    ("a run's own file gone", |it| fail_a_diff(it, 0, "/$RUN.0.0: it is gone"), Promise::Contract),
    ("store keys that outlive their token", |it| answer_keys(it, 200), Promise::Access),
    ("store keys that end too soon", |it| answer_keys(it, 403), Promise::Access),
];

#[test]
fn pipelines_stay_current_under_faults_and_a_forged_record_is_caught() {
    let (duration, retention) = (Duration::from_secs(40), Some(Duration::from_secs(10)));
    let options = Options { workload: Workload::Upkeep, duration, retention, ..options() };
    let record = run(&options).unwrap_or_else(|failure| panic!("{failure}"));
    println!("{}", report(&record, &[]));

    FORGERIES.into_par_iter().for_each(|(forgery, forge, promise)| {
        let mut forged = record.clone();
        forge(&mut forged);
        let found = check(&forged);
        assert!(found.iter().any(|it| it.promise == promise), "{forgery} gave only {found:#?}");
    });
}

/// The steps that were done, with their answers.
fn steps(record: &mut Record) -> impl Iterator<Item = (&mut Step, &mut Answer)> {
    record.calls.iter_mut().filter_map(|call| match call {
        Call { request: Request::Upkeep { step, .. }, code: DONE, answer, .. } => {
            Some((step, answer))
        }
        _ => None,
    })
}

/// The first import had another rate than the one that runs were joined to.
fn read_an_older_lookup(record: &mut Record) {
    let rates = steps(record).find_map(|(step, _)| match step {
        Step::ImportRates { rates, .. } => Some(rates),
        _ => None,
    });
    rates.expect("rates were imported").insert(0, 2);
}

/// The import that followed a submit came before it, and yet the run has the rates of before.
fn unpin_a_lookup(record: &mut Record) {
    let place = |from: usize, wanted: fn(&Step) -> bool| {
        let is_it = |it: &Call| matches!(&it.request, Request::Upkeep { step, .. } if wanted(step));
        from + record.calls[from..].iter().position(is_it).expect("there is such a step")
    };
    let submit = place(0, |it| matches!(it, Step::Start { formula: Formula::Turnover, .. }));
    let import = place(submit, |it| matches!(it, Step::ImportRates { .. }));
    record.calls[submit..=import].rotate_right(1);
}

fn misread(record: &mut Record, wanted: Formula) {
    let table = steps(record).find_map(|(step, _)| match step {
        Step::Start { formula, into, .. } if *formula == wanted => Some(into.clone()),
        _ => None,
    });
    if let Answer::Rows { bundles, .. } = reads(record, &table.expect("it was run")).remove(0) {
        bundles.values_mut().next().expect("it has rows")[0].content.digest ^= 1;
    }
}

fn reads<'a>(record: &'a mut Record, table: &str) -> Vec<&'a mut Answer> {
    let reads = steps(record).filter(|(step, _)| matches!(step, Step::Read(it) if it == table));
    reads.map(|(_, answer)| answer).collect()
}

/// The first list that begins with this cause.
fn stale(record: &mut Record, cause: Cause) -> &mut Vec<Stale> {
    let mut lists = steps(record).filter_map(|(_, answer)| match answer {
        Answer::Stale(list) => Some(list),
        _ => None,
    });
    lists.find(|list| list.first().is_some_and(|it| it.cause == cause)).expect("it was listed")
}

fn list_a_current_table(record: &mut Record) {
    let list = stale(record, Cause::InputChanged).clone();
    let of_sums = steps(record).find(|(step, _)| matches!(step, Step::Stale(it) if it == SUMS));
    *of_sums.expect("it was asked").1 = Answer::Stale(list);
}

/// Of the first refresh, which made a new bundle of both tables.
fn tables(record: &mut Record) -> &mut Vec<Refreshed> {
    let tables = steps(record).find_map(|(_, answer)| match answer {
        Answer::Refreshed(tables) => Some(tables),
        _ => None,
    });
    tables.expect("something was refreshed")
}

fn refreshed(record: &mut Record) -> &mut RunStatus {
    tables(record)[1].run.as_mut().expect("it started a run")
}

fn keep_old_rows(record: &mut Record) {
    let mut reads = reads(record, PRICED);
    *reads[1] = reads[0].clone();
}

fn diffs(record: &mut Record) -> impl Iterator<Item = &mut Diff> {
    steps(record).filter_map(|(_, answer)| match answer {
        Answer::Diff(diff) => Some(&mut **diff),
        _ => None,
    })
}

fn diff(record: &mut Record) -> &mut Diff {
    diffs(record).find(|it| it.rows_added > 0).expect("some rows were added")
}

fn reverse_the_diffs(record: &mut Record) {
    diffs(record).for_each(|it| std::mem::swap(&mut it.rows_added, &mut it.rows_removed));
}

fn answer_keys(record: &mut Record, status: u16) {
    let reads = record.calls.iter_mut().filter(|it| matches!(it.request, Request::WithKeys(_)));
    reads.for_each(|call| call.answer = Answer::HttpStatus(status));
}

fn fail_a_diff(record: &mut Record, retention: Time, message: &str) {
    record.retention = retention;
    let diff = record.calls.iter_mut().find_map(|call| match call.request.clone() {
        Request::Upkeep { step: Step::DiffRun(run), .. } => Some((call, run)),
        _ => None,
    });
    let (call, run) = diff.expect("a run was compared");
    (call.code, call.said) = (INVALID, message.replace("$RUN", run.as_str()));
}

//! The fixed share of the scenario of lookups, totals and refreshes, and proof that its checker can fail.

use std::time::Duration;

use rayon::prelude::*;
use rebundle_blackbox::pipeline::record::{Act, Call, Row, Rows, Table};
use rebundle_blackbox::pipeline::{check, report, run};
use rebundle_blackbox::record::{DONE, INVALID, NOT_DONE, Time};
use rebundle_blackbox::{Options, Promise};

type Forge = fn(&mut [Call]);

/// What is done to the first team's calls, and the promise that must then be found broken.
const FORGERIES: &[(&str, Forge, Promise)] = &{
    use {Promise::*, Table::*};
    [
        (
            "doubled rows",
            |it| *fresh(it, Scaled) = fresh(it, Scaled).iter().flat_map(|it| [*it; 2]).collect(),
            FreshRows,
        ),
        ("a missing group", |it| _ = fresh(it, Latest).remove(0), FreshRows),
        ("a wrong lookup", |it| fresh(it, Priced)[0].amount += 1, FreshRows),
        ("a retracted bundle that stays", keep_a_retracted_bundle, FreshRows),
        (
            "a refresh that did nothing",
            |it| *fresh(it, Shares) = stale(it, Shares).clone(),
            FreshRows,
        ),
        (
            "an added column that is lost",
            |it| reads(it, Priced).flatten().for_each(|it| it.extra = None),
            FreshRows,
        ),
        (
            "a refused run that acted",
            |it| exit(it, INVALID, |it| matches!(it, Act::Run(it) if it.wide)),
            FreshRows,
        ),
        ("a wrong window", |it| stale(it, Running)[0].amount += 1, OneQuery),
        ("a part of a whole table", |it| stale(it, Totals).truncate(1), OneQuery),
        ("a lost bundle", |it| stale(it, Active).retain(|it| it.bundle() != 1), OneQuery),
        ("two versions of an import", |it| _ = mix_two_versions(it), OneVersion),
        ("a bundle that goes back", |it| *stale(it, Swaps) = mix_two_versions(it), RunOrder),
        ("a stale bundle that is not listed", |it| list(it, None), Staleness),
        ("a fresh bundle that is listed", |it| list(it, Some(0..i64::MAX)), Staleness),
        ("a fresh bundle that is computed", count_one_more, Staleness),
        (
            "a refresh that fails",
            |it| exit(it, NOT_DONE, |it| matches!(it, Act::Refresh { .. })),
            Recovery,
        ),
        (
            "a run that fails",
            |it| exit(it, NOT_DONE, |it| matches!(it, Act::Run(_))),
            WholeAdmission,
        ),
        (
            "a check that binds no later run",
            |it| exit(it, DONE, |it| matches!(it, Act::BadRun)),
            Checks,
        ),
        ("a diff that miscounts", count_one_more, Checks),
        ("a rollback that fails", fail_a_rollback, Undo),
        ("a read that fails", |it| exit(it, NOT_DONE, |it| matches!(it, Act::Read(_))), Contract),
        (
            "a revoked analyst who goes on",
            |it| exit(it, DONE, |it| matches!(it, Act::Forbidden)),
            Access,
        ),
        (
            "damage that is not found",
            |it| exit(it, DONE, |it| matches!(it, Act::Verify { .. })),
            Repairs,
        ),
        (
            "damage that stays",
            |it| exit(it, NOT_DONE, |it| matches!(it, Act::Verify { .. })),
            Repairs,
        ),
        (
            "a repair that is refused",
            |it| exit(it, INVALID, |it| matches!(it, Act::Repair)),
            Repairs,
        ),
    ]
};

#[test]
fn pipelines_stay_exact_under_faults_and_faketime_and_a_forged_record_is_caught() {
    let options = Options { duration: Duration::from_secs(40), ..super::options() };
    let record = run(&options, false).unwrap_or_else(|failure| panic!("{failure}"));
    println!("{}", report(&record, &[]));

    FORGERIES.par_iter().for_each(|(forgery, forge, promise)| {
        let mut forged = record.clone();
        forged.teams.truncate(1);
        forge(&mut forged.teams[0]);
        let found = check(&forged);
        assert!(found.iter().any(|it| it.promise == *promise), "{forgery} gave only {found:#?}");
    });
}

fn reads(calls: &mut [Call], table: Table) -> impl Iterator<Item = &mut Rows> {
    calls.iter_mut().filter_map(move |call| match &mut call.act {
        Act::Read(rows) if call.table == table => Some(rows),
        _ => None,
    })
}

/// The read after the last refresh.
fn fresh(calls: &mut [Call], table: Table) -> &mut Rows {
    reads(calls, table).last().unwrap()
}

/// The read between the first append and its refresh.
fn stale(calls: &mut [Call], table: Table) -> &mut Rows {
    reads(calls, table).nth(1).unwrap()
}

fn exit(calls: &mut [Call], code: i32, wanted: fn(&Act) -> bool) {
    calls.iter_mut().filter(|call| wanted(&call.act)).for_each(|call| call.code = code);
}

fn list(calls: &mut [Call], blocks: Option<std::ops::Range<i64>>) {
    for call in calls.iter_mut().filter(|call| matches!(call.act, Act::Stale(_))) {
        call.act = Act::Stale(Vec::from_iter(blocks.clone()));
    }
}

fn keep_a_retracted_bundle(calls: &mut [Call]) {
    let rows = fresh(calls, Table::Swaps);
    let last = *rows.last().unwrap();
    rows.push(Row { block_number: last.block_number.map(|block| block + 1000), ..last });
}

fn count_one_more(calls: &mut [Call]) {
    for call in calls {
        if let Act::Refresh { computed: count, .. } | Act::Diff(_, [count, ..]) = &mut call.act {
            *count += 1;
        }
    }
}

fn fail_a_rollback(calls: &mut [Call]) {
    let last = calls.last_mut().unwrap();
    (last.act, last.code) = (Act::Rollback, NOT_DONE);
}

/// The first append seems never to return, so that either version of `logs` explains any bundle.
/// After its refresh, `swaps` alone has the older one. Gives the rows that it really had.
fn mix_two_versions(calls: &mut [Call]) -> Rows {
    calls.iter_mut().find(|call| call.line.contains("--append")).unwrap().end = Time::MAX;
    let first = reads(calls, Table::Swaps).next().unwrap().clone();
    std::mem::replace(reads(calls, Table::Swaps).nth(2).unwrap(), first)
}

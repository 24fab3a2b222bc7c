//! Holds a record against the promises about whole tables and refreshes.

mod diffs;
mod history;
mod rows;

use std::collections::BTreeMap;

use itertools::Itertools;

use super::record::{Act, Call, Record, Rows, Table};
use crate::check::{Found, Promise, Violation, require};
use crate::record::{DONE, INVALID, NOT_DONE, OVERLOADED, UNKNOWN};
use history::History;
use rows::{bundle, bundles, explains};

pub fn check(record: &Record) -> Vec<Violation> {
    let mut found = Found(Vec::new());
    record.incidents.iter().for_each(|it| found.push(Promise::Recovery, it.clone()));
    for calls in &record.teams {
        let history = &History::of(calls);
        for call in calls {
            exit_code(history, call, &mut found);
            nothing_is_due_twice(history, call, &mut found);
            diffs::check(history, call, &mut found);
        }
        for (read, rows) in reads(history) {
            one_querys_rows(history, read, rows, &mut found);
            stale_listed_all(history, read, rows, &mut found);
        }
        one_version_of_each_import(history, &mut found);
        no_earlier_input(history, &mut found);
    }
    found.0
}

fn at(call: &Call) -> String {
    format!("`{}` from {} to {} ms", call.line, call.begin / 1000, call.end / 1000)
}

fn reads<'a>(history: &History<'a>) -> impl Iterator<Item = (&'a Call, &'a Rows)> {
    history.calls.iter().filter_map(|call| match &call.act {
        Act::Read(rows) if call.code == DONE => Some((call, rows)),
        _ => None,
    })
}

/// Faults cost only time, so a command may fail only for a cause that the manual gives.
fn exit_code(history: &History<'_>, call: &Call, found: &mut Found) {
    let span = history.span(call.table, call);
    let is_changing = !history.is_still(call.table, &span);
    let (promise, allowed): (_, &[i32]) = match call.act {
        Act::Forbidden => (Promise::Access, &[INVALID]),
        Act::Verify { damaged: true } => (Promise::Repairs, &[NOT_DONE]),
        Act::Verify { damaged: false } | Act::Repair => (Promise::Repairs, &[DONE]),
        Act::Refresh { interrupted: true, .. } => {
            (Promise::Contract, &[DONE, NOT_DONE, OVERLOADED, UNKNOWN])
        }
        Act::Refresh { .. } => (Promise::Recovery, &[DONE, OVERLOADED, UNKNOWN]),
        // A source is being rewritten, is on another fork, or ends early.
        Act::Run(_) | Act::Diff(..) if is_changing => (Promise::WholeAdmission, &[DONE, INVALID]),
        Act::Run(_) | Act::Diff(..) => (Promise::WholeAdmission, &[DONE]),
        Act::BadRun if is_changing => (Promise::Checks, &[NOT_DONE, INVALID]),
        Act::BadRun => (Promise::Checks, &[NOT_DONE]),
        // The old files may have expired.
        Act::Rollback => (Promise::Undo, &[DONE, INVALID]),
        // So may those that a reader has just listed, if a clock has jumped.
        Act::Read(_) if is_changing => (Promise::Contract, &[DONE, NOT_DONE]),
        Act::Read(_) | Act::Import(_) | Act::Stale(_) => (Promise::Contract, &[DONE]),
    };
    if !allowed.contains(&call.code) {
        found.push(promise, format!("{} exited {}: {}", at(call), call.code, call.said));
    }
}

/// Each bundle is that of one query over whole tables, none of them older than the last refresh.
/// If nothing has changed since then, only one answer is left.
fn one_querys_rows(history: &History<'_>, read: &Call, rows: &Rows, found: &mut Found) {
    let (table, span) = (read.table, &history.span(read.table, read));
    let pins = history.pins(table, span);
    let lengths = history.versions(Table::Logs, span).iter().map(|it| bundles([&it.rows]));
    let (shortest, longest) = lengths.minmax().into_option().unwrap_or_default();
    let may_be_absent = history.is_undone(table, span);
    let is_wrong = |&number: &i64| {
        // A run that is done has replaced every bundle, but those that its version of the chain lacks.
        let since = if number < shortest { read.begin } else { span.start };
        let (recipes, held) = (history.versions(table, &(since..read.end)), bundle(rows, number));
        !(held.is_empty() && may_be_absent || explains(table, recipes, &pins, (number, held)))
    };
    let wrong = (0..longest.max(bundles([rows]))).filter(is_wrong).collect_vec();
    if !wrong.is_empty() {
        let promise =
            if history.is_still(table, span) { Promise::FreshRows } else { Promise::OneQuery };
        found.push(promise, format!("{} has wrong rows in bundles {wrong:?}", at(read)));
    }
}

/// A refresh that raced only with imports leaves all its tables on one version of each.
fn one_version_of_each_import(history: &History<'_>, found: &mut Found) {
    let mut after = BTreeMap::<_, Vec<_>>::new();
    for (read, rows) in reads(history) {
        let Some(refresh) = history.last_refresh(read.table, read.begin) else { continue };
        if history.writers(&(refresh.begin..read.end)) == 1 {
            after.entry((refresh.begin, refresh.end, at(refresh))).or_default().push((read, rows));
        }
    }
    for ((begin, end, refresh), reads) in after {
        let span = &(begin..end);
        let fits = |imports| {
            reads.iter().all(|(read, rows)| history.fresh(read.table, span, imports) == **rows)
        };
        require!(found, OneVersion, history.imports(span).any(fits), "{refresh} left a mix");
    }
}

/// Only an undo takes a bundle back to earlier input.
fn no_earlier_input(history: &History<'_>, found: &mut Found) {
    let table = Table::Swaps;
    // For each bundle: when a read ended, and the oldest import that explains it.
    let mut seen = BTreeMap::<_, Vec<_>>::new();
    for (read, rows) in reads(history).filter(|(read, _)| read.table == table) {
        let span = &history.span(table, read);
        if history.is_undone(table, span) {
            continue;
        }
        let pairs = history
            .versions(Table::Logs, span)
            .iter()
            .cartesian_product(history.versions(table, span));
        let made = pairs.map(|(logs, it)| (logs.call.begin, table.make(&it.runs, &[&logs.rows])));
        let made = made.collect_vec();
        for number in 0..bundles([rows]) {
            let fits = made.iter().filter(|(_, it)| bundle(it, number) == bundle(rows, number));
            let Some((oldest, newest)) = fits.map(|it| it.0).minmax().into_option() else {
                continue;
            };
            let seen = seen.entry(number).or_default();
            let goes_on = seen.iter().all(|&(end, import)| end >= read.begin || import <= newest);
            require!(found, RunOrder, goes_on, "{} has earlier input in bundle {number}", at(read));
            seen.push((read.end, oldest));
        }
    }
}

/// A bundle that lacks its fresh rows was listed by every `stale` since the last command.
fn stale_listed_all(history: &History<'_>, read: &Call, rows: &Rows, found: &mut Found) {
    for call in history.calls.iter().filter(|it| it.table == read.table && it.end < read.begin) {
        let span = &(call.begin..read.end);
        if let Act::Stale(listed) = &call.act
            && call.code == DONE
            && history.is_still(read.table, span)
            && let Some(imports) = history.imports(span).last()
        {
            let fresh = history.fresh(read.table, span, imports);
            for number in 0..bundles([rows, &fresh]) {
                let is_fresh = bundle(rows, number) == bundle(&fresh, number);
                let is_listed =
                    listed.iter().any(|it| it.start / 1000 <= number && number * 1000 < it.end);
                require!(
                    found,
                    Staleness,
                    is_fresh || is_listed,
                    "{} left out bundle {number}",
                    at(call)
                );
            }
        }
    }
}

/// After a refresh, nothing is stale or computed again until a command changes something.
fn nothing_is_due_twice(history: &History<'_>, call: &Call, found: &mut Found) {
    let (tables, is_idle) = match &call.act {
        Act::Stale(listed) => (std::slice::from_ref(&call.table), listed.is_empty()),
        Act::Refresh { covers, computed, .. } => (&covers[..], *computed == 0),
        _ => return,
    };
    let has_changed = tables.iter().any(|it| !history.is_still(*it, &history.span(*it, call)));
    require!(found, Staleness, is_idle || has_changed, "{} found work in fresh tables", at(call));
}

//! A table does not mix two meanings of one function unnoticed.

use rebundle_catalog_core::refresh;
use rebundle_model::api::refresh::RefreshRequest;
use rebundle_model::catalog_link::{Call, CallAnswer, Open, OpenKind};
use rebundle_model::checks::Checks;
use rebundle_model::refresh::{Ask, Mandate, PlanQuestion, Work};

use crate::harness::{Harness, columns, committed, id};
use crate::lineage::NONE;
use crate::marks::decoded;
use crate::redo::of;

fn mark(blocks: &str, run: &str) -> String {
    format!(
        "{blocks} an earlier release accepted run `{run}`, and the same function may give other rows \
         in this one"
    )
}

fn upgraded(mut catalog: Harness, format: u32) -> Harness {
    catalog.as_in_format(format);
    catalog
}

#[test]
fn a_redo_of_some_blocks_under_a_new_meaning_marks_the_others_until_they_are_redone() {
    for format in 1..=5 {
        let mut catalog = upgraded(decoded(), format);
        assert_eq!(catalog.stale("swaps"), NONE);
        catalog.redo("part", of("bug"), "logs", 0..1).unwrap();
        assert_eq!(catalog.stale("swaps"), [mark("1000:3000", "bug")]);
        catalog.redo("rest", of("bug"), "logs", 1..3).unwrap();
        assert_eq!(catalog.stale("swaps"), NONE);
    }
}

#[test]
fn an_update_that_a_redo_finishes_under_a_new_meaning_is_marked() {
    let mut catalog = decoded();
    catalog.stop("add", "swaps");
    let mut catalog = upgraded(catalog, 3);
    catalog.redo("rest", of("add"), "swaps", 2..3).unwrap();
    assert_eq!(catalog.stale("swaps"), [mark("0:2000", "add")]);

    for run in ["rest", "add"] {
        catalog.roll_back(run);
    }
    catalog.redo("again", of("add"), "swaps", 0..3).unwrap();
    assert_eq!(catalog.stale("swaps"), NONE);
}

#[test]
fn a_stopped_rerun_of_the_same_function_is_marked_only_under_a_new_meaning() {
    for (mut catalog, marks) in [(decoded(), 0), (upgraded(decoded(), 3), 1)] {
        assert!(catalog.open_like("fix", "bug", "logs", 0..3));
        assert_eq!(catalog.land("fix", 0), committed(7));
        assert_eq!(catalog.stale("swaps").len(), marks);
    }
}

#[test]
fn a_run_of_sql_with_a_new_meaning_marks_the_blocks_that_keep_the_old_one() {
    for format in 1..=5 {
        for (was_finished, bundle) in [(true, 0), (true, 3), (false, 0), (false, 3)] {
            let mut catalog = Harness::new();
            catalog.import("logs", &[0, 1, 2, 3]).unwrap();
            catalog.derive("bug", "logs", "swaps", 0..3);
            catalog.derive("other", "logs", "swaps", 2..3);
            catalog.as_in_format(format);
            // Its rows have been compared, but its columns still lack the present marks.
            if !was_finished {
                let passed = Call::TakeMeaning { run: id("bug") };
                assert_eq!(catalog.call(passed), Ok(CallAnswer::MeaningTaken));
            }
            assert!(catalog.open_like("part", "bug", "logs", bundle..bundle + 1));
            assert_eq!(catalog.land("part", bundle), committed(7));
            catalog.close("part");
            let mark = mark(if bundle == 0 { "1000:2000" } else { "0:2000" }, "bug");
            assert_eq!(catalog.stale("swaps"), [mark]);
            catalog.derive("reader", "swaps", "volume", 0..3);
            catalog.redo("rest", of("part"), "logs", 0..2).unwrap();
            assert_eq!(catalog.stale("swaps"), NONE);
        }
    }
}

#[test]
fn a_run_that_goes_on_under_a_new_meaning_marks_the_other_blocks_of_its_function() {
    for is_resumed in [false, true] {
        let mut catalog = decoded();
        assert!(catalog.open_like("part", "bug", "logs", 0..1));
        assert_eq!(catalog.land("part", 0), committed(7));
        let mut catalog = upgraded(catalog, 5);
        if is_resumed {
            catalog.call(Call::TakeMeaning { run: id("part") }).unwrap();
        }
        catalog.close("part");
        let marks = is_resumed.then(|| mark("1000:3000", "bug"));
        assert_eq!(catalog.stale("swaps"), Vec::from_iter(marks));
    }
}

#[test]
fn a_redo_marks_the_rows_that_other_runs_made_with_its_sql() {
    let mut catalog = decoded();
    catalog.redo("again", of("bug"), "logs", 2..3).unwrap();
    let mut catalog = upgraded(catalog, 3);
    catalog.redo("anew", of("again"), "logs", 2..3).unwrap();
    assert_eq!(catalog.stale("swaps"), [mark("0:2000", "bug")]);
}

#[test]
fn sql_that_has_a_lock_now_marks_the_blocks_with_its_old_meaning() {
    let mut catalog = upgraded(decoded(), 2);
    let open = catalog.submit("part", "swaps", 0..1, columns(), &["logs"]);
    catalog
        .try_open(&Open { digest: "with a check of hashes+digest of bug".into(), ..open })
        .unwrap();
    assert_eq!(catalog.land("part", 0), committed(7));
    assert_eq!(catalog.stale("swaps"), [mark("1000:3000", "bug")]);
}

#[test]
fn a_refresh_that_goes_on_under_a_new_meaning_marks_the_blocks_that_keep_the_old_one() {
    let mut catalog = upgraded(decoded(), 5);
    catalog.import_again(|it| it.listing.files[2].etag = "new".into());
    let request = RefreshRequest { tables: vec![id("swaps")], ..Default::default() };
    let plan =
        refresh::plan(&catalog.state, &PlanQuestion { request, ..Default::default() }).unwrap();
    let Ok([Work::Pass(pass)]) = plan.tables[0].work.as_deref() else { panic!("{plan:?}") };
    let mut open = catalog.submit("pass", "swaps", 2..3, columns(), &["logs"]);
    let OpenKind::Function { mandate, .. } = &mut open.kind else { unreachable!() };
    *mandate = Some(Mandate::Refresh(pass.remaking.clone()).into());
    catalog.try_open(&open).unwrap();
    catalog.call(Call::TakeMeaning { run: id("pass") }).unwrap();
    assert_eq!(catalog.land("pass", 2), committed(7));
    assert_eq!(catalog.stale("swaps"), [mark("0:2000", "bug")]);
}

#[test]
fn stale_lists_the_blocks_that_a_refresh_would_leave_with_an_old_meaning() {
    for (mut catalog, start) in [(decoded(), 2000), (upgraded(decoded(), 5), 0)] {
        let first = |it: &Harness| {
            let stale = refresh::stale(&it.state, &id("swaps"), Default::default()).unwrap();
            stale.iter().map(|it| it.start).min()
        };
        assert_eq!(first(&catalog), None);
        catalog.import_again(|it| it.listing.files[2].etag = "new".into());
        assert_eq!(first(&catalog), Some(start));
    }
}

#[test]
fn a_bundle_that_is_stale_only_for_its_meaning_is_held_to_no_later_check() {
    let mut catalog = decoded();
    let mut open = catalog.submit("checked", "swaps", 1..2, columns(), &["logs"]);
    let OpenKind::Function { mandate, meaning, .. } = &mut open.kind else { unreachable!() };
    let checks = Box::new(Checks { check: vec!["amount is not null".into()], unique: Vec::new() });
    let ask = Ask { blocks: open.bundles.clone(), checks, ..Ask::default() };
    (*mandate, *meaning) = (Some(Mandate::User(ask).into()), 0);
    let mut catalog = upgraded(catalog, 5);
    catalog.try_open(&Open { digest: "digest of bug".into(), ..open }).unwrap();
    assert_eq!(catalog.land("checked", 1), committed(7));
    catalog.close("checked");
    catalog.import_again(|it| it.listing.files[2].etag = "new".into());
    let request = RefreshRequest { tables: vec![id("swaps")], ..Default::default() };
    let plan =
        refresh::plan(&catalog.state, &PlanQuestion { request, ..Default::default() }).unwrap();
    let mut held = Vec::new();
    for work in plan.tables[0].work.as_deref().unwrap() {
        let Work::Pass(pass) = work else { panic!("{plan:?}") };
        held.extend(pass.bundles.iter().map(|it| (it.0, !pass.checks.is_empty())));
    }
    held.sort();
    assert_eq!(held, [(0, false), (1, true), (2, true)]);
}

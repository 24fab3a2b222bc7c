//! The tables between a target and its imports.

use super::*;

/// `staging` was made before `logs` gained rows. `t` and its totals were made afterwards.
fn outdated() -> Harness {
    let mut catalog = Harness::new();
    catalog.load("logs", logs().vouched());
    catalog.accepts(COPY, &["logs"], "staging");
    catalog.load("logs", logs().with(HOLE, 9).vouched());
    for (function, table) in [(COPY, "t"), (TOTAL, "totals"), (RUNNING_TOTAL, "running")] {
        catalog.accepts(function, &["logs"], table);
    }
    catalog
}

#[test]
fn a_source_gives_no_fewer_rows_of_an_import_than_the_bundle_had() {
    let mut catalog = outdated();
    assert_eq!(
        catalog.stops(COPY, &["staging"], "t"),
        "refused: `staging` has fewer rows of `logs` in blocks 1200:1400 than `t` was made from, or older ones / run \
         `rebundle refresh staging`, or run its function on those blocks if it was given other `--blocks`"
    );
    assert!(!catalog.may_publish("staging", "t"));
    catalog.stops(RUNNING_TOTAL, &["staging"], "running");
    catalog.edit(Edit::Drop(id("logs"))).unwrap();
    catalog.stops(TOTAL, &["staging"], "totals");
    catalog.outlast_retention();
    catalog.stops(TOTAL, &["staging"], "totals");
    catalog.frees(TOTAL, &["t"], "totals");
}

#[test]
fn a_source_may_give_fewer_rows_once_the_import_has_given_them_up() {
    let mut catalog = outdated();
    catalog.undo_edit("logs");
    catalog.frees(COPY, &["staging"], "t");
    catalog.load("logs", export(2));
    catalog.frees(COPY, &["logs"], "staging");
    catalog.frees(RUNNING_TOTAL, &["staging"], "running");
}

#[test]
fn a_source_gives_no_fewer_rows_once_its_import_has_taken_them_back() {
    for has_read_both_states in [false, true] {
        let mut catalog = outdated();
        catalog.accepts(COPY, &["t", "logs"], "below");
        catalog.load("logs", logs().with(HOLE, 0));
        if has_read_both_states {
            catalog.frees(COPY, &["t", "logs"], "below");
        }
        catalog.frees(COPY, &["logs"], "t");
        catalog.undo_edit("logs");
        assert!(catalog.stops(COPY, &["t", "logs"], "below").contains("`rebundle refresh t`"));
    }
}

#[test]
fn an_import_is_not_complete_through_a_table_that_was_made_before_it_gained_rows() {
    for function in [JOIN, RUNNING_TOTAL] {
        let mut catalog = outdated();
        catalog.declare_complete("logs");
        catalog.load("txs", export(9).of("gas").named());
        catalog.accepts(COPY, &["txs"], "u");
        assert_eq!(
            catalog.stops(function, &["txs", "staging"], "u"),
            "compared: `logs` has gained rows since `staging` was made / run `rebundle refresh staging`"
        );
        catalog.frees(COPY, &["logs"], "staging");
        catalog.frees(function, &["txs", "staging"], "u");
    }
}

#[test]
fn what_a_source_has_changed_is_not_judged_again_below_it() {
    let mut catalog = outdated();
    catalog.accepts(TOTAL, &["t"], "below");
    catalog.load("equal", logs().with(HOLE, 9));
    catalog.accepts(COPY, &["equal"], "t");
    catalog.frees(TOTAL, &["t"], "below");
    catalog.load("fuller", export(9));
    catalog.accepts(COPY, &["fuller"], "next");
    catalog.publish("next", "t").unwrap();
    catalog.frees(FILTER, &["t"], "below");
}

#[test]
fn a_source_that_is_made_anew_from_a_short_export_changes_nothing_below_it() {
    for is_dropped in [false, true] {
        let mut catalog = outdated();
        let first = catalog.begin(COPY, &["logs"], "swaps");
        catalog.finish(&first);
        catalog.accepts(TOTAL, &["swaps"], "below");
        match is_dropped {
            true => _ = catalog.edit(Edit::Drop(id("swaps"))).unwrap(),
            false => _ = catalog.roll_back(&first[0].job.run.to_string()),
        }
        catalog.load("short", export(6).vouched());
        catalog.accepts(COPY, &["short"], "swaps");
        assert!(catalog.stops(TOTAL, &["swaps"], "below").contains("second export"));
    }
}

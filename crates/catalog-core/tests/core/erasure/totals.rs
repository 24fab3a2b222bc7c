//! A total keeps its one row however much input it loses, so only its column's inputs can show that.

use itertools::iproduct;

use super::*;

const RECOMPUTE: [Function; 4] = [TOTAL, ADD_TO_TOTAL, UPSERT_TOTAL, PYTHON_TOTAL];

impl Harness {
    /// Neither as an update, nor by way of a copy.
    #[track_caller]
    fn keeps_totals_from(&mut self, function: Function, source: &str) {
        self.withstands(function, &["totals", source], "totals", "1000:2000");
        self.accepts(function, &["totals", source], "draft");
        self.withstands(COPY, &["draft"], "totals", "1000:2000");
        assert_eq!(self.unpublishable("draft", "totals"), "1000:2000");
    }
}

#[test]
fn a_rerun_keeps_a_hole_that_an_update_added_to_a_total_from_a_wider_import() {
    for function in [ADD_TO_TOTAL, UPSERT_TOTAL, TOTAL] {
        let mut catalog = joined();
        catalog.load("patch", logs().of("renamed").vouched());
        catalog.accepts(TOTAL, &["holey"], "totals");
        catalog.accepts(function, &["totals", "patch"], "totals");
        assert!(catalog.shortfalls(TOTAL, &["holey"], "totals")[0].contains("1200:1400"));
        let [_, second] = catalog.begin(TOTAL, &["holey"], "totals");
        catalog.turns_away(&second, "totals", "1200:1400");
    }
}

#[test]
fn no_totals_are_computed_again_from_one_of_their_two_shards() {
    for (function, rows) in iproduct!(RECOMPUTE, [3, 8]) {
        let mut catalog = joined();
        catalog.load("last_shard", export(rows));
        catalog.accepts(TOTAL, &["logs", "last_shard"], "totals");
        let [_, second] = catalog.begin(function, &["totals", "logs"], "totals");
        catalog.turns_away(&second, "totals", "1000:2000");
        catalog.accepts(function, &["totals", "logs"], "draft");
        assert_eq!(catalog.unpublishable("draft", "totals"), "0:2000");
        for _ in 0..2 {
            catalog.accepts(function, &["totals", "logs", "last_shard"], "totals");
        }
    }
}

#[test]
fn no_totals_are_computed_again_from_a_short_export_whatever_its_columns() {
    for (function, column) in iproduct!(RECOMPUTE, ["data", "renamed"]) {
        let mut catalog = joined();
        catalog.load("short", logs().with(1000..2000, 6).of(column));
        catalog.load("equal", logs().of(column));
        catalog.accepts(TOTAL, &["logs"], "totals");
        catalog.accepts(function, &["totals", "logs"], "totals");
        catalog.keeps_totals_from(function, "short");
        catalog.accepts(function, &["totals", "equal"], "totals");
    }
}

#[test]
fn a_short_export_lowers_no_totals_beside_a_table_of_the_whole_one() {
    for function in [TOTAL, ADD_TO_TOTAL, PYTHON_TOTAL] {
        let mut catalog = joined();
        catalog.load("short", logs().with(1000..2000, 6));
        catalog.load("equal", logs());
        catalog.accepts(COPY, &["logs"], "staging");
        catalog.accepts(function, &["staging", "logs"], "totals");
        catalog.withstands(function, &["staging", "short"], "totals", "1000:2000");
        catalog.accepts(function, &["staging", "equal"], "totals");
    }
}

#[test]
fn an_update_may_add_another_dataset_with_the_same_column_names() {
    let mut catalog = joined();
    catalog.accepts(COPY, &["logs"], "t");
    catalog.accepts(COPY, &["logs"], "u");
    catalog.accepts(JOIN, &["t", "whole"], "t");
    catalog.accepts(UNION, &["u", "whole"], "u");
}

#[test]
fn a_fix_may_filter_a_table_that_was_enriched() {
    let mut catalog = joined();
    catalog.load("prices", export(1).of("price"));
    catalog.accepts(COPY, &["logs"], "t");
    catalog.accepts(COPY, &["t", "prices"], "t");
    catalog.accepts(FILTER, &["logs"], "t");
}

//! Where the records of a loss equal those of sound work. `journal/censuses.md` has each pair.

use rebundle_model::job::MISSING_FOR;

use super::*;

impl Harness {
    /// Whether the run gets to replace the second bundle.
    fn lets_through(&mut self, function: Function, sources: &[&str], into: &str) -> bool {
        if !self.shortfalls(sources, into).is_empty() {
            return false;
        }
        let [_, second] = self.begin(function, sources, into);
        for _ in 0..3 {
            if let JobAnswer::Recorded(outcome) = self.commit(&second) {
                return matches!(outcome, Outcome::Committed { .. });
            }
            self.wait(MISSING_FOR);
        }
        panic!("the commit got no outcome");
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_rerun_keeps_a_hole_that_an_update_added_to_a_total_from_a_wider_import() {
    let mut catalog = joined();
    catalog.load("patch", logs().of("renamed"));
    catalog.accepts(TOTAL, &["holey"], "totals");
    catalog.accepts(TOTAL, &["totals", "patch"], "totals");
    assert!(!catalog.lets_through(TOTAL, &["holey"], "totals"), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_an_update_computes_no_totals_from_one_of_their_two_shards() {
    let mut catalog = joined();
    catalog.load("last_shard", export(3));
    catalog.accepts(TOTAL, &["logs", "last_shard"], "totals");
    assert!(!catalog.lets_through(TOTAL, &["totals", "logs"], "totals"), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_an_update_computes_no_totals_from_a_short_export_with_other_columns() {
    let mut catalog = joined();
    catalog.load("short", export(6).of("renamed"));
    catalog.accepts(TOTAL, &["logs"], "totals");
    catalog.accepts(TOTAL, &["totals", "logs"], "totals");
    assert!(!catalog.lets_through(TOTAL, &["totals", "short"], "totals"), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_sparse_join_whose_file_is_lost_is_made_again() {
    let mut catalog = joined();
    let held = read::files(&catalog.state, &id("joined")).unwrap().content.source_files("");
    catalog.counts.remove(&held[1].key);
    assert!(catalog.lets_through(COPY, &["logs", "rare"], "joined"), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_fix_may_filter_a_table_that_was_enriched() {
    let mut catalog = joined();
    catalog.load("prices", export(1).of("price").vouched());
    catalog.accepts(COPY, &["logs"], "t");
    catalog.accepts(COPY, &["t", "prices"], "t");
    assert!(catalog.lets_through(FILTER, &["logs"], "t"), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_fix_may_filter_a_sparse_join_that_has_changed() {
    let mut catalog = joined();
    catalog.accepts(COPY, &["logs", "rare"], "joined");
    assert!(catalog.lets_through(FILTER, &["joined"], "copy"), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_an_update_may_read_another_dataset_with_the_same_column_names() {
    let mut catalog = joined();
    catalog.accepts(COPY, &["logs"], "t");
    assert!(catalog.lets_through(JOIN, &["t", "whole"], "t"), "known issue");
}

/// 0.1.0 made `t` up to block 1500, from a version of `logs` that has expired since an append.
fn behind_an_append() -> Harness {
    let mut catalog = Harness::new();
    catalog.load("logs", logs().until(1500));
    catalog.accepts(COPY, &["logs"], "t");
    catalog.load("logs", logs().until(1700));
    catalog.outlast_retention();
    catalog.counted_after(1)
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_partial_last_bundle_whose_input_is_unknown_may_grow() {
    assert!(behind_an_append().lets_through(COPY, &["logs"], "t"), "known issue");
}

#[test]
fn a_partial_last_bundle_whose_input_is_unknown_is_made_again_once_its_source_fills_it() {
    let mut catalog = behind_an_append();
    catalog.load("logs", logs());
    assert!(catalog.lets_through(COPY, &["logs"], "t"));
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_short_export_lowers_no_totals_beside_a_table_of_the_whole_one() {
    let mut catalog = joined();
    catalog.load("short", export(6));
    catalog.accepts(COPY, &["logs"], "staging");
    catalog.accepts(TOTAL, &["staging", "logs"], "totals");
    assert!(!catalog.lets_through(TOTAL, &["staging", "short"], "totals"), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_fix_may_filter_by_joining_a_whole_export() {
    let mut catalog = joined();
    catalog.load("txs", logs().of("status"));
    catalog.accepts(COPY, &["logs"], "t");
    assert!(catalog.lets_through(FILTER, &["logs", "txs"], "t"), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_an_update_by_way_of_a_copy_computes_no_totals_from_a_short_export() {
    let mut catalog = joined();
    catalog.load("short", export(6));
    catalog.accepts(TOTAL, &["logs"], "totals");
    catalog.accepts(TOTAL, &["totals", "short"], "draft");
    assert!(!catalog.lets_through(TOTAL, &["draft"], "totals"), "known issue");
}

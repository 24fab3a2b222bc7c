//! Where the records of a loss equal those of sound work. `journal/censuses.md` has each pair.

use rebundle_model::job::MISSING_FOR;

use super::*;

impl Harness {
    /// Whether the run gets to replace the second bundle.
    fn lets_through(&mut self, function: Function, sources: &[&str], into: &str) -> bool {
        if !self.shortfalls(function, sources, into).is_empty() {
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
fn a_sparse_join_whose_file_is_lost_is_made_again() {
    let mut catalog = joined();
    let held = read::files(&catalog.state, &id("joined")).unwrap().content.source_files("");
    catalog.counts.remove(&held[1].key);
    assert!(catalog.lets_through(COPY, &["logs", "rare"], "joined"));
}

#[test]
fn a_sparse_inner_join_whose_file_is_lost_is_made_again_by_its_own_function() {
    let mut catalog = joined();
    let mut join = JOIN;
    join.digest = Some("inner join");
    catalog.accepts(join, &["logs", "rare"], "inner");
    let held = read::files(&catalog.state, &id("inner")).unwrap().content.source_files("");
    catalog.counts.remove(&held[1].key);
    assert!(catalog.lets_through(join, &["logs", "rare"], "inner"));
}

#[test]
fn a_fix_may_filter_a_sparse_join_that_has_changed() {
    let mut catalog = joined();
    catalog.accepts(COPY, &["logs", "rare"], "joined");
    assert!(catalog.lets_through(FILTER, &["joined"], "copy"));
}

/// 0.1.0 made `t` up to block 1500, from a version of `logs` that has expired since an append.
fn behind_an_append() -> Harness {
    behind_an_import(COPY, 1500)
}

fn behind_an_import(function: Function, end: u64) -> Harness {
    let mut catalog = Harness::new();
    catalog.load("logs", logs().until(end));
    catalog.accepts(function, &["logs"], "t");
    catalog.load("logs", logs().until(1700));
    catalog.outlast_retention();
    catalog.counted_after(1)
}

#[test]
fn a_partial_last_bundle_whose_input_is_unknown_may_grow() {
    assert!(behind_an_append().lets_through(COPY.keeping_values(), &["logs"], "t"));
}

#[test]
fn a_partial_last_bundle_whose_input_is_unknown_does_not_shrink() {
    for function in [COPY.keeping_values(), TOTAL] {
        assert!(!behind_an_import(function, 1900).lets_through(function, &["logs"], "t"));
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_total_of_a_partial_last_bundle_whose_input_is_unknown_may_grow() {
    assert!(behind_an_import(TOTAL, 1500).lets_through(TOTAL, &["logs"], "t"), "known issue");
}

#[test]
fn a_partial_last_bundle_whose_input_is_unknown_is_made_again_once_its_source_fills_it() {
    let mut catalog = behind_an_append();
    catalog.load("logs", logs());
    assert!(catalog.lets_through(COPY, &["logs"], "t"));
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_fix_may_filter_by_joining_a_whole_export() {
    let mut catalog = joined();
    catalog.load("txs", export(9).of("status"));
    catalog.accepts(COPY, &["logs"], "t");
    assert!(catalog.lets_through(FILTER, &["logs", "txs"], "t"), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_column_may_be_taken_from_another_whole_dataset() {
    let mut catalog = joined();
    catalog.load("txs", export(3).of("gas"));
    catalog.accepts(TOTAL, &["logs"], "totals");
    assert!(catalog.lets_through(TOTAL, &["totals", "txs"], "totals"), "known issue");
}

#[test]
fn a_table_is_made_again_after_python_has_only_added_a_column() {
    let mut catalog = joined();
    catalog.load("prices", export(1).of("price").vouched());
    catalog.accepts(TOTAL, &["logs"], "totals");
    catalog.accepts(PYTHON_TOTAL, &["totals", "prices"], "totals");
    catalog.alters(TOTAL, &["logs"], "totals", "1000:2000");
    catalog.accepts(TOTAL.keeping_values(), &["logs"], "totals");
}

#[test]
fn a_join_may_drop_its_prices() {
    let mut catalog = joined();
    catalog.load("prices", export(1).of("price"));
    catalog.accepts(COPY, &["logs", "prices"], "t");
    catalog.accepts(COPY, &["logs"], "t");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_an_edit_may_leave_out_an_import_that_python_has_only_added_a_column_from() {
    let mut catalog = joined();
    catalog.load("prices", export(1).of("price").vouched());
    catalog.accepts(PYTHON_TOTAL, &["logs", "prices"], "totals");
    assert!(catalog.lets_through(TOTAL, &["logs"], "totals"), "known issue");
}

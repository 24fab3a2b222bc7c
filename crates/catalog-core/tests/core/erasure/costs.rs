//! Work that changes nothing about its input pays nothing for the rule.

use super::*;

impl Harness {
    /// Whoever reads one then panics.
    fn spoil_censuses(&mut self) {
        let censuses = self.state.records.iter_mut().filter(|it| it.0.starts_with("census/"));
        censuses.for_each(|(_, record)| record.clear());
    }
}

#[test]
fn a_rerun_on_the_same_imports_or_on_vouched_ones_reads_no_census_and_counts_no_file() {
    let mut catalog = joined();
    catalog.load("named", export(3).vouched());
    catalog.spoil_censuses();
    for (sources, table) in [(&["logs", "whole"][..], "dense"), (&["rare"], "sparse")] {
        catalog.accepts(COPY, sources, table);
        catalog.accepts(TOTAL, sources, table);
    }
    catalog.accepts(FILTER, &["joined"], "joined");
    catalog.accepts(COPY, &["named"], "joined");
    assert_eq!(catalog.comparisons, 0);
}

#[test]
fn a_sparse_join_that_makes_the_same_rows_counts_no_file() {
    let mut catalog = joined();
    let first = catalog.begin(COPY, &["logs", "rare"], "t");
    catalog.finish(&first);
    let [_, mut again] = catalog.begin(COPY, &["logs", "rare"], "t");
    again.manifest = Manifest::Unchanged(first[1].manifest.digest().unwrap());
    catalog.finish(&[again]);
    assert_eq!(catalog.comparisons, 0);
}

#[test]
fn an_append_stores_only_the_censuses_that_it_adds_rows_to() {
    let mut catalog = Harness::new();
    catalog.load("logs", logs().until(1500).vouched());
    catalog.load("whole", logs());
    catalog.accepts(COPY, &["whole"], "t");
    assert_eq!(catalog.shortfalls(COPY, &["logs"], "t").len(), 1);

    let import = read::files(&catalog.state, &id("whole")).unwrap().try_into().unwrap();
    let added =
        Recount { rows: RowCounts::of((1500..2000).map(|block| (block, 8))), ..Recount::default() };
    assert_eq!(catalog.import_counted("logs", import, added), 1);
    catalog.accepts(COPY, &["logs"], "t");
}

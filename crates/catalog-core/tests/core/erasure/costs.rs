//! Work that changes nothing about its input pays nothing for the rule.

use rebundle_catalog_core::{Config, read_ahead};
use rebundle_model::catalog_link::{Call, CallAnswer, Open};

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
    catalog.load("named", export(3).of("gas").named());
    catalog.spoil_censuses();
    for (sources, table) in [(&["logs", "whole"][..], "dense"), (&["rare"], "sparse")] {
        catalog.accepts(COPY, sources, table);
        catalog.accepts(COPY, sources, table);
    }
    catalog.accepts(TOTAL, &["rare"], "sparse");
    catalog.accepts(COPY, &["named"], "joined");
    assert_eq!(catalog.comparisons, 0);
}

#[test]
fn a_move_that_makes_the_same_rows_counts_no_file() {
    let mut catalog = joined();
    let first = catalog.begin(COPY, &["logs", "rare"], "t");
    catalog.finish(&first);
    let [_, mut again] = catalog.begin(COPY, &["logs"], "t");
    again.manifest = Manifest::Unchanged(first[1].manifest.digest().unwrap());
    catalog.finish(&[again]);
    assert_eq!(catalog.comparisons, 0);
}

#[test]
fn reading_ahead_gives_up_on_an_import_whose_new_version_is_not_durable_yet() {
    let mut catalog = joined();
    catalog.accepts(JOIN, &["logs", "rare"], "t");
    let commits = catalog.begin(UNION, &["logs", "rare"], "t");
    read_ahead(&catalog.state.records, &commits, &[]).unwrap();
    let mut seen = catalog.state.records.clone();
    seen.retain(|key, _| !key.contains("/covered/"));
    assert!(read_ahead(&seen, &commits, &[]).is_err());
}

#[test]
fn an_append_stores_only_the_censuses_that_it_adds_rows_to() {
    let mut catalog = Harness::new();
    catalog.load("logs", logs().until(1500).vouched());
    catalog.load("whole", logs());
    catalog.accepts(COPY, &["whole"], "t");
    catalog.stops(COPY, &["logs"], "t");

    let import = read::files(&catalog.state, &id("whole")).unwrap().try_into().unwrap();
    let added =
        Recount { rows: RowCounts::of((1500..2000).map(|block| (block, 8))), ..Recount::default() };
    assert_eq!(catalog.import_counted("logs", import, added), 1);
    catalog.accepts(COPY, &["logs"], "t");
}

/// The records that the loop reads for a rerun, after nearly all blocks of its source were retracted
/// and have come back with far fewer rows.
fn costs_after_a_retraction_of(bundles: u64) -> [usize; 4] {
    let config = Config { records_per_turn: Some(100), ..Config::default() };
    let mut catalog = Harness::with(Config { retention: RETENTION, ..config });
    let blocks = BlockRange { start: 0, end: bundles * 1000 };
    let import = |catalog: &mut Harness, rows: u64, retracted| {
        let file = serde_json::json!({
            "bucket": "chain", "key": rows.to_string(), "bytes": 1, "etag": "etag",
            "rows": rows * bundles, "blocks": blocks,
        });
        let files = vec![serde_json::from_value(file).unwrap()];
        let import = Import {
            columns: vec![SourceColumn::new("block_number", "UInt32")],
            block_column: "block_number".into(),
            listing: Listing::new(&Coverage::exactly(blocks.into()), files),
        };
        let rows = RowCounts::of(blocks.bundles().map(|it| (it.first_block(), rows)));
        let recount = Recount { rows, retracted, ..Recount::default() };
        catalog.import_counted("logs", import, recount);
    };
    let open = |catalog: &mut Harness, run| {
        let open = catalog.submit(run, "t", 0..bundles, columns(), &["logs"]);
        catalog.try_open(&Open { guarded: true, digest: "one function".into(), ..open }).unwrap();
    };
    import(&mut catalog, 50, None);
    open(&mut catalog, "first");
    catalog.call(Call::Release { run: id("first"), made: Vec::new() }).unwrap();
    catalog.commit_each("first", &Vec::from_iter(0..bundles), Some(50));
    catalog.close("first");
    import(&mut catalog, 1, Some(BlockRange { start: 1000, ..blocks }));
    let made = Vec::from_iter(blocks.bundles().map(|it| (it, 1)));
    [
        catalog.records_read_by(|it| open(it, "again")),
        catalog.records_read_by(|it| {
            let counted = it.call(Call::Release { run: id("again"), made });
            assert!(matches!(counted, Ok(CallAnswer::Counted(it)) if !it.shrinks()), "{counted:?}");
        }),
        catalog.records_read_by(|it| it.commit_each("again", &[7], Some(1))),
        catalog.records_read_by(|it| {
            let reader = it.submit("reader", "copy", 0..bundles, columns(), &["logs"]);
            it.try_open(&reader).unwrap();
        }),
    ]
}

#[test]
fn a_deep_retraction_costs_the_loop_no_more_than_a_shallow_one() {
    assert_eq!(costs_after_a_retraction_of(1200), costs_after_a_retraction_of(300));
}

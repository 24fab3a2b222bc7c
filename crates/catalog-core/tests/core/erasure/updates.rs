//! An update reads other imports than the runs before and after it.

use super::*;

/// `t` was made from `blocks`, and updated from `logs`.
fn enriched(blocks: Export) -> Harness {
    let mut catalog = Harness::new();
    catalog.load("blocks", blocks.of("time"));
    catalog.load("logs", logs());
    catalog.accepts(COPY, &["blocks"], "t");
    catalog.accepts(COPY, &["t", "logs"], "t");
    catalog
}

#[test]
fn an_update_reads_no_short_export_of_what_its_table_was_made_from() {
    let mut catalog = enriched(export(1));
    catalog.accepts(COPY, &["blocks", "logs"], "joined");
    catalog.load("prices", export(2).of("price"));
    catalog.load("short", logs().with(1000..2000, 6));
    catalog.load("two_chains", logs().with(1000..2000, 6 + 5));
    catalog.load("equal", logs());
    catalog.accepts(TOTAL, &["short"], "staging");
    for table in ["t", "joined"] {
        catalog.accepts(COPY, &[table, "prices"], table);
        for source in ["short", "two_chains", "staging"] {
            catalog.withstands(COPY, &[table, source], table, "1000:2000");
        }
        for source in ["equal", "equal", "prices"] {
            catalog.accepts(COPY, &[table, source], table);
        }
        catalog.accepts(COPY.keeping_values(), &[table, "logs"], table);
    }
    catalog.load("short", logs().with(1000..2000, 6).vouched());
    catalog.accepts(COPY, &["t", "short"], "t");
}

#[test]
fn neither_an_update_nor_a_rerun_leaves_out_a_shard_that_an_update_has_added() {
    let mut catalog = enriched(export(1));
    catalog.load("shard", export(0).with(1000..2000, 3).vouched());
    catalog.accepts(COPY, &["t", "logs", "shard"], "t");
    catalog.alters(COPY, &["t", "logs"], "t", "1000:2000");

    catalog.accepts(TOTAL, &["logs"], "totals");
    catalog.accepts(TOTAL, &["totals", "shard"], "totals");
    catalog.alters(TOTAL, &["logs"], "totals", "1000:2000");
}

#[test]
fn a_table_that_was_enriched_is_made_again_and_so_are_those_below_it() {
    for blocks in [export(1), export(9).unsure_of(HOLE)] {
        let mut catalog = enriched(blocks);
        catalog.accepts(COPY, &["t"], "below");
        catalog.accepts(COPY, &["blocks"], "next");
        assert_eq!(catalog.unpublishable("next", "t"), "none");
        catalog.accepts(COPY, &["blocks"], "t");
        catalog.accepts(COPY, &["t"], "below");
        catalog.accepts(COPY, &["t", "logs"], "t");
    }
}

#[test]
fn a_rerun_keeps_what_a_patch_with_other_columns_may_have_added() {
    let mut catalog = enriched(export(1).unsure_of(HOLE));
    catalog.load("short", logs().with(1000..2000, 6).of("renamed"));
    catalog.load("patch", export(0).with(HOLE, 1).of("decoded").vouched());
    let [_, second] = catalog.begin(COPY, &["blocks", "short"], "t");
    catalog.turns_away(&second, "t", "1000:2000");

    catalog.accepts(UNION, &["t", "logs"], "t");
    let [first, _] = catalog.begin(COPY, &["blocks"], "t");
    assert!(catalog.turns_away(&first, "t", "0:1000").contains("made from `logs`"));
    let [_, second] = catalog.begin(COPY, &["blocks"], "t");
    catalog.turns_away(&second, "t", "1200:1400");

    catalog.accepts(TOTAL, &["blocks"], "totals");
    catalog.accepts(TOTAL, &["totals", "patch"], "totals");
    catalog.stops(TOTAL, &["blocks"], "totals", "1200:1400");
}

#[test]
fn a_rerun_may_exchange_the_prices_that_an_update_read_for_ones_that_vouch() {
    let mut catalog = Harness::new();
    catalog.load("quiet", logs().with(1200..1203, 0));
    for (name, rows) in [("prices", 1), ("better", 2)] {
        catalog.load(name, export(rows).of("price").vouched());
    }
    for sources in [&["quiet"][..], &["priced", "prices"], &["quiet", "better"]] {
        catalog.accepts(COPY, sources, "priced");
    }
}

#[test]
fn a_fix_may_filter_an_enriched_table_after_a_plain_rerun() {
    let mut catalog = enriched(export(2));
    catalog.accepts(COPY, &["blocks"], "t");
    catalog.accepts(FILTER, &["blocks"], "t");
}

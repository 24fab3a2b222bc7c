//! One import takes the place of another, or of its own earlier version.

use super::*;

/// `t` has the rows of `logs`, and `totals` one for each bundle.
fn decoded(logs: Export) -> Harness {
    let mut catalog = Harness::new();
    catalog.load("logs", logs);
    catalog.accepts(COPY, &["logs"], "t");
    catalog.accepts(TOTAL, &["logs"], "totals");
    catalog
}

#[test]
fn an_export_that_lacks_a_stretch_a_few_blocks_or_a_shard_replaces_neither_rows_nor_totals() {
    let cases = [
        (logs().unsure_of(HOLE), "1200:1400"),
        (logs().unsure_of(HOLE).with_manifest(), "1200:1400"),
        (logs().with(1200..1208, 0), "1200:1208"),
        (logs().with(1200..1208, 0).with_manifest(), "1200:1208"),
        (logs().with(1000..2000, 6), "1000:2000"),
    ];
    for ((short, blocks), name) in itertools::iproduct!(cases, ["logs", "again"]) {
        let mut catalog = decoded(logs().vouched());
        catalog.load(name, short);
        catalog.stops(COPY, &[name], "t", blocks);
        catalog.stops(TOTAL, &[name], "totals", blocks);
        catalog.accepts(TOTAL, &[name], "staging");
        catalog.stops(COPY, &["staging"], "totals", blocks);
        assert_eq!(catalog.unpublishable("staging", "totals"), blocks);
    }
}

#[test]
fn a_refusal_names_the_import_and_what_it_lacks() {
    let mut catalog = decoded(logs());
    for (name, short, sign) in [
        ("new", logs().unsure_of(HOLE), "it has no rows in blocks 1200:1400, where `t` may"),
        (
            "new",
            logs().with(HOLE, 6),
            "nothing vouches for its blocks 1200:1400, where `t` was made from `logs`",
        ),
        (
            "logs",
            logs().with(HOLE, 6),
            "it has fewer rows in blocks 1200:1400 than `t` was made from",
        ),
    ] {
        catalog.load(name, short);
        let told = catalog.stops(COPY, &[name], "t", "1200:1400");
        assert_eq!(told, format!("source `{name}` may have a gap: {sign}"));
    }
}

#[test]
fn a_second_chain_does_not_hide_a_lost_shard() {
    let mut catalog = decoded(logs());
    catalog.load("both", logs().with(1000..2000, 6 + 5));
    catalog.alters(COPY, &["both"], "t", "1000:2000");

    catalog.load("other", logs());
    catalog.accepts(TOTAL, &["logs", "other"], "totals");
    catalog.load("short", logs().with(1000..2000, 6));
    catalog.load("renamed", logs());
    catalog.stops(TOTAL, &["short", "other"], "totals", "1000:2000");
    catalog.stops(TOTAL, &["short", "renamed"], "totals", "1000:2000");
}

#[test]
fn an_import_that_vouches_may_have_fewer_rows() {
    for fewer in [export(2).with(HOLE, 0).vouched(), export(2).with_manifest()] {
        let mut catalog = decoded(logs());
        catalog.load("logs", fewer.clone());
        catalog.accepts(COPY, &["logs"], "t");
        catalog.load("other", fewer);
        catalog.accepts(TOTAL, &["other"], "totals");
    }
}

#[test]
fn vouching_for_the_same_files_makes_a_version_and_a_restore_takes_it_back() {
    let mut catalog = decoded(logs());
    catalog.load("fewer", logs().with(HOLE, 2));
    catalog.load("fewer", logs().with(HOLE, 2).vouched());
    catalog.load("fewer", logs().with(HOLE, 2));
    assert_eq!(catalog.table("fewer").version.0, 2);
    catalog.accepts(TOTAL, &["fewer"], "totals");
    catalog
        .edit(Edit::Restore { name: id("fewer"), other: None, data_bucket: DATA_BUCKET.into() })
        .unwrap();
    catalog.stops(COPY, &["fewer"], "t", "1200:1400");
}

#[test]
fn an_import_may_grow_be_mended_or_be_exported_again_for_longer() {
    let mut catalog = decoded(logs().unsure_of(HOLE).until(1500));
    catalog.accepts(FILTER, &["logs"], "t");
    for next in [logs().unsure_of(HOLE).until(1600), logs().until(1600), export(9).until(1700)] {
        catalog.load("logs", next);
        catalog.accepts(FILTER, &["logs"], "t");
    }
    assert_eq!(catalog.comparisons, 0);
    catalog.load("longer", export(9).with(1700..2000, 3));
    catalog.accepts(TOTAL, &["longer"], "t");
    assert_eq!(catalog.comparisons, 2, "each bundle is looked at for nulls");
}

#[test]
fn a_swap_is_judged_by_what_the_bundle_holds_then() {
    let mut catalog = joined();
    let (sound, [_, short]) =
        (catalog.begin(TOTAL, &["logs"], "t"), catalog.begin(TOTAL, &["holey"], "t"));
    catalog.finish(&sound);
    catalog.turns_away(&short, "t", "1200:1400");
}

#[test]
fn a_table_between_vouches_for_no_block_in_which_its_import_has_gained_rows() {
    let mut catalog = decoded(logs().vouched());
    catalog.load("logs", logs().with(HOLE, 9).vouched());
    catalog.load("other", logs().with(HOLE, 9));
    catalog.accepts(TOTAL, &["logs"], "totals");
    catalog.accepts(TOTAL, &["other"], "others");
    for table in ["totals", "others"] {
        assert!(catalog.stops(TOTAL, &["t"], table, "1200:1400").contains("has gained rows"));
        assert_eq!(catalog.unpublishable("t", table), "1200:1400");
    }
    catalog.edit(Edit::Drop(id("logs"))).unwrap();
    catalog.stops(TOTAL, &["t"], "totals", "1200:1400");
    catalog.outlast_retention();
    catalog.stops(TOTAL, &["t"], "totals", "1200:1400");
}

#[test]
fn a_table_between_still_vouches_after_an_append_of_other_blocks_or_one_that_is_undone() {
    let mut catalog = decoded(logs().until(1500));
    catalog.load("logs", export(6).until(1500).vouched());
    catalog.accepts(COPY, &["logs"], "staging");
    catalog.load("logs", export(6).vouched());
    catalog.accepts(COPY, &["staging"], "t");

    catalog.accepts(COPY, &["logs"], "staging");
    catalog.load("logs", export(9).vouched());
    catalog.accepts(COPY, &["logs"], "t");
    catalog
        .edit(Edit::Restore { name: id("logs"), other: None, data_bucket: DATA_BUCKET.into() })
        .unwrap();
    catalog.accepts(COPY, &["staging"], "t");
}

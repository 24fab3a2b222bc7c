//! Tables that are made from several imports, directly or by way of updates and other tables.

use rebundle_model::job::MISSING_FOR;

use super::*;

#[test]
fn a_new_hole_erases_nothing_under_a_join_or_a_union() {
    let mut catalog = joined();
    catalog.accepts(COPY, &["joined"], "copy");
    catalog.accepts(COPY, &["logs", "rare"], "joined");
    catalog.accepts(UNION, &["logs", "whole"], "united");
    catalog.accepts(COPY, &["whole", "logs"], "enriched");
    catalog.load("logs", logs().unsure_of(HOLE));
    catalog.stops(COPY, &["logs", "rare"], "joined", "1200:1400");
    catalog.stops(COPY, &["logs", "rare"], "copy", "1200:1400");
    catalog.stops(UNION, &["logs", "whole"], "united", "1200:1400");
    catalog.stops(COPY, &["whole", "logs"], "enriched", "1200:1400");
}

#[test]
fn an_outer_join_that_becomes_an_inner_one_keeps_the_rows_in_its_old_hole() {
    let mut catalog = joined();
    catalog.fails(JOIN, &["logs", "rare"], "joined", "1100:1900");
    catalog.accepts(COPY, &["joined"], "joined");
    catalog.accepts(JOIN, &["logs", "rare"], "inner");
    catalog.fails(COPY, &["inner"], "joined", "1100:1900");
    assert_eq!(catalog.unpublishable("inner", "joined"), "1100:1900");

    catalog.load("rare", export(1).with(SPARSE, 0).vouched());
    catalog.accepts(JOIN, &["logs", "rare"], "joined");
}

#[test]
fn a_new_source_that_nothing_vouches_for_takes_no_rows_away() {
    let mut catalog = joined();
    catalog.accepts(COPY, &["logs"], "t");
    catalog.load("shards", export(9).with(1000..2000, 6).of("gas"));
    catalog.load("txs", export(9).of("gas"));
    catalog.fails(JOIN, &["logs", "shards"], "t", "1000:2000");
    catalog.fails(JOIN, &["t", "shards"], "t", "1000:2000");
    catalog.accepts(JOIN, &["t", "txs"], "t");
}

#[test]
fn a_join_with_a_sparse_source_can_be_updated_and_stays_protected() {
    let mut catalog = joined();
    catalog.accepts(FILTER, &["joined"], "joined");
    catalog.accepts(COPY, &["joined", "rare"], "joined");
    catalog.fails(JOIN, &["joined", "rare"], "joined", "1100:1900");
    catalog.accepts(COPY, &["joined", "logs", "rare"], "joined");
    catalog.load("gas", logs().unsure_of(HOLE).of("gas"));
    catalog.stops(COPY, &["joined", "gas"], "joined", "1200:1400");
    catalog.load("same", logs().with(0..1000, 1).with_manifest().unsure_of(HOLE));
    catalog.stops(COPY, &["same"], "joined", "1200:1400");
}

pub(super) fn the_doubt_moves_to_the_other_source(mut catalog: Harness) {
    catalog.load("rare", export(1));
    catalog.load("logs", logs().unsure_of(HOLE));
    catalog.outlast_retention();
    catalog.accepts(COPY, &["logs"], "between");
    catalog.accepts(COPY, &["logs", "rare"], "anew");
    let ways = [&["logs", "rare"][..], &["holey", "rare"], &["between", "rare"], &["anew"]];
    for (sources, table) in itertools::iproduct!(ways, ["joined", "copy"]) {
        catalog.stops(COPY, sources, table, "1200:1400");
    }
    catalog.stops(COPY, &["joined", "logs", "rare"], "joined", "1200:1400");
}

#[test]
fn a_join_keeps_its_rows_where_the_doubt_has_moved_to_its_other_source() {
    the_doubt_moves_to_the_other_source(joined());
}

#[test]
fn a_join_of_three_keeps_its_rows_where_a_second_source_has_become_unsure() {
    let (mut catalog, sources) = (joined(), ["logs", "rare", "whole"]);
    catalog.accepts(COPY, &sources, "joined");
    catalog.load("logs", logs().unsure_of(HOLE));
    catalog.stops(COPY, &sources, "joined", "1200:1400");
}

pub(super) fn a_hole_comes_through_another_join(mut catalog: Harness) {
    // It takes a column that `rare` may have fed, as far as an older table's records show.
    catalog.load("whole", export(9).vouched());
    catalog.accepts(COPY, &["whole", "holey"], "staging");
    catalog.stops(COPY, &["staging", "rare"], "joined", "1200:1400");
    catalog.accepts(COPY, &["staging", "rare"], "new");
    catalog.stops(COPY, &["new"], "joined", "1200:1400");
    assert_eq!(catalog.unpublishable("new", "joined"), "1200:1400");

    // It also has `whole` in the place of `rare`.
    assert_eq!(catalog.unpublishable("staging", "joined"), "0:1000, 1200:1400");
}

#[test]
fn a_hole_that_came_through_a_join_erases_no_rows_of_a_sparse_join() {
    a_hole_comes_through_another_join(joined());
}

pub(super) fn the_doubts_stay_with_the_sparse_source(mut catalog: Harness) {
    catalog.load("logs", export(10));
    catalog.load("rare", export(1).unsure_of(1100..1800));
    catalog.outlast_retention();
    catalog.load("logs2", export(10));
    catalog.accepts(COPY, &["rare"], "between");
    catalog.accepts(COPY, &["logs", "rare"], "joined");
    catalog.accepts(COPY, &["joined"], "copy");
    catalog.accepts(COPY, &["logs", "between"], "joined");
    catalog.accepts(COPY, &["logs2", "rare"], "joined");
    for table in ["anew", "once_more"] {
        catalog.accepts(COPY, &["logs", "rare"], table);
        assert_eq!(catalog.unpublishable(table, "joined"), "none");
        catalog.publish(table, "joined").unwrap();
    }
    catalog.accepts(COPY, &["joined", "rare", "logs2"], "joined");
}

#[test]
fn a_join_runs_again_while_its_doubts_stay_with_its_sparse_source() {
    the_doubts_stay_with_the_sparse_source(joined());
}

#[test]
fn no_run_erases_the_rows_that_an_update_has_patched_into_a_hole() {
    for first in [&["holey"][..], &["holey", "whole"], &["staging"]] {
        let mut catalog = joined();
        catalog.load("patch", export(0).with(HOLE, 8).vouched());
        catalog.accepts(JOIN, &["holey", "whole"], "staging");
        catalog.accepts(JOIN, first, "t");
        catalog.accepts(COPY, &["t"], "before");
        catalog.accepts(FILL, &["t", "patch"], "t");
        for _ in 0..2 {
            catalog.stops(JOIN, first, "t", "1200:1400");
            catalog.stops(COPY, &["before"], "t", "1200:1400");
            catalog.fails(JOIN, &["t", "holey"], "t", "1200:1400");
            catalog.fails(JOIN, &["t", "before"], "t", "1200:1400");
            catalog.accepts(COPY, &["t"], "t");
        }
        catalog.load("holey", logs());
        catalog.accepts(JOIN, &["holey", "whole"], "staging");
        catalog.accepts(JOIN.keeping_values(), first, "t");
    }
}

#[test]
fn a_comparison_holds_only_for_the_rows_that_were_counted() {
    let mut catalog = joined();
    let (full, [_, half]) = {
        catalog.accepts(FILTER, &["logs", "rare"], "t");
        (catalog.begin(COPY, &["logs", "rare"], "t"), catalog.begin(FILTER, &["logs", "rare"], "t"))
    };
    catalog.send_jobs(&[full[1].clone(), half.clone()], &[]);
    assert_eq!(catalog.job_answers()[1], JobAnswer::Open);
    catalog.turns_away(&half, "t", "1100:1900");
}

#[test]
fn rows_that_cannot_be_counted_are_not_taken_for_none() {
    let mut catalog = joined();
    let [_, commit] = catalog.begin(JOIN, &["logs", "rare"], "joined");
    let held = read::files(&catalog.state, &id("joined")).unwrap().content.source_files("");
    catalog.counts.remove(&held[1].key);
    for _ in 0..2 {
        assert_eq!(catalog.commit(&commit), JobAnswer::Doubted);
        catalog.wait(MISSING_FOR);
    }
    let answer = format!("{:?}", catalog.commit(&commit));
    assert!(answer.contains("Conflicted") && answer.contains("rebundle verify joined"), "{answer}");
}

#[test]
fn a_source_is_dropped_only_beside_one_that_vouches() {
    for column in ["data", "other"] {
        let mut catalog = joined();
        catalog.load("arm", export(0).with(1000..2000, 3).of(column));
        for (function, table) in [(UNION, "t"), (TOTAL, "totals")] {
            catalog.accepts(function, &["logs", "arm"], table);
            catalog.alters(function, &["logs"], table, "1000:2000");
        }
        catalog.load("logs", logs().vouched());
        catalog.accepts(TOTAL, &["logs"], "totals");
    }

    let mut catalog = joined();
    catalog.load("short", logs().with(1200..1208, 0));
    catalog.load("patch", Export { column: "decoded", ..export(0).with(1200..1208, 8).vouched() });
    for other in ["patch", "logs"] {
        let table = format!("with_{other}");
        catalog.accepts(TOTAL, &["short", other], &table);
        catalog.withstands(TOTAL, &["short"], &table, "1200:1208");
    }
}

#[test]
fn an_equal_export_succeeds_another_in_every_state_that_is_read() {
    let mut catalog = joined();
    catalog.load("again", rare());
    catalog.accepts(COPY, &["again"], "between");
    catalog.load("again", rare().with_manifest());
    catalog.accepts(COPY, &["logs", "between", "again"], "joined");
}

#[test]
fn both_sources_of_a_join_may_move_to_equal_exports() {
    let mut catalog = joined();
    catalog.load("blocks", export(1));
    catalog.accepts(UNION, &["rare", "blocks"], "t");
    catalog.load("blocks2", export(1));
    catalog.load("rare2", rare());
    catalog.accepts(UNION, &["blocks2", "rare2"], "t");
}

#[test]
fn a_fix_may_filter_the_very_rows_of_a_sparse_join_that_its_table_was_made_from() {
    a_filter_below_the_join(joined());
}

pub(super) fn a_filter_below_the_join(mut catalog: Harness) {
    catalog.accepts(COPY, &["copy"], "below");
    catalog.accepts(FILTER, &["joined"], "copy");
    catalog.accepts(COPY, &["copy"], "below");
    catalog.accepts(FILTER, &["below"], "next");
    assert_eq!(catalog.unpublishable("next", "below"), "none");
    assert_eq!(catalog.comparisons, 0);

    catalog.accepts(JOIN, &["logs", "rare"], "inner");
    catalog.fails(COPY, &["inner"], "below", "1100:1900");
}

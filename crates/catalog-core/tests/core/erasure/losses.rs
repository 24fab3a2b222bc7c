//! Unless new rows are free, a bundle keeps every old one.

use itertools::iproduct;
use rebundle_model::catalog_link::JobAnswer::Recorded;
use rebundle_model::catalog_link::RequestBody;
use rebundle_model::job::MISSING_FOR;

use super::*;

/// `t` has the rows of `logs`, and two tables have its totals.
fn decoded(logs: Export) -> Harness {
    let mut catalog = Harness::new();
    catalog.load("logs", logs);
    for (function, table) in TABLES {
        catalog.accepts(function, &["logs"], table);
    }
    catalog
}

const TABLES: [(Function, &str); 3] = [(COPY, "t"), (TOTAL, "totals"), (RUNNING_TOTAL, "running")];

#[test]
fn a_short_export_replaces_neither_rows_nor_totals_whatever_vouches_for_it() {
    let shorts = [logs().unsure_of(HOLE), logs().with(1200..1208, 0), logs().with(1000..2000, 6)];
    let proofs: [fn(Export) -> Export; 4] =
        [|it| it, |it| it.of("renamed"), Export::named, Export::vouched];
    for (short, proof, is_declared) in iproduct!(shorts, proofs, [false, true]) {
        let (mut catalog, short) = (decoded(logs().vouched()), proof(short));
        let is_another_dataset = short.column == "renamed";
        catalog.load("again", short);
        if is_declared && !is_another_dataset {
            catalog.declare_complete("again");
        }
        for (function, table) in TABLES {
            catalog.stops(function, &["again"], table);
            let staging = format!("{table}_next");
            catalog.accepts(function, &["again"], &staging);
            catalog.stops(
                Function { keeps_values: function.keeps_values, ..COPY },
                &[&staging],
                table,
            );
            assert!(!catalog.may_publish(&staging, table));
        }
    }
}

#[test]
fn an_export_under_a_dropped_name_is_a_second_one_whatever_its_columns() {
    for is_purged in [false, true] {
        let mut catalog = decoded(logs());
        catalog.edit(Edit::Drop(id("logs"))).unwrap();
        if is_purged {
            catalog.outlast_retention();
        }
        catalog.load("logs", export(6).of("renamed").vouched());
        catalog.load("other", export(6).vouched());
        catalog.declare_complete("logs");
        for (function, table) in TABLES {
            assert!(catalog.stops(function, &["other"], table).contains("second export of `logs`"));
            assert_eq!(
                catalog.stops(function, &["logs"], table),
                "compared: `logs` may be a second export of an earlier `logs` / if no rows are missing \
                 from those files, run `rebundle declare logs --replaces logs`"
            );
        }
        let told = catalog.stops(COPY, &["logs"], "t");
        catalog.follow(&told);
        TABLES.into_iter().for_each(|(function, table)| catalog.frees(function, &["logs"], table));
    }
}

#[test]
fn an_equal_or_fuller_export_proves_itself() {
    let mut catalog = decoded(logs());
    catalog.load("equal", logs());
    catalog.accepts(COPY, &["equal"], "t");
    catalog.load("fuller", export(9));
    catalog.accepts(COPY, &["fuller"], "next");
    assert!(catalog.may_publish("next", "t"));
    catalog.accepts(COPY, &["fuller"], "t");
    assert_eq!(catalog.comparisons, 4);
}

#[test]
fn one_import_may_be_edited_grow_and_give_up_rows() {
    let mut catalog = decoded(logs().unsure_of(HOLE).until(1500));
    for next in [logs().unsure_of(HOLE).until(1600), logs().until(1600), export(9), export(4)] {
        catalog.load("logs", next);
        for function in [FILTER, TOTAL, RUNNING_TOTAL, COPY] {
            catalog.frees(function, &["logs"], "t");
        }
    }
}

#[test]
fn an_outer_join_that_becomes_an_inner_one_keeps_the_rows_in_its_old_hole() {
    let mut catalog = joined();
    catalog.frees(COPY, &["logs", "rare"], "joined");
    assert!(catalog.stops(JOIN, &["logs", "rare"], "joined").starts_with("refused"));
    catalog.stops(JOIN, &["joined", "rare"], "joined");
    catalog.accepts(JOIN, &["logs", "rare"], "inner");
    catalog.stops(COPY, &["inner"], "joined");
    catalog.stops(COPY, &["inner"], "copy");
    assert!(!catalog.may_publish("inner", "joined"));
    catalog.accepts(UNION, &["logs", "rare"], "more");
    assert!(catalog.may_publish("more", "joined"));
}

#[test]
fn a_new_source_that_is_not_complete_takes_no_rows_away() {
    let shards = export(9).with(1000..2000, 6).of("gas");
    for source in [shards, logs().unsure_of(HOLE).of("gas").vouched()] {
        let mut catalog = decoded(logs().named());
        catalog.load("shards", source);
        catalog.load("txs", export(9).of("gas"));
        catalog.stops(JOIN, &["logs", "shards"], "t");
        catalog.stops(JOIN, &["t", "shards"], "t");
        catalog.stops(TOTAL, &["totals", "shards"], "totals");
        catalog.accepts(JOIN, &["t", "txs"], "t");
    }
}

#[test]
fn no_run_leaves_out_a_shard_or_a_patch() {
    for is_update in [false, true] {
        let mut catalog = decoded(logs().unsure_of(HOLE));
        catalog.load("patch", export(0).with(HOLE, 8).of("decoded").vouched());
        catalog.accepts(COPY, &["t"], "before");
        catalog.accepts(FILL, &[if is_update { "t" } else { "logs" }, "patch"], "t");
        catalog.accepts(TOTAL, &["logs", "patch"], "both");
        for sources in [&["logs"][..], &["before"], &["t", "logs"], &["t", "before"]] {
            catalog.stops(JOIN, sources, "t");
        }
        catalog.stops(TOTAL, &["logs"], "both");
        catalog.stops(TOTAL, &["both", "logs"], "both");
        assert!(!catalog.may_publish("before", "t"));
        catalog.load("logs", logs());
        catalog.accepts(COPY, &["logs"], "t");
    }
}

#[test]
fn a_short_export_lowers_no_total_beside_the_whole_one() {
    let mut catalog = decoded(logs());
    catalog.load("short", logs().with(1000..2000, 6));
    catalog.stops(TOTAL, &["t", "short"], "totals");
    catalog.stops(TOTAL, &["totals", "short"], "totals");
    catalog.accepts(TOTAL, &["totals", "short"], "draft");
    assert!(!catalog.may_publish("draft", "totals"));
}

#[test]
fn a_swap_is_judged_by_what_the_bundle_holds_then() {
    let mut catalog = joined();
    let (sound, [_, short]) =
        (catalog.begin(TOTAL, &["logs"], "t"), catalog.begin(TOTAL, &["holey"], "t"));
    catalog.finish(&sound);
    catalog.turns_away(&short, "t");
}

#[test]
fn a_comparison_holds_only_for_the_rows_that_were_compared() {
    let mut catalog = joined();
    catalog.accepts(FILTER, &["logs"], "t");
    let (full, [_, half]) =
        (catalog.begin(COPY, &["logs"], "t"), catalog.begin(FILTER, &["whole"], "t"));
    catalog.send_jobs(&[full[1].clone(), half.clone()], &[]);
    assert_eq!(catalog.job_answers()[1], JobAnswer::Open);
    catalog.turns_away(&half, "t");
}

#[test]
fn rows_that_cannot_be_read_are_made_again_only_freely() {
    let mut catalog = joined();
    let [_, commit] = catalog.begin(COPY, &["whole"], "joined");
    let held = read::files(&catalog.state, &id("joined")).unwrap().content.source_files("");
    catalog.counts.remove(&held[1].key);
    for _ in 0..2 {
        assert_eq!(catalog.commit(&commit), JobAnswer::Doubted);
        catalog.wait(MISSING_FOR);
    }
    let answer = format!("{:?}", catalog.commit(&commit));
    assert!(answer.contains("Conflicted") && answer.contains("rebundle verify joined"), "{answer}");
    catalog.frees(COPY, &["logs", "rare"], "joined");
}

#[test]
fn files_that_a_worker_has_seen_are_still_compared() {
    let mut catalog = decoded(logs());
    catalog.load("again", logs().with(1200..1208, 0));
    let commits = catalog.begin(COPY, &["again"], "t").to_vec();
    catalog.send(RequestBody::Jobs { commits, asks: vec![], seen: [0, 1].into(), rider: None });
    let answers = catalog.job_answers();
    assert!(
        matches!(
            answers[..],
            [Recorded(Outcome::Committed { .. }), Recorded(Outcome::Conflicted { .. })]
        ),
        "{answers:?}"
    );
}

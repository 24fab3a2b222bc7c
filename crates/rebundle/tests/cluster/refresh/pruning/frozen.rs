//! No undo or publish takes what a table has from pruned blocks, and there are still ways to fix those.

use rebundle_testkit::Cluster;

use super::super::ends::{Shown, assert_rows, export, run};
use super::super::{lose_last_file, stale};
use super::{COPY, FOLDER, PLUS, grow, logs};

const FIX: &str = "select block_number, n + 1 as n from logs";

/// `t` has the run `fix`, and a refresh has made its second and third bundles.
fn with_a_fix_and_two_more_days() -> Cluster {
    let cluster = Cluster::start("");
    grow(&cluster, "logs", 0..1000, PLUS);
    run(&cluster, "t", COPY, "--id first").exits(0);
    run(&cluster, "t", FIX, "--id fix").exits(0);
    grow(&cluster, "logs", 1000..2000, PLUS);
    grow(&cluster, "logs", 2000..3000, PLUS);
    cluster.ok("refresh t");
    cluster
}

fn pruned() -> Cluster {
    let cluster = with_a_fix_and_two_more_days();
    cluster.ok("declare logs --keep-from 2000");
    cluster
}

fn write_model(cluster: &Cluster, sql: &str) {
    std::fs::create_dir_all(cluster.path("p")).unwrap();
    cluster.write("p/t.sql", sql);
}

/// Gives all blocks of `logs` other values.
fn correct(cluster: &Cluster) {
    for blocks in [0..1000, 1000..2000] {
        export(cluster, blocks, PLUS + 5, Shown::Id);
    }
    cluster.ok(&format!("import logs {}-0 --replace", PLUS + 5));
    cluster.ok("refresh logs --downstream");
}

#[test]
fn an_undo_that_would_remove_frozen_bundles_is_refused_until_the_pruning_is_undone() {
    let cluster = pruned();
    for undo in ["rollback fix", "restore t --to first"] {
        cluster.run(undo).exits(2).says("blocks 1000:2000 would be lost");
    }
    assert_rows(&cluster, "t", &[(0..3000, PLUS + 1)]);
    cluster.ok("restore logs");
    cluster.ok("rollback fix");
    cluster.ok("refresh t");
    assert_rows(&cluster, "t", &[(0..3000, PLUS)]);
}

#[test]
fn the_hint_of_a_refused_undo_fixes_all_rows_in_place_and_that_can_be_undone() {
    let cluster = pruned();
    cluster.run("rollback fix").exits(2).says("`--blocks :2000`");
    run(&cluster, "t", COPY, "").exits(0).says("Blocks before 2000 of `t` stay as they are");
    let update = "select block_number, n - 1 as n from t";
    run(&cluster, "t", update, "--blocks :2000 --id update").exits(0);
    grow(&cluster, "logs", 3000..4000, PLUS);
    cluster.ok("refresh t");
    assert_rows(&cluster, "t", &[(0..4000, PLUS)]);
    cluster.ok("rollback update");
    cluster.ok("refresh t");
    assert_rows(&cluster, "t", &[(0..2000, PLUS + 1), (2000..4000, PLUS)]);
}

#[test]
fn an_undo_gives_frozen_bundles_an_earlier_function_but_no_earlier_input() {
    for is_corrected in [false, true] {
        let cluster = logs("", &[0..1000, 1000..2000]);
        run(&cluster, "t", COPY, "").exits(0);
        run(&cluster, "t", FIX, "--id fix").exits(0);
        is_corrected.then(|| correct(&cluster));
        cluster.ok("declare logs --keep-from 1000");
        let undo = cluster.run("rollback fix");
        match is_corrected {
            true => undo.exits(2).says("0:1000 would go back to rows of an earlier `logs`"),
            false => undo.exits(0),
        };
        cluster.ok("refresh t");
        assert_rows(&cluster, "t", &[(0..2000, if is_corrected { PLUS + 6 } else { PLUS })]);
    }
}

#[test]
fn a_rerun_may_span_the_pruning() {
    let cluster = with_a_fix_and_two_more_days();
    cluster.with_workers_paused(|| {
        run(&cluster, "t", COPY, "--id again --detach").exits(0);
        cluster.ok("cancel again");
    });
    cluster.ok("declare logs --keep-from 2000");
    cluster.ok("resume again");
    cluster.ok("refresh t");
    assert_rows(&cluster, "t", &[(0..3000, PLUS)]);
    assert_eq!(stale(&cluster, "t"), []);
}

#[test]
fn no_publish_or_its_restore_takes_a_correction_from_frozen_bundles() {
    let cluster = logs("", &[0..1000, 1000..2000]);
    write_model(&cluster, COPY);
    cluster.ok("apply p");
    write_model(&cluster, FIX);
    cluster.ok("apply p --stage pr");
    correct(&cluster);
    cluster.ok("declare logs --keep-from 1000");
    for options in ["", "--allow-shrink"] {
        let publish = cluster.run(&format!("publish --stage pr {options}"));
        assert_ne!(publish.code, 0);
        publish.says("pruned");
    }
    assert_rows(&cluster, "t", &[(0..2000, PLUS + 5)]);

    let cluster = logs("", &[0..1000, 1000..2000]);
    run(&cluster, "t", COPY, "").exits(0);
    run(&cluster, "next", FIX, "").exits(0);
    cluster.ok("publish next --as t");
    correct(&cluster);
    cluster.ok("declare logs --keep-from 1000");
    cluster.run("restore t").exits(2).says("an earlier `logs`");
    assert_rows(&cluster, "t", &[(0..2000, PLUS + 6)]);
}

#[test]
fn allow_shrink_excuses_a_publish_without_frozen_bundles_but_none_with_earlier_input() {
    let cluster = logs("", &[0..1000, 1000..2000]);
    run(&cluster, "t", COPY, "").exits(0);
    run(&cluster, "old", FIX, "").exits(0);
    cluster.ok("drop old");
    correct(&cluster);
    cluster.ok("declare logs --keep-from 1000");
    cluster.ok("restore old");
    cluster.run("publish old --as t --allow-shrink").exits(2).says("an earlier `logs`");
    run(&cluster, "new", FIX, "").exits(0);
    cluster.run("publish new --as t").exits(2).says("0:1000 would be lost").says("in place");
    cluster.ok("publish new --as t --allow-shrink");
    assert_rows(&cluster, "t", &[(1000..2000, PLUS + 6)]);
}

#[test]
fn a_model_with_frozen_bundles_is_not_staged_and_a_stage_from_before_is_published() {
    let cluster = logs("", &[0..1000, 1000..2000]);
    write_model(&cluster, COPY);
    cluster.ok("apply p");
    write_model(&cluster, FIX);
    cluster.ok("apply p --stage early");
    cluster.ok("declare logs --keep-from 1000");
    cluster.ok("publish --stage early");
    assert_rows(&cluster, "t", &[(0..2000, PLUS + 1)]);

    write_model(&cluster, "select block_number, n + 2 as n from logs");
    cluster.run("apply p --stage late").exits(2).says("pruned").says("without `--stage`");
    cluster.ok("apply p");
    cluster.ok("apply p");
    assert_rows(&cluster, "t", &[(0..1000, PLUS + 1), (1000..2000, PLUS + 2)]);
}

#[test]
fn a_stage_from_before_the_pruning_is_applied_again_while_it_keeps_its_frozen_table() {
    let cluster = logs("", &[0..1000, 1000..2000]);
    write_model(&cluster, COPY);
    cluster.ok("apply p");
    write_model(&cluster, FIX);
    cluster.ok("apply p --stage pr");
    cluster.ok("declare logs --keep-from 1000");
    write_model(&cluster, "select block_number, n + 2 as n from logs");
    cluster.run("apply p --stage pr").exits(2).says("pruned");

    write_model(&cluster, FIX);
    cluster.write("p/below.sql", "select block_number, n + 10 as n from t");
    grow(&cluster, "logs", 2000..3000, PLUS);
    cluster.ok("apply p --stage pr");
    cluster.ok("publish --stage pr");
    assert_rows(&cluster, "t", &[(0..3000, PLUS + 1)]);
    assert_rows(&cluster, "below", &[(0..3000, PLUS + 11)]);
}

#[test]
fn the_hints_lead_a_model_with_frozen_bundles_to_other_columns() {
    let cluster = logs("", &[0..1000, 1000..2000]);
    let model = |kind, from| format!("select block_number, n, {kind} as kind from {from}");
    write_model(&cluster, &model("1", "logs"));
    cluster.ok("apply p");
    cluster.ok("declare logs --keep-from 1000");
    write_model(&cluster, &model("'a'", "logs"));
    cluster.run("apply p").exits(2).says("`--stage NAME`");
    cluster.run("apply p --stage pr").exits(2).says("`rebundle publish NEW --as t`");
    run(&cluster, "next", &model("'a'", "t"), "").exits(0);
    cluster.ok("publish next --as t");
    grow(&cluster, "logs", 2000..3000, PLUS);
    cluster.ok("apply p");
    assert_rows(&cluster, "t", &[(0..3000, PLUS)]);
}

#[test]
fn a_new_import_of_the_history_fixes_frozen_bundles_in_place_or_by_a_publish() {
    for table in ["t", "next"] {
        let cluster = pruned();
        cluster.ok(&format!("import again {FOLDER}"));
        cluster.ok("declare again --replaces logs");
        run(&cluster, table, "select block_number, n + 2 as n from again", "").exits(0);
        (table != "t").then(|| cluster.ok("publish next --as t"));
        assert_rows(&cluster, "t", &[(0..3000, PLUS + 2)]);
        run(&cluster, "t", "select block_number, n + 3 as n from again", "--id last").exits(0);
        assert_rows(&cluster, "t", &[(0..3000, PLUS + 3)]);
        cluster.ok("rollback last");
        cluster.ok("refresh t");
        assert_rows(&cluster, "t", &[(0..3000, PLUS + 2)]);
    }
}

#[test]
fn a_retyped_copy_of_a_table_with_frozen_bundles_is_published_and_goes_on() {
    let cluster = pruned();
    let typed = |n| format!("select block_number, {n} as n, 'a' as kind");
    run(&cluster, "next", &format!("{} from t", typed("n")), "").exits(0);
    cluster.ok("publish next --as t");
    run(&cluster, "t", &format!("{} from logs", typed("n + 1")), "").exits(0);
    grow(&cluster, "logs", 3000..4000, PLUS);
    cluster.ok("refresh t");
    assert_rows(&cluster, "t", &[(0..4000, PLUS + 1)]);
}

#[test]
fn a_frozen_bundle_is_repaired_while_its_files_are_retained() {
    let cluster = pruned();
    cluster.ok(&lose_last_file(&cluster, 1000));
    assert_rows(&cluster, "t", &[(0..3000, PLUS + 1)]);
}

//! Which function a refresh gives to blocks that no user's run has written.

use rebundle_model::api::nodes::Role;
use rebundle_model::state::Change;
use rebundle_testkit::{Cluster, numbers};
use serde_json::Value;

use super::{DAILY, append, stale};
use crate::upgrades::edit_state;
use crate::with_numbers;

/// `first` has made two bundles of `t`, and a refresh the next two.
fn grown() -> Cluster {
    let cluster = with_numbers("", 2);
    cluster.ok("run double.sql --into t --id first");
    cluster.import_numbers("numbers", 2..4);
    cluster.ok(DAILY);
    cluster
}

#[test]
fn a_stopped_run_gets_no_refreshed_blocks_that_it_did_not_write() {
    let cluster = grown();
    cluster.write("bad.sql", "select block_number, n * 3 + 0 / (n - 35) as n from numbers");
    cluster.run("run bad.sql --into t --id bad").exits(1);
    cluster.import_numbers("numbers", [4]);
    cluster.run(DAILY).exits(1).says("the function for blocks 3000:5000 of `t` is unknown");
    assert_eq!(cluster.numbers("t"), numbers(0..4, |n| n * if n < 30 { 3 } else { 2 }));
    cluster.ok("rollback bad");
    cluster.ok(DAILY);
    assert_eq!(cluster.numbers("t"), numbers(0..5, |n| n * 2));
}

#[test]
fn an_update_in_two_halves_is_applied_once() {
    let cluster = grown();
    cluster.write("ten.sql", "select block_number, n * 10 as n from t");
    cluster.ok("run ten.sql --into t --blocks 0:2k");
    cluster.ok("run ten.sql --into t --blocks 2k:4k --id second");
    cluster.ok(DAILY);
    assert_eq!(cluster.numbers("t"), numbers(0..4, |n| n * 20));
    cluster.ok("refresh t --using second");
    cluster.import_numbers("numbers", [4]);
    cluster.ok(DAILY);
    assert_eq!(cluster.numbers("t"), numbers(0..5, |n| n * 20));
}

#[test]
fn a_fix_that_a_lagging_input_cut_short_leaves_no_new_blocks_to_the_bug() {
    let cluster = with_numbers("", 2);
    append(&cluster, "numbers", 2000, 2400);
    cluster.ok("run double.sql --into side");
    let sql = "select block_number, n * $by as n from numbers where 0 in (select n from side)";
    cluster.write("f.sql", sql);
    cluster.ok("run f.sql --into t --param by=2");
    append(&cluster, "numbers", 2400, 4000);
    cluster.run("run f.sql --into t --param by=3").exits(2).says("pass `--blocks :2000`");
    cluster.ok("run f.sql --into t --param by=3 --blocks :2000 --id fix");
    cluster.run(DAILY).exits(1).says("--using fix");
    cluster.ok("refresh t --using fix");
    assert_eq!(cluster.numbers("t").last(), Some(&(3999, 3999 * 3)));
}

#[test]
fn blocks_go_to_the_run_that_asked_for_them_and_not_to_an_older_one() {
    let cluster = with_numbers("", 2);
    cluster.import_numbers("numbers", [3]);
    cluster.ok("run double.sql --into t --blocks 0:1k");
    cluster.ok("run triple.sql --into t --blocks 1k:4k --skip-gaps");
    cluster.import_numbers("numbers", [2]);
    cluster.ok(DAILY);
    assert_eq!(cluster.numbers("t"), numbers(0..4, |n| n * if n < 10 { 2 } else { 3 }));
}

#[test]
fn a_fix_of_all_that_its_source_had_gets_a_backfill_too() {
    let cluster = with_numbers("", 1);
    cluster.import_numbers("late", 1..3);
    cluster.write("f.sql", "select block_number, n * $by as n from late");
    cluster.ok("run f.sql --into t --param by=2");
    cluster.ok("run f.sql --into t --param by=3 --blocks 1k:3k");
    cluster.import_numbers("late", [0, 3]);
    cluster.ok("refresh t");
    assert_eq!(cluster.numbers("t"), numbers(0..4, |n| n * 3));
}

#[test]
fn rows_that_lose_their_claim_stay_while_their_runs_stand() {
    let cluster = with_numbers("", 2);
    cluster.ok("run double.sql --into t --id first");
    cluster.ok("run triple.sql --into t --blocks 0:2k --id fix");
    cluster.import_numbers("numbers", [2]);
    cluster.ok(DAILY);
    cluster.ok("rollback first");
    cluster.run(DAILY).exits(1).says("--using fix");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 3));
    cluster.import_numbers("numbers", [3]);
    cluster.ok("refresh t --using fix");
    assert_eq!(cluster.numbers("t"), numbers(0..4, |n| n * 3));
}

#[test]
fn a_choice_goes_with_the_run_that_it_names() {
    let cluster = grown();
    cluster.ok("run triple.sql --into t --blocks 3k: --id tail");
    cluster.import_numbers("numbers", [4]);
    cluster.ok("refresh t --using tail");
    cluster.ok("rollback tail");
    cluster.run("refresh t --using tail").exits(2).says("has been undone");
    cluster.ok(DAILY);
    assert_eq!(cluster.numbers("t"), numbers(0..5, |n| n * 2));
}

#[test]
fn a_redo_asks_for_what_its_run_did_but_takes_no_later_runs_blocks() {
    let cluster = with_numbers("", 2);
    cluster.ok("run double.sql --into t --id first");
    cluster.import_numbers("numbers", [2]);
    cluster.ok("run triple.sql --into t --blocks 2k: --id tail");
    cluster.ok("refresh t --using tail");
    cluster.ok("redo first");
    cluster.ok("redo first --into copy");
    cluster.import_numbers("numbers", [3]);
    cluster.ok(DAILY);
    assert_eq!(cluster.numbers("t"), numbers(0..4, |n| n * if n < 20 { 2 } else { 3 }));
    assert_eq!(cluster.numbers("copy"), numbers(0..4, |n| n * 2));
}

#[test]
fn a_refresh_keeps_the_checks_of_a_run_that_failed_them() {
    let cluster = with_numbers("", 2);
    cluster.run("run double.sql --into t --check 'n != 30'").exits(1);
    cluster.run(DAILY).exits(1).says("n != 30");
    assert_eq!(cluster.numbers("t"), numbers(0..1, |n| n * 2));
    cluster.ok("run double.sql --into t --blocks :1k --drop-checks");
    cluster.ok(DAILY);
    assert_eq!((cluster.numbers("t"), stale(&cluster, "t")), (numbers(0..2, |n| n * 2), vec![]));
}

#[test]
fn a_function_of_format_1_goes_on_seeing_one_bundle() {
    let cluster = crate::upgrades::left_in_format(1);
    for command in ["faults --clear", "resume totals", "wait totals"] {
        cluster.ok(command);
    }
    append(&cluster, "numbers", 4000, 5000);
    cluster.ok("refresh totals");
    let totals = [(0, 45), (1000, 145), (2000, 245), (3000, 345), (4000, 4_499_500)];
    assert_eq!(cluster.numbers("totals"), totals);
}

#[test]
fn the_checks_of_a_failed_run_end_once_later_runs_have_finished_it() {
    let cluster = with_numbers("", 2);
    cluster.run("run double.sql --into t --check 'n < 20'").exits(1);
    cluster.ok("run double.sql --into t --blocks 1k:");
    cluster.import_numbers("numbers", [2]);
    cluster.ok(DAILY);
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2));
}

#[test]
fn a_later_choice_takes_the_blocks_that_an_earlier_one_has_not_made() {
    let cluster = with_numbers("", 2);
    cluster.write("ten.sql", "select block_number, n * 10 as n from t");
    cluster.ok("run double.sql --into t --id first");
    cluster.ok("run ten.sql --into t --blocks 1k: --id ten");
    for (bundle, run) in [(2, "first"), (3, "ten"), (4, "first")] {
        cluster.import_numbers("numbers", [bundle]);
        cluster.ok(&format!("refresh t --using {run}"));
    }
    assert_eq!(cluster.numbers("t"), numbers(0..5, |n| n * if n / 10 % 2 == 0 { 2 } else { 20 }));
}

#[test]
fn a_redo_keeps_to_the_blocks_that_it_names() {
    let cluster = grown();
    cluster.ok("redo first --into copy --blocks 0:2k --spare-newer");
    cluster.ok(DAILY);
    assert_eq!(cluster.numbers("copy"), numbers(0..2, |n| n * 2));
}

#[test]
fn patches_amid_refreshed_blocks_leave_the_end_alone() {
    let cluster = grown();
    cluster.import_numbers("numbers", 4..6);
    cluster.ok(DAILY);
    cluster.ok("run triple.sql --into t --blocks 3k:4k --id patch");
    cluster.ok("redo patch");
    cluster.ok("run triple.sql --into t --blocks 4k:5k");
    cluster.ok(DAILY);
    let rows = numbers(0..6, |n| n * if (30..50).contains(&n) { 3 } else { 2 });
    assert_eq!(cluster.numbers("t"), rows);
}

#[test]
fn a_redo_of_the_last_bundle_leaves_a_choice_as_it_is() {
    let cluster = grown();
    cluster.ok("run triple.sql --into t --blocks 3k: --id tail");
    cluster.ok("refresh t --using first");
    cluster.ok("redo tail");
    cluster.import_numbers("numbers", [4]);
    cluster.ok(DAILY);
    assert_eq!(cluster.numbers("t"), numbers(0..5, |n| n * if n / 10 == 3 { 3 } else { 2 }));
}

#[test]
fn a_rerun_at_the_end_is_a_rival_until_it_has_the_same_updates() {
    let cluster = with_numbers("", 2);
    for table in ["t", "u"] {
        let sql = format!("select block_number, n * 10 as n from {table}");
        cluster.write("ten.sql", &sql);
        cluster.ok(&format!("run double.sql --into {table}"));
        cluster.ok(&format!("run ten.sql --into {table}"));
        cluster.ok(&format!("run double.sql --into {table} --blocks 1k: --id {table}-again"));
    }
    cluster.ok("run ten.sql --into u --blocks 1k:");
    cluster.import_numbers("numbers", [2]);
    cluster.run(DAILY).exits(1).says("--using t-again");
    cluster.ok("refresh t --using t-again");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * if n < 10 { 20 } else { 2 }));
    assert_eq!(cluster.numbers("u"), numbers(0..3, |n| n * 20));
}

#[test]
fn a_python_file_that_has_pinned_something_else_is_another_function() {
    let cluster = with_numbers(&format!("--python {}", rebundle_testkit::python()), 2);
    for (table, value) in [("same", "1"), ("other", "time.time_ns()")] {
        let source = format!("f'select block_number, {{{value}}} as n from numbers'");
        let function = "def transform_bundle(rows): return rows.read_all()";
        cluster.write("f.py", format!("import time\nSOURCE = {source}\n{function}"));
        cluster.ok(&format!("run f.py --into {table}"));
        cluster.ok(&format!("run f.py --into {table} --blocks 1k: --id {table}"));
    }
    cluster.import_numbers("numbers", [2]);
    cluster.ok("refresh same");
    cluster.run("refresh other").exits(1).says("--using other");
    cluster.ok("refresh other --using other");
    let rows = cluster.numbers("other");
    assert!(rows[0].1 != rows[10].1 && rows[10].1 == rows[20].1, "{rows:?}");
}

#[test]
fn a_fix_in_parts_leaves_no_new_blocks_to_the_bug_in_any_order() {
    for parts in [&["3k:5k", "0:3k"][..], &["4k:5k", "3k:4k", "0:3k"], &["4k:5k", "0:3k", "3k:4k"]]
    {
        let cluster = grown();
        cluster.import_numbers("numbers", [4]);
        cluster.ok(DAILY);
        cluster.import_numbers("numbers", [5]);
        for (at, blocks) in parts.iter().enumerate() {
            cluster.ok(&format!("run triple.sql --into t --blocks {blocks} --id fix{at}"));
        }
        cluster.run(DAILY).exits(1).says("--using fix0");
        cluster.ok("refresh t --using fix0");
        assert_eq!(cluster.numbers("t"), numbers(0..6, |n| n * 3));
    }
}

#[test]
fn a_rerun_up_to_a_patch_leaves_the_end_alone() {
    let cluster = grown();
    cluster.import_numbers("numbers", [4]);
    cluster.ok("run triple.sql --into t --blocks 3k:4k");
    cluster.ok("run double.sql --into t --blocks 0:3k");
    cluster.ok(DAILY);
    assert_eq!(cluster.numbers("t"), numbers(0..5, |n| n * if n / 10 == 3 { 3 } else { 2 }));
}

#[test]
fn the_end_of_a_patchs_own_source_is_not_the_tables() {
    for from in [
        "patch p",
        "t join patch p using (block_number)",
        "numbers join patch p using (block_number)",
    ] {
        let cluster = grown();
        second_export(&cluster, "patch", 0..3);
        cluster.write("f.sql", format!("select block_number, p.n from {from}"));
        cluster.ok("run f.sql --into t --blocks 0:3k");
        cluster.import_numbers("numbers", [4]);
        cluster.run(DAILY).exits(1).says("--using first");
        cluster.ok("refresh t --using first");
        cluster.import_numbers("numbers", [5]);
        cluster.ok(DAILY);
        assert_eq!(cluster.numbers("t"), numbers(0..6, |n| n * if n < 30 { 1 } else { 2 }));
    }
}

#[test]
fn a_table_moves_to_a_source_that_goes_as_far_as_its_old_one() {
    let cluster = grown();
    cluster.import_numbers("other", 0..4);
    cluster.write("f.sql", "select * from other");
    let declare = "declare other --replaces numbers";
    cluster.run("run f.sql --into t --blocks 0:4k").exits(1).says(&format!("`rebundle {declare}`"));
    assert_eq!(cluster.numbers("t"), numbers(0..4, |n| n * 2));
    cluster.ok(declare);
    cluster.ok("run f.sql --into t --blocks 0:4k");
    cluster.import_numbers("other", [4]);
    cluster.ok("refresh other --downstream");
    assert_eq!(cluster.numbers("t"), numbers(0..5, |n| n));
}

#[test]
fn a_move_of_recent_blocks_leaves_no_later_ones_to_an_old_source_that_is_ahead() {
    let cluster = grown();
    cluster.import_numbers("numbers", [4]);
    second_export(&cluster, "other", 0..4);
    cluster.write("f.sql", "select * from other");
    cluster.ok("run f.sql --into t --blocks 3k:4k --id move");
    cluster.import_numbers("other", [4]);
    cluster.run("refresh t").exits(1).says("--using move");
    cluster.ok("refresh t --using move");
    assert_eq!(cluster.numbers("t"), numbers(0..5, |n| n * if n < 30 { 2 } else { 1 }));
}

#[test]
fn an_upgrade_tells_a_patch_from_a_move() {
    for (end, is_patch) in [(3, true), (4, false)] {
        let cluster = grown();
        second_export(&cluster, "other", 0..end);
        cluster.write("f.sql", "select * from other");
        cluster.ok(&format!("run f.sql --into t --blocks 0:{end}k"));
        for name in ["numbers", "other"].into_iter().filter(|_| !is_patch) {
            cluster.import_numbers(name, [4]);
        }
        upgrade(&cluster);
        if is_patch {
            cluster.import_numbers("numbers", [4]);
            cluster.run("refresh t").exits(1).says("--using first");
            cluster.ok("refresh t --using first");
        }
        cluster.ok("refresh t");
        assert_eq!(
            cluster.numbers("t"),
            numbers(0..5, |n| n * if is_patch && n >= 30 { 2 } else { 1 })
        );
    }
}

#[test]
fn a_move_of_the_last_bundle_to_a_source_that_is_ahead_reaches_the_tables_end() {
    let cluster = grown();
    second_export(&cluster, "other", 0..5);
    cluster.write("f.sql", "select * from other");
    cluster.ok("run f.sql --into t --blocks 3k:4k --id move");
    cluster.import_numbers("numbers", [4]);
    cluster.run("refresh t").exits(1).says("--using move");
    cluster.ok("refresh t --using move");
    assert_eq!(cluster.numbers("t"), numbers(0..5, |n| n * if n < 30 { 2 } else { 1 }));
}

fn second_export(cluster: &Cluster, name: &str, bundles: std::ops::Range<u64>) {
    cluster.import_numbers(name, bundles);
    cluster.ok(&format!("declare {name} --replaces numbers"));
}

/// As from format 6.
fn upgrade(cluster: &Cluster) {
    edit_state(cluster, Role::Catalog, async |state| {
        let writers = state.scan("writer/").await.unwrap().into_iter().map(|(key, record)| {
            let mut record: Value = serde_json::from_slice(&record).unwrap();
            let recipe = record["act"]["function"].as_object_mut().unwrap();
            recipe.retain(|name, _| name != "edges" && name != "stops_short");
            Change::put(key, &record)
        });
        writers.chain([Change::delete("migration/patches".to_owned())]).collect()
    });
}

#[test]
fn known_issue_an_upgrade_knows_a_move_to_a_source_that_now_lags() {
    let cluster = grown();
    second_export(&cluster, "other", 0..4);
    cluster.write("f.sql", "select * from other");
    cluster.ok("run f.sql --into t --blocks 0:4k");
    cluster.import_numbers("numbers", [4]);
    upgrade(&cluster);
    cluster.import_numbers("other", [4]);
    cluster.run("refresh t").exits(1).says("the function for blocks 4000:5000 of `t` is unknown");
    assert_eq!(cluster.numbers("t"), numbers(0..4, |n| n));
}

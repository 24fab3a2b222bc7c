//! Taking things back: stacked rollbacks, restores, and IDs whose work has been undone.

use rebundle_model::api::tables::TableDetail;
use rebundle_model::api::undo::{Restored, TableEdit};
use rebundle_testkit::numbers;

use crate::with_numbers;

#[test]
fn rollbacks_stack_under_faults_and_name_the_function_that_made_the_rows() {
    let cluster = with_numbers("", 4);
    cluster.write("same.sql", "select block_number, n from numbers");
    cluster.ok("run same.sql --into t --id good --blocks :3k");
    cluster.ok("run double.sql --into t --id a --blocks 1k:");
    cluster.ok("run triple.sql --into t --id b --blocks 2k:");
    cluster.ok("faults --drop-reply 0.3 --duplicate-reply 0.3 --duplicate-request 0.3");
    cluster.ok("rollback a --id undo-a");
    assert_eq!(cluster.numbers("t"), [numbers(0..2, |n| n), numbers(2..4, |n| n * 3)].concat());
    cluster.ok("rollback b --id undo-b");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n));

    let (table, digest) = (cluster.json::<TableDetail>("table t"), cluster.status("good").digest);
    assert!(table.written.iter().all(|it| it.run.as_str() == "good" && it.digest == digest));
    assert!(cluster.ok("table t").stdout.contains("good, put back by undo-b"));
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let url = table.iceberg.unwrap().metadata_location.unwrap();
    let key = url[url.find("tables/").unwrap()..].into();
    let read = async { object_store::ObjectStoreExt::get(&store, &key).await?.bytes().await };
    let metadata: serde_json::Value =
        serde_json::from_slice(&cluster.block_on(read).unwrap()).unwrap();
    let summary = &metadata["snapshots"].as_array().unwrap().last().unwrap()["summary"];
    let said = ["run", "made-by", "digest"].map(|key| summary[format!("rebundle.{key}")].as_str());
    assert_eq!(said, [Some("undo-b"), Some("good"), Some(&*digest)]);

    cluster.ok("rollback undo-a");
    assert_eq!(cluster.numbers("t"), [numbers(0..1, |n| n), numbers(1..4, |n| n * 2)].concat());
}

#[test]
fn a_rollback_names_the_blocks_where_the_run_beneath_was_superseded() {
    let cluster = with_numbers("", 3);
    cluster.with_workers_paused(|| {
        cluster.ok("run double.sql --into t --id slow --detach");
        cluster.ok("cancel slow");
        cluster.run("wait slow").exits(1);
    });
    cluster.ok("run triple.sql --into t --id bad --blocks 1k:2k");
    cluster.ok("resume slow");
    cluster.ok("wait slow").says("1 superseded");

    cluster
        .run("rollback bad")
        .exits(2)
        .says("in blocks 1000:2000")
        .says("`rebundle redo slow --blocks 1000:2000`");
    assert_eq!(cluster.json::<TableDetail>("table t").stale, []);
    cluster.ok("redo slow --blocks 1000:2000");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2));
    assert_eq!(cluster.json::<TableDetail>("table t").stale, []);
}

#[test]
fn a_run_that_is_resumed_after_a_rollback_took_its_blocks_is_not_done() {
    let cluster = with_numbers("", 2);
    cluster.with_workers_paused(|| {
        cluster.ok("run double.sql --into t --id slow --detach");
        cluster.ok("cancel slow");
        cluster.run("wait slow").exits(1);
    });
    cluster.ok("run triple.sql --into t --id bad --blocks 1k:");
    cluster.ok("rollback bad");
    cluster.ok("resume slow");
    cluster.run("wait slow").exits(1).says("(blocks 1000:2000)").says("lack this run's change");
    cluster.run("resume slow").exits(2).says("nothing left to try");
}

#[test]
fn the_hint_of_an_update_that_its_twin_has_crossed_asks_for_no_second_change() {
    let cluster = with_numbers("", 2);
    cluster.write("add.sql", "select block_number, n + 100 as n from t");
    cluster.write("scale.sql", "select block_number, n * 10 as n from t");
    cluster.ok("run double.sql --into t");
    cluster.with_workers_paused(|| {
        for (run, blocks) in [("first", ":1k"), ("second", ":1k"), ("third", ":2k")] {
            let options = format!("--id {run} --blocks {blocks} --allow-shrink --detach");
            cluster.ok(&format!("run add.sql --into t {options}"));
            cluster.ok(&format!("cancel {run}"));
            cluster.run(&format!("wait {run}")).exits(1);
        }
    });
    cluster.ok("resume first");
    cluster.ok("wait first");
    cluster.ok("resume second");
    cluster.run("wait second").exits(1).says("nothing is left to do");
    cluster.ok("run scale.sql --into t --blocks 1k:");
    cluster.ok("resume third");
    cluster.run("wait third").exits(1).says("but for blocks 0:1000, which have its change");
}

#[test]
fn restore_to_a_run_undoes_every_later_one_and_closes_those_that_had_stopped() {
    let cluster = with_numbers("", 3);
    cluster.write("half.sql", "select block_number, n + 0 * (1 / (n - 25)) as n from numbers");
    cluster.ok("run double.sql --into t --id good --blocks :2k");
    cluster.ok("run triple.sql --into t --blocks 1k:");
    cluster.run("run half.sql --into t --id half").exits(1);
    cluster.run("restore numbers --to good").exits(2).says("wrote another table");
    cluster.run("restore t --detach").exits(2).says("--to");

    cluster.ok("restore t --to good --id back");
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 2));
    cluster.run("resume half").exits(2).says("rolled back");
    cluster.ok("rollback back");
    assert_eq!(cluster.numbers("t"), [numbers(0..2, |n| n), numbers(2..3, |n| n * 3)].concat());
}

#[test]
fn restore_undoes_a_publish_a_drop_and_an_import() {
    let cluster = with_numbers("", 3);
    cluster.ok("run double.sql --into live --id full");
    cluster.ok("run triple.sql --into trial --blocks :1k");
    cluster.ok("publish trial --as live --allow-shrink").says("`rebundle restore live`");
    cluster.ok("drop live");
    assert_eq!(cluster.json::<Restored>("restore live").undid, TableEdit::Drop);
    assert!(cluster.ok("restore live").stdout.contains("The published table is trial again"));
    cluster.run("restore live").exits(2).says("no drop, publish, import or declaration");
    assert_eq!(cluster.numbers("live"), numbers(0..3, |n| n * 2));
    assert_eq!(cluster.numbers("trial"), numbers(0..1, |n| n * 3));

    cluster.import_numbers("numbers", 0..5);
    assert_eq!(cluster.json::<Restored>("restore numbers").table.bundles, 3);
    cluster.ok("gc");
    assert_eq!(cluster.numbers("numbers"), numbers(0..3, |n| n));
    cluster.ok("rollback full");
}

#[test]
fn a_repeated_id_fails_exactly_while_its_work_is_undone() {
    let cluster = with_numbers("", 2);
    let (run, rollback) = ("run double.sql --into t --id nightly", "rollback nightly --id undo");
    cluster.ok(run);
    cluster.ok(rollback);
    cluster.run(&format!("{run} --detach")).exits(1).says("run `undo` has rolled it back");
    cluster.ok(rollback);
    cluster.ok("rollback undo");
    cluster.run(rollback).exits(1).says("has rolled it back");
    cluster.ok(run).says("Done");

    cluster.ok("run triple.sql --into next");
    cluster.ok("publish next --as t");
    cluster.run(run).exits(1).says("another table has been published as `t`");
    cluster.ok("restore t");
    cluster.ok(run).says("Done");
    cluster.ok("drop t");
    cluster.run(run).exits(1).says("`t` has been dropped");
}

#[test]
fn the_runs_and_rollbacks_of_format_1_stack_with_new_ones() {
    let cluster = crate::upgrades::format_1();
    cluster.ok("faults --clear");
    let table: TableDetail = cluster.json("table undone");
    assert_eq!((table.written[0].run.as_str(), table.stale.len()), ("undone-1", 0));
    cluster.run("run triple.sql --into undone --id undone-2").exits(1).says("has rolled it back");
    cluster.ok("restore undone --to undone-2");
    assert_eq!(cluster.numbers("undone"), numbers(0..4, |n| n * 3));

    cluster.ok("rollback retained-1");
    cluster.ok("rollback retained-2");
    assert_eq!(cluster.numbers("retained"), []);

    cluster.write("next.sql", "select block_number, n from broken");
    cluster.run("run next.sql --into down").exits(2).says("half rewritten in blocks 2000:3000");
}

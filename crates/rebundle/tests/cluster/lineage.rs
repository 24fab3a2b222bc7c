//! Tables that are made from tables, or from themselves.

use rebundle_model::api::tables::TableDetail;
use rebundle_testkit::{Cluster, numbers};

use crate::with_numbers;

fn stale(cluster: &Cluster, table: &str) -> Vec<String> {
    let table: TableDetail = cluster.json(&format!("table {table}"));
    table.stale.iter().map(|it| it.blocks.to_string()).collect()
}

#[test]
fn a_table_shows_its_inputs_and_the_bundles_that_they_have_left_behind() {
    let cluster = with_numbers("", 3);
    cluster.write("next.sql", "select block_number, n + 1 as n from t");
    cluster.ok("run double.sql --into t");
    cluster.ok("run next.sql --into down --id down");
    assert!(cluster.ok("table t").stdout.contains("numbers v1"));

    cluster.ok("run triple.sql --into t --blocks 1k:2k --id fix");
    assert!(cluster.ok("table down").stdout.contains("1000:2000  the source `t` has changed"));
    cluster.ok("run double.sql --into down --blocks :1k");
    for newer_rows in ["", "--blocks :2k --spare-newer"] {
        cluster.run(&format!("redo down {newer_rows}")).exits(2).says("blocks 0:1000 of `down`");
    }
    cluster.ok("redo down --blocks 1k:2k");
    assert!(stale(&cluster, "down").is_empty());
    cluster.ok("rollback fix");
    assert_eq!(stale(&cluster, "down"), ["1000:2000"]);
}

#[test]
fn a_half_fixed_table_is_no_source_until_the_fix_is_finished_or_undone() {
    let cluster = with_numbers("", 3);
    cluster.write("fix.sql", "select block_number, n + 0 * (1 / (n - 25)) as n from numbers");
    cluster.write("next.sql", "select block_number, n + 1 as n from t");
    cluster.ok("run double.sql --into t");
    cluster.run("run fix.sql --into t --id fix").exits(1);
    cluster.ok("close fix");
    let refused = cluster.run("run next.sql --into down").exits(2);
    refused.says("half rewritten in blocks 2000:3000").says("`rebundle rollback fix`");
    cluster.run("table down").exits(2);
    assert_eq!(stale(&cluster, "t"), ["2000:3000"]);

    cluster.ok("rollback fix");
    cluster.ok("run next.sql --into down");
    assert_eq!(cluster.numbers("down"), numbers(0..3, |n| n * 2 + 1));
}

#[test]
fn an_update_is_neither_lost_to_another_nor_applied_twice() {
    let cluster = with_numbers("", 2);
    cluster.write("add.sql", "select block_number, n + 1 as n from t");
    cluster.write("scale.sql", "select block_number, n * 10 as n from t");
    cluster.ok("run double.sql --into t");
    cluster.with_workers_paused(|| {
        cluster.ok("run add.sql --into t --id add --detach");
        cluster.ok("cancel add");
        cluster.run("wait add").exits(1);
    });
    cluster.ok("run scale.sql --into t --id scale --blocks 1k:");
    cluster.ok("resume add");
    cluster.run("wait add").exits(1).says("(blocks 1000:2000)").says("`scale` has updated rows");

    cluster.run("redo add").exits(2).says("would change blocks 0:1000 twice");
    cluster.ok("redo add --blocks 1k:");
    let once = [numbers([0], |n| n * 2 + 1), numbers([1], |n| n * 20 + 1)].concat();
    assert_eq!(cluster.numbers("t"), once);
}

#[test]
fn a_published_copy_is_repaired_from_its_original_and_a_restore_keeps_the_repair() {
    let cluster = crate::with_numbers("", 3);
    cluster.write("convert.sql", "select block_number, n * 10 as n from t");
    cluster.ok("run double.sql --into t");
    cluster.ok("run convert.sql --into next --id copy");
    cluster.ok("publish next --as t");
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let lost = crate::reading::file_of(&cluster, "copy.1000.0");
    cluster.block_on(object_store::ObjectStoreExt::delete(&store, &lost)).unwrap();

    let said = cluster.run("verify t").exits(1).stderr;
    cluster.ok(said.lines().last().unwrap().trim().strip_prefix("rebundle ").unwrap());
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 20));
    cluster.ok("run triple.sql --into t");
    cluster.ok("restore t --to copy");
    cluster.ok("verify t");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 20));
}

#[test]
fn the_printed_repairs_finish_for_updates_that_add_a_column_or_drop_most_rows() {
    let cluster = with_numbers("", 2);
    cluster.write("wide.sql", "select *, n + 5 as x from t");
    cluster.write("few.sql", "select * from t where block_number <= 1000");
    cluster.ok("run double.sql --into t");
    cluster.ok("run wide.sql --into t --evolve-schema");
    cluster.ok("run few.sql --into t --id few");
    let all = "query --csv 'select * from t order by n'";
    let before = cluster.ok(all).stdout;
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let lost = crate::reading::file_of(&cluster, "few.1000.0");
    cluster.block_on(object_store::ObjectStoreExt::delete(&store, &lost)).unwrap();

    let said = cluster.run("verify t").exits(1).stderr;
    let commands: Vec<_> =
        said.lines().filter_map(|it| it.trim().strip_prefix("rebundle ")).collect();
    assert_eq!(commands.len(), 1, "{said}");
    for command in commands {
        cluster.ok(command);
    }
    assert_eq!(cluster.ok(all).stdout, before);
}

//! An update's own table is one side of its join.

use rebundle_testkit::Cluster;

use super::{join, load, reorged, with_a_join};
use crate::imports::chains::runs;
use crate::imports::write_query;

#[test]
fn an_upsert_brings_a_reorg_into_its_target_and_an_inner_join_to_that_does_not() {
    let cluster = with_a_join();
    cluster.ok("import logs fork --from-block 1990");
    cluster.write("f.sql", join("t"));
    cluster.run("run f.sql --into t").exits(2).says("different forks");
    let kept = "select t.* from t left anti join logs using (block_number)";
    runs(&cluster, &format!("select block_number, n from logs union all {kept}"), "t");
    assert!(cluster.numbers("t") == reorged());
}

#[test]
fn an_outer_join_to_the_target_gives_the_new_fork_no_orphaned_values() {
    let cluster = with_a_join();
    for name in ["logs", "txs"] {
        cluster.ok(&format!("import {name} fork --from-block 1990"));
    }
    for kind in ["full", "left"] {
        let sql = format!(
            "select coalesce(l.block_number, t.block_number) as block_number, t.n \
             from logs l {kind} join t on l.block_number = t.block_number"
        );
        cluster.write("update.sql", sql);
        cluster.run("run update.sql --into t").exits(2).says("rebundle refresh t");
    }
    cluster.ok("refresh t");
    cluster.ok("run update.sql --into t");
    assert!(cluster.numbers("t") == reorged());
}

#[test]
fn an_upsert_that_may_keep_its_targets_values_waits_for_the_refresh_only_after_a_reorg() {
    for values in ["t.n, l.n", "l.n, t.n"] {
        let cluster = Cluster::start("");
        load(&cluster, "logs", (0, 2000), 9000, "");
        runs(&cluster, "select block_number, n from logs", "t");
        let sql = format!(
            "select coalesce(l.block_number, t.block_number) as block_number, coalesce({values}) as n \
             from logs l full join t on l.block_number = t.block_number"
        );
        load(&cluster, "logs", (1836, 2000), 9000, "--from-block 1836");
        runs(&cluster, &sql, "t");
        load(&cluster, "logs", (1936, 2000), 1990, "--from-block 1936");
        cluster.run("run f.sql --into t").exits(2).says("1990:2000").says("rebundle refresh t");
        cluster.ok("refresh t");
        cluster.ok("run f.sql --into t");
        assert!(cluster.numbers("t") == reorged());
    }
}

#[test]
fn a_join_to_an_older_table_waits_for_a_fork_in_a_widened_column_or_in_a_time() {
    let cluster = Cluster::start("");
    for (name, column, values, kind) in [
        ("wide", "n", ["b::int", "b + 1"], "full"),
        ("timed", "expires_at", ["to_timestamp(b * 12)", "to_timestamp(b * 12 + 86400)"], "inner"),
    ] {
        let import = |start: u32, value: &str, options: &str| {
            let query = format!(
                "select b as block_number, {value} as {column} from range({start}, 2000) r(b)"
            );
            write_query(&cluster, &format!("{name}{start}/x"), &query);
            cluster.ok(&format!("import {name} {name}{start} {options}"));
        };
        import(0, values[0], "");
        runs(&cluster, &format!("select * from {name}"), &format!("of_{name}"));
        import(1990, values[1], "--from-block 1990");
        let cast = if column == "n" { "::int" } else { "" };
        let sql = format!(
            "select coalesce(l.block_number, t.block_number) as block_number, \
             coalesce(t.{column}, l.{column}){cast} as {column} \
             from {name} l {kind} join of_{name} t on l.block_number = t.block_number"
        );
        cluster.write("f.sql", sql);
        cluster.run(&format!("run f.sql --into of_{name}")).exits(2).says("different forks");
    }
}

const UPSERT: &str = "select coalesce(l.block_number, t.block_number) as block_number, coalesce(t.n, l.n) as n \
                      from logs l full join t on l.block_number = t.block_number";

#[test]
fn a_correction_of_the_last_blocks_needs_no_refresh() {
    let cluster = with_a_join();
    load(&cluster, "logs", (0, 2000), 1999, "--replace");
    runs(&cluster, "select block_number, logs.n from t join logs using (block_number)", "t");
    assert!(cluster.numbers("t") == cluster.numbers("logs"));
}

/// The code of an upsert, once a reorg has changed nothing but a time of this name.
fn upsert_after_a_fork_in(column: &str, is_stamp: bool) -> i32 {
    let cluster = Cluster::start("");
    for (start, options) in [(0, ""), (1990, "--from-block 1990")] {
        let columns = format!("b as block_number, to_timestamp(b * 12 + {start}) as {column}");
        write_query(
            &cluster,
            &format!("logs{start}/x"),
            &format!("select {columns} from range({start}, 2000) r(b)"),
        );
        cluster.ok(&format!("import logs logs{start} {options}"));
        if start == 0 {
            runs(&cluster, "select * from logs", "t");
        }
        if start == 0 && is_stamp {
            cluster.ok(&format!("declare logs --stamps {column}"));
        }
    }
    cluster.write(
        "f.sql",
        UPSERT.replace("t.n, l.n) as n", &format!("t.{column}, l.{column}) as {column}")),
    );
    cluster.run("run f.sql --into t").code
}

#[test]
fn an_upsert_waits_for_a_fork_in_a_time_unless_that_is_declared_a_stamp() {
    assert_eq!([false, true].map(|it| upsert_after_a_fork_in("updated_at", it)), [2, 0]);
}

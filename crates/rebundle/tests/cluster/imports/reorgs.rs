//! A source stays on one chain and one fork, and no table goes back to a fork that it has left.

use std::ops::Range;

use rebundle_model::api::tables::{TableDetail, TableSummary};
use rebundle_testkit::{Cluster, Output};

use super::chains::runs;
use super::source_versions::{
    Column, HASH, INDEX, N, REORGED, both_ways, copied, logs, write_logs,
};

const PARENT: Column = ("parent_hash", |block, at| HASH.1(block - 1, at));
const NEW_PARENT: Column = ("parent_hash", |block, at| REORGED.1(block - 1, at));
const ETHEREUM: Column = ("chain_id", |_, _| 1);
const BASE: Column = ("chain_id", |_, _| 8453);

fn write(cluster: &Cluster, folder: &str, blocks: Range<i64>, columns: &[Column]) {
    let file = format!("{folder}/x__{}_to_{}", blocks.start, blocks.end - 1);
    write_logs(cluster, &file, &logs(blocks, 1), columns);
}

#[test]
fn an_append_brings_in_no_second_chain() {
    let cluster = copied("x__0_to_499", &[ETHEREUM, HASH, INDEX]);
    let before: TableDetail = cluster.json("table logs");
    write(&cluster, "base", 500..1000, &[BASE, ("block_hash", |it, _| 3_000_000 + it), INDEX]);
    for folder in both_ways(&cluster, "base") {
        let refused = cluster.run(&format!("import logs {folder} --append"));
        refused.exits(2).says("another chain, `8453`").says("--allow-other-chain");
    }
    write(&cluster, "logs", 500..2000, &[BASE, INDEX]);
    for flag in ["--append", ""] {
        cluster.run(&format!("import logs logs {flag}")).exits(2).says("another chain");
    }
    assert_eq!(cluster.json::<TableDetail>("table logs"), before);

    // A source of several chains says so once.
    write(&cluster, "logs", 500..2000, &[BASE, HASH, INDEX]);
    cluster.ok("import logs logs --append --allow-other-chain");
    write(&cluster, "logs", 2000..3000, &[("chain_id", |_, _| 10), HASH, INDEX]);
    cluster.ok("import logs logs --append");
}

#[test]
fn an_append_may_be_the_first_to_name_its_chain() {
    let cluster = copied("x__0_to_499", &[("chain_id", |_, _| 0), INDEX]);
    for blocks in [500..1000, 1000..1500] {
        write(&cluster, "logs", blocks, &[ETHEREUM, INDEX]);
        cluster.ok("import logs logs --append");
    }
}

#[test]
fn an_append_does_not_continue_an_orphaned_block() {
    // Within a bundle, and at its end.
    for tip in [500, 1000] {
        let cluster = Cluster::start("--workers 1 --slots 1");
        write(&cluster, "blocks", 0..tip, &[HASH, PARENT]);
        cluster.ok("import blocks blocks");
        write(&cluster, "blocks", tip..tip + 1, &[REORGED, NEW_PARENT]);
        let cause = format!("block {tip} does not follow block {}", tip - 1);
        for command in ["blocks blocks --append", "blocks blocks --replace", "fresh blocks"] {
            cluster.run(&format!("import {command}")).exits(2).says(&cause).says("--from-block");
        }
        write(&cluster, "blocks", 0..tip, &[REORGED, NEW_PARENT]);
        cluster.ok("import blocks blocks --replace");
        write(&cluster, "blocks", tip + 1..3000, &[REORGED, NEW_PARENT]);
        cluster.ok("import blocks blocks --append");
    }
}

#[test]
fn an_append_of_earlier_blocks_or_of_a_block_again_is_on_the_sources_fork() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    write(&cluster, "blocks", 1000..2000, &[REORGED, NEW_PARENT]);
    cluster.ok("import blocks blocks");
    write(&cluster, "blocks", 0..1000, &[HASH, PARENT]);
    cluster.run("import blocks blocks --append").exits(2).says("does not follow block 999");
    cluster.ok("import blocks blocks --append --allow-other-chain");
    write(&cluster, "blocks", 2000..2001, &[REORGED, NEW_PARENT]);
    cluster.ok("import blocks blocks --append");

    write_logs(&cluster, "logs/a", &logs(0..500, 1), &[HASH, INDEX]);
    cluster.ok("import logs logs");
    write_logs(&cluster, "logs/b", &logs(499..600, 1), &[REORGED, ("log_index", |_, _| 1)]);
    cluster.run("import logs logs --append").exits(2).says("block 499 has two hashes");
}

#[test]
fn a_parent_hash_that_is_no_blocks_breaks_nothing() {
    for name in ["parent_hash", "parentBlockHash"] {
        let call: Column = (name, |block, _| 7_000_000 + block);
        let cluster = copied("x__0_to_499", &[HASH, call]);
        write(&cluster, "logs", 500..1000, &[HASH, call]);
        cluster.ok("import logs logs --append");
    }
}

/// `n` tells the forks apart.
const OLD: [Column; 2] = [HASH, ("n", HASH.1)];
const NEW: [Column; 2] = [REORGED, ("n", REORGED.1)];

#[track_caller]
fn refuses_orphans(cluster: &Cluster, from: &str, blocks: &str) {
    let before = cluster.numbers("corrected");
    cluster.write("old.sql", format!("select * from {from}"));
    for command in ["run old.sql --into corrected", &format!("publish {from} --as corrected")] {
        cluster.run(command).exits(2).says("orphaned rows").says(blocks);
    }
    assert_eq!(cluster.numbers("corrected"), before);
}

#[test]
fn a_table_from_before_a_reorg_puts_no_orphaned_rows_back() {
    let cluster = copied("x__0_to_499", &OLD);
    runs(&cluster, "select * from t", "further");
    write(&cluster, "new", 0..500, &NEW);
    cluster.ok("import logs new --replace");
    // It corrects nothing, but undoes nothing either.
    runs(&cluster, "select * from t", "further");
    cluster.ok("run copy.sql --into corrected");
    refuses_orphans(&cluster, "further", "blocks 490:500");
    write(&cluster, "new", 500..600, &NEW);
    cluster.ok("import logs new --append");
    refuses_orphans(&cluster, "t", "blocks 490:500");
    cluster.ok("run old.sql --into corrected --allow-other-chain --dry-run");
    cluster.ok("run copy.sql --into t");
    cluster.ok("run old.sql --into corrected");
    assert_eq!(cluster.numbers("corrected")[499], (499, 2_000_499));
}

#[test]
fn nor_does_one_of_an_earlier_export_or_of_one_that_is_gone() {
    let cluster = copied("x__0_to_499", &OLD);
    cluster.ok("run copy.sql --into corrected");
    write(&cluster, "new", 0..500, &NEW);
    cluster.ok("import new new");
    cluster.ok("declare new --replaces logs");
    runs(&cluster, "select * from new", "corrected --allow-other-chain");
    cluster
        .run("run copy.sql --into corrected")
        .exits(2)
        .says("orphaned rows")
        .says("--from-block");
    cluster.ok("drop logs");
    refuses_orphans(&cluster, "t", "blocks 490:500");
}

#[test]
fn two_imports_have_no_order_but_a_table_follows_its_source() {
    let cluster = copied("x__0_to_499", &OLD);
    for table in ["refreshed", "rerun"] {
        runs(&cluster, "select * from t", table);
    }
    write(&cluster, "new", 0..500, &NEW);
    cluster.ok("import new new");
    cluster.write("new.sql", "select * from new");
    cluster.run("run new.sql --into t").exits(2).says("--allow-other-chain");
    cluster.run("run new.sql --into t --allow-other-chain").exits(1).says("--replaces logs");
    cluster.ok("declare new --replaces logs");
    cluster.ok("run new.sql --into t --allow-other-chain");
    write(&cluster, "later", 500..600, &OLD);
    cluster.ok("import logs later --append");
    cluster.run("run copy.sql --into t").exits(2).says("orphaned rows");
    cluster.ok("refresh refreshed");
    runs(&cluster, "select * from t", "rerun");
    for table in ["refreshed", "rerun"] {
        assert_eq!(cluster.numbers(table)[499], (499, 2_000_499));
    }
}

#[test]
fn a_later_import_of_a_retracted_fork_puts_no_orphans_back() {
    let cluster = copied("x__0_to_499", &OLD);
    write(&cluster, "new", 0..500, &NEW);
    cluster.ok("import logs new --from-block 490");
    cluster.ok("run copy.sql --into corrected");
    std::fs::create_dir(cluster.path("none")).unwrap();
    for command in ["import logs none --from-block 495", "import old logs", "import new new"] {
        cluster.ok(command);
    }
    runs(&cluster, "select * from old", "stage");
    refuses_orphans(&cluster, "stage", "blocks 490:500");
    // Its own import has left its fork for this one.
    cluster.write("new.sql", "select * from new");
    cluster.run("run new.sql --into t").exits(1).says("`rebundle declare new --replaces logs`");
    cluster.ok("declare new --replaces logs");
    cluster.ok("run new.sql --into t");
}

#[test]
fn a_move_is_compared_in_retracted_blocks_once_the_table_has_taken_the_reorg() {
    let cluster = copied("x__0_to_499", &OLD);
    write(&cluster, "new", 0..500, &NEW);
    for command in ["import logs new --from-block 490", "import new new"] {
        cluster.ok(command);
    }
    cluster.write("new.sql", "select * from new");
    cluster.run("run new.sql --into t").exits(1).says("first run `rebundle refresh t`");
    cluster.ok("refresh t");
    let refreshed = cluster.numbers("t");
    cluster.ok("run new.sql --into t");
    assert!(refreshed.len() == 500 && cluster.numbers("t") == refreshed);
}

#[test]
fn an_import_that_is_restored_is_on_its_earlier_fork_again() {
    let cluster = copied("x__0_to_499", &OLD);
    write(&cluster, "new", 0..500, &NEW);
    cluster.ok("import logs new --replace");
    cluster.ok("run copy.sql --into corrected");
    cluster.ok("run copy.sql --into stage");
    cluster.ok("restore logs");
    runs(&cluster, "select * from t", "corrected");
    refuses_orphans(&cluster, "stage", "blocks 490:500");
}

#[test]
fn a_row_that_a_reorg_took_from_a_sparse_source_does_not_come_back() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    write_logs(&cluster, "old/x__0_to_999", &[(7, 0), (495, 0)], &[HASH, N]);
    write_logs(&cluster, "new/x__0_to_999", &[(7, 0)], &[HASH, N]);
    for (folder, table) in [("old", "t"), ("new", "corrected")] {
        cluster.ok(&format!("import logs {folder} --replace"));
        runs(&cluster, "select * from logs", table);
    }
    refuses_orphans(&cluster, "t", "blocks 495:496");
}

/// The source ends with block 499, and the append is of another history from there on.
/// Returns its outcome, and how many rows the source then has.
fn append_another_history(columns: [&[Column]; 2]) -> (Output, u64) {
    let cluster = copied("x__0_to_499", columns[0]);
    write(&cluster, "later", 500..1000, columns[1]);
    let append = cluster.run("import logs later --append");
    let source: TableSummary = cluster.json::<TableDetail>("table logs").summary;
    (append, source.rows)
}

#[test]
fn an_append_without_parent_hash_is_assumed_to_follow_the_source() {
    let (append, rows) = append_another_history([&OLD, &NEW]);
    append.exits(0);
    assert_eq!(rows, 1000);
}

#[test]
fn an_append_that_names_no_chain_is_assumed_to_be_of_the_sources() {
    let (append, rows) =
        append_another_history([&[HASH], &[("block_hash", |it, _| 3_000_000 + it)]]);
    append.exits(0);
    assert_eq!(rows, 1000);
}

#[test]
fn with_parent_hash_that_append_is_refused() {
    let (append, rows) = append_another_history([&[HASH, PARENT], &[REORGED, NEW_PARENT]]);
    append.exits(2);
    assert_eq!(rows, 500);
}

#[test]
fn a_sparse_append_does_not_continue_an_orphaned_block() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    for name in ["parent_hash", "parent_block_hash"] {
        write_logs(&cluster, "old/x__0_to_999", &[(7, 0), (999, 0)], &[HASH, (name, PARENT.1)]);
        cluster.ok(&format!("import {name} old"));
        for (columns, code) in [([REORGED, (name, NEW_PARENT.1)], 2), ([HASH, (name, PARENT.1)], 0)]
        {
            write_logs(&cluster, "new/x__1000_to_1999", &[(1000, 0), (1500, 0)], &columns);
            cluster.run(&format!("import {name} new --append")).exits(code);
        }
    }
}

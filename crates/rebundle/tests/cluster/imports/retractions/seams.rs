//! An import does not go on from orphans, where any recorded hash shows them.

use std::ops::Range;

use rebundle_testkit::Cluster;

use super::{rows, write};
use crate::imports::chains::runs;
use crate::imports::write_query;

fn load(cluster: &Cluster, name: &str, blocks: Range<i64>, fork: i64, options: &str) -> i32 {
    let Range { start, end } = blocks;
    let file = format!("{name}{start}-{fork}/x__{start}_to_{}.parquet", end - 1);
    write(cluster, &file, &rows(blocks, 1, fork), true);
    cluster.run(&format!("import {name} {file} {options}")).code
}

#[test]
fn no_append_follows_hashes_that_another_import_has_retracted() {
    let cluster = Cluster::start("");
    for name in ["blocks", "logs", "lagging"] {
        assert_eq!(load(&cluster, name, 0..2000, 0, ""), 0);
    }
    assert_eq!(load(&cluster, "blocks", 1990..3000, 1, "--from-block 1990"), 0);
    assert_eq!(load(&cluster, "lagging", 2000..2005, 0, "--append"), 0);
    assert_eq!(load(&cluster, "logs", 2000..3000, 1, "--append"), 2);
    cluster.run("import logs logs2000-1 --append").exits(2).says("`--from-block 1990`");
    assert_eq!(load(&cluster, "logs", 1995..3000, 1, "--from-block 1995"), 2);
    assert_eq!(load(&cluster, "logs", 1990..3000, 1, "--from-block 1990"), 0);
    assert_eq!(load(&cluster, "logs", 3000..3100, 1, "--append"), 0);
    assert_eq!(cluster.numbers("logs"), [rows(0..1990, 1, 0), rows(1990..3100, 1, 1)].concat());
}

#[test]
fn no_append_goes_on_from_orphans_that_another_import_has_retracted_since_the_last_one() {
    let cluster = Cluster::start("");
    for name in ["blocks", "logs"] {
        assert_eq!(load(&cluster, name, 0..2000, 0, ""), 0);
    }
    assert_eq!(load(&cluster, "logs", 2000..6000, 1, "--append"), 0);
    assert_eq!(load(&cluster, "blocks", 1990..6000, 1, "--from-block 1990"), 0);
    assert_eq!(load(&cluster, "logs", 6000..6100, 1, "--append"), 2);
    cluster.run("import logs logs6000-1 --append").exits(2).says("`--from-block 1990`");
    assert_eq!(load(&cluster, "logs", 1990..6100, 1, "--from-block 1990"), 0);
    assert_eq!(load(&cluster, "logs", 6100..6200, 1, "--append"), 0);
    assert_eq!(cluster.numbers("logs"), [rows(0..1990, 1, 0), rows(1990..6200, 1, 1)].concat());
}

/// Only its joins and its next import are stopped.
#[test]
fn known_issue_a_table_reads_orphans_that_were_appended_to_before_another_imports_reorg() {
    let cluster = Cluster::start("");
    for name in ["blocks", "logs"] {
        assert_eq!(load(&cluster, name, 0..2000, 0, ""), 0);
    }
    assert_eq!(load(&cluster, "logs", 2000..3000, 1, "--append"), 0);
    assert_eq!(load(&cluster, "blocks", 1990..3000, 1, "--from-block 1990"), 0);
    runs(&cluster, "select block_number, n from logs", "t");
    assert_eq!(cluster.numbers("t"), [rows(0..2000, 1, 0), rows(2000..3000, 1, 1)].concat());
}

/// The blocks that are `kept` of some range, each of which names the number that `parent` gives.
fn write_blocks(cluster: &Cluster, folder: &str, blocks: Range<i64>, [kept, parent]: [&str; 2]) {
    let Range { start, end } = blocks;
    let query = format!(
        "select b as block_number, b as n, sha256(b::text) as block_hash, \
         sha256(({parent})::text) as parent_hash from range({start}, {end}) r(b) where {kept}"
    );
    write_query(cluster, &format!("{folder}/blocks__{start}_to_{}", end - 1), &query);
}

#[test]
fn a_skipped_number_hides_no_fork_and_stops_no_sound_export() {
    let cluster = Cluster::start("");
    let skipping = ["b % 17 != 16", "b - 1 - (b % 17 = 0)::int"];
    for folder in ["old", "both"] {
        write_blocks(&cluster, folder, 0..1001, skipping);
    }
    for folder in ["new", "both"] {
        write_blocks(&cluster, folder, 1001..1010, ["b > 1003", "if(b = 1004, 998, b - 1)"]);
    }
    cluster.run("import at_once both").exits(2).says("block 1004 does not follow block 1000");
    cluster.ok("import blocks old");
    cluster.run("import blocks new --append").exits(2).says("`--from-block 999`");
    cluster.ok("import blocks new --from-block 999");
    let blocks = cluster.numbers("blocks").into_iter().map(|it| it.0).filter(|it| *it > 996);
    assert_eq!(Vec::from_iter(blocks), [997, 998, 1004, 1005, 1006, 1007, 1008, 1009]);

    write_blocks(&cluster, "sparse", 0..3000, ["b % 10 < 3", "b - 1"]);
    cluster.ok("import sparse sparse");
}

#[test]
fn a_table_below_a_published_move_takes_the_new_exports_reorg() {
    let cluster = Cluster::start("");
    for name in ["logs", "again"] {
        assert_eq!(load(&cluster, name, 0..3000, 0, ""), 0);
    }
    runs(&cluster, "select block_number, n from logs", "t");
    runs(&cluster, "select block_number, n from t", "below");
    cluster.ok("declare again --replaces logs");
    runs(&cluster, "select block_number, n + 2 as n from again", "next");
    cluster.ok("publish next --as t");
    assert_eq!(load(&cluster, "again", 2850..3100, 1, "--from-block 2850"), 0);
    cluster.ok("refresh t");
    cluster.ok("refresh below");
    assert_eq!(cluster.numbers("below"), [rows(0..2850, 1, 2), rows(2850..3100, 1, 3)].concat());
}

//! An import without rows in every block may look the same on two forks.

use itertools::Itertools;
use rebundle_testkit::Cluster;

use super::{load, reorged, waits_for};
use crate::imports::chains::runs;
use crate::imports::retractions::rows;
use crate::imports::write_query;

/// Imports a row for every so many blocks, which is the same on all forks.
fn load_pools(cluster: &Cluster, (start, end): (i64, i64), step: i64, options: &str) {
    let query = format!(
        "select b as block_number, 1 as chain_id from range({start}, {end}) r(b) where b % {step} = 0"
    );
    write_query(cluster, &format!("pools{start}-{end}/x__{start}_to_{}", end - 1), &query);
    cluster.ok(&format!("import pools pools{start}-{end} {options}"));
}

const POOLED: &str = "select block_number, n from blocks join pools using (block_number)";

#[test]
fn a_reorg_reaches_a_sparse_source_that_was_ahead() {
    for (start, options) in [(1790, "--from-block 1790"), (0, "--replace")] {
        let cluster = Cluster::start("");
        load(&cluster, "blocks", (0, 1792), 9000, "");
        load_pools(&cluster, (0, 2000), 300, "");
        load(&cluster, "blocks", (start, 2000), 1790, options);
        cluster.write("f.sql", POOLED);
        cluster.run("run f.sql --into t").exits(2).says("import pools PATH --from-block 1790");
        load_pools(&cluster, (1790, 2000), 950, "--from-block 1790");
        cluster.ok("run f.sql --into t");
        assert_eq!(cluster.numbers("t"), [rows(0..1800, 300, 0), rows(1900..1901, 1, 1)].concat());
    }
}

/// `pools` has renewed its blocks first, with the same rows, and `blocks` has then found a reorg.
fn with_pools_first(step: i64, from: i64) -> Cluster {
    let cluster = Cluster::start("");
    load(&cluster, "blocks", (0, 1800), 9000, "");
    load_pools(&cluster, (0, 1800), step, "");
    runs(&cluster, POOLED, "t");
    load_pools(&cluster, (from, 2000), step, &format!("--from-block {from}"));
    load(&cluster, "blocks", (1790, 2000), 1790, "--from-block 1790");
    cluster
}

/// The reorg may have come between the two extractions.
#[test]
fn a_source_that_came_first_with_unchanged_rows_repeats_its_import() {
    for (step, from) in [(50, 1736), (1, 1790)] {
        let cluster = with_pools_first(step, from);
        waits_for(&cluster, "pools", 1790);
        load_pools(&cluster, (1790, 2000), step, "--from-block 1790");
        cluster.ok("refresh t");
        assert_eq!(cluster.numbers("t").len() as i64, 2000 / step);
        load(&cluster, "blocks", (1790, 2000), 1795, "--from-block 1790");
        waits_for(&cluster, "pools", 1790);
    }
}

#[test]
fn the_overlap_of_an_earlier_round_takes_no_reorg() {
    let cluster = Cluster::start("");
    load(&cluster, "blocks", (0, 1792), 9000, "");
    load_pools(&cluster, (0, 1500), 50, "");
    load_pools(&cluster, (1436, 1802), 50, "--from-block 1436");
    load(&cluster, "blocks", (1728, 2000), 1790, "--from-block 1728");
    load_pools(&cluster, (1802, 2000), 50, "--append");
    cluster.write("f.sql", POOLED);
    cluster.run("run f.sql --into t").exits(2).says("import pools PATH --from-block 1728");
}

#[test]
fn known_issue_a_sparse_source_may_have_a_row_only_on_the_middle_one_of_three_forks() {
    let cluster = Cluster::start("");
    for (fork, (start, end, swaps)) in
        [(0, 2010, "2005"), (1910, 2010, "2001, 2005"), (2000, 2003, "0")].iter().enumerate()
    {
        let sparse = format!("b < 2000 and b % 10 = 0 or b in ({swaps})");
        for (name, blocks) in [("logs", "true"), ("swaps", &sparse)] {
            let query = format!(
                "select b as block_number, {fork} as n, 1 as chain_id, sha256(b || '/{fork}') as block_hash \
                 from range({start}, {end}) r(b) where {blocks}"
            );
            write_query(&cluster, &format!("{name}{start}/x__{start}_to_{}", end - 1), &query);
            let options = if fork == 0 { String::new() } else { format!("--from-block {start}") };
            cluster.ok(&format!("import {name} {name}{start} {options}"));
        }
        if fork == 0 {
            runs(
                &cluster,
                "select block_number, coalesce(swaps.n, 9) as n from logs left join swaps using (block_number)",
                "t",
            );
        }
        if fork < 2 {
            cluster.ok("refresh t");
        }
    }
    let before = cluster.numbers("t");
    cluster.run("refresh t").exits(1).says("is on an earlier fork");
    assert_eq!(cluster.numbers("t"), before);
}

/// Imports a row with a hash in each of these blocks, of a chain that has forked at 1990 or not at all.
fn load_hashed(cluster: &Cluster, name: &str, range: (i64, i64), blocks: &str, options: &str) {
    let ((start, end), fork) = (range, if options.is_empty() { 9000 } else { 1990 });
    let query = format!(
        "select b as block_number, 1 as chain_id, \
         '0x' || repeat(md5((b * 10 + (b >= {fork})::int)::text), 2) as block_hash \
         from range({start}, {end}) r(b) where b in ({blocks})"
    );
    write_query(cluster, &format!("{name}{start}/x__{start}_to_{}", end - 1), &query);
    cluster.ok(&format!("import {name} {name}{start} {options}"));
}

const SWAPPED: &str = "select block_number, n from blocks join swaps using (block_number)";

#[test]
fn a_source_with_hashes_is_in_doubt_where_it_has_no_rows_after_a_fork() {
    for appends_first in [false, true] {
        let cluster = Cluster::start("");
        load(&cluster, "blocks", (0, 2000), 9000, "");
        load_hashed(&cluster, "swaps", (0, 2000), "10, 1985", "");
        runs(&cluster, SWAPPED, "t");
        if appends_first {
            load_hashed(&cluster, "swaps", (2000, 2100), "2050", "--append");
        }
        load(&cluster, "blocks", (1980, 2100), 1990, "--from-block 1980");
        waits_for(&cluster, "swaps", 1980);
        load_hashed(&cluster, "swaps", (1980, 2100), "1985, 1995", "--from-block 1980 --replace");
        cluster.ok("refresh t");
        assert_eq!(cluster.numbers("t"), [(10, 100), (1985, 19850), (1995, 19951)]);
    }
}

#[test]
fn a_source_with_hashes_is_in_doubt_in_the_quiet_blocks_that_it_gains_after_a_reorg() {
    // The row in block 2050 is of the new fork, and shows that of its own file.
    for (end, blocks, is_doubted) in [(2000, "1985", true), (2100, "1985, 2050", false)] {
        let cluster = Cluster::start("");
        load(&cluster, "blocks", (0, 1980), 9000, "");
        load_hashed(&cluster, "swaps", (0, 1980), "10", "");
        runs(&cluster, SWAPPED, "t");
        load(&cluster, "blocks", (1980, 2000), 9000, "--append");
        load(&cluster, "blocks", (1990, 2200), 1990, "--from-block 1990");
        load_hashed(&cluster, "swaps", (1980, end), blocks, "--append");
        load_hashed(&cluster, "swaps", (end, 2200), "2150", "--append");
        let mut chain = vec![(10, 100), (1985, 19850), (2050, 20501), (2150, 21501)];
        if is_doubted {
            waits_for(&cluster, "swaps", 1990);
            load_hashed(
                &cluster,
                "swaps",
                (1990, 2200),
                "1995, 2150",
                "--from-block 1990 --replace",
            );
            chain[2] = (1995, 19951);
        }
        cluster.ok("refresh t");
        assert_eq!(cluster.numbers("t"), chain);
    }
}

#[test]
fn a_file_without_a_range_shows_no_fork_before_its_first_row_unless_its_import_began_there() {
    for (options, is_doubted) in [("--append", true), ("--from-block 1990", false)] {
        let cluster = Cluster::start("");
        load(&cluster, "blocks", (0, 2000), 9000, "");
        load_hashed(&cluster, "swaps", (0, 2000), "10, 1985", "");
        runs(&cluster, SWAPPED, "t");
        let query = "select 2050 as block_number, 1 as chain_id, '0x' || repeat(md5('20501'), 2) as block_hash";
        write_query(&cluster, "next/export", query);
        cluster.ok(&format!("import swaps next {options}"));
        load(&cluster, "blocks", (1990, 2100), 1990, "--from-block 1990");
        if is_doubted {
            waits_for(&cluster, "swaps", 1990);
            cluster.ok("import swaps next --from-block 1990");
        }
        cluster.ok("refresh t");
        assert_eq!(cluster.numbers("t"), [(10, 100), (1985, 19850), (2050, 20501)]);
    }
}

/// The reorg may have come between the two extractions, and given it a row.
#[test]
fn a_quiet_source_with_hashes_that_came_first_repeats_its_import() {
    let cluster = Cluster::start("");
    load(&cluster, "blocks", (0, 2000), 9000, "");
    load_hashed(&cluster, "swaps", (0, 2000), "10", "");
    runs(&cluster, SWAPPED, "t");
    load_hashed(&cluster, "swaps", (1990, 2100), "0", "--from-block 1990");
    load(&cluster, "blocks", (1990, 2100), 1990, "--from-block 1990");
    waits_for(&cluster, "swaps", 1990);
    load_hashed(&cluster, "swaps", (1990, 2100), "1995", "--from-block 1990");
    cluster.ok("refresh t");
    assert_eq!(cluster.numbers("t"), [(10, 100), (1995, 19951)]);
}

#[test]
fn sparse_sources_with_hashes_take_one_reorg_in_any_order_if_it_changes_them() {
    for order in ["blocks", "swaps", "mints"].into_iter().permutations(3) {
        let cluster = Cluster::start("");
        load(&cluster, "blocks", (0, 2000), 9000, "");
        load_hashed(&cluster, "swaps", (0, 2000), "10, 1991", "");
        load_hashed(&cluster, "mints", (0, 2000), "10, 1997", "");
        runs(&cluster, &format!("{SWAPPED} left join mints using (block_number)"), "t");
        for name in order {
            match name {
                "blocks" => load(&cluster, name, (1990, 2000), 1990, "--from-block 1990"),
                "swaps" => load_hashed(&cluster, name, (1990, 2000), "1992", "--from-block 1990"),
                _ => load_hashed(&cluster, name, (1990, 2000), "0", "--from-block 1990"),
            }
        }
        cluster.ok("refresh t");
        assert_eq!(cluster.numbers("t"), [(10, 100), (1992, 19921)]);
    }
}

#[test]
fn a_join_to_the_copy_of_a_filter_follows_a_reorg_that_misses_that() {
    let cluster = Cluster::start("");
    load(&cluster, "logs", (0, 2000), 9000, "");
    runs(&cluster, "select * from logs where block_number % 100 = 0", "swaps");
    runs(&cluster, "select * from swaps", "priced");
    runs(
        &cluster,
        "select block_number, logs.n from logs left join priced using (block_number)",
        "t",
    );
    load(&cluster, "logs", (1990, 2000), 1990, "--from-block 1990");
    cluster.ok("refresh t");
    assert!(cluster.numbers("t") == reorged());
}

//! Which changes of an import are a reorg.

use rebundle_testkit::Cluster;

use super::{join, load, reorged, waits_for, with_logs_and_blocks};
use crate::imports::chains::runs;
use crate::imports::retractions::{rows, write};
use crate::imports::write_query;

#[test]
fn a_join_of_a_few_disputed_blocks_is_a_gap_though_no_chain_is_named() {
    let cluster = Cluster::start("");
    for (name, rows) in [("logs", rows(995..1000, 1, 1)), ("txs", rows(0..1000, 1, 0))] {
        write(&cluster, &format!("{name}/x__0_to_999.parquet"), &rows, true);
        cluster.ok(&format!("import {name} {name}"));
    }
    cluster.write("f.sql", join("txs"));
    cluster.run("run f.sql --into t").exits(2).says("995:1000").says("--allow-other-chain");
    cluster.ok("run f.sql --into t --allow-other-chain");
}

#[test]
fn an_overlap_whose_hashes_stay_is_no_reorg() {
    for sources in [
        [("logs", 0), ("blocks", 100)],
        [("blocks", 100), ("logs", 0)],
        [("blocks", 0), ("logs", 100)],
    ] {
        let cluster = Cluster::start("");
        for (name, lead) in sources {
            load(&cluster, name, (0, 2000 + lead), 9000, "");
        }
        cluster.write("f.sql", join("blocks"));
        cluster.ok("run f.sql --into t --skip-gaps");
        for tip in [2000, 2500] {
            for (name, lead) in sources {
                let from = tip + lead - 64;
                load(&cluster, name, (from, from + 564), 9000, &format!("--from-block {from}"));
            }
            cluster.ok("refresh t");
        }
        assert!(cluster.numbers("t") == rows(0..3000, 1, 0));
        load(&cluster, sources[0].0, (2936, 3500), 2990, "--from-block 2936");
        cluster.run("refresh t").exits(1).says("different forks");
    }
}

#[test]
fn a_replacement_is_a_reorg_only_by_its_hashes() {
    for sources in [["logs", "blocks"], ["blocks", "logs"]] {
        let cluster = Cluster::start("");
        for name in sources {
            load(&cluster, name, (0, 1995), 9000, "");
        }
        runs(&cluster, &join("blocks"), "t");
        for name in sources {
            load(&cluster, name, (0, 2000), 1990, "--replace");
        }
        // Without hashes, that was a correction.
        waits_for(&cluster, "logs", 1990);
        load(&cluster, "logs", (0, 2000), 1990, "--blocks 0:2000");
        cluster.ok("refresh t");
        assert!(cluster.numbers("t") == reorged());
    }
}

#[test]
fn blocks_that_come_again_unchanged_hide_no_later_reorg() {
    for [idle, first] in [["logs", "blocks"], ["blocks", "logs"]] {
        let cluster = with_logs_and_blocks();
        for (start, options) in
            [(1936, "--from-block 1936"), (0, ""), (1990, "--from-block 1990"), (0, "--replace")]
        {
            load(&cluster, idle, (start, 2000), 9000, options);
        }
        load(&cluster, first, (1990, 2000), 1990, "--from-block 1990");
        waits_for(&cluster, idle, 1990);
        load(&cluster, idle, (1936, 2000), 1990, "--from-block 1936");
        waits_for(&cluster, first, 1936);
        load(&cluster, first, (1936, 2000), 1990, "--from-block 1936");
        cluster.ok("refresh t");
        assert!(cluster.numbers("t") == reorged());
    }
}

#[test]
fn a_compaction_takes_no_reorg() {
    let cluster = with_logs_and_blocks();
    load(&cluster, "logs", (1936, 2000), 9000, "--from-block 1936");
    load(&cluster, "blocks", (1990, 2000), 1990, "--from-block 1990");
    load(&cluster, "logs", (0, 2000), 9000, "");
    cluster.run("refresh t").exits(1).says("different forks");
}

#[test]
fn a_change_is_a_reorg_in_any_column_but_a_declared_stamp() {
    let cluster = Cluster::start("");
    let import = |start: u32, (reserve, batch): (u8, u8), options: &str| {
        let columns = format!(
            "b as block_number, {reserve} as sync_reserve, {batch} as batch_id, 1 as chain_id"
        );
        let query = format!("select {columns} from range({start}, 2000) r(b)");
        write_query(&cluster, &format!("pools{batch}/x__{start}_to_1999"), &query);
        cluster.ok(&format!("import pools pools{batch} {options}"));
    };
    load(&cluster, "blocks", (0, 2000), 9000, "");
    import(0, (0, 0), "");
    runs(
        &cluster,
        "select block_number, n, sync_reserve from pools join blocks using (block_number)",
        "t",
    );
    import(1936, (0, 1), "--from-block 1936");
    waits_for(&cluster, "blocks", 1936);
    for command in ["restore pools", "declare pools --stamps batch_id"] {
        cluster.ok(command);
    }
    import(1936, (0, 1), "--from-block 1936");
    cluster.ok("refresh t");
    import(1990, (1, 2), "--from-block 1990");
    waits_for(&cluster, "blocks", 1990);
}

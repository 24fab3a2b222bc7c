//! A join meets no two forks, though no hashes prove that there are two.

use rebundle_testkit::Cluster;

use super::{DAILY, rows, write};
use crate::imports::chains::runs;
use crate::imports::write_query;

fn export(cluster: &Cluster, folder: &str, (start, step): (i64, i64), fork: i64) {
    let columns = format!("b as block_number, b * 10 + {fork} as n, 1 as chain_id");
    let query = format!("select {columns} from range({start}, 2000, {step}) r(b)");
    write_query(cluster, &format!("{folder}/x__{start}_to_1999"), &query);
}

fn join(other: &str) -> String {
    format!("select block_number, n from logs join {other} using (block_number, n)")
}

/// `t` joins `logs` to `txs`. They name their chain, and have no hashes.
fn with_a_join() -> Cluster {
    let cluster = Cluster::start("");
    export(&cluster, "old", (0, 1), 0);
    export(&cluster, "fork", (1990, 1), 1);
    for name in ["logs", "txs"] {
        cluster.ok(&format!("import {name} old"));
    }
    runs(&cluster, &join("txs"), "t");
    cluster
}

/// A refresh of `t` changes nothing, and asks for this import.
fn waits_for(cluster: &Cluster, name: &str, from: i64) {
    let before = cluster.numbers("t");
    let hint = format!("`rebundle import {name} PATH --from-block {from}`");
    cluster.run("refresh t").exits(1).says("different forks").says(&hint);
    assert!(cluster.numbers("t") == before);
}

fn reorged() -> Vec<(i64, i64)> {
    [rows(0..1990, 1, 0), rows(1990..2000, 1, 1)].concat()
}

#[test]
fn a_join_waits_until_both_sources_have_taken_a_reorg() {
    let cluster = with_a_join();
    for source in ["txs", "logs"] {
        runs(&cluster, &format!("select * from {source}"), &format!("old_{source}"));
    }
    cluster.ok("import logs fork --from-block 1990");
    for _ in 0..2 {
        cluster.run("refresh t").exits(1).says("`txs`").says("1990:2000").says("--from-block");
        cluster.ok("import txs fork --from-block 1990");
        cluster.ok("restore txs");
    }
    runs(&cluster, "select * from logs union all select * from txs", "united");
    cluster.write("total.sql", format!("select count(*) as n from ({})", join("txs")));
    cluster.run("run total.sql --into total").exits(2).says("different forks");
    cluster.ok("import txs fork --from-block 1990");
    cluster.ok("refresh t");
    assert!(cluster.numbers("t") == reorged());
    for between in ["old_txs", "old_logs"] {
        cluster.write("f.sql", join(between));
        cluster.run("run f.sql --into u").exits(2).says(&format!("rebundle refresh {between}"));
        cluster.ok(&format!("refresh {between}"));
        cluster.ok("run f.sql --into u");
        assert!(cluster.numbers("u") == reorged());
    }
}

#[test]
fn a_source_that_was_on_the_new_fork_says_so_and_an_undone_reorg_blocks_nothing() {
    let cluster = with_a_join();
    for command in ["import logs fork --from-block 1990", "restore logs", "run f.sql --into t"] {
        cluster.ok(command);
    }
    let later = "select block_number, n + (block_number >= 1990)::int as n, chain_id from logs";
    write_query(&cluster, "later/x__0_to_1999", later);
    cluster.ok("import later later");
    cluster.ok("import logs fork --from-block 1990");
    cluster.write("f.sql", join("later"));
    cluster.run("run f.sql --into u").exits(2).says("`--blocks` that include 1990:2000");
    cluster.ok("import later later --blocks 0:2000");
    cluster.ok("run f.sql --into u");
    assert!(cluster.numbers("u") == reorged());
}

#[test]
fn a_reorg_doubts_an_import_without_rows_there_but_none_of_another_chain() {
    let cluster = with_a_join();
    export(&cluster, "pools", (0, 300), 0);
    write(&cluster, "prices/x__0_to_1999.parquet", &rows(0..2000, 1, 0), false);
    for name in ["pools", "prices"] {
        cluster.ok(&format!("import {name} {name}"));
        let sql =
            format!("select block_number, logs.n from logs left join {name} using (block_number)");
        runs(&cluster, &sql, &format!("with_{name}"));
    }
    for name in ["txs", "logs"] {
        cluster.ok(&format!("import {name} fork --from-block 1990"));
    }
    // The new fork may have a pool where the old had none.
    cluster.run("refresh with_pools").exits(1).says("import pools PATH --from-block 1990");
    cluster.ok("import pools pools --blocks 0:2000");
    cluster.ok("refresh with_pools");
    cluster.run("refresh with_prices").exits(1).says("import prices PATH --from-block 1990");
    cluster.ok("declare prices --chain 10");
    cluster.ok(DAILY);
    // The pools take the next one first, and lose no row by it.
    export(&cluster, "next", (1995, 1), 2);
    for name in ["pools", "logs", "txs"] {
        cluster.ok(&format!("import {name} next --from-block 1995"));
    }
    cluster.ok(DAILY);
    assert!(cluster.numbers("with_prices") == cluster.numbers("logs"));
}

#[test]
fn reorgs_from_different_blocks_leave_a_gap_and_the_same_block_clears_it_in_either_order() {
    let cluster = with_a_join();
    export(&cluster, "early", (1980, 1), 2);
    let chain =
        |last| [rows(0..1980, 1, 0), rows(1980..1995, 1, 2), rows(1995..2000, 1, last)].concat();
    let import = |name: &str, from: i64| {
        let query = format!(
            "select b as block_number, b * 10 + 2 + (b >= 1995)::int as n, 1 as chain_id from range({from}, 2000) r(b)"
        );
        write_query(&cluster, &format!("now{from}/x__{from}_to_1999"), &query);
        cluster.ok(&format!("import {name} now{from} --from-block {from}"));
    };
    cluster.ok("import logs early --from-block 1980");
    import("txs", 1995);
    waits_for(&cluster, "txs", 1980);
    import("txs", 1980);
    waits_for(&cluster, "logs", 1980);
    import("logs", 1980);
    cluster.ok("refresh t");
    assert!(cluster.numbers("t") == chain(3));
    for (fork, [first, second]) in [(4, ["logs", "txs"]), (5, ["txs", "logs"])] {
        export(&cluster, "late", (1995, 1), fork);
        cluster.ok(&format!("import {first} late --from-block 1995"));
        waits_for(&cluster, second, 1995);
        cluster.ok(&format!("import {second} late --from-block 1995"));
        cluster.ok("refresh t");
        assert!(cluster.numbers("t") == chain(fork));
    }
}

#[test]
fn a_restore_leaves_an_import_behind_the_blocks_that_another_has_gained_on_the_undone_fork() {
    let cluster = Cluster::start("");
    for name in ["logs", "txs"] {
        load(&cluster, name, (0, 1980), 9000, "");
    }
    runs(&cluster, &join("txs"), "t");
    load(&cluster, "logs", (1980, 2000), 9000, "--append");
    load(&cluster, "logs", (1990, 2000), 1990, "--from-block 1990");
    load(&cluster, "txs", (1980, 2000), 1990, "--append");
    cluster.ok("restore logs");
    waits_for(&cluster, "logs", 1990);
    load(&cluster, "logs", (1990, 2000), 1990, "--from-block 1990");
    cluster.ok("refresh t");
    assert!(cluster.numbers("t") == reorged());
}

#[test]
fn an_import_that_ended_before_a_reorg_says_which_fork_its_next_files_are_of() {
    let cluster = Cluster::start("");
    for name in ["logs", "txs"] {
        load(&cluster, name, (0, 1970), 9000, "");
    }
    runs(&cluster, &join("txs"), "t");
    load(&cluster, "logs", (1970, 2000), 9000, "--append");
    load(&cluster, "logs", (1990, 2000), 1990, "--from-block 1990");
    load(&cluster, "txs", (1970, 1980), 9000, "--append");
    cluster.ok("refresh t");
    load(&cluster, "txs", (1980, 2000), 9000, "--append");
    waits_for(&cluster, "txs", 1990);
    load(&cluster, "txs", (1990, 2000), 1990, "--from-block 1990");
    cluster.ok("refresh t");
    assert!(cluster.numbers("t") == reorged());

    // The shorter takes the next one first, and has no row to compare.
    load(&cluster, "logs", (2000, 2010), 1990, "--append");
    load(&cluster, "txs", (2000, 2010), 9000, "--from-block 2000");
    waits_for(&cluster, "logs", 2000);
    load(&cluster, "logs", (2000, 2010), 9000, "--from-block 2000");

    // Files that are named as they come never wait, and nor do those after them.
    load(&cluster, "logs", (2010, 2020), 9000, "--append");
    load(&cluster, "logs", (2015, 2020), 2015, "--from-block 2015");
    load(&cluster, "txs", (2010, 2020), 2015, "--append --blocks 2010:2020");
    for name in ["txs", "logs"] {
        load(&cluster, name, (2020, 2030), 2015, "--append");
        cluster.ok("refresh t");
    }
    let later = [rows(2000..2015, 1, 0), rows(2015..2030, 1, 1)].concat();
    assert!(cluster.numbers("t") == [reorged(), later].concat());
}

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

/// Imports a chain that has forked at that block. Only `blocks` has hashes.
pub fn load(cluster: &Cluster, name: &str, (start, end): (i64, i64), fork: i64, options: &str) {
    let n = format!("b * 10 + (b >= {fork})::int");
    let hash = format!(", '0x' || repeat(md5(({n})::text), 2) as block_hash");
    let hash = if name == "blocks" { &hash } else { "" };
    let columns = format!("b as block_number, {n} as n, 1 as chain_id{hash}");
    let query = format!("select {columns} from range({start}, {end}) r(b)");
    let folder = format!("{name}{start}-{end}");
    write_query(cluster, &format!("{folder}/x__{start}_to_{}", end - 1), &query);
    cluster.ok(&format!("import {name} {folder} {options}"));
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
fn a_join_shortens_with_one_source_and_waits_once_that_has_the_new_fork() {
    let cluster = with_a_join();
    std::fs::create_dir(cluster.path("none")).unwrap();
    cluster.ok("import logs none --from-block 1990");
    cluster.ok("refresh t");
    assert!(cluster.numbers("t") == rows(0..1990, 1, 0));
    cluster.ok("import logs fork --append");
    cluster.run("refresh t").exits(1).says("different forks");
}

fn with_logs_and_blocks() -> Cluster {
    let cluster = Cluster::start("");
    for name in ["logs", "blocks"] {
        load(&cluster, name, (0, 2000), 9000, "");
    }
    runs(&cluster, &join("blocks"), "t");
    cluster
}

#[test]
fn a_shallower_retraction_does_not_follow_a_deeper_reorg() {
    for steps in [[("blocks", 1990), ("logs", 1999)], [("logs", 1999), ("blocks", 1990)]] {
        let cluster = with_logs_and_blocks();
        for (name, from) in steps {
            load(&cluster, name, (from, 2000), 1990, &format!("--from-block {from}"));
        }
        cluster.run("refresh t").exits(1).says("different forks");
        load(&cluster, "logs", (1990, 2000), 1990, "--from-block 1990");
        if steps[0].0 == "blocks" {
            // The later change may have been another reorg.
            waits_for(&cluster, "blocks", 1999);
            load(&cluster, "blocks", (1999, 2000), 1990, "--from-block 1999");
        }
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
fn a_shared_column_tells_two_reorgs_of_the_same_blocks_apart() {
    // Whichever has the later fork, the user extracts the one that the hint names.
    for (forks, hinted) in [(["fork", "next"], &["logs"][..]), (["next", "fork"], &["logs", "txs"])]
    {
        let cluster = with_a_join();
        export(&cluster, "next", (1990, 1), 2);
        cluster.ok(&format!("import logs {} --from-block 1990", forks[0]));
        cluster.ok(&format!("import txs {} --from-block 1990", forks[1]));
        for name in hinted {
            waits_for(&cluster, name, 1990);
            assert!(cluster.numbers("t") == rows(0..2000, 1, 0));
            cluster.ok(&format!("import {name} next --from-block 1990"));
        }
        cluster.ok("refresh t");
        assert!(cluster.numbers("t") == [rows(0..1990, 1, 0), rows(1990..2000, 1, 2)].concat());
    }
}

/// The code of a join's refresh, once `logs` has taken the first fork and `txs` this one. A log has one of the
/// 200 values that `txs` has for its block in that `column`.
fn refresh_with_transactions_of(fork: i64, column: &str) -> i32 {
    let cluster = Cluster::start("");
    for (start, forks, options) in [(0, [0, 0], ""), (1990, [1, fork], "--from-block 1990")] {
        for (name, column, step, fork) in
            [("logs", "tx", 9, forks[0]), ("txs", column, 1, forks[1])]
        {
            let query = format!(
                "select b as block_number, (b * 200 + i) * 10 + {fork} as {column}, b * {step} as value, 1 as chain_id \
                 from range({start}, 2000) r(b), range(0, 200, {step}) s(i) order by 1"
            );
            write_query(&cluster, &format!("{name}{start}/x__{start}_to_1999"), &query);
            cluster.ok(&format!("import {name} {name}{start} {options}"));
        }
        if start == 0 {
            let on = format!("l.block_number = x.block_number and l.tx = x.{column}");
            runs(&cluster, &format!("select l.* from logs l join txs x on {on}"), "t");
        }
    }
    cluster.run("refresh t").code
}

#[test]
fn logs_may_have_only_some_of_their_forks_transactions() {
    assert_eq!([1, 2].map(|fork| refresh_with_transactions_of(fork, "tx")), [0, 1]);
}

/// Nothing can tell them apart.
#[test]
fn two_reorgs_from_one_block_without_a_shared_column_are_taken_for_one() {
    assert_eq!(refresh_with_transactions_of(2, "id"), 0);
}

#[test]
fn a_source_that_reached_the_new_fork_by_an_append_repeats_that_from_the_block() {
    let cluster = Cluster::start("");
    for name in ["logs", "blocks"] {
        load(&cluster, name, (0, 1990), 9000, "");
    }
    runs(&cluster, &join("blocks"), "t");
    load(&cluster, "blocks", (1990, 2000), 9000, "--append");
    load(&cluster, "logs", (1990, 2000), 1990, "--append");
    load(&cluster, "blocks", (1990, 2000), 1990, "--from-block 1990");
    waits_for(&cluster, "logs", 1990);
    load(&cluster, "logs", (1990, 2000), 1990, "--from-block 1990");
    cluster.ok("refresh t");
    assert!(cluster.numbers("t") == reorged());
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

#[test]
fn a_fork_may_have_the_first_transaction_without_a_log() {
    let cluster = with_a_join();
    let query = "select b as block_number, b * 10 + i as n, 1 as chain_id \
                 from range(1990, 2000) r(b), range(1, 3) s(i) order by 1";
    write_query(&cluster, "more/x__1990_to_1999", query);
    cluster.ok("import logs fork --from-block 1990");
    cluster.ok("import txs more --from-block 1990");
    cluster.ok("refresh t");
    assert!(cluster.numbers("t") == reorged());
}

#[test]
fn a_shared_column_may_have_its_first_exception_in_a_reorg_if_the_user_says_so() {
    let cluster = with_a_join();
    load(&cluster, "logs", (1990, 2000), 1990, "--from-block 1990");
    load(&cluster, "txs", (1990, 2000), 1991, "--from-block 1990");
    let refused = cluster.run("refresh t").exits(1).says("a column that both have differs");
    refused.says("`logs`").says("`--blocks` that include 1990:2000");
    load(&cluster, "logs", (1990, 2000), 1990, "--append --blocks 1990:2000");
    cluster.ok("refresh t");
    assert!(cluster.numbers("t") == [rows(0..1990, 1, 0), rows(1991..2000, 1, 1)].concat());
}

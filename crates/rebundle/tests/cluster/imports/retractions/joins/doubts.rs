//! Which imports a reorg puts in doubt, and what ends that.

use rebundle_testkit::Cluster;

use super::{export, join, load, reorged, waits_for, with_a_join, with_logs_and_blocks};
use crate::imports::chains::runs;
use crate::imports::retractions::{DAILY, rows, write};
use crate::imports::write_query;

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
fn a_join_shortens_with_one_source_and_waits_once_that_has_the_new_fork() {
    let cluster = with_a_join();
    std::fs::create_dir(cluster.path("none")).unwrap();
    cluster.ok("import logs none --from-block 1990");
    cluster.ok("refresh t");
    assert!(cluster.numbers("t") == rows(0..1990, 1, 0));
    cluster.ok("import logs fork --append");
    cluster.run("refresh t").exits(1).says("different forks");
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

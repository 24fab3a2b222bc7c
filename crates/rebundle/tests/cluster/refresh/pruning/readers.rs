//! A pruning waits for the tables that read the import, and what it strands later blocks them.

use std::ops::Range;
use std::slice::from_ref;

use rebundle_testkit::Cluster;

use super::super::ends::{Shown, assert_rows, export, run};
use super::super::stale;
use super::{COPY, PLUS, grow, logs};
use crate::imports::write_query;

fn union(a: &str, b: &str) -> String {
    format!("select block_number, n from {a} union all select block_number, n from {b}")
}

const JOIN: &str = "select block_number, l.n from logs l join txs using (block_number)";

#[test]
fn a_pruning_waits_for_a_reader_that_lacks_its_blocks_or_their_last_rows() {
    let cluster = logs("", &[0..1000, 1000..2000]);
    run(&cluster, "t", COPY, "").exits(0);
    grow(&cluster, "logs", 2000..3000, PLUS);
    grow(&cluster, "logs", 3000..4000, PLUS);
    let prune = || cluster.run("declare logs --keep-from 3000");
    prune().exits(2).says("`t` lacks rows of blocks 2000:3000");
    cluster.ok("refresh t");
    let fork = [2000..3000, 3000..4000].map(|it| export(&cluster, it, PLUS + 1, Shown::Id));
    cluster.ok(&format!("import logs {} --from-block 2000", fork[0].split('/').next().unwrap()));
    prune()
        .exits(2)
        .says("an earlier `logs` in blocks 2000:3000")
        .says("refresh logs --downstream");
    cluster.ok("refresh logs --downstream");
    prune().exits(0);
    assert_rows(&cluster, "t", &[(0..2000, PLUS), (2000..4000, PLUS + 1)]);
    assert_eq!(stale(&cluster, "t"), []);
}

#[test]
fn a_lookup_that_changes_daily_stops_neither_the_pruning_nor_the_refresh() {
    let cluster = logs("", &[0..1000, 1000..2000]);
    let set_price = |price: i64| {
        cluster.write("prices.csv", format!("one,price\n1,{price}\n"));
        cluster.ok("import prices prices.csv --lookup --replace");
    };
    set_price(1);
    run(&cluster, "t", "select block_number, n + price as n from logs, prices", "").exits(0);
    set_price(2);
    cluster.ok("declare logs --keep-from 1000");
    cluster.ok("refresh t");
    assert_rows(&cluster, "t", &[(0..1000, PLUS + 1), (1000..2000, PLUS + 2)]);
}

#[test]
fn a_join_to_a_growing_table_that_is_read_whole_stops_no_pruning() {
    let cluster = logs("", &[0..1000, 1000..2000]);
    grow(&cluster, "prices", 0..2000, PLUS);
    let priced = "select l.block_number, p.n from logs l left join prices p on p.n = l.n";
    run(&cluster, "t", priced, "").exits(0);
    for (start, keep_from) in [(2000, 1000), (3000, 3000)] {
        grow(&cluster, "logs", start..start + 1000, PLUS);
        grow(&cluster, "prices", start..start + 1000, PLUS);
        cluster.ok("refresh t");
        cluster.ok(&format!("declare logs --keep-from {keep_from}"));
    }
    cluster.ok("refresh t");
    assert_rows(&cluster, "t", &[(0..4000, PLUS)]);
}

/// `logs` has 3,000 blocks, and `txs` and `t` the first 1,000.
fn with_a_lagging_source(function: &str) -> Cluster {
    let cluster = logs("", from_ref(&(0..1000)));
    grow(&cluster, "txs", 0..1000, PLUS);
    run(&cluster, "t", function, "").exits(0);
    grow(&cluster, "logs", 1000..2000, PLUS);
    grow(&cluster, "logs", 2000..3000, PLUS);
    cluster.ok("refresh t");
    cluster
}

#[test]
fn a_pruning_waits_for_another_source_that_lags_or_has_a_gap() {
    for (function, arms) in [(JOIN.into(), 1), (union("logs", "txs"), 2)] {
        let cluster = with_a_lagging_source(&function);
        let prune = || cluster.run("declare logs --keep-from 2000");
        prune().exits(2).says("`t` needs its blocks 1000:2000 once `txs` has them");
        prune().says("`rebundle declare logs --keep-from 1000`");
        cluster.ok("declare logs --keep-from 1000");
        grow(&cluster, "txs", 2000..3000, PLUS);
        prune().exits(2).says("`t` needs its blocks 1000:2000");
        grow(&cluster, "txs", 1000..2000, PLUS);
        cluster.ok("refresh logs --downstream");
        prune().exits(0);
        assert_rows(&cluster, "t", &vec![(0..3000, PLUS); arms]);
    }
}

#[test]
fn a_pruning_waits_for_a_lagging_source_that_is_read_whole() {
    let cluster = logs("", from_ref(&(0..1000)));
    grow(&cluster, "txs", 0..1000, PLUS);
    let function = "select l.block_number, p.n from logs l left join txs p on p.n = l.n";
    run(&cluster, "t", function, "").exits(0);
    grow(&cluster, "logs", 1000..2000, PLUS);
    grow(&cluster, "logs", 2000..3000, PLUS);
    cluster.run("refresh t");
    cluster.run("declare logs --keep-from 2000").exits(2).says("blocks 1000:2000");
    grow(&cluster, "txs", 1000..3000, PLUS);
    cluster.ok("refresh t");
    cluster.ok("declare logs --keep-from 2000");
    assert_rows(&cluster, "t", &[(0..3000, PLUS)]);
}

#[test]
fn a_source_that_is_said_to_be_quiet_or_is_not_asked_for_stops_no_pruning() {
    let cluster = with_a_lagging_source(JOIN);
    run(&cluster, "early", JOIN, "--blocks 0:1000").exits(0);
    cluster.run("declare logs --keep-from 2000").exits(2).says("`t`").says("`--blocks 1000:2000`");
    let last = export(&cluster, 0..1000, PLUS, Shown::Id);
    cluster.ok(&format!("import txs {last} --append --blocks 1000:2000"));
    cluster.ok("refresh logs --downstream");
    cluster.ok("declare logs --keep-from 2000");
    grow(&cluster, "txs", 2000..3000, PLUS);
    cluster.ok("refresh t");
    assert_rows(&cluster, "t", &[(0..1000, PLUS), (2000..3000, PLUS)]);
}

#[test]
fn a_table_that_was_away_while_a_source_lagged_is_blocked_once_that_goes_on() {
    let cluster = with_a_lagging_source(JOIN);
    for line in ["drop t", "declare logs --keep-from 2000", "restore t", "refresh t"] {
        cluster.ok(line);
    }

    grow(&cluster, "txs", 1000..3000, PLUS);
    cluster
        .run("refresh t")
        .exits(1)
        .says("lacks rows of blocks 1000:2000, which have been pruned");
    assert!(stale(&cluster, "t").contains(&(1000, 2000)));
    run(&cluster, "t", JOIN, "").exits(0);
    cluster.ok("refresh t");
    assert_rows(&cluster, "t", &[(0..1000, PLUS), (2000..3000, PLUS)]);
}

#[test]
fn a_table_that_comes_back_after_it_missed_a_change_is_blocked_until_the_pruning_is_undone() {
    let cluster = logs("", &[0..1000, 1000..2000]);
    run(&cluster, "t", COPY, "").exits(0);
    cluster.ok("drop t");
    for blocks in [0..1000, 1000..2000] {
        export(&cluster, blocks, PLUS + 1, Shown::Id);
    }
    cluster.ok(&format!("import logs {}-0 --replace", PLUS + 1));
    cluster.ok("declare logs --keep-from 1000");
    cluster.ok("restore t");
    cluster.run("refresh t").exits(1).says("an earlier `logs`").says("`rebundle restore logs`");
    cluster.ok("restore logs");
    cluster.ok("refresh t");
    assert_rows(&cluster, "t", &[(0..2000, PLUS + 1)]);
}

#[test]
fn no_import_is_pruned_beneath_rows_that_move() {
    let cluster = logs("", &[0..1000, 1000..2000]);
    grow(&cluster, "txs", 0..2000, PLUS);
    let latest = "select n % 7 as holder, max(block_number) as block_number from txs group by 1";
    run(&cluster, "latest", latest, "").exits(0);
    run(&cluster, "t", "select block_number, n from latest join logs using (block_number)", "")
        .exits(0);
    cluster.run("declare logs --keep-from 1000").exits(2).says("may move");
    cluster.ok("drop t");
    cluster.ok("declare logs --keep-from 1000");
}

#[test]
fn rows_that_move_are_not_staged_past_a_pruning_and_block_a_table_that_comes_back_with_them() {
    const UNSPENT: &str = "select block_number, n from logs where n not in (select n from spent)";
    for (away, back) in [("drop t", "restore t"), ("run copy.sql --into t --id c", "rollback c")] {
        let cluster = logs("", &[0..1000, 1000..2000]);
        grow(&cluster, "spent", 0..2000, PLUS + 5000);
        std::fs::create_dir(cluster.path("p")).unwrap();
        cluster.write("p/staged.sql", UNSPENT);
        cluster.write("copy.sql", COPY);
        cluster.ok("apply p --stage pr");
        run(&cluster, "t", UNSPENT, "").exits(0);
        cluster.ok(away);
        cluster.ok("declare logs --keep-from 1000");
        let publish = cluster.run("publish --stage pr");
        assert_ne!(publish.says("may move its rows of blocks 0:1000").code, 0);
        cluster.ok(back);

        grow(&cluster, "logs", 2000..3000, PLUS);
        grow(&cluster, "spent", 2000..3000, PLUS - 2000 + 500);
        cluster.run("refresh t").exits(1).says("may have moved in blocks 0:1000");
        assert_eq!(stale(&cluster, "t")[0].0, 0);
        (0..2).for_each(|_| drop(cluster.ok("restore logs")));
        grow(&cluster, "logs", 2000..3000, PLUS);
        cluster.ok("refresh t");
        cluster.ok("publish --stage pr");
        for table in ["t", "staged"] {
            assert_rows(&cluster, table, &[(0..500, PLUS), (1500..3000, PLUS)]);
        }
    }
}

#[test]
fn a_new_hash_is_compared_with_those_of_frozen_bundles() {
    let cluster = Cluster::start("");
    let append = |start: i64, hashed: &str| {
        let end = start + 1000;
        let query = format!(
            "select b as block_number, 0 as transaction_index, sha256(cast({hashed} as varchar)) \
             as transaction_hash from range({start}, {end}) r(b)"
        );
        write_query(&cluster, &format!("in/txs__{start}_to_{}", end - 1), &query);
        cluster.ok("import txs in");
    };
    (0..2).for_each(|it| append(it * 1000, "b"));
    let function = "select block_number, transaction_hash from txs";
    run(&cluster, "t", function, "--unique transaction_hash").exits(0);
    cluster.ok("declare txs --keep-from 1000");
    append(2000, "b");
    cluster.ok("refresh t");
    append(3000, "case when b = 3500 then 500 else b end");
    cluster.run("refresh t").exits(1).says("has in another bundle");
    assert_eq!(super::rows_of(&cluster, "t"), 3000);
}

/// Like those that 0.7.0 made and 0.8.0 froze, these bundles have no proof that their rows stay.
#[test]
fn frozen_bundles_without_a_proof_block_a_table_only_while_its_later_rows_may_move() {
    let cluster = logs("", &[0..1000, 1000..2000]);
    grow(&cluster, "txs", 0..2000, PLUS);
    run(&cluster, "mid", "select block_number, n from txs", "").exits(0);
    let join = "select block_number, l.n from logs l join mid using (block_number)";
    run(&cluster, "t", &format!("{join} where l.n not in (select -n from txs)"), "").exits(0);
    for line in ["drop t", "declare logs --keep-from 1000", "restore t"] {
        cluster.ok(line);
    }
    run(&cluster, "mid", "select block_number, n + 1 as n from txs", "").exits(0);
    cluster.run("refresh t").exits(1).says("may have moved in blocks 0:1000");

    run(&cluster, "t", &format!("{join} where l.n in (select n from txs)"), "").exits(0);
    ["logs", "txs"].iter().for_each(|it| grow(&cluster, it, 2000..3000, PLUS));
    cluster.ok("refresh t");
    cluster.ok("declare logs --keep-from 2000");
    assert_rows(&cluster, "t", &[(0..3000, PLUS)]);
}

#[test]
fn a_pruning_takes_no_chain_of_its_import_and_an_append_is_never_all_passed_over() {
    let cluster = Cluster::start("");
    let write = |chain: i64, Range { start, end }: Range<i64>| {
        let query = format!("select b as block_number, b as n from range({start}, {end}) r(b)");
        write_query(&cluster, &format!("in/chain_id={chain}/x__{start}_to_{}", end - 1), &query);
    };
    (0..4).for_each(|it| write(1, it * 1000..(it + 1) * 1000));
    write(130, 0..1000);
    write(130, 1000..2500);
    cluster.ok("import logs in");
    cluster
        .run("declare logs --keep-from 3000")
        .exits(2)
        .says("one of its chains")
        .says("`rebundle declare logs --keep-from 2000`");
    cluster.ok("declare logs --keep-from 2000");
    write(130, 2500..3000);
    cluster.ok("import logs in --append");
    assert_eq!(super::rows_of(&cluster, "logs"), 4000);

    write(10, 0..1000);
    cluster.run("import logs in --append").exits(2).says("all files of chain `10`");
    cluster.run("import logs in/chain_id=1/x__0_to_999.parquet --append").exits(2).says("pruned");
}

#[test]
fn a_new_chain_that_only_a_column_names_is_not_taken_for_pruned_files() {
    let cluster = Cluster::start("");
    let write = |name: &str, chain: i64, start: i64| {
        let end = start + 1000;
        let query = format!(
            "select b as block_number, b as n, {chain} as chain_id from range({start}, {end}) r(b)"
        );
        write_query(&cluster, &format!("in/{name}__{start}_to_{}", end - 1), &query);
    };
    (0..3).for_each(|it| write("x", 1, it * 1000));
    cluster.ok("import logs in");
    cluster.ok("declare logs --keep-from 2000");
    cluster.ok("import logs in --append");
    write("x", 1, 3000);
    write("young/x", 130, 0);
    cluster.run("import logs in --append").exits(2).says("all files of chain `130`");
    std::fs::remove_dir_all(cluster.path("in/young")).unwrap();
    cluster.ok("import logs in --append");
    assert_eq!(super::rows_of(&cluster, "logs"), 2000);
}

#[test]
fn a_new_union_leaves_the_pruned_rows_of_a_kept_file_unread_and_follows_a_lower_chain() {
    let cluster = logs("", &[0..1500, 1500..3000, 3000..4000]);
    grow(&cluster, "young", 0..500, 3 * PLUS);
    cluster.ok("declare logs --keep-from 2000");
    run(&cluster, "t", &union("logs", "young"), "").exits(0);
    grow(&cluster, "young", 500..2500, 3 * PLUS);
    cluster.ok("refresh t");
    assert_rows(&cluster, "t", &[(2000..4000, PLUS), (0..2500, 3 * PLUS)]);
    let repair = super::super::lose_last_file(&cluster, 1000);
    cluster.ok(&repair);
    assert_rows(&cluster, "t", &[(2000..4000, PLUS), (0..2500, 3 * PLUS)]);
}

#[test]
fn a_lower_chain_in_a_table_between_stops_the_pruning_and_one_that_comes_later_the_refresh() {
    let cluster = logs("", &[0..1000, 1000..2000, 2000..3000]);
    grow(&cluster, "base", 0..4000, 2 * PLUS);
    grow(&cluster, "young", 0..1500, 3 * PLUS);
    run(&cluster, "rollups", &union("base", "young"), "").exits(0);
    run(&cluster, "t", &union("logs", "rollups"), "").exits(0);
    cluster.run("declare logs --keep-from 2000").exits(2).says("a chain of `rollups`");
    cluster.ok("declare logs --keep-from 1000");
    grow(&cluster, "young", 1500..2500, 3 * PLUS);
    cluster.ok("refresh t");
    assert_rows(&cluster, "t", &[(0..3000, PLUS), (0..4000, 2 * PLUS), (0..2500, 3 * PLUS)]);

    grow(&cluster, "newest", 0..500, 4 * PLUS);
    let more = format!("{} union all select block_number, n from newest", union("base", "young"));
    ["base", "young", "newest"]
        .iter()
        .for_each(|it| drop(cluster.ok(&format!("declare {it} --complete"))));
    run(&cluster, "rollups", &more, "").exits(0);
    cluster.run("refresh t").exits(1).says("lacks rows of blocks 0:1000");
}

#[test]
fn another_chains_reorg_in_pruned_blocks_blocks_the_union() {
    let cluster = logs("", &[0..1000, 1000..2000, 2000..3000]);
    grow(&cluster, "low", 0..2010, 2 * PLUS);
    run(&cluster, "t", &union("logs", "low"), "").exits(0);
    cluster.ok("declare logs --keep-from 2000");
    let retract = |plus| {
        let files = export(&cluster, 1990..2100, plus, Shown::Id);
        cluster.ok(&format!("import low {files} --from-block 1990"));
        cluster.run("refresh t")
    };
    retract(2 * PLUS).exits(0);
    retract(2 * PLUS + 1).exits(1).says("retracted rows in blocks 1000:2000");
    cluster.ok("restore logs");
    cluster.ok("refresh t");
    assert_rows(&cluster, "t", &[(0..3000, PLUS), (0..1990, 2 * PLUS), (1990..2100, 2 * PLUS + 1)]);
}

#[test]
fn a_pruned_import_takes_a_reorg_in_its_first_file() {
    let cluster = logs("", &[0..1500, 1500..3000]);
    run(&cluster, "t", COPY, "").exits(0);
    cluster.ok("declare logs --keep-from 2000");
    let fork = export(&cluster, 2990..3100, PLUS + 1, Shown::Id);
    cluster.ok(&format!("import logs {fork} --from-block 2990"));
    cluster.ok("refresh t");
    assert_rows(&cluster, "t", &[(0..2990, PLUS), (2990..3100, PLUS + 1)]);
}

//! No run mixes two forks, and one chain's rows replace another's only if that is meant.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, Int64Array, RecordBatch, StringArray};
use rebundle_model::api::tables::{TableDetail, TableSummary};
use rebundle_testkit::{Cluster, write_parquet};

use super::source_versions::{Column, N, both_ways, logs, write_logs};

/// The hash of each block. It is also the `n` of the block's row.
type Chain = fn(i64) -> i64;
const MAIN: Chain = |block| 1_000_000 + block;
const REORGED: Chain = |block| if block < 2980 { MAIN(block) } else { 2_000_000 + block };
const OTHER: Chain = |block| 3_000_000 + block;

type Spelling = fn(&[i64]) -> ArrayRef;
const HEX: Spelling =
    |all| Arc::new(StringArray::from_iter_values(all.iter().map(|it| format!("0x{it:064X}"))));
const BYTES: Spelling = |all| {
    let word = |hash: &i64| [&[0; 24][..], &hash.to_be_bytes()].concat();
    Arc::new(BinaryArray::from_iter_values(all.iter().map(word)))
};

fn write(cluster: &Cluster, folder: &str, blocks: Range<i64>, chain: Chain, spelling: Spelling) {
    let hashes = Vec::from_iter(blocks.clone().map(chain));
    let file = cluster.path(format!("{folder}/x__{}_to_{}.parquet", blocks.start, blocks.end - 1));
    let columns: [(_, ArrayRef); 3] = [
        ("block_number", Arc::new(Int64Array::from_iter_values(blocks))),
        ("block_hash", spelling(&hashes)),
        ("n", Arc::new(Int64Array::from(hashes))),
    ];
    write_parquet(&file, &RecordBatch::try_from_iter(columns).unwrap());
}

/// It also writes `NAME.sql`, which copies it.
fn import(cluster: &Cluster, name: &str, chain: Chain, spelling: Spelling) {
    write(cluster, name, 0..3000, chain, spelling);
    cluster.ok(&format!("import {name} {name} --replace"));
    cluster.write(&format!("{name}.sql"), format!("select block_number, n from {name}"));
}

fn join(cluster: &Cluster, a: &str, b: &str) {
    cluster.write(
        "join.sql",
        format!("select block_number, n from {a} join {b} using (block_number, n)"),
    );
}

fn rows(blocks: Range<i64>, chain: Chain) -> Vec<(i64, i64)> {
    blocks.map(|block| (block, chain(block))).collect()
}

#[test]
fn two_forks_are_a_gap_through_any_tables_until_both_inputs_are_on_one() {
    let cluster = Cluster::start("");
    import(&cluster, "logs", MAIN, BYTES);
    import(&cluster, "txs", MAIN, HEX);
    cluster.ok("run txs.sql --into sent");
    join(&cluster, "logs", "txs");
    cluster.ok("run join.sql --into joined");

    import(&cluster, "logs", REORGED, BYTES);
    for into in ["joined", "fresh", "fresh --dry-run", "joined --allow-other-chain"] {
        let refused = cluster.run(&format!("run join.sql --into {into}"));
        refused.exits(2).says("different forks").says("blocks 2980:3000").says("--skip-gaps");
    }
    cluster.run("run join.sql --into joined --blocks 2000:3000").exits(2).says("`--replace`");
    cluster.ok("run join.sql --into joined --skip-gaps");
    assert_eq!(cluster.numbers("joined"), rows(0..3000, MAIN));

    import(&cluster, "txs", REORGED, HEX);
    join(&cluster, "logs", "sent");
    cluster.run("run join.sql --into joined").exits(2).says("`sent` (made from `txs`)");
    cluster.ok("run txs.sql --into sent --blocks 2000:3000");
    cluster.ok("run join.sql --into joined");
    assert_eq!(cluster.numbers("joined"), rows(0..3000, REORGED));
}

#[test]
fn an_append_keeps_the_hashes_of_its_bundle_and_zeros_are_none() {
    let cluster = Cluster::start("");
    import(&cluster, "txs", |block| if block >= 2990 { 0 } else { MAIN(block) }, HEX);
    join(&cluster, "logs", "txs");
    write(&cluster, "monday", 0..2985, REORGED, BYTES);
    write(&cluster, "tuesday", 2985..3000, REORGED, BYTES);
    cluster.ok("import logs monday");
    cluster.ok("import logs tuesday --append");
    cluster.run("run join.sql --into joined").exits(2).says("differ in blocks 2980:2990");
}

#[test]
fn a_second_chain_replaces_the_first_only_if_that_is_meant() {
    let cluster = Cluster::start("");
    import(&cluster, "ethereum", MAIN, BYTES);
    import(&cluster, "base", OTHER, HEX);
    cluster.ok("run ethereum.sql --into swaps --id first");
    cluster.ok("run base.sql --into staged");
    cluster.write("staged.sql", "select * from staged");
    let before: TableDetail = cluster.json("table swaps");
    for command in [
        "run base.sql --into swaps",
        "run base.sql --into swaps --dry-run",
        "run base.sql --into swaps --blocks 1000:2000 --skip-gaps --allow-shrink",
        "run staged.sql --into swaps",
        "publish staged --as swaps",
        "publish staged --as swaps --allow-shrink",
    ] {
        cluster.run(command).exits(2).says("another chain").says("--allow-other-chain");
    }
    assert_eq!(cluster.json::<TableDetail>("table swaps"), before);

    cluster.ok("run base.sql --into swaps --allow-other-chain --id meant");
    cluster.ok("run base.sql --into swaps");
    assert_eq!(cluster.numbers("swaps"), rows(0..3000, OTHER));
    cluster.ok("redo first --blocks 0:3000 --allow-other-chain");
    cluster.run("redo meant --blocks 0:3000").exits(2).says("another chain");
    cluster.ok("publish staged --as swaps --allow-other-chain");
    assert_eq!(cluster.numbers("swaps"), rows(0..3000, OTHER));
}

#[test]
fn two_chains_may_be_joined_and_united() {
    let cluster = Cluster::start("");
    import(&cluster, "ethereum", MAIN, BYTES);
    import(&cluster, "base", OTHER, BYTES);
    cluster.write(
        "pairs.sql",
        "select block_number, base.n from ethereum join base using (block_number)",
    );
    cluster.write(
        "all.sql",
        "select block_number, n from ethereum union all select block_number, n from base",
    );
    cluster.ok("run pairs.sql --into pairs");
    assert_eq!(cluster.numbers("pairs"), rows(0..3000, OTHER));
    cluster.ok("run ethereum.sql --into united");
    cluster.ok("run all.sql --into united");
    import(&cluster, "ethereum", REORGED, BYTES);
    cluster.ok("run all.sql --into united");
    cluster.run("run base.sql --into united").exits(2).says("made from `ethereum`");
    assert_eq!(cluster.numbers("united").len(), 6000);
}

#[test]
fn chain_ids_tell_chains_apart_where_there_are_no_hashes() {
    let cluster = Cluster::start("");
    let ids: [Column; 2] = [("chain_id", |_, _| 1), ("chain_id", |_, _| 8453)];
    for (name, id) in [("ethereum", ids[0]), ("again", ids[0]), ("base", ids[1])] {
        write_logs(&cluster, &format!("{name}/x__0_to_999"), &logs(0..1000, 1), &[id, N]);
        cluster.ok(&format!("import {name} {name}"));
        cluster.write(&format!("{name}.sql"), format!("select block_number, n from {name}"));
    }
    cluster.ok("run ethereum.sql --into swaps");
    cluster.ok("run again.sql --into swaps");
    cluster.run("run base.sql --into swaps").exits(2).says("chain IDs differ");
}

#[test]
fn each_chain_of_one_import_is_compared_by_itself() {
    let cluster = Cluster::start("");
    // Each block is in both imports, but from 2000 on it is of a different chain in each.
    for (name, ends) in [("logs", [3000, 2000]), ("txs", [2000, 3000])] {
        write(&cluster, &format!("{name}/chain=main/day=1"), 0..ends[0], MAIN, HEX);
        write(&cluster, &format!("{name}/chain=base/day=1"), 0..ends[1], OTHER, HEX);
    }
    import(&cluster, "reorged", REORGED, BYTES);
    for (logs, txs) in both_ways(&cluster, "logs").iter().zip(both_ways(&cluster, "txs")) {
        assert_eq!(cluster.json::<TableSummary>(&format!("import logs {logs}")).rows, 5000);
        cluster.ok(&format!("import txs {txs}"));
        join(&cluster, "logs", "txs");
        cluster.ok("run join.sql --into joined");
        assert_eq!(cluster.numbers("joined").len(), 4000);
        join(&cluster, "logs", "reorged");
        cluster.run("run join.sql --into forked").exits(2).says("blocks 2980:3000");
    }
}

#[test]
fn a_chain_id_that_is_an_events_argument_hides_no_fork_and_shows_no_second_chain() {
    let cluster = Cluster::start("");
    let (main, reorged): (Column, Column) =
        (("block_hash", |it, _| MAIN(it)), ("block_hash", |it, _| REORGED(it)));
    let ids: [Column; 3] =
        [("chain_id", |_, _| 1), ("chain_id", |it, _| 10 + it % 3), ("chain_id", |it, _| 10 + it)];
    for (name, columns) in
        [("logs", [ids[0], main, N]), ("few", [ids[1], main, N]), ("many", [ids[2], reorged, N])]
    {
        write_logs(&cluster, &format!("{name}/x__0_to_2999"), &logs(0..3000, 1), &columns);
        cluster.ok(&format!("import {name} {name}"));
        cluster.write(&format!("{name}.sql"), format!("select block_number, n from {name}"));
    }
    cluster.ok("run few.sql --into bridged");
    cluster.ok("run logs.sql --into bridged");
    join(&cluster, "logs", "many");
    cluster.run("run join.sql --into joined").exits(2).says("blocks 2980:3000");
}

//! No run mixes two forks, and one chain's rows replace another's only if that is meant.

mod option;
mod updates;
mod whole;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, Int64Array, RecordBatch, StringArray};
use rebundle_model::api::tables::{TableDetail, TableSummary};
use rebundle_testkit::{Cluster, write_parquet};

use super::incomplete::changes_nothing;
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
    cluster.run("run join.sql --into joined --blocks 2000:3000").exits(2).says("`--from-block`");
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
    cluster.run("run base.sql --into united").exits(2).says("the chain of `ethereum`");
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

/// With one log in each of these blocks.
fn import_logs(cluster: &Cluster, name: &str, blocks: Range<i64>, columns: &[Column]) {
    let file = format!("{name}/x__{}_to_{}", blocks.start, blocks.end - 1);
    write_logs(cluster, &file, &logs(blocks, 1), columns);
    cluster.ok(&format!("import {name} {name}"));
}

#[track_caller]
pub fn runs(cluster: &Cluster, sql: &str, into: &str) {
    cluster.write("f.sql", sql);
    cluster.ok(&format!("run f.sql --into {into}"));
}

#[track_caller]
fn needs_the_option(cluster: &Cluster, sql: &str, into: &str) {
    cluster.write("f.sql", sql);
    changes_nothing(cluster, &format!("run f.sql --into {into}"), into).says("--allow-other-chain");
    cluster.ok(&format!("run f.sql --into {into} --allow-other-chain --dry-run"));
}

/// Each has `logs`, `more` of those, `wide` ones with another column, and `blocks`.
fn two_chains() -> Cluster {
    with_two_chains("")
}

fn with_two_chains(options: &str) -> Cluster {
    let cluster = Cluster::start(options);
    let ids: [Column; 2] = [("chain_id", |_, _| 1), ("chain_id", |_, _| 8453)];
    let values: [Column; 2] = [N, ("n", |block, index| N.1(block, index) + 1)];
    for (chain, id, n) in itertools::izip!(["eth", "base"], ids, values) {
        let time = ("time", N.1);
        for (name, columns) in [
            ("logs", &[id, n][..]),
            ("more", &[id, n]),
            ("wide", &[id, n, time]),
            ("blocks", &[id, time]),
        ] {
            import_logs(&cluster, &format!("{chain}_{name}"), 0..1000, columns);
        }
    }
    cluster
}

fn union(tables: &[&str]) -> String {
    let arms = tables.iter().map(|it| format!("select block_number, chain_id, n from {it}"));
    Vec::from_iter(arms).join(" union all ")
}

/// Into `t`, by block.
fn upsert(from: &str) -> String {
    format!(
        "select * from {from} union all select * from t where not exists \
         (select 1 from {from} p where p.block_number = t.block_number)"
    )
}

#[test]
fn an_input_that_is_left_of_the_first_chain_does_not_let_a_second_take_its_place() {
    let cluster = two_chains();
    let join = |logs: &str, blocks: &str| {
        format!(
            "select block_number, l.chain_id, l.n from {logs} l left join {blocks} using (block_number)"
        )
    };
    runs(&cluster, &union(&["eth_logs"]), "t");
    needs_the_option(&cluster, &join("base_logs", "eth_blocks"), "t");
    runs(&cluster, &join("eth_logs", "eth_blocks"), "t");
    for logs in ["base_logs", "base_wide"] {
        needs_the_option(&cluster, &join(logs, "eth_blocks"), "t");
    }
    runs(&cluster, &union(&["eth_logs", "eth_more"]), "t");
    needs_the_option(&cluster, &union(&["base_logs", "eth_more"]), "t");

    for tables in [
        &["eth_logs"][..],
        &["eth_more", "base_logs"],
        &["eth_wide", "base_more"],
        &["eth_wide", "base_more", "eth_logs"],
        &["eth_wide", "base_more"],
    ] {
        runs(&cluster, &union(tables), "united");
    }
}

#[test]
fn an_update_may_add_a_second_chains_rows_or_columns_but_not_put_them_in_place_of_its_own() {
    let cluster = two_chains();
    runs(&cluster, &union(&["eth_logs"]), "t");
    runs(&cluster, &upsert("eth_more"), "t");
    needs_the_option(&cluster, &upsert("base_logs"), "t");
    for kind in ["left", "full", "inner"] {
        let patch = format!(
            "select t.block_number, t.chain_id, coalesce(p.n, t.n) as n \
             from t {kind} join base_wide p on p.block_number = t.block_number"
        );
        needs_the_option(&cluster, &patch, "t");
    }
    runs(&cluster, &union(&["t", "base_logs"]), "t");
    assert_eq!(cluster.numbers("t").len(), 2000);
    runs(
        &cluster,
        &upsert("base_more").replace("where p.", "where p.chain_id = t.chain_id and p."),
        "t",
    );

    for kind in ["left", "inner"] {
        runs(&cluster, &union(&["eth_logs"]), &format!("by_{kind}"));
        let bridge = format!(
            "select t.*, b.n as far from by_{kind} t {kind} join base_logs b \
             on t.block_number = b.block_number"
        );
        runs(&cluster, &bridge, &format!("by_{kind} --evolve-schema"));
    }
}

#[test]
fn a_chain_id_is_the_same_in_any_spelling() {
    let cluster = Cluster::start("");
    let text = |it: &str| Arc::new(StringArray::from(vec![it])) as ArrayRef;
    let bytes = |it: &[u8]| Arc::new(BinaryArray::from(vec![it])) as ArrayRef;
    let spellings = [
        ["1", "8453"].map(text),
        ["0x1", "0X02105"].map(text),
        ["1.0", " 8453.00"].map(text),
        ["eip155:1", "eip155:8453"].map(text),
        [&[1][..], &[0x21, 5]].map(bytes),
        [&b"1"[..], b"0x2105"].map(bytes),
        [BYTES(&[1]), BYTES(&[8453])],
    ];
    for (at, ids) in spellings.into_iter().enumerate() {
        let [ethereum, base] = ["ethereum", "base"].map(|it| format!("{it}{at}"));
        for (name, id) in [&ethereum, &base].into_iter().zip(ids) {
            let block: ArrayRef = Arc::new(Int64Array::from(vec![5]));
            let rows = RecordBatch::try_from_iter([("block_number", block), ("chain_id", id)]);
            write_parquet(&cluster.path(format!("{name}/x__0_to_999.parquet")), &rows.unwrap());
            cluster.ok(&format!("import {name} {name}"));
        }
        runs(&cluster, &format!("select block_number from {ethereum}"), "t");
        needs_the_option(&cluster, &format!("select block_number from {base}"), "t");
    }
}

#[test]
fn inputs_of_one_chain_id_that_share_only_a_few_differing_blocks_are_forks() {
    let cluster = Cluster::start("");
    let id: Column = ("chain_id", |_, _| 1);
    import_logs(&cluster, "logs", 0..3000, &[id, N, ("block_hash", |it, _| MAIN(it))]);
    import_logs(&cluster, "far", 0..3000, &[id, N, ("block_hash", |it, _| OTHER(it))]);
    let columns = [id, N, ("block_hash", |it, _| REORGED(it))];
    write_logs(&cluster, "rare/x__0_to_2999", &logs(2985..2990, 1), &columns);
    cluster.ok("import rare rare");
    let join = "select block_number, logs.n from logs join rare using (block_number, block_hash)";
    cluster.write("f.sql", join);
    cluster.run("run f.sql --into t").exits(2).says("different forks").says("2985:2990");
    cluster.ok("run f.sql --into t --allow-other-chain --dry-run");
    // Deposits from two chains to a third have the same ID.
    runs(&cluster, &union(&["logs", "far"]), "deposits");
}

#[test]
fn an_upsert_from_a_second_chain_is_refused_through_any_tables_but_a_union_is_not() {
    let cluster = two_chains();
    runs(&cluster, &union(&["eth_logs"]), "t");
    runs(&cluster, &upsert("base_logs"), "staged");
    runs(&cluster, &union(&["staged"]), "copied");
    runs(&cluster, &union(&["t"]), "draft");
    runs(&cluster, &upsert("base_logs").replace("from t ", "from draft t "), "of_draft");
    for table in ["staged", "copied", "of_draft"] {
        cluster.run(&format!("publish {table} --as t")).exits(2).says("--allow-other-chain");
        needs_the_option(&cluster, &union(&[table]), "t");
    }
    runs(&cluster, &union(&["t", "staged"]), "t --dry-run");

    runs(&cluster, &upsert("eth_more"), "patched");
    cluster.ok("publish patched --as t");
    runs(&cluster, &upsert("eth_more"), "patched");
    runs(&cluster, &union(&["patched", "base_logs"]), "united");
    cluster.ok("publish united --as t");
    assert_eq!(cluster.numbers("t").len(), 2000);

    let bridge = "select draft.*, b.n as far from draft join base_logs b \
                  on draft.block_number = b.block_number";
    runs(&cluster, bridge, "bridged");
    cluster.ok("publish bridged --as draft");
}

#[test]
fn another_dataset_of_the_first_chain_is_no_new_export_of_a_dropped_input() {
    let cluster = two_chains();
    let (eth, base): (Column, Column) = (("chain_id", |_, _| 1), ("chain_id", |_, _| 8453));
    for (name, columns, per_block) in [
        ("old", &[eth, N][..], 2),
        ("renamed", &[eth, N, ("gas", N.1)], 2),
        ("far", &[base, N, ("l1_fee", N.1)], 3),
        ("eth_timed", &[eth, N, ("time", N.1)], 3),
        ("base_timed", &[base, N, ("time", N.1)], 3),
    ] {
        write_logs(&cluster, &format!("{name}/x__0_to_999"), &logs(0..1000, per_block), columns);
        cluster.ok(&format!("import {name} {name}"));
    }
    runs(&cluster, &union(&["old"]), "t");
    let join = "select block_number, far.chain_id, n from far join eth_blocks using (block_number)";
    needs_the_option(&cluster, join, "t");
    runs(&cluster, &union(&["renamed", "far"]), "t");
    runs(&cluster, &union(&["old"]), "alike");
    runs(&cluster, &union(&["eth_timed", "base_timed"]), "alike");
}

#[test]
fn inputs_that_name_no_chain_and_agree_on_no_block_may_be_united() {
    let cluster = Cluster::start("");
    import_logs(&cluster, "logs", 0..3000, &[N, ("block_hash", |it, _| MAIN(it))]);
    let columns = [N, ("block_hash", |it, _| REORGED(it))];
    write_logs(&cluster, "rare/x__0_to_2999", &logs(2985..2990, 1), &columns);
    cluster.ok("import rare rare --blocks 0:3000");
    runs(&cluster, "select * from logs", "t");
    needs_the_option(&cluster, "select * from rare", "t");
    runs(&cluster, "select * from logs union all select * from rare", "t");
    assert_eq!(cluster.numbers("t").len(), 3005);
}

//! That a hash can serve as a key is found out by workers, once, and kept by the catalog.

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, Int64Array, RecordBatch};
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::DryRun;
use rebundle_model::plan::Splitting;
use rebundle_testkit::{Condition, Deployment, Layout, Link, Shell, eventually, write_parquet};

const JOIN: &str = "select l.block_number, t.n from logs l join txs t on l.tx_hash = t.tx_hash";

/// It has `logs` and `txs`, of two bundles each.
fn deployment() -> Deployment {
    with_rows_a_block(1)
}

/// So many has `logs`, all of the block's one transaction.
fn with_rows_a_block(rows: usize) -> Deployment {
    let layout = Layout {
        schedulers: 1,
        catalogs: 1,
        workers: 1,
        slots: 1,
        private_state: true,
        store: None,
    };
    let cluster = Deployment::start(Shell::default(), layout, |_| {});
    for (table, rows) in [("logs", rows), ("txs", 1)] {
        (0..2).for_each(|bundle| write_rows(&cluster, table, bundle, rows, |block| block));
        cluster.ok(&format!("import {table} {table} --allow-duplicates"));
    }
    cluster.write("join.sql", JOIN);
    cluster
}

/// One row for each block, with the hash of the block that `hash_of` gives.
fn write(cluster: &Deployment, table: &str, bundle: i64, hash_of: impl Fn(i64) -> i64) {
    write_rows(cluster, table, bundle, 1, hash_of);
}

fn write_rows(
    cluster: &Deployment,
    table: &str,
    bundle: i64,
    rows_a_block: usize,
    hash_of: impl Fn(i64) -> i64,
) {
    let blocks = bundle * 1000..(bundle + 1) * 1000;
    let rows = blocks.clone().flat_map(|block| std::iter::repeat_n(block, rows_a_block));
    let hashes =
        rows.clone().map(|block| [[0xff; 8], hash_of(block).to_be_bytes()].concat().repeat(2));
    let hashes: ArrayRef = Arc::new(BinaryArray::from_iter_values(hashes));
    let numbers: ArrayRef = Arc::new(Int64Array::from_iter_values(rows));
    let columns = [("block_number", numbers.clone()), ("n", numbers), ("tx_hash", hashes)];
    let name = format!("{table}/{}_to_{}.parquet", blocks.start, blocks.end - 1);
    write_parquet(&cluster.path(name), &RecordBatch::try_from_iter(columns).unwrap());
}

fn class(cluster: &Deployment) -> Splitting {
    cluster.json::<DryRun>("run join.sql --into new --dry-run").splitting
}

fn store(cluster: &Deployment) -> impl ObjectStore + use<> {
    rebundle_s3::connect(&cluster.client().connection().store).unwrap()
}

fn objects(cluster: &Deployment, part: &str) -> Vec<Path> {
    let all: Vec<_> = cluster.block_on(store(cluster).list(None).try_collect()).unwrap();
    all.into_iter().map(|it| it.location).filter(|it| it.as_ref().contains(part)).collect()
}

#[test]
fn hashes_are_read_by_workers_once_and_the_fact_outlasts_every_node() {
    let cluster = deployment();
    let is_control = |link: &Link| link.to == "store" && link.from != "worker-1";
    let refusal = Condition::Refuses(("GET", ".parquet"), ("403 Forbidden", "AccessDenied"));
    cluster.spoil(refusal, is_control);
    cluster.node("worker-1").kill();
    let run = cluster.spawn("run join.sql --into out");
    run.until_it_says("Waiting for workers to check the hashes of `logs`, `txs`");
    cluster.node("worker-1").start();
    run.finish().exits(0);
    assert_eq!(cluster.links.iter().map(|link| link.proxy.spoiled()).sum::<u64>(), 0);
    cluster.spoil(Condition::Healthy, |_| true);
    assert_eq!(cluster.numbers("out"), Vec::from_iter((0..2000).map(|block| (block, block))));

    cluster.node("worker-1").kill();
    for role in [Role::Catalog, Role::Scheduler] {
        let node = cluster.active(role);
        node.kill();
        node.start();
    }
    assert_eq!(class(&cluster), Splitting::Blocks);
}

#[test]
fn only_new_files_are_read_and_they_are_compared_with_the_old() {
    let cluster = deployment();
    assert_eq!(class(&cluster), Splitting::Blocks);
    let (old_files, old_segments) = (objects(&cluster, "uploads/"), objects(&cluster, "/hashes/"));
    write(&cluster, "logs", 2, |block| block);
    cluster.ok("import logs logs");
    write(&cluster, "txs", 2, |block| block.min(2998));
    cluster.ok("import txs txs");

    let hide = |from: &str, to: &str| {
        for file in &old_files {
            let [from, to] = [from, to].map(|suffix| Path::from(format!("{file}{suffix}")));
            let moved = async {
                let store = store(&cluster);
                store.put(&to, store.get(&from).await?.bytes().await?.into()).await?;
                store.delete(&from).await
            };
            cluster.block_on(moved).unwrap();
        }
    };
    hide("", ".hidden");
    let dry_run: DryRun = cluster.json("run join.sql --into out --blocks 2000:3000 --dry-run");
    assert_eq!(dry_run.splitting, Splitting::Never);
    hide(".hidden", "");
    assert_eq!(objects(&cluster, "/hashes/").len(), old_segments.len() + 2);
    cluster.ok("run join.sql --into out");
    let rows = cluster.numbers("out");
    assert_eq!((rows.len(), &rows[2998..]), (3000, &[(2998, 2998), (2998, 2999)][..]));

    write(&cluster, "logs", 3, |block| if block == 3500 { 7 } else { block });
    cluster.ok("import logs logs");
    let refused = cluster.run("run join.sql --into out --blocks 0:1000").exits(2);
    refused.says("0000000000000007 is in blocks 0:1000 and in 3000:4000");

    // The fact follows the version: the same names, without the files that repeated a hash.
    for table in ["logs", "txs"] {
        cluster.ok(&format!("import {table} {table} --only '0_*' --replace"));
    }
    assert_eq!(class(&cluster), Splitting::Blocks);
    assert_eq!(objects(&cluster, "/hashes/").len(), 2);
}

#[test]
fn a_lost_or_changed_segment_is_made_again() {
    let cluster = deployment();
    assert_eq!(class(&cluster), Splitting::Blocks);
    let [lost, changed] = &objects(&cluster, "/hashes/")[..] else { panic!("one for each table") };
    cluster.block_on(store(&cluster).delete(lost)).unwrap();
    cluster.block_on(store(&cluster).put(changed, vec![0; 50_000].into())).unwrap();
    write(&cluster, "logs", 2, |block| if block == 2500 { 7 } else { block });
    cluster.ok("import logs logs");
    let refused = cluster.run("run join.sql --into out --blocks 0:1000").exits(2);
    refused.says("is in blocks 0:1000 and in 2000:3000");
}

fn until_upkeeps(cluster: &Deployment, count: u32) {
    eventually("hashes are checked in the background", || {
        let metrics = cluster.metrics(cluster.active(Role::Catalog)).unwrap_or_default();
        metrics.contains(&format!("hash_upkeeps_total {count}\n")).then_some(()).ok_or(metrics)
    });
}

#[test]
fn large_imports_have_their_verdict_before_a_submit_and_again_after_an_append() {
    let cluster = with_rows_a_block(600);
    let without_a_worker = |upkeeps| {
        until_upkeeps(&cluster, upkeeps);
        cluster.node("worker-1").kill();
        let dry_run: DryRun = cluster.json("run join.sql --into out --blocks 0:1000 --dry-run");
        cluster.node("worker-1").start();
        dry_run.splitting
    };
    assert_eq!(without_a_worker(1), Splitting::Blocks);
    write(&cluster, "txs", 2, |block| block.min(2998));
    cluster.ok("import txs txs");
    assert_eq!(without_a_worker(2), Splitting::Never);

    write(&cluster, "logs", 2, |block| if block == 2500 { 7 } else { block });
    cluster.ok("import logs logs --allow-duplicates");
    until_upkeeps(&cluster, 3);
    let refused = cluster.run("run join.sql --into out --blocks 0:1000").exits(2);
    refused.says("is in blocks 0:1000 and in 2000:3000");
}

/// Appends a third bundle, and waits until the store has put off its segment.
fn hinder_upkeep(cluster: &Deployment, table: &str) {
    let refusal = Condition::Refuses(("PUT", "/hashes/"), ("503 Slow Down", "SlowDown"));
    cluster.spoil(refusal, |link| link.to == "store");
    write(cluster, table, 2, |block| block);
    cluster.ok(&format!("import {table} {table} --allow-duplicates"));
    eventually("upkeep is under way", || {
        let spoiled = cluster.links.iter().map(|link| link.proxy.spoiled()).sum::<u64>();
        (spoiled > 0).then_some(()).ok_or(spoiled)
    });
}

#[test]
fn a_submit_that_waits_behind_upkeep_is_told_that_there_is_no_worker() {
    let cluster = with_rows_a_block(600);
    assert_eq!(class(&cluster), Splitting::Blocks);
    hinder_upkeep(&cluster, "txs");
    cluster.node("worker-1").kill();
    let dry_run = cluster.spawn("run join.sql --into out --blocks 0:1000 --dry-run");
    dry_run.until_it_says("Waiting for a worker to check the files: none is connected");
    cluster.spoil(Condition::Healthy, |_| true);
    cluster.node("worker-1").start();
    dry_run.finish().exits(0);
}

#[test]
fn a_submit_does_not_wait_for_the_upkeep_of_a_table_that_it_does_not_read() {
    let cluster = with_rows_a_block(600);
    assert_eq!(class(&cluster), Splitting::Blocks);
    cluster.write("txs.sql", "select min(block_number) as block_number from txs group by tx_hash");
    let of_txs = || cluster.json::<DryRun>("run txs.sql --into new --dry-run").splitting;
    write(&cluster, "txs", 2, |block| block);
    cluster.ok("import txs txs");
    assert_eq!(of_txs(), Splitting::Blocks);

    hinder_upkeep(&cluster, "logs");
    // Its check needs the column's turn, but no worker. Without one, upkeep never ends.
    cluster.ok("import txs txs --only '[01]*' --replace");
    cluster.node("worker-1").kill();
    assert_eq!(of_txs(), Splitting::Blocks);
}

#[test]
fn upkeep_that_keeps_failing_is_tried_ever_more_seldom() {
    let cluster = with_rows_a_block(600);
    assert_eq!(class(&cluster), Splitting::Blocks);
    hinder_upkeep(&cluster, "txs");
    cluster.node("worker-1").kill();
    cluster.spoil(Condition::Healthy, |_| true);
    for file in objects(&cluster, "uploads/default/txs/") {
        cluster.block_on(store(&cluster).delete(&file)).unwrap();
    }
    cluster.node("worker-1").start();
    eventually("its pause has doubled", || {
        let log = cluster.node("catalog-1").log();
        (log.contains("rest=10s") && log.contains("rest=20s")).then_some(()).ok_or(log)
    });
}

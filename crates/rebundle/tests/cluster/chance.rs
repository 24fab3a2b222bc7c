//! A function that gives other rows each time that it runs still commits one set of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use rebundle_model::api::nodes::Role;
use rebundle_testkit::{Cluster, Signal, eventually, write_parquet};

const ROWS: i64 = 500;
/// They spread over the whole bundle, so that any half of its blocks has some.
const ROWS_PER_BLOCK: i64 = 2;
const BLOCKS_APART: i64 = 4;

/// Gives each row a `draw` and one to three `copies`, after hashing ten megabytes.
const DRAWS: &str = "select block_number, n, md5(repeat(uuid(), 300000)) as draw, \
    1 + cast(random() * 3 as bigint) as copies from numbers";

/// Runs `draws`, each row as often as its `copies` say, through a split and a lost lease. A span
/// that was committed twice would show two draws for a row, and a mixed one the wrong copies.
fn assert_one_draw_for_each(draws: &str, keys: i64) {
    let cluster = Cluster::start("--workers 2 --slots 1 --lease 3s");
    let column = |of: fn(i64) -> i64| Arc::new(Int64Array::from_iter_values((0..ROWS).map(of)));
    let blocks: ArrayRef = column(|n| n / ROWS_PER_BLOCK * BLOCKS_APART);
    let columns = [("block_number", blocks), ("n", column(|n| n))];
    let source = RecordBatch::try_from_iter(columns).unwrap();
    write_parquet(&cluster.path("numbers/0_to_999.parquet"), &source);
    cluster.ok("import numbers numbers");
    cluster.write("f.sql", format!("select *, unnest(range(copies)) as copy from ({draws})"));
    cluster.ok("run f.sql --into t --id r --detach");

    let paused = eventually("the bundle is split", || match &cluster.nodes(Role::Worker)[..] {
        [first, second] if first.busy_slots > 0 && second.busy_slots > 0 => Ok(first.pid),
        workers => Err(workers.to_vec()),
    });
    // Its slot goes on and uploads its own draws, which the worker reports when it wakes.
    cluster.signal(paused, Signal::STOP);
    let attempts = || cluster.status("r").bundles.unwrap()[0].attempts;
    eventually("its span is leased again", || Some(attempts()).filter(|n| *n > 2).ok_or(()));
    cluster.signal(paused, Signal::CONT);
    cluster.ok("wait r");

    let mut by_key: BTreeMap<i64, Vec<_>> = BTreeMap::new();
    for row in cluster.rows("t", &["n", "draw", "copies", "copy"]) {
        by_key.entry(row[0].parse().unwrap()).or_default().push(row);
    }
    assert!(by_key.keys().copied().eq(0..keys), "{:?}", by_key.keys());
    for rows in by_key.values() {
        let copy = |copy: usize| [&rows[0][..3], &[copy.to_string()]].concat();
        assert_eq!(*rows, Vec::from_iter((0..rows[0][2].parse().unwrap()).map(copy)));
    }
}

#[test]
fn random_rows_are_committed_once_through_a_split_and_a_retry() {
    assert_one_draw_for_each(DRAWS, ROWS);
}

#[test]
fn random_groups_are_committed_once_through_a_split_and_a_retry() {
    let groups = format!(
        "select block_number, block_number / {BLOCKS_APART} as n, max(draw) as draw, sum(copies) as copies \
         from ({DRAWS}) group by block_number"
    );
    assert_one_draw_for_each(&groups, ROWS / ROWS_PER_BLOCK);
}

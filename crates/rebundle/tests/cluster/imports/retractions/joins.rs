//! A join meets no two forks, though no hashes prove that there are two.

mod doubts;
mod reorgs;
mod shared_columns;
mod sparse;
mod updates;

use rebundle_testkit::Cluster;

use super::rows;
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

fn with_logs_and_blocks() -> Cluster {
    let cluster = Cluster::start("");
    for name in ["logs", "blocks"] {
        load(&cluster, name, (0, 2000), 9000, "");
    }
    runs(&cluster, &join("blocks"), "t");
    cluster
}

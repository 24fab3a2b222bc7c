//! Pairs of histories, one sound and one harmful, that give the same files and the same commands.

use rebundle_testkit::Cluster;

use crate::imports::chains::runs;
use crate::imports::write_query;

/// The blocks at which it has had its reorgs so far.
type Chain = &'static [u32];

/// Exports the `columns` of these `blocks` from each history's chain, and finds that the bytes are equal.
fn export(cluster: &Cluster, folder: &str, columns: &str, twins: [(Chain, &str); 2]) {
    let [sound, harmful] = twins.map(|(chain, blocks)| {
        let fork = |block| {
            let each = chain.iter().zip(1..);
            each.fold("0".into(), |old: String, (at, n)| {
                format!("case when {block} >= {at} then {n} else {old} end")
            })
        };
        let (own, parent) = (fork("b"), fork("b - 1"));
        let all = format!("select b, {own} as fork, {parent} as parent from range(1000) r(b)");
        let query = format!(
            "select b as block_number, 1 as chain_id, {columns} from ({all}) where {blocks}"
        );
        write_query(cluster, &format!("{folder}/x"), &query);
        std::fs::read(cluster.path(format!("{folder}/x.parquet"))).unwrap()
    });
    assert!(sound == harmful, "`{folder}` tells the histories apart");
}

/// The second chain's reorg has also orphaned blocks 490:500.
#[test]
fn an_append_does_not_show_where_its_fork_began() {
    let (cluster, columns) = (Cluster::start(""), "sha256(b || '/' || fork) as block_hash");
    export(&cluster, "old", columns, [(&[], "b < 500"); 2]);
    export(&cluster, "new", columns, [(&[500], "b >= 500"), (&[490], "b >= 500")]);
    cluster.ok("import logs old");
    cluster.ok("import logs new --append");
}

/// Each history has a value for each of its forks, and is exported on one of them.
fn export_forks(cluster: &Cluster, folder: &str, start: u32, twins: [(&[i64], usize); 2]) {
    let [sound, harmful] = twins.map(|(values, fork)| values[fork]);
    assert_eq!(sound, harmful, "`{folder}` tells the histories apart");
    export(cluster, folder, &format!("{sound} as n"), [(&[], &*format!("b >= {start}")); 2]);
}

/// `txs` and then `logs` take the same `--from-block`. The first history has both on its last fork. The
/// second has a reorg between their extractions, so that its true join is another. Returns the refresh's code.
fn refresh_after(sound_txs: &[i64], harmful_txs: &[i64]) -> i32 {
    let (cluster, [last, its_last]) =
        (Cluster::start(""), [sound_txs, harmful_txs].map(|it| it.len() - 1));
    assert_ne!(sound_txs[last], harmful_txs[its_last]);
    export_forks(&cluster, "old", 0, [(sound_txs, 0), (harmful_txs, 0)]);
    export_forks(&cluster, "txs", 990, [(sound_txs, last), (harmful_txs, its_last - 1)]);
    export(&cluster, "logs", "100 as n", [(&[], "b >= 990"); 2]);
    for name in ["txs", "logs"] {
        cluster.ok(&format!("import {name} old"));
    }
    runs(
        &cluster,
        "select block_number, logs.n + txs.n as n from logs join txs using (block_number)",
        "t",
    );
    for name in ["txs", "logs"] {
        cluster.ok(&format!("import {name} {name} --from-block 990"));
    }
    cluster.run("refresh t").code
}

#[test]
fn two_changed_sources_do_not_show_a_second_reorg_between_them() {
    assert_eq!(refresh_after(&[0, 7], &[0, 7, 8]), 0);
}

#[test]
fn unchanged_rows_do_not_show_that_they_were_extracted_after_a_reorg() {
    assert_eq!(refresh_after(&[0, 0], &[0, 7]), 1);
}

/// In the first history, the fork's first block is empty. In the second, block 490 stands, and the export lacks it.
/// So only the user's word lets it go.
#[test]
fn an_empty_block_before_a_fork_may_be_a_hole() {
    let (cluster, columns) = (Cluster::start(""), "sha256(b || '/' || fork) as block_hash");
    export(&cluster, "old", columns, [(&[], "b < 500"); 2]);
    export(
        &cluster,
        "new",
        columns,
        [(&[490], "b < 500 and fork = parent"), (&[491], "b < 500 and b <> 490")],
    );
    cluster.ok("import logs old");
    runs(&cluster, "select * from logs", "t");
    cluster.run("import logs new").exits(2).says("--replace");
    cluster.ok("run f.sql --into t").says("500 rows after");
    cluster.ok("import logs new --replace");
    cluster.ok("run f.sql --into t").says("499 rows after");
}

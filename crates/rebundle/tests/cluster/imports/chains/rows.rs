//! A table's rows stay of their chain, though a function that replaces them reads both chains.

use rebundle_testkit::Cluster;

use super::{import_logs, needs_the_option, runs, two_chains, union};
use crate::imports::source_versions::{Column, N};

/// `l`'s columns, with `r`'s `n` as their `time`.
fn join(l: &str, kind: &str, r: &str) -> String {
    format!(
        "select l.block_number, l.chain_id, l.n, r.n as time \
         from {l} l {kind} join {r} r on l.block_number = r.block_number"
    )
}

/// In place, through a table between, and by a publish.
#[track_caller]
pub(super) fn needs_it_every_way(cluster: &Cluster, sql: &str, into: &str) {
    needs_the_option(cluster, sql, into);
    runs(cluster, sql, "staged");
    needs_the_option(cluster, "select * from staged", into);
    cluster.run(&format!("publish staged --as {into}")).exits(2).says("--allow-other-chain");
    cluster.ok("drop staged");
}

#[test]
fn a_join_of_two_chains_is_not_flipped() {
    let cluster = two_chains();
    for kind in ["left", "inner", "full"] {
        let into = format!("by_{kind}");
        runs(&cluster, &join("eth_logs", kind, "base_logs"), &into);
        needs_it_every_way(&cluster, &join("base_logs", kind, "eth_logs"), &into);
        needs_the_option(&cluster, &join("base_more", "inner", "eth_more"), &into);
    }
    // Only the rows are Base's, and then only those that Ethereum's match.
    needs_the_option(&cluster, &join("eth_logs", "right", "base_logs"), "by_left");
    runs(&cluster, &union(&["eth_logs"]), "t");
    for kind in ["left semi", "inner"] {
        let sql = format!(
            "select l.block_number, l.chain_id, l.n from base_logs l {kind} join eth_logs r \
             on l.block_number = r.block_number"
        );
        needs_it_every_way(&cluster, &sql, "t");
    }

    let flipped = join("base_logs", "left", "eth_logs");
    runs(&cluster, &flipped, "by_left --allow-other-chain");
    runs(&cluster, &flipped, "by_left");
}

#[test]
fn a_union_loses_no_arm_that_it_still_reads_or_that_an_update_added() {
    let cluster = two_chains();
    runs(&cluster, &union(&["eth_logs", "base_logs"]), "t");
    for kind in ["left", "left semi", "inner"] {
        let sql = format!(
            "select l.block_number, l.chain_id, l.n from eth_logs l {kind} join base_logs r \
             on l.block_number = r.block_number"
        );
        needs_it_every_way(&cluster, &sql, "t");
    }
    let update = "select l.block_number, l.chain_id, l.n from base_logs l left semi join t \
                  on l.block_number = t.block_number";
    needs_the_option(&cluster, update, "t");

    runs(&cluster, &union(&["eth_logs"]), "grown");
    runs(&cluster, &union(&["grown", "base_wide"]), "grown");
    needs_it_every_way(&cluster, &union(&["eth_logs"]), "grown");
    runs(&cluster, &union(&["eth_logs", "base_wide"]), "grown");
}

#[test]
fn a_join_of_two_chains_may_be_edited_in_any_way_that_keeps_whose_rows_it_has() {
    let cluster = two_chains();
    let id: Column = ("chain_id", |_, _| 10);
    import_logs(&cluster, "third", 0..1000, &[id, N]);
    let reordered = "select l.block_number, l.chain_id, l.n, r.n as time \
                     from base_logs r join eth_logs l on l.block_number = r.block_number";
    let with_nulls = |from| format!("select *, cast(null as bigint) as time from ({from})");
    let inner = join("eth_logs", "inner", "base_logs");
    for sql in [
        &with_nulls(union(&["eth_logs"])),
        &join("eth_logs", "left", "base_logs"),
        &join("eth_more", "left", "base_more"),
        &inner,
        reordered,
        &inner.replace("r.n as", "r.n - l.n as"),
        &inner.replace("l.n,", "r.n,"),
        &inner,
        &join("eth_logs", "left", "base_logs"),
        &format!("{} union all select * from base_wide", with_nulls(union(&["eth_logs"]))),
        &with_nulls(union(&["base_logs", "eth_logs", "third"])),
    ] {
        runs(&cluster, sql, "t --allow-shrink");
    }
}

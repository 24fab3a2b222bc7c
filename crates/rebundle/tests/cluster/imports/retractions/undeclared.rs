//! A reorg is recorded however it arrives.

use rebundle_testkit::Cluster;

use super::{DAILY, rows, two_levels, write};
use crate::imports::chains::runs;

const FILE: &str = "logs/logs__0_to_3199.parquet";

fn replace(cluster: &Cluster, chain: &[Vec<(i64, i64)>]) {
    write(cluster, FILE, &chain.concat(), true);
    cluster.ok("import logs logs --replace");
}

#[test]
fn a_total_counts_no_two_forks_though_the_replaced_version_is_gone() {
    for blocks in ["2000:3000", "3000:"] {
        let cluster = Cluster::start("--retention 0s");
        replace(&cluster, &[rows(0..3200, 1, 0)]);
        runs(&cluster, "select block_number, n from logs", "a");
        replace(&cluster, &[rows(0..2995, 1, 0), rows(2995..3200, 1, 1)]);
        cluster.ok(&format!("run f.sql --into a --blocks {blocks}"));
        cluster.ok("gc");
        cluster.run("restore logs").exits(2).says("expired");
        cluster.write("sum.sql", "select sum(n) as n from a");
        cluster.run("run sum.sql --into total").exits(2).says("rebundle refresh a");
        cluster.ok("refresh a");
        cluster.ok("run sum.sql --into total");
    }
}

#[test]
fn an_equal_hash_ends_what_a_replacement_retracts() {
    let cluster = two_levels(FILE, true);
    replace(&cluster, &[rows(0..1500, 1, 0), rows(1500..1510, 1, 1), rows(1510..3200, 1, 0)]);
    runs(&cluster, "select sum(n) as n from a", "total");
    cluster.write("few.sql", "select block_number, n from logs where block_number < 1060");
    cluster.run("run few.sql --into a --blocks 1000:2000").exits(1).says("--allow-shrink");
}

#[test]
fn a_restore_retracts_the_fork_that_it_undoes() {
    let cluster = two_levels("logs/monday.parquet", false);
    let busier = (3100..3200).flat_map(|block| [(block, -block), (block, block)]);
    write(&cluster, "fork/fork.parquet", &Vec::from_iter(busier), false);
    for command in ["import logs fork --from-block 3100", DAILY, "restore logs", "refresh a"] {
        cluster.ok(command);
    }
    cluster.run("publish b --as a").exits(2).says("orphaned rows");
    cluster.ok(DAILY);
    assert!(cluster.numbers("b") == rows(0..3200, 1, 0));
}

#[test]
fn versions_that_a_retraction_joins_are_of_one_chain() {
    let cluster = Cluster::start("");
    replace(&cluster, &[rows(3100..3200, 1, 0)]);
    runs(&cluster, "select block_number, n from logs", "a");
    super::fork(&cluster, 3100);
    cluster.ok(DAILY);
    assert_eq!(cluster.numbers("a"), rows(3100..3200, 1, 1));
}

//! A replayed update is held to what a submit of it would find today.

use rebundle_testkit::numbers;

use super::DAILY;
use crate::with_numbers;

#[test]
fn an_update_reads_no_nulls_from_a_column_that_is_gone() {
    let cluster = with_numbers("", 1);
    cluster.write("tips.sql", "select block_number, n * 3 as n, n * 5 as tip from numbers");
    cluster
        .write("u.sql", "select block_number, f.tip as n from t join fees f using (block_number)");
    cluster.ok("run double.sql --into fees");
    cluster.ok("run tips.sql --into fees --evolve-schema --id tips");
    cluster.ok("run double.sql --into t");
    cluster.ok("run u.sql --into t --id update");
    cluster.ok("rollback tips");
    cluster.run(DAILY).exits(1).says("the update `update` cannot be replayed");
    assert_eq!(cluster.numbers("t"), numbers(0..1, |n| n * 5));
}

#[test]
fn a_check_on_an_updates_column_binds_the_last_step() {
    let cluster = with_numbers("", 1);
    cluster.write("u.sql", "select *, n + 1 as more from t");
    cluster.ok("run double.sql --into t");
    cluster.ok("run u.sql --into t --evolve-schema --check 'more < 40'");
    cluster.import_numbers("numbers", [1]);
    cluster.ok(DAILY);
    cluster.import_numbers("numbers", [2]);
    cluster.run(DAILY).exits(1).says("more < 40");
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 2));
}

#[test]
fn an_update_that_is_keyed_by_a_hash_is_replayed_until_two_bundles_share_one() {
    let cluster = with_numbers("", 1);
    let add = |block: u64, hash: u64, options: &str| {
        let sql =
            format!("select {block} as block_number, sha256({hash}::text) as tx_hash, 1 as n");
        cluster.ok(&format!("query '{sql}' --out l{block}.parquet"));
        let end = block + 1000;
        cluster.ok(&format!("import logs l{block}.parquet --blocks {block}:{end} {options}"));
    };
    add(0, 1, "");
    cluster.write("f.sql", "select * from logs");
    let sql = "select block_number, tx_hash, sum(n) over (partition by tx_hash) as n from t";
    cluster.write("u.sql", sql);
    cluster.ok("run f.sql --into t");
    cluster.ok("run u.sql --into t");
    add(1000, 2, "--append");
    cluster.ok("refresh t");
    add(2000, 2, "--append");
    cluster.run("refresh t").exits(1).says("it is keyed by a hash");
    assert_eq!(cluster.numbers("t"), [(0, 1), (1000, 1)]);
}

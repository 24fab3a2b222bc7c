//! The blocks of another chain neither hide a lag nor count as one.

use super::*;

#[test]
fn only_the_blocks_of_one_chain_are_compared() {
    let cluster = with_totals("", &[]);
    cluster.import_numbers("other", 0..5);
    for (import, chain) in [("numbers", 1), ("slow", 1), ("other", 8453)] {
        cluster.ok(&format!("declare {import} --chain {chain}"));
    }
    let largest = "select max(n) - 25 as bound from other";
    run(&cluster, largest, "--into bounds").exits(0);
    let sql = "select block_number, n from late join bounds on n > bound";
    run(&cluster, sql, "--into t --allow-other-chain").exits(0);
    cluster.import_numbers("slow", 0..4);
    cluster.import_numbers("other", 0..6);
    cluster.ok("refresh t");
    assert_eq!(cluster.numbers("t"), numbers(0..4, |n| n)[35..]);
}

/// Beside `late` of chain 1, `far` has six bundles of another chain.
fn with_another_chain(known: &[&str]) -> Cluster {
    let cluster = with_totals("", &[]);
    cluster.import_numbers("other", 0..6);
    cluster.ok("declare other --chain 8453");
    known.iter().for_each(|it| _ = cluster.ok(&format!("declare {it} --chain 1")));
    let far = "select block_number, -1 - n as n, -1 as k, '' as hash from other";
    run(&cluster, far, "--into far").exits(0);
    cluster
}

fn lag_in_an_arm(cluster: &Cluster, unions: &[&str]) {
    let tables = (0..unions.len()).map(|at| format!("t{at}")).collect_vec();
    for (table, union) in tables.iter().zip(unions) {
        let sql =
            union.replace("LATEST", "select x.block_number, x.n from late x join m on n = serial");
        let sql = sql.replace("FAR", "select block_number, n from far");
        run(cluster, &sql, &format!("--into {table}")).exits(0);
    }
    cluster.import_numbers("numbers", 0..4);
    keep_their_rows(cluster, &tables, "3000:4000");
    cluster.import_numbers("slow", 0..4);
    for table in &tables {
        cluster.ok(&format!("refresh {table}"));
        let latest = cluster.numbers(table).into_iter().filter(|it| it.1 >= 0).collect_vec();
        assert_eq!(latest, numbers(0..4, |n| n)[15..], "{table}");
    }
}

#[test]
fn a_longer_chain_hides_no_lag_inside_another_arm() {
    let cluster = with_another_chain(&["numbers", "slow"]);
    run(&cluster, "select * from late union all select * from far", "--into stored").exits(0);
    let unions = [
        "LATEST union all FAR",
        "select x.block_number, x.n from a x join late using (block_number) join m on x.n = serial union all FAR",
        "LATEST union all FAR union all select block_number, -1 from a",
        "LATEST union all FAR union all select block_number, -1 from late",
        "LATEST union all FAR where n not in (select serial from m)",
        "select block_number, n from stored left join m on n = serial where n < 0 or serial = n",
        "select block_number, n from stored join m on n = serial union all select block_number, -1 from stored",
    ];
    lag_in_an_arm(&cluster, &unions);
}

#[test]
fn a_total_of_an_unknown_chain_may_be_of_the_arm_that_lags() {
    lag_in_an_arm(&with_another_chain(&["slow"]), &["LATEST union all FAR"]);
}

#[test]
fn a_table_lags_in_its_arm_though_another_arm_has_all_of_its_import() {
    let cluster = with_another_chain(&["numbers"]);
    decode(&cluster, "numbers", "behind");
    cluster.import_numbers("numbers", 0..4);
    cluster.ok("refresh m");
    let arms = "union all select block_number, -1 from a union all select block_number, n from far";
    let sql = |join| format!("select block_number, n from behind x join m on {join} {arms}");
    run(&cluster, &sql("x.k = m.k"), "--into t").exits(0);
    run(&cluster, &sql("n = serial"), "--into t").exits(1).says("to blocks 3000:4000");
    cluster.ok("refresh behind");
    run(&cluster, &sql("n = serial"), "--into t").exits(0);
}

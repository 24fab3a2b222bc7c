//! A chain that gave a table only some columns overwrites no others.

use rebundle_testkit::{Cluster, python};

use super::{
    BYTES, MAIN, OTHER, import, needs_the_option, rows, runs, two_chains, union, upsert,
    with_two_chains,
};

/// Ethereum's rows of `left`, with Base's `n` as their `time`.
fn bridge(left: &str, kind: &str) -> String {
    format!(
        "select l.block_number, l.chain_id, l.n, b.n as time \
         from {left} l {kind} join base_logs b on l.block_number = b.block_number"
    )
}

#[track_caller]
fn assert_has_ethereum(cluster: &Cluster) {
    runs(cluster, "select block_number, n from t where chain_id = 1", "kept");
    assert_eq!(cluster.numbers("kept").len(), 1000);
}

#[test]
fn a_chain_that_gave_a_table_only_a_column_does_not_replace_its_rows() {
    let cluster = two_chains();
    runs(&cluster, &union(&["eth_logs"]), "t");
    runs(&cluster, &bridge("t", "left"), "t --evolve-schema");
    needs_the_option(&cluster, &upsert("base_wide"), "t");
    let patch = bridge("t", "left").replace("l.n,", "coalesce(b.n, l.n) as n,");
    needs_the_option(&cluster, &patch, "t");
    runs(&cluster, &upsert("base_wide"), "staged");
    cluster.run("publish staged --as t").exits(2).says("--allow-other-chain");
    needs_the_option(&cluster, "select * from staged", "t");

    // The join's own column may be computed again, in place or staged.
    runs(&cluster, &bridge("t", "left").replace("b.n as", "b.n - l.n as"), "t");
    runs(&cluster, &bridge("t", "left"), "again");
    cluster.ok("publish again --as t");
    runs(&cluster, &upsert(&format!("({})", bridge("eth_more", "left"))), "t");
    runs(&cluster, "select block_number, chain_id, n + 1 as n, time from t", "t");
    needs_the_option(&cluster, &upsert("base_wide"), "t");
    assert_has_ethereum(&cluster);
}

#[test]
fn nor_does_one_that_was_joined_by_a_plain_run_or_in_a_table_between() {
    let cluster = two_chains();
    for kind in ["left", "inner"] {
        runs(&cluster, &bridge("eth_logs", kind), "t");
        needs_the_option(&cluster, &upsert("base_wide"), "t");
    }
    runs(&cluster, &bridge("eth_logs", "left"), "stage");
    let filtered = "select * from eth_wide where n in (select n from base_logs b \
                    where b.block_number = eth_wide.block_number)";
    let totals = "select block_number, max(chain_id) as chain_id, count(*) as n, max(time) as time \
                  from stage group by block_number";
    for sql in ["select * from stage", filtered, totals] {
        runs(&cluster, sql, "t");
        needs_the_option(&cluster, &upsert("base_wide"), "t");
    }
    assert_has_ethereum(&cluster);
}

#[test]
fn a_union_takes_upserts_from_each_chain() {
    let cluster = two_chains();
    let arms = "select block_number, 1 as chain_id, n, time from eth_wide \
                union all select block_number, 8453, n, time from base_wide";
    runs(&cluster, arms, "both_chains");
    runs(&cluster, "select * from both_chains", "t");
    for from in ["eth_wide", "base_wide", "eth_wide"] {
        let keyed = upsert(from).replace("where p.", "where p.chain_id = t.chain_id and p.");
        runs(&cluster, &keyed, "t");
    }
    runs(&cluster, "select * from both_chains where n >= 0", "t");
    let keyed = upsert("base_wide").replace("where p.", "where p.chain_id = t.chain_id and p.");
    runs(&cluster, &keyed, "t");
    assert_eq!(cluster.numbers("t").len(), 2000);
    assert_has_ethereum(&cluster);
}

#[test]
fn a_chain_that_was_meant_to_give_rows_needs_the_option_once() {
    let cluster = two_chains();
    runs(&cluster, &bridge("eth_logs", "left"), "t");
    let keyed = upsert("base_wide").replace("where p.", "where p.chain_id = t.chain_id and p.");
    runs(&cluster, &keyed, "t --allow-other-chain");
    runs(&cluster, &keyed, "t");
    assert_has_ethereum(&cluster);
}

#[test]
fn a_python_function_of_two_chains_is_known_to_have_rows_of_neither() {
    let cluster = with_two_chains(&format!("--python {}", python()));
    cluster.write("first.py", "def transform_bundle(eth_wide, base_logs): return eth_wide");
    cluster.ok("run first.py --from eth_wide --from base_logs --into t");
    needs_the_option(&cluster, &upsert("base_wide"), "t");

    // Each arm of this union is of one chain, whichever of its inputs gave the values.
    for chain in ["eth", "base"] {
        let code = format!("def transform_bundle({chain}_wide, {chain}_logs): return {chain}_wide");
        cluster.write("f.py", code);
        cluster.ok(&format!("run f.py --from {chain}_wide --from {chain}_logs --into {chain}"));
    }
    runs(&cluster, "select * from eth union all select * from base", "t");
    let keyed = upsert("base").replace("where p.", "where p.chain_id = t.chain_id and p.");
    runs(&cluster, &keyed, "t");
    assert_has_ethereum(&cluster);
}

#[test]
fn an_update_of_a_union_of_two_chains_needs_a_key_that_tells_them_apart() {
    let cluster = Cluster::start("");
    import(&cluster, "ethereum", MAIN, BYTES);
    import(&cluster, "base", OTHER, BYTES);
    cluster.write("f.sql", "select * from ethereum union all select * from base");
    cluster.ok("run f.sql --into t");
    let before = cluster.numbers("t");
    let upsert = |key| {
        format!("select * from base union all select t.* from t left anti join base using ({key})")
    };
    let overwrite = "select block_number, t.block_hash, coalesce(b.n, t.n) as n \
                     from t left join base b using (block_number)";
    for sql in [&upsert("block_number"), overwrite] {
        cluster.write("f.sql", sql);
        cluster.run("run f.sql --into t").exits(2).says("only by their positions");
    }
    cluster.write("f.sql", upsert("block_number, block_hash"));
    cluster.ok("run f.sql --into t");
    assert!(cluster.numbers("t") == before);
    cluster.write("f.sql", upsert("block_number"));
    cluster.ok("run f.sql --into t --allow-other-chain");
    assert_eq!(cluster.numbers("t"), rows(0..3000, OTHER));
}

#[test]
fn only_a_chain_a_hash_or_a_label_in_its_key_lets_an_update_into_a_union_of_two_chains() {
    let cluster = with_two_chains(&format!("--python {}", python()));
    let arm = |chain| format!("select block_number, '{chain}' as side, n from {chain}_logs");
    runs(&cluster, &arm("base"), "base");
    runs(&cluster, &format!("{} union all {}", arm("eth"), arm("base")), "t");
    let keyed =
        |key| upsert("base").replace("where p.", &format!("where p.{key} = t.{key} and p."));
    needs_the_option(&cluster, &keyed("n"), "t");
    runs(&cluster, &keyed("n"), "staged");
    cluster.run("publish staged --as t").exits(2).says("--allow-other-chain");
    cluster.write("f.py", "def transform_bundle(t, base): return base");
    cluster.run("run f.py --from t --from base --into t").exits(2).says("--allow-other-chain");
    runs(&cluster, &keyed("side"), "t");
    assert_eq!(cluster.numbers("t").len(), 2000);
}

#[test]
fn a_column_that_one_chain_of_a_union_gave_may_be_corrected() {
    let cluster = two_chains();
    runs(&cluster, &union(&["eth_logs", "base_logs"]), "t");
    runs(&cluster, &bridge("t", "left"), "t --evolve-schema");
    for time in ["b.n * 2 as", "b.n * l.n as", "b.n + l.n as"] {
        runs(&cluster, &bridge("t", "left").replace("b.n as", time), "t");
    }
    assert_has_ethereum(&cluster);
}

#[test]
fn neither_a_label_nor_a_hash_that_both_chains_have_tells_them_apart() {
    let cluster = two_chains();
    let arm = |chain, side| {
        format!("select block_number, chain_id, '{side}' as side, n as code_hash from {chain}_logs")
    };
    runs(&cluster, &arm("base", "in"), "base");
    runs(
        &cluster,
        &[arm("eth", "in"), arm("eth", "out"), arm("base", "in")].join(" union all "),
        "t",
    );
    for key in ["side", "code_hash"] {
        let sql = upsert("base").replace("where p.", &format!("where p.{key} = t.{key} and p."));
        needs_the_option(&cluster, &sql, "t");
    }
}

//! A function of two chains that does not show whose rows it returns is repeated freely, and changed only
//! with the option.

use rebundle_testkit::python;

use super::rows::needs_it_every_way;
use super::{needs_the_option, runs, two_chains, union, upsert, with_two_chains};

#[test]
fn a_join_of_two_chains_is_not_flipped_in_python() {
    let cluster = with_two_chains(&format!("--python {}", python()));
    let run = |l: &str, r: &str, into: &str| {
        let code = format!(
            "def transform_bundle({l}, {r}):\n    \
             left = {l}.read_all().select(['block_number', 'chain_id'])\n    \
             right = {r}.read_all().select(['block_number'])\n    \
             return left.join(right, 'block_number').rename_columns(['block_number', 'n'])\n"
        );
        cluster.write("f.py", code);
        cluster.run(&format!("run f.py --from {l} --from {r} --into {into}"))
    };
    run("eth_logs", "base_logs", "t").exits(0);
    run("eth_logs", "base_logs", "t").exits(0);
    run("base_logs", "eth_logs", "t").exits(2).says("--allow-other-chain");
    let sql = "select block_number, l.chain_id as n from base_logs l \
               left join eth_logs using (block_number)";
    needs_the_option(&cluster, sql, "t");
    assert_eq!(cluster.numbers("t"), Vec::from_iter((0..1000).map(|it| (it, 1))));

    run("eth_logs", "eth_more", "one").exits(0);
    run("eth_more", "eth_logs", "one").exits(0);
    runs(&cluster, "select block_number, n from eth_logs", "plain");
    run("base_logs", "eth_logs", "plain").exits(2).says("--allow-other-chain");
}

#[test]
fn an_inner_join_of_two_chains_with_only_totals_is_not_flipped() {
    let cluster = two_chains();
    let totals = |l: &str, r: &str| {
        format!(
            "select block_number, sum(l.chain_id) as n from {l} l join {r} r using (block_number) \
             group by block_number"
        )
    };
    for into in ["t", "t", "again"] {
        runs(&cluster, &totals("eth_logs", "base_logs"), into);
    }
    runs(&cluster, "select * from again", "t");
    cluster.ok("publish again --as t");
    runs(&cluster, "select block_number, n + 1 as n from t", "t");
    needs_it_every_way(&cluster, &totals("base_logs", "eth_logs"), "t");
    for into in ["t --allow-other-chain", "t"] {
        runs(&cluster, &totals("base_logs", "eth_logs"), into);
    }
}

#[test]
fn an_upsert_over_the_imports_of_two_chains_replaces_nothing() {
    let cluster = two_chains();
    runs(&cluster, &union(&["eth_logs"]), "t");
    needs_it_every_way(&cluster, &upsert("base_logs").replace("from t ", "from eth_logs t "), "t");
    for kind in ["left", "full"] {
        let sql = format!(
            "select coalesce(e.block_number, b.block_number) as block_number, \
             coalesce(b.chain_id, e.chain_id) as chain_id, coalesce(b.n, e.n) as n \
             from eth_logs e {kind} join base_logs b on e.block_number = b.block_number"
        );
        needs_the_option(&cluster, &sql, "t");
    }
    let both = union(&["eth_logs", "base_logs"]);
    let latest = format!(
        "select * from ({both}) \
         qualify row_number() over (partition by block_number order by chain_id desc) = 1"
    );
    needs_the_option(&cluster, &latest, "t");

    // The chains do not meet where each arm has a join of its own.
    let arms = ["eth", "base"].map(|it| {
        format!(
            "select l.* from {it}_logs l left join {it}_blocks b on l.block_number = b.block_number"
        )
    });
    runs(&cluster, &arms.join(" union all "), "t");
}

//! A chain that comes to a table takes none of its rows, and one that is there is not left out.

use rebundle_testkit::python;

use super::*;

/// In place, through a table between, and by a publish.
#[track_caller]
pub(super) fn needs_it_every_way(cluster: &Cluster, sql: &str, into: &str) {
    needs_the_option(cluster, sql, into);
    runs(cluster, sql, "staged");
    needs_the_option(cluster, "select * from staged", into);
    changes_nothing(cluster, &format!("publish staged --as {into}"), into)
        .says("--allow-other-chain");
    cluster.ok("drop staged");
}

#[test]
fn a_chain_that_comes_takes_no_rows_however_the_two_meet() {
    let cluster = with_two_chains(&format!("--python {}", python()));
    runs(&cluster, &union(&["eth_logs"]), "t");
    let from_base = |kind| {
        format!(
            "select l.block_number, l.chain_id, l.n from base_logs l {kind} join eth_logs r \
             on l.block_number = r.block_number"
        )
    };
    let latest = format!(
        "select * from ({}) qualify row_number() over (partition by block_number order by chain_id desc) = 1",
        union(&["eth_logs", "base_logs"])
    );
    let upsert = upsert("base_logs").replace("from t ", "from eth_logs t ");
    for sql in [from_base("left semi"), from_base("inner"), latest, upsert] {
        needs_it_every_way(&cluster, &sql, "t");
    }
    cluster.write("f.py", "def transform_bundle(eth_logs, base_logs): return base_logs");
    let command = "run f.py --from eth_logs --from base_logs --into t";
    changes_nothing(&cluster, command, "t").says("--allow-other-chain");
    cluster.ok(&format!("{command} --allow-other-chain"));
    cluster.ok(command);
    assert_eq!(cluster.numbers("t")[0], (0, 1));
}

#[test]
fn a_union_loses_no_chain_that_an_update_added() {
    let cluster = two_chains();
    runs(&cluster, &union(&["eth_logs"]), "t");
    runs(&cluster, &union(&["t", "base_wide"]), "t");
    needs_it_every_way(&cluster, &union(&["eth_logs"]), "t");
    runs(&cluster, &union(&["eth_logs", "base_wide"]), "t");
    for from in ["eth_more", "base_more"] {
        runs(
            &cluster,
            &upsert(from).replace("where p.", "where p.chain_id = t.chain_id and p."),
            "t",
        );
    }
    assert_eq!(cluster.numbers("t").len(), 2000);
}

#[test]
fn an_upsert_from_one_chain_of_a_union_takes_no_rows_of_the_other() {
    let cluster = two_chains();
    runs(&cluster, &union(&["eth_logs", "base_logs"]), "t");
    needs_it_every_way(&cluster, &upsert("base_logs"), "t");
    runs(
        &cluster,
        &upsert("base_logs").replace("where p.", "where p.chain_id = t.chain_id and p."),
        "t",
    );
    runs(&cluster, "select block_number, chain_id, n + 1 as n from t", "t");
    assert_eq!(cluster.numbers("t").len(), 2000);
}

#[test]
fn a_declared_chain_counts_as_a_known_one() {
    let cluster = Cluster::start("");
    for (name, id) in [("ethereum", 1), ("base", 8453)] {
        import_logs(&cluster, name, 0..1000, &[N]);
        cluster.ok(&format!("declare {name} --chain {id}"));
    }
    runs(&cluster, "select * from ethereum union all select * from base", "t");
    needs_it_every_way(&cluster, "select * from base", "t");
}

#[test]
fn a_union_of_two_chains_totals_is_refreshed_as_either_grows() {
    let cluster = two_chains();
    for chain in ["eth", "base"] {
        let total = format!("select chain_id, count(*) as n from {chain}_logs group by 1");
        runs(&cluster, &total, &format!("{chain}_total"));
    }
    runs(&cluster, "select * from eth_total union all select * from base_total", "totals");
    let ids: [Column; 2] = [("chain_id", |_, _| 1), ("chain_id", |_, _| 8453)];
    for (chain, id, totals) in [("eth", ids[0], "2000\n1000"), ("base", ids[1], "2000\n2000")] {
        write_logs(
            &cluster,
            &format!("{chain}_later/x__1000_to_1999"),
            &logs(1000..2000, 1),
            &[id, N],
        );
        cluster.ok(&format!("import {chain}_logs {chain}_later --append"));
        cluster.ok(&format!("refresh {chain}_logs --downstream"));
        let found = cluster.ok("query --csv 'select n from totals order by chain_id'").stdout;
        assert_eq!(found, format!("n\n{totals}\n"));
    }
}

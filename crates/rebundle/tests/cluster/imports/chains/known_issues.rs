//! Edits by which one chain's rows give way to another's, and which no record tells from sound ones.

use rebundle_testkit::{Cluster, python};

use super::{runs, two_chains, union, upsert, with_two_chains};

#[track_caller]
fn assert_is_refused(cluster: &Cluster, run: &str) {
    let was = cluster.numbers("t");
    assert_eq!(was.len(), 1000);
    cluster.run(&format!("run {run} --into t"));
    assert!(cluster.numbers("t") == was, "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_join_of_two_chains_is_not_flipped_in_python() {
    let cluster = with_two_chains(&format!("--python {}", python()));
    for (file, l, r) in [("first", "eth", "base"), ("flipped", "base", "eth")] {
        let code = format!(
            "def transform_bundle(eth_logs, base_logs):\n    \
             left = {l}_logs.read_all().select(['block_number', 'chain_id'])\n    \
             right = {r}_logs.read_all().select(['block_number'])\n    \
             return left.join(right, 'block_number').rename_columns(['block_number', 'n'])\n"
        );
        cluster.write(&format!("{file}.py"), code);
    }
    cluster.ok("run first.py --from eth_logs --from base_logs --into t");
    assert_is_refused(&cluster, "flipped.py --from eth_logs --from base_logs");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_an_inner_join_of_two_chains_with_only_totals_is_not_flipped() {
    let cluster = two_chains();
    let totals = |l: &str, r: &str| {
        format!(
            "select block_number, sum(l.chain_id) as n from {l} l join {r} r using (block_number) \
             group by block_number"
        )
    };
    runs(&cluster, &totals("eth_logs", "base_logs"), "t");
    cluster.write("f.sql", totals("base_logs", "eth_logs"));
    assert_is_refused(&cluster, "f.sql");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_an_upsert_over_the_imports_of_two_chains_replaces_nothing() {
    let cluster = two_chains();
    let chains = |rows: String| format!("select block_number, chain_id as n from ({rows})");
    runs(&cluster, &chains(union(&["eth_logs"])), "t");
    cluster.write("f.sql", chains(upsert("base_logs").replace("from t ", "from eth_logs t ")));
    assert_is_refused(&cluster, "f.sql");
}

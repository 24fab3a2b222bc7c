//! Nothing records whether a second chain gave a table rows, or only columns.

use crate::imports::chains::{runs, two_chains, union, upsert};

#[test]
#[should_panic(expected = "known issue")]
fn a_chain_that_gave_a_table_only_a_column_does_not_replace_its_rows() {
    let cluster = two_chains();
    runs(&cluster, &union(&["eth_logs"]), "t");
    let bridge =
        "select t.*, b.n as time from t left join base_logs b on t.block_number = b.block_number";
    runs(&cluster, bridge, "t --evolve-schema");
    cluster.write("f.sql", upsert("base_wide"));
    cluster.run("run f.sql --into t");
    runs(&cluster, "select block_number, n from t where chain_id = 1", "kept");
    assert_eq!(cluster.numbers("kept").len(), 1000, "known issue: the first chain's rows are gone");
}

//! `--allow-other-chain` answers for the chains that come or go, and for no other.

use super::*;
use crate::imports::incomplete::{export, rows_of};
use crate::imports::write_query;

fn with_two_ids() -> Cluster {
    with_two_ids_and("")
}

fn with_two_ids_and(options: &str) -> Cluster {
    let cluster = Cluster::start(&format!("--workers 1 {options}"));
    for (name, id) in [("eth", 1), ("base", 8453)] {
        export(&cluster, name, 0..2000, &format!("i as log_index, {id} as chain_id"));
    }
    cluster
}

#[test]
fn the_chain_that_stays_moves_to_no_short_export() {
    let cluster = with_two_ids();
    let short =
        "select * from eth where log_index = 0 or block_number < 1500 order by block_number";
    write_query(&cluster, "short/data", short);
    cluster.ok("import short short");
    let (one, both) = ("select * from $", "select * from $ union all select * from base");
    for (table, old, new) in [("gains", one, both), ("drops", both, one)] {
        runs(&cluster, &old.replace('$', "eth"), table);
        cluster.write("f.sql", new.replace('$', "short"));
        let command = format!("run f.sql --into {table} --allow-other-chain");
        changes_nothing(&cluster, &command, table).says("`short` may be a second export of `eth`");
        runs(&cluster, &new.replace('$', "eth"), &format!("{table} --allow-other-chain"));
        let rows =
            [new.replace('$', "eth"), one.replace('$', table)].map(|it| rows_of(&cluster, &it));
        assert!(rows[0] == rows[1]);
    }
}

#[test]
fn a_flipped_join_needs_the_option_once_and_not_again_below() {
    for key in ["a.block_number = b.block_number", "a.block_number = b.log_index + 5000"] {
        let cluster = with_two_ids();
        let join = |a, b| {
            format!("select a.* from {a} a left join {b} b on {key} and a.log_index = b.log_index")
        };
        runs(&cluster, &join("eth", "base"), "t");
        runs(&cluster, "select * from t", "below");
        runs(&cluster, &format!("{} where a.block_number > 5", join("eth", "base")), "t");
        runs(&cluster, &join("base", "eth"), "draft");
        for command in ["run f.sql --into t", "publish draft --as t"] {
            changes_nothing(&cluster, command, "t").exits(2).says("would lose the chain of `eth`");
        }
        cluster.ok("run f.sql --into t --allow-other-chain");
        cluster.ok("refresh below");
        assert!(
            rows_of(&cluster, "select * from below") == rows_of(&cluster, "select * from base")
        );
    }
}

#[test]
fn a_flipped_source_of_a_python_function_needs_the_option_once() {
    let cluster = with_two_ids_and(&format!("--python {}", rebundle_testkit::python()));
    let join =
        |a, b| format!("select a.* from {a} a left join {b} b using (block_number, log_index)");
    let write = |sql: &str| {
        let rest = "BATCH_ROWS = 65536\ndef transform(batch): return batch";
        cluster.write("f.py", format!("SOURCE = '{sql}'\n{rest}"));
    };
    runs(&cluster, &join("eth", "base"), "sql");
    for edit in ["", " where block_number > 5"] {
        write(&(join("eth", "base") + edit));
        cluster.ok("run f.py --into t");
    }
    runs(&cluster, "select * from t", "below");
    write(&join("base", "eth"));
    cluster.ok("run f.py --into draft");
    for (command, table) in
        [("run f.py --into t", "t"), ("publish draft --as t", "t"), ("run f.py --into sql", "sql")]
    {
        changes_nothing(&cluster, command, table).exits(2).says("would lose the chain of `eth`");
    }
    cluster.ok("run f.py --into t --allow-other-chain");
    cluster.ok("refresh below");
    assert!(rows_of(&cluster, "select * from below") == rows_of(&cluster, "select * from base"));
}

/// Either function may return any of the rows that it is given.
#[test]
fn known_issue_a_flipped_join_in_python_itself_is_not_seen() {
    let cluster = with_two_ids_and(&format!("--python {}", rebundle_testkit::python()));
    for chain in ["eth", "base"] {
        cluster.write("f.py", format!("def transform_bundle(eth, base): return {chain}"));
        cluster.ok("run f.py --from eth --from base --into t");
        let [found, expected] =
            ["t", chain].map(|it| rows_of(&cluster, &format!("select * from {it}")));
        assert!(found == expected);
    }
}

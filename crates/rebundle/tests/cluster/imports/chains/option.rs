//! `--allow-other-chain` answers for the chains that come or go, and for no other.

use super::*;
use crate::imports::incomplete::{export, rows_of};
use crate::imports::write_query;

fn with_two_ids() -> Cluster {
    let cluster = Cluster::start("--workers 1");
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

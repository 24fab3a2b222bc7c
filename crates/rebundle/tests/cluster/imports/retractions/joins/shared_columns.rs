//! A column that two imports share tells two reorgs from one block apart.

use rebundle_testkit::Cluster;

use super::{export, load, reorged, waits_for, with_a_join};
use crate::imports::chains::runs;
use crate::imports::retractions::rows;
use crate::imports::write_query;

#[test]
fn a_shared_column_tells_two_reorgs_of_the_same_blocks_apart() {
    // Whichever has the later fork, the user extracts the one that the hint names.
    for (forks, hinted) in [(["fork", "next"], &["logs"][..]), (["next", "fork"], &["logs", "txs"])]
    {
        let cluster = with_a_join();
        export(&cluster, "next", (1990, 1), 2);
        cluster.ok(&format!("import logs {} --from-block 1990", forks[0]));
        cluster.ok(&format!("import txs {} --from-block 1990", forks[1]));
        for name in hinted {
            waits_for(&cluster, name, 1990);
            assert!(cluster.numbers("t") == rows(0..2000, 1, 0));
            cluster.ok(&format!("import {name} next --from-block 1990"));
        }
        cluster.ok("refresh t");
        assert!(cluster.numbers("t") == [rows(0..1990, 1, 0), rows(1990..2000, 1, 2)].concat());
    }
}

#[test]
fn two_imports_at_once_are_compared_as_if_one_came_first() {
    for _ in 0..3 {
        let cluster = with_a_join();
        export(&cluster, "next", (1990, 1), 2);
        let imports = ["logs fork", "txs next"]
            .map(|it| cluster.spawn(&format!("import {it} --from-block 1990")));
        for import in imports {
            import.finish().exits(0);
        }
        cluster.run("refresh t").exits(1).says("a column that both have differs");
        assert!(cluster.numbers("t") == rows(0..2000, 1, 0));
    }
}

/// The code of a join's refresh, once `logs` has taken the first fork and `txs` this one. A log has one of the
/// 200 values that `txs` has for its block in that `column`.
fn refresh_with_transactions_of(fork: i64, column: &str) -> i32 {
    let cluster = Cluster::start("");
    for (start, forks, options) in [(0, [0, 0], ""), (1990, [1, fork], "--from-block 1990")] {
        for (name, column, step, fork) in
            [("logs", "tx", 9, forks[0]), ("txs", column, 1, forks[1])]
        {
            let query = format!(
                "select b as block_number, (b * 200 + i) * 10 + {fork} as {column}, b * {step} as value, 1 as chain_id \
                 from range({start}, 2000) r(b), range(0, 200, {step}) s(i) order by 1"
            );
            write_query(&cluster, &format!("{name}{start}/x__{start}_to_1999"), &query);
            cluster.ok(&format!("import {name} {name}{start} {options}"));
        }
        if start == 0 {
            let on = format!("l.block_number = x.block_number and l.tx = x.{column}");
            runs(&cluster, &format!("select l.* from logs l join txs x on {on}"), "t");
        }
    }
    cluster.run("refresh t").code
}

#[test]
fn logs_may_have_only_some_of_their_forks_transactions() {
    assert_eq!([1, 2].map(|fork| refresh_with_transactions_of(fork, "tx")), [0, 1]);
}

/// Nothing can tell them apart.
#[test]
fn two_reorgs_from_one_block_without_a_shared_column_are_taken_for_one() {
    assert_eq!(refresh_with_transactions_of(2, "id"), 0);
}

#[test]
fn a_fork_may_have_the_first_transaction_without_a_log() {
    let cluster = with_a_join();
    let query = "select b as block_number, b * 10 + i as n, 1 as chain_id \
                 from range(1990, 2000) r(b), range(1, 3) s(i) order by 1";
    write_query(&cluster, "more/x__1990_to_1999", query);
    cluster.ok("import logs fork --from-block 1990");
    cluster.ok("import txs more --from-block 1990");
    cluster.ok("refresh t");
    assert!(cluster.numbers("t") == reorged());
}

#[test]
fn a_shared_column_may_have_its_first_exception_in_a_reorg_if_the_user_says_so() {
    let cluster = with_a_join();
    load(&cluster, "logs", (1990, 2000), 1990, "--from-block 1990");
    load(&cluster, "txs", (1990, 2000), 1991, "--from-block 1990");
    let refused = cluster.run("refresh t").exits(1).says("a column that both have differs");
    refused.says("`logs`").says("`--blocks` that include 1990:2000");
    load(&cluster, "logs", (1990, 2000), 1990, "--append --blocks 1990:2000");
    cluster.ok("refresh t");
    assert!(cluster.numbers("t") == [rows(0..1990, 1, 0), rows(1991..2000, 1, 1)].concat());
}

/// Writes a row for each block that is `kept`, whose hash is made from this `value`. Gives the folder.
fn write_hashes(
    cluster: &Cluster,
    name: &str,
    (start, end): (i64, i64),
    [kept, value]: [&str; 2],
) -> String {
    let query = format!(
        "select b as block_number, {value} as n, sha256(({value})::text) as transaction_hash \
         from range({start}, {end}) r(b) where {kept}"
    );
    let folder = format!("{name}{start}");
    write_query(cluster, &format!("{folder}/x__{start}_to_{}", end - 1), &query);
    folder
}

fn with_appends(days: &[[[&str; 2]; 2]]) -> Cluster {
    let cluster = Cluster::start("");
    for (start, day) in std::iter::zip((0..).step_by(1000), days) {
        for (name, rows) in std::iter::zip(["logs", "txs"], day) {
            let folder = write_hashes(&cluster, name, (start, start + 1000), *rows);
            cluster.ok(&format!("import {name} {folder} --append"));
        }
        if start == 0 {
            runs(&cluster, &super::join("txs"), "t");
        }
    }
    cluster
}

const ALL: [&str; 2] = ["true", "b * 10"];

#[test]
fn appends_whose_last_transactions_differ_block_their_join_until_both_have_one_fork() {
    let forked = ["true", "b * 10 + (b >= 1990)::int"];
    let cluster = with_appends(&[[ALL, ALL], [ALL, forked]]);
    waits_for(&cluster, "logs", 1990);
    let folder = write_hashes(&cluster, "logs", (1990, 2000), forked);
    cluster.ok(&format!("import logs {folder} --from-block 1990"));
    cluster.ok("refresh t");
    assert!(cluster.numbers("t") == reorged());
}

#[test]
fn two_appends_at_once_are_compared_as_if_one_came_first() {
    for _ in 0..3 {
        let cluster = with_appends(&[[ALL, ALL]]);
        let forked = ["true", "b * 10 + (b >= 1990)::int"];
        let commands = [("logs", ALL), ("txs", forked)].map(|(name, rows)| {
            format!("import {name} {} --append", write_hashes(&cluster, name, (1000, 2000), rows))
        });
        for import in commands.map(|it| cluster.spawn(&it)) {
            import.finish().exits(0);
        }
        cluster.run("refresh t").exits(1).says("a column that both have differs");
        assert!(cluster.numbers("t") == rows(0..1000, 1, 0));
    }
}

/// A filtered export can differ as much without any reorg.
#[test]
fn known_issue_appends_of_two_forks_that_differ_in_two_transactions_are_joined() {
    let cluster = with_appends(&[[ALL, ALL], [ALL, ["true", "b * 10 + (b >= 1998)::int"]]]);
    cluster.ok("refresh t");
    assert!(cluster.numbers("t") == rows(0..1998, 1, 0));
}

#[test]
fn appends_of_filtered_exports_that_stop_matching_block_no_join() {
    let sparse = |value| ["b % 10 = 9", value];
    for days in [
        [[ALL, ALL], [ALL, ["true", "b * 10 + (b = 1999)::int"]]],
        [[ALL, ALL], [ALL, ["true", "b * 10 + (b between 1900 and 1950)::int"]]],
        [[ALL, ALL], [ALL, sparse("b * 10 + 1")]],
        [[sparse("b * 10"); 2], [sparse("b * 10"), sparse("b * 10 + (b >= 1900)::int")]],
    ] {
        with_appends(&days).ok("refresh t");
    }
}

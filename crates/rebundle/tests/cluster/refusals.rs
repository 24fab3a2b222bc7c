//! A bad run exits 2 with its cause and a hint, and leaves no run, table or file behind.

use insta::assert_snapshot;
use rebundle_model::api::runs::RunStatus;
use rebundle_model::api::tables::TableSummary;
use rebundle_testkit::{Cluster, Output, numbers};

use crate::with_numbers;

/// Submits `sql` as run `bad`, and checks all that a refusal promises.
#[track_caller]
fn refused(cluster: &Cluster, sql: &str, options: &str) -> Output {
    let everything = || {
        let runs: Vec<RunStatus> = cluster.json("runs");
        let runs: Vec<_> = runs.into_iter().map(|status| status.run).collect();
        let mut files = cluster.objects("tables");
        // Iceberg metadata of earlier runs is derived in the background.
        files.retain(|key| !key.contains("/metadata/"));
        (runs, cluster.json::<Vec<TableSummary>>("tables"), files)
    };
    let before = everything();
    cluster.write("bad.sql", sql);
    let output = cluster.run(&format!("run bad.sql --id bad {options}")).exits(2).says("\nhint: ");
    assert_eq!(everything(), before);
    cluster.run("status bad").exits(2);
    output
}

const GOOD: &str = "select block_number, n from numbers";

#[test]
fn a_syntax_error() {
    let cluster = with_numbers("", 2);
    assert_snapshot!(refused(&cluster, "select block_number, n\nform numbers", "--into t"), @r"
    $ rebundle run bad.sql --id bad --into t
    exit code 2
    --- stdout
    --- stderr
    error: syntax error: Expected: end of statement, found: numbers at line 2, column 6
    hint: look just before that place for a missing comma, bracket or quote
    ");
}

#[test]
fn an_unknown_table() {
    let cluster = with_numbers("", 2);
    assert_snapshot!(refused(&cluster, "select block_number from nubmers", "--into t"), @r"
    $ rebundle run bad.sql --id bad --into t
    exit code 2
    --- stdout
    --- stderr
    error: there is no table `nubmers`
    hint: did you mean `numbers`?
    ");
}

#[test]
fn an_unknown_column() {
    let cluster = with_numbers("", 2);
    assert_snapshot!(refused(&cluster, "select block_numbr from numbers", "--into t"), @r"
    $ rebundle run bad.sql --id bad --into t
    exit code 2
    --- stdout
    --- stderr
    error: there is no column `block_numbr` at line 1, column 8
    hint: did you mean `block_number`?
    ");
}

#[test]
fn bounds_inside_a_bundle() {
    let cluster = with_numbers("", 4);
    assert_snapshot!(refused(&cluster, GOOD, "--into t --blocks 1500:3000"), @r"
    $ rebundle run bad.sql --id bad --into t --blocks 1500:3000
    exit code 2
    --- stdout
    --- stderr
    error: blocks 1500:3000 start inside bundle 1
    hint: bundles hold 1,000 blocks; try `--blocks 1000:3000`
    ");
    assert_snapshot!(refused(&cluster, GOOD, "--into t --blocks :2999"), @r"
    $ rebundle run bad.sql --id bad --into t --blocks :2999
    exit code 2
    --- stdout
    --- stderr
    error: blocks :2999 end inside bundle 2
    hint: bundles hold 1,000 blocks; try `--blocks :3000`
    ");
}

#[test]
fn a_gap_unless_it_is_skipped() {
    let cluster = with_numbers("", 2);
    cluster.import_numbers("numbers", [4]);
    assert_snapshot!(refused(&cluster, GOOD, "--into t"), @r"
    $ rebundle run bad.sql --id bad --into t
    exit code 2
    --- stdout
    --- stderr
    error: source `numbers` has a gap: no file covers blocks 2000:4000
    hint: import the missing files or finish the run that writes them, or pass `--skip-gaps` to leave those bundles of the target alone
    ");

    cluster.ok("run bad.sql --id bad --into t --skip-gaps");
    assert_eq!(cluster.numbers("t"), numbers([0, 1, 4], |n| n));
}

#[test]
fn output_without_the_block_column() {
    let cluster = with_numbers("", 2);
    assert_snapshot!(refused(&cluster, "select n from numbers", "--into t"), @r"
    $ rebundle run bad.sql --id bad --into t
    exit code 2
    --- stdout
    --- stderr
    error: the output has no block column `block_number`
    hint: every row must say which block it is from: return `block_number`
    ");
}

#[test]
fn a_column_named_as_the_partition_field() {
    let sql = "select block_number, n as rebundle_first_block from numbers";
    refused(&with_numbers("", 1), sql, "--into t").says("partition field");
}

#[test]
fn columns_that_differ_from_the_targets() {
    let cluster = with_numbers("", 2);
    cluster.ok("run double.sql --into t");
    let extra = "select block_number, n, 1 as one from numbers";
    assert_snapshot!(refused(&cluster, extra, "--into t"), @r"
    $ rebundle run bad.sql --id bad --into t
    exit code 2
    --- stdout
    --- stderr
    error: the output's columns differ from those of `t`:
      + one: long (not in the table)
    hint: add `--evolve-schema` to add the new columns; other bundles will read them as null
    ");
    assert_snapshot!(refused(&cluster, "select block_number from numbers", "--into t"), @r"
    $ rebundle run bad.sql --id bad --into t
    exit code 2
    --- stdout
    --- stderr
    error: the output's columns differ from those of `t`:
      - n: long (missing from the output)
    hint: match the table's columns, or run into a new table and then `rebundle publish NEW --as t`
    ");
    let retyped = "select block_number, cast(n as varchar) as n from numbers";
    assert_snapshot!(refused(&cluster, retyped, "--into t --evolve-schema"), @r"
    $ rebundle run bad.sql --id bad --into t --evolve-schema
    exit code 2
    --- stdout
    --- stderr
    error: the output's columns differ from the target's: `n` is string, not int64
    hint: add columns with `--evolve-schema`; for any other change, run into a new table and `publish` it
    ");
}

#[test]
fn an_imported_source_as_the_target() {
    let cluster = with_numbers("", 2);
    assert_snapshot!(refused(&cluster, GOOD, "--into numbers"), @r"
    $ rebundle run bad.sql --id bad --into numbers
    exit code 2
    --- stdout
    --- stderr
    error: `numbers` is an imported source, which no run can overwrite
    hint: choose another name for `--into`
    ");
}

#[test]
fn a_full_queue_exits_3() {
    let cluster = with_numbers("--workers 0 --max-active 1 --max-queued 1", 2);
    cluster.ok("run double.sql --into a --id active --detach");
    cluster.ok("run double.sql --into b --id queued --detach");
    assert_snapshot!(cluster.run("run double.sql --into c --id third").exits(3), @r"
    $ rebundle run double.sql --into c --id third
    exit code 3
    --- stdout
    --- stderr
    error: the cluster is full: it takes 1 active and 1 queued runs
    hint: nothing was started; submit it again when a run has ended
    ");
    cluster.run("status third").exits(2);
    cluster.run("table c").exits(2);
}

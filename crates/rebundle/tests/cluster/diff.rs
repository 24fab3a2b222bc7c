//! `run --diff`.

use futures::TryStreamExt;
use object_store::ObjectStore;
use rebundle_model::api::nodes::Role;
use rebundle_testkit::{Cluster, Signal, eventually, numbers};
use serde_json::{Value, json};

use crate::with_numbers;

fn diff(cluster: &Cluster, sql: &str, into: &str) -> Value {
    cluster.write("f.sql", sql);
    cluster.json(&format!("run f.sql --diff --into {into}"))
}

fn counts(diff: &Value) -> [u64; 3] {
    ["added", "removed", "bundles_changed"].map(|it| diff[it].as_u64().unwrap())
}

const DOUBLE: &str = "select block_number, n * 2 as n from numbers";

#[test]
fn a_diff_counts_and_samples_rows_and_leaves_nothing_behind() {
    let cluster = with_numbers("", 3);
    cluster.ok("run double.sql --into t --id first");
    let state = || (cluster.json::<Value>("table t"), cluster.json::<Value>("tables"));
    let files =
        || Vec::from_iter(cluster.objects("tables").into_iter().filter(|it| it.contains("/data/")));
    let before = (state(), files());

    let fix = "select block_number, nullif(n, 10) * 2 as n from numbers";
    let found = diff(&cluster, fix, "t --id d");
    assert_eq!(counts(&found), [1, 1, 1]);
    let samples = json!({
        "added": [{ "block_number": "1000", "n": null }],
        "removed": [{ "block_number": "1000", "n": "20" }],
    });
    assert_eq!(found["samples"], samples);
    assert!(cluster.ok("wait d").stdout.contains("1 of 3"));
    cluster.run("redo d").exits(2).says("is a diff");
    cluster.run("rollback d").exits(2).says("is a diff");
    cluster.run("restore t --to d").exits(2).says("is a diff");
    cluster.run("redo d --into t").exits(2);

    for (sql, into, expected) in [
        (DOUBLE, "t", [0, 0, 0]),
        (&format!("{DOUBLE} order by n desc"), "t", [0, 0, 0]),
        (&format!("{DOUBLE} union all {DOUBLE} union all {DOUBLE}"), "t", [60, 0, 3]),
        (&format!("{DOUBLE} where n < 0"), "t", [0, 30, 3]),
        (&format!("{DOUBLE} where n < 0"), "t --blocks 1000:2000", [0, 10, 1]),
        (
            "select block_number, n * 2 as n, case n when 3 then [1] end as m from numbers",
            "t --evolve-schema",
            [1, 1, 1],
        ),
        (DOUBLE, "new", [30, 0, 3]),
    ] {
        assert_eq!(counts(&diff(&cluster, sql, into)), expected, "{sql} into {into}");
    }
    cluster.write("f.sql", "select block_number, n, n as m from numbers");
    cluster.run("run f.sql --into t --diff").exits(2).says("--evolve-schema");

    assert_eq!(state(), before.0);
    eventually("the diffs' files are collected", || {
        cluster.ok("gc");
        (files() == before.1).then_some(()).ok_or_else(files)
    });
    cluster.import_numbers("numbers", 0..4);
    cluster.ok("refresh t");
    assert_eq!(cluster.numbers("t"), numbers(0..4, |n| n * 2));
}

#[test]
fn no_diff_is_shown_as_a_write() {
    let cluster = with_numbers("", 2);
    std::fs::create_dir(cluster.path("p")).unwrap();
    cluster.write("p/t.sql", DOUBLE);
    cluster.ok("apply p");
    cluster.ok("run triple.sql --into t --diff");
    cluster.write("p/t.sql", "select block_number, n * 3 as n from numbers");
    cluster.ok("apply p --stage pr --diff");
    let list = cluster.ok("runs").stdout;
    let diffs = Vec::from_iter(list.lines().filter(|it| it.contains(" diff of t ")));
    assert_eq!(diffs.len(), 2, "{list}");
    for line in diffs {
        assert!(line.contains(" +19 -19 "), "{list}");
        let run = line.split(' ').next().unwrap();
        let shown = cluster.ok(&format!("status {run} --bundles")).stdout;
        assert!(shown.contains("t, which it does not change"), "{shown}");
        assert!(shown.contains("2 compared") && !shown.contains("committed"), "{shown}");
        assert!(!cluster.ok(&format!("cancel {run}")).stdout.contains("rollback"));
    }
}

#[test]
fn a_diff_reports_the_checks_that_would_fail_and_adds_none() {
    let cluster = with_numbers("", 3);
    cluster.ok("run double.sql --into t --unique block_number");
    let found = diff(&cluster, &format!("{DOUBLE} union all {DOUBLE} where n < 15"), "t");
    assert_eq!((counts(&found), &found["bundles_failing_checks"]), ([15, 0, 2], &json!(2)));
    let found = diff(&cluster, DOUBLE, "t --check 'n < 50'");
    assert_eq!((counts(&found), &found["bundles_failing_checks"]), ([0, 0, 0], &json!(1)));
    cluster.ok("run double.sql --into t");
}

#[test]
fn a_diff_takes_totals_and_updates_and_a_failed_one_holds_no_table() {
    let cluster = with_numbers("", 3);
    let total =
        |most| format!("select n % 5 as k, sum(n) as s from numbers where n < {most} group by 1");
    assert_eq!(counts(&diff(&cluster, &total(30), "w")), [5, 0, 1]);
    cluster.ok("run f.sql --into w");
    assert_eq!(counts(&diff(&cluster, &total(28), "w")), [2, 2, 1]);
    cluster.ok("run double.sql --into t");
    assert_eq!(counts(&diff(&cluster, "select * from t where n > 2", "t")), [0, 2, 1]);
    cluster.write("f.sql", "select block_number, n % (n - 15) as n from numbers");
    cluster.run("run f.sql --into t --diff").exits(1).says("counts are partial");
    eventually("it lets go", || (cluster.run("drop t").code == 0).then_some(()).ok_or(()));
}

#[test]
fn a_diff_counts_each_bundle_once_across_a_takeover_and_beside_a_newer_run() {
    let cluster = with_numbers("--schedulers 2", 200);
    cluster.ok("run double.sql --into t");
    cluster.with_workers_paused(|| {
        cluster.ok("run triple.sql --into t --diff --id d --detach");
        cluster.ok("run triple.sql --into t --id r --priority 1 --detach");
    });
    cluster.until("d", "a bundle is compared", |status| status.counts.committed > 0);
    cluster.signal(cluster.active(Role::Scheduler), Signal::KILL);
    assert_eq!(counts(&cluster.json("wait d")), [1999, 1999, 200]);
    cluster.ok("wait r");
    assert_eq!(cluster.numbers("t"), numbers(0..200, |n| n * 3));
}

#[test]
fn the_same_bytes_as_another_number_are_a_change() {
    let cluster = with_numbers("", 2);
    let word = format!("case when n = 3 then 0x{} else 0x{} end", "ff".repeat(32), "01".repeat(32));
    for (table, column) in [("plain", "@"), ("listed", "[@]")] {
        let sql = |kind| {
            let column = column.replace('@', &format!("to_{kind}({word})"));
            format!("select block_number, {column} as v from numbers")
        };
        cluster.write("f.sql", sql("uint256"));
        cluster.ok(&format!("run f.sql --into {table}"));
        assert_eq!(counts(&diff(&cluster, &sql("uint256"), table)), [0, 0, 0]);
        assert_eq!(counts(&diff(&cluster, &sql("int256"), table)), [1, 1, 1]);
    }
}

#[test]
fn unchanged_rows_are_held_to_the_tables_checks() {
    let cluster = with_numbers("", 3);
    cluster.ok("run double.sql --into t");
    cluster.ok("run double.sql --into t --blocks 2000:3000 --check 'n <> 22'");
    cluster.write("f.sql", DOUBLE);
    let found: Value = cluster.run("run f.sql --diff --into t --json").json();
    assert_eq!(found["bundles_failing_checks"], 1);
}

#[test]
fn a_diff_leaves_nothing_in_the_store() {
    let cluster = with_numbers("", 1);
    cluster.ok("run double.sql --into t");
    cluster.write("rates.csv", "n,rate\n1,5\n");
    cluster.ok("import rates rates.csv --lookup");
    cluster.write("f.sql", "select block_number, rate as n from numbers join rates using (n)");
    cluster.ok("run f.sql --into t --diff");
    cluster.ok("gc");
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let memos = store.list(None).try_any(async |it| it.location.as_ref().contains("/memos/"));
    assert!(!cluster.block_on(memos).unwrap());
}

#[test]
fn a_diff_leaves_out_the_columns_that_only_stamp_the_time() {
    let cluster = with_numbers("", 3);
    let stamped = "select block_number, n, current_timestamp as at from numbers";
    // Each row holds the time in its own way, so the last two change with it.
    for (table, (sql, changed)) in [
        (stamped, 0),
        (&format!("with final as ({stamped}) select * from final where n >= 0"), 0),
        (&format!("{stamped} union all {stamped}"), 0),
        ("select block_number, n, cast(now() as text) || '!' as at from numbers", 0),
        ("select block_number, sum(n) as n, now() as at from numbers group by 1", 0),
        ("select block_number % 7 as k, sum(n) as n, now() as at from numbers group by 1", 0),
        ("select block_number, n, case when n < 4 then now() end as at from numbers", 4),
        ("select block_number, n, cast(now() as text) || n as at from numbers", 30),
    ]
    .into_iter()
    .enumerate()
    {
        cluster.write("f.sql", sql);
        cluster.ok(&format!("run f.sql --into t{table}"));
        assert_eq!(counts(&diff(&cluster, sql, &format!("t{table}")))[..2], [changed; 2], "{sql}");
    }
    let edited = stamped.replace(" n,", " nullif(n, 10) as n,");
    assert_eq!(counts(&diff(&cluster, &edited, "t0")), [1, 1, 1]);
}

#[test]
fn a_diff_and_its_run_count_the_bundles_that_a_reorg_has_orphaned() {
    let cluster = with_numbers("", 4);
    cluster.ok("run double.sql --into t");
    let sparse = "select * from numbers where block_number < 3000";
    cluster.write("sparse.sql", sparse);
    cluster.ok("run sparse.sql --into sparse");
    std::fs::create_dir(cluster.path("none")).unwrap();
    cluster.ok("import numbers none --from-block 2000 --replace");
    assert_eq!(counts(&diff(&cluster, sparse, "sparse")), [0, 10, 1]);
    assert_eq!(counts(&diff(&cluster, DOUBLE, "t --blocks 0:2000")), [0, 0, 0]);
    assert_eq!(counts(&diff(&cluster, DOUBLE, "t --id d")), [0, 20, 2]);
    assert!(cluster.ok("wait d").stdout.contains("2 of 4"));
    cluster.ok("run double.sql --into t").says("Removed 2 bundles with 20 rows");
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 2));
    assert_eq!(counts(&diff(&cluster, DOUBLE, "t")), [0, 0, 0]);
}

//! `stale` and `refresh`.

use std::fs;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use rebundle_model::api::runs::{FunctionRun, Repeat, Submit};
use rebundle_model::api::stale::Stale;
use rebundle_model::{Problem, RunId};
use rebundle_testkit::{Cluster, STANDARD_FAULTS, Signal, eventually, numbers, write_parquet};
use serde_json::Value;

use crate::{swaps, with_numbers};

const NONE: [&str; 0] = [];

pub fn stale(cluster: &Cluster, table: &str) -> Vec<String> {
    let stale: Vec<Stale> = cluster.json(&format!("stale {table}"));
    stale.iter().map(|it| format!("{} {} {:?}", it.table, it.blocks, it.cause)).collect()
}

/// Each table that got a run, with how many bundles.
pub fn refresh(cluster: &Cluster, options: &str) -> Vec<String> {
    let tables: Vec<Value> = cluster.json(&format!("refresh {options}"));
    let ran = tables.iter().filter(|it| !it["run"].is_null());
    ran.map(|it| format!("{} {}", it["table"].as_str().unwrap(), it["run"]["counts"]["total"]))
        .collect()
}

fn rows_in(blocks: Range<i64>, map: impl Fn(i64) -> i64) -> Vec<(i64, i64)> {
    numbers(0..20, map).into_iter().filter(|(block, _)| blocks.contains(block)).collect()
}

pub fn write_rows(cluster: &Cluster, file: &str, rows: Vec<(i64, i64)>) {
    let (blocks, n): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
    let array = |values| Arc::new(Int64Array::from(values)) as ArrayRef;
    let batch = RecordBatch::try_from_iter([("block_number", array(blocks)), ("n", array(n))]);
    write_parquet(&cluster.path(file), &batch.unwrap());
}

/// Adds the rows that [`numbers`] has in these blocks to a source.
fn append(cluster: &Cluster, table: &str, blocks: Range<i64>) {
    let file = format!("{table}-days/{}_to_{}.parquet", blocks.start, blocks.end - 1);
    write_rows(cluster, &file, rows_in(blocks, |n| n));
    cluster.ok(&format!("import {table} {file} --append"));
}

fn run_sql(cluster: &Cluster, into: &str, sql: &str, options: &str) {
    cluster.write("f.sql", sql);
    cluster.ok(&format!("run f.sql --into {into} {options}"));
}

/// `t` is twice `numbers`, `left` and `right` are made from it, and `both` from those.
fn with_a_diamond() -> Cluster {
    let cluster = with_numbers("", 2);
    cluster.ok("run double.sql --into t --id double");
    run_sql(&cluster, "z_left", "select block_number, n + 1 as n from t", "");
    run_sql(&cluster, "m_right", "select block_number, n * 10 as n from t", "");
    let sum =
        "select block_number, l.n + r.n as n from z_left l join m_right r using (block_number)";
    run_sql(&cluster, "both", sum, "");
    cluster
}

#[test]
fn the_daily_job_fills_partial_and_missing_bundles_through_a_diamond_under_the_standard_faults() {
    let cluster = with_a_diamond();
    cluster.ok(STANDARD_FAULTS);
    assert_eq!(stale(&cluster, ""), NONE);
    append(&cluster, "numbers", 2000..3500);
    assert_eq!(stale(&cluster, ""), ["t 2000:4000 Missing"]);
    let ran = refresh(&cluster, "numbers --downstream");
    assert_eq!((ran.len(), &*ran[0], &*ran[3]), (4, "t 2", "both 2"));
    assert_eq!(cluster.numbers("both"), rows_in(0..3500, |n| n * 22 + 1));
    assert_eq!(stale(&cluster, ""), NONE);
    cluster.ok("refresh numbers --downstream").says("Nothing to refresh");

    append(&cluster, "numbers", 3500..5000);
    assert_eq!(stale(&cluster, "t"), ["t 3000:4000 Partial", "t 4000:5000 Missing"]);
    assert_eq!(refresh(&cluster, "t"), ["t 2"]);
    assert_eq!(stale(&cluster, "z_left"), ["z_left 3000:4000 Partial", "z_left 4000:5000 Missing"]);
    assert_eq!(refresh(&cluster, "t --downstream").len(), 3);
    assert_eq!(cluster.numbers("both"), rows_in(0..5000, |n| n * 22 + 1));
    cluster.run("stale nothing").exits(2);
    cluster.run("refresh nothing").exits(2);
}

#[test]
fn a_fix_reaches_the_rest_of_its_table_and_only_changed_bundles_go_further() {
    let cluster = with_a_diamond();
    append(&cluster, "numbers", 2000..4000);
    cluster.ok("refresh numbers --downstream");
    let fix = "select block_number, case when n = 35 then 0 else n * 2 end as n from numbers";
    run_sql(&cluster, "t", fix, "--blocks :1k");
    assert_eq!(stale(&cluster, ""), ["t 1000:4000 OlderFunction"]);
    let mut ran = refresh(&cluster, "t --downstream");
    ran.sort();
    assert_eq!(ran, ["both 1", "m_right 1", "t 3", "z_left 1"]);
    assert_eq!(cluster.numbers("both"), numbers(0..4, |n| if n == 35 { 1 } else { n * 22 + 1 }));
}

#[test]
fn a_function_that_is_rolled_back_takes_its_refreshes_with_it() {
    let cluster = with_numbers("", 2);
    cluster.ok("run double.sql --into t --id good");
    let wider = "select block_number, n * 3 as n, 1 as extra from numbers";
    run_sql(&cluster, "t", wider, "--id bad --evolve-schema");
    append(&cluster, "numbers", 2000..3000);
    cluster.ok("refresh t");
    cluster.ok("rollback bad");
    assert!(cluster.ok("stale").stdout.contains("run `bad`, which was rolled back"));
    assert_eq!(refresh(&cluster, "t"), ["t 1"]);
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2));

    cluster.ok("run triple.sql --into trial");
    cluster.ok("publish trial --as t");
    append(&cluster, "numbers", 3000..4000);
    assert_eq!(refresh(&cluster, "numbers --downstream"), ["t 1"]);
    assert_eq!(cluster.numbers("t"), numbers(0..4, |n| n * 3));
    cluster.ok("restore t");
    cluster.ok("restore t --to good");
    assert_eq!(refresh(&cluster, "t"), ["t 2"]);
    assert_eq!(cluster.numbers("t"), numbers(0..4, |n| n * 2));
}

#[test]
fn neither_a_run_that_wrote_nothing_nor_a_repair_changes_the_latest_function() {
    let cluster = with_numbers("", 3);
    cluster.ok("run double.sql --into t --id old");
    cluster.ok("run triple.sql --into t --id new --blocks 2k:");
    cluster.ok("redo old --blocks :1k");
    cluster.write("none.sql", "select block_number, n from numbers where n < 0");
    cluster.run("run none.sql --into t").exits(1);
    assert_eq!(stale(&cluster, ""), ["t 0:2000 OlderFunction"]);
    cluster.ok("refresh t");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 3));

    cluster.ok("redo old --blocks :1k");
    cluster.ok("refresh t");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2));
}

#[test]
fn a_function_keeps_its_options_after_its_run_has_expired_and_been_collected() {
    let mut cluster = with_numbers("--retention 1s", 3);
    let total = "select min(block_number) as first, sum(n) as n from numbers";
    run_sql(&cluster, "t", total, "--per-bundle --block-column first --blocks 1k:2k --id first");
    assert_eq!(stale(&cluster, ""), ["t 2000:3000 Missing"]);
    append(&cluster, "numbers", 3000..4000);
    eventually("the first import has expired", || {
        let collected: Value = cluster.json("gc");
        (collected["versions"] != 0).then_some(()).ok_or(collected)
    });
    cluster.kill();
    cluster.up("");
    assert_eq!(refresh(&cluster, "t"), ["t 2"]);
    let expected = [["1000", "145"], ["2000", "245"], ["3000", "345"]];
    assert_eq!(cluster.rows("t", &["first", "n"]), expected);
}

#[test]
fn a_table_of_format_1_is_refreshed_with_the_function_that_stands() {
    let cluster = crate::upgrades::format_1();
    cluster.ok("faults --clear");
    assert_eq!(stale(&cluster, "undone"), NONE);
    append(&cluster, "numbers", 4000..5000);
    assert_eq!(stale(&cluster, "undone"), ["undone 3000:4000 Partial", "undone 4000:5000 Missing"]);
    assert_eq!(refresh(&cluster, "undone"), ["undone 2"]);
    assert_eq!(cluster.numbers("undone"), numbers(0..5, |n| n * 2));

    let mut rows = numbers(0..5, |n| n);
    rows[0].1 = 100;
    write_rows(&cluster, "again.parquet", rows);
    cluster.ok("import numbers again.parquet --replace");
    assert_eq!(stale(&cluster, "undone"), ["undone 0:5000 InputChanged"]);
    cluster.ok("refresh undone");
    assert_eq!(cluster.numbers("undone")[0], (0, 200));
}

#[test]
fn a_source_that_lags_is_waited_for_and_a_gap_is_an_error_until_it_is_meant() {
    let cluster = Cluster::start("");
    ["a", "b"].into_iter().for_each(|source| append(&cluster, source, 0..1200));
    let sum = "select block_number, a.n + b.n as n from a join b using (block_number)";
    run_sql(&cluster, "t", sum, "");
    append(&cluster, "a", 1200..2500);
    append(&cluster, "b", 1200..1800);
    cluster.ok("refresh t").says("blocks 1000:2000 stay stale until its sources have them");
    append(&cluster, "b", 1800..3000);
    assert_eq!(refresh(&cluster, "t"), ["t 1"]);
    assert_eq!(cluster.numbers("t"), rows_in(0..2000, |n| n * 2));

    append(&cluster, "a", 2500..3000);
    ["a", "b"].into_iter().for_each(|source| append(&cluster, source, 4000..5000));
    cluster.run("refresh t").exits(1).says("has a gap in blocks 3000:4000").says("--skip-gaps");
    assert_eq!(cluster.numbers("t"), numbers([0, 1, 2, 4], |n| n * 2));
    assert!(stale(&cluster, "").iter().all(|it| it == "t 3000:4000 Gap"));
    cluster.run("refresh t").exits(2);
    cluster.ok("refresh t --skip-gaps");
}

#[test]
fn an_interrupted_refresh_is_waited_for_and_a_cancelled_one_is_finished() {
    let cluster = with_a_diamond();
    for (day, is_cancelled) in [(2000..4000, false), (4000..6000, true)] {
        append(&cluster, "numbers", day.clone());
        let again = cluster.with_workers_paused(|| {
            let first = cluster.spawn("refresh numbers --downstream");
            first.until_it_says("2 bundles into t");
            let said = first.stop(Signal::INT).exits(130).stderr;
            let run = said.split([' ', ':']).find(|word| word.starts_with("refresh-t-")).unwrap();
            let again = cluster.spawn("refresh numbers --downstream");
            again.until_it_says(&format!("Waiting for run {run}"));
            is_cancelled.then(|| cluster.ok(&format!("cancel {run}")));
            again
        });
        again.finish().exits(0);
        assert_eq!(cluster.numbers("both"), rows_in(0..day.end, |n| n * 22 + 1));
        assert_eq!(swaps(&cluster, "t"), day.end as u64 / 1000);
    }
}

fn submit(cluster: &Cluster, id: &RunId, seq: u64, run: FunctionRun) -> Result<(), Problem> {
    let (client, seq) = (cluster.client(), rebundle_model::RunSeq(seq));
    match cluster.block_on(client.submit_reserved(id, seq, &Submit::Function(run))) {
        Ok(_) => Ok(()),
        Err(rebundle_client::Error::Refused(problem)) => Err(problem),
        Err(error) => panic!("{error}"),
    }
}

#[test]
fn a_fix_that_is_sent_during_a_refresh_wins_however_late_it_arrives() {
    let cluster = with_numbers("", 2);
    cluster.ok("run double.sql --into t");
    run_sql(&cluster, "down", "select block_number, n from t", "");
    run_sql(&cluster, "model", "select block_number, -n as n from numbers", "--id model");
    cluster.ok("run triple.sql --into t --blocks :1k");
    let (client, fix) = (cluster.client(), "fix".parse().unwrap());
    let (running, seq) = cluster.with_workers_paused(|| {
        let running = cluster.spawn("refresh t --downstream");
        running.until_it_says("1 bundle into t");
        (running, cluster.block_on(client.reserve(&fix)).unwrap())
    });
    running.finish().exits(0).says("2 bundles into down");
    let function = cluster.block_on(client.function(&"model".parse().unwrap())).unwrap();
    submit(&cluster, &fix, seq.0, FunctionRun { into: "down".parse().unwrap(), ..function })
        .unwrap();
    cluster.ok("wait fix");
    assert_eq!(cluster.numbers("down"), numbers(0..2, |n| -n));
}

#[test]
fn the_servers_refuse_a_refresh_whose_function_a_fix_has_replaced_or_may_yet() {
    let cluster = with_numbers("", 2);
    cluster.ok("run double.sql --into t --id old");
    let (client, old): (_, RunId) = (cluster.client(), "old".parse().unwrap());
    let function = cluster.block_on(client.function(&old)).unwrap();
    let planned = FunctionRun { repeats: Some(Repeat::Refresh(old).into()), ..function };
    let refusal = |run: &FunctionRun| {
        let id = "late".parse().unwrap();
        let seq = cluster.block_on(client.reserve(&id)).unwrap();
        submit(&cluster, &id, seq.0, run.clone()).unwrap_err().message
    };
    cluster.with_workers_paused(|| {
        cluster.ok("run triple.sql --into t --id fix --blocks :1k --detach");
        assert_eq!(refusal(&planned), "run `fix` is still rewriting `t`");
    });
    cluster.ok("wait fix");
    assert_eq!(refusal(&planned), "the function of run `old` is not the latest of `t`");
    let mut forged = planned.clone();
    forged.function.text += " where n > 3";
    assert_eq!(refusal(&forged), "the function is not that of run `old`");
}

#[test]
fn an_update_a_cycle_and_a_dropped_source_are_refused_and_the_other_tables_go_on() {
    let cluster = with_a_diamond();
    run_sql(&cluster, "z_left", "select block_number, n + 100 as n from z_left", "--id update");
    assert_eq!(refresh(&cluster, "t --downstream"), ["both 2"]);
    cluster.ok("run triple.sql --into t");
    assert_eq!(stale(&cluster, "z_left"), ["z_left 0:2000 InputChanged"]);
    let refused = cluster.run("refresh t --downstream").exits(1);
    refused.says("z_left: run `update` has updated `z_left` in place");
    assert_eq!(cluster.numbers("z_left"), numbers(0..2, |n| n * 2 + 101));
    assert_eq!(cluster.numbers("m_right"), numbers(0..2, |n| n * 30));
    cluster.ok("rollback update");
    cluster.ok("refresh t --downstream");
    assert_eq!(cluster.numbers("both"), numbers(0..2, |n| n * 33 + 1));

    run_sql(&cluster, "t", "select block_number, n from both", "--id cycle");
    cluster.run("refresh t --downstream").exits(2).says("made from its own rows");
    cluster.ok("rollback cycle");
    assert_eq!(stale(&cluster, ""), NONE);
    cluster.ok("drop numbers");
    cluster.run("refresh t").exits(2).says("reads `numbers`, which has been dropped");
}

#[test]
fn a_failure_stops_only_the_tables_that_are_made_from_it() {
    let cluster = with_a_diamond();
    run_sql(
        &cluster,
        "m_right",
        "select block_number, n * 10 + 0 * (1 / (n - 50)) as n from t",
        "",
    );
    append(&cluster, "numbers", 2000..4000);
    let failed = cluster.run("refresh numbers --downstream").exits(1);
    failed.says("both: left alone, since `m_right` could not be refreshed");
    assert_eq!(cluster.numbers("z_left"), numbers(0..4, |n| n * 2 + 1));
    assert_eq!(cluster.numbers("both"), numbers(0..2, |n| n * 22 + 1));
}

#[test]
fn a_cancelled_fix_is_not_finished_unasked() {
    let cluster = with_numbers("", 3);
    cluster.ok("run double.sql --into t");
    cluster.write("fix.sql", "select block_number, n + 0 * (1 / (n - 25)) as n from numbers");
    cluster.run("run fix.sql --into t --id fix").exits(1);
    cluster.with_workers_paused(|| {
        cluster.ok("resume fix");
        cluster.ok("cancel fix");
        cluster.run("wait fix").exits(1).says("cancelled");
    });
    cluster.run("refresh t").exits(2).says("cancelled run fix").says("`rebundle rollback fix`");
}

#[test]
fn other_analysts_tables_are_named_and_left_to_them() {
    let cluster = with_a_diamond();
    cluster.ok("user add ann --write t --write z_left");
    append(&cluster, "numbers", 2000..3000);
    let done = cluster.ok("refresh numbers --downstream --cluster ann.json");
    done.says("m_right: left alone, since you may not write it");
    assert_eq!(stale(&cluster, ""), ["m_right 2000:3000 Missing"]);
    cluster.run("refresh m_right --cluster ann.json").exits(2).says("m_right");
}

#[test]
fn a_lookup_that_grows_is_named_and_costs_no_rerun_but_one_that_changes_does() {
    let cluster = with_numbers("", 2);
    let import = |csv: &str, options: &str| {
        cluster.write("factors.csv", format!("k,factor\n{csv}"));
        cluster.ok(&format!("import factors factors.csv --lookup {options}"));
    };
    let holds = |bundles, factors: &[(i64, i64)]| {
        let factor = |n| factors.iter().find(|it| it.0 == n).map_or(1, |it| it.1);
        assert_eq!(cluster.numbers("down"), numbers(0..bundles, |n| n * factor(n)));
    };
    import("1,10\n", "");
    let scaled =
        "select block_number, n * coalesce(factor, 1) as n from numbers left join factors on k = n";
    run_sql(&cluster, "t", scaled, "");
    run_sql(&cluster, "down", "select block_number, n from t", "");

    import("25,10\n", "--append");
    import("2,10\n25,10\n1,10\n", "");
    append(&cluster, "numbers", 2000..3000);
    let daily = cluster.ok("refresh numbers --downstream").says("1 bundle into t");
    daily.says("`factors` has grown since 2 bundles were made").says("--lookups");
    assert_eq!(stale(&cluster, ""), ["t 0:2000 LookupGrown"]);
    holds(3, &[(1, 10), (25, 10)]);
    assert_eq!(refresh(&cluster, "factors --downstream --lookups"), ["t 2", "down 1"]);
    holds(3, &[(1, 10), (2, 10), (25, 10)]);

    import("2,7\n25,10\n1,10\n3,1\n", "");
    assert_eq!(stale(&cluster, ""), ["t 0:3000 LookupChanged"]);
    cluster.ok("restore factors");
    assert_eq!(stale(&cluster, ""), NONE);
    import("2,7\n25,10\n1,10\n", "");
    cluster.ok("refresh factors --downstream").says("0:3000: the lookup `factors` has changed");
    holds(3, &[(1, 10), (2, 7), (25, 10)]);
}

#[test]
fn a_whole_table_that_gains_blocks_redoes_its_readers_from_there_on_and_a_fix_redoes_all() {
    let cluster = Cluster::start("");
    append(&cluster, "numbers", 0..1500);
    run_sql(&cluster, "pools", "select block_number, n from numbers where n % 2 = 0", "");
    // Each row finds the pool that was made three rows before it.
    let found = "select s.block_number, s.n from numbers s join pools p on p.n = s.n - 3";
    run_sql(&cluster, "a_swaps", found, "--whole pools");
    let expected = |blocks, pool: fn(i64) -> bool| -> Vec<_> {
        rows_in(blocks, |n| n).into_iter().filter(|(_, n)| *n >= 3 && pool(n - 3)).collect()
    };
    append(&cluster, "numbers", 1500..3000);
    assert_eq!(refresh(&cluster, "numbers --downstream"), ["pools 2", "a_swaps 2"]);
    assert_eq!(stale(&cluster, ""), ["a_swaps 0:1000 LookupGrown"]);

    // Out of order, bundle 3 is made before its pools are.
    append(&cluster, "numbers", 3000..4000);
    cluster.ok("refresh a_swaps");
    assert_eq!(refresh(&cluster, "pools --downstream"), ["pools 1", "a_swaps 1"]);
    assert_eq!(cluster.numbers("a_swaps"), expected(0..4000, |n| n % 2 == 0));

    run_sql(&cluster, "pools", "select block_number, n from numbers where n % 3 = 0", "");
    assert_eq!(refresh(&cluster, "pools --downstream"), ["a_swaps 4"]);
    assert_eq!(cluster.numbers("a_swaps"), expected(0..4000, |n| n % 3 == 0));
    assert_eq!(stale(&cluster, ""), NONE);
}

#[test]
fn a_python_function_keeps_its_packages_though_newer_ones_are_out() {
    let shell = rebundle_testkit::Shell::default();
    let (index, cache) = (shell.path("index"), shell.path("environments"));
    fs::create_dir(&index).unwrap();
    let release = |version: &str| {
        let mut python = std::process::Command::new(rebundle_testkit::python());
        assert!(
            python
                .args(["-c", MAKE_WHEEL, version])
                .current_dir(&index)
                .status()
                .unwrap()
                .success()
        );
    };
    release("2");
    let shell = shell.env("UV_FIND_LINKS", &index).env("REBUNDLE_PYTHON__CACHE", cache);
    let cluster = crate::add_numbers(Cluster::start_in(shell, ""), 1);
    let function = "# /// script
# dependencies = ['rebundle-test-factor']
# ///
import factor, pyarrow.compute as pc
def transform(batch): return batch.set_column(1, 'n', pc.multiply(batch['n'], factor.FACTOR))";
    cluster.write("f.py", function);
    cluster.ok("run f.py --from numbers --into t");
    release("3");
    append(&cluster, "numbers", 1000..2000);
    cluster.ok("refresh t");
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 2));
    assert_eq!(stale(&cluster, ""), NONE);
    cluster.ok("run f.py --from numbers --into t");
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 3));
}

/// A package whose `FACTOR` is its version.
const MAKE_WHEEL: &str = r#"
import sys, zipfile
name, version = "rebundle_test_factor", sys.argv[1]
with zipfile.ZipFile(f"{name}-{version}-py3-none-any.whl", "w") as wheel:
    info = f"{name}-{version}.dist-info"
    wheel.writestr("factor.py", f"FACTOR = {version}")
    wheel.writestr(f"{info}/METADATA", f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n")
    wheel.writestr(f"{info}/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n")
    wheel.writestr(f"{info}/RECORD", "".join(f"{n},,\n" for n in wheel.namelist()))
"#;

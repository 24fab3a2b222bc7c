//! Runs with stages, and tables with no block column, on a real cluster.

mod lag;
mod sparing;
mod unfinished;

use std::collections::BTreeSet;

use itertools::Itertools;
use object_store::ObjectStoreExt;
use rebundle_model::api::nodes::Role;
use rebundle_model::layout;
use rebundle_testkit::{Cluster, Signal, eventually, numbers};
use serde_json::json;

use crate::iceberg_readers::Readers;
use crate::reading::file_of;
use crate::whole_tables::stale;
use crate::{swaps, with_numbers};

const TOTALS: &str = "select n % 3 as k, sum(n) as total from numbers group by 1";
/// Its rows move to later bundles as those come.
const LATEST: &str =
    "select max(block_number) as block_number, max(n) as n from numbers group by n % 25";

fn sorted(cluster: &Cluster, sql: &str) -> Vec<String> {
    let csv = cluster.ok(&format!("query --csv '{sql}'")).stdout;
    csv.lines().skip(1).map(str::to_owned).sorted().collect()
}

fn run(cluster: &Cluster, sql: &str, options: &str) -> rebundle_testkit::Output {
    cluster.write("f.sql", sql);
    cluster.run(&format!("run f.sql {options}"))
}

fn partials(cluster: &Cluster) -> Vec<String> {
    let mut keys = cluster.objects("tables");
    keys.retain(|key| layout::job_of(key).is_some_and(|it| it.bundle.as_partial().is_some()));
    keys
}

fn repair(cluster: &Cluster, table: &str, job: &str) {
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    cluster.block_on(store.delete(&file_of(cluster, job))).unwrap();
    let said = cluster.run(&format!("verify {table}")).exits(1).stderr;
    cluster.ok(said.lines().last().unwrap().trim().strip_prefix("rebundle ").unwrap());
    cluster.ok(&format!("verify {table}"));
}

#[test]
fn a_whole_table_is_replaced_in_one_commit_under_the_same_order_undo_and_guards() {
    let cluster = with_numbers("", 3);
    let rows = || sorted(&cluster, "select * from t");
    run(&cluster, TOTALS, "--into t --blocks :1k").exits(2).says("leave out `--blocks`");
    run(&cluster, TOTALS, "--into t --id first").exits(0);
    assert_eq!(rows(), ["0,135", "1,145", "2,155"]);
    assert_eq!(swaps(&cluster, "t"), 1);
    repair(&cluster, "t", "first.0.0");
    run(&cluster, TOTALS, "--into t --id same").exits(0);
    assert_eq!(cluster.status("same").unchanged, 1);

    run(&cluster, &format!("{TOTALS} having sum(n) < 0"), "--into t").exits(1).says("nine tenths");
    cluster.ok("run double.sql --into bundled");
    run(&cluster, TOTALS, "--into bundled").exits(2).says("no block column");
    cluster.run("run double.sql --into t --per-bundle").exits(2).says("no block column");
    run(&cluster, "select k, total + 1 as total from t", "--into t")
        .exits(2)
        .says("reads other tables");

    cluster.import_numbers("numbers", 0..4);
    assert_eq!(stale(&cluster, "t"), ["0:1000 the source `numbers` has changed"]);
    cluster.ok("redo same");
    assert!(stale(&cluster, "t").is_empty());
    cluster.with_workers_paused(|| {
        run(&cluster, &TOTALS.replace("sum", "min"), "--into t --id older --detach").exits(0);
        cluster.ok("cancel older");
        cluster.run("wait older").exits(1);
    });
    run(&cluster, TOTALS, "--into t").exits(0);
    cluster.ok("resume older");
    cluster.ok("wait older");
    assert_eq!(cluster.status("older").counts.superseded, 1);
    assert_eq!(rows(), ["0,273", "1,247", "2,260"]);

    run(&cluster, &TOTALS.replace("sum", "max"), "--into t --id wrong").exits(0);
    cluster.ok("rollback wrong");
    assert_eq!(rows(), ["0,273", "1,247", "2,260"]);
    run(&cluster, &TOTALS.replace("sum", "max"), "--into next").exits(0);
    cluster.ok("publish next --as t");
    assert_eq!(rows(), ["0,39", "1,37", "2,38"]);
}

#[test]
fn a_whole_table_is_read_through_iceberg_exported_and_joined() {
    let cluster = with_numbers("", 3);
    run(&cluster, &TOTALS.replace("sum", "min"), "--into t --id least").exits(0);
    run(&cluster, TOTALS, "--into t").exits(0);
    let mut readers = Readers::start(&cluster);
    for (run, totals) in [(None, [135, 145, 155]), (Some("least"), [0, 1, 2])] {
        let due = (0..).zip(totals).map(|(k, total)| json!({ "k": k, "total": total }));
        let request = json!({ "table": "default.t", "run": run, "column": "k" });
        assert_eq!(readers.rows(request), due.collect_vec());
    }
    assert_eq!(cluster.rows("t", &["k"]).len(), 3);

    let joined = "select block_number, n + total as n from numbers join t on k = n % 3";
    run(&cluster, joined, "--into joined").exits(0);
    assert_eq!(cluster.numbers("joined"), numbers(0..3, |n| n + 135 + n % 3 * 10));
    run(&cluster, "select sum(total) as total from t", "--into grand").exits(0);
    assert_eq!(sorted(&cluster, "select * from grand"), ["435"]);
    run(&cluster, &TOTALS.replace("sum", "max"), "--into t").exits(0);
    assert_eq!(stale(&cluster, "joined"), ["0:3000 the source `t` has changed"]);
}

#[test]
fn stages_read_all_of_a_source_whatever_blocks_they_write() {
    let cluster = with_numbers("", 3);
    run(&cluster, LATEST, "--into latest --blocks :1k --id early").exits(0);
    assert_eq!(cluster.numbers("latest"), numbers([0], |n| n)[5..]);
    repair(&cluster, "latest", "early.0.0");

    let refuse = |options: &str, cause: &str| {
        let sql = if options.is_empty() { TOTALS } else { LATEST }.replace("numbers", "t");
        run(&cluster, &sql, &format!("--into down --skip-gaps {options}")).exits(2).says(cause);
    };
    cluster.ok("run double.sql --into t --blocks :1k");
    let both = LATEST
        .replace("numbers", "(select block_number, n from numbers union all select * from t)");
    run(&cluster, &both, "--into down --skip-gaps").exits(2).says("ends at block 1000");
    let joined = "select sum(t.n) as n from numbers join t using (block_number)";
    run(&cluster, joined, "--into down").exits(2).says("ends at block 1000");
    cluster.ok("run double.sql --into t --blocks 2k:");
    ["", "--blocks :1k"].iter().for_each(|it| refuse(it, "lacks blocks 1000:2000"));
    cluster.ok("run double.sql --into t");
    cluster.with_workers_paused(|| {
        let fix = "select block_number, n + 0 * (1 / (n - 25)) as n from numbers";
        run(&cluster, fix, "--into t --id fix --blocks 1k: --detach").exits(0);
        ["", "--blocks :1k"].iter().for_each(|it| refuse(it, "`fix` is still rewriting"));
    });
    cluster.run("wait fix").exits(1);
    ["", "--blocks :1k"].iter().for_each(|it| refuse(it, "half rewritten"));
}

#[test]
fn an_unfinished_rerun_of_the_same_groups_leaves_its_table_half_rewritten() {
    let cluster = with_numbers("", 3);
    // It fails only in the last stage, on a row that the longer source leaves in the second bundle.
    let sql = "select block_number, n + 0 * (1 / (count(*) over (order by block_number desc) - 25 + 100 * (n - 15))) as n from numbers";
    run(&cluster, sql, "--into t").exits(0);
    cluster.import_numbers("numbers", 0..4);
    run(&cluster, sql, "--into t --id again").exits(1);
    assert_eq!(cluster.status("again").counts.failed, 1);
    run(&cluster, "select * from t", "--into down")
        .exits(2)
        .says("half rewritten in blocks 1000:2000");
}

#[test]
fn a_function_that_cannot_be_cut_is_refused_for_that_cause() {
    let sql = "select block_number / 7200 * 7200 as block_number, sum(n) n from numbers group by 1";
    run(&with_numbers("", 1), sql, "--into t").exits(2).says("give the column another name");
}

#[test]
fn a_run_of_some_blocks_cannot_double_the_rows_that_have_moved() {
    let cluster = with_numbers("", 3);
    run(&cluster, LATEST, "--into t --blocks :1k").exits(0);
    run(&cluster, LATEST, "--into t --blocks 1k:").exits(0);
    run(&cluster, "select * from t", "--into down").exits(0);
    cluster.import_numbers("numbers", 0..4);
    run(&cluster, LATEST, "--into t --blocks 3k:").exits(2).says("could double or lose rows");
    cluster.ok("refresh down");
    assert_eq!(cluster.numbers("down"), numbers(0..4, |n| n)[15..]);
}

#[test]
fn partials_outlast_a_takeover_are_made_again_if_damaged_and_are_collected() {
    let cluster = with_numbers("--schedulers 2", 24);
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    run(&cluster, TOTALS, "--into side --id side").exits(0);
    let side = file_of(&cluster, "side.0.0");
    let bytes = cluster.block_on(async { store.get(&side).await?.bytes().await }).unwrap();
    let collected = || {
        eventually("the partials are collected", || {
            cluster.ok("gc");
            partials(&cluster).pop().map_or(Ok(()), Err)
        });
    };
    collected();

    // Only the last stage reads `side`, so the run stops with the first one finished.
    let sql =
        format!("select a.k, a.total + side.k as total from ({TOTALS}) a join side using (total)");
    cluster.with_workers_paused(|| {
        run(&cluster, &sql, "--into t --id staged --detach").exits(0);
        cluster.block_on(store.delete(&side)).unwrap();
    });
    cluster.run("wait staged").exits(1);
    cluster.block_on(store.put(&side, bytes.into())).unwrap();
    cluster.ok("gc");
    let before = partials(&cluster);
    let by_job = before.iter().into_group_map_by(|key| layout::job_of(key).unwrap());
    let (lost, damaged, _intact) = by_job.iter().next_tuple().unwrap();
    for key in lost.1 {
        cluster.block_on(store.delete(&key.as_str().into())).unwrap();
    }
    for key in damaged.1.iter().map(|key| key.as_str().into()) {
        let bytes = cluster.block_on(async { store.get(&key).await?.bytes().await }).unwrap();
        let mut bytes = bytes.to_vec();
        bytes[20] ^= 1;
        cluster.block_on(store.put(&key, bytes.into())).unwrap();
    }

    cluster.signal(cluster.active(Role::Scheduler), Signal::KILL);
    cluster.ok("resume staged");
    cluster.ok("wait staged");
    assert_eq!(sorted(&cluster, "select * from t"), ["0,9480", "1,9561", "2,9642"]);
    let new = partials(&cluster).into_iter().filter(|key| !before.contains(key));
    let again: BTreeSet<_> = new.filter_map(|key| layout::job_of(&key)).collect();
    assert_eq!(again, [lost.0.clone(), damaged.0.clone()].into());
    collected();
}

#[test]
fn groups_and_windows_are_right_with_a_node_killed_in_each_stage() {
    let cluster = with_numbers("--workers 2 --slots 2 --schedulers 2 --lease 2s", 24);
    let many = "select block_number, n * 2000 + unnest(range(2000)) as n from numbers";
    run(&cluster, many, "--into many").exits(0);
    let queries = [
        "select n % 100003 as k, count(distinct n % 7) + sum(n) as n from many group by 1",
        "select min(block_number) as block_number, n * 31 % 400009 as k, max(n) as n from many group by 2",
        "select block_number, n as k, sum(n) over (partition by n % 1009 order by block_number, n) as n from many",
    ];
    cluster.with_workers_paused(|| {
        for (at, sql) in queries.iter().enumerate() {
            run(&cluster, sql, &format!("--into t{at} --id r{at} --detach")).exits(0);
        }
    });
    for (stage, role) in [(1, Role::Worker), (2, Role::Scheduler), (3, Role::Worker)] {
        cluster.until("r1", "it has come to the stage", |status| match status.stage {
            Some(it) => (it.number, it.done) >= (stage, 1),
            None => status.counts.pending < status.counts.total,
        });
        let victim = cluster.node(role, |it| role == Role::Worker || it.active);
        cluster.signal(victim.pid, Signal::KILL);
    }
    for (at, sql) in queries.iter().enumerate() {
        cluster.ok(&format!("wait r{at}"));
        let summary = |of: &str| {
            sorted(
                &cluster,
                &format!("select k % 64, count(*), sum((k + 1) * n % 999983) from {of} group by 1"),
            )
        };
        assert_eq!(summary(&format!("t{at}")), summary(&format!("({sql})")));
    }
}

#[test]
fn a_refresh_makes_totals_again_and_moves_the_latest_rows() {
    let cluster = with_numbers("", 3);
    run(&cluster, TOTALS, "--into totals").exits(0);
    run(&cluster, "select sum(total) as total from totals", "--into grand").exits(0);
    run(&cluster, LATEST, "--into latest").exits(0);
    cluster.import_numbers("numbers", 0..4);
    cluster.ok("refresh numbers --downstream");
    assert_eq!(sorted(&cluster, "select * from grand"), ["780"]);
    assert_eq!(cluster.numbers("latest"), numbers(0..4, |n| n)[15..]);
    assert!(["totals", "grand", "latest"].iter().all(|it| stale(&cluster, it).is_empty()));
}

#[test]
fn a_total_that_cannot_be_planned_is_refused_for_that() {
    let cluster = with_numbers("", 1);
    cluster.import_numbers("late", 5..7);
    run(&cluster, &TOTALS.replace("numbers", "late"), "--into t").exits(0);
    run(&cluster, "select sum(nope) as total from late", "--into t").exits(2).says("`nope`");
    run(&cluster, "select sum(nope) as total from t", "--into u").exits(2).says("`nope`");
}

//! `stale` and `refresh`, through the commands. The oracle has the ordering rules' many cases.

mod beside;
mod claims;
mod clocks;
mod ends;
mod likeness;
mod moved;
mod order;
mod pruning;
mod publishing;
mod replays;
mod sources;
mod sparing;
mod stale_copies;

use rebundle_model::api::nodes::Role;
use rebundle_model::api::refresh::{RefreshStatus, Refreshed, StaleRange, TableState};
use rebundle_model::api::tables::TableDetail;
use rebundle_testkit::{Cluster, eventually, numbers};
use rustix::process::Signal;

use crate::with_numbers;

const DAILY: &str = "refresh numbers --downstream";

fn stale(cluster: &Cluster, table: &str) -> Vec<(u64, u64)> {
    let ranges: Vec<StaleRange> = cluster.json(&format!("stale {table}"));
    ranges.iter().map(|it| (it.start, it.end)).collect()
}

/// Each table, with the bundles that a command computed.
fn computed(cluster: &Cluster, command: &str) -> String {
    let Refreshed { tables, .. } = cluster.json(command);
    Vec::from_iter(tables.iter().map(|it| format!("{} {}", it.table, it.bundles))).join(", ")
}

/// `a` is twice `numbers`, `b` one more, and `c` ten times that.
fn three_levels(options: &str, bundles: u64) -> Cluster {
    let cluster = with_numbers(options, bundles);
    cluster.write("b.sql", "select block_number, n + 1 as n from a");
    cluster.write("c.sql", "select block_number, n * 10 as n from b");
    cluster.ok("run double.sql --into a --id first");
    cluster.ok("run b.sql --into b");
    cluster.ok("run c.sql --into c");
    cluster
}

/// One row in each block.
pub fn append(cluster: &Cluster, table: &str, start: u64, end: u64) {
    let file = format!("{table}{end}.parquet");
    let rows = format!("select value as block_number, value as n from range({start}, {end})");
    cluster.ok(&format!("query '{rows}' --out {file}"));
    cluster.ok(&format!("import {table} {file} --append --blocks {start}:{end}"));
}

/// Of `t`, whose last bundle a refresh has made. Gives the command that repairs it.
fn lose_last_file(cluster: &Cluster, first_block: u64) -> String {
    let written = cluster.json::<TableDetail>("table t").written;
    let remake = written.into_iter().rev().find_map(|it| it.refreshed_by).unwrap();
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let lost = crate::reading::file_of(cluster, &format!("{remake}.{first_block}.0"));
    cluster.block_on(object_store::ObjectStoreExt::delete(&store, &lost)).unwrap();
    let said = cluster.run("verify t").exits(1).stderr;
    said.lines().last().unwrap().trim().strip_prefix("rebundle ").unwrap().into()
}

fn until_running(cluster: &Cluster, id: &str) {
    eventually("the refresh has started a run", || {
        let tables = cluster.json::<RefreshStatus>(&format!("status {id}")).progress.tables;
        let run = tables.iter().find(|it| it.state == TableState::Running).ok_or(-1)?;
        let code = cluster.run(&format!("status {}", run.runs[0])).code;
        (code == 0).then_some(()).ok_or(code)
    });
}

#[test]
fn an_append_and_a_fix_reach_every_table_below_and_only_the_bundles_that_they_change() {
    let cluster = three_levels("", 3);
    assert_eq!(computed(&cluster, DAILY), "a 0, b 0, c 0");

    cluster.import_numbers("numbers", 3..5);
    assert_eq!(stale(&cluster, "c"), [(3000, 5000)]);
    assert_eq!(computed(&cluster, "refresh b --dry-run"), "a 2, b 2");
    assert_eq!(computed(&cluster, DAILY), "a 2, b 2, c 2");
    assert_eq!(cluster.numbers("c"), numbers(0..5, |n| (n * 2 + 1) * 10));

    let fix = "select block_number, if(n = 15, 0, n * 2) as n from numbers";
    cluster.write("fix.sql", fix);
    cluster.ok("run fix.sql --into next");
    cluster.ok("publish next --as a");
    assert_eq!(stale(&cluster, "c"), [(1000, 2000)]);
    assert_eq!(computed(&cluster, "refresh c"), "a 0, b 1, c 1");
    assert_eq!(cluster.numbers("c"), numbers(0..5, |n| if n == 15 { 10 } else { n * 20 + 10 }));
    assert_eq!(stale(&cluster, "c"), []);
}

#[test]
fn refreshed_rows_have_their_updates_can_be_repaired_and_are_undone_with_their_runs() {
    let cluster = with_numbers("", 2);
    cluster.write("wide.sql", "select block_number, n + 1 as n, n as was from t");
    cluster.ok("run double.sql --into t --id first");
    cluster.ok("run wide.sql --into t --id wide --evolve-schema");
    cluster.import_numbers("numbers", [2]);
    cluster.ok("refresh t --id daily");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2 + 1));
    assert!(cluster.rows("t", &["was"]).iter().all(|row| row[0] != "null"));

    let last = cluster.json::<TableDetail>("table t").written.pop().unwrap();
    assert_eq!(last.run.as_str(), "wide");
    let remake = last.refreshed_by.unwrap();
    cluster.ok(&lose_last_file(&cluster, 2000));
    cluster.ok("verify t");

    cluster.run("rollback daily").exits(2).says("is a refresh");
    cluster.run(&format!("rollback {remake}")).exits(2).says("part of a refresh");
    cluster.ok("rollback wide --id undo");
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 2));
    cluster.ok("refresh t");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2));
    cluster.ok("rollback undo");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2 + 1));
}

#[test]
fn a_partial_run_keeps_its_bundles_and_at_the_end_leaves_the_next_function_to_its_user() {
    let cluster = three_levels("", 3);
    cluster.ok("run triple.sql --into other");
    cluster.ok("run triple.sql --into a --blocks 1k:2k");
    cluster.import_numbers("numbers", [3]);
    assert_eq!(computed(&cluster, "refresh a"), "a 1");

    cluster.ok("run triple.sql --into a --blocks 3k:4k --id tail");
    cluster.import_numbers("numbers", [4]);
    cluster.run(DAILY).exits(1).says("--using tail").says("c: its source `b` is blocked");
    assert_eq!(cluster.numbers("other"), numbers(0..5, |n| n * 3));
    cluster.ok("refresh a --using tail");
    cluster.import_numbers("numbers", [5]);
    cluster.ok(DAILY);
    assert_eq!(
        cluster.numbers("a"),
        numbers(0..6, |n| n * if [0, 2].contains(&(n / 10)) { 2 } else { 3 })
    );
}

#[test]
fn a_table_is_blocked_by_shrinking_whole_by_a_cycle_and_by_a_dropped_source() {
    let cluster = three_levels("", 3);
    cluster.write("even.sql", "select * from a where n % 2 = 0");
    cluster.write("odd.sql", "select block_number, n * 2 + 1 as n from numbers");
    cluster.ok("run even.sql --into even");
    cluster.ok("run odd.sql --into a --blocks :1k");
    assert_eq!(computed(&cluster, "refresh even"), "a 0, even 1");
    cluster.ok("run odd.sql --into a");
    cluster.run("refresh even").exits(1).says("0 of the 20 rows").says("--allow-shrink");
    assert_eq!(cluster.numbers("even"), numbers(1..3, |n| n * 2));
    cluster.ok("refresh even --allow-shrink");
    assert_eq!(cluster.numbers("even"), []);

    cluster.ok("refresh c");
    cluster.ok("publish c --as b");
    cluster.run("refresh b").exits(1).says("would be made from itself");
    cluster.ok("drop a");
    cluster.run("refresh even").exits(1).says("there is no table `a`");
    cluster.run("refresh a").exits(2);
}

#[test]
fn a_refresh_outlasts_its_client_and_its_nodes_and_once_cancelled_holds_nothing() {
    let cluster = three_levels("", 2);
    cluster.import_numbers("numbers", 2..4);
    cluster.with_workers_paused(|| {
        cluster.ok(&format!("{DAILY} --id stopped --detach"));
        until_running(&cluster, "stopped");
        cluster.ok("cancel stopped");
        cluster.run("wait stopped").exits(1).says("was cancelled");
        cluster.ok("drop a");
    });
    cluster.ok("restore a");
    cluster.with_workers_paused(|| {
        cluster.ok(&format!("{DAILY} --id daily --detach"));
        until_running(&cluster, "daily");
        for role in [Role::Scheduler, Role::Catalog] {
            cluster.signal(cluster.active(role), Signal::KILL);
        }
    });
    assert_eq!(computed(&cluster, "wait daily"), "a 2, b 2, c 2");
    assert_eq!(cluster.numbers("c"), numbers(0..4, |n| (n * 2 + 1) * 10));
    assert_eq!(crate::swaps(&cluster, "a"), 4);
}

#[test]
fn an_analyst_refreshes_only_her_own_tables() {
    let cluster = three_levels("", 1);
    cluster.ok("user add ada --write b");
    cluster.import_numbers("numbers", [1]);
    let hers = format!("{DAILY} --cluster ada.json");
    cluster.run(&hers).exits(1).says("`a` is stale, and not yours to write");
    cluster.ok("refresh a");
    assert_eq!(cluster.json::<Refreshed>(&hers).left_out, ["c".parse().unwrap()]);
    assert_eq!((stale(&cluster, "b"), stale(&cluster, "c")), (vec![], vec![(1000, 2000)]));
}

#[test]
fn a_recipe_keeps_its_parameters_and_follows_its_lookup() {
    let cluster = with_numbers("", 2);
    let sql = "select block_number, n * $by + coalesce(k.add, 0) as n from numbers left join keys k on k.key = n";
    cluster.write("f.sql", sql);
    cluster.write("keys.csv", "key,add\n3,1\n");
    cluster.ok("import keys keys.csv --lookup");
    cluster.ok("run f.sql --into t --param by=7");
    cluster.write("keys.csv", "key,add\n3,1\n15,1\n");
    cluster.ok("import keys keys.csv");
    cluster.ok("refresh keys --downstream");
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 7 + i64::from(n == 3 || n == 15)));
}

#[test]
fn a_table_grows_to_where_its_shortest_input_ends_even_inside_a_bundle() {
    let cluster = with_numbers("", 1);
    let append = |table, start, end| append(&cluster, table, start, end);
    let rows = |table: &str| cluster.numbers(table).len();
    append("l", 0, 1000);
    append("r", 0, 1000);
    cluster.write("both.sql", "select * from l union all select * from r");
    cluster.write("left.sql", "select l.* from l left join r using (block_number, n)");
    cluster.write("alone.sql", "select * from l");
    cluster.write("more.sql", "select * from edited union all select * from r");
    for (function, table) in [
        ("both", "both"),
        ("left", "joined"),
        ("alone", "alone"),
        ("alone", "edited"),
        ("more", "edited"),
    ] {
        cluster.ok(&format!("run {function}.sql --into {table}"));
    }
    let tables = ["both", "joined", "alone", "edited"];

    append("l", 1000, 2600);
    append("r", 1000, 1300);
    cluster.ok("refresh l --downstream");
    assert_eq!(tables.map(rows), [2600, 1300, 2600, 2600]);
    assert_eq!(stale(&cluster, "both"), []);
    append("r", 1300, 2900);
    cluster.ok("refresh l --downstream");
    assert_eq!(tables.map(rows), [5200, 2600, 2600, 5200]);
}

#[test]
fn rows_that_depend_on_the_time_are_made_again_by_each_refresh() {
    let cluster = with_numbers("", 2);
    cluster.write("stamp.sql", "select *, now() as made from numbers");
    cluster.write("age.sql", "select block_number, cast(now() as bigint) - n as n from numbers");
    cluster.ok("run stamp.sql --into stamp");
    cluster.ok("run age.sql --into age");
    for _ in 0..2 {
        let before = cluster.numbers("age");
        assert_eq!(computed(&cluster, DAILY), "age 2, stamp 0");
        assert!(cluster.numbers("age") > before);
    }
}

#[test]
fn totals_windows_and_lookups_are_made_again_whole_and_reach_the_tables_that_join_them() {
    let cluster = with_numbers("", 2);
    cluster.write("names.csv", "k,bonus\n0,100\n");
    cluster.ok("import names names.csv --lookup");
    let functions = [
        ("totals", "select n % 3 as k, sum(n) as n from numbers group by 1"),
        (
            "periods",
            "select min(block_number) as block_number, sum(n) as n from numbers group by n / 15",
        ),
        ("running", "select block_number, sum(n) over (order by block_number) as n from numbers"),
        (
            "joined",
            "select block_number, t.n + coalesce(bonus, 0) as n from numbers u join totals t on u.n % 3 = t.k left join names using (k)",
        ),
    ];
    for (table, sql) in functions {
        cluster.write("f.sql", sql);
        cluster.ok(&format!("run f.sql --into {table}"));
    }
    let all_are_fresh = || {
        for (table, sql) in functions {
            let rows = |from: &str| {
                cluster.ok(&format!("query --csv 'select n from {from} order by n'")).stdout
            };
            assert_eq!(rows(table), rows(&format!("({sql})")), "{table}");
            assert_eq!(stale(&cluster, table), []);
        }
    };
    cluster.import_numbers("numbers", 2..4);
    assert!(functions.iter().all(|it| !stale(&cluster, it.0).is_empty()));
    cluster.ok(DAILY);
    all_are_fresh();

    cluster.write("names.csv", "k,bonus\n1,200\n");
    cluster.ok("import names names.csv --lookup --append");
    assert_eq!(computed(&cluster, "refresh names --downstream"), "totals 0, joined 4");
    all_are_fresh();

    std::fs::create_dir(cluster.path("none")).unwrap();
    cluster.ok("import numbers none --from-block 2500 --replace");
    cluster.ok(DAILY);
    all_are_fresh();
}

#[test]
fn a_bundle_whose_inputs_ended_apart_can_be_repaired() {
    let cluster = with_numbers("", 1);
    append(&cluster, "l", 0, 100);
    append(&cluster, "r", 0, 100);
    cluster.write("both.sql", "select * from l union all select * from r");
    cluster.ok("run both.sql --into t");
    append(&cluster, "l", 100, 600);
    append(&cluster, "r", 100, 300);
    cluster.ok("refresh t");
    let repair = lose_last_file(&cluster, 0);
    cluster.ok(&repair);
    assert_eq!(cluster.numbers("t").len(), 600);
}

#[test]
fn earlier_blocks_that_only_one_source_has_are_reported_until_all_have_them() {
    let cluster = with_numbers("", 1);
    cluster.import_numbers("a", [2]);
    cluster.import_numbers("b", [2]);
    cluster.write("f.sql", "select * from a union all select * from b");
    cluster.ok("run f.sql --into t");
    cluster.ok("run f.sql --into begun --blocks 2k:");
    let reported = |table: &str| {
        let Refreshed { tables, .. } = cluster.json(&format!("refresh {table}"));
        Vec::from_iter(tables[0].later.ranges().iter().map(|it| (it.start, it.end)))
    };
    cluster.import_numbers("a", [0, 1, 3]);
    assert_eq!(reported("t"), [(0, 2000), (3000, 4000)]);
    assert_eq!(reported("begun"), [(3000, 4000)]);
    cluster.import_numbers("b", [0, 1, 3]);
    assert_eq!((reported("t"), cluster.numbers("t").len()), (vec![], 80));
}

#[test]
fn a_joined_source_may_lose_and_gain_rows_that_a_table_between_never_used() {
    let cluster = with_numbers("", 1);
    append(&cluster, "txs", 0, 2000);
    cluster.ok("query 'select * from txs where n not between 200 and 400' --out some.parquet");
    cluster.ok("import logs some.parquet --blocks 0:2000");
    let joined = |from| {
        format!(
            "select l.block_number, l.n + x.n as n from {from} l left join txs x using (block_number)"
        )
    };
    for (table, sql) in [("s", joined("logs")), ("t", "select * from s".into()), ("u", joined("t"))]
    {
        cluster.write("f.sql", sql);
        cluster.ok(&format!("run f.sql --into {table}"));
    }
    cluster.ok("query 'select * from txs' --out all.parquet");
    for (file, table) in [("some", "u"), ("some", "t"), ("all", "u"), ("some", "u")] {
        cluster.ok(&format!("import txs {file}.parquet --replace --blocks 0:2000"));
        cluster.ok("refresh u");
        cluster.write("f.sql", if table == "u" { joined("t") } else { "select * from s".into() });
        cluster.ok(&format!("run f.sql --into {table}"));
    }
    assert_eq!(cluster.numbers("u").len(), cluster.numbers("logs").len());
}

//! What a refresh reads, and which tables it covers, once names have changed hands.

use rebundle_testkit::numbers;

use super::{DAILY, three_levels};
use crate::with_numbers;

#[test]
fn a_draft_under_a_staging_name_that_was_used_before_is_not_read() {
    let cluster = with_numbers("", 2);
    cluster.write("b.sql", "select block_number, n + 1 as n from next");
    cluster.ok("run double.sql --into next");
    cluster.ok("run b.sql --into b");
    cluster.ok("publish next --as a");
    cluster.ok("run triple.sql --into next");
    cluster.ok("publish next --as a");
    cluster.ok(DAILY);
    cluster.ok("run double.sql --into next");
    cluster.run(DAILY).exits(1).says("is `a` now, and another table has its name");
    assert_eq!(cluster.numbers("b"), numbers(0..2, |n| n * 3 + 1));
    cluster.ok("drop next");
    cluster.ok(DAILY);
}

#[test]
fn the_daily_job_reports_a_table_whose_source_is_lost() {
    let cluster = three_levels("", 2);
    cluster.ok("drop a");
    cluster.run(DAILY).exits(1).says("there is no table `a`").says("c: its source `b` is blocked");
    cluster.ok("restore a");
    cluster.ok("publish c --as a");
    cluster.run(DAILY).exits(1).says("would be made from itself, by way of");
    cluster.ok("restore a");
    cluster.ok("publish b --as a");
    cluster.run(DAILY).exits(1).says("since it was published over its own source");
}

#[test]
fn a_publish_that_only_reorders_columns_reaches_a_union() {
    let cluster = with_numbers("", 1);
    cluster.write("wrong.sql", "select block_number, n * 2 as m, n from numbers");
    cluster.write("right.sql", "select block_number, n, n * 2 as m from numbers");
    cluster.write("both.sql", "select * from a where n < 5 union all select * from b where n >= 5");
    cluster.ok("run right.sql --into a");
    cluster.ok("run wrong.sql --into b");
    cluster.ok("run both.sql --into t");
    cluster.ok("run right.sql --into next");
    cluster.ok("publish next --as b");
    cluster.ok(DAILY);
    assert_eq!(cluster.numbers("t"), numbers(0..1, |n| n));
}

#[test]
fn the_name_under_which_a_replaced_source_was_dropped_is_free_for_any_table() {
    let cluster = three_levels("", 1);
    cluster.ok("run triple.sql --into next");
    for command in ["publish a --as old", "publish next --as a", "drop old"] {
        cluster.ok(command);
    }
    cluster.ok("run double.sql --into old");
    cluster.ok(DAILY);
    cluster.ok("drop a");
    cluster.run(DAILY).exits(1).says("there is no table `a`");
    assert_eq!(cluster.numbers("b"), numbers(0..1, |n| n * 3 + 1));
}

#[test]
fn a_publish_hands_on_no_key_that_a_refresh_cannot_check() {
    let cluster = with_numbers("", 1);
    let total = "n % 5 as holder, sum(n) as n from numbers group by n % 5";
    cluster.write("plain.sql", format!("select {total}"));
    cluster.write("dated.sql", format!("select max(block_number) as block_number, {total}"));
    cluster.ok("run plain.sql --into t --unique holder");
    cluster.ok("run dated.sql --into next");
    cluster.run("publish next --as t").exits(2).says("`--drop-checks`");
    cluster.import_numbers("numbers", [1]);
    for command in [
        "refresh t",
        "run plain.sql --into t --drop-checks",
        "refresh next",
        "publish next --as t",
        "refresh t",
    ] {
        cluster.ok(command);
    }
    assert_eq!(cluster.numbers("t").len(), 5);
}

#[test]
fn new_blocks_whose_sample_has_other_types_are_cast_to_the_tables() {
    let cluster = with_numbers(&format!("--python {}", rebundle_testkit::python()), 1);
    let file = "import pyarrow as pa
def transform(batch):
    blocks = batch['block_number'].to_pylist()
    return pa.table({'block_number': blocks, 'x': [0.5 if it < 1000 else 0 for it in blocks]})";
    cluster.write("f.py", file);
    cluster.ok("run f.py --from numbers --into t");
    cluster.import_numbers("numbers", [1]);
    cluster.ok("refresh t");
}

#[test]
fn a_publish_drops_no_fix_of_a_table_that_was_read_whole() {
    let cluster = with_numbers("", 2);
    let run = |sql: &str, table: &str| {
        cluster.write("f.sql", sql);
        cluster.ok(&format!("run f.sql --into {table}"));
    };
    let originals = |by| {
        run(&format!("select sum(n * {by}) as n from numbers"), "w");
        run(&format!("select block_number, n * {by} as n from numbers"), "t");
    };
    originals(1);
    run("select n as total from w", "w2");
    run("select max(n) as most from t", "tops");
    run("select count(*) as size from t", "sizes");
    run("select block_number, most + size as n from numbers, tops, sizes", "joined");
    run("select * from joined", "t2");
    originals(2);
    for name in ["w", "t"] {
        let publish = format!("publish {name}2 --as {name}");
        cluster.run(&publish).exits(2).says("has changed");
        cluster.ok(&format!("refresh {name}2"));
        cluster.ok(&publish);
    }
    assert_eq!(cluster.numbers("t"), numbers(0..2, |_| 58));
    for (name, columns) in [("w", "total as n"), ("t", "*"), ("w", "n as sum")] {
        run(&format!("select {columns} from {name}"), "next");
        cluster.ok(&format!("publish next --as {name}"));
    }
}

#[test]
fn a_reader_follows_the_restore_of_a_source_that_it_knows_by_an_earlier_name() {
    let cluster = with_numbers("", 2);
    cluster.write("f.sql", "select block_number, n * $by as n from numbers");
    cluster.write("copy.sql", "select * from v1");
    for command in [
        "run f.sql --into v1 --param by=1",
        "run copy.sql --into reader",
        "publish v1 --as t",
        "run f.sql --into v2 --param by=2",
        "publish v2 --as t",
        "refresh reader",
        "restore t",
        "refresh reader",
    ] {
        cluster.ok(command);
    }
    assert_eq!(cluster.numbers("reader"), numbers(0..2, |n| n));
}

fn export(cluster: &rebundle_testkit::Cluster, name: &str, start: u64, rest: &str) {
    let (end, append) = (start + 999, if start > 0 { "--append" } else { "" });
    let rest = rest.replace("BLOCKS", &format!("generate_series({start}, {end}) b"));
    let file = format!("{name}__{start}_to_{end}.parquet");
    cluster.ok(&format!("query 'select b.value as block_number, {rest}' --out {file}"));
    cluster.ok(&format!("import {name} {file} {append}"));
}

#[test]
fn a_total_follows_an_update_that_has_read_an_import_once_more() {
    let cluster = rebundle_testkit::Cluster::start("");
    export(&cluster, "logs", 0, "i.value as log_index from BLOCKS, range(2) i");
    export(&cluster, "blocks", 0, "value % 5 as w from BLOCKS");
    for (table, sql) in [
        (
            "t",
            "select block_number, (block_number * 37 + log_index) % 300 + w as n from logs join blocks using (block_number)",
        ),
        ("latest", "select max(block_number) as block_number, n from t group by n"),
        (
            "t",
            "select t.block_number, n + coalesce(w, 3) as n from t left join blocks b on b.block_number = t.block_number",
        ),
    ] {
        cluster.write("f.sql", sql);
        cluster.ok(&format!("run f.sql --into {table}"));
    }
    cluster.ok("refresh latest");
}

#[test]
fn a_distinct_star_may_gain_a_column_that_a_joined_table_has() {
    let cluster = rebundle_testkit::Cluster::start("");
    export(&cluster, "logs", 0, "1 as n from BLOCKS");
    export(&cluster, "blocks", 0, "1 as w, 1 as fee from BLOCKS");
    cluster
        .write("f.sql", "select distinct l.*, b.w from logs l join blocks b using (block_number)");
    cluster.ok("run f.sql --into t --evolve-schema");
    export(&cluster, "logs", 1000, "1 as n, 2 as fee from BLOCKS");
    export(&cluster, "blocks", 1000, "1 as w, 1 as fee from BLOCKS");
    cluster.ok("refresh t");
    assert_eq!(cluster.numbers("t").len(), 2000);
}

fn run_sql(cluster: &rebundle_testkit::Cluster, sql: &str, into: &str) {
    cluster.write("f.sql", sql);
    cluster.ok(&format!("run f.sql --into {into}"));
}

#[test]
fn a_second_copy_of_a_total_is_not_published_over_the_first() {
    let cluster = with_numbers("", 1);
    run_sql(&cluster, "select sum(n) as n from numbers", "t");
    run_sql(&cluster, "select n * 2 as n from t", "fix");
    run_sql(&cluster, "select n, 1 as extra from t", "wider");
    cluster.ok("publish fix --as t");
    cluster.run("publish wider --as t").exits(2).says("was made from an earlier `t`");
    assert_eq!(cluster.rows("t", &["n"]), [["90"]]);
}

#[test]
fn a_table_is_rebuilt_twice_with_a_list_that_was_once_totalled_from_it() {
    let cluster = with_numbers("", 1);
    run_sql(&cluster, "select * from numbers", "t");
    run_sql(&cluster, "select distinct n from t", "list");
    for filter in ["where n in (select n from list)", "join list on list.n = numbers.n"].repeat(2) {
        run_sql(&cluster, &format!("select numbers.* from numbers {filter}"), "next");
        cluster.ok("publish next --as t");
    }
    run_sql(&cluster, "select block_number, (select max(n) from list) as n from numbers", "next");
    cluster.run("publish next --as t").exits(2).says("was made from an earlier `t`");
}

/// The exit code of a refresh, and the rows of a join to a `total` while one of its sources lags.
fn join_under_a_lag(total: &str, on: &str, fix: &str) -> (i32, usize) {
    let cluster = with_numbers("", 3);
    cluster.import_numbers("late", 0..3);
    let timed = "select *, block_number * 12 as block_timestamp from numbers";
    run_sql(&cluster, timed, "a");
    run_sql(&cluster, total, "m");
    let sql = format!(
        "select a.block_number, a.n from a join late on a.block_number = late.block_number join m on {on}"
    );
    run_sql(&cluster, &sql, "t");
    cluster.import_numbers("numbers", 0..4);
    run_sql(&cluster, &format!("{timed} where {fix}"), "a");
    (cluster.run("refresh t").code, cluster.numbers("t").len())
}

#[test]
fn a_join_waits_for_a_lag_if_it_is_by_a_latest_time_but_not_if_by_a_period() {
    let latest = "select max(block_timestamp) as last from a group by n % 25";
    assert_eq!(join_under_a_lag(latest, "block_timestamp = last", "true"), (1, 25));
    let hourly = "select block_timestamp / 3600 as period, count(*) as size from a group by 1";
    assert_eq!(join_under_a_lag(hourly, "block_timestamp / 3600 = period", "n > 0"), (0, 29));
}

#[test]
fn a_join_to_latest_blocks_by_an_inequality_waits_for_a_lag() {
    let latest = "select n % 25 as k, max(block_number) as last from a group by 1";
    let (_, keys) = join_under_a_lag(latest, "a.n % 25 = k and a.block_number >= last", "true");
    assert_eq!(keys, 25);
}

#[test]
fn an_edit_in_python_is_refused_other_types_though_its_sample_fits() {
    let cluster = with_numbers(&format!("--python {}", rebundle_testkit::python()), 1);
    for (value, code) in [("1", 0), ("2.0", 2)] {
        let column = format!("pa.array([{value}] * len(batch), pa.scalar({value}).type)");
        cluster.write("f.py", format!("import pyarrow as pa\ndef transform(batch):\n    return batch.set_column(1, 'n', {column})"));
        cluster.run("run f.py --from numbers --into t").exits(code);
    }
}

/// The exit codes of its publish over a table with a unique hash, and of the next refresh.
fn inherit_a_hash(sql: &str) -> (i32, i32) {
    let cluster = rebundle_testkit::Cluster::start("");
    let rows = "value as n, sha256(value::text) as tx_hash from BLOCKS";
    export(&cluster, "logs", 0, rows);
    run_sql(&cluster, "select * from logs", "t --unique tx_hash");
    run_sql(&cluster, sql, "next");
    let published = cluster.run("publish next --as t").code;
    export(&cluster, "logs", 1000, rows);
    (published, cluster.run("refresh t").code)
}

#[test]
fn a_table_of_final_blocks_inherits_a_unique_hash() {
    let sql = "select * from logs where block_number < (select max(block_number) - 64 from logs)";
    assert_eq!(inherit_a_hash(sql), (0, 0));
}

#[test]
fn a_running_sum_or_a_limit_inherits_a_unique_hash() {
    let sum = "select block_number, sum(n) over (order by n) as n, tx_hash from logs";
    assert_eq!(inherit_a_hash(sum), (0, 0));
    assert_eq!(inherit_a_hash("select * from logs order by n limit 1500"), (0, 0));
    let doubled = "(select * from logs union all select * from logs where n >= 1000)";
    assert_eq!(inherit_a_hash(&sum.replace("logs", doubled)), (0, 1));
}

#[test]
fn first_sightings_are_kept_while_only_one_source_has_earlier_history() {
    let cluster = with_numbers("", 1);
    cluster.import_numbers("a", 2..4);
    cluster.import_numbers("b", 2..4);
    let firsts = "select min(block_number) as block_number, n % 20 as n
        from (select * from a union all select * from b) group by 2";
    run_sql(&cluster, firsts, "t");
    cluster.import_numbers("a", 1..4);
    cluster.run("refresh t").exits(1).says("may have moved to blocks 1000:2000");
    assert_eq!(cluster.numbers("t").len(), 20);
    cluster.import_numbers("b", 1..4);
    cluster.ok("refresh t");
    assert_eq!(cluster.numbers("t"), numbers(1..3, |n| n % 20));
}

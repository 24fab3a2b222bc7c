//! New rows replace old ones only on a proof or on the user's word, and each refusal's way on works.

mod across_bundles;
mod between;
mod fixes;
mod hints;
mod moves;
mod replaced;
mod twins;
mod updates;
mod vouching;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use itertools::Itertools;
use rebundle_testkit::{Cluster, Output, write_parquet};

use super::source_versions::{Column, INDEX, N, both_ways, logs, shard, write_logs};
use super::write_query;

const HOLE: Range<i64> = 1200..1400;
const COPY: &str = "select block_number, n from";
const TOTAL: &str = "select block_number / 1000 * 1000 as block_number, count(*) as n from";

fn whole() -> Vec<(i64, i64)> {
    logs(0..3000, 5)
}

fn without(blocks: Range<i64>) -> Vec<(i64, i64)> {
    whole().into_iter().filter(|(block, _)| !blocks.contains(block)).collect()
}

fn import(cluster: &Cluster, name: &str, rows: &[(i64, i64)], options: &str) {
    write_logs(cluster, &format!("{name}/data"), rows, &[INDEX, N]);
    cluster.ok(&format!("import {name} {name} {options}"));
}

/// One file with two rows `i` in each of these blocks `b`, which its name vouches for.
fn write_export(cluster: &Cluster, folder: &str, Range { start, end }: Range<u32>, columns: &str) {
    let query = format!(
        "select b as block_number, {columns} from range({start}, {end}) r(b), range(2) s(i) order by b"
    );
    write_query(cluster, &format!("{folder}/x__{start}_to_{}", end - 1), &query);
}

pub fn export(cluster: &Cluster, name: &str, blocks: Range<u32>, columns: &str) {
    write_export(cluster, name, blocks, columns);
    cluster.ok(&format!("import {name} {name}"));
}

/// `nulls` has the [`whole`] rows, but no `n` in one block.
fn import_with_nulls(cluster: &Cluster) {
    let column = |value: fn(i64, i64) -> Option<i64>| -> ArrayRef {
        Arc::new(Int64Array::from_iter(whole().into_iter().map(|it| value(it.0, it.1))))
    };
    let columns = [
        ("block_number", column(|block, _| Some(block))),
        ("log_index", column(|_, index| Some(index))),
        ("n", column(|block, index| (block != 1500).then(|| N.1(block, index)))),
    ];
    write_parquet(
        &cluster.path("nulls/data.parquet"),
        &RecordBatch::try_from_iter(columns).unwrap(),
    );
    cluster.ok("import nulls nulls");
}

#[track_caller]
fn runs(cluster: &Cluster, sql: &str, into: &str) {
    cluster.write("f.sql", sql);
    cluster.ok(&format!("run f.sql --into {into}"));
}

/// Its rows, in any order. It need not have blocks.
pub fn rows_of(cluster: &Cluster, sql: &str) -> Vec<String> {
    let all = cluster.ok(&format!("query --csv \"{sql}\"")).stdout;
    all.lines().map(String::from).sorted().collect()
}

/// The `command` is refused, which exits with 2, or fails with 1. It leaves that `table` as it was.
#[track_caller]
pub fn changes_nothing(cluster: &Cluster, command: &str, table: &str) -> Output {
    let held = || rows_of(cluster, &format!("select * from {table}"));
    let (before, output) = (held(), cluster.run(command));
    assert!([1, 2].contains(&output.code), "`{command}` exits {}: {}", output.code, output.stderr);
    assert!(held() == before, "`{command}` has changed `{table}`");
    output
}

/// Unless something is declared. `into` may have options after its table.
#[track_caller]
fn spares(cluster: &Cluster, sql: &str, into: &str) -> Output {
    refuses(cluster, sql, into).says("`rebundle declare ")
}

/// It reads an export whose counts contradict a declaration, so none is offered.
#[track_caller]
fn finds_short(cluster: &Cluster, sql: &str, into: &str) {
    let refusal = refuses(cluster, sql, into).says(", with fewer rows, first in blocks ");
    assert!(!refusal.stderr.contains("--replaces"), "{}", refusal.stderr);
}

#[track_caller]
fn refuses(cluster: &Cluster, sql: &str, into: &str) -> Output {
    cluster.write("f.sql", sql);
    let table = into.split(' ').next().unwrap();
    changes_nothing(cluster, &format!("run f.sql --into {into}"), table)
}

/// Neither in place, nor through a table between, nor by a publish.
#[track_caller]
fn spares_every_way(cluster: &Cluster, sql: &str, into: &str) {
    let (table, options) = into.split_once(' ').unwrap_or((into, ""));
    spares(cluster, sql, into);
    runs(cluster, sql, &format!("draft {options}"));
    spares(cluster, "select * from draft", table);
    changes_nothing(cluster, &format!("publish draft --as {table}"), table).says("--allow-shrink");
    cluster.ok("drop draft");
}

/// Types each `declare` and `refresh` that a command has printed.
#[track_caller]
pub fn follow(cluster: &Cluster, output: &Output) {
    let text = format!("{}{}", output.stdout, output.stderr);
    let commands = text.split('`').filter_map(|it| it.strip_prefix("rebundle "));
    let commands = commands.filter(|it| it.starts_with("declare ") || it.starts_with("refresh "));
    let commands = commands.unique().collect_vec();
    assert!(!commands.is_empty(), "no command in {text}");
    commands.iter().for_each(|it| _ = cluster.ok(it));
}

/// The table then has the rows of that query.
#[track_caller]
fn replaces(cluster: &Cluster, sql: &str, table: &str) {
    runs(cluster, sql, table);
    assert!(rows_of(cluster, &format!("select * from {table}")) == rows_of(cluster, sql), "{sql}");
}

/// Only once the commands of its refusal have been typed.
#[track_caller]
fn needs_declarations(cluster: &Cluster, sql: &str, table: &str) {
    follow(cluster, &spares(cluster, sql, table));
    replaces(cluster, sql, table);
}

/// For a folder whose loss nothing but the target shows.
#[track_caller]
pub fn erases_nothing(cluster: &Cluster, sound: &str, short: &str) {
    cluster.ok(&format!("import sound {sound}"));
    runs(cluster, &format!("{TOTAL} sound group by 1"), "totals");
    cluster.ok(&format!("import short {short}"));
    finds_short(cluster, &format!("{TOTAL} short group by 1"), "totals");
}

/// `t` has the rows of `logs`, and `totals` their number in each bundle.
fn decoded() -> Cluster {
    decoded_with("")
}

fn decoded_with(options: &str) -> Cluster {
    let cluster = Cluster::start(&format!("--workers 1 --slots 2 {options}"));
    import(&cluster, "logs", &whole(), "");
    runs(&cluster, &format!("{COPY} logs"), "t");
    runs(&cluster, &format!("{TOTAL} logs group by 1"), "totals");
    cluster
}

#[test]
fn a_lost_shard_part_or_few_blocks_lower_neither_rows_nor_totals() {
    let cluster = decoded();
    write_logs(&cluster, "eight/data", &without(1200..1208), &[INDEX, N]);
    let indexes: [(_, Column); 3] = [
        ("shards", INDEX),
        ("even", ("log_index", |_, index| index * 2 + 1)),
        ("wrapped", ("log_index", |_, index| (1 << 32) - 1 - index)),
    ];
    for ((folder, index), part) in indexes.into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        write_logs(
            &cluster,
            &format!("{folder}/data_{part}"),
            &shard(&whole(), part, 4),
            &[index, N],
        );
    }
    for (start, part) in [(0, 0), (0, 1), (1000, 0), (2000, 0), (2000, 1)] {
        let (file, first) =
            (format!("parts/{start}_to_{}_part{part}", start + 999), start + part * 500);
        write_logs(&cluster, &file, &logs(first..first + 500, 5), &[INDEX, N]);
    }
    for folder in ["eight", "shards", "even", "wrapped", "parts"] {
        for location in both_ways(&cluster, folder) {
            // There is no earlier version whose loss this could be meant for.
            cluster.ok(&format!("import short {location} --replace"));
            finds_short(&cluster, &format!("{COPY} short"), "t");
            finds_short(&cluster, &format!("{TOTAL} short group by 1"), "totals");
            cluster.ok("drop short");
        }
    }
}

#[test]
fn an_outer_join_over_a_hole_takes_no_rows_away_there_until_that_is_declared() {
    let cluster = decoded();
    import(&cluster, "prices", &without(HOLE), "");
    let join = |head: &str, kind: &str, tail: &str| {
        format!("{head} logs l {kind} join prices using (block_number, log_index) {tail}")
    };
    let tables = [
        ("joined", "select block_number, l.n from", ""),
        ("by_bundle", TOTAL, "group by 1"),
        ("by_index", "select log_index, count(*) as n from", "group by 1"),
    ];
    for (table, head, tail) in tables {
        (0..2).for_each(|_| runs(&cluster, &join(head, "left", tail), table));
        spares_every_way(&cluster, &join(head, "inner", tail), table);
    }
    let refusal = spares(&cluster, &join(tables[0].1, "inner", ""), "joined --allow-shrink");
    follow(&cluster, &refusal.exits(2));
    for (table, head, tail) in tables {
        replaces(&cluster, &join(head, "inner", tail), table);
    }
}

#[test]
fn a_patched_hole_stays_filled_until_the_import_has_those_rows() {
    let cluster = decoded();
    import(&cluster, "holey", &without(HOLE), "");
    let join = "select block_number, holey.n from holey join logs using (block_number, log_index)";
    runs(&cluster, join, "u");
    import(&cluster, "patch", &logs(HOLE, 5), "--blocks 0:3000");
    runs(&cluster, &format!("{COPY} u union all {COPY} patch"), "u");
    spares(&cluster, join, "u");

    cluster.ok("import holey patch --append");
    runs(&cluster, join, "u");
    assert!(cluster.numbers("u") == cluster.numbers("t"));
}

#[test]
fn plain_work_on_one_import_of_shards_needs_no_declaration() {
    let cluster = Cluster::start("--workers 1 --slots 2");
    let export = |folder: &str, blocks: Range<i64>| {
        for part in 0..4 {
            write_logs(
                &cluster,
                &format!("{folder}/data_{part}"),
                &shard(&logs(blocks.clone(), 5), part, 4),
                &[INDEX, N],
            );
        }
    };
    export("first", 0..1300);
    cluster.ok("import logs first");
    runs(&cluster, &format!("{COPY} logs"), "t");
    for (folder, blocks) in [("second", 1300..1600), ("third", 1600..2500)] {
        export(folder, blocks);
        cluster.ok(&format!("import logs {folder} --append"));
        runs(&cluster, &format!("{COPY} logs where log_index < 3"), "t");
    }
    runs(&cluster, &format!("{COPY} t where n % 1000 < 2"), "t");
    export("longer", 0..4000);
    cluster.ok("import longer longer");
    needs_declarations(&cluster, &format!("{COPY} longer where log_index < 1"), "t");
    runs(&cluster, &format!("{COPY} longer where n % 2000 = 0"), "next");
    cluster.ok("publish next --as t");
    assert_eq!(cluster.numbers("t").len(), 2000);
}

#[test]
fn a_publish_over_a_table_that_is_being_written_is_refused_without_a_worker() {
    let cluster = decoded();
    cluster.with_workers_paused(|| {
        cluster.ok("run f.sql --into totals --detach");
        cluster.run("publish t --as totals").exits(2).says("not finished writing `totals`");
    });
}

#[test]
fn a_sparse_join_of_format_5_runs_again_and_keeps_its_rows_from_an_inner_join() {
    let cluster = crate::upgrades::left_in_format(5);
    cluster.ok("faults --clear");
    let inner = "select block_number, n from numbers join labels using (block_number)";
    let before = cluster.numbers("joined");
    cluster.write("inner.sql", inner);
    cluster
        .run("run inner.sql --into joined --allow-shrink")
        .exits(2)
        .says("declare labels --complete");
    assert!(cluster.numbers("joined") == before, "rows were erased");
    cluster.ok("refresh joined");
    needs_declarations(&cluster, &inner.replace("join", "left join"), "joined");
    runs(&cluster, &format!("{COPY} joined"), "draft");
    runs(&cluster, &format!("{COPY} draft where block_number % 2 = 0"), "draft");
}

#[test]
fn a_run_whose_output_shows_a_hole_changes_no_bundle() {
    let cluster = decoded();
    import(
        &cluster,
        "txs",
        &[logs(0..1000, 5), logs(1000..2000, 4), logs(2000..3000, 5)].concat(),
        "",
    );
    let join = "select block_number, logs.n from logs join txs using (block_number, log_index)";
    let before = cluster.numbers("t");
    spares(&cluster, join, "t");
    cluster.run("run f.sql --into t --allow-shrink").exits(1).says("has changed nothing");
    assert!(cluster.numbers("t") == before);

    import(&cluster, "all_txs", &whole(), "");
    runs(&cluster, &format!("{COPY} logs"), "fresh");
    runs(&cluster, &join.replace("txs", "all_txs"), "fresh");
    assert!(cluster.numbers("fresh") == before);
}

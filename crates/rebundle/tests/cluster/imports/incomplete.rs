//! An input that nothing vouches for replaces no rows that were made from more, and each refusal's way
//! on works.

mod across_bundles;
mod arms;
mod between;
mod columns;
mod equal_counts;
mod likeness;
mod moves;
mod twins;
mod values;
mod vouching;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use rebundle_testkit::{Cluster, write_parquet};

use super::source_versions::{Column, INDEX, N, both_ways, logs, shard, write_logs};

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

/// A submit's refusal exits with 2, and a bundle's with 1.
#[track_caller]
fn spares(cluster: &Cluster, sql: &str, into: &str, code: i32, cause: &str) {
    let before = cluster.numbers(into);
    cluster.write("f.sql", sql);
    cluster.run(&format!("run f.sql --into {into}")).exits(code).says(cause).says("--blocks");
    assert!(cluster.numbers(into) == before, "{sql} has changed `{into}`");
}

/// By the submit, or by the trial of its output.
#[track_caller]
fn is_refused(cluster: &Cluster, sql: &str, into: &str, cause: &str) {
    let before = cluster.numbers(into);
    cluster.write("f.sql", sql);
    let run = cluster.run(&format!("run f.sql --per-bundle --into {into}"));
    let code =
        if format!("{}{}", run.stdout, run.stderr).contains("has changed nothing") { 1 } else { 2 };
    run.exits(code).says(cause).says("--blocks");
    assert!(cluster.numbers(into) == before, "{sql} has changed `{into}`");
}

/// For a folder whose loss nothing but the target shows.
#[track_caller]
pub fn erases_nothing(cluster: &Cluster, sound: &str, short: &str) {
    cluster.ok(&format!("import sound {sound}"));
    runs(cluster, &format!("{TOTAL} sound group by 1"), "totals");
    cluster.ok(&format!("import short {short}"));
    spares(cluster, &format!("{TOTAL} short group by 1"), "totals", 2, "source `short`");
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
            spares(&cluster, &format!("{COPY} short"), "t", 2, "was made from `logs`");
            spares(&cluster, &format!("{TOTAL} short group by 1"), "totals", 2, "source `short`");
            cluster.ok("drop short");
        }
    }
}

#[test]
fn a_new_hole_erases_nothing_under_a_union_a_join_or_a_staging_table() {
    let cluster = decoded();
    import(&cluster, "other", &whole(), "");
    let functions = [
        (format!("{COPY} other union all {COPY} logs"), "united"),
        ("select block_number, coalesce(logs.n, 0) as n from other left join logs using (block_number, log_index)".into(), "joined"),
        (format!("{COPY} staging"), "t"),
    ];
    functions[..2].iter().for_each(|(sql, table)| runs(&cluster, sql, table));
    import(&cluster, "logs", &without(HOLE), "--replace");
    runs(&cluster, &format!("{COPY} logs"), "staging");
    functions.iter().for_each(|(sql, table)| spares(&cluster, sql, table, 2, "1200:1400"));
    cluster.run("publish staging --as t").exits(2).says("1200:1400").says("--allow-shrink");

    cluster.ok("import logs logs --blocks 0:3000");
    runs(&cluster, &format!("{COPY} logs"), "staging");
    functions.iter().for_each(|(sql, table)| runs(&cluster, sql, table));
    assert_eq!(cluster.numbers("t").len(), without(HOLE).len());
}

#[test]
fn an_outer_join_over_a_hole_is_edited_freely_but_takes_no_rows_away_there() {
    let cluster = decoded();
    import(&cluster, "prices", &without(HOLE), "");
    let join = |from: &str, n: &str| {
        format!(
            "select block_number, {n} as n, log_index from {from} prices using (block_number, log_index)"
        )
    };
    for n in ["l.n", "l.n", "l.n + 1"] {
        runs(&cluster, &join("logs l left join", n), "joined");
    }
    runs(&cluster, &join("joined l left join", "l.n + 1"), "joined");
    let inner = join("logs l join", "l.n + 2");
    spares(&cluster, &inner, "joined", 1, "1200:1400, where `joined` would lose rows");
    runs(&cluster, &inner, "staging");
    spares(&cluster, "select * from staging", "joined", 1, "1200:1400");
    cluster.run("publish staging --as joined").exits(2).says("1200:1400");

    cluster.ok("import prices prices --blocks 0:3000");
    runs(&cluster, &inner, "joined");
    assert_eq!(cluster.numbers("joined").len(), without(HOLE).len());
}

#[test]
fn a_patched_hole_stays_filled_until_the_import_has_those_rows() {
    let cluster = decoded();
    import(&cluster, "holey", &without(HOLE), "");
    let join = "select block_number, holey.n from holey join logs using (block_number, log_index)";
    runs(&cluster, join, "u");
    import(&cluster, "patch", &logs(HOLE, 5), "--blocks 0:3000");
    runs(&cluster, &format!("{COPY} u union all {COPY} patch"), "u");
    spares(&cluster, join, "u", 2, "1200:1400");

    cluster.ok("import holey patch --append");
    runs(&cluster, join, "u");
    assert!(cluster.numbers("u") == cluster.numbers("t"));
}

#[test]
fn each_way_of_vouching_lets_a_smaller_export_take_over() {
    let cluster = decoded();
    for (rows, name, options) in [
        (4, "part-00000-of-00001", ""),
        (2, "data", "--allow-missing-shards"),
        (1, "data", "--blocks 0:3000"),
    ] {
        write_logs(&cluster, &format!("in{rows}/{name}"), &logs(0..3000, rows), &[INDEX, N]);
        cluster.ok(&format!("import in{rows} in{rows} {options}"));
        runs(&cluster, &format!("{COPY} in{rows}"), "t");
        assert_eq!(cluster.numbers("t").len() as i64, 3000 * rows);
    }
    import(&cluster, "logs", &logs(0..3000, 2), "--replace");
    runs(&cluster, &format!("{TOTAL} logs group by 1"), "totals");
    assert_eq!(cluster.numbers("totals"), [(0, 2000), (1000, 2000), (2000, 2000)]);
}

#[test]
fn a_replace_vouches_only_for_the_rows_that_it_has_taken_away() {
    let cluster = decoded();
    for end in [2500, 3000, 3000] {
        import(&cluster, "short", &logs(0..end, 4), "--replace");
    }
    spares(&cluster, &format!("{COPY} short"), "t", 2, "blocks 0:3000");
    for _ in 0..2 {
        import(&cluster, "logs", &logs(0..3000, 4), "--replace");
    }
    runs(&cluster, &format!("{COPY} logs"), "t");
}

#[test]
fn plain_work_on_uncounted_shards_needs_no_option() {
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
    runs(&cluster, &format!("{COPY} longer where log_index < 1"), "t");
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
    cluster.run("run inner.sql --into joined --allow-shrink").exits(1).says("source `labels`");
    assert!(cluster.numbers("joined") == before, "rows were erased");
    runs(&cluster, &inner.replace("join", "left join"), "joined");
    runs(&cluster, &format!("{COPY} joined"), "draft");
    runs(&cluster, &format!("{COPY} draft where block_number % 2 = 0"), "draft");
}

#[test]
fn a_block_may_have_no_rows_once_the_hashes_before_it_show_another_fork() {
    let cluster = Cluster::start("--workers 1 --slots 2");
    let import = |fork: i64, empty: Range<i64>| {
        let blocks = Vec::from_iter((0..3000).filter(|it| !empty.contains(it)));
        let hash = |block: &i64| format!("0x{:064x}", 2 * block + 1 + i64::from(*block >= fork));
        let hashes = Arc::new(StringArray::from_iter_values(blocks.iter().map(hash)));
        let blocks: ArrayRef = Arc::new(Int64Array::from(blocks));
        let columns = [("block_number", blocks.clone()), ("block_hash", hashes), ("n", blocks)];
        let batch = RecordBatch::try_from_iter(columns).unwrap();
        write_parquet(&cluster.path("logs/data.parquet"), &batch);
        cluster.ok("import logs logs --replace");
    };
    import(3000, 0..0);
    runs(&cluster, &format!("{COPY} logs"), "t");
    for (fork, empty, named) in [(2500, 2496..2497, "2496:2497"), (2495, 2600..2800, "2600:2800")] {
        import(fork, empty);
        spares(&cluster, &format!("{COPY} logs"), "t", 2, named);
    }
    import(2495, 2496..2497);
    runs(&cluster, &format!("{COPY} logs"), "t");
    assert_eq!(cluster.numbers("t").len(), 2999);
}

#[test]
fn a_run_whose_output_shows_a_hole_changes_no_bundle_unless_it_may_skip_gaps() {
    let cluster = decoded();
    import(
        &cluster,
        "txs",
        &[logs(0..1000, 5), logs(1000..2000, 4), logs(2000..3000, 5)].concat(),
        "",
    );
    let join =
        "select block_number, logs.n + 1 as n from logs join txs using (block_number, log_index)";
    let before = cluster.numbers("t");
    spares(&cluster, join, "t", 1, "blocks 1000:2000, where `t` would lose rows");
    cluster.run("run f.sql --into t --allow-shrink").exits(1).says("has changed nothing");
    assert!(cluster.numbers("t") == before);

    cluster.run("run f.sql --into t --skip-gaps").exits(1).says("would lose rows");
    let spared = before.iter().map(|&(block, n)| (block, n + i64::from(block / 1000 != 1)));
    assert!(cluster.numbers("t") == Vec::from_iter(spared));

    import(&cluster, "all_txs", &whole(), "");
    runs(&cluster, &format!("{COPY} logs"), "fresh");
    runs(&cluster, &join.replace("txs", "all_txs"), "fresh");
    assert!(cluster.numbers("fresh") == Vec::from_iter(before.iter().map(|it| (it.0, it.1 + 1))));
}

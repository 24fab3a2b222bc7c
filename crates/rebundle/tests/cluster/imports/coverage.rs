//! A run never writes a bundle from part of its input, but for where the input begins or ends.

use std::fs;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use rebundle_model::api::tables::TableDetail;
use rebundle_model::list_ranges;
use rebundle_testkit::{Cluster, write_parquet};

/// One row for each block, whose `n` is the block's number.
pub fn write(cluster: &Cluster, file: &str, blocks: impl IntoIterator<Item = i64>) {
    let column: ArrayRef = Arc::new(Int64Array::from_iter_values(blocks));
    let batch = RecordBatch::try_from_iter([("block_number", column.clone()), ("n", column)]);
    write_parquet(&cluster.path(format!("{file}.parquet")), &batch.unwrap());
}

pub fn rows(blocks: impl IntoIterator<Item = i64>, factor: i64) -> Vec<(i64, i64)> {
    blocks.into_iter().map(|block| (block, block * factor)).collect()
}

fn cluster() -> Cluster {
    let cluster = Cluster::start("--workers 1");
    cluster.write("f.sql", "select block_number, n from logs");
    cluster.write("double.sql", "select block_number, n * 2 as n from logs");
    cluster
}

/// Its blocks, and what it has of partial bundles.
fn blocks(cluster: &Cluster, table: &str) -> [String; 2] {
    let detail: TableDetail = cluster.json(&format!("table {table}"));
    [detail.blocks, detail.partial].map(|blocks| list_ranges(blocks.ranges()))
}

#[test]
fn a_missing_file_inside_a_bundle_is_a_gap_whatever_the_files_are_named() {
    let cluster = cluster();
    let names: [fn(i64) -> String; 2] = [
        |first| format!("a/{first}_to_{}", first + 249),
        |first| format!("b/part-{}", first / 250),
    ];
    for (name, folder) in names.into_iter().zip(["a", "b"]) {
        (0..3000).step_by(250).for_each(|first| write(&cluster, &name(first), first..first + 250));
        cluster.ok(&format!("import logs {folder}"));
        cluster.ok("run f.sql --into t");
        fs::remove_file(cluster.path(format!("{}.parquet", name(1250)))).unwrap();
        cluster.ok(&format!("import logs {folder} --replace")).says("blocks 1250:1500");

        cluster.run("run double.sql --into new").exits(2).says("1250:1500");
        cluster.ok("run double.sql --into t --skip-gaps").says("Skipped 1 bundle");
        let expected = [rows(0..1000, 2), rows(1000..2000, 1), rows(2000..3000, 2)].concat();
        assert_eq!(cluster.numbers("t"), expected);
    }
    cluster.ok("import logs b --blocks 0:3000");
    cluster.ok("run f.sql --into new");
}

#[test]
fn the_tip_is_written_as_partial_grows_and_never_shrinks() {
    let cluster = cluster();
    write(&cluster, "old/part-0", 900..1500);
    cluster.ok("import logs old").says("partial");
    cluster.ok("run f.sql --into t");
    assert_eq!(blocks(&cluster, "t"), ["900:1500", "900:1500"]);
    assert!(cluster.ok("table t").stdout.contains("partial"));

    write(&cluster, "new/part-1", 1500..2200);
    cluster.ok("import logs new --append");
    cluster.ok("run f.sql --into t --id grown");
    assert_eq!(blocks(&cluster, "t"), ["900:2200", "900:1000, 2000:2200"]);

    cluster.ok("import logs old --replace");
    cluster.run("run double.sql --into t --blocks 0:2000").exits(2).says("1500:2000");
    cluster.run("run double.sql --into t --blocks 1000:2000 --skip-gaps").exits(2);
    assert_eq!(cluster.numbers("t"), rows(900..2200, 1));

    cluster.ok("rollback grown");
    assert_eq!(blocks(&cluster, "t"), ["900:1500", "900:1500"]);
    cluster.ok("run double.sql --into t");
    assert_eq!(cluster.numbers("t"), rows(900..1500, 2));
}

#[test]
fn a_table_made_from_a_tip_ends_there_too() {
    let cluster = cluster();
    write(&cluster, "logs/0_to_1499", [7, 1400]);
    write(&cluster, "all/0_to_1999", 0..2000);
    cluster.ok("import logs logs");
    cluster.ok("import whole all");
    cluster.ok("run f.sql --into first");
    cluster.write("second.sql", "select * from first");
    cluster.ok("run second.sql --into second");
    assert_eq!(blocks(&cluster, "second"), ["0:1500", "1000:1500"]);

    let join =
        |with| format!("select block_number, a.n from second a join {with} using (block_number)");
    cluster.write("apart.sql", join("whole"));
    cluster.run("run apart.sql --into t").exits(2).says("`second` has a gap").says("1500:2000");
    cluster.write("together.sql", join("logs"));
    cluster.ok("run together.sql --into t");
    assert_eq!(cluster.numbers("t"), rows([7, 1400], 1));

    cluster.ok("export second copy");
    cluster.ok("import copy copy");
    assert_eq!(blocks(&cluster, "copy"), ["0:1500", "1000:1500"]);
}

#[test]
fn a_run_that_was_checked_before_a_bundle_grew_does_not_shrink_it() {
    let cluster = cluster();
    write(&cluster, "long/0_to_999", 0..1000);
    write(&cluster, "short/0_to_499", 0..500);
    cluster.ok("import logs long");
    cluster.ok("import short short");
    cluster.write("short.sql", "select block_number, n * 2 as n from short");
    cluster.with_workers_paused(|| {
        for (function, id) in [("f", "long"), ("short", "short")] {
            cluster.ok(&format!("run {function}.sql --into t --id {id} --detach"));
            cluster.ok(&format!("cancel {id}"));
            cluster.run(&format!("wait {id}")).exits(1);
        }
    });
    cluster.ok("resume long");
    cluster.ok("wait long");
    cluster.ok("resume short");
    cluster.run("wait short").exits(1).says("500:1000");
    assert_eq!(cluster.numbers("t"), rows(0..1000, 1));
}

#[test]
fn a_stray_row_empties_no_bundle() {
    let cluster = cluster();
    write(&cluster, "all/part", 0..6000);
    cluster.ok("import logs all");
    cluster.ok("run f.sql --into t");
    for name in ["named/3000_to_3999", "unnamed/part"] {
        write(&cluster, name, [0, 5999].into_iter().chain(3000..4000));
        cluster.ok(&format!("import logs {name}.parquet --replace")).says("1:3000, 4000:5999");
        cluster.run("run double.sql --into t").exits(2).says("gap");
        cluster.ok("run double.sql --into t --skip-gaps").says("Skipped 5 bundles");
        let expected = [rows(0..3000, 1), rows(3000..4000, 2), rows(4000..6000, 1)].concat();
        assert_eq!(cluster.numbers("t"), expected);
    }
}

#[test]
fn sparse_unsorted_and_unaligned_exports_run_and_join_with_no_flags() {
    let cluster = cluster();
    let all: Vec<i64> = (0..400).map(|n| 17_000_345 + n * 23 + n * n % 17).collect();
    for (part, blocks) in all.chunks(77).enumerate() {
        write(&cluster, &format!("logs/part-{part}"), blocks.iter().rev().copied());
    }
    for shard in 0..3 {
        write(
            &cluster,
            &format!("shards/{shard}"),
            all[1..398].iter().copied().skip(shard).step_by(3),
        );
    }
    cluster.ok("import logs logs");
    cluster.ok("import shards shards");
    for _ in 0..2 {
        cluster.ok("run f.sql --into t");
    }
    assert_eq!(cluster.numbers("t"), rows(all.clone(), 1));
    cluster.write("join.sql", "select block_number, t.n from t join shards using (block_number)");
    cluster.ok("run join.sql --into joined");
    assert_eq!(cluster.numbers("joined"), rows(all[1..398].to_vec(), 1));
}

#[test]
fn a_run_over_all_blocks_leaves_none_of_its_target_behind_unless_told_to() {
    let cluster = cluster();
    write(&cluster, "all/part", 0..4000);
    write(&cluster, "some/part", 1000..2000);
    cluster.ok("import logs all");
    cluster.ok("run f.sql --into t");
    cluster.ok("import logs some --replace");
    let refused = cluster.run("run double.sql --into t").exits(2);
    refused.says("0:1000, 2000:4000").says("`--blocks 1000:2000`");
    assert!(!cluster.ok("run double.sql --into t --blocks 1000:2000").stderr.contains("Skipped"));
    cluster.ok("run double.sql --into t --skip-gaps --id skips").says("Skipped 3 bundles");
    assert_eq!(cluster.status("skips").skipped, 3);
}

#[test]
fn a_union_of_sources_with_different_blocks_is_told_how_to_keep_both_arms() {
    let cluster = cluster();
    write(&cluster, "logs/part", 0..2000);
    write(&cluster, "late/part", (1000..3000).map(|block| block * 2 - 1000).take(500));
    cluster.ok("import logs logs");
    cluster.ok("import late late");
    cluster.write("union.sql", "select * from logs union all select * from late");
    let refused = cluster.run("run union.sql --into t").exits(2).says("import --blocks");
    assert!(!refused.stderr.contains("--skip-gaps"), "{refused}");
    cluster.ok("import late late --blocks 0:2000");
    cluster.ok("run union.sql --into t");
    assert_eq!(cluster.numbers("t").len(), 2500);
}

#[test]
fn an_appended_file_that_the_source_has_already_covers_the_blocks_of_its_new_name() {
    let cluster = cluster();
    write(&cluster, "monday/x__0_to_999", [800, 900]);
    write(&cluster, "tuesday/x__700_to_1132", [800, 900]);
    write(&cluster, "tuesday/x__1133_to_1999", [1500]);
    write(&cluster, "misnamed/x__2000_to_2999", [1500]);
    write(&cluster, "wednesday/x__1133_to_2499", [1500]);
    cluster.ok("import logs monday");
    for (folder, covered) in
        [("tuesday", "0:2000"), ("misnamed", "0:2000"), ("wednesday", "0:2500")]
    {
        cluster.ok(&format!("import logs {folder} --append"));
        cluster.ok("run f.sql --into t");
        assert_eq!(blocks(&cluster, "t")[0], covered, "{folder}");
        assert_eq!(cluster.numbers("t"), rows([800, 900, 1500], 1));
    }
}

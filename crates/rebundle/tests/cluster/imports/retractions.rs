//! `import --from-block`, and the targets that follow it.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, Int64Array, RecordBatch};
use rebundle_model::api::refresh::StaleRange;
use rebundle_model::api::tables::TableDetail;
use rebundle_model::list_ranges;
use rebundle_testkit::{Cluster, write_parquet};

const DAILY: &str = "refresh logs --downstream";

/// A row in every `step`th block, whose `n` and hash tell its fork.
fn rows(blocks: Range<i64>, step: usize, fork: i64) -> Vec<(i64, i64)> {
    blocks.step_by(step).map(|block| (block, block * 10 + fork)).collect()
}

fn write(cluster: &Cluster, name: &str, rows: &[(i64, i64)], has_hashes: bool) {
    let column = |of: fn(&(i64, i64)) -> i64| {
        Arc::new(Int64Array::from_iter_values(rows.iter().map(of))) as ArrayRef
    };
    let hashes =
        BinaryArray::from_iter_values(rows.iter().map(|it| (it.1 + 1).to_be_bytes().repeat(4)));
    let hashes = has_hashes.then(|| ("block_hash", Arc::new(hashes) as ArrayRef));
    let columns =
        [("block_number", column(|it| it.0)), ("n", column(|it| it.1))].into_iter().chain(hashes);
    write_parquet(&cluster.path(name), &RecordBatch::try_from_iter(columns).unwrap());
}

/// `b` is a copy of `a`, and that of `logs`, whose one file has blocks up to 3,200.
fn two_levels(name: &str, has_hashes: bool) -> Cluster {
    let cluster = Cluster::start("");
    write(&cluster, name, &rows(0..3200, 1, 0), has_hashes);
    cluster.ok("import logs logs");
    for (table, source) in [("a", "logs"), ("b", "a")] {
        cluster.write(&format!("{table}.sql"), format!("select block_number, n from {source}"));
        cluster.ok(&format!("run {table}.sql --into {table}"));
    }
    cluster
}

fn blocks(cluster: &Cluster, table: &str) -> String {
    list_ranges(cluster.json::<TableDetail>(&format!("table {table}")).blocks.ranges())
}

#[test]
fn targets_shorten_with_the_chain_and_no_append_brings_the_orphans_back() {
    let cluster = two_levels("logs/logs__0_to_3199.parquet", true);
    std::fs::create_dir(cluster.path("none")).unwrap();
    cluster.run("import logs none --from-block 1500").exits(2).says("--replace");
    cluster.ok("import logs none --from-block 2900");
    assert_eq!(cluster.numbers("logs"), rows(0..2900, 1, 0));
    assert!(cluster.json::<Vec<StaleRange>>("stale b").iter().all(|it| it.start >= 2000));
    cluster.ok(DAILY);
    assert_eq!(
        (cluster.numbers("b"), blocks(&cluster, "b")),
        (rows(0..2900, 1, 0), "0:2900".into())
    );

    write(&cluster, "logs/logs__2900_to_3099.parquet", &rows(2900..3100, 3, 1), true);
    cluster.ok("import logs logs --append");
    cluster.ok(DAILY);
    assert_eq!(cluster.numbers("b"), [rows(0..2900, 1, 0), rows(2900..3100, 3, 1)].concat());

    cluster.ok("restore logs");
    cluster.ok("restore logs");
    cluster.ok(DAILY);
    assert_eq!(cluster.numbers("b"), rows(0..3200, 1, 0));
}

#[test]
fn a_rewritten_days_file_replaces_only_the_fork_though_nothing_vouches_for_its_fewer_rows() {
    let cluster = two_levels("logs/monday.parquet", false);
    let chain = [rows(0..3100, 1, 0), rows(3100..3180, 2, 1)].concat();
    write(&cluster, "logs/monday.parquet", &chain, false);
    cluster.run("import logs logs --from-block 3150").exits(2).says("--from-block 3100");
    cluster.ok("import logs logs --from-block 3100");
    cluster.ok("run a.sql --into a");
    cluster.ok(DAILY);
    assert_eq!(cluster.numbers("b"), chain);

    write(&cluster, "logs/tuesday.parquet", &rows(3180..4100, 1, 1), false);
    cluster.ok("import logs logs --append");
    cluster.ok(DAILY);
    assert_eq!(cluster.numbers("b"), [chain, rows(3180..4100, 1, 1)].concat());
}

/// Gives it the function `fix.sql`, and a folder with no files.
fn with_a_fix() -> Cluster {
    let cluster = two_levels("logs/logs__0_to_3199.parquet", true);
    std::fs::create_dir(cluster.path("none")).unwrap();
    cluster.write("fix.sql", "select block_number, n + 2 as n from logs");
    cluster
}

#[test]
fn a_run_over_all_that_a_retraction_has_left_claims_the_blocks_to_come() {
    let cluster = with_a_fix();
    cluster.ok("import logs none --from-block 2900");
    cluster.ok("run fix.sql --into a");
    cluster.ok(DAILY);
    cluster.write("update.sql", "select block_number, n + 3 as n from b");
    cluster.ok("run update.sql --into b");
    write(&cluster, "logs/logs__2900_to_4099.parquet", &rows(2900..4100, 1, 1), true);
    cluster.ok("import logs logs --append");
    cluster.ok(DAILY);
    assert_eq!(cluster.numbers("b"), [rows(0..2900, 1, 5), rows(2900..4100, 1, 6)].concat());
}

#[test]
fn a_resumed_run_does_not_bring_back_a_bundle_that_a_refresh_has_removed() {
    let cluster = with_a_fix();
    cluster.with_workers_paused(|| {
        cluster.ok("run fix.sql --into a --id fix --detach");
        cluster.ok("cancel fix");
    });
    cluster.ok("import logs none --from-block 2900");
    cluster.ok(DAILY);
    cluster.ok("resume fix");
    cluster.run("wait fix").exits(1).says("has been retracted");
    assert_eq!(blocks(&cluster, "a"), "0:2900");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_refresh_follows_the_restore_of_an_append() {
    let cluster = with_a_fix();
    write(&cluster, "logs/logs__3200_to_4099.parquet", &rows(3200..4100, 1, 0), true);
    for command in ["import logs logs --append", DAILY, "restore logs"] {
        cluster.ok(command);
    }
    let code = cluster.run(DAILY).code;
    for way_on in ["import logs logs --append", "import logs none --from-block 3200", DAILY] {
        cluster.ok(way_on);
    }
    assert_eq!(blocks(&cluster, "b"), "0:3200");
    assert_eq!(code, 0, "known issue");
}

#[test]
#[should_panic(expected = "--allow-shrink")]
fn known_issue_a_total_of_only_retracted_rows_may_shrink() {
    let cluster = with_a_fix();
    cluster.write(
        "t.sql",
        "select n % 7 as k, count(*) as n from a where block_number > 3100 group by 1",
    );
    for command in ["run t.sql --into t", "import logs none --from-block 3100", DAILY] {
        cluster.ok(command);
    }
}

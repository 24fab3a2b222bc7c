//! `import --from-block`, and the targets that follow it.

mod damage;
mod earlier_rows;
mod following;
mod groups;
mod joins;
mod losses;
mod older_tables;
mod overlap_hints;
mod overlaps;
mod races;
mod seams;
mod twins;
mod undeclared;
mod unions;
mod upgraded;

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
fn a_run_without_an_end_removes_a_retracted_bundle_and_no_older_one_refills_it() {
    let cluster = with_a_fix();
    cluster.with_workers_paused(|| {
        cluster.ok("run a.sql --into a --id older --detach");
        cluster.ok("cancel older");
    });
    cluster.ok("import logs none --from-block 2900");
    cluster.ok("run fix.sql --into a --blocks 0:3000");
    assert_eq!(blocks(&cluster, "a"), "0:2900, 3000:3200");
    cluster.ok("run fix.sql --into a");
    cluster.run("resume older");
    cluster.run("wait older");
    assert_eq!(blocks(&cluster, "a"), "0:2900");
    assert_eq!(cluster.numbers("a"), rows(0..2900, 1, 2));
    for command in ["close older", "restore logs", DAILY] {
        cluster.ok(command);
    }
    assert_eq!(cluster.numbers("b"), rows(0..3200, 1, 2));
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
fn blocks_that_a_restore_has_taken_stay_in_targets_until_they_are_retracted() {
    let cluster = with_a_fix();
    for (end, folder) in [(3200, "monday"), (3000, "tuesday")] {
        cluster.ok(&format!("import logs none --from-block {end}"));
        write(
            &cluster,
            &format!("{folder}/logs__{end}_to_4099.parquet"),
            &rows(end..4100, 1, 0),
            true,
        );
        for command in [&format!("import logs {folder} --append"), DAILY, "restore logs"] {
            cluster.ok(command);
        }
        let said = cluster.run(DAILY).exits(1).says("has a gap").says("--from-block").stderr;
        assert!(!said.contains("--skip-gaps"), "{said}");
        assert_eq!(blocks(&cluster, "b"), "0:4100");
        cluster.ok(&format!("import logs none --from-block {end}"));
        cluster.ok(DAILY);
        assert_eq!(cluster.numbers("b"), rows(0..end, 1, 0));
    }
}

#[test]
fn known_issue_the_shrink_guard_stops_an_edit_after_a_reorg_that_took_most_of_a_bundles_rows() {
    let cluster = with_a_fix();
    cluster.write("t.sql", "select block_number, n from logs where block_number >= 3095");
    cluster.ok("run t.sql --into t");
    cluster.ok("import logs none --from-block 3100");
    cluster.write("t.sql", "select block_number, -n as n from logs where block_number >= 3095");
    cluster.run("run t.sql --into t").exits(1).says("--allow-shrink");
    assert_eq!(cluster.numbers("t"), rows(3095..3200, 1, 0));
}

#[test]
fn a_total_of_only_retracted_rows_may_shrink() {
    let cluster = with_a_fix();
    cluster.write(
        "t.sql",
        "select n % 7 as k, count(*) as n from a where block_number > 3100 group by 1",
    );
    for command in ["run t.sql --into t", "import logs none --from-block 3100", DAILY] {
        cluster.ok(command);
    }
}

/// Replaces the blocks of `logs` from this one on.
fn fork(cluster: &Cluster, from: i64) {
    write(cluster, &format!("fork/logs__{from}_to_3199.parquet"), &rows(from..3200, 1, 1), true);
    cluster.ok(&format!("import logs fork --from-block {from}"));
}

#[test]
fn the_rows_of_a_bundle_before_its_retracted_blocks_still_count() {
    let cluster = Cluster::start("");
    write(&cluster, "logs/logs__1990_to_3199.parquet", &rows(1990..3200, 1, 0), true);
    cluster.write("all.sql", "select block_number, n from logs");
    cluster.write("typo.sql", "select block_number, n from logs where block_number < 1995");
    cluster.ok("import logs logs");
    cluster.ok("run all.sql --into t");
    fork(&cluster, 2995);
    cluster.run("run typo.sql --into t").exits(1).says("is as it was");
    assert_eq!(cluster.numbers("t"), rows(1990..3200, 1, 0));
}

/// The exit code of a refresh after a reorg, and after a typo in the lookup `r`.
fn refresh_with_a_wrong_lookup(function: &str) -> i32 {
    let cluster = with_a_fix();
    cluster.write("t.sql", function);
    cluster.write("r.csv", "k\n1\n");
    cluster.ok("import r r.csv --lookup");
    cluster.ok("run t.sql --into t");
    fork(&cluster, 3190);
    cluster.write("r.csv", "k\n9\n");
    cluster.ok("import r r.csv --lookup");
    cluster.run("refresh t").code
}

const JOINED: &str = "from logs join r on block_number % 2 = k where block_number >= 3000";

#[test]
fn a_reorg_does_not_let_a_refresh_empty_a_table() {
    assert_eq!(refresh_with_a_wrong_lookup(&format!("select block_number, n {JOINED}")), 1);
}

#[test]
fn a_reorg_does_not_let_a_refresh_empty_a_total() {
    for key in ["k", "block_number / 1000"] {
        let total = format!(
            "select max(block_number) as block_number, sum(n) as n {JOINED} group by {key}"
        );
        assert_eq!(refresh_with_a_wrong_lookup(&total), 1, "{key}");
    }
}

#[test]
fn a_reorg_does_not_excuse_what_a_fix_or_another_export_takes_from_a_total_below() {
    let cluster = with_a_fix();
    let total = "select max(block_number) as block_number, count(*) as n from a where n % 10 < 2";
    cluster.write("t.sql", format!("{total} group by n < 0"));
    cluster.ok("run t.sql --into t");
    fork(&cluster, 2990);
    cluster.ok("run fix.sql --into a --id fix");
    cluster.run(DAILY).exits(1).says("--allow-shrink");
    cluster.ok("rollback fix");
    write(&cluster, "wrong/logs__0_to_3199.parquet", &rows(0..3200, 1, 5), false);
    cluster.ok("import logs wrong --replace");
    cluster.run(DAILY).exits(1).says("--allow-shrink");
    assert_eq!(cluster.numbers("t"), [(3199, 3200)]);
}

/// `t` has the rows of `logs` and of `other`.
fn with_a_union() -> Cluster {
    let cluster = with_a_fix();
    write(&cluster, "other/all.parquet", &rows(0..3200, 1, 5), false);
    cluster.ok("import other other");
    cluster.write(
        "t.sql",
        "select block_number, n from logs union all select block_number, n from other",
    );
    cluster.ok("run t.sql --into t");
    cluster
}

#[test]
fn a_retraction_does_not_let_another_arm_of_a_union_be_short() {
    let cluster = with_a_union();
    write(&cluster, "fork/sparse.parquet", &rows(3100..3200, 3, 1), true);
    cluster.ok("import logs fork --from-block 3100");
    write(
        &cluster,
        "short/all.parquet",
        &[rows(0..3100, 1, 5), rows(3100..3200, 3, 5)].concat(),
        false,
    );
    for (folder, hint) in
        [("short", "with fewer rows"), ("other", "declare other --replaces other")]
    {
        cluster.ok("drop other");
        cluster.ok(&format!("import other {folder}"));
        cluster.run("refresh t").exits(1).says("second export of an earlier `other`").says(hint);
        assert_eq!(cluster.numbers("t").len(), 6400);
    }
    cluster.ok("declare other --replaces other");
    cluster.ok("refresh t");
    assert_eq!(cluster.numbers("t").len(), 6334);
}

#[test]
fn a_run_that_shrinks_retracted_bundles_commits_all_of_them() {
    let cluster = with_a_fix();
    fork(&cluster, 5);
    cluster.write("few.sql", "select block_number, n from logs where block_number < 250");
    cluster.ok("run few.sql --into a");
    assert_eq!(cluster.numbers("a"), [rows(0..5, 1, 0), rows(5..250, 1, 1)].concat());
}

#[test]
fn a_sparse_table_may_lose_all_its_rows_with_the_end_of_a_bundle() {
    let cluster = with_a_fix();
    cluster.write(
        "t.sql",
        "select block_number, n from a, unnest(range(500)) where block_number = 3195",
    );
    for command in ["run t.sql --into t", "import logs none --from-block 3190", DAILY] {
        cluster.ok(command);
    }
    assert_eq!(cluster.numbers("t"), []);
}

#[test]
fn an_undo_does_not_bring_back_what_a_refresh_had_removed_before_the_undone_run() {
    let cluster = with_a_fix();
    cluster.write("update.sql", "select block_number, n + 3 as n from b");
    cluster.ok("run a.sql --into a --id first");
    cluster.ok("run update.sql --into b");
    cluster.ok("import logs none --from-block 2900");
    cluster.ok(DAILY);
    cluster.ok("run fix.sql --into a");
    cluster.ok("run b.sql --into b --id second");
    write(&cluster, "logs/logs__2900_to_3099.parquet", &rows(2900..3100, 1, 1), true);
    for command in ["import logs logs --append", DAILY, "rollback second", "restore a --to first"] {
        cluster.ok(command);
    }
    assert_eq!(cluster.numbers("a"), rows(0..2900, 1, 0));
    assert_eq!(cluster.numbers("b"), rows(0..2900, 1, 3));
    cluster.ok(DAILY);
    assert_eq!(cluster.numbers("b"), [rows(0..2900, 1, 3), rows(2900..3100, 1, 4)].concat());
}

#[test]
fn neither_a_repeated_reorg_nor_a_mistyped_pattern_retracts_sound_blocks() {
    let cluster = with_a_fix();
    fork(&cluster, 3100);
    cluster.ok("import logs fork --from-block 3100");
    write(&cluster, "monday/later.parquet", &rows(3200..3300, 1, 1), true);
    cluster.ok("import logs monday --append");
    cluster.run("import logs fork --from-block 3100").exits(2).says("--from-block 3200");
    cluster.run("import logs monday --from-block 3200 --only 'latr*'").exits(2).says("latr*");
    assert_eq!(blocks(&cluster, "logs"), "0:3300");
    cluster.ok("import logs fork --from-block 3200");
    assert_eq!(blocks(&cluster, "logs"), "0:3200");
}

#[test]
fn a_repeated_reorg_is_refused_though_its_sparse_files_may_cover_the_appended_blocks() {
    let cluster = Cluster::start("");
    for (folder, blocks) in [("logs", 0..3000), ("fork", 2900..3100), ("monday", 3100..3120)] {
        write(
            &cluster,
            &format!("{folder}/{folder}.parquet"),
            &rows(blocks, 10, (folder != "logs").into()),
            true,
        );
    }
    for options in ["logs", "fork --from-block 2900", "monday --append"] {
        cluster.ok(&format!("import logs {options}"));
    }
    cluster.run("import logs fork --from-block 2900").exits(2).says("--from-block 3100");
}

#[test]
fn one_chains_reorg_takes_no_rows_of_another_in_its_source() {
    let cluster = Cluster::start("");
    let export = |file: &str, blocks: &str, chains: &str| {
        let rows = format!(
            "select b as block_number, chain_id from range({blocks}) r(b), (values {chains}) c(chain_id)"
        );
        cluster.ok(&format!("query '{rows}' --out {file}.parquet"));
    };
    export("all", "0, 300", "(1), (8453)");
    export("one", "250, 300", "(1)");
    export("both", "250, 301", "(1), (8453)");
    cluster.ok("import logs all.parquet");
    cluster.run("import logs one.parquet --from-block 250").exits(2).says("chain `8453`");
    std::fs::create_dir(cluster.path("day")).unwrap();
    export("day/eth", "250, 300", "(1)");
    for (blocks, lost) in [("280, 320", "250:280"), ("250, 280", "280:300")] {
        export("day/base", blocks, "(8453)");
        cluster.run("import logs day --from-block 250").exits(2).says("`8453`").says(lost);
        std::fs::remove_file(cluster.path("day/base.parquet")).unwrap();
    }
    export("day/base", "250, 260", "(8453)");
    export("day/more", "280, 300", "(8453)");
    cluster.run("import logs day --from-block 250").exits(2).says("260:280");
    export("ahead", "301, 1100", "(8453)");
    export("late", "1050, 1051", "(1)");
    cluster.ok("import logs both.parquet --from-block 250");
    cluster.ok("import logs ahead.parquet --append");
    cluster.run("import logs late.parquet --from-block 1050").exits(2).says("1050:1100");
    cluster.ok("import logs one.parquet --from-block 250 --allow-other-chain");
}

#[test]
fn a_job_that_retracts_without_files_and_then_appends_may_be_repeated() {
    let cluster = with_a_fix();
    write(&cluster, "fork/fork.parquet", &rows(3100..3200, 1, 1), true);
    let job = ["import logs none --from-block 3100", "import logs fork --append"];
    let codes = Vec::from_iter(job.repeat(2).into_iter().map(|it| cluster.run(it).code));
    assert_eq!((codes, blocks(&cluster, "logs")), (vec![0, 0, 2, 0], "0:3200".into()));
}

#[test]
fn an_append_passes_over_no_retracted_file_that_nothing_has_replaced() {
    for (folder, end) in [("none", 3100), ("fork", 3150)] {
        let cluster = with_a_fix();
        write(&cluster, "fork/fork.parquet", &rows(3100..3150, 1, 1), true);
        write(&cluster, "days/monday.parquet", &rows(end..3200, 1, 1), true);
        let retract = format!("import logs {folder} --from-block 3100 --replace");
        let (append, way_on) = ("import logs days --append", format!("--from-block {end}"));
        for command in [&retract, append, &retract] {
            cluster.ok(command);
        }
        cluster.run(append).exits(2).says(&way_on);
        write(&cluster, "days/tuesday.parquet", &rows(3200..3300, 1, 1), true);
        cluster.run(append).exits(2).says(&way_on);
        cluster.ok(&format!("import logs days {way_on}"));
        cluster.ok(append);
        assert_eq!(cluster.numbers("logs"), [rows(0..3100, 1, 0), rows(3100..3300, 1, 1)].concat());
    }
}

//! Folders that look like a reorg and are none, and reorgs that look like none.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, StringArray};
use rebundle_model::api::tables::TableSummary;
use rebundle_testkit::{Cluster, Running, Signal, eventually};

use super::exporter::{Folder, Log, batch, logs, named, rows};

pub fn follow(cluster: &Cluster, folder: &Folder) -> Running {
    cluster.spawn(&format!("import {} {} --follow --every 50ms", folder.name, folder.location()))
}

#[track_caller]
pub fn until_it_has(cluster: &Cluster, follower: &mut Running, table: &str, parts: &[Vec<Log>]) {
    eventually("the source has the chain", || {
        assert!(!follower.has_ended(), "{}", follower.stderr());
        let found = cluster
            .run(&format!("query --csv 'select block_number, n from {table} order by 1, 2'"));
        let expected = rows(&parts.concat()).into_iter().map(|(block, n)| format!("{block},{n}"));
        found.stdout.lines().skip(1).eq(expected).then_some(()).ok_or_else(|| follower.stderr())
    });
}

/// The files of 100 blocks each that begin with these, on the first fork.
pub fn export_dense(folder: &mut Folder, starts: impl IntoIterator<Item = i64>) {
    for start in starts {
        folder.export(&named(start..start + 100), &logs(start..start + 100, 0, 0));
    }
}

#[test]
fn another_partitions_file_is_no_reorg() {
    let cluster = Cluster::start("");
    for (table, form) in [("keyed", "contract=#/"), ("labelled", "ethereum__#_"), ("plain", "#/")] {
        let mut folder = Folder::new(&cluster, table, false);
        let (usdc, weth) = (logs([10, 50, 97], 0, 0), logs([10, 60], 0, 1));
        folder.export(&(form.replace('#', "usdc") + &named(0..100)), &usdc);
        let mut follower = follow(&cluster, &folder);
        until_it_has(&cluster, &mut follower, table, std::slice::from_ref(&usdc));
        folder.export(&(form.replace('#', "weth") + &named(0..100)), &weth);
        until_it_has(&cluster, &mut follower, table, &[usdc, weth]);
    }
}

#[test]
fn a_file_that_is_extracted_again_in_the_store_is_no_reorg() {
    let cluster = Cluster::start("");
    let mut folder = Folder::new(&cluster, "logs", true);
    let mut export = |start: i64, at: i64| {
        let stamps = Arc::new(Int64Array::from(vec![at; 100])) as ArrayRef;
        let rows = batch(&logs(start..start + 100, 0, 0), vec![("extracted_at", stamps)]);
        folder.write(&named(start..start + 100), &rows);
    };
    export(0, 1);
    cluster.ok(&format!("import logs s3://{}/logs", cluster.connection().store.bucket));
    cluster.ok("declare logs --stamps extracted_at");
    export(0, 2);
    export(100, 3);
    let mut follower = follow(&cluster, &folder);
    until_it_has(&cluster, &mut follower, "logs", &[logs(0..200, 0, 0)]);
    assert!(!follower.stop(Signal::KILL).stdout.contains("reorg"));
}

#[test]
fn files_with_exclusive_ends_may_come_late_or_again() {
    let cluster = Cluster::start("");
    let mut folder = Folder::new(&cluster, "logs", false);
    let export = |folder: &mut Folder, start: i64| {
        folder.export(
            &format!("{start:010}-{:010}.parquet", start + 100),
            &logs(start..start + 100, 0, 0),
        );
    };
    [0, 200, 100].into_iter().for_each(|it| export(&mut folder, it));
    let mut follower = follow(&cluster, &folder);
    until_it_has(&cluster, &mut follower, "logs", &[logs(0..300, 0, 0)]);
    [0, 300].into_iter().for_each(|it| export(&mut folder, it));
    until_it_has(&cluster, &mut follower, "logs", &[logs(0..400, 0, 0)]);
}

#[test]
fn a_reorg_may_only_take_a_files_last_log_and_files_may_be_empty() {
    let cluster = Cluster::start("");
    let mut folder = Folder::new(&cluster, "logs", false);
    folder.export(&named(0..100), &logs([10, 50, 99], 0, 0));
    let mut follower = follow(&cluster, &folder);
    until_it_has(&cluster, &mut follower, "logs", &[logs([10, 50, 99], 0, 0)]);
    folder.export(&named(0..100), &logs([10, 50], 0, 0));
    folder.export(&named(100..200), &[]);
    until_it_has(&cluster, &mut follower, "logs", &[logs([10, 50], 0, 0)]);
    eventually("it covers the empty file", || {
        cluster.ok("table logs").stdout.contains("0:200").then_some(()).ok_or(())
    });
    folder.export(&named(200..300), &logs([250], 1, 0));
    until_it_has(&cluster, &mut follower, "logs", &[logs([10, 50], 0, 0), logs([250], 1, 0)]);
}

#[test]
fn a_reorgs_shards_may_land_a_look_apart() {
    let cluster = Cluster::start("");
    let mut folder = Folder::new(&cluster, "shards", false);
    (0..2)
        .for_each(|lane| folder.export(&format!("1/part-{lane}.parquet"), &logs(0..100, 0, lane)));
    let mut follower = follow(&cluster, &folder);
    until_it_has(&cluster, &mut follower, "shards", &[logs(0..100, 0, 0), logs(0..100, 0, 1)]);
    let mut chain = vec![logs(0..95, 0, 0), logs(0..95, 0, 1)];
    for lane in 0..2 {
        chain.push(logs(95..200, 1, lane));
        let again = [logs(90..95, 0, lane), logs(95..200, 1, lane)].concat();
        folder.export(&format!("2/part-{lane}.parquet"), &again);
        until_it_has(&cluster, &mut follower, "shards", &chain);
    }
}

#[test]
fn a_reorgs_ranges_may_land_in_any_order() {
    let cluster = Cluster::start("");
    let mut folder = Folder::new(&cluster, "seam", false);
    export_dense(&mut folder, [0, 100, 200]);
    let mut follower = follow(&cluster, &folder);
    until_it_has(&cluster, &mut follower, "seam", &[logs(0..300, 0, 0)]);
    folder.export(&named(200..300), &logs(200..300, 1, 0));
    follower.until_it_says("so the reorg may be deeper");
    folder.export(&named(100..200), &[logs(100..198, 0, 0), logs(198..200, 1, 0)].concat());
    until_it_has(&cluster, &mut follower, "seam", &[logs(0..198, 0, 0), logs(198..300, 1, 0)]);
    // A second reorg begins earlier still. It looks the same, until its next file comes.
    folder.export(&named(100..200), &[logs(100..190, 0, 0), logs(190..200, 2, 0)].concat());
    follower.until_it_says("Waiting for blocks from 200 on");
    folder.export(&named(200..300), &logs(200..300, 2, 0));
    until_it_has(&cluster, &mut follower, "seam", &[logs(0..190, 0, 0), logs(190..300, 2, 0)]);
}

#[test]
fn a_follower_waits_when_the_first_fork_may_be_back_and_its_hint_takes_that() {
    let cluster = Cluster::start("");
    let mut folder = Folder::new(&cluster, "logs", false);
    let chain = |fork| [logs(0..8, 0, 0), logs(8..10, fork, 0)].concat();
    let mut follower = follow(&cluster, &folder);
    for fork in [0, 1] {
        folder.export(&named(0..10), &chain(fork));
        until_it_has(&cluster, &mut follower, "logs", &[chain(fork)]);
    }
    folder.export(&named(0..10), &chain(0));
    folder.export(&named(10..20), &logs(10..20, 0, 0));
    follower.until_it_says("If the chain has gone back");
    assert_eq!(cluster.numbers("logs"), rows(&chain(1)));
    cluster.ok(follower.stderr().split('`').find_map(|it| it.strip_prefix("rebundle ")).unwrap());
    until_it_has(&cluster, &mut follower, "logs", &[logs(0..20, 0, 0)]);
}

#[test]
fn equal_times_decide_no_fork_but_a_later_file_does() {
    let cluster = Cluster::start("");
    let mut folder = Folder::new(&cluster, "logs", false);
    export_dense(&mut folder, [0]);
    cluster.ok("import logs logs");
    folder.export(&named(100..110), &logs(100..110, 0, 0));
    folder.second -= 1;
    folder.export(&named(98..110), &logs(98..110, 1, 0));
    let mut follower = follow(&cluster, &folder);
    follower.until_it_says("were written at the same time");
    assert_eq!(cluster.numbers("logs"), rows(&logs(0..100, 0, 0)));
    folder.export(&named(109..120), &logs(109..120, 1, 0));
    until_it_has(&cluster, &mut follower, "logs", &[logs(0..98, 0, 0), logs(98..120, 1, 0)]);
}

#[test]
fn files_in_the_store_may_be_deleted_for_a_reorg_or_a_compaction() {
    let cluster = Cluster::start("");
    for (table, fork, from) in [("forked", 1, 200), ("compacted", 0, 0)] {
        let mut folder = Folder::new(&cluster, table, true);
        export_dense(&mut folder, [0, 100, 200]);
        cluster.ok(&format!("import {table} {}", folder.location()));
        (from..300).step_by(100).for_each(|start| folder.delete(&named(start..start + 100)));
        folder
            .export(&named(from..310), &[logs(from..295, 0, 0), logs(295..310, fork, 0)].concat());
        let chain = [logs(0..295, 0, 0), logs(295..310, fork, 0)];
        until_it_has(&cluster, &mut follow(&cluster, &folder), table, &chain);
    }
}

#[test]
fn an_orphan_that_the_source_never_had_stays_one_long_after_its_reorg() {
    let cluster = Cluster::start("");
    let mut folder = Folder::new(&cluster, "logs", false);
    export_dense(&mut folder, [0, 100]);
    folder.export(&named(100..190), &logs(100..190, 1, 0));
    for (start, end) in [(190, 1400), (1400, 2600), (2600, 2700)] {
        folder.export(&named(start..end), &logs(start..end, 1, 0));
        let chain = [logs(0..100, 0, 0), logs(100..end, 1, 0)];
        until_it_has(&cluster, &mut follow(&cluster, &folder), "logs", &chain);
    }
}

#[test]
fn a_round_end_is_inclusive_before_the_block_after_it_but_no_other_block_may_be_missing() {
    let cluster = Cluster::start("");
    let mut folder = Folder::new(&cluster, "logs", false);
    let (mut follower, mut chain) = (follow(&cluster, &folder), Vec::new());
    for (blocks, row) in
        [(0..990, Some(5)), (990..1001, Some(995)), (1001..2001, None), (2001..3000, Some(2005))]
    {
        folder.export(&named(blocks.clone()), &logs(row, 0, 0));
        chain.extend(row);
        eventually("it is imported", || {
            let shown = cluster.run("table logs").stdout;
            shown.contains(&format!("0:{}", blocks.end / 10 * 10)).then_some(()).ok_or(shown)
        });
    }
    until_it_has(&cluster, &mut follower, "logs", &[logs(chain, 0, 0)]);
    cluster.write("t.sql", "select block_number, n from logs");
    cluster.ok("run t.sql --into t");
    folder.export(&named(3001..3002), &logs([3001], 0, 0));
    follower.until_it_says("Waiting for blocks 3000:3001");
}

#[test]
fn sound_files_that_a_retraction_took_along_come_back_with_the_new_fork() {
    let cluster = Cluster::start("");
    let mut folder = Folder::new(&cluster, "logs", false);
    for (name, start) in [("a", 0), ("b", 100), ("c", 200)] {
        folder.export(&format!("{name}.parquet"), &logs(start..start + 100, 0, 0));
    }
    cluster.ok("import logs logs");
    std::fs::create_dir(cluster.path("none")).unwrap();
    cluster.ok("import logs none --from-block 100");
    folder.export("d.parquet", &logs(300..400, 1, 0));
    let mut follower = follow(&cluster, &folder);
    follower.until_it_says("b.parquet, whose block 100 was retracted");
    assert_eq!(cluster.numbers("logs"), rows(&logs(0..100, 0, 0)));
    folder.export("c.parquet", &[logs(200..290, 0, 0), logs(290..300, 1, 0)].concat());
    until_it_has(&cluster, &mut follower, "logs", &[logs(0..290, 0, 0), logs(290..400, 1, 0)]);
}

#[test]
fn a_corrected_file_of_the_same_size_is_not_taken_for_the_old_one() {
    let cluster = Cluster::start("");
    for (table, end) in [("last", 100), ("old", 5000)] {
        let mut folder = Folder::new(&cluster, table, false);
        let mut export = |blocks: std::ops::Range<i64>, value: &str| {
            let logs = logs(blocks.clone(), 0, 0);
            let values = Arc::new(StringArray::from(vec![value; logs.len()])) as ArrayRef;
            folder.write(&named(blocks), &batch(&logs, vec![("v", values)]));
        };
        let size = || cluster.path(table).join(named(0..100)).metadata().unwrap().len();
        export(0..100, "wrong");
        if end > 100 {
            export(100..end, "right");
        }
        cluster.ok(&format!("import {table} {table}"));
        let before = size();
        export(0..100, "right");
        assert_eq!(size(), before);
        follow(&cluster, &folder).finish().exits(2).says(&named(0..100));
    }
}

#[test]
fn pruned_files_are_not_read_and_hashes_may_be_hex_text_in_bytes() {
    let cluster = Cluster::start("");
    let mut folder = Folder::new(&cluster, "logs", false);
    let mut export = |start: i64| {
        let logs = logs(start..start + 1000, 0, 0);
        let hashes = logs.iter().map(|it| format!("0x{:064x}", it.block + 1));
        let hashes = Arc::new(arrow::array::BinaryArray::from_iter_values(hashes)) as ArrayRef;
        let rows = batch(&logs, vec![("hex", hashes)]).project(&[0, 1, 2, 4]).unwrap();
        let names = ["block_number", "log_index", "n", "block_hash"];
        let rows = arrow::array::RecordBatch::try_from_iter(
            names.into_iter().zip(rows.columns().to_vec()),
        );
        folder.write(&named(start..start + 1000), &rows.unwrap());
    };
    [0, 1000, 2000].into_iter().for_each(&mut export);
    cluster.ok("import logs logs");
    cluster.ok("declare logs --keep-from 2000");
    export(3000);
    cluster.write(&format!("logs/{}", named(0..1000)), "PAR1 and no more");
    let version = || cluster.json::<TableSummary>("table logs").pin.version.0;
    let (before, mut follower) = (version(), follow(&cluster, &folder));
    until_it_has(&cluster, &mut follower, "logs", &[logs(2000..4000, 0, 0)]);
    assert_eq!(version(), before + 1);
    assert!(!follower.stderr().contains("half written"));
}

#[test]
fn a_follower_refreshes_while_it_still_has_files_to_import() {
    let cluster = Cluster::start("");
    let mut folder = Folder::new(&cluster, "logs", false);
    export_dense(&mut folder, [0]);
    cluster.ok("import logs logs");
    cluster.write("t.sql", "select block_number, n from logs");
    cluster.ok("run t.sql --into t");
    export_dense(&mut folder, [100]);
    // It has other rows under the same hashes, so no look finds nothing to do.
    folder.export(&named(150..250), &logs(150..250, 0, 1));
    cluster.run("import logs logs --follow --every 50ms --refresh").exits(2);
    eventually("the table has the first file", || {
        (cluster.numbers("t").len() == 200).then_some(()).ok_or(())
    });
}

#[test]
fn a_file_that_repeats_a_block_but_lacks_a_later_one_is_not_appended_past_that() {
    let cluster = Cluster::start("");
    let mut folder = Folder::new(&cluster, "logs", false);
    folder.export("a.parquet", &logs([10, 21, 22], 0, 0));
    cluster.ok("import logs logs");
    folder.export("b.parquet", &[logs([21], 0, 0), logs([24, 26], 1, 0)].concat());
    follow(&cluster, &folder).finish().exits(2).says("`--from-block 22`");
    cluster.ok("import logs logs/b.parquet --from-block 22");
    folder.export("c.parquet", &logs([26, 30], 1, 0));
    let chain = [logs([10, 21], 0, 0), logs([24, 26, 30], 1, 0)];
    until_it_has(&cluster, &mut follow(&cluster, &folder), "logs", &chain);
}

#[test]
fn nor_is_a_partitions_file_appended_past_a_block_that_it_lacks() {
    let cluster = Cluster::start("");
    let mut folder = Folder::new(&cluster, "logs", false);
    folder.export("contract=a/monday.parquet", &logs([10, 21, 22], 0, 0));
    folder.export("contract=b/monday.parquet", &logs([10, 15], 0, 1));
    cluster.ok("import logs logs");
    let before = cluster.numbers("logs");
    folder.export("contract=a/tuesday.parquet", &[logs([21], 0, 0), logs([24], 1, 0)].concat());
    follow(&cluster, &folder).until_it_says("Waiting for more files");
    assert_eq!(cluster.numbers("logs"), before);
}

#[test]
fn a_follower_waits_at_a_file_far_back_that_shares_no_hash_whenever_it_was_written() {
    let cluster = Cluster::start("");
    let mut folder = Folder::new(&cluster, "logs", false);
    let every = |blocks: std::ops::Range<i64>, lane| logs(blocks.step_by(50), 0, lane);
    let chain = [every(0..2000, 0), every(2000..4000, 0), every(4000..4100, 0), every(7..2000, 1)];
    folder.export("contract=a/monday.parquet", &chain[0]);
    folder.export("contract=a/tuesday.parquet", &chain[1]);
    cluster.ok("import logs logs");
    folder.export("contract=a/orphan.parquet", &logs([1990], 1, 0));
    folder.export("contract=a/wednesday.parquet", &chain[2]);
    let mut follower = follow(&cluster, &folder);
    follower.until_it_says("orphan.parquet, which ends over 1000 blocks back");
    assert_eq!(cluster.numbers("logs"), rows(&chain[..2].concat()));
    folder.delete("contract=a/orphan.parquet");
    until_it_has(&cluster, &mut follower, "logs", &chain[..3]);

    folder.second = 0;
    folder.export("contract=b/monday.parquet", &chain[3]);
    follower.until_it_says("monday.parquet, which ends over 1000 blocks back");
    let said = follower.stderr();
    cluster.ok(said.rsplit('`').find_map(|it| it.strip_prefix("rebundle ")).unwrap());
    folder.second = 10;
    folder.export("contract=a/thursday.parquet", &every(4100..4200, 0));
    until_it_has(&cluster, &mut follower, "logs", &[chain.concat(), every(4100..4200, 0)]);
}

#[test]
fn the_sources_files_that_a_follower_does_not_list_are_not_taken_for_deleted() {
    for (earlier, live, location) in
        [("logs_old", "logs", "logs"), ("logs/old", "logs/live", "logs --only 'live/*'")]
    {
        let cluster = Cluster::start("");
        let [mut earlier, mut live] = [earlier, live].map(|it| Folder::new(&cluster, it, true));
        export_dense(&mut earlier, [0]);
        export_dense(&mut live, [100]);
        cluster.ok(&format!("import logs {}", earlier.location()));
        cluster.ok(&format!("import logs {} --append", live.location()));
        live.export(&named(190..210), &[logs(190..195, 0, 0), logs(195..210, 1, 0)].concat());
        let bucket = cluster.connection().store.bucket;
        let mut follower =
            cluster.spawn(&format!("import logs s3://{bucket}/{location} --follow --every 50ms"));
        until_it_has(&cluster, &mut follower, "logs", &[logs(0..195, 0, 0), logs(195..210, 1, 0)]);
    }
}

#[test]
fn a_follower_takes_a_new_columns_values_in_the_blocks_that_a_file_repeats() {
    let cluster = Cluster::start("");
    for (table, fork, is_in_the_store) in
        [("a", 0, false), ("b", 1, false), ("c", 0, true), ("d", 1, true)]
    {
        let mut folder = Folder::new(&cluster, table, is_in_the_store);
        export_dense(&mut folder, [0]);
        cluster.ok(&format!("import {table} {}", folder.location()));
        let values = Arc::new(Int64Array::from(vec![5; 150])) as ArrayRef;
        let again = [logs(50..90, 0, 0), logs(90..200, fork, 0)].concat();
        folder.write(&named(50..200), &batch(&again, vec![("v", values)]));
        until_it_has(&cluster, &mut follow(&cluster, &folder), table, &[logs(0..50, 0, 0), again]);
        let count = cluster.ok(&format!("query --csv 'select count(v) from {table}'")).stdout;
        assert!(count.ends_with("\n150\n"), "{table}: {count}");
    }
}

#[test]
fn an_orphan_that_begins_with_a_quiet_last_block_makes_no_gap_of_it() {
    let cluster = Cluster::start("");
    let mut folder = Folder::new(&cluster, "logs", false);
    folder.export(&named(0..20), &logs([5, 15], 0, 0));
    folder.export(&named(20..30), &[]);
    cluster.ok("import logs logs");
    folder.export(&named(10..21), &logs([15], 1, 0));
    folder.export(&named(21..40), &logs([35], 1, 0));
    let chain = [logs([5], 0, 0), logs([15, 35], 1, 0)];
    until_it_has(&cluster, &mut follow(&cluster, &folder), "logs", &chain);
}

//! A source's next version loses nothing, doubles nothing and hides no column, unless that is meant.

use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StructArray};
use object_store::ObjectStoreExt;
use rebundle_model::api::tables::TableSummary;
use rebundle_testkit::{Cluster, numbers, write_parquet};

use super::coverage::{rows, write};
use super::upload_folder;

/// A column's name, and its value for a row's block and its index in that block.
pub type Column<'a> = (&'a str, fn(i64, i64) -> i64);

pub const INDEX: Column = ("log_index", |_, index| index);
pub const N: Column = ("n", |block, index| block * 1000 + index);

pub fn logs(blocks: std::ops::Range<i64>, per_block: i64) -> Vec<(i64, i64)> {
    blocks.flat_map(|block| (0..per_block).map(move |index| (block, index))).collect()
}

fn batch(rows: &[(i64, i64)], columns: &[Column]) -> RecordBatch {
    let block: Column = ("block_number", |block, _| block);
    let columns = [&block].into_iter().chain(columns).map(|(name, value)| {
        let values = rows.iter().map(|(block, index)| value(*block, *index));
        (name, Arc::new(Int64Array::from_iter_values(values)) as ArrayRef)
    });
    RecordBatch::try_from_iter(columns).unwrap()
}

pub fn write_logs(cluster: &Cluster, file: &str, rows: &[(i64, i64)], columns: &[Column]) {
    write_parquet(&cluster.path(format!("{file}.parquet")), &batch(rows, columns));
}

pub fn shard(rows: &[(i64, i64)], shard: usize, of: usize) -> Vec<(i64, i64)> {
    rows.iter().copied().skip(shard).step_by(of).collect()
}

/// The folder as a local one, which the command checks, and in the store, which the catalog does.
pub fn both_ways(cluster: &Cluster, folder: &str) -> [String; 2] {
    upload_folder(cluster, folder);
    [folder.into(), format!("s3://rebundle/{folder}")]
}

#[test]
fn a_version_with_fewer_blocks_or_rows_needs_replace_even_if_it_gains_others() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let (old, longer) = (logs(0..2000, 4), logs(0..4000, 4));
    for part in 0..4 {
        write_logs(&cluster, &format!("old/{part}"), &shard(&old, part, 4), &[INDEX]);
    }
    for part in 0..3 {
        write_logs(&cluster, &format!("shard/{part}"), &shard(&old, part, 4), &[INDEX]);
        write_logs(&cluster, &format!("longer/{part}"), &shard(&longer, part, 4), &[INDEX]);
    }
    write_logs(&cluster, "shard/new", &logs(2000..9000, 4), &[INDEX]);
    write_logs(&cluster, "today/new", &logs(1990..9000, 4), &[INDEX]);
    write_logs(&cluster, "compacted/all", &longer, &[INDEX]);
    let before: TableSummary = cluster.json("import logs old");
    let lacks_rows = "lacks 2000 of the rows";
    for (folder, cause) in
        [("shard", lacks_rows), ("longer", lacks_rows), ("today", "blocks 0:1990")]
    {
        for location in both_ways(&cluster, folder) {
            cluster.run(&format!("import logs {location}")).exits(2).says(cause).says("--replace");
        }
    }
    assert_eq!(cluster.json::<Vec<TableSummary>>("tables"), [before]);
    assert_eq!(cluster.objects("uploads").len(), 4, "a refused import uploaded files");
    assert_eq!(cluster.json::<TableSummary>("import logs compacted").rows, 16_000);
    assert_eq!(cluster.json::<TableSummary>("import logs old --replace").rows, 8000);
}

#[test]
fn appending_adds_only_what_is_new() {
    let cluster = Cluster::start("--workers 1 --retention 0s");
    write(&cluster, "local/part-0", 0..1500);
    cluster.ok("import logs local --append");
    write(&cluster, "local/part-1", 1500..2100);
    write(&cluster, "stored/2100_to_2999", 2100..3000);
    write(&cluster, "stored/3000_to_3999", []);
    upload_folder(&cluster, "stored");
    for location in ["local", "s3://rebundle/stored"] {
        let appended: TableSummary = cluster.json(&format!("import logs {location} --append"));
        assert_eq!(
            cluster.json::<TableSummary>(&format!("import logs {location} --append")),
            appended
        );
    }
    fs::rename(cluster.path("local/part-0.parquet"), cluster.path("renamed.parquet")).unwrap();
    assert_eq!(cluster.json::<TableSummary>("import logs renamed.parquet --append").bundles, 4);
    cluster.ok("gc");
    cluster.write("f.sql", "select * from logs");
    cluster.ok("run f.sql --into t");
    assert_eq!(cluster.numbers("t"), rows(0..3000, 1));

    write(&cluster, "again/part", (2990..3500).step_by(2));
    for location in both_ways(&cluster, "again") {
        cluster.run(&format!("import logs {location} --append")).exits(2).says("two copies");
    }
    write(&cluster, "stored/2100_to_2999", 2100..2500);
    upload_folder(&cluster, "stored");
    cluster.run("import logs s3://rebundle/stored --append").exits(2).says("lacks 500 of the rows");
    cluster.run("import logs local --append --replace").exits(2);
    cluster
        .run("import logs again --append --block-column n --allow-duplicates")
        .exits(2)
        .says("block column");
}

#[test]
fn the_same_rows_in_two_files_are_refused_and_shards_are_not() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let (all, busy) = (logs(0..1000, 3), logs(0..20, 500));
    let file =
        |name: &str, rows: &[_], columns: &[Column]| write_logs(&cluster, name, rows, columns);
    // Extracted again after a reorg, so that no other column agrees.
    file("again/a", &all, &[INDEX, N]);
    file("again/b", &all, &[INDEX, ("n", |_, _| -1)]);
    // Restarted inside the last block that was written.
    file("restarted/a", &all[..1502], &[INDEX]);
    file("restarted/b", &all[1501..], &[INDEX]);
    // One log in the middle.
    file("one/a", &shard(&all, 0, 2), &[INDEX]);
    file("one/b", &[shard(&all, 1, 2), vec![all[1234]]].concat(), &[INDEX]);
    // Without a key: beside a compacted file, and with other times of extraction.
    file("compacted/all", &busy, &[N]);
    file("compacted/part", &shard(&busy, 3, 7), &[N]);
    file("stamped/a", &all, &[N, ("_ingested", |block, _| block)]);
    file("stamped/b", &shard(&all, 1, 2), &[N, ("_ingested", |block, _| block + 99)]);
    for folder in ["again", "restarted", "one", "compacted", "stamped"] {
        for location in both_ways(&cluster, folder) {
            cluster.run(&format!("import logs {location}")).exits(2).says("two copies");
        }
        cluster.ok(&format!("import {folder} {folder} --allow-duplicates"));
    }

    for part in 0..2 {
        file(&format!("shards/{part}"), &shard(&busy, part, 2), &[INDEX]);
        file(&format!("keyless/{part}"), &shard(&busy, part, 2), &[N]);
        let per_transaction: [Column; 2] = [("log_index", |_, _| 0), ("tx_index", INDEX.1)];
        file(&format!("transactions/{part}"), &shard(&all, part, 2), &per_transaction);
        let two_rows_a_log: [Column; 2] = [("log_index", |_, index| index / 2), N];
        file(&format!("ledger/{part}"), [&busy[..751], &busy[751..]][part], &two_rows_a_log);
        file(&format!("narrow/{part}"), [&busy[..600], &busy[600..]][part], &[]);
    }
    for folder in ["shards", "keyless", "transactions", "ledger", "narrow"] {
        cluster.ok(&format!("import {folder}_ok {folder}"));
    }
}

#[test]
fn a_column_that_some_files_spell_differently_is_refused_and_an_added_one_is_not() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let (first, second) = (logs(0..1000, 1), logs(1000..2000, 1));
    write_logs(&cluster, "first/a", &first, &[("tx_value", N.1)]);
    cluster.ok("import logs first");
    for name in ["TX_VALUE", "txValue", "tx_value ", "amount"] {
        write_logs(&cluster, "both/a", &first, &[("tx_value", N.1)]);
        write_logs(&cluster, "both/b", &second, &[(name, N.1)]);
        for location in both_ways(&cluster, "both") {
            for how in [format!("new {location}"), format!("logs {location}/b.parquet --append")] {
                let refused = cluster.run(&format!("import {how}")).exits(2);
                refused.says(&format!("`{name}`")).says("`tx_value`");
            }
        }
    }
    cluster.ok("import meant both --allow-missing-columns");

    write_logs(&cluster, "added/b", &second, &[("tx_value", N.1), ("fee", N.1)]);
    cluster.ok("import logs added --append").says("some files lack `fee`");

    for (file, rows, field) in [("a", &first, "value"), ("b", &second, "Value")] {
        let inner = batch(rows, &[(field, N.1)]);
        let columns = [
            ("block_number", inner.column(0).clone()),
            ("args", Arc::new(StructArray::from(inner))),
        ];
        let batch = RecordBatch::try_from_iter(columns).unwrap();
        write_parquet(&cluster.path(format!("nested/{file}.parquet")), &batch);
    }
    cluster.run("import nested nested").exits(2).says("`args.Value`");
}

#[test]
fn a_source_and_a_target_of_format_1_take_the_same_files_and_new_ones() {
    let cluster = crate::upgrades::format_1();
    cluster.ok("faults --clear");
    write(&cluster, "today/part", 4000..4500);
    cluster.run("import numbers today").exits(2).says("0:4000");
    cluster.import_numbers("numbers", 0..4);
    cluster.ok("import numbers today --append");
    cluster.ok("run double.sql --into retained");
    let expected = [numbers(0..4, |n| n * 2), rows(4000..4500, 2)].concat();
    assert_eq!(cluster.numbers("retained"), expected);

    write(&cluster, "patch/part", 3000..3500);
    cluster.ok("import numbers patch --replace");
    cluster.run("run double.sql --into undone --blocks 3000:4000").exits(2).says("3500:4000");
}

#[test]
fn files_that_begin_in_one_block_keep_the_order_of_their_names() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let all = logs(5..6, 78);
    for part in 1..=12 {
        write_logs(
            &cluster,
            &format!("logs/part-{part}"),
            &all[part * (part - 1) / 2..][..part],
            &[INDEX],
        );
    }
    for location in both_ways(&cluster, "logs") {
        cluster.ok(&format!("import logs {location}"));
        let files = cluster.block_on(cluster.client().table_files(&"logs".parse().unwrap()));
        let files = files.unwrap().content.source_files("");
        assert!(files.iter().map(|file| file.rows).eq(1..=12), "{files:?}");
    }
}

#[test]
fn an_import_is_not_undone_if_its_earlier_files_are_gone() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    for blocks in [0..1000, 0..2000] {
        write(&cluster, "logs/part", blocks);
        upload_folder(&cluster, "logs");
        cluster.ok("import logs s3://rebundle/logs");
    }
    cluster.run("restore logs").exits(2).says("logs/part.parquet has changed");
    assert_eq!(cluster.numbers("logs"), rows(0..2000, 1));
}

#[test]
fn two_equal_files_can_both_be_meant() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    ["logs/a", "logs/b"].into_iter().for_each(|file| write(&cluster, file, 0..1000));
    let first: TableSummary = cluster.json("import logs logs --allow-duplicates");
    assert_eq!(first.rows, 2000);
    assert_eq!(cluster.json::<TableSummary>("import logs logs --allow-duplicates"), first);
}

#[test]
fn importing_again_mends_a_lost_or_damaged_upload() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    cluster.import_numbers("numbers", 0..2);
    for (option, is_lost) in [("", false), ("--append", false), ("--append", true)] {
        let files = cluster.block_on(cluster.client().table_files(&"numbers".parse().unwrap()));
        let key = &files.unwrap().content.source_files("")[0].key;
        if is_lost {
            let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
            cluster.block_on(store.delete(&key.as_str().into())).unwrap();
        } else {
            // On the store's disk, where neither the size nor the ETag changes.
            let content = fs::read(cluster.path("numbers/0_to_999.parquet")).unwrap();
            let stored = walkdir::WalkDir::new(cluster.path("cluster/store")).into_iter().flatten();
            for path in stored.map(walkdir::DirEntry::into_path) {
                let bytes = fs::read(&path).unwrap_or_default();
                if let Some(at) = bytes.windows(content.len()).position(|it| it == content) {
                    let file = fs::OpenOptions::new().write(true).open(path).unwrap();
                    file.write_all_at(&[!content[30]], at as u64 + 30).unwrap();
                }
            }
        }
        assert_ne!(cluster.run("query 'select * from numbers'").code, 0);
        cluster.ok(&format!("import numbers numbers {option}"));
        cluster.ok("query 'select * from numbers'");
        assert_eq!(cluster.numbers("numbers"), numbers(0..2, |n| n));
    }
}

pub const HASH: Column = ("block_hash", |block, _| 1_000_000 + block);
pub const REORGED: Column =
    ("block_hash", |block, _| if block < 490 { 1_000_000 + block } else { 2_000_000 + block });

/// `t` is a copy of `logs`, which has this `file` of blocks 0:500.
pub fn copied(file: &str, columns: &[Column]) -> Cluster {
    let cluster = Cluster::start("--workers 1 --slots 1");
    write_logs(&cluster, &format!("logs/{file}"), &logs(0..500, 1), columns);
    cluster.ok("import logs logs");
    cluster.write("copy.sql", "select * from logs");
    cluster.ok("run copy.sql --into t");
    cluster
}

#[test]
fn the_first_block_of_a_fork_may_be_empty() {
    let cluster = copied("data", &[HASH, N]);
    write_logs(&cluster, "new/data", &[logs(0..490, 1), logs(491..500, 1)].concat(), &[REORGED, N]);
    cluster.ok("import logs new --replace");
    cluster.ok("run copy.sql --into t");
    assert_eq!((cluster.numbers("t").len(), cluster.numbers("t")), (499, cluster.numbers("logs")));
}

#[test]
fn a_table_is_made_again_after_the_join_above_it_was_rolled_back() {
    let cluster = copied("data", &[N]);
    write_logs(&cluster, "txs/x__0_to_499", &logs(0..500, 1), &[INDEX]);
    cluster.ok("import txs txs");
    let join = "select block_number, n + 1 as n from logs join txs using (block_number)";
    cluster.write("join.sql", join);
    cluster.write("below.sql", "select * from t");
    cluster.run("run join.sql --into t").exits(1).says("`rebundle declare logs --complete`");
    cluster.ok("declare logs --complete");
    cluster.ok("run join.sql --into t --id joined");
    cluster.ok("run below.sql --into below");
    cluster.ok("rollback joined");
    cluster.ok("run below.sql --into below");
    assert_eq!(cluster.numbers("below"), cluster.numbers("t"));
}

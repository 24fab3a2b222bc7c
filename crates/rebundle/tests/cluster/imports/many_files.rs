//! Workers read a large import in batches, and find all that one would.

use std::fs;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use futures::StreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_model::api::nodes::Role;
use rebundle_testkit::{Cluster, write_parquet};
use rustix::process::Signal;

use super::source_versions::{Column, INDEX, N, both_ways, logs, write_logs};
use super::upload_folder;

/// A batch has 128.
const FILES: i64 = 520;
const HASH: Column = ("block_hash", |block, _| block + 1);

fn write(cluster: &Cluster, file: i64, rows: &[(i64, i64)], hash: Column) {
    write_logs(cluster, &format!("in/{file}"), rows, &[INDEX, N, hash]);
}

fn sound(file: i64) -> Vec<(i64, i64)> {
    logs(file * 25..(file + 1) * 25, 2)
}

fn with_files() -> Cluster {
    let cluster = Cluster::start("--workers 2 --slots 1");
    (0..FILES).for_each(|file| write(&cluster, file, &sound(file), HASH));
    upload_folder(&cluster, "in");
    fs::remove_dir_all(cluster.path("in")).unwrap();
    cluster
}

#[test]
fn a_copy_or_fork_is_found_in_one_batch_or_between_two() {
    let cluster = with_files();
    let forked: Column = ("block_hash", |block, index| block + 1 + index);
    let other: Column = ("block_hash", |block, _| -block);
    for (more, hash, cause) in [
        ((12_803, 1), HASH, "two copies of the same logs of block 12803"),
        ((12_799, 1), HASH, "both hold the same logs of block 12799"),
        ((12_803, 2), forked, "block 12800 has two hashes"),
        ((12_799, 2), other, "block 12799 has two hashes"),
    ] {
        write(&cluster, 512, &[&[more], &sound(512)[..]].concat(), hash);
        upload_folder(&cluster, "in");
        cluster.run("import logs s3://rebundle/in").exits(2).says(cause);
    }
}

#[test]
fn the_counts_of_a_bundle_that_two_batches_share_add_up() {
    let cluster = with_files();
    cluster.ok("import logs s3://rebundle/in");
    let copy = |source: &str| {
        cluster.write("f.sql", format!("select block_number, n from {source}"));
        cluster.run("run f.sql --into t")
    };
    copy("logs").exits(0);
    for (name, lost) in [("first", 12_799), ("second", 12_800), ("equal", -1)] {
        let mut rows = logs(0..FILES * 25, 2);
        rows.retain(|row| *row != (lost, 1));
        write_logs(&cluster, &format!("{name}/data"), &rows, &[INDEX, N, HASH]);
        cluster.ok(&format!("import {name} {name}"));
        let run = copy(name);
        assert_eq!(run.stderr.contains("--blocks"), lost >= 0, "{}", run.stderr);
        assert_eq!(cluster.numbers("t").len() as i64, FILES * 50);
    }
}

/// The bytes that the store has sent.
fn sent(cluster: &Cluster) -> f64 {
    let url = format!("{}/_/metrics", cluster.connection().store.endpoint);
    let http = rebundle_client::http_client(&url, None).unwrap();
    let text = cluster.block_on(async { http.get(&url).send().await?.text().await }).unwrap();
    let bytes = text.lines().find_map(|it| it.strip_prefix("rebundle_store_sent_bytes_total "));
    bytes.unwrap().parse().unwrap()
}

/// Gives their size.
fn write_large(cluster: &Cluster, files: std::ops::Range<i64>) -> f64 {
    let noise: Column =
        ("noise", |block, index| (block * 1000 + index).wrapping_mul(0x2545_f491_4f6c_dd1d));
    let size = |file: i64| {
        write_logs(
            cluster,
            &format!("in/{file}"),
            &logs(file * 100..(file + 1) * 100, 60),
            &[INDEX, N, HASH, noise],
        );
        fs::metadata(cluster.path(format!("in/{file}.parquet"))).unwrap().len() as f64
    };
    files.map(size).sum()
}

#[test]
fn a_column_of_text_that_is_null_or_empty_has_no_file_read_again() {
    let cluster = Cluster::start("");
    let size = |file: i64| {
        let rows = || file * 10_000..(file + 1) * 10_000;
        let numbers = |value: fn(i64) -> i64| -> ArrayRef {
            Arc::new(Int64Array::from_iter_values(rows().map(value)))
        };
        let texts = |value: Option<&str>| -> ArrayRef {
            Arc::new(StringArray::from_iter(rows().map(|_| value)))
        };
        let columns = [
            ("block_number", numbers(|it| it / 10)),
            ("noise", numbers(|it| it.wrapping_mul(0x2545_f491_4f6c_dd1d))),
            ("reward", texts(None)),
            ("error", texts(Some(""))),
            ("late", texts((file == 90).then_some("0x12"))),
        ];
        let path = cluster.path(format!("in/{file}.parquet"));
        write_parquet(&path, &RecordBatch::try_from_iter(columns).unwrap());
        fs::metadata(path).unwrap().len() as f64
    };
    let size: f64 = (0..100).map(size).sum();
    upload_folder(&cluster, "in");
    let before = sent(&cluster);
    cluster.ok("import traces s3://rebundle/in");
    let read = (sent(&cluster) - before) / size;
    assert!(read < 1.6, "{read}");
    let table: serde_json::Value = cluster.json("table traces");
    assert_eq!(table["columns"]["imported"][4]["kind"], "hex_text", "{table}");
}

#[test]
fn each_file_is_fetched_once_and_a_second_try_goes_on_from_the_first() {
    let cluster = Cluster::start("--workers 2");
    let size = write_large(&cluster, 0..300);
    upload_folder(&cluster, "in");
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let uploads = || cluster.block_on(store.list(Some(&"uploads".into())).count());
    for (name, folder, uploaded) in [("in_place", "s3://rebundle/in", 0), ("local", "in", 300)] {
        let before = sent(&cluster);
        cluster
            .run(&format!("import {name} {folder} --blocks 0:100"))
            .exits(2)
            .says("beyond `--blocks`");
        let read = (sent(&cluster) - before) / size;
        assert!(
            (1.0..1.2).contains(&read) && uploads() == uploaded,
            "{name}: {read}, {}",
            uploads()
        );
        cluster.signal(cluster.active(Role::Catalog), Signal::KILL);
        let before = sent(&cluster);
        cluster.ok(&format!("import {name} {folder}"));
        let read = (sent(&cluster) - before) / size;
        assert!(read < 0.5 && uploads() == uploaded, "{name}: {read}, {}", uploads());
        let count =
            cluster.ok(&format!("query --csv 'select count(distinct noise) n from {name}'"));
        assert_eq!(count.stdout, "n\n1800000\n");
    }
    // The hashes and sums of that one pass are those that any later one finds.
    let other: Column = ("block_hash", |block, _| if block == 150 { 0 } else { block + 1 });
    write_logs(&cluster, "in/1", &logs(100..200, 60), &[INDEX, N, other]);
    upload_folder(&cluster, "in");
    cluster.run("import in_place s3://rebundle/in").exits(2).says("blocks 100:200");
    write_large(&cluster, 1..2);
    fs::rename(cluster.path("in/1.parquet"), cluster.path("in/one.parquet")).unwrap();
    cluster.block_on(store.delete(&"in/1.parquet".into())).unwrap();
    upload_folder(&cluster, "in");
    cluster.ok("import in_place s3://rebundle/in");
}

#[test]
fn a_bad_file_among_those_that_went_ahead_is_named_as_its_user_knows_it() {
    let cluster = Cluster::start("--workers 1");
    write_large(&cluster, 0..140);
    let mut bytes = fs::read(cluster.path("in/77.parquet")).unwrap();
    bytes[4..400].fill(0xff);
    fs::write(cluster.path("in/77.parquet"), bytes).unwrap();
    cluster.run("import logs in").exits(2).says("in/77.parquet");
    write(&cluster, 77, &[&[(7701, 1)], &logs(7700..7800, 2)[..]].concat(), HASH);
    cluster.run("import logs in").exits(2).says("in/77.parquet holds two copies");
    write_large(&cluster, 77..78);
    cluster.ok("import logs in");
}

/// The tip of `logs` begins after block 8,000.
#[test]
fn an_append_to_the_tip_of_a_large_source_gives_what_one_import_of_all_does() {
    let cluster = with_files();
    cluster.ok("import logs s3://rebundle/in");
    let tip = || cluster.block_on(cluster.client().tip(&"logs".parse().unwrap())).unwrap().unwrap();
    assert!(tip().import.listing.files.len() < 320 && tip().from <= 11_000);
    let import = |folder: &str, blocks, hash, way: usize, option: &str| {
        write_logs(&cluster, &format!("{folder}/x"), &logs(blocks, 2), &[INDEX, N, hash]);
        cluster.run(&format!("import logs {} {option}", both_ways(&cluster, folder)[way]))
    };
    let forked: Column = ("block_hash", |block, _| if block < 13_150 { block + 1 } else { -block });
    import("a", 13_000..13_100, HASH, 0, "--append").exits(0);
    import("b", 13_100..13_200, HASH, 1, "--append").exits(0);
    import("b", 13_100..13_200, HASH, 1, "--append").exits(0);
    import("c", 13_100..13_300, forked, 0, "--from-block 13150").exits(0);
    import("d", 13_290..13_400, forked, 1, "--append").exits(0);
    // These reach further back, by their rows or by their key.
    import("e", 100..110, ("block_hash", |block, _| -block), 0, "--append")
        .exits(2)
        .says("4.parquet");
    write(&cluster, 3, &logs(13_400..13_425, 2), forked);
    upload_folder(&cluster, "in");
    cluster.run("import logs s3://rebundle/in/3.parquet --append").exits(2).says("75:100");
    write(&cluster, 3, &sound(3), HASH);
    upload_folder(&cluster, "in");
    let rows = cluster
        .ok("query --csv 'select count(*), count(distinct block_hash), min(block_hash) from logs'");
    assert_eq!(rows.stdout.lines().nth(1), Some("26800,13400,-13399"));
}

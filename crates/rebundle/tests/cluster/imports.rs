//! Sources as users really have them.

mod any_cut;
pub mod chains;
mod copies_out;
mod coverage;
mod csv_types;
mod digits;
mod doubles;
mod erasures;
mod exports;
mod extractors;
pub mod incomplete;
mod kept_rows;
mod lakes;
mod listings;
mod lookups;
mod losses;
mod lz4;
mod many_files;
mod meanings;
mod missing_shards;
mod mixed_folders;
mod null_columns;
mod reorgs;
mod retractions;
mod shares;
mod snapshots;
mod source_versions;

use std::fs;
use std::os::unix::fs::symlink;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use object_store::ObjectStoreExt;
use rebundle_model::api::tables::{TableDetail, TableSummary};
use rebundle_testkit::{Cluster, numbers, python_script, write_parquet};
use serde_json::{Value, json};

const TOPICS: &str = "topic0, topic1, topic2, topic3";

fn write_layout(cluster: &Cluster, layout: &str) {
    let mut script = python_script(include_str!("layouts.py"));
    script.arg(layout).arg(cluster.path(layout));
    assert!(script.status().unwrap().success());
}

/// Writes the rows of a query to a file.
pub fn write_query(cluster: &Cluster, file: &str, query: &str) {
    let path = cluster.path(format!("{file}.parquet"));
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    cluster.ok(&format!("query \"{query}\" --out written.parquet"));
    fs::rename(cluster.path("written.parquet"), path).unwrap();
}

/// Copies a folder's files to the store, as an extractor would have written them there.
pub fn upload_folder(cluster: &Cluster, folder: &str) {
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    for entry in walkdir::WalkDir::new(cluster.path(folder)) {
        let path = entry.unwrap().into_path();
        if path.is_file() {
            let key = path.strip_prefix(cluster.path("")).unwrap().to_str().unwrap();
            let key = object_store::path::Path::parse(key).unwrap();
            cluster.block_on(store.put(&key, fs::read(&path).unwrap().into())).unwrap();
        }
    }
}

fn decodes_from_a_folder_and_in_place(layout: &str, options: &str, block: &str, topics: &str) {
    let cluster = Cluster::start("");
    write_layout(&cluster, layout);
    upload_folder(&cluster, layout);
    let expected: Vec<_> = (0..3000).map(|n| (17_000_000 + n, n)).collect();
    for (name, location) in
        [("local", layout.into()), ("stored", format!("s3://rebundle/{layout}"))]
    {
        let source: TableSummary = cluster.json(&format!("import {name} {location} {options}"));
        assert_eq!((source.bundles, source.rows), (3, 3000));
        let event = "Transfer(address indexed from, address indexed to, uint256 value)";
        let amount = format!("decode_event('{event}', {topics}, data).value");
        let n = format!("cast(uint256_to_text({amount}) as bigint)");
        cluster.write("f.sql", format!("select {block} as block_number, {n} as n from {name}"));
        cluster.ok(&format!("run f.sql --into {name}_out"));
        assert_eq!(cluster.numbers(&format!("{name}_out")), expected);
    }
}

macro_rules! layouts {
    ($($layout:ident: $options:expr, $block:expr, $topics:expr;)*) => {
        mod layout {
            use super::*;
            $(#[test]
            fn $layout() {
                decodes_from_a_folder_and_in_place(stringify!($layout), $options, $block, $topics);
            })*
        }
    };
}

layouts! {
    cryo: "", "block_number", TOPICS;
    xatu: "", "block_number", TOPICS;
    sqd: "--only logs.parquet", "block_number", TOPICS;
    aws: "", "block_number", "topics";
    bigquery: "", "block_number", "topics";
    substreams: "", "block_number", TOPICS;
    amp: "--block-column block_num", "block_num", TOPICS;
    mixed: "", "block_number", TOPICS;
}

fn blocks(blocks: impl IntoIterator<Item = Option<i64>>) -> RecordBatch {
    let column: ArrayRef = Arc::new(Int64Array::from_iter(blocks));
    RecordBatch::try_from_iter([("block_number", column.clone()), ("n", column)]).unwrap()
}

#[test]
fn a_bad_file_is_named_and_the_source_stays_as_it_was() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..3);
    let before: TableDetail = cluster.json("table numbers");
    let good = fs::read(cluster.path("numbers/1000_to_1999.parquet")).unwrap();
    write_parquet(&cluster.path("numbers/3000_to_3999.parquet"), &blocks([Some(3000)]));
    let refused = |name: &str, cause: &str| {
        cluster.run("import numbers numbers").exits(2).says(name).says(cause);
        assert_eq!(cluster.json::<TableDetail>("table numbers"), before);
        fs::remove_file(cluster.path("numbers").join(name)).unwrap();
    };

    cluster.write("numbers/cut.parquet", &good[..good.len() / 2]);
    refused("cut.parquet", "cut short");
    cluster.write("numbers/nothing.parquet", "");
    refused("nothing.parquet", "cut short");
    let mut damaged = good.clone();
    damaged[4..40].fill(0xff);
    cluster.write("numbers/damaged.parquet", damaged);
    refused("damaged.parquet", "not a readable Parquet file");

    cluster.write("numbers/1000_to_1999 (copy).parquet", &good);
    refused("1000_to_1999 (copy).parquet", "two copies of one range");
    cluster.write("numbers/unnamed.parquet", &good);
    refused("unnamed.parquet", "two copies of one range");
    write_parquet(&cluster.path("numbers/again__500_to_1499.parquet"), &blocks([Some(501)]));
    refused("again__500_to_1499.parquet", "two copies of one range");

    write_parquet(&cluster.path("numbers/null.parquet"), &blocks([Some(9000), None]));
    refused("null.parquet", "null or negative");
    let text: ArrayRef = Arc::new(StringArray::from(vec!["one"]));
    let columns = [("block_number", blocks([Some(9000)]).column(0).clone()), ("n", text)];
    write_parquet(
        &cluster.path("numbers/text.parquet"),
        &RecordBatch::try_from_iter(columns).unwrap(),
    );
    refused("text.parquet", "`n`");
}

#[test]
fn importing_again_picks_up_changes_and_never_doubles_rows() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..2);
    let first: TableSummary = cluster.json("import numbers numbers");
    assert_eq!(cluster.json::<TableSummary>("import numbers numbers"), first);

    write_parquet(&cluster.path("numbers/1000_to_1999.parquet"), &blocks([Some(1001)]));
    write_parquet(&cluster.path("numbers/2000_to_2999.parquet"), &blocks([Some(2002)]));
    cluster.ok("import numbers numbers --replace");
    let expected = [numbers([0], |n| n), vec![(1001, 1001), (2002, 2002)]].concat();
    assert_eq!(cluster.numbers("numbers"), expected);
}

#[test]
fn an_empty_file_empties_its_bundle_and_an_absent_one_is_a_gap() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..4);
    cluster.write("f.sql", "select block_number, n from numbers");
    cluster.ok("run f.sql --into t");

    for name in ["1000_to_1999", "2000_to_2999"] {
        fs::remove_file(cluster.path(format!("numbers/{name}.parquet"))).unwrap();
    }
    write_parquet(&cluster.path("numbers/0000001000-0000002000.parquet"), &blocks([]));
    cluster.ok("import numbers numbers --replace").says("No file covers blocks 2000:3000");
    cluster.run("run f.sql --into t").exits(2).says("2000:3000");
    cluster.ok("run f.sql --into t --skip-gaps");
    assert_eq!(cluster.numbers("t"), numbers([0, 2, 3], |n| n));
}

#[test]
fn a_folder_named_for_a_time_turns_no_gap_into_an_empty_bundle() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    write_parquet(&cluster.path("logs/1700000000000/0.parquet"), &blocks([Some(5000)]));
    assert_eq!(cluster.json::<TableSummary>("import logs logs").bundles, 1);
}

#[test]
fn a_file_changed_after_import_fails_its_bundle_loudly() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..2);
    upload_folder(&cluster, "numbers");
    cluster.ok("import numbers s3://rebundle/numbers/");
    write_parquet(&cluster.path("numbers/1000_to_1999.parquet"), &blocks([Some(1001)]));
    upload_folder(&cluster, "numbers");

    cluster.write("f.sql", "select block_number, n from numbers");
    cluster.run("run f.sql --into t").exits(1).says("changed since it was imported");
    cluster.run("export numbers out").exits(2).says("import `numbers` again");
    assert_eq!(cluster.numbers("t"), numbers([0], |n| n));
}

#[test]
fn a_wrong_place_or_column_is_refused_with_a_hint() {
    let cluster = Cluster::start("");
    write_layout(&cluster, "amp");
    cluster.run("import logs amp").exits(2).says("`--block-column block_num`");
    cluster.run("import logs amp --block-column data").exits(2).says("not an integer");
    cluster.run("import logs missing").exits(2).says("cannot read missing");
    cluster.run("import logs s3://rebundle/missing").exits(2).says("no Parquet file");
    cluster.run("import logs s3://missing/logs").exits(2).says("no bucket `missing`");
    assert_eq!(cluster.json::<Vec<TableSummary>>("tables"), []);
}

#[test]
fn gc_takes_the_uploads_of_replaced_and_dropped_sources_but_none_imported_in_place() {
    let cluster = Cluster::start("--retention 0s");
    let uploads = |source: &str| {
        cluster.ok("gc");
        cluster.objects(&format!("uploads/default/{source}")).len()
    };
    cluster.import_numbers("numbers", 0..3);
    write_parquet(&cluster.path("numbers/1000_to_1999.parquet"), &blocks([Some(1001)]));
    cluster.ok("import numbers numbers --replace");
    assert_eq!(uploads("numbers"), 3);
    let rows = [numbers([0], |n| n), vec![(1001, 1001)], numbers([2], |n| n)].concat();
    assert_eq!(cluster.numbers("numbers"), rows);
    cluster.ok("drop numbers");
    assert_eq!(uploads("numbers"), 0);

    cluster.ok("import numbers numbers");
    cluster
        .run("import numbers s3://rebundle/uploads/default/numbers")
        .exits(2)
        .says("another name");
    cluster.ok("import copy s3://rebundle/uploads/default/numbers");
    cluster.ok("drop numbers");
    assert_eq!(uploads("numbers"), 3);
    assert_eq!(cluster.numbers("copy"), rows);
}

#[test]
fn a_parquet_file_counts_whatever_its_name_and_nothing_else_does() {
    let cluster = Cluster::start("");
    let data = ["é 数/a b.PARQUET", "b.parquet.gzip", "logs.000001", "part-0", "../blob.bin"];
    let other = [".c.parquet", "_temporary/d.parquet", "e.parquet.tmp"];
    for (block, name) in (0..).zip(data.iter().chain(&other)) {
        write_parquet(&cluster.path("my logs").join(name), &blocks([Some(block)]));
    }
    symlink("../blob.bin", cluster.path("my logs/linked.parquet")).unwrap();
    symlink("nowhere", cluster.path("my logs/.#lock.parquet")).unwrap();
    cluster.write("my logs/_SUCCESS", "");
    cluster.write("my logs/Thumbs.db", "not Parquet");
    upload_folder(&cluster, "my logs");
    cluster.write("my logs/Icon\r", "");

    let url = format!("file://{}", cluster.path("my%20logs").display());
    for location in ["my logs", &url, "S3://rebundle/my logs"] {
        cluster.ok(&format!("import logs '{location}'"));
        assert_eq!(cluster.numbers("logs"), (0..5).map(|n| (n, n)).collect::<Vec<_>>());
    }
    cluster.ok("import logs 'my logs/e.parquet.tmp' --replace");
    assert_eq!(cluster.numbers("logs"), [(7, 7)]);

    fs::create_dir(cluster.path("my logs/_delta_log")).unwrap();
    cluster.write("my logs/_delta_log/0.json", "{}");
    cluster.run("import logs 'my logs'").exits(2).says("a Delta table");
    symlink("/not/mounted", cluster.path("my logs/2024")).unwrap();
    cluster.run("import logs 'my logs' --only '*'").exits(2).says("2024 to /not/mounted");
}

#[test]
fn a_key_that_cannot_be_listed_is_named_and_is_no_outage() {
    let cluster = Cluster::start("");
    write_parquet(&cluster.path("logs/2024/a.parquet"), &blocks([Some(0)]));
    upload_folder(&cluster, "logs");
    let store = cluster.connection().store;
    rebundle_testkit::signed_request(&store, "s3", reqwest::Method::PUT, "rebundle/logs/a//b", "")
        .unwrap();
    cluster.run("import logs s3://rebundle/logs").exits(2).says("logs/a//b");
    cluster.ok("import logs s3://rebundle/logs/2024");
}

#[test]
fn a_source_with_an_absurd_block_number_can_be_replaced() {
    let cluster = Cluster::start("");
    write_parquet(&cluster.path("wrong.parquet"), &blocks([Some(0), Some(i64::MAX)]));
    assert_eq!(cluster.json::<TableSummary>("import numbers wrong.parquet").bundles, 2);
    write_parquet(&cluster.path("right.parquet"), &blocks([Some(0)]));
    cluster.ok("import numbers right.parquet --replace").says("leaves out 1 bundle");
}

#[test]
fn a_pasted_character_or_an_unquoted_name_is_explained() {
    let cluster = Cluster::start("");
    cluster.import_numbers("my-numbers", 0..1);
    cluster.run("query 'select n from my-numbers'").exits(2).says("goes in double quotes");
    cluster.run("query '\u{200b}select 1'").exits(2).says("U+200B");
    cluster.ok(r#"query 'select n from "my-numbers"'"#);
}

#[test]
fn a_missing_file_that_is_smaller_than_a_bundle_is_reported() {
    let cluster = Cluster::start("");
    for (first, last) in [(0, 499), (600, 1999), (5000, 5249)] {
        let name = format!("logs/logs__{first}_to_{last}_example.parquet");
        write_parquet(&cluster.path(name), &blocks([Some(first)]));
    }
    let imported = cluster.ok("import logs logs --json").says("blocks 500:600, 2000:5000");
    let holes = json!([{ "start": 500, "end": 600 }, { "start": 5250, "end": 6000 }]);
    assert_eq!(imported.json::<Value>()["holes"], holes);

    // An export's names keep the holes, and make none of blocks that just have no rows.
    cluster.ok("export logs copy");
    assert_eq!(cluster.json::<Value>("import copy copy")["holes"], holes);

    // Rows alone do not say which blocks a file stands for, so this one may fill its bundle.
    write_parquet(&cluster.path("logs/more.parquet"), &blocks([Some(550)]));
    let holes = json!([{ "start": 5250, "end": 6000 }]);
    assert_eq!(cluster.json::<Value>("import logs logs")["holes"], holes);
}

#[test]
fn two_datasets_in_one_folder_are_pointed_out() {
    let cluster = Cluster::start("");
    let write = |file: &str, column: &str| {
        let values: ArrayRef = Arc::new(Int64Array::from(vec![file.len() as i64]));
        let batch =
            RecordBatch::try_from_iter([("block_number", values.clone()), (column, values)]);
        write_parquet(&cluster.path(file), &batch.unwrap());
    };
    write("cryo/logs__0_to_999.parquet", "topic0");
    write("cryo/blocks__0_to_999.parquet", "author");
    let refusal = cluster.run("import logs cryo").exits(2).says("different datasets");
    assert!(!refusal.stderr.contains("remove"), "{refusal}");

    write("aws/logs/part-0.parquet", "topic0");
    write("aws/blocks/part-0.parquet", "author");
    cluster.run("import logs aws").exits(2).says("different datasets");
    cluster
        .ok("import both aws --allow-missing-columns")
        .says("some files lack `author`, `topic0`");
    assert!(!cluster.ok("import logs aws/logs").stderr.contains("lack"));
}

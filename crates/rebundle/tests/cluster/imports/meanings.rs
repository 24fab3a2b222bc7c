//! What a column means is decided from its values, and holds from one version to the next.

use rebundle_model::api::revisions::Collection;
use rebundle_model::api::tables::{Import, ImportFlags};
use rebundle_model::schema::SourceColumn;
use rebundle_testkit::{Cluster, python_script};
use serde_json::{Value, json};

use super::source_versions::{INDEX, both_ways, logs, write_logs};
use super::upload_folder;

fn with_files() -> Cluster {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let mut write = python_script(include_str!("meanings.py"));
    write.current_dir(cluster.path(""));
    assert!(write.status().unwrap().success());
    cluster
}

#[track_caller]
fn values(cluster: &Cluster, x: &str, from: &str) -> Value {
    let rows: Vec<Value> =
        cluster.json(&format!("query 'select {x} as x from {from} order by block_number'"));
    rows.iter().map(|row| row["x"].clone()).collect()
}

#[test]
fn hex_text_is_found_whatever_the_statistics_say() {
    let cluster = with_files();
    for (folder, lengths) in [("empty", [66, 0]), ("unbounded", [66, 2]), ("bare", [64, 0])] {
        for location in both_ways(&cluster, folder) {
            cluster.ok(&format!("import t {location}"));
            let texts = values(&cluster, "x", "t");
            assert_eq!([0, 1].map(|row| texts[row].as_str().unwrap().len()), lengths, "{location}");
            cluster.ok("drop t");
        }
    }
    cluster.ok("import t nulls");
    cluster.ok("import t later --append");
    assert_eq!(values(&cluster, "x", "t"), json!([null, format!("0x{:064x}", 5)]));
    cluster.ok("import mixed bytes");
    cluster.run("import mixed later --append").exits(2).says("is hex text");
}

#[test]
fn byte_order_is_carried_to_the_next_version_or_asked_for() {
    let cluster = with_files();
    cluster.ok("import t backward --little-endian x");
    cluster.ok("import t backward");
    assert_eq!(values(&cluster, "uint256_to_text(x)", "t"), json!(["5"]));
    for location in both_ways(&cluster, "converted") {
        cluster.run(&format!("import t {location}")).exits(2).says("has been little-endian");
    }
    cluster.ok("import t converted --raw-bytes x");
    assert_eq!(values(&cluster, "uint256_to_text(x)", "t"), json!(["5", "5"]));
}

#[test]
fn a_word_that_is_labelled_a_decimal_is_not_read_as_one() {
    let cluster = with_files();
    cluster.ok("import signed signed");
    cluster.ok("import t small");
    for location in [both_ways(&cluster, "large"), both_ways(&cluster, "unlimited")].concat() {
        cluster.run(&format!("import new {location}")).exits(2).says("--raw-bytes x");
    }
    cluster.ok("import t unlimited --append --raw-bytes x");
    let largest = "115792089237316195423570985008687907853269984665640564039457584007913129639935";
    assert_eq!(values(&cluster, "uint256_to_text(x)", "t"), json!(["5", largest]));
    let five = format!("t where x = 0x{:064x}", 5);
    assert_eq!(values(&cluster, "uint256_to_text(x)", &five), json!(["5"]));
}

#[test]
fn a_nested_word_that_is_labelled_a_decimal_is_refused() {
    let cluster = with_files();
    cluster.ok("import small nested_small");
    for rest in ["list", "struct", "map", "list --raw-bytes x"] {
        cluster.run(&format!("import t nested_{rest}")).exits(2).says("labelled a decimal");
    }
}

#[test]
fn files_that_would_be_unreadable_or_null_beside_others_are_refused() {
    let cluster = with_files();
    cluster.ok("import t unsigned");
    for location in both_ways(&cluster, "int64") {
        cluster.run(&format!("import t {location} --append")).exits(2).says("no type holds `x`");
    }
    cluster.ok("import modest modest");
    cluster.ok("import modest int64 --append");
    cluster.run("import maps maps").exits(2).says("gasUsed");
    cluster.run("import hive hive").exits(2).says("`chain` only in its folder's name");
}

#[test]
fn an_interval_does_not_lose_its_months() {
    let cluster = with_files();
    cluster.run("import t years.parquet").exits(2).says("months or years");
    cluster.ok("import t days.parquet");
}

#[test]
fn the_catalog_refuses_what_the_command_does() {
    let cluster = with_files();
    for (file, value) in [("a", INDEX.1), ("b", |_, _| -1)] {
        write_logs(
            &cluster,
            &format!("copies/{file}/0_to_999"),
            &logs(0..1000, 1),
            &[("x", value)],
        );
    }
    let deep = format!("{}Int64{}", "List(".repeat(20_000), ")".repeat(20_000));
    for (folder, option, ty, cause) in [
        ("copies", "--allow-duplicates", "Int64", "two copies"),
        ("clickhouse", "--little-endian x", "BinaryView", "ClickHouse wrote"),
        ("empty", "", "BinaryView", "is hex text"),
        ("modest", "", &deep, "levels deep"),
    ] {
        upload_folder(&cluster, folder);
        cluster.ok(&format!("import {folder} s3://rebundle/{folder} {option}"));
        let client = cluster.client();
        let files = cluster.block_on(client.table_files(&folder.parse().unwrap())).unwrap();
        let mut import = Import::try_from(files).unwrap();
        import.columns[1] = SourceColumn::new("x", ty);
        let revision = cluster.block_on(client.revision(Collection::Tables)).unwrap();
        let name = "new".parse().unwrap();
        let put = client.import(&name, &import, ImportFlags::default(), revision);
        let refusal = cluster.block_on(put).unwrap_err().to_string();
        assert!(refusal.contains(cause), "{folder}: {refusal}");
    }
}

#[test]
fn a_file_that_is_nested_too_deeply_is_refused() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    // In Thrift: a version, a schema of 5,003 elements, no rows and no row groups.
    let footer = [
        &b"\x15\x02\x19\xfc\x8b\x27\x48\x04root\x15\x04\0"[..],
        b"\x15\x04\x25\x02\x18\x0cblock_number\0",
        &b"\x35\x02\x18\x01a\x15\x02\0".repeat(5000),
        b"\x15\x04\x25\x02\x18\x01x\0\x16\0\x19\x0c\0",
    ]
    .concat();
    let length = (footer.len() as u32).to_le_bytes();
    cluster.write("0_to_999.parquet", [b"PAR1", &footer[..], &length, b"PAR1"].concat());
    cluster.run("import t 0_to_999.parquet").exits(2).says("levels deep");
}

#[test]
fn text_joins_hex_text_in_any_order_but_never_turns_bytes_into_text() {
    let cluster = with_files();
    let five = format!("0x{:064x}", 5);
    for folder in ["text_first", "text_last"] {
        for location in both_ways(&cluster, folder) {
            cluster.ok(&format!("import t {location}"));
            assert_eq!(values(&cluster, "x", "t"), json!([five, five]));
            cluster.ok("drop t");
        }
    }
    cluster.ok("import t text_last/a.parquet");
    cluster.ok("import t text_last --append");
    assert_eq!(values(&cluster, "x", "t"), json!([five, five]));

    // These words are valid UTF-8.
    cluster.ok("import words converted");
    for location in both_ways(&cluster, "text") {
        cluster.run(&format!("import words {location} --append")).exits(2).says("`x`");
    }
    assert_eq!(values(&cluster, "uint256_to_text(x)", "words"), json!(["5", "5"]));
}

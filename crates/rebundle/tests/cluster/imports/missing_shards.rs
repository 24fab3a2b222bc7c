//! A first import sees a missing shard wherever the folder shows it, and only there.

use std::fs;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use rebundle_model::api::tables::TableSummary;
use rebundle_testkit::{Cluster, python_script, write_parquet};
use serde_json::json;

use super::incomplete::erases_nothing;
use super::source_versions::{Column, INDEX, N, both_ways, logs, shard, write_logs};

fn spark(folder: &str, part: usize) -> String {
    format!("{folder}/part-{part:05}-1f2e3d4c-0a0b-4c0d-8e0f-123456789abc-c000.snappy")
}

pub fn refused(cluster: &Cluster, folder: &str, name: &str, cause: &str) {
    for location in both_ways(cluster, folder) {
        let refused = cluster.run(&format!("import logs {location}")).exits(2);
        refused.says(name).says(cause).says("--allow-missing-shards");
        cluster.run(&format!("import logs {location} --replace")).exits(2).says(cause);
        cluster.ok(&format!("import {folder} {location} --allow-missing-shards"));
    }
}

#[test]
fn a_hole_in_the_numbers_of_parts_is_refused() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let all = logs(0..2000, 11);
    let export = |name: &dyn Fn(usize) -> String, lost, columns: &[Column]| {
        for part in (0..5).filter(|part| *part != lost) {
            write_logs(&cluster, &name(part), &shard(&all, part, 5), columns);
        }
    };
    export(&|part| format!("counted/logs-{part:05}-of-00005"), 4, &[N]);
    cluster.write("counted/logs-00004-of-00005.parquet.crdownload", "PAR1");
    refused(&cluster, "counted", "logs-00004-of-00005", "count 5 parts");
    export(&|part| format!("bigquery/{part:012}"), 0, &[N]);
    refused(&cluster, "bigquery", "000000000000.parquet", "skips no number");
    export(&|part| format!("duckdb/data_{part}"), 2, &[N]);
    refused(&cluster, "duckdb", "data_2.parquet", "skips no number");
    export(&|part| spark("even", part), 3, &[N]);
    refused(&cluster, "even", "part-00003", "too even");
    export(&|part| spark("indexed/day=1", part), 3, &[INDEX]);
    refused(&cluster, "indexed", "part-00003", "of their blocks' logs");
    assert_eq!(cluster.json::<Vec<TableSummary>>("tables").len(), 5);
}

#[test]
fn a_missing_shard_is_seen_whatever_else_the_names_hold_and_wherever_it_was() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let all = logs(0..2000, 11);
    let raw: &[Column] = &[INDEX, ("topic0", N.1), ("data", N.1)];
    for (folder, form, lost, columns, name) in [
        ("token", "erc20_transfers_#", 3, &[INDEX][..], "erc20_transfers_3"),
        ("arrow", "5f1c2a9be0d34c7f8a6b1e2d3c4f5a6b-#", 3, &[N], "5a6b-3"),
        ("snowflake", "data_0_#_0.snappy", 3, &[N], "data_0_3"),
        ("redshift", "000#_part_00", 3, &[N], "0003"),
        ("ranged", "logs__0_to_1999-0000#", 3, &[N], "1999-00003"),
        ("daily", "date=1/data_#", 3, &[N], "data_3"),
        ("first", "data_#", 0, &[INDEX], "data_0"),
        ("last", "part-#", 7, raw, "lacks a file"),
        ("unnumbered", "#f2c", 3, raw, "lacks a file"),
    ] {
        for part in (0..8).filter(|part| *part != lost) {
            let file = format!("{folder}/{}", form.replace('#', &part.to_string()));
            write_logs(&cluster, &file, &shard(&all, part, 8), columns);
        }
        refused(&cluster, folder, name, "incomplete");
    }
    for part in [0, 1, 3] {
        let file = format!("sorted/0_to_999_part{part}");
        write_logs(&cluster, &file, &logs(250 * part..250 * (part + 1), 1), &[N]);
    }
    for part in [0, 2] {
        write_logs(&cluster, &spark("third/day=1", part), &shard(&all, part, 3), &[INDEX]);
    }
    refused(&cluster, "third", "part-00001", "of their blocks' logs");
    refused(&cluster, "sorted", "0_to_999_part2", "claim its blocks");

    let filtered: Vec<_> = all.iter().copied().filter(|(_, index)| index % 2 == 1).collect();
    for part in 0..4 {
        write_logs(&cluster, &format!("whole/data_{}", part + 1), &shard(&all, part, 4), raw);
        write_logs(&cluster, &format!("some/data_{}", part + 1), &shard(&filtered, part, 4), raw);
        // Only some of Snowflake's threads write a second file.
        write_logs(&cluster, &format!("threads/data_0_{part}_0"), &shard(&all, part, 7), &[N]);
    }
    for (place, part) in [0, 1, 3].into_iter().enumerate() {
        write_logs(&cluster, &format!("threads/data_0_{part}_1"), &shard(&all, 4 + place, 7), &[N]);
    }
    for folder in ["whole", "some", "threads"] {
        cluster.ok(&format!("import {folder} {folder}"));
    }
    cluster.ok("import chosen whole --only 'data_[123]*'");
}

#[test]
fn a_last_shard_that_nothing_counts_is_missed_by_the_table_that_had_it() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    for part in 0..3 {
        write_logs(&cluster, &format!("in/data_{part}"), &shard(&logs(0..2000, 11), part, 4), &[N]);
    }
    write_logs(&cluster, "all/data", &logs(0..2000, 11), &[N]);
    erases_nothing(&cluster, "all", "in");
}

#[test]
fn a_whole_export_can_be_the_same_bytes_as_one_that_lacks_a_shard() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let all = logs(0..1000, 12);
    let filtered: Vec<_> = all.iter().copied().filter(|(_, index)| index % 4 != 3).collect();
    for part in 0..3 {
        write_logs(&cluster, &format!("short/data_{part}"), &shard(&all, part, 4), &[N]);
        write_logs(&cluster, &format!("whole/data_{part}"), &shard(&filtered, part, 3), &[N]);
        let bytes = |folder| fs::read(cluster.path(format!("{folder}/data_{part}.parquet")));
        assert!(bytes("short").unwrap() == bytes("whole").unwrap());
    }
    cluster.ok("import whole whole");
}

#[test]
fn numbers_that_were_skipped_or_left_out_need_no_flag() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let all = logs(0..2000, 11);
    let filtered: Vec<_> = all.iter().copied().filter(|(_, index)| index % 3 == 1).collect();
    for (place, part) in [0, 1, 3].into_iter().enumerate() {
        write_logs(&cluster, &spark("whole", part), &shard(&all, place, 3), &[INDEX]);
        let skewed = shard(&filtered, [0, 1, 3][place], [2, 4, 16][place]);
        write_logs(&cluster, &spark("skewed", part), &skewed, &[INDEX]);
        write_logs(&cluster, &spark("keys", part * 50), &shard(&filtered, place, 3), &[INDEX]);
        write_logs(&cluster, &spark("days/day=1", part), &shard(&filtered, place, 3), &[INDEX]);
        write_logs(&cluster, &spark("sorted", part), all.chunks(8000).nth(place).unwrap(), &[N]);
        write_logs(&cluster, &format!("empty/data_{part}"), &shard(&all, place, 3), &[N]);
        let start = 1000 * place as i64;
        write_logs(&cluster, &format!("blocks/data_{start}"), &logs(start..start + 1000, 1), &[N]);
    }
    write_logs(&cluster, "empty/data_2", &[], &[N]);
    for folder in ["whole", "skewed", "keys", "days", "sorted", "empty", "blocks"] {
        for location in both_ways(&cluster, folder) {
            cluster.ok(&format!("import {folder} {location}"));
        }
    }
    cluster.ok("import chosen s3://rebundle/empty --only 'data_[03]*'");
}

#[test]
fn a_file_that_a_manifest_lists_must_be_there() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let all = logs(0..2000, 3);
    let names = ["a.parquet", "b.parquet", "c.parquet"];
    let urls = names.map(|name| format!("s3://elsewhere/export/{name}"));
    let entries = urls.clone().map(|url| json!({ "url": url }));
    for (folder, manifest, text) in [
        ("redshift", "manifest", json!({ "entries": entries }).to_string()),
        ("hadoop", "_SUCCESS", json!({ "filenames": urls }).to_string()),
        ("databricks", "_committed_1", json!({ "added": names, "removed": [] }).to_string()),
        ("athena", "9f2c-manifest.csv", urls.join("\n")),
    ] {
        for (part, name) in ["a", "b"].into_iter().enumerate() {
            write_logs(&cluster, &format!("{folder}/{name}"), &shard(&all, part, 3), &[N]);
        }
        cluster.write(&format!("{folder}/{manifest}"), text);
        refused(&cluster, folder, "c.parquet", manifest);
    }
    cluster.write("databricks/_committed_2", json!({ "removed": ["c.parquet"] }).to_string());
    cluster.ok("import overwritten databricks");

    let script = "import sys, pyarrow as pa, pyarrow.parquet as pq
table, footers = pa.table({'block_number': range(90), 'key': [0, 1, 2] * 30}), []
pq.write_to_dataset(table, sys.argv[1], partition_cols=['key'], metadata_collector=footers)
pq.write_metadata(table.drop_columns('key').schema, sys.argv[1] + '/_metadata', footers)";
    let written = python_script(script).arg(cluster.path("arrow")).status();
    assert!(written.unwrap().success());
    cluster.ok("import complete arrow");
    cluster.ok("import one arrow/key=1");
    fs::remove_dir_all(cluster.path("arrow/key=2")).unwrap();
    refused(&cluster, "arrow", "key=2/", "_metadata");
    fs::remove_dir_all(cluster.path("arrow/key=0")).unwrap();
    cluster.run("import logs arrow").exits(2).says("_metadata");
}

#[test]
fn an_append_of_one_file_is_checked_too() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    write_logs(&cluster, "old/logs", &logs(0..1000, 3), &[N]);
    cluster.ok("import logs old");
    write_logs(&cluster, "new/logs-00000-of-00002", &shard(&logs(1000..2000, 3), 0, 2), &[N]);
    for location in both_ways(&cluster, "new") {
        cluster.run(&format!("import logs {location} --append")).exits(2).says("count 2 parts");
    }
    let appended: TableSummary = cluster.json("import logs new --append --allow-missing-shards");
    assert_eq!(appended.rows, 4500);

    let day = |folder: &str, start: i64, parts: std::ops::Range<usize>| {
        for part in parts {
            let rows = shard(&logs(start..start + 1000, 3), part % 3, 3);
            write_logs(&cluster, &format!("{folder}/{part:012}"), &rows, &[N]);
        }
        cluster.run(&format!("import logs {folder} --append"))
    };
    day("monday", 2000, 0..3).exits(0);
    day("anew", 3000, 1..3).exits(2).says("000000000000.parquet is missing");
    day("onwards", 3000, 3..6).exits(0);
}

#[test]
fn raw_logs_show_a_missing_last_shard_whatever_else_their_folder_holds() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let raw: &[Column] = &[INDEX, ("topic0", N.1), ("data", N.1)];
    let export = |prefix: &str, start: i64, parts, of| {
        for part in 0..parts {
            let rows = shard(&logs(start..start + 1000, 11), part, of);
            write_logs(&cluster, &format!("{prefix}-{part:012}"), &rows, raw);
        }
    };
    export("three/logs", 0, 2, 3);
    refused(&cluster, "three", "lacks a file", "incomplete");

    export("days/mon", 0, 7, 8);
    export("days/tue", 1000, 8, 8);
    export("days/wed", 2000, 8, 8);
    refused(&cluster, "days", "days/mon-", "incomplete");
    write_logs(&cluster, "days/blocks-0", &logs(0..3000, 1), &[N]);
    cluster.run("import logs days --only '[mtw]*'").exits(2).says("days/mon-");

    for part in [0, 1, 2, 4, 5, 6, 7] {
        let rows = shard(&logs(0..1000, 11), part, 8);
        write_logs(&cluster, &format!("folders/shard={part}/logs"), &rows, raw);
        let hex = rows.iter().map(|(_, index)| format!("{index:#x}"));
        let blocks: ArrayRef = Arc::new(Int64Array::from_iter_values(rows.iter().map(|it| it.0)));
        let columns = ["block_number", "topic0", "data"].map(|name| (name, blocks.clone()));
        let index = ("logIndex", Arc::new(StringArray::from_iter_values(hex)) as ArrayRef);
        let batch = RecordBatch::try_from_iter(columns.into_iter().chain([index])).unwrap();
        write_parquet(&cluster.path(format!("hex/{part}f2c.parquet")), &batch);
    }
    refused(&cluster, "folders", "shard=3 is missing", "incomplete");
    refused(&cluster, "hex", "lacks a file", "incomplete");

    export("daily/0", 0, 8, 8);
    let locations = both_ways(&cluster, "daily");
    let append =
        |place: usize| cluster.run(&format!("import s{place} {} --append", locations[place]));
    for (parts, code) in [(0, 0), (7, 2), (8, 0)] {
        export("daily/1", 1000, parts, 8);
        both_ways(&cluster, "daily");
        append(0).exits(code);
        append(1).exits(code);
    }
}

#[test]
fn the_ids_of_chains_count_no_parts() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let ids: [fn(i64, i64) -> i64; 4] = [|_, _| 1, |_, _| 2, |_, _| 3, |_, _| 5];
    for id in ids {
        let file = format!("in/chain_{}", id(0, 0));
        write_logs(&cluster, &file, &logs(0..1000, 3), &[INDEX, ("chain_id", id)]);
    }
    assert_eq!(cluster.json::<TableSummary>("import logs in").rows, 12_000);
}

#[test]
fn raw_logs_that_count_from_one_or_lack_less_than_a_shard_are_whole() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let all = logs(0..1000, 20);
    let from_one: Vec<_> = all.iter().map(|(block, index)| (*block, index + 1)).collect();
    let no_spam: Vec<_> = all.into_iter().filter(|(_, index)| *index != 7).collect();
    for (folder, rows, parts) in [("from_one", from_one, 19), ("no_spam", no_spam, 8)] {
        for part in 0..parts {
            let raw = [INDEX, ("topic0", N.1), ("data", N.1)];
            write_logs(&cluster, &format!("{folder}/{part:012}"), &shard(&rows, part, parts), &raw);
        }
        cluster.ok(&format!("import {folder} {folder}"));
    }
}

pub fn raw_with(column: Column) -> [Column; 4] {
    [INDEX, ("topic0", N.1), ("data", N.1), column]
}

/// Raw logs in the first `parts` of four shards.
pub fn write_raw(cluster: &Cluster, parts: usize, chain: Column, name: impl Fn(usize) -> String) {
    let columns = raw_with(chain);
    for part in 0..parts {
        write_logs(cluster, &name(part), &shard(&logs(0..1000, 11), part, 4), &columns);
    }
}

#[test]
fn another_chain_does_not_hide_a_missing_shard() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let (one, ten): (Column, Column) = (("chain_id", |_, _| 1), ("chain_id", |_, _| 10));
    let (ours, theirs): (Column, Column) = (("tx_hash", |_, _| 1), ("tx_hash", |_, _| 2));
    for (folder, whole, short) in [
        ("folders", ("chain_id=1/", one), ("chain_id=10/", ten)),
        ("together", ("ethereum-", one), ("optimism-", ten)),
        ("no_column", ("chain=ethereum/", ours), ("chain=optimism/", theirs)),
    ] {
        write_raw(&cluster, 4, whole.1, |part| format!("{folder}/{}part-{part}", whole.0));
        let name = |part| format!("{folder}/{}part-{part}", short.0);
        write_raw(&cluster, 3, short.1, name);
        refused(&cluster, folder, short.0, "incomplete");
        write_raw(&cluster, 4, short.1, name);
        cluster.ok(&format!("import whole_{folder} {folder}"));
    }
    // The middle of these files is nowhere near the short chain's blocks.
    for part in 0..4 {
        let rows = [logs(0..100, 11), logs(50_000..50_100, 11)].concat();
        write_logs(&cluster, &format!("far/a-{part}"), &shard(&rows, part, 4), &raw_with(one));
    }
    for part in 0..3 {
        let rows = shard(&logs(20_000..21_000, 11), part, 4);
        write_logs(&cluster, &format!("far/b-{part}"), &rows, &raw_with(ten));
    }
    refused(&cluster, "far", "far/b-", "incomplete");
}

#[test]
fn what_is_left_out_or_is_no_shard_is_not_missing() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let chain: Column = ("chain_id", |_, _| 1);
    write_raw(&cluster, 4, chain, |part| format!("in/shard_{part}/data"));
    write_raw(&cluster, 3, chain, |part| format!("ercs/erc{}/data", [20, 721, 1155][part]));
    write_raw(&cluster, 3, chain, |part| format!("pools/v{}/data", part + 2));
    write_raw(&cluster, 4, chain, |part| format!("monday/part-{part}"));
    for part in 0..4 {
        let rows = shard(&logs(1000..2000, 11), part, 4);
        write_logs(&cluster, &format!("tuesday/part-{part}"), &rows, &raw_with(chain));
    }
    let folders = ["in", "ercs", "pools", "monday", "tuesday"].map(|it| both_ways(&cluster, it));
    for way in 0..2 {
        let [shards, ercs, pools, monday, tuesday] = folders.each_ref().map(|it| &it[way]);
        cluster.ok(&format!("import last{way} {shards} --only 'shard_[012]/*'"));
        cluster.ok(&format!("import middle{way} {shards} --only 'shard_[013]/*'"));
        cluster.ok(&format!("import one{way} {shards}/shard_1"));
        cluster.ok(&format!("import ercs{way} {ercs}"));
        cluster.ok(&format!("import pools{way} {pools}"));
        cluster.ok(&format!("import days{way} {monday}"));
        cluster.ok(&format!("import days{way} {tuesday} --append --only 'part-[012]*'"));
    }
}

#[test]
fn a_shards_folder_is_missed_as_its_file_would_be() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let all = logs(0..1000, 11);
    let export = |form: &str, parts: &[usize], columns: &[Column]| {
        for (part, piece) in parts.iter().flat_map(|part| [(*part, 0), (*part, 1)]) {
            let file = format!("{}/data_{piece}", form.replace('#', &part.to_string()));
            write_logs(&cluster, &file, &shard(&all, 2 * part + piece, 10), columns);
        }
    };
    for (folder, form, columns, name) in [
        ("hive", "shard=#", &[N], "shard=3"),
        ("bare", "#", &[N], "bare/3"),
        ("deep", "part-#/day=7", &[N], "part-3"),
        ("indexed", "out_#", &[INDEX], "out_3"),
    ] {
        export(&format!("{folder}/{form}"), &[0, 1, 2, 4], columns);
        refused(&cluster, folder, name, "is missing");
    }
    fs::create_dir(cluster.path("hive/shard=3")).unwrap();
    cluster.write("hive/shard=3/data_0.parquet.tmp", "PAR1");
    refused(&cluster, "hive", "shard=3", "is missing");
    export("last/shard=#", &[0, 1, 2, 3], &raw_with(N));
    refused(&cluster, "last", "lacks a file", "incomplete");

    write_logs(&cluster, "hive/shard=3/data_0", &[], &[N]);
    export("types/type=#", &[0, 1, 2, 4], &[N]);
    for (day, part) in [0, 1, 3].into_iter().flat_map(|day| [(day, 0), (day, 1)]) {
        let rows = shard(&logs(1000 * day..1000 * (day + 1), 3), part, 2);
        write_logs(&cluster, &format!("days/batch={day}/data_{part}"), &rows, &[N]);
    }
    for folder in ["hive", "types", "days"] {
        for location in both_ways(&cluster, folder) {
            cluster.ok(&format!("import sound_{folder} {location}"));
        }
    }
}

#[test]
fn raw_logs_show_one_shard_of_two_and_a_small_rest_after_full_files() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let (all, raw) = (logs(0..1030, 12), raw_with(N));
    let mut shuffled = all.clone();
    shuffled.shuffle(&mut ChaCha8Rng::seed_from_u64(1));
    write_logs(&cluster, "random/000000000000", &shard(&shuffled, 0, 2), &raw);
    write_logs(&cluster, "in_turn/data_0", &shard(&logs(0..1000, 11), 0, 2), &raw);
    // A filter keeps much of one block and little of the next.
    let filtered = all.iter().filter(|(block, index)| (index % 6 == 5) == (block % 2 == 0));
    write_logs(&cluster, "filtered/data_0", &filtered.copied().collect::<Vec<_>>(), &raw);
    for (folder, rows) in [("capped", &shuffled[..12_000]), ("no_spam", &shuffled[..12_100])] {
        for (part, rows) in rows.chunks(4000).enumerate() {
            write_logs(&cluster, &format!("{folder}/part-{part}"), rows, &raw);
        }
    }
    for folder in ["random", "in_turn", "capped"] {
        refused(&cluster, folder, "lacks a file", "incomplete");
    }
    cluster.ok("import filtered filtered");
    cluster.ok("import no_spam no_spam");
    cluster.ok("import chosen no_spam --only 'part-[012]*'");
}

#[test]
fn a_partition_without_rows_and_a_shard_that_is_left_out_are_not_missing() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let all = logs(0..1000, 11);
    for kind in [0, 1, 2, 4] {
        write_logs(
            &cluster,
            &format!("kinds/tx_type={kind}/data"),
            &shard(&all, kind, 5),
            &[INDEX],
        );
    }
    for part in 0..2 {
        let file = format!("two/shard={part}/data_0");
        write_logs(&cluster, &file, &shard(&all, part, 2), &raw_with(N));
    }
    cluster.ok("import kinds kinds");
    cluster.ok("import two two --only 'shard=0/*'");
}

#[test]
fn a_chain_column_with_nulls_neither_hides_a_shard_nor_makes_one_missing() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let all = logs(0..1000, 33);
    for (folder, parts) in [("whole", 16), ("short", 15)] {
        for part in 0..parts {
            let rows = shard(&all, part, 16);
            let numbers = |of: fn(&(i64, i64)) -> Option<i64>| {
                Arc::new(rows.iter().map(of).collect::<Int64Array>()) as ArrayRef
            };
            let batch = RecordBatch::try_from_iter([
                ("block_number", numbers(|it| Some(it.0))),
                ("log_index", numbers(|it| Some(it.1))),
                ("topic0", numbers(|_| Some(1))),
                ("data", numbers(|_| Some(1))),
                ("chain_id", numbers(|it| (it.1 % 16 != 5).then_some(1))),
            ]);
            write_parquet(&cluster.path(format!("{folder}/part-{part}.parquet")), &batch.unwrap());
        }
    }
    cluster.ok("import sound whole");
    refused(&cluster, "short", "lacks a file", "incomplete");
}

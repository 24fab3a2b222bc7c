//! Sound exports, with the habits of the programs and chains that they come from, need no flag.

use std::sync::Arc;

use arrow::array::{ArrayRef, Decimal128Array, Int64Array, RecordBatch, StringArray};
use rebundle_model::api::tables::TableDetail;
use rebundle_testkit::{Cluster, write_parquet};

use super::doubles;
use super::missing_shards::{self, raw_with};
use super::mixed_folders::imported;
use super::source_versions::{Column, INDEX, N, both_ways, logs, shard, write_logs};

#[test]
fn each_contract_may_have_its_own_file_for_a_range() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    for (place, (form, columns)) in [
        ("eth__logs__0_to_999__0xabcde#_to_0xabcde#", &raw_with(N)[..]),
        ("eth__balances__0xabcde#_to_0xabcde#__0_to_999", &[N]),
        ("eth__logs__0_to_999__pool#", &raw_with(N)),
        ("eth__logs__pool#__0_to_999", &raw_with(N)),
        ("pool#/logs/eth__logs__0_to_999", &raw_with(N)),
        ("pool=#/balances__0_to_999", &[N]),
    ]
    .into_iter()
    .enumerate()
    {
        let folder = format!("in{place}");
        let write = |name: &str, part| {
            let file = format!("{folder}/{}", form.replace('#', name));
            write_logs(&cluster, &file, &shard(&logs(0..1000, 4), part, 2), columns);
        };
        write("a", 0);
        write("b", 1);
        imported(&cluster, &folder, "");
        write("c", 1);
        doubles::refused(&cluster, &folder, "two copies");
    }
}

#[test]
fn another_networks_file_for_a_range_is_no_partition() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    for (part, network) in [(0, "ethereum"), (1, "base")] {
        let file = format!("in/{network}__logs__0_to_999");
        write_logs(&cluster, &file, &shard(&logs(0..1000, 4), part, 2), &raw_with(N));
    }
    doubles::refused(&cluster, "in", "two copies");
}

#[test]
fn a_block_hash_of_zeros_names_no_fork() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let (hash, zeros) = (format!("0x{}", "ab".repeat(32)), format!("0x{}", "00".repeat(32)));
    let text = |none: &str| Arc::new(StringArray::from(vec![&*hash, none])) as ArrayRef;
    let bytes = arrow::array::BinaryArray::from_iter_values([[0xab; 32], [0; 32]]);
    for hashes in [text(&zeros), text("0x"), text(""), Arc::new(bytes)] {
        let blocks: ArrayRef = Arc::new(Int64Array::from_value(7, 2));
        let batch = RecordBatch::try_from_iter([("block_number", blocks), ("block_hash", hashes)]);
        write_parquet(&cluster.path("in/a.parquet"), &batch.unwrap());
        imported(&cluster, "in", "");
    }
}

#[test]
fn a_decimal_block_column_reads_as_an_integer_unless_it_has_a_fraction() {
    let cluster = Cluster::start("");
    let write = |file: &str, blocks: std::ops::Range<i64>, (precision, scale), unit: i128| {
        let decimals =
            Decimal128Array::from_iter_values(blocks.clone().map(|it| unit * i128::from(it)));
        let columns: [(_, ArrayRef); 2] = [
            (
                "block_number",
                Arc::new(decimals.with_precision_and_scale(precision, scale).unwrap()),
            ),
            ("n", Arc::new(Int64Array::from_iter_values(blocks))),
        ];
        write_parquet(&cluster.path(file), &RecordBatch::try_from_iter(columns).unwrap());
    };
    write("in/snowflake.parquet", 0..1500, (38, 0), 1);
    write("in/narrow.parquet", 1500..2500, (9, 0), 1);
    write("in/numeric.parquet", 2500..3500, (38, 9), 1_000_000_000);
    write_logs(&cluster, "in/plain", &logs(3500..4000, 1), &[("n", |block, _| block)]);
    for (way, location) in both_ways(&cluster, "in").iter().enumerate() {
        cluster.ok(&format!("import s{way} {location}"));
        cluster.write("f.sql", format!("select * from s{way} where block_number < 3900"));
        cluster.ok(&format!("run f.sql --into t{way}"));
        assert_eq!(cluster.numbers(&format!("t{way}")), Vec::from_iter((0..3900).map(|n| (n, n))));
    }
    write("halves/a.parquet", 0..100, (38, 1), 5);
    for location in both_ways(&cluster, "halves") {
        cluster.run(&format!("import halves {location}")).exits(2).says("0.5");
    }
}

#[test]
fn the_hint_offers_no_hash_and_no_other_chains_height_as_the_block_column() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    for (numbers, hint) in [
        (&["l1_block_number", "number"][..], "`--block-column number`"),
        (&["execution_payload_block_number", "slot"], "`--block-column slot`"),
        (&["block_timestamp", "number", "BLOCK_NUMBER"], "`--block-column BLOCK_NUMBER`"),
        (&["block_size"], "with `--block-column`, or"),
    ] {
        let hash: ArrayRef = Arc::new(StringArray::from(vec!["0xab"]));
        let numbers = numbers.iter().map(|it| (*it, Arc::new(Int64Array::from(vec![1])) as _));
        let batch = RecordBatch::try_from_iter([("block", hash)].into_iter().chain(numbers));
        write_parquet(&cluster.path("in/a.parquet"), &batch.unwrap());
        cluster.run("import blocks in").exits(2).says(hint);
    }
}

#[test]
fn a_partition_may_lack_the_file_of_a_thread_that_wrote_to_others() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let all = logs(0..2000, 16);
    for (file, part, of) in [("a/data_0", 0, 4), ("a/data_1", 1, 4), ("a/data_2", 2, 4)] {
        for folder in ["sound", "lost"] {
            write_logs(&cluster, &format!("{folder}/token={file}"), &shard(&all, part, of), &[N]);
        }
    }
    for (file, part, of) in [("b/data_0", 3, 8), ("b/data_2", 7, 32), ("c/data_1", 15, 16)] {
        write_logs(&cluster, &format!("sound/token={file}"), &shard(&all, part, of), &[N]);
        write_logs(&cluster, &format!("lost/token={file}"), &shard(&all, part, 16), &[N]);
    }
    imported(&cluster, "sound", "");
    missing_shards::refused(&cluster, "lost", "token=b/data_1", "too even");
}

#[test]
fn partitions_by_chain_share_no_log_and_no_block() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let hashes: [Column; 2] = [("block_hash", |it, _| it + 1), ("block_hash", |it, _| -it - 1)];
    let write = |file, hash| write_logs(&cluster, file, &logs(0..1000, 2), &[INDEX, hash]);
    write("in/chain=base/day=1/data_0", hashes[0]);
    write("in/chain=mode/day=1/data_0", hashes[1]);
    imported(&cluster, "in", "");
    write("in/chain=mode/day=2/data_0", hashes[1]);
    doubles::refused(&cluster, "in", "two copies");
}

#[test]
fn partitions_by_chain_may_name_ranges_that_overlap() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let write = |file, blocks| write_logs(&cluster, file, &logs(blocks, 2), &[INDEX]);
    write("in/chain=base/logs__0_to_1499", 0..1500);
    write("in/chain=mode/logs__0_to_999", 0..500);
    imported(&cluster, "in", "");
    write("in/chain=mode/logs__500_to_1999", 500..2000);
    doubles::refused(&cluster, "in", "two copies");
}

#[test]
fn a_chunk_of_sqd_covers_its_last_block_whatever_its_number_and_hash() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    for (first, last, hash, blocks) in [
        (0, 1000, "32ee9457", 0..990),
        (1001, 2499, "Gh7Zq", 0..0),
        (2500, 2999, "9xKp2", 2700..2800),
    ] {
        let file = format!("in/0000000000/{first:010}-{last:010}-{hash}/logs");
        write_logs(&cluster, &file, &logs(blocks, 2), &[INDEX]);
    }
    for (way, location) in both_ways(&cluster, "in").iter().enumerate() {
        cluster.ok(&format!("import s{way} {location}"));
        let covered = cluster.json::<TableDetail>(&format!("table s{way}")).blocks;
        assert_eq!(rebundle_model::list_ranges(covered.ranges()), "0:3000");
    }
}

#[test]
fn a_count_or_a_manifest_shows_that_filtered_logs_lack_no_shard() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let mut rows = logs(0..1000, 20);
    rows.retain(|(_, index)| index % 5 != 4);
    for part in 0..4 {
        for file in [format!("counted/{part}-of-4"), format!("listed/part-{part}")] {
            write_logs(&cluster, &file, &shard(&rows, part, 4), &raw_with(N));
        }
    }
    missing_shards::refused(&cluster, "listed", "lacks a file", "incomplete");
    let names = Vec::from_iter((0..4).map(|part| format!("part-{part}.parquet")));
    cluster.write("listed/_SUCCESS", serde_json::json!({ "filenames": names }).to_string());
    imported(&cluster, "listed", "");
    imported(&cluster, "counted", "");
}

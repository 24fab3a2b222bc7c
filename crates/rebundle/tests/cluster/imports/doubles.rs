//! Nothing gets in twice, wherever it is and however many other rows there are.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray, TimestampSecondArray};
use rebundle_model::api::tables::TableSummary;
use rebundle_testkit::{Cluster, write_parquet};

use super::mixed_folders::imported;
use super::source_versions::{Column, INDEX, N, both_ways, logs, shard, write_logs};

pub const TRANSACTION: Column = ("transaction_index", INDEX.1);

#[track_caller]
pub fn refused(cluster: &Cluster, folder: &str, cause: &str) {
    for location in both_ways(cluster, folder) {
        cluster
            .run(&format!("import new {location}"))
            .exits(2)
            .says(cause)
            .says("--allow-duplicates");
    }
}

#[test]
fn one_doubled_log_among_millions_is_refused() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let all = logs(0..10_000, 200);
    for part in 0..4 {
        write_logs(&cluster, &format!("sound/{part}"), &shard(&all, part, 4), &[INDEX]);
    }
    assert_eq!(cluster.json::<TableSummary>("import logs sound").rows, 2_000_000);

    // Its first and last logs are new, so that only the one between them gives it away.
    let late = [(3, 200), (2347, 77), (9998, 200)];
    write_logs(&cluster, "sound/late", &late, &[INDEX]);
    cluster.run("import logs sound --append").exits(2).says("block 2347");
    refused(&cluster, "sound", "block 2347");
}

#[test]
fn a_copy_is_found_in_a_later_pass() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    // Two rows for each log, so that whole rows are compared, and more than one pass holds.
    let (all, ledger): (_, [Column; 2]) =
        (logs(0..18_000, 200), [("log_index", |_, index| index / 2), N]);
    write_logs(&cluster, "ledger/a", &all, &ledger);
    write_logs(&cluster, "ledger/b", &[(0, 900), (17_990, 5), (17_999, 900)], &ledger);
    cluster.run("import logs ledger").exits(2).says("block 17990");
}

#[test]
fn a_restart_a_repeat_or_a_corrected_column_hides_no_copy() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let file =
        |name: &str, rows: &[_], columns: &[Column]| write_logs(&cluster, name, rows, columns);
    let (busy, all) = (logs(0..3, 500), logs(0..1000, 2));
    file("restart/a", &busy[..=750], &[INDEX]);
    file("restart/b", &busy[750..], &[INDEX]);
    file("repeat/a", &[&all[..], &all[..1]].concat(), &[INDEX, N]);
    file("repeat/b", &all, &[INDEX, ("n", |_, _| -1)]);
    file("twice/a", &all.repeat(2), &[N]);
    file("twice/b", &all, &[N]);
    file("corrected/a", &all, &[TRANSACTION, N]);
    file("corrected/b", &all, &[TRANSACTION, ("n", |_, _| -1)]);
    for folder in ["restart", "repeat", "twice", "corrected"] {
        refused(&cluster, folder, "two copies");
    }

    for part in 0..2 {
        file(&format!("events/{part}"), &shard(&all, part, 2), &[("_from", N.1), ("_value", N.1)]);
        let traces: [Column; 2] = [("transaction_index", |_, index| index / 5), N];
        file(&format!("traces/{part}"), &shard(&busy, part, 2), &traces);
    }
    let transfers: [Column; 2] = [("tx_hash", |block, _| block), N];
    file("cut/0", &all[..501], &transfers);
    file("cut/1", &all[501..], &transfers);
    cluster.ok("import cut cut");
    cluster.ok("import events events");
    cluster.ok("import traces traces");
}

#[test]
fn another_spelling_or_a_null_in_a_logs_key_hides_no_copy() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    for (folder, second) in [("bare", Some("abc")), ("capitals", Some("0xABC")), ("null", None)] {
        for (file, start, hash) in [("a", 0, Some("0xabc")), ("b", 900, second)] {
            let columns: [(_, ArrayRef); 3] = [
                ("block_number", Arc::new(Int64Array::from_iter_values(start..start + 1000))),
                ("log_index", Arc::new(Int64Array::from_value(0, 1000))),
                ("tx_hash", Arc::new(StringArray::from(vec![hash; 1000]))),
            ];
            let batch = RecordBatch::try_from_iter(columns).unwrap();
            write_parquet(&cluster.path(format!("{folder}/{file}.parquet")), &batch);
        }
        refused(&cluster, folder, "two copies");
    }
}

#[test]
fn rows_that_were_dealt_in_turn_and_uncles_are_no_copies() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let traces: [Column; 2] = [("transaction_index", |_, index| index / 3), N];
    for part in 0..4 {
        write_logs(
            &cluster,
            &format!("traces/{part}"),
            &shard(&logs(0..1000, 6), part, 4),
            &traces,
        );
    }
    cluster.ok("import traces traces");
    let uncles = [("uncle_index", INDEX.1), ("hash", N.1), ("parent_hash", N.1)];
    write_logs(&cluster, "uncles/all", &logs(0..1000, 2), &uncles);
    cluster.ok("import uncles uncles");

    let versions: [Column; 3] = [N, ("n", |_, _| -1), ("n", |_, _| -2)];
    for (name, n) in ["a", "b", "c"].into_iter().zip(versions) {
        write_logs(&cluster, &format!("thrice/{name}"), &logs(0..1000, 2), &[TRANSACTION, n]);
    }
    refused(&cluster, "thrice", "two copies");
}

#[test]
fn two_names_for_one_range_are_refused_also_across_an_append() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let all = logs(0..1000, 2);
    write_logs(&cluster, "first/txs__0_to_999", &all, &[N]);
    cluster.ok("import txs first");
    for (place, suffix) in ["", "_v2", " (1)", "_2"].into_iter().enumerate() {
        let folder = format!("copy{place}");
        write_logs(
            &cluster,
            &format!("{folder}/b/txs__0_to_999{suffix}"),
            &all,
            &[("n", |_, _| -1)],
        );
        for location in both_ways(&cluster, &folder) {
            cluster.run(&format!("import txs {location} --append")).exits(2).says("blocks 0:1000");
        }
        write_logs(&cluster, &format!("{folder}/a/txs__0_to_999"), &all, &[N]);
        refused(&cluster, &folder, "blocks 0:1000");
    }
}

#[test]
fn a_block_has_one_hash() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let old: [Column; 3] = [INDEX, ("tx_hash", N.1), ("block_hash", |block, _| block)];
    let new: [Column; 3] =
        [INDEX, ("tx_hash", |_, index| -1 - index), ("block_hash", |block, _| -block)];
    for (folder, start) in [("forks", 499), ("sound", 500)] {
        write_logs(&cluster, &format!("{folder}/a"), &logs(0..500, 2), &old);
        write_logs(&cluster, &format!("{folder}/b"), &logs(start..1000, 2), &new);
    }
    refused(&cluster, "forks", "block 499 has two hashes");
    cluster.ok("import sound sound");

    let hash: Column = ("block_hash", |block, index| if block == 7 { index + 1 } else { block });
    write_logs(&cluster, "one/a", &logs(0..500, 2), &[INDEX, hash]);
    refused(&cluster, "one", "block 7 has two hashes");
    write_logs(
        &cluster,
        "chains/a",
        &logs(0..500, 2),
        &[("chain_id", INDEX.1), ("block_hash", N.1)],
    );
    cluster.ok("import chains chains");
}

#[test]
fn unsorted_exports_without_a_key_that_share_a_few_blocks_are_refused() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    for (folder, start) in [("shared", 990), ("sound", 1000)] {
        for (day, rows) in [("mon", logs(0..1000, 7)), ("tue", logs(start..2000, 7))] {
            for part in 0..4 {
                let file = format!("{folder}/{day}-{part}");
                write_logs(&cluster, &file, &shard(&rows, part, 4), &[N]);
            }
        }
    }
    refused(&cluster, "shared", "two copies");
    cluster.ok("import sound sound");
}

#[test]
fn a_block_or_a_trace_is_not_doubled_by_a_column_that_differs() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let blocks: [Column; 2] = [("hash", |block, _| block + 1), ("parent_hash", |block, _| block)];
    let traces: [Column; 2] =
        [("transaction_index", |_, index| index / 3), ("trace_address", |_, index| index % 3)];
    for (name, columns, per_block, differing) in [
        ("blocks", &blocks[..], 1, "total_difficulty"),
        ("traces", &traces, 6, "gas"),
        ("rows", &[N], 6, "last_modified"),
    ] {
        let versions: [Column; 2] = [(differing, |_, _| 1), (differing, |_, _| 2)];
        let [old, new] = versions.map(|column| [columns, &[column]].concat());
        for (folder, start) in [(name.into(), 999), (format!("sound_{name}"), 1000)] {
            write_logs(&cluster, &format!("{folder}/a"), &logs(0..1000, per_block), &old);
            write_logs(&cluster, &format!("{folder}/b"), &logs(start..2000, per_block), &new);
        }
        refused(&cluster, name, "block 999");
        cluster.ok(&format!("import {name} sound_{name}"));
    }
}

#[test]
fn bare_numbers_after_a_range_are_parts_if_they_start_at_zero() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    for (folder, suffix, first) in [("bare", "", 0), ("batch", "batch", 0), ("copies", "", 1)] {
        for part in 0..3 {
            let file = format!("{folder}/0_to_999_{suffix}{}", first + part);
            write_logs(&cluster, &file, &shard(&logs(0..1000, 4), part, 3), &[N]);
        }
    }
    cluster.ok("import bare bare");
    cluster.ok("import batch batch");
    refused(&cluster, "copies", "blocks 0:1000");
}

#[test]
fn a_few_doubled_rows_without_a_key_are_refused() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    for (day, blocks) in [("monday", 0..1002), ("tuesday", 1000..2000)] {
        for part in 0..2 {
            let rows = shard(&logs(blocks.clone(), 4), part, 2);
            write_logs(&cluster, &format!("in/{day}-{part}"), &rows, &[N]);
        }
    }
    refused(&cluster, "in", "two copies");

    // These shards go on past a block whose two rows are equal.
    for part in 0..2 {
        let n: Column = ("n", |block, index| if block % 999 == 0 { 0 } else { index });
        write_logs(&cluster, &format!("sound/{part}"), &shard(&logs(0..1999, 2), part, 2), &[n]);
    }
    cluster.ok("import sound sound");
}

#[test]
fn rows_that_repeat_in_a_block_do_not_hide_an_overlap() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    // One export deals the two equal rows of each block to one shard, and the other to both.
    let columns: [[Column; 1]; 2] = [
        [("token", |_, index| if index == 2 { 0 } else { index - i64::from(index > 2) })],
        [("token", |_, index| (index - 1).max(0))],
    ];
    for ((day, blocks), columns) in [("a", 0..600), ("b", 500..1000)].into_iter().zip(columns) {
        for part in 0..2 {
            let rows = shard(&logs(blocks.clone(), 8), part, 2);
            write_logs(&cluster, &format!("in/{day}-{part}"), &rows, &columns);
        }
    }
    refused(&cluster, "in", "two copies");
}

#[test]
fn another_spelling_of_a_traces_address_hides_no_copy() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let write = |file: String, start: i64, addresses: [Option<&str>; 3]| {
        let rows = logs(start..start + 100, 3);
        let addresses = rows.iter().map(|it| addresses[it.1 as usize]);
        let columns: [(_, ArrayRef); 3] = [
            ("block_number", Arc::new(Int64Array::from_iter_values(rows.iter().map(|it| it.0)))),
            ("transaction_index", Arc::new(Int64Array::from_value(0, rows.len()))),
            ("trace_address", Arc::new(addresses.collect::<StringArray>())),
        ];
        write_parquet(&cluster.path(file), &RecordBatch::try_from_iter(columns).unwrap());
    };
    for (folder, start) in [("shared", 90), ("sound", 100)] {
        write(format!("{folder}/a.parquet"), 0, [None, Some("1,1"), Some("1,11")]);
        write(format!("{folder}/b.parquet"), start, ["[]", "[1, 1]", "[1, 11]"].map(Some));
    }
    refused(&cluster, "shared", "two copies");
    cluster.ok("import sound sound");
    write("shards/a.parquet".into(), 0, ["", "1_11", "1"].map(Some));
    write("shards/b.parquet".into(), 0, ["0", "11_1", "111"].map(Some));
    cluster.ok("import shards shards");
}

#[test]
fn small_shards_of_a_table_with_several_rows_for_a_transaction_are_no_copies() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let columns: [Column; 2] = [("transaction_hash", |block, _| block + 1), N];
    write_logs(&cluster, "in/0", &[(1, 0), (1, 1), (5, 0), (6, 0), (9, 0)], &columns);
    write_logs(&cluster, "in/1", &[(5, 1), (6, 1)], &columns);
    cluster.ok("import transfers in");
    // Without the transaction that has two rows, the second file may correct the first.
    write_logs(&cluster, "in/0", &[(1, 0), (5, 0), (6, 0), (9, 0)], &columns);
    refused(&cluster, "in", "two copies");
}

#[test]
fn known_issue_shards_whose_rows_are_mostly_equal_by_chance_are_refused_as_copies() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let token: Column = ("token", |block, index| if block % 4 == 0 { index } else { 0 });
    for part in 0..2 {
        write_logs(
            &cluster,
            &format!("in/data_{part}"),
            &shard(&logs(0..32, 2), part, 2),
            &[token],
        );
    }
    refused(&cluster, "in", "two copies");
}

/// Every tenth block has two equal rows first.
const REPEATING: Column =
    ("n", |block, index| if block % 10 == 3 { index.max(1) } else { N.1(block, index) });

#[test]
fn one_row_that_is_on_both_sides_of_a_seam_is_refused() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let all = logs(0..1000, 2);
    write_logs(&cluster, "in/part-0", &all[..1000], &[REPEATING]);
    write_logs(&cluster, "in/part-1", &all[999..], &[REPEATING]);
    refused(&cluster, "in", "two copies");
}

/// It is the same bytes as an export that began again with the last row that it had written.
#[test]
fn known_issue_a_sorted_export_that_is_cut_between_two_equal_rows_is_refused() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let all = logs(0..1000, 2);
    write_logs(&cluster, "in/part-0", &all[..607], &[REPEATING]);
    write_logs(&cluster, "in/part-1", &all[607..], &[REPEATING]);
    refused(&cluster, "in", "two copies");
}

#[test]
fn a_row_that_one_file_holds_twice_is_refused_if_its_key_names_it() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let raw = [INDEX, ("topic0", N.1), ("data", N.1)];
    let by_transaction: [Column; 2] = [("log_index", |_, it| it % 2), ("tx_hash", |_, it| it / 2)];
    let blocks: [Column; 2] = [("hash", |block, _| block + 1), ("parent_hash", |block, _| block)];
    for (name, columns, per_block) in [
        ("raw", &raw[..], 4),
        ("decoded", &[INDEX, N], 4),
        ("counted", &by_transaction, 4),
        ("transactions", &[TRANSACTION, N], 4),
        ("blocks", &blocks, 1),
    ] {
        let (file, all) = (format!("{name}/a"), logs(0..1000, per_block));
        write_logs(&cluster, &file, &all, columns);
        imported(&cluster, name, "");
        write_logs(&cluster, &file, &[&all[..], &[(700, 0)]].concat(), columns);
        refused(&cluster, name, "of block 700");
        imported(&cluster, name, "--allow-duplicates");
    }
}

#[test]
fn rows_of_one_file_may_share_a_key_that_names_none() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    // Each log is a batch of three transfers, of which two are equal.
    let batches: [Column; 2] = [("log_index", |_, it| it / 3), ("amount", |_, it| it % 3 / 2)];
    write_logs(&cluster, "batches/a", &logs(0..1000, 6), &batches);
    imported(&cluster, "batches", "");
    let unnumbered: [Column; 3] = [("log_index", |_, _| 0), ("topic0", N.1), ("data", N.1)];
    write_logs(&cluster, "unnumbered/a", &logs(0..1000, 6), &unnumbered);
    imported(&cluster, "unnumbered", "");
}

#[test]
fn a_time_of_any_name_hides_no_copy_unless_it_tells_a_blocks_rows_apart() {
    let cluster = Cluster::start("--workers 1");
    for (folder, each, part) in [("twice", 1, 0), ("twice", 1, 1), ("due", 2, 0), ("due", 2, 1)] {
        let rows = || (0..2000).flat_map(|block| (0..each).map(move |day| (block, day * 2 + part)));
        let columns: [(_, ArrayRef); 3] = [
            ("block_number", Arc::new(Int64Array::from_iter_values(rows().map(|it| it.0)))),
            ("n", Arc::new(Int64Array::from_iter_values(rows().map(|it| it.0 + 7)))),
            ("dw_time", Arc::new(TimestampSecondArray::from_iter_values(rows().map(|it| it.1)))),
        ];
        let file = cluster.path(format!("{folder}/data_{part}.parquet"));
        write_parquet(&file, &RecordBatch::try_from_iter(columns).unwrap());
    }
    refused(&cluster, "twice", "two copies");
    cluster.ok("import due due");
}

#[test]
fn a_time_of_any_type_is_a_stamp_unless_it_follows_the_blocks() {
    let cluster = Cluster::start("--workers 1");
    let forms = ["to_timestamp(#)", "to_timestamp(#)::text", "#", "(#) * 1000", "(#)::text"];
    for (at, form) in forms.iter().enumerate() {
        for (folder, part, lag) in
            [("twice", 0, 0), ("twice", 1, 86_400), ("ticks", 0, 0), ("ticks", 1, 6)]
        {
            let time = form.replace('#', &format!("1700000000 + 12 * b + {lag}"));
            let query = format!(
                "select b as block_number, b + 7 as n, {time} as seen from range(2000) r(b)"
            );
            super::write_query(&cluster, &format!("{folder}{at}/data_{part}"), &query);
        }
        refused(&cluster, &format!("twice{at}"), "two copies");
        cluster.ok(&format!("import ticks{at} ticks{at}"));
    }
}

#[test]
fn a_stamp_differs_between_files_by_more_than_a_block_takes_and_moves_one_way() {
    let cluster = Cluster::start("--workers 1");
    let cases = [
        ("daily", "#000, #000 + 1001", "86400 * #", 2),
        ("sparse", "0, 2000, 50", "12 * b + 100 * #", 2),
        ("amounts", "2000", "(b * b * 7919 + # * 104729) % 1000003", 0),
    ];
    for (folder, blocks, time, code) in cases {
        for part in ["0", "1", "2", "3"] {
            let query = format!(
                "select b as block_number, b + 7 as n, 1700000000 + {time} as seen from range({blocks}) r(b)"
            );
            super::write_query(
                &cluster,
                &format!("{folder}/data_{part}"),
                &query.replace('#', part),
            );
        }
        cluster.run(&format!("import {folder} {folder}")).exits(code);
    }
}

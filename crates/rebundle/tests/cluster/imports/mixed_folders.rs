//! Other chains, loads and partitions neither hide a missing shard nor pass for one.

use std::fs;

use rebundle_testkit::Cluster;

use super::missing_shards::{raw_with, refused, write_raw};
use super::source_versions::{Column, INDEX, N, both_ways, logs, shard, write_logs};

/// Two chains that no column names.
const HASHES: [Column; 2] = [("tx_hash", |_, _| 1), ("tx_hash", |_, _| 2)];

#[track_caller]
fn imported(cluster: &Cluster, folder: &str, options: &str) {
    for location in both_ways(cluster, folder) {
        cluster.ok(&format!("import sound {location} --replace {options}"));
    }
}

#[test]
fn a_chain_in_a_plain_folder_does_not_hide_a_missing_shard() {
    let cluster = Cluster::start("--workers 0");
    let forms = ["@/part-#", "@/shard=#/data", "@/#/data", "shard=#/@", "@-#", "@/day=1/part-#"];
    for (place, form) in forms.into_iter().enumerate() {
        for (case, parts) in [("first", [3, 4]), ("second", [4, 3]), ("whole", [4, 4])] {
            let folder = format!("{case}{place}");
            for (chain, name) in ["ethereum", "optimism"].into_iter().enumerate() {
                let file = format!("{folder}/{}", form.replace('@', name));
                let file = |part: usize| file.replace('#', &part.to_string());
                write_raw(&cluster, parts[chain], HASHES[chain], file);
            }
            match case {
                "first" => refused(&cluster, &folder, "ethereum", "incomplete"),
                "second" => refused(&cluster, &folder, "optimism", "incomplete"),
                _ => imported(&cluster, &folder, ""),
            }
        }
    }

    write_raw(&cluster, 4, HASHES[0], |part| format!("1/part-{part}"));
    write_raw(&cluster, 3, HASHES[1], |part| format!("10/part-{part}"));
    cluster.ok("import appended 1");
    cluster.run("import appended 10 --append").exits(2).says("incomplete");

    let stray = [shard(&logs(0..1000, 11), 0, 4), vec![(0, 0)]].concat();
    write_logs(&cluster, "second0/ethereum/part-0", &stray, &raw_with(HASHES[0]));
    cluster.run("import logs second0").exits(2).says("optimism").says("incomplete");
}

#[test]
fn indexes_that_repeat_within_a_chain_do_not_split_it() {
    let cluster = Cluster::start("--workers 0");
    // Each transaction counts its own logs.
    let counted: Column = ("log_index", |_, index| index % 10);
    let columns = [counted, ("tx_hash", |_, index| index / 10), ("topic0", N.1), ("data", N.1)];
    let is_few = |(_, index): &(i64, i64)| *index < 10 && ![2, 5].contains(index);
    let (few, rest): (Vec<_>, Vec<_>) = logs(0..1000, 30).into_iter().partition(is_few);
    for part in 0..4 {
        write_logs(&cluster, &format!("in/few/part-{part}"), &shard(&few, part, 4), &columns);
        write_logs(&cluster, &format!("in/rest/part-{part}"), &shard(&rest, part, 4), &columns);
    }
    imported(&cluster, "in", "");

    write_raw(&cluster, 4, N, |part| format!("copied/part-{part}"));
    write_raw(&cluster, 1, N, |part| format!("copied/part-{part} (1)"));
    imported(&cluster, "copied", "--allow-duplicates");
}

#[test]
fn loads_of_two_chains_may_skip_a_number_but_not_blocks() {
    let cluster = Cluster::start("--workers 0");
    let by_column: Column = ("chain_id", |_, index| index / 100);
    for (name, height, is_one_file) in [
        ("far", 100_000, false),
        ("near", 1000, false),
        ("one", 1000, true),
        ("high", 100_000, true),
    ] {
        for (case, starts) in [("whole", [0, 1000, 2000, 3000]), ("short", [0, 1000, 3000, 4000])] {
            let folder = format!("{case}_{name}");
            for (batch, start) in [0, 1, 3, 4].into_iter().zip(starts) {
                let ours = logs(start..start + 1000, 3);
                let mut theirs = logs(height + start..height + start + 1000, 3);
                theirs.iter_mut().for_each(|row| row.1 += 100);
                let write = |file: &str, rows: &[_], columns: &[Column]| {
                    write_logs(&cluster, &format!("{folder}/batch={batch}/{file}"), rows, columns);
                };
                if is_one_file {
                    write("data", &[ours, theirs].concat(), &[N, by_column]);
                } else {
                    write("ethereum", &ours, &[N]);
                    write("optimism", &theirs, &[N]);
                }
            }
        }
        imported(&cluster, &format!("whole_{name}"), "");
    }
    // Here one chain's blocks hide the other's gap.
    for folder in ["short_near", "short_one"] {
        refused(&cluster, folder, "batch=2", "is missing");
    }
    let ran = cluster.json::<serde_json::Value>("import far short_far");
    assert_eq!(ran["gaps"][0], serde_json::json!({ "start": 2000, "end": 3000 }));
}

/// Raw logs of five contracts, in a folder for each of the first few.
fn write_contracts(cluster: &Cluster, form: &str, few: i64, parts: usize, of: fn(i64, i64) -> i64) {
    for (contract, name) in (0..few).zip(["dai", "link", "uni", "usdc", "weth"]) {
        let mut rows = logs(0..1000, 41);
        rows.retain(|(block, index)| of(*block, *index) == contract);
        let file = form.replace('@', name).replace('%', &contract.to_string());
        for part in 0..parts {
            let file = file.replace('#', &part.to_string());
            write_logs(cluster, &file, &shard(&rows, part, parts), &raw_with(N));
        }
    }
}

fn in_turn(block: i64, index: i64) -> i64 {
    (block + index) % 5
}

/// As real contracts' logs do, they come in runs.
fn in_runs(block: i64, index: i64) -> i64 {
    (block + index / 20) % 5
}

#[test]
fn a_partition_that_only_leaves_out_is_not_missing() {
    let cluster = Cluster::start("--workers 0");
    for (folder, form) in [("hive", "contract=@/part-#"), ("plain", "@/part-#"), ("deep", "@/a/#")]
    {
        write_contracts(&cluster, &format!("{folder}/{form}"), 5, 4, in_turn);
        imported(&cluster, folder, "--only '*[ikc]/*'");
    }
    // What is left out makes up only for its own logs.
    for chain in ["a", "b"] {
        write_raw(&cluster, 3, HASHES[0], |part| format!("short/{chain}/part-{part}"));
    }
    write_raw(&cluster, 4, HASHES[1], |part| format!("short/left/part-{part}"));
    for location in both_ways(&cluster, "short") {
        let import = format!("import short {location} --only '[ab]/*' --allow-duplicates");
        cluster.run(&import).exits(2).says("incomplete");
    }
}

#[test]
fn a_contract_that_a_filter_leaves_out_is_not_missing() {
    let cluster = Cluster::start("--workers 0");
    write_contracts(&cluster, "numbered/contract=%/data", 4, 1, in_turn);
    write_contracts(&cluster, "parts/contract=@/part-#", 4, 4, in_runs);
    for folder in ["numbered", "parts"] {
        imported(&cluster, folder, "");
    }

    write_contracts(&cluster, "file/contract=%/part-#", 5, 4, in_runs);
    fs::remove_file(cluster.path("file/contract=2/part-3.parquet")).unwrap();
    write_contracts(&cluster, "hashed/hash=%/data", 4, 1, in_runs);
    // Each partition lacks what one task wrote.
    write_contracts(&cluster, "task/contract=@/part-#", 5, 4, in_turn);
    for name in ["dai", "link", "uni", "usdc", "weth"] {
        fs::remove_file(cluster.path(format!("task/contract={name}/part-3.parquet"))).unwrap();
    }
    write_contracts(&cluster, "hole/contract=@/part-#", 5, 5, in_runs);
    for part in [1, 2] {
        fs::remove_file(cluster.path(format!("hole/contract=uni/part-{part}.parquet"))).unwrap();
    }
    refused(&cluster, "hole", "contract=uni/part-1", "missing");
    for folder in ["file", "hashed", "task"] {
        refused(&cluster, folder, "lacks a file", "incomplete");
    }
}

/// They are the same bytes as the first four of five shards.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_raw_logs_whose_filter_leaves_out_just_a_shards_share_are_whole() {
    let cluster = Cluster::start("--workers 0");
    let mut rows = logs(0..1000, 20);
    rows.retain(|(_, index)| index % 5 != 4);
    for part in 0..4 {
        let columns = [INDEX, ("topic0", N.1), ("data", N.1)];
        write_logs(&cluster, &format!("in/part-{part}"), &shard(&rows, part, 4), &columns);
    }
    assert_eq!(cluster.run("import logs in").code, 0, "known issue: they seem to lack a shard");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_chain_whose_files_are_named_alike_does_not_hide_a_missing_shard() {
    let cluster = Cluster::start("--workers 0");
    write_raw(&cluster, 4, HASHES[0], |part| format!("in/part-{part}"));
    write_raw(&cluster, 3, HASHES[1], |part| format!("in/part-{}", part + 4));
    assert_eq!(cluster.run("import logs in").code, 2, "known issue: the other fills the holes");
}

/// They are the same bytes as loads that have lost the first of one chain.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_chain_may_begin_after_a_number_that_its_loads_skip() {
    let cluster = Cluster::start("--workers 0");
    for (batch, start) in [(0, 0), (1, 1000), (3, 2000), (4, 3000)] {
        let file = |chain| format!("in/batch={batch}/{chain}");
        write_logs(&cluster, &file("ethereum"), &logs(start..start + 1000, 3), &[N]);
        if batch > 2 {
            let mut theirs = logs(start - 2000..start - 1000, 3);
            theirs.iter_mut().for_each(|row| row.1 += 100);
            write_logs(&cluster, &file("optimism"), &theirs, &[N]);
        }
    }
    assert_eq!(cluster.run("import logs in").code, 0, "known issue: a load seems to be missing");
}

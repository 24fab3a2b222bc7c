//! Missing shards beside other chains, loads and partitions.

use std::ops::Range;

use rebundle_testkit::Cluster;

use super::incomplete::erases_nothing;
use super::missing_shards::{raw_with, refused, write_raw};
use super::source_versions::{Column, INDEX, N, both_ways, logs, shard, write_logs};

/// Two chains that no column names.
const HASHES: [Column; 2] = [("tx_hash", |_, _| 1), ("tx_hash", |_, _| 2)];

#[track_caller]
pub fn imported(cluster: &Cluster, folder: &str, options: &str) {
    for location in both_ways(cluster, folder) {
        cluster.ok(&format!("import sound {location} --replace {options}"));
    }
}

#[test]
fn a_chain_in_a_plain_folder_does_not_hide_a_missing_shard() {
    let cluster = Cluster::start("--workers 1 --slots 1");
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

    let stray = [shard(&logs(0..1000, 11), 0, 4), vec![(0, 100)]].concat();
    let mut columns = raw_with(HASHES[0]);
    columns[0].1 = |_, index| index % 100;
    write_logs(&cluster, "second0/ethereum/part-0", &stray, &columns);
    cluster.run("import logs second0").exits(2).says("optimism").says("incomplete");
}

#[test]
fn indexes_that_repeat_within_a_chain_do_not_split_it() {
    let cluster = Cluster::start("--workers 1 --slots 1");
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

/// Each load has the next blocks of two chains, whose heights differ by `lead`.
fn write_loads(cluster: &Cluster, loads: &[(u32, Range<i64>)], lead: i64, columns: &[Column]) {
    for (load, blocks) in loads {
        for (chain, name) in ["ethereum", "optimism"].into_iter().enumerate() {
            let lead = lead * chain as i64;
            let rows = logs(blocks.start + lead..blocks.end + lead, 3);
            let columns = [columns, &[HASHES[chain]]].concat();
            write_logs(cluster, &format!("in/batch={load}/{name}"), &rows, &columns);
        }
    }
}

#[test]
fn known_issue_loads_of_two_chains_that_skip_a_number_are_refused() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let loads = [(0, 0..1000), (1, 1000..2000), (3, 2000..3000), (4, 3000..4000)];
    write_loads(&cluster, &loads, 100_000, &[N]);
    cluster.run("import logs in").exits(2).says("batch=2").says("--allow-missing-shards");
}

#[test]
fn a_lost_load_of_two_chains_at_near_heights_is_refused() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let chain: Column = ("chain_id", |_, index| index / 100);
    let index: Column = ("log_index", |_, index| index % 100);
    let columns = [index, ("topic0", N.1), ("data", N.1), chain];
    for load in [0, 1, 2, 3, 4, 6, 7, 8, 9] {
        let mut theirs = logs(load * 10 + 30..load * 10 + 40, 8);
        theirs.iter_mut().for_each(|row| row.1 += 100);
        let rows = [logs(load * 10..load * 10 + 10, 8), theirs].concat();
        write_logs(&cluster, &format!("in/load_{load}"), &rows, &columns);
    }
    refused(&cluster, "in", "load_5", "another chain");
}

#[test]
fn a_lost_load_among_uneven_ones_of_two_chains_erases_nothing() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let loads = [(0, 0..1000), (1, 1000..1010), (2, 1010..2000), (3, 2000..3000), (4, 3000..6000)];
    write_loads(&cluster, &loads, 500, &[INDEX, ("topic0", N.1), ("data", N.1)]);
    let [local, stored] = both_ways(&cluster, "in");
    std::fs::remove_dir_all(cluster.path("in/batch=1")).unwrap();
    erases_nothing(&cluster, &stored, &local);
}

#[test]
fn known_issue_a_partition_that_only_leaves_out_is_refused_as_missing() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    for (contract, name) in (0..).zip(["dai", "link", "uni", "usdc", "weth"]) {
        let mut rows = logs(0..1000, 41);
        rows.retain(|(block, index)| (block + index) % 5 == contract);
        for part in 0..4 {
            let file = format!("in/contract={name}/part-{part}");
            write_logs(&cluster, &file, &shard(&rows, part, 4), &raw_with(N));
        }
    }
    let import = cluster.run("import logs in --only '*[ikc]/*'");
    import.exits(2).says("incomplete").says("--allow-missing-shards");
}

/// They are the same bytes as the first four of five shards.
#[test]
fn known_issue_raw_logs_whose_filter_leaves_out_just_a_shards_share_are_refused() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let mut rows = logs(0..1000, 20);
    rows.retain(|(_, index)| index % 5 != 4);
    for part in 0..4 {
        let columns = [INDEX, ("topic0", N.1), ("data", N.1)];
        write_logs(&cluster, &format!("in/part-{part}"), &shard(&rows, part, 4), &columns);
    }
    cluster.run("import logs in").exits(2).says("incomplete").says("--allow-missing-shards");
}

#[test]
fn a_chain_whose_files_are_named_alike_does_not_hide_a_missing_shard() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    write_raw(&cluster, 4, HASHES[0], |part| format!("in/part-{part}"));
    write_raw(&cluster, 4, HASHES[1], |part| format!("in/part-{}", part + 4));
    let [local, stored] = both_ways(&cluster, "in");
    std::fs::remove_file(cluster.path("in/part-7.parquet")).unwrap();
    erases_nothing(&cluster, &stored, &local);
}

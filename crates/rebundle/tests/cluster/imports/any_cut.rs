//! However a chain is cut into files, they import and run with no flag. Whichever of them are then
//! dropped, doubled or renamed, a target loses no row and doubles none.

use std::fs;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rebundle_model::api::tables::TableDetail;
use rebundle_testkit::Cluster;

use super::source_versions::{Column, INDEX, N, both_ways, shard, write_logs};

const BLOCKS: i64 = 6000;

type Logs = Vec<(i64, i64)>;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Cut {
    Ranges,
    Parts,
    Dates,
    /// Inside blocks too.
    Rows,
    Shards,
}

fn files(chain: &Logs, cut: Cut, rng: &mut ChaCha8Rng) -> Vec<(String, Logs)> {
    let count = rng.random_range(3..7);
    let mut starts = vec![0, BLOCKS];
    starts.extend((1..count).map(|part| BLOCKS * part / count + rng.random_range(-400..400)));
    starts.sort_unstable();
    let file = |(part, ends): (usize, &[i64])| {
        let inside = chain.iter().copied().filter(|(block, _)| (ends[0]..ends[1]).contains(block));
        let month = format!("2024-{:02}", part + 1);
        let (name, mut rows) = match cut {
            Cut::Ranges => (format!("logs__{}_to_{}", ends[0], ends[1] - 1), inside.collect()),
            Cut::Parts => (format!("part-{part}"), inside.collect()),
            Cut::Dates => (format!("logs_{month}-01_to_{month}-28"), inside.collect()),
            Cut::Rows => {
                let rows = chain.chunks(chain.len().div_ceil(count as usize)).nth(part);
                (format!("part-{part}"), rows.unwrap().to_vec())
            }
            Cut::Shards => (format!("{part:05}-of-{count:05}"), shard(chain, part, count as usize)),
        };
        if rng.random_bool(0.5) {
            rows.shuffle(rng);
        }
        (name, rows)
    };
    starts.windows(2).enumerate().map(file).collect()
}

fn check(cluster: &Cluster, seed: u64) {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let cut = [Cut::Ranges, Cut::Parts, Cut::Dates, Cut::Rows, Cut::Shards][seed as usize % 5];
    let density = [1.0, 0.3, 0.02][seed as usize % 3];
    println!("seed {seed}: {cut:?}, with logs in {density} of the blocks");
    let mut chain = Logs::new();
    for block in 0..BLOCKS {
        let logs = if rng.random_bool(density) { rng.random_range(1..4) } else { 0 };
        chain.extend((0..logs).map(|index| (block, index)));
    }
    let truth: Vec<_> = chain.iter().map(|&(block, index)| (block, N.1(block, index))).collect();
    let write = |folder: &str, files: &[(String, Logs)]| {
        for (name, rows) in files {
            write_logs(cluster, &format!("{folder}/{name}"), rows, &[INDEX, N]);
        }
    };
    let run = |source: &str, rest: &str| {
        cluster.write(&format!("{source}.sql"), format!("select block_number, n from {source}"));
        cluster.run(&format!("run {source}.sql --into {rest}"))
    };
    let [whole, sound, grown, spoilt] =
        ["whole", "sound", "grown", "spoilt"].map(|it| format!("{it}{seed}"));

    let mut files = files(&chain, cut, rng);
    write(&sound, &files);
    cluster.ok(&format!("import {sound} {sound}"));
    for _ in 0..2 {
        run(&sound, &format!("{sound}_out")).exits(0);
    }
    assert_eq!(cluster.numbers(&format!("{sound}_out")), truth);
    if cut != Cut::Shards {
        for file in files.chunks(1) {
            write(&grown, file);
            cluster.ok(&format!("import {grown} {grown} --append"));
            run(&grown, &format!("{grown}_out")).exits(0);
        }
        assert_eq!(cluster.numbers(&format!("{grown}_out")), truth);
    }

    // One file is lost or there twice, and another may be named otherwise.
    let place = rng.random_range(0..files.len());
    if rng.random_bool(0.6) {
        files.remove(place);
    } else {
        let (name, mut rows) = files[place].clone();
        rows.truncate(rng.random_range(1..=rows.len()));
        files.push((format!("{name}{}", ["_v2", " (1)", "_part1"].choose(rng).unwrap()), rows));
    }
    // Nothing shows a lost shard once the others' names no longer count it.
    if cut != Cut::Shards && rng.random_bool(0.5) {
        files[0].0 = ["logs_1_20240131", "patch"].choose(rng).unwrap().to_string();
    }
    write(&spoilt, &files);
    write(&whole, &[(format!("0_to_{}", BLOCKS - 1), chain)]);
    cluster.ok(&format!("import {whole} {whole}"));
    let target = format!("{whole}_out");
    run(&whole, &target).exits(0);
    let verdicts = both_ways(cluster, &spoilt).map(|location| {
        let imported = cluster.run(&format!("import {spoilt} {location}"));
        if imported.code != 0 {
            imported.exits(2);
            return None;
        }
        let ran = run(&spoilt, &format!("{target} --skip-gaps"));
        assert!(matches!(ran.code, 0 | 2) || ran.stderr.contains("would lose"), "{ran}");
        assert_eq!(cluster.numbers(&target), truth);
        let blocks = cluster.json::<TableDetail>(&format!("table {spoilt}")).blocks;
        cluster.ok(&format!("drop {spoilt}"));
        Some(blocks)
    });
    assert_eq!(verdicts[0], verdicts[1], "local files and those in the store fare differently");
    fs::remove_dir_all(cluster.path(spoilt)).unwrap();
}

#[test]
fn no_cut_of_a_chain_is_refused_and_no_spoilt_one_erases_or_doubles_rows() {
    let cluster = Cluster::start("--workers 1");
    std::thread::scope(|scope| {
        for first in 0..3 {
            let cluster = &cluster;
            scope
                .spawn(move || (first * 10..first * 10 + 10).for_each(|seed| check(cluster, seed)));
        }
    });
}

/// Two days' unsorted exports, whose rows are dealt to their shards at random.
fn check_shards(cluster: &Cluster, seed: u64) {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let (is_raw, is_nested) = (seed.is_multiple_of(2), seed % 4 >= 2);
    let count = rng.random_range(if is_raw && !is_nested { 2 } else { 3 }..7);
    println!("seed {seed}: {count} shards, raw {is_raw}, nested {is_nested}");
    let sizes: Vec<i64> = (0..1200).map(|_| rng.random_range(8..16)).collect();
    let export =
        |folder: &str, blocks: std::ops::Range<i64>, chain: Column, rng: &mut ChaCha8Rng| {
            let raw = [INDEX, ("topic0", N.1), ("data", N.1), chain];
            // Each block has one row twice.
            let keyless: [Column; 1] = [("token", |_, index| index.max(1))];
            let mut shards = vec![Logs::new(); count];
            for block in blocks {
                for index in 0..sizes[block as usize] {
                    shards[rng.random_range(0..count)].push((block, index));
                }
            }
            let write = |(part, rows): (usize, &Logs)| {
                let name =
                    if is_nested { format!("shard={part}/data") } else { format!("part-{part}") };
                let file = format!("{folder}/{name}");
                write_logs(cluster, &file, rows, if is_raw { &raw } else { &keyless });
                cluster.path(format!("{file}.parquet"))
            };
            shards.iter().enumerate().map(write).collect::<Vec<_>>()
        };
    let (root, chain): (_, Column) = (format!("in{seed}"), ("chain_id", |_, _| 1));
    let import = |options: &str| cluster.run(&format!("import {root} {root} --replace {options}"));
    let files = export(&format!("{root}/monday"), 0..600, chain, rng);
    export(&format!("{root}/tuesday"), 600..1200, chain, rng);
    if is_raw {
        export(&format!("{root}/other"), 0..1200, ("chain_id", |_, _| 10), rng);
    }
    import("").exits(0);

    // Without an index, only a hole among the numbers shows a loss.
    let lost = if is_raw { rng.random_range(0..count) } else { rng.random_range(1..count - 1) };
    import(&format!("--only '*[-=][!{lost}][./]*'")).exits(0);
    fs::remove_file(&files[lost]).unwrap();
    import("").exits(2).says("incomplete");

    let shared = *[1, 2, 100].choose(rng).unwrap();
    export(&format!("{root}/monday"), 0..600 + shared, chain, rng);
    import("").exits(2).says("two copies");
}

#[test]
fn no_unsorted_export_is_refused_unless_it_lacks_a_shard_or_overlaps_another() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    (0..16).for_each(|seed| check_shards(&cluster, seed));
}

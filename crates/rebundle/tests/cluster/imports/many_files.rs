//! Workers read a large import in batches, and find all that one would.

use std::fs;

use rebundle_testkit::Cluster;

use super::source_versions::{Column, INDEX, N, logs, write_logs};
use super::upload_folder;

/// A batch has 512.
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

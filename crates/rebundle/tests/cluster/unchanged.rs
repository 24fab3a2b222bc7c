//! A rerun keeps the files of the bundles whose rows it has not changed, and of no others.

use std::fs;
use std::path::{Path, PathBuf};

use object_store::ObjectStoreExt;
use rebundle_model::api::runs::RunStatus;
use rebundle_model::api::tables::TableDetail;
use rebundle_testkit::{Cluster, Shell, numbers};

use crate::reading::file_of;
use crate::{add_numbers, with_numbers};

fn comparing(way: &str, bundles: u64) -> Cluster {
    let shell = Shell::default().env("REBUNDLE_SCHEDULER__COMPARING", way);
    add_numbers(Cluster::start_in(shell, "--retention 0s"), bundles)
}

fn run(cluster: &Cluster, sql: &str, options: &str) -> RunStatus {
    cluster.write("f.sql", sql);
    cluster.json(&format!("run f.sql --into t {options}"))
}

#[test]
fn a_fix_uploads_little_but_its_own_bundles_and_makes_only_those_stale() {
    let cluster = with_numbers("--workers 1 --slots 2 --retention 0s", 100);
    cluster.ok("faults --drop-reply 0.1 --duplicate-reply 0.2 --duplicate-request 0.2");
    let bug = "select block_number, case when block_number / 1000 % 20 = 19 then 0 else n * 2 end \
               as n from numbers";
    let first = run(&cluster, bug, "");
    cluster.write("copy.sql", "select block_number, n from t");
    cluster.ok("run copy.sql --into copy");

    cluster.ok("run double.sql --into t --id fix").says("95 bundles unchanged");
    let fix = cluster.status("fix");
    assert_eq!((first.unchanged, fix.unchanged, fix.counts.committed), (0, 95, 100));
    assert!(fix.work.bytes_written < first.work.bytes_written / 2, "{fix:?}");
    cluster.ok("gc");
    cluster.ok("verify t");
    assert_eq!(cluster.numbers("t"), numbers(0..100, |n| n * 2));
    let stale = cluster.json::<TableDetail>("table copy").stale;
    let stale: Vec<_> = stale.iter().map(|it| (it.blocks.start, it.blocks.end)).collect();
    assert_eq!(stale, [20, 40, 60, 80, 100].map(|end| (end * 1000 - 1000, end * 1000)));
    let written = cluster.json::<TableDetail>("table t").written;
    assert!(written.iter().all(|it| it.run == fix.run));
}

#[test]
fn only_equal_rows_in_an_order_that_was_asked_for_are_unchanged() {
    for way in ["digest_first", "write_first"] {
        let cluster = comparing(way, 2);
        let unchanged = |sql: &str, options| run(&cluster, sql, options).unchanged;
        let all = "select block_number, n from numbers";
        let (odd, even) = (format!("{all} where n % 2 = 1"), format!("{all} where n % 2 = 0"));
        assert_eq!(unchanged(all, ""), 0);
        assert_eq!(unchanged(&format!("{odd} union all {even}"), ""), 2);
        assert_eq!(unchanged("select n, block_number from numbers group by 1, 2", ""), 2);
        assert_eq!(unchanged(all, "--rewrite"), 0);
        assert_eq!(unchanged(&format!("{all} union all {odd} union all {odd}"), ""), 0);
        assert_eq!(unchanged(&format!("{all} order by n"), "--per-bundle"), 0);
        assert_eq!(unchanged(&format!("{all} order by n + 1"), "--per-bundle"), 2);
        assert_eq!(unchanged(&format!("{all} order by n desc"), "--per-bundle"), 0);
        let with = |value: &str| format!("select block_number, n, {value} as m from numbers");
        assert_eq!(unchanged(&with("null::bigint"), "--evolve-schema"), 0);
        assert_eq!(unchanged(&with("nullif(n, n)"), ""), 2);
        assert_eq!(unchanged(&with("n - n"), ""), 0);
        assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n));
    }
}

#[test]
fn rows_that_are_only_digested_are_not_uploaded_and_still_pass_the_guard() {
    let cluster = comparing("digest_first", 3);
    cluster.ok("run double.sql --into t --id first");
    let again: RunStatus = cluster.json("run double.sql --into t --id again");
    assert_eq!((again.unchanged, again.work.bytes_written), (3, 0));
    assert_eq!(again.rows, cluster.status("first").rows);
    assert_eq!(file_of(&cluster, "again.1000.0"), file_of(&cluster, "first.1000.0"));
}

#[test]
fn a_run_that_gets_there_first_makes_the_rerun_write_after_all() {
    let cluster = with_numbers("", 2);
    cluster.ok("run double.sql --into t");
    cluster.with_workers_paused(|| {
        cluster.ok("run triple.sql --into t --id older --blocks 1k: --priority 1 --detach");
        cluster.ok("run double.sql --into t --id newer --detach");
    });
    cluster.ok("wait older");
    cluster.ok("wait newer");
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 2));
    assert_eq!(cluster.status("newer").unchanged, 2 - cluster.status("older").counts.committed);
}

/// The stand-in's file that holds this text.
fn find(folder: &Path, text: &[u8]) -> Option<PathBuf> {
    fs::read_dir(folder).ok()?.flatten().map(|entry| entry.path()).find_map(|path| {
        let holds = |bytes: Vec<u8>| bytes.windows(text.len()).any(|it| it == text);
        if fs::read(&path).is_ok_and(holds) { Some(path) } else { find(&path, text) }
    })
}

pub fn rot(cluster: &Cluster, job: &str) {
    rot_at(cluster, &file_of(cluster, job), |_| 50);
}

/// Flips a bit of a file on the store's disk, which changes neither its size nor its ETag.
pub fn rot_at(cluster: &Cluster, file: &object_store::path::Path, place: fn(&[u8]) -> usize) {
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let bytes = cluster.block_on(async { store.get(file).await?.bytes().await }).unwrap();
    rot_bytes(cluster, &bytes, place(&bytes));
}

/// Likewise, of the file that has these bytes. The store need not be running.
pub fn rot_bytes(shell: &Shell, bytes: &[u8], place: usize) {
    let on_disk = find(&shell.path("cluster/store"), bytes).unwrap();
    let mut stored = fs::read(&on_disk).unwrap();
    let at = stored.windows(bytes.len()).position(|it| it == bytes).unwrap();
    stored[at + place] ^= 1;
    fs::write(on_disk, stored).unwrap();
}

#[test]
fn verify_reports_a_damaged_file_that_gets_another_job_meanwhile() {
    struct RollsBack<'a>(&'a Shell);
    impl rebundle_tables::Progress for RollsBack<'_> {
        fn begin(&self, _: &'static str, _: usize) {
            self.0.ok("rollback again");
        }
        fn file_done(&self) {}
    }

    // The rerun must upload no twin of the file, which could be damaged in its place.
    let shell = Shell::default().env("REBUNDLE_SCHEDULER__COMPARING", "digest_first");
    let cluster = add_numbers(Cluster::start_in(shell, ""), 1);
    cluster.ok("run double.sql --into t --id first");
    assert_eq!(cluster.json::<RunStatus>("run double.sql --into t --id again").unchanged, 1);
    rot(&cluster, "first.0.0");
    let (table, meanwhile) = ("t".parse().unwrap(), RollsBack(&cluster));
    let verified = cluster.block_on(rebundle_tables::verify(cluster.client(), &table, &meanwhile));
    assert_eq!(verified.unwrap().damaged.len(), 1);
}

#[test]
fn verify_names_the_run_that_kept_a_damaged_file_and_its_command_mends_it() {
    let cluster = comparing("digest_first", 3);
    cluster.ok("run double.sql --into t --id first");
    assert_eq!(cluster.json::<RunStatus>("run double.sql --into t --id again").unchanged, 3);
    rot(&cluster, "first.2000.0");

    let verified = cluster.run("verify t").exits(1).says("1 damaged bundle");
    let command = verified.stderr.lines().last().unwrap().trim().strip_prefix("rebundle ").unwrap();
    assert_eq!(command, "redo again --into t --blocks 2000:3000 --repair");
    assert_eq!(cluster.json::<RunStatus>(command).unchanged, 0);
    cluster.ok("verify t");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2));
}

#[test]
fn damaged_files_are_rewritten_even_if_the_store_does_not_show_the_damage() {
    let cluster = comparing("digest_first", 3);
    cluster.ok("run double.sql --into t --id first");
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let (lost, changed) = (file_of(&cluster, "first.0.0"), file_of(&cluster, "first.1000.0"));
    cluster.block_on(store.delete(&lost)).unwrap();
    cluster.block_on(store.put(&changed, "other".into())).unwrap();
    rot(&cluster, "first.2000.0");

    cluster.run("verify t").exits(1).says("3 damaged bundles");
    assert_eq!(cluster.json::<RunStatus>("run double.sql --into t --id again").unchanged, 0);
    cluster.ok("verify t");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2));
}

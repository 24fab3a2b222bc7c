//! A repair changes files, and never rows or history.

mod damage;

use object_store::ObjectStoreExt;
use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::RunStatus;
use rebundle_model::api::tables::{TableDetail, Written};
use rebundle_testkit::{Cluster, STANDARD_FAULTS, Signal, numbers};
use serde_json::json;

use crate::iceberg_readers::Readers;
use crate::python::with_python;
use crate::upgrades::left_in_format;
use crate::{swaps, with_numbers};

const ADD_PATCH: &str =
    "select block_number, t.n + p.n as n from t join patch p using (block_number)";

fn run(cluster: &Cluster, id: &str, sql: &str, into: &str) {
    cluster.write(&format!("{id}.sql"), sql);
    cluster.ok(&format!("run {id}.sql --id {id} --into {into}"));
}

fn make_patch(cluster: &Cluster, factor: i64) {
    let sql = format!("select block_number, n * {factor} as n from numbers");
    run(cluster, &format!("patch-{factor}"), &sql, "patch");
}

pub fn keys(cluster: &Cluster, table: &str, bundle: u64) -> Vec<String> {
    let listed = cluster.block_on(cluster.client().table_files(&table.parse().unwrap())).unwrap();
    let files = listed.content.source_files("").into_iter();
    files.filter(|file| file.blocks.start / 1000 == bundle).map(|file| file.key).collect()
}

pub fn lose(cluster: &Cluster, table: &str, bundle: u64) {
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    cluster.block_on(store.delete(&keys(cluster, table, bundle).remove(0).into())).unwrap();
}

/// The only command that `verify` prints.
pub fn printed(cluster: &Cluster, table: &str) -> String {
    let said = cluster.run(&format!("verify {table}")).exits(1).stderr;
    let commands =
        Vec::from_iter(said.lines().filter_map(|it| it.trim().strip_prefix("rebundle ")));
    assert_eq!(commands.len(), 1, "{said}");
    commands[0].into()
}

fn history(cluster: &Cluster, table: &str) -> (Vec<Written>, String) {
    let detail: TableDetail = cluster.json(&format!("table {table}"));
    (detail.written, format!("{:?}", detail.stale))
}

/// Loses a file of bundle 1, and checks that the printed command leaves the table as it was.
fn lose_and_repair(cluster: &Cluster, table: &str) -> RunStatus {
    let rows = || cluster.ok(&format!("query --csv 'select * from {table} order by 1, 2'")).stdout;
    let before = (rows(), history(cluster, table));
    lose(cluster, table, 1);
    let status = cluster.json(&printed(cluster, table));
    cluster.ok(&format!("verify {table}"));
    assert_eq!((rows(), history(cluster, table)), before);
    status
}

/// `t` has been updated from two versions of `patch`, the second time by `second`.
fn patched(options: &str, second: &str) -> Cluster {
    let cluster = with_numbers(options, 3);
    cluster.ok("run double.sql --into t --id base");
    make_patch(&cluster, 10);
    run(&cluster, "monday", ADD_PATCH, "t");
    make_patch(&cluster, 100);
    run(&cluster, "tuesday", second, "t");
    cluster
}

#[test]
fn each_update_is_replayed_on_the_patch_that_it_read() {
    for second in [ADD_PATCH, &ADD_PATCH.replace("p.n", "coalesce(p.n, 0)")] {
        let cluster = patched("", second);
        make_patch(&cluster, 1000);
        // The first repair begins at the last update, and each later one a run further back.
        for earlier in [None, Some("monday.1000.0"), Some("base.1000.0")] {
            let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
            if let Some(job) = earlier {
                cluster.block_on(store.delete(&crate::reading::file_of(&cluster, job))).unwrap();
            }
            lose_and_repair(&cluster, "t");
        }
        assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 112));
    }
}

#[test]
fn an_expired_patch_changes_nothing_and_the_named_redos_make_new_rows() {
    let cluster = patched("--retention 0s", ADD_PATCH);
    for run in ["monday", "tuesday"] {
        cluster.ok(&format!("close {run}"));
    }
    cluster.ok("gc");
    let before = (history(&cluster, "t"), swaps(&cluster, "t"));
    lose(&cluster, "t", 1);
    let said = cluster.run(&printed(&cluster, "t")).exits(1).says("give other rows").stderr;
    assert_eq!((history(&cluster, "t"), swaps(&cluster, "t")), before);
    cluster.run("verify t").exits(1);

    for redo in said.split('`').filter_map(|it| it.strip_prefix("rebundle redo ")) {
        cluster.ok(&format!("redo {}", redo.replace("A:B", "1k:2k")));
    }
    assert_eq!(cluster.numbers("t")[10..20], numbers([1], |n| n * 202));
}

#[test]
fn expired_versions_are_replayed_from_the_present_ones_where_those_give_the_same_rows() {
    let cluster = with_numbers("--retention 0s", 2);
    cluster.ok("run double.sql --into t --id base");
    make_patch(&cluster, 10);
    run(&cluster, "add", ADD_PATCH, "t");
    cluster.ok("run triple.sql --into patch --blocks :1k");
    cluster.import_numbers("numbers", 0..3);
    cluster.ok("close add");
    cluster.ok("gc");
    lose_and_repair(&cluster, "t");

    cluster.ok("drop patch");
    make_patch(&cluster, 20);
    run(
        &cluster,
        "halve",
        "select block_number, n / 2 as n, 1 as more from patch",
        "patch --evolve-schema",
    );
    cluster.ok("gc");
    lose_and_repair(&cluster, "t");
}

#[test]
fn each_step_has_its_own_language_columns_and_time() {
    let cluster = with_python("--retention 0s", 2);
    run(&cluster, "base", "select block_number, n, now() as at from numbers", "t");
    run(&cluster, "wide", "select *, now() as later from t", "t --evolve-schema");
    let shuffle = "import random\ndef transform_bundle(t):\n    rows = t.read_all()\n    \
                   return rows.take(random.SystemRandom().sample(range(len(rows)), len(rows)))\n";
    cluster.write("shuffle.py", shuffle);
    cluster.ok("run shuffle.py --from t --into t --id shuffle");
    cluster.ok("close shuffle");
    cluster.ok("gc");
    lose_and_repair(&cluster, "t");
}

#[test]
fn a_source_is_read_as_it_was_though_it_was_repaired_rewritten_and_replaced() {
    let cluster = with_numbers("", 2);
    make_patch(&cluster, 10);
    run(&cluster, "copy", "select * from patch", "t");
    lose(&cluster, "patch", 1);
    lose(&cluster, "t", 1);
    cluster.run(&printed(&cluster, "t")).exits(1).says("repair that first");
    cluster.ok(&printed(&cluster, "patch"));
    cluster.ok(&printed(&cluster, "t"));
    assert_eq!(history(&cluster, "t").1, "[]");
    make_patch(&cluster, 100);
    lose_and_repair(&cluster, "t");
    cluster.ok("drop patch");
    make_patch(&cluster, 1000);
    lose_and_repair(&cluster, "t");
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 10));
}

#[test]
fn no_redo_is_named_that_lacks_a_column() {
    let cluster = with_numbers("--retention 0s", 2);
    run(&cluster, "base", "select block_number, random() as n from numbers", "t");
    run(&cluster, "wide", "select *, 1 as more from t", "t --evolve-schema");
    cluster.ok("close wide");
    cluster.ok("gc");
    lose(&cluster, "t", 1);
    let said = cluster.run(&printed(&cluster, "t")).exits(1).says("now with `rebundle run`").stderr;
    assert!(!said.contains("rebundle redo"), "{said}");
}

#[test]
fn a_kept_file_is_made_by_its_own_run_once_the_keepers_source_is_gone() {
    let cluster = with_numbers("--retention 0s", 2);
    cluster.ok("run double.sql --into t");
    make_patch(&cluster, 0);
    run(&cluster, "add", ADD_PATCH, "t");
    for command in ["close add", "drop patch", "gc"] {
        cluster.ok(command);
    }
    lose_and_repair(&cluster, "t");
}

#[test]
fn the_lost_file_of_a_sources_earlier_rows_is_named_and_can_be_repaired() {
    let cluster = with_numbers("", 2);
    make_patch(&cluster, 10);
    run(&cluster, "copy", "select * from patch", "t");
    lose(&cluster, "patch", 1);
    make_patch(&cluster, 20);
    cluster.run("redo copy --repair").exits(1).says("patch-10.1000.0");
    cluster.ok("redo patch-10 --blocks 1k:2k --repair");
    lose_and_repair(&cluster, "t");
}

#[test]
fn a_damaged_table_is_not_restored_over_a_sound_one() {
    let cluster = with_numbers("", 2);
    cluster.ok("run double.sql --into t");
    cluster.ok("run triple.sql --into next");
    lose(&cluster, "t", 1);
    cluster.ok("publish next --as t");
    cluster.run("restore t").exits(2).says("is missing").says("publish t --as OTHER");
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 3));
    cluster.ok("publish t --as other");
    cluster.ok("restore t");
    cluster.ok(&printed(&cluster, "t"));
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 2));
}

fn stopped(cluster: &Cluster, command: &str, id: &str) {
    cluster.with_workers_paused(|| {
        cluster.ok(&format!("{command} --id {id} --detach"));
        cluster.ok(&format!("cancel {id}"));
        cluster.run(&format!("wait {id}")).exits(1);
    });
}

#[test]
fn a_fix_keeps_its_rows_whether_it_is_sent_or_done_before_a_repair_or_after() {
    let orders = [["fix", "mend"], ["mend", "fix"]];
    for (sent, done) in orders.into_iter().flat_map(|sent| orders.map(|done| (sent, done))) {
        let cluster = with_numbers("", 2);
        cluster.ok("run double.sql --into t");
        lose(&cluster, "t", 1);
        let repair = printed(&cluster, "t");
        for id in sent {
            stopped(&cluster, if id == "fix" { "run triple.sql --into t" } else { &repair }, id);
        }
        for id in done {
            cluster.ok(&format!("resume {id}"));
            cluster.ok(&format!("wait {id}"));
        }
        assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 3));
        cluster.ok("rollback fix");
        assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 2));
    }
}

#[test]
fn an_update_that_was_accepted_before_a_repair_commits_after_it() {
    let cluster = with_numbers("--retention 0s", 2);
    cluster.ok("run double.sql --into t --id base");
    cluster.write("add.sql", "select block_number, n + 1 as n from t");
    stopped(&cluster, "run add.sql --into t", "add");
    assert_eq!(cluster.json::<RunStatus>("redo base --repair").counts.committed, 2);
    cluster.ok("gc");
    cluster.ok("resume add");
    cluster.ok("wait add");
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 2 + 1));
}

#[test]
fn undos_pass_over_a_repair_and_put_its_files_back() {
    let cluster = with_numbers("", 2);
    let has = |factor: i64| assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * factor));
    cluster.ok("run double.sql --into t --id first");
    cluster.ok("run triple.sql --into t --id second");
    assert_eq!(cluster.json::<RunStatus>("run triple.sql --into t --id same").unchanged, 2);
    let repair = lose_and_repair(&cluster, "t").run;
    for command in ["rollback", "restore t --to", "redo", "redo --repair"] {
        cluster.run(&format!("{command} {repair}")).exits(2);
    }
    cluster.ok("rollback same");
    has(3);
    cluster.ok("rollback second --id undo");
    has(2);
    cluster.ok("rollback undo");
    has(3);
    run(&cluster, "scale", "select block_number, n * 10 as n from t", "t");
    cluster.ok("restore t --to second");
    has(3);
    let rows =
        Readers::start(&cluster).rows(json!({ "table": "default.t", "blocks": [1000, 2000] }));
    assert_eq!(rows[0], json!({ "block_number": 1000, "n": 30 }));
}

#[test]
fn only_the_files_that_a_version_lists_outlast_a_repair() {
    let cluster = with_numbers("--retention 0s", 2);
    let collect_after = |run: &str| {
        cluster.ok(&format!("close {run}"));
        cluster.ok("gc");
        let mut stored = cluster.objects("tables");
        stored.retain(|key| key.ends_with(".parquet"));
        let mut listed = [keys(&cluster, "t", 0), keys(&cluster, "t", 1)].concat();
        [&mut stored, &mut listed].into_iter().for_each(|keys| keys.sort());
        assert_eq!(stored, listed);
    };
    cluster.ok("run double.sql --into t");
    run(&cluster, "add", "select block_number, n + 1 as n from t", "t");
    collect_after("add");
    for repair in ["once", "twice"] {
        cluster.ok(&format!("redo add --repair --id {repair}"));
        collect_after(repair);
        assert!(keys(&cluster, "t", 1)[0].contains(repair));
    }
    cluster.ok("run triple.sql --into t --id last");
    collect_after("last");
}

#[test]
fn a_repair_whose_replies_are_lost_settles_once_across_takeovers() {
    let cluster = with_numbers("--schedulers 2 --catalogs 2 --lease 2s", 2);
    cluster.ok("run double.sql --into t");
    run(&cluster, "add", "select block_number, n + 1 as n from t", "t");
    lose(&cluster, "t", 1);
    let repair = printed(&cluster, "t");
    cluster.ok("faults --drop-reply 1");
    cluster.with_workers_paused(|| {
        cluster.ok(&format!("{repair} --id mend --detach"));
        cluster.signal(cluster.active(Role::Scheduler), Signal::KILL);
    });
    cluster.until("mend", "its commit is unresolved", |it| it.counts.unresolved == 1);
    for role in [Role::Catalog, Role::Scheduler] {
        cluster.signal(cluster.active(role), Signal::KILL);
    }
    cluster.ok("faults --clear");
    cluster.ok(&format!("{repair} --id mend"));
    assert_eq!(cluster.status("mend").bundles.unwrap()[0].job.generation, 0);
    assert_eq!((cluster.numbers("t"), swaps(&cluster, "t")), (numbers(0..2, |n| n * 2 + 1), 5));
}

#[test]
fn a_repair_from_a_changed_source_swaps_only_equal_rows_across_faults_and_takeovers() {
    let cluster = with_numbers("--schedulers 2 --catalogs 2 --lease 2s --retention 0s", 4);
    make_patch(&cluster, 10);
    run(&cluster, "copy", "select * from patch", "t");
    for command in
        ["close copy", "run triple.sql --into patch --blocks 2k: --id fix", "close fix", "gc"]
    {
        cluster.ok(command);
    }
    let before = history(&cluster, "t");
    lose(&cluster, "t", 1);
    cluster.ok("faults --drop-reply 1");
    cluster.with_workers_paused(|| {
        cluster.ok("redo copy --repair --id mend --detach");
        cluster.signal(cluster.active(Role::Scheduler), Signal::KILL);
    });
    cluster.until("mend", "a commit is unresolved", |it| it.counts.unresolved > 0);
    for role in [Role::Catalog, Role::Scheduler] {
        cluster.signal(cluster.active(role), Signal::KILL);
    }
    cluster.ok(STANDARD_FAULTS);
    cluster.run("wait mend").exits(1).says("give other rows");
    assert_eq!((cluster.numbers("t"), swaps(&cluster, "t")), (numbers(0..4, |n| n * 10), 4 + 2));
    assert_eq!(history(&cluster, "t"), before);
}

#[test]
fn rows_of_each_format_are_repaired_once_they_have_been_verified() {
    for cluster in (1..rebundle_model::FORMAT_VERSION).map(left_in_format) {
        cluster.ok("faults --clear");
        cluster.ok("verify retained");
        lose_and_repair(&cluster, "retained");
    }
}

#[test]
fn a_window_that_an_earlier_release_cut_into_other_stages_is_repaired() {
    let cluster = Cluster::start_in(crate::upgrades::unpack("pipeline-7"), "");
    for table in ["balances", "previous"] {
        cluster.ok(&format!("verify {table}"));
        lose_and_repair(&cluster, table);
    }
}

#[test]
fn rows_that_an_earlier_release_repaired_or_published_are_repaired() {
    let cluster = left_in_format(5);
    cluster.ok("faults --clear");
    for table in ["repaired", "original"] {
        lose(&cluster, table, 0);
        cluster.ok(&printed(&cluster, table));
        assert_eq!(cluster.numbers(table), numbers(0..4, |n| n * 2 + 1));
    }
}

#[test]
fn rows_that_were_lost_without_a_digest_are_left_alone() {
    let cluster = left_in_format(1);
    cluster.ok("faults --clear");
    lose(&cluster, "retained", 1);
    let plain = "redo retained-2 --blocks 1000:2000";
    cluster.run(&printed(&cluster, "retained")).exits(2).says("no digest").says(plain);
    cluster.ok(plain);
    assert_eq!(cluster.numbers("retained"), numbers(0..4, |n| n * 3));
}

#[test]
fn known_issue_a_copy_cannot_be_repaired_after_its_original_has_expired() {
    let cluster = with_numbers("--retention 0s", 2);
    cluster.ok("run double.sql --into t");
    run(&cluster, "copy", "select block_number, n * 10 as n from t", "next");
    cluster.ok("close copy");
    cluster.ok("publish next --as t");
    cluster.ok("gc");
    lose(&cluster, "t", 1);
    cluster.run(&printed(&cluster, "t")).exits(2).says("no longer retained");
}

/// Imports the bundle that follows the first of `numbers`, and refreshes all that is made from it.
fn grow(cluster: &Cluster) {
    cluster.import_numbers("numbers", 0..2);
    cluster.ok("refresh numbers --downstream");
}

#[test]
fn a_refreshed_bundle_is_repaired_from_a_new_export_of_its_expired_input() {
    let cluster = with_numbers("--retention 0s", 1);
    for table in ["held", "kept"] {
        cluster.ok(&format!("run double.sql --into {table}"));
    }
    grow(&cluster);
    cluster.ok("run double.sql --into kept");
    cluster.ok("query 'select *, 1 as more from numbers order by 1' --out 0_to_1999.parquet");
    cluster.ok("import numbers 0_to_1999.parquet --replace");
    cluster.ok("gc");
    for table in ["held", "kept"] {
        lose_and_repair(&cluster, table);
    }
}

#[test]
fn a_repair_has_the_column_that_a_refresh_added() {
    let cluster = with_numbers("", 2);
    cluster.ok("run double.sql --into a");
    run(&cluster, "copy", "select * from a", "t --evolve-schema");
    run(&cluster, "wider", "select *, n + 1 as more from numbers", "a --evolve-schema");
    cluster.ok("refresh t");
    cluster.ok("query 'select more from t'");
    lose_and_repair(&cluster, "t");
}

#[test]
fn a_refresh_ends_and_names_the_file_if_a_table_that_it_reads_whole_has_lost_one() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", [0]);
    cluster.write("first.sql", "select block_number, n from numbers");
    cluster.ok("run first.sql --into first --blocks 0:1000");
    let text = "select a.block_number, b.n from numbers a join first b on a.n % 10 = b.n";
    cluster.write("joined.sql", text);
    cluster.ok("run joined.sql --into joined");
    cluster.write("first.sql", "select block_number, 9 - n as n from numbers");
    cluster.ok("run first.sql --into first --blocks 0:1000");
    lose(&cluster, "first", 0);
    cluster.run("refresh joined").exits(1).says(&keys(&cluster, "first", 0)[0]);
    cluster.ok(&printed(&cluster, "first"));
    cluster.ok("refresh joined");
    assert_eq!(cluster.numbers("joined"), rebundle_testkit::numbers([0], |n| n));
}

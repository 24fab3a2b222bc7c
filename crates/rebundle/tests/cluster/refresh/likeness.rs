//! Which runs count as one function, and which tables as one source, to a refresh and a redo.

use std::ops::Range;

use object_store::ObjectStoreExt;
use rebundle_testkit::{Cluster, numbers};

use super::DAILY;
use crate::{repairs, with_numbers};

fn all_ok(cluster: &Cluster, commands: &[&str]) {
    commands.iter().for_each(|command| _ = cluster.ok(command));
}

fn run(cluster: &Cluster, sql: &str, into: &str) {
    cluster.write("f.sql", sql);
    cluster.ok(&format!("run f.sql --into {into}"));
}

/// `t` is a copy of this `source`.
fn with_a_reader_of(source: &str) -> Cluster {
    let cluster = with_numbers("", 1);
    cluster.ok(&format!("run double.sql --into {source}"));
    run(&cluster, &format!("select * from {source}"), "t");
    cluster
}

/// The source of `t` has been dropped, and another table has passed through its name.
fn with_a_passer() -> Cluster {
    let cluster = with_a_reader_of("staging");
    all_ok(
        &cluster,
        &["drop staging", "run triple.sql --into staging", "publish staging --as fees"],
    );
    cluster
}

/// Has a run fail in the last of two bundles, whose input is away meanwhile.
fn stop_half_way(cluster: &Cluster, command: &str) {
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let key = repairs::keys(cluster, "numbers", 1).remove(0).into();
    let bytes = cluster.block_on(async { store.get(&key).await?.bytes().await }).unwrap();
    repairs::lose(cluster, "numbers", 1);
    cluster.run(command).exits(1);
    cluster.block_on(store.put(&key, bytes.into())).unwrap();
}

#[test]
fn a_redo_finds_its_change_behind_tables_that_were_read_whole() {
    let cluster = with_numbers("", 2);
    run(&cluster, "select sum(n) as n from numbers", "fees");
    run(&cluster, "select n * 1000 as n from fees", "scaled --id scale");
    run(&cluster, "select max(n) as n from numbers", "fees");
    cluster.ok("redo scale");
    run(&cluster, "select * from scaled", "fees");
    cluster.run("redo scale").exits(2).says("twice");

    run(&cluster, "select * from fees", "backup --id backup");
    run(&cluster, "select n + 1 as n from backup", "fees");
    cluster.ok("redo backup");

    cluster.ok("run double.sql --into a");
    run(&cluster, "select block_number, n * 10 as n from a", "b --id tenfold");
    run(&cluster, "select max(n) as most from b", "top");
    run(&cluster, "select block_number, most as n from numbers, top", "a");
    cluster.run("redo tenfold --blocks 0:1000").exits(2).says("twice");
}

#[test]
fn runs_of_one_text_are_alike_only_if_its_name_leads_them_to_one_table() {
    for second in ["v1", "v2"] {
        let cluster = with_numbers("", 2);
        cluster.write("copy.sql", "select * from staging");
        all_ok(
            &cluster,
            &[
                "run double.sql --into staging",
                "run copy.sql --into t --id first",
                "publish staging --as v1",
                "run triple.sql --into staging",
                "run copy.sql --into t --blocks 1k: --id second",
                &format!("publish staging --as {second}"),
            ],
        );
        cluster.import_numbers("numbers", [2]);
        if second == "v1" {
            all_ok(&cluster, &["refresh t", "redo first"]);
        } else {
            cluster.run("redo first").exits(2).says("newer runs");
            cluster.run("refresh t").exits(1).says("--using");
            cluster.ok("refresh t --using second");
        }
        assert!(cluster.numbers("t").ends_with(&numbers(1..3, |n| n * 3)));
    }
}

#[test]
fn a_reader_takes_no_draft_for_a_source_that_was_dropped_made_again_and_published() {
    let cluster = with_a_reader_of("staging");
    all_ok(
        &cluster,
        &[
            "drop staging",
            "run double.sql --into staging",
            "publish staging --as other",
            "restore other",
            "drop staging",
            "run triple.sql --into staging",
            "refresh t",
            "publish staging --as swaps",
            "run double.sql --into staging",
        ],
    );
    cluster.run(DAILY).exits(1).says("is `swaps` now, and another table has its name");
    cluster.import_numbers("numbers", [1]);
    cluster.ok("drop staging");
    run(&cluster, "select * from swaps", "t");
    cluster.ok(DAILY);
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 3));
}

#[test]
fn a_reader_does_not_follow_another_table_that_passed_through_its_sources_name() {
    let cluster = with_a_passer();
    cluster.run(DAILY).exits(1);
    assert_eq!(cluster.numbers("t"), numbers([0], |n| n * 2));
}

fn join_to_p(cluster: &Cluster, source: &str) {
    run(
        cluster,
        &format!("select block_number, n, (select max(n) from p) as top from {source}"),
        "j",
    );
}

/// One function has made `p` from these bundles of `prices` and, as the run `x`, `t` from a join to `p`.
fn applied_beside_a_whole_table(prices: Range<u64>) -> Cluster {
    let cluster = with_numbers(&format!("--python {}", rebundle_testkit::python()), 1);
    cluster.import_numbers("prices", prices);
    cluster.write(
        "f.py",
        "import pyarrow.compute as pc\ndef transform(b):
    return b.select(['block_number']).append_column('n', pc.add(b['n'], 1))",
    );
    cluster.ok("run f.py --from prices --into p");
    join_to_p(&cluster, "numbers");
    cluster.ok("run f.py --from j --into t --id x");
    cluster
}

#[test]
fn a_redo_passes_though_its_function_has_made_more_of_a_table_that_is_read_whole() {
    let cluster = applied_beside_a_whole_table(0..1);
    for (end, growth) in [(2, "refresh p"), (3, "run f.py --from prices --into p")] {
        cluster.import_numbers("prices", 0..end);
        all_ok(&cluster, &[growth, "refresh j", "redo x"]);
        assert_eq!(cluster.numbers("t"), numbers([0], |n| n + 1));
    }
}

#[test]
fn a_table_that_is_read_whole_hides_no_change_in_the_blocks_that_it_lacks() {
    let cluster = applied_beside_a_whole_table(5..6);
    cluster.ok("run f.py --from numbers --into u");
    join_to_p(&cluster, "u");
    cluster.run("redo x").exits(2).says("twice");

    cluster.import_numbers("prices", 0..6);
    cluster.ok("run f.py --from prices --into p");
    join_to_p(&cluster, "p");
    cluster.run("redo x").exits(2).says("twice");
}

#[test]
fn a_reader_stays_with_the_name_once_a_remade_source_has_made_way() {
    let cluster = with_a_reader_of("a");
    all_ok(
        &cluster,
        &[
            "drop a",
            "run double.sql --into a",
            "run triple.sql --into next",
            "publish a --as old",
            "publish next --as a",
            "drop old",
            "run double.sql --into old",
            DAILY,
        ],
    );
    assert_eq!(cluster.numbers("t"), numbers(0..1, |n| n * 3));
}

#[test]
fn a_copy_is_not_published_over_the_renamed_successor_of_its_source() {
    let cluster = with_numbers("", 1);
    cluster.ok("run double.sql --into t");
    run(&cluster, "select * from t", "copy");
    all_ok(&cluster, &["run triple.sql --into fix", "publish fix --as t", "publish t --as u"]);
    cluster.run("publish copy --as u").exits(2).says("an earlier `u`");
    run(&cluster, "select * from u", "copy");
    cluster.ok("publish copy --as u");
    assert_eq!(cluster.numbers("u"), numbers(0..1, |n| n * 3));
}

#[test]
fn a_run_that_a_refresh_has_finished_changes_no_table_that_is_published_since() {
    let cluster = with_numbers("", 2);
    cluster.ok("user add ann --write 'ann_*'");
    cluster.write("f.sql", "select block_number, (random() * 1e9)::bigint as n from numbers");
    cluster.ok("run f.sql --into ann_t --blocks 0:1k");
    stop_half_way(&cluster, "run f.sql --into ann_t --id hers --cluster ann.json");
    all_ok(&cluster, &["refresh ann_t", "publish ann_t --as prod"]);
    let published = cluster.numbers("prod");
    cluster.run("resume hers --cluster ann.json").exits(2).says("prod");
    all_ok(&cluster, &["resume hers", "wait hers"]);
    assert_eq!(cluster.numbers("prod"), published);
}

#[test]
fn one_text_is_two_functions_where_per_bundle_has_a_say() {
    let cluster = with_numbers("", 2);
    cluster
        .write("f.sql", "select block_number, sum(n) over (partition by n % 2) as n from numbers");
    all_ok(&cluster, &["run f.sql --into t --per-bundle --id buggy", "run f.sql --into t"]);
    cluster.run("redo buggy").exits(2).says("newer runs");
    stop_half_way(&cluster, "run f.sql --into t --per-bundle");
    cluster.write("copy.sql", "select * from t");
    cluster.run("run copy.sql --into reader").exits(2).says("half rewritten");
    all_ok(
        &cluster,
        &["run double.sql --into u --per-bundle --id same", "run double.sql --into u", "redo same"],
    );
}

#[test]
fn an_upgrade_finds_out_which_runs_were_per_bundle() {
    let cluster = crate::upgrades::left_in_format(6);
    all_ok(&cluster, &["faults --clear", "resume totals", "wait totals"]);
    cluster.ok("run totals.sql --into totals --allow-shrink");
    cluster.run("redo totals").exits(2).says("newer runs");
}

#[test]
fn an_undo_leaves_no_rows_that_fail_the_checks_which_a_table_has_inherited() {
    let cluster = with_numbers("", 1);
    cluster.ok("run double.sql --into t --check 'n % 2 = 0'");
    cluster.ok("run triple.sql --into next --id draft");
    cluster.write("four.sql", "select block_number, n * 4 as n from numbers");
    cluster.ok("run four.sql --into next --id even");
    all_ok(&cluster, &["run double.sql --into next --id last", "publish next --as t"]);
    cluster.run("restore t --to draft").exits(2).says("n % 2 = 0");
    cluster.ok("restore t --to even");
    cluster.run("restore t --to draft").exits(2).says("--drop-checks");
    assert!(cluster.ok("table t").stdout.contains("n % 2 = 0"));
    assert_eq!(cluster.numbers("t"), numbers(0..1, |n| n * 4));
    cluster.ok("run triple.sql --into t --drop-checks");
    assert_eq!(cluster.numbers("t"), numbers(0..1, |n| n * 3));
}

/// It takes no draft, though it never read the fix that was published. The table that passed
/// through the name may be unrelated, however.
#[test]
fn known_issue_a_reader_is_blocked_though_its_source_is_remade_if_another_table_had_the_name() {
    let cluster = with_a_passer();
    let before = cluster.numbers("t");
    run(&cluster, "select block_number, n * 5 as n from numbers", "staging");
    let refresh = cluster.run(DAILY).exits(1);
    assert_eq!(cluster.numbers("t"), before);
    refresh.says("is `fees` now, and another table has its name");
}

//! A frozen bundle lacks no function unless its user was told so, and gets none twice once it is thawed.

use rebundle_testkit::Cluster;

use super::super::ends::{assert_rows, run};
use super::super::stale;
use super::{COPY, PLUS, grow, logs};

const FIX: &str = "select block_number, n + 1 as n from logs";

#[test]
fn once_the_pruning_is_undone_an_update_still_rests_on_the_rows_that_it_read() {
    let patches = [
        ("n + 1", "--blocks :1000"),
        ("n + 1", "--blocks :2000"),
        ("case when block_number < 2000 then n + 1 else n end", ""),
    ];
    for (value, blocks) in patches {
        let cluster = logs("", &[0..1000, 1000..2000, 2000..3000]);
        run(&cluster, "t", COPY, "").exits(0);
        cluster.ok("declare logs --keep-from 2000");
        run(&cluster, "t", FIX, "").exits(0);
        let patch = format!("select block_number, {value} as n from t");
        run(&cluster, "t", &patch, &format!("{blocks} --id patch")).exits(0);
        cluster.ok("restore logs");
        grow(&cluster, "logs", 3000..4000, PLUS);
        for line in ["refresh t", "rollback patch", "refresh t"] {
            cluster.ok(line);
            if line == "refresh t" {
                assert_rows(&cluster, "t", &[(0..4000, PLUS + 1)]);
            }
        }
    }
}

/// Nothing tells this update from one that is the fix. All blocks should have `PLUS + 11`, or the refresh should ask.
#[test]
fn known_issue_an_unrelated_update_keeps_a_fix_from_thawed_bundles() {
    let cluster = logs("", &[0..1000, 1000..2000]);
    run(&cluster, "t", COPY, "").exits(0);
    cluster.ok("declare logs --keep-from 1000");
    let fix_and_update = || {
        run(&cluster, "t", FIX, "").exits(0);
        run(&cluster, "t", "select block_number, n + 10 as n from t", "").exits(0);
    };
    fix_and_update();
    cluster.ok("restore logs");
    cluster.ok("refresh t");
    assert_rows(&cluster, "t", &[(0..1000, PLUS + 10), (1000..2000, PLUS + 11)]);
    fix_and_update();
    assert_rows(&cluster, "t", &[(0..2000, PLUS + 11)]);
}

/// Two more days come with the first function, and all but the last are pruned.
fn go_on_and_prune(cluster: &Cluster) {
    grow(cluster, "logs", 1000..2000, PLUS);
    grow(cluster, "logs", 2000..3000, PLUS);
    cluster.ok("refresh t");
    cluster.ok("declare logs --keep-from 2000");
}

fn first_day() -> Cluster {
    let cluster = Cluster::start("");
    grow(&cluster, "logs", 0..1000, PLUS);
    run(&cluster, "t", COPY, "").exits(0);
    cluster
}

#[test]
fn no_undo_brings_back_a_fix_that_cannot_reach_the_bundles_made_since() {
    let cluster = first_day();
    run(&cluster, "t", FIX, "--id fix").exits(0);
    cluster.ok("rollback fix --id undo");
    go_on_and_prune(&cluster);
    cluster
        .run("rollback undo")
        .exits(2)
        .says("1000:2000 would be due for the function of run `fix`");
    run(&cluster, "t", FIX, "").exits(0);
    run(&cluster, "t", "select block_number, n + 1 as n from t", "--blocks :2000").exits(0);
    cluster.ok("refresh t");
    assert_rows(&cluster, "t", &[(0..3000, PLUS + 1)]);
}

#[test]
fn a_fix_that_is_resumed_too_late_for_frozen_bundles_blocks_the_table_until_it_is_run_again() {
    let cluster = first_day();
    cluster.with_workers_paused(|| {
        run(&cluster, "t", FIX, "--id fix --detach").exits(0);
        cluster.ok("cancel fix");
    });
    go_on_and_prune(&cluster);
    cluster.ok("resume fix");
    cluster.ok("wait fix");
    cluster.run("refresh t").exits(1).says("lacks the function of run `fix` in blocks 1000:2000");
    assert!(stale(&cluster, "t").contains(&(1000, 2000)));
    let read = || run(&cluster, "below", "select * from t", "");
    read().exits(2).says("a new run without `--blocks`");
    run(&cluster, "t", FIX, "").exits(0).says("Blocks before 2000 of `t` stay as they are");
    cluster.ok("refresh t");
    read().exits(0);
    assert_rows(
        &cluster,
        "below",
        &[(0..1000, PLUS + 1), (1000..2000, PLUS), (2000..3000, PLUS + 1)],
    );
}

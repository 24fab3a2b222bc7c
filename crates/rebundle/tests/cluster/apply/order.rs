//! An apply has its place in the order of runs from its submit on, and outlasts takeovers.

use rebundle_model::api::nodes::Role;
use rebundle_testkit::{Cluster, GATE, Gate, Shell, Signal, numbers};

use super::{A, B, apply, changes, model, outline, three_levels};

/// Applies three levels, and then starts `slow`, which changes `a` and `dex.b`. Its run of `a` waits at the gate.
fn held_up(options: &str) -> (Cluster, Gate) {
    let cluster = three_levels(options);
    apply(&cluster, "");
    std::fs::remove_file(cluster.path("p/a.sql")).unwrap();
    // The check's samples are of the first, middle and last bundle, and so miss the one that waits.
    cluster.import_numbers("numbers", 3..8);
    let waits = "def transform(batch):\n    if 1000 in batch['block_number'].to_pylist(): gate()\n    return batch";
    model(&cluster, "a.py", &format!("{GATE}SOURCE = '{A}'\n{waits}"));
    model(&cluster, "dex/b.sql", &B.replace("+ 1", "+ 2"));
    cluster.ok("apply p --id slow --detach");
    let gate = Gate::under(&cluster.path("cluster"));
    gate.until_one_waits();
    (cluster, gate)
}

#[test]
fn a_revert_wins_though_the_earlier_apply_has_yet_to_reach_that_table() {
    let (cluster, gate) = held_up("");
    model(&cluster, "dex/b.sql", B);
    cluster.ok("apply p --id revert --detach");
    let _open = gate.open();
    assert!(outline(&cluster.ok("wait revert --json"))[1].starts_with("dex.b unchanged done"));
    assert!(outline(&cluster.ok("wait slow --json"))[1].starts_with("dex.b changed superseded"));
    assert_eq!(cluster.numbers("dex.c"), numbers(0..8, |n| n * 2 + 1));
    assert!(changes(&cluster, "").is_empty());
}

#[test]
fn a_later_run_wins_in_its_own_bundles() {
    let (cluster, gate) = held_up("");
    cluster.write("patch.sql", "select block_number, n * 2 + 7 as n from numbers");
    cluster.ok("run patch.sql --into dex.b --blocks 0:1000");
    let _open = gate.open();
    assert!(outline(&cluster.ok("wait slow --json"))[1].starts_with("dex.b changed superseded"));
    assert_eq!(cluster.numbers("dex.c"), numbers(0..8, |n| n * 2 + if n < 10 { 7 } else { 2 }));
}

#[test]
fn a_later_publish_wins() {
    let (cluster, gate) = held_up("");
    cluster.write("next.sql", "select block_number, n * 9 as n from numbers");
    cluster.ok("run next.sql --into next");
    cluster.ok("publish next --as dex.b");
    let _open = gate.open();
    assert_eq!(outline(&cluster.ok("wait slow --json"))[1], "dex.b changed superseded 0");
    assert_eq!(cluster.numbers("dex.c"), numbers(0..8, |n| n * 9));
}

#[test]
fn an_apply_outlasts_takeovers() {
    let (cluster, gate) = held_up("--schedulers 2 --catalogs 2");
    for role in [Role::Scheduler, Role::Catalog] {
        cluster.signal(cluster.active(role), Signal::KILL);
    }
    let _open = gate.open();
    assert_eq!(
        outline(&cluster.ok("wait slow --json")),
        ["a changed done 8", "dex.b changed done 8", "dex.c unchanged done 8"]
    );
    assert_eq!(cluster.numbers("dex.c"), numbers(0..8, |n| n * 2 + 2));
}

#[test]
fn a_cancelled_apply_holds_no_table_and_the_next_does_what_is_left() {
    let (cluster, gate) = held_up("");
    cluster.ok("cancel slow");
    let _open = gate.open();
    cluster.run("wait slow").exits(1).says("apply slow was cancelled");
    assert_eq!(cluster.numbers("dex.c"), numbers(0..3, |n| n * 2 + 1));
    for command in ["drop a", "restore a"] {
        cluster.ok(command);
    }
    apply(&cluster, "");
    assert_eq!(cluster.numbers("dex.c"), numbers(0..8, |n| n * 2 + 2));
}

#[test]
fn limits_on_a_users_runs_queue_the_models() {
    let shell = Shell::default().env("REBUNDLE_SCHEDULER__MAX_RUNS_PER_USER", "2");
    let cluster = Cluster::start_in(shell, "");
    cluster.import_numbers("numbers", 0..2);
    (0..7).for_each(|it| model(&cluster, &format!("t{it}.sql"), A));
    assert!(apply(&cluster, "").iter().all(|it| it.ends_with("new done 2")));
}

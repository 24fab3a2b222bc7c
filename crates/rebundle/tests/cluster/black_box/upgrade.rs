//! An upgrade from format 1 that is killed again and again, at each of its steps.

use std::fs;
use std::ops::Range;
use std::process::Command;
use std::time::Duration;

use rebundle_testkit::{Cluster, Shell, Signal, eventually, numbers, processes};

#[test]
fn an_upgrade_that_is_killed_at_each_early_step_loses_nothing() {
    kill_at(0..18, 1);
}

#[test]
fn an_upgrade_that_is_killed_at_each_middle_step_loses_nothing() {
    kill_at(16..34, 1);
}

#[test]
fn an_upgrade_that_is_killed_at_each_late_step_loses_nothing() {
    kill_at(32..usize::MAX, 1);
}

#[test]
fn an_upgrade_that_is_killed_at_every_third_step_loses_nothing() {
    kill_at(0..usize::MAX, 3);
}

/// Each kill costs a takeover, so all steps would take one test too long.
fn kill_at(killed: Range<usize>, stride: usize) {
    let shell = Shell::default().env("REBUNDLE_SCHEDULER__RUN_EXPIRY", "36500d");
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/formats/format-1.tar.gz");
    let unpacked = Command::new("tar").args(["-xzf", archive]).current_dir(shell.path("")).status();
    assert!(unpacked.unwrap().success());
    let log = || fs::read_to_string(shell.path("cluster/logs/catalog-1.log")).unwrap_or_default();
    let steps = || log().matches("migrating the state").count();
    let mut killed_halfway = 0;
    while steps() < killed.end {
        let before = steps().max(killed.start);
        let up = shell.spawn("up --dir cluster --store-delay 50ms");
        let is_ready = || up.stderr().contains("Ready in");
        // `eventually` alone looks too seldom to land between two steps.
        eventually("the upgrade takes a step, or is over", || {
            let has_moved = (0..500).any(|_| {
                std::thread::sleep(Duration::from_millis(2));
                steps() >= before + stride || is_ready()
            });
            has_moved.then_some(()).ok_or_else(|| up.stderr())
        });
        let family = processes::family(up.pid());
        family.iter().for_each(|pid| processes::signal(*pid, Signal::KILL));
        eventually("it has gone", || {
            family.iter().find(|pid| processes::is_alive(**pid)).map_or(Ok(()), Err)
        });
        if steps() <= before {
            break;
        }
        killed_halfway += 1;
    }
    assert!(killed_halfway >= 2, "{}", log());

    let cluster = Cluster::start_in(shell, "");
    cluster.ok("faults --clear");
    cluster.ok("resume cancelled");
    for run in ["unanswered", "unheard", "cancelled"] {
        cluster.ok(&format!("wait {run}"));
    }
    for run in ["retained-2", "broken-2"] {
        cluster.ok(&format!("rollback {run}"));
    }
    for table in ["unanswered", "unheard", "retained", "broken", "undone"] {
        assert_eq!(cluster.numbers(table), numbers(0..4, |n| n * 2), "{table}");
        cluster.ok(&format!("verify {table}"));
    }
    assert_eq!(cluster.numbers("cancelled"), numbers(0..4, |n| n * 3));
}

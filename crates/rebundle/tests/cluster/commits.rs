//! Every bundle is swapped exactly once, whatever happens to its commit.

use std::collections::BTreeSet;

use rebundle_model::BundleId;
use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::{BundleState, RunState, RunStatus};
use rebundle_model::api::tables::{JobState, JobStatus};
use rebundle_testkit::{Cluster, ROWS_PER_BUNDLE, STANDARD_FAULTS, Shell, eventually, numbers};

use crate::{add_numbers, swaps, with_numbers};

fn job(cluster: &Cluster, id: &str) -> JobStatus {
    cluster.json(&format!("job {id}"))
}

/// How often the catalog has played a fault or met an unusual case.
fn seen(cluster: &Cluster, path: &str) -> f64 {
    cluster.metric(Role::Catalog, &format!("rebundle_catalog_rare_paths_total{{path=\"{path}\"}}"))
}

/// Starts run `r` on one bundle under these faults, and waits until its commit is in doubt.
fn unresolved_under(faults: &str) -> Cluster {
    let cluster = with_numbers("", 1);
    cluster.ok(&format!("faults {faults}"));
    cluster.ok("run double.sql --into t --id r --detach");
    let status = cluster.until("r", "the bundle is unresolved", |s| s.counts.unresolved == 1);
    assert_eq!((status.state, status.counts.committed), (RunState::Running, 0));
    cluster
}

/// Ends the faults. The first job must then commit the files that were uploaded before.
fn settles_under_the_same_job(cluster: &Cluster) {
    let before = cluster.status("r").bundles.unwrap().remove(0);
    cluster.ok("faults --clear");
    cluster.ok("wait r");
    let after = cluster.status("r").bundles.unwrap().remove(0);
    assert_eq!((after.state, after.attempts), (BundleState::Committed, before.attempts));
    assert_eq!([before.job.to_string(), after.job.to_string()], ["r.0.0", "r.0.0"]);
    let job = job(cluster, "r.0.0");
    assert_eq!((job.state, job.rows), (JobState::Committed, ROWS_PER_BUNDLE));
    assert_eq!(swaps(cluster, "t"), 1);
    assert_eq!(cluster.numbers("t"), numbers(0..1, |n| n * 2));
}

#[test]
fn a_commit_whose_reply_is_dropped_is_unresolved_then_settles() {
    let cluster = unresolved_under("--drop-reply 1");
    eventually("the catalog has committed it", || match job(&cluster, "r.0.0").state {
        JobState::Committed => Ok(()),
        other => Err(other),
    });
    assert_eq!(cluster.status("r").counts.unresolved, 1);
    settles_under_the_same_job(&cluster);
}

#[test]
fn a_commit_whose_request_is_dropped_is_unresolved_then_settles() {
    let cluster = unresolved_under("--drop-request 1");
    assert_eq!(job(&cluster, "r.0.0").state, JobState::Open);
    assert_eq!(cluster.numbers("t"), []);
    settles_under_the_same_job(&cluster);
}

#[test]
fn a_commit_delayed_past_an_ask_changes_nothing_when_it_arrives() {
    let cluster = unresolved_under("--delay-request 1 --delay 20s");
    settles_under_the_same_job(&cluster);
    assert!(seen(&cluster, "asked_while_open") > 0.0, "no ask overtook the commit");

    let repeats = seen(&cluster, "commit_repeated");
    cluster.ok("run triple.sql --into t");
    eventually("the first commit arrives", || {
        (seen(&cluster, "commit_repeated") > repeats).then_some(()).ok_or(repeats)
    });
    assert_eq!(swaps(&cluster, "t"), 2);
    assert_eq!(job(&cluster, "r.0.0").state, JobState::Committed);
    assert_eq!(cluster.numbers("t"), numbers(0..1, |n| n * 3));
}

#[test]
fn a_duplicated_commit_is_swapped_once() {
    let cluster = unresolved_under("--duplicate-request 1 --drop-reply 1");
    settles_under_the_same_job(&cluster);
    assert!(seen(&cluster, "request_duplicated") > 0.0);
}

#[test]
fn duplicated_replies_are_counted_once() {
    let cluster = with_numbers("", 20);
    cluster.ok("faults --duplicate-request 1 --duplicate-reply 1");
    let status: RunStatus = cluster.json("run double.sql --into t");
    assert_eq!((status.counts.committed, status.rows), (20, 20 * ROWS_PER_BUNDLE));
    assert!(seen(&cluster, "reply_duplicated") > 0.0);
    assert_eq!(swaps(&cluster, "t"), 20);
    assert_eq!(cluster.numbers("t"), numbers(0..20, |n| n * 2));
}

#[test]
fn with_every_reply_dropped_a_run_is_not_done_until_the_faults_end() {
    let cluster = with_numbers("", 5);
    cluster.ok("faults --drop-reply 1");
    cluster.ok("run double.sql --into t --id r --detach");
    let mut waiting = cluster.spawn("wait r");
    cluster.until("r", "all five are unresolved", |status| status.counts.unresolved == 5);
    eventually("the scheduler has asked again and again", || {
        let status = cluster.status("r");
        assert_eq!((status.state, status.counts.unresolved), (RunState::Running, 5));
        let bundle = cluster.block_on(cluster.client().bundle(&status.run, BundleId(0))).unwrap();
        (bundle.asks_sent >= 3).then_some(()).ok_or(bundle.asks_sent)
    });
    assert!(!waiting.has_ended());

    cluster.ok("faults --clear");
    waiting.finish().exits(0);
    assert_eq!(swaps(&cluster, "t"), 5);
    assert_eq!(cluster.numbers("t"), numbers(0..5, |n| n * 2));
}

#[test]
fn an_older_run_that_finishes_last_is_superseded() {
    let cluster = with_numbers("", 3);
    cluster.with_workers_paused(|| {
        cluster.ok("run double.sql --into t --id older --detach");
        cluster.ok("cancel older");
        cluster.run("wait older").exits(1);
    });
    cluster.ok("run triple.sql --into t --id newer --blocks 1000:");
    cluster.ok("resume older");

    let older: RunStatus = cluster.json("wait older");
    assert_eq!((older.counts.committed, older.counts.superseded), (1, 2));
    assert_eq!(job(&cluster, "older.1000.0").state, JobState::Superseded);
    assert_eq!(cluster.numbers("t"), [numbers(0..1, |n| n * 2), numbers(1..3, |n| n * 3)].concat());
}

#[test]
fn of_two_runs_whose_commits_race_the_newer_wins() {
    let cluster = with_numbers("", 10);
    cluster.ok("faults --drop-request 1");
    for (run, function) in [("older", "double"), ("newer", "triple")] {
        cluster.ok(&format!("run {function}.sql --into t --id {run} --detach"));
        cluster.until(run, "all is sealed", |s| s.counts.unresolved + s.counts.committing == 10);
    }
    cluster.ok("faults --delay-request 0.5 --duplicate-request 0.5 --delay 1s");
    cluster.ok("wait older");
    assert_eq!(cluster.json::<RunStatus>("wait newer").counts.committed, 10);
    assert_eq!(cluster.numbers("t"), numbers(0..10, |n| n * 3));
}

#[test]
fn a_rerun_with_no_rows_empties_its_bundle_and_leaves_the_neighbours() {
    let cluster = with_numbers("", 3);
    cluster.ok("run double.sql --into t");
    cluster.write("none.sql", "select block_number, n from numbers where n < 0");
    let status: RunStatus =
        cluster.json("run none.sql --into t --blocks 1k:2k --id none --allow-shrink");
    assert_eq!((status.counts.committed, status.rows), (1, 0));
    assert_eq!(job(&cluster, "none.1000.0").files, []);
    assert_eq!(cluster.numbers("t"), numbers([0, 2], |n| n * 2));
}

#[test]
fn two_runs_at_once_on_parts_of_a_table_leave_the_rest_untouched() {
    let cluster = with_numbers("", 10);
    cluster.write("same.sql", "select block_number, n from numbers");
    cluster.ok("run same.sql --into t");
    cluster.with_workers_paused(|| {
        cluster.ok("run double.sql --into t --id a --blocks 3k:5k --detach");
        cluster.ok("run triple.sql --into t --id b --blocks 5k:6k --detach");
        cluster.ok("run triple.sql --into other --id c --detach");
    });
    for run in ["a", "b", "c"] {
        cluster.ok(&format!("wait {run}"));
    }
    let parts = [(0..3, 1), (3..5, 2), (5..6, 3), (6..10, 1)];
    let rows = parts.map(|(bundles, factor)| numbers(bundles, |n| n * factor));
    assert_eq!((cluster.numbers("t"), swaps(&cluster, "t")), (rows.concat(), 13));
}

#[test]
fn after_kill_9_of_the_whole_cluster_a_run_goes_on_and_redoes_no_committed_bundle() {
    const BUNDLES: u64 = 400;
    let mut cluster = with_numbers("--workers 1 --slots 1", BUNDLES);
    // A slow catalog, so that the run cannot end before the kill on any machine.
    cluster.ok("faults --jobs-per-minute 120");
    let waiting = cluster.spawn("run double.sql --into t --id r");
    waiting.until_it_says("Run r");
    cluster.until("r", "some are committed", |status| status.counts.committed >= 3);
    let mut committed = cluster.status("r").bundles.unwrap();
    committed.retain(|bundle| bundle.state == BundleState::Committed);
    let staged = |cluster: &Cluster| -> BTreeSet<String> {
        let of_committed =
            |key: &String| committed.iter().any(|b| key.contains(&format!("/{}/", b.job)));
        cluster.objects("tables").into_iter().filter(of_committed).collect()
    };
    let files = staged(&cluster);
    assert!(files.len() >= committed.len());

    cluster.kill();
    cluster.up("");
    let status = cluster.status("r");
    assert_eq!(status.state, RunState::Running);
    assert!(status.counts.committed >= committed.len() as u64);
    cluster.ok("faults --clear");
    waiting.finish().exits(0);

    let after = cluster.status("r").bundles.unwrap();
    for bundle in &committed {
        assert!(after.contains(bundle), "{bundle:?} has changed");
    }
    assert!(staged(&cluster).is_subset(&files), "a committed bundle was computed again");
    assert_eq!(swaps(&cluster, "t"), BUNDLES);
    assert_eq!(cluster.numbers("t"), numbers(0..BUNDLES, |n| n * 2));
}

#[test]
fn a_run_of_42000_bundles_is_exact_under_the_standard_faults() {
    const BUNDLES: u64 = 42_000;
    let shell = Shell::default().in_memory(2 << 30);
    let cluster = Cluster::start_in(shell, "--workers 2 --slots 4 --lease 10s");
    let cluster = add_numbers(cluster, BUNDLES);
    cluster.ok(STANDARD_FAULTS);
    let status: RunStatus = cluster.json("run double.sql --into t");
    assert_eq!((status.counts.total, status.counts.committed), (BUNDLES, BUNDLES));
    assert_eq!(swaps(&cluster, "t"), BUNDLES);
    assert!(cluster.numbers("t") == numbers(0..BUNDLES, |n| n * 2), "the rows differ");
}

//! A run's life: attaching, following, failing, cancelling, resuming and undoing.

use insta::assert_snapshot;
use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::{BundleState, DryRun, RunState, RunStatus, Submit};
use rebundle_testkit::{Cluster, Running, Signal, numbers};
use serde_json::{Value, json};

use crate::{swaps, with_numbers};

/// `run`, once it has said that the run is accepted.
fn following(cluster: &Cluster, line: &str) -> Running {
    let running = cluster.spawn(line);
    running.until_it_says("Run ");
    running
}

#[test]
fn the_same_id_and_function_attach_however_the_file_was_saved() {
    let cluster = with_numbers("", 4);
    cluster.write("f.sql", "select block_number,\n  n * 2 as n\nfrom numbers;\n");
    let first: RunStatus = cluster.json("run f.sql --into t --id r --blocks 1000:3000");
    cluster
        .write("windows.SQL", "\u{feff}select block_number,\r\n  n * 2 as n\r\nfrom numbers;\r\n");
    let again: RunStatus = cluster.json("run windows.SQL --into T --id r --blocks 1k:0.003M");
    assert_eq!((again.seq, again.digest), (first.seq, first.digest));
    assert_eq!(swaps(&cluster, "t"), 2);

    assert_snapshot!(cluster.run("run triple.sql --into t --id r --blocks 1k:3k").exits(2), @r"
    $ rebundle run triple.sql --into t --id r --blocks 1k:3k
    exit code 2
    --- stdout
    --- stderr
    error: run `r` exists, with another function or other arguments
    hint: choose another `--id`, or leave it out
    ");
    assert_eq!(cluster.numbers("t"), numbers(1..3, |n| n * 2));
}

#[test]
fn the_json_fields_are_those_of_the_contract() {
    let cluster = with_numbers("", 4);
    let started: Value =
        cluster.json("run double.sql --into t --id r --blocks :1k --blocks 3k: --detach");
    assert_eq!(started, json!({ "run": "r" }));
    cluster.ok("wait r");

    let status: Value = cluster.json("status r --bundles");
    assert_eq!(status["state"], "done");
    let counts = json!({
        "total": 2, "pending": 0, "running": 0, "committing": 0, "unresolved": 0,
        "committed": 2, "superseded": 0, "failed": 0,
    });
    assert_eq!(status["counts"], counts);
    let fields = |value: &Value, names: &[&str]| -> Value {
        names.iter().map(|name| value[name].clone()).collect()
    };
    let bundle = fields(&status["bundles"][1], &["first_block", "state", "job", "rows"]);
    assert_eq!(bundle, json!([3000, "committed", "r.3000.0", 10]));
    assert!(status["bundles"][1]["attempts"].as_u64() >= Some(1));
    assert_eq!(fields(&cluster.json::<Value>("runs")[0], &["run", "state"]), json!(["r", "done"]));
    let job: Value = cluster.json("job r.3000.0");
    assert_eq!(fields(&job, &["job", "state", "rows"]), json!(["r.3000.0", "committed", 10]));
    assert!(job["files"].is_array());
}

#[test]
fn a_dry_run_shows_a_sample_and_writes_nothing() {
    let cluster = crate::add_numbers(crate::dry_runs::with_whole_samples(""), 3);
    let dry: DryRun = cluster.json("run double.sql --into t --blocks 1k: --dry-run");
    assert_eq!(dry.bundles.len(), 2);
    assert_eq!(dry.sample[0], [Some("1000".to_owned()), Some("20".to_owned())]);
    assert!(cluster.ok("run double.sql --into t --dry-run").stdout.contains("block_number  long"));
    assert_eq!(cluster.json::<Vec<RunStatus>>("runs"), []);
    cluster.run("table t").exits(2);
}

#[test]
fn a_failed_run_names_its_blocks_and_resuming_redoes_only_those() {
    let cluster = with_numbers("", 4);
    cluster.ok("run triple.sql --into t");
    cluster.write("f.sql", "select block_number, n * 2 + 0 * (1 / (n - 25)) as n from numbers");
    let output = cluster.run("run f.sql --into t --id r").exits(1);
    output.says("1 bundle (blocks 2000:3000)").says("hint: `rebundle resume r`");
    let committed = |status: RunStatus| -> Vec<_> {
        let bundles = status.bundles.unwrap().into_iter();
        bundles.filter(|bundle| bundle.state == BundleState::Committed).collect()
    };
    let before = committed(cluster.status("r"));
    assert_eq!(before.len(), 3);

    cluster.ok("resume r");
    cluster.run("wait r").exits(1).says("3 committed, 1 failed");
    assert_eq!(committed(cluster.status("r")), before);
    let mut rows = [numbers([0, 1, 3], |n| n * 2), numbers([2], |n| n * 3)].concat();
    rows.sort_unstable();
    assert_eq!(cluster.numbers("t"), rows);
}

#[test]
fn a_cancelled_run_settles_what_it_sealed_before_it_ends() {
    let cluster = with_numbers("", 200);
    cluster.ok("faults --drop-reply 1");
    cluster.ok("run double.sql --into t --id r --detach");
    cluster.until("r", "a commit is in doubt", |status| status.counts.unresolved > 0);
    assert_eq!(cluster.json::<RunStatus>("cancel r").state, RunState::Running);
    cluster.ok("cancel r");

    cluster.ok("faults --clear");
    let status: RunStatus = cluster.run("wait r --json").json();
    assert_eq!(status.counts.committed + status.counts.pending, 200);
    assert_eq!(swaps(&cluster, "t"), status.counts.committed);
}

#[test]
fn a_resumed_run_keeps_its_first_sources() {
    let cluster = with_numbers("", 3);
    cluster.with_workers_paused(|| {
        cluster.ok("run double.sql --into t --id r --detach");
        cluster.ok("cancel r");
        cluster.run("wait r").exits(1).says("run r was cancelled: 3 pending");
    });
    cluster.import_numbers("numbers", 3..5);
    cluster.ok("resume r");
    cluster.ok("wait r");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2));
}

#[test]
fn now_is_the_time_of_the_submit_in_every_bundle_even_after_a_resume() {
    let cluster = with_numbers("", 3);
    let millis = "round(date_part('epoch', now()) * 1000)::bigint";
    cluster.write("now.sql", format!("select block_number, {millis} as n from numbers"));
    let submitted: RunStatus = cluster.with_workers_paused(|| {
        cluster.ok("run now.sql --into t --id r --detach");
        cluster.json("cancel r")
    });
    cluster.ok("resume r");
    cluster.ok("wait r");
    let then = submitted.submitted_at.0.try_into().unwrap();
    assert_eq!(cluster.numbers("t"), numbers(0..3, |_| then));
}

#[test]
fn a_committed_bundle_names_the_run_that_replaced_it() {
    let cluster = with_numbers("", 3);
    cluster.ok("run double.sql --into t --id first");
    cluster.ok("run triple.sql --into t --id second --blocks 1k:2k");
    let status: RunStatus = cluster.json("status first --bundles");
    assert_eq!(status.counts.committed, 3);
    let replaced: Vec<_> = status.bundles.unwrap().into_iter().map(|b| b.replaced_by).collect();
    assert_eq!(replaced, [None, Some("second".parse().unwrap()), None]);
}

#[test]
fn a_rollback_restores_old_files_and_spares_newer_runs() {
    let cluster = with_numbers("", 4);
    cluster.write("same.sql", "select block_number, n from numbers");
    cluster.ok("run same.sql --into t --blocks :3k");
    cluster.ok("run double.sql --into t --id mistake --blocks 1k:");
    cluster.ok("run triple.sql --into t --blocks 2k:3k");
    let data_files =
        || cluster.objects("tables").iter().filter(|key| key.contains("/data/")).count();
    let files = data_files();

    cluster.ok("rollback mistake");
    assert_eq!(cluster.numbers("t"), [numbers(0..2, |n| n), numbers([2], |n| n * 3)].concat());
    assert!(data_files() <= files, "a rollback copied data");
}

#[test]
fn ctrl_c_detaches_and_says_how_to_cancel() {
    let cluster = with_numbers("--workers 0", 2);
    let mut running = following(&cluster, "run double.sql --into t --id r");
    running.signal(Signal::INT);
    running.finish().exits(130).says("Run r goes on").says("`rebundle cancel r`");
    assert!(!cluster.status("r").state.has_ended());
}

#[test]
fn following_outlasts_a_paused_scheduler_and_a_killed_one() {
    let cluster = with_numbers("--schedulers 2", 3);
    cluster.ok("faults --drop-request 1");
    let running = following(&cluster, "run double.sql --into t");
    let first = cluster.active(Role::Scheduler);
    cluster.signal(first, Signal::STOP);
    let second = cluster.node(Role::Scheduler, |node| node.active && node.pid != first).pid;
    cluster.signal(first, Signal::CONT);
    cluster.signal(second, Signal::KILL);
    cluster.ok("faults --clear");
    running.finish().exits(0);
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2));
}

#[test]
fn with_the_cluster_down_exit_4_names_the_run_to_ask_about() {
    let mut cluster = with_numbers("--workers 0", 1);
    let following = following(&cluster, "run double.sql --into t --id r --give-up-after 1s");
    cluster.stop(Signal::TERM);
    let (submit, tables) = (cluster.spawn("run double.sql --into swaps"), cluster.spawn("tables"));
    following.finish().exits(4).says("`rebundle wait r`");
    submit.finish().exits(4).says("`rebundle status swaps-");
    tables.finish().exits(4).says("cannot reach the catalog");
}

#[test]
fn a_redo_attaches_to_one_that_named_the_tables_of_its_source_query() {
    let cluster = crate::python::with_python("", 1);
    cluster.write("f.py", "SOURCE = 'select * from numbers'\ndef transform(batch): return batch");
    cluster.ok("run f.py --into t --id first");
    let client = cluster.client();
    let mut old = cluster.block_on(client.function(&"first".parse().unwrap())).unwrap();
    (old.from, old.rewrite) = (vec!["numbers".parse().unwrap()], true);
    old.redo.iter_mut().for_each(|it| (it.same_table, it.spare_newer) = (true, true));
    cluster.block_on(client.submit(&"again".parse().unwrap(), &Submit::Function(old))).unwrap();
    cluster.ok("redo first --id again");
    cluster.run("redo first --id again --allow-shrink").exits(2).says("other arguments");
}

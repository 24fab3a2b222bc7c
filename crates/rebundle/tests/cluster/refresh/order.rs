//! Refreshes among users' other commands.

use rebundle_model::api::refresh::RefreshStatus;
use rebundle_testkit::{Cluster, GATE, Gate, eventually, numbers};

use super::{DAILY, three_levels};

#[test]
fn another_users_request_does_not_attach_to_a_refresh() {
    let cluster = three_levels("", 1);
    cluster.ok("user add ada --write b");
    cluster.ok(&format!("{DAILY} --id daily --cluster ada.json"));
    cluster.run(&format!("{DAILY} --id daily")).exits(2).says("another user's");
}

#[test]
fn a_resumed_run_does_not_go_back_to_a_source_that_was_published_over() {
    let cluster = three_levels("", 1);
    cluster.with_workers_paused(|| {
        cluster.ok("run b.sql --into b --id stopped --detach");
        cluster.ok("cancel stopped");
        cluster.run("wait stopped").exits(1);
    });
    cluster.ok("run triple.sql --into next");
    cluster.ok("publish next --as a");
    cluster.ok(DAILY);
    cluster.ok("resume stopped");
    cluster.run("wait stopped").exits(1).says("from later input");
    assert_eq!(cluster.numbers("b"), numbers(0..1, |n| n * 3 + 1));
}

#[test]
fn an_undo_is_not_resumed_once_a_refresh_has_made_more_of_its_rows() {
    let shell = rebundle_testkit::Shell::default().env("REBUNDLE_SCHEDULER__MAX_ACTIVE", "1");
    let cluster = Cluster::start_in(shell, "");
    cluster.import_numbers("numbers", [0]);
    cluster.write("f.sql", "select block_number, n * $by as n from numbers");
    cluster.ok("run f.sql --into t --param by=2");
    cluster.ok("run f.sql --into t --param by=3 --id bad");
    cluster.with_workers_paused(|| {
        cluster.ok("run f.sql --into other --param by=1 --id other --detach");
        cluster.ok("rollback bad --id undo --detach");
        cluster.ok("cancel undo");
    });
    cluster.ok("wait other");
    cluster.import_numbers("numbers", [1]);
    cluster.ok("refresh t");
    cluster.run("resume undo").exits(2).says("`rebundle close undo`");
    for command in ["close undo", "rollback bad", "refresh t"] {
        cluster.ok(command);
    }
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 2));
}

#[test]
fn a_resumed_run_does_not_undo_a_change_that_a_refresh_read_by_another_way() {
    for changes in
        [&["run triple.sql --into a"][..], &["run triple.sql --into next", "publish next --as a"]]
    {
        let cluster = three_levels("", 1);
        cluster.with_workers_paused(|| {
            cluster.ok("run b.sql --into c --id stopped --detach");
            cluster.ok("cancel stopped");
            cluster.run("wait stopped").exits(1);
        });
        for command in changes.iter().chain(&[DAILY, "resume stopped"]) {
            cluster.ok(command);
        }
        cluster.run("wait stopped").exits(1).says("from later input");
        assert_eq!(cluster.numbers("c"), numbers(0..1, |n| (n * 3 + 1) * 10));
    }
}

#[test]
fn days_that_were_refreshed_while_a_fix_was_undone_are_half_rewritten_once_it_is_back() {
    for (back, using) in [
        ("rollback undo", ""),
        ("restore a --to fix", ""),
        ("redo fix --id again", "--using again"),
    ] {
        let cluster = three_levels("", 1);
        cluster.ok("run triple.sql --into a --id fix");
        cluster.ok("rollback fix --id undo");
        cluster.import_numbers("numbers", [1]);
        cluster.ok("refresh a");
        cluster.ok(back);
        let read = cluster.run("run b.sql --into b").exits(2);
        read.says("half rewritten in blocks 1000:2000").says("rebundle refresh a");
        cluster.ok(&format!("refresh a {using}"));
        cluster.ok("run b.sql --into b");
        assert_eq!(cluster.numbers("b"), numbers(0..2, |n| n * 3 + 1));
    }
}

#[test]
fn a_refresh_that_was_cancelled_before_it_arrived_starts_nothing() {
    use reqwest::{Method, StatusCode};

    let cluster = three_levels("", 1);
    let send = |method, path: &str| {
        crate::http_api::ask(
            &cluster,
            method,
            &format!("/api/v1/{path}"),
            &serde_json::json!({ "tables": ["b"] }),
        )
    };
    let (_, seq) = send(Method::POST, "reservations/late");
    cluster.ok("cancel late");
    assert_eq!(send(Method::PUT, &format!("refreshes/late?seq={seq}")).0, StatusCode::CONFLICT);
    cluster.ok("refresh b --id late");
    cluster.ok("cancel late");
}

fn append(cluster: &Cluster, start: u64, end: u64) {
    let sql = format!("select value as block_number, 1 as n from generate_series({start}, {end})");
    let options = if start > 0 { "--append" } else { "" };
    cluster.ok(&format!("query '{sql}' --out logs__{start}_to_{end}.parquet"));
    cluster.ok(&format!("import logs logs__{start}_to_{end}.parquet {options}"));
}

/// `t` is a copy of `logs`, which ends within a bundle.
fn with_a_copy() -> Cluster {
    let cluster = Cluster::start("--workers 1");
    append(&cluster, 0, 1299);
    cluster.write("f.sql", "select * from logs");
    cluster.ok("run f.sql --into t");
    cluster
}

/// Whether a run or refresh next comes to the `gate`, or else to its end.
fn comes_to(gate: &Gate, cluster: &Cluster, run: &str) -> bool {
    eventually("it is at the gate, or done", || {
        let status = cluster.run(&format!("status {run} --json")).stdout;
        let status = serde_json::from_str::<serde_json::Value>(&status);
        let is_done = status.is_ok_and(|it| it["state"] == "done");
        (is_done || gate.has_one_waiting()).then_some(!is_done).ok_or("it is at work")
    })
}

fn see_through(gate: &Gate, cluster: &Cluster, run: &str) {
    while comes_to(gate, cluster, run) {
        gate.admit();
    }
}

/// `slow` is a copy of `t`, by a function that waits whenever it is loaded.
fn with_a_slow_copy() -> (Cluster, Gate) {
    let cluster = with_a_copy();
    cluster.write("slow.py", format!("{GATE}gate()\n\ndef transform(batch):\n    return batch\n"));
    let gate = Gate::under(&cluster.path("cluster/scratch"));
    let first = cluster.spawn("run slow.py --from t --into slow --id first");
    see_through(&gate, &cluster, "first");
    first.finish().exits(0);
    (cluster, gate)
}

#[test]
fn a_refresh_ends_though_another_changes_its_source_during_each_check() {
    let (cluster, gate) = with_a_slow_copy();
    append(&cluster, 1300, 1300);
    cluster.ok("refresh slow --id nightly --detach");
    for block in (1301..).take_while(|_| comes_to(&gate, &cluster, "nightly")) {
        assert!(block < 1331, "the refresh is outrun");
        append(&cluster, block, block);
        cluster.ok("refresh t");
        gate.admit();
    }
    assert!(cluster.numbers("slow").len() > 1300);
}

#[test]
fn a_checked_run_is_dropped_once_a_later_refresh_has_found_its_table_fresh() {
    let (cluster, gate) = with_a_slow_copy();
    cluster.write("bad.sql", "select block_number, 666 as n from logs");
    cluster.ok("run bad.sql --into t --id bad");
    cluster.ok("refresh slow --id earlier --detach");
    gate.until_one_waits();
    cluster.ok("rollback bad");
    cluster.ok("refresh slow");
    see_through(&gate, &cluster, "earlier");
    let status: RefreshStatus =
        serde_json::from_str(&cluster.ok("status earlier --json").stdout).unwrap();
    assert!(status.progress.tables.iter().all(|it| it.bundles == 0), "{status:?}");
}

#[test]
fn a_fix_is_checked_again_if_a_refresh_has_overtaken_its_check() {
    let cluster = with_a_copy();
    cluster.write("fix.py", format!("{GATE}gate()\n\ndef transform(batch):\n    return batch\n"));
    let fix = cluster.spawn("run fix.py --from logs --into t");
    let gate = Gate::under(&cluster.path("cluster/scratch"));
    gate.until_one_waits();
    append(&cluster, 1300, 1399);
    cluster.ok("refresh t");
    let _open = gate.open();
    fix.finish().exits(0);
}

const ZEROES: &str = "import pyarrow as pa\ngate()\n\ndef transform(batch):\n    \
    return pa.table({'block_number': batch['block_number'], 'n': [0] * len(batch)})\n";

/// `t` copies blocks 0:2000 of `logs`.
fn with_two_whole_bundles() -> Cluster {
    let cluster = Cluster::start("");
    super::append(&cluster, "logs", 0, 2000);
    cluster.write("f.sql", "select block_number, n from logs");
    cluster.ok("run f.sql --into t");
    cluster
}

#[test]
fn a_fix_takes_the_bundles_that_a_refresh_has_added_during_its_check() {
    let cluster = with_two_whole_bundles();
    cluster.write("fix.py", format!("{GATE}{ZEROES}"));
    let fix = cluster.spawn("run fix.py --from logs --into t");
    let gate = Gate::under(&cluster.path("cluster/scratch"));
    gate.until_one_waits();
    super::append(&cluster, "logs", 2000, 4000);
    cluster.ok("refresh t");
    let _open = gate.open();
    fix.finish().exits(0);
    assert_eq!(cluster.numbers("t"), Vec::from_iter((0..4000).map(|it| (it, 0))));
}

#[test]
fn a_fix_with_a_new_source_outlasts_a_refresh_during_its_check_and_that_sources_appends() {
    let cluster = with_two_whole_bundles();
    super::append(&cluster, "txs", 0, 2600);
    super::append(&cluster, "logs", 2000, 2600);
    let source = "SOURCE = 'select l.block_number from logs l join txs using (block_number)'\n";
    cluster.write("fix.py", format!("{GATE}{source}{ZEROES}"));
    let mut end = 2600;
    let mut append_txs = || {
        super::append(&cluster, "txs", end, end + 1);
        end += 1;
    };
    let gate = Gate::under(&cluster.path("cluster/scratch"));
    let fix = cluster.spawn("run fix.py --into t --id fix");
    // It is loaded for its `SOURCE`, and again once its sources are pinned.
    gate.until_one_waits();
    gate.admit();
    gate.until_one_waits();
    cluster.ok("refresh t");
    while comes_to(&gate, &cluster, "fix") {
        append_txs();
        gate.admit();
    }
    fix.finish().exits(0);
    assert_eq!(cluster.numbers("t"), Vec::from_iter((0..2600).map(|it| (it, 0))));
}

#[test]
fn an_earlier_refresh_does_not_take_rows_back_to_its_own_time() {
    let (cluster, gate) = with_a_slow_copy();
    cluster.write("timed.sql", "select block_number, cast(now() as bigint) + n as n from other");
    cluster.write("fix.sql", "select block_number, n + 1 as n from logs");
    append(&cluster, 1300, 1300);
    cluster.ok("run f.sql --into other");
    for table in ["refreshed", "rerun"] {
        cluster.ok(&format!("run timed.sql --into {table}"));
    }
    cluster.ok("refresh refreshed rerun slow --id earlier --detach");
    gate.until_one_waits();
    cluster.ok("refresh refreshed");
    cluster.ok("run timed.sql --into rerun");
    let times = || ["refreshed", "rerun"].map(|it| cluster.numbers(it)[0].1);
    let before = times();
    cluster.ok("run fix.sql --into other");
    see_through(&gate, &cluster, "earlier");
    assert_eq!(times(), before.map(|it| it + 1));
}

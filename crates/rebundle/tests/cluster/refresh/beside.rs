//! New blocks come while a rerun is at work. The oracle has the many orders of their commits.

use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_model::api::nodes::Role;
use rebundle_model::api::refresh::{RefreshStatus, StaleRange, TableState};
use rebundle_model::api::runs::RunState;
use rebundle_testkit::{Cluster, Condition, GATE, Gate, eventually};
use rustix::process::Signal;

use super::{DAILY, append, stale};

/// `a` doubles blocks 0:2500 of `numbers`, and `b` adds one. The run `fix`, which triples them, waits at the gate
/// in one bundle.
fn with_a_rerun(waits_in: u64) -> (Cluster, Gate) {
    let cluster = Cluster::start("--workers 2 --slots 2");
    append(&cluster, "numbers", 0, 2500);
    cluster.write("a.sql", "select block_number, n * 2 as n from numbers");
    cluster.write("b.sql", "select block_number, n + 1 as n from a");
    cluster.ok("run a.sql --into a");
    cluster.ok("run b.sql --into b");
    let (block, body) =
        (waits_in * 1000 + 400, "batch.set_column(1, 'n', pc.multiply(batch['n'], 3))");
    cluster.write(
        "fix.py",
        format!(
            "{GATE}import pyarrow.compute as pc\nBATCH_ROWS = 4096\n\ndef transform(batch):\n    \
             if {block} in batch['n'].to_pylist(): gate()\n    return {body}\n"
        ),
    );
    let _checks =
        [1, 2].map(|n| Gate::under(&cluster.path(format!("cluster/scratch/scheduler-{n}"))).open());
    cluster.ok("run fix.py --from numbers --into a --id fix --allow-shrink --detach");
    cluster.until("fix", "it has done the others", |it| it.counts.committed == 2);
    let gate = Gate::under(&cluster.path("cluster/scratch"));
    (cluster, gate)
}

/// `times` gives the factor of each block.
fn rows(end: i64, plus: i64, times: impl Fn(i64) -> i64) -> Vec<(i64, i64)> {
    (0..end).map(|it| (it, it * times(it) + plus)).collect()
}

fn states(status: &RefreshStatus) -> Vec<TableState> {
    status.progress.tables.iter().map(|it| it.state).collect()
}

#[test]
fn new_blocks_get_the_standing_function_at_once_and_the_fix_before_its_run_exits() {
    let (cluster, gate) = with_a_rerun(2);
    for (id, start, end) in [("first", 2500, 2800), ("second", 2800, 3300)] {
        append(&cluster, "numbers", start, end);
        let status: RefreshStatus = cluster.json(&format!("{DAILY} --id {id}"));
        assert_eq!(
            (status.state, states(&status)),
            (RunState::Running, vec![TableState::Extended; 2])
        );
        assert_eq!(cluster.numbers("a"), rows(end as i64, 0, |it| if it < 2000 { 3 } else { 2 }));
        assert_eq!(cluster.numbers("b"), rows(end as i64, 1, |_| 2));
    }
    assert!(cluster.ok("stale b").stdout.contains("it waits for run `fix`"));
    cluster.signal(cluster.active(Role::Scheduler), Signal::KILL);
    let _open = gate.open();
    cluster.ok("wait fix");
    assert_eq!(cluster.numbers("a"), rows(3300, 0, |_| 3));
    let second: RefreshStatus = cluster.json("wait second");
    assert_eq!((second.state, states(&second)), (RunState::Done, vec![TableState::Fresh; 2]));
    assert_eq!(second.continued_by, Some("first".parse().unwrap()));
    assert_eq!((cluster.numbers("b"), stale(&cluster, "b")), (rows(3300, 1, |_| 3), vec![]));
}

#[test]
fn a_pruning_waits_for_a_rerun_only_in_the_bundles_that_were_made_beside_it() {
    let (cluster, gate) = with_a_rerun(2);
    append(&cluster, "numbers", 2500, 3300);
    cluster.ok(DAILY);
    let prune = || cluster.run("declare numbers --keep-from 3000");
    prune().exits(2).says("2000:3000 of `a`").says("`rebundle wait fix`").says("--keep-from 2000`");
    cluster.ok("declare numbers --keep-from 2000");
    let _open = gate.open();
    cluster.ok("wait fix");
    prune().exits(0);
    assert_eq!(cluster.numbers("a"), rows(3300, 0, |_| 3));
}

#[test]
fn a_rerun_that_is_done_is_not_offered_for_a_resume_and_holds_a_pruning_up_until_a_refresh() {
    let (cluster, gate) = with_a_rerun(2);
    append(&cluster, "numbers", 2500, 3300);
    cluster.ok("refresh a --id daily");
    cluster.ok("cancel daily");
    assert_ne!(cluster.run("wait daily").code, 0);
    let _open = gate.open();
    cluster.until("fix", "it is done", |it| it.state == RunState::Done);
    let refusal = cluster.run("run b.sql --into c --blocks 2000:3000");
    assert!(!refusal.exits(2).says("`rebundle refresh a`").stderr.contains("resume"));
    cluster.run("declare numbers --keep-from 3000").exits(2).says("function of run `fix`");
    cluster.ok("refresh a");
    cluster.ok("declare numbers --keep-from 3000");
    cluster.ok("run b.sql --into c");
    assert_eq!(cluster.numbers("c"), rows(3300, 1, |_| 3));
}

#[test]
fn a_closed_rerun_is_not_offered_for_a_resume_and_a_new_run_ends_it_though_it_left_frozen_bundles()
{
    for is_pruned in [false, true] {
        let (cluster, gate) = with_a_rerun(0);
        let _open = cluster.with_workers_paused(|| {
            cluster.ok("cancel fix");
            cluster.until("fix", "it has ended", |it| it.state.has_ended());
            gate.open()
        });
        let read = || cluster.run("run b.sql --into c");
        read().exits(2).says("`rebundle resume fix`");
        is_pruned.then(|| cluster.ok("declare numbers --keep-from 1000"));
        cluster.ok("close fix");
        let way_on = if is_pruned { "without `--blocks`" } else { "over those `--blocks`" };
        eventually("the catalog has closed it", || {
            let refusal = read();
            let said = &refusal.exits(2).says(way_on).stderr;
            (!said.contains("resume")).then_some(()).ok_or(said.clone())
        });
        cluster.write("mended.sql", "select block_number, n * 3 as n from numbers");
        let blocks = if is_pruned { "" } else { "--blocks 0:1000" };
        cluster.ok(&format!("run mended.sql --into a {blocks}"));
        read().exits(0);
        let times = |it| if is_pruned && it < 1000 { 2 } else { 3 };
        assert_eq!(cluster.numbers("c"), rows(2500, 1, times));
    }
}

#[test]
fn a_cancel_ends_no_other_refresh_and_the_work_stops_with_the_last() {
    const ALL: [&str; 3] = ["first", "second", "third"];
    for cancelled in [&["first", "second"][..], &["third", "first", "second"]] {
        let (cluster, gate) = with_a_rerun(2);
        let status = |id| cluster.json::<RefreshStatus>(&format!("status {id}"));
        append(&cluster, "numbers", 2500, 2800);
        for id in ALL {
            cluster.ok(&format!("{DAILY} --id {id}"));
        }
        eventually("the later ones have handed over", || {
            let heirs = ["second", "third"].map(|id| status(id).continued_by);
            if heirs.iter().all(Option::is_some) { Ok(()) } else { Err(heirs) }
        });
        for (index, id) in cancelled.iter().enumerate() {
            cluster.ok(&format!("cancel {id}"));
            cluster.run(&format!("wait {id}")).exits(1);
            for other in ALL {
                let is_cancelled = cancelled[..=index].contains(&other);
                let due = if is_cancelled { RunState::Cancelled } else { RunState::Running };
                assert_eq!(status(other).state, due, "{other}, after cancelling {id}");
            }
        }
        let first = status("first");
        cluster.signal(cluster.active(Role::Scheduler), Signal::KILL);
        let _open = gate.open();
        cluster.ok("wait fix");
        if cancelled.contains(&"third") {
            assert_eq!(cluster.numbers("b"), rows(2800, 1, |_| 2));
        } else {
            cluster.ok("wait third");
            assert_eq!(cluster.numbers("b"), rows(2800, 1, |_| 3));
        }
        assert_eq!((status("first"), status("second").state), (first, RunState::Cancelled));
    }
}

#[test]
fn runs_names_all_refreshes_that_have_handed_over_and_one_command_cancels_them() {
    let (cluster, gate) = with_a_rerun(2);
    append(&cluster, "numbers", 2500, 2800);
    // More than the scheduler lists of those that have ended.
    let ids = Vec::from_iter((10..35).map(|it| format!("daily-{it}")));
    ids.iter().for_each(|id| _ = cluster.ok(&format!("{DAILY} --id {id}")));
    let later = ids[1..].join(" ");
    eventually("all have handed over", || {
        let said = cluster.ok("runs").stderr;
        let due = format!("has not ended, and shares its work with {later}\n");
        let is_due = said.starts_with("Refresh daily-10 ") && said.ends_with(&due);
        (is_due && said.lines().count() == 1).then_some(()).ok_or(said)
    });
    cluster.ok("cancel daily-10").says(&format!("`rebundle cancel {later}` stops it"));
    assert_eq!(cluster.ok(&format!("cancel {later}")).stderr, "");
    ids.iter().for_each(|id| _ = cluster.run(&format!("wait {id}")).exits(1));
    assert_eq!(cluster.ok("runs").stderr, "");
    let _open = gate.open();
    cluster.ok("wait fix");
    assert_eq!(cluster.numbers("b"), rows(2800, 1, |_| 2));
}

/// What each write of the scheduler's state holds, in their order.
fn writes(cluster: &Cluster) -> Vec<String> {
    let settings = rebundle_node::Settings::read(&cluster.path("cluster/nodes/scheduler-1.toml"));
    let store = rebundle_s3::connect(settings.unwrap().state_access()).unwrap();
    let objects: Vec<_> = cluster.block_on(store.list(None).try_collect()).unwrap();
    let mut keys = Vec::from_iter(objects.into_iter().map(|it| it.location));
    keys.retain(|it| it.as_ref().contains("/scheduler/") && it.as_ref().contains("/wal/"));
    keys.sort();
    let unpack = |key| {
        let bytes = cluster.block_on(async { store.get(key).await?.bytes().await }).unwrap();
        let mut records = bytes.to_vec();
        for at in (0..bytes.len()).filter(|at| bytes[*at..].starts_with(b"\x28\xb5\x2f\xfd")) {
            let _other_bytes_follow = zstd::stream::copy_decode(&bytes[at..], &mut records);
        }
        String::from_utf8_lossy(&records).into_owned()
    };
    keys.iter().map(unpack).collect()
}

#[test]
fn a_handover_and_a_cancel_each_change_both_refreshes_in_one_write() {
    let (cluster, _gate) = with_a_rerun(2);
    append(&cluster, "numbers", 2500, 2800);
    cluster.ok(&format!("{DAILY} --id first"));
    cluster.ok(&format!("{DAILY} --id second"));
    eventually("it has handed over", || {
        cluster.json::<RefreshStatus>("status second").continued_by.ok_or("not yet")
    });
    cluster.ok("cancel second");

    let (writes, taken_over) = (writes(&cluster), r#""continues":["second"]"#);
    let first_with = |text| writes.iter().find(|it| it.contains(text)).unwrap();
    assert!(first_with(taken_over).contains(r#""continued_by":"first""#));
    let cancel = first_with(r#""withdrawn":{"run":"second""#);
    assert!(cancel.contains(r#""run":"first""#) && !cancel.contains(taken_over));
}

#[test]
fn refreshes_that_only_wait_for_a_rerun_leave_room_for_the_next() {
    let (cluster, _gate) = with_a_rerun(2);
    append(&cluster, "numbers", 2500, 2800);
    // No two are the same request, so none hands over.
    for times in 1..=101 {
        cluster.ok(&format!("refresh {}", "a ".repeat(times)));
    }
    append(&cluster, "numbers", 2800, 3300);
    assert_eq!(states(&cluster.json(DAILY)), [TableState::Extended; 2]);
    assert_eq!(cluster.numbers("b"), rows(3300, 1, |_| 2));
}

#[test]
fn a_run_that_is_done_does_not_exit_as_refused_when_its_own_refresh_is() {
    let (cluster, gate) = with_a_rerun(2);
    append(&cluster, "numbers", 2500, 2800);
    cluster.ok(&format!("{DAILY} --id daily"));
    cluster.ok("cancel daily");
    let _open = gate.open();
    let gateway = crate::gateway(&cluster, Role::Scheduler);
    gateway.set(Condition::Refuses(("PUT ", "/refreshes/"), ("403 Forbidden", "No")));
    cluster.run("wait fix --cluster far.json").exits(1).says("run fix is done, but");
    cluster.ok("refresh a");
    assert_eq!(cluster.numbers("a"), rows(2800, 0, |_| 3));
}

#[test]
fn a_last_bundle_keeps_the_fix_that_it_has_and_a_total_says_what_it_waits_for() {
    let (cluster, gate) = with_a_rerun(0);
    cluster.write(
        "total.sql",
        "select max(block_number) as block_number, count(*) as n from b group by n < 0",
    );
    cluster.ok("run total.sql --into total");
    append(&cluster, "numbers", 2500, 3300);
    cluster.ok("refresh b");
    assert_eq!(
        cluster.numbers("a"),
        rows(3300, 0, |it| if (1000..3000).contains(&it) { 3 } else { 2 })
    );
    assert_eq!(
        cluster.numbers("b"),
        rows(3300, 1, |it| if (2000..3000).contains(&it) { 3 } else { 2 })
    );
    let causes: Vec<StaleRange> = cluster.json("stale total");
    let cause = "it waits for run `fix`, since rows can move between its bundles";
    assert!(causes.iter().any(|it| it.cause == cause), "{causes:?}");
    let refresh = cluster.spawn("refresh total");
    let _open = gate.open();
    refresh.finish().exits(0);
    assert_eq!(
        (cluster.numbers("b"), cluster.numbers("total")),
        (rows(3300, 1, |_| 3), vec![(3299, 3300)])
    );
}

#[test]
fn a_rerun_is_judged_by_the_rows_that_a_ceded_bundle_had_before_it_grew() {
    for (kept, code) in [(5, 0), (0, 1)] {
        let cluster = Cluster::start("--workers 2");
        append(&cluster, "numbers", 0, 1020);
        cluster.write("a.sql", "select block_number, n * 2 as n from numbers");
        cluster.ok("run a.sql --into a");
        cluster.write(
            "fix.py",
            format!(
                "{GATE}import pyarrow.compute as pc\nBATCH_ROWS = 4096\n\ndef transform(batch):\n    \
                 gate()\n    return batch.filter(pc.less(pc.bit_wise_and(batch['n'], 7), {kept}))\n"
            ),
        );
        let _checks = [1, 2]
            .map(|n| Gate::under(&cluster.path(format!("cluster/scratch/scheduler-{n}"))).open());
        cluster.ok("run fix.py --from numbers --into a --blocks 1000:2000 --id fix --detach");
        append(&cluster, "numbers", 1020, 2000);
        cluster.ok(DAILY);
        let _open = Gate::under(&cluster.path("cluster/scratch")).open();
        cluster.run("wait fix").exits(code);
        let is_kept = |it: &i64| code == 1 || it % 8 < kept;
        let fixed = (1000..2000).filter(is_kept).map(|it| (it, it * (1 + i64::from(code))));
        assert_eq!(cluster.numbers("a"), [rows(1000, 0, |_| 2), fixed.collect()].concat());
    }
}

use rebundle_model::plan::Splitting;
use rebundle_model::worker_link::ToScheduler;
use rebundle_scheduler_core::{Config, Event, Rare};

use crate::harness::scenes::{Hot, Straggler, hot_bundles, straggler, uneven};
use crate::harness::{Ask, World};

/// Rows that take a slot a minute.
const MINUTE: u64 = 6_000_000;

#[test]
fn hot_bundles_cost_little_more_than_their_work_and_ordinary_ones_stay_one_file() {
    for (hot, first) in [(Hot::Size, 0), (Hot::Size, 594), (Hot::Cpu, 0), (Hot::Cpu, 594)] {
        for splitting in [Splitting::Rows, Splitting::Blocks] {
            let (ratio, world) = hot_bundles(hot, first, splitting, 1);
            assert!(ratio <= 1.15, "{hot:?} from {first}: {ratio}");
            let partitions = world.partitions("hot");
            let ordinary =
                partitions.iter().filter(|it| !(first..first + 6).contains(&it.job.bundle.0));
            assert!(ordinary.into_iter().all(|partition| partition.files.len() == 1));
        }
    }
}

#[test]
fn a_large_bundle_is_spread_before_its_cost_is_known_and_an_ordinary_one_is_not() {
    for (rows, pieces) in [(400_000, 8), (100_000, 1)] {
        let mut world = World::new(Config::default(), 4, 8, vec![rows]);
        world.submit(Ask::new("lone"));
        world.pass(100);
        assert_eq!(world.leases.len(), pieces);
        world.finish("lone");
    }
}

#[test]
fn a_free_slot_drains_the_rest_while_one_bundle_is_slow() {
    // Forty bundles of a second each, behind one of forty that nothing foretold.
    let mut world = World::new(Config::default(), 1, 2, vec![MINUTE / 60; 41]);
    world.functions.cpu = Box::new(|bundle| if bundle == 0 { 40.0 } else { 1.0 });
    world.submit(Ask::new("fix").split(Splitting::Never));
    world.pass(39_500);
    assert_eq!(world.status("fix").counts.committed, 39);
    world.pass(1000);
    assert_eq!(world.status("fix").counts.committed, 41);
}

#[test]
fn the_costliest_go_first_by_size_and_then_by_what_an_earlier_run_measured() {
    let mut rows = vec![10_000; 50];
    rows[30] = 50_000;
    let mut world = World::new(Config::default(), 1, 2, rows);
    world.functions.cpu = Box::new(|bundle| if bundle == 45 { 40.0 } else { 1.0 });
    let first_two = |world: &mut World, run| {
        world.leases.clear();
        world.submit(Ask::new(run).split(Splitting::Never));
        world.finish(run);
        [0, 1].map(|lease| world.leases[lease].1.bundle.0)
    };
    assert_eq!(first_two(&mut world, "first"), [30, 0]);
    world.take_over(0);
    assert_eq!(first_two(&mut world, "second"), [45, 30]);
}

#[test]
fn a_killed_worker_costs_only_what_it_did_since_its_last_checkpoint() {
    let mut world = World::new(Config::default(), 1, 1, vec![MINUTE]);
    world.submit(Ask::new("hot"));
    world.pass(54_000);
    world.kill_worker(0);
    world.add_worker(1);
    assert!(world.finish("hot") < 68_000);
    let redone = world.status("hot").work.redone_ms;
    assert!((3000..5000).contains(&redone), "{redone}");
}

#[test]
fn lost_workers_use_no_retries() {
    let mut world = World::new(Config::default(), 1, 1, vec![MINUTE]);
    world.submit(Ask::new("fix").split(Splitting::Never));
    for worker in 0..6 {
        world.pass(5000);
        world.kill_worker(worker);
        world.add_worker(1);
    }
    world.finish("fix");
    assert_eq!(world.bundles("fix")[0].attempts, 7);
}

#[test]
fn a_worker_that_wakes_after_its_lease_cannot_undo_a_newer_run() {
    let mut world = World::new(Config::default(), 1, 1, vec![MINUTE]);
    world.submit(Ask::new("old").table("swaps"));
    world.pass(7000);
    world.pause_worker(0, true);
    world.add_worker(1);
    world.finish("old");
    world.submit(Ask::new("new").table("swaps"));
    world.finish("new");
    world.pause_worker(0, false);
    world.pass(70_000);
    assert_eq!((world.count(Rare::WorkerExpired), world.count(Rare::StaleHoldingRevoked)), (1, 1));
    assert_eq!(world.holders("swaps"), ["new"]);
}

#[test]
fn an_expired_worker_keeps_its_work_if_nobody_else_has_done_it() {
    let mut world = World::new(Config::default(), 1, 1, vec![MINUTE]);
    world.submit(Ask::new("fix").split(Splitting::Never));
    world.pass(50_000);
    world.pause_worker(0, true);
    world.pass(15_000);
    assert_eq!(world.status("fix").counts.pending, 1);
    world.pause_worker(0, false);
    assert!(world.finish("fix") < 76_000);
    assert_eq!(world.leases.len(), 1);
}

#[test]
fn a_slow_workers_unsplittable_bundle_gets_a_backup() {
    let mut world = World::new(Config::default(), 4, 1, vec![50_000; 20]);
    world.workers[2].slowdown = 1000.0;
    world.submit(Ask::new("fix").split(Splitting::Never));
    assert!(world.finish("fix") < 6000);
    assert!(world.count(Rare::Backup) >= 1);
    world.pass(100);
    assert!(world.scheduler.workers().iter().all(|worker| worker.busy_slots == 0));
}

#[test]
fn rival_attempts_never_put_a_row_in_twice() {
    let mut ignored = 0;
    for wake_after in (2600..9000).step_by(100) {
        let mut world = World::new(Config::default(), 1, 1, vec![MINUTE / 4]);
        world.submit(Ask::new("fix"));
        world.pass(2000);
        world.pause_worker(0, true);
        world.add_worker(1);
        world.pass(wake_after);
        world.pause_worker(0, false);
        // Both go on alone for a while, and then report to a scheduler that knows neither.
        world.take_over(12_000);
        world.finish("fix");
        assert_eq!(world.status("fix").rows, MINUTE / 4);
        ignored += world.count(Rare::OverlapIgnored);
    }
    assert!(ignored > 0);
}

#[test]
fn workers_keep_their_work_across_a_takeover() {
    let mut world = World::new(Config::default(), 200, 2, vec![200_000; 3000]);
    world.submit(Ask::new("fix"));
    world.pass(5000);
    world.take_over(6000);
    world.finish("fix");
    assert_eq!((world.count(Rare::WorkerExpired), world.bytes_read()), (0, 3000 * 200_000_000));
    assert_eq!(world.leases.len() as u64 - world.count(Rare::TakenBack), 3000);
}

#[test]
fn workers_that_died_with_the_scheduler_hold_dispatch_only_briefly() {
    let mut world = World::new(Config::default(), 1, 1, vec![10_000; 10]);
    world.submit(Ask::new("fix"));
    world.pause_worker(0, true);
    world.take_over(0);
    world.add_worker(1);
    assert!(world.finish("fix") < 7000);
}

#[test]
fn a_new_run_does_not_wait_for_workers_that_died_with_the_scheduler() {
    let mut world = World::new(Config::default(), 1, 1, vec![10_000; 10]);
    world.submit(Ask::new("old"));
    world.pause_worker(0, true);
    world.take_over(0);
    world.add_worker(1);
    world.submit(Ask::new("new"));
    assert!(world.finish("new") < 3000);
    assert_eq!(world.status("old").counts.committed, 0);
}

#[test]
fn a_scheduler_that_was_paused_expires_nobody() {
    let mut world = World::new(Config::default(), 4, 1, vec![MINUTE; 4]);
    world.submit(Ask::new("fix").split(Splitting::Never));
    world.pass(1000);
    world.now += 30_000;
    world.step(Event::Tick);
    world.finish("fix");
    assert_eq!((world.count(Rare::WorkerExpired), world.leases.len()), (0, 4));
}

#[test]
fn a_draining_worker_finishes_what_it_has_and_gets_no_more() {
    let mut world = World::new(Config::default(), 2, 1, vec![100_000; 12]);
    world.submit(Ask::new("fix"));
    world.pass(100);
    world.workers[0].outbox.push(ToScheduler::Draining);
    world.finish("fix");
    assert_eq!((world.workers[0].bytes_read, world.leases.len()), (100_000_000, 12));
}

#[test]
fn tasks_are_queued_ahead_only_while_work_is_plentiful() {
    let mut world = World::new(Config::default(), 2, 2, vec![10_000; 200]);
    world.submit(Ask::new("fix"));
    world.pass(1000);
    assert!(world.status("fix").counts.running > 4);
    world.until(|world| world.status("fix").counts.pending == 0);
    assert!(world.status("fix").counts.running <= 4);
}

#[test]
fn a_slow_bundle_is_not_split_into_a_file_for_every_idle_slot() {
    let mut world = World::new(Config::default(), 50, 8, vec![50_000; 20]);
    world.functions.cpu = Box::new(|bundle| if bundle == 7 { 400.0 } else { 1.0 });
    world.submit(Ask::new("fix"));
    world.finish("fix");
    let files = world.partitions("fix")[7].files.len();
    assert!((32..=128).contains(&files), "{files}");
}

#[test]
fn a_cost_that_every_piece_would_have_is_no_reason_to_split() {
    let (ms, attempts) = straggler(Straggler::SlowStore, 1);
    assert!(ms < 4000 && attempts <= 2, "{ms} ms, {attempts} attempts");
    let (ms, attempts) = straggler(Straggler::Costly, 1);
    assert!(ms < 4500 && (3..=12).contains(&attempts), "{ms} ms, {attempts} attempts");
}

#[test]
fn a_bundle_that_was_once_slow_to_fetch_is_not_split_by_later_runs() {
    let mut world = World::new(Config::default(), 50, 8, vec![10_000; 20]);
    world.functions.lead_in_ms = Box::new(|bundle| if bundle == 7 { 2000 } else { 0 });
    for run in ["first", "second"] {
        world.submit(Ask::new(run));
        world.finish(run);
    }
    assert_eq!(world.count(Rare::Split), 0);
}

#[test]
fn a_run_of_a_second_ends_soon_after_its_work_does() {
    // Three bundles of 1.1 s among 197 of about 20 ms, each with 5 ms before its first input.
    let mut rows = uneven(200, 2000, 1);
    rows[..3].fill(110_000);
    let work = rows.iter().sum::<u64>() / 100 + 200 * 5;
    let mut world = World::new(Config::default(), 1, 8, rows);
    world.functions.lead_in_ms = Box::new(|_| 5);
    world.submit(Ask::new("fix"));
    world.until(|world| world.status("fix").counts.running > 0);
    let took = world.until(|world| {
        let counts = world.status("fix").counts;
        counts.pending + counts.running == 0
    });
    assert!(took < work / 8 + 50, "{took} ms for {} a slot", work / 8);
    let requests = world.scheduler.pressure(world.clock()).requests_sent;
    world.until(|world| world.status("fix").counts.committed == 200);
    let last = world.scheduler.pressure(world.clock()).requests_sent - requests;
    assert_eq!(last, 2, "one batch, and the close");
}

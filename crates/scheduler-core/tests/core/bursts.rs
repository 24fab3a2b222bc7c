use rebundle_model::api::nodes::Faults;
use rebundle_scheduler_core::Config;

use crate::harness::scenes::{dozen_names, quick_dozen, submit_dozen, uneven};
use crate::harness::{Ask, ROW_BYTES, World};

/// Eight slots begin half of these bundles at once.
#[test]
fn a_staggered_dozen_over_few_bundles_reads_little_twice() {
    for (seed, spread_ms) in (1..).zip([0, 100, 200, 300]) {
        let rows = uneven(20, 30_000, seed);
        let bytes = rows.iter().sum::<u64>() * ROW_BYTES;
        let mut world = World::new(Config::default(), 1, 8, rows);
        world.set_faults(Faults { seed, ..Faults::STANDARD });
        world.pass(2000);
        submit_dozen(&mut world, spread_ms, 25);
        dozen_names().for_each(|run| _ = world.finish(&run));
        let read = world.bytes_read() as f64 / bytes as f64;
        assert!(read <= 1.3, "{read} when submitted over {spread_ms} ms");
    }
}

#[test]
fn a_dozen_that_is_staggered_over_a_quarter_of_its_time_reads_little_twice() {
    for seed in 1..4 {
        let dozen = quick_dozen(1200, Faults { seed, ..Faults::STANDARD });
        assert!(dozen.bytes_read <= 1.3 && dozen.all_done < 6100, "{dozen:?}");
    }
}

#[test]
fn a_scan_waits_only_a_moment_for_submits_that_never_come() {
    let mut world = World::new(Config::default(), 1, 8, vec![500_000; 20]);
    for dry_run in ["x", "y"] {
        world.describe(&Ask::new(dry_run));
        world.pass(10);
    }
    world.submit(Ask::new("a"));
    world.pass(100);
    assert!((4..=5).contains(&world.leases.len()), "{}", world.leases.len());
    assert!(world.until(|world| world.leases.len() >= 8) < 1000);
}

#[test]
fn a_burst_is_opened_as_soon_as_its_last_submit_is_checked() {
    for spread_ms in [0, 30, 100, 200, 450] {
        let mut world = World::new(Config::default(), 1, 8, vec![500_000; 48]);
        world.set_faults(Faults::STANDARD);
        world.pass(2000);
        let start = submit_dozen(&mut world, spread_ms, 15);
        let after_last = world.now - start - spread_ms;
        assert!(after_last < 125, "{after_last} ms when submitted over {spread_ms} ms");
    }
}

/// Two seconds of work for a dozen, on a store so near that an answer comes before the next call does.
fn near_store() -> World {
    let mut world = World::new(Config::default(), 1, 8, uneven(48, 5500, 1));
    (world.write_ms, world.catalog_write_ms, world.result_gap_ms) = (2, 2, 2);
    world.set_faults(Faults { requests_per_minute: Some(350), ..Faults::NONE });
    world.pass(3000);
    world
}

fn requests(world: &World) -> u64 {
    world.scheduler.pressure(world.clock()).requests_sent
}

#[test]
fn quick_answers_do_not_let_a_bursts_describes_use_up_the_catalogs_slack() {
    for spread_ms in [11, 30, 60, 200] {
        let mut world = near_store();
        let start = submit_dozen(&mut world, spread_ms, 25);
        let after_last = world.now - start - spread_ms;
        assert!(after_last < 100, "{after_last} ms when submitted over {spread_ms} ms");
    }
}

#[test]
fn small_runs_that_share_their_last_task_commit_it_together() {
    let mut world = near_store();
    submit_dozen(&mut world, 11, 25);
    let is_working = |world: &World, run: &str| {
        let counts = world.status(run).counts;
        counts.pending + counts.running > 0
    };
    while dozen_names().all(|run| is_working(&world, &run)) {
        world.pass(1);
    }
    let before = requests(&world);
    dozen_names().for_each(|run| _ = world.finish(&run));
    // A batch that was due anyway, the rest, and the closes.
    let sent = requests(&world) - before;
    assert!(sent <= 3, "{sent} requests");
}

#[test]
fn a_reply_that_is_lost_shortly_before_the_end_is_not_waited_for() {
    let mut world = near_store();
    submit_dozen(&mut world, 11, 25);
    world.pass(1000);
    world.lose_replies = 1;
    let left = world.until(|it| dozen_names().all(|run| it.status(&run).state.has_ended()));
    assert!(left < 1100, "{left} ms");
}

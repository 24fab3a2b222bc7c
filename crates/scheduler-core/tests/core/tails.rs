//! The end of a run, when some bundles are hot and some machines slow.

use itertools::Itertools;
use rebundle_model::worker_link::Ending;
use rebundle_scheduler_core::{Config, Rare};

use crate::harness::scenes::{skewed_dozen, tail, uneven};
use crate::harness::{Ask, ROW_BYTES, World};

#[test]
fn the_last_bundles_take_no_longer_than_their_share_even_with_a_slow_machine() {
    let (healthy_ms, last_part) = tail(false, 1);
    assert!(last_part < 0.1, "{last_part}");
    let (ms, last_part) = tail(true, 1);
    // Ten machines do the work of eleven.
    assert!(last_part < 0.1 && ms < healthy_ms * 115 / 100, "{last_part}, {ms}, {healthy_ms}");
}

#[test]
fn a_hot_bundle_that_outgrew_its_shared_task_is_not_left_for_the_end() {
    let mut rows = vec![1000; 60];
    rows[7] = 40_000;
    let mut world = World::new(Config::default(), 0, 0, rows);
    let runs = ["a", "b", "c"];
    runs.into_iter().for_each(|run| _ = world.submit(Ask::new(run)));
    world.functions.fate =
        Box::new(|job, shared| (shared && job.bundle.0 == 7).then_some(Ending::Unshared));
    world.add_worker(1);
    runs.into_iter().for_each(|run| _ = world.finish(run));
    let places = world.leases.iter().positions(|(_, task)| task.bundle.0 == 7).collect_vec();
    assert!(world.count(Rare::JobUnshared) >= 3 && places[0] < 15, "{places:?}");
    // Only the task that was already waiting may come between two of its own.
    assert!(places.iter().tuple_windows().all(|(a, b)| b - a <= 2), "{places:?}");
}

#[test]
fn a_long_task_that_waits_for_an_upload_is_backed_up_as_soon_as_a_short_one() {
    let mut rows = vec![1000; 10];
    rows[0] = 400_000;
    let mut world = World::new(Config::default(), 1, 1, rows);
    world.submit(Ask::new("stuck"));
    world.pass(3900);
    world.workers[0].upload_ms = 1.0;
    world.add_worker(1);
    world.until(|world| world.count(Rare::Backup) > 0);
    assert!(world.now < 9000, "{} ms", world.now);
    assert!(world.finish("stuck") < 16_000);
}

#[test]
fn a_lone_run_keeps_its_queued_tasks_though_news_of_the_running_ones_is_stale() {
    let waste = [1, 2, 3].map(|seed| {
        let rows = uneven(48, 30_000, seed);
        let bytes = rows.iter().sum::<u64>() * ROW_BYTES;
        let mut world = World::new(Config::default(), 1, 4, rows);
        world.workers[0].pulse_ms = 250;
        world.submit(Ask::new("lone"));
        world.finish("lone");
        (world.count(Rare::TakenBack), world.bytes_read() as f64 / bytes as f64)
    });
    assert!(waste.iter().all(|&(taken_back, read)| taken_back == 0 && read < 1.01), "{waste:?}");
}

#[test]
fn a_task_that_waits_for_the_input_of_its_first_step_is_not_taken_for_a_long_one() {
    let mut world = World::new(Config::default(), 2, 4, vec![200_000; 200]);
    world.functions.lead_in_ms = Box::new(|_| 2000);
    world.functions.first_step = Some(200);
    world.submit(Ask::new("distant"));
    world.pass(60_000);
    assert_eq!(world.count(Rare::Split), 0);
    world.finish("distant");
}

#[test]
fn no_half_of_a_task_is_leased_again_before_its_cut_has_ended() {
    let mut world = World::new(Config::default(), 1, 8, vec![3_000_000; 100]);
    world.submit(Ask::new("long"));
    world.pass(2000);
    world.submit(Ask::new("small").only(99..100));
    world.until(|world| world.count(Rare::Split) > 0);
    world.workers[0].paused = true;
    world.add_worker(8);
    world.until(|world| world.workers[1].bundles().count() >= 8);
    let held = world.workers.iter().flat_map(|worker| worker.bundles());
    assert!(held.filter(|it| *it < 99).all_unique());
    world.workers[0].paused = false;
    world.finish("small");
}

#[test]
fn the_smallest_bundles_are_not_all_left_for_the_catalog_at_the_end() {
    // With the costliest first, a third of the time was.
    let (ms, only_commits) = skewed_dozen(1);
    assert!(only_commits * 100 < ms * 28, "{only_commits} of {ms} ms");
}

#[test]
fn a_bundle_gets_more_readers_only_while_they_make_it_faster() {
    let read = |ceiling: f64| {
        let mut world = World::new(Config::default(), 50, 8, vec![20_000_000]);
        world.submit(Ask::new("lone"));
        let mut most = 0;
        while !world.status("lone").state.has_ended() {
            let readers = world.workers.iter().flat_map(|it| it.bundles()).count();
            most = most.max(readers);
            world
                .workers
                .iter_mut()
                .for_each(|it| it.slowdown = (readers as f64 / ceiling).max(1.0));
            world.pass(10);
        }
        most
    };
    let (saturated, free) = (read(20.0), read(f64::INFINITY));
    assert!(saturated < 100 && free > 250, "{saturated} and {free}");
}

/// The most readers that a large bundle gets, if each waits 20 s for its first input.
fn readers_of_a_slow_machine() -> (usize, World) {
    let mut world = World::new(Config::default(), 4, 12, [vec![100_000], vec![8000; 10]].concat());
    world.functions.first_step = Some(1);
    world.functions.lead_in_ms = Box::new(|bundle| if bundle == 0 { 20_000 } else { 0 });
    world.submit(Ask::new("slow"));
    let mut most = 0;
    for _ in 0..1500 {
        world.pass(10);
        let readers = world.workers.iter().flat_map(|it| it.bundles()).count();
        most = most.max(readers * usize::from(world.status("slow").counts.committed == 10));
    }
    (most, world)
}

#[test]
fn readers_that_all_wait_for_the_store_are_not_backed_up() {
    let (most, mut world) = readers_of_a_slow_machine();
    assert!(most > 1 && world.count(Rare::Backup) <= 1, "{}", world.count(Rare::Backup));
    world.finish("slow");
}

#[test]
fn a_large_file_on_a_slow_machine_gets_few_readers() {
    let (most, _) = readers_of_a_slow_machine();
    assert!(most <= 4, "{most}");
}

//! A store that is the limit is given less to do, and never more.

use std::ops::Range;

use rebundle_model::api::runs::WaitingFor;
use rebundle_scheduler_core::{Config, Rare};

use crate::harness::{Ask, World};

/// Each task that is under way at a slow backend delays all of its transfers by this much.
const MS_PER_TASK: u64 = 40;

/// On 64 slots, with bundles of 5 MB that mostly wait for the store.
fn world(bundles: usize) -> World {
    let config = Config { share_scans: false, ..Config::default() };
    let mut world = World::new(config, 8, 8, vec![5000; bundles]);
    world.functions.first_step = Some(1);
    world
}

fn under_way(world: &World, bundles: &Range<u64>) -> u64 {
    let held = world.workers.iter().flat_map(|worker| worker.bundles());
    held.filter(|bundle| bundles.contains(bundle)).count() as u64
}

/// Lets a tenth of a second pass, in which those bundles queue for one backend.
fn queue(world: &mut World, slow: &Range<u64>) {
    let (ms, slow) = (MS_PER_TASK * under_way(world, slow), slow.clone());
    let delay_ms = move |bundle| if slow.contains(&bundle) { ms } else { 10 };
    let delay = delay_ms.clone();
    world.functions.store_delay_ms = Box::new(move |bundle| Some(delay(bundle)));
    world.functions.lead_in_ms = Box::new(move |bundle| 500 + 3 * delay_ms(bundle));
    world.pass(100);
}

/// The mean number of tasks under way on each range of bundles, once that has settled.
fn settle<const N: usize>(
    world: &mut World,
    slow: Range<u64>,
    ranges: [Range<u64>; N],
) -> [f64; N] {
    let mut means = [0.0; N];
    for step in 0..500 {
        queue(world, &slow);
        for (mean, range) in means.iter_mut().zip(&ranges).filter(|_| step >= 300) {
            *mean += under_way(world, range) as f64 / 200.0;
        }
    }
    means
}

#[test]
fn a_saturated_store_keeps_a_short_queue_and_a_small_run_passes_it() {
    let (mut world, all) = (world(1000), 0..1000);
    world.submit(Ask::new("large").only(0..600));
    let [tasks] = settle(&mut world, all.clone(), [all.clone()]);
    assert!((2.5..8.0).contains(&tasks), "{tasks}");
    assert_eq!(world.status("large").waiting_for, Some(WaitingFor::Store));
    assert_eq!(world.scheduler.waiting_tasks(world.clock()), 0);

    world.submit(Ask::new("small").only(990..994));
    let began = world.now;
    while world.status("small").counts.committed < 4 {
        queue(&mut world, &all);
        assert!(world.now < began + 5000);
    }
    while world.status("large").counts.committed < 600 {
        queue(&mut world, &all);
    }
    let (splits, backups) = (world.count(Rare::Split), world.count(Rare::Backup));
    assert!(splits == 0 && backups <= 1, "{splits}, {backups}");
}

#[test]
fn a_slow_prefix_holds_only_the_run_that_reads_it() {
    let mut world = world(12_000);
    world.submit(Ask::new("slow").only(0..1000));
    world.submit(Ask::new("other").by("bo").only(1000..12_000));
    let [slow, other] = settle(&mut world, 0..1000, [0..1000, 1000..12_000]);
    assert!(slow < 8.0 && other > 50.0, "{slow}, {other}");
}

#[test]
fn in_a_queue_one_task_is_backed_up_and_more_only_while_that_gains() {
    for backups_win in [false, true] {
        let mut world = world(40);
        world.functions.lead_in_ms = Box::new(|bundle| if bundle < 8 { 0 } else { 60_000 });
        world.functions.store_delay_ms = Box::new(|_| Some(5000));
        world.submit(Ask::new("run"));
        world.pass(1000);
        if backups_win {
            world.functions.lead_in_ms = Box::new(|_| 0);
            assert!(world.finish("run") < 10_000);
        } else {
            world.pass(30_000);
            assert!(world.count(Rare::Backup) <= 1, "{}", world.count(Rare::Backup));
        }
    }
}

#[test]
fn a_stall_at_the_end_of_one_run_does_not_slow_the_next() {
    let mut world = world(1000);
    world.functions.lead_in_ms = Box::new(|bundle| if bundle < 6 { 2500 } else { 100 });
    world.functions.store_delay_ms = Box::new(|bundle| (bundle < 6).then_some(2000));
    world.submit(Ask::new("stalls").only(0..6));
    world.finish("stalls");
    world.submit(Ask::new("next").only(6..1000));
    assert!(world.until(|world| under_way(world, &(6..1000)) >= 64) < 500);
}

#[test]
fn a_store_whose_connections_are_each_slow_gets_every_slot() {
    let mut world = world(5000);
    let ms = |bundle| [2000, 10, 400, 100, 4000][bundle as usize % 5];
    world.functions.transfer_bytes = Box::new(move |bundle| 1000 * ms(bundle));
    world.functions.store_delay_ms = Box::new(|_| Some(10));
    world.functions.lead_in_ms = Box::new(move |bundle| 500 + ms(bundle));
    for (run, bundles, settles_ms) in [("first", 0..3000, 500), ("next", 3000..5000, 500)] {
        world.submit(Ask::new(run).only(bundles.clone()));
        world.pass(settles_ms);
        for _ in 0..200 {
            assert!(under_way(&world, &bundles) >= 60, "{run}: {}", under_way(&world, &bundles));
            world.pass(100);
        }
        assert_eq!(world.status(run).waiting_for, Some(WaitingFor::Store));
        assert!(world.scheduler.waiting_tasks(world.clock()) > 100, "more workers would help");
        world.finish(run);
    }
}

#[test]
fn on_a_slow_store_few_tasks_are_cut_for_a_small_run() {
    let cuts = |transfer_bytes: u64| {
        let config = Config { share_scans: false, ..Config::default() };
        let mut world = World::new(config, 8, 8, [vec![400_000; 400], vec![100; 20]].concat());
        world.functions.transfer_bytes = Box::new(move |_| transfer_bytes);
        world.functions.store_delay_ms = Box::new(|_| Some(10));
        world.submit(Ask::new("large").only(0..400));
        world.pass(5000);
        world.submit(Ask::new("small").by("bo").only(400..420));
        assert!(world.finish("small") < 500);
        world.count(Rare::Preempted)
    };
    assert!(cuts(0) >= 15 && cuts(2_000_000) <= 4, "{}, {}", cuts(0), cuts(2_000_000));
}

#[test]
fn a_task_is_charged_for_what_its_runs_write() {
    let (mut world, all) = (World::new(Config::default(), 8, 8, vec![30; 3000]), 0..3000);
    (world.functions.first_step, world.functions.written_per_row) = (Some(1), 150_000);
    world.submit(Ask::new("wide"));
    let [tasks] = settle(&mut world, all.clone(), [all]);
    assert!((2.5..12.0).contains(&tasks), "{tasks}");
}

//! Large bundles return to the workers that have read them, and no worker waits for its own.

use std::collections::BTreeSet;

use rebundle_scheduler_core::Config;

use crate::harness::scenes::uneven;
use crate::harness::{Ask, World};

/// Which worker had which bundle, and how long the run took.
fn places(world: &mut World, run: &str) -> (BTreeSet<(usize, u64)>, u64) {
    world.submit(Ask::new(run));
    let mut places = BTreeSet::new();
    let took = world.until(|world| {
        for (at, worker) in world.workers.iter().enumerate() {
            places.extend(worker.bundles().map(|bundle| (at, bundle)));
        }
        world.status(run).state.has_ended()
    });
    (places, took)
}

#[test]
fn a_second_run_finds_its_bundles_on_the_same_workers_even_after_a_takeover() {
    let mut world = World::new(Config::default(), 6, 4, uneven(1200, 30_000, 1));
    let (first, _) = places(&mut world, "first");
    world.take_over(0);
    world.pass(1000);
    let (second, _) = places(&mut world, "second");
    let again = second.intersection(&first).count();
    assert!(again > 1200 * 9 / 10, "{again}");
}

#[test]
fn a_fleet_that_doubles_in_mid_run_is_used_at_once() {
    let mut world = World::new(Config::default(), 3, 4, vec![30_000; 1200]);
    let (_, alone) = places(&mut world, "first");
    world.submit(Ask::new("second"));
    world.pass(alone / 2);
    (0..3).for_each(|_| world.add_worker(4));
    let rest = world.finish("second") - alone / 2;
    assert!(rest < alone * 28 / 100, "{rest} of {alone}");
}

#[test]
fn a_bundle_that_a_free_worker_took_from_its_home_returns_to_that_worker() {
    let mut world = World::new(Config::default(), 10, 3, uneven(1000, 30_000, 1));
    let [first, second] = [10, 11].map(|seed| {
        let waits = uneven(1000, 1000, seed);
        world.functions.lead_in_ms = Box::new(move |bundle| 2 * waits[bundle as usize] - 1400);
        places(&mut world, &format!("run-{seed}")).0
    });
    // By the hash alone it is 95.
    let elsewhere = second.difference(&first).count();
    assert!(elsewhere < 75, "{elsewhere}");
}

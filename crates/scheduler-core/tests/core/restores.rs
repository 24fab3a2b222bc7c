//! The operator has accepted states that went back, one of them further than the other.

use rebundle_model::api::runs::RunState;
use rebundle_scheduler_core::Config;

use crate::harness::{Ask, World};

fn world() -> World {
    World::new(Config::default(), 2, 2, vec![10_000; 3])
}

#[test]
fn a_scheduler_that_has_lost_its_manifests_takes_the_outcomes_that_the_catalog_has() {
    let mut world = world();
    world.submit(Ask::new("fix"));
    let backup = world.store.clone();
    world.finish("fix");
    world.store = backup;
    world.take_over(0);
    let status = world.wait("fix");
    assert_eq!((status.state, status.counts.committed), (RunState::Done, 3));
}

#[test]
fn a_run_that_the_catalog_has_lost_fails_and_can_be_closed() {
    let mut world = world();
    let backup = world.catalog_store.clone();
    world.submit(Ask::new("fix"));
    world.pass(100);
    world.catalog_store = backup;
    let status = world.wait("fix");
    assert_eq!((status.state, status.counts.failed), (RunState::Failed, 3));
    assert!(status.errors[0].failure.cause.contains("has lost this run"), "{status:?}");
    assert!(!world.close("fix").unwrap().resumable);
}

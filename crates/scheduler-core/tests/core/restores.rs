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

#[test]
fn a_run_that_yields_to_one_which_the_catalog_has_lost_fails() {
    let mut world = World::new(Config::default(), 2, 2, vec![10_000; 20]);
    world.submit(Ask::new("old").table("swaps"));
    world.cancel("old").unwrap();
    world.wait("old");
    let backup = world.catalog_store.clone();
    world.submit(Ask::new("new").table("swaps"));
    world.finish("new");
    world.pass(1000);
    world.catalog_store = backup;
    world.resume("old").unwrap();
    let status = world.wait("old");
    assert!(status.errors[0].failure.cause.contains("rejected its commit"), "{status:?}");
}

/// `fix` is done, and the catalog has gone back to before its first commit, or before its open.
fn with_a_lost_run(is_open: bool) -> World {
    let mut world = world();
    let before = world.catalog_store.clone();
    world.submit(Ask::new("fix").table("swaps"));
    let opened = world.catalog_store.clone();
    world.finish("fix");
    world.pass(1000);
    world.catalog_store = if is_open { opened } else { before };
    world
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_run_that_is_open_again_in_the_catalog_lets_go_of_its_tables() {
    let mut world = with_a_lost_run(true);
    world.take_over(0);
    world.pass(60_000);
    assert!(world.drops("swaps"), "known issue: the scheduler has closed it once already");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_run_that_the_scheduler_has_lost_lets_go_of_its_tables() {
    let mut world = world();
    let backup = world.store.clone();
    world.submit(Ask::new("fix").table("swaps"));
    world.cancel("fix").unwrap();
    world.wait("fix");
    world.store = backup;
    world.take_over(0);
    world.pass(60_000);
    assert!(world.drops("logs"), "known issue: no node closes it");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_run_that_the_catalog_has_lost_stays_in_the_list() {
    let mut world = with_a_lost_run(false);
    world.submit(Ask::new("next"));
    world.finish("next");
    world.pass(1000);
    assert_eq!(world.records("history/").len(), 2, "known issue: the next run took its place");
}

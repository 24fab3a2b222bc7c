//! The operator has accepted states that went back, one of them further than the other.

use std::cell::Cell;
use std::rc::Rc;

use rebundle_catalog_core::Peer;
use rebundle_model::api::runs::RunState;
use rebundle_scheduler_core::{Config, Event};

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

#[test]
fn a_run_that_is_open_again_in_the_catalog_lets_go_of_its_tables() {
    let mut world = world();
    world.submit(Ask::new("fix").table("swaps"));
    let backup = world.catalog_store.clone();
    world.finish("fix");
    world.pass(1000);
    world.step(Event::CatalogDown);
    world.catalog_store = backup;
    world.step(Event::CatalogUp);
    world.pass(1000);
    assert!(world.drops("swaps"));
}

#[test]
fn only_the_run_that_the_scheduler_has_lost_lets_go_of_its_tables() {
    let mut world = world();
    let stop = |world: &mut World, run| {
        world.submit(Ask::new(run));
        world.cancel(run).unwrap();
        world.wait(run);
    };
    stop(&mut world, "kept");
    let backup = world.store.clone();
    stop(&mut world, "lost");
    world.store = backup;
    world.take_over(0);
    world.pass(1000);
    assert_eq!(["lost", "kept"].map(|table| world.drops(table)), [true, false]);
    world.resume("kept").unwrap();
    world.finish("kept");
}

#[test]
fn a_deposed_scheduler_closes_no_run_of_its_successor() {
    let mut world = world();
    let sent = Rc::new(Cell::new(None));
    let held = Rc::clone(&sent);
    world.lose_request = Box::new(move |request| held.replace(Some(request.clone())).is_none());
    world.step(Event::CatalogUp);
    world.pass(100);
    let late = sent.take().expect("it names the runs that it keeps");
    world.lose_request = Box::new(|_| false);
    world.take_over(0);
    world.submit(Ask::new("fix"));
    world.step_catalog(rebundle_catalog_core::Event::Request(Peer(1), late));
    world.finish("fix");
}

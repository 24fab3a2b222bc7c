//! Workers look staged files up ahead of their commits.

use std::cell::Cell;
use std::rc::Rc;

use rebundle_model::JobId;
use rebundle_scheduler_core::{Config, Rare};

use crate::harness::{Ask, World};

/// With the number of files that the catalog has looked up.
fn world() -> (World, Rc<Cell<u64>>) {
    let config = Config { workers_look_after: Some(50), ..Config::default() };
    let (mut world, looked_up) = (World::new(config, 2, 2, vec![5000; 600]), Rc::new(Cell::new(0)));
    let counter = Rc::clone(&looked_up);
    world.lookup_ms = Box::new(move |_, files| {
        counter.update(|it| it + files);
        5
    });
    (world, looked_up)
}

#[test]
fn each_file_is_looked_up_once_and_only_a_runs_first_by_the_catalog() {
    let (mut world, by_catalog) = world();
    world.submit(Ask::new("fix"));
    world.finish("fix");
    assert!((50..100).contains(&by_catalog.get()), "{}", by_catalog.get());
    assert_eq!(by_catalog.get() + world.count(Rare::SeenByWorker), 600);
}

#[test]
fn the_catalog_judges_a_file_that_a_worker_misses_or_says_nothing_of() {
    let misses: fn(&JobId) -> _ = |job| Some(job.bundle.0 != 400);
    let is_silent: fn(&JobId) -> _ = |job| (job.bundle.0 != 400).then_some(true);
    for (finds, path) in [(misses, Rare::MissedByWorker), (is_silent, Rare::LookGivenUp)] {
        let (mut world, _) = world();
        world.workers.iter_mut().for_each(|it| it.finds = finds);
        world.is_missing = Box::new(|key| key.contains("fix.400000.0"));
        world.submit(Ask::new("fix"));
        world.finish("fix");
        assert_eq!((world.count(path), world.count(Rare::NextGeneration)), (1, 1));
    }
}

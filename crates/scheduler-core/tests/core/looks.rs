//! Staged files are looked up ahead of their commits, and kept ones are read.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use rebundle_model::JobId;
use rebundle_model::api::nodes::Faults;
use rebundle_model::catalog_link::RequestBody;
use rebundle_scheduler_core::{Config, Event, Rare};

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
fn files_do_not_queue_for_the_catalogs_slow_lookups_unless_its_verdict_is_overdue() {
    for (first_ms, expected) in [(1500, 50..=62), (60_000, 63..=u64::MAX)] {
        let (mut world, by_catalog) = world();
        let counter = Rc::clone(&by_catalog);
        world.lookup_ms =
            Box::new(
                move |_, files| {
                    if counter.replace(counter.get() + files) < 62 { first_ms } else { 5 }
                },
            );
        world.submit(Ask::new("fix"));
        world.finish("fix");
        assert!(expected.contains(&by_catalog.get()), "{}", by_catalog.get());
        assert!(world.count(Rare::FirstFilesAwaited) > 0);
    }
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

#[test]
fn a_commit_that_keeps_files_waits_until_they_are_read_or_that_is_given_up() {
    for (prepare_ms, closes, is_sent_by) in
        [(10_000, false, 15_000), (u64::MAX / 2, true, 9000), (u64::MAX / 2, false, 35_000)]
    {
        let (mut world, _) = world();
        (world.functions.row_digest, world.prepare_ms) = (Some(1), prepare_ms);
        world.step(Event::InspectionLinkOpened);
        world.submit(Ask::new("first").table("t"));
        world.finish("first");
        let sent = Rc::new(Cell::new(0));
        let counter = Rc::clone(&sent);
        world.lose_request = Box::new(move |request| {
            if let RequestBody::Jobs { commits, .. } = &request.body {
                counter.update(|it| it + commits.len());
            }
            false
        });
        world.submit(Ask::new("same").table("t"));
        world.pass(8000);
        assert_eq!((sent.get(), world.status("same").counts.committing > 100), (0, true));
        if closes {
            world.step(Event::InspectionLinkClosed);
        }
        world.pass(is_sent_by - 8000);
        assert!(sent.get() > 100);
        world.finish("same");
        assert_eq!((sent.get(), world.status("same").unchanged), (600, 600));
    }
}

#[test]
fn a_reading_that_waits_in_a_backlog_is_renewed_just_before_its_commit_leaves() {
    let config = Config { workers_look_after: Some(50), ..Config::default() };
    let mut world = World::new(config, 8, 4, vec![10; 3000]);
    world.functions.row_digest = Some(1);
    world.step(Event::InspectionLinkOpened);
    let tables = ["a", "b", "c"];
    tables.iter().for_each(|it| _ = world.submit(Ask::new(&format!("{it}0")).table(it)));
    tables.iter().for_each(|it| _ = world.finish(&format!("{it}0")));
    world.set_faults(Faults { requests_per_minute: Some(200), ..Faults::NONE });
    let readings = Rc::new(RefCell::new(BTreeMap::<JobId, Vec<u64>>::new()));
    let ages = Rc::new(RefCell::new(Vec::new()));
    let noted = Rc::clone(&readings);
    world.on_prepare = Box::new(move |now, jobs| {
        jobs.iter().for_each(|it| noted.borrow_mut().entry(it.clone()).or_default().push(now));
    });
    let noted = Rc::clone(&ages);
    world.on_request = Box::new(move |now, request| {
        let RequestBody::Jobs { commits, .. } = &request.body else { return };
        for times in commits.iter().map(|it| readings.borrow()[&it.job].clone()) {
            noted.borrow_mut().push((now - times[0], now - times[times.len() - 1], times.len()));
        }
    });
    tables.iter().for_each(|it| _ = world.submit(Ask::new(&format!("{it}1")).table(it)));
    tables.iter().for_each(|it| _ = world.finish(&format!("{it}1")));
    let ages = ages.take();
    assert!(ages.iter().filter(|(first, ..)| *first > 2000).count() > 2000, "no backlog");
    assert_eq!(ages.iter().find(|(_, last, count)| *last > 1300 || *count > 3), None);
}

#[test]
fn what_a_worker_has_seen_does_not_count_for_a_commit_that_is_held_up() {
    let (mut world, by_catalog) = world();
    world.submit(Ask::new("fix"));
    world.until(|it| it.count(Rare::SeenByWorker) > 0);
    world.set_faults(Faults { jobs_per_minute: Some(1), ..Faults::NONE });
    world.pass(20_000);
    let counts = world.status("fix").counts;
    world.pass(25_000);
    let before = by_catalog.get();
    world.set_faults(Faults::NONE);
    world.finish("fix");
    assert!(counts.committing > 20, "{counts:?}");
    assert!(by_catalog.get() - before + 2 >= counts.committing + counts.unresolved);
}

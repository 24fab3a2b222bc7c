//! Staged files are looked up ahead of their commits, and kept ones are read.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use rebundle_model::JobId;
use rebundle_model::api::nodes::Faults;
use rebundle_model::catalog_link::{Commit, RequestBody};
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

/// A commit, as it was first sent.
struct Sent {
    /// How long ago each look ahead of it began, in ms and oldest first.
    looks: Vec<u64>,
    is_seen: bool,
}

/// Reruns of so many bundles in all, behind a choked catalog.
#[derive(Clone, Copy, Debug)]
struct Reruns {
    tables: u64,
    jobs: u64,
    requests_per_minute: u32,
    /// How long each look at a file takes.
    look_ms: u64,
}

const DOZEN: Reruns = Reruns { tables: 12, jobs: 48_000, requests_per_minute: 350, look_ms: 25 };
/// Of the 2,917 a second that its requests allow, with its start and its end.
const DOZENS_RATE: u64 = 2400;
const ONE: Reruns = Reruns { tables: 1, jobs: 12_000, requests_per_minute: 120, ..DOZEN };

/// Gives their commits, and how many the catalog settled a second. Unless they `are_equal` to the
/// tables' rows, the tables are new.
fn rerun(reruns: Reruns, are_equal: bool) -> (Vec<Sent>, u64) {
    let Reruns { tables, jobs, requests_per_minute, look_ms } = reruns;
    let config = Config { workers_look_after: Some(50), ..Config::default() };
    let mut world = World::new(config, 8, 8, vec![10; (jobs / tables) as usize]);
    let run_all = |world: &mut World, round| {
        let ask = |it| Ask::new(&format!("r{round}_{it}")).table(&format!("t{it}"));
        (0..tables).for_each(|it| _ = world.submit(ask(it)));
        (0..tables).for_each(|it| _ = world.finish(&ask(it).run));
    };
    world.functions.row_digest = Some(1);
    world.step(Event::InspectionLinkOpened);
    if are_equal {
        run_all(&mut world, 0);
        world.pass(60_000);
    }
    world.set_faults(Faults { requests_per_minute: Some(requests_per_minute), ..Faults::NONE });
    (world.look_up_ms, world.prepare_ms) = (look_ms, look_ms + 75);
    world.lookup_ms = Box::new(move |_, files| look_ms * files.div_ceil(512));
    let looks = Rc::new(RefCell::new(BTreeMap::<JobId, Vec<u64>>::new()));
    let note = {
        let looks = Rc::clone(&looks);
        move |now, jobs: &[JobId]| {
            jobs.iter().for_each(|it| looks.borrow_mut().entry(it.clone()).or_default().push(now));
        }
    };
    (world.on_prepare, world.on_look_up) = (Box::new(note.clone()), Box::new(note));
    let sent = Rc::new(RefCell::new(BTreeMap::new()));
    let noted = Rc::clone(&sent);
    world.on_request = Box::new(move |now, request| {
        let RequestBody::Jobs { commits, seen, .. } = &request.body else { return };
        for (at, Commit { job, .. }) in commits.iter().enumerate() {
            let times = looks.borrow_mut().remove(job).unwrap_or_default();
            let looks = times.into_iter().map(|it| now - it).collect();
            let sent = Sent { looks, is_seen: seen.contains(&at) };
            noted.borrow_mut().entry(job.clone()).or_insert(sent);
        }
    });
    let began = world.now;
    run_all(&mut world, 1);
    let sent = Vec::from_iter(sent.take().into_values());
    (sent, jobs * 1000 / (world.now - began))
}

#[test]
fn a_backlogs_kept_files_are_read_as_their_turn_nears_and_renewed_just_before_it() {
    for reruns in [Reruns { tables: 3, jobs: 9000, requests_per_minute: 200, ..DOZEN }, DOZEN] {
        let (sent, rate) = rerun(reruns, true);
        let renewed = sent.iter().filter(|it| it.looks.len() > 1).count();
        assert!(renewed > 2000, "no backlog: {renewed} readings were renewed");
        for Sent { looks, .. } in sent {
            let is_fresh = looks[0] < 5000 && looks[looks.len() - 1] <= 1300;
            assert!(is_fresh && looks.len() <= 3, "{looks:?}");
        }
        assert!(reruns.tables < 12 || rate > DOZENS_RATE, "{rate}");
    }
}

#[test]
fn a_backlogs_new_files_are_looked_up_once_as_their_turn_nears() {
    for reruns in [ONE, DOZEN, Reruns { look_ms: 700, ..DOZEN }] {
        let (sent, rate) = rerun(reruns, false);
        assert!(sent.iter().filter(|it| !it.is_seen).count() < sent.len() / 20);
        for Sent { looks, .. } in sent.iter().filter(|it| it.is_seen) {
            assert!(matches!(looks[..], [age] if age < 5000 + reruns.look_ms), "{looks:?}");
        }
        assert!(reruns.tables < 12 || rate > DOZENS_RATE, "{rate}");
    }
}

#[test]
fn a_catalog_whose_turns_are_far_apart_looks_for_itself() {
    let reruns = Reruns { jobs: 4000, requests_per_minute: 30, ..ONE };
    let (sent, _) = rerun(reruns, false);
    assert_eq!(sent.iter().filter(|it| it.is_seen).count(), 0);
    let (sent, _) = rerun(reruns, true);
    assert!(sent.iter().all(|it| it.looks.len() == 1), "a reading was renewed");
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

#[test]
fn known_issue_a_file_that_is_lost_just_after_its_lookup_is_swapped_in() {
    let (mut world, _) = world();
    let is_lost = Rc::new(Cell::new(false));
    let loses = Rc::clone(&is_lost);
    world.on_request = Box::new(move |_, request| {
        if let RequestBody::Jobs { commits, .. } = &request.body {
            loses.update(|it| it || commits.iter().any(|it| it.job.bundle.0 == 400));
        }
    });
    world.is_missing = Box::new(move |key| is_lost.get() && key.contains("/fix.400000.0/"));
    world.submit(Ask::new("fix"));
    world.finish("fix");
    let held = &world.partitions("fix")[400].files[0];
    assert!((world.is_missing)(&held.key), "{held:?}");
}

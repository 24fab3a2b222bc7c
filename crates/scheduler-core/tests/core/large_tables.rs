//! A large table or a slow answer costs other users nothing.

use std::cell::RefCell;
use std::rc::Rc;

use itertools::Itertools;
use rebundle_model::catalog_link::{RequestBody, RequestId};
use rebundle_scheduler_core::Config;

use crate::harness::{Ask, World, id};

#[test]
fn a_large_rollback_is_sealed_as_the_catalog_settles_it_also_across_a_takeover() {
    let mut world = World::new(Config::default(), 4, 8, vec![1; 12_000]);
    world.submit(Ask::new("bad"));
    world.finish("bad");
    world.roll_back("undo", "bad").unwrap();
    let mut backlog = 0;
    for committed in [1000, 12_000] {
        world.until(|world| {
            backlog = backlog.max(world.scheduler.pressure(world.clock()).backlog);
            world.status("undo").counts.committed >= committed
        });
        world.take_over(0);
    }
    assert_eq!(backlog, 8000);
    assert_eq!(world.partitions("bad"), []);
}

/// The IDs of the control requests from now on.
fn watch_control(world: &mut World, are_lost: bool) -> Rc<RefCell<Vec<RequestId>>> {
    let sent = Rc::new(RefCell::new(Vec::new()));
    let seen = sent.clone();
    world.lose_request = Box::new(move |request| {
        let is_control = matches!(request.body, RequestBody::Control(_));
        sent.borrow_mut().extend(is_control.then_some(request.id));
        is_control && are_lost
    });
    seen
}

#[test]
fn an_unanswered_request_is_resent_under_its_own_id_and_ever_less_often() {
    let mut world = World::new(Config::default(), 1, 1, vec![1; 4]);
    let sent = watch_control(&mut world, true);
    world.describe(&Ask::new("run"));
    // At once, and after 2.5, 7.5, 17.5, 27.5 and 37.5 s.
    world.pass(40_000);
    assert_eq!(sent.borrow().iter().dedup_with_count().map(|it| it.0).collect_vec(), [6]);
}

#[test]
fn a_rollback_whose_check_takes_minutes_is_seldom_asked_about_and_delays_no_other_run() {
    let mut world = World::new(Config::default(), 4, 8, vec![1; 3000]);
    world.submit(Ask::new("bad"));
    world.finish("bad");
    let small_run = |world: &mut World, run| {
        world.pass(20_000);
        let began = world.now;
        world.submit(Ask::new(run).by("bob").only(0..20));
        world.finish(run);
        world.now - began
    };
    let alone = small_run(&mut world, "alone");
    world.long_read_ms = 120_000;
    let rollback = world.send_rollback("undo", "bad");
    assert!(small_run(&mut world, "beside") <= alone + 25);
    let sent = watch_control(&mut world, false);
    world.pass(60_000);
    assert!(!world.is_answered(rollback));
    assert!(sent.borrow().len() < 35, "{}", sent.borrow().len());
    world.status_answer(rollback).unwrap();
    world.finish("undo");
    assert_eq!(world.partitions("bad"), []);
}

#[test]
fn a_large_rerun_is_accepted_at_once_and_starts_with_its_first_page_of_digests() {
    let mut world = World::new(Config::default(), 4, 8, vec![1; 3000]);
    world.submit(Ask::new("first"));
    world.finish("first");
    world.long_read_ms = 5000;
    world.leases.clear();
    let began = world.now;
    world.submit(Ask::new("again").table("first"));
    assert!(world.now - began < 200);
    world.finish("again");
    assert!(world.leases[0].0 >= began + 5000);
}

#[test]
fn a_large_run_is_leased_before_it_has_weighed_all_its_bundles_and_its_costliest_soon_after() {
    let mut rows = vec![1; 40_000];
    rows[39_999] = 1000;
    let mut world = World::new(Config::default(), 1, 1, rows);
    world.submit(Ask::new("large"));
    world.until(|world| world.leases.len() >= 20);
    let costliest = world.leases.iter().position(|(_, task)| task.bundle.0 == 39_999);
    assert!(matches!(costliest, Some(1..)), "{costliest:?}");
}

#[test]
fn a_runs_map_gives_each_bundle_its_state_in_the_fewest_stretches() {
    let mut world = World::new(Config::default(), 4, 8, vec![1; 3000]);
    world.submit(Ask::new("fix"));
    for committed in [0, 1, 1000, 2000] {
        world.until(|world| world.status("fix").counts.committed >= committed);
        let map = world.scheduler.map(&id("fix")).unwrap();
        let each = map.iter().flat_map(|it| it.blocks.bundles().map(|at| (at, it.state)));
        assert!(each.eq(world.bundles("fix").iter().map(|it| (it.job.bundle, it.state))));
        assert!(map.iter().tuple_windows().all(|(a, b)| a.state != b.state));
    }
}

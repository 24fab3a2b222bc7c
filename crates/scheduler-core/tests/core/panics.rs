//! A run that makes the scheduler panic costs a few takeovers, and no other run.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::panic::{Location, resume_unwind};

use rebundle_model::RunId;
use rebundle_model::api::runs::RunState;
use rebundle_scheduler_core::Config;

use crate::harness::{Ask, World, id};

type Step = &'static Location<'static>;

thread_local! {
    static TAKEN: RefCell<BTreeSet<Step>> = RefCell::default();
    static POISONED: RefCell<Option<Step>> = RefCell::default();
}

fn poison(run: &RunId, step: Step) {
    if *run == id("bad") {
        TAKEN.with_borrow_mut(|it| it.insert(step));
        if POISONED.with_borrow(|it| *it == Some(step)) {
            resume_unwind(Box::new("an injected panic"));
        }
    }
}

/// Has `bad` panic whenever it takes that step, and requires runs before and after it to be done.
fn play(step: Option<Step>) -> World {
    POISONED.set(step);
    let config = Config { poison: Some(poison), ..Config::default() };
    let mut world = World::new(config, 2, 2, vec![100_000; 20]);
    world.panics_left = 4;
    world.submit(Ask::new("before").table("a"));
    let submit = world.prepare(&Ask::new("bad").table("b"));
    world.call(submit);
    world.pass(120_000);
    world.submit(Ask::new("after").table("c"));
    for run in ["before", "after"] {
        assert_eq!(world.wait(run).state, RunState::Done, "{step:?}");
    }
    world
}

#[test]
fn a_run_that_panics_at_any_of_its_steps_fails_or_is_parked_and_others_go_on() {
    play(None);
    let (mut failed, mut parked) = (0, 0);
    for step in TAKEN.take() {
        let mut world = play(Some(step));
        assert!(world.panics_left < 4, "{step}");
        parked += usize::from(world.panics_left == 0);
        let Some(status) = world.find("bad").filter(|it| it.state == RunState::Failed) else {
            continue;
        };
        assert_eq!(status.counts.committed as usize, world.partitions("b").len(), "{step}");
        if world.panics_left > 0 {
            failed += 1;
            POISONED.set(None);
            world.resume("bad").unwrap();
            assert_eq!(world.wait("bad").state, RunState::Done, "{step}");
        }
    }
    assert!(failed > 0 && parked > 0, "{failed} and {parked}");
}

#[test]
fn a_run_that_panics_in_dispatch_fails_and_those_that_share_its_tasks_are_done() {
    play(None);
    let leasing = TAKEN.take().into_iter().find(|it| it.file().ends_with("leases.rs")).unwrap();
    for runs in [["bad", "a", "b"], ["a", "bad", "b"], ["a", "b", "bad"]] {
        POISONED.set(Some(leasing));
        let config = Config { poison: Some(poison), ..Config::default() };
        let mut world = World::new(config, 0, 2, vec![100_000; 20]);
        world.panics_left = 4;
        for run in runs {
            world.submit(Ask::new(run).table(run));
        }
        world.add_worker(4);
        let ended = ["a", "b", "bad"].map(|run| world.wait(run).state);
        assert_eq!(ended, [RunState::Done, RunState::Done, RunState::Failed]);
        POISONED.set(None);
        world.resume("bad").unwrap();
        assert_eq!(world.wait("bad").state, RunState::Done);
    }
}

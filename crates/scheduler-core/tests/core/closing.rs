use rebundle_model::ProblemKind;
use rebundle_model::api::nodes::Faults;
use rebundle_model::api::runs::RunState;
use rebundle_scheduler_core::{CallId, Command, Config, Order, Rare};

use crate::harness::{Ask, World, failure, id};

/// The run `fix` has failed on one of its four bundles.
fn world() -> World {
    let mut world = World::new(Config::default(), 2, 2, vec![20_000; 4]);
    world.functions.fate = Box::new(|job, _| failure("bad").filter(|_| job.bundle.0 == 3));
    world.submit(Ask::new("fix"));
    assert_eq!(world.wait("fix").state, RunState::Failed);
    world
}

fn send(world: &mut World, order: Order) -> CallId {
    world.call(Command::Order { run: id("fix"), order, revision: 0 })
}

#[test]
fn a_closed_run_keeps_its_commits_frees_its_tables_and_cannot_be_resumed() {
    let mut world = world();
    assert!(!world.drops("logs") && !world.drops("fix"));
    let closed = world.close("fix").unwrap();
    assert_eq!((closed.state, closed.resumable), (RunState::Failed, false));
    assert_eq!(world.holders("fix"), ["fix"; 3]);
    assert!(world.drops("logs") && world.drops("fix"));

    world.take_over(0);
    assert_eq!(world.close("fix").unwrap(), closed);
    assert_eq!(world.resume("fix").unwrap_err().kind, ProblemKind::Conflict);
}

#[test]
fn no_copy_of_a_close_is_answered_before_the_catalog_has_let_go() {
    let mut world = world();
    world.lose_request = Box::new(|_| true);
    for _ in 0..2 {
        world.take_over(0);
        let copies = [Order::Close; 2].map(|order| send(&mut world, order));
        world.pass(20_000);
        assert!(!copies.iter().any(|call| world.is_answered(*call)));
        assert!(!world.status("fix").resumable && !world.drops("logs"));
    }
    let last = send(&mut world, Order::Close);
    world.lose_request = Box::new(|_| false);
    world.status_answer(last).unwrap();
    assert!(world.drops("logs"));
}

#[test]
fn a_run_is_not_closed_while_it_works_or_settles() {
    let mut world = world();
    world.set_faults(Faults { drop_reply: 1.0, ..Faults::NONE });
    world.submit(Ask::new("slow"));
    world.until(|world| world.status("slow").counts.unresolved > 0);
    assert!(world.close("slow").unwrap_err().hint.unwrap().contains("`rebundle cancel slow`"));
    world.cancel("slow").unwrap();
    assert!(world.close("slow").unwrap_err().hint.unwrap().contains("still settling"));

    world.set_faults(Faults::NONE);
    assert!(world.wait("slow").resumable, "a refused close leaves nothing behind");
    assert_eq!(world.close("slow").unwrap().state, RunState::Cancelled);
}

#[test]
fn a_late_close_does_not_end_a_run_that_was_resumed_even_if_it_has_failed_again() {
    let mut world = world();
    world.resume("fix").unwrap();
    world.wait("fix");
    world.take_over(0);
    assert_eq!(world.order("fix", Order::Close, 0).unwrap_err().kind, ProblemKind::Conflict);
    assert!(world.status("fix").resumable);
}

#[test]
fn of_a_close_and_a_resume_sent_together_only_the_first_acts() {
    for orders in [[Order::Close, Order::Resume], [Order::Resume, Order::Close]] {
        let mut world = world();
        let [first, second] = orders.map(|order| send(&mut world, order));
        world.status_answer(first).unwrap();
        assert_eq!(world.status_answer(second).unwrap_err().kind, ProblemKind::Conflict);
        assert_eq!(world.count(Rare::ClosedOnRequest) + world.count(Rare::Resumed), 1);
        assert_eq!(world.wait("fix").resumable, orders[0] == Order::Resume);
    }
}

use std::time::Duration;

use rebundle_model::ProblemKind;
use rebundle_model::api::nodes::Faults;
use rebundle_model::api::runs::{BundleState, ListQuery, RunState};
use rebundle_model::catalog_link::RequestBody;
use rebundle_scheduler_core::{Command, Config, Order, Rare, stored};

use crate::harness::{Ask, World, failure, id};

fn world() -> World {
    let config = Config { resume_window: Duration::from_secs(60), ..Config::default() };
    World::new(config, 2, 2, vec![20_000; 40])
}

#[test]
fn a_cancelled_run_ends_only_when_what_it_sealed_is_settled() {
    let mut world = world();
    world.set_faults(Faults { drop_reply: 1.0, ..Faults::NONE });
    world.submit(Ask::new("fix"));
    world.until(|world| world.status("fix").counts.unresolved > 0);
    world.cancel("fix").unwrap();
    let leases = world.leases.len();
    world.take_over(0);
    world.pass(20_000);
    assert_eq!((world.status("fix").state, world.leases.len()), (RunState::Running, leases));

    world.set_faults(Faults::NONE);
    let status = world.wait("fix");
    assert_eq!((status.state, status.resumable), (RunState::Cancelled, true));
    assert_eq!(status.counts.committed, world.partitions("fix").len() as u64);
    assert_eq!(status.counts.committed + status.counts.pending, 40);
    assert!(world.scheduler.bundles(&id("fix")).is_none(), "its bundles have left memory");
}

#[test]
fn a_resumed_run_keeps_its_place_and_redoes_no_committed_bundle() {
    let mut world = world();
    let seq = world.submit(Ask::new("fix")).seq;
    world.until(|world| world.status("fix").counts.committed >= 10);
    world.cancel("fix").unwrap();
    let left = world.wait("fix").counts.pending;
    world.take_over(0);
    world.leases.clear();
    assert_eq!(world.resume("fix").unwrap().seq, seq);
    world.finish("fix");
    assert_eq!((world.leases.len() as u64, world.status("fix").rows), (left, 40 * 20_000));
    assert_eq!(world.resume("fix").unwrap().state, RunState::Done);
}

#[test]
fn a_run_resumed_while_it_settles_just_goes_on() {
    let mut world = world();
    world.submit(Ask::new("fix"));
    world.lose_replies = 1;
    world.until(|world| world.status("fix").counts.committing > 0);
    assert_eq!(world.cancel("fix").unwrap().state, RunState::Running);
    world.resume("fix").unwrap();
    world.finish("fix");
}

#[test]
fn an_expired_run_cannot_be_resumed_even_if_its_close_was_never_answered() {
    let mut world = world();
    world.submit(Ask::new("fix"));
    world.cancel("fix").unwrap();
    world.lose_replies = u32::MAX;
    world.pass(61_000);
    world.take_over(0);
    assert_eq!(world.count(Rare::CloseRecovered), 1);
    assert_eq!(world.resume("fix").unwrap_err().kind, ProblemKind::Conflict);

    world.lose_replies = 0;
    world.until(|world| world.scheduler.runs(world.clock()).is_empty());
    let status = world.status("fix");
    assert_eq!((status.state, status.resumable), (RunState::Cancelled, false));
}

#[test]
fn done_does_not_wait_for_the_close_and_a_closed_run_costs_a_takeover_nothing() {
    let mut world = world();
    world.submit(Ask::new("fix"));
    world.lose_request = Box::new(|request| matches!(request.body, RequestBody::Control(_)));
    world.finish("fix");
    world.lose_request = Box::new(|_| false);
    world.until(|world| world.scheduler.runs(world.clock()).is_empty());
    assert!(world.records(stored::LIVE).iter().all(|(key, _)| !key.contains("fix")));
    let bundles = world.bundles("fix");
    assert_eq!(bundles.len(), 40);
    assert!(bundles.iter().all(|it| (it.state, it.rows) == (BundleState::Committed, Some(20_000))));
    assert_eq!(
        stored::list(Vec::new(), &world.records("history/"), ListQuery::default()).unwrap().len(),
        1
    );
}

#[test]
fn no_takeover_takes_back_a_committed_bundle_or_an_end() {
    for crash_at in (0..3000).step_by(37) {
        let mut world = world();
        world.write_ms = 90;
        world.submit(Ask::new("fix"));
        world.pass(crash_at);
        let before = world.status("fix");
        world.take_over(0);
        let after = world.status("fix");
        assert!(after.counts.committed >= before.counts.committed, "at {crash_at}");
        assert!(after.state.has_ended() || !before.state.has_ended(), "at {crash_at}");
        world.finish("fix");
        assert_eq!(world.status("fix").rows, 40 * 20_000);
    }
}

#[test]
fn a_late_copy_of_a_cancel_does_not_stop_a_run_that_was_resumed() {
    let mut world = world();
    let seen = world.submit(Ask::new("fix")).revision;
    let cancelled = world.order("fix", Order::Cancel, seen).unwrap();
    assert_eq!(world.order("fix", Order::Cancel, seen).unwrap(), cancelled);
    world.order("fix", Order::Resume, cancelled.revision).unwrap();
    world.take_over(0);
    assert_eq!(world.order("fix", Order::Cancel, seen).unwrap_err().kind, ProblemKind::Conflict);
    world.finish("fix");
    assert_eq!(world.order("fix", Order::Cancel, seen).unwrap().state, RunState::Done);
}

#[test]
fn a_late_resume_does_not_undo_a_cancel_even_of_a_run_that_had_stopped() {
    for had_stopped in [false, true] {
        let mut world = world();
        world.submit(Ask::new("fix"));
        if had_stopped {
            world.cancel("fix").unwrap();
        }
        let seen = world.status("fix").revision;
        world.order("fix", Order::Cancel, seen).unwrap();
        world.take_over(0);
        let late = world.order("fix", Order::Resume, seen);
        assert_eq!(late.unwrap_err().kind, ProblemKind::Conflict);
        assert_eq!(world.wait("fix").state, RunState::Cancelled);
    }
}

#[test]
fn a_repeated_resume_does_not_restart_a_run_that_has_failed_again() {
    let mut world = world();
    world.functions.fate = Box::new(|job, _| failure("bad").filter(|_| job.bundle.0 == 3));
    world.submit(Ask::new("fix"));
    let seen = world.wait("fix").revision;
    world.order("fix", Order::Resume, seen).unwrap();
    let failed = world.wait("fix");
    assert_eq!(world.order("fix", Order::Resume, seen).unwrap(), failed);
    assert_eq!(world.count(Rare::Resumed), 1);
}

#[test]
fn of_a_rollback_and_a_resume_that_cross_exactly_one_acts() {
    // The catalog refuses to roll back a run that has committed nothing.
    for has_committed in [false, true] {
        let mut world = world();
        world.submit(Ask::new("fix"));
        world.until(|world| !has_committed || world.status("fix").counts.committed > 0);
        world.cancel("fix").unwrap();
        let revision = world.wait("fix").revision;
        let undo = world.send_rollback("undo", "fix");
        world.until(|world| !world.records(&stored::spec_key(&id("undo"))).is_empty());
        let resume = world.call(Command::Order { run: id("fix"), order: Order::Resume, revision });
        let acted = [undo, resume].map(|call| world.status_answer(call).is_ok());
        assert_eq!(acted, [has_committed, !has_committed]);
    }
}

/// `fix` has stopped half way, and its rollback `undo` was cancelled in the queue.
fn with_a_cancelled_rollback() -> World {
    let config = Config { max_active: 1, ..Config::default() };
    let mut world = World::new(config, 2, 2, vec![20_000; 40]);
    world.submit(Ask::new("fix"));
    world.until(|world| world.status("fix").counts.committed > 0);
    world.cancel("fix").unwrap();
    assert!(world.wait("fix").resumable);
    world.submit(Ask::new("other"));
    assert_eq!(world.roll_back("undo", "fix").unwrap().state, RunState::Queued);
    assert_eq!(world.resume("fix").unwrap_err().kind, ProblemKind::Conflict);
    world.cancel("undo").unwrap();
    assert_eq!(world.wait("undo").counts.committed, 0);
    world.take_over(0);
    world
}

#[test]
fn a_rollback_that_was_cancelled_in_the_queue_leaves_its_run_resumable() {
    let mut world = with_a_cancelled_rollback();
    world.close("undo").unwrap();
    world.resume("fix").unwrap();
}

#[test]
fn of_a_stopped_run_and_its_cancelled_rollback_only_one_can_be_resumed() {
    for [first, second] in [["fix", "undo"], ["undo", "fix"]] {
        let mut world = with_a_cancelled_rollback();
        world.resume(first).unwrap();
        world.finish(first);
        assert_eq!(world.resume(second).unwrap_err().kind, ProblemKind::Conflict);

        let mut world = with_a_cancelled_rollback();
        let calls = [first, second].map(|run| {
            let revision = world.status(run).revision;
            world.call(Command::Order { run: id(run), order: Order::Resume, revision })
        });
        let acted = calls.map(|call| world.status_answer(call).is_ok());
        assert_ne!(acted[0], acted[1]);
    }
}

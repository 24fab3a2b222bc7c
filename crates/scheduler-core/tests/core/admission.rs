use rebundle_model::ProblemKind;
use rebundle_model::api::runs::{RunState, WaitingFor};
use rebundle_scheduler_core::{Config, Rare};

use crate::harness::scenes::dozen_names;
use crate::harness::{Ask, World};

fn positions<const N: usize>(world: &World, runs: [&str; N]) -> [Option<u64>; N] {
    runs.map(|run| world.status(run).queue_position)
}

#[test]
fn a_run_is_running_queued_or_refused_and_the_queue_survives_a_takeover() {
    let config = Config { max_active: 1, max_queued: 2, ..Config::default() };
    let mut world = World::new(config, 1, 1, vec![100_000; 5]);
    assert_eq!(world.submit(Ask::new("c")).state, RunState::Running);
    let second = world.submit(Ask::new("b"));
    assert_eq!((second.state, second.waiting_for), (RunState::Queued, Some(WaitingFor::Admission)));
    world.submit(Ask::new("a"));
    assert_eq!(world.try_submit(&Ask::new("extra")).unwrap_err().kind, ProblemKind::Overloaded);
    assert!(!world.store.keys().any(|key| key.contains("extra")));

    world.take_over(0);
    assert_eq!(positions(&world, ["c", "b", "a"]), [None, Some(1), Some(2)]);
    world.finish("c");
    assert_eq!(positions(&world, ["b", "a"]), [None, Some(1)]);
    world.finish("a");
}

#[test]
fn one_user_cannot_fill_the_queue_or_keep_others_at_its_end() {
    let config = Config { max_active: 1, max_per_user: 4, ..Config::default() };
    let mut world = World::new(config, 1, 1, vec![100_000; 50]);
    ["a", "b", "c"].into_iter().for_each(|run| _ = world.submit(Ask::new(run)));
    world.submit(Ask { priority: 1, ..Ask::new("urgent") });
    assert_eq!(world.try_submit(&Ask::new("d")).unwrap_err().kind, ProblemKind::Overloaded);
    world.submit(Ask::new("other").by("bo"));
    assert_eq!(positions(&world, ["other", "urgent", "b", "c"]), [1, 2, 3, 4].map(Some));
}

#[test]
fn a_queued_run_can_be_cancelled_without_ever_working() {
    let config = Config { max_active: 1, ..Config::default() };
    let mut world = World::new(config, 1, 1, vec![100_000; 5]);
    ["a", "b", "c"].into_iter().for_each(|run| _ = world.submit(Ask::new(run)));
    let status = world.cancel("b").unwrap();
    assert_eq!((status.state, status.counts.pending), (RunState::Cancelled, 5));
    assert_eq!(positions(&world, ["c"]), [Some(1)]);
}

#[test]
fn a_long_run_steps_aside_for_a_small_one_within_the_limit() {
    let config = Config { max_active: 12, ..Config::default() };
    let mut world = World::new(config, 2, 4, vec![10_000; 1200]);
    dozen_names().for_each(|run| _ = world.submit(Ask::new(&run)));
    world.submit(Ask::new("waiting"));
    let running = |world: &World| {
        let runs = world.scheduler.runs(world.clock());
        runs.iter().filter(|run| run.state == RunState::Running).count()
    };
    assert_eq!(world.submit(Ask::new("small").by("bo").only(0..20)).state, RunState::Running);
    assert_eq!((running(&world), world.count(Rare::GaveWayToSmallRun)), (12, 1));
    assert!(world.finish("small") < 3000);
    assert_eq!((running(&world), positions(&world, ["waiting"])), (12, [Some(1)]));
    dozen_names().for_each(|run| _ = world.finish(&run));
}

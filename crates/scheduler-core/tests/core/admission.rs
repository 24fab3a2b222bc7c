use rebundle_model::ProblemKind;
use rebundle_model::api::nodes::Faults;
use rebundle_model::api::runs::{RunState, WaitingFor};
use rebundle_model::plan::Splitting;
use rebundle_scheduler_core::{Config, Rare};

use crate::harness::scenes::{dozen_names, uneven};
use crate::harness::{Ask, ROW_BYTES, World, id};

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
fn a_resume_that_has_begun_keeps_the_queues_last_place_but_not_for_good() {
    let config = Config { max_active: 1, max_queued: 1, ..Config::default() };
    let mut world = World::new(config, 0, 1, vec![100_000; 5]);
    ["a", "b"].into_iter().for_each(|run| _ = world.submit(Ask::new(run)));
    for is_ordered in [true, false] {
        let revision = world.cancel("b").unwrap().revision;
        world.wait("b");
        assert!(world.scheduler.expect_resume(&id("b"), revision).unwrap().is_some());
        assert_eq!(world.try_submit(&Ask::new("c")).unwrap_err().kind, ProblemKind::Overloaded);
        if is_ordered {
            assert_eq!(world.resume("b").unwrap().state, RunState::Queued);
        }
    }
    world.pass(61_000);
    world.submit(Ask::new("d"));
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

#[test]
fn slots_do_not_idle_while_the_active_runs_end_and_others_are_queued() {
    let config = Config { max_active: 2, share_scans: false, ..Config::default() };
    let mut world = World::new(config, 50, 1, uneven(200, 200_000, 1));
    let runs = ["a", "b", "c", "d", "e"];
    runs.into_iter().for_each(|run| _ = world.submit(Ask::new(run).by(run)));
    let mut has_borrowed = false;
    while world.status("e").counts.pending > 0 {
        world.pass(10);
        let idle = world.scheduler.workers().iter().filter(|it| it.busy_slots == 0).count();
        assert!(idle == 0 || world.status("e").counts.pending == 0, "{idle} at {}", world.now);
        let statuses = runs.map(|run| world.status(run));
        assert!(statuses.iter().filter(|it| it.state == RunState::Running).count() <= 2);
        has_borrowed |= statuses
            .iter()
            .any(|it| it.queue_position.is_some() && it.rows + it.counts.running > 0);
    }
    assert!(has_borrowed);
    runs.into_iter().for_each(|run| _ = world.finish(run));
}

#[test]
fn no_more_runs_borrow_slots_than_there_are_places() {
    let config = Config { max_active: 2, ..Config::default() };
    let mut world = World::new(config, 50, 1, vec![6_000_000]);
    let runs = ["a", "b", "c", "d", "e"];
    runs.into_iter().for_each(|run| _ = world.submit(Ask::new(run).split(Splitting::Never)));
    for _ in 0..2 {
        world.pass(10_000);
        assert_eq!(runs.map(|run| world.status(run).counts.running), [1, 1, 1, 1, 0]);
        assert_eq!(positions(&world, runs), [None, None, Some(1), Some(2), Some(3)]);
        world.take_over(0);
    }
    runs.into_iter().for_each(|run| _ = world.finish(run));
    assert_eq!(world.leases.len(), 5);
}

#[test]
fn a_cancelled_run_neither_gains_nor_frees_a_place_while_it_settles() {
    use RunState::{Queued, Running};
    let config = Config { max_active: 1, ..Config::default() };
    let mut world = World::new(config, 0, 0, vec![20_000]);
    let runs = ["placed", "borrower", "last"];
    runs.into_iter().for_each(|run| _ = world.submit(Ask::new(run)));
    world.set_faults(Faults { drop_reply: 1.0, ..Faults::NONE });
    world.add_worker(4);
    world.until(|world| world.status("borrower").counts.unresolved > 0);
    let assert_states = |world: &mut World, states| {
        world.pass(1000);
        assert_eq!(runs.map(|run| world.status(run).state), states);
    };
    assert_states(&mut world, [Running, Queued, Queued]);
    world.cancel("borrower").unwrap();
    assert_states(&mut world, [Running, Running, Queued]);
    world.resume("borrower").unwrap();
    assert_states(&mut world, [Running, Queued, Queued]);
    world.cancel("placed").unwrap();
    assert_states(&mut world, [Running, Queued, Queued]);
    world.set_faults(Faults::NONE);
    runs.into_iter().for_each(|run| _ = world.finish(run));
}

#[test]
fn an_active_runs_hot_bundle_and_stalled_task_come_before_a_queued_run() {
    let time = |queued: bool, splitting, slowdown| {
        let config = Config { max_active: 1, ..Config::default() };
        let mut world = World::new(config, 8, 1, vec![20_000; 2000]);
        world.functions.cpu =
            Box::new(
                move |bundle| {
                    if bundle == 99 && splitting == Splitting::Rows { 200.0 } else { 1.0 }
                },
            );
        world.workers[2].slowdown = slowdown;
        world.submit(Ask::new("first").only(0..100).split(splitting));
        if queued {
            world.submit(Ask::new("second").only(100..2000));
        }
        world.finish("first")
    };
    for (splitting, slowdown) in [(Splitting::Rows, 1.0), (Splitting::Never, 1000.0)] {
        let [alone, ahead] = [false, true].map(|queued| time(queued, splitting, slowdown));
        assert!(ahead < alone + 1000, "{splitting:?}: {ahead} ms, and {alone} alone");
    }
}

#[test]
fn a_dozen_that_starts_on_borrowed_slots_reads_its_source_once() {
    let config = Config { max_active: 12, ..Config::default() };
    let mut world = World::new(config, 0, 0, vec![50_000; 100]);
    let second = || dozen_names().map(|run| format!("next-{run}"));
    dozen_names().chain(second()).for_each(|run| _ = world.submit(Ask::new(&run)));
    (0..4).for_each(|_| world.add_worker(2));
    second().for_each(|run| _ = world.finish(&run));
    assert_eq!(world.count(Rare::BorrowedIdleSlots), 12);
    let read: u64 = second().map(|run| world.status(&run).work.bytes_read).sum();
    assert!(read <= 100 * 50_000 * ROW_BYTES, "{read}");
}

#[test]
fn large_runs_begin_to_borrow_one_at_a_time() {
    let config = Config { max_active: 2, ..Config::default() };
    let mut world = World::new(config, 4, 1, vec![6_000_000; 20_000]);
    let ask = |run| Ask::new(run).split(Splitting::Never);
    ["a", "b"].into_iter().for_each(|run| _ = world.submit(ask(run).only(0..1)));
    // A bundle goes to its home, which may be any of them.
    let workers = world.scheduler.workers().into_iter().enumerate();
    workers.filter(|it| it.1.busy_slots == 0).for_each(|it| world.kill_worker(it.0));
    assert_eq!(world.scheduler.workers().iter().map(|it| it.busy_slots).sum::<u32>(), 2);
    ["c", "d"].into_iter().for_each(|run| _ = world.submit(ask(run)));
    world.add_worker(2);
    world.pass(1000);
    assert_eq!(["c", "d"].map(|run| world.status(run).counts.running), [2, 0]);
}

#[test]
fn runs_that_share_a_scan_take_no_place_from_those_that_cannot() {
    let config = Config { max_active: 2, max_riders: 3, ..Config::default() };
    let mut world = World::new(config, 0, 0, vec![1000; 100]);
    let whole = |run| Ask::new(run).split(Splitting::Never);
    let asks = [Ask::new("a"), Ask::new("b"), Ask::new("c"), whole("d"), whole("e")];
    for ask in asks.into_iter().chain(["f", "g"].map(Ask::new)) {
        world.submit(ask);
    }
    let runs = ["a", "b", "c", "d", "e", "f", "g"];
    for _ in 0..2 {
        assert_eq!(positions(&world, runs), [None, None, None, None, Some(1), None, Some(2)]);
        world.take_over(0);
    }
    world.add_worker(4);
    runs.into_iter().for_each(|run| _ = world.finish(run));
}

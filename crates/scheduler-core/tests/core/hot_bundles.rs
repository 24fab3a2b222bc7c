//! Hot bundles are leased in pieces, which keep neither the catalog nor a small run waiting.

use std::cell::Cell;

use itertools::Itertools;
use rebundle_model::BlockRange;
use rebundle_model::api::runs::RunState;
use rebundle_model::digest::Comparing;
use rebundle_model::plan::Splitting;
use rebundle_model::worker_link::Task;
use rebundle_scheduler_core::{Config, Rare};

use crate::harness::main_job::MainJob;
use crate::harness::{Ask, ROW_BYTES, World, failure};

const HOT: u64 = 30;
const PIECES: usize = 8;

/// Bundles of 50 MB and one of 2.1 GB, behind slow connections. There are no workers yet.
fn world(config: Config) -> World {
    let mut rows = vec![50_000; 80];
    rows[HOT as usize] = 2_100_000;
    let mut world = World::new(config, 0, 0, rows);
    world.functions.transfer_bytes = Box::new(|_| 2_000_000);
    world.functions.store_delay_ms = Box::new(|_| Some(10));
    world
}

fn run(world: &mut World, asks: &[Ask]) {
    asks.iter().for_each(|ask| _ = world.submit(ask.clone()));
    world.pass(5000);
    world.add_worker(12);
    asks.iter().for_each(|ask| _ = world.finish(&ask.run));
}

fn hot_tasks(world: &World) -> Vec<&Task> {
    world.leases.iter().map(|(_, task)| task).filter(|task| task.bundle.0 == HOT).collect()
}

#[test]
fn a_hot_bundle_goes_first_in_pieces_that_all_runs_share_and_the_others_stay_whole() {
    for splitting in [Splitting::Rows, Splitting::Blocks] {
        let mut world = world(Config::default());
        run(&mut world, &["a", "b", "c"].map(|run| Ask::new(run).split(splitting)));
        assert_eq!((hot_tasks(&world).len(), world.leases.len()), (PIECES, 79 + PIECES));
        assert!(world.leases[..PIECES].iter().all(|(_, task)| task.bundle.0 == HOT));
        assert!(world.leases.iter().all(|(_, task)| task.jobs.len() == 3));
        assert_eq!(world.bytes_read(), (79 * 50_000 + 2_100_000) * ROW_BYTES);
    }
}

#[test]
fn files_that_overlap_are_cut_by_rows_but_not_by_blocks_which_would_read_each_again() {
    let first = HOT * 1000;
    for (step, width, spans) in [(250, 251, [125, 125]), (0, 1000, [262_500, 1000])] {
        let mut world = world(Config::default());
        let blocks = |start: u64| BlockRange { start, end: (start + width).min(first + 1000) };
        world.import_in_files(HOT, &[0, 1, 2, 3].map(|file| blocks(first + file * step)));
        assert_eq!(first_spans(world), spans);
    }
}

#[test]
fn a_file_that_is_not_sorted_is_cut_by_rows_but_not_by_blocks() {
    let mut world = world(Config::default());
    world.import_shuffled(HOT);
    assert_eq!(first_spans(world), [262_500, 1000]);
}

/// Of the hot bundle, for a row-wise function and for one of whole blocks.
fn first_spans(mut world: World) -> [u64; 2] {
    run(&mut world, &[Ask::new("rows"), Ask::new("blocks").split(Splitting::Blocks)]);
    ["rows", "blocks"].map(|run| {
        let has_it = |task: &&Task| task.jobs.iter().any(|job| job.run.to_string() == run);
        hot_tasks(&world).into_iter().find(has_it).unwrap().span.len()
    })
}

#[test]
fn pieces_wait_for_large_runs_that_were_submitted_together_and_start_seconds_apart() {
    let mut rows = vec![50_000; 9000];
    rows[HOT as usize] = 2_100_000;
    let mut world = World::new(Config::default(), 8, 16, rows);
    for submit in ["a", "b", "c"].map(|run| world.prepare(&Ask::new(run))) {
        world.call(submit);
        world.pass(2000);
    }
    world.pass(3000);
    let sharers = hot_tasks(&world).iter().map(|task| task.jobs.len()).collect_vec();
    assert_eq!(sharers, [3; PIECES]);
}

#[test]
fn a_small_run_of_only_a_hot_bundle_has_it_in_pieces() {
    let mut world = world(Config::default());
    run(&mut world, &[Ask::new("a").split(Splitting::Blocks).only(HOT..HOT + 1)]);
    assert!(hot_tasks(&world)[..PIECES].iter().all(|task| task.span.len() == 125));
}

#[test]
fn a_large_bundle_stays_whole_among_its_like_or_if_it_is_little_of_a_slots_work() {
    for rows in [vec![900_000; 80], [vec![600_000], vec![50_000; 1000]].concat()] {
        let mut world = World::new(Config::default(), 1, 4, rows);
        world.submit(Ask::new("a").split(Splitting::Blocks));
        world.pass(1000);
        assert!(world.leases.iter().any(|(_, task)| task.bundle.0 == 0));
        assert!(world.leases.iter().all(|(_, task)| task.span.len() == 1000));
    }
}

#[test]
fn functions_that_need_a_hot_bundle_whole_go_first_and_leave_the_others_their_pieces() {
    let mut world = world(Config::default());
    let source = Ask { query: Some("copy".into()), ..Ask::new("source") };
    let asks = [Ask::new("a"), source, Ask::new("b"), Ask::new("never").split(Splitting::Never)];
    run(&mut world, &asks);
    let crew = |task: &Task| (task.jobs.iter().map(|it| &it.run).join(" "), task.span.len());
    let firsts = hot_tasks(&world).into_iter().map(crew).unique_by(|(runs, _)| runs.clone());
    let expected = [("a b".into(), 262_500), ("never".into(), 1), ("source".into(), 2_100_000)];
    assert_eq!(firsts.sorted().collect_vec(), expected);
    for ask in asks {
        let has_it = |task: &&Task| task.jobs.iter().any(|job| job.run.to_string() == ask.run);
        assert_eq!(world.leases.iter().map(|it| &it.1).find(has_it).unwrap().bundle.0, HOT);
    }
}

#[test]
fn pieces_that_fail_together_use_one_try_and_are_tried_again_as_they_were() {
    for (failures, state) in [(2 * PIECES, RunState::Done), (usize::MAX, RunState::Failed)] {
        let (mut world, left) = (world(Config::default()), Cell::new(failures));
        world.functions.fate = Box::new(move |job, _| {
            let fails = job.bundle.0 == HOT && left.replace(left.get().saturating_sub(1)) > 0;
            failure("boom").filter(|_| fails)
        });
        world.submit(Ask::new("a").split(Splitting::Blocks).only(HOT..HOT + 1));
        world.add_worker(PIECES);
        assert_eq!(world.wait("a").state, state);
        assert_eq!(hot_tasks(&world).iter().map(|task| task.span).sorted().dedup().count(), PIECES);
        assert_eq!(hot_tasks(&world).len(), 3 * PIECES);
    }
}

#[test]
fn a_rerun_finds_a_hot_bundle_unchanged_from_its_pieces_or_writes_them_all() {
    let mut world = world(Config { comparing: Comparing::DigestFirst, ..Config::default() });
    world.functions.row_digest = Some(1);
    run(&mut world, &[Ask::new("a")]);
    for (run, digest, unchanged, rounds) in [("same", 1, 80, 1), ("other", 2, 80, 2)] {
        world.leases.clear();
        world.functions.row_digest = Some(digest);
        world.submit(Ask::new(run).table("a"));
        world.finish(run);
        assert_eq!(world.count(Rare::SealedUnchanged), unchanged);
        assert_eq!(hot_tasks(&world).len(), rounds * PIECES);
    }
}

#[test]
fn pieces_that_could_fill_every_slot_or_the_window_do_not_starve_the_catalog() {
    for queue_ms in [300.0, 3000.0] {
        let job = MainJob {
            workers: 24,
            bundles: 7000,
            hot_every: 150,
            store_bytes_per_second: 10e9,
            queue_ms,
            gap_ms: 0,
            seed: 1,
        };
        let mut world = job.start();
        for second in 1..=16 {
            (0..10).for_each(|_| job.step(&mut world));
            let committed = world.status("run-0").counts.committed;
            assert!(committed + 600 >= 150 * second, "{committed} after {second} s");
        }
        let hot = world.leases.iter().filter(|(_, task)| job.is_hot(task.bundle.0));
        assert!(hot.count() >= 100);
    }
}

#[test]
fn a_small_run_gets_slots_and_room_while_pieces_fill_both() {
    let mut rows = vec![5000; 300];
    rows[100..140].fill(4_000_000);
    let mut world = World::new(Config::default(), 8, 8, rows);
    world.workers.iter_mut().for_each(|worker| worker.slowdown = 10.0);
    world.functions.streams = true;
    world.functions.store_delay_ms = Box::new(|_| Some(2000));
    world.submit(Ask::new("large").only(64..300));
    world.pass(3000);
    assert!(world.leases.iter().all(|(_, task)| (100..140).contains(&task.bundle.0)));
    assert!(world.scheduler.store_window_bytes().is_some());
    world.submit(Ask::new("small").by("bo").only(0..64));
    let ms = world.finish("small");
    assert!(ms < 5000, "{ms} ms");
}

#[test]
fn a_small_runs_stalled_task_is_backed_up_though_a_long_run_wants_every_slot() {
    let mut world = World::new(Config::default(), 2, 4, vec![20_000; 5000]);
    world.submit(Ask::new("large").only(20..5000));
    world.pass(2000);
    let is_first = Cell::new(true);
    world.functions.lead_in_ms =
        Box::new(move |bundle| if bundle == 7 && is_first.replace(false) { 80_000 } else { 0 });
    world.submit(Ask::new("small").by("bo").only(0..20));
    let ms = world.finish("small");
    assert!(ms < 6000 && world.count(Rare::Backup) == 1, "{ms} ms");
}

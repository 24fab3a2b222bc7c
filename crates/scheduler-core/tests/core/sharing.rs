use rebundle_model::api::nodes::Faults;
use rebundle_model::api::runs::RunState;
use rebundle_model::plan::Splitting;
use rebundle_model::worker_link::Ending;
use rebundle_scheduler_core::{Config, Rare};

use crate::harness::scenes::{dozen, dozen_checked_ahead, dozen_names, quick_dozen};
use crate::harness::{Ask, ROW_BYTES, World, failure};

fn three_runs() -> World {
    let mut world = World::new(Config::default(), 0, 0, vec![10_000; 100]);
    ["a", "b", "odd"].into_iter().for_each(|run| _ = world.submit(Ask::new(run)));
    world.pass(100);
    world.add_worker(4);
    world
}

#[test]
fn the_dozen_reads_its_source_little_more_than_once() {
    let (_, bytes) = dozen_checked_ahead(1500, 1);
    assert!(bytes < 1.3, "{bytes}");
    // The checks' own requests to a limited catalog spread the submits further.
    let (shared_ms, bytes) = dozen(true, 1500, 1);
    assert!(bytes < 1.45, "{bytes}");
    let (alone_ms, bytes) = dozen(false, 1500, 1);
    assert!(bytes >= 12.0 && alone_ms > 2 * shared_ms, "{bytes}, {alone_ms}, {shared_ms}");
}

#[test]
fn a_burst_of_submits_is_accepted_at_once_by_a_limited_catalog_and_little_is_read_twice() {
    for seed in 1..4 {
        let dozen = quick_dozen(450, Faults { seed, ..Faults::STANDARD });
        assert!(dozen.all_accepted < 700 && dozen.all_done < 5200, "{dozen:?}");
        assert!(dozen.bytes_read < 1.25, "{dozen:?}");
    }
}

#[test]
fn submits_that_do_not_overlap_wait_for_nothing_and_start_with_the_costliest_bundle() {
    let mut rows = vec![1000; 100];
    rows[50] = 40_000;
    let mut world = World::new(Config::default(), 1, 1, rows);
    for run in ["a", "b", "c", "d"] {
        let start = world.now;
        world.submit(Ask::new(run));
        assert!(world.now - start < 80, "{run} took {} ms", world.now - start);
        world.until(|world| !world.leases.is_empty());
    }
    assert_eq!(world.leases[0].1.bundle.0, 50);
}

#[test]
fn only_functions_that_can_be_cut_share_and_at_most_128_in_a_task() {
    let mut world =
        World::new(Config { max_active: 140, ..Config::default() }, 0, 0, vec![1000; 10]);
    (0..132).for_each(|run| _ = world.submit(Ask::new(&format!("r{run}"))));
    ["x", "y"].into_iter().for_each(|run| _ = world.submit(Ask::new(run).split(Splitting::Blocks)));
    ["m", "n"].into_iter().for_each(|run| _ = world.submit(Ask::new(run).split(Splitting::Never)));
    world.add_worker(2);
    world.pass(5000);
    let with = |jobs| world.leases.iter().filter(|(_, task)| task.jobs.len() == jobs).count();
    assert_eq!([with(128), with(6), with(1), world.leases.len()], [10, 10, 20, 40]);
    assert!(world.leases.iter().all(|(_, task)| task.by_blocks == (task.jobs.len() == 6)));
}

#[test]
fn runs_share_the_union_of_their_sources_once_one_of_them_links_those() {
    let mut world = World::new(Config::default(), 0, 0, vec![10_000; 20]);
    (1..).zip(["txs", "traces", "prices"]).for_each(|(at, name)| world.import_as(name, at));
    world.pass(100);
    let runs = [
        Ask::new("a"),
        Ask::new("b").reading("txs"),
        Ask::new("c").reading("traces"),
        Ask::new("d").reading("traces txs").split(Splitting::Blocks),
        Ask::new("e").reading("logs txs").split(Splitting::Blocks),
        Ask::new("apart").reading("prices"),
    ];
    runs.iter().for_each(|ask| _ = world.submit(ask.clone()));
    world.pass(100);
    world.add_worker(1);
    runs.iter().for_each(|ask| _ = world.finish(&ask.run));
    assert_eq!(world.bytes_read(), 4 * 20 * 10_000 * ROW_BYTES);
    let shapes = world.leases.iter().map(|(_, it)| (it.jobs.len(), it.inputs.len(), it.by_blocks));
    assert!(shapes.into_iter().all(|it| it == (5, 3, true) || it == (1, 1, false)));
}

#[test]
fn a_row_wise_job_keeps_counting_blocks_through_a_takeover_until_it_is_stuck_alone() {
    let mut world = World::new(Config::default(), 0, 0, vec![4_000_000]);
    world.submit(Ask::new("rows"));
    world.submit(Ask::new("blocks").split(Splitting::Blocks));
    world.pass(100);
    world.add_worker(1);
    world.pass(6000);
    world.cancel("blocks").unwrap();
    world.take_over(0);
    world.add_worker(1);
    world.until(|world| world.leases.len() == 2);
    let rest = &world.leases[1].1;
    assert!(rest.by_blocks && rest.span.start > 0 && rest.span.end == 1000, "{rest:?}");

    world.functions.fate = Box::new(|_, _| Some(Ending::Unshared));
    world.until(|world| world.leases.iter().any(|(_, task)| !task.by_blocks));
    world.functions.fate = Box::new(|_, _| None);
    // The harness checks that the files have each row once.
    world.finish("rows");
    assert!(world.leases.iter().any(|(_, task)| !task.by_blocks && task.span.start == 0));
}

#[test]
fn python_with_a_query_shares_only_whole_bundles() {
    let mut world = World::new(Config::default(), 0, 0, vec![4_000_000; 2]);
    world.submit(Ask::new("sql").split(Splitting::Blocks));
    world.add_worker(1);
    world.pass(6000);
    world.submit(Ask { query: Some("SELECT".into()), ..Ask::new("py").split(Splitting::Blocks) });
    world.take_over(0);
    world.add_worker(1);
    ["sql", "py"].into_iter().for_each(|run| _ = world.finish(run));
    let tasks = || world.leases.iter().map(|(_, task)| task);
    let python = || tasks().filter(|task| task.jobs.iter().any(|job| job.run.as_str() == "py"));
    assert!(tasks().any(|task| task.span.start > 0) && python().any(|task| task.jobs.len() == 2));
    // Unlike a slot, this worker reports parts of a bundle for it, whose rest is then leased.
    for bundle in [0, 1] {
        assert_eq!(python().find(|task| task.bundle.0 == bundle).unwrap().span.len(), 1000);
    }
}

#[test]
fn a_run_that_slows_the_others_goes_alone() {
    let mut world = three_runs();
    world.functions.fate =
        Box::new(|job, shared| (shared && job.run.as_str() == "odd").then_some(Ending::Unshared));
    ["a", "b", "odd"].into_iter().for_each(|run| _ = world.finish(run));
    assert_eq!(world.count(Rare::RunUnshared), 1);
    assert!(world.count(Rare::JobUnshared) <= 8);
    assert!(world.bundles("a").iter().all(|bundle| bundle.attempts == 1));
}

#[test]
fn a_run_that_kills_its_slot_fails_no_other() {
    let mut world = three_runs();
    world.config.max_failures = 1;
    world.take_over(0);
    world.functions.fate = Box::new(|job, shared| {
        failure("killed")
            .filter(|_| job.bundle.0 % 10 == 3 && (shared || job.run.as_str() == "odd"))
    });
    ["a", "b"].into_iter().for_each(|run| _ = world.finish(run));
    assert_eq!(world.wait("odd").counts.failed, 10);
}

#[test]
fn cancelling_one_run_leaves_the_others_tasks_alone() {
    let mut world = three_runs();
    world.pass(1000);
    world.cancel("odd").unwrap();
    ["a", "b"].into_iter().for_each(|run| _ = world.finish(run));
    assert_eq!((world.wait("odd").state, world.leases.len()), (RunState::Cancelled, 100));
}

#[test]
fn a_shared_task_is_split_and_backed_up_for_all_its_runs() {
    let mut world = World::new(Config::default(), 0, 0, vec![4_000_000]);
    ["a", "b"].into_iter().for_each(|run| _ = world.submit(Ask::new(run)));
    (0..4).for_each(|_| world.add_worker(1));
    world.pass(8000);
    world.config.lease *= 100;
    world.take_over(0);
    world.pass(100);
    world.pause_worker(1, true);
    assert!(world.finish("a").max(world.finish("b")) < 25_000);
    assert!(world.count(Rare::Backup) > 0 && world.count(Rare::Split) > 0);
    assert!(world.leases.iter().all(|(_, task)| task.jobs.len() == 2));
}

#[test]
fn bystanders_of_a_run_that_kills_every_slot_go_on_sharing() {
    let mut world = three_runs();
    world.functions.fate = Box::new(|job, shared| match job.run.as_str() {
        _ if shared && job.bundle.0 < 8 => Some(Ending::Unshared),
        "odd" => failure("killed"),
        _ => None,
    });
    ["a", "b"].into_iter().for_each(|run| _ = world.finish(run));
    assert_eq!(world.wait("odd").state, RunState::Failed);
    let together = world.leases.iter().filter(|(_, task)| task.jobs.len() == 2).count();
    assert!(together >= 75, "{together}");
}

#[test]
fn a_crowd_whose_slot_dies_is_tried_again_in_quarters() {
    let mut world = World::new(Config { max_active: 40, ..Config::default() }, 0, 0, vec![1000]);
    (0..40).for_each(|run| _ = world.submit(Ask::new(&format!("r{run}"))));
    let ended = std::cell::Cell::new(0);
    world.functions.fate =
        Box::new(move |_, _| (ended.replace(ended.get() + 1) < 40).then_some(Ending::Unshared));
    world.add_worker(1);
    (0..40).for_each(|run| _ = world.finish(&format!("r{run}")));
    let sharers: Vec<_> = world.leases.iter().map(|(_, task)| task.jobs.len()).collect();
    assert_eq!(sharers, [40, 10, 10, 10, 10]);
}

#[test]
fn jobs_that_must_go_alone_are_not_put_together_again_by_a_backup() {
    let config = Config { lease: Config::default().lease * 100, ..Config::default() };
    let mut world = World::new(config, 0, 0, vec![10_000]);
    ["a", "b"].into_iter().for_each(|run| _ = world.submit(Ask::new(run)));
    world.functions.fate = Box::new(|_, shared| shared.then_some(Ending::Unshared));
    world.pass(100);
    world.add_worker(1);
    world.until(|world| world.leases.len() == 1);
    world.pause_worker(0, true);
    world.add_worker(1);
    ["a", "b"].into_iter().for_each(|run| _ = world.finish(run));
    let sharers: Vec<_> = world.leases.iter().map(|(_, task)| task.jobs.len()).collect();
    assert_eq!(sharers, [2, 2, 1, 1]);
}

#[test]
fn runs_over_different_versions_share_the_bundles_whose_files_are_the_same() {
    let mut world = World::new(Config::default(), 0, 0, vec![10_000; 100]);
    for (bundle, run) in dozen_names().enumerate() {
        world.submit(Ask::new(&run));
        world.pass(100);
        world.import_again(bundle as u64);
    }
    world.add_worker(4);
    dozen_names().for_each(|run| _ = world.finish(&run));
    // Each of the first eleven bundles has an old file and a new one.
    assert_eq!(world.bytes_read(), 111 * 10_000 * ROW_BYTES);
    for (_, task) in &world.leases {
        for job in &task.jobs {
            let imports_seen: u64 = job.run.as_str()["run-".len()..].parse().unwrap();
            assert_eq!(task.inputs[0][0].etag != "etag", task.bundle.0 < imports_seen, "{job}");
        }
    }
}

//! Python `transform`s without a `SOURCE` share scans, but only of whole bundles.

use itertools::Itertools;
use rebundle_model::plan::Splitting;
use rebundle_model::worker_link::{Ending, Task};
use rebundle_scheduler_core::Config;

use crate::harness::{Ask, ROW_BYTES, World};

const RUNS: [&str; 4] = ["sql", "stateful", "stateless", "other"];

fn submitted(rows: Vec<u64>) -> World {
    let mut world = World::new(Config::default(), 0, 0, rows);
    let splittings = [Splitting::Rows, Splitting::Never, Splitting::Blocks, Splitting::Never];
    for (run, splitting) in RUNS.into_iter().zip(splittings) {
        world.submit(Ask { transforms_table: run != "sql", ..Ask::new(run).split(splitting) });
    }
    world.pass(100);
    world
}

/// The harness checks that the files have each row once.
fn finish(world: &mut World) -> Vec<Task> {
    RUNS.into_iter().for_each(|run| _ = world.finish(run));
    let tasks = world.leases.iter().map(|(_, task)| task.clone()).collect_vec();
    for task in tasks.iter().filter(|it| it.jobs.len() > 1) {
        assert!(task.by_blocks && task.span.len() == 1000, "{task:?}");
    }
    tasks
}

fn has(task: &Task, run: &str) -> bool {
    task.jobs.iter().any(|job| job.run.as_str() == run)
}

#[test]
fn they_share_with_each_other_and_with_sql_until_the_last_bundles() {
    let mut world = submitted(vec![10_000; 100]);
    world.add_worker(4);
    let tasks = finish(&mut world);
    assert!(world.bytes_read() < 120 * 10_000 * ROW_BYTES);
    let sizes = tasks.iter().map(|it| it.jobs.len()).collect_vec();
    assert!(sizes[0] == 4 && sizes[sizes.len() - 1] < 4, "{sizes:?}");
}

#[test]
fn a_few_bundles_are_spread_over_the_slots_instead() {
    let mut world = submitted(vec![10_000; 2]);
    world.add_worker(8);
    let is_spread = |task: &Task| RUNS[1..].iter().filter(|run| has(task, run)).count() < 2;
    assert!(finish(&mut world).iter().all(is_spread));
}

#[test]
fn sql_has_a_hot_bundle_to_itself() {
    let mut rows = vec![10_000; 200];
    rows[7] = 200_000;
    let mut world = submitted(rows);
    world.add_worker(2);
    let hot = finish(&mut world).into_iter().filter(|it| it.bundle.0 == 7).collect_vec();
    assert!(hot.iter().all(|it| it.jobs.len() == 1 || !has(it, "sql")));
    assert!(hot.iter().any(|it| it.jobs.len() == 3));
}

#[test]
fn costly_ones_hold_up_nobody() {
    let mut world = submitted(vec![10_000; 100]);
    world.functions.cpu = Box::new(|_| 100.0);
    world.add_worker(2);
    assert!(finish(&mut world).iter().filter(|it| it.jobs.len() > 1).count() < 10);
}

#[test]
fn one_that_leaves_its_company_is_leased_whole_and_alone_also_across_takeovers() {
    let mut world = submitted(vec![100_000; 30]);
    world.functions.fate =
        Box::new(|job, shared| (shared && job.run.as_str() == "other").then_some(Ending::Unshared));
    world.add_worker(2);
    for leases in [3, 9, 20] {
        world.until(|world| world.leases.len() >= leases);
        world.take_over(0);
    }
    let alone = finish(&mut world).into_iter().filter(|it| has(it, "other") && !it.by_blocks);
    assert_eq!(alone.map(|it| it.bundle).unique().count(), 30);
}

/// The tasks of three stateless ones, and of one that keeps state.
fn mostly_stateless(rows: Vec<u64>, store_delay_ms: u64) -> Vec<Task> {
    let mut world = World::new(Config::default(), 0, 0, rows);
    world.functions.store_delay_ms = Box::new(move |_| Some(store_delay_ms));
    let runs = ["stateful", "a", "b", "c"];
    for run in runs {
        let splitting = if run == "stateful" { Splitting::Never } else { Splitting::Blocks };
        world.submit(Ask { transforms_table: true, ..Ask::new(run).split(splitting) });
    }
    world.pass(1000);
    world.add_worker(4);
    runs.into_iter().for_each(|run| _ = world.finish(run));
    world.leases.iter().map(|(_, task)| task.clone()).collect()
}

#[test]
fn stateless_ones_share_a_bundle_that_would_evict_their_processes_only_on_a_slow_store() {
    let shared = |rows, store_delay_ms| {
        let tasks = mostly_stateless(vec![rows; 200], store_delay_ms);
        tasks.iter().filter(|it| it.jobs.len() > 1).count()
    };
    let (small, large, slow) = (shared(3000, 10), shared(20_000, 10), shared(20_000, 1000));
    assert!(small >= 190 && large == 0 && slow >= 180, "{small}, {large}, {slow}");
}

#[test]
fn those_that_read_a_bundle_apart_all_do_so_before_a_lighter_one() {
    let mut rows = vec![10_000; 50];
    rows[7] = 20_000;
    let tasks = mostly_stateless(rows, 10);
    assert_eq!(tasks[..4].iter().map(|it| it.bundle.0).collect_vec(), [7; 4]);
}

#[test]
fn on_a_slow_store_none_reads_alone_for_its_cost() {
    let mut world = submitted(vec![10_000; 100]);
    world.functions.cpu = Box::new(|_| 100.0);
    world.functions.store_delay_ms = Box::new(|_| Some(1000));
    world.add_worker(2);
    let shared = finish(&mut world).iter().filter(|it| it.jobs.len() > 1).count();
    assert!(shared >= 90, "{shared}");
}

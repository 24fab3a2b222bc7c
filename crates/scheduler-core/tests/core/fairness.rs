use rebundle_model::plan::Splitting;
use rebundle_scheduler_core::{Config, Rare};

use crate::harness::scenes::{dozen_names, own_small_run, small_run, uneven};
use crate::harness::{Ask, World};

#[test]
fn users_get_equal_slot_time_whatever_their_runs_and_tasks() {
    let mut rows = vec![5_000; 6000];
    rows.extend([200_000; 500]);
    let mut world = World::new(Config { share_scans: false, ..Config::default() }, 2, 4, rows);
    ["a", "b", "c"].into_iter().for_each(|run| _ = world.submit(Ask::new(run).only(6000..6500)));
    world.submit(Ask::new("other").by("bo").only(0..6000));
    world.pass(60_000);
    let [a, b, c, other] =
        ["a", "b", "c", "other"].map(|run| world.status(run).work.slot_ms as f64);
    assert!((0.9..1.1).contains(&((a + b + c) / other)), "{a} {b} {c} {other}");
    assert!(a.max(b).max(c) / a.min(b).min(c) < 1.2, "{a} {b} {c}");
}

#[test]
fn a_user_with_a_weight_gets_that_many_shares_without_waiting_for_long_tasks() {
    let weights = [("bo".parse().unwrap(), 7.try_into().unwrap())].into();
    let config = Config { share_scans: false, weights, ..Config::default() };
    let mut world = World::new(config, 2, 4, vec![3_000_000; 80]);
    world.submit(Ask::new("usual"));
    world.pass(3000);
    world.submit(Ask::new("urgent").by("bo"));
    assert!(world.until(|world| world.status("urgent").counts.running == 7) < 2000);
    world.pass(100_000);
    assert_eq!(["usual", "urgent"].map(|run| world.status(run).counts.running), [1, 7]);
}

#[test]
fn a_users_urgent_run_takes_the_slots_of_their_others() {
    let mut world = World::new(Config::default(), 2, 4, vec![3_000_000; 80]);
    world.import_as("txs", 1);
    world.pass(100);
    world.submit(Ask::new("slow").reading("txs").split(Splitting::Blocks));
    world.pass(3000);
    world.submit(Ask { priority: 5, ..Ask::new("urgent") });
    assert!(world.until(|world| world.status("urgent").counts.running == 8) < 2000);
    world.finish("urgent");
    assert_eq!(world.status("slow").counts.committed, 0);
    assert_eq!(world.status("slow").work.redone_ms, 0);
}

#[test]
fn less_urgent_runs_share_an_urgent_ones_reads_only_while_they_are_few() {
    for (others, sharers) in [(1, 2), (3, 1)] {
        let mut world = World::new(Config::default(), 2, 4, vec![3_000_000; 80]);
        (0..others).for_each(|run| _ = world.submit(Ask::new(&format!("slow-{run}"))));
        world.pass(3000);
        world.submit(Ask { priority: 5, ..Ask::new("urgent") });
        assert!(world.until(|world| world.status("urgent").counts.running == 8) < 2000);
        world.finish("urgent");
        let tasks = world.leases.iter().map(|(_, task)| &task.jobs);
        let urgent = tasks.filter(|jobs| jobs.iter().any(|job| job.run.as_str() == "urgent"));
        assert_eq!(urgent.map(Vec::len).max(), Some(sharers));
        for run in 0..others {
            assert_eq!(world.status(&format!("slow-{run}")).work.redone_ms, 0, "{others} others");
        }
    }
}

/// The mean share of 8 slots that have a task queued, over the next `ms`.
fn share_fetched_ahead(world: &mut World, ms: u64) -> f64 {
    let (before, taken_back) = (world.leases.len(), world.count(Rare::TakenBack));
    let mut queued = 0.0;
    for _ in 0..ms / 10 {
        world.pass(10);
        let running = world.scheduler.runs(world.clock()).into_iter().map(|run| run.counts.running);
        queued += running.sum::<u64>() as f64 / 8.0 - 1.0;
    }
    let wasted = world.count(Rare::TakenBack) - taken_back;
    assert!(wasted * 20 < (world.leases.len() - before) as u64, "{wasted} were taken back");
    queued / (ms / 10) as f64
}

#[test]
fn users_in_different_scans_all_fetch_ahead_and_get_equal_slot_time() {
    let config = Config { share_scans: false, ..Config::default() };
    let mut world = World::new(config, 2, 4, uneven(3000, 20_000, 1));
    let users = ["ada", "bo", "cy"];
    users.into_iter().for_each(|user| _ = world.submit(Ask::new(user).by(user)));
    world.pass(3000);
    let ahead = share_fetched_ahead(&mut world, 30_000);
    assert!(ahead > 0.9, "{ahead}");
    let [a, b, c] = users.map(|run| world.status(run).work.slot_ms as f64);
    assert!(a.max(b).max(c) / a.min(b).min(c) < 1.1, "{a} {b} {c}");
}

#[test]
fn more_small_runs_than_slots_do_not_take_back_each_others_tasks() {
    let mut world = World::new(Config::default(), 0, 0, vec![30_000; 32]);
    dozen_names().for_each(|run| _ = world.submit(Ask::new(&run)));
    world.pass(1000);
    world.add_worker(4);
    dozen_names().for_each(|run| _ = world.finish(&run));
    assert!(world.leases.len() <= 34, "{} tasks", world.leases.len());
}

#[test]
fn a_small_run_is_served_at_once_while_long_tasks_fill_every_slot() {
    let (idle, _) = small_run(None);
    for splitting in [Splitting::Rows, Splitting::Blocks, Splitting::Never] {
        for users in [1, 12] {
            let (busy, world) = small_run(Some((splitting, users)));
            assert!(busy <= 2 * idle + 5000, "{splitting:?}, {users} users: {busy} against {idle}");
            let first = world.leases.iter().find(|(_, task)| task.jobs[0].run.as_str() == "small");
            assert!(first.unwrap().0 - world.status("small").submitted_at.0 <= 2000);
        }
    }
}

#[test]
fn a_small_run_goes_ahead_of_its_users_long_ones_and_costs_them_only_its_work() {
    let (alone_ms, _) = own_small_run(false);
    let (dozen_ms, world) = own_small_run(true);
    let small = world.status("small");
    let took = small.ended_at.unwrap() - small.submitted_at;
    // Each of its bundles takes a second, and each of the dozen's tasks four.
    assert!(took.as_millis() < 2000, "{took:?}");
    assert!(dozen_ms < alone_ms + 1000, "{dozen_ms} ms, and {alone_ms} alone");
    assert!(world.partitions("small").iter().all(|partition| partition.files.len() == 1));
}

#[test]
fn a_small_run_gets_a_slot_from_tasks_that_some_of_their_sharers_have_left() {
    let mut rows = vec![20_000; 20];
    rows.extend([6_000_000; 1100]);
    for cancelled in [0, 6] {
        let mut world =
            World::new(Config { max_active: 12, ..Config::default() }, 2, 4, rows.clone());
        dozen_names().for_each(|run| _ = world.submit(Ask::new(&run).by(&run).only(20..1120)));
        // The first run's lone tasks end, and all twelve share the next.
        world.until(|world| dozen_names().all(|run| world.status(&run).counts.running == 8));
        dozen_names().take(cancelled).for_each(|run| _ = world.cancel(&run).unwrap());
        world.submit(Ask::new("small").by("bo").only(0..20));
        let took = world.finish("small");
        assert!(took < 8000, "{took} ms, with {cancelled} cancelled");
    }
}

#[test]
fn more_runs_than_slots_do_not_pre_empt_each_other() {
    // Runs that share their scans get more done. Either way, each is within a quarter of its due.
    for (share_scans, due) in [(true, 21..=35), (false, 9..=15)] {
        let mut world =
            World::new(Config { share_scans, ..Config::default() }, 1, 4, vec![1_000_000; 70]);
        let runs = ["a", "b", "c", "d", "e", "f", "g"];
        runs.into_iter()
            .for_each(|run| _ = world.submit(Ask::new(run).by(run).split(Splitting::Blocks)));
        world.pass(20_000);
        let settled_in = world.count(Rare::Preempted);
        world.pass(200_000);
        assert_eq!(world.count(Rare::Preempted), settled_in);
        let committed = runs.map(|run| world.status(run).counts.committed);
        assert!(committed.iter().all(|count| due.contains(count)), "{committed:?}");
    }
}

/// Bo's run has all four slots, in tasks that never get their first input.
fn with_every_slot_stuck(splitting: Splitting) -> World {
    let mut world = World::new(Config::default(), 1, 4, vec![5_000; 24]);
    world.import_as("txs", 1);
    world.functions.lead_in_ms = Box::new(|_| 7_200_000);
    world.submit(Ask::new("stuck").by("bo").split(splitting));
    world.pass(10_000);
    world
}

#[test]
fn a_run_whose_tasks_are_stuck_keeps_no_other_from_a_slot_in_its_scan_or_outside() {
    for splitting in [Splitting::Rows, Splitting::Blocks, Splitting::Never] {
        for (user, table) in [("ada", "logs"), ("bo", "logs"), ("ada", "txs")] {
            let mut world = with_every_slot_stuck(splitting);
            world.functions.lead_in_ms = Box::new(|_| 0);
            world.submit(Ask::new("sound").by(user).reading(table));
            world.pass(15_000);
            let committed = world.status("sound").counts.committed;
            assert_eq!(committed, 24, "{splitting:?}, {user}, {table}");
        }
    }
}

#[test]
fn stuck_tasks_give_way_however_often_they_have_and_the_oldest_is_left_to_end() {
    let mut world = World::new(Config::default(), 1, 4, vec![5_000; 8]);
    world.import_as("txs", 1);
    world.functions.lead_in_ms = Box::new(|bundle| if bundle < 4 { 600_000 } else { 0 });
    world.submit(Ask::new("slow").by("bo").only(0..4).split(Splitting::Never));
    for round in 0..15 {
        world.pass(20_000);
        let run = format!("sound-{round}");
        world.submit(Ask::new(&run).reading("txs").only(4..8));
        world.pass(15_000);
        assert_eq!(world.status(&run).counts.committed, 4, "{run}");
    }
    world.pass(100_000);
    assert!(world.status("slow").counts.committed > 0);
}

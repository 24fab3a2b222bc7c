use std::cell::Cell;

use rebundle_model::BundleId;
use rebundle_model::api::runs::{RunState, WaitingFor};
use rebundle_model::worker_link::{Ending, Failure, Report, ToScheduler};
use rebundle_scheduler_core::{Config, Rare, stored};

use crate::harness::{Ask, World, failure, id};

fn world(rows: Vec<u64>) -> World {
    World::new(Config::default(), 2, 2, rows)
}

#[test]
fn a_bundle_fails_after_its_retries_while_the_others_land_and_a_resume_tries_it_again() {
    let mut world = world(vec![10_000; 20]);
    world.functions.fate = Box::new(|job, _| failure("boom").filter(|_| job.bundle.0 == 7));
    world.submit(Ask::new("fix"));
    let status = world.wait("fix");
    assert_eq!((status.state, status.counts.committed), (RunState::Failed, 19));
    assert_eq!(status.errors[0].bundles, [BundleId(7)].into_iter().collect());
    assert_eq!(world.bundles("fix")[7].attempts, 3);

    world.functions.fate = Box::new(|_, _| None);
    world.resume("fix").unwrap();
    world.finish("fix");
    assert_eq!((world.leases.len(), world.status("fix").errors.len()), (23, 0));
}

#[test]
fn a_function_that_fails_wherever_it_has_rows_stops_early_with_one_error() {
    let mut world = world((0..5000).map(|bundle| bundle % 2 * 10_000).collect());
    world.functions.fate = Box::new(|job, _| failure("boom").filter(|_| job.bundle.0 % 2 == 1));
    world.submit(Ask::new("fix"));
    let status = world.wait("fix");
    assert_eq!((status.state, status.errors.len()), (RunState::Failed, 1));
    assert!(world.leases.len() < 100, "{} leases", world.leases.len());
}

#[test]
fn failing_on_all_the_costliest_bundles_does_not_stop_the_rest() {
    let mut world = world((0..300).map(|bundle| if bundle < 60 { 40_000 } else { 1000 }).collect());
    world.functions.fate =
        Box::new(|job, _| failure("out of memory").filter(|_| job.bundle.0 < 60));
    world.submit(Ask::new("fix"));
    let counts = world.wait("fix").counts;
    assert_eq!((counts.committed, counts.failed, world.count(Rare::StoppedEarly)), (240, 60, 0));
}

#[test]
fn a_failing_store_only_delays_a_run_and_is_not_hammered() {
    let mut world = world(vec![100; 8]);
    world.functions.fate = Box::new(|_, _| Some(Ending::Released));
    world.submit(Ask::new("fix"));
    world.pass(59_000);
    world.until(|world| world.status("fix").counts.running > 0);
    world.pass(100);
    assert_eq!(world.status("fix").waiting_for, Some(WaitingFor::Store));
    assert!(world.leases.len() < 200, "{} leases", world.leases.len());
    world.functions.fate = Box::new(|_, _| None);
    world.finish("fix");
}

fn unfit() -> Option<Ending> {
    Some(Ending::Unfit(Failure { cause: "no interpreter".into(), detail: None }))
}

#[test]
fn one_bad_worker_fails_no_bundle_whether_or_not_it_knows_the_fault_as_its_own() {
    for defect in [unfit(), failure("the store refused its keys")] {
        let mut world = world(vec![100_000; 40]);
        (world.workers[0].defect, world.workers[0].slowdown) = (defect, 0.01);
        world.submit(Ask::new("fix"));
        world.finish("fix");
    }
}

#[test]
fn a_function_that_fills_the_disk_fails_without_long_rests_for_the_tasks_that_give_way() {
    let (mut world, ends) = (World::new(Config::default(), 1, 4, vec![100; 8]), Cell::new(0));
    world.functions.fate = Box::new(move |_, _| {
        ends.set(ends.get() + 1);
        if ends.get() % 4 == 0 { failure("half of the room") } else { unfit() }
    });
    world.submit(Ask::new("fix"));
    world.pass(120_000);
    let status = world.status("fix");
    assert_eq!((status.state, status.counts.failed), (RunState::Failed, 8));
}

#[test]
fn with_no_fit_worker_a_run_waits_and_says_why() {
    let mut world = world(vec![100; 8]);
    world.functions.fate = Box::new(|_, _| unfit());
    world.submit(Ask::new("fix"));
    world.pass(300_000);
    assert_eq!(world.status("fix").waiting_for, Some(WaitingFor::FitWorker));
    assert!(world.leases.len() < 200, "{} leases", world.leases.len());
    let logs = stored::logs(&world.records(&stored::logs_prefix(&id("fix")))).unwrap();
    assert!(logs.entries.len() == 2 && logs.entries[0].text.contains("no interpreter"));
    world.functions.fate = Box::new(|_, _| None);
    world.finish("fix");
}

#[test]
fn what_a_function_prints_is_kept_up_to_a_cap() {
    let mut world = world(vec![1_000_000]);
    world.submit(Ask::new("fix"));
    let output = Report::Output { job: id("fix.0.0"), text: "é".repeat(50_000) };
    world.workers[0].outbox.extend(vec![ToScheduler::Report(output); 30]);
    world.finish("fix");
    let logs = stored::logs(&world.records(&stored::logs_prefix(&id("fix")))).unwrap();
    let kept: usize = logs.entries.iter().map(|entry| entry.text.len()).sum();
    assert!((1_000_000..=1 << 20).contains(&kept));
    assert_eq!(kept as u64 + logs.dropped_bytes, 3_000_000);
}

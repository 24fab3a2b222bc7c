//! An unfinished run of an older meaning goes on only if its committed bundles come out the same.

use rebundle_model::api::nodes::Faults;
use rebundle_model::api::runs::RunState;
use rebundle_model::plan::Dialect;
use rebundle_scheduler_core::Config;

use crate::harness::{Ask, World, failure};

/// Takes over in the middle of the run `old`, with jobs in every stage. Its rows had the digest 1 or
/// none, and now have `digest_now`.
fn upgraded(had_digests: bool, digest_now: u128, seed: u64) -> World {
    let mut world =
        World::new(Config::default(), 2, 2, [vec![2_000_000], vec![50_000; 79]].concat());
    world.functions.row_digest = had_digests.then_some(1);
    world.set_faults(Faults { seed, ..Faults::STANDARD });
    world.submit(Ask::new("old"));
    world.until(|world| world.status("old").counts.committed >= 20);
    (0..2).for_each(|worker| world.kill_worker(worker));
    let meaning = format!(r#""meaning":{},"#, Dialect::Default.meaning());
    let spec = world.store.get_mut("run/old/spec").unwrap();
    *spec = String::from_utf8_lossy(spec).replace(&meaning, "").into_bytes();
    world.take_over(0);
    world.functions.row_digest = Some(digest_now);
    world.leases.clear();
    (0..2).for_each(|_| world.add_worker(2));
    world
}

/// Those that were sealed or committed before the upgrade.
fn old_bundles(world: &World) -> u64 {
    let counts = world.status("old").counts;
    assert!(counts.pending > 0);
    counts.committed + counts.unresolved
}

#[test]
fn a_run_whose_rows_are_the_same_goes_on_without_its_partial_results() {
    for (seed, had_digests) in (0..10).zip([true, false].into_iter().cycle()) {
        let mut world = upgraded(had_digests, 1, seed);
        let old = old_bundles(&world);
        // Each second takeover comes in the middle of the check.
        world.until(|world| world.leases.len() as u64 > seed * 5);
        world.take_over(0);
        world.finish("old");

        let tasks = Vec::from_iter(world.leases.iter().map(|(_, task)| task));
        let first_write = tasks.iter().position(|it| !it.only_digests(&it.jobs[0])).unwrap();
        let (checks, mut checked) = (&tasks[..first_write], 0);
        for partition in world.partitions(&world.status("old").table.to_string()) {
            let was_checked = checks.iter().any(|it| it.bundle == partition.job.bundle);
            assert!(partition.files.iter().all(|it| it.key.contains("/1-") == was_checked));
            checked += u64::from(was_checked);
        }
        assert_eq!(checked, old);
    }
}

#[test]
fn a_run_whose_rows_differ_or_fail_commits_no_more_however_often_it_is_resumed() {
    for (had_digests, fails) in [(true, false), (false, false), (true, true)] {
        let mut world = upgraded(had_digests, 2, 0);
        let old = old_bundles(&world);
        world.functions.fate = Box::new(move |_, _| failure("no such function").filter(|_| fails));
        for _ in 0..2 {
            let status = world.wait("old");
            assert_eq!(status.state, RunState::Failed);
            assert_eq!((status.counts.committed, status.counts.failed), (old, 80 - old));
            let cause =
                if fails { "now fails in blocks" } else { "now gives other rows in blocks" };
            assert!(status.errors[0].failure.cause.contains(cause), "{:?}", status.errors);
            world.resume("old").unwrap();
        }
        assert!(world.leases.iter().all(|(_, task)| task.only_digests(&task.jobs[0])));
    }
}

#[test]
fn a_run_that_is_cancelled_during_its_check_keeps_its_commits_and_is_checked_again() {
    let mut world = upgraded(false, 1, 0);
    let old = old_bundles(&world);
    world.until(|world| world.leases.len() > 8);
    assert_eq!(world.cancel("old").unwrap().counts.committed, old);
    let status = world.wait("old");
    assert_eq!((status.state, status.counts.committed), (RunState::Cancelled, old));
    world.resume("old").unwrap();
    world.finish("old");
}

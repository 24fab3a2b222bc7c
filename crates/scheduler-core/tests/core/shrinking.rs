use itertools::Itertools;
use rebundle_model::ProblemKind;
use rebundle_model::api::nodes::Faults;
use rebundle_model::api::runs::{RunState, RunStatus};
use rebundle_model::catalog_link::{Call, RequestBody};
use rebundle_scheduler_core::{Config, Rare};

use crate::harness::scenes::{dozen_names, uneven};
use crate::harness::{Ask, World, failure};

const ROWS: u64 = 10_000;

/// `t` has 40 full bundles, and any run but `good` has rows only in these.
fn world(keeps: impl Fn(u64) -> bool + 'static) -> World {
    let mut world = unfilled(keeps);
    world.submit(Ask::new("good").table("t"));
    world.finish("good");
    world
}

fn unfilled(keeps: impl Fn(u64) -> bool + 'static) -> World {
    let mut world = World::new(Config::default(), 2, 2, vec![ROWS; 40]);
    world.functions.gives_rows =
        Box::new(move |job| job.run.as_str() == "good" || keeps(job.bundle.0));
    world
}

#[track_caller]
fn assert_refused(world: &mut World, run: &str, rows: u64) {
    let RunStatus { state, counts, rows_before, rows_refused, resumable, .. } = world.wait(run);
    assert_eq!((state, counts.committed, resumable), (RunState::Failed, 0, false));
    assert_eq!((rows_before, rows_refused), (Some(40 * ROWS), Some(rows)));
    assert_eq!(world.holders("t"), vec!["good"; 40]);
}

#[test]
fn a_tenth_of_the_rows_is_refused_whichever_bundles_have_them_and_one_bundle_more_is_not() {
    for first in [0, 18, 35] {
        let mut refused = world(move |bundle| (first..first + 4).contains(&bundle));
        refused.submit(Ask::new("typo").table("t"));
        assert_refused(&mut refused, "typo", 4 * ROWS);
        assert_eq!(refused.resume("typo").unwrap_err().kind, ProblemKind::Conflict);

        let mut allowed = world(move |bundle| (first..first + 5).contains(&bundle));
        allowed.submit(Ask::new("narrow").table("t"));
        allowed.finish("narrow");
        assert_eq!(allowed.holders("t"), vec!["narrow"; 40]);
    }
}

#[test]
fn only_the_rows_in_the_runs_own_range_count() {
    let mut world = world(|bundle| bundle != 7);
    world.submit(Ask::new("one").table("t").only(6..7));
    world.finish("one");
    world.submit(Ask::new("none").table("t").only(7..8));
    assert_eq!(world.wait("none").rows_before, Some(ROWS));
    assert_eq!(world.status("none").rows_refused, Some(0));
    world.submit(Ask { allow_shrink: true, ..Ask::new("meant").table("t").only(7..8) });
    world.finish("meant");
    // There is nothing left to lose.
    world.submit(Ask::new("again").table("t").only(7..8));
    world.finish("again");
}

#[test]
fn held_back_bundles_outlast_a_takeover_and_a_cancel_and_are_not_computed_again() {
    for is_typo in [true, false] {
        let mut world = world(move |bundle| !is_typo && bundle >= 30);
        world.submit(Ask::new("r").table("t"));
        world.until(|world| world.status("r").held_back >= 8);
        world.take_over(100);
        world.until(|world| world.status("r").held_back >= 20);
        world.cancel("r").unwrap();
        assert_eq!(world.wait("r").state, RunState::Cancelled);
        assert_eq!(world.holders("t"), vec!["good"; 40]);

        world.take_over(100);
        let leases = world.leases.len();
        world.resume("r").unwrap();
        if is_typo {
            assert_refused(&mut world, "r", 0);
        } else {
            world.finish("r");
            assert_eq!(world.status("r").rows, 10 * ROWS);
        }
        let again: std::collections::BTreeSet<_> =
            world.leases[leases..].iter().map(|(_, task)| task.bundle).collect();
        assert!(again.len() <= 20, "{again:?}");
    }
}

#[test]
fn the_verdict_is_reached_after_a_takeover_that_lost_the_count() {
    let mut world = world(|_| false);
    world.lose_request = Box::new(|request| {
        matches!(&request.body, RequestBody::Control(calls)
            if calls.iter().any(|call| matches!(call, Call::Release { .. })))
    });
    world.submit(Ask::new("typo").table("t"));
    world.until(|world| world.status("typo").held_back == 40);
    world.pass(10_000);
    world.take_over(0);
    world.lose_request = Box::new(|_| false);
    assert_refused(&mut world, "typo", 0);
}

#[test]
fn failed_bundles_neither_release_the_emptied_ones_nor_end_the_run_for_good() {
    let mut world = world(|bundle| bundle >= 30);
    world.functions.fate = Box::new(|job, _| failure("flaky").filter(|_| job.bundle.0 >= 30));
    world.submit(Ask::new("r").table("t"));
    let status = world.wait("r");
    assert_eq!((status.counts.failed, status.rows_refused, status.resumable), (10, None, true));
    assert_eq!(world.holders("t"), vec!["good"; 40]);

    world.functions.fate = Box::new(|_, _| None);
    world.resume("r").unwrap();
    world.finish("r");
    assert_eq!(world.holders("t"), vec!["r"; 40]);
}

#[test]
fn rows_that_an_older_run_commits_after_the_open_are_guarded_too() {
    for max_active in [1, 16] {
        let mut world = unfilled(|_| false);
        world.config.max_active = max_active;
        world.take_over(0);
        world.submit(Ask::new("good").table("t"));
        assert_eq!(world.submit(Ask::new("typo").table("t")).rows_before, Some(0));
        world.finish("good");
        let status = world.wait("typo");
        assert_eq!((status.state, status.rows_refused), (RunState::Failed, Some(0)));
        assert_eq!(world.holders("t"), vec!["good"; 40]);
    }
}

#[test]
fn a_run_is_judged_by_the_rows_of_an_older_one_whose_commits_are_unresolved() {
    let mut world = unfilled(|bundle| bundle < 4);
    world.config.max_active = 1;
    world.take_over(0);
    world.set_faults(Faults { drop_reply: 1.0, ..Faults::default() });
    world.submit(Ask::new("good").table("t"));
    world.submit(Ask::new("typo").table("t"));
    world.until(|world| {
        let status = world.status("typo");
        status.counts.running == 0 && status.counts.pending == status.held_back
    });
    world.set_faults(Faults::default());
    assert_refused(&mut world, "typo", 4 * ROWS);
}

#[test]
fn a_run_that_is_ahead_of_an_older_one_is_judged_by_all_that_one_commits() {
    for first in [0, 18, 36] {
        let mut world = unfilled(move |bundle| (first..first + 3).contains(&bundle));
        world.submit(Ask::new("good").table("t"));
        world.submit(Ask::new("typo").table("t"));
        world.finish("good");
        let RunStatus { state, counts, rows_refused, .. } = world.wait("typo");
        assert_eq!((state, counts.committed, rows_refused), (RunState::Failed, 0, Some(3 * ROWS)));
        assert_eq!(world.holders("t"), vec!["good"; 40]);
    }
}

#[test]
fn bundles_that_a_newer_run_took_are_not_counted_as_lost() {
    let mut world = world(|_| true);
    world.submit(Ask::new("old").table("t"));
    world.cancel("old").unwrap();
    world.wait("old");
    world.submit(Ask::new("new").table("t").only(2..40));
    world.finish("new");
    world.resume("old").unwrap();
    world.finish("old");
    let status = world.status("old");
    assert_eq!((status.counts.committed, status.rows_before), (2, Some(2 * ROWS)));
    assert_eq!(world.count(Rare::GuardLiftedByCount), 1);
}

#[test]
fn the_guard_costs_a_rerun_of_the_dozen_no_time() {
    let time = |allow_shrink, seed| {
        let mut world = World::new(Config::default(), 2, 4, uneven(2000, 5000, seed));
        world.set_faults(Faults { seed, ..Faults::STANDARD });
        dozen_names().for_each(|run| _ = world.submit(Ask::new(&run)));
        dozen_names().for_each(|run| _ = world.finish(&run));
        let start = world.now;
        let again = |run: &str| Ask { allow_shrink, ..Ask::new(&format!("re{run}")).table(run) };
        dozen_names().for_each(|run| _ = world.submit(again(&run)));
        dozen_names().for_each(|run| _ = world.finish(&format!("re{run}")));
        world.now - start
    };
    let [guarded, free] =
        [false, true].map(|allow| (1..=3).map(|seed| time(allow, seed)).sum::<u64>());
    println!("{guarded} ms guarded, {free} ms not");
    assert!(guarded <= free + free / 100, "{guarded} ms against {free} ms");
}

#[test]
fn a_run_with_watched_bundles_commits_none_before_their_trial_whatever_stops_it() {
    for allow_shrink in [true, false] {
        let mut world = world(|bundle| bundle % 2 == 0);
        world.lose_request = Box::new(|request| {
            matches!(&request.body, RequestBody::Control(calls)
                if calls.iter().any(|call| matches!(call, Call::Try(_))))
        });
        world.submit(Ask { allow_shrink, watched: 30..36, ..Ask::new("r").table("t") });
        world.until(|world| world.status("r").held_back >= 8);
        world.take_over(100);
        world.until(|world| world.status("r").held_back >= 20);
        world.cancel("r").unwrap();
        world.wait("r");
        world.resume("r").unwrap();
        world.until(|world| world.status("r").held_back == 40);
        world.pass(10_000);
        world.take_over(0);
        world.pass(10_000);
        assert_eq!(world.holders("t"), vec!["good"; 40]);

        world.lose_request = Box::new(|_| false);
        world.finish("r");
        assert_eq!(world.holders("t"), vec!["r"; 40]);
    }
}

#[test]
fn watched_bundles_are_computed_first_and_the_run_commits_as_soon_as_they_pass() {
    let mut world = world(|_| true);
    let earlier = world.leases.len();
    world.submit(Ask { allow_shrink: true, watched: 30..36, ..Ask::new("r").table("t") });
    world.until(|world| world.status("r").counts.committed > 0);
    let leased = world.leases[earlier..].iter().map(|it| it.1.bundle.0);
    let mut leased = Vec::from_iter(leased.dedup());
    assert!(leased.len() < 40, "{leased:?}");
    leased.truncate(leased.iter().position(|it| !(30..36).contains(it)).unwrap_or(leased.len()));
    assert_eq!(Vec::from_iter(leased.into_iter().sorted().dedup()), Vec::from_iter(30..36));
    world.finish("r");
    assert_eq!(world.holders("t"), vec!["r"; 40]);
}

#[test]
fn a_large_rerun_commits_after_a_spot_check_unless_it_keeps_only_a_tenth() {
    const BUNDLES: u64 = 4100;
    let mut world = World::new(Config::default(), 2, 2, vec![ROWS; BUNDLES as usize]);
    world.functions.gives_rows =
        Box::new(|job| job.run.as_str() != "typo" || job.bundle.0 < BUNDLES / 10);
    world.submit(Ask::new("good").table("t"));
    world.finish("good");
    world.submit(Ask::new("typo").table("t"));
    let RunStatus { state, counts, .. } = world.wait("typo");
    assert_eq!((state, counts.committed), (RunState::Failed, 0));

    let before = world.count(Rare::HeldBack);
    world.submit(Ask::new("fix").table("t"));
    world.until(|world| world.status("fix").counts.committed > 0);
    let held_back = world.count(Rare::HeldBack) - before;
    assert!(held_back < BUNDLES / 30, "{held_back} were held back");
}

#[test]
fn a_released_run_is_judged_whole_again_if_an_older_one_fills_its_range_meanwhile() {
    // The newer run has rows in its first bundles, and for a sound one in its last too.
    for (last, is_sound) in [(40, false), (30, true)] {
        let mut world = unfilled(move |bundle| bundle < 2 || bundle >= last);
        world.submit(Ask::new("good").table("t"));
        world.cancel("good").unwrap();
        world.wait("good");
        world.submit(Ask::new("newer").table("t"));
        world.until(|world| world.status("newer").counts.committed > 0);
        world.cancel("newer").unwrap();
        let early = world.wait("newer").counts.committed;
        assert!(early < 20, "{early} were committed before the older run could fill the rest");
        world.resume("good").unwrap();
        world.finish("good");
        world.resume("newer").unwrap();
        let RunStatus { state, counts, .. } = world.wait("newer");
        let due = if is_sound { (RunState::Done, 40) } else { (RunState::Failed, early) };
        assert_eq!((state, counts.committed), due);
    }
}

#[test]
fn a_sound_run_is_not_stopped_by_an_older_one_that_resumes_during_its_release() {
    // The older run is still at work when the answer comes, or has ended.
    for late_ms in [700, 20_000] {
        let mut world = unfilled(|bundle| bundle == 0 || bundle >= 20);
        world.submit(Ask::new("good-start").table("t").only(0..1));
        world.finish("good-start");
        // It waits for no digests, which would come behind that answer.
        let older = Ask { rewrite: true, allow_shrink: true, priority: 1, ..Ask::new("good") };
        world.submit(older.table("t"));
        world.cancel("good").unwrap();
        world.wait("good");
        world.submit(Ask::new("newer").table("t"));
        world.pass(50);
        world.reply_ms = late_ms;
        world.until(|world| world.status("newer").held_back > 0);
        world.pass(50);
        world.reply_ms = 1;
        world.lose_request = Box::new(|it| matches!(it.body, RequestBody::Control(_)));
        world.resume("good").unwrap();
        world.pass(late_ms);
        world.lose_request = Box::new(|_| false);
        world.finish("newer");
        assert_eq!(world.holders("t"), vec!["newer"; 40]);
    }
}

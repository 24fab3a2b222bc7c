use std::cell::{Cell, RefCell};
use std::rc::Rc;

use rebundle_model::api::nodes::Faults;
use rebundle_model::api::runs::WaitingFor;
use rebundle_model::catalog_link::RequestBody;
use rebundle_scheduler_core::{Config, Rare};

use crate::harness::scenes::{SlowLookups, dozen_names, last_commit, many_commits, slow_lookups};
use crate::harness::{Ask, World};

fn committed(world: &World) -> u64 {
    dozen_names().map(|run| world.status(&run).counts.committed).sum()
}

#[test]
fn the_standard_catalog_settles_far_more_bundles_than_it_takes_requests() {
    let mut world = many_commits(Faults { seed: 1, ..Faults::STANDARD }, 3000, 8000);
    dozen_names().for_each(|run| _ = world.finish(&run));
    assert!(committed(&world) * 1000 / world.now >= 1400, "{} ms", world.now);
    let pressure = world.scheduler.pressure(world.clock());
    assert!(pressure.requests_refused * 20 < pressure.requests_sent, "{pressure:?}");
    assert!(dozen_names().all(|run| world.status(&run).work.p99_unresolved_ms < 15_000));
}

#[test]
fn the_standard_catalog_is_kept_at_its_limit_while_requests_wait_for_the_store() {
    let mut world = many_commits(Faults { seed: 1, ..Faults::STANDARD }, 15_000, 8000);
    world.lookup_ms = Box::new(|_, _| 400);
    world.pass(10_000);
    let before = committed(&world);
    world.pass(30_000);
    let per_second = (committed(&world) - before) / 30;
    assert!(per_second >= 2600, "{per_second}");
}

#[test]
fn a_saturated_catalog_is_not_asked_about_late_replies_but_is_about_lost_ones() {
    let late = Faults { drop_reply: 0.0, delay_reply: 0.1, seed: 1, ..Faults::STANDARD };
    let mut world = many_commits(late, 7000, 8000);
    world.pass(5000);
    let asks = Rc::new(Cell::new(0));
    let counter = Rc::clone(&asks);
    world.lose_request = Box::new(move |request| {
        if let RequestBody::Jobs { asks, .. } = &request.body {
            counter.update(|it| it + asks.len());
        }
        false
    });
    let before = world.count(Rare::SettledByLateReply);
    world.pass(8000);
    assert!(world.count(Rare::SettledByLateReply) > before);
    assert_eq!(asks.get(), 0);
    world.lose_replies = 2;
    world.pass(8000);
    assert!(asks.get() > 0);
}

#[test]
fn an_unknown_limit_is_found_and_hardly_passed() {
    for limit in [20, 60, 100, 150] {
        let faults = Faults { requests_per_minute: Some(limit), seed: 1, ..Faults::STANDARD };
        let mut world = many_commits(faults, u64::from(limit) * 60, u64::from(limit) * 4);
        world.pass(30_000);
        let paces = (0..100).filter_map(|_| {
            world.pass(1000);
            world.scheduler.pressure(world.clock()).requests_per_minute
        });
        let paces: Vec<f64> = paces.collect();
        // The pace is a sawtooth, so any one look at it says little.
        let found = paces.iter().sum::<f64>() / paces.len() as f64;
        assert!((0.75..1.25).contains(&(found / f64::from(limit))), "{found} for {limit}");
        dozen_names().for_each(|run| _ = world.finish(&run));
        let pressure = world.scheduler.pressure(world.clock());
        assert!(pressure.requests_refused * 20 < pressure.requests_sent, "{limit}: {pressure:?}");
    }
}

#[test]
fn lost_and_delayed_replies_are_not_taken_for_overload() {
    let faults = Faults { requests_per_minute: None, seed: 1, ..Faults::STANDARD };
    let mut world = many_commits(faults, 1000, 100);
    world.pass(100_000);
    assert!(dozen_names().any(|run| world.status(&run).work.ever_unresolved > 0));
    assert_eq!(world.scheduler.pressure(world.clock()).requests_per_minute, None);
}

#[test]
fn a_reply_lost_at_the_very_end_costs_a_few_hundred_milliseconds() {
    let time = |lost| {
        let mut world = World::new(Config::default(), 2, 4, vec![30_000; 400]);
        world.set_faults(Faults { requests_per_minute: Some(350), ..Faults::NONE });
        world.submit(Ask::new("fix"));
        world.until(|world| {
            let counts = world.status("fix").counts;
            counts.pending + counts.running == 0
        });
        world.lose_replies = lost;
        world.finish("fix")
    };
    assert!(time(0) < 15_200 && time(1) < time(0) + 300, "{} and {}", time(0), time(1));
}

#[test]
fn a_request_may_be_six_times_one_that_the_catalog_has_taken() {
    let mut world = World::new(Config::default(), 20, 4, vec![10; 2000]);
    world.catalog_write_ms = 400;
    let sizes = Rc::new(RefCell::new(Vec::new()));
    let noted = Rc::clone(&sizes);
    world.on_request = Box::new(move |_, request| {
        if let RequestBody::Jobs { commits, .. } = &request.body {
            noted.borrow_mut().push(commits.len());
        }
    });
    world.submit(Ask::new("fix"));
    world.finish("fix");
    assert_eq!(sizes.borrow()[..3], [1, 64, 384]);
}

#[test]
fn the_last_commits_of_a_small_run_do_not_wait_for_its_first() {
    let time = |lookup_ms: u64| {
        let mut world = World::new(Config::default(), 1, 2, vec![1000, 30_000]);
        world.lookup_ms = Box::new(move |_, _| lookup_ms);
        world.submit(Ask::new("small"));
        world.finish("small")
    };
    let one_lookup_more = time(180) - time(80);
    assert!(one_lookup_more < 150, "{one_lookup_more} ms");
}

#[test]
fn a_submit_gets_through_a_saturated_catalog() {
    let faults = Faults { requests_per_minute: Some(60), seed: 1, ..Faults::STANDARD };
    let mut world = many_commits(faults, 3000, 8000);
    world.pass(15_000);
    world.submit(Ask::new("small").by("bo").only(0..20));
    assert!(world.finish("small") < 10_000);
}

#[test]
fn a_limit_on_swaps_is_used_shared_and_foreseen() {
    let faults = Faults { jobs_per_minute: Some(350), seed: 1, ..Faults::STANDARD };
    let mut world = many_commits(faults, 300, 1000);
    world.pass(60_000);
    let (before, promised) = (committed(&world), world.status("run-5").seconds_left.unwrap());
    assert_eq!(world.status("run-5").waiting_for, Some(WaitingFor::Catalog));
    let promised_at = world.now;
    let each = |world: &World| -> Vec<_> {
        dozen_names().map(|run| world.status(&run).counts.committed).collect()
    };
    let head_starts = each(&world);
    world.pass(240_000);
    assert!(committed(&world) - before >= 4 * 315, "{}", committed(&world) - before);
    let counts: Vec<_> =
        each(&world).iter().zip(head_starts).map(|(now, then)| now - then).collect();
    assert!(counts.iter().max().unwrap() - counts.iter().min().unwrap() <= 3, "{counts:?}");
    assert!(world.scheduler.pressure(world.clock()).backlog < 400);

    world.finish("run-5");
    let took = (world.now - promised_at) as f64 / 1000.0;
    assert!((0.8..1.2).contains(&(promised / took)), "promised {promised}, took {took}");
}

#[test]
fn dispatch_stops_while_the_catalog_is_away() {
    let mut world = World::new(Config::default(), 2, 4, vec![1000; 5000]);
    world.submit(Ask::new("fix"));
    world.lose_request = Box::new(|_| true);
    world.pass(60_000);
    let status = world.status("fix");
    assert!(status.counts.pending > 4400, "{:?}", status.counts);
    assert_eq!(status.waiting_for, Some(WaitingFor::Catalog));
    world.lose_request = Box::new(|_| false);
    world.finish("fix");
}

#[test]
fn the_estimate_allows_for_the_costliest_going_first() {
    let rows = (0..2000).map(|bundle| if bundle % 100 == 0 { 400_000 } else { 10_000 }).collect();
    let mut world = World::new(Config::default(), 2, 2, rows);
    world.submit(Ask::new("fix"));
    world.pass(25_000);
    let promised = world.status("fix").seconds_left.unwrap();
    let took = (world.finish("fix") - 25_000) as f64 / 1000.0;
    assert!((0.8..1.2).contains(&(promised / took)), "promised {promised}, took {took}");
}

#[test]
fn runs_that_end_together_leave_the_catalog_slack_for_the_last() {
    let prompt = (0..5).filter(|seed| last_commit(*seed) < 100).count();
    assert!(prompt >= 4, "{prompt}");
}

#[test]
fn a_limit_that_appears_between_runs_leaves_few_jobs_unresolved() {
    let mut world = World::new(Config::default(), 2, 4, vec![100; 3000]);
    world.submit(Ask::new("free"));
    world.finish("free");
    world.set_faults(Faults { jobs_per_minute: Some(350), ..Faults::NONE });
    world.submit(Ask::new("limited").only(0..400));
    world.finish("limited");
    assert!(world.status("limited").work.longest_unresolved_ms < 15_000);
}

#[test]
fn a_catalog_that_waits_for_the_store_is_not_taken_for_a_limited_one() {
    let faults = Faults { requests_per_minute: None, seed: 1, ..Faults::STANDARD };
    let (per_second, world) = slow_lookups(SlowLookups::Tail, faults);
    assert!(per_second > 2500, "{per_second}");
    assert_eq!(world.scheduler.pressure(world.clock()).requests_per_minute, None);
}

#[test]
fn neither_a_saturated_store_nor_a_limit_behind_it_is_overloaded() {
    let (per_second, world) = slow_lookups(SlowLookups::Throughput, Faults::NONE);
    let unresolved: u64 = dozen_names().map(|run| world.status(&run).work.ever_unresolved).sum();
    // Only the eight requests that are in flight when the store first saturates may be overdue.
    assert!(per_second > 950 && unresolved <= 8 * 500, "{per_second}, {unresolved}");

    let faults = Faults { requests_per_minute: Some(60), seed: 1, ..Faults::STANDARD };
    let (_, world) = slow_lookups(SlowLookups::Tail, faults);
    let pressure = world.scheduler.pressure(world.clock());
    assert!(pressure.requests_refused * 20 < pressure.requests_sent, "{pressure:?}");
}

#[test]
fn jobs_of_many_files_never_make_a_request_that_the_link_cannot_carry() {
    // Each takes five minutes, and so has a file from each of 60 checkpoints. All end together.
    let mut world = World::new(Config::default(), 10, 60, vec![30_000_000; 600]);
    world.lose_request = Box::new(|request| {
        let RequestBody::Jobs { commits, .. } = &request.body else { return false };
        commits.iter().map(|commit| commit.manifest.files().len()).sum::<usize>() > 11_000
    });
    world.submit(Ask::new("slow"));
    world.pass(400_000);
    assert_eq!(world.status("slow").counts.committed, 600, "{:?}", world.status("slow").counts);
}

#[test]
fn status_tells_a_limit_on_swaps_from_a_store_that_fails_the_catalogs_lookups() {
    for (store_fails, cause) in [(false, WaitingFor::Catalog), (true, WaitingFor::Store)] {
        let mut world = World::new(Config::default(), 1, 4, vec![1000; 200]);
        world.lookups_fail = store_fails;
        world.set_faults(Faults { jobs_per_minute: (!store_fails).then_some(350), ..Faults::NONE });
        world.submit(Ask::new("held"));
        world.pass(5000);
        assert_eq!(world.status("held").waiting_for, Some(cause));
        world.lookups_fail = false;
        world.finish("held");
    }
}

#[test]
fn other_users_calls_take_no_turn_from_the_commits_of_a_saturated_catalog() {
    let limit = Faults { requests_per_minute: Some(350), ..Faults::NONE };
    let mut world = many_commits(limit, 7000, 8000);
    world.pass(4000);
    let (began, before) = (world.now, committed(&world));
    for turn in 0..8 {
        let run = format!("small-{turn}");
        world.submit(Ask::new(&run).by("bo").only(0..20));
        world.finish(&run);
    }
    let per_second = (committed(&world) - before) * 1000 / (world.now - began);
    assert!(per_second > 2700 && world.count(Rare::CallsRodeWithJobs) >= 8, "{per_second}");
}

#[test]
fn a_window_that_grew_under_no_limit_does_not_flood_the_catalog_of_a_later_run() {
    let mut world = World::new(Config::default(), 20, 4, vec![10; 24_000]);
    world.catalog_write_ms = 400;
    world.submit(Ask::new("free"));
    world.finish("free");
    assert!(world.scheduler.commit_window() > 20);
    world.pass(6000);
    world.set_faults(Faults { requests_per_minute: Some(350), ..Faults::NONE });
    world.submit(Ask::new("limited"));
    world.finish("limited");
    assert_eq!(world.scheduler.pressure(world.clock()).requests_refused, 0);
    assert_eq!(world.status("limited").work.ever_unresolved, 0);
}

#[test]
fn a_low_limit_is_used_in_full_after_a_refusal_and_forgotten_as_it_ends() {
    for limit in [6, 15, 30, 45] {
        let faults = Faults { requests_per_minute: Some(limit), seed: 1, ..Faults::STANDARD };
        let mut world = many_commits(Faults::NONE, 10_000, 4000);
        world.pass(1000);
        world.set_faults(faults);
        let pressure = |world: &World| world.scheduler.pressure(world.clock());
        world.pass(20_000);
        let before = pressure(&world);
        assert!(before.requests_refused > 0, "{limit}: {before:?}");
        world.pass(120_000);
        let after = pressure(&world);
        let sent = after.requests_sent - before.requests_sent;
        assert!(sent + 2 >= 2 * u64::from(limit), "{sent} in two minutes of {limit}");
        assert_eq!(after.requests_refused, before.requests_refused, "{limit}");

        world.set_faults(Faults::NONE);
        world.pass(60_000 / u64::from(limit) + 1000);
        assert!(pressure(&world).backlog < 1000, "{limit}: {:?}", pressure(&world));
    }
}

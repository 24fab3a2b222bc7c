use std::time::Duration;

use rebundle_model::BundleId;
use rebundle_model::api::nodes::Faults;
use rebundle_model::api::runs::{BundleState, RunState, WaitingFor};
use rebundle_model::job::MAX_GENERATIONS;
use rebundle_scheduler_core::{Config, Event, Rare};

use crate::harness::{Ask, World, id};

fn world(bundles: usize) -> World {
    World::new(Config::default(), 2, 2, vec![10_000; bundles])
}

#[test]
fn with_every_reply_lost_a_run_stays_unresolved_and_then_settles_under_the_same_jobs() {
    let mut world = world(8);
    world.set_faults(Faults { drop_reply: 1.0, ..Faults::NONE });
    world.submit(Ask::new("fix"));
    world.pass(30_000);
    let status = world.status("fix");
    assert_eq!((status.state, status.counts.unresolved), (RunState::Running, 8));
    assert_eq!(status.waiting_for, Some(WaitingFor::Catalog));

    world.set_faults(Faults::NONE);
    assert!(world.until(|world| world.status("fix").state == RunState::Done) < 3000);
    assert!(world.bundles("fix").iter().all(|it| it.job.generation == 0 && it.attempts == 1));
    let work = world.status("fix").work;
    assert!(work.ever_unresolved == 8 && work.p99_unresolved_ms > 25_000, "{work:?}");
}

#[test]
fn open_settles_nothing_so_the_same_commit_is_sent_again() {
    let mut world = world(1);
    world.submit(Ask::new("fix"));
    let mut is_first = true;
    world.lose_request = Box::new(move |_| std::mem::take(&mut is_first));
    world.until(|world| world.count(Rare::AskAnsweredOpen) == 1);
    let detail = world.scheduler.bundle(&id("fix"), BundleId(0)).unwrap().unwrap();
    assert_eq!((detail.status.state, detail.asks_sent), (BundleState::Unresolved, 1));
    world.finish("fix");
    assert_eq!((world.leases.len(), world.bundles("fix")[0].job.generation), (1, 0));
}

#[test]
fn a_lost_commit_is_sent_again_however_late_the_answers_come() {
    for seconds in [3, 20, 100] {
        let mut world = world(3);
        world.set_faults(Faults { drop_request: 1.0, ..Faults::NONE });
        world.submit(Ask::new("fix"));
        world.until(|world| world.status("fix").counts.unresolved == 3);
        world.set_faults(Faults {
            delay_reply: 1.0,
            delay: Duration::from_secs(seconds),
            ..Faults::NONE
        });
        world.finish("fix");
        assert!(world.bundles("fix").iter().all(|it| it.job.generation == 0 && it.attempts == 1));
    }
}

#[test]
fn a_closed_connection_or_a_takeover_makes_sent_commits_unresolved() {
    let breaks: [fn(&mut World); 2] = [|it| it.step(Event::CatalogDown), |it| it.take_over(0)];
    for cut in breaks {
        let mut world = world(1);
        world.submit(Ask::new("fix"));
        world.lose_replies = 1;
        world.until(|world| world.lose_replies == 0);
        assert_eq!(world.status("fix").counts.committing, 1);
        cut(&mut world);
        assert_eq!(world.status("fix").counts.unresolved, 1);
        world.step(Event::CatalogUp);
        world.finish("fix");
        assert_eq!(world.leases.len(), 1);
    }
}

#[test]
fn late_lost_and_doubled_messages_change_nothing_twice() {
    for seed in 0..20 {
        let mut world = world(200);
        world.set_faults(Faults {
            drop_reply: 0.2,
            delay_reply: 0.3,
            duplicate_reply: 0.3,
            drop_request: 0.2,
            delay_request: 0.3,
            duplicate_request: 0.3,
            seed,
            ..Faults::STANDARD
        });
        world.submit(Ask::new("fix"));
        world.finish("fix");
        assert_eq!((world.status("fix").rows, world.leases.len()), (200 * 10_000, 200));
        assert_eq!(world.scheduler.pressure(world.clock()).backlog, 0);
    }
}

#[test]
fn only_a_recorded_failure_starts_a_generation_and_generations_are_capped() {
    let mut world = world(3);
    world.is_missing = Box::new(|key| key.contains("/fix.0.0/") || key.contains("/fix.1000."));
    world.submit(Ask::new("fix"));
    let status = world.wait("fix");
    assert_eq!((status.state, status.counts.failed), (RunState::Failed, 1));
    let generations: Vec<_> = world.bundles("fix").iter().map(|it| it.job.generation).collect();
    assert_eq!(generations, [1, MAX_GENERATIONS - 1, 0]);
    let pressure = world.scheduler.pressure(world.clock());
    assert!(pressure.requests_sent < world.now / 200, "it spun: {pressure:?}");
    assert!(world.resume("fix").unwrap_err().message.contains("nothing left to try"));
    assert_eq!((world.wait("fix").state, world.alarms.len()), (RunState::Failed, 0));
}

#[test]
fn a_bundle_that_has_used_every_generation_says_that_resuming_cannot_help() {
    let mut world = world(1);
    world.is_missing = Box::new(|_| true);
    world.submit(Ask::new("fix"));
    let detail = world.wait("fix").errors.remove(0).failure.detail.unwrap();
    assert!(detail.contains("is missing") && detail.contains("only a new run"), "{detail}");
}

#[test]
fn a_bundle_counts_as_unresolved_once_through_takeovers_and_generations() {
    let mut world = world(8);
    world.is_missing = Box::new(|key| key.contains("/fix.0.0/"));
    world.set_faults(Faults { drop_reply: 1.0, ..Faults::NONE });
    world.submit(Ask::new("fix"));
    for _ in 0..2 {
        world.pass(30_000);
        world.take_over(0);
        assert_eq!(world.status("fix").work.ever_unresolved, 8);
    }
    world.set_faults(Faults::NONE);
    world.until(|world| world.count(Rare::NextGeneration) == 1);
    world.set_faults(Faults { drop_reply: 1.0, ..Faults::NONE });
    world.pass(30_000);
    world.take_over(0);
    assert_eq!(world.status("fix").counts.unresolved, 1);
    world.set_faults(Faults::NONE);
    assert_eq!(world.wait("fix").work.ever_unresolved, 8);
}

#[test]
fn a_takeover_wastes_no_work_on_the_next_generation() {
    let mut world = world(1);
    world.is_missing = Box::new(|key| key.contains("/fix.0.0/"));
    world.submit(Ask::new("fix"));
    world.write_ms = 5000;
    world.until(|world| world.count(Rare::NextGeneration) == 1);
    world.pass(1000);
    world.take_over(0);
    world.finish("fix");
    assert_eq!(world.leases.len(), 2, "one for each generation");
}

#[test]
fn an_older_run_skips_what_a_newer_one_has_committed() {
    let mut world = world(100);
    world.submit(Ask::new("old").table("swaps"));
    world.submit(Ask { priority: 1, ..Ask::new("new").table("swaps") });
    world.finish("new");
    world.finish("old");
    assert_eq!(world.holders("swaps"), vec!["new"; 100]);
    assert!(world.leases.len() < 125, "{} leases", world.leases.len());
}

#[test]
fn a_resumed_run_skips_what_a_newer_one_committed_meanwhile() {
    let mut world = world(100);
    world.submit(Ask::new("old").table("swaps"));
    world.cancel("old").unwrap();
    world.submit(Ask::new("new").table("swaps").only(0..90));
    world.finish("new");
    world.pass(1000);
    world.take_over(0);
    world.leases.clear();
    world.resume("old").unwrap();
    world.finish("old");
    assert_eq!((world.status("old").counts.superseded, world.leases.len()), (90, 10));
}

fn with_a_run_to_undo(bundles: usize) -> World {
    let mut world = world(bundles);
    for run in ["good", "bad"] {
        world.submit(Ask::new(run).table("swaps"));
        world.finish(run);
    }
    world
}

#[test]
fn each_resume_of_a_rollback_tries_its_failed_bundles_in_their_next_generation() {
    let mut world = with_a_run_to_undo(3);
    world.is_missing = Box::new(|key| key.contains("/good.0.") || key.contains("/good.1000."));
    world.roll_back("undo", "bad").unwrap();
    assert_eq!(world.wait("undo").counts.failed, 2);
    assert_eq!(world.holders("swaps"), ["bad", "bad", "undo"]);

    world.is_missing = Box::new(|key| key.contains("/good.0."));
    for _ in 1..MAX_GENERATIONS {
        world.resume("undo").unwrap();
        world.take_over(0);
        assert_eq!(world.wait("undo").counts.failed, 1);
    }
    let generations: Vec<_> = world.bundles("undo").iter().map(|it| it.job.generation).collect();
    assert_eq!(generations, [MAX_GENERATIONS - 1, 1, 0]);

    world.is_missing = Box::new(|_| false);
    assert!(world.resume("undo").unwrap_err().message.contains("nothing left to try"));
    world.roll_back("again", "bad").unwrap();
    world.finish("again");
    assert_eq!(world.holders("swaps"), ["again", "undo", "undo"]);
}

#[test]
fn many_missing_files_are_not_taken_for_a_limit_and_hold_up_no_other_run() {
    let mut world = with_a_run_to_undo(3000);
    world.is_missing = Box::new(|key| key.contains("/good."));
    let began = world.now;
    world.roll_back("undo", "bad").unwrap();
    world.pass(1000);
    world.submit(Ask::new("other").only(0..20));
    let other = world.finish("other");
    assert_eq!(world.wait("undo").counts.failed, 3000);
    let undo = world.now - began;
    assert!(other < 3000 && undo < 20_000, "they took {other} and {undo} ms");
}

#[test]
fn a_run_whose_listing_is_gone_settles_what_it_sealed_and_fails_the_rest() {
    let mut world = world(40);
    world.is_missing = Box::new(|key| key.contains("/fix.0.0/"));
    world.submit(Ask::new("fix"));
    world.until(|world| world.status("fix").counts.unresolved > 0);
    world.listing_is_gone = true;
    world.take_over(0);
    let status = world.wait("fix");
    assert_eq!(status.counts.committed + status.counts.failed, 40);
    assert!(status.errors[0].failure.cause.contains("`logs`"), "{status:#?}");
    assert_eq!(world.bundles("fix")[0].job.generation, 1);

    world.listing_is_gone = false;
    world.resume("fix").unwrap();
    world.finish("fix");
}

#[test]
fn a_recovered_run_waits_for_its_tables_digests() {
    let mut world = World::new(Default::default(), 1, 4, vec![1000; 3]);
    world.functions.row_digest = Some(1);
    world.submit(Ask::new("first").table("t"));
    world.finish("first");
    world.submit(Ask { allow_shrink: true, ..Ask::new("again").table("t") });
    world.reply_ms = 2000;
    world.take_over(0);
    assert_eq!(world.wait("again").unchanged, 3);
}

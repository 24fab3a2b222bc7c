use std::time::Duration;

use rebundle_catalog_core::faults::{Fate, FaultPlayer};
use rebundle_catalog_core::{Config, Edit};
use rebundle_model::api::nodes::Faults;
use rebundle_model::catalog_link::{
    Call, JobAnswer, MAX_CALLS_PER_REQUEST, ReplyBody, RequestBody, Rider,
};
use rebundle_model::{ProblemKind, Tick};

use crate::harness::{Harness, committed, id};

const NONE: Faults = Faults::NONE;

/// The open comes after the faults, which shows that they spare it.
fn playing(faults: Faults) -> Harness {
    let mut catalog = Harness::new();
    catalog.edit(Edit::SetFaults(faults)).unwrap();
    catalog.open("fix", "swaps", 0..100);
    catalog
}

#[test]
fn each_fault_of_the_link_has_its_effect_and_none_makes_two_swaps() {
    // The swaps and the answers: at once, and after the delay.
    let cases = [
        (Faults { drop_request: 1.0, ..NONE }, (0, 0), (0, 0)),
        (Faults { delay_request: 1.0, ..NONE }, (0, 0), (1, 1)),
        (Faults { duplicate_request: 1.0, ..NONE }, (1, 2), (1, 2)),
        (Faults { drop_reply: 1.0, ..NONE }, (1, 0), (1, 0)),
        (Faults { delay_reply: 1.0, ..NONE }, (1, 0), (1, 1)),
        (Faults { duplicate_reply: 1.0, ..NONE }, (1, 2), (1, 2)),
    ];
    for (faults, at_once, later) in cases {
        let mut catalog = playing(faults);
        catalog.restart();
        let commit = catalog.stage("fix.0.0", 5);
        catalog.send_jobs(&[commit], &[]);
        let seen = |catalog: &Harness| (catalog.table("swaps").version.0, catalog.replies.len());
        assert_eq!(seen(&catalog), at_once, "{faults:?}");
        catalog.wait(faults.delay);
        assert_eq!(seen(&catalog), later, "{faults:?}");
        assert!(catalog.job_answers().iter().all(|answer| *answer == committed(5)));
    }
}

#[test]
fn past_its_limit_the_catalog_answers_late_and_then_refuses_whatever_the_request() {
    let mut catalog = playing(Faults { requests_per_minute: Some(60), ..NONE });
    catalog.wait(Duration::from_secs(60));
    for _ in 0..5 {
        catalog.send(RequestBody::Control(vec![Call::Close(id("fix"))]));
    }
    let refused = |catalog: &Harness| -> Vec<bool> {
        catalog.replies.iter().map(|reply| *reply == ReplyBody::Overloaded).collect()
    };
    assert_eq!(refused(&catalog), [false, false, true]);
    catalog.wait(Duration::from_secs(2));
    assert_eq!(refused(&catalog), [false, false, true, false, false]);
}

#[test]
fn a_flood_gets_through_at_the_limit_and_a_sender_at_the_limit_never_waits() {
    let limited = || FaultPlayer::new(Faults { requests_per_minute: Some(350), ..NONE });
    let mut flooded = limited();
    let fates = (0..600_000).step_by(10).map(|now| flooded.request(Tick(now), true));
    let served = fates.filter(|fate| *fate != Fate::Overloaded).count();
    assert!((3500..3520).contains(&served), "{served}");

    let mut paced = limited();
    let mut fates = (0..600_000).step_by(172).map(|now| paced.request(Tick(now), true));
    assert!(fates.all(|fate| fate == Fate::After(vec![Duration::ZERO])));
}

#[test]
fn commits_past_the_swap_limit_wait_and_are_then_open_but_resends_are_free() {
    let mut catalog = playing(Faults { jobs_per_minute: Some(60), ..NONE });
    let commits: Vec<_> =
        (0..5).map(|n| catalog.stage(&format!("fix.{}.0", n * 1000), 1)).collect();
    for swaps in [3, 4, 5] {
        catalog.send_jobs(&commits, &[]);
        assert_eq!(catalog.job_answers(), []);
        catalog.wait(Duration::from_secs(1));
        let mut expected = vec![committed(1); swaps];
        expected.resize(5, JobAnswer::Deferred);
        assert_eq!(catalog.job_answers(), expected);
    }
}

#[test]
fn a_seed_chooses_the_faults() {
    let replies = |seed| {
        let mut player = FaultPlayer::new(Faults { seed, ..Faults::STANDARD });
        (0..10_000).map(|_| player.reply()).collect::<Vec<_>>()
    };
    assert!(replies(1) == replies(1) && replies(1) != replies(2));
    let dropped = replies(1).iter().filter(|copies| copies.is_empty()).count();
    assert!((150..250).contains(&dropped), "{dropped}");
}

#[test]
fn senseless_faults_are_refused_and_so_are_all_outside_testing() {
    let senseless = [
        Faults { drop_reply: 2.0, ..NONE },
        Faults { delay_request: f64::NAN, ..NONE },
        Faults { jobs_per_minute: Some(0), ..NONE },
        Faults { delay: Duration::MAX, ..NONE },
    ];
    for faults in senseless {
        let problem = Harness::new().edit(Edit::SetFaults(faults)).unwrap_err();
        assert_eq!(problem.kind, ProblemKind::Invalid);
    }

    let mut production = Harness::with(Config::default());
    assert!(production.edit(Edit::SetFaults(Faults::STANDARD)).is_err());
    production.state = playing(Faults { drop_reply: 1.0, ..NONE }).state;
    production.restart();
    assert_eq!(production.ask("fix.0.0"), JobAnswer::Open);
}

#[test]
fn calls_that_ride_with_jobs_share_their_turn_their_fate_and_their_limit() {
    let send = |catalog: &mut Harness, asks: usize| {
        let call = Call::Digests { run: id("fix"), from: rebundle_model::BundleId(0) };
        let rider = Some(Rider { id: catalog.fresh().0, calls: vec![call] });
        let (commits, asks) = (Vec::new(), vec![id("fix.0.0"); asks]);
        catalog.send(RequestBody::Jobs { commits, asks, seen: [].into(), rider });
        let told = catalog.replies.drain(..).map(|reply| match reply {
            ReplyBody::Control(answers) if answers[0].is_ok() => "calls",
            ReplyBody::Jobs(answers) if answers[0].1 == JobAnswer::Open => "jobs",
            ReplyBody::Control(_) | ReplyBody::Jobs(_) => "rejected",
            ReplyBody::Overloaded => "refused",
        });
        Vec::from_iter(told).join(" ")
    };
    let mut catalog = playing(Faults { requests_per_minute: Some(60), ..NONE });
    catalog.wait(Duration::from_secs(60));
    assert_eq!(send(&mut catalog, MAX_CALLS_PER_REQUEST), "rejected rejected");
    let told = [(); 5].map(|()| send(&mut catalog, MAX_CALLS_PER_REQUEST - 1));
    assert_eq!(told, ["calls jobs", "calls jobs", "", "", "refused refused"]);
    assert_eq!(send(&mut playing(Faults { drop_request: 1.0, ..NONE }), 1), "");
}

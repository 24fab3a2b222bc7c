//! Each turn of a choked catalog gets a full request, also while the store is slow.

use std::cell::RefCell;
use std::rc::Rc;

use rebundle_catalog_core::{Event, Peer};
use rebundle_model::api::nodes::Faults;
use rebundle_scheduler_core::Rare;

use crate::harness::Tail;
use crate::harness::reruns::Reruns;

/// It has 35 turns in 6 s.
const CHOKED: Faults = Faults { requests_per_minute: Some(350), ..Faults::NONE };

/// The catalog has been at its limit for some seconds, and has a backlog.
fn choked() -> Reruns {
    let mut job = Reruns::new(8000, 64, 8000);
    job.submit(CHOKED);
    job.world.pass(6000);
    job.take_traffic();
    job
}

#[test]
fn requests_go_on_leaving_while_a_write_of_the_catalog_is_slow() {
    let mut job = choked();
    job.world.hold_up_catalog_writes(3500);
    job.world.pass(6000);
    let traffic = job.take_traffic();
    assert!(traffic.commits >= 34 * 500, "{traffic:?}");
    assert_eq!((traffic.asks, traffic.unseen), (0, 0));
    assert_eq!(job.world.scheduler.pressure(job.world.clock()).requests_refused, 0);
}

#[test]
fn a_catalog_that_stays_silent_is_sent_few_requests_and_then_none_with_old_lookups() {
    let mut job = choked();
    job.world.hold_up_catalog_writes(12_000);
    job.world.pass(11_900);
    let traffic = job.take_traffic();
    assert!(traffic.requests <= 32, "{traffic:?}");
    job.world.pass(6100);
    let traffic = job.take_traffic();
    assert!(traffic.commits >= 34 * 500 && traffic.unseen == 0, "{traffic:?}");
}

#[test]
fn a_paused_catalog_that_refuses_what_has_piled_up_is_soon_at_its_limit_again() {
    let mut job = choked();
    let held = Rc::new(RefCell::new(Vec::new()));
    let holder = Rc::clone(&held);
    job.world.lose_request = Box::new(move |request| {
        holder.borrow_mut().push(request.clone());
        true
    });
    job.world.pass(5000);
    job.world.lose_request = Box::new(|_| false);
    held.take().into_iter().for_each(|it| job.world.step_catalog(Event::Request(Peer(1), it)));
    job.world.pass(4000);
    assert!(job.world.scheduler.pressure(job.world.clock()).requests_refused > 0);
    job.take_traffic();
    job.world.pass(6000);
    let traffic = job.take_traffic();
    assert!(traffic.commits >= 33 * 500, "{traffic:?}");
}

#[test]
fn a_catalog_whose_turns_are_far_apart_looks_for_itself_though_its_queue_is_short() {
    let mut job = Reruns::new(2100, 64, 8000);
    job.world.lookup_ms = Box::new(|_, _| 700);
    job.submit(Faults { requests_per_minute: Some(60), ..Faults::NONE });
    job.world.pass(15_000);
    job.take_traffic();
    job.world.pass(15_000);
    let traffic = job.take_traffic();
    assert!(traffic.commits >= 14 * 500 && traffic.unseen == traffic.commits, "{traffic:?}");
}

#[test]
fn a_limit_that_ends_is_forgotten() {
    let mut job = choked();
    job.world.catalog_write_ms = 200;
    job.world.set_faults(Faults::NONE);
    job.world.pass(4000);
    assert!(job.world.scheduler.pressure(job.world.clock()).backlog < 6000);
}

#[test]
fn a_long_tail_of_lookups_and_marks_leaves_few_turns_unused() {
    let mut job = Reruns::new(10_000, 64, 8000);
    job.world.tail = Some(Tail::new(1, 0.01));
    job.submit(Faults { seed: 1, ..Faults::STANDARD });
    job.world.pass(10_000);
    let first = job.take_traffic();
    job.world.pass(24_000);
    let then = job.take_traffic();
    assert!(first.commits > 12_000 && first.unseen + then.unseen < 1000, "{first:?}, {then:?}");
    assert!(then.commits + then.asks >= 135 * 500 && then.asks < 3000, "{then:?}");
}

#[test]
fn slots_get_further_ahead_of_the_catalog_than_their_stragglers_take() {
    let mut job = Reruns::new(12_000, 64, 12_000);
    job.submit(CHOKED);
    job.world.pass(18_000);
    let seconds = job.world.scheduler.pressure(job.world.clock()).backlog / 2917;
    assert!((20..=30).contains(&seconds), "{seconds}");
}

#[test]
fn the_last_lookups_do_not_wait_for_a_slow_worker() {
    let mut job = Reruns::new(2100, 64, 8000);
    job.submit(CHOKED);
    job.world.until(|world| world.count(Rare::SeenByWorker) > 23_000);
    job.world.workers[0].finds = |_| None;
    while !job.has_ended() {
        job.world.pass(100);
    }
    assert_eq!(job.world.count(Rare::LookGivenUp), 0);
}

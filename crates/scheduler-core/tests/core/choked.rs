//! Each turn of a choked catalog gets a full request, also while the store is slow.

use std::cell::RefCell;
use std::rc::Rc;

use rebundle_catalog_core::{Event, Peer};
use rebundle_model::api::nodes::Faults;
use rebundle_model::api::runs::RunState;
use rebundle_scheduler_core::Rare;

use crate::harness::reruns::Reruns;
use crate::harness::{Ask, Readers, Tail};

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

#[test]
fn a_backlog_that_is_taken_over_settles_at_the_catalogs_limit() {
    let mut job = choked();
    job.world.take_over(100);
    job.world.step(rebundle_scheduler_core::Event::InspectionLinkOpened);
    let backlog = job.world.scheduler.pressure(job.world.clock()).backlog;
    let ms = job.world.until(|world| world.scheduler.pressure(world.clock()).unresolved < 3000);
    let traffic = job.take_traffic();
    let per_second = (backlog - 3000) * 1000 / ms;
    assert!(
        backlog > 25_000 && per_second > 2300,
        "{per_second} a second of {backlog}: {traffic:?}"
    );
    assert!(traffic.asks == 0 && traffic.unseen < 1000, "{traffic:?}");
}

/// Returns how many bundles the runs had committed by then.
fn cancel_all(job: &mut Reruns) -> u64 {
    let committed = job.runs().map(|run| job.world.status(&run).counts.committed).sum();
    job.runs().for_each(|run| _ = job.world.cancel(&run).unwrap());
    committed
}

/// All twelve end with every bundle committed. Returns how many they had to compute again.
fn resume_all(job: &mut Reruns) -> usize {
    job.runs().for_each(|run| _ = job.world.resume(&run).unwrap());
    job.runs().for_each(|run| _ = job.world.finish(&run));
    assert!(job.runs().all(|run| job.world.status(&run).counts.committed == 8000));
    job.world.leases.iter().map(|(_, task)| task.jobs.len()).sum::<usize>() - 12 * 8000
}

#[test]
fn a_cancel_commits_no_backlog_and_a_resume_makes_it_again() {
    let mut job = choked();
    assert!(job.world.scheduler.pressure(job.world.clock()).backlog > 25_000);
    let before = cancel_all(&mut job);
    job.world.pass(2000);
    assert!(job.has_ended());
    let mut committed = 0;
    for (table, run) in job.runs().enumerate() {
        let status = job.world.status(&run);
        assert_eq!(status.state, RunState::Cancelled);
        assert_eq!(status.counts.committed + status.counts.pending, 8000);
        assert_eq!(
            status.counts.committed,
            job.world.partitions(&format!("t{table}")).len() as u64
        );
        committed += status.counts.committed;
    }
    assert!(committed - before < 4000, "{committed} after {before}");
    assert_eq!(job.world.scheduler.pressure(job.world.clock()).backlog, 0);
    job.world.take_over(0);
    resume_all(&mut job);
}

#[test]
fn a_resume_or_a_takeover_before_a_cancelled_run_has_ended_keeps_its_backlog() {
    for takes_over in [false, true] {
        let mut job = choked();
        job.world.hold_up_catalog_writes(3000);
        job.world.pass(2500);
        cancel_all(&mut job);
        assert!(job.world.count(Rare::CommitWithheld) > 25_000);
        if takes_over {
            job.world.take_over(0);
            job.world.pass(4000);
        }
        let again = resume_all(&mut job);
        assert!(again < 2000, "{again}");
    }
}

const KEPT_FILES: u64 = 12 * 4000;

/// Each of 16 places takes `file_ms` to read one of the files that they keep.
fn unchanged_reruns(file_ms: u64) -> Reruns {
    let mut job = Reruns::new(KEPT_FILES / 12, 64, 20_000);
    job.submit(Faults::NONE);
    job.runs().for_each(|run| _ = job.world.finish(&run));
    job.world.pass(20_000);
    job.world.readers = Some(Readers::taking(file_ms));
    job.submit_unchanged(CHOKED);
    job
}

fn readers_at_the_end(mut job: Reruns) -> Readers {
    job.runs().for_each(|run| _ = job.world.finish(&run));
    job.world.readers.unwrap()
}

#[test]
fn readers_that_speed_up_do_not_flood_the_line_with_readings_that_grow_old() {
    let mut job = unchanged_reruns(16);
    job.world.pass(10_000);
    job.world.readers.as_mut().unwrap().file_ms = 1;
    let Readers { readings, sent_unread, .. } = readers_at_the_end(job);
    assert!(sent_unread == 0 && readings < KEPT_FILES * 101 / 100, "{sent_unread}, {readings}");
}

#[test]
fn readers_of_large_files_are_kept_busy() {
    let mut job = unchanged_reruns(100);
    let began = job.world.now;
    job.runs().for_each(|run| _ = job.world.finish(&run));
    let (took, least) = (job.world.now - began, KEPT_FILES * 100 / 16);
    assert!(took < least + least / 5, "{took} ms");
}

#[test]
fn no_request_waits_for_a_file_to_be_read_again() {
    let mut job = unchanged_reruns(1);
    job.world.pass(4000);
    job.world.hold_up_catalog_writes(12_000);
    let Readers { readings, sent_unread, .. } = readers_at_the_end(job);
    assert!(sent_unread == 0 && readings < KEPT_FILES * 3 / 2, "{sent_unread}, {readings}");
}

#[test]
fn a_busy_catalog_is_not_taken_for_a_choked_one_and_a_small_run_waits_behind_few_requests() {
    let mut job = Reruns::new(6000, 64, 12_000);
    (job.world.catalog_loop_ms, job.world.catalog_write_ms) = (100, 300);
    job.submit(Faults::NONE);
    let times = [100, 100, 400, 100, 400].into_iter().enumerate().map(|(turn, ms)| {
        job.world.catalog_loop_ms = ms;
        job.world.pass(1500);
        let (began, run) = (job.world.now, format!("small-{turn}"));
        job.world.submit(Ask::new(&run).by("bo").only(0..20));
        job.world.finish(&run);
        job.world.now - began
    });
    let times = Vec::from_iter(times);
    assert!(times.iter().all(|ms| *ms < 7000), "{times:?}");
    assert!(job.take_traffic().unseen < 1000);
}

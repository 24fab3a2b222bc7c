use rebundle_model::plan::{Function, Language, Splitting};
use rebundle_model::{BundleId, Epoch, TableId, UnixMillis};
use uuid::Uuid;

use super::*;

mod shuffled;

const TIMEOUT: Duration = Duration::from_secs(30);

/// A state machine, and its actions as short lines.
struct Rig {
    state: WorkerState,
    now: Tick,
}

fn task(serial: u64) -> TaskId {
    TaskId { epoch: Epoch(1), serial }
}

fn attempt(serial: u64, run: &str) -> AttemptId {
    let job = JobId { run: run.parse().unwrap(), bundle: BundleId(serial), generation: 0 };
    AttemptId { task: task(serial), job }
}

fn leased(serial: u64, runs: &[&str]) -> Task {
    Task {
        id: task(serial),
        by_blocks: false,
        tables: Vec::new(),
        digests: None,
        staged: None,
        bundle: BundleId(serial),
        span: Span { start: 0, end: 100 },
        jobs: runs.iter().map(|run| attempt(serial, run).job).collect(),
        inputs: Vec::new(),
    }
}

fn name(attempt: &AttemptId) -> String {
    format!("{}{}", attempt.job.run, attempt.task.serial)
}

fn crash() -> Option<Failure> {
    Some(Failure { cause: "crash".into(), detail: None })
}

fn line(action: Action) -> Option<String> {
    Some(match action {
        Action::ToScheduler(ToScheduler::Inspected(..))
        | Action::Inspect(..)
        | Action::StopInspecting(_) => unreachable!("none is leased"),
        Action::ToScheduler(ToScheduler::Report(report)) => match report {
            Report::Result(result) => format!("result {} {}", name(&result.attempt), result.span),
            Report::Shrunk { task, end } => format!("shrunk {} to {end}", task.serial),
            Report::Ended { attempt, ending: Ending::Failed(failure) } => {
                format!("{} failed: {}", name(&attempt), failure.cause)
            }
            Report::Ended { attempt, ending } => format!("{} {ending:?}", name(&attempt)),
            Report::Uploading { task } => format!("uploading {}", task.serial),
            Report::Throttled { task } => format!("throttled {}", task.serial),
            Report::Transferred { task, .. } => format!("transferred {}", task.serial),
            Report::Output { text, .. } => text,
        },
        Action::ToScheduler(ToScheduler::Hello(hello)) => {
            let jobs = hello.holding.iter().flat_map(|holding| &holding.jobs);
            let holding = jobs.map(|(job, span)| format!(", {job} holds {span}"));
            let results = hello.results.iter().map(|result| format!(", result {}", result.span));
            format!("hello{}", holding.chain(results).collect::<String>())
        }
        Action::ToScheduler(ToScheduler::LookedUp(_) | ToScheduler::InspectionRoom(_)) => {
            unreachable!("the server sends that")
        }
        Action::ToScheduler(ToScheduler::Draining) => "draining".into(),
        Action::ToScheduler(ToScheduler::Heartbeat(_)) | Action::ToSlot(_, ToSlot::Plan(_)) => {
            return None;
        }
        Action::ToSlot(slot, ToSlot::Run(task)) => {
            format!("slot {slot} runs {} {}", task.id.serial, task.span)
        }
        Action::ToSlot(slot, ToSlot::Revoke(attempt)) => {
            format!("slot {slot} revokes {}", name(&attempt))
        }
        Action::ToSlot(slot, ToSlot::Recall(task)) => {
            format!("slot {slot} recalls {}", task.serial)
        }
        Action::ToSlot(slot, ToSlot::Forget(run)) => format!("slot {slot} forgets {run}"),
        Action::ToSlot(slot, ToSlot::Split(task)) => format!("slot {slot} splits {}", task.serial),
        Action::ToSlot(slot, other) => format!("slot {slot} {other:?}"),
        Action::Kill(slot) => format!("kill {slot}"),
        Action::Stop => "stop".into(),
    })
}

impl Rig {
    /// Connected, with its slots started and the plans of runs `a` and `b`.
    fn new(slots: u32) -> Self {
        let identity = Identity { worker: WorkerId(Uuid::nil()), host: "h".into(), pid: 1, slots };
        let mut rig = Self { state: WorkerState::new(identity), now: Tick(0) };
        for slot in 0..slots as usize {
            rig.step(Event::SlotStarted(slot));
        }
        rig.step(Event::Connected);
        rig.hear(ToWorker::Welcome { epoch: Epoch(1), lease: Duration::from_secs(10) });
        for run in ["a", "b"] {
            let function = Function::new(Language::Sql, String::new());
            rig.hear(ToWorker::Plan(Arc::new(RunPlan {
                run: run.parse().unwrap(),
                function,
                lock: None,
                splitting: Splitting::Rows,
                sources: Vec::new(),
                whole: Vec::new(),
                target: TableId(Uuid::nil()),
                columns: Vec::new(),
                block_column: "block_number".into(),
                submitted_at: UnixMillis(0),
                task_timeout: TIMEOUT,
                replay: Vec::new(),
                checks: None,
                is_diff: false,
                stages: Vec::new(),
            })));
        }
        rig.step(Event::Tick);
        rig
    }

    fn step(&mut self, event: Event) -> Vec<String> {
        self.state.step(self.now, event).into_iter().filter_map(line).collect()
    }

    fn hear(&mut self, message: ToWorker) -> Vec<String> {
        self.step(Event::FromScheduler(message))
    }

    fn lease(&mut self, serial: u64, runs: &[&str]) -> Vec<String> {
        self.hear(ToWorker::Lease(leased(serial, runs)))
    }

    fn pulse(&mut self, slot: usize, serial: u64, pulse: u64) -> Vec<String> {
        let progress =
            Progress { task: task(serial), position: 0, running_ms: 1, store_wait_ms: 0 };
        self.step(Event::FromSlot(slot, FromSlot::Progress { progress, pulse }))
    }

    fn result(&mut self, slot: usize, attempt: AttemptId, start: u64, end: u64) -> Vec<String> {
        let span = Span { start, end };
        let result = SpanResult {
            is_spared: false,
            by_blocks: false,
            attempt,
            span,
            files: Vec::new(),
            digest: None,
            cost_ms: 1,
            keys_differ: false,
            bytes_read: 1,
        };
        self.step(Event::FromSlot(slot, FromSlot::Report(Report::Result(result))))
    }

    fn end(&mut self, slot: usize, attempt: AttemptId, ending: Ending) -> Vec<String> {
        self.step(Event::FromSlot(slot, FromSlot::Report(Report::Ended { attempt, ending })))
    }

    fn wait(&mut self, time: Duration) -> Vec<String> {
        let mut lines = Vec::new();
        for _ in 0..time.as_millis() / TICK.as_millis() {
            self.now = self.now + TICK;
            lines.extend(self.step(Event::Tick));
        }
        lines
    }

    /// Two slots, with task 3 waiting behind task 1 and just recalled.
    fn recalling() -> Self {
        let mut rig = Self::new(2);
        rig.lease(1, &["a"]);
        rig.lease(2, &["a"]);
        assert_eq!(rig.lease(3, &["a"]), ["slot 0 runs 3 0..100"]);
        let lines = rig.end(1, attempt(2, "a"), Ending::Finished);
        assert_eq!(lines, ["a2 Finished", "slot 0 recalls 3"]);
        rig
    }
}

#[test]
fn a_task_behind_a_long_one_moves_to_the_slot_that_falls_idle() {
    let mut rig = Rig::recalling();
    assert_eq!(rig.end(0, attempt(3, "a"), Ending::Released), ["slot 1 runs 3 0..100"]);
}

#[test]
fn a_task_that_is_only_uploading_leaves_its_place_and_is_not_blamed() {
    let mut rig = Rig::new(1);
    rig.lease(1, &["a"]);
    rig.lease(2, &["a"]);
    assert!(rig.lease(3, &["a"]).is_empty());
    let uploading = FromSlot::Report(Report::Uploading { task: task(1) });
    assert_eq!(rig.step(Event::FromSlot(0, uploading)), ["uploading 1", "slot 0 runs 3 0..100"]);
    rig.pulse(0, 2, 0);
    let lines = rig.step(Event::SlotDied(0, crash()));
    assert!(
        lines.len() == 2 && lines[0] == "a1 Released" && lines[1] != "a2 Released",
        "{lines:?}"
    );
}

#[test]
fn a_task_that_starts_as_it_is_recalled_never_runs_in_a_second_slot() {
    let mut rig = Rig::recalling();
    rig.end(0, attempt(1, "a"), Ending::Finished);
    assert!(rig.pulse(0, 3, 0).is_empty());
    // Even if the store then makes it give up: another slot would write the same keys again.
    assert_eq!(rig.end(0, attempt(3, "a"), Ending::Released), ["a3 Released"]);
}

#[test]
fn a_task_between_slots_declines_a_split_and_can_be_revoked() {
    let mut rig = Rig::recalling();
    assert_eq!(rig.hear(ToWorker::Split(task(3))), ["shrunk 3 to 100"]);
    assert_eq!(rig.hear(ToWorker::Revoke(attempt(3, "a"))), ["slot 0 revokes a3", "a3 Released"]);
    assert!(rig.end(0, attempt(3, "a"), Ending::Released).is_empty());
}

#[test]
fn a_queued_task_declines_a_split_and_can_be_revoked() {
    let mut rig = Rig::new(1);
    rig.lease(1, &["a"]);
    rig.lease(2, &["a"]);
    assert!(rig.lease(3, &["a", "b"]).is_empty());
    assert_eq!(rig.hear(ToWorker::Split(task(3))), ["shrunk 3 to 100"]);
    assert_eq!(rig.hear(ToWorker::Revoke(attempt(3, "b"))), ["b3 Released"]);
    assert_eq!(
        rig.end(0, attempt(1, "a"), Ending::Finished),
        ["a1 Finished", "slot 0 runs 3 0..100"]
    );
}

#[test]
fn work_goes_on_without_a_scheduler_and_hello_states_it() {
    let mut rig = Rig::new(1);
    rig.lease(1, &["a"]);
    rig.result(0, attempt(1, "a"), 0, 10);
    rig.result(0, attempt(1, "a"), 10, 20);
    rig.hear(ToWorker::Ack { attempt: attempt(1, "a"), start: 0 });
    rig.step(Event::Disconnected);
    assert!(rig.result(0, attempt(1, "a"), 20, 30).is_empty());
    let hello = "hello, a.1000.0 holds 30..100, result 10..20, result 20..30";
    assert_eq!(rig.step(Event::Connected), [hello]);
    assert_eq!(rig.end(0, attempt(1, "a"), Ending::Released), ["a1 Released", "slot 0 forgets a"]);
}

#[test]
fn a_crash_fails_a_lone_attempt_and_spares_the_one_that_waits() {
    let mut rig = Rig::new(1);
    rig.lease(1, &["a"]);
    rig.lease(2, &["b"]);
    assert_eq!(rig.hear(ToWorker::Split(task(2))), ["slot 0 splits 2"]);
    assert_eq!(rig.step(Event::SlotDied(0, crash())), ["a1 failed: crash", "shrunk 2 to 100"]);
    assert_eq!(rig.step(Event::SlotStarted(0)), ["slot 0 runs 2 0..100"]);
}

#[test]
fn a_slot_that_its_machine_ends_uses_no_try() {
    for runs in [&["a"][..], &["a", "b"]] {
        let mut rig = Rig::new(1);
        rig.lease(1, runs);
        let lines = rig.step(Event::SlotUnfit(0, crash().unwrap()));
        assert_eq!(lines.len(), runs.len());
        assert!(lines.iter().all(|line| line.contains("Unfit")), "{lines:?}");
    }
}

#[test]
fn a_crash_in_a_shared_task_blames_nobody() {
    let mut rig = Rig::new(1);
    rig.lease(1, &["a", "b"]);
    assert_eq!(rig.step(Event::SlotDied(0, crash())), ["a1 Unshared", "b1 Unshared"]);
}

#[test]
fn many_short_pauses_of_the_worker_add_up_to_no_hang() {
    let mut rig = Rig::new(1);
    rig.lease(1, &["a"]);
    for _ in 0..2 * TIMEOUT.as_secs() {
        rig.now = rig.now + Duration::from_secs(1);
        assert!(rig.step(Event::Tick).is_empty());
    }
}

#[test]
fn a_still_pulse_is_a_hang_but_the_workers_own_pause_is_not() {
    let mut rig = Rig::new(1);
    rig.lease(1, &["a"]);
    rig.now = rig.now + TIMEOUT * 10;
    assert!(rig.wait(TIMEOUT / 2).is_empty());
    rig.pulse(0, 1, 7);
    assert!(rig.wait(TIMEOUT - TICK).is_empty());
    rig.pulse(0, 1, 7);
    assert_eq!(rig.wait(TICK), ["kill 0"]);
    let failed = "a1 failed: the function took no input and gave no output for 30s";
    assert_eq!(rig.step(Event::SlotDied(0, None)), [failed]);
}

#[test]
fn a_task_that_only_finishes_its_upload_is_not_blamed_for_the_next() {
    let mut rig = Rig::new(1);
    rig.lease(1, &["a"]);
    rig.lease(2, &["b"]);
    rig.pulse(0, 1, 0);
    for pulse in 1..4 {
        rig.pulse(0, 2, pulse);
        assert!(rig.wait(TIMEOUT / 2).is_empty());
    }
    assert_eq!(rig.step(Event::SlotDied(0, crash())), ["a1 Released", "b2 failed: crash"]);
}

/// The simulator's seeds 11647 and 5028727.
#[test]
fn the_gaps_between_later_tasks_add_up_to_no_hang_of_an_upload() {
    let mut rig = Rig::new(1);
    rig.lease(1, &["a"]);
    rig.step(Event::FromSlot(0, FromSlot::Report(Report::Uploading { task: task(1) })));
    for later in 2..6 {
        assert!(rig.wait(TIMEOUT / 2).is_empty());
        rig.lease(later, &["b"]);
        rig.pulse(0, later, later);
        rig.end(0, attempt(later, "b"), Ending::Finished);
    }
    assert_eq!(rig.wait(TIMEOUT), ["kill 0"]);
}

#[test]
fn an_unfit_slot_is_replaced_unless_other_work_is_under_way_in_it() {
    for is_busy in [false, true] {
        let mut rig = Rig::new(1);
        if is_busy {
            rig.lease(1, &["a"]);
            rig.pulse(0, 1, 1);
        }
        rig.lease(2, &["b"]);
        let lines = rig.end(0, attempt(2, "b"), Ending::Unfit(crash().unwrap()));
        assert_eq!(lines.contains(&"kill 0".to_owned()), !is_busy, "{lines:?}");
    }
}

#[test]
fn endless_printing_does_not_flood_the_link() {
    let mut rig = Rig::new(1);
    rig.lease(1, &["a"]);
    let output = Report::Output { job: attempt(1, "a").job, text: "€".repeat(1000) };
    let print = |_| rig.step(Event::FromSlot(0, FromSlot::Report(output.clone())));
    let sent: String = (0..1000).flat_map(print).collect();
    assert!(sent.len() < slots::MAX_PRINTED_BYTES + 100 && sent.ends_with("was dropped]\n"));
}

#[test]
fn a_slot_that_ignores_a_revocation_is_killed_without_blame() {
    let mut rig = Rig::new(1);
    rig.lease(1, &["a"]);
    assert_eq!(rig.hear(ToWorker::Revoke(attempt(1, "a"))), ["slot 0 revokes a1"]);
    assert_eq!(rig.wait(Duration::from_secs(6)), ["kill 0"]);
    assert_eq!(rig.step(Event::SlotDied(0, None)), ["a1 Released"]);
}

/// Its one slot has ended a task that was revoked while it ran.
fn after_a_revocation() -> Rig {
    let mut rig = Rig::new(1);
    rig.lease(1, &["a"]);
    rig.pulse(0, 1, 1);
    rig.hear(ToWorker::Revoke(attempt(1, "a")));
    rig.end(0, attempt(1, "a"), Ending::Released);
    rig
}

#[test]
fn a_slot_is_killed_if_a_revoked_function_keeps_the_next_task_from_starting() {
    let is_in_the_call = || Event::FromSlot(0, FromSlot::InAbandonedCall);
    for starts in [true, false] {
        let mut rig = after_a_revocation();
        assert!(rig.wait(Duration::from_secs(5)).is_empty());
        assert!(rig.step(is_in_the_call()).is_empty());
        rig.lease(2, &["b"]);
        assert!(rig.step(is_in_the_call()).is_empty());
        if starts {
            rig.pulse(0, 2, 2);
            assert!(rig.wait(Duration::from_secs(5)).is_empty());
            assert!(rig.step(is_in_the_call()).is_empty());
        } else {
            assert!(rig.wait(Duration::from_secs(1)).is_empty());
            assert_eq!(rig.step(is_in_the_call()), ["kill 0"]);
            assert_eq!(rig.step(Event::SlotDied(0, None)), ["b2 Released"]);
        }
    }
}

#[test]
fn a_slot_is_not_killed_while_the_task_after_a_revoked_one_waits_for_the_store() {
    let mut rig = after_a_revocation();
    rig.lease(2, &["b"]);
    assert!(rig.wait(Duration::from_secs(5)).is_empty());
}

#[test]
fn a_heartbeat_comes_at_the_pace_that_the_scheduler_sets() {
    let mut rig = Rig::new(1);
    rig.lease(1, &["a"]);
    rig.hear(ToWorker::Pace(Duration::from_secs(1)));
    let beats = (0..30).flat_map(|_| {
        rig.now = rig.now + TICK;
        rig.state.step(rig.now, Event::Tick)
    });
    assert_eq!(beats.count(), 3);
}

#[test]
fn a_drain_reports_what_is_finished_and_stops_once_it_is_acknowledged() {
    let mut rig = Rig::new(1);
    for serial in 1..=3 {
        rig.lease(serial, &["a"]);
    }
    assert_eq!(rig.step(Event::Drain), ["draining", "slot 0 Drain", "a3 Released"]);
    assert_eq!(rig.lease(4, &["a"]), ["a4 Released"]);
    assert_eq!(rig.result(0, attempt(1, "a"), 0, 40), ["result a1 0..40"]);
    assert_eq!(rig.step(Event::SlotDied(0, crash())), ["a1 Released", "a2 Released"]);
    assert_eq!(rig.hear(ToWorker::Ack { attempt: attempt(1, "a"), start: 0 }), ["stop"]);
}

#[test]
fn a_drain_ends_even_if_nobody_answers() {
    let mut rig = Rig::new(1);
    rig.step(Event::Drain);
    assert_eq!(rig.wait(DRAIN_ALL), ["kill 0", "stop"]);
}

#[test]
fn a_task_behind_a_long_one_is_not_left_for_last() {
    let mut rig = Rig::new(2);
    (1..=4).for_each(|serial| _ = rig.lease(serial, &["a"]));
    let mut pass = |ended, leased| {
        rig.end(1, attempt(ended, "a"), Ending::Finished);
        rig.lease(leased, &["a"])
    };
    for (ended, leased) in [(2, 5), (4, 6), (5, 7), (6, 8)] {
        assert_eq!(pass(ended, leased), [format!("slot 1 runs {leased} 0..100")]);
    }
    assert_eq!(pass(7, 9), ["slot 1 runs 9 0..100", "slot 0 recalls 3"]);
    assert!(rig.end(0, attempt(3, "a"), Ending::Released).is_empty(), "it went back behind 1");
    let lines = rig.end(1, attempt(8, "a"), Ending::Finished);
    assert_eq!(lines, ["a8 Finished", "slot 1 runs 3 0..100"]);
}

#[test]
fn a_function_is_blamed_for_memory_only_in_a_slot_that_no_other_run_has_used() {
    let mut rig = Rig::new(1);
    let outgrown = || Event::SlotOutgrown(0, crash().unwrap());
    let run_b = |rig: &mut Rig, serial| {
        rig.lease(serial, &["b"]);
        let ended = Report::Ended { attempt: attempt(serial, "b"), ending: Ending::Finished };
        rig.step(Event::FromSlot(0, FromSlot::Report(ended)));
    };
    run_b(&mut rig, 1);
    rig.lease(2, &["a"]);
    assert_eq!(rig.step(outgrown()), ["a2 Released"]);

    rig.step(Event::SlotStarted(0));
    run_b(&mut rig, 3);
    let again = Task { id: task(4), ..leased(2, &["a"]) };
    assert_eq!(rig.hear(ToWorker::Lease(again)), ["kill 0"]);
    rig.step(Event::SlotDied(0, None));
    assert_eq!(rig.step(Event::SlotStarted(0)), ["slot 0 runs 4 0..100"]);
    assert!(rig.lease(5, &["b"]).is_empty());
    assert_eq!(rig.step(outgrown()), ["a4 failed: crash"]);
}

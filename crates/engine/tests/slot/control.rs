//! Splits, checkpoints, revokes and drains of a running task.

use std::time::Duration;

use rebundle_model::slot_link::{FromSlot, ToSlot};
use rebundle_model::worker_link::{Ending, Report};
use rebundle_model::{AttemptId, Span};

use crate::data::{Shape, logs};
use crate::harness::World;

/// About a millisecond for each row of a small file.
pub const HOT: &str =
    "SELECT block_number, id, md5(repeat(concat(id, 'xxxxxx'), 40000)) AS h FROM logs";
const HOT_BLOCKS: &str = "SELECT block_number, max(md5(repeat(concat(id, 'xxxxxx'), 40000))) AS h \
                          FROM logs GROUP BY 1";
pub const ENDLESS: &str =
    "SELECT max(block_number + value) AS block_number FROM logs, range(1000000000000)";

fn has_begun(message: &FromSlot) -> bool {
    matches!(message, FromSlot::Progress { progress, .. } if progress.position > 0)
}

#[test]
fn a_small_file_that_is_hot_in_cpu_splits_inside_its_one_row_group() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape { rows: 4000, ..Shape::default() })], 4000);
    let mut slot = world.slot();
    for (text, rows) in [(HOT, Some(4000)), (HOT_BLOCKS, None)] {
        let run = slot.submit(text, &[&logs]);
        let task = slot.start(&[&run], run.all());
        let (mut asked, mut shrunk) = (false, None);
        let head = slot.follow(&task, |slot, message| {
            if has_begun(message) && !std::mem::replace(&mut asked, true) {
                slot.send(ToSlot::Split(task.id));
            }
            if let FromSlot::Report(Report::Shrunk { end, .. }) = message {
                shrunk = Some(*end);
            }
        });
        let end = shrunk.unwrap();
        assert!(end > run.all().end / 2 && end < run.all().end, "{end}");
        assert_eq!((&head[0].ending, head[0].tiles_from(0)), (&Ending::Finished, end));
        let tail = slot.complete(&run, Span { start: end, end: run.all().end });

        let mut got = world.rows(&[&head[0].results[..], &tail.results].concat());
        let count = got.len();
        got.sort_unstable();
        got.dedup();
        assert_eq!((got.len(), rows.unwrap_or(count)), (count, count));
    }
}

#[test]
fn splits_at_any_moment_lose_and_double_nothing() {
    let world = World::new();
    let shape = Shape { rows: 60_000, blocks: 800..2200, sorted: false, ..Shape::default() };
    let logs = world.table("logs", &[logs(&shape)], 7000);
    let mut slot = world.slot();
    let run = slot.submit("SELECT block_number, id FROM logs", &[&logs]);
    let wanted = world.rows(&slot.complete(&run, run.all()).results);

    let (mut results, mut start) = (Vec::new(), 0);
    while start < run.all().end {
        let task = slot.start(&[&run], Span { start, end: run.all().end });
        let (mut end, mut splits) = (task.span.end, 0);
        let attempt = slot.follow(&task, |slot, message| {
            if let FromSlot::Report(Report::Shrunk { end: shrunk, .. }) = message {
                end = *shrunk;
            }
            splits += 1;
            if splits <= 2 {
                slot.send(ToSlot::Split(task.id));
            }
        });
        assert_eq!((&attempt[0].ending, attempt[0].tiles_from(start)), (&Ending::Finished, end));
        results.extend(attempt[0].results.clone());
        start = end;
    }
    assert!(world.rows(&results) == wanted);
}

#[test]
fn a_long_task_checkpoints_and_an_ordinary_one_is_one_file() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape { rows: 1000, ..Shape::default() })], 300);
    let mut slot = world.slot();
    let run = slot.submit(HOT, &[&logs]);
    let whole = slot.complete(&run, run.all());
    assert!(matches!(&whole.results[..], [only] if only.files.len() == 1));

    let mut slot = world.slot_with(world.access(), 512 << 20, Duration::from_millis(20));
    let run = slot.submit(HOT, &[&logs]);
    let pieces = slot.complete(&run, run.all());
    assert!(pieces.results.len() > 1);
    assert!(world.rows(&pieces.results) == world.rows(&whole.results));
}

#[test]
fn a_slot_says_that_it_is_still_in_the_call_of_a_revoked_task() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape { rows: 2, ..Shape::default() })], 500);
    let mut slot = world.slot();
    let one_long_call = "SELECT block_number, \
        levenshtein(repeat(concat(id, 'a'), 500000), repeat(concat(id, 'b'), 500000)) AS d FROM logs";
    let run = slot.submit(one_long_call, &[&logs]);
    let task = slot.start(&[&run], run.all());
    let mut pulses = Vec::new();
    while !matches!(pulses[..], [.., a, b, c] if a == b && b == c) {
        match slot.next() {
            FromSlot::Progress { progress, pulse } if progress.position > 0 => pulses.push(pulse),
            message => assert!(!matches!(message, FromSlot::InAbandonedCall)),
        }
    }
    slot.send(ToSlot::Revoke(AttemptId { task: task.id, job: task.jobs[0].clone() }));
    while !matches!(slot.next(), FromSlot::InAbandonedCall) {}
}

#[test]
fn an_unsplittable_task_declines_a_split_and_stops_when_revoked() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape::default())], 500);
    let mut slot = world.slot();
    let endless = slot.submit(ENDLESS, &[&logs]);
    let quick = slot.submit("SELECT block_number FROM logs", &[&logs]);
    let running = slot.start(&[&endless], endless.all());
    let waiting = slot.start(&[&quick], quick.all());
    assert!(
        matches!(slot.next(), FromSlot::Progress { progress, .. } if progress.task == running.id)
    );

    let revoke = |task: &rebundle_model::worker_link::Task| {
        ToSlot::Revoke(AttemptId { task: task.id, job: task.jobs[0].clone() })
    };
    slot.send(revoke(&waiting));
    assert_eq!(slot.follow(&waiting, |_, _| {})[0].ending, Ending::Released);
    let recalled = slot.start(&[&quick], quick.all());
    slot.send(ToSlot::Recall(recalled.id));
    assert_eq!(slot.follow(&recalled, |_, _| {})[0].ending, Ending::Released);
    // A task that has started ignores a recall, so it is still there to answer the split.
    slot.send(ToSlot::Recall(running.id));
    slot.send(ToSlot::Split(running.id));
    let mut answered = false;
    let attempt = slot.follow(&running, |slot, message| {
        if let FromSlot::Report(Report::Shrunk { end, .. }) = message {
            assert_eq!(*end, 1);
            answered = true;
            slot.send(revoke(&running));
        }
    });
    assert!(answered);
    assert!(attempt[0].ending == Ending::Released && attempt[0].results.is_empty());
    assert_eq!(slot.complete(&quick, quick.all()).row_count(), 2000);
}

#[test]
fn a_drain_reports_what_is_done_releases_the_rest_and_exits() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape { rows: 60_000, ..Shape::default() })], 60_000);
    let mut slot = world.slot();
    let run = slot.submit(HOT, &[&logs]);
    let running = slot.start(&[&run], run.all());
    let waiting = slot.start(&[&run], run.all());
    let (mut asked, mut released) = (false, false);
    let attempt = slot.follow(&running, |slot, message| {
        if has_begun(message) && !std::mem::replace(&mut asked, true) {
            slot.send(ToSlot::Drain);
        }
        if let FromSlot::Report(Report::Ended { attempt, ending: Ending::Released }) = message {
            released |= attempt.task == waiting.id;
        }
    });
    assert!(released && attempt[0].ending == Ending::Released);
    let reached = attempt[0].tiles_from(0);
    assert!(reached > 0 && attempt[0].row_count() == reached);
    slot.thread.unwrap().join().unwrap();
}

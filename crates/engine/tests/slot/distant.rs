//! A slot goes on computing while its uploads are held up.

use std::time::Duration;

use rebundle_model::slot_link::FromSlot;
use rebundle_model::worker_link::{Ending, Report};
use rebundle_testkit::Condition;

use crate::control::HOT;
use crate::data::{Shape, logs};
use crate::harness::World;

const CHECKPOINTS: Duration = Duration::from_millis(20);

#[test]
fn neither_a_checkpoint_nor_the_next_task_waits_for_uploads() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape { rows: 1000, ..Shape::default() })], 300);
    let (access, link) = world.access_over(Condition::Refuses(("PUT", ""), ("500 Oops", "Oops")));
    let mut slot = world.slot_with(access, 512 << 20, CHECKPOINTS);
    let run = slot.submit(HOT, &[&logs]);
    let (first, second) = (slot.start(&[&run], run.all()), slot.start(&[&run], run.all()));
    let mut has_healed = false;
    let attempts = slot.follow(&first, |_, message| match message {
        FromSlot::Progress { progress, .. } if progress.task == second.id => {
            has_healed = true;
            link.set(Condition::Healthy);
        }
        FromSlot::Report(Report::Result(_) | Report::Ended { .. }) => assert!(has_healed),
        _ => {}
    });
    assert!(attempts[0].ending == Ending::Finished && attempts[0].results.len() > 1);
    assert_eq!((attempts[0].tiles_from(0), attempts[0].row_count()), (1000, 1000));
}

#[test]
fn results_keep_their_order_when_the_first_file_is_stored_last() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape { rows: 1000, ..Shape::default() })], 300);
    let (access, link) = world.access_over(Condition::Stalls("PUT ", u64::MAX));
    let mut slot = world.slot_with(access, 512 << 20, CHECKPOINTS);
    let run = slot.submit(HOT, &[&logs]);
    let attempt = slot.attempt(&run, run.all());
    assert!(link.spoiled() == 1 && attempt.results.len() > 1);
    assert_eq!((attempt.tiles_from(0), attempt.ending), (1000, Ending::Finished));
}

//! Who is to blame decides how an attempt ends.

use object_store::ObjectStoreExt;
use rebundle_model::worker_link::{Ending, Failure};

use crate::data::{Shape, logs};
use crate::harness::{Attempt, World};

fn failure(attempt: Attempt) -> Failure {
    assert!(attempt.results.is_empty(), "{attempt:?}");
    match attempt.ending {
        Ending::Failed(failure) => failure,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_bad_row_fails_with_a_cause_that_is_free_of_its_values() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape::default())], 500);
    let mut slot = world.slot();
    let mut fail = |text: &str| {
        let run = slot.submit(text, &[&logs]);
        failure(slot.attempt(&run, run.all()))
    };
    let outside = fail("SELECT block_number + 700 AS block_number FROM logs");
    assert!(outside.cause.contains("bundle"), "{outside:?}");
    assert_eq!(fail("SELECT block_number + 5000 AS block_number FROM logs").cause, outside.cause);
    let null = fail("SELECT nullif(block_number, block_number) AS block_number FROM logs");
    assert!(null.cause.contains("null"), "{null:?}");

    let cast = |kind| {
        format!(
            "SELECT block_number, kind::INT AS k FROM logs WHERE kind < '{kind}' AND kind > 'b' OR id < 0"
        )
    };
    let (mint, any) = (fail(&cast("n")), fail(&cast("z")));
    assert_eq!(mint.cause, any.cause);
    assert!(mint.detail.unwrap().contains("'mint'"));
}

#[test]
fn a_source_that_changed_since_import_fails_loudly_in_every_class() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape::default())], 500);
    let mut slot = world.slot();
    let runs = ["", "GROUP BY 1", "LIMIT 5"]
        .map(|rest| slot.submit(&format!("SELECT block_number FROM logs {rest}"), &[&logs]));
    let (key, size) = (logs.files[0].key.as_str().into(), logs.files[0].bytes as usize);
    world.runtime.block_on(world.store.put(&key, vec![7; size].into())).unwrap();
    for run in runs {
        let failure = failure(slot.attempt(&run, run.all()));
        assert!(failure.cause.contains("changed"), "{failure:?}");
        assert!(failure.detail.unwrap().contains(&logs.files[0].key));
    }
}

#[test]
fn a_store_that_refuses_reads_or_writes_fails_the_attempt_with_the_cause() {
    let world = World::new();
    let logs = world.table("logs", &[logs(&Shape::default())], 500);
    let runs = ["", "GROUP BY 1", "LIMIT 5"].map(|rest| {
        world.slot().submit(&format!("SELECT block_number FROM logs {rest}"), &[&logs])
    });
    let (mut no_reads, mut no_writes) = (world.access(), world.access());
    no_reads.secret_key = String::from("rotated").into();
    no_writes.bucket = "absent".into();
    for (access, cause) in [(no_reads, "403 SignatureDoesNotMatch"), (no_writes, "NoSuchBucket")] {
        let mut slot = world.slot_with(access, 512 << 20, rebundle_engine::CHECKPOINT_INTERVAL);
        for run in &runs {
            let attempt = slot.attempt(run, run.all());
            let is_named =
                matches!(&attempt.ending, Ending::Failed(it) if it.cause.contains(cause));
            assert!(is_named && attempt.results.is_empty(), "{attempt:?}");
        }
    }
}

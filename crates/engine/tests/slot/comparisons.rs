//! Rows whose hashes outgrow memory are compared in one reading of their files.

use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch};
use object_store::ObjectStoreExt;
use rebundle_engine::Room;
use rebundle_model::checks::{CheckRows, Checks, TableChecks};
use rebundle_model::diff::{DiffRows, SampleRows};
use rebundle_model::inspection::{CompareRows, Difference, KeptRows, Question, Side, Sides};
use rebundle_model::inspection_link::Encoded;
use rebundle_model::job::DataFile;
use rebundle_model::schema::{Column, ColumnType};
use rebundle_model::table::SourceFile;
use rebundle_testkit::Condition;
use xxhash_rust::xxh3::xxh3_64;

use crate::harness::{SUBMITTED_AT, World};

const ROWS: i64 = 1_000_000;

fn columns() -> Vec<Column> {
    let whole = |name| Column::new(name, ColumnType::Long);
    vec![whole("block_number"), whole("id"), Column::new("amount", ColumnType::Double)]
}

/// A file with one block, in which each of these `ids` has that `amount`.
fn file(world: &World, ids: impl Iterator<Item = i64>, amount: f64) -> Vec<SourceFile> {
    let ids = Int64Array::from_iter_values(ids);
    let rows = RecordBatch::try_from_iter([
        ("block_number", Arc::new(Int64Array::from_value(1000, ids.len())) as ArrayRef),
        ("amount", Arc::new(Float64Array::from_value(amount, ids.len()))),
        ("id", Arc::new(ids)),
    ]);
    world.table("t", &[rows.unwrap()], usize::MAX).files
}

fn checks(unique: &[&str]) -> TableChecks {
    let key = |it: &&str| vec!["block_number".into(), it.to_string()];
    let checks = Checks { unique: unique.iter().map(key).collect(), check: Vec::new() };
    TableChecks {
        checks,
        columns: columns(),
        block_column: "block_number".into(),
        now: SUBMITTED_AT,
    }
}

/// The facts in a slot that holds a fraction of the hashes. They must be those of one that holds all, for
/// about as many reads. A slow one is sent twice, and a reading for each share would take six times as many.
fn ask<Q: Question<Facts: PartialEq + std::fmt::Debug> + Clone>(
    world: &World,
    question: Q,
) -> Q::Facts {
    let [small, large] = [128 << 20, 2 << 30].map(|memory| {
        let ((store, link), scratch) =
            (world.access_over(Condition::Healthy), tempfile::tempdir().unwrap());
        let room = Room { memory, scratch: scratch.path().into() };
        let asked = Encoded::new(&question.clone().into());
        let facts = world.runtime.block_on(rebundle_engine::inspect(store, room, asked));
        (facts.unwrap().decode::<Q::Facts>().unwrap(), link.gets())
    });
    let ((facts, reads), (expected, least_reads)) = (small, large);
    assert!(reads < 3 * least_reads, "{reads} reads, against {least_reads}");
    assert_eq!(facts, expected);
    facts
}

#[test]
fn a_diff_reads_no_more_for_having_little_memory() {
    let world = World::new();
    let held = file(&world, (0..ROWS).chain([5, 5]), 1.0);
    let new = file(&world, (0..ROWS + 3).filter(|it| it % 20_000 != 9), 1.0);
    let (checks, held_columns, stamps) = (checks(&[]), columns(), Vec::new());
    let (samples_added, samples_removed) = (true, true);
    let diff = ask(
        &world,
        DiffRows { checks, stamps, held, held_columns, new, samples_added, samples_removed },
    );
    assert_eq!((diff.added, diff.removed), (3, 52));
    let ids = |rows: &SampleRows| {
        Vec::from_iter(rows.0.iter().map(|it| it["id"].as_ref().unwrap().parse::<i64>().unwrap()))
    };
    assert_eq!(ids(&diff.samples.added), [ROWS, ROWS + 1, ROWS + 2]);
    let first = [5].into_iter().chain((9..).step_by(20_000)).take(10);
    assert_eq!(ids(&diff.samples.removed), Vec::from_iter(first));
}

#[test]
fn a_key_is_checked_in_one_reading_and_its_first_repeat_is_named() {
    let world = World::new();
    let failures = |repeats: &[i64]| {
        let groups = vec![file(&world, (0..ROWS).chain(repeats.iter().copied()), 1.0)];
        ask(&world, CheckRows { checks: checks(&["id"]), groups, repeats_in: None })
    };
    assert_eq!(failures(&[]), []);
    let found = failures(&[271_828, 1, 2, 3, 4, 5]);
    assert!(format!("{found:?}").contains("271828"), "{found:?}");
}

#[test]
fn a_move_finds_a_lost_row_and_pardons_rounding_in_as_few_readings() {
    let world = World::new();
    let side = |files: Vec<SourceFile>| {
        let stored = |it: SourceFile| {
            let SourceFile { key, bytes, rows, etag, blocks, .. } = it;
            let get = async { world.store.get(&key.as_str().into()).await?.bytes().await };
            let checksum = format!("{:016x}", xxh3_64(&world.runtime.block_on(get).unwrap()));
            let times = Vec::new();
            DataFile { key, bytes, rows, checksum, etag, footer_crc: None, blocks, times }
        };
        Side {
            files: files.into_iter().map(stored).collect(),
            block_column: Some(columns().remove(0)),
        }
    };
    let held = side(file(&world, 0..ROWS, 1.0));
    for (first, amount, lost) in
        [(0, 1.0, None), (0, 1.0_f64.next_up(), None), (1, 1.0, Some(1000))]
    {
        let new = side(file(&world, (first..ROWS + 1).rev(), amount));
        let kept = KeptRows { held: columns(), new: columns(), except: Default::default() };
        let bundles = vec![Sides { key: "b".into(), held: held.clone(), new, kept }];
        let found = ask(&world, CompareRows { bundles, patience: None });
        assert_eq!(found["b"], Difference::Found { lost });
    }
}

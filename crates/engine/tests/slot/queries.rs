//! A Python function with a `SOURCE`.

use std::slice::from_ref;
use std::time::Duration;

use itertools::Itertools;
use rebundle_model::Span;
use rebundle_model::worker_link::Ending;

use crate::data::{Shape, logs};
use crate::harness::{Attempt, World};
use crate::transforms::python;

/// Gives each row's block and ID, with the number of its call and its place in that.
fn numbering(query: &str, settings: &str) -> String {
    format!(
        "SOURCE = {query:?}
{settings}
calls = itertools.count()
def transform(batch):
    place, call = [0] * len(batch), next(calls)
    if 1000 <= len(os.getcwd()): place = [call * 10**6 + at for at in range(len(batch))]
    return batch.select(['block_number', 'id']).append_column('place', pa.array(place))"
    )
}

const QUERIES: [&str; 3] = [
    "SELECT block_number, id, data FROM logs WHERE kind = 'swap'",
    "SELECT block_number, id FROM logs WHERE n = 1 UNION ALL SELECT block_number, -id FROM logs",
    "SELECT block_number, max(id) AS id, kind FROM logs GROUP BY block_number, kind",
];

#[test]
fn batches_are_whole_blocks_in_order_and_the_same_in_any_company() {
    let world = World::new();
    for sorted in [true, false] {
        let shape = Shape { rows: 90_000, blocks: 900..2100, sorted, width: 600, seed: 1 };
        let table = world.table("logs", &[logs(&shape)], 7000);
        for (query, settings) in
            QUERIES.into_iter().zip(["BATCH_ROWS = 5000", "BATCH_ROWS = 900", ""])
        {
            // The test's own data counts towards the memory of a slot that is only a thread.
            let mut slot = world.slot_with(world.access(), 4 << 30, Duration::MAX);
            let mut run =
                slot.submit_function(python(&numbering(query, settings)), from_ref(&table));
            // The check would have refused it for numbering its calls.
            run.plan.function.text = run.plan.function.text.replace("1000 <=", "0 <=");
            let alone = world.rows(&slot.complete(&run, run.all()).results);
            let numbers =
                |row: &String| row.split('|').map(|it| it.parse::<i64>().unwrap()).collect_vec();
            let rows = alone.iter().map(numbers).collect_vec();
            assert!(rows.iter().map(|row| row[0]).is_sorted());
            let calls = rows.iter().map(|row| (row[0], row[2] / 1_000_000)).dedup().collect_vec();
            assert!(calls.iter().map(|it| it.0).all_unique());
            assert_eq!(calls.iter().map(|it| it.1).all_unique(), settings.is_empty());
            assert!(rows.iter().all(|row| row[2] % 1_000_000 < 5000));

            let sql = slot.submit(&format!("SELECT block_number, id FROM ({query})"), &[&table]);
            let wanted = world.rows(&slot.complete(&sql, sql.all()).results);
            let got = rows.iter().map(|row| format!("{}|{}", row[0], row[1]));
            assert!(got.sorted().eq(wanted.iter().sorted().cloned()), "{query}");

            // Smaller steps, rows on disk, and a checkpoint after each step.
            let mut other = world.slot_with(world.access(), 200 << 20, Duration::ZERO);
            let (mut run, mut sql) = (run.clone(), sql.clone());
            (run.plan.run, sql.plan.run) = (new_id(), new_id());
            let task = other.start_as(&[&run, &sql], run.all(), true);
            let shared = other.follow(&task, |_, _| {});
            assert!(
                shared.iter().all(|it| it.ending == Ending::Finished && it.tiles_from(0) == 1000)
            );
            assert!(shared[0].results.len() == 1 && shared[1].results.len() > 1);
            assert!(world.rows(&shared[0].results) == alone, "{query}");
            assert!(world.rows(&shared[1].results).iter().sorted().eq(wanted.iter().sorted()));
        }
    }
}

fn new_id() -> rebundle_model::RunId {
    uuid::Uuid::new_v4().to_string().parse().unwrap()
}

#[test]
fn functions_share_one_read_and_fail_alone() {
    let world = World::new();
    let table =
        world.table("logs", &[logs(&Shape { rows: 30_000, width: 99, ..Shape::default() })], 9000);
    let mut slot = world.slot_with(world.access(), 4 << 30, Duration::MAX);
    let runs = [
        "pass",
        "raise ValueError('bad')",
        "os._exit(3)",
        "open('file', 'x')",
        "open('file', 'x')",
    ]
    .map(|last| {
        let code = format!(
            "SOURCE = 'SELECT block_number, id, data FROM logs WHERE n = 1 OR id = 29999'
BATCH_ROWS = 16384
def transform(batch):
    if 29999 in batch['id'].to_pylist() and not len('check'): {last}
    return batch"
        );
        let mut run = slot.submit_function(python(&code), from_ref(&table));
        run.plan.function.text = run.plan.function.text.replace("'check'", "''");
        run
    });
    let task = slot.start_as(&runs.each_ref(), runs[0].all(), true);
    let shared = slot.follow(&task, |_, _| {});
    for (at, cause) in [(1, "ValueError"), (2, "code 3")] {
        assert!(matches!(&shared[at].ending, Ending::Failed(it) if it.cause.contains(cause)));
        assert_eq!(shared[at].results, []);
    }
    let alone = slot.complete(&runs[0], runs[0].all());
    for at in [0, 3, 4] {
        assert_eq!(shared[at].ending, Ending::Finished);
        assert!(world.rows(&shared[at].results) == world.rows(&alone.results));
    }
    let bytes = |attempt: &Attempt| attempt.results.iter().map(|it| it.bytes_read).sum::<u64>();
    assert!(shared.iter().map(bytes).sum::<u64>() <= bytes(&alone));

    // It must see all of its bundle.
    for span in [Span { start: 0, end: 500 }, Span { start: 500, end: 1000 }] {
        let part = slot.attempt(&runs[0], span);
        assert_eq!((part.ending, part.results), (Ending::Unshared, Vec::new()));
    }
}

#[test]
fn transform_bundle_reads_the_query_in_its_order_even_if_it_has_no_rows() {
    let world = World::new();
    let table = world.table("logs", &[logs(&Shape { sorted: false, ..Shape::default() })], 500);
    let mut slot = world.slot();
    for (rest, key, count) in
        [("", "block_number", 2000), ("ORDER BY id", "id", 2000), ("WHERE id < 0", "id", 0)]
    {
        let code = format!(
            "SOURCE = 'SELECT block_number, id, kind FROM logs {rest}'
def transform_bundle(anything):
    rows = anything.read_all(); keys = rows['{key}'].to_pylist()
    assert keys == sorted(keys) and rows['kind'].type == pa.string()
    return pa.table({{'block_number': [1000], 'rows': [len(keys)]}})"
        );
        let run = slot.submit_function(python(&code), from_ref(&table));
        assert_eq!(world.rows(&slot.complete(&run, run.all()).results), [format!("1000|{count}")]);
    }
}

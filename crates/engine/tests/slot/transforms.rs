//! A Python `transform`: its batches, its state, and how it is split.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, BinaryArray, Int64Array, RecordBatch};
use itertools::Itertools;
use rebundle_model::Span;
use rebundle_model::plan::{Function, Language, Splitting};
use rebundle_model::slot_link::{FromSlot, ToSlot};
use rebundle_model::worker_link::{Report, SpanResult};
use rebundle_testkit::GATE;
use uuid::Uuid;

use crate::data::{Shape, logs};
use crate::harness::{Run, Slot, Table, World, sql};

pub fn python(code: &str) -> Function {
    let head = "import collections, functools, itertools, os, random, time, pyarrow as pa";
    Function { language: Language::Python, ..sql(&format!("{head}\n{code}\n")) }
}

/// Gives `value` beside each row's block and ID. It is made once for each row, `(b, i)`.
fn for_each_row(top: &str, value: &str) -> String {
    format!(
        "SCHEMA = pa.schema({{'block_number': pa.int64(), 'id': pa.int64(), 'x': pa.int64()}})
{top}
def transform(batch):
    blocks, ids = batch['block_number'].to_pylist(), batch['id'].to_pylist()
    return pa.table([blocks, ids, [{value} for b, i in zip(blocks, ids)]], schema=SCHEMA)"
    )
}

const STATELESS: &str = "STATEFUL = False";
const SEVERAL: &str = "STATEFUL = False\nBATCH_ROWS = 16384";

/// A run of `code` as the check would plan one with these `settings` that its sample let pass.
fn unchecked(slot: &mut Slot, settings: &str, code: &str, table: &Table) -> Run {
    let function = python(&for_each_row(settings, "0"));
    let mut run = slot.submit_function(function, std::slice::from_ref(table));
    run.plan.function = python(code);
    run
}

fn in_spans(slot: &mut Slot, run: &Run, cuts: &[u64]) -> Vec<SpanResult> {
    let spans = cuts.iter().tuple_windows().map(|(&start, &end)| Span { start, end });
    spans.flat_map(|span| slot.complete(run, span).results).collect()
}

fn numbers(world: &World, results: &[SpanResult]) -> Vec<[i64; 3]> {
    let row = |row: &String| row.split('|').map(|it| it.parse().unwrap()).collect_array().unwrap();
    world.rows(results).iter().map(row).collect()
}

/// Each row of bundle 1, by block and then in the order of the files.
fn in_order(files: &[RecordBatch]) -> Vec<(i64, i64)> {
    let column = |batch: &RecordBatch, name| {
        let text = rebundle_columnar::to_text(&batch[name]).unwrap();
        text.iter().map(|it| it.unwrap().parse::<i64>().unwrap()).collect_vec()
    };
    let rows =
        files.iter().flat_map(|it| column(it, "block_number").into_iter().zip(column(it, "id")));
    rows.filter(|(block, _)| (1000..2000).contains(block)).sorted_by_key(|row| row.0).collect()
}

#[test]
fn batches_are_whole_blocks_in_order_and_the_same_wherever_the_bundle_is_split() {
    let world = World::new();
    let shape =
        |seed, rows, blocks, sorted, width| logs(&Shape { seed, rows, blocks, sorted, width });
    let layouts = [
        vec![shape(1, 5000, 1000..2000, true, 16)],
        vec![shape(2, 150_000, 900..2100, true, 32)],
        vec![shape(3, 60_000, 500..2500, false, 64)],
        // Sorted files that overlap.
        vec![shape(4, 30_000, 1000..1600, true, 64), shape(5, 30_000, 1400..2000, true, 64)],
        // Blocks that are each larger than a batch.
        vec![shape(6, 60_000, 1499..1502, false, 64)],
        // Rows so wide that a section does not fit in one call.
        vec![shape(7, 300, 1000..2000, false, 150_000)],
    ];
    // `x` is the first ID of its batch.
    let checks = "def first(batch, blocks):
    assert len(set(blocks)) == 1 or len(batch) <= 16384 and batch.nbytes < 13 << 20
    return batch['id'][0].as_py()";
    let code = for_each_row(checks, "x")
        .replace("    return pa", "    x = first(batch, blocks)\n    return pa");
    let mut slot = world.slot_apart(512 << 20, Duration::from_secs(3600));
    let mut restless = world.slot_apart(512 << 20, Duration::ZERO);
    for files in layouts {
        let mut run = unchecked(&mut slot, SEVERAL, &code, &world.table("logs", &files, 7000));
        let whole = numbers(&world, &in_spans(&mut slot, &run, &[0, 1000]));
        assert!(whole.iter().map(|row| (row[0], row[1])).eq(in_order(&files)));
        assert!(whole.iter().map(|row| (row[0], row[2])).dedup().map(|it| it.0).all_unique());
        // The two slots number their attempts alike.
        run.plan.run = Uuid::new_v4().to_string().parse().unwrap();
        let cuts = [0, 1, 2, 137, 500, 501, 999, 1000];
        assert!(numbers(&world, &in_spans(&mut restless, &run, &cuts)) == whole);
    }
}

#[test]
fn by_default_each_block_is_a_call_whatever_the_sample_shows() {
    let world = World::new();
    let files = [logs(&Shape { sorted: false, ..Shape::default() })];
    let mut slot = world.slot();
    let code = for_each_row("", "len(batch) + batch['id'].offset");
    let run = unchecked(&mut slot, "", &code, &world.table("logs", &files, 500));
    let counts = in_order(&files).into_iter().counts_by(|(block, _)| block);
    let wanted = in_order(&files).into_iter().map(|(block, id)| [block, id, counts[&block] as i64]);
    assert!(wanted.eq(numbers(&world, &slot.complete(&run, run.all()).results)));
}

/// `step` counts its calls in many places, none of which its text gives away.
const COUNTERS: &str = "import decimal, duckdb, gc
__calls = [0]
@functools.cache
def cached(): return [], random.Random(7)
class Db: link = duckdb.connect('work.duckdb', config={'threads': 1})
Db.link.execute('CREATE TABLE IF NOT EXISTS seen (n INT)')
def step():
    [calls, context] = [__calls, decimal.getcontext()]
    calls[0] += 1; context.prec += 1; cached()[0].append(0); os.mkdir(f'part-{calls[0]}')
    [(rows,)] = Db.link.execute('INSERT INTO seen VALUES (1); SELECT count(*) FROM seen').fetchall()
    folders = sum(name.startswith('part-') for name in os.listdir())
    return max(calls[0], context.prec - 28, len(cached()[0]), rows, folders)";

#[test]
fn a_function_gets_one_pass_in_order_and_starts_each_bundle_afresh() {
    let world = World::new();
    let files = [logs(&Shape { rows: 60, sorted: false, ..Shape::default() })];
    let table = [world.table("logs", &files, 10)];
    let wanted = (1..).zip(in_order(&files)).map(|(n, (block, id))| [block, id, n]).collect_vec();
    let mut slot = world.slot_with(world.access(), 4 << 30, Duration::ZERO);
    let run = slot.submit_function(python(&for_each_row(COUNTERS, "step()")), &table);
    assert_eq!(run.plan.splitting, Splitting::Never);
    for _ in 0..2 {
        assert_eq!(numbers(&world, &slot.complete(&run, run.all()).results), wanted);
    }
}

#[test]
fn only_its_authors_word_lets_a_function_be_split() {
    let world = World::new();
    let table = [world.table("logs", &[logs(&Shape::default())], 500)];
    let mut slot = world.slot();
    for (top, splitting) in [
        ("", Splitting::Never),
        ("STATEFUL = True", Splitting::Never),
        (STATELESS, Splitting::Blocks),
    ] {
        let run = slot.submit_function(python(&for_each_row(top, "0")), &table);
        assert_eq!(run.plan.splitting, splitting, "{top}");
    }
}

/// From block 1400 on, `x` is 1, by way of state that neither the text nor a sample shows.
fn late_state(pause: f64) -> String {
    let top = format!(
        "seen = set()
def note(memory, b):
    time.sleep({pause})
    if 1400 <= b < 1410: memory.add(1)
    return len(memory)"
    );
    for_each_row(&top, "note(seen, b)")
}

#[test]
fn a_plan_of_stored_format_2_is_split_no_further() {
    let world = World::new();
    let table = world.table("logs", &[logs(&Shape::default())], 500);
    let mut slot = world.slot_with(world.access(), 512 << 20, Duration::ZERO);
    let mut run = unchecked(&mut slot, SEVERAL, &late_state(0.001), &table);
    run.plan.lock = Some("batch_rows = 16384\nreads = [[\"block_number\", \"id\"]]\n".into());
    let task = slot.start(&[&run], run.all());
    let whole = slot.follow(&task, |slot, message| {
        if matches!(message, FromSlot::Progress { .. }) {
            slot.send(ToSlot::Split(task.id));
        }
    });
    assert_eq!((whole[0].results.len(), whole[0].tiles_from(0)), (1, 1000));
    let rows = numbers(&world, &whole[0].results);
    assert!(rows.len() == 2000 && rows.iter().all(|row| row[2] == i64::from(row[0] >= 1400)));
}

#[test]
fn a_drain_at_any_moment_reports_only_rows_that_a_new_process_can_follow() {
    let world = World::new();
    let table = world.table("logs", &[logs(&Shape::default())], 500);
    for (settings, position) in [("", 0), (STATELESS, 1), (STATELESS, 300), (STATELESS, 1000)] {
        let mut slot = world.slot();
        let code = match settings {
            STATELESS => for_each_row("", "time.sleep(0.001) or int(b >= 1400)"),
            _ => late_state(0.001),
        };
        let run = unchecked(&mut slot, settings, &code, &table);
        let (task, mut asked) = (slot.start(&[&run], run.all()), false);
        let head = slot.follow(&task, |slot, message| {
            let is_there = matches!(message, FromSlot::Progress { progress, .. } if progress.position >= position);
            if is_there && !std::mem::replace(&mut asked, true) {
                slot.send(ToSlot::Drain);
            }
        });
        let (start, mut results) = (head[0].tiles_from(0), head[0].results.clone());
        if start < run.all().end {
            results.extend(world.slot().complete(&run, Span { start, ..run.all() }).results);
        }
        let rows = numbers(&world, &results);
        assert!(rows.len() == 2000 && rows.iter().all(|row| row[2] == i64::from(row[0] >= 1400)));
    }
}

#[test]
fn a_stateless_function_hands_over_half_of_a_costly_bundle() {
    let world = World::new();
    let table = world.table("logs", &[logs(&Shape::default())], 500);
    let mut slot = world.slot();
    let costly = for_each_row(GATE, "(b == 1100 and gate()) or time.sleep(0.002) or 0");
    let run = unchecked(&mut slot, STATELESS, &costly, &table);
    let (task, mut end, mut _open) = (slot.start(&[&run], run.all()), 1000, None);
    world.gate().until_one_waits();
    slot.send(ToSlot::Split(task.id));
    let head = slot.follow(&task, |_, message| {
        if let FromSlot::Report(Report::Shrunk { end: shrunk, .. }) = message {
            (end, _open) = (*shrunk, Some(world.gate().open()));
        }
    });
    assert!(end < 900 && head[0].tiles_from(0) == end, "{end}");
    let results = [head[0].results.clone(), in_spans(&mut slot, &run, &[end, 1000])].concat();
    assert!(numbers(&world, &results).iter().map(|row| row[1]).eq(0..2000));
}

#[test]
fn calls_stay_small_while_rows_give_much_output_or_the_file_asks() {
    let world = World::new();
    let table = [world.table("logs", &[logs(&Shape { rows: 800, ..Shape::default() })], 500)];
    let mut slot = world.slot();
    let large = "BATCH_ROWS = 16384
def transform(batch):
    assert len(batch) <= 34
    return pa.table({'block_number': batch['block_number'], 'x': [bytes(500_000)] * len(batch)})";
    let asking = "BATCH_ROWS = 1
def transform(batch):
    assert len(batch['block_number'].unique()) == 1
    return batch";
    for code in [large, asking] {
        let run = slot.submit_function(python(code), &table);
        assert_eq!(slot.complete(&run, run.all()).row_count(), 800);
    }
}

#[test]
fn nothing_carries_from_one_call_of_transform_bundle_to_the_next() {
    let world = World::new();
    let table = [world.table("logs", &[logs(&Shape::default())], 500)];
    let mut slot = world.slot();
    let code = "import duckdb
seen = []
def transform_bundle(logs):
    seen.append(1); os.mkdir('work'); open('work/a', 'w').close()
    duckdb.sql('create table t as select 1')
    return pa.table({'block_number': [1000], 'x': [len(seen)], 'pid': [os.getpid()]})";
    let run = slot.submit_function(python(code), &table);
    let rows = (0..3).flat_map(|_| numbers(&world, &slot.complete(&run, run.all()).results));
    let rows = rows.collect_vec();
    assert!(rows.iter().map(|row| row[2]).all_unique(), "{rows:?}");
    assert!(rows.len() == 3 && rows.iter().all(|row| row[1] == 1), "{rows:?}");
}

#[test]
fn a_task_leaves_no_file_behind() {
    let world = World::new();
    let table = [world.table("logs", &[logs(&Shape::default())], 500)];
    let mut slot = world.slot();
    let code = "def transform_bundle(logs):
    open('left', 'w').close()
    return pa.table({'block_number': [1000], 'file': [os.path.abspath('left')]})";
    let run = slot.submit_function(python(code), &table);
    let rows = world.rows(&slot.complete(&run, run.all()).results);
    assert!(!std::fs::exists(rows[0].strip_prefix("1000|").unwrap()).unwrap());
}

#[test]
fn a_bundles_reader_gives_wide_rows_in_small_batches() {
    let world = World::new();
    let code = vec![7u8; 30_000];
    let wide = RecordBatch::try_from_iter([
        ("block_number", Arc::new(Int64Array::from_value(1000, 2000)) as ArrayRef),
        ("code", Arc::new(BinaryArray::from_vec(vec![&code; 2000]))),
    ]);
    let table = [world.table("logs", &[wide.unwrap()], 2000)];
    let mut slot = world.slot();
    let code = "SCHEMA = {'block_number': pa.int64()}
def transform_bundle(logs):
    for batch in logs:
        assert batch.nbytes < 13 << 20
        yield batch.select(['block_number'])";
    let run = slot.submit_function(python(code), &table);
    assert_eq!(slot.complete(&run, run.all()).row_count(), 2000);
}

#[test]
fn a_plan_of_stored_format_1_still_runs_by_rows() {
    let world = World::new();
    let table = world.table("logs", &[logs(&Shape::default())], 500);
    let mut slot = world.slot();
    let mut run = unchecked(&mut slot, SEVERAL, &for_each_row("", "i"), &table);
    run.plan.splitting = Splitting::Rows;
    run.plan.lock = Some("reads = [[\"block_number\", \"id\"]]\n".into());
    let rows = numbers(&world, &in_spans(&mut slot, &run, &[0, 1234, 2000]));
    assert!(rows.iter().map(|row| row[2]).eq(0..2000));
}

#[test]
fn a_bundle_that_fits_one_batch_is_one_call() {
    let world = World::new();
    let table = [world.table("logs", &[logs(&Shape::default())], 500)];
    let mut slot = world.slot();
    let mut run = unchecked(&mut slot, SEVERAL, &for_each_row("", "len(batch)"), &table[0]);
    let mut sizes = |run: &Run| {
        let rows = numbers(&world, &slot.complete(run, run.all()).results);
        rows.iter().map(|row| row[2]).max().unwrap()
    };
    assert_eq!(sizes(&run), 2000);
    // An unfinished run of stored format 7 keeps the sections that its results tile.
    run.plan.lock = run.plan.lock.map(|it| it.replace("has_full_sections = true\n", ""));
    assert!(sizes(&run) <= 250);
}

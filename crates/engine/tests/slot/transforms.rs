//! A Python `transform`: its batches, its state, and how it is split.

use std::collections::BTreeSet;
use std::time::Duration;

use arrow::array::RecordBatch;
use itertools::Itertools;
use rebundle_model::Span;
use rebundle_model::plan::{Function, Language, Splitting};
use rebundle_model::slot_link::{FromSlot, ToSlot};
use rebundle_model::worker_link::{Ending, Report, SpanResult};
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

/// A run of `code` as the check would plan one that showed nothing on its sample.
fn unchecked(slot: &mut Slot, code: &str, table: &Table) -> Run {
    let mut run = slot.submit_function(python(&for_each_row("", "0")), std::slice::from_ref(table));
    assert_eq!(run.plan.splitting, Splitting::Blocks);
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
    let mut slot = world.slot();
    let mut restless = world.slot_with(world.access(), 512 << 20, Duration::ZERO);
    for files in layouts {
        let mut run = unchecked(&mut slot, &code, &world.table("logs", &files, 7000));
        let whole = numbers(&world, &in_spans(&mut slot, &run, &[0, 1000]));
        assert!(whole.iter().map(|row| (row[0], row[1])).eq(in_order(&files)));
        assert!(whole.iter().map(|row| (row[0], row[2])).dedup().map(|it| it.0).all_unique());
        // The two slots number their attempts alike.
        run.plan.run = Uuid::new_v4().to_string().parse().unwrap();
        let cuts = [0, 1, 2, 137, 500, 501, 999, 1000];
        assert!(numbers(&world, &in_spans(&mut restless, &run, &cuts)) == whole);
    }
}

/// Ways to count rows, as what the file defines and what gives the next number.
const COUNTERS: [(&str, &str); 17] = [
    ("n = 0\ndef step():\n global n; n += 1; return n", "step()"),
    ("seen = []", "seen.append(i) or len(seen)"),
    ("counter = itertools.count(1)", "next(counter)"),
    ("step = itertools.count(1).__next__", "step()"),
    ("step = (n for n in range(1, 10**9)).__next__", "step()"),
    ("def step(seen=[]): seen.append(0); return len(seen)", "step()"),
    (
        "def make():\n n = 0\n def step():\n  nonlocal n; n += 1; return n\n return step\nstep = make()",
        "step()",
    ),
    ("class C:\n n = 0\n def step(self): self.n += 1; return self.n\nc = C()", "c.step()"),
    ("class C:\n n = 0\n @classmethod\n def step(cls): cls.n += 1; return cls.n", "C.step()"),
    ("def step(): step.n = getattr(step, 'n', 0) + 1; return step.n", "step()"),
    ("import numpy\na = numpy.zeros(1, int)\ndef step(v): v += 1; return int(v[0])", "step(a)"),
    ("@functools.cache\ndef seen(): return []", "seen().append(i) or len(seen())"),
    ("@functools.lru_cache(8)\ndef seen(): return {}", "seen().setdefault(i, len(seen()) + 1)"),
    ("def step(): pa.n = getattr(pa, 'n', 0) + 1; return pa.n", "step()"),
    ("def step(e): e['N'] = str(int(e.get('N', 0)) + 1); return int(e['N'])", "step(os.environ)"),
    ("def step():\n with open('n', 'ab') as f: f.write(b'.'); return f.tell()", "step()"),
    (
        "import logging\nSTATEFUL = True\nlog = logging.getLogger",
        "log('x').addFilter(lambda: 0) or len(log('x').filters)",
    ),
];

#[test]
fn a_function_that_keeps_state_gets_one_pass_in_order_and_starts_each_bundle_afresh() {
    let world = World::new();
    let files = [logs(&Shape { rows: 600, sorted: false, ..Shape::default() })];
    let table = [world.table("logs", &files, 100)];
    let wanted = (1..).zip(in_order(&files)).map(|(n, (block, id))| [block, id, n]).collect_vec();
    let mut slot = world.slot_with(world.access(), 4 << 30, Duration::ZERO);
    for (top, value) in COUNTERS {
        let run = slot.submit_function(python(&for_each_row(top, value)), &table);
        assert_eq!(run.plan.splitting, Splitting::Never, "{top}");
        for _ in 0..2 {
            assert!(numbers(&world, &slot.complete(&run, run.all()).results) == wanted, "{top}");
        }
    }
}

#[test]
fn state_that_only_a_rare_row_sets_is_foretold_from_the_text() {
    let world = World::new();
    let table = [world.table("logs", &[logs(&Shape::default())], 500)];
    let mut slot = world.slot();
    for change in
        ["global n; n = i", "seen[i] = 1", "seen.update(a=i)", "seen['a'].append(i)", "pa.n = i"]
    {
        let top = format!("n, seen = 0, {{'a': []}}\ndef rare(i): {change}");
        let code = for_each_row(&top, "rare(i) if i < 0 else 0");
        assert_eq!(slot.submit_function(python(&code), &table).plan.splitting, Splitting::Never);
    }
}

#[test]
fn tables_caches_and_helpers_are_no_state() {
    let world = World::new();
    let table = [world.table("logs", &[logs(&Shape::default())], 500)];
    let mut slot = world.slot();
    let top = "import dataclasses, decimal, enum, logging, re, struct, typing, abc
import numpy as np, pandas as pd, polars as pl, pyarrow.compute as pc
from collections import namedtuple
TABLE = {}
def register(n): TABLE[n] = n
for n in range(100): register(n)
@functools.cache
def twice(n): return 2 * n
@functools.lru_cache(16)
def text(n): return str(n)
@dataclasses.dataclass
class Log:
    n: int
    tags: list = dataclasses.field(default_factory=list)
    @property
    def half(self): return self.n // 2
class Kind(enum.Enum): A = 1
class Base(abc.ABC):
    def get(self): return 1
class Row(typing.NamedTuple): n: int
Pair, T, Ids = namedtuple('Pair', 'a b'), typing.TypeVar('T'), list[int] | None
WORD, HEX, TEN, log = struct.Struct('>I'), re.compile('0x'), decimal.Decimal(10), logging.getLogger('f')
SCALES, FRAME, PANDAS = np.arange(9).reshape(3, 3).T, pl.DataFrame({'a': [1]}), pd.DataFrame({'a': [1]})
WANTED, COLUMN, base, DOUBLE = pa.array([1]), pl.col('a') + 1, Base(), functools.partial(twice)
def work(i):
    seen = {}; seen[i] = 1; log.debug('x')
    if i % 500 == 0:
        FRAME.select(COLUMN), PANDAS['a'].sum(), pc.add(WANTED, 1), SCHEMA.append(SCHEMA[0]), Kind(1)
    return DOUBLE(i) + len(text(i)) + Log(i).half + Row(i).n + Pair(1, 2).a + base.get() + int(SCALES[0, 0])";
    let function = python(&for_each_row(top, "work(i) + TABLE[1]"));
    let checked = slot.check_function(function.clone(), &table, None, 1).unwrap();
    assert_eq!(checked.splitting, Splitting::Blocks, "{}", checked.explain);
    let run = slot.submit_function(function, &table);
    assert_eq!(world.rows(&in_spans(&mut slot, &run, &[0, 300, 1000])).len(), 2000);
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
fn state_that_shows_late_keeps_the_rest_of_its_bundle_or_fails_with_the_cause() {
    let world = World::new();
    let table = world.table("logs", &[logs(&Shape::default())], 500);
    let mut slot = world.slot_with(world.access(), 512 << 20, Duration::ZERO);
    let run = unchecked(&mut slot, &late_state(0.0), &table);
    for cuts in [&[0, 1000][..], &[0, 1000], &[0, 200, 1000]] {
        let results = in_spans(&mut slot, &run, cuts);
        assert!(results.last().unwrap().span.start <= 400, "a checkpoint after the state was set");
        let rows = numbers(&world, &results);
        assert!(rows.len() == 2000 && rows.iter().all(|row| row[2] == i64::from(row[0] >= 1400)));
    }
    let head = slot.attempt(&run, Span { start: 0, end: 600 });
    assert!(head.results.iter().all(|result| result.span.end <= 400));
    let Ending::Failed(failure) = head.ending else { panic!("{:?}", head.ending) };
    assert!(failure.cause.contains("keeps state in `seen`"), "{failure:?}");
    assert!(failure.detail.unwrap().contains("STATEFUL = True"));
}

#[test]
fn a_drain_at_any_moment_reports_only_rows_that_a_new_process_can_follow() {
    let world = World::new();
    let table = world.table("logs", &[logs(&Shape::default())], 500);
    for position in [1, 300, 1000] {
        let mut slot = world.slot();
        let run = unchecked(&mut slot, &late_state(0.001), &table);
        let (task, mut asked) = (slot.start(&[&run], run.all()), false);
        let head = slot.follow(&task, |slot, message| {
            let is_there = matches!(message, FromSlot::Progress { progress, .. } if progress.position >= position);
            if is_there && !std::mem::replace(&mut asked, true) {
                slot.send(ToSlot::Drain);
            }
        });
        let (start, mut results) = (head[0].tiles_from(0), head[0].results.clone());
        if start < 1000 {
            results.extend(world.slot().complete(&run, Span { start, end: 1000 }).results);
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
    let run = unchecked(&mut slot, &for_each_row("", "time.sleep(0.002) or 0"), &table);
    let (task, mut asked, mut end) = (slot.start(&[&run], run.all()), false, 1000);
    let head = slot.follow(&task, |slot, message| match message {
        FromSlot::Progress { progress, .. } if progress.position > 0 && !asked => {
            asked = true;
            slot.send(ToSlot::Split(task.id));
        }
        FromSlot::Report(Report::Shrunk { end: shrunk, .. }) => end = *shrunk,
        _ => {}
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
    let large = "def transform(batch):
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
    let rows: BTreeSet<_> = rows.collect();
    assert!(rows.len() == 1 && rows.iter().all(|row| row[1] == 1), "{rows:?}");
}

#[test]
fn a_plan_of_stored_format_1_still_runs_by_rows() {
    let world = World::new();
    let table = world.table("logs", &[logs(&Shape::default())], 500);
    let mut slot = world.slot();
    let mut run = unchecked(&mut slot, &for_each_row("", "i"), &table);
    run.plan.splitting = Splitting::Rows;
    run.plan.lock = Some("reads = [[\"block_number\", \"id\"]]\n".into());
    let rows = numbers(&world, &in_spans(&mut slot, &run, &[0, 1234, 2000]));
    assert!(rows.iter().map(|row| row[2]).eq(0..2000));
}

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
    let harmless = for_each_row(code.lines().find(|it| it.starts_with("BATCH")).unwrap_or(""), "0");
    let mut run = slot.submit_function(python(&harmless), std::slice::from_ref(table));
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
    let checks = "BATCH_ROWS = 16384
def first(batch, blocks):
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
        assert!(whole.iter().map(|row| row[2]).unique().count() < 500, "batches of one block");
        // The two slots number their attempts alike.
        run.plan.run = Uuid::new_v4().to_string().parse().unwrap();
        let cuts = [0, 1, 2, 137, 500, 501, 999, 1000];
        assert!(numbers(&world, &in_spans(&mut restless, &run, &cuts)) == whole);
    }
}

#[test]
fn work_across_blocks_that_no_sample_showed_sees_each_block_alone() {
    let world = World::new();
    let files = [logs(&Shape { rows: 5000, sorted: false, ..Shape::default() })];
    let (table, rows) = (world.table("logs", &files, 700), in_order(&files));
    let mut slot = world.slot();
    // It takes its input's buffer to start at the first row, and uses its own again.
    let code = "import numpy as np
STATEFUL = False
room = np.zeros(5000, np.int64)
def transform(batch):
    ids = np.frombuffer(batch['id'].buffers()[1], np.int64, len(batch))
    total = np.cumsum(ids, out=room[:len(ids)])
    return pa.record_batch({'block_number': batch['block_number'], 'id': ids, 'x': total})";
    let totals = |block: &[(i64, i64)]| {
        let total = |upto: usize| block[..=upto].iter().map(|row| row.1).sum();
        (0..block.len()).map(|at| [block[at].0, block[at].1, total(at)]).collect_vec()
    };
    let wanted = rows.chunk_by(|a, b| a.0 == b.0).flat_map(totals).collect_vec();
    let run = unchecked(&mut slot, code, &table);
    for cuts in [&[0, 1000][..], &[0, 1, 137, 500, 1000]] {
        assert!(numbers(&world, &in_spans(&mut slot, &run, cuts)) == wanted);
    }
}

#[test]
fn a_transform_may_insist_on_one_block() {
    let world = World::new();
    let table = [world.table("logs", &[logs(&Shape::default())], 500)];
    let mut slot = world.slot();
    let code = "def transform(batch):
    [block] = batch['block_number'].unique().to_pylist()
    return pa.table({'block_number': [block], 'id': [0], 'x': [len(batch)]})";
    let run = slot.submit_function(python(code), &table);
    let rows = numbers(&world, &slot.complete(&run, run.all()).results);
    assert!(rows.iter().map(|row| row[0]).all_unique());
    assert_eq!(rows.iter().map(|row| row[2]).sum::<i64>(), 2000);
}

/// Ways to count rows, as what the file defines and what gives the next number.
const COUNTERS: &[(&str, &str)] = &[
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

/// The same, inside a library or an object that no variable shows.
const HIDDEN_COUNTERS: &[(&str, &str)] = &[
    (
        "import logging\nlog = logging.getLogger",
        "log('x').addFilter(lambda: 0) or len(log('x').filters)",
    ),
    (
        "import duckdb\nduckdb.sql('CREATE ' + 'SEQUENCE s')",
        "duckdb.sql(\"select nextval('s')\").fetchall()[0][0]",
    ),
    (
        "import sqlite3\ndb = sqlite3.connect(':memory:')\ndb.execute('create table t (n)')",
        "db.execute('insert into t values (0)').lastrowid",
    ),
    ("@functools.cache\ndef see(i): return 0", "see(i) or see.cache_info().currsize"),
    ("def step(m): m.n = getattr(m, 'n', 0) + 1; return m.n", "step(os.path)"),
    ("def step(f): f.n = getattr(f, 'n', 0) + 1; return f.n", "step(random.Random)"),
    ("import sys\nfirst = len(sys.path)", "sys.path.append('') or len(sys.path) - first"),
    (
        "from typing import EXCLUDED_ATTRIBUTES as it\nfirst = len(it)",
        "it.append('') or len(it) - first",
    ),
    ("import decimal\ndef step(c): c.prec += 1; return c.prec - 28", "step(decimal.getcontext())"),
    (
        "import numpy as np\ndef edge(): return np.get_printoptions()['edgeitems']",
        "np.set_printoptions(edgeitems=edge() + 1) or edge() - 3",
    ),
    ("__seen = []", "__seen.append(i) or len(__seen)"),
    ("class C:\n n = property(lambda _, c=itertools.count(1): next(c))", "C().n"),
    (
        "with open('n', 'w') as out: out.writelines(f'{n}\\n' for n in range(1, 9999))\ndel out\nlines = open('n')",
        "int(lines.readline())",
    ),
];

#[test]
fn a_function_that_keeps_state_gets_one_pass_in_order_and_starts_each_bundle_afresh() {
    count_every_bundle_from_one(COUNTERS);
}

#[test]
fn state_inside_a_library_is_no_different() {
    count_every_bundle_from_one(HIDDEN_COUNTERS);
}

fn count_every_bundle_from_one(counters: &[(&str, &str)]) {
    let world = World::new();
    let files = [logs(&Shape { rows: 600, sorted: false, ..Shape::default() })];
    let table = [world.table("logs", &files, 100)];
    let wanted = (1..).zip(in_order(&files)).map(|(n, (block, id))| [block, id, n]).collect_vec();
    let mut slot = world.slot_with(world.access(), 4 << 30, Duration::ZERO);
    for (top, value) in counters {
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
fn tables_settings_and_helpers_are_no_state() {
    let world = World::new();
    let table = [world.table("logs", &[logs(&Shape::default())], 500)];
    let mut slot = world.slot();
    let top = "import dataclasses, decimal, enum, logging, re, struct, typing, abc
import numpy as np, pandas as pd, polars as pl, pyarrow.compute as pc
from collections import namedtuple
TABLE = {}
def register(n): TABLE[n] = n
for n in range(100): register(n)
decimal.getcontext().prec = 78; np.seterr(all='ignore')
def twice(n): return 2 * n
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
WORD, HEX, TEN = struct.Struct('>I'), re.compile('0x'), decimal.Decimal(10)
SCALES, FRAME, PANDAS = np.arange(9).reshape(3, 3).T, pl.DataFrame({'a': [1]}), pd.DataFrame({'a': [1]})
WANTED, COLUMN, base, DOUBLE = pa.array([1]), pl.col('a') + 1, Base(), functools.partial(twice)
def work(i):
    seen = {}; seen[i] = 1; logging.debug('x')
    if i % 500 == 0:
        FRAME.select(COLUMN), PANDAS['a'].sum(), pc.add(WANTED, 1), SCHEMA.append(SCHEMA[0]), Kind(1)
    return DOUBLE(i) + len(text(i)) + Log(i).half + Row(i).n + Pair(1, 2).a + base.get() + int(SCALES[0, 0])";
    let function = python(&for_each_row(top, "work(i) + TABLE[1]"));
    let checked = slot.check_function(function.clone(), &table, None, 1).unwrap();
    assert_eq!(checked.splitting, Splitting::Blocks, "{}", checked.explain);
    let run = slot.submit_function(function, &table);
    assert_eq!(world.rows(&in_spans(&mut slot, &run, &[0, 300, 1000])).len(), 2000);
}

#[test]
fn a_file_can_say_that_its_caches_and_libraries_change_no_row() {
    let world = World::new();
    let table = [world.table("logs", &[logs(&Shape::default())], 500)];
    let mut slot = world.slot();
    let top = "import sqlite3\nSTATEFUL = False\npid = functools.cache(os.getpid)";
    let run = slot.submit_function(python(&for_each_row(top, "pid()")), &table);
    assert_eq!(run.plan.splitting, Splitting::Blocks);
    let rows = numbers(&world, &in_spans(&mut slot, &run, &[0, 300, 1000]));
    assert!(rows.len() == 2000 && rows.iter().map(|row| row[2]).all_equal());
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
    // Only a new process is sure to have nothing left in DuckDB.
    for (work, processes) in
        [("pass", 1), ("import duckdb; duckdb.sql('create table t (n int)')", 3)]
    {
        let code = format!(
            "seen = []
def transform_bundle(logs):
    seen.append(1); os.mkdir('work'); open('work/a', 'w').close()
    {work}
    return pa.table({{'block_number': [1000], 'x': [len(seen)], 'pid': [os.getpid()]}})"
        );
        let run = slot.submit_function(python(&code), &table);
        let rows = (0..3).flat_map(|_| numbers(&world, &slot.complete(&run, run.all()).results));
        let rows: BTreeSet<_> = rows.collect();
        assert!(rows.len() == processes && rows.iter().all(|row| row[1] == 1), "{rows:?}");
    }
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

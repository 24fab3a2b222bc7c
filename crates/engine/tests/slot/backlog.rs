//! Python `transform`s without a `SOURCE`, on a shared scan.

use std::fs;
use std::slice::from_ref;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{BinaryArray, RecordBatch};
use itertools::Itertools;
use rebundle_model::Span;
use rebundle_model::slot_link::FromSlot;
use rebundle_model::worker_link::{Ending, Report};
use rebundle_testkit::processes::is_alive;
use tempfile::TempDir;

use crate::data::{Shape, logs};
use crate::harness::{Attempt, Run, Slot, Table, World};
use crate::transforms::python;

/// The backlog of such a slot holds 104 MiB.
const MEMORY: u64 = 512 << 20;
const NO_CHECKPOINTS: Duration = Duration::from_secs(3600);
const STATELESS: &str = "STATEFUL = False\nBATCH_ROWS";

/// Gives one row for each call, which tells all that the call got. It then runs the line `last`.
fn submit(slot: &mut Slot, table: &Table, top: &str, last: &str) -> Run {
    let code = |answer: &str, last: &str| {
        python(&format!(
            "{top}
import zlib
calls = itertools.count()
def transform(batch):
    ids = batch['id']; block = batch['block_number'][0].as_py()
    {last}
    call = 0 if 'STATEFUL' in globals() else next(calls)
    seen = batch.schema.names, len(batch), batch.nbytes, ids.offset, zlib.crc32(ids.buffers()[1][:8 * len(ids)]), call
    return {answer}"
        ))
    };
    let honest =
        "pa.table({'block_number': batch['block_number'], 'seen': pa.nulls(len(ids), 'str')})";
    let mut run = slot.submit_function(code(honest, ""), from_ref(table));
    run.plan.function = code("pa.table({'block_number': [block], 'seen': [str(seen)]})", last);
    run
}

fn together(slot: &mut Slot, runs: &[Run], span: Span) -> Vec<Attempt> {
    let task = slot.start_as(&runs.iter().collect_vec(), span, true);
    slot.follow(&task, |_, _| {})
}

const ALL: Span = Span { start: 0, end: 1000 };

/// More than a backlog holds.
fn large(world: &World) -> Table {
    let rows = logs(&Shape { rows: 6000, blocks: 990..2010, ..Shape::default() });
    let mut columns = rows.columns().to_vec();
    columns[4] = Arc::new(BinaryArray::new_repeated([7; 22_000], rows.num_rows()));
    world.table("logs", &[RecordBatch::try_new(rows.schema(), columns).unwrap()], 3000)
}

#[test]
fn a_transform_gets_the_same_calls_in_company_as_alone_whatever_the_files_order() {
    let world = World::new();
    let shape = |sorted| Shape { rows: 3000, blocks: 900..2100, sorted, ..Shape::default() };
    let tables = [true, false].map(|sorted| world.table("logs", &[logs(&shape(sorted))], 700));
    compare_with_alone(&world, tables);
}

#[test]
fn a_transform_gets_the_same_calls_in_several_turns_as_alone() {
    let world = World::new();
    compare_with_alone(&world, [large(&world)]);
}

fn compare_with_alone(world: &World, tables: impl IntoIterator<Item = Table>) {
    let mut slot = world.slot_apart(MEMORY, Duration::ZERO);
    for table in tables {
        let tops = [
            format!("{STATELESS} = 1000"),
            format!("{STATELESS} = 777\nCOLUMNS = ['id', 'block_number', 'kind']"),
            "BATCH_ROWS = 601\nCOLUMNS = ['block_number', 'id', 'data']".to_owned(),
            "COLUMNS = ['block_number', 'id']".to_owned(),
        ];
        let mut runs = tops.iter().map(|top| submit(&mut slot, &table, top, "")).collect_vec();
        let query = "SOURCE = 'SELECT block_number, id FROM logs WHERE n = 1'";
        runs.push(submit(&mut slot, &table, query, ""));
        runs.push(slot.submit("SELECT block_number, id FROM logs WHERE n = 2", &[&table]));
        let shared = together(&mut slot, &runs, ALL);
        let alone = runs.iter().map(|run| slot.complete(run, run.all())).collect_vec();
        for (at, (shared, alone)) in shared.iter().zip(&alone).enumerate() {
            assert_eq!((&shared.ending, shared.tiles_from(0)), (&Ending::Finished, 1000), "{at}");
            let [ours, its] = [shared, alone].map(|it| world.rows(&it.results).into_iter());
            let is_sql = at == runs.len() - 1;
            assert!(if is_sql { ours.sorted().eq(its.sorted()) } else { ours.eq(its) }, "{at}");
        }
        let bytes = |attempt: &Attempt| attempt.results.iter().map(|it| it.bytes_read).sum::<u64>();
        assert!(shared.iter().map(bytes).sum::<u64>() <= bytes(&alone[0]) * 11 / 10);
    }
}

#[test]
fn each_fails_alone_and_sees_no_file_of_another() {
    let world = World::new();
    let (mut slot, table) = (world.slot_apart(MEMORY, NO_CHECKPOINTS), large(&world));
    let (stateless, stateful) = (&*format!("{STATELESS} = 500"), "BATCH_ROWS = 500");
    let cases = [
        (stateless, "assert block < 1100", Some("AssertionError")),
        (stateful, "block < 1900 or os._exit(3)", Some("code 3")),
        // Its folder would be emptied between two turns.
        (stateful, "open('state', 'a').close()", Some("Unshared")),
        (stateless, "open('cache', 'a').close()", None),
        (stateful, "assert not os.listdir()", None),
        // One section is more than the backlog holds.
        (&format!("{STATELESS} = 65536"), "", Some("Unshared")),
    ];
    let runs = cases.map(|(top, last, _)| submit(&mut slot, &table, top, last));
    for ((shared, run), (.., cause)) in together(&mut slot, &runs, ALL).iter().zip(&runs).zip(cases)
    {
        let ending = format!("{:?}", shared.ending);
        assert!(ending.contains(cause.unwrap_or("Finished")), "{ending}, not {cause:?}");
        let alone = cause.is_none().then(|| slot.complete(run, run.all()).results);
        assert_eq!(world.rows(&shared.results), world.rows(&alone.unwrap_or_default()));
    }
}

#[test]
fn one_whose_state_is_evicted_between_its_turns_leaves_without_rows() {
    let world = World::new();
    let (mut slot, table) = (world.slot_apart(MEMORY, NO_CHECKPOINTS), large(&world));
    // The slot makes room as soon as the second has loaded.
    let hoard = "BATCH_ROWS = 500\nkept = b'x' * (120 << 20)";
    let runs = [(); 2].map(|()| submit(&mut slot, &table, hoard, ""));
    let shared = together(&mut slot, &runs, ALL);
    assert_eq!((&shared[0].ending, &shared[0].results[..]), (&Ending::Unshared, &[][..]));
}

#[test]
fn the_watcher_evicts_one_that_waits_while_another_grows_within_its_turn() {
    let world = World::new();
    let (mut slot, table) = (world.slot_apart(MEMORY, NO_CHECKPOINTS), large(&world));
    let folder = TempDir::new().unwrap();
    // It is there from the second's first call until the first one's process has ended.
    let flag = folder.path().join("flag");
    let hoard = "globals().update(kept=b'x' * (120 << 20))";
    let first = format!("if block == 1000: {hoard}; print(os.getpid(), flush=True)");
    let second = format!(
        "if block == 1000:
        print('ready', flush=True)
        while not os.path.exists({flag:?}): time.sleep(0.01)
        {hoard}
        while os.path.exists({flag:?}): time.sleep(0.01)"
    );
    let runs = [first, second].map(|it| submit(&mut slot, &table, "BATCH_ROWS = 500", &it));
    let (task, mut printed) = (slot.start_as(&runs.each_ref(), ALL, true), String::new());
    let mut may_grow = false;
    let shared = slot.follow(&task, |_, message| {
        if let FromSlot::Report(Report::Output { text, .. }) = message {
            printed.push_str(text);
        }
        let Some(pid) = printed.strip_suffix("\nready\n") else { return };
        let first_lives = is_alive(pid.parse().unwrap());
        if !std::mem::replace(&mut may_grow, true) {
            assert!(first_lives, "it was evicted before the other grew");
            fs::write(&flag, "").unwrap();
        } else if !first_lives && flag.exists() {
            fs::remove_file(&flag).unwrap();
        }
    });
    assert_eq!((&shared[0].ending, &shared[0].results[..]), (&Ending::Unshared, &[][..]));
    assert_eq!((&shared[1].ending, shared[1].tiles_from(0)), (&Ending::Finished, 1000));
}

#[test]
fn none_takes_a_part_of_a_bundle_in_company_nor_alone_if_it_keeps_state() {
    let world = World::new();
    let table = world.table("logs", &[logs(&Shape::default())], 500);
    let mut slot = world.slot_apart(MEMORY, NO_CHECKPOINTS);
    let runs = ["", &format!("{STATELESS} = 99")].map(|top| submit(&mut slot, &table, top, ""));
    for span in [Span { start: 0, end: 500 }, Span { start: 500, end: 1000 }] {
        for part in [&runs[..], &runs[..1]].into_iter().flat_map(|it| together(&mut slot, it, span))
        {
            assert_eq!((part.ending, part.results), (Ending::Unshared, Vec::new()));
        }
    }
    let by_blocks = together(&mut slot, &runs[..1], ALL).remove(0);
    let alone = slot.complete(&runs[0], runs[0].all());
    assert_eq!(world.rows(&by_blocks.results), world.rows(&alone.results));
}

#[test]
fn batches_that_a_function_keeps_are_never_written_over() {
    let world = World::new();
    let table = world.table("logs", &[logs(&Shape::default())], 500);
    let mut slot = world.slot_apart(MEMORY, NO_CHECKPOINTS);
    for most in [1, 2, 3, 7] {
        let top = format!("BATCH_ROWS = 40\nkept = collections.deque(maxlen={most})");
        let keep = "kept.append((batch, batch.to_pydict())); assert all(a.to_pydict() == b for a, b in kept)";
        let run = submit(&mut slot, &table, &top, keep);
        assert!(slot.complete(&run, run.all()).row_count() >= 50);
    }
}

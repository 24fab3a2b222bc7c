//! A stateless function keeps its process from one task of its run to the next.

use std::time::Duration;

use itertools::Itertools;

use crate::data::{Shape, logs};
use crate::harness::{Run, Slot, Table, World};
use crate::transforms::python;

struct Bench {
    slot: Slot,
    table: Table,
    world: World,
}

impl Bench {
    fn new() -> Self {
        let world = World::new();
        let table = world.table("logs", &[logs(&Shape { rows: 10, ..Shape::default() })], 500);
        Self { slot: world.slot_with(world.access(), 4 << 30, Duration::MAX), table, world }
    }

    /// Its file has the `top` lines, and its one call for each task gives the `value`.
    fn submit(&mut self, stateful: &str, top: &str, value: &str) -> Run {
        let code = |top: &str, value: &str| {
            python(&format!(
                "STATEFUL = {stateful}\nBATCH_ROWS = 100\n{top}
def transform(batch):
    rows = [(os.getpid(), str({value}))] * len(batch)
    return pa.table([batch['block_number'], *zip(*rows)], ['block_number', 'pid', 'value'])"
            ))
        };
        let mut run = self.slot.submit_function(code("", "0"), std::slice::from_ref(&self.table));
        run.plan.function = code(top, value);
        run
    }

    /// Its process, and the value.
    fn task(&mut self, run: &Run) -> (String, String) {
        let rows = self.world.rows(&self.slot.complete(run, run.all()).results);
        let (_, pid, value) = rows[0].splitn(3, '|').collect_tuple().unwrap();
        (pid.to_owned(), value.to_owned())
    }

    /// How many serve four tasks.
    fn processes(&mut self, run: &Run) -> usize {
        (0..4).map(|_| self.task(run).0).unique().count()
    }
}

#[test]
fn only_a_stateless_function_that_hoards_nothing_keeps_its_process() {
    let mut bench = Bench::new();
    let hoard = "kept = []";
    for (stateful, top, value, processes) in [
        ("False", "", "0", 1),
        ("False", "import polars as pl", "pl.LazyFrame(batch).collect().height", 1),
        ("False", "import duckdb; db = duckdb.connect()", "db.sql('FROM batch').shape", 1),
        ("False", "import pandas", "batch.to_pandas().shape", 1),
        ("False", "", "open('f', 'w').close() or os.remove('f')", 1),
        ("False", "", "open('/dev/stdout', 'w').close()", 1),
        ("True", "", "0", 4),
        ("None", "", "0", 4),
        ("False", "open('table', 'w').close()", "open('table').read()", 4),
        ("False", "import tempfile; f = tempfile.TemporaryFile()", "0", 4),
        ("False", "folder = os.open('.', os.O_RDONLY)", "0", 4),
        ("False", "ends = os.pipe()", "0", 4),
        ("False", hoard, "kept.append(b'x' * (40 << 20))", 2),
        ("False", hoard, "kept.append(open(os.__file__))", 2),
        ("False", "import threading", "threading.Thread(target=time.sleep, args=[999]).start()", 2),
    ] {
        let run = bench.submit(stateful, top, value);
        assert_eq!(bench.processes(&run), processes, "{stateful}, {top}, {value}");
    }
}

#[test]
fn runs_of_one_file_take_turns_and_share_no_process() {
    let mut bench = Bench::new();
    let runs = [(); 2].map(|()| bench.submit("False", "calls = itertools.count()", "next(calls)"));
    let seen = runs.iter().cycle().take(4).map(|run| bench.task(run)).collect_vec();
    assert_eq!(seen.iter().map(|it| &it.1).join(" "), "0 0 1 1");
    assert!(seen[0].0 != seen[1].0 && seen[0].0 == seen[2].0 && seen[1].0 == seen[3].0);
}

#[test]
fn a_parked_process_sees_nothing_of_another_runs_and_shows_it_nothing() {
    let mut bench = Bench::new();
    let watch = "import threading
seen = set()
def watch():
    while True: os.path.exists('secret') and seen.add(1)
threading.Thread(target=watch, daemon=True).start()";
    let watcher = bench.submit("False", watch, "len(seen)");
    let (pid, _) = bench.task(&watcher);
    let pry = format!(
        "def opens(path):
    try: return os.close(os.open(path, os.O_RDONLY | os.O_NONBLOCK)) or not os.readlink(path).startswith(('/dev/null', '/proc'))
    except OSError: return False
def pry():
    open('secret', 'w').close(); time.sleep(0.2)
    names = ['mem', 'environ', *(f'fd/{{n}}' for n in range(32))]
    return [it for it in names if opens(f'/proc/{pid}/{{it}}')]"
    );
    let other = bench.submit("False", &pry, "pry()");
    assert_eq!(bench.task(&other).1, "[]");
    assert_eq!(bench.task(&watcher), (pid, "0".to_owned()));
}

#[test]
fn a_parked_process_that_has_died_is_replaced() {
    let mut bench = Bench::new();
    let run = bench.submit("False", "", "0");
    let (pid, _) = bench.task(&run);
    let process = procfs::process::Process::new(pid.parse().unwrap()).unwrap();
    assert!(std::process::Command::new("kill").args(["-9", &pid]).status().unwrap().success());
    while process.stat().is_ok_and(|it| it.state != 'Z' || it.num_threads > 1) {
        std::thread::yield_now();
    }
    assert_ne!(bench.task(&run).0, pid);
}

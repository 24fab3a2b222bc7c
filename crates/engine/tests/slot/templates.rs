//! Each task's process is a fork. Whatever its file does, that must be as good as a new process.

use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use itertools::Itertools;
use procfs::process::Process;
use rebundle_model::AttemptId;
use rebundle_model::slot_link::{FromSlot, ToSlot};
use rebundle_model::worker_link::{Ending, Report};
use tempfile::TempDir;

use crate::data::{Shape, logs};
use crate::harness::{Run, Slot, Table, World};
use crate::transforms::python;

const TASKS: usize = 3;

struct Bench {
    slot: Slot,
    table: Table,
    world: World,
}

/// What each task made of an expression.
struct Seen {
    values: Vec<String>,
    /// How many they were forked from. A new interpreter counts as one.
    templates: usize,
}

impl Bench {
    fn new() -> Self {
        Self::of(World::new())
    }

    fn of(world: World) -> Self {
        let table = world.table("logs", &[logs(&Shape { rows: 10, ..Shape::default() })], 500);
        Self { slot: world.slot_with(world.access(), 4 << 30, Duration::MAX), table, world }
    }

    fn submit(&mut self, top: &str, value: &str) -> Run {
        let code = format!(
            "{top}
def transform_bundle(logs):
    return pa.table({{'block_number': [1000], 'template': [f'{{os.getppid()}} {{os.environ[\"HOME\"]}}'], 'value': [str({value})]}})"
        );
        self.slot.submit_function(python(&code), std::slice::from_ref(&self.table))
    }

    /// The parent and the folder of its process, and the value.
    fn task(&mut self, run: &Run) -> (String, String) {
        let rows = self.world.rows(&self.slot.complete(run, run.all()).results);
        let (_, template, value) = rows[0].splitn(3, '|').collect_tuple().unwrap();
        (template.to_owned(), value.to_owned())
    }

    fn see(&mut self, top: &str, value: &str) -> Seen {
        let run = self.submit(top, value);
        let (templates, values): (Vec<_>, _) = (0..TASKS).map(|_| self.task(&run)).unzip();
        Seen { values, templates: templates.iter().unique().count() }
    }
}

#[test]
fn an_ordinary_file_has_one_template_and_no_task_sees_what_another_did() {
    let mut bench = Bench::new();
    let seen = "seen = []
def step():
    seen.append(1); os.environ['N'] = os.environ.get('N', '') + 'x'; pa.n = getattr(pa, 'n', 0) + 1
    os.mkdir(f'part-{os.getpid()}'); folders = len(os.listdir()); os.chdir(os.listdir()[0])
    return len(seen), os.environ['N'], pa.n, folders";
    for imports in ["", "import numpy, pandas", "import polars as pl", "import duckdb"] {
        let Seen { values, templates } = bench.see(&format!("{imports}\n{seen}"), "step()");
        assert_eq!((values, templates), (vec!["(1, 'x', 1, 1)".to_owned(); TASKS], 1), "{imports}");
    }
}

/// Were a library unfit, its tasks would be forks of the bare interpreter's template.
#[test]
fn each_well_known_library_has_a_template_of_its_own() {
    let mut bench = Bench::new();
    let parents = ["", "import polars", "import duckdb"].map(|imports| {
        let run = bench.submit(imports, "0");
        bench.task(&run).0
    });
    assert!(parents.iter().all_unique(), "{parents:?}");
}

#[test]
fn threads_that_the_file_has_started_work_in_every_task() {
    let mut bench = Bench::new();
    let polars =
        "pl.LazyFrame({'n': range(8)}).group_by(pl.col('n') % 2).len().collect()['len'].sum()";
    let arrow = "pa.table({'n': range(8)}).group_by([]).aggregate([('n', 'count')])[0][0]";
    for (top, value) in [
        (format!("import polars as pl\n{polars}"), polars),
        (arrow.to_owned(), arrow),
        (
            "import concurrent.futures as f\npool = f.ThreadPoolExecutor(1); pool.submit(int).result()".into(),
            "pool.submit(int, 8).result()",
        ),
        (
            "import duckdb\ndb = duckdb.connect(config={'threads': 3})".into(),
            "db.execute('SET threads = 2; SELECT count(*) FROM range(8)').fetchone()[0]",
        ),
        (
            "import duckdb\ndb = duckdb.connect()".into(),
            "db.execute('SET threads = 2; SELECT count(*) FROM range(8)').fetchone()[0]",
        ),
        ("import duckdb".into(), "duckdb.connect().execute('SELECT 8').fetchone()[0]"),
        (
            "import ctypes, queue, threading
asked, answers = queue.Queue(), queue.Queue()
def work():
    ctypes.CDLL(None).prctl(15, b'polars-ooc-clea'); answers.put(0)
    while True: answers.put(asked.get())
threading.Thread(target=work, daemon=True).start(); answers.get()"
                .into(),
            "asked.put(8) or answers.get()",
        ),
    ] {
        assert_eq!(bench.see(&top, value).values, ["8"; TASKS], "{top}");
    }
}

#[test]
fn files_that_the_file_has_made_are_new_in_every_task() {
    let mut bench = Bench::new();
    let nameless =
        "import ctypes, tempfile\nf = tempfile.TemporaryFile(buffering=0); f.write(b'abcd')";
    for (top, value, wanted) in [
        ("f = open(os.__file__, 'rb', buffering=0)".to_owned(), "f.read(5) and f.tell()", "5"),
        (format!("{nameless}; f.seek(0)"), "f.read(1)", "b'a'"),
        (
            "r, w = os.pipe()".into(),
            "os.write(w, b'ab') and len(os.read(r, 1) + os.read(r, 9)) + os.write(w, b'c')",
            "3",
        ),
        (
            format!(
                "{nameless}
mmap = ctypes.CDLL(None).mmap; mmap.restype = ctypes.c_void_p
count = ctypes.c_char.from_address(mmap(None, 4096, 3, 1, f.fileno(), None)); f.close()"
            ),
            "[count.value, setattr(count, 'value', b'z')][0]",
            "b'a'",
        ),
        ("with open('table', 'w') as f: f.write('x')".into(), "open('table').read()", "x"),
        ("os.mkdir('empty')".into(), "os.listdir()", "['empty']"),
    ] {
        assert_eq!(bench.see(&top, value).values, [wanted; TASKS], "{top}");
    }
}

#[test]
fn no_two_tasks_get_the_same_random_numbers() {
    let mut bench = Bench::new();
    let sample = "pl.Series(range(99)).shuffle().to_list()";
    for (top, value) in [
        ("", "random.random()"),
        ("random.random()", "random.random()"),
        ("salt = random.random()", "salt"),
        ("own = random.Random()", "own.random()"),
        ("import uuid", "uuid.uuid4()"),
        ("import uuid\nsalt = uuid.uuid4()", "salt"),
        ("salt = os.urandom(8).hex()", "salt"),
        ("with open('/dev/urandom', 'rb') as f: salt = f.read(8).hex()", "salt"),
        ("f = os.open(b'/dev/urandom', 0); salt = os.read(f, 8).hex(); os.close(f)", "salt"),
        ("import pathlib\nsalt = pathlib.Path('/dev/urandom').open('rb').read(8).hex()", "salt"),
        ("import numpy as np\nsalt = np.fromfile('/dev/urandom', 'u8', 1)", "salt"),
        ("import numpy as np", "np.random.rand()"),
        ("import numpy as np\nsalt = np.random.rand()", "salt"),
        ("import numpy as np\nown = np.random.default_rng()", "own.random()"),
        ("import pandas as pd", "list(pd.Series(range(99)).sample(frac=1))"),
        ("import pyarrow.compute as pc", "pc.random(1)[0]"),
        ("import pyarrow.compute as pc\npc.random(1)", "pc.random(1)[0]"),
        (
            "import pyarrow.compute as pc\npc.call_function('random', [], length=1)",
            "pc.random(1)[0]",
        ),
        (
            "import pyarrow.compute as pc\nsalt = pc.get_function('random').call([], length=1)",
            "salt[0]",
        ),
        ("own = random.Random(time.time())", "own.random()"),
        ("own = random.Random(os.getpid())", "own.random()"),
        ("salt = time.perf_counter_ns()", "salt"),
        ("import datetime\nsalt = datetime.datetime.now()", "salt"),
        ("import polars as pl", sample),
        (&format!("import polars as pl\n{sample}"), sample),
        ("import duckdb", "duckdb.sql('SELECT random()').fetchall()"),
        ("import duckdb\ndb = duckdb.connect()", "db.sql('SELECT random()').fetchall()"),
        ("import duckdb\ndb = duckdb.connect()", "db.sql('SELECT uuid()').fetchall()"),
    ] {
        let values = bench.see(top, value).values;
        assert!(values.iter().all_unique(), "{top}: {value}: {values:?}");
    }
}

/// Makes an environment in a folder, with this one's packages and a file for each name and text.
const MAKE_ENVIRONMENT: &str = "import pathlib, sys, sysconfig, venv
folder, *modules = sys.argv[1:]
venv.create(folder, symlinks=True)
[site] = pathlib.Path(folder).glob('lib/*/site-packages')
(site / 'base.pth').write_text(sysconfig.get_path('purelib'))
for name, text in zip(modules[::2], modules[1::2]): (site / name).write_text(text)";

fn bench_with<'a>(files: impl IntoIterator<Item = (String, &'a str)>) -> (Bench, TempDir) {
    let (mut world, folder) = (World::new(), tempfile::tempdir().unwrap());
    let base = world.interpreter.replace(folder.path().join("bin/python")).unwrap();
    let files = files.into_iter().flat_map(|(name, text)| [name, text.to_owned()]);
    let made =
        Command::new(base).args(["-c", MAKE_ENVIRONMENT]).arg(folder.path()).args(files).status();
    assert!(made.unwrap().success());
    (Bench::of(world), folder)
}

#[test]
fn what_a_package_draws_or_seeds_as_it_is_imported_is_as_in_a_new_process() {
    let drawing = [
        ("generator", "import numpy\ndraw = numpy.random.default_rng().random"),
        ("prefix", "import uuid\nid = uuid.uuid4()\ndraw = lambda: id"),
        ("salted", "import random\nsalt = random.random()\ndraw = lambda: salt"),
        ("own", "import random\nsalt = random.Random().random()\ndraw = lambda: salt"),
        ("device", "salt = open('/dev/urandom', 'rb').read(8)\ndraw = salt.hex"),
        ("timed", "import random, time\ndraw = random.Random(time.time()).random"),
        ("numbered", "import os\nid = os.getpid()\ndraw = lambda: id"),
        // Stands for the releases of a well-known library that take a seed from the processor.
        ("eth_utils", "import pyarrow.compute as pc\ndraw = pc.random(1)[0].as_py"),
    ];
    let others = [
        ("seeded", "import random\nrandom.seed(1)\ndraw = random.random"),
        ("plain", "from random import random as draw"),
    ];
    let modules = drawing.iter().chain(&others).map(|(name, text)| (format!("{name}.py"), *text));
    let (mut bench, _folder) = bench_with(modules);
    for (name, _) in drawing {
        let top = format!("import {name} as package");
        let two_runs = [(); 2].map(|()| bench.see(&top, "package.draw()").values).concat();
        assert!(two_runs.iter().all_unique(), "{name}: {two_runs:?}");
    }
    assert_eq!(bench.see("import seeded", "seeded.draw()").values, ["0.13436424411240122"; TASKS]);
    let Seen { values, templates } = bench.see("import polars, plain", "plain.draw()");
    assert!(values.iter().all_unique() && templates == 1, "{values:?} of {templates} templates");
}

#[test]
fn what_a_start_up_hook_draws_or_seeds_is_as_in_a_new_process() {
    let see = |file: &str, hook, value| bench_with([(file.to_owned(), hook)]).0.see("", value);
    for (file, hook) in [
        ("salt.pth", "import os, sys; sys.salt = os.urandom(8).hex()"),
        ("salt.pth", "import sys, time; sys.salt = time.time_ns()"),
        ("salt.pth", "import sys; sys.salt = open('/dev/../dev/urandom', 'rb').read(8).hex()"),
        ("sitecustomize.py", "import random, sys; sys.salt = random.random()"),
    ] {
        assert!(see(file, hook, "os.sys.salt").values.iter().all_unique(), "{hook}");
    }
    let seeded = see("seed.pth", "import random; random.seed(1)", "random.random()");
    assert_eq!(seeded.values, ["0.13436424411240122"; TASKS]);
    assert_eq!(see("plain.pth", "import sys; sys.salt = 1", "os.sys.salt").templates, 1);
}

#[test]
fn no_two_tasks_share_an_open_file() {
    let top = "import contextlib, fcntl
def marked():
    flags = {}
    for file in range(64):
        with contextlib.suppress(OSError): flags[file] = fcntl.fcntl(file, fcntl.F_GETFL)
    for file, its in flags.items():
        with contextlib.suppress(OSError): fcntl.fcntl(file, fcntl.F_SETFL, its | os.O_APPEND)
    return [file for file, its in flags.items() if its & os.O_APPEND], os.read(0, 1)";
    for hook in ["", "os.open(os.devnull, os.O_WRONLY)", "os.dup(0)", "os.dup(2)"] {
        let hook = format!("import os; {hook}");
        let (mut bench, _folder) = bench_with([("open.pth".to_owned(), hook.as_str())]);
        assert_eq!(bench.see(top, "marked()").values, ["([], b'')"; TASKS], "{hook}");
    }
}

#[test]
fn no_two_tasks_share_what_native_code_has_drawn_at_load() {
    let mut bench = Bench::new();
    let read = "libc.read(f, salt, 8); libc.close(f)";
    for draw in [
        format!("f = libc.open(b'/dev/urandom', 0); {read}"),
        format!("os.symlink('/dev/urandom', 'a'); f = libc.open(b'a', 0); {read}; os.remove('a')"),
        format!("d = os.open('/dev', os.O_PATH); f = libc.openat(d, b'urandom', 0); {read}; os.close(d)"),
        "libc.getentropy(salt, 8)".into(),
        "libc.gettimeofday(salt, None)".into(),
        "libc.clock_gettime(1, salt)".into(),
        // `rdtsc; ret`
        #[cfg(target_arch = "x86_64")]
        "import mmap; code = mmap.mmap(-1, 9, mmap.MAP_PRIVATE, 7); code.write(bytes.fromhex('0f31c3'))
count = ctypes.CFUNCTYPE(ctypes.c_uint)(ctypes.addressof(ctypes.c_char.from_buffer(code)))
salt.value = b'%d' % count()"
            .into(),
    ] {
        let top = format!(
            "import ctypes\nlibc, salt = ctypes.CDLL(None), ctypes.create_string_buffer(16)\n{draw}"
        );
        assert!(bench.see(&top, "salt.raw.hex()").values.iter().all_unique(), "{draw}");
    }
}

/// Polars 1.20 asks, and panics if it is not told.
#[test]
fn native_code_can_ask_where_its_stack_ends() {
    let top = "import ctypes
libc, facts = ctypes.CDLL(None), ctypes.create_string_buffer(256)
libc.pthread_self.restype = ctypes.c_void_p";
    let asked = "libc.pthread_getattr_np(ctypes.c_void_p(libc.pthread_self()), facts)";
    assert_eq!(Bench::new().see(top, asked).values, ["0"; TASKS]);
}

#[test]
fn known_issue_a_timer_interrupts_the_opening_of_a_file() {
    let top = "import ctypes, signal
def is_interrupted(opens, may):
    libc = ctypes.CDLL(None)
    signal.signal(signal.SIGALRM, lambda *_: None); signal.siginterrupt(signal.SIGALRM, may)
    signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
    found = any(libc.close(libc.open(b'/dev/null', 0)) for _ in range(opens))
    signal.setitimer(signal.ITIMER_REAL, 0)
    return found";
    let mut bench = Bench::new();
    assert_eq!(bench.see(top, "is_interrupted(1000, False)").values, ["False"; TASKS]);
    let seen = bench.see(top, "is_interrupted(100_000, True)");
    assert!(seen.values.iter().any(|it| it == "True"), "{:?}", seen.values);
}

#[test]
fn a_seed_or_a_timer_that_the_file_has_set_holds_in_every_task() {
    let mut bench = Bench::new();
    for (top, value, wanted) in [
        ("random.seed(1)", "random.random()", "0.13436424411240122"),
        ("own = random.Random(1)", "own.random()", "0.13436424411240122"),
        ("import numpy as np\nnp.random.seed(1)", "np.random.rand()", "0.417022004702574"),
        ("import signal\nsignal.alarm(1000)", "signal.alarm(0) > 0", "True"),
    ] {
        assert_eq!(bench.see(top, value).values, [wanted; TASKS], "{top}");
    }
}

#[test]
fn an_import_sees_what_the_file_did_before_it() {
    let top = "os.environ['POLARS_MAX_THREADS'] = '3'\nimport polars as pl";
    assert_eq!(Bench::new().see(top, "pl.thread_pool_size()").values, ["3"; TASKS]);
}

#[test]
fn a_hook_that_runs_at_a_fork_gains_the_function_nothing() {
    let see = |hook, value| {
        let (mut bench, _folder) = bench_with([("eth_utils.py".to_owned(), hook)]);
        bench.see("from eth_utils import *", value).values
    };
    let opening =
        "import os\nkept = []\nos.register_at_fork(before=lambda: kept.append(os.pipe()))";
    assert_eq!(see(opening, "len(kept)"), ["1"; TASKS]);
    let forking = "import ctypes, os\nforks = []
os.register_at_fork(after_in_child=lambda: forks.append(ctypes.CDLL(None).fork()))";
    assert_eq!(see(forking, "forks"), ["[-1]"; TASKS]);
}

/// A run, and its template. While the folder has a file named for that, each of its forks gets
/// `signal` before it can take its link.
fn with_forks_struck_by(signal: &str) -> (Bench, TempDir, Run, Process) {
    let hook = format!(
        "import os, signal, sys
def strike():
    if os.path.exists(f'{{sys.prefix}}/{{os.getppid()}}'): os.kill(os.getpid(), signal.{signal})
os.register_at_fork(after_in_child=strike)"
    );
    let (mut bench, folder) = bench_with([("eth_utils.py".to_owned(), hook.as_str())]);
    let run = bench.submit("import eth_utils", "os.getppid()");
    let (_, template) = bench.task(&run);
    fs::write(folder.path().join(&template), "").unwrap();
    (bench, folder, run, Process::new(template.parse().unwrap()).unwrap())
}

#[test]
fn a_task_that_is_revoked_as_it_forks_does_not_hang_the_next() {
    let (mut bench, folder, run, template) = with_forks_struck_by("SIGSTOP");
    let is_stopped =
        |pid| Process::new(pid).and_then(|it| it.stat()).is_ok_and(|it| it.state == 'T');
    let forks = || template.task_main_thread().unwrap().children().unwrap();
    let (earlier, task) = (forks(), bench.slot.start(&[&run], run.all()));
    let is_struck = |pid: u32| !earlier.contains(&pid) && is_stopped(pid.cast_signed());
    while !(forks().into_iter().any(is_struck) && is_stopped(template.pid)) {
        thread::sleep(Duration::from_millis(1));
    }
    fs::remove_file(folder.path().join(template.pid.to_string())).unwrap();
    bench.slot.send(ToSlot::Revoke(AttemptId { task: task.id, job: task.jobs[0].clone() }));
    assert_eq!(bench.slot.follow(&task, |_, _| {})[0].ending, Ending::Released);
    assert_eq!(bench.slot.complete(&run, run.all()).row_count(), 1);
}

#[test]
fn a_fork_that_dies_before_it_has_its_link_is_replaced() {
    let (mut bench, _folder, run, template) = with_forks_struck_by("SIGKILL");
    assert_ne!(bench.task(&run).1, template.pid.to_string());
}

#[test]
fn runs_that_take_turns_keep_their_templates_and_see_nothing_of_each_other() {
    let mut bench = Bench::new();
    let look = "def look(n):
    found = pa.owner, os.listdir(), hasattr(pa, 'called')
    pa.called = True; open(f'file-{n}', 'w').close()
    return found";
    let submit = |n| {
        bench.submit(
            &format!("assert not hasattr(pa, 'owner')\npa.owner = {n}\n{look}"),
            "look(pa.owner)",
        )
    };
    let runs = (0..12).map(submit).collect_vec();
    let rounds = [(); TASKS].map(|()| runs.iter().map(|run| bench.task(run)).collect_vec());
    assert!(rounds.iter().all_equal(), "{rounds:?}");
    assert!(
        rounds[0].iter().map(|it| it.1.clone()).eq((0..12).map(|n| format!("({n}, [], False)")))
    );
}

#[test]
fn what_a_file_prints_as_it_loads_is_passed_on() {
    let mut bench = Bench::new();
    let run = bench.submit("print('loading')", "print('called')");
    let (task, mut printed) = (bench.slot.start(&[&run], run.all()), String::new());
    bench.slot.follow(&task, |_, message| {
        if let FromSlot::Report(Report::Output { text, .. }) = message {
            printed.push_str(text);
        }
    });
    assert_eq!(printed, "loading\ncalled\n");
}

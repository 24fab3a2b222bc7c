//! A Python function that goes wrong fails its own bundle, with the cause, and nothing else.

mod nodes;

use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::{BundleState, RunStatus};
use rebundle_testkit::processes::{family, is_alive};
use rebundle_testkit::{Cluster, Shell, Signal, eventually, numbers, python};

use crate::python::{SCHEMA, run, with_python};
use crate::{add_numbers, swaps};

/// Doubles `n`, but in the third bundle gives some rows and then does `mischief`.
fn poisoned(mischief: &str) -> String {
    format!(
        "{SCHEMA}def transform(batch):
    batch = batch.set_column(1, 'n', pc.multiply(batch['n'], 2))
    yield batch
    if 50 in batch['n'].to_pylist():
        {mischief}"
    )
}

#[track_caller]
fn fails_alone(mischief: &str, options: &str, causes: &[&str]) -> Cluster {
    fails_alone_on(with_python("--workers 1", 4), mischief, options, causes)
}

#[track_caller]
fn fails_alone_on(cluster: Cluster, mischief: &str, options: &str, causes: &[&str]) -> Cluster {
    let worker = cluster.node(Role::Worker, |_| true).pid;
    cluster.ok("run triple.sql --into t");
    let mut output = run(&cluster, "t", &poisoned(mischief), options).exits(1);
    for text in ["blocks 2000:3000", "3 committed, 1 failed"].iter().chain(causes) {
        output = output.says(text);
    }
    assert!(!output.stderr.contains("rebundle_runner"), "{output}");

    let mut rows = [numbers([0, 1, 3], |n| n * 2), numbers([2], |n| n * 3)].concat();
    rows.sort_unstable();
    assert_eq!(cluster.numbers("t"), rows);
    run(&cluster, "next", "def transform(batch): return batch", "").exits(0);
    assert_eq!(cluster.node(Role::Worker, |_| true).pid, worker);
    cluster
}

#[test]
fn an_exception_shows_its_traceback_and_resuming_redoes_only_its_bundle() {
    let causes = ["ValueError: not a swap", "File \"function.py\", line 7, in transform"];
    let cluster = fails_alone("raise ValueError('not a swap')", "", &causes);
    let attempts = || -> Vec<u32> {
        cluster.status("t").bundles.unwrap().iter().map(|bundle| bundle.attempts).collect()
    };
    let committed = swaps(&cluster, "t");
    for _ in 0..2 {
        let mut before = attempts();
        cluster.ok("resume t");
        cluster.run("wait t").exits(1).says("blocks 2000:3000");
        let mut after = attempts();
        assert!(after.remove(2) > before.remove(2));
        assert_eq!((after, swaps(&cluster, "t")), (before, committed));
    }
}

#[test]
fn hoarding_memory() {
    let hoard = "hoard = [b'x' * 2**20 for _ in range(4096)]";
    fails_alone(hoard, "", &["more than its slot's 512.0 MiB of memory"]);
}

#[test]
fn hoarding_memory_once_the_first_thread_has_ended() {
    let hoard = "import ctypes, threading
        threading.Timer(0.5, lambda: [b'x' * (700 << 20), time.sleep(1000)]).start()
        ctypes.CDLL(None).pthread_exit(None)";
    fails_alone(hoard, "--task-timeout 30s", &["more than its slot's 512.0 MiB of memory"]);
}

/// Each byte that it reads takes a page table, and no resident page.
#[test]
fn hoarding_page_tables() {
    let hoard = "import mmap
        zeros = mmap.mmap(-1, 300 << 30, mmap.MAP_PRIVATE, mmap.PROT_READ)
        zeros.madvise(mmap.MADV_NOHUGEPAGE); zeros[::2 << 20]; time.sleep(1000)";
    fails_alone(hoard, "--task-timeout 30s", &["more than its slot's 512.0 MiB of memory"]);
}

#[test]
fn starting_thread_after_thread() {
    let start = "threading.Thread(target=time.sleep, args=[1000]).start()";
    let many = format!("import threading; [{start} for _ in range(1500)]; time.sleep(1000)");
    fails_alone(&many, "", &["more than 1024 threads"]);
}

#[test]
fn filling_the_scratch_disk() {
    let shell = Shell::default().env("REBUNDLE_WORKER__SLOT_SCRATCH", "32MiB");
    let cluster = Cluster::start_in(shell, &format!("--python {} --workers 1", python()));
    let fill = "import tempfile; f = tempfile.TemporaryFile(); f.write(os.urandom(40 << 20))";
    let causes = ["more than its slot's 32.0 MiB of scratch space"];
    fails_alone_on(add_numbers(cluster, 4), &format!("{fill}; time.sleep(1000)"), "", &causes);
}

#[test]
fn hiding_scratch_files_in_mappings() {
    let shell = Shell::default().env("REBUNDLE_WORKER__SLOT_SCRATCH", "32MiB");
    let cluster = Cluster::start_in(shell, &format!("--python {} --workers 1", python()));
    // Only the first page of each file is mapped, and then its name and descriptor go.
    let hide = "import ctypes, tempfile
        for _ in range(12):
            with tempfile.TemporaryFile(buffering=0) as f:
                f.write(bytes(4 << 20)); ctypes.CDLL(None).mmap(None, 4096, 1, 1, f.fileno(), None)
        time.sleep(20)";
    let causes = ["more than its slot's 32.0 MiB of scratch space"];
    fails_alone_on(add_numbers(cluster, 4), hide, "", &causes);
}

#[test]
fn a_small_file_that_only_a_mapping_holds_counts_as_small() {
    let shell = Shell::default().env("REBUNDLE_WORKER__SLOT_SCRATCH", "32MiB");
    let cluster = Cluster::start_in(shell, &format!("--python {} --workers 1", python()));
    // It outlasts the watchdog's longest pause.
    let code = format!(
        "{SCHEMA}def transform_bundle(numbers):
    import ctypes, tempfile
    with open(os.devnull, 'wb') as f: f.write(bytes(50 << 20))
    with tempfile.TemporaryFile(buffering=0) as f:
        f.write(bytes(4096)); ctypes.CDLL(None).mmap(None, 4096, 1, 1, f.fileno(), None)
    if '/worker-' in os.getcwd(): time.sleep(2.5)
    return numbers"
    );
    run(&add_numbers(cluster, 1), "t", &code, "").exits(0);
}

#[test]
fn filling_hidden_files_through_mappings_on_a_ram_disk() {
    let scratch = tempfile::tempdir_in("/dev/shm").unwrap();
    let shell = Shell::default()
        .env("REBUNDLE_WORKER__SLOT_SCRATCH", "32MiB")
        .env("REBUNDLE_WORKER__SCRATCH", scratch.path());
    let cluster = Cluster::start_in(shell, &format!("--python {} --workers 1", python()));
    let hide = "import ctypes, mmap, tempfile
        for _ in range(12):
            with tempfile.TemporaryFile(buffering=0) as f:
                f.truncate(4 << 20)
                with mmap.mmap(f.fileno(), 0) as whole: whole.write(bytes(4 << 20))
                ctypes.CDLL(None).mmap(None, 4096, 1, 1, f.fileno(), None)
        time.sleep(20)";
    let causes = ["more than its slot's 32.0 MiB of scratch space"];
    fails_alone_on(add_numbers(cluster, 4), hide, "", &causes);
}

#[test]
fn filling_the_memory_with_files_on_a_ram_disk() {
    let scratch = tempfile::tempdir_in("/dev/shm").unwrap();
    let shell = Shell::default().env("REBUNDLE_WORKER__SCRATCH", scratch.path());
    let cluster = Cluster::start_in(shell, &format!("--python {} --workers 1", python()));
    let fill = "for n in range(60): open(str(n), 'wb').write(bytes(10 << 20))
        time.sleep(20)";
    fails_alone_on(add_numbers(cluster, 4), fill, "", &["512.0 MiB of memory", "RAM disk"]);
}

#[test]
fn exiting() {
    fails_alone("os._exit(7)", "", &["exited with code 7"]);
}

#[test]
fn exiting_as_if_all_were_well() {
    fails_alone("sys.exit(0)", "", &["exited by calling sys.exit", "line 7"]);
}

#[test]
fn a_segmentation_fault() {
    fails_alone("import ctypes; ctypes.string_at(0)", "", &["segmentation fault", "line 7"]);
}

#[test]
fn hanging() {
    fails_alone("time.sleep(1000)", "--task-timeout 8s", &["--task-timeout"]);
}

#[test]
fn printing_without_end() {
    let cluster = fails_alone("while True: print('x' * 999)", "", &["prints without end"]);
    assert!(cluster.ok("logs t").stdout.len() < 2 << 20);
}

#[test]
fn changing_the_schema_midway() {
    fails_alone(
        "yield batch.set_column(1, 'n', batch['n'].cast('string'))",
        "",
        &["`n` is string"],
    );
}

#[test]
fn a_row_outside_the_bundle() {
    fails_alone("yield pa.table({'block_number': [3000], 'n': [0]})", "", &["outside", "3000"]);
}

#[test]
fn writing_over_the_link_to_the_slot() {
    scribbling(r"B\4\0\0\0junk");
}

#[test]
fn pointing_past_the_shared_memory() {
    scribbling(r"S\10\0\0\0far away");
}

fn scribbling(frame: &str) {
    let scribble = format!("[os.write(fd, b'{frame}') for fd in range(3, 20) if is_socket(fd)]");
    let is_socket = "is_socket = lambda fd: os.path.exists(fd) and os.stat(fd).st_mode >> 12 == 12";
    fails_alone(&format!("{is_socket}; {scribble}"), "", &["sent what cannot be read"]);
}

#[test]
fn a_function_that_fails_everywhere_stops_early_with_one_error() {
    let cluster = with_python("--workers 2", 400);
    // Only on workers, since the check at submit refuses one that raises on all of its sample.
    let code = format!(
        "{SCHEMA}def transform(b):
    if '/scratch/worker-' in os.getcwd(): raise ValueError(f'bad row {{b[0][0]}}')"
    );
    let status: RunStatus = run(&cluster, "t", &code, "--json").exits(1).json();
    assert_eq!(status.errors.len(), 1, "{:?}", status.errors);
    assert!(status.errors[0].failure.cause.starts_with("ValueError: bad row"));
    assert!(status.counts.pending > 300, "{:?}", status.counts);
}

#[test]
fn lost_workers_use_up_no_retries_and_leave_no_process() {
    let cluster = with_python("--workers 1 --slots 1", 1);
    let code = format!("{SCHEMA}def transform_bundle(numbers): print('began'); time.sleep(1000)");
    run(&cluster, "t", &code, "--detach").exits(0);
    let until_begun = |times| {
        eventually("the function runs", || {
            let logs = cluster.ok("logs t").stdout;
            if logs.matches("began").count() >= times { Ok(()) } else { Err(logs) }
        });
    };
    until_begun(1);
    for losses in 1..=5 {
        let worker = cluster.node(Role::Worker, |worker| worker.busy_slots > 0).pid;
        let family = family(worker);
        assert!(family.len() >= 3);
        cluster.signal(worker, Signal::KILL);
        eventually("its children end", || {
            family.iter().find(|pid| is_alive(**pid)).map_or(Ok(()), Err)
        });
        until_begun(losses + 1);
    }
    let status = cluster.status("t");
    assert_eq!(status.bundles.unwrap()[0].state, BundleState::Running);
    assert_eq!(status.errors, []);
}

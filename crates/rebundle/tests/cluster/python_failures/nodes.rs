//! A node's own faults, and what other runs have left in a slot, fail no Python function.

use std::fs;
use std::os::unix::fs::symlink;

use rebundle_model::api::runs::WaitingFor;
use rebundle_testkit::{Cluster, Shell, eventually, numbers, python};

use crate::add_numbers;
use crate::python::{run, with_python};

const SAME: &str = "def transform(batch): return batch";

#[test]
fn a_run_waits_for_a_broken_interpreter_and_says_why() {
    let shell = Shell::default();
    let (program, mended) = (shell.path("python"), shell.path("mended"));
    let script = format!(
        "#!/bin/sh\n[ -e {} ] && exec {} \"$@\"\necho 'no libpython' >&2; exit 127\n",
        mended.display(),
        python()
    );
    fs::write(&program, script).unwrap();
    fs::set_permissions(&program, std::os::unix::fs::PermissionsExt::from_mode(0o755)).unwrap();
    symlink(&program, &mended).unwrap();
    let options = format!("--python {} --workers 1 --slots 1", program.display());
    let cluster = add_numbers(Cluster::start_in(shell, &options), 2);
    cluster.with_workers_paused(|| {
        run(&cluster, "t", SAME, "--detach").exits(0);
        fs::remove_file(&mended).unwrap();
    });
    eventually("more attempts have failed than a function would get", || {
        let status = cluster.status("t");
        let attempts: u32 = status.bundles.iter().flatten().map(|bundle| bundle.attempts).sum();
        let is_waiting = status.waiting_for == Some(WaitingFor::FitWorker);
        if is_waiting && attempts > 3 { Ok(()) } else { Err((status.waiting_for, attempts)) }
    });
    eventually("the log says why", || {
        let logs = cluster.ok("logs t").stdout;
        if logs.contains("no libpython") { Ok(()) } else { Err(logs) }
    });
    symlink(&program, &mended).unwrap();
    cluster.ok("wait t");
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n));
}

#[test]
fn nodes_whose_scratch_folders_are_removed_make_new_ones() {
    let cluster = with_python("--workers 1 --slots 1", 2);
    cluster.ok("run triple.sql --into warm");
    for node in ["scheduler-1", "worker-1"] {
        // A slot that has lost its folder is replaced, perhaps before the one around it is gone.
        let folder = cluster.path(format!("cluster/scratch/{node}"));
        eventually("the folder is removed", || fs::remove_dir_all(&folder));
    }
    run(&cluster, "t", SAME, "").exits(0);
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n));
}

#[test]
fn memory_that_sql_has_freed_is_not_counted_against_python() {
    let cluster = with_python("--workers 0", 1);
    let hungry = "select max(block_number) as block_number,
        length(string_agg(repeat(cast(n % 10 as varchar), 9000000), ',')) as n from numbers";
    cluster.write("hungry.sql", hungry);
    for _ in 0..3 {
        cluster.run("run hungry.sql --into a --per-bundle --dry-run");
        run(&cluster, "t", &format!("table = b'x' * (160 << 20)\n{SAME}"), "--dry-run").exits(0);
    }
}

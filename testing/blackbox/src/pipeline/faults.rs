//! The faults that only this scenario plays: clocks that jump, and a MinIO node that loses its disk.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use rand::RngExt;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use rebundle_model::api::nodes::Role;
use rebundle_testkit::{Minio, Shell};

use crate::record::Fault;
use crate::recorder::Recorder;

/// Holds the offset of the processes that work in its folder.
const CLOCK: &str = "clock";
/// The manual asks for clocks within 15 minutes of the store's.
const MAX_OFFSET_SECONDS: i32 = 600;

/// Gives each process a wall clock of its own, through libfaketime. The machine's is never touched.
pub fn with_own_clocks(shell: Shell) -> Shell {
    let asked =
        Command::new("faketime").args(["-m", "-f", "+0", "printenv", "LD_PRELOAD"]).output();
    let library = String::from_utf8(asked.expect("faketime is installed").stdout).unwrap();
    (shell.env("LD_PRELOAD", library.trim()))
        .env("FAKETIME_TIMESTAMP_FILE", CLOCK)
        .env("FAKETIME_CACHE_DURATION", "1")
        .env("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        .env("NO_FAKE_STAT", "1")
}

/// Sets a node's clock, or that of all commands, forward or back.
pub fn move_clocks(recorder: &Recorder<'_>, rng: &mut ChaCha8Rng) {
    let (cluster, mut pids) = (recorder.cluster, BTreeSet::new());
    while recorder.pause(rng.random_range(500..3000)) {
        pids.extend(cluster.nodes.iter().filter_map(|node| node.pid()));
        let nodes = cluster.nodes.iter().filter(|node| node.role != Role::Store);
        let folders = nodes.map(|node| (&*node.name, node.disk.clone()));
        let (name, folder) = folders.chain([("users", cluster.path(""))]).choose(rng).unwrap();
        let offset = format!("{:+}", rng.random_range(-MAX_OFFSET_SECONDS..MAX_OFFSET_SECONDS));
        // No process may read half of it, and another fault may just have taken the disk away.
        cluster.write("next-clock", &offset);
        if fs::rename(cluster.path("next-clock"), folder.join(CLOCK)).is_ok() {
            let (now, what) = (recorder.now(), format!("set the clock of {name} to {offset} s"));
            recorder.faults.lock().push(Fault { begin: now, end: now, what });
        }
    }
    // What libfaketime leaves of a node that was killed.
    for pid in pids.into_iter().filter(|pid| !fs::exists(format!("/proc/{pid}")).unwrap()) {
        for name in ["faketime_shm", "sem.faketime_sem"] {
            let _it_may_have_exited = fs::remove_file(format!("/dev/shm/{name}_{pid}"));
        }
    }
}

/// Always the same node, since the store survives the loss of only one disk that has not healed.
pub fn wipe_a_minio_node(recorder: &Recorder<'_>, minio: &mut Minio, rng: &mut ChaCha8Rng) {
    let begin = recorder.now();
    minio.kill(3);
    recorder.pause(rng.random_range(1000..8000));
    minio.bring_back_empty(3);
    let what = "kill a MinIO node, which returns with an empty disk".into();
    recorder.faults.lock().push(Fault { begin, end: recorder.now(), what });
}

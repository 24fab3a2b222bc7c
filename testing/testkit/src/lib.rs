//! Drives a cluster of real processes through the `rebundle` binary, as a user would.
//!
//! Everything here panics when it fails, saying what it was waiting for. A failed test keeps its
//! nodes' logs, and no test leaves a process behind, even if it is killed.
//!
//! ```no_run
//! let cluster = rebundle_testkit::Cluster::start("--workers 3");
//! cluster.import_numbers("numbers", 0..4);
//! cluster.write("double.sql", "select block_number, n * 2 as n from numbers");
//! cluster.ok("run double.sql --into doubled");
//! assert_eq!(cluster.numbers("doubled"), rebundle_testkit::numbers(0..4, |n| n * 2));
//! ```

mod browser;
mod cluster;
mod data;
mod deployment;
mod gate;
mod minio;
mod panics;
pub mod processes;
mod proxy;
mod seaweed;
mod shell;
mod signed;
mod supervisor;
mod workers;

use std::fmt::Debug;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

pub use browser::Browser;
pub use cluster::Cluster;
pub use data::{ROWS_PER_BUNDLE, numbers, read_parquet, write_parquet};
pub use deployment::{Deployment, Layout, Link, Node, USERS};
pub use gate::{GATE, Gate};
pub use minio::Minio;
pub use proxy::{Condition, Proxy};
pub use rustix::process::Signal;
pub use seaweed::Seaweed;
pub use shell::{Output, Running, Shell};
pub use signed::signed_request;
pub use supervisor::Supervised;

/// The command that makes the catalog as bad as the one that the users have.
pub const STANDARD_FAULTS: &str = "faults --drop-reply 0.02 --delay-reply 0.02 --duplicate-reply 0.02 \
                                   --requests-per-minute 350";

/// How long anything may take. Only a hang should reach it, however loaded the machine is.
pub const DEADLINE: Duration = Duration::from_secs(180);

/// Makes `to` a copy of the folder `from`, whatever it held before.
pub fn copy_folder(from: &Path, to: &Path) {
    let _may_be_absent = fs::remove_dir_all(to);
    for entry in walkdir::WalkDir::new(from).into_iter().flatten() {
        let copy = to.join(entry.path().strip_prefix(from).unwrap());
        if entry.file_type().is_dir() {
            fs::create_dir_all(copy).unwrap();
        } else {
            let _may_have_gone = fs::copy(entry.path(), copy);
        }
    }
}

/// Polls until `check` gives `Ok`. The last `Err` is shown if it never does.
#[track_caller]
pub fn eventually<T, E: Debug>(what: &str, mut check: impl FnMut() -> Result<T, E>) -> T {
    let began = Instant::now();
    loop {
        match check() {
            Ok(value) => return value,
            Err(last) => {
                assert!(began.elapsed() < DEADLINE, "gave up waiting until {what}: {last:#?}")
            }
        }
        let pause = began.elapsed() / 10;
        std::thread::sleep(pause.clamp(Duration::from_millis(2), Duration::from_millis(50)));
    }
}

/// An interpreter with pyarrow, polars, duckdb and pyiceberg.
pub fn python() -> String {
    std::env::var("REBUNDLE_TEST_PYTHON").expect(
        "REBUNDLE_TEST_PYTHON names an interpreter with pyarrow; the README's test command sets it",
    )
}

/// Runs `script` in that interpreter, and skips its shutdown, which pyarrow's threads can abort.
pub fn python_script(script: &str) -> Command {
    let end = "import os, sys; sys.stdout.flush(); os._exit(0)";
    let mut command = Command::new(python());
    command.args(["-c", &format!("{script}\n{end}")]);
    command
}

/// An `Idempotency-Key` that this process has not used, so that a request is no copy of another.
pub fn new_key() -> String {
    static USED: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);
    USED.fetch_add(1, std::sync::atomic::Ordering::Relaxed).to_string()
}

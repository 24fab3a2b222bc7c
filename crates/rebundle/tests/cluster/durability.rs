//! The store stand-in answers only once a power cut could no longer take the change back.
//!
//! A test cannot cut the power, so these watch the real process's system calls instead.

use std::fs;
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};

use object_store::aws::AmazonS3;
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use rebundle_node::ports::Port;
use rebundle_store::{Config, SKIP_SYNCS};
use rebundle_testkit::{Shell, Signal, eventually, processes};
use tokio::runtime::Runtime;

const TRACED_CALLS: &str = "trace=fsync,fdatasync,write,writev,/^rename,/^unlink";
/// Long enough that an answer which did not wait for a sync would overtake it.
const SLOW_SYNCS: &str = "inject=fsync,fdatasync:delay_enter=20ms";

/// What the store has finished doing. Paths are absolute.
#[derive(Clone, Debug, PartialEq)]
enum Step {
    Wrote(String),
    Synced(String),
    Renamed { from: String, to: String },
    Removed(String),
    Answered,
}

struct TracedStore {
    strace: Child,
    client: AmazonS3,
    runtime: Runtime,
    shell: Shell,
    _port: Port,
}

impl TracedStore {
    fn start() -> Self {
        let (shell, port) = (Shell::default(), Port::reserve(None).unwrap());
        let config = Config { listen: port.address, ..Config::generate(shell.path("store")) };
        shell.write("store.toml", toml::to_string(&config).unwrap());
        let mut command = Command::new("strace");
        command.args(["-f", "-y", "--successful-only", "-o", "trace"]);
        command.args(["-e", TRACED_CALLS, "-e", SLOW_SYNCS, env!("CARGO_BIN_EXE_rebundle")]);
        command.args(["store", "--config", "store.toml"]).current_dir(shell.path(""));
        command.env_remove(SKIP_SYNCS);
        let strace = command.stdin(Stdio::null()).spawn().expect("strace is on the PATH");
        let client = rebundle_s3::connect(&config.access()).unwrap();
        let store = Self { strace, client, runtime: Runtime::new().unwrap(), shell, _port: port };
        eventually("the store listens", || TcpStream::connect(config.listen));
        store
    }

    /// What the store did between receiving one request and answering it.
    fn steps_of<T>(
        &self,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> (T, Vec<Step>) {
        let before = self.steps().len();
        let answer = self.runtime.block_on(request).unwrap();
        let steps = eventually("the answer is in the trace", || {
            let steps = self.steps().split_off(before);
            let answered = steps.iter().position(|step| *step == Step::Answered);
            answered.map(|at| steps[..at].to_vec()).ok_or(steps)
        });
        (answer, steps)
    }

    fn steps(&self) -> Vec<Step> {
        let trace = fs::read_to_string(self.shell.path("trace")).unwrap();
        // The store names files by a handle on its folder, and strace shows open ones by their path.
        let mut pieces = trace.split("/proc/self/fd/");
        let mut trace = pieces.next().unwrap().to_owned();
        for piece in pieces {
            trace += &self.shell.path("store").to_string_lossy();
            trace += piece.trim_start_matches(|it: char| it.is_ascii_digit());
        }
        trace.split_inclusive('\n').filter(|line| line.ends_with('\n')).filter_map(step).collect()
    }
}

impl Drop for TracedStore {
    fn drop(&mut self) {
        for pid in processes::family(self.strace.id()) {
            processes::signal(pid, Signal::KILL);
        }
        let _ = self.strace.wait();
    }
}

/// With `--successful-only`, strace prints each call whole, when it has returned.
fn step(line: &str) -> Option<Step> {
    let (pid_and_call, arguments) = line.split_once('(')?;
    let file = || Some(arguments.split_once('<')?.1.split_once('>')?.0.to_owned());
    let mut paths = arguments.split('"').skip(1).step_by(2).map(str::to_owned);
    match pid_and_call.split_whitespace().last()? {
        "fsync" | "fdatasync" => file().map(Step::Synced),
        "write" | "writev" if arguments.contains("\"HTTP/1.1 2") => Some(Step::Answered),
        "write" | "writev" => file().map(Step::Wrote),
        "unlink" | "unlinkat" => paths.next().map(Step::Removed),
        _rename => Some(Step::Renamed { from: paths.next()?, to: paths.next()? }),
    }
}

fn folder_synced(file: &str) -> Step {
    Step::Synced(file.rsplit_once('/').unwrap().0.to_owned())
}

/// Returns the object's file.
#[track_caller]
fn assert_stored_durably(steps: &[Step]) -> String {
    let renamed = steps.iter().position(|step| matches!(step, Step::Renamed { .. }));
    let (before, after) = steps.split_at(renamed.unwrap_or_else(|| panic!("{steps:#?}")));
    let Step::Renamed { from: draft, to: file } = &after[0] else { unreachable!() };
    let last = |step: Step| before.iter().rposition(|it| *it == step);
    let (written, synced) = (last(Step::Wrote(draft.clone())), last(Step::Synced(draft.clone())));
    assert!(written.is_some() && synced > written, "the file was not synced: {steps:#?}");
    assert!(after.contains(&folder_synced(file)), "its folder was not synced: {steps:#?}");
    file.clone()
}

#[test]
fn strace_shows_the_store_syncing_file_and_folder_before_each_answer() {
    let store = TracedStore::start();
    let (client, key) = (&store.client, Path::from("key"));

    let (_, created) = store.steps_of(client.put_opts(&key, "1".into(), PutMode::Create.into()));
    let first = assert_stored_durably(&created);
    let (_, replaced) = store.steps_of(client.put(&key, "2".into()));
    let second = assert_stored_durably(&replaced);
    let position = |step| replaced.iter().position(|it| *it == step);
    let old_one_went_last = position(Step::Removed(first)) > position(folder_synced(&second));
    assert!(old_one_went_last, "{replaced:#?}");

    let (upload, _) = store.steps_of(client.create_multipart(&key));
    let (part, _) = store.steps_of(client.put_part(&key, &upload, 0, "3".into()));
    let (_, completed) = store.steps_of(client.complete_multipart(&key, &upload, vec![part]));
    let third = assert_stored_durably(&completed);

    let (_, deleted) = store.steps_of(client.delete(&key));
    let mut since_removal = deleted.iter().skip_while(|it| **it != Step::Removed(third.clone()));
    assert!(since_removal.any(|it| *it == folder_synced(&third)), "{deleted:#?}");
}

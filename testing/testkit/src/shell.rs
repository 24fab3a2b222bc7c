//! Runs the binary in a scratch folder, and keeps both of its streams.

use std::ffi::OsString;
use std::fmt;
use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::process::Signal;
use serde::de::DeserializeOwned;
use tempfile::{NamedTempFile, TempDir};

use crate::{eventually, processes};

const FOLDER_PREFIX: &str = "rebundle-test-";
const RAM_DISK: &str = "/dev/shm";

/// A working folder and an environment. Command lines are split as a shell would split them.
pub struct Shell {
    pub(crate) folder: TempDir,
    binary: PathBuf,
    env: Vec<(String, OsString)>,
}

impl Default for Shell {
    fn default() -> Self {
        let binary = std::env::var_os("CARGO_BIN_EXE_rebundle");
        Self::with_binary(binary.expect("this is an integration test of the `rebundle` package"))
    }
}

impl Shell {
    pub fn with_binary(binary: impl Into<PathBuf>) -> Self {
        let folder =
            TempDir::with_prefix_in(FOLDER_PREFIX, rebundle_node::settings::host::scratch_dir())
                .expect("a scratch folder");
        Self { folder, binary: binary.into(), env: Vec::new() }
    }

    /// Moves to a new folder on the RAM disk, if that has `bytes` free. For a test of so many small
    /// files that it would spend its time waiting for a disk to delete them.
    #[must_use]
    pub fn in_memory(self, bytes: u64) -> Self {
        let room = rustix::fs::statvfs(RAM_DISK).map_or(0, |disk| disk.f_bavail * disk.f_frsize);
        match TempDir::with_prefix_in(FOLDER_PREFIX, RAM_DISK) {
            Ok(folder) if room >= bytes => Self { folder, ..self },
            _ => self,
        }
    }

    /// Sets a variable for every later command, and for the nodes of a later `up`.
    #[must_use]
    pub fn env(mut self, name: &str, value: impl Into<OsString>) -> Self {
        self.env.push((name.to_owned(), value.into()));
        self
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn write(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.path(name), content).expect("the scratch folder is writable");
    }

    /// `rebundle <line>`, not yet started.
    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(shlex::split(line).expect("the quotes are balanced"));
        command.current_dir(self.folder.path()).stdin(Stdio::null());
        command.env_remove("REBUNDLE_CLUSTER").env_remove("CLICOLOR_FORCE").envs(self.env.clone());
        rebundle_node::die_with_parent(&mut command);
        command
    }

    /// Starts `rebundle <line>`. It is killed when dropped, or when this thread ends.
    pub fn spawn(&self, line: &str) -> Running {
        let capture = || NamedTempFile::with_prefix_in(".output-", self.folder.path()).unwrap();
        let (stdout, stderr) = (capture(), capture());
        let mut command = self.command(line);
        command.stdout(stdout.reopen().unwrap()).stderr(stderr.reopen().unwrap());
        let child = command.spawn().expect("the binary starts");
        Running { line: line.to_owned(), child, stdout, stderr }
    }

    /// Runs `rebundle <line>` to its end, whatever its exit code.
    #[track_caller]
    pub fn run(&self, line: &str) -> Output {
        self.spawn(line).finish()
    }

    /// Runs `rebundle <line>`, which must succeed.
    #[track_caller]
    pub fn ok(&self, line: &str) -> Output {
        self.run(line).exits(0)
    }

    /// Runs `rebundle <line> --json`, which must succeed.
    #[track_caller]
    pub fn json<T: DeserializeOwned>(&self, line: &str) -> T {
        self.ok(&format!("{line} --json")).json()
    }
}

pub struct Running {
    line: String,
    child: Child,
    stdout: NamedTempFile,
    stderr: NamedTempFile,
}

impl Running {
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn signal(&mut self, signal: Signal) {
        if !self.has_ended() {
            processes::signal(self.pid(), signal);
        }
    }

    pub fn has_ended(&mut self) -> bool {
        self.child.try_wait().expect("the child is ours").is_some()
    }

    /// What it has written so far.
    pub fn stderr(&self) -> String {
        read(&self.stderr)
    }

    /// Waits for `text` on stderr.
    #[track_caller]
    pub fn until_it_says(&self, text: &str) {
        eventually(&format!("`rebundle {}` says {text:?}", self.line), || {
            let said = self.stderr();
            if said.contains(text) {
                return Ok(());
            }
            // It may have said it, and ended, since the first look.
            let ended = processes::running_since(self.pid()).is_none();
            assert!(!ended || self.stderr().contains(text), "it ended, saying:\n{}", self.stderr());
            Err(said)
        });
    }

    #[track_caller]
    pub fn stop(mut self, signal: Signal) -> Output {
        self.signal(signal);
        self.finish()
    }

    #[track_caller]
    pub fn finish(mut self) -> Output {
        let status = eventually(&format!("`rebundle {}` ends", self.line), || {
            self.child.try_wait().expect("the child is ours").ok_or_else(|| self.stderr())
        });
        let code = status.code().or(status.signal().map(|signal| 128 + signal)).unwrap();
        Output { line: self.line.clone(), code, stdout: read(&self.stdout), stderr: self.stderr() }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

fn read(file: &NamedTempFile) -> String {
    String::from_utf8_lossy(&fs::read(file.path()).expect("the capture file exists")).into_owned()
}

/// Displays as a transcript of the command and both streams, which suits a snapshot.
#[derive(Clone, Debug)]
pub struct Output {
    line: String,
    /// 128 plus the number of the signal, if one ended it.
    pub code: i32,
    pub stdout: String,
    pub stderr: String,
}

impl Output {
    #[track_caller]
    pub fn exits(self, code: i32) -> Self {
        assert_eq!(self.code, code, "\n{self}");
        self
    }

    /// Requires `text` on stderr.
    #[track_caller]
    pub fn says(self, text: &str) -> Self {
        assert!(self.stderr.contains(text), "stderr lacks {text:?}\n{self}");
        self
    }

    #[track_caller]
    pub fn json<T: DeserializeOwned>(&self) -> T {
        match serde_json::from_str(&self.stdout) {
            Ok(value) => value,
            Err(error) => panic!("stdout is not the expected JSON: {error}\n{self}"),
        }
    }
}

impl fmt::Display for Output {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { line, code, stdout, stderr } = self;
        write!(f, "$ rebundle {line}\nexit code {code}\n--- stdout\n{stdout}--- stderr\n{stderr}")
    }
}

//! Resolves and installs dependencies with `uv`, under the operator's settings for it.
//!
//! Only wheels are taken, so nothing is built. They go into a plain folder rather than a virtual
//! environment, whose interpreter would run their `.pth` hooks whenever `uv` asked it a question.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rebundle_model::{Problem, ProblemKind};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::process::Command;

use crate::installation::{Installation, has_recorded_files, take_inventory};
use crate::interpreter::{Interpreter, output};
use crate::metadata::Metadata;

/// The first release that reads any object with the Arrow C stream interface and casts views.
const PYARROW: &str = "pyarrow>=18";
const ANY_PYTHON: &str = ">=3.10";
/// Past this many, the installations that were used longest ago are removed.
const INSTALLATIONS_KEPT: usize = 32;
const BUILDER_PAUSE: Duration = Duration::from_millis(50);
const INSTALL_TIME: Duration = Duration::from_secs(10 * 60);
const INSTALLED: &str = "packages";

/// A function's dependencies, resolved once so that every worker installs the same files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packages {
    pub python: String,
    /// A requirements file, with exact versions and hashes.
    pub requirements: String,
}

impl Packages {
    /// Each as `name==version`.
    pub fn pins(&self) -> impl Iterator<Item = &str> {
        let firsts = self.requirements.lines().filter_map(|line| line.split(' ').next());
        firsts.filter(|first| first.contains("=="))
    }
}

pub struct Uv<'a> {
    program: PathBuf,
    cache: &'a Path,
}

impl<'a> Uv<'a> {
    pub fn find(cache: &'a Path) -> Result<Self, Problem> {
        let program = which::which("uv").map_err(|_| {
            Problem::invalid("Python functions need `uv`, which is not on this node's PATH").hint(
                "ask the operator to install uv, or to name an interpreter that has pyarrow with \
                 `--python` or `python.interpreter`",
            )
        })?;
        fs::create_dir_all(cache).map_err(|error| unusable(cache, &error))?;
        Ok(Self { program, cache })
    }

    fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.program);
        // `uv` reads settings from the folders above its own, and anyone can write to /tmp.
        command.current_dir(self.cache).args(["--no-python-downloads", "--color=never"]);
        // It counts towards the slot's memory, and would start an interpreter for every core.
        command.env("UV_CONCURRENT_INSTALLS", "2").env("UV_CONCURRENT_DOWNLOADS", "4");
        // A slot may have these for the store. They are not for the addresses that a function names.
        for (name, _) in std::env::vars_os() {
            if name.as_encoded_bytes().starts_with(b"AWS_") {
                command.env_remove(name);
            }
        }
        command.args(arguments);
        command
    }

    pub async fn interpreter(&self, versions: &str) -> Result<Interpreter, Problem> {
        let mut find = self.command(&["python", "find", "--system", "--no-project", versions]);
        let found = output(&mut find).await.map_err(|why| {
            Problem::invalid(format!("this node has no Python {versions}\n{why}")).hint(
                "change `requires-python`, or ask the operator to run `uv python install` on \
                 every scheduler and worker",
            )
        })?;
        Interpreter::probe(Path::new(&found)).await
    }

    pub async fn resolve(&self, metadata: &Metadata) -> Result<Packages, Problem> {
        let versions = match &metadata.requires_python {
            Some(required) => format!("{},{ANY_PYTHON}", required.trim()),
            None => ANY_PYTHON.to_owned(),
        };
        let interpreter = self.interpreter(&versions).await?;
        let wanted = self.file(&format!("{PYARROW}\n{}", metadata.dependencies.join("\n")))?;
        let mut compile = self.command(&["pip", "compile", "--no-build", "--generate-hashes"]);
        compile.args(["--no-header", "--no-annotate", "--python"]).arg(&interpreter.executable);
        let requirements = output(compile.arg(wanted.path())).await.map_err(|why| {
            Problem::invalid(format!("cannot resolve the function's dependencies\n{why}"))
                .hint("check their names and versions; only packages with wheels can be used")
        })?;
        Ok(Packages { python: interpreter.version, requirements })
    }

    /// Of all the processes that want the same packages, one installs them and the others wait.
    pub async fn install(
        &self,
        packages: &Packages,
        interpreter: &Interpreter,
    ) -> Result<Installation, Problem> {
        let failed = |error: io::Error| unusable(self.cache, &error);
        let digest = Sha256::digest(format!("{}\n{}", interpreter.abi, packages.requirements));
        let home = self.cache.join(const_hex::encode(digest));
        let folder = home.join(INSTALLED);
        loop {
            fs::create_dir_all(&home).map_err(failed)?;
            let lock = File::open(&home).map_err(failed)?;
            if taken(lock.try_lock_shared()).map_err(failed)? && folder.exists() {
                lock.set_modified(SystemTime::now()).map_err(failed)?;
                let installation = Installation { folder: folder.clone(), in_use: lock };
                if installation.is_intact() {
                    return Ok(installation);
                }
                discard(self.cache, &home, &installation.in_use).map_err(failed)?;
                continue;
            }
            lock.unlock().map_err(failed)?;
            if !taken(lock.try_lock()).map_err(failed)? {
                tokio::time::sleep(BUILDER_PAUSE).await;
            } else if !folder.exists() {
                empty(&home).map_err(failed)?;
                let unfinished = home.join("unfinished");
                self.fill(&unfinished, packages, interpreter, &[]).await?;
                if !has_recorded_files(&unfinished).map_err(failed)? {
                    empty(&home).map_err(failed)?;
                    self.fill(&unfinished, packages, interpreter, &["--no-cache"]).await?;
                }
                take_inventory(&unfinished).map_err(failed)?;
                fs::rename(unfinished, &folder).map_err(failed)?;
                remove_stale(self.cache).map_err(failed)?;
            }
        }
    }

    async fn fill(
        &self,
        folder: &Path,
        packages: &Packages,
        interpreter: &Interpreter,
        options: &[&str],
    ) -> Result<(), Problem> {
        let list = self.file(&packages.requirements)?;
        let mut install = self.command(&["pip", "install", "--no-build", "--require-hashes"]);
        // Children cannot write bytecode, and would compile every module at every start.
        install.args(["--no-deps", "--compile-bytecode", "--python"]).arg(&interpreter.executable);
        install.args(options).arg("--target").arg(folder).arg("--requirements").arg(list.path());
        let installed = tokio::time::timeout(INSTALL_TIME, output(&mut install)).await;
        installed.unwrap_or_else(|_| Err("it took too long".into())).map(drop).map_err(|why| {
            Problem::invalid(format!("cannot install the function's dependencies\n{why}"))
                .hint("ask the operator whether this node reaches the package index")
        })
    }

    fn file(&self, text: &str) -> Result<tempfile::NamedTempFile, Problem> {
        let file = tempfile::NamedTempFile::with_suffix(".txt");
        let written = file.and_then(|file| fs::write(file.path(), text).map(|()| file));
        // It is the slot's own folder, and the slot that replaces this one has a new one.
        let unusable = |error| unusable(&std::env::temp_dir(), &error);
        written.map_err(|error| Problem { kind: ProblemKind::Unavailable, ..unusable(error) })
    }
}

fn taken(attempt: Result<(), TryLockError>) -> io::Result<bool> {
    match attempt {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// Removes a damaged installation with its lock, which idle slots may hold for hours.
fn discard(cache: &Path, home: &Path, lock: &File) -> io::Result<()> {
    // Of those that see the damage, only the first finds it still there.
    let turn = File::open(cache)?;
    turn.lock()?;
    let damaged = lock.metadata()?.ino();
    if fs::metadata(home).is_ok_and(|now| now.ino() == damaged) {
        let bin = tempfile::tempdir_in(cache)?;
        fs::rename(home, bin.path().join("damaged"))?;
    }
    Ok(())
}

/// The folder itself stays, since others may be waiting for the lock on it.
fn empty(home: &Path) -> io::Result<()> {
    // A removal that is cut short must not leave what looks like an installation.
    if home.join(INSTALLED).exists() {
        fs::rename(home.join(INSTALLED), home.join("stale"))?;
    }
    fs::read_dir(home)?.try_for_each(|entry| fs::remove_dir_all(entry?.path()))
}

fn remove_stale(cache: &Path) -> io::Result<()> {
    let is_digest = |name: &std::ffi::OsStr| {
        const_hex::decode_to_array::<_, 32>(name.as_encoded_bytes()).is_ok()
    };
    let mut homes = Vec::new();
    for entry in fs::read_dir(cache)? {
        let entry = entry?;
        if is_digest(&entry.file_name()) && entry.path().join(INSTALLED).exists() {
            homes.push((entry.metadata()?.modified()?, entry.path()));
        }
    }
    homes.sort();
    for (_, home) in homes.iter().rev().skip(INSTALLATIONS_KEPT) {
        let lock = File::open(home)?;
        if taken(lock.try_lock())? {
            empty(home)?;
        }
    }
    Ok(())
}

fn unusable(folder: &Path, error: &io::Error) -> Problem {
    Problem::invalid(format!("cannot use the folder {}: {error}", folder.display()))
        .hint("ask the operator to check `python.cache` and `worker.scratch`")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_installations_go_unless_they_are_in_use() {
        let cache = tempfile::tempdir().unwrap();
        let home = |age: usize| cache.path().join(format!("{age:064x}"));
        for age in 0..INSTALLATIONS_KEPT + 2 {
            fs::create_dir_all(home(age).join(INSTALLED)).unwrap();
            let used = SystemTime::now() - Duration::from_secs(60 * age as u64);
            File::open(home(age)).unwrap().set_modified(used).unwrap();
        }
        let in_use = File::open(home(INSTALLATIONS_KEPT + 1)).unwrap();
        in_use.lock_shared().unwrap();
        remove_stale(cache.path()).unwrap();
        let gone = (0..INSTALLATIONS_KEPT + 2).filter(|age| !home(*age).join(INSTALLED).exists());
        assert_eq!(gone.collect::<Vec<_>>(), [INSTALLATIONS_KEPT]);
    }
}

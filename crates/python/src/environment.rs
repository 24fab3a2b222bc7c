//! Where a function's interpreter and packages come from: the operator's own, or `uv`.

use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use parking_lot::Mutex;
use rebundle_model::Problem;
use rebundle_model::slot_link::{PythonSetup, SlotSetup};

use crate::children::Children;
use crate::installation::Installation;
use crate::interpreter::{Interpreter, Versions};
use crate::metadata::Metadata;
use crate::starter::Common;
use crate::uv::{Packages, Uv};
use crate::{Starter, sandbox};

/// A function's whole environment, but for its scratch folder and its memory. DuckDB reads Slurm's.
const VARIABLES: &[(&str, &str)] = &[
    // The same answer on every worker.
    ("PYTHONHASHSEED", "0"),
    ("PYTHONUTF8", "1"),
    ("TZ", "UTC"),
    // A slot is one core, and each thread of a pool would hold memory of its own.
    ("OMP_NUM_THREADS", "1"),
    ("OPENBLAS_NUM_THREADS", "1"),
    ("MKL_NUM_THREADS", "1"),
    ("POLARS_MAX_THREADS", "1"),
    ("RAYON_NUM_THREADS", "1"),
    ("ARROW_IO_THREADS", "1"),
    ("SLURM_CPUS_ON_NODE", "1"),
    // A template must have no thread but its first.
    ("JE_ARROW_MALLOC_CONF", "background_thread:false"),
    ("_RJEM_MALLOC_CONF", "background_thread:false"),
    // Arrow's aligned buffers fragment glibc's heap, which then grows with the output.
    ("ARROW_DEFAULT_MEMORY_POOL", "jemalloc"),
    // Keeps about one call's other buffers for the next call, and gives the rest back.
    ("MALLOC_ARENA_MAX", "1"),
    ("MALLOC_MMAP_THRESHOLD_", "16777216"),
    ("MALLOC_TRIM_THRESHOLD_", "33554432"),
];

/// One slot's means of running Python.
pub struct Host {
    setup: PythonSetup,
    scratch: PathBuf,
    memory: u64,
    children: Arc<Children>,
    commons: Mutex<Vec<Arc<Common>>>,
}

/// All that is needed to start a function's process.
pub struct Environment {
    interpreter: Interpreter,
    packages: Option<Packages>,
    installation: Option<Installation>,
    sandboxed: bool,
    is_gated: bool,
    memory: u64,
    pub(crate) scratch: PathBuf,
    pub(crate) children: Arc<Children>,
}

impl Host {
    pub fn new(slot: &SlotSetup) -> Self {
        Self {
            setup: slot.python.clone(),
            scratch: slot.scratch.clone(),
            children: Arc::new(Children::new(slot.memory)),
            memory: slot.memory,
            commons: Mutex::default(),
        }
    }

    /// Locks a function's dependencies. A prepared interpreter has what it has, so needs no lock.
    pub async fn resolve(&self, function: &str) -> Result<Option<Packages>, Problem> {
        let metadata = Metadata::parse(function)?;
        match self.setup.interpreter {
            Some(_) => Ok(None),
            None => Uv::find(&self.setup.cache)?.resolve(&metadata).await.map(Some),
        }
    }

    pub async fn starter(
        &self,
        function: &str,
        packages: Option<&Packages>,
    ) -> Result<Starter, Problem> {
        let known = {
            let mut commons = self.commons.lock();
            commons.retain(|it| Arc::strong_count(it) > 1 || it.has_templates());
            commons.iter().find(|it| it.environment.has(packages)).cloned()
        };
        if let Some(common) = known {
            return Ok(Starter::new(common, function));
        }
        let common = Arc::new(Common::new(self.environment(packages).await?));
        self.commons.lock().push(Arc::clone(&common));
        Ok(Starter::new(common, function))
    }

    async fn environment(&self, packages: Option<&Packages>) -> Result<Environment, Problem> {
        let sandboxed = sandbox::decide(self.setup.allow_unsandboxed)?;
        let (interpreter, installation) = match (&self.setup.interpreter, packages) {
            (Some(program), None) => (prepared(program).await?, None),
            // A run that has locked its packages gets those, whatever else the node has.
            (_, Some(packages)) => {
                let uv = Uv::find(&self.setup.cache)?;
                let interpreter = uv.interpreter(&format!("=={}.*", packages.python)).await?;
                let installation = uv.install(packages, &interpreter).await?;
                (interpreter, Some(installation))
            }
            (None, None) => {
                let message = "the scheduler has a prepared interpreter, and this worker has none";
                return Err(Problem::invalid(message).hint(
                    "ask the operator to set `python.interpreter` on every node or on none",
                ));
            }
        };
        Ok(Environment {
            interpreter,
            packages: packages.cloned(),
            installation,
            sandboxed,
            is_gated: sandboxed && sandbox::gate::is_possible(),
            memory: self.memory,
            scratch: self.scratch.clone(),
            children: Arc::clone(&self.children),
        })
    }
}

async fn prepared(program: &Path) -> Result<Interpreter, Problem> {
    let interpreter = Interpreter::probe(program).await?;
    if !interpreter.has_pyarrow {
        let message = format!("the interpreter {} has no pyarrow", program.display());
        return Err(Problem::invalid(message)
            .hint("ask the operator to install it there (not with `--user`)"));
    }
    Ok(interpreter)
}

impl Environment {
    fn has(&self, packages: Option<&Packages>) -> bool {
        self.packages.as_ref() == packages && self.interpreter.is_unchanged() && self.is_intact()
    }

    /// Otherwise each task starts an interpreter.
    pub(crate) fn can_fork(&self) -> bool {
        self.is_gated
    }

    pub(crate) fn is_intact(&self) -> bool {
        self.installation
            .as_ref()
            .map_or_else(|| self.interpreter.is_unchanged(), Installation::is_intact)
    }

    /// What a prepared interpreter has of the packages that a function lists, and of all that it needs.
    pub(crate) fn versions_for(&self, function: &str) -> Result<[Versions; 2], Problem> {
        if self.installation.is_some() {
            return Ok(Default::default());
        }
        let listed = self.interpreter.versions_for(&Metadata::parse(function)?)?;
        let mut versions = listed.clone();
        versions.extend(self.interpreter.imported_by(function));
        Ok([listed, self.interpreter.with_dependencies(versions)])
    }

    pub(crate) fn describe(&self) -> String {
        let confined = if self.sandboxed { "sandboxed" } else { "NOT sandboxed" };
        format!("Python {}, {confined}", self.interpreter.version)
    }

    /// What to do about a module that cannot be imported.
    pub(crate) fn how_to_get(&self, module: &str) -> String {
        match self.installation {
            Some(_) => format!(
                "list the package that has `{module}` under `dependencies` in a `# /// script` \
                 block; a function is one file, and cannot import files beside it"
            ),
            None => format!(
                "this cluster has a prepared interpreter and installs nothing; ask the operator \
                 to add the package that has `{module}` to it"
            ),
        }
    }

    /// Runs `script`, which is in `home`, the only folder that it can write.
    pub(crate) fn command(
        &self,
        script: &Path,
        home: &Path,
        to_gate: Option<UnixStream>,
    ) -> std::io::Result<Command> {
        let packages = self.installation.as_ref().map(|installation| &installation.folder);
        let mut command = Command::new(&self.interpreter.executable);
        command.env_clear().envs(VARIABLES.iter().copied()).env("HOME", home).env("TMPDIR", home);
        command.env("SLURM_MEM_PER_NODE", (self.memory >> 20).to_string());
        // With -S, it is the script that runs the start-up hooks, while the slot watches.
        command.current_dir(home).arg("-BSsu").arg(script).args(packages);
        if self.sandboxed {
            let mut readable = self.interpreter.files();
            readable.extend(packages.cloned());
            sandbox::confine(&mut command, &readable, home, to_gate)?;
        }
        Ok(command)
    }
}

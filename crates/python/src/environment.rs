//! Where a function's interpreter and packages come from: the operator's own, or `uv`.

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
use crate::uv::{Packages, Uv};
use crate::{Starter, sandbox};

/// A function's whole environment, but for its scratch folder.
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
    children: Arc<Children>,
    /// The last function's, unless a spare has been started since.
    last_used: Mutex<Option<Arc<Environment>>>,
    ahead: Mutex<Option<Starter>>,
}

/// All that is needed to start a function's process.
pub struct Environment {
    interpreter: Interpreter,
    packages: Option<Packages>,
    installation: Option<Installation>,
    sandboxed: bool,
    pub(crate) scratch: PathBuf,
    pub(crate) children: Arc<Children>,
}

impl Host {
    pub fn new(slot: &SlotSetup) -> Self {
        Self {
            setup: slot.python.clone(),
            scratch: slot.scratch.clone(),
            children: Arc::new(Children::new(slot.memory)),
            last_used: Mutex::default(),
            ahead: Mutex::default(),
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

    pub async fn starter(&self, packages: Option<&Packages>) -> Result<Starter, Problem> {
        let ahead = self.ahead.lock().take();
        let starter = match ahead.filter(|it| it.has_spare() && it.environment.has(packages)) {
            Some(starter) => starter,
            None => Starter::new(Arc::new(self.environment(packages).await?)),
        };
        *self.last_used.lock() = Some(Arc::clone(&starter.environment));
        Ok(starter)
    }

    /// Starts a spare, in the hope that the next function has the same packages as the last.
    /// It takes a core for a moment, so call it only when the slot has nothing to do.
    pub fn start_ahead(&self) {
        if let Some(environment) = self.last_used.lock().take() {
            *self.ahead.lock() = Some(Starter::with_spare(environment));
        }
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
        let (scratch, children) = (self.scratch.clone(), Arc::clone(&self.children));
        let packages = packages.cloned();
        Ok(Environment { interpreter, packages, installation, sandboxed, scratch, children })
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
        self.packages.as_ref() == packages
            && self.interpreter.executable.exists()
            && self.is_intact()
    }

    pub(crate) fn is_intact(&self) -> bool {
        self.installation.as_ref().is_none_or(Installation::is_intact)
    }

    /// What a prepared interpreter has of the packages that a function asks for.
    pub(crate) fn versions_for(&self, function: &str) -> Result<Versions, Problem> {
        match self.installation {
            Some(_) => Ok(Versions::new()),
            None => self.interpreter.versions_for(&Metadata::parse(function)?),
        }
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
    pub(crate) fn command(&self, script: &Path, home: &Path) -> std::io::Result<Command> {
        let packages = self.installation.as_ref().map(|installation| &installation.folder);
        let mut command = Command::new(&self.interpreter.executable);
        command.env_clear().envs(VARIABLES.iter().copied()).env("HOME", home).env("TMPDIR", home);
        // With locked packages, -S hides whatever else the interpreter happens to have.
        command.current_dir(home).arg("-Bsu").args(packages.map(|_| "-S"));
        command.arg(script).args(packages);
        if self.sandboxed {
            let mut readable = self.interpreter.files();
            readable.extend(packages.cloned());
            sandbox::confine(&mut command, &readable, home)?;
        }
        Ok(command)
    }
}

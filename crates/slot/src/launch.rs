//! Starting a slot, with an environment that holds no secret of its parent's.

use std::ffi::OsStr;
use std::path::{self, Path, PathBuf};
use std::process::Stdio;
use std::{env, fs, io};

use rebundle_model::connection::StoreAccess;
use rebundle_model::slot_link::{PythonSetup, SlotSetup};
use rebundle_settings::{Halt, Settings};
use tokio::process::Command;

use crate::Slot;
use crate::scratch::{self, Scratch};

/// What `uv` and the store's client need to find their settings, caches, proxies and roots of trust.
const INHERITED: &[&str] = &[
    "PATH",
    "HOME",
    "XDG_CACHE_HOME",
    "XDG_CONFIG_HOME",
    "XDG_DATA_HOME",
    "SSL_CERT_FILE",
    "SSL_CERT_DIR",
    "HTTP_PROXY",
    "HTTPS_PROXY",
    "ALL_PROXY",
    "NO_PROXY",
    "RUST_BACKTRACE",
];

/// In one large arena, mimalloc at times moves a slot's short-lived buffers to fresh pages while it
/// still holds the old ones, which adds 30 MiB to the peak. Small arenas are filled one by one.
const ARENA_SIZE: &str = "32MiB";

fn is_inherited(name: &OsStr) -> bool {
    name.to_str().is_some_and(|name| {
        name.starts_with("UV_") || INHERITED.iter().any(|known| known.eq_ignore_ascii_case(name))
    })
}

/// Starts slots that all have the same setup.
#[derive(Clone, Debug)]
pub struct Launcher {
    pub(crate) store: StoreAccess,
    authority: Option<String>,
    pub(crate) memory: u64,
    /// Each thread then begins by clearing 2 MiB, which only a process that computes earns back.
    pub(crate) has_huge_pages: bool,
    scratch: PathBuf,
    scratch_limit: u64,
    cache: Option<PathBuf>,
    python: PythonSetup,
}

impl Launcher {
    /// Also removes the scratch folders that a killed node left behind.
    pub fn from_settings(settings: &Settings) -> Result<Self, Halt> {
        let unusable = |error: io::Error| {
            let shown = settings.worker.scratch.display();
            Halt::new(
                format!("cannot use the folder {shown}: {error}"),
                "set `worker.scratch` to a folder that this user can write. Under systemd, name it in \
                 the unit's `ReadWritePaths` too",
            )
        };
        // A slot's working directory is its own folder, where relative paths would mean nothing.
        let scratch = path::absolute(&settings.worker.scratch).map_err(unusable)?;
        fs::create_dir_all(&scratch).map_err(unusable)?;
        scratch::remove_abandoned(&scratch).map_err(unusable)?;
        Scratch::create(&scratch).map_err(unusable)?;

        let python = &settings.python;
        let cache = python.cache.clone().or_else(user_cache).unwrap_or(scratch.join("python"));
        let python = PythonSetup {
            interpreter: python.interpreter.as_deref().map(find_interpreter).transpose()?,
            cache: path::absolute(cache).map_err(unusable)?,
            allow_unsandboxed: python.allow_unsandboxed,
        };
        let memory = settings.worker.slot_memory.as_u64();
        let scratch_limit = settings.worker.slot_scratch.as_u64();
        let authority = rebundle_settings::pem::authority(&settings.tls)?;
        Ok(Self {
            store: settings.store.clone(),
            authority,
            memory,
            has_huge_pages: true,
            scratch,
            scratch_limit,
            cache: None,
            python,
        })
    }

    /// Makes a folder that its slots share as their cache, beside their own.
    pub fn share_a_cache(&mut self) -> io::Result<Scratch> {
        let folder = Scratch::create(&self.scratch)?;
        self.cache = Some(folder.path().to_owned());
        Ok(folder)
    }

    pub fn start(&self) -> io::Result<Slot> {
        // This very executable, even if an upgrade has since replaced its file.
        let mut command = Command::new("/proc/self/exe");
        command.arg0("rebundle").arg("slot");
        self.start_as(command)
    }

    pub(crate) fn start_as(&self, mut command: Command) -> io::Result<Slot> {
        let scratch = Scratch::create(&self.scratch)?;
        let child = command
            .env_clear()
            .envs(env::vars_os().filter(|(name, _)| is_inherited(name)))
            .env("TMPDIR", scratch.path())
            .env("MIMALLOC_ARENA_RESERVE", ARENA_SIZE)
            .envs((!self.has_huge_pages).then_some(("MIMALLOC_ALLOW_THP", "0")))
            .current_dir(scratch.path())
            // One signal ends the whole group, and a Ctrl-C meant for the parent misses it.
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()?;
        let setup = SlotSetup {
            store: self.store.clone(),
            authority: self.authority.clone(),
            memory: self.memory,
            scratch: scratch.path().to_owned(),
            cache: self.cache.clone(),
            python: self.python.clone(),
        };
        Ok(Slot::supervise(child, setup, scratch, self.scratch_limit))
    }
}

/// Not the scratch folder, which other users may be able to write.
fn user_cache() -> Option<PathBuf> {
    let home = || env::home_dir().map(|home| home.join(".cache"));
    let cache = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).or_else(home)?;
    Some(cache.join("rebundle/python"))
}

fn find_interpreter(name: &Path) -> Result<PathBuf, Halt> {
    which::which(name).map_err(|error| {
        Halt::new(
            format!("cannot run the Python interpreter {}: {error}", name.display()),
            "correct `python.interpreter`, or leave it out to let `uv` provide one",
        )
    })
}

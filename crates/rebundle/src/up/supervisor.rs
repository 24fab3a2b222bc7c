//! Keeps a local cluster's processes alive, and never lets one outlive `up`.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::future::{join_all, select_all};
use rebundle_model::api::nodes::Role;
use rebundle_node::Halt;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep_until, timeout};

use super::folder::Folder;
use crate::exit::{Code, Exit};
use crate::output::note;

const FIRST_BACKOFF: Duration = Duration::from_millis(50);
const LONGEST_BACKOFF: Duration = Duration::from_secs(5);
/// A node that lasted this long is restarted at once.
const HEALTHY_LIFE: Duration = Duration::from_secs(2);
/// While the cluster starts, a node that dies young this many times in a row never will start.
const TRIES_AT_START: u32 = 5;
/// Time for a node to stop by itself. A worker uses it to report what it has finished.
const STOP_GRACE: Duration = Duration::from_secs(6);
/// Past this a log moves to `<name>.log.1`, replacing the one before.
const MAX_LOG_BYTES: u64 = 64 << 20;
/// How often the logs' sizes and the folder's place are looked at.
const CHECK_EVERY: Duration = Duration::from_millis(250);
const LAST_WORDS_BYTES: u64 = 4096;

pub struct Supervisor {
    folder: Arc<Folder>,
    /// Variables that nodes do not inherit.
    withheld: Vec<OsString>,
    nodes: Vec<Node>,
    /// Once set, nodes are restarted however often they die.
    pub started: bool,
}

impl Supervisor {
    pub fn new(folder: Arc<Folder>, withheld: Vec<OsString>) -> Self {
        Self { folder, withheld, nodes: Vec::new(), started: false }
    }

    /// Starts `rebundle <role> --config <settings>`. Secrets stay in that file.
    pub fn add(&mut self, role: Role, name: &str, settings: &Path) -> anyhow::Result<()> {
        let folder = &self.folder;
        let log_path = folder.path("logs", &format!("{name}.log"))?;
        let log =
            File::options().read(true).append(true).create(true).mode(0o600).open(&log_path)?;
        let mut command = std::process::Command::new(std::env::current_exe()?);
        command.arg(role.to_string()).arg("--config").arg(settings);
        command.stdin(folder.lock.try_clone()?).stdout(log.try_clone()?).stderr(log.try_clone()?);
        for name in &self.withheld {
            command.env_remove(name);
        }
        rebundle_node::die_with_parent(&mut command);
        let mut command = Command::from(command);
        // Its own group keeps Ctrl-C from it, so that `up` can stop the nodes in order.
        command.process_group(0).kill_on_drop(true);
        let life = Life::begin(&mut command)?;
        self.nodes.push(Node {
            name: name.into(),
            role,
            command,
            log,
            log_path,
            life,
            early_deaths: 0,
        });
        Ok(())
    }

    pub fn pids(&self) -> Vec<Option<u32>> {
        self.nodes.iter().map(Node::pid).collect()
    }

    /// Restarts whatever dies, until a node says that restarting it is no use. Cancel-safe.
    pub async fn watch(&mut self) -> anyhow::Error {
        loop {
            if let Err(error) = self.tend().await {
                return error;
            }
        }
    }

    /// Deals with the next death, restart or log check. Cancel-safe.
    pub async fn tend(&mut self) -> anyhow::Result<()> {
        let (started, folder) = (self.started, &*self.folder);
        folder.is_in_place()?;
        let nodes =
            select_all(self.nodes.iter_mut().map(|node| Box::pin(node.tend(started, folder))));
        nodes.await.0
    }

    /// Each role goes before the ones that it depends on.
    pub async fn stop(mut self) {
        for role in [Role::Worker, Role::Scheduler, Role::Catalog, Role::Store] {
            join_all(self.nodes.iter_mut().filter(|node| node.role == role).map(Node::stop)).await;
        }
    }
}

struct Node {
    name: String,
    role: Role,
    command: Command,
    log: File,
    log_path: PathBuf,
    life: Life,
    early_deaths: u32,
}

enum Life {
    Running { child: Child, since: Instant },
    Dead { until: Instant },
}

impl Life {
    fn begin(command: &mut Command) -> anyhow::Result<Self> {
        let child = command.spawn().context("cannot start a node")?;
        Ok(Self::Running { child, since: Instant::now() })
    }
}

impl Node {
    fn pid(&self) -> Option<u32> {
        match &self.life {
            Life::Running { child, .. } => child.id(),
            Life::Dead { .. } => None,
        }
    }

    async fn tend(&mut self, started: bool, folder: &Folder) -> anyhow::Result<()> {
        if let Err(error) = self.rotate_log() {
            note(format_args!("warning: cannot rotate {}: {error}", self.log_path.display()));
        }
        match &mut self.life {
            Life::Running { child, since } => {
                if let Ok(status) = timeout(CHECK_EVERY, child.wait()).await {
                    let lived = since.elapsed();
                    self.died(status?, lived, started)?;
                }
            }
            Life::Dead { until } => {
                sleep_until(*until).await;
                folder.is_in_place()?;
                // A machine that is out of processes or memory now may not be in a moment.
                self.life = Life::begin(&mut self.command).unwrap_or_else(|error| {
                    note(format_args!("warning: {}: {error:#}", self.name));
                    Life::Dead { until: Instant::now() + LONGEST_BACKOFF }
                });
            }
        }
        Ok(())
    }

    fn died(&mut self, status: ExitStatus, lived: Duration, started: bool) -> anyhow::Result<()> {
        self.early_deaths = if lived < HEALTHY_LIFE { self.early_deaths + 1 } else { 0 };
        let backoff = (FIRST_BACKOFF * (1 << self.early_deaths.min(10))).min(LONGEST_BACKOFF);
        self.life = Life::Dead { until: Instant::now() + backoff };
        let halted = status.code() == Some(Halt::EXIT_CODE.into());
        if halted || !started && self.early_deaths >= TRIES_AT_START {
            return Err(self.last_words(status)?.into());
        }
        note(format_args!("{} ended ({status}); restarting it", self.name));
        Ok(())
    }

    /// The `error:` and `hint:` that end the log, or else its last line.
    fn last_words(&mut self, status: ExitStatus) -> io::Result<Exit> {
        let start = self.log.metadata()?.len().saturating_sub(LAST_WORDS_BYTES);
        self.log.seek(SeekFrom::Start(start))?;
        let mut tail = b"\n".to_vec();
        self.log.read_to_end(&mut tail)?;
        let tail = String::from_utf8_lossy(&tail);
        let words = match tail.rsplit_once("\nerror: ") {
            Some((_, words)) => words.trim_end(),
            None => tail.lines().last().unwrap_or_default(),
        };
        let log = format!("its log is {}", self.log_path.display());
        let (cause, hint) = words.split_once("\nhint: ").unwrap_or((words, &log));
        Ok(Exit::new(Code::Invalid, format!("{} stopped ({status}): {cause}", self.name), hint))
    }

    fn rotate_log(&self) -> io::Result<()> {
        if self.log.metadata()?.len() > MAX_LOG_BYTES {
            // The node keeps the file open, so it is copied and emptied, not renamed.
            let copied = fs::copy(&self.log_path, self.log_path.with_extension("log.1"));
            self.log.set_len(0)?;
            copied?;
        }
        Ok(())
    }

    async fn stop(&mut self) {
        let Life::Running { child, .. } = &mut self.life else { return };
        // Signals fail only on a process that has ended already.
        if let Some(pid) = child.id().and_then(|pid| Pid::from_raw(pid.cast_signed())) {
            let _ = kill_process(pid, Signal::TERM);
            let _ = kill_process(pid, Signal::CONT);
        }
        if timeout(STOP_GRACE, child.wait()).await.is_err() {
            let _ = child.kill().await;
        }
    }
}

//! One `rebundle up`, and the ways to watch it and hurt it.

use std::fs;
use std::ops::Deref;

use rebundle_client::{Client, http_client};
use rebundle_model::api::nodes::{NodeStatus, Role};
use rebundle_model::api::runs::{RunStatus, StatusQuery};
use rebundle_model::connection::Connection;
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::panics::{panics_in, refuse_panics};
use crate::{Output, Running, Shell, eventually, processes};

const FOLDER: &str = "cluster";
const CONNECTION_FILE: &str = "cluster/cluster.json";
/// Small enough that many clusters share a machine, with a lease that tests can wait out.
const DEFAULT_OPTIONS: [(&str, &str); 3] =
    [("--workers", "2"), ("--slots", "2"), ("--lease", "3s")];
const LOG_LINES_SHOWN: usize = 25;

/// Dereferences to a [`Shell`] whose commands reach this cluster as its operator.
pub struct Cluster {
    shell: Shell,
    up: Option<Running>,
    client: Option<Client>,
    runtime: Runtime,
}

impl Deref for Cluster {
    type Target = Shell;

    fn deref(&self) -> &Shell {
        &self.shell
    }
}

impl Cluster {
    /// Runs `up` with these options, and returns once the cluster is ready.
    #[track_caller]
    pub fn start(options: &str) -> Self {
        Self::start_in(Shell::default(), options)
    }

    #[track_caller]
    pub fn start_in(shell: Shell, options: &str) -> Self {
        let mut options = options.to_owned();
        for (flag, value) in DEFAULT_OPTIONS {
            if !options.split([' ', '=']).any(|word| word == flag) {
                options = format!("{flag} {value} {options}");
            }
        }
        let file = shell.path(CONNECTION_FILE);
        let shell = shell.env("REBUNDLE_CLUSTER", file);
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let mut cluster = Self { shell, up: None, client: None, runtime: runtime.unwrap() };
        cluster.up(&options);
        cluster
    }

    /// Brings the cluster back after [`Self::kill`] or [`Self::stop`]. `options` are the changes.
    #[track_caller]
    pub fn up(&mut self, options: &str) {
        assert!(self.up.is_none(), "the cluster is up already");
        let up = self.up.insert(self.shell.spawn(&format!("up --dir {FOLDER} {options}")));
        up.until_it_says("Ready in");
        self.client = Some(Client::new(self.connection()).unwrap());
    }

    /// `kill -9` of `up` and every process under it. Returns when all have gone.
    pub fn kill(&mut self) {
        let family = self.pids();
        family.iter().for_each(|pid| processes::signal(*pid, Signal::KILL));
        self.up = None;
        wait_until_gone(&family);
    }

    /// Sends `up` alone a signal, and returns when it and every process under it have gone.
    #[track_caller]
    pub fn stop(&mut self, signal: Signal) -> Output {
        let family = self.pids();
        let output = self.up.take().expect("the cluster is up").stop(signal);
        wait_until_gone(&family);
        output
    }

    /// What `up` has written to stderr.
    pub fn said(&self) -> String {
        self.up.as_ref().map(Running::stderr).unwrap_or_default()
    }

    /// `up`, its nodes, and their child processes.
    pub fn pids(&self) -> Vec<u32> {
        self.up.as_ref().map_or_else(Vec::new, |up| processes::family(up.pid()))
    }

    /// Signals one process of this cluster. A pid that is not one of them is left alone.
    pub fn signal(&self, pid: u32, signal: Signal) {
        if self.pids().contains(&pid) {
            processes::signal(pid, signal);
        }
    }

    pub fn connection(&self) -> Connection {
        serde_json::from_slice(&fs::read(self.path(CONNECTION_FILE)).unwrap()).unwrap()
    }

    /// For use with [`Self::block_on`].
    pub fn client(&self) -> &Client {
        self.client.as_ref().expect("the cluster has been up")
    }

    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime.block_on(future)
    }

    /// The processes of one role that answer now.
    pub fn nodes(&self, role: Role) -> Vec<NodeStatus> {
        let nodes = self.block_on(self.client().nodes()).unwrap().answering;
        nodes.into_iter().filter(|node| node.role == role).collect()
    }

    /// Waits for a node of this role that meets a condition.
    #[track_caller]
    pub fn node(&self, role: Role, wanted: impl Fn(&NodeStatus) -> bool) -> NodeStatus {
        eventually(&format!("there is such a {role}"), || {
            let nodes = self.nodes(role);
            nodes.iter().find(|node| wanted(node)).cloned().ok_or(nodes)
        })
    }

    /// The pid of the active node of this role, once there is one.
    #[track_caller]
    pub fn active(&self, role: Role) -> u32 {
        self.node(role, |node| node.active).pid
    }

    /// With every bundle.
    #[track_caller]
    pub fn status(&self, run: &str) -> RunStatus {
        let query = StatusQuery { bundles: true, wait_ms: 0 };
        self.block_on(self.client().status(&run.parse().unwrap(), query)).unwrap()
    }

    /// Waits until a run's status, without its bundles, meets a condition. Fails at once if the run
    /// ends first.
    #[track_caller]
    pub fn until(&self, run: &str, what: &str, wanted: impl Fn(&RunStatus) -> bool) -> RunStatus {
        let id = run.parse().unwrap();
        eventually(&format!("{what} in run {run}"), || {
            let status = self.block_on(self.client().status(&id, StatusQuery::default()));
            match status {
                Ok(status) if wanted(&status) => Ok(status),
                Ok(status) if status.state.has_ended() => {
                    panic!("ended before {what}: {status:#?}")
                }
                other => Err(Box::new(other)),
            }
        })
    }

    /// A sample of the active node's metrics, such as `name_total{label="x"}`. Zero if absent.
    #[track_caller]
    pub fn metric(&self, role: Role, sample: &str) -> f64 {
        self.metric_of(&self.node(role, |node| node.active), sample)
    }

    #[track_caller]
    pub fn metric_of(&self, node: &NodeStatus, sample: &str) -> f64 {
        let url = node.url.as_ref().expect("the role serves HTTP");
        let request = http_client(url, None).unwrap().get(format!("{url}/metrics"));
        let request = request.bearer_auth(self.client().connection().token.expose());
        let text = self.block_on(async { request.send().await?.error_for_status()?.text().await });
        let value = |line: &str| line.strip_prefix(sample)?.strip_prefix(' ')?.parse().ok();
        text.unwrap().lines().find_map(value).unwrap_or(0.0)
    }

    /// One of the stand-in's counters, such as `sent_bytes`.
    #[track_caller]
    pub fn store_counter(&self, name: &str) -> u64 {
        let url = format!("{}/_/metrics", self.client().connection().store.endpoint);
        let request = http_client(&url, None).unwrap().get(url);
        let text = self.block_on(async { request.send().await?.text().await }).unwrap();
        let sample = format!("rebundle_store_{name}_total ");
        text.lines().find_map(|line| line.strip_prefix(&sample)?.parse().ok()).expect("it has one")
    }

    /// Runs `during` while every worker is frozen, so that no run can make progress.
    pub fn with_workers_paused<T>(&self, during: impl FnOnce() -> T) -> T {
        let workers = self.nodes(Role::Worker);
        workers.iter().for_each(|worker| self.signal(worker.pid, Signal::STOP));
        let result = during();
        workers.iter().for_each(|worker| self.signal(worker.pid, Signal::CONT));
        result
    }

    /// The log of a node such as `scheduler-1`, over all its lives.
    pub fn log(&self, node: &str) -> String {
        let log = fs::read(self.path(format!("{FOLDER}/logs/{node}.log"))).unwrap();
        String::from_utf8_lossy(&log).into_owned()
    }

    /// Copies the logs to where they outlast the test, and shows how each ends.
    fn keep_logs(&self) -> std::io::Result<()> {
        let kept = tempfile::TempDir::with_prefix("rebundle-failed-")?.keep();
        for entry in fs::read_dir(self.path(FOLDER).join("logs"))? {
            let entry = entry?;
            fs::copy(entry.path(), kept.join(entry.file_name()))?;
            let log = String::from_utf8_lossy(&fs::read(entry.path())?).into_owned();
            let lines: Vec<_> = log.lines().collect();
            let last = &lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..];
            eprintln!("--- {}\n{}", entry.file_name().display(), last.join("\n"));
        }
        eprintln!("The whole logs are in {}", kept.display());
        Ok(())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let said = self.said();
        self.kill();
        let logs = fs::read_dir(self.path(FOLDER).join("logs")).into_iter().flatten().flatten();
        let logs = logs.filter_map(|it| fs::read(it.path()).ok());
        let panics = panics_in(logs.map(|it| String::from_utf8_lossy(&it).into_owned()));
        if std::thread::panicking() || !panics.is_empty() {
            eprintln!("--- up\n{said}");
            if let Err(error) = self.keep_logs() {
                eprintln!("cannot keep the logs: {error}");
            }
        }
        refuse_panics(&panics);
    }
}

fn wait_until_gone(pids: &[u32]) {
    eventually("every process has gone", || {
        pids.iter().find(|pid| processes::is_alive(**pid)).map_or(Ok(()), Err)
    });
}

//! A cluster with a generated chain in it, and the means to run decoders there and judge them.

use std::fs;
use std::ops::Deref;
use std::time::{Duration, Instant};

use procfs::process::Process;
use rebundle_corvid::{Chain, Decoder, Digest, Digests, digest_dir};
use rebundle_model::api::runs::{BundleState, RunState, RunStatus, StatusQuery};
use rebundle_testkit::{Cluster, Shell};

/// What `rebundle up` has when nothing is said. The test kit's own is shorter.
const LEASE: &str = "--lease 10s";

pub struct Rig {
    pub cluster: Cluster,
    pub chain: Chain,
}

impl Deref for Rig {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

/// A shell for the `rebundle` that was built beside this program.
pub fn shell() -> Shell {
    let this = std::env::current_exe().expect("this program has a path");
    Shell::with_binary(this.with_file_name("rebundle"))
}

impl Rig {
    /// Starts a cluster with no source.
    pub fn empty(shell: Shell, up: &str) -> Self {
        Self {
            cluster: Cluster::start_in(shell, &format!("{LEASE} {up}")),
            chain: Chain::default(),
        }
    }

    /// Starts a cluster, and imports the chain as `logs`.
    pub fn start(shell: Shell, up: &str, chain: Chain) -> Self {
        let Self { cluster, .. } = Self::empty(shell, up);
        chain.write(cluster.path("chain")).expect("the chain is written");
        time(&cluster, "import logs chain/logs", None);
        fs::remove_dir_all(cluster.path("chain")).expect("the chain is removed");
        Self { cluster, chain }
    }

    /// Returns the option that makes a command theirs.
    pub fn add_analyst(&self, name: &str) -> String {
        self.ok(&format!("user add {name} --write 'default.*'"));
        format!("--cluster {name}.json")
    }

    /// Returns once the run is accepted. Its table has its name.
    pub fn submit(&self, run: &str, sql: &str, options: &str) {
        self.write(&format!("{run}.sql"), sql);
        self.ok(&format!("run {run}.sql --into {run} --id {run} --detach {options}"));
    }

    /// A run's status without its bundles, as soon as it has ended or `patience` is over.
    pub fn look(&self, run: &str, patience: Duration) -> RunStatus {
        let query = StatusQuery { bundles: false, wait_ms: patience.as_millis() as u64 };
        let run = run.parse().expect("it is a run ID");
        self.block_on(self.client().status(&run, query)).expect("the scheduler answers")
    }

    /// Waits for a run, which must end as `done`.
    pub fn wait(&self, run: &str) -> RunStatus {
        loop {
            let status = self.look(run, Duration::from_secs(20));
            if status.state.has_ended() {
                assert_eq!(status.state, RunState::Done, "{status:#?}");
                return status;
            }
        }
    }

    /// The seconds from submitting a run until it is done.
    pub fn time(&self, run: &str, sql: &str, options: &str) -> (f64, RunStatus) {
        let began = Instant::now();
        self.submit(run, sql, options);
        let status = self.wait(run);
        (began.elapsed().as_secs_f64(), status)
    }

    /// Stops the benchmark unless the run's table holds exactly the decoder's rows for the bundles
    /// that the run committed.
    pub fn check(&self, run: &str, decoder: &Decoder) {
        self.check_with(run, &self.chain.expected(decoder), Digest::eq);
    }

    pub fn check_with(&self, run: &str, expected: &Digests, equal: fn(&Digest, &Digest) -> bool) {
        self.check_rerun(run, &Digests::new(), expected, equal);
    }

    /// The bundles that it did not commit must be as `before`. Returns the table's rows.
    pub fn check_rerun(
        &self,
        run: &str,
        before: &Digests,
        after: &Digests,
        equal: fn(&Digest, &Digest) -> bool,
    ) -> u64 {
        let status: RunStatus = self.json(&format!("status {run} --bundles"));
        let folder = self.export(&status.table.to_string());
        let mut found = digest_dir(folder.path()).expect("the table's files are readable");
        let rows = found.values().map(|digest| digest.rows).sum();
        for bundle in status.bundles.expect("they were asked for") {
            let (block, is_committed) =
                (bundle.first_block, bundle.state == BundleState::Committed);
            assert!(
                is_committed || status.state != RunState::Done,
                "{run} is done without {bundle:?}"
            );
            let expected = if is_committed { after } else { before };
            let expected = expected.get(&block).copied().unwrap_or_default();
            let found = found.remove(&block).unwrap_or_default();
            assert!(equal(&expected, &found), "{run} at {block}: {found:?} for {expected:?}");
        }
        assert_eq!(found, Digests::new(), "{run} has rows outside its bundles");
        rows
    }
}

/// The seconds that a command takes, which must succeed unless the deadline stops it.
pub fn time(shell: &Shell, line: &str, deadline: Option<Instant>) -> f64 {
    let (began, mut command) = (Instant::now(), shell.spawn(line));
    while deadline.is_none_or(|deadline| Instant::now() < deadline) {
        if command.has_ended() {
            command.finish().exits(0);
            break;
        }
        std::thread::sleep(Duration::from_millis(5));
    }
    began.elapsed().as_secs_f64()
}

/// The option that limits a run to the chain's first bundles.
pub fn first_bundles(count: u64) -> String {
    format!("--blocks 0:{}", rebundle_model::BundleId(count).first_block())
}

/// What a process has used so far.
#[derive(Clone, Copy)]
pub struct Usage {
    pub cpu_seconds: f64,
    pub resident_mib: f64,
    pub peak_resident_mib: f64,
}

impl Usage {
    pub fn of(pid: u32) -> Self {
        let process = Process::new(pid.cast_signed()).expect("the node is alive");
        let (stat, status) = (process.stat().unwrap(), process.status().unwrap());
        let mib = |kib: Option<u64>| kib.expect("the node is alive") as f64 / 1024.0;
        Self {
            cpu_seconds: (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64,
            resident_mib: mib(status.vmrss),
            peak_resident_mib: mib(status.vmhwm),
        }
    }
}

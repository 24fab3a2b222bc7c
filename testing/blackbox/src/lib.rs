//! The black-box test: many users, a cluster of real processes, and every fault at once.
//!
//! [`clients`] use the command line while [`faults`] break the cluster. Each call goes into a
//! [`Record`] with the times at which it began and ended. Then everything is healed, [`audit`] reads
//! all there is, and [`check`] holds the record against the promises.
//!
//! A seed chooses the settings, the work and the faults. It cannot choose the timing, so a failure
//! keeps its record and the nodes' logs. [`pipeline`] is a second scenario, under the same faults.

mod audit;
mod backup;
mod check;
mod clients;
mod commands;
mod coverage;
mod faults;
mod function;
mod iceberg;
mod oracle;
pub mod pipeline;
pub mod record;
mod recorder;
mod source;
mod users;

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rebundle_node::settings::KeyPair;
use rebundle_testkit::{DEADLINE, Deployment, Layout, Shell};

pub use check::{Promise, Violation, check};
use clients::Clients;
use coverage::Coverage;
use faults::Faults;
pub use function::Function;
use oracle::Oracle;
use record::Record;
use recorder::Recorder;
use source::Source;
pub use source::{GAP, SPARSE};
use users::Users;

const MAX_ACTIVE: u32 = 5;
const MAX_QUEUED: u32 = 3;
const RUN_EXPIRY: Duration = Duration::from_secs(10);
const ROUNDS_PER_EDITION: usize = 8;
const VIOLATIONS_SHOWN: usize = 20;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The `rebundle` binary to test
    #[arg(long, default_value = "target/debug/rebundle")]
    pub binary: PathBuf,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How long faults go on
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// Bundles in the source
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u64).range(8..))]
    pub bundles: u64,
    /// Workers, of two slots each
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(2..))]
    pub workers: u16,
    /// Rounds of the oracle's questions before the faults begin
    #[arg(long, default_value_t = 40)]
    pub rounds: usize,
    /// How long the catalog keeps what was replaced. By default the seed chooses 0, 3 or 10 s
    #[arg(long, value_parser = humantime::parse_duration)]
    pub retention: Option<Duration>,
    /// An interpreter with the packages in scripts/requirements.txt. Without one, no client uses
    /// Python or the oracle
    #[arg(long, env = "REBUNDLE_TEST_PYTHON")]
    pub python: Option<PathBuf>,
}

impl Options {
    fn shell(&self) -> Shell {
        Shell::with_binary(std::path::absolute(&self.binary).unwrap())
    }

    fn source(&self) -> Source {
        Source { bundles: self.bundles }
    }
}

/// Runs the test. The error names the seed, the violations and the folder with the evidence.
pub fn run(options: &Options) -> Result<Record, String> {
    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    let retention = Duration::from_secs(*[0, 3, 10].choose(&mut rng).unwrap());
    let retention = options.retention.unwrap_or(retention);
    let cluster = deploy(options, retention, &mut rng);
    let record = exercise(&cluster, options, retention, &mut rng);
    let violations = check(&record);
    if violations.is_empty() {
        return Ok(record);
    }
    Err(report(&record, &violations) + &keep_evidence(&cluster, options.seed, &record))
}

/// Says where it is.
fn keep_evidence(cluster: &Deployment, seed: u64, record: &impl serde::Serialize) -> String {
    let kept =
        tempfile::TempDir::with_prefix(format!("rebundle-black-box-{seed}-")).unwrap().keep();
    cluster.keep_logs(&kept);
    fs::write(kept.join("record.json"), serde_json::to_vec(record).unwrap()).unwrap();
    format!("The record and logs are in {}", kept.display())
}

/// Only the episode in which unchanged bundles lose a race.
pub fn run_a_race(options: &Options) -> Record {
    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    let retention = options.retention.unwrap_or_default();
    let cluster = deploy(options, retention, &mut rng);
    let (recorder, oracle) = (Recorder::new(&cluster), start_oracle(&cluster, options));
    Clients::new(&recorder, options.source(), oracle.as_ref()).lose_a_race(&mut rng);
    let settled_at = audit::settle(&recorder);
    audit::read_everything(&recorder, None);
    let incidents = audit::crashes(&cluster);
    Record { settled_at, incidents, ..record(&recorder, options, retention) }
}

fn start_oracle(cluster: &Deployment, options: &Options) -> Option<Oracle> {
    let python = options.python.as_ref()?;
    Some(Oracle::start(python, cluster.path("oracle"), options.seed, options.source()))
}

fn deploy(options: &Options, retention: Duration, rng: &mut ChaCha8Rng) -> Deployment {
    let lease = Duration::from_millis(rng.random_range(1000..5000));
    let shell = options.shell();
    let store_file = shell.path("store.toml");
    Deployment::start(
        shell,
        Layout { workers: options.workers.into(), private_state: true, ..Layout::default() },
        |settings| {
            settings.scheduler.lease = lease;
            settings.scheduler.max_active = Some(MAX_ACTIVE);
            settings.scheduler.max_queued = MAX_QUEUED;
            settings.scheduler.run_expiry = RUN_EXPIRY;
            settings.catalog.retention = retention;
            settings.catalog.gc_interval = Duration::from_secs(2);
            settings.read_only_store = Some(stand_ins_read_only_keys(&store_file));
            settings.python.interpreter = options.python.clone();
        },
    )
    .audited_elsewhere()
}

fn stand_ins_read_only_keys(config: &Path) -> KeyPair {
    let store: rebundle_store::Config =
        toml::from_str(&fs::read_to_string(config).unwrap()).unwrap();
    let (access_key, secret_key) = (store.read_only_access_key, store.read_only_secret_key);
    KeyPair { access_key, secret_key, ..KeyPair::default() }
}

fn exercise(
    cluster: &Deployment,
    options: &Options,
    retention: Duration,
    rng: &mut ChaCha8Rng,
) -> Record {
    let (recorder, oracle) = (Recorder::new(cluster), start_oracle(cluster, options));
    let clients = Clients::new(&recorder, options.source(), oracle.as_ref());
    let users = Users::new(&recorder);
    let faults = Faults::new(&recorder);
    let mut coverage = Coverage::default();
    let mut incidents = Vec::new();
    let mut phases = Vec::new();
    let mut passed = |phase: &str| phases.push((phase.to_owned(), recorder.now()));
    passed("imports");

    clients.run_past_a_stalled_worker(rng);
    passed("a stalled worker");
    clients.import_steady();
    let to_mend = clients.fill_for_mending(rng);
    clients.recycle(rng);
    passed("first tables");
    for round in 1..=options.rounds {
        clients.examine(rng, true);
        if round % ROUNDS_PER_EDITION == 0 {
            clients.import_everything();
        }
    }
    passed("questions");
    clients.give_up(rng);
    clients.mend(rng, &to_mend);
    clients.spoil_a_job(rng);
    clients.recycle(rng);
    coverage.sample(cluster);
    passed("repairs");
    clients.go_back_to_a_backup(rng);
    passed("a restore");
    clients.widen(rng);
    clients.think_twice(rng);
    coverage.sample(cluster);
    passed("second thoughts");
    thread::scope(|scope| {
        let (clients, users, faults) = (&clients, &users, &faults);
        let mut fork = || ChaCha8Rng::from_rng(rng);
        let mut threads = Vec::new();
        for (client, copies) in Clients::ALL {
            for mut rng in (0..copies).map(|_| fork()) {
                threads.push(scope.spawn(move || client(clients, &mut rng)));
            }
        }
        for fault in Faults::loops(options.seed) {
            let mut rng = fork();
            threads.push(scope.spawn(move || fault(faults, &mut rng)));
        }
        let mut rng = fork();
        threads.push(scope.spawn(move || users.come_and_go(&mut rng)));

        let end = Instant::now() + options.duration;
        while Instant::now() < end || !coverage.missing().is_empty() && end.elapsed() < DEADLINE {
            thread::sleep(Duration::from_millis(500));
            coverage.sample(cluster);
        }
        passed("faults");
        recorder.wind_down(&threads);
    });
    passed("winding down");

    incidents.extend(recorder.hang());
    let settled_at = audit::settle(&recorder);
    passed("settling");
    audit::read_everything(&recorder, oracle.as_ref());
    passed("the audit");
    let inventory = settled_at.and_then(|_| {
        users.visit_for_the_last_time();
        clients.import_for_the_last_time();
        audit::inventory(cluster).map_err(|error| incidents.push(error.to_string())).ok()
    });
    passed("the inventory");
    incidents.extend(audit::crashes(cluster));
    coverage.sample(cluster);
    incidents.extend(coverage.missing().iter().map(|path| format!("the test never saw {path}")));
    let rare_paths = coverage.totals();
    let calls = record(&recorder, options, retention);
    Record { settled_at, inventory, incidents, rare_paths, phases, ..calls }
}

/// The calls and the faults, with no audit.
fn record(recorder: &Recorder<'_>, options: &Options, retention: Duration) -> Record {
    let mut calls = std::mem::take(&mut *recorder.calls.lock());
    calls.sort_by_key(|call| call.end);
    Record {
        seed: options.seed,
        source: options.source(),
        max_active: MAX_ACTIVE as usize,
        max_unfinished: (MAX_ACTIVE + MAX_QUEUED) as usize,
        retention: retention.as_micros() as record::Time,
        run_expiry: RUN_EXPIRY.as_micros() as record::Time,
        calls,
        forgotten: std::mem::take(&mut recorder.forgotten.lock()),
        faults: std::mem::take(&mut recorder.faults.lock()),
        settled_at: None,
        inventory: None,
        incidents: Vec::new(),
        rare_paths: Default::default(),
        phases: Vec::new(),
    }
}

/// What a record holds, and what is wrong with it.
pub fn report(record: &Record, violations: &[Violation]) -> String {
    let mut codes = BTreeMap::<&str, BTreeMap<i32, u64>>::new();
    for call in &record.calls {
        *codes.entry((&call.request).into()).or_default().entry(call.code).or_default() += 1;
    }
    let (seed, calls, faults) = (record.seed, record.calls.len(), record.faults.len());
    let mut text = format!("Calls by exit code: {codes:?}\nRare paths: {:?}\n", record.rare_paths);
    let seconds = |time: record::Time| time / 1_000_000;
    let mut began = 0;
    let phases = record.phases.iter().map(|(phase, end)| {
        format!("{phase} {}", seconds(end - std::mem::replace(&mut began, *end)))
    });
    writeln!(text, "Seconds by phase: {}", Vec::from_iter(phases).join(", ")).unwrap();
    let mut waits = BTreeMap::<&str, record::Time>::new();
    for call in &record.calls {
        *waits.entry((&call.request).into()).or_default() += call.end - call.begin;
    }
    let waits = BTreeMap::from_iter(waits.into_iter().map(|(kind, time)| (kind, seconds(time))));
    writeln!(text, "Seconds in calls: {waits:?}").unwrap();
    for Violation { promise, detail } in violations.iter().take(VIOLATIONS_SHOWN) {
        writeln!(text, "{promise:?}: {detail}").unwrap();
    }
    writeln!(text, "Outcomes: {:?}", coverage::outcomes(record)).unwrap();
    let (violations, retention) = (violations.len(), seconds(record.retention));
    text + &format!(
        "Seed {seed}, retention {retention} s: {calls} calls, {faults} faults, {violations} violations\n"
    )
}

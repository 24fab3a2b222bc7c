//! The users: each is a loop that does one kind of thing until the test winds down.

use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use rebundle_model::api::nodes::Role;
use rebundle_model::{BundleId, JobId, RunId};
use rebundle_testkit::Condition;

use crate::function::Function;
use crate::oracle::{LOGS, Oracle};
use crate::record::{DONE, INVALID, NOT_DONE, OVERLOADED, Request, UNKNOWN, Work};
use crate::recorder::Recorder;
use crate::source::{CHURN, CHURN_SOURCE, GAP, SOURCE, SPARSE, Source, file_name};

/// Tables that everybody writes.
pub const SHARED: [&str; 3] = ["t0", "t1", "t2"];
/// The name that tables are published under.
const LIVE: &str = "live";
/// A target that is also the source of `DERIVED`.
const BASE: &str = "base";
const DERIVED: &str = "derived";
/// How the names of tables that gain a column begin.
pub const WIDE: &str = "wide";
pub const TABLES: [&str; 6] = [SHARED[0], SHARED[1], SHARED[2], LIVE, BASE, DERIVED];

/// Runs that meddlers and watchers choose among.
const RECENT: usize = 10;

const FILES: [(&str, &str); 5] = [
    ("gappy.sql", "SELECT block_number, n FROM sparse"),
    ("wider.sql", "SELECT block_number, n, run, run AS input, n AS extra FROM events"),
    ("plain.sql", "SELECT block_number, n FROM events"),
    ("typo.sql", "SELECT block_number, m FROM events"),
    ("blockless.sql", "SELECT n FROM events"),
];
const INVALID_RUNS: [&str; 7] = [
    "gappy.sql --into refused",
    "wider.sql --into t0",
    "typo.sql --into refused",
    "blockless.sql --into refused",
    "plain.sql --into refused --blocks 500:2000",
    "plain.sql --into refused --blocks 0:900000",
    "plain.sql --into events",
];

type Client<'a> = fn(&Clients<'a>, &mut ChaCha8Rng);

pub struct Clients<'a> {
    recorder: &'a Recorder<'a>,
    source: Source,
    oracle: Option<&'a Oracle>,
    accepted: Mutex<Vec<(RunId, Work)>>,
}

impl<'a> Clients<'a> {
    /// Each with the number of its copies.
    pub const ALL: [(Client<'a>, usize); 16] = [
        (Self::analyst, 4),
        (Self::examiner, 2),
        (Self::meddler, 2),
        (Self::closer, 1),
        (Self::quitter, 1),
        (Self::publisher, 1),
        (Self::widener, 1),
        (Self::deriver, 1),
        (Self::importer, 1),
        (Self::churner, 1),
        (Self::watcher, 2),
        (Self::reader, 2),
        (Self::iceberg_reader, 2),
        (Self::historian, 1),
        (Self::collector, 1),
        (Self::blunderer, 1),
    ];

    /// Imports the sources.
    pub fn new(recorder: &'a Recorder<'a>, source: Source, oracle: Option<&'a Oracle>) -> Self {
        FILES.iter().for_each(|(name, text)| recorder.cluster.write(name, text));
        let clients = Self { recorder, source, oracle, accepted: Mutex::default() };
        clients.import_everything();
        clients
    }

    /// One run that can only finish by backups, which a cluster under load seldom has slots for.
    pub fn run_past_a_stalled_worker(&self, rng: &mut ChaCha8Rng) {
        let cluster = self.recorder.cluster;
        cluster.spoil(Condition::RepliesCut, |link| link.from == "worker-1" && link.to == "store");
        self.submit(Work::Function(Function::random(rng, self.source, SHARED[0], false)), true);
        cluster.spoil(Condition::Healthy, |_| true);
    }

    /// Submits runs that overlap, alone or in bursts that share scans and fill the queue.
    fn analyst(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(0..2000)) {
            for left in (0..*[1, 1, 2, 4].choose(rng).unwrap()).rev() {
                let table = SHARED.choose(rng).unwrap();
                let mut function = self.function(rng, table);
                if rng.random_bool(0.2) {
                    function.from = SPARSE.into();
                }
                if rng.random_bool(0.15) {
                    function = function.poisoned(rng, self.source);
                }
                self.submit(Work::Function(function), left == 0);
            }
        }
    }

    /// Asks the oracle's questions, and reads each answer.
    fn examiner(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(0..1000)) {
            self.examine(rng, false);
        }
    }

    /// One question of any kind, or a few at once that share a scan though their filters differ.
    /// Each table is dropped once it has been read, since `gc` takes longer with every table.
    pub fn examine(&self, rng: &mut ChaCha8Rng, is_calm: bool) {
        let Some(oracle) = self.oracle else { return };
        let count = *[1, 1, 1, 1, 2, 4].choose(rng).unwrap();
        let question = |_| oracle.question(self.recorder.fresh_name("q"), count > 1);
        let questions: Vec<_> = (0..count).map(question).collect();
        let catalog = self.recorder.cluster.of(Role::Catalog).choose(rng).unwrap();
        std::thread::scope(|scope| {
            for question in questions {
                scope.spawn(|| {
                    let table = question.into.clone();
                    let Some(run) = self.submit(Work::Question(question), true) else { return };
                    self.recorder.travel(catalog, &table, &run);
                    if is_calm {
                        self.recorder.read_with_a_library(oracle, &table);
                    }
                    for request in [Request::Export, Request::Verify, Request::Drop, Request::Table]
                    {
                        self.recorder.until_known(&request(table.clone()));
                    }
                });
            }
        });
    }

    /// Cancels, resumes, rolls back and repeats other clients' runs.
    fn meddler(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(200..2500)) {
            let Some((run, work)) = self.recent(rng) else { continue };
            let is_shared = is_shared(&work);
            match rng.random_range(0..10) {
                0..3 if is_shared => {
                    self.recorder.send(Request::Cancel(run.clone()));
                    if self.recorder.pause(rng.random_range(0..3000)) && rng.random_bool(0.7) {
                        self.recorder.send(Request::Resume(run.clone()));
                    }
                    self.come_late(rng, run);
                }
                3 if is_shared => drop(self.recorder.send(Request::Resume(run))),
                4..8 if is_shared => drop(self.submit(Work::Rollback(run), false)),
                8 => drop(self.recorder.send(Request::ReuseId(run))),
                _ => drop(self.recorder.send(Request::Submit { run, work, follow: false })),
            }
        }
    }

    /// Sends a cancel, a resume and a close for revisions that have passed.
    fn come_late(&self, rng: &mut ChaCha8Rng, run: RunId) {
        let call = self.recorder.send(Request::Status(run.clone()));
        let Some(status) = call.statuses().first().filter(|it| it.revision > 0) else { return };
        for verb in ["cancel", "resume", "close"] {
            for scheduler in self.recorder.cluster.of(Role::Scheduler) {
                let revision = rng.random_range(0..status.revision);
                self.recorder.send_outdated(scheduler, &run, verb, revision);
            }
        }
    }

    /// Closes runs in any state, while the meddlers may be resuming them or rolling them back.
    fn closer(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(500..4000)) {
            if let Some((run, _)) = self.recent(rng).filter(|(_, work)| is_shared(work)) {
                self.recorder.send(Request::Close(run));
            }
        }
    }

    fn quitter(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(0..2000)) {
            self.give_up(rng);
        }
    }

    /// Starts a run that cannot finish, closes it, and drops its table.
    pub fn give_up(&self, rng: &mut ChaCha8Rng) {
        let table = self.recorder.fresh_name("scrap");
        let function = self.function(rng, &table).poisoned(rng, self.source);
        let bundle = BundleId(function.poison.expect("some bundle has rows"));
        let Some(run) = self.submit(Work::Function(function), false) else { return };
        if rng.random_bool(0.4) {
            self.recorder.send(Request::Cancel(run.clone()));
        }
        self.recorder.until_known(&Request::Wait(run.clone()));
        // A drop that gets no answer may act later, so the table is not read after one.
        let is_hasty = rng.random_bool(0.6);
        if is_hasty {
            self.recorder.send(Request::Drop(table.clone()));
            self.recorder.send(Request::Status(run.clone()));
        }
        let (is_torn, head_start) = (rng.random_bool(0.5), rng.random_range(0..100));
        std::thread::scope(|scope| {
            if is_torn {
                scope.spawn(|| self.recorder.send(Request::Resume(run.clone())));
                self.recorder.pause(head_start);
            }
            while self.recorder.until_known(&Request::Close(run.clone())).code == INVALID {
                self.recorder.until_known(&Request::Wait(run.clone()));
            }
        });
        if !is_hasty {
            self.recorder.send(Request::Job(JobId { run: run.clone(), bundle, generation: 0 }));
            self.recorder.send(Request::Export(table.clone()));
        }
        for request in [Request::Drop(table.clone()), Request::Table(table), Request::Resume(run)] {
            self.recorder.until_known(&request);
        }
    }

    /// Fills a new table and publishes it over one that a run is still writing.
    fn publisher(&self, rng: &mut ChaCha8Rng) {
        let mut live: Option<String> = None;
        while self.recorder.pause(rng.random_range(0..2000)) {
            let staging = self.recorder.fresh_name("staging");
            if self.submit(Work::Function(self.function(rng, &staging)), true).is_none() {
                continue;
            }
            if let Some(table) = live.clone() {
                self.submit(Work::Function(Function { table, ..self.function(rng, LIVE) }), false);
                self.recorder.pause(rng.random_range(0..1500));
            }
            // Nothing else uses this name, so a second try can only find that it has gone.
            let publish = Request::Publish { table: staging.clone(), name: LIVE.into() };
            let is_published = || {
                self.recorder.until_known(&publish).code == DONE
                    || self.recorder.until_known(&Request::Table(staging.clone())).code == INVALID
            };
            while !is_published() && !self.recorder.giving_up.load(Relaxed) {
                std::thread::sleep(std::time::Duration::from_millis(200));
            }
            live = Some(staging);
        }
    }

    fn widener(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(2000..10_000)) {
            self.widen(rng);
        }
    }

    /// Adds a column to a table that a run without it is still writing, and may then roll that back.
    pub fn widen(&self, rng: &mut ChaCha8Rng) {
        let table = self.recorder.fresh_name(WIDE);
        let narrow = Work::Function(self.function(rng, &table));
        let Some(narrow) = self.submit(narrow, false) else { return };
        let wide = Function::random(rng, self.source, &table, false);
        let wide = Function { from: SPARSE.into(), widens: true, ..wide };
        let wide = self.submit(Work::Function(wide), true);
        self.recorder.until_known(&Request::Wait(narrow));
        self.recorder.send(Request::Export(table.clone()));
        let catalog = self.recorder.cluster.of(Role::Catalog).choose(rng).unwrap();
        self.recorder.read_iceberg(catalog, &table);
        if let Some(wide) = wide.filter(|_| rng.random_bool(0.3)) {
            self.submit(Work::Rollback(wide), false);
        }
    }

    /// Reads a target as a source, and overwrites it while that run still needs the old version.
    fn deriver(&self, rng: &mut ChaCha8Rng) {
        let bundles = 0..self.source.bundles;
        while self.recorder.pause(rng.random_range(0..1000)) {
            let base = Function { bundles: bundles.clone(), ..self.function(rng, BASE) };
            let Some(run) = self.submit(Work::Function(base), true) else { continue };
            let derived = self.function(rng, DERIVED);
            let derived = Function { from: BASE.into(), reads_run: Some(run), ..derived };
            self.submit(Work::Function(derived), false);
        }
    }

    fn importer(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(10_000..30_000)) {
            self.import_everything();
        }
    }

    /// Imports files again just as collection may be deleting them, and reads them back.
    fn churner(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(0..600)) {
            let letters: String = (0..3).map(|_| rng.random_range('a'..='d')).collect();
            self.import_churn(letters);
            self.recorder.send(Request::ExportChurn);
        }
    }

    fn watcher(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(0..300)) {
            let Some((run, _)) = self.recent(rng) else { continue };
            self.recorder.send(Request::Status(run.clone()));
            let bundle = BundleId(rng.random_range(0..self.source.bundles));
            self.recorder.send(match rng.random_range(0..10) {
                0 => Request::Runs,
                _ => Request::Job(JobId { run, bundle, generation: 0 }),
            });
        }
    }

    fn reader(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(0..300)) {
            let read = [Request::Export, Request::Export, Request::Table].choose(rng).unwrap();
            self.recorder.send(read(TABLES.choose(rng).unwrap().to_string()));
        }
    }

    fn iceberg_reader(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(0..500)) {
            let catalog = self.recorder.cluster.of(Role::Catalog).choose(rng).unwrap();
            self.recorder.read_iceberg(catalog, TABLES.choose(rng).unwrap());
        }
    }

    /// Reads the shared tables as past runs left them, and without the catalog.
    fn historian(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(0..500)) {
            let Some((run, _)) = self.recent(rng) else { continue };
            let call = self.recorder.send(Request::Status(run.clone()));
            let table = call.statuses().first().map(|status| status.table.name());
            let Some(table) = table.filter(|table| SHARED.contains(table)) else { continue };
            let catalog = self.recorder.cluster.of(Role::Catalog).choose(rng).unwrap();
            self.recorder.travel(catalog, table, &run);
            self.recorder.read_by_hint(table);
        }
    }

    fn collector(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(0..3000)) {
            self.recorder.send(Request::Gc);
        }
    }

    fn blunderer(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(2000..6000)) {
            self.submit(Work::Invalid(INVALID_RUNS.choose(rng).unwrap().to_string()), false);
        }
    }

    fn function(&self, rng: &mut ChaCha8Rng, into: &str) -> Function {
        Function::random(rng, self.source, into, self.oracle.is_some())
    }

    pub fn import_everything(&self) {
        let label = self.recorder.fresh_name("import-");
        self.source.write(&self.recorder.cluster.path(&label), |_| &label);
        self.import(SOURCE, label.clone());
        std::fs::remove_file(self.recorder.cluster.path(&label).join(file_name(GAP))).unwrap();
        self.import(SPARSE, label);
        if let Some(oracle) = self.oracle {
            let label = self.recorder.fresh_name("edition-");
            oracle.write_edition(&self.recorder.cluster.path(&label));
            self.import(LOGS, label);
        }
    }

    fn import_churn(&self, letters: String) {
        CHURN_SOURCE.write(&self.recorder.cluster.path(&letters), |file| &letters[file..=file]);
        self.import(CHURN, letters);
    }

    /// Gives each source a new version, which ends the hold of any import that never finished.
    pub fn import_for_the_last_time(&self) {
        self.import_everything();
        self.import_churn("xyz".into());
        self.recorder.send(Request::ExportChurn);
    }

    fn import(&self, source: &str, label: String) {
        self.recorder.until_known(&Request::Import { source: source.into(), label });
    }

    /// Returns the run if it was accepted. With `follow`, it has ended by then.
    fn submit(&self, work: Work, follow: bool) -> Option<RunId> {
        let run: RunId = self.recorder.fresh_name("r").parse().unwrap();
        let submit = |follow| Request::Submit { run: run.clone(), work: work.clone(), follow };
        let mut code = self.recorder.send(submit(false)).code;
        // An unanswered try may yet be accepted, so a full queue does not settle it.
        let is_in_doubt = code == UNKNOWN;
        while is_in_doubt && matches!(code, UNKNOWN | OVERLOADED) {
            std::thread::sleep(std::time::Duration::from_millis(200));
            code = self.recorder.send(submit(false)).code;
        }
        match code {
            DONE | NOT_DONE => self.accepted.lock().push((run.clone(), work.clone())),
            code => {
                self.recorder.pause(if code == OVERLOADED { 1000 } else { 0 });
                return None;
            }
        }
        if follow {
            // Attaching and waiting must come to the same, so take turns.
            let attach = run.as_str().ends_with(['0', '2', '4', '6', '8']);
            self.recorder.until_known(&if attach {
                submit(true)
            } else {
                Request::Wait(run.clone())
            });
        }
        Some(run)
    }

    fn recent(&self, rng: &mut ChaCha8Rng) -> Option<(RunId, Work)> {
        let accepted = self.accepted.lock();
        let from = if rng.random_bool(0.1) { 0 } else { accepted.len().saturating_sub(RECENT) };
        accepted[from..].choose(rng).cloned()
    }
}

/// Whether others may interfere with a run. The rest have a client that depends on how they end.
fn is_shared(work: &Work) -> bool {
    match work {
        Work::Function(function) => SHARED.contains(&&*function.into),
        Work::Question(_) => false,
        _ => true,
    }
}

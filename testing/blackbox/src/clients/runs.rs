//! Clients that start runs, and that interfere with those of others.

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use rebundle_model::api::nodes::Role;
use rebundle_model::{BundleId, JobId, RunId};
use rebundle_testkit::Condition;

use super::{Clients, SHARED};
use crate::function::Function;
use crate::record::{INVALID, Request, Work, orders};
use crate::source::SPARSE;

const INVALID_RUNS: [&str; 9] = [
    "run gappy.sql --into refused",
    "run wider.sql --into t0",
    "run typo.sql --into refused",
    "run short.sql --into refused",
    "run long.sql --into refused",
    "run blockless.sql --into refused",
    "run plain.sql --into refused --blocks 500:2000",
    "run plain.sql --into refused --blocks 0:900000",
    "run plain.sql --into events",
];

impl Clients<'_> {
    /// One run that can only finish by backups, which a cluster under load seldom has slots for.
    pub fn run_past_a_stalled_worker(&self, rng: &mut ChaCha8Rng) {
        let cluster = self.recorder.cluster;
        cluster.spoil(Condition::RepliesCut, |link| link.from == "worker-1" && link.to == "store");
        self.submit(Work::Function(Function::random(rng, self.source, SHARED[0], false)), true);
        cluster.spoil(Condition::Healthy, |_| true);
    }

    /// Submits runs that overlap, alone or in bursts that share scans and fill the queue.
    pub(super) fn analyst(&self, rng: &mut ChaCha8Rng) {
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
    pub(super) fn examiner(&self, rng: &mut ChaCha8Rng) {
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
    pub(super) fn meddler(&self, rng: &mut ChaCha8Rng) {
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
        let Some(status) = call.statuses().first().filter(|it| orders(it) > 0) else { return };
        for verb in ["cancel", "resume", "close"] {
            for scheduler in self.recorder.cluster.of(Role::Scheduler) {
                let revision = rng.random_range(status.revision - orders(status)..status.revision);
                self.recorder.send_outdated(scheduler, &run, verb, revision);
            }
        }
    }

    /// Closes runs in any state, while the meddlers may be resuming them or rolling them back.
    pub(super) fn closer(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(500..4000)) {
            if let Some((run, _)) = self.recent(rng).filter(|(_, work)| is_shared(work)) {
                self.recorder.send(Request::Close(run));
            }
        }
    }

    pub(super) fn quitter(&self, rng: &mut ChaCha8Rng) {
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

    pub(super) fn blunderer(&self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(2000..6000)) {
            self.submit(Work::Invalid(INVALID_RUNS.choose(rng).unwrap().to_string()), false);
        }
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

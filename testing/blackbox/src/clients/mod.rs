//! The users: each is a loop that does one kind of thing until the test winds down.

mod backups;
mod imports;
mod late;
mod readers;
mod repairs;
mod runs;
mod tables;
mod undo;
mod versions;

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rebundle_model::RunId;

use crate::function::Function;
use crate::oracle::Oracle;
use crate::record::{DONE, NOT_DONE, OVERLOADED, Request, UNKNOWN, Work};
use crate::recorder::Recorder;
use crate::source::Source;

/// Tables that everybody writes.
pub const SHARED: [&str; 3] = ["t0", "t1", "t2"];
/// The name that tables are published under.
const LIVE: &str = "live";
/// A name that is used again after each `publish`.
const STAGING: &str = "staging";
/// A name that is used again after each `drop`.
pub const AGAIN: &str = "again";
/// A target that is also the source of `DERIVED`.
const BASE: &str = "base";
const DERIVED: &str = "derived";
/// How the names of tables that gain a column begin.
pub const WIDE: &str = "wide";
/// How the names of tables that are damaged and repaired begin.
pub const MENDED: &str = "mended";
/// How the names of tables that get the same rows twice begin.
pub const SAME: &str = "same";
pub const TABLES: [&str; 6] = [SHARED[0], SHARED[1], SHARED[2], LIVE, BASE, DERIVED];

/// Runs that meddlers and watchers choose among.
const RECENT: usize = 10;
const AFTER_A_FULL_QUEUE_MS: u64 = 1000;
const BETWEEN_TRIES: Duration = Duration::from_millis(200);

const FILES: [(&str, &str); 7] = [
    ("gappy.sql", "SELECT block_number, n FROM sparse"),
    ("wider.sql", "SELECT block_number, n, run, run AS input, n AS extra FROM events"),
    ("plain.sql", "SELECT block_number, n FROM events"),
    ("typo.sql", "SELECT block_number, m FROM events"),
    ("short.sql", "SELECT block_number FROM logs WHERE topic0 = 0xddf252ad"),
    (
        "long.sql",
        "SELECT block_number FROM logs WHERE address = 0x000000000000000000000000000000000000000000",
    ),
    ("blockless.sql", "SELECT n FROM events"),
];

type Client<'a> = fn(&Clients<'a>, &mut ChaCha8Rng);

pub struct Clients<'a> {
    recorder: &'a Recorder<'a>,
    source: Source,
    oracle: Option<&'a Oracle>,
    accepted: Mutex<Vec<(RunId, Work)>>,
    /// The table that is called [`AGAIN`], and the run that filled it.
    namesake: Mutex<Option<(String, RunId)>>,
}

impl<'a> Clients<'a> {
    /// Each with the number of its copies.
    pub const ALL: [(Client<'a>, usize); 24] = [
        (Self::analyst, 4),
        (Self::examiner, 2),
        (Self::meddler, 2),
        (Self::closer, 1),
        (Self::quitter, 1),
        (Self::publisher, 1),
        (Self::recycler, 1),
        (Self::widener, 1),
        (Self::mender, 1),
        (Self::deriver, 1),
        (Self::importer, 1),
        (Self::churner, 1),
        (Self::watcher, 2),
        (Self::reader, 2),
        (Self::iceberg_reader, 2),
        (Self::namesake_reader, 1),
        (Self::historian, 1),
        (Self::collector, 1),
        (Self::blunderer, 1),
        (Self::latecomer, 1),
        (Self::shrinker, 1),
        (Self::undoer, 1),
        (Self::renamer, 1),
        (Self::repeater, 1),
    ];

    /// Imports the sources.
    pub fn new(recorder: &'a Recorder<'a>, source: Source, oracle: Option<&'a Oracle>) -> Self {
        FILES.iter().for_each(|(name, text)| recorder.cluster.write(name, text));
        let (accepted, namesake) = Default::default();
        let clients = Self { recorder, source, oracle, accepted, namesake };
        clients.import_everything();
        clients.declare_equal_sources();
        clients.declare_stamps();
        clients
    }

    /// One episode of each client that is late, shrinks or undoes, side by side.
    pub fn think_twice(&self, rng: &mut ChaCha8Rng) {
        let episodes: [Client<'a>; 6] = [
            Self::arrive_late,
            Self::shrink_a_table,
            Self::undo_runs,
            Self::repeat_a_run,
            Self::change_a_source,
            Self::change_a_target,
        ];
        std::thread::scope(|scope| {
            for episode in episodes {
                let mut rng = ChaCha8Rng::from_rng(rng);
                scope.spawn(move || episode(self, &mut rng));
            }
        });
    }

    fn function(&self, rng: &mut ChaCha8Rng, into: &str) -> Function {
        Function::random(rng, self.source, into, self.oracle.is_some())
    }

    /// Returns the run if it was accepted. With `follow`, it has ended by then.
    fn submit(&self, work: Work, follow: bool) -> Option<RunId> {
        let run = self.fresh_id();
        match self.offer(&run, &work) {
            DONE | NOT_DONE => self.accepted.lock().push((run.clone(), work.clone())),
            code => {
                self.recorder.pause(if code == OVERLOADED { AFTER_A_FULL_QUEUE_MS } else { 0 });
                return None;
            }
        }
        if follow {
            self.follow(&run, work);
        }
        Some(run)
    }

    /// Waits for a place in the queue, and then for the run's end. No other client hears of it.
    fn insist(&self, work: Work) -> RunId {
        let run = self.fresh_id();
        self.insist_as(&run, work);
        run
    }

    fn insist_as(&self, run: &RunId, work: Work) {
        if self.enqueue(run, &work) == Some(DONE) {
            self.follow(run, work);
        }
    }

    /// The exit code that settles a submit, once the queue has a place for it.
    fn enqueue(&self, run: &RunId, work: &Work) -> Option<i32> {
        self.persist(|| match self.offer(run, work) {
            OVERLOADED => {
                self.recorder.pause(AFTER_A_FULL_QUEUE_MS);
                None
            }
            code => Some(code),
        })
    }

    fn fresh_id(&self) -> RunId {
        self.recorder.fresh_name("r").parse().unwrap()
    }

    /// The exit code that settles a submit.
    fn offer(&self, run: &RunId, work: &Work) -> i32 {
        let submit = Request::Submit { run: run.clone(), work: work.clone(), follow: false };
        let mut code = self.recorder.send(submit.clone()).code;
        // An unanswered try may yet be accepted, so a full queue does not settle it.
        let is_in_doubt = code == UNKNOWN;
        while is_in_doubt && matches!(code, UNKNOWN | OVERLOADED) {
            std::thread::sleep(BETWEEN_TRIES);
            code = self.recorder.send(submit.clone()).code;
        }
        code
    }

    fn follow(&self, run: &RunId, work: Work) {
        // Attaching and waiting must come to the same, so take turns.
        self.recorder.until_known(&match run.as_str().ends_with(['0', '2', '4', '6', '8']) {
            true => Request::Submit { run: run.clone(), work, follow: true },
            false => Request::Wait(run.clone()),
        });
    }

    /// Tries until it succeeds, or the test gives up.
    fn persist<T>(&self, attempt: impl Fn() -> Option<T>) -> Option<T> {
        loop {
            match attempt() {
                None if !self.recorder.giving_up.load(Relaxed) => std::thread::sleep(BETWEEN_TRIES),
                outcome => return outcome,
            }
        }
    }

    fn recent(&self, rng: &mut ChaCha8Rng) -> Option<(RunId, Work)> {
        let accepted = self.accepted.lock();
        let from = if rng.random_bool(0.1) { 0 } else { accepted.len().saturating_sub(RECENT) };
        accepted[from..].choose(rng).cloned()
    }
}

//! The client that keeps a pipeline current, while its source, its lookup and its function change.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use rebundle_model::RunId;
use rebundle_model::api::nodes::Role;

use crate::record::{Answer, Call, DONE, INVALID, NOT_DONE, OVERLOADED, Request, UNKNOWN};
use crate::recorder::Recorder;
use crate::upkeep::{
    FULL_QUEUE, File, Formula, KEYS, NAMESPACE, PRICED, Rates, SUMS, Step, TRADES, TRADES_SOURCE,
};

const FIRST_BUNDLES: u64 = 7;
const FIRST_KEYS: i64 = 12;
const BETWEEN_TRIES: Duration = Duration::from_millis(300);
/// A few refusals have a reason that passes. The checker judges each.
const REFUSALS: usize = 100;

type Change<'a> = fn(&mut Keeper<'a>, &mut ChaCha8Rng);

pub struct Keeper<'a> {
    recorder: &'a Recorder<'a>,
    pipeline: String,
    has_python: bool,
    files: BTreeMap<u64, File>,
    rates: Rates,
    /// Every new number is higher than all before it, so nothing ever changes back.
    highest: i64,
}

impl<'a> Keeper<'a> {
    const CHANGES: [Change<'a>; 6] = [
        Self::append_trades,
        Self::correct_trades,
        Self::correct_a_note,
        Self::correct_a_rate,
        Self::add_a_rate,
        Self::fix_the_function,
    ];

    pub fn new(recorder: &'a Recorder<'a>, has_python: bool) -> Self {
        let keeper = Self {
            recorder,
            pipeline: recorder.fresh_name(NAMESPACE),
            has_python,
            files: (0..FIRST_BUNDLES).map(|bundle| (bundle, File::default())).collect(),
            rates: (0..FIRST_KEYS).map(|key| (key, key + 1)).collect(),
            highest: FIRST_KEYS,
        };
        keeper.insist(Step::ImportTrades { files: keeper.files.clone(), appends: false });
        keeper.insist(Step::ImportRates { rates: keeper.rates.clone(), appends: false });
        for (formula, table) in [(Formula::Priced(1), PRICED), (Formula::Sums, SUMS)] {
            keeper.insist(Step::Finish(keeper.start(formula, table, None)));
        }
        keeper
    }

    /// Each kind of step, once. Nobody else may be at work, or setting faults.
    pub fn rehearse(&mut self, rng: &mut ChaCha8Rng) {
        for change in Self::CHANGES {
            change(self, rng);
            self.catch_up(false, Duration::MAX);
        }
        self.add_a_rate(rng);
        self.catch_up(true, Duration::MAX);
        self.try_functions(rng, true);
    }

    pub fn keep_up(&mut self, rng: &mut ChaCha8Rng) {
        while self.recorder.pause(rng.random_range(0..500)) {
            if rng.random_bool(0.3) {
                self.try_functions(rng, false);
                continue;
            }
            for _ in 0..rng.random_range(1..=3) {
                Self::CHANGES.choose(rng).unwrap()(self, rng);
            }
            let patience = match rng.random_bool(0.3) {
                true => Duration::from_millis(50 << rng.random_range(0..6)),
                false => Duration::MAX,
            };
            self.catch_up(rng.random_bool(0.4), patience);
        }
    }

    /// Its new versions end the hold of any import that never finished.
    pub fn visit_for_the_last_time(&mut self, rng: &mut ChaCha8Rng) {
        self.look();
        self.correct_trades(rng);
        self.correct_a_rate(rng);
    }

    fn append_trades(&mut self, _: &mut ChaCha8Rng) {
        let bundle = self.files.len() as u64;
        if bundle < TRADES_SOURCE.bundles {
            self.files.insert(bundle, File::default());
            let files = [(bundle, File::default())].into();
            self.insist(Step::ImportTrades { files, appends: true });
        }
    }

    fn correct_trades(&mut self, rng: &mut ChaCha8Rng) {
        self.rewrite_files(rng, |_, number| File { shift: number, note: number });
    }

    /// The rows of [`PRICED`] come out the same, so this goes no further.
    fn correct_a_note(&mut self, rng: &mut ChaCha8Rng) {
        self.rewrite_files(rng, |file, note| File { note, ..file });
    }

    fn rewrite_files(&mut self, rng: &mut ChaCha8Rng, change: fn(File, i64) -> File) {
        let number = self.fresh_number();
        let with_rows = self.files.iter_mut().filter(|(at, file)| !file.rows(**at).is_empty());
        for (_, file) in with_rows.sample(rng, 2) {
            *file = change(*file, number);
        }
        self.insist(Step::ImportTrades { files: self.files.clone(), appends: false });
    }

    fn correct_a_rate(&mut self, rng: &mut ChaCha8Rng) {
        let rate = self.fresh_number();
        self.rates.insert(rng.random_range(0..FIRST_KEYS), rate);
        self.insist(Step::ImportRates { rates: self.rates.clone(), appends: false });
    }

    fn add_a_rate(&mut self, rng: &mut ChaCha8Rng) {
        let (key, rate, appends) = (self.rates.len() as i64, self.fresh_number(), rng.random());
        if key < KEYS {
            self.rates.insert(key, rate);
            let rates = if appends { [(key, rate)].into() } else { self.rates.clone() };
            self.insist(Step::ImportRates { rates, appends });
        }
    }

    /// Over a few bundles, which leaves the rest to a refresh.
    fn fix_the_function(&mut self, rng: &mut ChaCha8Rng) {
        let (factor, first) = (self.fresh_number(), rng.random_range(0..FIRST_BUNDLES - 1));
        let run = self.start(Formula::Priced(factor), PRICED, Some(first..first + 2));
        self.insist(Step::Finish(run.clone()));
        self.insist(Step::DiffRun(run));
    }

    /// Presses Ctrl-C once `patience` has passed, and repeats the command until it is done.
    fn catch_up(&self, lookups: bool, patience: Duration) {
        self.ask_what_is_stale();
        let call = self.recorder.send_for(self.request(Step::Refresh { lookups }), patience);
        if let (DONE, Answer::Refreshed(tables)) = (call.code, call.answer) {
            for status in tables.into_iter().filter_map(|table| table.run) {
                self.insist(Step::DiffRun(status.run));
            }
        } else {
            self.insist(Step::Refresh { lookups });
        }
        self.look();
    }

    fn ask_what_is_stale(&self) {
        [PRICED, SUMS].into_iter().for_each(|table| self.insist(Step::Stale(table.into())));
    }

    fn look(&self) {
        self.ask_what_is_stale();
        [PRICED, SUMS].into_iter().for_each(|table| self.insist(Step::Read(table.into())));
    }

    /// Starts a row-wise and a block-local function at once, which alone can share a task, and
    /// changes the lookup under them. With `holds_workers` they must share.
    fn try_functions(&mut self, rng: &mut ChaCha8Rng, holds_workers: bool) {
        let mut formulas = vec![Formula::Marked, Formula::Turnover];
        if self.has_python && (holds_workers || rng.random_bool(0.4)) {
            formulas.push(Formula::PythonTurnover);
        }
        let tables: Vec<_> = formulas.iter().map(|_| self.recorder.fresh_name("trial")).collect();
        let workers = self.recorder.cluster.of(Role::Worker).filter(|_| holds_workers);
        let workers: Vec<_> = workers.collect();
        workers.iter().for_each(|worker| worker.pause());
        let runs: Vec<_> = thread::scope(|scope| {
            let this = &*self;
            let starts: Vec<_> = (formulas.into_iter().zip(&tables))
                .map(|(formula, table)| scope.spawn(move || this.start(formula, table, None)))
                .collect();
            starts.into_iter().map(|start| start.join().unwrap()).collect()
        });
        self.correct_a_rate(rng);
        workers.iter().for_each(|worker| worker.wake());
        for (run, table) in runs.into_iter().zip(&tables) {
            self.insist(Step::Finish(run));
            self.insist(Step::Read(table.clone()));
        }
        for (old, new) in
            [(SUMS, &tables[1]), (TRADES, &tables[0]), (&tables[1], &tables[tables.len() - 1])]
        {
            self.insist(Step::DiffTables { old: old.into(), new: new.clone() });
        }
        tables.into_iter().for_each(|table| self.insist(Step::Discard(table)));
    }

    fn start(&self, formula: Formula, into: &str, bundles: Option<Range<u64>>) -> RunId {
        let run: RunId = self.recorder.fresh_name("k").parse().unwrap();
        self.insist(Step::Start { run: run.clone(), formula, into: into.into(), bundles });
        run
    }

    fn fresh_number(&mut self) -> i64 {
        self.highest += 1;
        self.highest
    }

    fn request(&self, step: Step) -> Request {
        Request::Upkeep { pipeline: self.pipeline.clone(), step }
    }

    /// Repeats a step until it has an outcome.
    fn insist(&self, step: Step) {
        let mut refusals = 0;
        while refusals < REFUSALS && !self.recorder.giving_up.load(Relaxed) {
            let Call { code, said, .. } = self.recorder.send(self.request(step.clone()));
            match (code, &step) {
                (UNKNOWN | OVERLOADED, _) => {}
                (NOT_DONE, Step::Refresh { .. }) if said.contains(FULL_QUEUE) => {}
                (INVALID, Step::Refresh { .. } | Step::Start { .. }) => refusals += 1,
                _ => return,
            }
            thread::sleep(BETWEEN_TRIES);
        }
    }
}

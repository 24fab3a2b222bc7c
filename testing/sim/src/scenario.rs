//! What a seed chooses before anything runs: settings, workload and faults.
//!
//! Each kind of fault is off in many scenarios and frequent in some. An even mix would seldom let
//! one kind go deep.

use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use itertools::Itertools;
use rebundle_catalog_core as catalog;
use rebundle_model::api::nodes::Faults;
use rebundle_model::digest::{Comparing, DigestKey};
use rebundle_model::layout::Digest;
use rebundle_model::{Problem, RunId, TableName, UserName};
use rebundle_scheduler_core as scheduler;
use strum::IntoEnumIterator;

use crate::dice::Dice;
use crate::function::{Behaviour, Effect, Fix, Flaw, Shape};
use crate::nemesis::Fault;

pub const SOURCE: &str = "logs";
/// The first runs are submitted once the source has had time to be imported.
pub const FIRST_SUBMIT_MS: u64 = 200;
/// Beyond the streams of dice that the source's editions use.
const UNDOING_STREAM: u64 = 1 << 20;
const RERUN_STREAM: u64 = UNDOING_STREAM + 1;
const HISTORY_STREAM: u64 = UNDOING_STREAM + 8;
const OVERTAKEN_STREAM: u64 = UNDOING_STREAM + 9;
/// Enough for a run that counts as long. No other scenario has nearly as many.
const CROWD_BUNDLES: u64 = 1200;

#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub scheduler: scheduler::Config,
    pub catalog: catalog::Config,
    /// Whether the catalogs also ask workers questions throughout the storm.
    pub has_inspections: bool,
    pub(crate) has_stages: bool,
    /// How many steps the scheduler takes before each panic, the last one first.
    pub(crate) panics: Vec<u64>,
    pub(crate) workers: u64,
    pub(crate) slots: u32,
    pub(crate) bundles: u64,
    pub(crate) checkpoint_ms: u64,
    pub(crate) write_ms: u64,
    pub(crate) collect_ms: u64,
    /// When the faults end.
    pub(crate) storm_ms: u64,
    /// Whether every run that can be is resumed after the storm, or is left to expire.
    pub(crate) resumes_all: bool,
    pub(crate) rates: Rates,
    pub(crate) deeds: Vec<(u64, Deed)>,
    /// Groups of deeds for after the storm. Each begins when the one before has settled.
    pub(crate) sequels: Vec<Vec<(u64, Deed)>>,
    pub(crate) faults: Vec<(u64, Fault)>,
}

/// The runs that fill the active places beside a long one.
#[derive(Clone, Copy, Debug)]
pub enum Crowd {
    /// They are at work still when all have been accepted, however slow the writes.
    Slow,
    /// They may end, and leave their places, just as the small run comes.
    Quick,
}

/// The chance of each small fault, whenever it could happen.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rates {
    pub slow_message: f64,
    pub lost_message: f64,
    pub stray_message: f64,
    pub failed_write: f64,
    pub failed_read: f64,
    pub store_error: f64,
    pub false_404: f64,
    pub bad_upload: f64,
    pub stalled_task: f64,
    /// For all of the storm, the catalog lacks the right to look up some bundles' files.
    pub refuses_lookups: bool,
}

/// Something that a user does, and repeats until there is an answer.
#[derive(Clone, Debug)]
pub enum Deed {
    Submit {
        run: RunId,
        user: UserName,
        body: Body,
    },
    Cancel(RunId),
    /// What becomes of a cancel that finds no run.
    Withdraw(RunId),
    Resume(RunId),
    Close(RunId),
    /// Of all that is made from the source.
    Refresh(RunId),
    /// The source gets one more file in its last bundle, or else its first ones.
    Append,
    /// Each edition has other files.
    Import {
        edition: u64,
    },
    Publish {
        table: TableName,
        name: TableName,
    },
    Drop(TableName),
    Restore(TableName),
    SetFaults(Faults),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Body {
    Function(Request),
    Rollback(RunId),
    Restore { table: TableName, to: RunId },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    pub function: Behaviour,
    pub from: TableName,
    pub into: TableName,
    pub bundles: Range<u64>,
    pub priority: i8,
    pub redo: Option<RunId>,
}

pub fn name<T: FromStr<Err = Problem>>(text: &str) -> T {
    text.parse().expect("the simulator's names are valid")
}

impl Scenario {
    pub fn new(seed: u64) -> Self {
        Self::with_crowds(seed, Crowd::Slow)
    }

    pub fn with_crowds(seed: u64, crowd: Crowd) -> Self {
        let dice = &mut Dice::new(seed, 0);
        let seconds = Duration::from_secs;
        let scheduler = scheduler::Config {
            lease: seconds(dice.pick(&[1, 3, 10])),
            max_active: dice.pick(&[1, 2, 4, 16, 16]),
            max_queued: dice.pick(&[0, 2, 512, 512]),
            max_per_user: dice.pick(&[2, 400, 400]),
            max_failures: dice.pick(&[1, 3, 3]),
            resume_window: seconds(dice.pick(&[0, 3, 600, 600])),
            task_timeout: seconds(dice.pick(&[2, 5])),
            max_backlog: dice.pick(&[1, 50_000, 50_000]),
            max_riders: if seed % 3 == 2 { 2 } else { 0 },
            workers_look_after: [None, Some(0), Some(2)][(seed / 3 % 3) as usize],
            pages_worth_gathering: (seed % 7 == 3).then_some(1),
            jobs_worth_a_ride: (seed % 4 == 2).then_some(1),
            ..scheduler::Config::default()
        };
        let retention = seconds(dice.pick(&[0, 0, 4, 600]));
        let storm_ms = dice.within(8_000..=40_000);
        let mut scenario = Self {
            seed,
            scheduler,
            catalog: catalog::Config {
                retention,
                testing: true,
                fresh_key: Some(DigestKey(Digest(0))),
                // Its tables are too small for a long read otherwise.
                records_per_turn: (seed % 5 == 4).then_some(2),
                spares_any_commit: seed % 11 == 7,
                ..catalog::Config::default()
            },
            workers: dice.within(1..=4),
            slots: dice.pick(&[1, 2, 3]),
            bundles: if dice.chance(0.1) { dice.within(20..=40) } else { dice.within(1..=8) },
            checkpoint_ms: dice.pick(&[100, 500, 3000]),
            write_ms: dice.pick(&[3, 20, 200]),
            collect_ms: dice.pick(&[200, 1000, 5000]),
            storm_ms,
            has_inspections: false,
            panics: Vec::new(),
            has_stages: false,
            resumes_all: dice.chance(0.5),
            rates: Rates { refuses_lookups: seed % 16 == 5, ..Rates::choose(dice) },
            deeds: vec![(0, Deed::Import { edition: 0 })],
            sequels: Vec::new(),
            faults: choose_faults(dice, storm_ms),
        };
        scenario.scheduler.share_scans = dice.chance(0.85);
        if dice.chance(0.005) {
            scenario.add_crowd(dice, crowd);
        } else {
            scenario.add_runs(dice);
        }
        for _ in 0..dice.pick(&[0, 0, 1, 2]) {
            let at = dice.within(0..=storm_ms / 2);
            scenario.deeds.push((at, Deed::SetFaults(catalog_faults(dice))));
        }
        scenario.add_closes(dice);
        if (30..=40).contains(&scenario.bundles) && dice.chance(0.5) {
            scenario.add_hopeless_run(dice);
        }
        if !scenario.is_crowd() {
            let dice = &mut Dice::new(seed, UNDOING_STREAM);
            if dice.chance(0.15) {
                scenario.add_crossing(dice);
            }
            scenario.add_reruns(&mut Dice::new(seed, RERUN_STREAM));
            scenario.add_undoing(dice);
            let dice = &mut Dice::new(seed, HISTORY_STREAM);
            if dice.chance(0.3) {
                scenario.add_history(dice);
            } else if dice.chance(0.15) {
                scenario.add_late_rollback(dice);
            }
            scenario.add_overtaken_rollback(&mut Dice::new(seed, OVERTAKEN_STREAM));
        }
        scenario
    }

    /// A fix is cancelled at once, and resumed while a slow update of its table is at work.
    fn add_crossing(&mut self, dice: &mut Dice) {
        let (table, bundles) = (name::<TableName>("crossed"), self.bundles.min(4));
        let mut submit = |run: &str, from: TableName, ms_per_bundle| {
            let function = Behaviour::choose(dice, bundles, ms_per_bundle);
            let function =
                Behaviour { flaw: None, columns: Shape::Usual, row_every: Some(1), ..function };
            let request = Request {
                function,
                from,
                into: table.clone(),
                bundles: 0..bundles,
                priority: 0,
                redo: None,
            };
            Deed::Submit { run: name(run), user: name("dee"), body: Body::Function(request) }
        };
        let at = self.storm_ms / 3;
        self.deeds.extend([
            (FIRST_SUBMIT_MS, submit("seed", name(SOURCE), 20)),
            (at, submit("fix", name(SOURCE), 2000)),
            (at + 600, Deed::Cancel(name("fix"))),
            (at + 1500, submit("update", table.clone(), 3000)),
            (at + 2300, Deed::Resume(name("fix"))),
        ]);
    }

    /// Fixes that each change a few bundles of one table, some so close together that they race.
    fn add_reruns(&mut self, dice: &mut Dice) {
        if !dice.chance(0.3) {
            return;
        }
        use Comparing::*;
        self.scheduler.comparing = dice.pick(&[Learn, Learn, DigestFirst, DigestFirst, WriteFirst]);
        let (into, ms) = (name::<TableName>(dice.pick(&["a", "fixed"])), dice.pick(&[20, 1500]));
        let base = Behaviour::choose(dice, self.bundles, ms / self.bundles + 2);
        let mut at = FIRST_SUBMIT_MS;
        for index in 0..dice.within(2..=5) {
            let fix = Some(Fix { every: dice.pick(&[1, 3, 20, 20]), rewrite: dice.chance(0.1) });
            let salt = base.salt + dice.within(0..=2);
            let function = Behaviour { salt, fix, flaw: None, columns: Shape::Usual, ..base };
            let (from, bundles) = (name(SOURCE), 0..self.bundles);
            let request =
                Request { function, from, into: into.clone(), bundles, priority: 0, redo: None };
            let (run, body) = (name(&format!("rerun-{index}")), Body::Function(request));
            self.deeds.push((at, Deed::Submit { run, user: name("eve"), body }));
            at +=
                if index > 0 && dice.chance(0.4) { dice.spread(1..=ms) } else { self.storm_ms / 5 };
        }
    }

    /// Late in the storm, rolls several runs back in any order, and restores tables.
    fn add_undoing(&mut self, dice: &mut Dice) {
        let (chance, storm_ms) = (dice.pick(&[0.0, 0.0, 0.5, 0.9]), self.storm_ms);
        for (index, (at, deed)) in self.deeds.clone().into_iter().enumerate() {
            let undo = match deed {
                Deed::Submit { run, user, body } => {
                    let body = match body {
                        Body::Function(Request { into: table, .. }) if dice.chance(0.25) => {
                            Body::Restore { table, to: run }
                        }
                        _ => Body::Rollback(run),
                    };
                    // Nobody else may undo the runs of others.
                    let is_restore = matches!(body, Body::Restore { .. });
                    let user = if is_restore { name(UserName::OPERATOR) } else { user };
                    Deed::Submit { run: name(&format!("late-{index}")), user, body }
                }
                Deed::Drop(name) | Deed::Publish { name, .. } => Deed::Restore(name),
                Deed::Import { edition: 1.. } => Deed::Restore(name(SOURCE)),
                _ => continue,
            };
            if dice.chance(chance) {
                self.deeds.push((dice.within(at.max(storm_ms / 2).min(storm_ms)..=storm_ms), undo));
            }
        }
    }

    /// A close may follow anything that is done to a run, and so races whatever comes next.
    fn add_closes(&mut self, dice: &mut Dice) {
        let chance = dice.pick(&[0.0, 0.1, 0.5]);
        for (at, deed) in self.deeds.clone() {
            if let Deed::Submit { run, .. } | Deed::Cancel(run) | Deed::Resume(run) = deed
                && dice.chance(chance)
            {
                self.deeds.push((at + dice.spread(20..=self.storm_ms / 2), Deed::Close(run)));
            }
        }
    }

    fn add_runs(&mut self, dice: &mut Dice) {
        let tables = ["a", "b", "c"].map(name::<TableName>);
        // Publishing, dropping and reading a target need runs that are over, and so short ones.
        let is_about_tables = dice.chance(0.3);
        let (tables, run_ms, changes) = if is_about_tables {
            (&tables[..dice.pick(&[2, 3])], dice.pick(&[100, 1500]), dice.pick(&[3, 10]))
        } else {
            (
                &tables[..dice.pick(&[1, 1, 2])],
                dice.pick(&[100, 1500, 8000, 20_000]),
                dice.pick(&[0, 0, 2]),
            )
        };
        let ms_per_bundle = run_ms / self.bundles + 2;
        let (storm_ms, mut at) = (self.storm_ms, FIRST_SUBMIT_MS);
        let runs = dice.within(2..=7);
        for index in 0..runs {
            // Each ID is a prefix of the next, which no key layout may confuse.
            let run: RunId = name(&format!("r{}", 10u64.pow(index as u32)));
            at += if dice.chance(0.4) { 0 } else { dice.spread(10..=2 * storm_ms / runs) };
            let user: UserName = name(dice.pick(&["ada", "ada", "bob", "cy"]));
            let submit = |run: &RunId, body| {
                let (run, user) = (run.clone(), user.clone());
                Deed::Submit { run, user, body }
            };
            let reads_target = index > 0 && dice.chance(if is_about_tables { 0.5 } else { 0.1 });
            let request = self.request(dice, tables, ms_per_bundle, reads_target);
            let function = Behaviour::choose(dice, self.bundles, ms_per_bundle);
            let rival = Body::Function(Request { function, ..request.clone() });
            let body = Body::Function(request);
            let undo: RunId = name(&format!("undo-{run}"));
            let rollback = submit(&undo, Body::Rollback(run.clone()));
            let undo_again = submit(&name(&format!("re{undo}")), Body::Rollback(undo.clone()));
            let (cancel, resume) = (Deed::Cancel(run.clone()), Deed::Resume(run.clone()));
            let sequels = [
                (0.3, vec![submit(&run, body.clone())]),
                (0.15, vec![submit(&run, rival)]),
                (0.15, vec![cancel.clone(), resume.clone(), cancel.clone(), resume.clone()]),
                (0.15, vec![cancel, rollback.clone(), resume.clone()]),
                (0.1, vec![resume]),
                (0.25, vec![rollback.clone(), rollback.clone(), undo_again]),
                (0.05, vec![rollback, Deed::Cancel(undo.clone()), Deed::Resume(undo)]),
            ];
            self.deeds.push((at, submit(&run, body)));
            for (chance, deeds) in sequels {
                if dice.chance(chance) {
                    let mut at = at;
                    for deed in deeds.iter().take(dice.within(1..=4) as usize) {
                        at += dice.spread(20..=storm_ms / 2);
                        self.deeds.push((at, deed.clone()));
                    }
                }
            }
        }
        for edition in 1..=changes {
            let deed = match dice.within(0..=3) {
                0 => Deed::Import { edition },
                1 => Deed::Drop(dice.pick(tables)),
                _ => Deed::Publish { table: dice.pick(tables), name: dice.pick(tables) },
            };
            self.deeds.push((dice.within(FIRST_SUBMIT_MS..=storm_ms), deed));
        }
    }

    fn request(
        &self,
        dice: &mut Dice,
        tables: &[TableName],
        ms_per_bundle: u64,
        reads_target: bool,
    ) -> Request {
        let first = dice.within(0..=self.bundles - 1);
        let part = first..dice.within(first + 1..=self.bundles);

        Request {
            function: Behaviour::choose(dice, self.bundles, ms_per_bundle),
            from: if reads_target { dice.pick(tables) } else { name(SOURCE) },
            into: dice.pick(tables),
            bundles: if dice.chance(0.6) { 0..self.bundles } else { part },
            priority: dice.pick(&[0, 0, 0, 1]),
            redo: None,
        }
    }

    /// A long run and others fill every active place, and then a small one comes.
    fn add_crowd(&mut self, dice: &mut Dice, crowd: Crowd) {
        let (others_ms, small_at) = match crowd {
            Crowd::Slow => (200, 3000),
            Crowd::Quick => (40, 1500),
        };
        let config = &mut self.scheduler;
        self.bundles = CROWD_BUNDLES;
        (config.max_active, config.max_queued, config.max_per_user) = (8, 4, 9);
        for (index, bundles) in
            [CROWD_BUNDLES, 70, 70, 70, 70, 70, 70, 70, 3].into_iter().enumerate()
        {
            let function =
                Behaviour::choose(dice, bundles, if bundles == 70 { others_ms } else { 40 });
            let request = Request {
                function: Behaviour { flaw: None, columns: Shape::Usual, ..function },
                from: name(SOURCE),
                into: name(&format!("t{}", index % 6)),
                bundles: 0..bundles,
                priority: 0,
                redo: None,
            };
            let (run, user) = (name(&format!("r{index}")), name("ada"));
            let at = FIRST_SUBMIT_MS + if bundles == 3 { small_at } else { 0 };
            self.deeds.push((at, Deed::Submit { run, user, body: Body::Function(request) }));
        }
    }

    /// It fails everywhere, and is long enough to be stopped early. Chance seldom brings both.
    fn add_hopeless_run(&mut self, dice: &mut Dice) {
        let flaw = Some(Flaw { every: 1, effect: Effect::Raises });
        let function = Behaviour::choose(dice, self.bundles, 40);
        let request = Request {
            function: Behaviour { flaw, columns: Shape::Usual, ..function },
            from: name(SOURCE),
            into: name("scratch"),
            bundles: 0..self.bundles,
            priority: 0,
            redo: None,
        };
        let (run, user, body) = (name("hopeless"), name("cy"), Body::Function(request));
        let at = dice.within(FIRST_SUBMIT_MS..=self.storm_ms);
        self.deeds.push((at, Deed::Submit { run, user, body }));
    }

    /// Only in a crowd can a long run give way to a small one.
    pub fn is_crowd(&self) -> bool {
        self.bundles == CROWD_BUNDLES
    }

    pub(crate) fn has_true_clocks(&self) -> bool {
        self.faults.iter().all(|(_, fault)| *fault != Fault::JumpWallClock)
    }
}

impl Rates {
    fn choose(dice: &mut Dice) -> Self {
        let mut rate = |low, high| dice.pick(&[0.0, 0.0, 0.0, low, high]);
        Self {
            slow_message: rate(0.005, 0.05),
            lost_message: rate(0.02, 0.25),
            stray_message: rate(0.1, 0.5),
            failed_write: rate(0.002, 0.02),
            failed_read: rate(0.005, 0.05),
            store_error: rate(0.02, 0.3),
            false_404: rate(0.05, 0.5),
            bad_upload: rate(0.05, 0.9),
            stalled_task: rate(0.02, 0.2),
            refuses_lookups: false,
        }
    }
}

fn choose_faults(dice: &mut Dice, storm_ms: u64) -> Vec<(u64, Fault)> {
    let share = dice.pick(&[0.15, 0.4, 1.0]);
    let kinds = Fault::iter().filter(|_| dice.chance(share)).collect_vec();
    let count = if kinds.is_empty() { 0 } else { dice.pick(&[2, 6, 15, 30]) };
    (0..count).map(|_| (dice.within(0..=storm_ms - 1), dice.pick(&kinds))).sorted().collect()
}

fn catalog_faults(dice: &mut Dice) -> Faults {
    let mut rate = || dice.pick(&[0.0, 0.02, 0.3]);
    Faults {
        drop_reply: rate(),
        delay_reply: rate(),
        duplicate_reply: rate(),
        drop_request: rate(),
        delay_request: rate(),
        duplicate_request: rate(),
        delay: Duration::from_millis(dice.spread(100..=20_000)),
        requests_per_minute: dice.pick(&[None, None, Some(350), Some(20)]),
        jobs_per_minute: dice.pick(&[None, None, None, Some(350), Some(30)]),
        seed: dice.within(0..=u64::MAX),
    }
}

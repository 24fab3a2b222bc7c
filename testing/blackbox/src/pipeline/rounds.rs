//! A team's day: imports, commands, refreshes and reads all at once, and then the daily job.

use std::thread::{self, sleep};
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::imports::FINAL_BUNDLES;
use super::model::{IMPORTS, Reach, Step, TARGETS, Table};
use super::team::Team;
use crate::record::{DONE, OVERLOADED, UNKNOWN};

/// What one client does in a round.
#[derive(Clone, Copy)]
pub enum Errand {
    Append,
    Reorg,
    ListTokens,
    Run(Table, Reach),
    Widen(Table, Reach),
    /// It is cancelled, and resumed after new imports.
    Resumed(Table),
    /// Only for a table that has rows in every bundle, or an empty one would land.
    BreakACheck(Table),
    RollBack(Table),
    /// Of that table, and then a read of it and its inputs.
    Refresh(Table),
    CancelledRefresh,
    Read(Table),
}

/// Gives each item a thread, and a generator of its own.
pub fn at_once<T: Send>(
    rng: &mut ChaCha8Rng,
    items: impl IntoIterator<Item = T>,
    work: impl Fn(&mut ChaCha8Rng, T) + Sync,
) {
    thread::scope(|scope| {
        for item in items {
            let (mut rng, work) = (ChaCha8Rng::from_rng(rng), &work);
            scope.spawn(move || work(&mut rng, item));
        }
    });
}

impl Team<'_> {
    pub fn build(&self, rng: &mut ChaCha8Rng) {
        use Table::*;
        at_once(rng, IMPORTS, |rng, table| self.import(rng, table, false));
        for tables in [&[Swaps][..], &[Scaled, Priced, Running, Latest, Totals], &[Active, Shares]]
        {
            at_once(rng, tables, |rng, table| self.go_on(rng, Errand::Run(*table, Reach::All)));
        }
        self.daily_job(rng);
    }

    pub fn random_round(&self, rng: &mut ChaCha8Rng) {
        use Errand::*;
        let [a, b, c, d, e] = [(); 5].map(|()| *TARGETS.choose(rng).unwrap());
        let mut errands = vec![ListTokens, CancelledRefresh, Refresh(Table::Logs), Refresh(a)];
        errands.retain(|_| rng.random_bool(0.5));
        errands.extend([*[Append, Append, Reorg, Reorg, Read(b)].choose(rng).unwrap()]);
        errands.extend([Read(Table::Swaps), Read(Table::Swaps), Read(b), Read(c)]);
        // One command for a table, so that their order is known.
        for table in TARGETS {
            if table == d || rng.random_bool(if table == Table::Swaps { 0.4 } else { 0.1 }) {
                let part = Reach::Bundle(rng.random_range(0..FINAL_BUNDLES));
                let reach = *[Reach::All, Reach::Update, part].choose(rng).unwrap();
                let reach = if table.spans_bundles() { Reach::All } else { reach };
                errands.push(match rng.random_range(0..10) {
                    0..5 => Run(table, reach),
                    5..7 => Widen(table, reach),
                    _ => RollBack(table),
                });
            }
        }
        if rng.random_bool(0.3) && !matches!(c, Table::Scaled | Table::Latest | Table::Active) {
            errands.push(BreakACheck(c));
        }
        // A stopped run may block a refresh, so it races with none.
        if rng.random_bool(0.15) {
            errands = vec![Resumed(a), Read(a)];
        }
        if self.round(rng, &errands) && rng.random_bool(0.3) {
            self.repair(rng, e);
        }
        if rng.random_bool(0.15) {
            self.replace_the_analyst();
        }
    }

    /// Says whether all tables ended up fresh.
    pub fn round(&self, rng: &mut ChaCha8Rng, errands: &[Errand]) -> bool {
        let spread = *[200, 1000, 3000].choose(rng).unwrap();
        at_once(rng, errands, |rng, errand| {
            sleep(Duration::from_millis(rng.random_range(0..spread)));
            self.go_on(rng, *errand);
        });
        self.survey(rng);
        self.diff(*TARGETS.choose(rng).unwrap());
        self.daily_job(rng)
    }

    pub fn daily_job(&self, rng: &mut ChaCha8Rng) -> bool {
        let mut tries = std::iter::repeat_with(|| self.refresh(Table::Logs, true));
        let code = tries.find(|code| !matches!(*code, UNKNOWN | OVERLOADED));
        self.survey(rng);
        code == Some(DONE)
    }

    pub fn repair(&self, rng: &mut ChaCha8Rng, table: Table) {
        self.damage_and_repair(rng, table);
        self.daily_job(rng);
    }

    pub fn survey(&self, rng: &mut ChaCha8Rng) {
        at_once(rng, TARGETS, |rng, table| {
            self.stale(table);
            self.read(rng, table);
        });
    }

    pub fn go_on(&self, rng: &mut ChaCha8Rng, errand: Errand) {
        let standing = |table| self.memory.lock().runs.get(&table).cloned().unwrap_or_default();
        let adds = rng.random_range(2..1 << 30);
        let step =
            |table, reach| Step { reach, adds, wide: standing(table).iter().any(|it| it.1.wide) };
        match errand {
            Errand::Append => self.import(rng, Table::Logs, false),
            Errand::Reorg => self.import(rng, Table::Logs, true),
            Errand::ListTokens => self.import(rng, Table::Tokens, false),
            Errand::Run(table, reach) => self.run(table, step(table, reach), None),
            Errand::Widen(table, reach) => {
                self.run(table, Step { wide: true, ..step(table, reach) }, None)
            }
            Errand::Resumed(table) => {
                let imports = &mut || at_once(rng, IMPORTS, |rng, it| self.import(rng, it, false));
                self.run(table, step(table, Reach::All), Some(imports));
            }
            Errand::BreakACheck(table) => {
                self.break_a_check(table, step(table, Reach::All), rng.random())
            }
            Errand::RollBack(table) if standing(table).len() > 1 => self.roll_back(table),
            Errand::RollBack(table) => self.go_on(rng, Errand::Run(table, Reach::All)),
            Errand::Refresh(table) => {
                self.refresh(table, table == Table::Logs || rng.random_bool(0.5));
                let covered = |it: &Table| table == Table::Logs || table.rests_on(*it);
                at_once(rng, TARGETS.into_iter().filter(covered), |rng, it| self.read(rng, it));
            }
            Errand::CancelledRefresh => {
                let finish = self.start_a_refresh();
                sleep(Duration::from_millis(rng.random_range(0..2000)));
                finish(true);
            }
            Errand::Read(table) => (0..3).for_each(|_| self.read(rng, table)),
        }
    }
}

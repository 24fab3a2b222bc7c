//! What users do around refreshes. `s` is made from imports, `t` from `s`, and `u` either from `t` or
//! as the next `s`.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::beside::{Beside, Event};
use crate::script::chain::{BLOCKS, BUNDLE_BLOCKS};
use crate::script::export::{Export, Flaw, Layout};
use crate::script::function::{Function, Shape};
use crate::script::{Import, Mode, Name, RunNo, RunOptions, Step};

pub const IMPORTS: [Name; 2] = [Name::Logs, Name::Txs];
pub const TARGETS: [Name; 3] = [Name::S, Name::T, Name::U];
/// Histories from this seed on also have reorgs, a lookup, and functions that read a table whole.
pub const FIRST_SEED_WITH_REORGS: u64 = 1_000_000_000;
/// From this one on, they begin with a rerun that stays at work, and every second has those too.
pub const FIRST_SEED_BESIDE_RERUNS: u64 = 2_000_000_000;
const MOVES: usize = 16;

#[derive(Clone, Debug)]
pub enum Move {
    Command(Step),
    Refresh(Refreshing),
    Beside(Beside),
}

#[derive(Clone, Debug, Default)]
pub struct Refreshing {
    /// None for all that is downstream of the imports.
    pub table: Option<Name>,
    pub using: Option<RunNo>,
    /// These are done in that round, once so many of its tasks have been.
    pub meanwhile: Vec<Step>,
    pub round: usize,
    pub tasks: usize,
    /// So is another refresh.
    pub is_overtaken: bool,
    pub is_cancelled: bool,
    /// Every node is killed first.
    pub is_restarted: bool,
}

impl Move {
    pub fn imports(&self) -> bool {
        let steps = match self {
            Self::Command(step) => std::slice::from_ref(step),
            Self::Refresh(it) => &it.meanwhile,
            Self::Beside(_) => return true,
        };
        steps.iter().any(|it| matches!(it, Step::Import(_)))
    }
}

struct Users {
    rng: ChaCha8Rng,
    is_staging: bool,
    has_reorgs: bool,
    forks: u32,
    end: u32,
    runs: Vec<(RunNo, Name)>,
}

pub fn moves(seed: u64) -> Vec<Move> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let is_beside = seed >= FIRST_SEED_BESIDE_RERUNS;
    let has_reorgs = if is_beside { seed % 2 == 1 } else { seed >= FIRST_SEED_WITH_REORGS };
    let mut users =
        Users { is_staging: rng.random(), has_reorgs, forks: 0, rng, end: 0, runs: Vec::new() };
    let mut steps = users.append(1000);
    if is_beside && users.rng.random() {
        // The rerun's only bundle is then the one that grows.
        users.end = users.pick(&[750, 750, 1250]);
        steps = IMPORTS.map(|it| users.import(it, 0, Mode::Plain, None)).into();
    }
    steps.extend(has_reorgs.then(|| users.list()));
    steps.extend(TARGETS.map(|into| users.run(into, false, RunOptions::default())));
    let mut moves = Vec::from_iter(steps.into_iter().map(Move::Command));
    for _ in 0..if is_beside { users.pick(&[1, 1, 2]) } else { 0 } {
        moves.extend([Move::Beside(users.beside()), Move::Refresh(Refreshing::default())]);
    }
    if seed % 5 == 1 && !is_beside {
        // Chance seldom undoes the very run that a refresh is carrying into new bundles.
        let steps = [vec![users.run(Name::S, false, RunOptions::default())], users.append(1000)];
        moves.extend(steps.concat().into_iter().map(Move::Command));
        let of = RunNo(users.runs.len() - 1);
        let meanwhile = vec![Step::Rollback { id: users.id(Name::S), of }];
        moves.push(Move::Refresh(Refreshing { meanwhile, ..Refreshing::default() }));
    }
    for _ in 0..if is_beside { MOVES / 2 } else { MOVES } {
        match users.rng.random_ratio(2, 5) {
            true => moves.push(Move::Refresh(users.refresh())),
            false => moves.extend(users.command().into_iter().map(Move::Command)),
        }
    }
    // Chance seldom puts both new input and a refresh between a run's stop and its resume.
    if seed.is_multiple_of(5) {
        let options = RunOptions { cancel_after: Some(1), ..RunOptions::default() };
        let steps = [users.run(Name::S, false, options), users.export_again()];
        moves.extend(steps.map(Move::Command));
        let resume = Step::Resume(RunNo(users.runs.len() - 1));
        moves.extend([Move::Refresh(users.refresh()), Move::Command(resume)]);
    }
    // Nor does it often have a user change her mind about `--using`.
    if seed % 5 == 2 {
        let last = users.end.div_ceil(BUNDLE_BLOCKS) as usize;
        for bundles in [None, Some(last - 1..last)] {
            let options = RunOptions { bundles, ..RunOptions::default() };
            moves.push(Move::Command(users.run(Name::S, false, options)));
        }
        for back in [1, 2] {
            let using = Some(RunNo(users.runs.len() - back));
            moves.push(Move::Refresh(Refreshing { using, ..Refreshing::default() }));
        }
    }
    moves
}

/// The first day makes the tables, and each later one appends 100 blocks.
#[cfg(test)]
pub fn daily_appends() -> impl Iterator<Item = Vec<Step>> {
    let rng = ChaCha8Rng::seed_from_u64(0);
    let mut users =
        Users { is_staging: false, has_reorgs: false, forks: 0, rng, end: 0, runs: Vec::new() };
    let mut first = users.append(1000);
    first.extend(TARGETS.map(|into| users.run(into, false, RunOptions::default())));
    std::iter::once(first).chain(std::iter::repeat_with(move || {
        users.end += 100;
        IMPORTS.map(|name| users.import(name, users.end - 100, Mode::Append, None)).into()
    }))
}

impl Users {
    fn refresh(&mut self) -> Refreshing {
        let table = self.rng.random_ratio(1, 4).then(|| self.pick(&TARGETS));
        let using = self.rng.random_ratio(1, 4).then(|| self.earlier().0);
        let is_raced = using.is_none() && self.rng.random_ratio(2, 5);
        Refreshing {
            table,
            using,
            meanwhile: if is_raced { self.command() } else { Vec::new() },
            round: self.pick(&[0, 0, 1]),
            tasks: self.pick(&[0, 0, 1]),
            is_overtaken: is_raced && self.rng.random_ratio(1, 3),
            is_cancelled: is_raced && self.rng.random_ratio(1, 6),
            is_restarted: is_raced && self.runs.len().is_multiple_of(3),
        }
    }

    fn beside(&mut self) -> Beside {
        let (into, options) = (self.pick(&[Name::S, Name::S, Name::T]), self.options());
        let options = RunOptions {
            cancel_after: None,
            bundles: options.bundles.filter(|_| self.rng.random()),
            ..options
        };
        let (rerun, mut events) = (self.run(into, false, options), Vec::new());
        for _ in 0..self.rng.random_range(1..5) {
            events.extend(self.rng.random_ratio(1, 3).then_some(Event::Work));
            if self.has_reorgs && self.rng.random_ratio(1, 3) {
                events.push(Event::Imports(self.reorg()));
            } else if self.end < BLOCKS {
                let (start, more) = (self.end, self.pick(&[250, 250, 500, 1000]));
                self.end = (start + more).min(BLOCKS);
                events.push(Event::Imports(
                    IMPORTS.map(|it| self.import(it, start, Mode::Append, None)).into(),
                ));
            }
            events.extend(self.rng.random_ratio(1, 8).then_some(Event::Restart));
            let is_raced = self.rng.random_ratio(1, 4);
            events.extend(self.rng.random_ratio(5, 6).then_some(Event::Refresh { is_raced }));
        }
        Beside { rerun, events, is_cancelled: self.rng.random_ratio(1, 5) }
    }

    fn command(&mut self) -> Vec<Step> {
        if self.has_reorgs && self.rng.random_ratio(3, 10) {
            return if self.rng.random_ratio(1, 3) { vec![self.list()] } else { self.reorg() };
        }
        let (into, (of, table)) = (self.pick(&TARGETS), self.earlier());
        vec![match self.rng.random_range(0..20) {
            0..4 if self.end < BLOCKS => return self.append(0),
            0..6 => self.export_again(),
            6..13 => {
                let (is_update, options) = (self.rng.random_ratio(2, 5), self.options());
                self.run(into, is_update, options)
            }
            13 => Step::Redo { id: self.id(table), of, options: self.options() },
            14 => Step::Resume(of),
            15 => Step::RestoreTo { id: self.id(table), table, to: of },
            16 if self.is_staging => {
                Step::Publish { table: Name::U, name: Name::S, allow_shrink: false }
            }
            _ => Step::Rollback { id: self.id(table), of },
        }]
    }

    fn append(&mut self, at_least: u32) -> Vec<Step> {
        let start = self.end;
        self.end = (start + at_least.max(self.pick(&[500, 500, 1000, 1500]))).min(BLOCKS);
        let mode = if start == 0 { Mode::Plain } else { Mode::Append };
        IMPORTS.map(|name| self.import(name, start, mode, None)).into()
    }

    /// The new fork may be shorter or longer. If it is neither, an extractor may be yet to see it.
    fn reorg(&mut self) -> Vec<Step> {
        let (start, before) =
            (self.end.saturating_sub(self.pick(&[20, 250, 500, 1000, 1250])).max(500), self.end);
        self.end = self.pick(&[before, start.next_multiple_of(250), (before + 500).min(BLOCKS)]);
        self.forks += 1;
        let mut steps = IMPORTS
            .map(|it| self.import(it, start, Mode::Retract, Some(Flaw::Fork(self.forks))))
            .to_vec();
        steps.shuffle(&mut self.rng);
        steps.pop_if(|_| self.end == before && self.rng.random());
        steps
    }

    fn list(&mut self) -> Step {
        let start = self.rng.random_range(0..BLOCKS);
        let flaw = Some(Flaw::Hole(start..start + 200));
        let export = Export { blocks: 0..BLOCKS, layout: Layout::Days, files: 1, load: 0, flaw };
        let (name, mode) = (Name::List, Mode::Replace);
        Step::Import(Import {
            name,
            export,
            mode,
            declares_blocks: false,
            allow_missing_shards: false,
        })
    }

    /// With other rows in some blocks, which the user vouches for.
    fn export_again(&mut self) -> Step {
        let (name, start) = (self.pick(&IMPORTS), self.rng.random_range(50..self.end - 250));
        self.import(name, 0, Mode::Replace, Some(Flaw::Hole(start..start + 200)))
    }

    fn import(&self, name: Name, start: u32, mode: Mode, flaw: Option<Flaw>) -> Step {
        let (blocks, files) = (start..self.end, ((self.end - start) / 500).max(1));
        let export = Export { blocks, layout: Layout::Ranges, files, load: 0, flaw };
        Step::Import(Import {
            name,
            export,
            mode,
            declares_blocks: start < self.end,
            allow_missing_shards: false,
        })
    }

    fn run(&mut self, into: Name, is_update: bool, options: RunOptions) -> Step {
        let above = match into {
            Name::T => Name::S,
            Name::U if !self.is_staging => Name::T,
            _ => Name::Logs,
        };
        let shapes =
            [Shape::Copy, Shape::Filter(3), Shape::BlockTotals, Shape::Union, Shape::LeftJoin];
        let (shape, other) = (self.pick(&shapes), self.pick(&[Name::Txs, Name::Txs, above]));
        let (shape, other) = match self.has_reorgs && self.rng.random_ratio(1, 3) {
            true => (Shape::Ahead, self.pick(&[Name::List, other])),
            false => (shape, other),
        };
        let sources = [if is_update { into } else { above }, other][..shape.sources()].to_vec();
        let function = Function { shape, sources, plus: self.rng.random_range(0..3) };
        Step::Run { id: self.id(into), function, into, options }
    }

    fn options(&mut self) -> RunOptions {
        let bundles = self.end.div_ceil(BUNDLE_BLOCKS) as usize;
        let start = self.rng.random_range(0..bundles);
        let some = start..self.rng.random_range(start + 1..=bundles);
        RunOptions {
            bundles: self.rng.random_ratio(2, 5).then_some(some),
            cancel_after: self.rng.random_ratio(1, 6).then(|| self.pick(&[0, 1, 1])),
            ..RunOptions::default()
        }
    }

    fn id(&mut self, table: Name) -> RunNo {
        self.runs.push((RunNo(self.runs.len()), table));
        RunNo(self.runs.len() - 1)
    }

    /// Mostly one of the last few.
    fn earlier(&mut self) -> (RunNo, Name) {
        let among = self.pick(&[1, 3, self.runs.len()]);
        *self.runs[self.runs.len() - among..].choose(&mut self.rng).unwrap()
    }

    fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        *among.choose(&mut self.rng).unwrap()
    }
}

//! Draws a script. Most steps vary an earlier one, since rows are lost where a table is made again.

mod later;

use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::chain::{BLOCKS, BUNDLES, Chain, Density};
use super::declarations::Heeds;
use super::export::{Export, Flaw, Layout, Tally};
use super::function::{Function, Shape};
use super::{Import, Mode, Name, RunNo, RunOptions, Script, Step};

/// Histories from this seed on also have declarations that no hint asked for, placeholders, retractions, and
/// datasets with columns of their own. Earlier seeds keep their steps, since tests name some.
pub const FIRST_SEED_WITH_DECLARATIONS: u64 = 100_000_000;

const TARGETS: [Name; 3] = [Name::T, Name::S, Name::U];

/// Adds a few steps, or none if there is nothing yet to vary.
type Move = fn(&mut Generator) -> Option<()>;

/// Each with its weight. A seed leaves some out, so that the others meet more often.
const MOVES: [(Move, u32); 20] = [
    (Generator::new_run, 5),
    (Generator::edit, 4),
    (Generator::update, 4),
    (Generator::import_again, 5),
    (Generator::move_to_other_name, 4),
    (Generator::move_to_staging_table, 2),
    (Generator::tighten_join, 1),
    (Generator::enrich, 2),
    (Generator::filter_below, 1),
    (Generator::outdate_staging_table, 1),
    (Generator::retry_with_replace, 1),
    (Generator::overtake, 2),
    (Generator::grow, 3),
    (Generator::redo, 2),
    (Generator::undo, 3),
    (Generator::resume, 3),
    (Generator::repair, 3),
    (Generator::publish, 3),
    (Generator::drop_or_restore, 1),
    (Generator::expire, 1),
];

const LATER_MOVES: [(Move, u32); 7] = [
    (Generator::declare, 4),
    (Generator::replace_export, 2),
    (Generator::extract_again, 2),
    (Generator::append_with_overlap, 2),
    (Generator::retract, 1),
    (Generator::refill_source, 2),
    (Generator::swap_join, 3),
];

/// It remembers what was asked for, as if nothing were ever refused.
struct Generator {
    rng: ChaCha8Rng,
    has_later_moves: bool,
    steps: Vec<Step>,
    /// Where exports end.
    tip: u32,
    /// The shares of exports that are spoilt and that are vouched for, and of runs that are stopped.
    spoilt: f64,
    vouched: f64,
    stopped: f64,
    imports: BTreeMap<Name, Import>,
    /// The last function of each target that did not read it.
    recipes: BTreeMap<Name, Function>,
    runs: Vec<(RunNo, Name)>,
    cancelled: Vec<RunNo>,
}

impl Script {
    pub fn new(seed: u64) -> Self {
        let mut it = Generator {
            rng: ChaCha8Rng::seed_from_u64(seed),
            has_later_moves: seed >= FIRST_SEED_WITH_DECLARATIONS,
            steps: Vec::new(),
            tip: BLOCKS,
            spoilt: 0.0,
            vouched: 0.0,
            stopped: 0.0,
            imports: BTreeMap::new(),
            recipes: BTreeMap::new(),
            runs: Vec::new(),
            cancelled: Vec::new(),
        };
        it.tip = it.pick(&[1000, 1400, 2000, 2300, BLOCKS, BLOCKS]);
        it.spoilt = it.pick(&[0.0, 0.3, 0.6, 0.9]);
        it.vouched = it.pick(&[0.0, 0.0, 0.3, 0.8]);
        it.stopped = it.pick(&[0.0, 0.0, 0.1, 0.3]);
        let densities = [[1, 2, 3, 5, 9, 40], [1, 3, 9, 40, 300, 1500]].map(|steps| Density {
            max_step: it.pick(&steps),
            max_rows: it.pick(&[1, 2, 3]),
            is_keyed: it.chance(0.3),
        });
        let mut chain = Chain::new(it.rng.random(), densities);
        chain.has_alike_datasets = !it.has_later_moves || it.chance(0.4);

        for name in [Name::Logs, Name::Txs] {
            let is_spoilt = it.chance(it.spoilt / 3.0);
            it.import(name, Mode::Plain, is_spoilt);
        }
        it.new_run();
        let mut moves = MOVES.to_vec();
        moves.extend(LATER_MOVES.into_iter().filter(|_| it.has_later_moves));
        moves.retain(|_| it.chance(0.7));
        moves.push((Generator::new_run, 1));
        let longest = it.pick(&[16, 24, 24, 40]);
        let length = it.rng.random_range(8..longest);
        while it.steps.len() < length {
            let (play, _) = moves.choose_weighted(&mut it.rng, |it| it.1).expect("there is one");
            play(&mut it);
        }
        let heeds = it.pick(&[Heeds::Never, Heeds::IfTrue, Heeds::IfTrue, Heeds::Always]);
        Self { chain, steps: it.steps, heeds }
    }
}

fn other_name(name: Name) -> Name {
    match name {
        Name::Logs => Name::Logs2,
        Name::Logs2 => Name::Logs,
        Name::Txs => Name::Txs2,
        Name::Txs2 | Name::List => Name::Txs,
        Name::S => Name::T,
        Name::T => Name::U,
        Name::U => Name::S,
    }
}

impl Generator {
    fn chance(&mut self, probability: f64) -> bool {
        self.rng.random_bool(probability)
    }

    fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        self.any(options.to_vec()).expect("there is an option")
    }

    fn any<T: Clone>(&mut self, options: impl IntoIterator<Item = T>) -> Option<T> {
        Vec::from_iter(options).choose(&mut self.rng).cloned()
    }

    fn next_id(&self) -> RunNo {
        RunNo(self.steps.len())
    }

    fn push(&mut self, step: Step) -> Option<()> {
        self.cancelled.extend(step.cancels().map(|(run, _)| run));
        self.steps.push(step);
        Some(())
    }

    fn stretch(&mut self, within: &Range<u32>, lengths: &[u32]) -> Range<u32> {
        let (start, unit) = (self.rng.random_range(within.clone()), self.pick(&[1, 1, 1, 500]));
        let start = start / unit * unit;
        start..start + self.pick(lengths)
    }

    fn flaw(&mut self, blocks: &Range<u32>) -> Flaw {
        if self.has_later_moves && self.chance(0.15) {
            return Flaw::Placeholders(self.stretch(blocks, &[1, 8, 200]));
        }
        match self.rng.random_range(0..10) {
            0..4 => Flaw::LostFile(self.pick(&[0, 0, 0, 1, 2, 3])),
            4..9 => Flaw::Hole(self.stretch(blocks, &[1, 8, 50, 200, 200, 500, 1000])),
            _ => Flaw::Overlap(self.stretch(blocks, &[1, 8, 300])),
        }
    }

    fn import(&mut self, name: Name, mode: Mode, is_spoilt: bool) -> Option<()> {
        let tally = self.pick(&[Tally::InNames, Tally::Manifest]);
        let tally = if self.chance(0.2) { tally } else { Tally::Uncounted };
        let (sorted, shards) = (Layout::Sorted(tally), Layout::Shards(tally));
        let ranged = Layout::RangedShards(self.pick(&["shard=#/", "shard_#/", "part-#-", "w#_"]));
        let shares = self.pick(&[ranged, Layout::Partitions, Layout::Dealt, shards]);
        let layout =
            self.pick(&[Layout::BundleParts, Layout::Days, sorted, shards, shares, shares]);
        let (is_vouched, by_name) = (self.chance(self.vouched), self.chance(0.6));
        let export = Export {
            blocks: 0..self.tip,
            layout: if is_vouched && by_name { Layout::Ranges } else { layout },
            files: self.pick(&[1, 2, 3, 4]),
            load: self.pick(&[0, 1]),
            flaw: is_spoilt.then(|| self.flaw(&(0..self.tip))),
        };
        let (declares_blocks, allow_missing_shards) = (is_vouched && !by_name, self.chance(0.05));
        let import = Import { name, export, mode, declares_blocks, allow_missing_shards };
        self.imports.insert(name, import.clone());
        self.push(Step::Import(import))
    }

    fn import_again(&mut self) -> Option<()> {
        let name = self.any(self.imports.keys().copied().collect_vec())?;
        let mode = self.pick(&[Mode::Plain, Mode::Replace]);
        if mode == Mode::Plain && self.chance(0.4) {
            self.push(Step::Drop(name));
        }
        let is_spoilt = self.chance(self.spoilt);
        self.import(name, mode, is_spoilt);
        if self.chance(0.1) {
            self.expire();
        }
        self.rerun_readers(&[name])
    }

    fn move_to_other_name(&mut self) -> Option<()> {
        let (table, function) = self.any(self.recipes.clone())?;
        let function = self.with_other_import(function)?;
        self.run(function, table);
        self.rerun_readers(&[table])
    }

    /// A table's first fill is never refused, so a short export can get this far.
    fn move_to_staging_table(&mut self) -> Option<()> {
        let (table, recipe) = self.any(self.recipes.clone())?;
        let staging = Some(other_name(table)).filter(|it| !recipe.sources.contains(it))?;
        let function = self.with_other_import(recipe)?;
        if self.recipes.contains_key(&staging) {
            self.push(Step::Drop(staging));
        }
        self.run(function, staging);
        let function = self.function(vec![staging], table);
        self.run(function, table)
    }

    /// The input stays as it was, so only the output can show what a hole costs.
    fn tighten_join(&mut self) -> Option<()> {
        let (table, shape) = (self.pick(&TARGETS), self.pick(&[Shape::LeftJoin, Shape::Union]));
        let loose = Function { shape, sources: vec![Name::Logs, Name::Txs], plus: 0 };
        let loose = self.with_other_import(loose)?;
        self.run(loose.clone(), table);
        self.run(Function { shape: Shape::Join, ..loose }, table)
    }

    /// A table is updated from an import. Then the update moves to another, or the table is made again.
    fn enrich(&mut self) -> Option<()> {
        let (table, recipe) = self.any(self.recipes.clone())?;
        let unread = self.imports.keys().copied().filter(|it| !recipe.sources.contains(it));
        let sources = vec![table, self.any(unread.collect_vec())?];
        let shape = self.pick(&[
            Shape::Lookup,
            Shape::Lookup,
            Shape::LeftJoin,
            Shape::Patch,
            Shape::Enrich,
        ]);
        let update = Function { shape, sources, plus: 1 };
        self.run(update.clone(), table);
        let next = if self.chance(0.5) { self.with_other_import(update)? } else { recipe };
        self.run(next, table)
    }

    /// Its source stays as it was, whatever is behind that.
    fn filter_below(&mut self) -> Option<()> {
        let (_, source) = self.recent_run()?;
        [Shape::Copy, Shape::Filter(2)].into_iter().try_for_each(|shape| {
            self.run(Function { shape, sources: vec![source], plus: 0 }, other_name(source))
        })
    }

    /// A file comes late, after the user has vouched for the others and made a table of them.
    fn outdate_staging_table(&mut self) -> Option<()> {
        let (name, mut import) = self.any(self.imports.clone())?;
        let (table, back) = (self.pick(&TARGETS), self.pick(&[0, 0, 1]));
        let (staging, function) = (other_name(table), self.function(vec![name], table));
        (import.mode, import.declares_blocks) = (Mode::Plain, true);
        (import.export.blocks, import.export.flaw) = (0..self.tip, Some(Flaw::LostFile(back)));
        self.steps.extend([Step::Drop(name), Step::Drop(staging), Step::Import(import.clone())]);
        self.run(function.clone(), staging);
        (import.mode, import.export.flaw) =
            self.pick(&[(Mode::Plain, None), (Mode::Append, Some(Flaw::OnlyFile(back)))]);
        self.push(Step::Import(import));
        self.run(function, table);
        match self.chance(0.3) {
            true => self.push(Step::Publish { table: staging, name: table, allow_shrink: false }),
            false => {
                self.run(Function { shape: Shape::Copy, sources: vec![staging], plus: 0 }, table)
            }
        }
    }

    /// A script that always passes `--replace` is run twice.
    fn retry_with_replace(&mut self) -> Option<()> {
        let (table, function) = self.any(self.recipes.clone())?;
        let function = self.with_other_import(function)?;
        let Some(Step::Import(import)) = self.steps.pop() else { panic!("it ends with an import") };
        (0..2).try_for_each(|_| {
            self.push(Step::Import(Import { mode: Mode::Replace, ..import.clone() }));
            self.run(function.clone(), table)
        })
    }

    /// Two runs are accepted before either has written, so no check at a submit sees the other's rows.
    fn overtake(&mut self) -> Option<()> {
        let table = self.pick(&TARGETS);
        let first = self.function(Vec::new(), table);
        let second = match self.chance(0.7) {
            true => self.with_other_import(first.clone())?,
            false => self.function(vec![table], table),
        };
        let usual = std::mem::replace(&mut self.stopped, 1.0);
        self.run(first, table);
        self.run(second, table);
        self.stopped = usual;
        let mut both = self.cancelled.split_off(self.cancelled.len() - 2);
        both.rotate_left(self.pick(&[0, 0, 1]));
        both.into_iter().try_for_each(|run| self.push(Step::Resume(run)))
    }

    fn with_other_import(&mut self, mut function: Function) -> Option<Function> {
        let places = function.sources.iter().positions(|name| name.dataset().is_some());
        let place = self.any(places)?;
        let name = Some(other_name(function.sources[place]))
            .filter(|it| !function.sources.contains(it))?;
        if self.imports.contains_key(&name) {
            self.push(Step::Drop(name));
        }
        let is_spoilt = self.chance(self.spoilt);
        self.import(name, Mode::Plain, is_spoilt);
        function.sources[place] = name;
        Some(function)
    }

    /// Every source gets the chain's new blocks, by an append or in a longer export.
    fn grow(&mut self) -> Option<()> {
        let old_tip = Some(self.tip).filter(|tip| *tip < BLOCKS)?;
        self.tip = BLOCKS.min(old_tip + self.pick(&[100, 300, 600, 1000]));
        for (_, mut import) in self.imports.clone() {
            let overlap = if self.chance(self.spoilt / 4.0) { self.pick(&[1, 10, 300]) } else { 0 };
            (import.mode, import.export.blocks) = match self.chance(0.6) {
                true => (Mode::Append, old_tip - overlap..self.tip),
                false => (Mode::Plain, 0..self.tip),
            };
            let is_spoilt = self.chance(self.spoilt / 3.0);
            import.export.flaw = is_spoilt.then(|| self.flaw(&import.export.blocks));
            self.push(Step::Import(import));
        }
        self.rerun_readers(&self.imports.keys().copied().collect_vec())
    }

    /// Makes most tables again that are made from these, and then those that are made from them.
    fn rerun_readers(&mut self, changed: &[Name]) -> Option<()> {
        let mut changed = changed.to_vec();
        while self.chance(0.9) {
            let (table, function) =
                self.recipes.clone().into_iter().find(|(table, function)| {
                    !changed.contains(table)
                        && function.sources.iter().any(|it| changed.contains(it))
                })?;
            self.run(function, table);
            changed.push(table);
        }
        Some(())
    }

    /// A function of these sources, or the first of them, or them and one more.
    fn function(&mut self, mut sources: Vec<Name>, into: Name) -> Function {
        use Shape::{BlockTotals, BundleTotal, Copy, Filter, Join, LeftJoin, Lookup, Patch, Union};
        let filter = Filter(self.pick(&[2, 3, 50]));
        let of_one = [Copy, Copy, filter, filter, BlockTotals, BundleTotal];
        let of_two = [Union, Join, Join, LeftJoin, LeftJoin, Lookup, Patch];
        let has_two = self.chance(if sources.len() == 2 { 0.8 } else { 0.45 });
        let shape = self.pick(if has_two { &of_two } else { &of_one });
        sources.truncate(shape.sources());
        while sources.len() < shape.sources() {
            let names = self.imports.keys().chain(self.recipes.keys()).copied();
            let names = names.filter(|it| *it != into && !sources.contains(it)).collect_vec();
            sources.push(self.pick(&names));
        }
        Function { shape, sources, plus: self.pick(&[0, 1, 1]) * self.steps.len() as i64 }
    }

    fn cancel_after(&mut self) -> Option<usize> {
        self.chance(self.stopped).then(|| self.pick(&[0, 0, 1, 2]))
    }

    fn options(&mut self) -> RunOptions {
        let first = self.rng.random_range(0..BUNDLES);
        let bundles = first..self.rng.random_range(first..BUNDLES) + 1;
        RunOptions {
            bundles: self.chance(0.12).then_some(bundles),
            skip_gaps: self.chance(0.15),
            allow_shrink: self.chance(0.5),
            cancel_after: self.cancel_after(),
        }
    }

    fn run(&mut self, function: Function, into: Name) -> Option<()> {
        if !function.sources.contains(&into) {
            self.recipes.insert(into, function.clone());
        }
        let (id, options) = (self.next_id(), self.options());
        self.runs.push((id, into));
        self.push(Step::Run { id, function, into, options })
    }

    fn new_run(&mut self) -> Option<()> {
        let into = self.pick(&TARGETS);
        let function = self.function(Vec::new(), into);
        self.run(function, into)
    }

    fn edit(&mut self) -> Option<()> {
        let (into, earlier) = self.any(self.recipes.clone())?;
        let function = self.function(earlier.sources, into);
        self.run(function, into)
    }

    /// A new update, or an earlier one once more.
    fn update(&mut self) -> Option<()> {
        let updates = self.steps.iter().filter_map(|step| match step {
            Step::Run { function, into, .. } if function.sources.contains(into) => {
                Some((function.clone(), *into))
            }
            _ => None,
        });
        if let Some((function, into)) = self.any(updates.collect_vec())
            && self.chance(0.25)
        {
            return self.run(function, into);
        }
        let (_, into) = self.recent_run()?;
        let function = self.function(vec![into], into);
        self.run(function, into)
    }

    fn recent_run(&mut self) -> Option<(RunNo, Name)> {
        let reach = self.pick(&[1, 2, usize::MAX]);
        self.any(self.runs.iter().rev().take(reach).copied().collect_vec())
    }

    fn redo(&mut self) -> Option<()> {
        let ((of, table), id, options) = (self.recent_run()?, self.next_id(), self.options());
        self.runs.push((id, table));
        self.push(Step::Redo { id, of, options })
    }

    fn undo(&mut self) -> Option<()> {
        let ((run, table), id) = (self.recent_run()?, self.next_id());
        let earlier = self.runs.iter().filter(|it| it.1 == table && it.0 < run).map(|it| it.0);
        let to = self.any(earlier.collect_vec()).filter(|_| self.chance(0.4));
        self.runs.push((id, table));
        self.push(to.map_or(Step::Rollback { id, of: run }, |to| Step::RestoreTo { id, table, to }))
    }

    fn resume(&mut self) -> Option<()> {
        let place = self.any(0..self.cancelled.len())?;
        let run = self.cancelled.remove(place);
        let step = if self.chance(0.85) { Step::Resume(run) } else { Step::Close(run) };
        self.push(step)
    }

    /// Now and then the damage is left for later steps to come upon.
    fn repair(&mut self) -> Option<()> {
        let (_, table) = self.recent_run()?;
        if self.chance(0.3) {
            let (name, is_spoilt) =
                (self.any(self.imports.keys().copied().collect_vec())?, self.chance(0.7));
            self.import(name, Mode::Replace, is_spoilt);
        }
        if self.chance(0.2) {
            self.expire();
        }
        for _ in 0..self.pick(&[1, 1, 2]) {
            let bundle = self.rng.random_range(0..self.tip) * BUNDLES as u32 / BLOCKS;
            self.push(Step::Lose { table, bundle: bundle as usize });
        }
        let step = Step::Repair { id: self.next_id(), table, cancel_after: self.cancel_after() };
        self.chance(0.85).then(|| self.push(step))?
    }

    /// A table is replaced by a copy of it, by an edit of its function, or from another import.
    fn publish(&mut self) -> Option<()> {
        let (name, recipe) = self.any(self.recipes.clone())?;
        let table = other_name(name);
        if self.recipes.contains_key(&table) && self.chance(0.5) {
            self.recipes.remove(&table);
            self.push(Step::Drop(table));
        }
        let function = match self.rng.random_range(0..3) {
            0 => self.function(vec![name], table),
            1 => self.function(recipe.sources, table),
            _ => self.with_other_import(recipe)?,
        };
        self.run(function.clone(), table);
        if self.chance(0.2) {
            let fix = self.function(vec![name], name);
            self.run(fix, name);
        }
        self.recipes.remove(&table);
        if !function.sources.contains(&name) {
            self.recipes.insert(name, function);
        }
        self.runs.iter_mut().filter(|run| run.1 == table).for_each(|run| run.1 = name);
        let allow_shrink = self.chance(0.15);
        self.push(Step::Publish { table, name, allow_shrink });
        self.chance(0.15).then(|| self.push(Step::Restore(name)))?
    }

    fn drop_or_restore(&mut self) -> Option<()> {
        let name =
            self.any(self.imports.keys().chain(self.recipes.keys()).copied().collect_vec())?;
        if self.chance(0.4) {
            self.push(Step::Drop(name));
        }
        self.chance(0.8).then(|| self.push(Step::Restore(name)))?;
        self.rerun_readers(&[name])
    }

    fn expire(&mut self) -> Option<()> {
        self.push(Step::Expire)
    }
}

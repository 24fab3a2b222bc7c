//! Each bundle's recipe, from users' commands alone, and its rows from scratch. No refresh changes it.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use crate::drivers::{End, Outcome};
use crate::script::chain::{BUNDLE_BLOCKS, BUNDLES, Row};
use crate::script::function::{Function, Shape};
use crate::script::{Import, Mode, Name, RunOptions, Step};

pub type Bundles = BTreeSet<usize>;
/// The bundles that each import has.
pub type Imports = BTreeMap<Name, Vec<Vec<Row>>>;

#[derive(Clone, Default)]
pub struct Model {
    pub names: BTreeMap<Name, usize>,
    /// Oldest first. A table's identity is the place of its first.
    runs: Vec<Run>,
    /// The bundles that have ever been retracted whole.
    retracted: Bundles,
    /// Each table's last bundle with rows, as the next command finds it.
    pub tips: BTreeMap<Name, usize>,
}

#[derive(Clone)]
pub struct Run {
    pub id: String,
    table: usize,
    work: Work,
    bundles: Bundles,
    wrote: Bundles,
    has_committed: bool,
    /// These two are as it began. One of its sources had nothing beyond its bundles.
    is_at_tip: bool,
    retracted: Bundles,
}

#[derive(Clone)]
enum Work {
    Function(Recipe),
    Undo(Vec<String>),
}

#[derive(Clone)]
struct Recipe {
    function: Function,
    /// The name by which it may read its own table.
    into: Name,
    asked: Bundles,
    is_claim: bool,
}

impl Recipe {
    fn is_update(&self) -> bool {
        self.function.sources.contains(&self.into)
    }
}

impl Model {
    pub fn take(&mut self, step: &Step, outcome: &Outcome) {
        let asked = |options: &RunOptions| options.bundles.clone().map(Bundles::from_iter);
        match step {
            _ if outcome.end == End::Refused => {}
            Step::Run { id, function, into, options } => {
                let table = *self.names.entry(*into).or_insert(self.runs.len());
                let asked = asked(options).unwrap_or((0..BUNDLES).collect());
                let recipe =
                    Recipe { function: function.clone(), into: *into, asked, is_claim: false };
                self.add(id, table, Work::Function(recipe), outcome);
            }
            Step::Redo { id, of, options } => {
                let asked = asked(options).unwrap_or(outcome.bundles.clone());
                self.again(id, of, (asked, false), outcome);
            }
            Step::Import(Import { mode: Mode::Retract, export, .. }) => {
                self.retracted
                    .extend(export.blocks.start.div_ceil(BUNDLE_BLOCKS) as usize..BUNDLES);
            }
            Step::Resume(id) => {
                self.runs.iter_mut().find(|it| it.id == id.to_string()).unwrap().reach(outcome);
            }
            Step::Rollback { id, of } => {
                self.add(id, self.run(of).table, Work::Undo(vec![of.to_string()]), outcome);
            }
            Step::RestoreTo { id, to, .. } => {
                let (table, to) = (self.run(to).table, to.to_string());
                let later = self.runs.iter().skip_while(|it| it.id != to).skip(1);
                let later = later.filter(|it| it.table == table).map(|it| it.id.clone()).collect();
                self.add(id, table, Work::Undo(later), outcome);
            }
            Step::Publish { table, name, .. } => {
                let table = self.names.remove(table).unwrap();
                self.names.insert(*name, table);
            }
            _ => {}
        }
    }

    /// A run of another's function, with what it was asked for and whether it claims just that.
    pub fn again(
        &mut self,
        id: impl ToString,
        of: impl ToString,
        (asked, is_claim): (Bundles, bool),
        outcome: &Outcome,
    ) {
        let Run { table, work: Work::Function(recipe), .. } = self.run(of).clone() else {
            panic!("an undo was redone")
        };
        self.add(id, table, Work::Function(Recipe { asked, is_claim, ..recipe }), outcome);
    }

    fn add(&mut self, id: impl ToString, table: usize, work: Work, outcome: &Outcome) {
        let (id, (bundles, wrote, has_committed)) = (id.to_string(), Default::default());
        let sources = if let Work::Function(it) = &work { &it.function.sources[..] } else { &[] };
        let is_at_tip = sources.iter().any(|it| self.tips.get(it) <= outcome.bundles.last());
        let retracted = self.retracted.clone();
        let mut run = Run { id, table, work, bundles, wrote, has_committed, is_at_tip, retracted };
        run.reach(outcome);
        self.runs.push(run);
    }

    fn run(&self, id: impl ToString) -> &Run {
        self.runs.iter().find(|it| it.id == id.to_string()).unwrap()
    }

    pub fn stands(&self, id: &String) -> bool {
        let undoes = |it: &Run| matches!(&it.work, Work::Undo(undone) if undone.contains(id));
        !self.runs.iter().any(|it| undoes(it) && !it.wrote.is_empty() && self.stands(&it.id))
    }

    /// Those that have committed, oldest first, each with the bundles that it claims.
    fn standing(&self, name: Name) -> Vec<(&Run, &Recipe, Option<Bundles>)> {
        let own = self.runs.iter().filter(|it| self.names.get(&name) == Some(&it.table));
        let runs = own.filter(|it| it.has_committed && self.stands(&it.id)).filter_map(|run| {
            if let Work::Function(recipe) = &run.work { Some((run, recipe)) } else { None }
        });
        let runs = runs.collect_vec();
        let claim = |place: usize| {
            let (run, recipe) = runs[place];
            let is_replaced = |it: &usize| {
                let mut newer = runs[place..].iter().filter(|(_, recipe)| !recipe.is_update());
                run.wrote.contains(it) || newer.any(|(newer, _)| newer.wrote.contains(it))
            };
            let is_left = |it: &&usize| {
                !run.is_at_tip || Some(*it) <= run.bundles.last() || !run.retracted.contains(it)
            };
            let mut older = runs[..place].iter().flat_map(|(it, _)| &it.wrote).filter(is_left);
            match recipe.is_claim {
                true => Some(recipe.asked.clone()),
                false => older
                    .all(|it| recipe.asked.contains(it) && is_replaced(it))
                    .then(|| runs.iter().flat_map(|(_, it)| it.asked.clone()).collect()),
            }
        };
        runs.iter()
            .enumerate()
            .map(|(place, (run, recipe))| (*run, *recipe, claim(place)))
            .collect()
    }

    /// Oldest first.
    fn recipe(&self, name: Name, bundle: usize) -> Vec<(&Run, &Recipe)> {
        let mut found = Vec::new();
        for (run, recipe, claim) in self.standing(name) {
            if run.wrote.contains(&bundle) || claim.is_some_and(|it| it.contains(&bundle)) {
                found.retain(|_| recipe.is_update());
                found.extend((found.is_empty() != recipe.is_update()).then_some((run, recipe)));
            }
        }
        found
    }

    pub fn runs_of_recipe(&self, name: Name, bundle: usize) -> Vec<String> {
        self.recipe(name, bundle).iter().map(|(run, _)| run.id.clone()).collect()
    }

    /// None if it has no recipe, or one of its inputs lacks the bundle.
    pub fn rows(&self, imports: &Imports, name: Name, bundle: usize) -> Option<Vec<Row>> {
        if name.dataset().is_some() {
            return imports.get(&name)?.get(bundle).cloned();
        }
        let mut rows = None;
        for (_, Recipe { function, into, .. }) in self.recipe(name, bundle) {
            let read = |(at, it): (usize, &Name)| match (function.shape, at) {
                (Shape::Ahead, 1) => {
                    Some((0..BUNDLES).filter_map(|at| self.rows(imports, *it, at)).concat())
                }
                _ if it == into => rows.clone(),
                _ => self.rows(imports, *it, bundle),
            };
            let inputs: Vec<_> =
                function.sources.iter().enumerate().map(read).collect::<Option<_>>()?;
            rows = Some(function.apply(&inputs.iter().map(Vec::as_slice).collect_vec()));
        }
        rows
    }

    /// Whether the function for some blocks may be unknown, and whether that for `bundle` surely is.
    pub fn has_rival(&self, name: Name, bundle: usize) -> (bool, bool) {
        let runs = self.standing(name);
        let (last, claimed) =
            (runs.iter().flat_map(|it| it.0.bundles.last()).max(), self.recipe(name, bundle));
        let is_sure = |(run, recipe, _): &&(&Run, &Recipe, _)| {
            last.is_some_and(|last| *last < bundle && runs[0].0.wrote.contains(last))
                && self.runs_of_recipe(name, *last.unwrap()).contains(&run.id)
                && !claimed.is_empty()
                && claimed.iter().all(|(_, it)| it.function != recipe.function)
        };
        let rivals = runs.iter().filter(|it| it.2.is_none()).collect_vec();
        (!rivals.is_empty(), rivals.iter().any(is_sure))
    }

    /// Whether any run has left some of its bundles as they were.
    pub fn has_stopped_run(&self) -> bool {
        self.runs.iter().any(|it| it.wrote != it.bundles)
    }
}

impl Run {
    fn reach(&mut self, Outcome { end, bundles, committed, superseded, .. }: &Outcome) {
        self.bundles.clone_from(bundles);
        self.wrote = if *end == End::Done { bundles.clone() } else { committed | superseded };
        self.has_committed = !committed.is_empty();
    }
}

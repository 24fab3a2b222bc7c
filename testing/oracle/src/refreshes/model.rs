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
    /// The most bundles that each import has had.
    reaches: BTreeMap<Name, usize>,
    /// Each table's bundles with rows, as the next command finds them.
    pub held: BTreeMap<Name, Bundles>,
}

#[derive(Clone)]
pub struct Run {
    pub id: String,
    table: usize,
    work: Work,
    bundles: Bundles,
    wrote: Bundles,
    has_committed: bool,
    /// These are as it began. One of its sources had nothing beyond its bundles, or before them.
    is_at_tip: bool,
    is_at_start: bool,
    stops_short: bool,
    retracted: Bundles,
}

#[derive(Clone)]
enum Work {
    Function(Recipe),
    Undo(Vec<String>),
    /// The runs of the recipe that `--using` named, oldest first.
    Choice(Vec<String>),
}

#[derive(Clone)]
struct Recipe {
    function: Function,
    /// The name by which it may read its own table.
    into: Name,
    asked: Bundles,
    redo_of: Option<String>,
}

/// What decides a bundle's recipe.
#[derive(Clone, Copy, PartialEq)]
pub enum Ground {
    Run,
    Choice,
    /// Its function may be unknown.
    Open,
}

impl Recipe {
    /// One that is read whole gives a run no blocks.
    fn bundled_sources(&self) -> &[Name] {
        let Function { shape, sources, .. } = &self.function;
        if *shape == Shape::Ahead { &sources[..1] } else { sources }
    }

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
                    Recipe { function: function.clone(), into: *into, asked, redo_of: None };
                self.add(id, table, Work::Function(recipe), outcome);
            }
            Step::Redo { id, of, options } => {
                let Run { table, work: Work::Function(recipe), .. } = self.run(of).clone() else {
                    panic!("an undo was redone")
                };
                let asked = asked(options).unwrap_or(recipe.asked);
                let redo_of = recipe.redo_of.or(Some(of.to_string()));
                self.add(id, table, Work::Function(Recipe { asked, redo_of, ..recipe }), outcome);
            }
            Step::Import(Import { name, mode, export, .. }) => {
                let [start, end] = [export.blocks.start, export.blocks.end]
                    .map(|it| it.div_ceil(BUNDLE_BLOCKS) as usize);
                let reach = self.reaches.entry(*name).or_default();
                self.retracted.extend((start..*reach).filter(|_| *mode == Mode::Retract));
                *reach = end.max(*reach);
            }
            Step::Resume(id) => {
                let place = self.place(&id.to_string());
                let (run, later) = self.runs[place..].split_first_mut().unwrap();
                run.reach(outcome);
                // Where no later command has been, it has ceded the bundle to a refresh, and stands.
                let is_ceded = |bundle| {
                    later.iter().all(|it| it.table != run.table || !it.wrote.contains(bundle))
                };
                run.has_committed |= outcome.superseded.iter().any(is_ceded);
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

    /// For `--using`. An update stands for itself and those that it builds on in its last bundle.
    pub fn choose(&mut self, name: Name, using: &str, bundles: Bundles) {
        // All that it wrote may have been replaced.
        let settled_first = (0..BUNDLES).rev().sorted_by_key(|it| bundles.contains(it));
        let mut recipes = settled_first.map(|it| self.runs_of_recipe(name, it));
        let with_it = recipes.find(|it| it.iter().any(|it| it == using)).unwrap_or_default();
        let runs = with_it.into_iter().take_while(|it| it != using).chain([using.into()]).collect();
        let (id, wrote, has_committed, is_at_tip, is_at_start, retracted) = Default::default();
        let (table, work) = (self.names[&name], Work::Choice(runs));
        self.runs.push(Run {
            id,
            table,
            work,
            bundles,
            wrote,
            has_committed,
            is_at_tip,
            is_at_start,
            stops_short: false,
            retracted,
        });
    }

    fn add(&mut self, id: impl ToString, table: usize, work: Work, outcome: &Outcome) {
        let (id, (bundles, wrote, has_committed)) = (id.to_string(), Default::default());
        let sources = if let Work::Function(it) = &work { it.bundled_sources() } else { &[] };
        let held = || sources.iter().filter_map(|it| self.held.get(it));
        let is_at_tip = held().any(|it| it.last() <= outcome.bundles.last());
        let stops_short =
            matches!(&work, Work::Function(it) if self.stops_short(table, it, &outcome.bundles));
        let is_at_start = held().any(|it| it.first() >= outcome.bundles.first());
        let retracted = self.retracted.clone();
        let mut run = Run {
            id,
            table,
            work,
            bundles,
            wrote,
            has_committed,
            is_at_tip,
            is_at_start,
            stops_short,
            retracted,
        };
        run.reach(outcome);
        self.runs.push(run);
    }

    /// Whether a run names an end, though the table could have gone on without it.
    fn stops_short(&self, table: usize, recipe: &Recipe, bundles: &Bundles) -> bool {
        let name = self.names.iter().find(|it| *it.1 == table).map(|it| *it.0);
        let Some((name, &last)) = name.zip(bundles.last()) else { return false };
        let goes_on = |it: &Name| self.held.get(it).is_some_and(|it| it.last() > Some(&last));
        let before = self.recipe(name, last + 1);
        let sources = before
            .iter()
            .flat_map(|(_, its)| its.bundled_sources().iter().filter(|it| **it != its.into));
        !recipe.asked.contains(&(BUNDLES - 1))
            && !before.is_empty()
            && sources.chain(recipe.is_update().then_some(&name)).all(goes_on)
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
        self.claims(name, |it| it.is_at_tip && !it.stops_short)
    }

    /// Likewise, given the runs for which the end of a source counts.
    fn claims(
        &self,
        name: Name,
        is_at_tip: impl Fn(&Run) -> bool,
    ) -> Vec<(&Run, &Recipe, Option<Bundles>)> {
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
                !is_at_tip(run) || Some(*it) <= run.bundles.last() || !run.retracted.contains(it)
            };
            let mut older = runs[..place].iter().flat_map(|(it, _)| &it.wrote).filter(is_left);
            let makers = runs[..place].iter().filter(|(_, it)| !it.is_update());
            let unasked =
                &makers.flat_map(|(_, it)| it.asked.clone()).collect::<Bundles>() - &recipe.asked;
            let is_later = |it: &usize| Some(it) > run.bundles.last();
            let is_earlier = |it: &usize| run.is_at_start && Some(it) < run.bundles.first();
            (run.bundles.iter().all(is_replaced)
                && older.all(|it| recipe.asked.contains(it) && is_replaced(it))
                && (is_at_tip(run) || !unasked.iter().any(is_later)))
            .then(|| {
                &unasked
                    .into_iter()
                    .filter(|it| is_later(it) || is_earlier(it))
                    .collect::<Bundles>()
                    | &recipe.asked
            })
        };
        runs.iter()
            .enumerate()
            .map(|(place, (run, recipe))| (*run, *recipe, claim(place)))
            .collect()
    }

    /// Oldest first.
    fn recipe(&self, name: Name, bundle: usize) -> Vec<(&Run, &Recipe)> {
        self.decide(name, bundle).0
    }

    pub fn ground(&self, name: Name, bundle: usize) -> Ground {
        self.decide(name, bundle).1
    }

    fn decide(&self, name: Name, bundle: usize) -> (Vec<(&Run, &Recipe)>, Ground) {
        let (standing, mut found) = (self.standing(name), Vec::<(&Run, &Recipe)>::new());
        let find = |id: &String| standing.iter().find(|it| it.0.id == *id);
        let (mut ground, mut updates) = (Ground::Open, Vec::<(&Run, &Recipe)>::new());
        for command in self.runs.iter().filter(|it| self.names.get(&name) == Some(&it.table)) {
            if let Some(runs) = self.chosen_by(command, bundle).filter(|_| ground != Ground::Run) {
                let named = self.place(&runs[runs.len() - 1]);
                let later = updates.iter().filter(|it| self.place(&it.0.id) > named).copied();
                found = runs.iter().filter_map(find).map(|it| (it.0, it.1)).chain(later).collect();
                ground = Ground::Choice;
            } else if let Some(&(run, recipe, ref claim)) = find(&command.id) {
                let has_written = run.wrote.contains(&bundle);
                let is_sure = has_written || claim.as_ref().is_some_and(|it| it.contains(&bundle));
                if is_sure || (found.is_empty() && recipe.asked.contains(&bundle)) {
                    if !recipe.is_update() {
                        (found, updates) = (vec![(run, recipe)], Vec::new());
                    } else if !found.is_empty() {
                        found.push((run, recipe));
                        updates.push((run, recipe));
                    }
                }
                if (is_sure && !recipe.is_update()) || (has_written && ground == Ground::Open) {
                    ground = Ground::Run;
                } else if !is_sure && claim.is_none() {
                    ground = Ground::Open;
                }
            }
        }
        (found, ground)
    }

    /// The runs that a command chooses for a bundle. A choice ends with the run that it names, or the first beneath that.
    fn chosen_by<'a>(&self, command: &'a Run, bundle: usize) -> Option<&'a [String]> {
        let Work::Choice(runs) = &command.work else { return None };
        let stands = self.stands(&runs[0]) && self.stands(&runs[runs.len() - 1]);
        (stands && command.bundles.contains(&bundle)).then_some(runs)
    }

    fn place(&self, id: &str) -> usize {
        self.runs.iter().position(|it| it.id == id).unwrap()
    }

    pub fn table_of(&self, id: &str) -> Option<Name> {
        let run = self.runs.iter().find(|it| it.id == id)?;
        self.names.iter().find(|it| *it.1 == run.table).map(|it| *it.0)
    }

    pub fn runs_of_recipe(&self, name: Name, bundle: usize) -> Vec<String> {
        self.recipe(name, bundle).iter().map(|(run, _)| run.id.clone()).collect()
    }

    /// None if it has no recipe, or one of its inputs lacks the bundle.
    pub fn rows(&self, imports: &Imports, name: Name, bundle: usize) -> Option<Vec<Row>> {
        self.rows_with(imports, &|_| imports, name, bundle)
    }

    /// Likewise, where each table has what it reads `whole` from a version of its own.
    pub fn rows_with<'a>(
        &self,
        imports: &Imports,
        whole: &dyn Fn(Name) -> &'a Imports,
        name: Name,
        bundle: usize,
    ) -> Option<Vec<Row>> {
        if name.dataset().is_some() {
            return imports.get(&name)?.get(bundle).cloned();
        }
        let mut rows = None;
        for (_, Recipe { function, into, .. }) in self.recipe(name, bundle) {
            let read = |(at, it): (usize, &Name)| match (function.shape, at) {
                (Shape::Ahead, 1) => {
                    let own = |at| self.rows_with(whole(name), whole, *it, at);
                    Some((0..BUNDLES).filter_map(own).concat())
                }
                _ if it == into => rows.clone(),
                _ => self.rows_with(imports, whole, *it, bundle),
            };
            let inputs: Vec<_> =
                function.sources.iter().enumerate().map(read).collect::<Option<_>>()?;
            rows = Some(function.apply(&inputs.iter().map(Vec::as_slice).collect_vec()));
        }
        rows
    }

    /// Whether a table is `source`, or any of its bundles is made from that, through any tables.
    pub fn is_made_from(&self, name: Name, source: Name) -> bool {
        let (mut found, mut unseen) = (BTreeSet::from([name]), vec![name]);
        while let Some(next) = unseen.pop() {
            let recipes = (0..BUNDLES).flat_map(|bundle| self.recipe(next, bundle));
            let sources = recipes.flat_map(|(_, it)| it.function.sources.iter().copied());
            unseen.extend(sources.filter(|it| found.insert(*it)));
        }
        found.contains(&source)
    }

    /// Whether whole runs have given it its functions, and those read nothing whole.
    pub fn is_by_bundle(&self, name: Name) -> bool {
        let is_plain = |it: &(&Run, &Recipe, Option<Bundles>)| {
            it.1.function.shape != Shape::Ahead && it.1.asked.len() == BUNDLES && it.2.is_some()
        };
        self.standing(name).iter().all(is_plain) && !self.has_stopped_run()
    }

    /// Whether a partial or stopped run may leave the function for some blocks unknown.
    pub fn has_rival(&self, name: Name) -> bool {
        self.claims(name, |it| it.is_at_tip).iter().any(|it| it.2.is_none())
    }

    /// Whether a run would have given the bundle another recipe, had it not stopped short, and nothing has
    /// settled that since.
    pub fn is_cut_off(&self, name: Name, bundle: usize) -> bool {
        let (runs, claimed) = (self.standing(name), self.recipe(name, bundle));
        let otherwise = self.claims(name, |it| it.is_at_tip);
        let mut short =
            (0..runs.len()).filter(|&at| runs[at].2.is_none() && otherwise[at].2.is_some());
        short.any(|at| {
            let (run, recipe, _) = runs[at];
            let last = *run.bundles.last().unwrap();
            let older = |all: &[(&Run, &Recipe)]| {
                let all = all.iter().filter(|it| self.place(&it.0.id) < self.place(&run.id));
                all.map(|it| it.1.function.clone()).collect_vec()
            };
            let mut own = older(&self.recipe(name, last));
            own.push(recipe.function.clone());
            let is_settled = runs[at + 1..].iter().any(|(later, its, claim)| {
                later.wrote.contains(&bundle)
                    || !its.is_update() && (claim.is_some() || later.bundles.last() >= Some(&last))
            });
            last < bundle
                && !claimed.is_empty()
                && older(&claimed) != own
                && !is_settled
                && !self.is_answered(run, recipe, bundle)
        })
    }

    fn is_answered(&self, run: &Run, recipe: &Recipe, bundle: usize) -> bool {
        let asked_by = recipe.redo_of.as_ref().filter(|it| self.stands(it)).unwrap_or(&run.id);
        let mut later = self.runs[self.place(asked_by)..].iter();
        later.any(|it| it.table == run.table && self.chosen_by(it, bundle).is_some())
    }

    /// Whether the function for a bundle is surely unknown.
    pub fn is_unknown(&self, name: Name, bundle: usize) -> bool {
        let runs = self.standing(name);
        let (last, claimed) =
            (runs.iter().flat_map(|it| it.0.bundles.last()).max(), self.recipe(name, bundle));
        let is_sure = |(run, recipe, _): &&(&Run, &Recipe, _)| {
            let ends_at_tip =
                run.is_at_tip && run.bundles.last() == last && recipe.redo_of.is_none();
            last.is_some_and(|last| {
                *last < bundle && (ends_at_tip || runs[0].0.wrote.contains(last))
            }) && self.runs_of_recipe(name, *last.unwrap()).contains(&run.id)
                && !claimed.is_empty()
                && claimed.iter().all(|(_, it)| it.function != recipe.function)
        };
        let mut rivals = runs.iter().filter(|it| it.2.is_none()).filter(is_sure);
        rivals.any(|it| !self.is_answered(it.0, it.1, bundle)) || self.is_cut_off(name, bundle)
    }

    /// Whether any run has left some of its bundles as they were.
    pub fn has_stopped_run(&self) -> bool {
        self.runs.iter().any(|it| it.wrote != it.bundles && !matches!(it.work, Work::Choice(_)))
    }
}

impl Run {
    fn reach(&mut self, Outcome { end, bundles, committed, superseded, .. }: &Outcome) {
        self.bundles.clone_from(bundles);
        self.wrote = if *end == End::Done { bundles.clone() } else { committed | superseded };
        self.has_committed |= !committed.is_empty();
    }
}

//! Seeded histories of appends, reorgs, fixes, updates, partial runs, undos and publishes, with refreshes between
//! and across them.
//!
//! After every move, each bundle that `stale` does not list must have its recipe's rows from scratch. A
//! refresh that is done must have left no other, and one that fails must have had a cause.

mod beside;
mod model;
#[cfg(test)]
mod tests;
mod users;

use std::collections::BTreeMap;
use std::fmt::Write;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

use itertools::{Itertools, iproduct};
use rebundle_model::api::refresh::{RefreshRequest, TableRefresh};
use rebundle_model::api::runs::RunState;
use rebundle_model::refresh::Amendment;
use rebundle_model::{BundleId, list_ranges};
use rebundle_scheduler_core::refresh::Refresh;

use self::model::{Ground, Imports, Model};
pub use self::users::{FIRST_SEED_BESIDE_RERUNS, FIRST_SEED_WITH_REORGS};
use self::users::{IMPORTS, Move, Refreshing, TARGETS};
use crate::drivers::{Driver, End, InProcess, Tables};
use crate::script::chain::{BUNDLE_BLOCKS, BUNDLES, Chain, Density, Row};
use crate::script::{Name, Step};
use rebundle_catalog_core::Sabotaged;

/// A refresh that takes more is stuck.
const MAX_ROUNDS: usize = 40;

/// A history as it was played, up to its first violation.
pub struct Played {
    pub commands: String,
    pub violation: Option<String>,
    /// How often each scene came up that the histories are meant to reach.
    pub scenes: BTreeMap<&'static str, u64>,
}

impl Played {
    /// A panic of the `game` is its violation.
    pub(crate) fn of(game: impl FnOnce(&mut Self)) -> Self {
        let mut played = Self { commands: String::new(), violation: None, scenes: BTreeMap::new() };
        let verdict = catch_unwind(AssertUnwindSafe(|| game(&mut played)));
        let text = |panic: Box<dyn std::any::Any + Send>| {
            let text = panic.downcast_ref::<&str>().map(ToString::to_string);
            text.or(panic.downcast_ref().cloned()).unwrap_or_default()
        };
        Self { violation: verdict.err().map(text), ..played }
    }
}

/// Rows, and the runs of a recipe that gave them.
type Making = (Rc<[Row]>, Vec<String>);

struct Game<'a> {
    product: InProcess<'a>,
    model: Model,
    tables: Tables,
    imports: Imports,
    chain_end: u32,
    /// The runs of the recipe that a bundle's rows were last made with, by its table's identity.
    owners: BTreeMap<(usize, usize), Vec<String>>,
    /// Likewise, all the rows that each has had.
    makings: BTreeMap<(usize, usize), Vec<Making>>,
    played: &'a mut Played,
}

pub fn play(seed: u64, sabotaged: Sabotaged) -> Played {
    play_moves(seed, sabotaged, &users::moves(seed))
}

/// Leaves out every move without which the seed still fails, but no import, which would leave a gap.
pub fn shrunk(seed: u64, sabotaged: Sabotaged) -> Played {
    let mut moves = users::moves(seed);
    for place in (0..moves.len()).rev().cycle().take(2 * moves.len()) {
        if moves.get(place).is_some_and(|it| !it.imports()) {
            let fewer = [&moves[..place], &moves[place + 1..]].concat();
            if play_moves(seed, sabotaged, &fewer).violation.is_some() {
                moves = fewer;
            }
        }
    }
    play_moves(seed, sabotaged, &moves)
}

fn play_moves(seed: u64, sabotaged: Sabotaged, moves: &[Move]) -> Played {
    let chain = Chain::new(seed, [Density { max_step: 30, max_rows: 2, is_keyed: true }; 2]);
    Played::of(|played| {
        let (product, (model, tables, imports, owners, makings)) =
            (InProcess::start(sabotaged, &chain), Default::default());
        let mut game =
            Game { product, model, tables, imports, chain_end: 0, owners, makings, played };
        for next in moves {
            match next {
                Move::Command(step) => game.command(step),
                Move::Refresh(refreshing) => game.refresh(refreshing),
                Move::Beside(beside) => game.beside(beside),
            }
        }
    })
}

/// Those of the ranges of blocks in a message.
fn named_bundles(message: &str) -> impl Iterator<Item = usize> {
    let bundle = |block: &str| Some(block.parse::<usize>().ok()? / BUNDLE_BLOCKS as usize);
    let ranges = message.split([' ', ',']).filter_map(|it| it.split_once(':'));
    ranges.filter_map(move |(start, end)| Some(bundle(start)?..bundle(end)?.min(BUNDLES))).flatten()
}

impl Game<'_> {
    fn command(&mut self, step: &Step) {
        writeln!(self.played.commands, "{step}").unwrap();
        let outcome = self.product.perform(step);
        if outcome.end != End::Done {
            let (end, committed, said) = (outcome.end, &outcome.committed, &outcome.said);
            writeln!(self.played.commands, "    {end}, with commits {committed:?}: {said}")
                .unwrap();
        }
        self.count(outcome.said.contains("from later input"), "a resumed run kept off later input");
        assert!(
            outcome.end == End::Done || !matches!(step, Step::Import(_)),
            "a sound import was refused"
        );
        let (before, unclaimed) = (self.tables.clone(), self.unclaimed_beneath(step));
        self.note_held();
        self.model.take(step, &outcome);
        self.tables = self.product.read();
        self.note_import(step);
        if let (Step::Rollback { .. } | Step::RestoreTo { .. }, End::Done) = (step, outcome.end) {
            self.check_undo(&outcome.committed);
        }
        for (name, bundle) in self.bundles() {
            if before.get(&name).map(|it| &it[bundle]) != Some(&self.tables[&name][bundle])
                || outcome.committed.contains(&bundle)
            {
                self.owners.remove(&(self.model.names[&name], bundle));
                if matches!(step, Step::Run { .. } | Step::Redo { .. }) {
                    self.note_making(name, bundle);
                }
            }
        }
        for (name, bundle, runs) in
            unclaimed.into_iter().filter(|it| outcome.committed.contains(&it.1))
        {
            let making = (self.rows(name, bundle), runs);
            self.makings.entry((self.model.names[&name], bundle)).or_default().push(making);
        }
        self.check_stale();
    }

    /// The bundles of an update's table that have lost their claim, each with the runs behind the rows that it would
    /// give them. It gives them no recipe either.
    fn unclaimed_beneath(&self, step: &Step) -> Vec<(Name, usize, Vec<String>)> {
        let Step::Run { id, function, into, .. } = step else { return Vec::new() };
        let is_update = function.sources.contains(into) && self.model.names.contains_key(into);
        let each = (0..BUNDLES).filter(|_| is_update).filter_map(|bundle| {
            Some((*into, bundle, [self.lost_claim(*into, bundle)?, &[id.to_string()]].concat()))
        });
        each.collect()
    }

    fn note_import(&mut self, step: &Step) {
        let Step::Import(import) = step else { return };
        if import.name == Name::Txs {
            self.chain_end = import.export.blocks.end;
        }
        let bundles = 0..import.export.blocks.end.div_ceil(BUNDLE_BLOCKS) as usize;
        self.imports
            .insert(import.name, bundles.map(|it| self.rows(import.name, it).to_vec()).collect());
    }

    fn note_held(&mut self) {
        let held = |name: &Name| {
            // An import also has the bundles that it declares, and has no rows of.
            let declared = self.imports.get(name).map_or(0, Vec::len);
            (
                *name,
                (0..BUNDLES)
                    .filter(|it| *it < declared || !self.rows(*name, *it).is_empty())
                    .collect(),
            )
        };
        self.model.held = self.tables.keys().map(held).collect();
    }

    fn check_undo(&mut self, committed: &model::Bundles) {
        for ((_, bundle), owners) in self.owners.clone() {
            if let Some(undone) = owners.iter().find(|it| !self.model.stands(it)) {
                assert!(
                    committed.contains(&bundle),
                    "bundle {bundle} keeps refreshed rows of {undone}"
                );
                self.count(true, "refreshed rows undone");
            }
        }
    }

    fn note_making(&mut self, name: Name, bundle: usize) {
        let making = (self.rows(name, bundle), self.model.runs_of_recipe(name, bundle));
        let all = self.makings.entry((self.model.names[&name], bundle)).or_default();
        if !making.0.is_empty() && !making.1.is_empty() && !all.contains(&making) {
            all.push(making);
        }
    }

    /// The runs behind a bundle's rows, if it has no recipe though nobody has undone any of them.
    fn lost_claim(&self, name: Name, bundle: usize) -> Option<&[String]> {
        let mut makings = self.makings.get(&(self.model.names[&name], bundle))?.iter();
        let (_, runs) = makings.find(|(rows, runs)| {
            *rows == self.rows(name, bundle) && runs.iter().all(|it| self.model.stands(it))
        })?;
        self.model.runs_of_recipe(name, bundle).is_empty().then_some(runs)
    }

    fn check_stale(&mut self) {
        for name in self.model.names.keys().copied().collect_vec() {
            let stale = self.product.stale(name);
            for bundle in (0..BUNDLES).filter(|it| !stale.contains(it)) {
                let is_right = self.is_right(&self.imports, name, bundle);
                assert!(
                    is_right,
                    "bundle {bundle} of {name} lacks the rows of {:?}, and is not stale",
                    self.model.runs_of_recipe(name, bundle)
                );
                self.note_making(name, bundle);
            }
        }
    }

    fn refresh(&mut self, how: &Refreshing) {
        let named = how.table.map_or(IMPORTS.into(), |it| vec![it]);
        let request = RefreshRequest {
            tables: named.iter().map(|it| it.to_string().parse().unwrap()).collect(),
            downstream: how.table.is_none(),
            using: how.using.map(|it| it.to_string().parse().unwrap()),
            ..RefreshRequest::default()
        };
        let using = how.using.iter().map(|it| format!(" --using {it}")).join("");
        writeln!(self.played.commands, "refresh {}{using}", named.iter().join(" ")).unwrap();
        self.note_held();
        let Ok(first) = self.product.begin_refresh(request.clone()) else {
            return how.meanwhile.iter().for_each(|step| self.command(step));
        };
        // Each with the imports that it began with.
        let (mut all, mut is_raced) =
            (vec![(first, self.imports.clone())], !how.meanwhile.is_empty());
        for round in 0.. {
            assert!(round < MAX_ROUNDS, "a refresh is stuck: {:#?}", all[0].0);
            let tasks = (is_raced && round == how.round).then_some(how.tasks);
            all.retain_mut(|(refresh, imports)| self.round(refresh, imports, tasks));
            if is_raced && (tasks.is_some() || all.is_empty()) {
                is_raced = false;
                writeln!(self.played.commands, "# in round {round}, after {tasks:?} tasks:")
                    .unwrap();
                self.count(
                    all.iter().any(|it| !it.0.awaited().is_empty()),
                    "a command beside a refresh",
                );
                if how.is_restarted {
                    writeln!(self.played.commands, "# every node is killed").unwrap();
                    self.product.restart();
                    self.count(!all.is_empty(), "a restart during a refresh");
                }
                self.owners.clear();
                // An undo needs no worker, so it can end before the refresh's tasks do.
                self.product.pause_worker(matches!(how.meanwhile[..], [Step::Rollback { .. }]));
                how.meanwhile.iter().for_each(|step| self.command(step));
                self.product.pause_worker(false);
                if how.is_cancelled {
                    all.iter_mut().for_each(|it| it.0.cancel());
                }
                let second = how.is_overtaken.then(|| self.product.begin_refresh(request.clone()));
                all.extend(second.and_then(Result::ok).map(|it| (it, self.imports.clone())));
            }
            if all.is_empty() {
                return;
            }
        }
    }

    /// Returns whether the refresh goes on.
    fn round(&mut self, refresh: &mut Refresh, began_with: &Imports, tasks: Option<usize>) -> bool {
        let was_stale =
            self.model.names.contains_key(&Name::S).then(|| self.product.stale(Name::S));
        let before = self.tables.clone();
        let steps = self.product.round(refresh, tasks);
        for amendment in steps.amendments {
            if let Amendment::Choice { name, choice, .. } = amendment {
                let is_chosen = |it: &usize| choice.bundles.contains(BundleId(*it as u64));
                let using = refresh.question().request.using.as_ref().unwrap();
                let (name, bundles) =
                    (name.name().parse().unwrap(), (0..BUNDLES).filter(is_chosen).collect());
                self.check_choice(name, &bundles);
                self.model.choose(name, using.as_str(), bundles);
                self.count(true, "a choice of --using");
            }
        }
        for (_, pass) in steps.runs {
            let (table, recipe) =
                (&pass.target.name, pass.steps.iter().map(|it| &it.run).join(", "));
            let blocks = list_ranges(pass.bundles.ranges());
            writeln!(self.played.commands, "    it makes {blocks} of {table} with {recipe}")
                .unwrap();
            self.count(pass.steps.len() > 1, "updates replayed");
            let reads_list = pass.steps.iter().flat_map(|it| &it.tables).any(|it| it.is_lookup());
            self.count(reads_list, "a lookup read");
        }
        self.tables = self.product.read();
        for (name, bundle) in self.bundles() {
            let (key, recipe) =
                ((self.model.names[&name], bundle), self.model.runs_of_recipe(name, bundle));
            if before[&name][bundle] != self.tables[&name][bundle] {
                let is_removed = self.rows(name, bundle).is_empty();
                self.count(
                    is_removed && bundle >= self.imports[&Name::Logs].len(),
                    "a retracted bundle removed",
                );
                self.note_making(name, bundle);
                self.owners.insert(key, if is_removed { Vec::new() } else { recipe });
            } else if self.owners.get(&key) != Some(&recipe) {
                self.owners.remove(&key);
            }
        }
        // The next round would mend it, but until then a user's command would be undone.
        if let Some(was_stale) = was_stale.filter(|_| *began_with == self.imports) {
            let mut fresh = (0..BUNDLES).filter(|&it| {
                !was_stale.contains(&it) || before[&Name::S][it] != self.tables[&Name::S][it]
            });
            let is_kept = fresh.all(|it| self.is_right(began_with, Name::S, it));
            assert!(is_kept, "a refresh has given s other rows than its recipe's");
        }
        self.check_stale();
        let status = refresh.status();
        if matches!(status.state, RunState::Done | RunState::Failed) {
            self.check_end(&status.progress.tables, began_with, status.error.is_some());
            let using = refresh.question().request.using.iter().filter(|_| status.error.is_none());
            using.for_each(|it| self.check_using(it.as_str(), &status.progress.tables));
        }
        self.count(status.state == RunState::Cancelled, "cancelled");
        !status.state.has_ended()
    }

    fn check_choice(&mut self, name: Name, bundles: &model::Bundles) {
        for &bundle in bundles {
            let ground = self.model.ground(name, bundle);
            let is_free = match ground {
                Ground::Run => false,
                Ground::Choice => self.rows(name, bundle).is_empty(),
                Ground::Open => true,
            };
            assert!(is_free, "--using has taken bundle {bundle} of {name}, which was settled");
            self.count(ground == Ground::Choice, "a choice taken over");
        }
    }

    /// It must have got all that was unknown, and all that an earlier choice had yet to make.
    fn check_using(&self, using: &str, tables: &[TableRefresh]) {
        let Some(name) = self.model.table_of(using) else { return };
        if !tables.iter().any(|it| it.table.name() == name.to_string() && it.blocked_by.is_none()) {
            return;
        }
        for bundle in 0..BUNDLES {
            let is_anothers = self.model.ground(name, bundle) == Ground::Choice
                && !self.model.held[&name].contains(&bundle)
                && !self.model.runs_of_recipe(name, bundle).iter().any(|it| it == using);
            let is_ignored = is_anothers || self.model.is_unknown(name, bundle);
            assert!(!is_ignored, "--using {using} was ignored for bundle {bundle} of {name}");
        }
    }

    fn check_end(&mut self, tables: &[TableRefresh], began_with: &Imports, is_cut_short: bool) {
        let name = |it: &TableRefresh| it.table.name().parse::<Name>().unwrap();
        if is_cut_short {
            return assert!(!self.model.names.contains_key(&Name::U), "it has failed as a whole");
        }
        let fresh = tables.iter().filter(|it| it.blocked_by.is_none()).map(name).collect_vec();
        let first_wrong = |imports| {
            iproduct!(&fresh, 0..BUNDLES)
                .find(|(name, bundle)| !self.is_right(imports, **name, *bundle))
        };
        let wrong = first_wrong(began_with).and(first_wrong(&self.imports));
        assert!(wrong.is_none(), "{wrong:?} lacks its recipe's rows after the refresh");
        for (&name, bundle) in iproduct!(&fresh, 0..BUNDLES) {
            let is_guessed =
                self.model.is_unknown(name, bundle) && !self.rows(name, bundle).is_empty();
            assert!(!is_guessed, "the function for bundle {bundle} of {name} was guessed");
        }
        self.count(
            tables.iter().filter(|it| it.bundles > 0).count() == TARGETS.len(),
            "three tables made",
        );
        for (table, cause) in
            tables.iter().filter_map(|it| Some((name(it), &it.blocked_by.as_ref()?.message)))
        {
            writeln!(self.played.commands, "    {table} is blocked: {cause}").unwrap();
            let lacks_input = |bundle| {
                bundle < self.imports[&Name::Logs].len()
                    && !self.model.runs_of_recipe(table, bundle).is_empty()
                    && self.model.rows(&self.imports, table, bundle).is_none()
            };
            let has_rival = self.model.has_rival(table);
            let is_cut_off = named_bundles(cause).any(|it| self.model.is_cut_off(table, it));
            let causes = [
                ("is blocked", true),
                (
                    "is unknown",
                    has_rival
                        || is_cut_off
                        || named_bundles(cause).any(|it| self.lost_claim(table, it).is_some()),
                ),
                ("has yet to write", has_rival && self.model.has_stopped_run()),
                ("half rewritten", self.model.has_stopped_run()),
                ("has a gap", has_rival || (0..BUNDLES).any(lacks_input)),
                // A known issue.
                ("nothing vouches for its blocks 0:1000", self.chain_end < BUNDLE_BLOCKS),
                ("holds no bundle", (0..BUNDLES).any(lacks_input)),
            ];
            let found = causes.into_iter().find(|(words, may_be)| cause.contains(words) && *may_be);
            self.count(
                true,
                found.unwrap_or_else(|| panic!("{table} is blocked for nothing: {cause}")).0,
            );
        }
    }

    fn is_right(&self, imports: &Imports, name: Name, bundle: usize) -> bool {
        *self.rows(name, bundle) == self.model.rows(imports, name, bundle).unwrap_or_default()
    }

    fn rows(&self, name: Name, bundle: usize) -> Rc<[Row]> {
        self.tables[&name][bundle].clone().expect("no file is lost")
    }

    fn bundles(&self) -> Vec<(Name, usize)> {
        iproduct!(self.model.names.keys().copied(), 0..BUNDLES).collect()
    }

    fn count(&mut self, has_happened: bool, scene: &'static str) {
        *self.played.scenes.entry(scene).or_default() += u64::from(has_happened);
    }
}

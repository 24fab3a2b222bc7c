//! The tables that a refresh covers, each with its recipes and the tables that those would read.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::api::runs::Redo;
use rebundle_model::ends::Arms;
use rebundle_model::refresh::PlanQuestion;
use rebundle_model::{BlockRange, BlockSet, BundleSet, Problem, RunId, RunSeq, TableId, TableName};

use super::beside::{AtWork, Writers};
use crate::guards::{redo, redo_sources};
use crate::lineage::coverage;
use crate::lineage::history::{Bases, History};
use crate::lineage::recipes::{Recipes, Unknown, onwards};
use crate::state::marks::Input;
use crate::state::provenance::Provenance;
use crate::state::records::{Table, TableKind};
use crate::state::store::{Typed, at_once};
use crate::state::writers::Recipe;
use crate::state::{keys, load, succession, summaries};
use crate::{Records, Result};

pub(super) struct Graph {
    /// Inputs first.
    pub nodes: Vec<Node>,
    pub left_out: Vec<TableName>,
    pub unopened: BTreeSet<RunId>,
}

pub(super) struct Node {
    pub table: Table,
    pub history: History,
    /// Of the rows that it has.
    pub bases: Bases,
    /// Its blocks.
    pub has: BlockSet,
    pub recipes: Recipes,
    pub writers: Writers,
    /// The bundles whose function is unknown only for the rows that they have.
    pub disputed: BundleSet,
    /// The recipe that `--using` names, if it is this table's.
    pub using: Option<Vec<RunSeq>>,
    /// What would now be read in the place of each input, by its name and ID.
    sources: BTreeMap<(TableName, TableId), Table>,
    /// A source that cannot be found, or a cycle.
    pub obstacle: Option<Problem>,
}

fn is_target(table: &Table) -> bool {
    matches!(table.kind, TableKind::Target(_))
}

impl Graph {
    pub fn load(records: &dyn Records, question: &PlanQuestion) -> Result<Self> {
        let request = &question.request;
        let using = request.using.clone().map(|it| redo::redone(records, &Redo::of(it)));
        let using = using.transpose()?.map(|it| (it.opened.table, it.opened.seq));
        let at_work = AtWork::load(records, &question.at_work)?;
        let load = |tables: Vec<Table>| {
            let node = |records: &dyn Records, table: &Table| {
                Ok((table.id, Node::load(records, at_work.on(table.id), table.clone(), using)?))
            };
            at_once(records, &tables, node)
        };
        let mut pending: Vec<_> =
            request.tables.iter().map(|it| load::table(records, it)).try_collect()?;
        let (mut others, mut left_out) = (BTreeMap::new(), Vec::new());
        if request.downstream {
            // A pull request that breaks must not fail the daily job.
            let stages = records.all(keys::stages())?;
            let unpublished = stages.iter().filter(|it| it.published_until.is_none());
            let staged = BTreeSet::from_iter(unpublished.flat_map(|it| it.staged_names()));
            let mut tables = load::tables(records)?;
            tables.retain(|it| is_target(it) && !staged.contains(&it.name));
            others.extend(load(tables)?);
            // It finds the cycles.
            others = in_order(others).into_iter().map(|it| (it.table.id, it)).collect();
            let (own, below): (Vec<_>, _);
            below = downstream(records, &pending, &others)?;
            (own, left_out) = below.into_iter().partition(|it| question.may_write(&it.name));
            pending.extend(own);
        }
        let mut covered = BTreeMap::new();
        while !pending.is_empty() {
            let new =
                pending.into_iter().filter(|it| is_target(it) && !covered.contains_key(&it.id));
            let (known, unknown): (Vec<_>, _) =
                new.unique_by(|it| it.id).partition(|it| others.contains_key(&it.id));
            let mut nodes = known.iter().filter_map(|it| others.remove_entry(&it.id)).collect_vec();
            nodes.extend(load(unknown)?);
            pending = nodes.iter().flat_map(|it| it.1.inputs()).cloned().collect();
            covered.extend(nodes);
        }
        if let Some((run, (table, _))) = request.using.as_ref().zip(using)
            && !covered.contains_key(&table)
        {
            let message = format!("run `{run}` wrote none of the tables that this refresh covers");
            return Err(Problem::invalid(message).hint("`rebundle table` lists a table's runs"));
        }
        left_out.retain(|it| !covered.contains_key(&it.id));
        let left_out = left_out.into_iter().map(|it| it.name).sorted().collect();
        Ok(Self { nodes: in_order(covered), left_out, unopened: at_work.unopened })
    }
}

/// The tables that are made from `roots`, through any others.
fn downstream(
    records: &dyn Records,
    roots: &[Table],
    all: &BTreeMap<TableId, Node>,
) -> Result<Vec<Table>> {
    let mut reads = Vec::new();
    for node in all.values() {
        reads.extend(node.sources.values().map(|it| (it.id, node)));
        // What blocks a table must not hide it.
        if node.obstacle.is_some() {
            reads.extend(made_from(records, &node.history)?.into_iter().map(|it| (it, node)));
        }
    }
    let (readers, mut found) = (reads.into_iter().into_group_map(), Vec::new());
    let mut pending = roots.iter().map(|it| it.id).collect_vec();
    let mut seen = BTreeSet::from_iter(pending.clone());
    while let Some(id) = pending.pop() {
        for Node { table, .. } in readers.get(&id).into_iter().flatten() {
            if seen.insert(table.id) {
                pending.push(table.id);
                found.push(table.clone());
            }
        }
    }
    Ok(found)
}

/// All that a table's standing runs read, through any tables, and whatever has taken their places.
fn made_from(records: &dyn Records, history: &History) -> Result<BTreeSet<TableId>> {
    let (mut read, mut present) = (BTreeSet::new(), BTreeSet::new());
    let mut pending = vec![history.clone()];
    while let Some(history) = pending.pop() {
        let inputs = history.standing().flat_map(|(_, it)| it.tables());
        for Input { name, id, .. } in inputs.unique_by(|it| (&it.name, it.id)) {
            let now = [load::find_table(records, name)?, succession::living(records, *id, name)?];
            present.extend(now.iter().flatten().map(|it| it.id));
            if read.insert(*id) {
                pending.push(History::load(records, *id)?);
            }
        }
    }
    Ok(&read | &present)
}

/// Each cycle is cut at one table, which is blocked, and so blocks the others.
fn in_order(mut left: BTreeMap<TableId, Node>) -> Vec<Node> {
    let mut ordered = Vec::new();
    while let Some(first) = left.values().min_by_key(|it| &it.table.name) {
        let awaited = |node: &Node| node.inputs().map(|it| it.id).find(|it| left.contains_key(it));
        let ready = left.values().filter(|it| awaited(it).is_none());
        let ready = ready.sorted_by_key(|it| &it.table.name).map(|it| it.table.id).collect_vec();
        if ready.is_empty() {
            let path = std::iter::successors(Some(first.table.id), |it| awaited(&left[it]));
            let id = path.duplicates().next().expect("each that is left awaits another");
            let input = awaited(&left[&id]).expect("it is on the path");
            left.get_mut(&id).expect("it is on the path").cut_off_from(input);
        }
        ordered.extend(ready.iter().filter_map(|it| left.remove(it)));
    }
    ordered
}

impl Node {
    fn load(
        records: &dyn Records,
        writers: Writers,
        table: Table,
        using: Option<(TableId, RunSeq)>,
    ) -> Result<Self> {
        let history = History::load(records, table.id)?;
        // In the middle of a rerun, this reads a record for every 64 bundles. So it is done once.
        let held = summaries::current(records, &table)?;
        let (bases, has) = (history.bases(&held), coverage::of_extents(records, &held)?.blocks);
        drop(held);
        let mut recipes = writers.recipes(records, &history, &bases)?;
        recipes.unknown.extend(unclaimed(&history, &recipes, &bases));
        let outranked = outranked(&history, &recipes, &bases);
        let disputed =
            BundleSet::covering(outranked.iter().flat_map(|it| it.bundles.ranges()).copied());
        recipes.bundles.retain(|_, its| {
            *its = its.difference(&disputed);
            !its.is_empty()
        });
        recipes.unknown.extend(outranked);
        let using = using.filter(|it| it.0 == table.id);
        let using =
            using.map(|(_, run)| recipe_of(records, &history, &recipes, run)).transpose()?;
        let (mut sources, mut obstacle) = (BTreeMap::new(), None);
        let doubted = recipes.unknown.iter().map(|it| &it.claimed);
        let rivals = recipes.unknown.iter().filter_map(|it| recipes.last_with(it.rival));
        let may_run = recipes.bundles.keys().chain(rivals).flatten().map(|it| (*it, true));
        // A source that only such a recipe reads is no obstacle to choosing another.
        let doubted = doubted.flatten().map(|it| (*it, using.is_none()));
        for (run, is_needed) in may_run.chain(doubted).unique_by(|it| it.0) {
            let (id, recipe) = (&history.get(run).run, history.recipe(run));
            if is_needed && recipe.tables().next().is_none() {
                let message = format!("it is not known which tables run `{id}` read");
                obstacle = Some(Problem::conflict(message).hint(redo::ANOTHER_RUN));
            }
            for input in recipe.tables().filter(|it| it.id != table.id) {
                let key = (input.name.clone(), input.id);
                if sources.contains_key(&key) {
                    continue;
                }
                match crate::unless_unreadable(redo_sources::in_place_of(records, id, input))? {
                    Ok(source) => drop(sources.insert(key, source)),
                    Err(problem) if is_needed => obstacle = Some(problem),
                    Err(_) => {}
                }
            }
        }
        Ok(Self {
            table,
            history,
            bases,
            has,
            recipes,
            writers,
            disputed,
            using,
            sources,
            obstacle,
        })
    }

    /// Whether that is so of any function that some bundle is to have.
    pub fn has_recipe(&self, is_so: impl Fn(&Recipe) -> bool) -> bool {
        self.recipes.bundles.keys().flatten().any(|it| is_so(self.history.recipe(*it)))
    }

    /// None for an update's own table, and where there is an obstacle.
    pub fn source(&self, input: &Input) -> Option<&Table> {
        self.sources.get(&(input.name.clone(), input.id))
    }

    /// Those of a `recipe`'s functions together, by the tables that they would read now.
    pub fn arms(&self, records: &dyn Records, recipe: &[RunSeq]) -> Result<Arms> {
        let (mut all, mut has_union) = (Arms::new(), false);
        for run in recipe.iter().rev() {
            let Recipe { inputs, arms, .. } = self.history.recipe(*run);
            has_union |= match arms {
                Some(arms) => !arms.is_empty(),
                // Earlier releases recorded only whose rows it returns.
                None if inputs.len() > 1 => {
                    let bases = Provenance::of_run(records, &self.history.get(*run).run)?.bases;
                    !bases.iter().map(|it| &it.0).all_equal()
                }
                None => false,
            };
            let arm_of =
                |input: &&Input| arms.iter().flatten().position(|it| it.contains(&input.id));
            let earlier = BTreeSet::from_iter(all.iter().flatten().copied());
            for (_, joined) in BTreeMap::from_iter(inputs.iter().into_group_map_by(arm_of)) {
                let sources = joined.iter().filter_map(|it| self.source(it));
                let mut arm = BTreeSet::from_iter(sources.map(|it| it.id));
                // What an update joins to its own table is joined to all the arms of that.
                if !arm.is_empty() && joined.iter().any(|it| it.id == self.table.id) {
                    arm.extend(&earlier);
                }
                let overlapping = all.extract_if(.., |it| !it.is_disjoint(&arm)).collect_vec();
                arm.extend(overlapping.into_iter().flatten());
                all.extend((!arm.is_empty()).then_some(arm));
            }
        }
        Ok(if has_union { all } else { Arms::new() })
    }

    /// The targets that it reads.
    pub fn inputs(&self) -> impl Iterator<Item = &Table> {
        self.sources.values().filter(|it| is_target(it)).unique_by(|it| it.id)
    }

    pub fn imports(&self) -> impl Iterator<Item = &Table> {
        self.sources.values().filter(|it| !is_target(it))
    }

    fn cut_off_from(&mut self, input: TableId) {
        let name = &self.table.name;
        let how = match self.inputs().find(|it| it.id == input && input != self.table.id) {
            Some(other) => format!("by way of `{}`", other.name),
            None => "since it was published over its own source".into(),
        };
        let message = format!("`{name}` would be made from itself, {how}");
        self.obstacle = Some(Problem::conflict(message).hint(format!(
            "run a function over all of `{name}` that reads only tables which are not made from it"
        )));
        self.sources.retain(|_, it| it.id != input);
    }
}

/// Rows that no run claims, though all the runs behind them stand. Nobody has undone those, so they stay.
fn unclaimed(history: &History, recipes: &Recipes, bases: &Bases) -> Vec<Unknown> {
    let taken = recipes.bundles.values().chain(recipes.unknown.iter().map(|it| &it.bundles));
    let taken = BundleSet::covering(taken.flat_map(BundleSet::ranges).copied());
    let (mut found, held) = (Vec::new(), bases.within(0..u64::MAX).collect_vec());
    for (place, (blocks, basis)) in held.iter().enumerate() {
        let own = BundleSet::covering([BlockRange { start: blocks.start, end: blocks.end }]);
        let claimed = basis.iter().map(|it| history.age(*it)).collect_vec();
        if !own.difference(&taken).is_empty()
            && claimed.iter().all(|it| history.undoer(*it).is_none())
        {
            // The table may have been meant to go on growing.
            let bundles = if place + 1 == held.len() { onwards(blocks.start) } else { own };
            found.push(Unknown { bundles: bundles.difference(&taken), rival: claimed[0], claimed });
        }
    }
    found
}

/// Rows of standing runs, where an older run has the claim without them. To follow that could undo a fix.
fn outranked(history: &History, recipes: &Recipes, bases: &Bases) -> Vec<Unknown> {
    let chosen = BundleSet::covering(recipes.chosen.iter().flat_map(|it| it.1.ranges()).copied());
    let mut found = Vec::new();
    for (claimed, bundles) in &recipes.bundles {
        for range in bundles.difference(&chosen).ranges() {
            for (blocks, basis) in bases.within(range.start..range.end) {
                let mut held = basis.iter().rev().map(|it| history.age(*it));
                // Only the claims of formats without edges gave a run blocks that are another's.
                let is_rival = |it: &RunSeq| {
                    *it > claimed[claimed.len() - 1]
                        && !claimed.contains(it)
                        && history.recipe(*it).edges.is_none()
                };
                if let Some(rival) = held.find(is_rival)
                    && basis.iter().all(|it| history.undoer(*it).is_none())
                {
                    let blocks = BlockRange { start: blocks.start, end: blocks.end };
                    let bundles = BundleSet::covering([blocks]);
                    found.push(Unknown { bundles, claimed: claimed.clone(), rival });
                }
            }
        }
    }
    found
}

/// A run, and if it is an update, those that it builds on in its last bundles.
fn recipe_of(
    records: &dyn Records,
    history: &History,
    recipes: &Recipes,
    run: RunSeq,
) -> Result<Vec<RunSeq>> {
    let run = history.age(run);
    let id = &history.get(run).run;
    let refusal = |why| {
        Problem::conflict(format!("run `{id}` {why}"))
            .hint("name a run that `rebundle table` lists")
    };
    if history.undoer(run).is_some() {
        return Err(refusal("has been undone"));
    } else if load::run_and_progress(records, id)?.1.first_swap.is_none() {
        return Err(refusal("has committed nothing"));
    } else if !history.recipe(run).is_update {
        return Ok(vec![run]);
    }
    let recipe = recipes.last_with(run);
    let recipe =
        recipe.ok_or_else(|| refusal("is an update, and no bundle has its rows any more"))?;
    Ok(recipe.iter().copied().skip_while(|it| *it != run).collect())
}

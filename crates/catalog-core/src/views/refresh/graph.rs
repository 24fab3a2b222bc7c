//! The tables that a refresh covers, each with its recipes and the tables that those would read.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::api::runs::Redo;
use rebundle_model::refresh::PlanQuestion;
use rebundle_model::{Problem, RunSeq, TableId, TableName};

use crate::guards::{redo, redo_sources};
use crate::lineage::history::History;
use crate::lineage::recipes::{self, Recipes};
use crate::state::ancestry::unite;
use crate::state::load;
use crate::state::marks::Input;
use crate::state::records::{Table, TableKind};
use crate::{Records, Result};

pub(super) struct Graph {
    /// Inputs first.
    pub nodes: Vec<Node>,
    pub left_out: Vec<TableName>,
}

pub(super) struct Node {
    pub table: Table,
    pub history: History,
    /// Blocks whose function is unknown count as the rival's, or as those of `using`.
    pub recipes: Recipes,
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
        let mut pending: Vec<_> =
            request.tables.iter().map(|it| load::table(records, it)).try_collect()?;
        let (mut others, mut left_out) = (BTreeMap::new(), Vec::new());
        if request.downstream {
            for table in load::tables(records)?.into_iter().filter(is_target) {
                others.insert(table.id, Node::load(records, table, using)?);
            }
            let own: Vec<_>;
            (own, left_out) =
                downstream(&pending, &others).partition(|it| question.may_write(&it.name));
            pending.extend(own);
        }
        let mut covered = BTreeMap::new();
        while let Some(table) = pending.pop() {
            if is_target(&table) && !covered.contains_key(&table.id) {
                let known = others.remove(&table.id);
                let node = known.map_or_else(|| Node::load(records, table, using), Ok)?;
                pending.extend(node.inputs().cloned());
                covered.insert(node.table.id, node);
            }
        }
        if let Some((run, (table, _))) = request.using.as_ref().zip(using)
            && !covered.contains_key(&table)
        {
            let message = format!("run `{run}` wrote none of the tables that this refresh covers");
            return Err(Problem::invalid(message).hint("`rebundle table` lists a table's runs"));
        }
        left_out.retain(|it| !covered.contains_key(&it.id));
        let left_out = left_out.into_iter().map(|it| it.name).sorted().collect();
        Ok(Self { nodes: in_order(covered), left_out })
    }
}

/// The tables that are made from `roots`, through any others.
fn downstream(roots: &[Table], all: &BTreeMap<TableId, Node>) -> impl Iterator<Item = Table> {
    let reads = all.values().flat_map(|node| node.sources.values().map(move |it| (it.id, node)));
    let (readers, mut found) = (reads.into_group_map(), Vec::new());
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
    found.into_iter()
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
    fn load(records: &dyn Records, table: Table, using: Option<(TableId, RunSeq)>) -> Result<Self> {
        let history = History::load(records, table.id)?;
        let mut recipes = recipes::of(records, &history)?;
        let using = using.filter(|it| it.0 == table.id);
        let using = using.map(|(_, run)| recipe_of(&history, &recipes, run)).transpose()?;
        if let Some(unknown) = &recipes.unknown {
            let rival = || recipe_of(&history, &recipes, unknown.rival);
            let recipe = using.clone().map_or_else(rival, Ok)?;
            unite(&mut recipes.bundles, recipe, &unknown.bundles);
        }
        let (mut sources, mut obstacle) = (BTreeMap::new(), None);
        let claimed = recipes.unknown.as_ref().map(|it| &it.claimed);
        for &run in recipes.bundles.keys().chain(using.as_ref().or(claimed)).flatten().unique() {
            let (id, recipe) = (&history.get(run).run, history.recipe(run));
            if recipe.tables().next().is_none() {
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
                    Err(problem) => obstacle = Some(problem),
                }
            }
        }
        Ok(Self { table, history, recipes, using, sources, obstacle })
    }

    /// None for an update's own table, and where there is an obstacle.
    pub fn source(&self, input: &Input) -> Option<&Table> {
        self.sources.get(&(input.name.clone(), input.id))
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

/// A run, and if it is an update, those that it builds on in its last bundles.
fn recipe_of(history: &History, recipes: &Recipes, run: RunSeq) -> Result<Vec<RunSeq>> {
    if !history.recipe(run).is_update {
        return Ok(vec![run]);
    }
    let with_it = recipes.bundles.iter().filter(|(recipe, _)| recipe.contains(&run));
    let (recipe, _) = with_it.max_by_key(|(_, its)| its.ranges().last()).ok_or_else(|| {
        let id = &history.get(run).run;
        Problem::conflict(format!("run `{id}` is an update, and no bundle has its rows any more"))
            .hint("name a run that `rebundle table` lists")
    })?;
    Ok(recipe.iter().copied().skip_while(|it| *it != run).collect())
}

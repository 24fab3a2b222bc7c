//! The runs that would make a table's stale bundles, or why there can be none.

use itertools::Itertools;
use rebundle_model::catalog_link::RowCount;
use rebundle_model::refresh::{
    Ask, Mandate, Pass, PassStep, PlanQuestion, Premise, Remaking, RemakingStep, Removal, Work,
};
use rebundle_model::table::TablePin;
use rebundle_model::{BundleSet, Problem, ProblemKind, RunSeq, list_ranges};

use super::Imports;
use super::assess::Assessment;
use super::graph::Node;
use crate::lineage::recipes::Unknown;
use crate::state::marks::Input;
use crate::state::records::TableKind;
use crate::state::{load, summaries};
use crate::{Records, Result};

/// Each is one transaction in the catalog's loop.
const BUNDLES_PER_REMOVAL: usize = 1000;

struct Planner<'a> {
    records: &'a dyn Records,
    imports: &'a Imports,
    node: &'a Node,
}

pub(super) fn of(
    records: &dyn Records,
    question: &PlanQuestion,
    imports: &Imports,
    node: &Node,
    Assessment { stale, has_stale_input, surplus, .. }: &Assessment,
) -> Result<Vec<Work>> {
    let (Node { table, recipes, .. }, planner) = (node, Planner { records, imports, node });
    if let Some(obstacle) = &node.obstacle {
        return Err(obstacle.clone());
    }
    let unknown =
        recipes.unknown.as_ref().filter(|it| it.bundles.intersects(&stale.difference(surplus)));
    if let (Some(unknown), None) = (unknown, &node.using) {
        return Err(unknown_function(node, unknown, stale));
    }
    let own_run = planner.own_run(unknown, stale)?;
    if *has_stale_input || (stale.is_empty() && own_run.is_none()) {
        return Ok(Vec::new());
    } else if !question.may_write(&table.name) {
        let message = format!("`{}` is stale, and not yours to write", table.name);
        return Err(Problem::new(ProblemKind::Forbidden, message)
            .hint("ask one of its writers, or the operator, to refresh it"));
    }

    let TableKind::Target(target) = &table.kind else { panic!("an import has no recipe") };
    if !surplus.is_empty() {
        let tables = [table].into_iter().chain(node.inputs()).chain(node.imports());
        let (name, tables) = (table.name.clone(), tables.map(|it| (it.id, it.version)).collect());
        let bundles = surplus.iter().rev().take(BUNDLES_PER_REMOVAL).collect();
        return Ok(vec![Work::Removal(Removal { name, tables, turn: target.turn, bundles })]);
    } else if let Some(pass) = own_run {
        return Ok(vec![pass]);
    }
    let replaced: u64 = summaries::held(records, table.id, stale)?.iter().map(|it| it.rows).sum();
    let rows = RowCount { before: table.totals.rows, after: table.totals.rows - replaced };
    let premise = Premise { version: table.version, turn: target.turn, rows };
    let mut passes = Vec::new();
    for (recipe, bundles) in recipes.bundles.iter().filter(|(_, its)| its.intersects(stale)) {
        let step = |&run| {
            let tables = planner.tables(run).filter(|it| it.id != table.id);
            RemakingStep { run, tables: tables.map(|it| (it.name, it.id)).collect(), meaning: 0 }
        };
        let steps = recipe.iter().rev().map(step).collect();
        let remaking = Remaking { table: table.id, premise, at: question.at, steps };
        passes.push(planner.pass(
            recipe,
            bundles.intersection(stale),
            Mandate::Refresh(remaking),
        )?);
    }
    Ok(passes)
}

fn unknown_function(node: &Node, unknown: &Unknown, stale: &BundleSet) -> Problem {
    let [claimed, rival] = [unknown.claimed[0], unknown.rival].map(|it| &node.history.get(it).run);
    let (name, blocks) = (&node.table.name, unknown.bundles.intersection(stale));
    Problem::conflict(format!(
        "the function for blocks {} of `{name}` is unknown: run `{claimed}` was over all of it, and \
         the later run `{rival}` has put another function at its end",
        list_ranges(blocks.ranges())
    ))
    .hint(format!("choose with `rebundle refresh {name} --using {rival}`, or `--using {claimed}`"))
}

impl Planner<'_> {
    /// The next of the runs that `--using` stands for. There is one for each step of its recipe.
    fn own_run(&self, unknown: Option<&Unknown>, stale: &BundleSet) -> Result<Option<Work>> {
        let Node { history, recipes, using: Some(using), .. } = self.node else { return Ok(None) };
        let claim = |run: RunSeq| history.recipe(run).asked.as_ref().filter(|it| it.is_claim);
        let next_step = |(recipe, bundles): (&Vec<RunSeq>, &BundleSet)| {
            let (next, done) = using[using.len().checked_sub(recipe.len() + 1)?..].split_first()?;
            let origins = recipe.iter().map(|it| claim(*it).and(history.recipe(*it).redo_of));
            let made = history.get(recipe[0]).bundles.intersection(bundles);
            (origins.eq(done.iter().copied().map(Some))
                && !made.is_empty()
                && !made.intersects(stale))
            .then(|| (*next, bundles.clone(), made))
        };
        let first_step = |Unknown { bundles, .. }: &Unknown| {
            (using[using.len() - 1], bundles.clone(), bundles.intersection(stale))
        };
        let step = unknown.map(first_step).or_else(|| recipes.bundles.iter().find_map(next_step));
        let Some((run, blocks, bundles)) = step else { return Ok(None) };
        let ask = Ask {
            blocks,
            skip_gaps: self.node.skips_gaps(&[run]),
            is_claim: true,
            ..Ask::default()
        };
        self.pass(&[run], bundles, Mandate::User(ask)).map(Some)
    }

    fn pass(&self, recipe: &[RunSeq], bundles: BundleSet, mandate: Mandate) -> Result<Work> {
        let step = |&seq: &RunSeq| -> Result<_> {
            let run = self.node.history.get(seq).run.clone();
            let columns = load::run(self.records, &run)?.opened.columns;
            Ok(PassStep { run, tables: self.tables(seq).collect(), columns })
        };
        let (target, skip_gaps) = (self.node.table.pin(), self.node.skips_gaps(recipe));
        let steps = recipe.iter().rev().map(step).try_collect()?;
        Ok(Work::Pass(Box::new(Pass { target, bundles, skip_gaps, steps, mandate })))
    }

    /// What a run's function is to read, under the names that it has for them.
    fn tables(&self, run: RunSeq) -> impl Iterator<Item = TablePin> {
        let pin = |input: &Input| {
            let table = self.node.source(input).unwrap_or(&self.node.table);
            let pin = self.imports.get(&table.id).cloned().unwrap_or_else(|| table.pin());
            TablePin { name: input.name.clone(), ..pin }
        };
        self.node.history.recipe(run).tables().unique_by(|it| &it.name).map(pin)
    }
}

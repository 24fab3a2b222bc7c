//! The runs that would make a table's stale bundles, or why there can be none.

use std::collections::BTreeMap;

use itertools::Itertools;
use rebundle_model::catalog_link::RowCount;
use rebundle_model::checks::Checks;
use rebundle_model::ends::Ends;
use rebundle_model::refresh::{
    Amendment, Choice, Pass, PassStep, PlanQuestion, Premise, Remaking, RemakingStep, Removal, Work,
};
use rebundle_model::table::TablePin;
use rebundle_model::{BundleSet, Problem, ProblemKind, RunSeq, UnixMillis, list_ranges};

use super::assess::{Assessment, Assessor};
use super::beside::Company;
use super::graph::Node;
use crate::guards::checks;
use crate::lineage::applied;
use crate::lineage::half_rewritten::moved::can_move_rows;
use crate::lineage::recipes::{Unknown, onwards};
use crate::lineage::stale::only_for_meaning;
use crate::state::marks::Input;
use crate::state::records::TableKind;
use crate::state::thresholds::lowered;
use crate::state::{load, summaries};
use crate::{Records, Result};

/// Each is one transaction in the catalog's loop.
const BUNDLES_PER_REMOVAL: usize = 1000;

struct Planner<'a> {
    records: &'a dyn Records,
    assessor: &'a Assessor<'a>,
    node: &'a Node,
    gaps: &'a BundleSet,
    company: &'a Company,
    ends: &'a BTreeMap<Vec<RunSeq>, Ends>,
}

pub(super) fn of(
    records: &dyn Records,
    (question, after): (&PlanQuestion, RunSeq),
    assessor: &Assessor,
    node: &Node,
) -> Result<Vec<Work>> {
    let found = &assessor.assessed[&node.table.id];
    let Assessment { causes, stale, due, company, has_stale_input, gaps, clock, ends, .. } = found;
    let (Node { table, recipes, .. }, planner) =
        (node, Planner { records, assessor, node, gaps, ends, company });
    if let Some(obstacle) = &node.obstacle {
        return Err(obstacle.clone());
    }
    // A run at work may yet settle what is unknown.
    let choice = choice(node, after, question.at).filter(|_| node.writers.reruns().is_empty());
    let (surplus, to_make) = (due.intersection(&found.surplus), due.difference(&found.surplus));
    let unknown = recipes.unknown.iter().find(|it| it.bundles.intersects(&to_make));
    if let (Some(unknown), None) = (unknown, &choice) {
        return Err(unknown_function(node, unknown, &to_make));
    } else if choice.is_none() && (*has_stale_input || due.is_empty()) {
        return Ok(Vec::new());
    } else if !question.may_write(&table.name) {
        let message = format!("`{}` is stale, and not yours to write", table.name);
        return Err(Problem::new(ProblemKind::Forbidden, message)
            .hint("ask one of its writers, or the operator, to refresh it"));
    }

    let TableKind::Target(target) = &table.kind else { panic!("an import has no recipe") };
    if let Some(choice) = choice {
        let (name, table, turn) = (table.name.clone(), table.id, target.turn);
        return Ok(vec![Work::Amendment(Amendment::Choice { name, table, turn, choice })]);
    } else if !surplus.is_empty() {
        let tables = [table].into_iter().chain(node.inputs()).chain(node.imports());
        let (name, tables) = (table.name.clone(), tables.map(|it| (it.id, it.version)).collect());
        let bundles = surplus.iter().rev().take(lowered(BUNDLES_PER_REMOVAL)).collect();
        let removal = Removal { name, tables, turn: target.turn, bundles };
        return Ok(vec![Work::Amendment(Amendment::Removal(removal))]);
    }
    let replaced: u64 = summaries::held(records, table.id, due)?.iter().map(|it| it.rows).sum();
    let rows = RowCount { before: table.totals.rows, after: table.totals.rows - replaced };
    let premise = Premise { version: table.version, turn: target.turn, rows };
    let held = node.bases.bundles(&summaries::every_bundle(), |_| true);
    // A later run or refresh may have made some rows, which must not go back to an earlier time.
    let at = question.at.max(clock.unwrap_or_default());
    let (mut passes, for_meaning) = (Vec::new(), only_for_meaning(causes));
    for (recipe, bundles) in recipes.bundles.iter().filter(|(_, its)| its.intersects(due)) {
        let step = |&run| {
            let tables = planner.tables(run).filter(|it| it.id != table.id);
            RemakingStep {
                run,
                tables: tables.map(|it| (it.name, it.id)).collect(),
                meaning: 0,
                reads_clock: None,
            }
        };
        let steps = recipe.iter().rev().map(step).collect();
        let beside = node.writers.reruns().into_iter().collect();
        let ahead_of = company.runs.values().copied().collect();
        let remaking =
            Remaking { table: table.id, premise, at, steps, may_trail: false, beside, ahead_of };
        // The sources show the hashes of its fresh bundles, but no longer those of frozen ones.
        let others = held.difference(&bundles.difference(stale).difference(&found.kept));
        for (checks, its) in planner.by_checks(recipe, bundles.intersection(due), &for_meaning)? {
            passes.push(planner.pass(recipe, [its, others.clone()], checks, remaking.clone())?);
        }
    }
    Ok(passes)
}

/// What `--using` has yet to decide: unknown blocks, and those that an earlier choice has not made.
fn choice(node: &Node, after: RunSeq, at: UnixMillis) -> Option<Choice> {
    let (Node { recipes, bases, .. }, recipe) = (node, node.using.clone()?);
    // A run that was sent after the refresh is no part of what its user decided on.
    let unknown =
        recipes.unknown.iter().filter(|it| it.rival <= after).map(|it| it.bundles.clone());
    let earlier =
        recipes.chosen.iter().filter(|(it, _)| it.place() < (after, at) && it.recipe != recipe);
    let unmade = earlier.map(|(_, its)| its.difference(&bases.bundles(its, |_| true)));
    let bundles = unknown.chain(unmade).fold(BundleSet::default(), |all, it| all.union(&it));
    let overrules = bundles.intersection(&node.disputed);
    (!bundles.is_empty()).then_some(Choice { after, at, recipe, bundles, overrules })
}

fn unknown_function(node: &Node, unknown: &Unknown, due: &BundleSet) -> Problem {
    let id = |run| &node.history.get(run).run;
    // An update stands for the recipe of its last bundles, which may have another function beneath.
    let base = unknown.claimed.last();
    let has_that_base = |run: &&RunSeq| {
        Some(*run) == base || node.recipes.last_with(**run).is_some_and(|it| it.last() == base)
    };
    let claimed = unknown.claimed.iter().find(has_that_base).expect("no recipe is empty");
    let (claimed, rival) = (id(*claimed), id(unknown.rival));
    let has_rival =
        |run: &&RunSeq| node.recipes.last_with(**run).is_some_and(|it| it.contains(&unknown.rival));
    let with_updates =
        node.recipes.last_with(unknown.rival).and_then(|it| it.iter().find(has_rival));
    let with_updates = with_updates.map_or(rival, |it| id(*it));
    let (name, blocks) = (&node.table.name, unknown.bundles.intersection(due));
    let command = format!("`rebundle refresh {name} --using {with_updates}`");
    let (why, hint) = match unknown.claimed.contains(&unknown.rival) {
        true => (
            format!(
                "run `{rival}` may have been meant for them, but no finished run asked for them"
            ),
            format!("give them its function with {command}, or run another on those `--blocks`"),
        ),
        false => (
            format!(
                "run `{claimed}` asked for them, but the later run `{rival}` of another function may have been meant for them too"
            ),
            format!("choose with {command}, or `--using {claimed}`"),
        ),
    };
    let blocks = list_ranges(blocks.ranges());
    Problem::conflict(format!("the function for blocks {blocks} of `{name}` is unknown: {why}"))
        .hint(hint)
}

impl Planner<'_> {
    /// The checks that a recipe's stale `bundles` are held to. Those that only an upgrade has made
    /// stale are held to none that was added after they were made.
    fn by_checks(
        &self,
        recipe: &[RunSeq],
        bundles: BundleSet,
        for_meaning: &BundleSet,
    ) -> Result<Vec<(Checks, BundleSet)>> {
        let Node { table, history, .. } = self.node;
        let all = checks::kept(self.records, table)?;
        let (old, rest) = (bundles.intersection(for_meaning), bundles.difference(for_meaning));
        // One run must make all bundles between which rows can move, or whose hashes must differ.
        let is_one_piece = recipe.iter().any(|it| can_move_rows(history.recipe(*it)))
            || all.hash_keys(&table.block_column).next().is_some();
        if all.is_empty() || old.is_empty() || is_one_piece && !rest.is_empty() {
            return Ok(vec![(all, bundles)]);
        }
        let held = summaries::held(self.records, table.id, &old)?.into_iter().map(|it| {
            let remade = it.by.made.and_then(|it| it.remade);
            (remade.map_or(it.by.seq, |it| it.by), it.blocks)
        });
        let mut groups = vec![(all, bundles)];
        for (made, blocks) in held.into_group_map().into_iter().sorted() {
            let (own, its) =
                (checks::kept_up_to(self.records, table, made)?, BundleSet::covering(blocks));
            groups[0].1 = groups[0].1.difference(&its);
            match groups.iter_mut().find(|it| it.0 == own) {
                Some((_, same)) => *same = same.union(&its),
                None => groups.push((own, its)),
            }
        }
        if is_one_piece && groups.iter().filter(|it| !it.1.is_empty()).count() > 1 {
            return Ok(vec![(groups.swap_remove(0).0, old)]);
        }
        groups.retain(|it| !it.1.is_empty());
        Ok(groups)
    }

    fn pass(
        &self,
        recipe: &[RunSeq],
        [bundles, others]: [BundleSet; 2],
        checks: Checks,
        remaking: Remaking,
    ) -> Result<Work> {
        let step = |&seq: &RunSeq| -> Result<_> {
            let run = self.node.history.get(seq).run.clone();
            let columns = load::run(self.records, &run)?.opened.columns;
            let may_read_clock = self.node.history.recipe(seq).may_read_clock == Some(true);
            Ok(PassStep { run, tables: self.tables(seq).collect(), columns, may_read_clock })
        };
        let target = self.node.table.pin();
        let skip_gaps = self.node.skips_gaps(recipe) && !bundles.intersects(self.gaps);
        let steps = recipe.iter().rev().map(step).try_collect()?;
        let unfinished = recipe.iter().filter(|it| self.node.recipes.unfinished.contains(it));
        let pending =
            checks::pending(self.records, &self.node.history, &unfinished.copied().collect_vec())?;
        let checks = checks.and(&pending);
        // Each bundle's hashes must differ from all others'.
        let same_until = match (recipe, checks.hash_keys(&target.block_column).next()) {
            (&[run], None) => self.same_until(run, &bundles)?,
            _ => 0,
        };
        let Ends { arms, spans, .. } = self.ends[recipe].clone();
        Ok(Work::Pass(Box::new(Pass {
            target,
            bundles,
            skip_gaps,
            others,
            arms,
            spans,
            checks,
            steps,
            remaking,
            beside: self.company.runs.keys().cloned().collect(),
            same_until,
        })))
    }

    /// As in [`Pass::same_until`], for a `run` that reads its sources whole.
    fn same_until(&self, run: RunSeq, bundles: &BundleSet) -> Result<u64> {
        let Node { history, bases, .. } = self.node;
        if !can_move_rows(history.recipe(run)) {
            return Ok(0);
        }
        let (mut sources, planned) =
            (self.assessor.sources(self.records), self.tables(run).collect_vec());
        let (own, mut same) =
            (bases.bundles(bundles, |basis| basis == [run]), BundleSet::default());
        for made in applied::of(self.records, history, bases)?.iter().filter(|it| it.run == run) {
            let is_planned =
                |read: &Input| planned.iter().any(|it| (&it.name, it.id) == (&read.name, read.id));
            if made.clock().is_none()
                && made.recipe.may_read_clock.or(history.recipe(run).may_read_clock) != Some(true)
                && made.recipe.has_present_meaning()
                && can_move_rows(&made.recipe)
                && made.recipe.tables().all(is_planned)
            {
                let mut changes = made.recipe.tables().map(|it| sources.first_change(it));
                let first = changes.fold_ok(u64::MAX, u64::min)?;
                same = same.union(&made.bundles.intersection(&own).difference(&onwards(first)));
            }
        }
        Ok(bundles.difference(&same).ranges().first().map_or(u64::MAX, |it| it.start))
    }

    /// What a run's function is to read, under the names that it has for them.
    fn tables(&self, run: RunSeq) -> impl Iterator<Item = TablePin> {
        let pin = |input: &Input| {
            let table = self.node.source(input).unwrap_or(&self.node.table);
            let pin = self.assessor.imports.get(&table.id).cloned().unwrap_or_else(|| table.pin());
            TablePin { name: input.name.clone(), ..pin }
        };
        self.node.history.recipe(run).tables().unique_by(|it| &it.name).map(pin)
    }
}

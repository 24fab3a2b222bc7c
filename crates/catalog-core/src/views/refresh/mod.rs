//! What is stale through any number of tables, and what a refresh is to do next.
//!
//! - `graph`: the tables that a refresh covers, with their recipes and sources.
//! - `assess`: the stale bundles of each, inputs first.
//! - `beside`: which of those wait for other runs.
//! - `passes`: the runs that would make them.
//! - `stranded`: those that none can make, since a source has been pruned.
//! - `mixes`: the staged tables that would have two versions of one import.
//! - `standing`: the recipes that an apply compares its models with.

mod assess;
mod beside;
mod graph;
mod mixes;
mod passes;
mod standing;
mod stranded;

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::api::advice::HalfRewritten;
use rebundle_model::api::lineage::Lineage;
use rebundle_model::api::refresh::{RefreshRequest, StaleRange};
use rebundle_model::api::undo::Stale;
use rebundle_model::refresh::{PlanQuestion, RefreshPlan, Surveyed, TablePlan, Work};
use rebundle_model::table::TablePin;
use rebundle_model::{
    BlockRange, BundleSet, Problem, RunId, RunSeq, TableId, TableName, UnixMillis,
};

use self::assess::Assessor;
use self::beside::Company;
pub(crate) use self::beside::made_beside;
use self::graph::Graph;
pub use self::standing::standings;
use self::stranded::Stranded;
use crate::commands::reservations;
use crate::lineage::rows::Rows;
use crate::lineage::{half_rewritten, stale};
use crate::state::store::{Typed, at_once};
use crate::state::{keys, load};
use crate::{Records, Result};

/// The version of each import that a refresh reads.
type Imports = BTreeMap<TableId, TablePin>;

pub fn plan(records: &dyn Records, question: &PlanQuestion) -> Result<RefreshPlan> {
    if let Some((id, seq)) = &question.reserved {
        reservations::refuse_withdrawn_refresh(records, id, *seq)?;
    }
    plan_over(records, Graph::load(records, question)?, question)
}

fn plan_over(records: &dyn Records, graph: Graph, question: &PlanQuestion) -> Result<RefreshPlan> {
    let present = || Result::Ok(records.find(&keys::last_seq())?.unwrap_or(RunSeq(0)));
    let after = question.after.map_or_else(present, Ok)?;
    let assessor = Assessor::new(records, &graph, question)?;
    let mixes = match &question.stage {
        Some(stage) => mixes::find(records, &mut assessor.sources(records), &graph, stage)?,
        None => BTreeMap::new(),
    };
    let tables = at_once(records, &graph.nodes, |records, node| {
        let found = &assessor.assessed[&node.table.id];
        Ok(TablePlan {
            id: node.table.id,
            name: node.table.name.clone(),
            inputs: node.inputs().map(|it| it.name.clone()).collect(),
            stale: found.stale.len(),
            due: found.due.len(),
            later: found.later.clone(),
            beside: found.company.runs.keys().cloned().collect(),
            deferral: found.company.deferral.clone(),
            work: crate::unless_unreadable(match (&found.stranded, mixes.get(&node.table.id)) {
                (Some(stranded), _) => Err(stranded.refusal()),
                (None, Some(mix)) => Err(mix.clone()),
                (None, None) => passes::of(records, (question, after), &assessor, node),
            })?,
        })
    })?;
    let is_behind = graph
        .nodes
        .iter()
        .flat_map(|it| it.imports())
        .any(|it| assessor.imports[&it.id].version < it.version);
    let imports = assessor.imports.into_values().collect();
    let Graph { left_out, unopened, .. } = graph;
    Ok(RefreshPlan { imports, after, is_behind, tables, left_out, unopened, held: BTreeSet::new() })
}

/// With all that a stale input might change. In block order.
pub fn stale(records: &dyn Records, name: &TableName, at: UnixMillis) -> Result<Vec<StaleRange>> {
    stale_beside(records, name, at, BTreeSet::new())
}

/// Likewise, and which of those wait for the runs `at_work`.
pub fn stale_beside(
    records: &dyn Records,
    name: &TableName,
    at: UnixMillis,
    at_work: BTreeSet<RunId>,
) -> Result<Vec<StaleRange>> {
    let request = RefreshRequest { tables: vec![name.clone()], ..RefreshRequest::default() };
    let question = PlanQuestion { request, at, at_work, ..PlanQuestion::default() };
    let (id, graph) = (load::table(records, name)?.id, Graph::load(records, &question)?);
    let Some(found) = Assessor::new(records, &graph, &question)?.assessed.remove(&id) else {
        return Ok(Vec::new());
    };
    let (mut causes, Company { deferral, deferred, .. }) = (found.causes, found.company);
    causes.extend(deferral.map(|it| (it.cause().into(), deferred)));
    let range = |Stale { blocks: BlockRange { start, end }, reason: cause }| StaleRange {
        start,
        end,
        cause,
    };
    Ok(stale::listed(&causes).into_iter().map(range).collect())
}

/// Likewise, whatever the time.
pub fn stale_bundles(records: &dyn Records, name: &TableName) -> Result<BundleSet> {
    let ranges = stale(records, name, UnixMillis::default())?.into_iter();
    Ok(BundleSet::covering(ranges.map(|it| BlockRange { start: it.start, end: it.end })))
}

/// Of the first of these `tables` that has any.
pub(crate) fn stranded(records: &dyn Records, tables: Vec<TableName>) -> Result<Option<Stranded>> {
    let request = RefreshRequest { tables, ..RefreshRequest::default() };
    let question = PlanQuestion { request, ..PlanQuestion::default() };
    let assessor = Assessor::new(records, &Graph::load(records, &question)?, &question)?;
    let all = assessor.assessed.into_values().filter_map(|it| it.stranded);
    Ok(all
        .filter(|it| question.request.tables.contains(&it.table))
        .min_by_key(|it| it.table.clone()))
}

/// Of every table that runs have written.
pub fn lineage(records: &dyn Records, at: UnixMillis) -> Result<Vec<Lineage>> {
    let lineage = |Surveyed { plan, sources, half_rewritten }| {
        let TablePlan { name: table, stale, work, .. } = plan;
        let left = half_rewritten.iter().flat_map(|it| it.bundles.ranges()).copied();
        let (half_rewritten, blocked_by) = (BundleSet::covering(left).len(), work.err());
        Lineage { table, sources, stale, half_rewritten, is_writable: true, blocked_by }
    };
    let all = survey(records, PlanQuestion { at, ..PlanQuestion::default() })?;
    Ok(all.into_iter().map(lineage).collect())
}

/// Of the tables that the `question` names and their inputs, or if it names none, of all.
pub fn survey(records: &dyn Records, mut question: PlanQuestion) -> Result<Vec<Surveyed>> {
    if question.request.tables.is_empty() {
        question.request.tables = load::tables(records)?.into_iter().map(|it| it.name).collect();
    }
    let graph = Graph::load(records, &question)?;
    let sources = graph.nodes.iter().map(|node| {
        let names = node.inputs().chain(node.imports()).map(|it| it.name.clone());
        names.sorted().dedup().collect()
    });
    let sources = sources.collect_vec();
    let plans = plan_over(records, graph, &question)?.tables.into_iter().zip_eq(sources);
    // Why a table cannot be read whole, if no refresh will mend that.
    let mut refusals = BTreeMap::<TableId, Problem>::new();
    let surveyed = |(mut plan, sources): (TablePlan, _)| {
        let stored = load::table(records, &plan.name)?;
        let rows @ Rows { history, .. } = &Rows::present(records, &stored)?;
        let steps = plan.work.iter().flatten().flat_map(|it| match it {
            Work::Pass(pass) => &pass.remaking.steps[..],
            Work::Amendment(_) => &[],
        });
        let mut whole = steps.flat_map(|it| &history.recipe(it.run).whole);
        if let Some(refusal) = whole.find_map(|it| refusals.get(&it.id)) {
            plan.work = Err(refusal.clone());
        }
        let left = half_rewritten::leftovers(rows)?;
        if let Some(first) = left.first().filter(|_| plan.due == 0) {
            refusals.insert(plan.id, first.refusal(rows)?);
        }
        let left = left
            .into_iter()
            .map(|it| HalfRewritten { run: history.get(it.run).run.clone(), bundles: it.bundles });
        Ok(Surveyed { plan, sources, half_rewritten: left.collect() })
    };
    plans.map(surveyed).collect()
}

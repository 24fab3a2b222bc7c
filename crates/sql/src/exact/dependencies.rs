//! Keeps DataFusion from acting on its functional dependencies.
//!
//! A grouped subquery's key determines that subquery's columns. After a join or an `unnest`, a
//! `GROUP BY key, day` takes it to determine all of its own too. Later keys, `DISTINCT`s and matches
//! would then be dropped, and a window's peers told apart. Every new schema derives them again, so
//! they are taken from each item of a `FROM`, and from whatever a rule that reads them is shown.

use std::cell::Cell;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, FunctionalDependencies};
use datafusion::error::Result;
use datafusion::logical_expr::planner::{
    PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning,
};
use datafusion::logical_expr::{Distinct, LogicalPlan, MaterializedCtePlan};
use datafusion::sql::sqlparser::ast::TableFactor;

use super::rule::Stock;
use crate::any_node;

/// The optimiser's rules that read them.
pub const READERS: [&str; 4] = [
    "eliminate_duplicated_expr",
    "eliminate_join",
    "optimize_projections",
    "replace_distinct_aggregate",
];

/// Stands in for one of those. A rule's change to one node gives those above it new schemas, so a
/// pass before the rule would not do.
pub fn without_them(plan: LogicalPlan, reader: Stock) -> Result<Transformed<LogicalPlan>> {
    if !any_node(&plan, |node| !node.schema().functional_dependencies().is_empty()) {
        return reader(plan);
    }
    plan.transform_up_with_subqueries(forget)?.transform_data(reader)
}

fn forget(mut node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    use LogicalPlan as Plan;
    if node.schema().functional_dependencies().is_empty() {
        return Ok(Transformed::no(node));
    }
    let schema = match &mut node {
        Plan::Aggregate(it) => &mut it.schema,
        Plan::AsOfJoin(it) => &mut it.schema,
        Plan::Distinct(Distinct::On(it)) => &mut it.schema,
        Plan::EmptyRelation(it) => &mut it.schema,
        Plan::Join(it) => &mut it.schema,
        Plan::MaterializedCte(MaterializedCtePlan::Scan(it)) => &mut it.schema,
        Plan::Projection(it) => &mut it.schema,
        Plan::RecursiveQuery(it) => &mut it.schema,
        Plan::SubqueryAlias(it) => &mut it.schema,
        Plan::TableScan(it) => &mut it.projected_schema,
        Plan::Union(it) => &mut it.schema,
        Plan::Unnest(it) => &mut it.schema,
        Plan::Values(it) => &mut it.schema,
        Plan::Window(it) => &mut it.schema,
        // These have their input's schema, or are no part of a query.
        Plan::Distinct(Distinct::All(_))
        | Plan::Filter(_)
        | Plan::Limit(_)
        | Plan::MaterializedCte(_)
        | Plan::Repartition(_)
        | Plan::Sort(_)
        | Plan::Subquery(_)
        | Plan::Analyze(_)
        | Plan::Copy(_)
        | Plan::Ddl(_)
        | Plan::Dml(_)
        | Plan::Explain(_)
        | Plan::Extension(_)
        | Plan::Show(_)
        | Plan::Statement(_) => return Ok(Transformed::no(node)),
    };
    let none = FunctionalDependencies::empty();
    *schema = Arc::new(DFSchema::clone(schema).with_functional_dependencies(none)?);
    Ok(Transformed::yes(node))
}

/// The planner reads them too: it adds keys to a `GROUP BY`, and chooses a window's frame.
#[derive(Debug)]
pub struct PlainRelations;

thread_local! {
    /// The only way to have a relation planned as usual leads through its planners again.
    static IS_HANDED_BACK: Cell<bool> = const { Cell::new(false) };
}

impl RelationPlanner for PlainRelations {
    fn plan_relation(
        &self,
        relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        if IS_HANDED_BACK.take() {
            return Ok(RelationPlanning::Original(Box::new(relation)));
        }
        IS_HANDED_BACK.set(true);
        let plan = context.plan(relation)?.transform_up_with_subqueries(forget).data()?;
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(plan, None))))
    }
}

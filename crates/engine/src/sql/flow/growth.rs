//! Finds the steps of a plan in which one row of input can take another's output away.

use datafusion::common::JoinType::{Inner, LeftSemi, RightSemi};
use datafusion::logical_expr::LogicalPlan;
use rebundle_sql::any_node;

use super::scanned;

/// Apart from a choice by totals. A step that is not known counts as one, and so does an outer join,
/// whose row without a match goes when one comes. So does a total only of tables that are read whole,
/// since a flow does not follow it to see what it chooses.
pub fn can_displace_rows(plan: &LogicalPlan) -> bool {
    any_node(plan, |node| match node {
        LogicalPlan::Aggregate(it) if it.aggr_expr.is_empty() => false,
        LogicalPlan::Aggregate(_) | LogicalPlan::Window(_) => scanned(node).is_empty(),
        LogicalPlan::Filter(_)
        | LogicalPlan::Projection(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Union(_)
        | LogicalPlan::Unnest(_)
        | LogicalPlan::Values(_) => false,
        LogicalPlan::TableScan(it) => it.fetch.is_some(),
        LogicalPlan::Sort(it) => it.fetch.is_some(),
        LogicalPlan::Join(it) => !matches!(it.join_type, Inner | LeftSemi | RightSemi),
        _ => true,
    })
}

//! Finds the steps of a plan in which one row of input can take another's output away.

use datafusion::common::JoinType::{Inner, LeftSemi, RightSemi};
use datafusion::logical_expr::LogicalPlan;
use rebundle_sql::any_node;

/// Apart from a choice by totals. A step that is not known counts as one, and so does an outer join,
/// whose row without a match goes when one comes.
pub fn can_displace_rows(plan: &LogicalPlan) -> bool {
    any_node(plan, |node| match node {
        LogicalPlan::Aggregate(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::Projection(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Union(_)
        | LogicalPlan::Unnest(_)
        | LogicalPlan::Values(_)
        | LogicalPlan::Window(_) => false,
        LogicalPlan::TableScan(it) => it.fetch.is_some(),
        LogicalPlan::Sort(it) => it.fetch.is_some(),
        LogicalPlan::Join(it) => !matches!(it.join_type, Inner | LeftSemi | RightSemi),
        _ => true,
    })
}

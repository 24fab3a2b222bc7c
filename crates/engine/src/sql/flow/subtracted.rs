//! Finds the tables of which one new row can take any rows of the output away.

use std::collections::BTreeSet;

use datafusion::common::JoinType::*;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Expr, LogicalPlan};
use rebundle_sql::any_node;

use super::table_of;

/// [`Flow::subtracted`](rebundle_model::flow::Flow::subtracted). An outer join subtracts too, if a filter
/// may keep only the rows without a match.
pub fn of(plan: &LogicalPlan) -> BTreeSet<String> {
    let mut all = BTreeSet::new();
    let mut add = |side: &LogicalPlan| {
        any_node(side, |node| {
            if let LogicalPlan::TableScan(scan) = node {
                all.insert(table_of(node, scan).0);
            }
            false
        })
    };
    any_node(plan, |node| match node {
        LogicalPlan::Join(it) if matches!(it.join_type, LeftAnti | LeftMark) => add(&it.right),
        LogicalPlan::Join(it) if matches!(it.join_type, RightAnti | RightMark) => add(&it.left),
        LogicalPlan::Filter(it) if asks_for_nulls(&it.predicate) => {
            any_node(&it.input, |node| match node {
                LogicalPlan::Join(it) if it.join_type == Left => add(&it.right),
                LogicalPlan::Join(it) if it.join_type == Right => add(&it.left),
                LogicalPlan::Join(it) if it.join_type == Full => add(node),
                _ => false,
            })
        }
        _ => false,
    });
    all
}

fn asks_for_nulls(predicate: &Expr) -> bool {
    predicate.exists(|it| Ok(matches!(it, Expr::IsNull(_)))).unwrap_or(true)
}

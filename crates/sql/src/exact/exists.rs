//! Leaves the subquery of each `EXISTS` a column.
//!
//! One in a join's `ON` becomes a join only in a later round of the optimiser, when all of its columns
//! may have been dropped. DataFusion then panics, since it names the answer after the first.

use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::error::Result;
use datafusion::logical_expr::{
    Join, JoinType, LogicalPlan, LogicalPlanBuilder, build_join_schema, lit,
};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig};

use super::rule::Rule;

/// Runs just after subqueries are made joins.
pub const KEEP_A_COLUMN: Rule =
    Rule { name: "keep_a_column", order: ApplyOrder::BottomUp, rewrite: keep_a_column };

fn keep_a_column(plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    match &plan {
        LogicalPlan::Join(join)
            if join.join_type == JoinType::LeftMark
                && let LogicalPlan::SubqueryAlias(rows) = &*join.right
                && rows.schema.fields().is_empty() =>
        {
            let one = LogicalPlanBuilder::from(Arc::clone(&rows.input)).project([lit(1_i64)])?;
            let right = Arc::new(one.alias(rows.alias.clone())?.build()?);
            let schema = build_join_schema(join.left.schema(), right.schema(), &join.join_type)?;
            Ok(Transformed::yes(LogicalPlan::Join(Join {
                right,
                schema: schema.into(),
                ..join.clone()
            })))
        }
        _ => Ok(Transformed::no(plan)),
    }
}

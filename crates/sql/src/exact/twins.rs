//! Keeps scans of different rows from comparing equal.
//!
//! DataFusion computes equal subqueries once, and compares two scans by name, not by what they read.
//! All calls of one table function have the same name.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::error::Result;
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder, TableScan};

use crate::allowed::is_table_function;

/// Takes a plan that has not been analysed.
pub fn name_series(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut seen = Vec::new();
    plan.transform_up_with_subqueries(|node| match node {
        LogicalPlan::TableScan(TableScan { table_name, source, .. })
            if is_table_function(table_name.table().trim_end_matches("()")) =>
        {
            // A subquery that the planner copied must stay equal to its copy.
            let number = seen.iter().position(|it| Arc::ptr_eq(it, &source)).unwrap_or_else(|| {
                seen.push(Arc::clone(&source));
                seen.len() - 1
            });
            let scan = LogicalPlanBuilder::scan(format!("__series_{number}"), source, None)?;
            scan.alias(table_name)?.build().map(Transformed::yes)
        }
        other => Ok(Transformed::no(other)),
    })
    .data()
}

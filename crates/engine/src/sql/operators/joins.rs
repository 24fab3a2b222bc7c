//! Chooses the side of each join that is held in memory.
//!
//! DataFusion holds the left one, and people write the large table first. Nothing is known of a
//! bundle but how many rows each source has, so sides change places only in a clear case.

use std::ops::RangeInclusive;
use std::sync::Arc;

use datafusion::common::JoinType;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::error::Result;
use datafusion::logical_expr::{Join, LogicalPlan, Projection};
use rebundle_model::plan::Splitting;

use crate::sql::leaf::Leaf;

/// A filter or an aggregate is taken to keep at least this share of its input.
const LEAST_KEPT: f64 = 1.0 / 32.0;
/// Columns differ in width, and on a whole bundle a wrong choice costs a spill.
const WHOLE_BUNDLE_MARGIN: f64 = 8.0;

/// Gives the same rows and columns as `plan`. `rows` has a count for each source.
pub fn smaller_sides_first(
    plan: LogicalPlan,
    rows: &[u64],
    splitting: Splitting,
) -> Result<LogicalPlan> {
    let margin = if splitting == Splitting::Never { WHOLE_BUNDLE_MARGIN } else { 1.0 };
    plan.transform_up_with_subqueries(|node| match node {
        LogicalPlan::Join(join) if should_swap(&join, rows, margin) => {
            swap(join).map(Transformed::yes)
        }
        other => Ok(Transformed::no(other)),
    })
    .data()
}

fn should_swap(join: &Join, rows: &[u64], margin: f64) -> bool {
    let marks = matches!(join.join_type, JoinType::LeftMark | JoinType::RightMark);
    let columns = |side: &LogicalPlan| side.schema().fields().len() as f64;
    let left_at_least = likely_rows(&join.left, rows).start() * columns(&join.left);
    let right_at_most = likely_rows(&join.right, rows).end() * columns(&join.right);
    // Such a join spills already.
    let loops = join.on.is_empty() && (join.filter.is_some() || join.join_type != JoinType::Inner);
    !(marks || join.null_aware || loops) && right_at_most * margin < left_at_least
}

fn swap(join: Join) -> Result<LogicalPlan> {
    let swapped = Join::try_new(
        join.right,
        join.left,
        join.on.into_iter().map(|(left, right)| (right, left)).collect(),
        join.filter,
        join.join_type.swap(),
        join.join_constraint,
        join.null_equality,
        join.null_aware,
    )?;
    let swapped = Arc::new(LogicalPlan::Join(swapped));
    Ok(LogicalPlan::Projection(Projection::new_from_schema(swapped, join.schema)))
}

fn likely_rows(plan: &LogicalPlan, rows: &[u64]) -> RangeInclusive<f64> {
    let of_input = |at: usize| likely_rows(plan.inputs()[at], rows).into_inner();
    let exactly = |count: f64| count..=count;
    match plan {
        LogicalPlan::TableScan(scan) if let Some(leaf) = Leaf::of(scan) => {
            let all = rows[leaf.source] as f64;
            if leaf.is_filtered { all * LEAST_KEPT..=all } else { exactly(all) }
        }
        LogicalPlan::Values(values) => exactly(values.values.len() as f64),
        LogicalPlan::Aggregate(total) if total.group_expr.is_empty() => exactly(1.0),
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Window(_) => {
            likely_rows(plan.inputs()[0], rows)
        }
        LogicalPlan::Filter(_) | LogicalPlan::Aggregate(_) => {
            let (least, most) = of_input(0);
            least * LEAST_KEPT..=most
        }
        // Most joins look up a key of the smaller side.
        LogicalPlan::Join(join) if !join.on.is_empty() => {
            let (left, right) = (of_input(0), of_input(1));
            left.0.max(right.0) * LEAST_KEPT..=left.1.max(right.1)
        }
        _ => 0.0..=f64::INFINITY,
    }
}

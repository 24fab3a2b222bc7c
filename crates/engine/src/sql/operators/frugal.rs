//! Joins for a second try, after the first ran out of memory: each is replaced by one that spills.

use std::sync::Arc;

use arrow::compute::SortOptions;
use datafusion::common::JoinType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::functions_aggregate::count::count;
use datafusion::logical_expr::{Expr, Join, LogicalPlan, LogicalPlanBuilder, ident, lit, when};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::{
    CrossJoinExec, HashJoinExec, NestedLoopJoinExec, SortMergeJoinExec,
};
use rebundle_sql::any_node;

use crate::sql::cross_bundle::REQUIRE_HASH;

/// Replaces hash joins and cross joins, which hold one side in memory.
/// DataFusion's own setting for the first has no effect on a plan with one partition.
#[derive(Debug)]
pub struct SpillingJoins;

impl PhysicalOptimizerRule for SpillingJoins {
    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _config: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        plan.transform_up(|node| {
            if let Some(cross) = node.downcast_ref::<CrossJoinExec>() {
                let (left, right) = (Arc::clone(cross.left()), Arc::clone(cross.right()));
                let join = NestedLoopJoinExec::try_new(left, right, None, &JoinType::Inner, None)?;
                return Ok(Transformed::yes(Arc::new(join) as _));
            }
            let hash = node.downcast_ref::<HashJoinExec>();
            let Some(hash) = hash.filter(|hash| !hash.null_aware && !hash.contains_projection())
            else {
                return Ok(Transformed::no(node));
            };
            Ok(Transformed::yes(Arc::new(SortMergeJoinExec::try_new(
                Arc::clone(hash.left()),
                Arc::clone(hash.right()),
                hash.on().to_vec(),
                hash.filter().cloned(),
                *hash.join_type(),
                vec![SortOptions::default(); hash.on().len()],
                hash.null_equality(),
            )?) as _))
        })
        .data()
    }

    fn name(&self) -> &str {
        "spilling_joins"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// Only a hash join knows what nulls do to `NOT IN`, and to `IN` as a value. So this makes each a
/// plain join, and asks separately whether the list is empty or has a null.
pub fn without_null_aware_joins(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|node| match node {
        LogicalPlan::Join(join) if is_plain_in(&join) => plain_join(join).map(Transformed::yes),
        other => Ok(Transformed::no(other)),
    })
    .data()
}

fn is_plain_in(join: &Join) -> bool {
    // The list is read twice, and must be the same both times. Ties may fall either way.
    let draws = |expr: &Expr| {
        expr.is_volatile() && !matches!(expr, Expr::ScalarFunction(it) if it.name() == REQUIRE_HASH)
    };
    let may_vary =
        |node: &LogicalPlan| super::minds_order(node) || node.expressions().iter().any(draws);
    (join.null_aware && join.filter.is_none())
        && matches!(join.join_type, JoinType::LeftAnti | JoinType::LeftMark)
        && matches!(&join.on[..], [(value, item)] if !(value.is_volatile() || item.is_volatile()))
        && !any_node(&join.right, may_vary)
}

fn plain_join(join: Join) -> Result<LogicalPlan> {
    let (value, item) = join.on[0].clone();
    let (mut columns, kind) = (join.schema.columns(), join.join_type);
    let [rows, items] = ["rows of the list", "items of the list"];
    let counts = [count(lit(1)).alias(rows), count(item).alias(items)];
    let counts =
        LogicalPlanBuilder::from(Arc::clone(&join.right)).aggregate(None::<Expr>, counts)?;
    let is_known = ident(rows).eq(ident(items)).and(value.is_not_null());
    let is_absent = ident(rows).eq(lit(0_i64)).or(is_known);
    let Join { left, right, on, join_constraint, null_equality, .. } = join;
    let plain = Join::try_new(left, right, on, None, kind, join_constraint, null_equality, false)?;
    let joined = counts.cross_join(LogicalPlan::Join(plain))?;
    if kind == JoinType::LeftAnti {
        return joined.filter(is_absent)?.project(columns)?.build();
    }
    let mark = columns.pop().expect("a mark join adds a column");
    let answer = when(Expr::Column(mark.clone()), lit(true)).when(is_absent, lit(false)).end()?;
    let answer = answer.alias_qualified(mark.relation, mark.name);
    joined.project(columns.into_iter().map(Expr::Column).chain([answer]))?.build()
}

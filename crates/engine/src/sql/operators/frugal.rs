//! Operators for a second try, after the first ran out of memory. Each spills or streams.

use std::sync::Arc;

use arrow::compute::SortOptions;
use datafusion::common::JoinType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::functions_aggregate::count::count;
use datafusion::logical_expr::utils::{conjunction, disjunction};
use datafusion::logical_expr::{
    Expr, ExprSchemable, Filter, Join, LogicalPlan, LogicalPlanBuilder, Union, ident, lit, when,
};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::{
    CrossJoinExec, HashJoinExec, NestedLoopJoinExec, SortMergeJoinExec,
};
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use rebundle_sql::any_node;

use super::as_of::StreamingAsOf;
use super::bounded::Node;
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

/// What to replace, once the rules that put sorts in place have run.
#[derive(Debug, PartialEq)]
pub enum Streaming {
    /// Sorts that keep many first rows.
    Limits,
    /// No later rule sees their right sides.
    AsOfJoins,
}

impl PhysicalOptimizerRule for Streaming {
    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        config: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        plan.transform_up(|node| {
            if *self == Self::Limits
                && let Some(sort) = node.downcast_ref::<SortExec>()
                && let Some(rows) =
                    sort.fetch().filter(|it| *it > config.execution.batch_size.get())
            {
                let all = SortExec::new(sort.expr().clone(), Arc::clone(sort.input()))
                    .with_preserve_partitioning(sort.preserve_partitioning());
                return Ok(Transformed::yes(
                    Arc::new(LocalLimitExec::new(Arc::new(all), rows)) as _
                ));
            }
            Ok(match StreamingAsOf::new(&node)?.filter(|_| *self == Self::AsOfJoins) {
                Some(join) => {
                    Transformed::yes(Node::over(vec![Arc::clone(node.children()[0])], join, &node))
                }
                None => Transformed::no(node),
            })
        })
        .data()
    }

    fn name(&self) -> &str {
        "streaming"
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
        LogicalPlan::Join(join) if is_not_in_of_tuples(&join) => {
            by_nulls(&join).map(Transformed::yes)
        }
        other => Ok(Transformed::no(other)),
    })
    .data()
}

/// Whether two reads of this node may differ. Ties may fall either way.
fn may_vary(node: &LogicalPlan) -> bool {
    super::minds_order(node) || node.expressions().iter().any(draws)
}

fn draws(expr: &Expr) -> bool {
    expr.is_volatile() && !matches!(expr, Expr::ScalarFunction(it) if it.name() == REQUIRE_HASH)
}

/// Of one value. Any further keys tie the list to the row.
fn is_plain_in(join: &Join) -> bool {
    let Some(((value, item), ties)) = join.on.split_first() else { return false };
    let groups_as_it_joins = |(own, listed): &(Expr, Expr)| {
        let ty = listed.get_type(join.right.schema());
        !(draws(own) || draws(listed)) && ty.is_ok_and(|it| !(it.is_floating() || it.is_nested()))
    };
    (join.null_aware && join.filter.is_none() && join.null_aware_value_keys <= 1)
        && matches!(join.join_type, JoinType::LeftAnti | JoinType::LeftMark)
        && !(value.is_volatile() || item.is_volatile())
        && ties.iter().all(groups_as_it_joins)
        && !any_node(&join.right, may_vary)
}

fn plain_join(join: Join) -> Result<LogicalPlan> {
    let ((value, item), ties) = (join.on[0].clone(), join.on[1..].to_vec());
    let (mut columns, kind) = (join.schema.columns(), join.join_type);
    let [rows, items] = ["rows of the list", "items of the list"];
    let key = |at: usize| format!("key {at} of the list");
    let keys = ties.iter().enumerate().map(|(at, (_, listed))| listed.clone().alias(key(at)));
    let counts = [count(lit(1)).alias(rows), count(item).alias(items)];
    let counts = LogicalPlanBuilder::from(Arc::clone(&join.right)).aggregate(keys, counts)?;
    let is_known = ident(rows).eq(ident(items)).and(value.is_not_null());
    let is_absent = ident(rows).is_null().or(ident(rows).eq(lit(0_i64))).or(is_known);
    let Join { left, right, on, join_constraint, null_equality, .. } = join;
    let joined = |left, right, on, kind| {
        Join::try_new(left, right, on, None, kind, join_constraint, null_equality, false)
            .map(LogicalPlan::Join)
    };
    let plain = joined(left, right, on, kind)?;
    let joined = if ties.is_empty() {
        counts.cross_join(plain)?
    } else {
        let on = ties.into_iter().enumerate().map(|(at, (own, _))| (own, ident(key(at))));
        joined(plain.into(), counts.build()?.into(), on.collect(), JoinType::Left)?.into()
    };
    if kind == JoinType::LeftAnti {
        return joined.filter(is_absent)?.project(columns)?.build();
    }
    let mark = columns.pop().expect("a mark join adds a column");
    let answer = when(Expr::Column(mark.clone()), lit(true)).when(is_absent, lit(false)).end()?;
    let answer = answer.alias_qualified(mark.relation, mark.name);
    joined.project(columns.into_iter().map(Expr::Column).chain([answer]))?.build()
}

fn is_not_in_of_tuples(join: &Join) -> bool {
    (join.null_aware && join.join_type == JoinType::LeftAnti && join.null_aware_value_keys > 1)
        && !any_node(&LogicalPlan::Join(join.clone()), may_vary)
}

/// Tuples without nulls meet in a plain join. One with a null is held against all of the other side.
fn by_nulls(join: &Join) -> Result<LogicalPlan> {
    let (values, ties) = join.on.split_at(join.null_aware_value_keys);
    let (own, listed): (Vec<_>, Vec<_>) = values.iter().cloned().unzip();
    let divided = |side: &Arc<LogicalPlan>, tuple: Vec<Expr>| -> Result<_> {
        let has_null =
            disjunction(tuple.into_iter().map(Expr::is_null)).expect("a tuple has values");
        let only =
            |test| Filter::try_new(test, Arc::clone(side)).map(LogicalPlan::Filter).map(Arc::new);
        Ok((only(!has_null.clone())?, only(has_null)?))
    };
    let unmatched = |left, right, on: &[(Expr, Expr)], test: Option<Expr>| {
        let filter = conjunction(test.into_iter().chain(join.filter.clone()));
        let Join { join_type, join_constraint, null_equality, .. } = *join;
        Join::try_new(
            left,
            right,
            on.to_vec(),
            filter,
            join_type,
            join_constraint,
            null_equality,
            false,
        )
        .map(|it| Arc::new(LogicalPlan::Join(it)))
    };
    let may_equal = conjunction(values.iter().cloned().map(|(a, b)| a.eq(b).is_not_false()));
    let (whole, partial) = divided(&join.left, own)?;
    let (whole_items, partial_items) = divided(&join.right, listed)?;
    let whole = unmatched(whole, whole_items, &join.on, None)?;
    let inputs = vec![
        unmatched(whole, partial_items, ties, may_equal.clone())?,
        unmatched(partial, Arc::clone(&join.right), ties, may_equal)?,
    ];
    Ok(LogicalPlan::Union(Union { inputs, schema: Arc::clone(&join.schema) }))
}

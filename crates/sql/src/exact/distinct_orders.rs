//! Gives the order of a `DISTINCT ON` to the calls above it that name none.
//!
//! DataFusion would drop it. Other such sorts are [refused](super::subqueries), but this one must be
//! written to choose the rows, so it does not show that anything relies on it.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Distinct, DistinctOn, Expr, LogicalPlan, Projection, SortExpr};
use itertools::Itertools;

use super::subqueries::assumes_order;

const KEY: &str = "__distinct_key_";

/// The keys that sort the rows of `plan`, if those come from a sorted `DISTINCT ON`. They have no ties.
pub fn of(plan: &LogicalPlan) -> Option<&[SortExpr]> {
    use LogicalPlan::{Filter, Limit, Projection, SubqueryAlias};
    match plan {
        LogicalPlan::Distinct(Distinct::On(on)) => on.sort_expr.as_ref()?.get(..on.on_expr.len()),
        Filter(_) | Limit(_) | Projection(_) | SubqueryAlias(_) => of(plan.inputs()[0]),
        _ => None,
    }
}

/// Takes a plan that has not been analysed.
pub fn hand_on(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|mut node| {
        let output = Arc::clone(node.schema());
        let (calls, input) = match &mut node {
            LogicalPlan::Aggregate(it) => (&mut it.aggr_expr, &mut it.input),
            LogicalPlan::Window(it) => (&mut it.window_expr, &mut it.input),
            _ => return Ok(Transformed::no(node)),
        };
        let Some(order) = of(input).map(<[_]>::to_vec) else { return Ok(Transformed::no(node)) };
        if !calls.iter().any(assumes_order)
            || calls.iter().any(needs_own_order)
            || super::correlated::is_tied(input)
        {
            return Ok(Transformed::no(node));
        }
        *input = Arc::new(with_keys(LogicalPlan::clone(input))?);
        let order = order.iter().zip(keys(input)).map(|(it, key)| it.with_expr(key)).collect_vec();
        for named in calls {
            let mut call = named.clone().unalias();
            match &mut call {
                Expr::AggregateFunction(it) if assumes_order(named) => {
                    it.params.order_by.clone_from(&order)
                }
                // The calls of one node must have one order.
                Expr::WindowFunction(it) => it.params.order_by.clone_from(&order),
                _ => {}
            }
            *named = NamePreserver::new_for_projection().save(named).restore(call);
        }
        let node = Arc::new(node.recompute_schema()?);
        Ok(Transformed::yes(LogicalPlan::Projection(Projection::new_from_schema(node, output))))
    })
    .data()
}

/// Whether it sorts its node's input, or takes rows without an order for peers.
fn needs_own_order(call: &Expr) -> bool {
    match call.clone().unalias() {
        Expr::AggregateFunction(it) => {
            super::call_orders::needs_sorted_input(&it) && !it.params.order_by.is_empty()
        }
        Expr::WindowFunction(it) => super::repeats::RANKING.contains(&it.fun.name()),
        _ => false,
    }
}

fn keys(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().iter().filter(|(_, it)| it.name().starts_with(KEY)).map(Expr::from).collect()
}

fn with_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    match plan {
        LogicalPlan::Distinct(Distinct::On(DistinctOn {
            on_expr,
            mut select_expr,
            sort_expr,
            input,
            ..
        })) => {
            let keys = on_expr.iter().enumerate();
            select_expr
                .extend(keys.map(|(at, it)| it.clone().unalias().alias(format!("{KEY}{at}"))));
            let on = DistinctOn::try_new(on_expr, select_expr, sort_expr, input)?;
            Ok(LogicalPlan::Distinct(Distinct::On(on)))
        }
        LogicalPlan::Projection(Projection { expr, input, .. }) => {
            let input = with_keys(Arc::unwrap_or_clone(input))?;
            Projection::try_new([expr, keys(&input)].concat(), Arc::new(input))
                .map(LogicalPlan::Projection)
        }
        other => {
            other.map_children(|it| with_keys(it).map(Transformed::yes))?.data.recompute_schema()
        }
    }
}

//! Gives the order of a `DISTINCT ON` to the calls above it that name none.
//!
//! DataFusion would drop it. Other such sorts are [refused](super::subqueries), but this one must be
//! written to choose the rows, so it does not show that anything relies on it.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{
    Distinct, DistinctOn, Expr, LogicalPlan, Projection, SortExpr, WindowFrameUnits,
};
use itertools::Itertools;

use super::call_orders;
use super::correlated::is_tied;
use super::repeats::{RANKING, windows};
use super::subqueries::{assumes_order, refuse_assumed_order};

const KEY: &str = "__distinct_key_";

/// Whether its rows come in the order of a `DISTINCT ON`, which has no ties.
pub fn is_sorted(plan: &LogicalPlan) -> bool {
    of(plan, false).is_some()
}

/// The keys of the sorted `DISTINCT ON` from which the rows of `plan` come.
fn of(plan: &LogicalPlan, through_windows: bool) -> Option<&[SortExpr]> {
    use LogicalPlan::{Filter, Limit, Projection, SubqueryAlias, Window};
    match plan {
        LogicalPlan::Distinct(Distinct::On(on)) => on.sort_expr.as_ref()?.get(..on.on_expr.len()),
        Window(_) if !through_windows => None,
        Filter(_) | Limit(_) | Projection(_) | SubqueryAlias(_) | Window(_) => {
            of(plan.inputs()[0], through_windows)
        }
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
        let order = of(input, true).filter(|_| calls.iter().any(takes_order) && !is_tied(input));
        let Some(order) = order.map(<[_]>::to_vec) else { return Ok(Transformed::no(node)) };
        *input = Arc::new(with_keys(LogicalPlan::clone(input))?);
        let order = order.iter().zip(keys(input)).map(|(it, key)| it.with_expr(key)).collect_vec();
        let has_other_order = !call_orders::longest(calls).is_empty();
        for named in calls.iter_mut().filter(|it| takes_order(it)) {
            let mut call = named.clone().unalias();
            match &mut call {
                Expr::AggregateFunction(it) => {
                    call_orders::sort_itself(it);
                    if has_other_order && call_orders::needs_sorted_input(it) {
                        return refuse_assumed_order();
                    }
                    it.params.order_by.clone_from(&order);
                }
                Expr::WindowFunction(it) => it.params.order_by.clone_from(&order),
                _ => {}
            }
            *named = NamePreserver::new_for_projection().save(named).restore(call);
        }
        let node = match node {
            LogicalPlan::Window(it) => windows(&it.window_expr, Arc::unwrap_or_clone(it.input))?,
            groups => groups.recompute_schema()?,
        };
        Ok(Transformed::yes(LogicalPlan::Projection(Projection::new_from_schema(
            Arc::new(node),
            output,
        ))))
    })
    .data()
}

/// To a rank, and in a frame of peers, rows without an order are all peers.
fn takes_order(call: &Expr) -> bool {
    assumes_order(call)
        && !matches!(call.clone().unalias(), Expr::WindowFunction(it)
        if RANKING.contains(&it.fun.name()) || it.params.window_frame.units != WindowFrameUnits::Rows)
}

fn keys(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().iter().filter(|(_, it)| it.name().starts_with(KEY)).map(Expr::from).collect()
}

fn with_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    match plan {
        _ if !keys(&plan).is_empty() => Ok(plan),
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

//! Keeps what a subquery or a `WITH` seems to promise, or refuses the query.
//!
//! DataFusion drops an inner `ORDER BY` whatever reads it, and runs a `WITH` again wherever it is
//! named. All here take a plan that has not been optimised.

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::expr::{InSubquery, SetComparison};
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, Projection, WindowFunctionDefinition};
use rebundle_model::Problem;

use super::with_names::as_written;
use super::{LISTING, refuse};
use crate::any_node;

/// What the order of a node's rows is to the nodes above it.
#[derive(Clone, Copy)]
enum Order {
    Unused,
    /// It reaches the output, or a `LIMIT`.
    Shown,
    /// An operator's result depends on it, but that operator may reorder its input.
    Assumed,
    /// The same, but the operator has no keys, so it keeps the order of a sort with a `LIMIT`.
    Taken,
}

/// Drops only the sorts that can make no difference, since any other forbids splitting.
pub fn drop_unused_sorts(plan: LogicalPlan) -> Result<LogicalPlan> {
    sorts(plan, Order::Shown).data()
}

fn sorts(plan: LogicalPlan, order: Order) -> Result<Transformed<LogicalPlan>> {
    use LogicalPlan::{Aggregate, Filter, Limit, Projection, Sort, SubqueryAlias, Unnest, Window};
    let below = match (&plan, order) {
        (Sort(sort), Order::Unused) => {
            return sorts(Arc::unwrap_or_clone(Arc::clone(&sort.input)), order)
                .map(|input| Transformed::yes(input.data));
        }
        (Sort(_), Order::Assumed | Order::Taken) => {
            return refuse_assumed_order();
        }
        (Projection(_) | Filter(_) | SubqueryAlias(_) | Unnest(_), _) => order,
        (Limit(_), Order::Assumed) => order,
        (Limit(_), _) => Order::Shown,
        (Aggregate(_) | Window(_), _) if plan.expressions().iter().any(assumes_order) => {
            let alone = !matches!(order, Order::Assumed) && is_keyless(&plan.expressions());
            if alone { Order::Taken } else { Order::Assumed }
        }
        // Windows with different keys are separate nodes.
        (Window(_), Order::Assumed | Order::Taken) => Order::Assumed,
        (LogicalPlan::Distinct(Distinct::On(on)), _) if on.sort_expr.is_none() => Order::Assumed,
        _ => Order::Unused,
    };
    plan.map_subqueries(|subquery| sorts(subquery, Order::Unused))?
        .transform_sibling(|plan| plan.map_children(|input| sorts(input, below)))
}

pub fn refuse_assumed_order<T>() -> Result<T> {
    refuse(
        "relying on a subquery's ORDER BY",
        "give the order where it is used, as in `array_agg(x ORDER BY y)`, \
         `OVER (ORDER BY y)` or `DISTINCT ON (k) ... ORDER BY k, y`",
    )
}

/// Whether a node with these expressions has no reason to sort or group its input.
pub fn is_keyless(exprs: &[Expr]) -> bool {
    exprs.iter().all(|expr| match expr.clone().unalias() {
        Expr::AggregateFunction(call) => call.params.order_by.is_empty(),
        Expr::WindowFunction(call) => {
            call.params.order_by.is_empty() && call.params.partition_by.is_empty()
        }
        _ => false,
    })
}

/// Whether its value depends on an order of rows that it does not name.
pub fn assumes_order(expr: &Expr) -> bool {
    match expr {
        Expr::Alias(alias) => assumes_order(&alias.expr),
        Expr::AggregateFunction(call)
            if call.params.order_by.is_empty() && !call.params.distinct =>
        {
            let name = call.func.name();
            LISTING.contains(&name) || matches!(name, "first_value" | "last_value" | "nth_value")
        }
        Expr::WindowFunction(call) if call.params.order_by.is_empty() => {
            let frame = &call.params.window_frame;
            matches!(call.fun, WindowFunctionDefinition::WindowUDF(_))
                || LISTING.contains(&call.fun.name())
                || !(frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded())
        }
        _ => false,
    }
}

/// Renames the column of each `IN`, `ANY` or `ALL` subquery. DataFusion makes a join of it by names,
/// and in `k IN (SELECT k ...)` cannot tell the two apart unless each has a table.
pub fn name_lists(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut count = 0;
    let mut rename = |mut expr: Expr| {
        let (Expr::InSubquery(InSubquery { subquery: list, .. })
        | Expr::SetComparison(SetComparison { subquery: list, .. })) = &mut expr
        else {
            return Ok(Transformed::no(expr));
        };
        // An alias may also be the name of a column that ties the subquery to its outer row.
        let (columns, input) = match &*list.subquery {
            LogicalPlan::Projection(select) => (select.expr.clone(), &select.input),
            other => (other.schema().iter().map(Expr::from).collect(), &list.subquery),
        };
        let columns = columns.into_iter().map(|column| {
            count += 1;
            column.unalias().alias(format!("__listed_{count}"))
        });
        let renamed = Projection::try_new(columns.collect(), Arc::clone(input))?;
        list.subquery = Arc::new(LogicalPlan::Projection(renamed));
        Ok(Transformed::yes(expr))
    };
    plan.transform_up_with_subqueries(|node| {
        node.map_expressions(|it| it.transform_up(&mut rename))
    })
    .data()
}

/// Each use of a `WITH` that calls `random()` or `uuid()` would see other rows.
pub fn refuse_second_draws(plan: &LogicalPlan) -> Result<(), Problem> {
    let draws = |node: &LogicalPlan| node.expressions().iter().any(Expr::is_volatile);
    let (mut seen, mut name) = (HashSet::new(), String::new());
    let is_repeated = any_node(plan, draws)
        && any_node(plan, |node| match node {
            LogicalPlan::SubqueryAlias(alias) if any_node(node, draws) => {
                name = as_written(&alias.alias).unwrap_or(alias.alias.table()).to_owned();
                !seen.insert(alias.clone())
            }
            _ => false,
        });
    if is_repeated {
        let cause = format!("not supported: reading `{name}` twice, since its values are random");
        return Err(Problem::invalid(cause)
            .hint("read it once, or derive the values from the row, as with `md5(...)`"));
    }
    Ok(())
}

/// A recursive `UNION` takes a row for a repeat if its hash collides, as those of `(1, NULL)` and
/// `(NULL, 1)` can. Only one plain column is looked up another way.
pub fn refuse_lossy_recursion(plan: &LogicalPlan) -> Result<()> {
    let is_lossy = |node: &LogicalPlan| {
        matches!(node, LogicalPlan::RecursiveQuery(query) if query.is_distinct)
            && !matches!(&node.schema().fields()[..], [only] if !only.data_type().is_nested())
    };
    if any_node(plan, is_lossy) {
        let hint = "write UNION ALL with a limit on the depth, and SELECT DISTINCT from the result";
        return refuse("a recursive UNION of several columns, a list or a struct", hint);
    }
    Ok(())
}

//! Counts or adds up distinct values by sorting them, for a second try. DataFusion keeps all of a group's in memory,
//! unless nothing else is distinct and its other totals are simple.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::error::Result;
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprFunctionExt, ExprSchemable, LogicalPlan, LogicalPlanBuilder, ident, lit,
    when,
};
use itertools::Itertools;
use rebundle_sql::{LISTING, PICKING};

/// Each takes a share of the pool.
const MAX_SORTS: usize = 4;
/// By this column, `first_value` and `last_value` settle ties by the order that the rows had before the sorts.
const PLACE: &str = "place before the sorts";

pub fn without_distinct_counts(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|node| {
        let LogicalPlan::Aggregate(groups) = &node else { return Ok(Transformed::no(node)) };
        Ok(by_sorts(groups)?.map_or(Transformed::no(node), Transformed::yes))
    })
    .data()
}

/// Numbers the rows that have one value in one group, and counts only the first.
fn by_sorts(groups: &Aggregate) -> Result<Option<LogicalPlan>> {
    let Aggregate { input, group_expr: keys, aggr_expr: calls, .. } = groups;
    let values =
        calls.iter().filter_map(|it| Some(counted(it, input.schema())?.1)).unique().collect_vec();
    if !(1..=MAX_SORTS).contains(&values.len())
        || keys.iter().chain(calls).any(|it| it.is_volatile() || needs_its_input(it))
    {
        return Ok(None);
    }
    let [value, number] =
        ["counted value", "number among equal values"].map(|name| move |at| format!("{name} {at}"));
    let named = values.iter().enumerate().map(|(at, it)| it.clone().alias(value(at)));
    let others = calls.iter().filter(|it| counted(it, input.schema()).is_none());
    let others = keys.iter().chain(others).flat_map(Expr::column_refs).sorted().dedup();
    let mut rows = LogicalPlanBuilder::from(Arc::clone(input))
        .project(others.cloned().map(Expr::from).chain(named))?;
    if calls.iter().any(|it| edge_value(it).is_some()) {
        rows = rows.window([row_number().alias(PLACE)])?;
    }
    for at in 0..values.len() {
        let equal = keys.iter().map(|it| it.clone().unalias()).chain([ident(value(at))]);
        rows =
            rows.window([row_number().partition_by(equal.collect()).build()?.alias(number(at))])?;
    }
    let plain = calls.iter().map(|named| {
        let renamed = |call| {
            NamePreserver::new_for_projection().save(named).restore(Expr::AggregateFunction(call))
        };
        if let Some(mut call) = edge_value(named) {
            call.params.order_by.push(ident(PLACE).sort(true, false));
            return renamed(call);
        }
        let Some((mut call, its)) = counted(named, input.schema()) else { return named.clone() };
        let at = values.iter().position(|it| *it == its).expect("all were listed");
        (call.params.args, call.params.distinct) = (vec![ident(value(at))], false);
        call.params.filter = Some(Box::new(ident(number(at)).eq(lit(1_u64))));
        renamed(call)
    });
    let groups = Aggregate::try_new(Arc::new(rows.build()?), keys.clone(), plain.collect())?;
    Ok(Some(LogicalPlan::Aggregate(groups)))
}

/// A distinct count, sum or mean, with its value. That is null in the rows which its filter leaves out.
fn counted(call: &Expr, input: &DFSchema) -> Option<(AggregateFunction, Expr)> {
    let Expr::AggregateFunction(call) = call.clone().unalias() else { return None };
    let (name @ ("count" | "sum" | "avg"), true, [value], []) =
        (call.func.name(), call.params.distinct, &call.params.args[..], &call.params.order_by[..])
    else {
        return None;
    };
    // Their equal values sort together, and their sums owe nothing to the order.
    let is_exact = |it: &DataType| it.is_integer() || it.is_decimal();
    let is_plain = |it: &DataType| {
        it.is_string() || it.is_binary() || matches!(it, DataType::Timestamp(..) | DataType::Date32)
    };
    value.get_type(input).ok().filter(|it| is_exact(it) || name == "count" && is_plain(it))?;
    let value = match &call.params.filter {
        Some(filter) => when(Expr::clone(filter), value.clone()).end().ok()?,
        None => value.clone().unalias(),
    };
    Some((call, value))
}

fn edge_value(call: &Expr) -> Option<AggregateFunction> {
    let Expr::AggregateFunction(call) = call.clone().unalias() else { return None };
    (matches!(call.func.name(), "first_value" | "last_value") && !call.params.distinct)
        .then_some(call)
}

/// Whether a key or a call would be changed by another order of its rows, or groups them in several ways.
fn needs_its_input(expr: &Expr) -> bool {
    match expr.clone().unalias() {
        _ if edge_value(expr).is_some() => false,
        Expr::AggregateFunction(call) => PICKING.iter().chain(&LISTING).contains(&call.func.name()),
        key => matches!(key, Expr::GroupingSet(_)),
    }
}

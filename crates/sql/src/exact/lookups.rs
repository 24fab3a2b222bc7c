//! Restates common correlated subqueries in the forms that DataFusion can make a join of.
//!
//! It takes them only in a filter or a `SELECT` list, and a scalar one only if it aggregates.

use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::array::{Array, AsArray};
use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{JoinType, exec_err};
use datafusion::error::Result;
use datafusion::functions_aggregate::expr_fn::{array_agg, first_value};
use datafusion::functions_nested::expr_fn::array_element;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    ColumnarValue, Expr, FetchType, Filter, Join, LogicalPlan, LogicalPlanBuilder, Projection,
    ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, SkipType, Volatility, ident, lit,
};
use datafusion::sql::sqlparser::ast::{self, Ident, SelectItem, SetExpr};

use super::refuse;
use crate::syntax::{column_name, has_cast};
use crate::walk::subquery;

/// `(SELECT x::INT ... WHERE x = ...)` would name its value as the column that ties it is named.
pub fn name_value(expr: &mut ast::Expr) -> ControlFlow<()> {
    if let ast::Expr::Subquery(query) = expr
        && let SetExpr::Select(select) = &mut *query.body
        && let [item] = &mut select.projection[..]
        && let SelectItem::UnnamedExpr(value) = item
        && has_cast(value)
        && column_name(value).is_some()
    {
        let alias = Ident::with_quote('"', value.to_string());
        *item = SelectItem::ExprWithAlias { expr: value.clone(), alias };
    }
    ControlFlow::Continue(())
}

/// Takes a plan that has not been analysed.
pub fn restate(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut count = 0;
    plan.transform_up_with_subqueries(|node| match node {
        LogicalPlan::Join(join) => out_of_join(join),
        LogicalPlan::Aggregate(_) => out_of_aggregate(node, &mut count),
        other => Ok(Transformed::no(other)),
    })?
    .data
    .transform_up_with_subqueries(|node| {
        let names = NamePreserver::new(&node);
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            Ok(expr.transform_up(aggregated)?.update_data(|expr| name.restore(expr)))
        })
    })
    .data()
}

/// Whether it is a subquery that only a join can compute.
fn needs_join(expr: &Expr) -> bool {
    subquery(expr).is_some_and(|it| {
        !matches!(expr, Expr::ScalarSubquery(_)) || !it.outer_ref_columns.is_empty()
    })
}

/// Makes a filter of each condition in `ON` that has a subquery.
fn out_of_join(mut join: Join) -> Result<Transformed<LogicalPlan>> {
    let conditions = join.filter.clone().map(split_conjunction_owned).unwrap_or_default();
    let (moved, kept): (Vec<_>, Vec<_>) = conditions
        .into_iter()
        .partition(|it| it.exists(|it| Ok(needs_join(it))).is_ok_and(|found| found));
    let Some(moved) = conjunction(moved) else {
        return Ok(Transformed::no(LogicalPlan::Join(join)));
    };
    join.filter = conjunction(kept).or(Some(lit(true)));
    let filtered = |input| Filter::try_new(moved.clone(), input).map(LogicalPlan::Filter);
    // A row of this side that fails a condition might as well not be there.
    let side = match join.join_type {
        JoinType::Inner => {
            return filtered(Arc::new(LogicalPlan::Join(join))).map(Transformed::yes);
        }
        JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti => Some(&mut join.right),
        JoinType::Right | JoinType::RightSemi | JoinType::RightAnti => Some(&mut join.left),
        _ => None,
    };
    let uses_others = |side: &LogicalPlan| {
        let is_other = |expr: &Expr| match expr {
            Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => {
                !side.schema().has_column(column)
            }
            _ => false,
        };
        let ties = |expr: &Expr| {
            subquery(expr).is_some_and(|it| it.outer_ref_columns.iter().any(is_other))
        };
        moved.exists(|expr| Ok(is_other(expr) || ties(expr)))
    };
    match side {
        Some(side) if !uses_others(side)? => *side = Arc::new(filtered(Arc::clone(side))?),
        _ => {
            let what =
                "a subquery in an outer join's ON that uses the side whose rows are all kept";
            return refuse(what, "make it a column of an inner SELECT, and use that column here");
        }
    }
    Ok(Transformed::yes(LogicalPlan::Join(join)))
}

/// Makes a column of each subquery in a key, an argument or a `FILTER`.
fn out_of_aggregate(node: LogicalPlan, count: &mut usize) -> Result<Transformed<LogicalPlan>> {
    let (names, mut moved) = (NamePreserver::new(&node), Vec::new());
    let mut to_column = |expr: Expr| match expr {
        // Its keys could not keep their names.
        Expr::GroupingSet(_) => Ok(Transformed::new(expr, false, TreeNodeRecursion::Jump)),
        _ if needs_join(&expr) => {
            *count += 1;
            let name = format!("__subquery_{count}");
            moved.push(expr.alias(&name));
            Ok(Transformed::yes(ident(name)))
        }
        _ => Ok(Transformed::no(expr)),
    };
    let node = node.map_expressions(|expr| {
        let name = names.save(&expr);
        Ok(expr.transform_down(&mut to_column)?.update_data(|expr| name.restore(expr)))
    })?;
    if moved.is_empty() {
        return Ok(node);
    }
    node.data.map_children(|input| {
        let columns = input.schema().iter().map(Expr::from).chain(moved.drain(..)).collect();
        Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(
            columns,
            Arc::new(input),
        )?)))
    })
}

/// `(SELECT x ... ORDER BY y LIMIT 1)` is `first_value(x ORDER BY y)`, and a plain `(SELECT x ...)`
/// the only item of `array_agg(x)`.
fn aggregated(expr: Expr) -> Result<Transformed<Expr>> {
    let Expr::ScalarSubquery(lookup) = &expr else { return Ok(Transformed::no(expr)) };
    let plan = &*lookup.subquery;
    if lookup.outer_ref_columns.is_empty() || is_total(plan) {
        return Ok(Transformed::no(expr));
    }
    let value = Expr::from(plan.schema().qualified_field(0));
    let over = |rows: &LogicalPlan, call: Expr| -> Result<Expr> {
        let total = LogicalPlanBuilder::from(rows.clone())
            .aggregate(None::<Expr>, [call.alias("__value")])?;
        Ok(Expr::ScalarSubquery(
            lookup.with_plan(Arc::new(total.project([ident("__value")])?.build()?)),
        ))
    };
    let LogicalPlan::Limit(limit) = plan else {
        let all = ScalarUDF::from(AtMostOne::new()).call(vec![over(plan, array_agg(value))?]);
        return Ok(Transformed::yes(array_element(all, lit(1_i64))));
    };
    if !matches!(
        (limit.get_skip_type()?, limit.get_fetch_type()?),
        (SkipType::Literal(0), FetchType::Literal(Some(1)))
    ) {
        return Ok(Transformed::no(expr));
    }
    // A key that is not selected is dropped again after the sort.
    let sorted = match &*limit.input {
        LogicalPlan::Projection(select) if select.expr == [value.clone()] => &select.input,
        _ => &limit.input,
    };
    let first = match &**sorted {
        LogicalPlan::Sort(sort) => over(&sort.input, first_value(value, sort.expr.clone())),
        _ => over(&limit.input, first_value(value, Vec::new())),
    };
    first.map(Transformed::yes)
}

fn is_total(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.is_empty(),
        LogicalPlan::Projection(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Limit(_) => is_total(plan.inputs()[0]),
        _ => false,
    }
}

/// Passes lists on, and fails on one of several items.
#[derive(Debug, PartialEq, Eq, Hash)]
struct AtMostOne(Signature);

impl AtMostOne {
    fn new() -> Self {
        Self(Signature::any(1, Volatility::Immutable))
    }
}

impl ScalarUDFImpl for AtMostOne {
    fn name(&self) -> &str {
        "at_most_one"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments[0].clone())
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let lists = call.args[0].to_array(1)?;
        let lists = lists.as_list::<i32>();
        if (0..lists.len()).any(|row| lists.is_valid(row) && lists.value_length(row) > 1) {
            return exec_err!(
                "a subquery that stands for one value gave more than one row\n\
                 hint: aggregate it, or add `ORDER BY ... LIMIT 1`"
            );
        }
        Ok(call.args.remove(0))
    }
}

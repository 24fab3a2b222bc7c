//! Plans a lateral join to `unnest` as no join at all: the left side's rows are unnested in place.
//!
//! DataFusion cannot run such a join. And this way a function stays row-wise, so a bundle can be cut
//! anywhere.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, ExprSchema, JoinType, NullHandling};
use datafusion::error::Result;
use datafusion::logical_expr::{
    Expr, Join, LogicalPlan, LogicalPlanBuilder, Projection, Unnest, lit,
};

use crate::errors::refuse;

/// Takes a plan that has not been analysed.
pub fn unnest_in_place(plan: LogicalPlan) -> Result<LogicalPlan> {
    let plan = plan.transform_down_with_subqueries(|node| match &node {
        LogicalPlan::Join(join) if let Some(plan) = restated(join)? => Ok(Transformed::yes(plan)),
        _ => Ok(Transformed::no(node)),
    })?;
    if !plan.transformed {
        return Ok(plan.data);
    }
    // A subquery around such a join counted the lists among what it reads from outside.
    let recount = |mut node| {
        let LogicalPlan::Subquery(it) = &mut node else { return Ok(Transformed::no(node)) };
        it.outer_ref_columns = it.subquery.all_out_ref_exprs();
        Ok(Transformed::yes(node))
    };
    plan.data.transform_up_with_subqueries(recount).data()
}

fn restated(join: &Join) -> Result<Option<LogicalPlan>> {
    if let Some(items) = items(&join.right).filter(|_| reads(&join.right, join.left.schema())) {
        return unnested(join, items);
    }
    // In `a, unnest(a.list) JOIN b`, the comma binds last. It may as well bind first.
    if let (JoinType::Inner, [], None) = (join.join_type, &join.on[..], &join.filter)
        && let LogicalPlan::Join(last) = &*join.right
        && keeps_left(last)
        && reads(&join.right, join.left.schema())
    {
        let first = LogicalPlanBuilder::from(Arc::clone(&join.left));
        let left = Arc::new(first.cross_join(LogicalPlan::clone(&last.left))?.build()?);
        let rotated = LogicalPlan::Join(Join { left, ..last.clone() }).recompute_schema()?;
        let LogicalPlan::Join(join) = &rotated else { unreachable!("only its schema is new") };
        return Ok(restated(join)?.or(Some(rotated)));
    }
    Ok(None)
}

/// Whether what it makes of a row of its left side depends on no other such row.
fn keeps_left(join: &Join) -> bool {
    use JoinType::{Inner, Left, LeftAnti, LeftSemi};
    matches!(join.join_type, Inner | Left | LeftSemi | LeftAnti)
}

/// Whether `plan` is, or joins, a lateral `unnest` that reads one of `columns`.
fn reads(plan: &LogicalPlan, columns: &DFSchema) -> bool {
    let is_read =
        |it: &Expr| matches!(it, Expr::OuterReferenceColumn(_, it) if columns.has_column(it));
    match plan {
        LogicalPlan::Join(join) => reads(&join.left, columns) || reads(&join.right, columns),
        _ => items(plan).is_some() && plan.all_out_ref_exprs().iter().any(is_read),
    }
}

/// The outputs of a lateral `SELECT` that has an `unnest`, and no other clause.
fn items(plan: &LogicalPlan) -> Option<&Projection> {
    fn is_bare(plan: &LogicalPlan, is_unnested: bool) -> bool {
        match plan {
            LogicalPlan::Projection(it) => is_bare(&it.input, is_unnested),
            LogicalPlan::Unnest(it) => is_bare(&it.input, true),
            LogicalPlan::EmptyRelation(it) => it.produce_one_row && is_unnested,
            _ => false,
        }
    }
    match plan {
        LogicalPlan::SubqueryAlias(alias) => items(&alias.input),
        LogicalPlan::Subquery(lateral) => match &*lateral.subquery {
            LogicalPlan::Projection(items) if is_bare(&items.input, false) => Some(items),
            _ => None,
        },
        _ => None,
    }
}

fn unnested(join: &Join, items: &Projection) -> Result<Option<LogicalPlan>> {
    let condition = join.filter.clone().filter(|it| *it != lit(true));
    let below = match (join.join_type, &*items.input) {
        _ if !join.on.is_empty() => return Ok(None),
        (JoinType::Inner, below) => below.clone(),
        // A row with no items gets nulls, which nothing may compute anything from.
        (JoinType::Left, LogicalPlan::Unnest(lists))
            if condition.is_none()
                && lists.input.inputs().iter().all(|it| it.inputs().is_empty())
                && lists.list_type_columns.len() == lists.schema.fields().len()
                && items
                    .expr
                    .iter()
                    .all(|it| it.clone().unalias_nested().data.try_as_col().is_some()) =>
        {
            let options =
                lists.options.clone().with_null_handling(NullHandling::PreserveAndExpandEmpty);
            LogicalPlan::Unnest(Unnest { options, ..lists.clone() })
        }
        _ => {
            return refuse(
                "this kind of join to `unnest`",
                "write `CROSS JOIN unnest(...)`, or `LEFT JOIN unnest(...) ON true` to keep rows \
                 that have no items",
            );
        }
    };
    let rows = beside(&join.left, &items.expr, join.right.schema(), over(&join.left, &below)?)?;
    let rows = LogicalPlanBuilder::from(rows);
    condition.into_iter().try_fold(rows, LogicalPlanBuilder::filter)?.build().map(Some)
}

/// `plan`, for each row of `left` and with that row's columns.
fn over(left: &LogicalPlan, plan: &LogicalPlan) -> Result<LogicalPlan> {
    match plan {
        LogicalPlan::Projection(it) => beside(left, &it.expr, &it.schema, over(left, &it.input)?),
        LogicalPlan::Unnest(it) => LogicalPlanBuilder::from(over(left, &it.input)?)
            .unnest_columns_with_options(it.exec_columns.clone(), it.options.clone())?
            .build(),
        _ => Ok(left.clone()),
    }
}

/// The columns of `left`, and then `exprs` under `names`.
fn beside(
    left: &LogicalPlan,
    exprs: &[Expr],
    names: &DFSchema,
    input: LogicalPlan,
) -> Result<LogicalPlan> {
    let bind = |expr| match expr {
        Expr::OuterReferenceColumn(field, column) if left.schema().has_column(&column) => {
            // The list was planned with the type of a namesake further out.
            if left.schema().field_from_column(&column)?.data_type() != field.data_type() {
                let what = format!("`unnest` of `{column}`, which another table also has");
                return refuse(what, "give each table an alias of its own");
            }
            Ok(Transformed::yes(Expr::Column(column)))
        }
        _ => Ok(Transformed::no(expr)),
    };
    let mut all: Vec<_> = left.schema().iter().map(Expr::from).collect();
    for (expr, (table, field)) in exprs.iter().zip(names.iter()) {
        let bound = expr.clone().unalias_nested().data.transform_up(bind).data()?;
        all.push(bound.alias_qualified(table.cloned(), field.name()));
    }
    Projection::try_new(all, Arc::new(input)).map(LogicalPlan::Projection)
}

//! Finds the columns whose values are blocks of the bundles that a run reads. Any other block could lie
//! in a bundle that has no job, and its row would be lost.

use datafusion::common::{DFSchema, JoinType};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Expr, LogicalPlan};
use itertools::Itertools;

use crate::sql::cross_bundle::{PICKING, stays_in_bundle};
use crate::sql::table::SourceTable;

/// For each column of `plan`, whether it is one.
pub fn of_sources(plan: &LogicalPlan) -> Vec<bool> {
    let inputs = plan.inputs().into_iter().map(of_sources).collect_vec();
    let of = |expr: &Expr| is_block(expr, plan.inputs()[0].schema(), &inputs[0]);
    let width = plan.schema().fields().len();
    let mut found = match plan {
        LogicalPlan::TableScan(scan) => {
            let block = SourceTable::of(scan).map(|it| it.block_column);
            plan.schema().fields().iter().map(|it| Some(it.name()) == block.as_ref()).collect()
        }
        LogicalPlan::Projection(it) => it.expr.iter().map(of).collect(),
        LogicalPlan::Window(it) => {
            inputs[0].iter().copied().chain(it.window_expr.iter().map(of)).collect()
        }
        LogicalPlan::Aggregate(it) => {
            let keys = grouping_set_to_exprlist(&it.group_expr).unwrap_or_default();
            let mut keys = keys.into_iter().map(of).collect_vec();
            keys.resize(width - it.aggr_expr.len(), false);
            keys.into_iter().chain(it.aggr_expr.iter().map(of)).collect()
        }
        LogicalPlan::Unnest(it) => it.dependency_indices.iter().map(|at| inputs[0][*at]).collect(),
        LogicalPlan::Union(_) => (0..width).map(|at| inputs.iter().all(|it| it[at])).collect(),
        LogicalPlan::Join(it) => match it.join_type {
            JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => inputs[0].clone(),
            JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => inputs[1].clone(),
            JoinType::Inner | JoinType::Left | JoinType::Right | JoinType::Full => inputs.concat(),
        },
        LogicalPlan::RecursiveQuery(_) => {
            let is_own = |it| crate::sql::cross_bundle::is_block(plan, &it);
            super::columns(plan).into_iter().map(is_own).collect()
        }
        _ => inputs.concat(),
    };
    found.resize(width, false);
    found
}

fn is_block(expr: &Expr, schema: &DFSchema, blocks: &[bool]) -> bool {
    let of = |expr: &Expr| is_block(expr, schema, blocks);
    match expr {
        Expr::Alias(it) => of(&it.expr),
        Expr::AggregateFunction(it) => PICKING.contains(&it.func.name()) && of(&it.params.args[0]),
        Expr::WindowFunction(it) => {
            let (name, args) = (it.fun.name(), &it.params.args);
            let picks = PICKING.contains(&name) || ["lag", "lead", "nth_value"].contains(&name);
            picks && args.iter().step_by(2).all(of)
        }
        Expr::ScalarFunction(it) if ["greatest", "least"].contains(&it.name()) => {
            it.args.iter().all(of)
        }
        Expr::ScalarSubquery(it) => of_sources(&it.subquery)[0],
        Expr::Cast(it) if it.field.data_type().is_integer() => of(&it.expr),
        Expr::Case(it) => {
            it.when_then_expr.iter().map(|arm| &arm.1).chain(&it.else_expr).all(|arm| of(arm))
        }
        _ => stays_in_bundle(expr, schema, blocks),
    }
}

//! Finds the columns in which a row that a source lacks can only give a null, or no row at all.

use datafusion::common::{DFSchema, JoinType};
use datafusion::logical_expr::{Expr, LogicalPlan, ScalarUDF};
use itertools::Itertools;
use rebundle_sql::any_node;

use super::{Origins, Traced, column};
use crate::sql::table::SourceTable;

/// [`strict_in`](rebundle_model::flow::ColumnFlow::strict_in), for each column.
pub fn of(plan: &LogicalPlan) -> Vec<Origins> {
    let mut scans = Vec::new();
    any_node(plan, |node| {
        scans.extend(source(node));
        false
    });
    let (scans, mut all) = (scans.into_iter().counts(), columns(plan));
    // A second scan may bring other rows into the same value.
    all.iter_mut().for_each(|it| it.retain(|origin| scans[&origin.source] == 1));
    all
}

/// Our own arithmetic does not declare it, or the optimiser would move calls that can fail below joins.
fn is_strict(function: &ScalarUDF) -> bool {
    let own = "add subtract multiply divide negate to_uint256 to_int256 uint256_to_double \
               int256_to_double uint256_to_decimal int256_to_decimal";
    function.is_strict() || own.split(' ').any(|it| function.name().split('[').next() == Some(it))
}

fn source(node: &LogicalPlan) -> Option<usize> {
    let LogicalPlan::TableScan(scan) = node else { return None };
    SourceTable::of(scan).map(|it| it.index)
}

fn columns(plan: &LogicalPlan) -> Vec<Origins> {
    use JoinType::{Inner, Left, Right};
    match plan {
        LogicalPlan::TableScan(scan) if let (Some(at), None) = (source(plan), scan.fetch) => {
            Traced::source(at, plan.schema()).columns.into_iter().map(|it| it.from).collect()
        }
        LogicalPlan::SubqueryAlias(it) => columns(&it.input),
        LogicalPlan::Filter(it) => columns(&it.input),
        LogicalPlan::Sort(it) if it.fetch.is_none() => columns(&it.input),
        LogicalPlan::Join(it) if matches!(it.join_type, Inner | Left | Right) => {
            [columns(&it.left), columns(&it.right)].concat()
        }
        LogicalPlan::Projection(it) => {
            let input = columns(&it.input);
            it.expr.iter().map(|expr| value(expr, it.input.schema(), &input)).collect()
        }
        _ => vec![Origins::new(); plan.schema().fields().len()],
    }
}

fn value(expr: &Expr, schema: &DFSchema, input: &[Origins]) -> Origins {
    let operands: Vec<&Expr> = match expr {
        Expr::Alias(it) => vec![&it.expr],
        Expr::Cast(it) => vec![&it.expr],
        Expr::TryCast(it) => vec![&it.expr],
        Expr::Negative(it) => vec![it],
        Expr::BinaryExpr(it) if it.op.returns_null_on_null() => vec![&it.left, &it.right],
        Expr::ScalarFunction(it) if is_strict(&it.func) => it.args.iter().collect(),
        _ => return column(expr, schema).map(|at| input[at].clone()).unwrap_or_default(),
    };
    operands.into_iter().flat_map(|it| value(it, schema, input)).collect()
}

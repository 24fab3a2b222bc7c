//! Refuses the correlated subqueries that DataFusion turns into a join with other rows.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion::logical_expr::utils::{merge_schema, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator};
use datafusion::optimizer::AnalyzerRule;

use super::refuse;

/// Runs after type coercion.
#[derive(Debug)]
pub struct RefuseFalseJoins;

impl AnalyzerRule for RefuseFalseJoins {
    fn name(&self) -> &str {
        "refuse_false_joins"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        plan.apply_with_subqueries(check)?;
        Ok(plan)
    }
}

fn check(node: &LogicalPlan) -> Result<TreeNodeRecursion> {
    // It would be grouped by the column as it was before the cast.
    if matches!(node, LogicalPlan::Aggregate(_)) && has(node, &is_tied_by_lossy_cast) {
        let what = "tying an aggregate to its outer row by a cast that merges values";
        return refuse(what, "make the cast a column in a WITH, and tie by that");
    }
    let only_passes_on = matches!(
        node,
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Subquery(_)
    );
    if !only_passes_on {
        node.inputs().into_iter().try_for_each(check_total)?;
    }
    for input in node.inputs() {
        // It would be distinct in the columns that tie it too.
        if let LogicalPlan::Subquery(lateral) = input
            && has(&lateral.subquery, &|it| matches!(it, LogicalPlan::Distinct(_)) && is_tied(it))
        {
            return refuse("DISTINCT in a LATERAL subquery", "write GROUP BY, or a plain join");
        }
        // So would its groups, and a loose tie matches several values of those columns.
        if let LogicalPlan::Subquery(lateral) = input
            && has(&lateral.subquery, &|it| {
                matches!(it, LogicalPlan::Aggregate(_)) && has(it, &is_loosely_tied)
            })
        {
            let what = "GROUP BY in a LATERAL subquery that is not tied by `column = ...`";
            return refuse(what, "write a plain join, and group after it");
        }
    }
    node.apply_expressions(|expr| {
        expr.apply(|expr| {
            if let Expr::Exists(Exists { subquery, .. })
            | Expr::InSubquery(InSubquery { subquery, .. })
            | Expr::SetComparison(SetComparison { subquery, .. }) = expr
            {
                check_total(&subquery.subquery)?;
            }
            Ok(TreeNodeRecursion::Continue)
        })
    })
}

/// An aggregate without groups has a row even where nothing matches. DataFusion gets that row right
/// only if it is the subquery's value, untested.
fn check_total(tested: &LogicalPlan) -> Result<()> {
    let is_total = |node: &LogicalPlan| matches!(node, LogicalPlan::Aggregate(it) if it.group_expr.is_empty() && is_tied(node));
    if has(tested, &is_total) {
        let what = "EXISTS, IN, ANY, ALL or HAVING on a correlated aggregate that has no GROUP BY";
        return refuse(what, "compare its value, as in `(SELECT count(*) ...) > 2`");
    }
    Ok(())
}

fn is_loosely_tied(node: &LogicalPlan) -> bool {
    let fixes = |column: &Expr, value: &Expr| {
        let column = if let Expr::Cast(cast) = column { &cast.expr } else { column };
        column.try_as_col().is_some() && !value.any_column_refs()
    };
    let is_tight = |tie: &Expr| {
        matches!(tie, Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right })
            if fixes(left, right) || fixes(right, left))
    };
    let conditions = node.expressions();
    let mut ties = conditions.iter().flat_map(split_conjunction).filter(|it| it.contains_outer());
    ties.any(|tie| tie.any_column_refs() && !is_tight(tie))
}

fn is_tied_by_lossy_cast(node: &LogicalPlan) -> bool {
    let schema = merge_schema(&node.inputs());
    let is_lossy = |expr: &Expr| {
        matches!(expr, Expr::Cast(cast) if cast.expr.try_as_col().is_some()
            && cast.expr.get_type(&schema).is_ok_and(|ty| !keeps_apart(&ty, cast.field.data_type())))
    };
    let conditions = node.expressions();
    let mut ties = conditions.iter().flat_map(split_conjunction).filter(|it| it.contains_outer());
    ties.any(|tie| tie.exists(|it| Ok(is_lossy(it))).expect("the test cannot fail"))
}

/// Whether a cast of two different values never gives one.
fn keeps_apart(from: &DataType, to: &DataType) -> bool {
    use DataType::*;
    match (from, to) {
        (Decimal128(_, from), Decimal128(_, to)) => from <= to,
        (Timestamp(from, _), Timestamp(to, _)) => from <= to,
        (Date32, Timestamp(..)) | (Float32, Float64) => true,
        _ => {
            from == to
                || to.is_string()
                || to.is_binary()
                || from.is_integer() && (to.is_integer() || to.is_decimal())
        }
    }
}

pub fn is_tied(plan: &LogicalPlan) -> bool {
    has(plan, &LogicalPlan::contains_outer_reference)
}

/// Looks in no subquery, whose outer row is another.
fn has(plan: &LogicalPlan, test: &dyn Fn(&LogicalPlan) -> bool) -> bool {
    !matches!(plan, LogicalPlan::Subquery(_))
        && (test(plan) || plan.inputs().into_iter().any(|input| has(input, test)))
}

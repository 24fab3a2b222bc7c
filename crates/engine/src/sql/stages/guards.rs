//! A guard of the order of untyped bytes knows only the values that have met in its own slot. So it must
//! stand in the stage where they are compared, and those values may not be folded into states before.

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan};
use rebundle_abi::ORDER_GUARD;

use super::position;

pub fn has_guard(expr: &Expr) -> bool {
    let is_guard = |it: &Expr| matches!(it, Expr::ScalarFunction(it) if it.name() == ORDER_GUARD);
    expr.exists(|it| Ok(is_guard(it))).unwrap_or(true)
}

/// Repeats in `node` each guard that the optimiser has moved below it, as a common expression.
pub fn with_own_guards(node: LogicalPlan) -> Result<LogicalPlan> {
    use LogicalPlan::{Aggregate, Projection, Sort, Window};
    if !matches!(node, Aggregate(_) | Sort(_) | Window(_)) {
        return Ok(node);
    }
    let mut below = node.inputs()[0];
    while let Window(it) = below {
        below = &it.input;
    }
    let (Projection(common), names) = (below, NamePreserver::new(&node)) else { return Ok(node) };
    let guarded = |expr: Expr| {
        Ok(match position(below, &expr).map(|at| common.expr[at].clone().unalias()) {
            Some(Expr::ScalarFunction(it)) if it.name() == ORDER_GUARD => {
                Transformed::yes(it.func.call(vec![expr]))
            }
            _ => Transformed::no(expr),
        })
    };
    let rewrite = |expr: Expr| {
        let name = names.save(&expr);
        Ok(expr.transform_up(guarded)?.update_data(|it| name.restore(it)))
    };
    node.clone().map_expressions(rewrite).data()
}

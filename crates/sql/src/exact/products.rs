//! Keeps the type of a product or a remainder of decimals when it becomes a constant.
//!
//! DataFusion simplifies `x * 0` to that zero, which has fewer digits than the product had. Whatever
//! was fitted to the product's type then fails.

use datafusion::common::DFSchema;
use datafusion::common::tree_node::Transformed;
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, cast};

/// Runs after type coercion. A cast to a value's own type costs nothing.
#[derive(Debug)]
pub struct DecimalProducts;

impl FunctionRewrite for DecimalProducts {
    fn name(&self) -> &str {
        "decimal_products"
    }

    fn rewrite(
        &self,
        expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        if let Expr::BinaryExpr(BinaryExpr { op: Operator::Multiply | Operator::Modulo, .. }) = expr
            && let Ok(ty) = expr.get_type(schema)
            && ty.is_decimal()
        {
            return Ok(Transformed::yes(cast(expr, ty)));
        }
        Ok(Transformed::no(expr))
    }
}

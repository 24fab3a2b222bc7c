//! Makes `/` on integers cut toward zero, whatever their types.
//!
//! No integer type holds both a `UInt64` and a signed number, so DataFusion works on the two as
//! decimals. `row_number() / 10` would have a fraction, and `block_number / 10 * 10` round nothing.

use arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::error::Result;
use datafusion::functions::math::trunc;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{Expr, ExprSchemable, cast};
use datafusion::sql::sqlparser::ast::BinaryOperator;

#[derive(Debug)]
pub struct WholeQuotients;

impl ExprPlanner for WholeQuotients {
    fn plan_binary_op(
        &self,
        raw: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        if raw.op == BinaryOperator::Divide
            && is_whole(&raw.left, schema)
            && is_whole(&raw.right, schema)
            && let quotient = raw.left.clone() / raw.right.clone()
            && let Ok(DataType::Decimal128(..)) = quotient.get_type(schema)
            && let Ok(dividend) = raw.left.get_type(schema)
        {
            // A quotient is no longer than its dividend, and an integer has at most 20 digits.
            let ty = if dividend.is_decimal() { dividend } else { DataType::Decimal128(20, 0) };
            return Ok(PlannerResult::Planned(cast(trunc().call(vec![quotient]), ty)));
        }
        Ok(PlannerResult::Original(raw))
    }
}

/// Whether it is an integer, or arithmetic on integers alone.
fn is_whole(expr: &Expr, schema: &DFSchema) -> bool {
    match expr {
        Expr::BinaryExpr(binary) if binary.op.is_numerical_operators() => {
            is_whole(&binary.left, schema) && is_whole(&binary.right, schema)
        }
        Expr::Negative(operand) => is_whole(operand, schema),
        Expr::Cast(cast)
            if let Expr::ScalarFunction(call) = &*cast.expr
                && call.name() == "trunc"
                && matches!(cast.field.data_type(), DataType::Decimal128(_, 0)) =>
        {
            call.args.iter().all(|quotient| is_whole(quotient, schema))
        }
        _ => expr.get_type(schema).is_ok_and(|ty| ty.is_integer()),
    }
}

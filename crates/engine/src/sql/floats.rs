//! Gives doubles one order: zero equals minus zero, and NaN is above every number.
//!
//! DataFusion mostly orders them by their bits. `0.0 / 0.0` has its sign bit set on x86, so it would
//! be below every number, and a window would give `-0.0` a partition of its own. So whatever is
//! compared is made canonical first. Values that are only passed on keep their bits.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Float32Type, Float64Type};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Distinct, Expr, ExprSchemable, LogicalPlan, Operator,
    ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, SortExpr, Volatility,
};
use datafusion::optimizer::AnalyzerRule;

/// The functions, scalar or aggregate, that compare their arguments.
const COMPARING: [&str; 7] =
    ["greatest", "least", "max", "median", "min", "nullif", "percentile_cont"];

/// Both of its rules run after type coercion.
#[derive(Debug)]
pub struct OneOrder;

impl FunctionRewrite for OneOrder {
    fn name(&self) -> &str {
        "compared_floats"
    }

    fn rewrite(
        &self,
        mut expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        // Only an equality of plain columns can tie a subquery to its outer row.
        if matches!(&expr, Expr::BinaryExpr(it) if it.op == Operator::Eq) && expr.contains_outer() {
            return Ok(Transformed::no(expr));
        }
        let changed = make_canonical(compared(&mut expr), schema);
        Ok(Transformed::new_transformed(expr, changed))
    }
}

impl AnalyzerRule for OneOrder {
    fn name(&self) -> &str {
        "sorted_floats"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        plan.transform_up_with_subqueries(|mut node| {
            let changed = match &mut node {
                LogicalPlan::Sort(sort) => {
                    make_canonical(keys(&mut sort.expr), sort.input.schema())
                }
                LogicalPlan::Distinct(Distinct::On(on)) => {
                    let order = keys(on.sort_expr.as_deref_mut().unwrap_or_default());
                    make_canonical(order.chain(&mut on.on_expr), on.input.schema())
                }
                _ => false,
            };
            Ok(Transformed::new_transformed(node, changed))
        })
        .data()
    }
}

fn compared(expr: &mut Expr) -> Vec<&mut Expr> {
    use Operator::*;
    match expr {
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom,
            right,
        }) => vec![left, right],
        Expr::Between(test) => vec![&mut test.expr, &mut test.low, &mut test.high],
        Expr::InList(test) => vec![&mut test.expr],
        Expr::Case(case) => case.expr.as_deref_mut().into_iter().collect(),
        Expr::ScalarFunction(call) if COMPARING.contains(&call.name()) => {
            call.args.iter_mut().collect()
        }
        Expr::AggregateFunction(call) => {
            let compares = call.params.distinct || COMPARING.contains(&call.func.name());
            let arguments = call.params.args.iter_mut().filter(|_| compares);
            arguments.chain(keys(&mut call.params.order_by)).collect()
        }
        Expr::WindowFunction(call) => {
            let compares = call.params.distinct || COMPARING.contains(&call.fun.name());
            let arguments = call.params.args.iter_mut().filter(|_| compares);
            let order = keys(&mut call.params.order_by);
            arguments.chain(&mut call.params.partition_by).chain(order).collect()
        }
        _ => Vec::new(),
    }
}

fn keys(order: &mut [SortExpr]) -> impl Iterator<Item = &mut Expr> {
    order.iter_mut().map(|key| &mut key.expr)
}

/// Whether any of `exprs` needed it.
fn make_canonical<'a>(exprs: impl IntoIterator<Item = &'a mut Expr>, schema: &DFSchema) -> bool {
    let is_float =
        |expr: &Expr| matches!(expr.get_type(schema), Ok(DataType::Float32 | DataType::Float64));
    let may_be_odd = |expr: &Expr| match expr {
        Expr::Literal(..) => false,
        Expr::Cast(cast) => is_float(expr) && is_float(&cast.expr),
        _ => is_float(expr),
    };
    let mut changed = false;
    for expr in exprs.into_iter().filter(|expr| may_be_odd(expr)) {
        let canonical = ScalarUDF::from(Canonical(Signature::any(1, Volatility::Immutable)));
        *expr = canonical.call(vec![std::mem::take(expr)]);
        changed = true;
    }
    changed
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Canonical(Signature);

impl ScalarUDFImpl for Canonical {
    fn name(&self) -> &str {
        "canonical"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, operands: &[DataType]) -> Result<DataType> {
        Ok(operands[0].clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let values = call.args[0].to_array(call.number_rows)?;
        // Adding zero turns minus zero into zero.
        let canonical: ArrayRef = match values.as_primitive_opt::<Float32Type>() {
            Some(floats) => Arc::new(
                floats.unary::<_, Float32Type>(|x| if x.is_nan() { f32::NAN } else { x + 0.0 }),
            ),
            None => Arc::new(
                (values.as_primitive::<Float64Type>())
                    .unary::<_, Float64Type>(|x| if x.is_nan() { f64::NAN } else { x + 0.0 }),
            ),
        };
        Ok(canonical.into())
    }
}

//! Makes arithmetic on whole numbers give the exact result, or fail.
//!
//! DataFusion wraps around, so `gas_used * gas_price` or `sum(value)` would commit wrong numbers
//! without a word. Both rules run after type coercion, and change no result's name or type.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Datum, Decimal128Array};
use arrow::compute::kernels::numeric;
use arrow::compute::try_binary;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Decimal128Type};
use arrow::error::ArrowError;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::config::ConfigOptions;
use datafusion::error::{DataFusionError, Result};
use datafusion::logical_expr::expr::WindowFunctionDefinition;
use datafusion::logical_expr::expr_rewriter::{FunctionRewrite, NamePreserver};
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ExprSchemable, LogicalPlan, Operator, Projection,
    ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, cast, lit,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::physical_expr_common::datum::apply;

/// The digits that DataFusion adds to a decimal's type when it sums it.
const SUM_DIGITS: u8 = 10;

/// Replaces `+`, `-`, `*`, `<<` and `>>` on integers. On decimals the first three are checked already.
#[derive(Debug)]
pub struct CheckedOperators;

impl FunctionRewrite for CheckedOperators {
    fn name(&self) -> &str {
        "checked_operators"
    }

    fn rewrite(
        &self,
        expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        let integer = |expr: &Expr| expr.get_type(schema).ok().filter(DataType::is_integer);
        let checked = match &expr {
            Expr::BinaryExpr(BinaryExpr { left, op, right })
                if let Some(operation) = Operation::of(*op)
                    && integer(left).is_some()
                    && integer(left) == integer(right) =>
            {
                operation.call(vec![*left.clone(), *right.clone()])
            }
            Expr::Negative(operand) if let Some(ty) = integer(operand) => {
                Operation::Subtract.call(vec![lit(ScalarValue::new_zero(&ty)?), *operand.clone()])
            }
            _ => return Ok(Transformed::no(expr)),
        };
        Ok(Transformed::yes(checked))
    }
}

/// Sums in a type that has room for any number of rows, and casts the total back.
#[derive(Debug)]
pub struct WideSums;

impl AnalyzerRule for WideSums {
    fn name(&self) -> &str {
        "wide_sums"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        plan.transform_up_with_subqueries(widen_sums).data()
    }
}

fn widen_sums(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let input = match &node {
        LogicalPlan::Aggregate(aggregate) => Arc::clone(aggregate.input.schema()),
        LogicalPlan::Window(window) => Arc::clone(window.input.schema()),
        _ => return Ok(Transformed::no(node)),
    };
    let (declared, names) = (Arc::clone(node.schema()), NamePreserver::new(&node));
    let widened = node.map_expressions(|expr| {
        let name = names.save(&expr);
        Ok(expr.transform_up(|expr| widen(expr, &input))?.update_data(|expr| name.restore(expr)))
    })?;
    if !widened.transformed {
        return Ok(widened);
    }
    let wide = widened.data.recompute_schema()?;
    let columns = wide.schema().iter().zip(declared.fields()).map(|((table, field), declared)| {
        let (column, ty) = (Expr::from((table, field)), declared.data_type());
        if field.data_type() == ty {
            return column;
        }
        Operation::Narrow(ty.clone()).call(vec![column]).alias(declared.name())
    });
    let narrowed = Projection::try_new(columns.collect(), Arc::new(wide))?;
    Ok(Transformed::yes(LogicalPlan::Projection(narrowed)))
}

fn widen(mut expr: Expr, input: &DFSchema) -> Result<Transformed<Expr>> {
    let term = match &mut expr {
        Expr::AggregateFunction(call) if call.func.name() == "sum" => &mut call.params.args[0],
        Expr::WindowFunction(call) => match &call.fun {
            WindowFunctionDefinition::AggregateUDF(function) if function.name() == "sum" => {
                &mut call.params.args[0]
            }
            _ => return Ok(Transformed::no(expr)),
        },
        _ => return Ok(Transformed::no(expr)),
    };
    let wide = match term.get_type(input)? {
        DataType::Int64 | DataType::UInt64 => DataType::Decimal128(20, 0),
        DataType::Decimal128(digits, scale) if digits + SUM_DIGITS > DECIMAL128_MAX_PRECISION => {
            DataType::Decimal256(digits, scale)
        }
        _ => return Ok(Transformed::no(expr)),
    };
    *term = cast(std::mem::take(term), wide);
    Ok(Transformed::yes(expr))
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Operation {
    Add,
    Subtract,
    Multiply,
    ShiftLeft,
    ShiftRight,
    /// Casts a wide sum to its declared type.
    Narrow(DataType),
}

impl Operation {
    fn of(operator: Operator) -> Option<Self> {
        match operator {
            Operator::Plus => Some(Self::Add),
            Operator::Minus => Some(Self::Subtract),
            Operator::Multiply => Some(Self::Multiply),
            Operator::BitwiseShiftLeft => Some(Self::ShiftLeft),
            Operator::BitwiseShiftRight => Some(Self::ShiftRight),
            _ => None,
        }
    }

    fn call(self, operands: Vec<Expr>) -> Expr {
        let signature = Signature::any(operands.len(), Volatility::Immutable);
        ScalarUDF::from(Checked { operation: self, signature }).call(operands)
    }
}

pub fn is_checked(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.func.inner().is::<Checked>())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Checked {
    operation: Operation,
    signature: Signature,
}

impl ScalarUDFImpl for Checked {
    fn name(&self) -> &str {
        match self.operation {
            Operation::Add => "add",
            Operation::Subtract => "subtract",
            Operation::Multiply => "multiply",
            Operation::ShiftLeft => "shift_left",
            Operation::ShiftRight => "shift_right",
            Operation::Narrow(_) => "narrow_sum",
        }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, operands: &[DataType]) -> Result<DataType> {
        Ok(match &self.operation {
            Operation::Narrow(ty) => ty.clone(),
            _ => operands[0].clone(),
        })
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        type Kernel = fn(&dyn Datum, &dyn Datum) -> Result<ArrayRef, ArrowError>;
        let on_both = |kernel: Kernel| apply(&call.args[0], &call.args[1], kernel);
        let (result, what) = match &self.operation {
            Operation::Add => (on_both(numeric::add), "an addition"),
            Operation::Subtract => (on_both(numeric::sub), "a subtraction"),
            Operation::Multiply => (on_both(numeric::mul), "a multiplication"),
            Operation::ShiftLeft => (shift(&call, |value, by| value << by), "a shift"),
            Operation::ShiftRight => (shift(&call, |value, by| value >> by), "a shift"),
            Operation::Narrow(ty) => (rebundle_abi::dense::cast_value(&call.args[0], ty), "a sum"),
        };
        let ty = call.return_type();
        let wider = match self.operation {
            Operation::ShiftLeft | Operation::ShiftRight => {
                "DECIMAL(38, 0), and multiply or divide by a power of two"
            }
            _ if ty.is_integer() => "DECIMAL(38, 0)",
            _ => "DOUBLE",
        };
        result.map_err(|error| {
            let cause = error.message();
            DataFusionError::Execution(format!(
                "{what} overflows {ty}\n{cause}\nhint: cast an operand to {wider}"
            ))
        })
    }
}

/// Shifts in 128 bits, where none is lost, and casts back.
fn shift(call: &ScalarFunctionArgs, by: fn(i128, i128) -> i128) -> Result<ColumnarValue> {
    let (ty, wide) = (call.return_type(), DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0));
    // The optimiser tries conditions on nulls that have no type.
    let bits = 8 * ty.primitive_width().unwrap_or(0) as i128;
    let widened = |at: usize| call.args[at].cast_to(&wide, None)?.into_array(call.number_rows);
    let (values, counts) = (widened(0)?, widened(1)?);
    let [values, counts] = [&values, &counts].map(|it| it.as_primitive::<Decimal128Type>());
    let shifted: Decimal128Array = try_binary(values, counts, |value, count| {
        (0..bits).contains(&count).then(|| by(value, count)).ok_or_else(|| {
            ArrowError::ComputeError(format!("the count is {count}, not 0 to {}", bits - 1))
        })
    })?;
    ColumnarValue::Array(Arc::new(shifted.with_data_type(wide))).cast_to(ty, None)
}

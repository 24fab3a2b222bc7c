//! Lets any integer stand where DataFusion takes only a `BIGINT`, and multiply an interval.

use std::sync::{Arc, LazyLock};

use arrow::array::{AsArray, IntervalMonthDayNanoArray};
use arrow::compute::try_binary;
use arrow::datatypes::{
    DataType, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit,
};
use arrow::error::ArrowError;
use datafusion::common::DFSchema;
use datafusion::error::Result;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr, RawScalarExpr};
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, ScalarUDF, Volatility, cast, create_udf,
};
use datafusion::sql::sqlparser::ast::BinaryOperator;

const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);

#[derive(Debug)]
pub struct AnyIntegers;

impl ExprPlanner for AnyIntegers {
    fn plan_scalar(
        &self,
        mut raw: RawScalarExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawScalarExpr>> {
        let is_taken = |arguments: &[Expr]| {
            let fields = arguments.iter().map(|it| Ok(it.to_field(schema)?.1));
            fields
                .collect::<Result<Vec<_>>>()
                .and_then(|it| fields_with_udf(&it, &*raw.func))
                .is_ok()
        };
        let is_wide = |it: &Expr| {
            matches!(it.get_type(schema), Ok(DataType::UInt64 | DataType::Decimal128(_, 0)))
        };
        if raw.args.iter().any(is_wide) && !is_taken(&raw.args) {
            let signed = |it: &Expr| match is_wide(it) {
                true => cast(it.clone(), DataType::Int64),
                false => it.clone(),
            };
            let signed: Vec<_> = raw.args.iter().map(signed).collect();
            if is_taken(&signed) {
                raw.args = signed;
            }
        }
        Ok(PlannerResult::Original(raw))
    }

    fn plan_binary_op(
        &self,
        raw: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        let scales = |step: &Expr, count: &Expr| {
            let is_whole =
                |ty: DataType| ty.is_integer() || matches!(ty, DataType::Decimal128(_, 0));
            step.get_type(schema).is_ok_and(|ty| ty == INTERVAL)
                && count.get_type(schema).is_ok_and(is_whole)
        };
        let (step, count) = match raw.op {
            BinaryOperator::Multiply if scales(&raw.left, &raw.right) => (raw.left, raw.right),
            BinaryOperator::Multiply if scales(&raw.right, &raw.left) => (raw.right, raw.left),
            _ => return Ok(PlannerResult::Original(raw)),
        };
        Ok(PlannerResult::Planned(REPEATED.call(vec![step, cast(count, DataType::Int64)])))
    }
}

/// One for all plans, since two such functions are equal only if they are the same.
static REPEATED: LazyLock<ScalarUDF> = LazyLock::new(|| {
    let types = vec![INTERVAL, DataType::Int64];
    create_udf("multiply_interval", types, INTERVAL, Volatility::Immutable, Arc::new(multiply))
});

fn multiply(arguments: &[ColumnarValue]) -> Result<ColumnarValue> {
    let columns = ColumnarValue::values_to_arrays(arguments)?;
    let product = |step: IntervalMonthDayNano, count: i64| {
        let part = |part: i32| i32::try_from(count.checked_mul(part.into())?).ok();
        let nanos = step.nanoseconds.checked_mul(count)?;
        Some(IntervalMonthDayNano::new(part(step.months)?, part(step.days)?, nanos))
    };
    let products: IntervalMonthDayNanoArray = try_binary(
        columns[0].as_primitive::<IntervalMonthDayNanoType>(),
        columns[1].as_primitive::<Int64Type>(),
        |step, count| {
            let overflow = || ArrowError::ArithmeticOverflow(format!("an interval times {count}"));
            product(step, count).ok_or_else(overflow)
        },
    )?;
    Ok(ColumnarValue::Array(Arc::new(products)))
}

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
use datafusion::logical_expr::planner::{
    ExprPlanner, PlannerResult, RawBinaryExpr, RawFieldAccessExpr, RawScalarExpr,
};
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, GetFieldAccess, ScalarUDF, Volatility, cast, create_udf,
};
use datafusion::sql::sqlparser::ast::BinaryOperator;

const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);

fn is_wide(value: &Expr, schema: &DFSchema) -> bool {
    matches!(value.get_type(schema), Ok(DataType::UInt64 | DataType::Decimal128(_, 0)))
}

fn make_signed(value: &mut Expr, schema: &DFSchema) {
    if is_wide(value, schema) {
        *value = cast(std::mem::take(value), DataType::Int64);
    }
}

/// It must come before DataFusion's planners, which finish a subscript.
#[derive(Debug)]
pub struct AnyPlaces;

impl ExprPlanner for AnyPlaces {
    fn plan_field_access(
        &self,
        mut raw: RawFieldAccessExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawFieldAccessExpr>> {
        let places = match &mut raw.field_access {
            _ if !raw.expr.get_type(schema).is_ok_and(|ty| ty.is_list()) => Vec::new(),
            GetFieldAccess::ListIndex { key } => vec![key],
            GetFieldAccess::ListRange { start, stop, stride } => vec![start, stop, stride],
            GetFieldAccess::NamedStructField { .. } => Vec::new(),
        };
        places.into_iter().for_each(|it| make_signed(it, schema));
        Ok(PlannerResult::Original(raw))
    }
}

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
        if raw.args.iter().any(|it| is_wide(it, schema)) && !is_taken(&raw.args) {
            let mut signed = raw.args.clone();
            signed.iter_mut().for_each(|it| make_signed(it, schema));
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

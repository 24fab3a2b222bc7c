//! Keeps every part of a time, where DataFusion would drop one.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, IntervalUnit, TimeUnit};
use arrow::temporal_conversions::NANOSECONDS;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{Expr, ExprSchemable, cast};
use datafusion::sql::sqlparser::ast::BinaryOperator::{Minus, Plus};

use super::refuse;

/// Seconds to the microsecond, which is what a table stores.
const SECONDS: DataType = DataType::Decimal128(DECIMAL128_MAX_PRECISION, 6);

#[derive(Debug)]
pub struct WholeTimes;

/// A sum has the type of its date or timestamp, so `day + INTERVAL '1 hour'` would be `day`.
impl ExprPlanner for WholeTimes {
    fn plan_binary_op(
        &self,
        mut raw: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        if matches!(raw.op, Plus | Minus) {
            make_room(&mut raw.left, &raw.right, schema);
            make_room(&mut raw.right, &raw.left, schema);
        }
        Ok(PlannerResult::Original(raw))
    }
}

fn make_room(time: &mut Expr, step: &Expr, schema: &DFSchema) {
    if !matches!(step.get_type(schema), Ok(DataType::Interval(_) | DataType::Duration(_))) {
        return;
    }
    let nanos = match step.as_literal() {
        Some(ScalarValue::IntervalMonthDayNano(Some(step))) => Some(step.nanoseconds),
        _ => None,
    };
    let zone = match time.get_type(schema) {
        Ok(DataType::Date32 | DataType::Date64) if nanos != Some(0) => None,
        Ok(DataType::Timestamp(TimeUnit::Second | TimeUnit::Millisecond, zone))
            if nanos.is_none_or(|nanos| nanos % NANOSECONDS != 0) =>
        {
            zone
        }
        _ => return,
    };
    *time = cast(std::mem::take(time), DataType::Timestamp(TimeUnit::Microsecond, zone));
}

/// Runs before type coercion.
impl FunctionRewrite for WholeTimes {
    fn name(&self) -> &str {
        "whole_times"
    }

    fn rewrite(
        &self,
        mut expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        let Expr::ScalarFunction(call) = &mut expr else { return Ok(Transformed::no(expr)) };
        match (call.func.name(), &mut call.args[..]) {
            // The hours of a difference would include its days. `OneOrder` carries them over.
            ("date_part", [_, span]) if matches!(span.get_type(schema)?, DataType::Duration(_)) => {
                *span = cast(std::mem::take(span), DataType::Interval(IntervalUnit::MonthDayNano));
            }
            // A double that is out of range would give the year 2262, and NaN 1970.
            ("to_timestamp", [seconds]) if seconds.get_type(schema)?.is_floating() => {
                *seconds = cast(std::mem::take(seconds), SECONDS);
            }
            _ => return Ok(Transformed::no(expr)),
        }
        Ok(Transformed::yes(expr))
    }
}

/// Runs before type coercion. `AT TIME ZONE` casts its operand to a time of that zone.
#[derive(Debug)]
pub struct RefuseZonelessTimes;

impl FunctionRewrite for RefuseZonelessTimes {
    fn name(&self) -> &str {
        "refuse_zoneless_times"
    }

    fn rewrite(
        &self,
        expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        let Expr::ScalarFunction(call) = &expr else { return Ok(Transformed::no(expr)) };
        let ("timezone", [zone, time]) = (call.name(), &call.args[..]) else {
            return Ok(Transformed::no(expr));
        };
        let is_utc = |zone: &str| {
            ["utc", "etc/utc", "gmt", "+00:00", "+00"].contains(&&*zone.to_lowercase())
        };
        let is_utc = zone.as_literal().and_then(|it| it.try_as_str()?).is_some_and(is_utc);
        let shown = time.human_display().to_string();
        match time.get_type(schema)? {
            DataType::Timestamp(_, Some(_)) | DataType::Null => Ok(Transformed::no(expr)),
            ty if ty.is_numeric() => refuse(
                format!("taking `{shown:.80}`, a number, for a date or a time"),
                "write `to_timestamp(x)` for seconds since 1970",
            ),
            _ if is_utc || is_local(time) => Ok(Transformed::no(expr)),
            // It would be read as that zone's clock, as in PostgreSQL, where a table means UTC.
            _ => refuse(
                format!("AT TIME ZONE on `{shown:.80}`, which has no zone"),
                "write `x AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Tokyo'` for the local time of a UTC \
                 one, or `to_timestamp(x::TEXT || ' Asia/Tokyo')` for the instant of a local one",
            ),
        }
    }
}

/// Whether `time` is made from a zone's clock, as in `date_trunc('day', x AT TIME ZONE ...)`.
fn is_local(time: &Expr) -> bool {
    let is_zoned =
        |it: &Expr| Ok(matches!(it, Expr::ScalarFunction(call) if call.name() == "timezone"));
    time.exists(is_zoned).expect("the search cannot fail")
}

//! Mends or refuses single functions and operators that mistake some of their arguments.

use std::sync::Arc;

use arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use arrow::datatypes::{DataType, IntervalMonthDayNano};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::functions::math::expr_fn::{log2, log10};
use datafusion::logical_expr::WindowFunctionDefinition::AggregateUDF;
use datafusion::logical_expr::expr::{
    AggregateFunction, NullTreatment, WindowFunction, WindowFunctionParams,
};
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{
    AggregateUDF as Aggregate, BinaryExpr, ColumnarValue, Expr, ExprSchemable, Operator,
    ScalarFunctionArgs, ScalarUDF, WindowFrameBound, cast, lit,
};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;

use super::percentiles::ExactPercentile;
use super::refuse;
use super::wrapped::Around;

/// Runs before type coercion.
#[derive(Debug)]
pub struct OddCalls;

impl FunctionRewrite for OddCalls {
    fn name(&self) -> &str {
        "odd_calls"
    }

    fn rewrite(
        &self,
        mut expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        use Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
        check(&expr, schema)?;
        match &mut expr {
            Expr::BinaryExpr(BinaryExpr {
                op: RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch,
                right: pattern,
                ..
            }) => keep_pattern(pattern),
            Expr::AggregateFunction(AggregateFunction { func, params })
                if is_median_of_decimals(func, &params.args, schema) =>
            {
                take_halfway(func, &mut params.args)
            }
            Expr::WindowFunction(call) => match &mut **call {
                WindowFunction { fun: AggregateUDF(func), params }
                    if is_median_of_decimals(func, &params.args, schema) =>
                {
                    take_halfway(func, &mut params.args)
                }
                _ => return Ok(Transformed::no(expr)),
            },
            Expr::ScalarFunction(call) => match (call.func.name(), &mut call.args[..]) {
                ("regexp_like", [_, pattern, ..]) => keep_pattern(pattern),
                // The scale of its result follows from a constant.
                ("round", [x, places])
                    if places.as_literal().is_none() && x.get_type(schema)?.is_decimal() =>
                {
                    match folded(places) {
                        Some(constant) => *places = constant,
                        None => call.func = SettledType.wrap(&call.func),
                    }
                }
                // It divides two logarithms, which gives less than 3 for 1000.
                ("log", [x]) => expr = log10(x.clone()),
                ("log", [base, x]) if is(base, 10) => expr = log10(widened(x, schema)?),
                ("log", [base, x]) if is(base, 2) => expr = log2(widened(x, schema)?),
                _ => return Ok(Transformed::no(expr)),
            },
            _ => return Ok(Transformed::no(expr)),
        }
        Ok(Transformed::yes(expr))
    }
}

/// DataFusion's rounds a negative one away from zero.
fn is_median_of_decimals(function: &Aggregate, arguments: &[Expr], schema: &DFSchema) -> bool {
    function.name() == "median"
        && matches!(arguments, [value] if value.get_type(schema).is_ok_and(|it| it.is_decimal()))
}

fn take_halfway(function: &mut Arc<Aggregate>, arguments: &mut Vec<Expr>) {
    *function = Arc::new(ExactPercentile::default().into());
    arguments.push(lit(0.5));
}

/// A pattern of plain characters becomes a `LIKE`, in which a backslash escapes and flags are lost. A
/// group prevents that.
fn keep_pattern(pattern: &mut Expr) {
    if let Some(text) = constant(pattern).filter(|text| text.contains(r"\\") || text.contains("(?"))
    {
        *pattern = lit(format!("{text}()"));
    }
}

fn widened(value: &Expr, schema: &DFSchema) -> Result<Expr> {
    let is_float = value.get_type(schema)?.is_floating();
    Ok(if is_float { cast(value.clone(), DataType::Float64) } else { value.clone() })
}

/// The constant that `expr` comes to, if it reads no row.
pub fn folded(expr: &Expr) -> Option<Expr> {
    let simplifier = ExprSimplifier::new(SimplifyContext::builder().build());
    let typed = simplifier.coerce(expr.clone(), &DFSchema::empty()).ok()?;
    simplifier.simplify(typed).ok().filter(|it| it.as_literal().is_some())
}

/// Keeps the type that a call has while its arguments are not constants, as they may yet become.
#[derive(Debug, PartialEq, Eq, Hash)]
struct SettledType;

impl Around for SettledType {
    const SEES_CONSTANTS: bool = false;

    fn invoke(&self, function: &ScalarUDF, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        function.invoke_with_args(call)
    }
}

pub fn is(expr: &Expr, number: u8) -> bool {
    let double = expr.as_literal().and_then(|it| it.cast_to(&DataType::Float64).ok());
    double == Some(f64::from(number).into())
}

fn constant(expr: &Expr) -> Option<&str> {
    expr.as_literal()?.try_as_str()?
}

fn check(expr: &Expr, schema: &DFSchema) -> Result<()> {
    let (name, arguments) = match expr {
        Expr::ScalarFunction(call) => (call.name(), &call.args),
        // It is what `array_agg(...)[n]` is planned as, and it would keep all rows.
        Expr::AggregateFunction(call)
            if call.func.name() == "nth_value"
                && (call.params.distinct
                    || call.params.null_treatment == Some(NullTreatment::IgnoreNulls)) =>
        {
            let what = "`array_agg(...)[n]` or `nth_value` with DISTINCT or IGNORE NULLS";
            return refuse(what, "write `array_element(array_agg(...), n)`");
        }
        Expr::AggregateFunction(call) => (call.func.name(), &call.params.args),
        Expr::WindowFunction(call) => {
            check_range(&call.params, schema)?;
            (call.fun.name(), &call.params.args)
        }
        _ => return Ok(()),
    };
    match (name, &arguments[..]) {
        // It would be taken for zero.
        ("lag" | "lead", [_, by, ..])
            if super::coercion::constant(by).is_some_and(|it| it.is_null()) =>
        {
            refuse(format!("a null offset of `{name}`"), "give a number of rows")
        }
        ("generate_series" | "range", [start, _, step])
            if let Some(ScalarValue::IntervalMonthDayNano(Some(step))) = step.as_literal() =>
        {
            check_step(start, *step, schema)
        }
        // The total wraps around, after 292 years if it counts nanoseconds.
        ("sum" | "avg", [value])
            if let DataType::Duration(_) | DataType::Interval(_) = value.get_type(schema)? =>
        {
            let hint = format!("take seconds, as in `{name}(extract(epoch FROM x))`");
            refuse(format!("`{name}` of intervals"), &hint)
        }
        // A null field equals any value, so the result depends on the order of rows.
        ("min" | "max", [value]) if matches!(value.get_type(schema)?, DataType::Struct(_)) => {
            refuse(format!("`{name}` of a struct"), "write `first_value(x ORDER BY a, b)`")
        }
        _ => Ok(()),
    }
}

fn check_range(window: &WindowFunctionParams, schema: &DFSchema) -> Result<()> {
    use WindowFrameBound::{Following, Preceding};
    for bound in [&window.window_frame.start_bound, &window.window_frame.end_bound] {
        // Only the bounds of a `RANGE` are still text.
        if let Preceding(by) | Following(by) = bound
            && let Some(Some(by)) = by.try_as_str()
            && let Some(key) = window.order_by.first()
            && key.expr.get_type(schema)?.is_temporal()
        {
            // It would count months.
            if by.parse::<f64>().is_ok() {
                let hint = "give its unit, as in `RANGE INTERVAL '7 days' PRECEDING`";
                return refuse("a RANGE of a bare number over dates or times", hint);
            }
            check_step(&key.expr, parse_interval_month_day_nano(by)?, schema)?;
        }
    }
    Ok(())
}

fn check_step(from: &Expr, step: IntervalMonthDayNano, schema: &DFSchema) -> Result<()> {
    if step.nanoseconds != 0 && from.get_type(schema)? == DataType::Date32 {
        return refuse("stepping from a date by part of a day", "cast the date to TIMESTAMP");
    }
    Ok(())
}

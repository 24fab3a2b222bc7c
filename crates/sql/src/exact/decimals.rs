//! Keeps a number such as `1.1` as it was written, where it meets a decimal.
//!
//! DataFusion reads it as a double and scales that, which gives 1.100000000000000128. Then
//! `amount >= 1.1` would leave out an amount of exactly 1.1. Any other double is compared with a
//! decimal as a double, since no decimal type holds both.

use std::ops::ControlFlow;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType, i256};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, TryCast, cast, lit};
use datafusion::sql::sqlparser::ast;

use super::order::compared;

/// The functions that give their arguments one type.
const UNIFYING: [&str; 4] = ["coalesce", "greatest", "least", "nullif"];

/// Any number with this many digits can be told from the double that is nearest to it.
const DOUBLE_DIGITS: usize = f64::DIGITS as usize;

/// Writes a longer number as `CAST('...' AS DOUBLE)`, which is the same double and keeps its digits.
pub fn keep_long_numbers(expr: &mut ast::Expr) -> ControlFlow<()> {
    if let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(text, _), .. }) = expr
        && text.contains(['.', 'e', 'E'])
        && text.bytes().filter(u8::is_ascii_digit).count() > DOUBLE_DIGITS
    {
        let text = ast::Expr::value(ast::Value::SingleQuotedString(text.replace('_', "")));
        *expr = ast::Expr::Cast {
            kind: ast::CastKind::Cast,
            expr: Box::new(text),
            data_type: ast::DataType::DoublePrecision,
            format: None,
        };
    }
    ControlFlow::Continue(())
}

/// Runs both before type coercion and after it, when it sees the casts that nobody wrote.
#[derive(Debug)]
pub struct DecimalLiterals;

impl FunctionRewrite for DecimalLiterals {
    fn name(&self) -> &str {
        "decimal_literals"
    }

    fn rewrite(
        &self,
        mut expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        match &mut expr {
            Expr::Cast(Cast { expr: value, field })
            | Expr::TryCast(TryCast { expr: value, field })
                if field.data_type().is_decimal()
                    && let Some(number) = double(value) =>
            {
                **value = lit(number);
            }
            // Coercion converts a bare argument on the spot, and would leave no cast to find.
            Expr::ScalarFunction(call) if UNIFYING.contains(&call.name()) => {
                for argument in &mut call.args {
                    if double(argument).is_some() {
                        *argument = cast(std::mem::take(argument), DataType::Float64);
                    }
                }
            }
            Expr::BinaryExpr(_) | Expr::Between(_) | Expr::InList(_) | Expr::Case(_) => {
                let changed =
                    unify(compared(&mut expr), schema) | widen(compared(&mut expr), schema);
                return Ok(Transformed::new_transformed(expr, changed));
            }
            _ => return Ok(Transformed::no(expr)),
        }
        Ok(Transformed::yes(expr))
    }
}

/// Leaves the operands of a comparison with doubles or decimals, but not both. Whether it had to.
fn unify(operands: Vec<&mut Expr>, schema: &DFSchema) -> bool {
    let is =
        |expr: &Expr, kind: fn(&DataType) -> bool| expr.get_type(schema).is_ok_and(|ty| kind(&ty));
    let (doubles, mut decimals): (Vec<_>, Vec<_>) =
        operands.into_iter().partition(|it| is(it, DataType::is_floating));
    decimals.retain(|it| is(it, DataType::is_decimal));
    if doubles.is_empty() || decimals.is_empty() {
        return false;
    }
    let exact = doubles.iter().map(|it| as_decimal(&double(it)?)).collect::<Option<Vec<_>>>();
    let is_held = |exact: &Vec<Expr>| {
        let all = exact.iter().chain(decimals.iter().map(|it| &**it));
        let (whole, places) = all
            .filter_map(|it| digits(&it.get_type(schema).ok()?))
            .fold((0, 0), |most, it| (it.0.max(most.0), it.1.max(most.1)));
        whole + places <= DECIMAL256_MAX_PRECISION
    };
    match exact.filter(is_held) {
        Some(exact) => doubles.into_iter().zip(exact).for_each(|(it, exact)| *it = exact),
        None => {
            decimals.into_iter().for_each(|it| *it = cast(std::mem::take(it), DataType::Float64))
        }
    }
    true
}

/// Gives the operands of a comparison a type that holds them all, where DataFusion's would not: a
/// `FLOAT` beside an integer, or a decimal beside a longer constant. Whether it had to.
fn widen(operands: Vec<&mut Expr>, schema: &DFSchema) -> bool {
    let types: Vec<_> = operands.iter().filter_map(|it| it.get_type(schema).ok()).collect();
    let digits = |(operand, ty): (&&mut Expr, &DataType)| {
        digits(ty).map(|(whole, places)| (operand.any_column_refs(), whole, places))
    };
    let decimals: Vec<_> = operands.iter().zip(&types).filter_map(digits).collect();
    let scale = decimals.iter().map(|it| it.2).max().unwrap_or(0);
    let is_too_long =
        |&(varies, whole, _): &(bool, u8, u8)| !varies && whole + scale > DECIMAL128_MAX_PRECISION;
    let wide = if types.contains(&DataType::Float32) && types.iter().any(DataType::is_integer) {
        DataType::Float64
    } else if decimals.iter().any(is_too_long) && !types.iter().any(DataType::is_floating) {
        DataType::Decimal256(DECIMAL256_MAX_PRECISION, scale as i8)
    } else {
        return false;
    };
    if !types.iter().all(|ty| ty.is_numeric() || ty.is_null()) {
        return false;
    }
    operands.into_iter().for_each(|it| *it = cast(std::mem::take(it), wide.clone()));
    true
}

/// How many a decimal has before its point, and after.
fn digits(ty: &DataType) -> Option<(u8, u8)> {
    let (DataType::Decimal128(all, places @ 0..) | DataType::Decimal256(all, places @ 0..)) = *ty
    else {
        return None;
    };
    Some((all.saturating_sub(places as u8), places as u8))
}

/// In the narrowest type that holds `number`, if one does.
pub fn as_decimal(number: &str) -> Option<Expr> {
    let (mantissa, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let scale = i8::try_from(fraction.len()).ok()?.checked_sub(exponent.parse().ok()?)?;
    let zeros = "0".repeat(scale.min(0).unsigned_abs().into());
    let (value, scale) = (format!("{whole}{fraction}{zeros}").parse::<i256>().ok()?, scale.max(0));
    let digits = value.to_string().trim_start_matches('-').len() as u8;
    let precision = digits.max(scale.unsigned_abs());
    let decimal = match precision <= DECIMAL128_MAX_PRECISION {
        true => ScalarValue::Decimal128(value.to_i128(), precision, scale),
        false => ScalarValue::Decimal256(Some(value), precision, scale),
    };
    (precision <= DECIMAL256_MAX_PRECISION).then(|| lit(decimal))
}

/// The digits of a constant double, as they were written.
fn double(expr: &Expr) -> Option<String> {
    match expr {
        // These are the fewest digits that give this double.
        Expr::Literal(ScalarValue::Float64(number), _) => number.map(|number| number.to_string()),
        Expr::Cast(cast) if *cast.field.data_type() == DataType::Float64 => {
            match cast.expr.as_literal().and_then(|text| text.try_as_str()?) {
                Some(text) => Some(text.to_owned()),
                None => double(&cast.expr),
            }
        }
        Expr::Negative(operand) => {
            let digits = double(operand)?;
            Some(digits.strip_prefix('-').map_or_else(|| format!("-{digits}"), str::to_owned))
        }
        _ => None,
    }
}

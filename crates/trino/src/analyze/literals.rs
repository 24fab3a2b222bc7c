//! Constants, with the types that Trino gives them.

use datafusion::sql::sqlparser::ast;

use crate::expr::Expr;
use crate::functions::{convert, time_literal_type};
use crate::types::{BIGINT, INTEGER, MAX_DIGITS, Type, VARCHAR};
use crate::value::{Failure, Value};
use crate::{Result, invalid, unsupported};

pub fn value(value: &ast::Value) -> Result<Expr> {
    match value {
        ast::Value::Null => Ok(Expr::constant(Value::Null, Type::Unknown)),
        ast::Value::Boolean(it) => Ok(Expr::constant(*it, Type::Boolean)),
        ast::Value::Number(digits, false) => number(digits),
        ast::Value::SingleQuotedString(text) | ast::Value::UnicodeStringLiteral(text) => {
            Ok(Expr::constant(text.as_str(), VARCHAR))
        }
        ast::Value::HexStringLiteral(digits) => match const_hex::decode(digits.replace(' ', "")) {
            Ok(bytes) => Ok(Expr::constant(bytes, Type::Varbinary)),
            Err(_) => invalid(format!("`0x{digits:.80}` is not pairs of hex digits")),
        },
        _ => unsupported(format!("`{value}`")),
    }
}

/// It may have a minus.
pub fn number(text: &str) -> Result<Expr> {
    let ty = if text.contains(['e', 'E']) {
        Type::Double
    } else if text.contains('.') {
        decimal_type(text)?
    } else if text.parse::<i32>().is_ok() {
        INTEGER
    } else if text.parse::<i64>().is_ok() {
        BIGINT
    } else {
        // Trino refuses these, and Dune does not.
        Type::Word { signed: text.starts_with('-') }
    };
    of_type(text, ty)
}

fn decimal_type(text: &str) -> Result<Type> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let digits = whole.trim_start_matches(['+', '-', '0']).len() + fraction.len();
    if digits > MAX_DIGITS.into() {
        return invalid(format!("the decimal {text:.80} has over {MAX_DIGITS} digits"));
    }
    Ok(Type::Decimal(digits.max(1) as u8, fraction.len() as u8))
}

/// As in `DATE '2024-10-01'`.
pub fn typed(literal: &ast::TypedString) -> Result<Expr> {
    let ast::Value::SingleQuotedString(text) = &literal.value.value else {
        return unsupported(format!("`{literal}`"));
    };
    match &*literal.data_type.to_string().to_lowercase() {
        "decimal" => of_type(text, decimal_type(text)?),
        "timestamp" => of_type(text, time_literal_type(text)?),
        "json" => {
            let text = Expr::constant(text.as_str(), VARCHAR);
            crate::functions::call("json_parse", vec![text])
        }
        name => of_type(text, Type::parse(name)?),
    }
}

fn of_type(text: &str, ty: Type) -> Result<Expr> {
    if ty.is_nested() {
        return unsupported(format!("a constant of the type {ty}"));
    }
    match convert(&Value::Text(text.into()), &VARCHAR, &ty) {
        Ok(value) => Ok(Expr::constant(value, ty.without_lengths())),
        Err(Failure::Invalid(_)) => invalid(format!("'{text:.80}' is not a valid {ty}")),
        Err(Failure::Unsupported(cause)) => invalid(cause),
    }
}

pub fn interval(interval: &ast::Interval) -> Result<Expr> {
    let ast::Interval {
        value,
        leading_field: Some(unit),
        leading_precision: None,
        last_field: None,
        fractional_seconds_precision: None,
    } = interval
    else {
        return unsupported(format!("`{interval}`"));
    };
    let (factor, ty) = match &*unit.to_string() {
        "YEAR" => (12, Type::Months),
        "MONTH" => (1, Type::Months),
        "DAY" => (86_400_000, Type::Millis),
        "HOUR" => (3_600_000, Type::Millis),
        "MINUTE" => (60_000, Type::Millis),
        "SECOND" => (1000, Type::Millis),
        _ => return unsupported(format!("`{interval}`")),
    };
    let text = value.to_string().replacen("-'", "'-", 1);
    let count = text.strip_prefix('\'').and_then(|it| it.strip_suffix('\'')?.parse::<i32>().ok());
    match count {
        Some(count) => Ok(Expr::constant(i64::from(count) * factor, ty)),
        None => unsupported(format!("`{interval}`"))
            .map_err(|it| it.hint("write a whole number in quotes, as in `INTERVAL '7' DAY`")),
    }
}

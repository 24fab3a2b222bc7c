//! Binds each `$name` to its value. That is done in the parsed query, so no value can be read as SQL.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, Statement, UnaryOperator, Value};
use rebundle_model::Problem;

use crate::visit::visit_expressions_mut;

/// Of all values, each counted as often as it is used.
const MAX_BOUND_BYTES: usize = 16 << 20;

pub fn bind(query: &mut Statement, params: &BTreeMap<String, String>) -> Result<(), Problem> {
    let (mut unused, mut bytes) = (params.keys().collect::<BTreeSet<_>>(), 0);
    let outcome = visit_expressions_mut(query, |expr| {
        let Some(name) = name_of(expr) else { return ControlFlow::Continue(()) };
        let Some(value) = params.get(name) else {
            let problem = Problem::invalid(format!("the parameter `${name:.40}` has no value"))
                .hint(format!("give it to `rebundle run` as `--param {name:.40}=VALUE`"));
            return ControlFlow::Break(problem.suggest(name, params.keys().cloned()));
        };
        unused.retain(|it| *it != name);
        bytes += value.len();
        if bytes > MAX_BOUND_BYTES {
            let limit = MAX_BOUND_BYTES >> 20;
            let message = format!("the values of the parameters are over the limit of {limit} MiB");
            return ControlFlow::Break(Problem::invalid(message).hint("import them as a lookup"));
        }
        *expr = literal(value);
        ControlFlow::Continue(())
    });
    outcome.break_value().map_or(Ok(()), Err)?;
    unused.first().map_or(Ok(()), |name| {
        Err(Problem::invalid(format!("the SQL does not use the parameter `{name:.40}`"))
            .hint(format!("write `${name:.40}` in the place of a value, outside any quotes")))
    })
}

fn name_of(expr: &Expr) -> Option<&str> {
    let Expr::Value(value) = expr else { return None };
    let Value::Placeholder(name) = &value.value else { return None };
    name.strip_prefix('$').filter(|it| !it.starts_with(|char: char| char.is_ascii_digit()))
}

/// A plain number, bytes in hex, or else text. Leading zeros are kept, so `007` is text.
fn literal(value: &str) -> Expr {
    let unsigned = value.strip_prefix('-').unwrap_or(value);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, "0"));
    let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|it| it.is_ascii_digit());
    let hex = value.strip_prefix("0x").filter(|it| it.bytes().all(|it| it.is_ascii_hexdigit()));
    if is_digits(whole) && is_digits(fraction) && (whole == "0" || !whole.starts_with('0')) {
        let number = Expr::value(Value::Number(unsigned.into(), false));
        if unsigned == value {
            return number;
        }
        return Expr::UnaryOp { op: UnaryOperator::Minus, expr: Box::new(number) };
    }
    Expr::value(match hex {
        Some(digits) => Value::HexStringLiteral(digits.into()),
        None => Value::SingleQuotedString(value.into()),
    })
}

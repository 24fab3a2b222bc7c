//! Binds each `$name` to its value. That is done in the parsed query, so no value can be read as SQL.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, GroupByExpr, OrderByExpr, Select, Statement, UnaryOperator, Value, VisitorMut,
};
use datafusion::sql::sqlparser::tokenizer::{Location, Token};
use rebundle_model::Problem;
use rebundle_model::plan::Function;

use crate::borrowed::filled;
use crate::errors::problem;
use crate::select::as_shown;
use crate::visit::{change, visit_expressions_mut};

/// Of all values, each counted as often as it is used.
const MAX_BOUND_BYTES: usize = 16 << 20;

pub fn bind(query: &mut Statement, params: &BTreeMap<String, String>) -> Result<(), Problem> {
    let (mut unused, mut bytes) = (params.keys().collect::<BTreeSet<_>>(), 0);
    let _ = change(query, &mut NoPositions);
    let outcome = visit_expressions_mut(query, |expr| {
        let Some(name) = name_of(expr) else { return ControlFlow::Continue(()) };
        let Some(value) = params.get(name) else {
            let problem = Problem::invalid(format!("the parameter `${name:.40}` has no value"))
                .hint(format!("give it to `rebundle run` as `--param {name:.40}=VALUE`"));
            return ControlFlow::Break(problem.suggest(name, params.keys().cloned()));
        };
        unused.retain(|it| *it != name);
        if let Err(problem) = count(value, &mut bytes) {
            return ControlFlow::Break(problem);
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

/// Adds a use of `value` to the `bytes` of those so far.
fn count(value: &str, bytes: &mut usize) -> Result<(), Problem> {
    *bytes += value.len();
    if *bytes <= MAX_BOUND_BYTES {
        return Ok(());
    }
    let limit = MAX_BOUND_BYTES >> 20;
    let message = format!("the values of the parameters are over the limit of {limit} MiB");
    Err(Problem::invalid(message).hint("import them as a lookup"))
}

/// Puts a call around each parameter that is a whole key, where a bare number is a column's position.
struct NoPositions;

impl VisitorMut for NoPositions {
    type Break = ();

    fn pre_visit_order_by_expr(&mut self, key: &mut OrderByExpr) -> ControlFlow<()> {
        enclose(&mut key.expr);
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        if let Some(Distinct::On(keys)) = &mut select.distinct {
            keys.iter_mut().for_each(enclose);
        }
        if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
            keys.iter_mut().for_each(enclose);
        }
        ControlFlow::Continue(())
    }
}

fn enclose(key: &mut Expr) {
    match key {
        Expr::Nested(key) | Expr::UnaryOp { expr: key, .. } => enclose(key),
        Expr::Tuple(keys) => keys.iter_mut().for_each(enclose),
        Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => {
            sets.iter_mut().flatten().for_each(enclose);
        }
        _ if name_of(key).is_some() => *key = filled("coalesce($1)", &[key]),
        _ => {}
    }
}

/// Writes the `function`'s parameters into `checks` as constants, since a table keeps its checks for runs that
/// have other parameters. Takes from the function those that only the checks name.
pub fn bind_checks(checks: &mut [String], function: &mut Function) -> Result<(), Problem> {
    let (mut used, mut bytes) = (BTreeSet::new(), 0);
    for check in checks.iter_mut().filter(|it| it.contains('$')) {
        *check = as_shown(check);
        for token in rebundle_abi::tokenize(check).map_err(problem)?.into_iter().rev() {
            let Token::Placeholder(written) = token.token else { continue };
            if let Some(value) = written.strip_prefix('$').and_then(|it| function.params.get(it)) {
                count(value, &mut bytes)?;
                let start = offset(check, token.span.start);
                check.replace_range(start..start + written.len(), &constant(value));
                used.insert(written);
            }
        }
    }
    let goes_on = |rest: &str| rest.starts_with(|it: char| it.is_alphanumeric() || it == '_');
    for written in used {
        if function.text.split(&written).skip(1).all(goes_on) {
            function.params.remove(&written[1..]);
        }
    }
    Ok(())
}

fn offset(text: &str, Location { line, column }: Location) -> usize {
    let start: usize = text.split_inclusive('\n').take(line as usize - 1).map(str::len).sum();
    start + text[start..].chars().take(column as usize - 1).map(char::len_utf8).sum::<usize>()
}

/// SQL that is read as the [`literal`] of `value`. The parser's own printing takes two quotes for one.
fn constant(value: &str) -> String {
    match literal(value) {
        Expr::Value(it) if matches!(it.value, Value::SingleQuotedString(_)) => {
            let quoted = format!("'{}'", value.replace('\'', "''"));
            // In the text of SQL, a lone CR is read as a line feed.
            if value.contains('\r') {
                return format!("concat({})", quoted.replace('\r', "', chr(13), '"));
            }
            quoted
        }
        Expr::Value(it) => it.to_string(),
        negative => format!("({negative})"),
    }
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

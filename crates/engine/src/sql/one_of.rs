//! Finds the events, contracts or selectors that a test of one column asks for, to look them up in a
//! file's [filter](rebundle_columnar::FileFilter). A wording that it does not know only has the file read.
//!
//! A filter has a column of text only where all of that is plain hex. So no respelling makes two of its
//! values equal, unless they are the same bytes, or an address and its word. Of a binary column, that holds
//! only in the row groups that the filter knows to have no other widths.

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, Like, Operator};
use rebundle_abi::CANONICAL_HEX;
use rebundle_columnar::{OneOf, Part};

const SELECTOR: usize = 4;
/// With `0x`.
const SELECTOR_CHARS: usize = 2 + 2 * SELECTOR;

/// Every value of `field` that passes the `test` is one of these.
pub fn of(test: &Expr, field: &FieldRef) -> Option<OneOf> {
    let (part, values) = sought(test)?;
    OneOf::new(field, part, &values)
}

/// Likewise for a test that `value` is one of the `constants`.
pub fn among(value: &Expr, constants: &[Expr], field: &FieldRef) -> Option<OneOf> {
    let (part, values) = equal(value, constants)?;
    OneOf::new(field, part, &values)
}

type Sought = (Part, Vec<Vec<u8>>);

fn sought(test: &Expr) -> Option<Sought> {
    match test {
        Expr::BinaryExpr(BinaryExpr { op: Operator::And, .. }) => {
            split_binary(test, Operator::And).into_iter().find_map(sought)
        }
        Expr::BinaryExpr(BinaryExpr { op: Operator::Or, .. }) => {
            let each = split_binary(test, Operator::Or).into_iter().map(sought);
            each.reduce(|a, b| {
                let ((part, a), (other, b)) = (a?, b?);
                let both = match (part, other) {
                    _ if part == other => part,
                    (Part::Selector, _) | (_, Part::Selector) => return None,
                    _ => Part::Respelt,
                };
                Some((both, [a, b].concat()))
            })?
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
            equal(left, std::slice::from_ref(right))
        }
        Expr::InList(it) if !it.negated => equal(&it.expr, &it.list),
        Expr::Like(Like { negated: false, expr, pattern, escape_char: None, .. }) => {
            begins(expr, pattern)
        }
        _ => match call(test)? {
            ("starts_with" | "starts_with_bytes", [value, start]) => begins(value, start),
            _ => None,
        },
    }
}

fn equal(value: &Expr, constants: &[Expr]) -> Option<Sought> {
    let part = part(value)?;
    let bytes = |constant: &Expr| {
        let Some(text) = constant.as_literal()?.try_as_str().flatten() else {
            return binary(constant).map(Vec::from);
        };
        let bytes = from_hex(text.strip_prefix("0x")?)?;
        // A selector's one spelling has the width of an address, unless its first digit is zero.
        let zeros = bytes.len().saturating_sub(SELECTOR);
        let is_padded = part == Part::Selector && bytes[..zeros].iter().all(|it| *it == 0);
        match bytes.get(zeros) {
            Some(..0x10) if is_padded && zeros > 0 => None,
            _ => Some(bytes[if is_padded { zeros } else { 0 }..].to_vec()),
        }
    };
    // A short constant also stands for that number in a word, which no selector is equal to.
    let may_match =
        |it: &&Expr| part != Part::Selector || binary(it).is_none_or(|it| it.len() <= SELECTOR);
    Some((part, constants.iter().filter(may_match).map(bytes).collect::<Option<_>>()?))
}

fn begins(value: &Expr, start: &Expr) -> Option<Sought> {
    let selector = match start.as_literal()?.try_as_str().flatten() {
        Some(text) => from_hex(text.strip_prefix("0x")?.get(..2 * SELECTOR)?)?,
        None => binary(start)?.get(..SELECTOR)?.to_vec(),
    };
    is_as_stored(value).then(|| (Part::Selector, vec![selector]))
}

/// What of the column `value` is, in some spelling.
fn part(value: &Expr) -> Option<Part> {
    let is = |it: &Expr, number: usize| {
        it.as_literal() == Some(&ScalarValue::Int64(Some(number as i64)))
    };
    let selector = |of: &Expr| is_as_stored(of).then_some(Part::Selector);
    match value {
        Expr::Column(_) => Some(Part::Whole),
        Expr::Cast(cast) if changes_only_layout(cast) => part(&cast.expr),
        _ => match call(value)? {
            // Of bytes, it only takes an address out of its word.
            (CANONICAL_HEX, [inner]) => part(inner),
            ("parse_hex" | "lower" | "hex", [inner]) => {
                part(inner).map(|it| if it == Part::Whole { Part::Respelt } else { it })
            }
            ("selector_of", [of]) => selector(of),
            ("substr_bytes", [of, start, count]) if is(start, 1) && is(count, SELECTOR) => {
                selector(of)
            }
            ("substr", [of, start, count]) if is(start, 1) && is(count, SELECTOR_CHARS) => {
                selector(of)
            }
            ("left", [of, count]) if is(count, SELECTOR_CHARS) => selector(of),
            _ => None,
        },
    }
}

/// Whether it is the column, but for the case of its letters.
fn is_as_stored(value: &Expr) -> bool {
    match call(value) {
        Some(("lower", [inner])) => is_as_stored(inner),
        _ => matches!(value, Expr::Column(_)),
    }
}

/// Bytes that are cast to text, or text to bytes, are no longer what a constant's hex spells.
fn changes_only_layout(cast: &Cast) -> bool {
    let gives_bytes = matches!(call(&cast.expr), Some(("selector_of" | "parse_hex", _)));
    gives_bytes && matches!(cast.field.data_type(), DataType::Binary | DataType::BinaryView)
}

fn call(expr: &Expr) -> Option<(&str, &[Expr])> {
    let Expr::ScalarFunction(call) = expr else { return None };
    Some((call.name(), &call.args))
}

fn binary(constant: &Expr) -> Option<&[u8]> {
    use ScalarValue::*;
    match constant.as_literal()? {
        Binary(it) | BinaryView(it) | LargeBinary(it) | FixedSizeBinary(_, it) => it.as_deref(),
        _ => None,
    }
}

fn from_hex(digits: &str) -> Option<Vec<u8>> {
    let mut bytes = vec![0; digits.len() / 2];
    let count = rebundle_kernels::hex::parse(digits.as_bytes(), &mut bytes)?;
    (count == bytes.len()).then_some(bytes)
}

//! Follows what is known of the digits in text, as it is cut, joined and cast.
//!
//! Text stays known to be decimal only while it is whole. A piece of hex has lost its `0x`, so its
//! digits would pass for decimal ones.

use datafusion::error::Result;
use datafusion::logical_expr::Expr;

use super::kind::Kind;
use super::operand::shown;
use super::scope::{Scope, constant_text};
use crate::bytes::{after_prefix, has_leaf, is_hex, is_text};
use crate::refusal;
use crate::types::WORD;

/// Of a call of a function that makes new text, or lists of it. `None` for any other.
pub fn of_call(call: &Expr, name: &str, arguments: &[Expr], scope: &Scope) -> Option<Kind> {
    let is = |expr: &Expr, number: usize| expr.as_literal() == Some(&(number as i64).into());
    // Nothing else is as long as a word.
    let is_hex = |text: &Expr| matches!(scope.kind(text), it if it.is_hex() || is_word(&it));
    let start_of = |text: &Expr| match scope.kind(text) {
        Kind::HexText | Kind::Prefixed => Kind::Prefixed,
        _ if is_hex(text) => Kind::BareHex,
        _ => Kind::Unknown,
    };
    Some(match (name, arguments) {
        ("hex", _) => Kind::HexText,
        ("to_hex" | "md5", _) => Kind::BareHex,
        ("encode", [_, format]) if constant_text(format) == Some("hex") => Kind::BareHex,
        ("encode", _) => Kind::Unknown,
        ("lower" | "btrim" | "ltrim" | "rtrim", [text]) => scope.kind(text),
        ("substr", [text, _, len]) | ("left" | "right", [text, len]) if is(len, 2 * WORD) => {
            Kind::CutText { of_hex: is_hex(text) }
        }
        ("substr", [text, start, ..]) if is(start, 1) => start_of(text),
        ("upper" | "left" | "rpad" | "rtrim", [text, ..]) => start_of(text),
        ("concat", parts) => joined(&Vec::from_iter(parts), scope),
        ("replace", [text, _, with]) if constant_text(with).and_then(after_prefix).is_some() => {
            if is_hex(text) {
                Kind::Prefixed
            } else {
                Kind::Unknown
            }
        }
        (_, [text, ..]) if is_text(&scope.data_type(text)) && is_hex(text) => {
            return has_leaf(&scope.data_type(call), is_text).then_some(Kind::BareHex);
        }
        _ => return None,
    })
}

fn is_word(kind: &Kind) -> bool {
    matches!(kind, Kind::CutText { .. })
}

/// Of `parts`, put end to end.
pub fn joined(parts: &[&Expr], scope: &Scope) -> Kind {
    let [first, rest @ ..] = parts else { return Kind::Unknown };
    let kinds = Vec::from_iter(parts.iter().map(|it| scope.kind(it)));
    let is_digits = |(part, kind): (&&Expr, &Kind)| match constant_text(part) {
        Some(text) => is_hex(text),
        None => kind.is_hex() || is_word(kind),
    };
    let are_digits = rest.iter().zip(&kinds[1..]).all(is_digits);
    match (constant_text(first), &kinds[..]) {
        (Some("0x"), [_, Kind::CutText { .. }]) => Kind::CutText { of_hex: true },
        (Some(text), _) if after_prefix(text).is_some() => Kind::Prefixed,
        (Some("+"), _) => Kind::Unknown,
        (_, [Kind::HexText | Kind::Prefixed, ..]) if are_digits => Kind::Prefixed,
        (Some("-"), [_, Kind::BareHex]) => Kind::BareHex,
        _ if kinds.iter().any(Kind::is_hex) && are_digits && is_digits((first, &kinds[0])) => {
            Kind::BareHex
        }
        _ => Kind::Unknown,
    }
}

/// Takes what is cast to a number. Any other text is read as decimal there, as in all SQL.
pub fn check_cast(value: &Expr, kind: &Kind) -> Result<()> {
    if !kind.has(|it| *it == Kind::BareHex) {
        return Ok(());
    }
    let value = shown(value);
    refusal(
        format!("`{value}` is hex without `0x`, whose digits a cast would read as decimal"),
        "write `'0x' || x` to read it as hex, or `'+' || x` if its digits are decimal",
    )
}

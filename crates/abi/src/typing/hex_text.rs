//! Addresses and hashes as text. Explorers show them with capitals, and most extractors without.

use std::ops::RangeInclusive;

use alloy_primitives::Address;
use datafusion::error::Result;
use datafusion::functions::string::lower;
use datafusion::logical_expr::{Expr, lit};

use super::kind::Kind;
use super::operand::Operand;
use super::scope::{Scope, constant_text};
use crate::bytes::{after_prefix, is_text};
use crate::{helpers, refusal};

/// The digits of an address and of a hash, and the counts that are a slip away from them.
const LENGTHS: [(usize, RangeInclusive<usize>); 2] = [(40, 38..=42), (64, 62..=65)];

fn is_hex(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

fn digits(text: &str) -> Option<&str> {
    after_prefix(text).filter(|digits| is_hex(digits))
}

pub fn kind(text: &str) -> Kind {
    match digits(text) {
        Some(_) => Kind::HexConstant { capitals: text.contains(|c: char| c.is_ascii_uppercase()) },
        None => Kind::Unknown,
    }
}

/// Refuses an address or a hash that was pasted badly.
pub fn check_constant(text: &str) -> Result<()> {
    let near = |digits: &str| LENGTHS.iter().find(|(_, near)| near.contains(&digits.len()));
    let Some(rest) = after_prefix(text.trim()) else { return Ok(()) };
    let fault = match (digits(rest), near(rest).filter(|_| is_hex(rest))) {
        (Some(_), _) => "has `0x` twice".into(),
        (_, Some(_)) if text != text.trim() => "has a space around it".into(),
        (_, Some((len, _))) if *len != rest.len() => {
            format!("has {} hex digits, not {len}", rest.len())
        }
        _ => return Ok(()),
    };
    refusal(format!("the constant '{text:.80}' {fault}"), "copy the address or hash again")
}

/// The ways in which `value` may spell `text`. A list of constants still lets a scan skip rows.
pub fn spellings(value: &Operand, text: &str) -> Result<Option<Vec<Expr>>> {
    check_constant(text)?;
    if value.kind == Kind::HexText && !text.is_empty() && is_hex(text) {
        let cause = format!("`hex` gives text that starts with `0x`, so it is never '{text:.80}'");
        return refusal(cause, format!("write '0x{text:.80}'"));
    }
    if digits(text).is_none() {
        return Ok(None);
    }
    let mut all = vec![text.to_owned(), text.to_lowercase()];
    all.extend(text.to_lowercase().parse::<Address>().map(|address| address.to_checksum(None)));
    all.sort();
    all.dedup();
    Ok((all.len() > 1).then(|| all.into_iter().map(lit).collect()))
}

/// For a comparison that is no plain `=` or `IN` with constants, such as a join to `VALUES`.
pub fn ignore_case(operands: &mut [Operand]) -> Result<()> {
    if operands.iter().any(|it| matches!(it.kind, Kind::HexConstant { .. }))
        && operands.iter().all(|it| is_text(&it.ty) || it.ty.is_null())
    {
        for operand in operands {
            constant_text(operand.expr).map_or(Ok(()), check_constant)?;
            operand.wrap(|text| lower().call(vec![text]));
        }
    } else if operands.iter().any(|it| it.kind == Kind::HexText) {
        // A list of addresses may have checksums, or no `0x`.
        let is_stored = |it: &&mut Operand| {
            it.kind == Kind::Unknown && is_text(&it.ty) && constant_text(it.expr).is_none()
        };
        operands.iter_mut().filter(is_stored).for_each(|it| it.wrap(helpers::respelt));
    }
    Ok(())
}

/// Whether `pattern` is hex with capitals, and wildcards.
pub fn is_prefix_with_capitals(pattern: &Expr) -> bool {
    constant_text(pattern)
        .is_some_and(|it| kind(&it.replace(['%', '_'], "")) == Kind::HexConstant { capitals: true })
}

/// Takes the parts of a concatenation.
pub fn check_prefixes(parts: &[&Expr], scope: &Scope) -> Result<()> {
    fn ends_in_prefix(expr: &Expr) -> bool {
        match expr {
            Expr::BinaryExpr(earlier) => ends_in_prefix(&earlier.right),
            _ => constant_text(expr).is_some_and(|text| text.to_lowercase().ends_with("0x")),
        }
    }
    let has_prefix = |expr: &Expr| match expr {
        Expr::ScalarFunction(call) if call.name() == "upper" => {
            call.args.iter().any(|it| scope.kind(it) == Kind::HexText)
        }
        _ => scope.kind(expr) == Kind::HexText,
    };
    if parts.windows(2).any(|pair| ends_in_prefix(pair[0]) && has_prefix(pair[1])) {
        return refusal(
            "`hex` gives its own `0x`, so this would give `0x0x`",
            "leave out the '0x'",
        );
    }
    Ok(())
}

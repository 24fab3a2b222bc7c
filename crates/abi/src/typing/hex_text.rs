//! Addresses and hashes as text. Explorers show them with capitals, and most extractors without.

use std::mem::take;
use std::ops::RangeInclusive;

use datafusion::error::Result;
use datafusion::functions::string::lower;
use datafusion::logical_expr::Expr;

use super::kind::Kind;
use super::operand::Operand;
use super::scope::{Scope, constant_text};
use crate::bytes::{after_prefix, is_hex, is_text};
use crate::refusal;
use crate::spelling::{ignore_case_of_hex, is_hex_pattern};

/// The digits of an address and of a hash, and the counts that are a slip away from them.
const LENGTHS: [(usize, RangeInclusive<usize>); 2] = [(40, 38..=42), (64, 62..=65)];

fn digits(text: &str) -> Option<&str> {
    after_prefix(text).filter(|digits| is_hex(digits))
}

/// Starknet, Aptos and others drop a word's leading zeros, by the digit or by the byte.
fn is_unpadded_word(digits: &str) -> bool {
    matches!(digits.len(), 62 | 63) && !digits.starts_with(&"00"[digits.len() % 2..])
}

/// Refuses an address or a hash that was pasted badly.
pub fn check_constant(text: &str) -> Result<()> {
    let near = |digits: &str| LENGTHS.iter().find(|(_, near)| near.contains(&digits.len()));
    let Some(rest) = after_prefix(text.trim()) else { return Ok(()) };
    let fault = match (digits(rest), near(rest).filter(|_| is_hex(rest))) {
        (Some(_), _) => "has `0x` twice".into(),
        (_, Some(_)) if text != text.trim() => "has a space around it".into(),
        (_, Some((len, _))) if *len != rest.len() && !is_unpadded_word(rest) => {
            format!("has {} hex digits, not {len}", rest.len())
        }
        _ => return Ok(()),
    };
    refusal(format!("the constant '{text:.80}' {fault}"), "copy the address or hash again")
}

/// Takes texts that are tested for equality.
pub fn check_constants(operands: &[Operand]) -> Result<()> {
    for text in operands.iter().filter_map(|it| constant_text(it.expr)) {
        check_constant(text)?;
        if operands.iter().any(|it| it.kind == Kind::HexText) && !text.is_empty() && is_hex(text) {
            let cause =
                format!("`hex` gives text that starts with `0x`, so it is never '{text:.80}'");
            return refusal(cause, format!("write '0x{text:.80}'"));
        }
    }
    Ok(())
}

/// Makes a search of `text` ignore case wherever `pattern` is a piece of hex.
pub fn search(text: &mut Expr, pattern: &mut Expr, scope: &Scope) {
    if ![&*text, pattern].iter().all(|it| is_text(&scope.data_type(it))) {
        return;
    }
    match constant_text(pattern).map(is_hex_pattern) {
        Some(true) => [text, pattern].into_iter().for_each(|it| *it = lower().call(vec![take(it)])),
        Some(false) => {}
        None => ignore_case_of_hex(text, pattern),
    }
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

//! Follows what is known of the digits in text, as it is cut, joined and cast.
//!
//! Text stays known to be decimal only while it is whole. A piece of hex has lost its `0x`, so its
//! digits would pass for decimal ones.

use std::mem::take;

use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, LogicalPlan, Operator};

use super::cuts::{Cut, Cuts};
use super::kind::Kind;
use super::operand::shown;
use super::scope::{Scope, constant_text};
use crate::arithmetic::{Arithmetic, Operation};
use crate::bytes::{after_prefix, has_leaf, is_hex, is_text};
use crate::provenance::is_in_token;
use crate::reading::Form;
use crate::refusal;
use crate::rewrite::call_of;
use crate::types::WORD;

pub const BASE_HINT: &str =
    "write `'0x' || x` to read it as hex, or `'+' || x` if its digits are decimal";

const PADDED: Kind = Kind::Padded { has_only_numbers: true };

/// Of a call of a function that makes new text, or lists of it. `None` for any other.
pub fn of_call(call: &Expr, name: &str, arguments: &[Expr], scope: &Scope) -> Option<Kind> {
    match (name, arguments) {
        ("hex", _) => return Some(Kind::HexText),
        ("to_hex" | "md5", _) => return Some(Kind::BareHex),
        ("encode", [_, format]) if constant_text(format) == Some("hex") => {
            return Some(Kind::BareHex);
        }
        ("encode", _) => return Some(Kind::Unknown),
        ("to_char", _) => return Some(Kind::NoHex),
        ("concat", parts) => return Some(joined(&Vec::from_iter(parts), scope)),
        ("concat_ws", parts) => return Some(of_parts(parts.iter().map(|it| scope.kind(it)))),
        _ => {}
    }
    let [text, rest @ ..] = arguments else { return None };
    if !has_leaf(&scope.data_type(call), is_text) || !is_text(&scope.data_type(text)) {
        return None;
    }
    let is = |expr: &Expr, number: usize| expr.as_literal() == Some(&(number as i64).into());
    let whole = scope.kind(text);
    // Nothing else is as long as a word.
    let is_hex = whole.is_hex() || is_word(&whole);
    let start = match whole {
        Kind::HexText | Kind::Prefixed => Kind::Prefixed,
        _ => Kind::BareHex,
    };
    let separates =
        |it: &Expr| constant_text(it).is_some_and(|it| !it.is_empty() && !it.contains(is_in_token));
    Some(match (name, rest) {
        ("lower" | "btrim" | "ltrim" | "rtrim", []) => whole,
        ("substr", [_, len]) | ("left" | "right", [len]) if is(len, 2 * WORD) => {
            if whole.is_of_numbers() { PADDED } else { Kind::CutText { of_hex: is_hex } }
        }
        ("substr", [place, ..]) if is_hex && is(place, 1) => start,
        ("upper" | "left" | "rpad" | "rtrim", _) if is_hex => start,
        ("replace", [_, with])
            if is_hex && constant_text(with).and_then(after_prefix).is_some() =>
        {
            Kind::Prefixed
        }
        ("split_part" | "string_to_array", [separator, ..]) if is_hex && separates(separator) => {
            start
        }
        _ if is_hex => Kind::BareHex,
        // These leave each run of digits and letters whole.
        ("upper" | "initcap", _) => uncut(whole),
        ("split_part" | "string_to_array" | "substr_index", [separator, ..])
            if separates(separator) =>
        {
            uncut(whole)
        }
        ("btrim" | "ltrim" | "rtrim", [characters]) if separates(characters) => uncut(whole),
        _ => {
            let others = rest.iter().filter(|it| constant_text(it).is_none());
            let own = match constant_text(text) {
                _ if !(whole.is_of_numbers() && may_fill_a_word(name, rest)) => {
                    cut(call, text, whole)
                }
                // A whole word of zeros pads nothing, and is the same in any base.
                Some("0") if is(&rest[0], 2 * WORD) => Kind::NoHex,
                // Digits in quotes were not made from a number, and may be meant as hex.
                Some(digits) if name != "repeat" && digits != "0" => Kind::Unknown,
                _ => PADDED,
            };
            Kind::any_of([own].into_iter().chain(others.map(|it| {
                Some(of_parts([scope.kind(it)]))
                    .filter(|it| *it != Kind::Unknown)
                    .unwrap_or(Kind::Null)
            })))
        }
    })
}

fn may_fill_a_word(function: &str, arguments: &[Expr]) -> bool {
    match (function, arguments.first().and_then(Expr::as_literal)) {
        ("lpad" | "rpad", Some(ScalarValue::Int64(Some(length)))) => {
            length % (2 * WORD as i64) == 0
        }
        ("lpad" | "rpad" | "repeat", _) => true,
        _ => false,
    }
}

fn uncut(whole: Kind) -> Kind {
    match whole {
        Kind::DecimalText | Kind::NoHex => Kind::NoHex,
        Kind::Piece(_) | Kind::Padded { .. } => whole,
        _ => Kind::Unknown,
    }
}

/// Of a `call` that may cut digits out of `text`, which is not known to be hex.
fn cut(call: &Expr, text: &Expr, whole: Kind) -> Kind {
    if whole.is_of_numbers() || whole == Kind::Null {
        return uncut(whole);
    }
    let mut cuts = whole.cuts();
    // A cut of a cut is checked as one, against the first text.
    let earlier = cuts.known.iter().position(|it| it.calls == *text);
    let (depth, form) = match earlier.map(|at| cuts.known.remove(at)) {
        Some(earlier) => (earlier.depth + 1, earlier.form),
        None => (1, whole.form()),
    };
    cuts.known.push(Cut { calls: call.clone(), depth, is_part: false, form });
    Kind::Piece(cuts)
}

/// Of text that holds values of these `kinds`, and more.
pub fn of_parts(kinds: impl IntoIterator<Item = Kind>) -> Kind {
    let cuts =
        kinds.into_iter().map(|kind| match kind.has(|it| *it == Kind::BareHex || is_word(it)) {
            true => Cuts::lost().and(kind.cuts()),
            false => kind.cuts(),
        });
    match cuts.fold(Cuts::default(), Cuts::and) {
        cuts if cuts == Cuts::default() => Kind::Unknown,
        cuts => Kind::Piece(cuts.into_parts()),
    }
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
        _ if says_its_base(first) && !kinds[0].is_hex() => Kind::Unknown,
        (_, [Kind::HexText | Kind::Prefixed, ..]) if are_digits => Kind::Prefixed,
        (Some("-"), [_, Kind::BareHex]) => Kind::BareHex,
        _ if kinds.iter().any(Kind::is_hex) && are_digits && is_digits((first, &kinds[0])) => {
            Kind::BareHex
        }
        (_, [Kind::HexText | Kind::Prefixed, ..]) => Kind::Unknown,
        _ if kinds.iter().all(Kind::is_of_numbers) => {
            if kinds.contains(&PADDED) {
                PADDED
            } else {
                Kind::NoHex
            }
        }
        (Some(zeros), [_, others @ ..])
            if zeros.starts_with('0')
                && zeros.trim_matches('0').is_empty()
                && others.iter().all(Kind::is_of_numbers) =>
        {
            PADDED
        }
        _ => of_parts(kinds),
    }
}

/// Whether it is a concatenation that starts with `+` or `0x`.
fn says_its_base(text: &Expr) -> bool {
    match text {
        Expr::BinaryExpr(it) if it.op == Operator::StringConcat => says_its_base(&it.left),
        _ => constant_text(text).is_some_and(|it| it == "+" || after_prefix(it).is_some()),
    }
}

/// Takes what is cast to a number, and gives the form to read it in. A whole text is read as decimal
/// there, as in all SQL. A piece is, only once it is known not to have come out of hex.
pub fn before_cast(value: &mut Expr, kind: &Kind, scope: &Scope) -> Result<Form> {
    if kind.has(|it| *it == Kind::BareHex) {
        let value = shown(value);
        let cause =
            format!("`{value}` is hex without `0x`, whose digits a cast would read as decimal");
        return refusal(cause, BASE_HINT);
    }
    let elsewhere = kind.cuts().check_in(value)?;
    let form = match kind.form() {
        _ if elsewhere.are_lost => Form::Unknown,
        Form::Unknown | Form::Undeclared(_) => Form::Cast,
        Form::Doubted { .. } => Form::Doubted { is_cast: true },
        known => known,
    };
    scope.cast_cuts.replace_with(|it| take(it).and(elsewhere));
    Ok(form)
}

/// A recursive `term` was resolved without knowing which cuts its own earlier rounds make.
pub fn check_recursion(term: &LogicalPlan, kinds: &[Kind], scope: &Scope) -> Result<()> {
    let casts_text = |it: &Expr| {
        Ok(call_of::<Arithmetic>(it).is_some_and(|(read, text)| {
            read.operation == Operation::Digits && !says_its_base(&text[0])
        }))
    };
    let search = term.apply_with_subqueries(|node| {
        node.apply_expressions(|it| match it.exists(casts_text)? {
            true => Ok(TreeNodeRecursion::Stop),
            false => Ok(TreeNodeRecursion::Continue),
        })
    });
    if search? == TreeNodeRecursion::Stop {
        scope.cast_cuts.replace_with(|it| kinds.iter().map(Kind::cuts).fold(take(it), Cuts::and));
    }
    Ok(())
}

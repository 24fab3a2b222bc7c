//! Makes a comparison of words compare their values, and refuses one that could never hold.

use arrow::datatypes::DataType;
use datafusion::error::Result;
use datafusion::functions_nested::expr_fn::make_array;
use datafusion::logical_expr::Expr;

use super::doubles::{compare_with_decimals, is_wide_decimal};
use super::hex_text;
use super::kind::{Convention, Kind};
use super::operand::{Operand, binary};
use super::order_guard::guard;
use super::scope::{constant_bytes, constant_text};
use crate::arithmetic::{Arithmetic, Operation};
use crate::bytes::{after_prefix, has_leaf, is_bytes, is_text, list_item};
use crate::either_base::decimal_if_alike;
use crate::integer::is_whole;
use crate::reading::{Form, is_plain_decimal};
use crate::refusal;
use crate::spelling::{
    canonical, first_spelt_as_in, hex_digits, is_hex_piece, spelt_as_in, unpadded,
};
use crate::types::{ADDRESS, SELECTOR, WORD};

/// A longer constant is more likely an address or a hash that lost some digits than a number.
const MAX_NUMBER: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Test {
    Equality,
    Order,
}

/// Takes operands that are all compared with the first.
pub fn compare(operands: &mut [Operand], test: Test) -> Result<()> {
    if operands.iter().any(|it| it.is_exact) {
        let has_word = operands.iter().any(|it| it.kind.sign().is_some() && is_bytes(&it.ty));
        return if has_word { compare_numbers(operands, test) } else { Ok(()) };
    }
    let is_no_word = |it: &Operand| {
        is_text(&it.ty) || constant_bytes(it.expr).is_some_and(|bytes| bytes.len() > WORD)
    };
    let may_order_words = test == Test::Order && !operands.iter().any(is_no_word);
    align(operands, test)?;
    if may_order_words {
        guard(operands);
    }
    if test == Test::Equality && may_differ_in_spelling(operands) {
        for operand in operands.iter_mut().filter(|it| !it.ty.is_null()) {
            operand.wrap(canonical);
        }
    }
    Ok(())
}

/// Whether two of `operands` may be one address or hash, and yet differ.
fn may_differ_in_spelling(operands: &[Operand]) -> bool {
    let present = || operands.iter().filter(|it| it.kind != Kind::Null && !it.ty.is_null());
    let all = |test: fn(&DataType) -> bool| present().all(|it| has_leaf(&it.ty, test));
    let may_be_hex = |it: &&Operand| match (constant_text(it.expr), constant_bytes(it.expr)) {
        (Some(text), _) => hex_digits(text).is_some() || is_hex_piece(text),
        (_, Some(bytes)) => bytes.len() == ADDRESS || unpadded(bytes).is_some(),
        _ => it.kind.width().is_none_or(|width| [ADDRESS, WORD].contains(&width)),
    };
    if present().filter(may_be_hex).count() < 2 {
        return false;
    }
    if all(is_text) {
        return true;
    }
    let width = present().next().and_then(|it| it.kind.width());
    all(is_bytes)
        && !present().any(|it| it.is_hash() || it.kind.sign().is_some())
        && !present().all(|it| width.is_some() && it.kind.width() == width)
}

fn align(operands: &mut [Operand], test: Test) -> Result<()> {
    if operands.iter().any(|it| it.ty.is_nested()) {
        return match test {
            Test::Order => operands.iter().try_for_each(check_nested_order),
            Test::Equality => check_nested_signs(operands),
        };
    }
    if operands.iter().any(|it| is_bytes(&it.ty)) {
        // `crate::mixed` refuses text.
        return match operands.iter().any(|it| it.kind.sign().is_some()) {
            _ if operands.iter().any(|it| is_text(&it.ty)) => Ok(()),
            true => compare_numbers(operands, test),
            false => compare_bytes(operands, test),
        };
    }
    let is_variable_text = |it: &Operand| is_text(&it.ty) && constant_text(it.expr).is_none();
    // DataFusion would cast the text to the number's type, which an amount soon outgrows.
    let has_key = |it: &Operand| is_whole(&it.ty) || it.ty == DataType::Float64;
    if operands.iter().any(is_variable_text) && operands.iter().any(has_key) {
        compare_text_with_numbers(operands);
    } else if operands.iter().any(|it| is_wide_decimal(&it.ty))
        && operands.iter().any(|it| it.ty.is_floating())
        && !operands.iter().any(|it| is_text(&it.ty))
    {
        compare_with_decimals(operands);
    } else if operands.iter().any(|it| it.ty.is_numeric()) {
        operands
            .iter_mut()
            .filter(|it| is_text(&it.ty))
            .for_each(|it| as_digits(it.expr, it.kind.form()));
    } else if test == Test::Equality {
        hex_text::check_constants(operands)?;
    }
    Ok(())
}

fn compare_text_with_numbers(operands: &mut [Operand]) {
    let is_constant = |it: &&mut Operand| match &it.computed {
        Some(computed) => computed.formula.constant().is_some(),
        None => it.constant(false).is_some(),
    };
    let (mut constants, mut others): (Vec<_>, Vec<_>) = operands.iter_mut().partition(is_constant);
    constants.iter_mut().for_each(|it| it.make_sort_key(false));
    if let [text] = &mut others[..]
        && matches!(
            text.kind,
            Kind::Unknown
                | Kind::Undeclared(_)
                | Kind::Piece(_)
                | Kind::NoHex
                | Kind::Padded { .. }
        )
    {
        let keys = constants.iter().map(|it| it.expr.clone()).collect();
        text.wrap(|it| decimal_if_alike(it, keys));
    }
    others.iter_mut().for_each(|it| it.make_sort_key(false));
}

/// Takes text that is about to be cast to a number, which knows no hex. A cast of digits in quotes is
/// how a wide number is written.
pub fn as_digits(text: &mut Expr, form: Form) {
    let may_be_hex = |it: &str| after_prefix(it.trim()).or(hex_digits(it)).is_some();
    if constant_text(text).is_none_or(|it| may_be_hex(it) && !is_plain_decimal(it)) {
        let digits = Arithmetic::new(Operation::Digits, [false; 2], false).with_form(form);
        *text = digits.call(vec![std::mem::take(text)]);
    }
}

/// Inside lists and structs, words are equal if their bytes are.
fn check_nested_signs(operands: &[Operand]) -> Result<()> {
    if !Kind::any_of(operands.iter().map(|it| it.kind.clone())).has(|it| *it == Kind::Mixed) {
        return Ok(());
    }
    let cause = format!(
        "not supported: comparing `{}`, in which signed words would meet others",
        operands[0].shown()
    );
    refusal(
        cause,
        "apply `to_int256(x)` to the items or fields of both, or compare them one by one",
    )
}

/// Makes `operands`, which have one kind, sort by their values.
pub fn order(operands: &mut [Operand]) -> Result<()> {
    for operand in &mut *operands {
        match operand.kind {
            Kind::Number { signed: true } if is_bytes(&operand.ty) => operand.make_sort_key(true),
            Kind::Mixed if is_bytes(&operand.ty) => return operand.not_a_number(),
            _ if operand.ty.is_nested() => check_nested_order(operand)?,
            _ => {}
        }
    }
    guard(operands);
    Ok(())
}

fn check_nested_order(operand: &Operand) -> Result<()> {
    if !operand.kind.has_sign() {
        return Ok(());
    }
    let cause =
        format!("not supported: the order of `{}`, which holds signed words", operand.shown());
    refusal(cause, "order by its fields, or `unnest` its items")
}

/// Leaves the bytes to be compared wherever they sort as the values do.
fn compare_numbers(operands: &mut [Operand], test: Test) -> Result<()> {
    let signed = operands.iter().any(|it| it.kind.sign() == Some(true));
    let word = |it: &Operand| it.constant(signed)?.to_word(signed);
    let is_plain = |it: &Operand| match it.kind.sign() {
        Some(sign) => sign == signed,
        None => word(it).is_some() || it.ty.is_null() || !it.is_number(),
    };
    let plain = operands.iter().all(is_plain) && !(signed && test == Test::Order);
    for operand in operands {
        if !operand.is_number() {
            if operand.kind.width().is_some_and(|width| width != WORD) {
                let cause =
                    format!("`{}` is compared with a number, but is no word", operand.shown());
                let hint = "a word has 32 bytes; `to_int256(x)` reads fewer with a sign, and \
                            `to_uint256(x)` without";
                return refusal(cause, hint);
            }
            if !plain || operand.kind == Kind::Mixed {
                return operand.not_a_number();
            }
            if test == Test::Equality {
                operand.widen(signed)?;
            }
        }
        match word(operand) {
            Some(word) if plain => operand.set_bytes(&word),
            _ if plain => {}
            Some(word) => {
                operand.set_bytes(&word);
                operand.make_sort_key(signed);
            }
            None => operand.make_sort_key(false),
        }
    }
    Ok(())
}

fn compare_bytes(operands: &mut [Operand], test: Test) -> Result<()> {
    let Some(at) =
        operands.iter().position(|it| is_bytes(&it.ty) && constant_bytes(it.expr).is_none())
    else {
        return operands.iter().find(|it| it.odd).map_or(Ok(()), Operand::odd_digits);
    };
    let (before, rest) = operands.split_at_mut(at);
    let (value, after) = rest.split_first_mut().expect("it was found there");
    before.iter_mut().chain(after).try_for_each(|other| fit(value, other, test))
}

/// Takes a list or one value, and what is looked for in it, which may be a list too. With
/// `gives_items`, the result is made of the first, which must then stay as it is.
pub fn search(mut operands: [Operand; 2], gives_items: bool) -> Result<()> {
    let [among, wanted] = &mut operands;
    let is_flat = is_bytes(list_item(&among.ty).unwrap_or(&among.ty)) && !wanted.ty.is_nested();
    match among.kind.sign() {
        _ if is_text(&wanted.ty) => hex_text::check_constants(&operands)?,
        Some(signed) if is_flat && wanted.is_number() => return wanted.convert(signed),
        _ if is_flat && !wanted.kind.has_sign() => fit(among, wanted, Test::Equality)?,
        _ => check_nested_signs(&operands)?,
    }
    match operands.each_ref().map(|it| it.kind.sign()) {
        [Some(signed), None] => operands[1].widen(signed)?,
        [None, Some(signed)] if !gives_items => operands[0].widen(signed)?,
        [None, Some(_)] if matches!(operands[0].kind, Kind::Untyped { stored: true, .. }) => {
            return operands[0].not_a_number();
        }
        _ => {}
    }
    if may_differ_in_spelling(&operands) {
        let [among, wanted] = &mut operands;
        match gives_items {
            true => wanted.wrap(|it| spelt_as_in(it, among.expr.clone())),
            false => operands.iter_mut().for_each(|it| it.wrap(canonical)),
        }
    }
    Ok(())
}

/// After a [`search`], gives each item that is looked for the one spelling that will find it.
/// With a `count`, only so many are.
pub fn spell_as_sought(mut operands: [Operand; 2], seeks_list: bool, count: Option<&Expr>) {
    if may_differ_in_spelling(&operands) {
        let [list, sought] = &mut operands;
        let sought = sought.expr.clone();
        let sought = if seeks_list { sought } else { make_array(vec![sought]) };
        list.wrap(|it| match count {
            Some(count) => first_spelt_as_in(it, sought, count.clone()),
            None => spelt_as_in(it, sought),
        });
    }
}

/// Gives a constant the width of `value`, or refuses it.
fn fit(value: &Operand, other: &mut Operand, test: Test) -> Result<()> {
    if other.ty.is_numeric() || value.kind == Kind::Mixed && test == Test::Order {
        return value.not_a_number();
    }
    let Some(bytes) = constant_bytes(other.expr).filter(|it| !it.is_empty()).map(<[u8]>::to_vec)
    else {
        return match test {
            Test::Equality => check_widths(value, other),
            Test::Order if other.kind == Kind::Mixed => other.not_a_number(),
            Test::Order => Ok(()),
        };
    };
    if let Some(fitted) =
        refitted(&value.kind, &bytes).filter(|_| !other.odd || bytes.len() < ADDRESS)
    {
        other.set_bytes(&fitted);
        return Ok(());
    }
    let is_short = bytes.len() < WORD && bytes.len() != ADDRESS;
    let may_be_number = match value.kind {
        Kind::Untyped { .. } | Kind::Mixed | Kind::Bytes | Kind::Fixed(WORD) | Kind::Cut(WORD) => {
            true
        }
        Kind::Named(_) => test == Test::Order,
        _ => false,
    };
    if may_be_number && is_short && (test == Test::Order || is_zero(&bytes)) {
        let (name, constant) = (value.shown(), other.shown());
        return refusal(
            format!("`{name}` would be compared with `{constant}` as bytes, and not as a number"),
            format!(
                "write `to_uint256({name})` or `to_int256({name})`; for bytes, compare `hex({name})`"
            ),
        );
    }
    match test {
        _ if other.odd => other.odd_digits(),
        Test::Equality => check_widths(value, other),
        Test::Order if bytes.len() == ADDRESS && value.kind.width() == Some(WORD) => refusal(
            format!("`{}` has 32 bytes, and would be ordered against 20", value.shown()),
            "write `to_address(x)` for the address in a word, or `to_uint256(x)` for its number",
        ),
        Test::Order => Ok(()),
    }
}

/// The same address or number, as a value of `kind` holds it, if that is another way.
fn refitted(kind: &Kind, bytes: &[u8]) -> Option<Vec<u8>> {
    match (kind, bytes.len()) {
        (_, 0) => None,
        (Kind::Address | Kind::Named(Convention::Address), len) => match len {
            WORD => unpadded(bytes).map(<[u8]>::to_vec),
            ..=MAX_NUMBER if is_zero(bytes) => Some(vec![0; ADDRESS]),
            _ => None,
        },
        (Kind::Named(Convention::Topic), ..=MAX_NUMBER | ADDRESS) => Some(padded(bytes)),
        _ => None,
    }
}

fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| *byte == 0)
}

fn padded(bytes: &[u8]) -> Vec<u8> {
    [&[0; WORD][bytes.len()..], bytes].concat()
}

/// The constants that `value = constant` should try, if they are more than the one. It takes bytes
/// whose width is not certain, so the constant as it was written is among them.
pub fn spellings(value: &Operand, constant: &Operand) -> Result<Option<Vec<Expr>>> {
    let Some(bytes) = constant_bytes(constant.expr) else { return Ok(None) };
    let others: Vec<_> = match value.kind {
        _ if constant.odd && bytes.len() >= SELECTOR => return constant.odd_digits(),
        Kind::Untyped { .. } | Kind::Mixed | Kind::Bytes => match bytes.len() {
            1..=MAX_NUMBER => {
                let widths =
                    [WORD, MAX_NUMBER].into_iter().chain(is_zero(bytes).then_some(ADDRESS));
                let wider = widths.filter(|width| *width > bytes.len());
                wider.map(|width| padded(bytes).split_off(WORD - width)).collect()
            }
            ADDRESS => vec![padded(bytes)],
            _ => Vec::from_iter(unpadded(bytes).map(<[u8]>::to_vec)),
        },
        _ => Vec::from_iter(refitted(&value.kind, bytes)),
    };
    let all = [bytes].into_iter().chain(others.iter().map(Vec::as_slice));
    Ok((!others.is_empty()).then(|| all.map(binary).collect()))
}

fn check_widths(a: &Operand, b: &Operand) -> Result<()> {
    let (Some(a_width), Some(b_width)) = (a.kind.width(), b.kind.width()) else { return Ok(()) };
    let name_misleads = |named: &Kind, other: &Kind| match (named, other) {
        (Kind::Named(Convention::Address), Kind::Fixed(WORD) | Kind::Cut(WORD)) => true,
        // What is shorter than a selector is no slip of the hand.
        (Kind::Named(_), Kind::Fixed(len) | Kind::Cut(len)) => *len < SELECTOR,
        _ => false,
    };
    if a_width == b_width
        || a_width.min(b_width) == 0
        || name_misleads(&a.kind, &b.kind)
        || name_misleads(&b.kind, &a.kind)
    {
        return Ok(());
    }
    let (a, b) = (a.shown(), b.shown());
    refusal(
        format!("`{a}` has {a_width} bytes and `{b}` has {b_width}, so they are never equal"),
        match (a_width.min(b_width), a_width.max(b_width)) {
            (ADDRESS, WORD) => "`to_address(word)` gives the address in a word",
            _ => "look for digits that were lost or doubled; `starts_with` tests a prefix",
        },
    )
}

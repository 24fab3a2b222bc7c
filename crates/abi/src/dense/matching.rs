//! What a planner needs to reason about whether rows match a signature.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, ScalarUDFImpl, lit};

use crate::bytes::{is_text, list_item};
use crate::decode::{Bound, Output};
use crate::decoder::Framing;
use crate::helpers::{self, Helper};
use crate::numbers::Convert;
use crate::rewrite::call_of;
use crate::slices::{Slice, Slicer};
use crate::spelling::CANONICAL_HEX;
use crate::types::WORD;

/// A test of one argument, which every row that matches passes.
pub struct Part {
    pub argument: usize,
    pub test: Expr,
    /// What may take the argument's place in rows that pass.
    pub stand_in: Option<Expr>,
}

/// Whether `expr` says if a row decodes.
pub fn is_match(expr: &Expr) -> bool {
    call_of::<Bound>(expr).is_some_and(|(bound, _)| bound.output == Output::Matches)
}

/// The parts of a match that tell its rows from most others, at a small cost.
pub fn parts(matches: &Expr, type_of: impl Fn(&Expr) -> Option<DataType>) -> Vec<Part> {
    let Some((bound, arguments)) = call_of::<Bound>(matches) else { return Vec::new() };
    let part = |argument, test, stand_in| Part { argument, test, stand_in };
    let mut parts = Vec::new();
    match (bound.decoder.framing, arguments) {
        (Framing::Call { selector }, [input]) => {
            let selector = ScalarValue::FixedSizeBinary(4, Some(selector.into()));
            parts.push(part(0, helpers::first_bytes(input.clone()).eq(lit(selector)), None));
        }
        (Framing::Log { topic0, topics }, [first, _, _, _, _]) => {
            let own = topic0.map(|hash| lit(ScalarValue::BinaryView(Some(hash.into()))));
            let test = topic0.zip(type_of(first)).and_then(|(hash, ty)| match ty {
                DataType::BinaryView => Some(first.clone().eq(own.clone()?)),
                _ if is_text(&ty) => {
                    let hash = lit(ScalarValue::Binary(Some(hash.into())));
                    Some(helpers::parse_hex(first.clone()).eq(hash))
                }
                _ => None,
            });
            parts.extend(test.map(|test| part(0, test, own)));
            // Events that differ only in what they index have one hash, as the two `Transfer`s do.
            let has = |at: usize, bytes: usize| {
                helpers::length(arguments[at].clone()).eq(lit(bytes as i32))
            };
            let absent = || Some(lit(ScalarValue::FixedSizeBinary(1, None)));
            parts.extend((topics..4).map(|at| part(at, has(at, 0), absent())));
            parts.extend((topics == 4).then(|| part(3, has(3, WORD), None)));
        }
        _ => {}
    }
    parts
}

/// Whether `expr` decodes the same arguments by the same signature as `matches`, whole or in part.
pub fn is_beside(expr: &Expr, matches: &Expr) -> bool {
    let both = call_of::<Bound>(expr).zip(call_of::<Bound>(matches));
    both.is_some_and(|((a, of_a), (b, of_b))| {
        a.decoder == b.decoder
            && of_a == of_b
            && decoded(expr).is_none_or(|it| it == Decoded::Struct)
    })
}

/// If `test` is a part that asks for a length: of what, and which.
pub fn length_test(test: &Expr) -> Option<(&Expr, usize)> {
    let Expr::BinaryExpr(equal) = test else { return None };
    let (helper, [of]) = call_of::<Helper>(&equal.left)? else { return None };
    let ScalarValue::Int32(Some(bytes)) = equal.right.as_literal()? else { return None };
    (helper.is_length() && equal.op == datafusion::logical_expr::Operator::Eq)
        .then_some((of, *bytes as usize))
}

/// If `expr` reads a field where a constant says whether rows match, the same without that.
pub fn decided(expr: &Expr) -> Option<Expr> {
    let (bound @ Bound { output: Output::Field(_), .. }, [column, matches]) = call_of(expr)? else {
        return None;
    };
    match matches.as_literal()? {
        ScalarValue::Boolean(Some(true)) => {
            Some(Bound::new(bound.decoder.clone(), bound.output).call(vec![column.clone()]))
        }
        _ => ScalarValue::try_from(bound.return_type(&[]).ok()?).ok().map(lit),
    }
}

/// What a decoding gives, by what that costs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Decoded {
    Struct,
    Word,
    /// A field of bytes, text, items or members.
    Nested,
}

pub fn decoded(expr: &Expr) -> Option<Decoded> {
    let (bound, _) = call_of::<Bound>(expr)?;
    match bound.output {
        Output::Struct => Some(Decoded::Struct),
        Output::Field(index) | Output::FixedWidth(index) => {
            Some(bound.decoder.scalar(index).map_or(Decoded::Nested, |_| Decoded::Word))
        }
        Output::Status | Output::Matches => None,
    }
}

/// Whether `expr` calls a function of this crate that fails on no values of these types, even in
/// rows that do not match.
pub fn never_fails(expr: &Expr, types: &[DataType]) -> bool {
    let Expr::ScalarFunction(call) = expr else { return false };
    let function = call.func.inner();
    if let Some(convert) = function.downcast_ref::<Convert>() {
        let has_scales = call.args.len() > 2;
        let reads_any = convert.reads_words() || !(convert.may_fail() || is_text(&types[0]));
        return reads_any && !has_scales;
    }
    if let Some(Slicer { slice, .. }) = function.downcast_ref() {
        let is_place = |it: &Expr| matches!(it.as_literal(), Some(ScalarValue::Int64(Some(0..))));
        return *slice != Slice::Substring || call.args[1..].iter().all(is_place);
    }
    let is_flat = || types.iter().all(|ty| list_item(ty).is_none());
    function.is::<Bound>() && decoded(expr).is_none_or(|it| it == Decoded::Word)
        || function.is::<Helper>()
        || call.name() == CANONICAL_HEX && is_flat()
}

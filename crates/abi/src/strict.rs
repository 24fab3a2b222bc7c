//! Which decodings a condition needs to match, since it is not true where their fields are null.

use datafusion::logical_expr::{BinaryExpr, Cast, Expr, Operator, TryCast};

use crate::ORDER_GUARD;
use crate::arithmetic::Arithmetic;
use crate::decode::{Bound, Output};
use crate::helpers::Helper;
use crate::numbers::Convert;
use crate::rewrite::call_of;

/// Functions of others that give null if their first argument is, though they do not say so.
const NULL_WITH_FIRST: [&str; 8] = [
    ORDER_GUARD,
    "canonical",
    "array_element",
    "array_length",
    "get_field",
    "lower",
    "nullif",
    "upper",
];

/// Matches of plain columns that hold wherever `condition` does.
pub fn required_matches(condition: &Expr) -> Vec<Expr> {
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => {
            [required_matches(left), required_matches(right)].concat()
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            both(required_matches(left), &required_matches(right))
        }
        Expr::IsNotNull(operand) | Expr::IsTrue(operand) | Expr::IsFalse(operand) => {
            null_without(operand)
        }
        _ if is_plain_match(condition) => vec![condition.clone()],
        _ => null_without(condition),
    }
}

/// The matches without which `expr` is null.
fn null_without(expr: &Expr) -> Vec<Expr> {
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::And | Operator::Or, right }) => {
            both(null_without(left), &null_without(right))
        }
        // Appending null to a list gives the list.
        Expr::BinaryExpr(BinaryExpr { op: Operator::StringConcat, .. }) => Vec::new(),
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.returns_null_on_null() => {
            [null_without(left), null_without(right)].concat()
        }
        Expr::Not(operand)
        | Expr::Negative(operand)
        | Expr::Cast(Cast { expr: operand, .. })
        | Expr::TryCast(TryCast { expr: operand, .. }) => null_without(operand),
        Expr::InList(test) if !test.list.is_empty() => null_without(&test.expr),
        Expr::Between(test) => null_without(&test.expr),
        Expr::Like(test) => null_without(&test.expr),
        Expr::ScalarFunction(call) => {
            let function = call.func.inner();
            let is_strict = function.is_strict()
                || function.is::<Convert>()
                || function.is::<Helper>()
                || function.is::<Arithmetic>();
            match (function.downcast_ref(), &call.args[..]) {
                (Some(Bound { output: Output::Field(_), .. }), [_, matches]) => {
                    is_plain_match(matches).then(|| matches.clone()).into_iter().collect()
                }
                (_, all) if is_strict => all.iter().flat_map(null_without).collect(),
                (_, [first, ..]) if NULL_WITH_FIRST.contains(&call.name()) => null_without(first),
                _ => Vec::new(),
            }
        }
        _ => Vec::new(),
    }
}

/// It cannot fail, so it may be tested ahead of what was written.
fn is_plain_match(expr: &Expr) -> bool {
    call_of::<Bound>(expr).is_some_and(|(bound, arguments)| {
        let is_plain = |it: &Expr| matches!(it, Expr::Column(_) | Expr::Literal(..));
        bound.output == Output::Matches && arguments.iter().all(is_plain)
    })
}

fn both(mut these: Vec<Expr>, those: &[Expr]) -> Vec<Expr> {
    these.retain(|it| those.contains(it));
    these
}

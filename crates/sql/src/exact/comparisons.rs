//! Spells out comparisons of tuples and with `ANY` of a list, so that a null makes them unknown.
//!
//! DataFusion compares tuples as structs, in which two nulls are equal, and passes over a list's
//! nulls in `ANY`.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Function, FunctionArg, FunctionArgumentList, FunctionArguments, Ident,
    UnaryOperator, Value,
};
use rebundle_model::Problem;

use crate::size::{by_halves, is_tuple, tuple_items};

/// Planning takes seconds for a thousand.
const MAX_LISTED_TUPLES: usize = 256;

pub fn spell_out(expr: &mut Expr) -> ControlFlow<Problem> {
    *expr = match expr {
        Expr::BinaryOp { left, op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq), right }
            if is_tuple(left) =>
        {
            compare(left, op.clone(), right)
        }
        Expr::InList { expr: value, list, negated } if is_tuple(value) && !list.is_empty() => {
            if list.len() > MAX_LISTED_TUPLES {
                let cause = format!("not supported: a list of over {MAX_LISTED_TUPLES} tuples");
                let hint = "write `IN (SELECT * FROM (VALUES (1, 2), (3, 4)))`";
                return ControlFlow::Break(Problem::invalid(cause).hint(hint));
            }
            not_if(*negated, by_halves(list.iter().map(|it| compare(value, Eq, it)).collect(), &Or))
        }
        Expr::Between { expr: value, negated, low, high } if is_tuple(value) => {
            not_if(*negated, binary(compare(value, GtEq, low), And, compare(value, LtEq, high)))
        }
        Expr::Case { operand, conditions, .. } => {
            if let Some(value) = operand.take_if(|value| is_tuple(value)) {
                for when in conditions {
                    when.condition = compare(&value, Eq, &when.condition);
                }
            }
            return ControlFlow::Continue(());
        }
        // `IN` takes more types, such as a binary column with constants.
        Expr::AnyOp { left, compare_op: op @ Eq, right, .. }
        | Expr::AllOp { left, compare_op: op @ NotEq, right }
            if let Expr::Array(list) = &**right
                && !list.elem.is_empty() =>
        {
            let (list, negated) = (list.elem.clone(), *op == NotEq);
            *expr = Expr::InList { expr: left.clone(), list, negated };
            return spell_out(expr);
        }
        Expr::AnyOp { right: list, .. } if !matches!(**list, Expr::Subquery(_)) => {
            let list = Expr::clone(list);
            with_unknowns(expr.clone(), list)
        }
        _ => return ControlFlow::Continue(()),
    };
    ControlFlow::Continue(())
}

/// Corrects `any`, a comparison with `ANY` of `list`.
fn with_unknowns(any: Expr, list: Expr) -> Expr {
    let length = call("array_length", list.clone());
    let known = call("array_length", call("array_compact", list));
    let unknown = binary(binary(known, Lt, length.clone()), And, Expr::value(Value::Null));
    let has_items = binary(length, Gt, Expr::value(Value::Number("0".into(), false)));
    binary(has_items, And, binary(any, Or, unknown))
}

fn compare(left: &Expr, op: BinaryOperator, right: &Expr) -> Expr {
    match tuple_items(left).zip(tuple_items(right)) {
        Some((left, right)) if left.len() == right.len() => compare_items(left, op, right),
        _ => binary(left.clone(), op, right.clone()),
    }
}

/// Takes as many on each side, and at least one.
fn compare_items(left: &[Expr], op: BinaryOperator, right: &[Expr]) -> Expr {
    if let ([left], [right]) = (left, right) {
        return compare(left, op, right);
    }
    let half = left.len() / 2;
    let head = |op| compare_items(&left[..half], op, &right[..half]);
    let tail = compare_items(&left[half..], op.clone(), &right[half..]);
    match op {
        Eq => binary(head(Eq), And, tail),
        NotEq => binary(head(NotEq), Or, tail),
        Lt | LtEq => binary(head(Lt), Or, binary(head(Eq), And, tail)),
        _ => binary(head(Gt), Or, binary(head(Eq), And, tail)),
    }
}

fn call(name: &str, argument: Expr) -> Expr {
    Expr::Function(Function {
        name: Ident::new(name).into(),
        args: FunctionArguments::List(FunctionArgumentList {
            args: vec![FunctionArg::Unnamed(argument.into())],
            duplicate_treatment: None,
            clauses: Vec::new(),
        }),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        within_group: Vec::new(),
        filter: None,
        null_treatment: None,
        over: None,
    })
}

fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) }
}

fn not_if(negated: bool, expr: Expr) -> Expr {
    if negated { Expr::UnaryOp { op: UnaryOperator::Not, expr: Box::new(expr) } } else { expr }
}

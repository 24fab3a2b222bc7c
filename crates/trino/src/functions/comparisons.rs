//! Comparisons. Trino's NaN is neither above, below nor equal to anything, and a null inside an array
//! or a row leaves their equality unknown.

use std::cmp::Ordering;

use super::casts::unify;
use crate::expr::{Expr, Form, Node, Operation};
use crate::shortcuts::{Miss, Number, Shortcut, fold};
use crate::types::{Type, VARCHAR};
use crate::value::{Outcome, Value, ok};
use crate::{Result, unsupported};

pub const NAMES: &str = "greatest least nullif typeof";

/// Whether the default dialect compares its values alike.
fn is_plain(ty: &Type) -> bool {
    !ty.is_nested() && !ty.is_float() && *ty != Type::Unknown
}

fn comparable(values: Vec<Expr>, what: &str, is_ordered: bool) -> Result<(Vec<Expr>, Type)> {
    let (values, ty) = unify(values, what)?;
    let can = if is_ordered { ty.is_orderable() } else { ty.is_comparable() };
    if can { Ok((values, ty)) } else { unsupported(format!("{what} of {ty}")) }
}

pub fn compare(operator: &str, left: Expr, right: Expr) -> Result<Expr> {
    let is_ordered = !matches!(operator, "=" | "<>");
    let holds = holds(operator);
    let (sides, ty) = comparable(vec![left, right], &format!("`{operator}`"), is_ordered)?;
    let is_number = |it: &Expr| it.known().is_some_and(|it| !it.is_nan());
    let native = match (operator, &sides[0].node) {
        _ if is_plain(&ty) => Some(format!("($1 {operator} $2)")),
        _ if !ty.is_float() || !is_number(&sides[1]) => None,
        // The default dialect has NaN above all numbers.
        (">" | ">=", Node::Sql(..)) => Some(format!("($1 {operator} $2 AND NOT isnan($1))")),
        (">" | ">=", _) => None,
        _ => Some(format!("($1 {operator} $2)")),
    };
    let kernel = move |it: &[Value]| match is_ordered {
        true if it[0].is_nan() || it[1].is_nan() => ok(false),
        true => ok(holds(it[0].order(&it[1], &ty)?)),
        false => ok(it[0].equals(&it[1]).map(|equal| equal == holds(Ordering::Equal))),
    };
    Ok(Operation::new(operator, kernel).native(native).on_stored().call(sides, Type::Boolean))
}

fn holds(operator: &str) -> fn(Ordering) -> bool {
    match operator {
        "=" => Ordering::is_eq,
        "<>" => Ordering::is_ne,
        "<" => Ordering::is_lt,
        "<=" => Ordering::is_le,
        ">" => Ordering::is_gt,
        _ => Ordering::is_ge,
    }
}

/// A `test` that keeps rows, where null is as good as false. An equality can then be a join's key.
pub fn as_condition(test: Expr) -> Expr {
    let Node::Call(operation, sides) = &test.node else { return test };
    if &*operation.name != "=" || operation.native.is_some() || sides[0].ty == Type::Unknown {
        return test;
    }
    let kernel = |it: &[Value]| ok((it[0].equals(&it[0]) == Some(true)).then(|| it[0].owned()));
    let key =
        |it: &Expr| Operation::new("if equal to itself", kernel).call([it.clone()], it.ty.clone());
    let operation = operation.clone().native(Some("($1 = $2)"));
    Expr { ty: Type::Boolean, node: Node::Call(operation, sides.iter().map(key).collect()) }
}

/// Whether the first is among the rest.
pub fn is_in(values: Vec<Expr>) -> Result<Expr> {
    let (values, ty) = comparable(values, "IN", false)?;
    let operation = Operation::new("in", |it| contains(&it[1..], &it[0])).strict_in(1);
    Ok(operation
        .native(is_plain(&ty).then_some("($1 IN ($*))"))
        .on_stored()
        .call(values, Type::Boolean))
}

pub fn contains(items: &[Value], wanted: &Value) -> Outcome {
    let tests = || items.iter().map(|it| it.equals(wanted));
    let is_found = tests().any(|it| it == Some(true));
    ok((is_found || tests().all(|it| it.is_some())).then_some(is_found))
}

pub fn is_same(left: Expr, right: Expr) -> Result<Expr> {
    let (sides, ty) = comparable(vec![left, right], "IS DISTINCT FROM", false)?;
    let native = is_plain(&ty).then_some("($1 IS NOT DISTINCT FROM $2)");
    let operation = Operation::new("is not distinct from", |it| ok(it[0].is_same(&it[1])));
    Ok(operation.strict_in(0).native(native).on_stored().call(sides, Type::Boolean))
}

pub fn is_null(value: Expr) -> Expr {
    let operation = Operation::new("is null", |it| ok(it[0].is_null())).strict_in(0);
    operation.native(Some("($1 IS NULL)")).on_stored().call([value], Type::Boolean)
}

pub fn not(test: Expr) -> Expr {
    Operation::new("not", |it| ok(!it[0].boolean()))
        .native(Some("(NOT $1)"))
        .call([test], Type::Boolean)
}

/// The greatest or the least. NaN is chosen last, and a null gives null.
pub fn extreme(values: &[Value], ty: &Type, wanted: Ordering) -> Outcome {
    if values.iter().any(Value::is_null) {
        return Ok(Value::Null);
    }
    let mut best = values.first();
    for value in values.iter().skip(1).filter(|it| !it.is_nan()) {
        if let Some(so_far) = best
            && (so_far.is_nan() || value.order(so_far, ty)? == wanted)
        {
            best = Some(value);
        }
    }
    ok(best.map(Value::owned))
}

/// Leaves NaN to [`extreme`].
fn pick<A: Number>(wanted: Ordering) -> Shortcut {
    fold(move |best: A, next| match next.partial_cmp(&best) {
        Some(order) => Ok(if order == wanted { next } else { best }),
        None => Err(Miss::Unknown),
    })
}

pub fn call(name: &str, arguments: &[Expr]) -> Result<Option<Expr>> {
    Ok(Some(match (name, arguments) {
        ("greatest" | "least", [_, ..]) => {
            let (values, ty) = comparable(arguments.to_vec(), &format!("`{name}`"), true)?;
            let wanted = if name == "least" { Ordering::Less } else { Ordering::Greater };
            let gives = ty.clone();
            let shortcut = match ty {
                Type::Integer(_) | Type::Date | Type::Timestamp { .. } => Some(pick::<i64>(wanted)),
                Type::Decimal(..) => Some(pick::<i128>(wanted)),
                Type::Double => Some(pick::<f64>(wanted)),
                _ => None,
            };
            let operation = Operation::new(name, move |it| extreme(it, &ty, wanted));
            operation.shortcut(shortcut).call(values, gives)
        }
        ("nullif", [value, other]) => {
            let is_equal = compare("=", value.clone(), other.clone())?;
            let null = Expr::constant(Value::Null, value.ty.clone());
            let operands = [is_equal, null, value.clone()];
            Form::Case.of(operands, value.ty.clone())
        }
        ("typeof", [value]) => {
            let ty = value.ty.to_string();
            // It keeps its operand, which may be the query's only aggregate.
            Operation::new(&format!("typeof {ty}"), move |_| ok(&*ty))
                .call([is_null(value.clone())], VARCHAR)
        }
        _ => return Ok(None),
    }))
}

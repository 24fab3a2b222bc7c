//! Judges the casts that the planner will add to give values one type, as if they were written.

use arrow::datatypes::DataType;
use datafusion::common::utils::base_type;
use datafusion::error::Result;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use datafusion::logical_expr::{Case, Expr, ExprSchemable, LogicalPlan, Union};

use super::doubles::is_exact_constant;
use super::expression::{digits, read_digits, test};
use super::kind::Kind;
use super::operand::Operand;
use super::scope::{Scope, constant_text, passes_on};
use super::text;
use crate::bytes::{has_leaf, is_text};
use crate::reading::Form;

/// Has the text in `expr` that will be taken for a number fail, where it may be hex.
pub fn check_digits(expr: &mut Expr, scope: &Scope) -> Result<()> {
    let compared = match expr {
        // The digits of a date or a time are decimal, as in `20241001`.
        Expr::ScalarFunction(call) if !matches!(call.name(), "make_date" | "make_time") => {
            let types = taken_types(call, is_text, scope);
            let mut arguments = call.args.iter_mut().zip(&types);
            return arguments.try_for_each(|(value, to)| {
                let (from, kind) = (scope.data_type(value), |it: &Expr| scope.kind(it));
                before_cast(value, (&from, to), kind, scope)
            });
        }
        Expr::BinaryExpr(it) if test(it.op).is_some() => vec![&mut *it.left, &mut it.right],
        Expr::Between(it) => vec![&mut *it.expr, &mut it.low, &mut it.high],
        Expr::InList(it) => [&mut *it.expr].into_iter().chain(&mut it.list).collect(),
        Expr::Case(Case { expr: Some(value), when_then_expr, .. }) => {
            let tests = when_then_expr.iter_mut().map(|(when, _)| &mut **when);
            [&mut **value].into_iter().chain(tests).collect()
        }
        _ => return Ok(()),
    };
    if !scope.data_type(compared[0]).is_nested() {
        return Ok(());
    }
    check_compared(
        &mut Vec::from_iter(compared.into_iter().map(|it| Operand::new(it, scope))),
        scope,
    )
}

/// The same for lists, structs and maps that are compared. A comparison of plain values reads their digits itself.
pub fn check_compared(operands: &mut [Operand], scope: &Scope) -> Result<()> {
    if scope.exact.is_none() && operands.iter().any(|it| it.ty.is_nested()) {
        check_keys(operands, scope)
    } else {
        Ok(())
    }
}

/// The same for values of any type, which the planner will cast to one.
pub fn check_keys(operands: &mut [Operand], scope: &Scope) -> Result<()> {
    let types = Vec::from_iter(operands.iter().filter(|it| !it.is_exact).map(|it| it.ty.clone()));
    for Operand { expr, kind, ty, .. } in operands {
        if let Some(to) = types.iter().find(|to| digits(&Form::Cast).reaches(ty, to)) {
            before_cast(expr, (ty, to), |_| kind.clone(), scope)?;
        }
    }
    Ok(())
}

/// The planner reads any digits as decimal, so even a word that a written cast takes for hex must fail.
fn before_cast(
    value: &mut Expr,
    (from, to): (&DataType, &DataType),
    kind: impl FnOnce(&Expr) -> Kind,
    scope: &Scope,
) -> Result<()> {
    if !digits(&Form::Cast).reaches(from, to) || constant_text(value).is_some() {
        return Ok(());
    }
    let kind = kind(value);
    if kind.is_of_numbers() {
        return Ok(());
    }
    let is_cast = text::before_cast(value, &kind, scope)?.takes_decimals();
    read_digits(value, from, to, Form::Doubted { is_cast })
}

/// The types that a call will give its arguments. Empty, unless one of them has a value that passes `test`.
fn taken_types(call: &ScalarFunction, test: fn(&DataType) -> bool, scope: &Scope) -> Vec<DataType> {
    let given = call.args.iter().map(|it| Ok(it.to_field(&scope.schema)?.1));
    // Whatever is wrong with the call is reported by the analyser.
    let given = given.collect::<Result<Vec<_>>>().unwrap_or_default();
    if !given.iter().any(|it| has_leaf(it.data_type(), test)) {
        return Vec::new();
    }
    let taken = fields_with_udf(&given, &*call.func).unwrap_or_default();
    taken.iter().map(|it| it.data_type().clone()).collect()
}

/// [`Kind::Rounded`] wherever `expr` chooses among doubles, and one may be made of a number with more digits.
/// Otherwise [`Kind::Null`].
pub fn rounding(expr: &Expr, scope: &Scope) -> Kind {
    let of = |value: &Expr, to: &DataType| match is_exact(value, scope) {
        true => Kind::Null,
        false => rounding_to(&scope.data_type(value), to),
    };
    match expr {
        Expr::ScalarFunction(call) if passes_on(call.name()) => {
            let types = taken_types(call, DataType::is_floating, scope);
            let given = if call.name() == "nullif" { 1 } else { types.len() };
            Kind::any_of(call.args.iter().zip(&types).take(given).map(|(it, to)| of(it, to)))
        }
        Expr::Case(case) => {
            let results = case.when_then_expr.iter().map(|(_, result)| result);
            let results = results.chain(&case.else_expr);
            let mut types = results.clone().map(|it| scope.data_type(it));
            let to = types.find(|it| has_leaf(it, DataType::is_floating));
            Kind::any_of(to.iter().flat_map(|to| results.clone().map(|it| of(it, to))))
        }
        _ => Kind::Null,
    }
}

/// Likewise for the column at that place.
pub fn rounding_in_union(union: &Union, at: usize, scope: &Scope) -> Kind {
    let ty = |input: &LogicalPlan| input.schema().field(at).data_type().clone();
    let to = union.inputs.iter().map(|it| ty(it)).find(|it| has_leaf(it, DataType::is_floating));
    let Some(to) = to.filter(|_| scope.exact.is_none()) else { return Kind::Null };
    Kind::any_of(union.inputs.iter().map(|input| match &**input {
        LogicalPlan::Projection(select) if is_exact(&select.expr[at], scope) => Kind::Null,
        _ => rounding_to(&ty(input), &to),
    }))
}

/// Whether it is a constant that a double holds, or a list of such.
fn is_exact(value: &Expr, scope: &Scope) -> bool {
    match value {
        Expr::Alias(alias) => is_exact(&alias.expr, scope),
        Expr::ScalarFunction(call) if call.name() == "make_array" => {
            call.args.iter().all(|it| is_exact(it, scope))
        }
        _ => !value.any_column_refs() && is_exact_constant(value, scope),
    }
}

/// As [`rounding`], for any value of one type that is given another.
fn rounding_to(from: &DataType, to: &DataType) -> Kind {
    use DataType::{Decimal128, Decimal256, Int64, Struct, UInt64};
    match (base_type(from), base_type(to)) {
        (Struct(from), Struct(to)) => {
            let fields = from.iter().filter_map(|field| {
                let (_, its) = to.find(field.name())?;
                Some((field.name().clone(), rounding_to(field.data_type(), its.data_type())))
            });
            Some(Kind::Struct(fields.collect()))
                .filter(|all| all.has(|it| *it == Kind::Rounded))
                .unwrap_or(Kind::Null)
        }
        (_, to) if !to.is_floating() => Kind::Null,
        (Int64 | UInt64 | Decimal128(16.., _) | Decimal256(16.., _), _) => Kind::Rounded,
        (from, _) if is_text(&from) => Kind::Rounded,
        _ => Kind::Null,
    }
}

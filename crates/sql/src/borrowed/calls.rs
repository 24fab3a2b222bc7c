//! Writes out `if`, `count_if`, `max_by` and `min_by`.

use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::sql::sqlparser::ast::{
    Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Value, WindowSpec, WindowType,
};
use rebundle_model::Problem;

use super::filled;
use crate::errors::unsupported;
use crate::syntax::parts;

/// The aggregates that give their first argument, from the row that their second one picks.
pub const PICKING_BY: [&str; 4] = ["arg_max", "arg_min", "max_by", "min_by"];

pub fn write_out(expr: &mut Expr) -> ControlFlow<Problem> {
    let Expr::Function(call) = &*expr else { return Continue(()) };
    let name = parts(&call.name).join(".");
    let misused = |usage: &str| {
        let hint = format!("write `{name}({usage})`");
        Break(unsupported(format!("`{:.80}`", call.to_string()), &hint))
    };
    let is_scalar = call.over.is_none() && call.filter.is_none();
    let arguments = plain_arguments(call);
    *expr = match (name.as_str(), arguments.as_deref().unwrap_or_default()) {
        ("if", both @ [_, _]) if is_scalar => filled("CASE WHEN $1 THEN $2 END", both),
        ("if", all @ [_, _, _]) if is_scalar => filled("CASE WHEN $1 THEN $2 ELSE $3 END", all),
        ("if", _) => return misused("condition, value, otherwise"),
        ("count_if", one @ [_]) => {
            let mut sum = filled("sum(CASE $1 WHEN true THEN 1 WHEN false THEN 0 END)", one);
            let written = as_call(&mut sum);
            (written.filter, written.over) = (call.filter.clone(), call.over.clone());
            sum
        }
        ("count_if", _) => return misused("condition"),
        (name, [value, key]) if PICKING_BY.contains(&name) => pick(call, name, value, key)?,
        (name, _) if PICKING_BY.contains(&name) => return misused("value, key"),
        _ => return Continue(()),
    };
    Continue(())
}

/// A row counts only if it has both a value and a key.
fn pick(call: &Function, name: &str, value: &Expr, key: &Expr) -> ControlFlow<Problem, Expr> {
    let direction = if name.contains("max") { "DESC" } else { "ASC" };
    // A bare number would be a position.
    let key = match key {
        Expr::Value(it) if matches!(it.value, Value::Number(..)) => &filled("($1)", &[key]),
        _ => key,
    };
    let counts = match &call.filter {
        Some(filter) => filled("($1) AND $2 IS NOT NULL", &[filter, key]),
        None => filled("$1 IS NOT NULL", &[key]),
    };
    let parts = [value, key, &counts];
    match &call.over {
        None => Continue(filled(
            &format!("first_value($1 ORDER BY $2 {direction}) FILTER (WHERE $3) IGNORE NULLS"),
            &parts,
        )),
        Some(WindowType::WindowSpec(WindowSpec {
            window_name: None,
            partition_by,
            order_by,
            window_frame: None,
        })) if order_by.is_empty() => {
            let template = format!(
                "first_value(CASE WHEN $3 THEN $1 END) IGNORE NULLS OVER (ORDER BY $2 {direction} \
                 ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)"
            );
            let mut first = filled(&template, &parts);
            if let Some(WindowType::WindowSpec(window)) = &mut as_call(&mut first).over {
                window.partition_by = partition_by.clone();
            }
            Continue(first)
        }
        Some(_) => Break(unsupported(
            format!("`{name}` over a window that has a name, an order or a frame"),
            "write `OVER (PARTITION BY ...)`, or `last_value(x) OVER (... ORDER BY key)`",
        )),
    }
}

/// None if the call has any clause but `FILTER` and `OVER`.
fn plain_arguments(call: &Function) -> Option<Vec<&Expr>> {
    let FunctionArguments::List(list) = &call.args else { return None };
    let is_plain = call.parameters == FunctionArguments::None
        && call.within_group.is_empty()
        && call.null_treatment.is_none()
        && list.duplicate_treatment.is_none()
        && list.clauses.is_empty();
    is_plain.then(|| list.args.iter().map(unnamed).collect())?
}

pub fn unnamed(argument: &FunctionArg) -> Option<&Expr> {
    match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
        _ => None,
    }
}

fn as_call(expr: &mut Expr) -> &mut Function {
    let Expr::Function(call) = expr else { unreachable!("its template is a call") };
    call
}

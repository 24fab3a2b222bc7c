//! Refuses uses of allowed syntax that DataFusion gets wrong, and that the plan would not show.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, JoinConstraint, JoinOperator, SelectItem, SetExpr, SetOperator,
    SetQuantifier, TableFactor, Visitor,
};
use rebundle_model::Problem;

use crate::errors::refuse_if;
use crate::visit::read;

pub fn survey(statement: &ast::Statement) -> Result<(), Problem> {
    read(statement, &mut Survey).break_value().map_or(Ok(()), Err)
}

struct Survey;

impl Visitor for Survey {
    type Break = Problem;

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<Problem> {
        check_set_operations(&query.body)
    }

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<Problem> {
        for item in &select.projection {
            refuse_if(
                matches!(item, SelectItem::ExprWithAlias { alias, .. } if alias.quote_style.is_none()
                    && ["isnull", "notnull"].contains(&&*alias.value.to_lowercase())),
                "ISNULL or NOTNULL after a value",
                "write IS NULL or IS NOT NULL; as a name it goes in double quotes",
            )?;
        }
        select.from.iter().try_for_each(check_joins)
    }

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<Problem> {
        check_shift(expr)?;
        check_number(expr)
    }
}

/// DataFusion plans these as joins, which do not count how often a row repeats.
fn check_set_operations(body: &SetExpr) -> ControlFlow<Problem> {
    let SetExpr::SetOperation { left, op, set_quantifier, right } = body else {
        return ControlFlow::Continue(());
    };
    refuse_if(
        *op != SetOperator::Union && *set_quantifier == SetQuantifier::All,
        format!("{op} ALL"),
        "leave out ALL; to keep repeated rows apart, number them with `row_number()`",
    )?;
    check_set_operations(left)?;
    check_set_operations(right)
}

/// A `USING` column should have the key of whichever side has a row. DataFusion takes the left side's.
fn check_joins(tables: &ast::TableWithJoins) -> ControlFlow<Problem> {
    use JoinOperator::{FullOuter, Right, RightOuter};
    for join in &tables.joins {
        if let Right(on) | RightOuter(on) | FullOuter(on) = &join.join_operator {
            refuse_if(
                matches!(on, JoinConstraint::Using(_) | JoinConstraint::Natural),
                "RIGHT and FULL JOIN with USING or NATURAL",
                "join with ON, and select `coalesce(a.key, b.key)`",
            )?;
        }
    }
    let mut relations = tables.joins.iter().map(|join| &join.relation).chain([&tables.relation]);
    relations.try_for_each(|relation| match relation {
        TableFactor::NestedJoin { table_with_joins, .. } => check_joins(table_with_joins),
        _ => ControlFlow::Continue(()),
    })
}

/// `x >> 8 & 255` would be read as `x >> (8 & 255)`, as it is in no other language.
fn check_shift(expr: &ast::Expr) -> ControlFlow<Problem> {
    use BinaryOperator::{BitwiseAnd, PGBitwiseShiftLeft, PGBitwiseShiftRight, Xor};
    let is_unclear = matches!(expr,
        ast::Expr::BinaryOp { op: PGBitwiseShiftLeft | PGBitwiseShiftRight, right, .. }
            if matches!(**right, ast::Expr::BinaryOp { op: BitwiseAnd | Xor, .. }));
    refuse_if(is_unclear, "`&` or XOR right after a shift", "add brackets, as in `(x >> 8) & 255`")
}

/// DataFusion reads a whole number that fits no 64-bit type as the nearest double.
fn check_number(expr: &ast::Expr) -> ControlFlow<Problem> {
    let (sign, literal) = match expr {
        ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr } => ("-", &**expr),
        other => ("", other),
    };
    let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }) = literal
    else {
        return ControlFlow::Continue(());
    };
    let number = format!("{sign}{}", digits.replace('_', ""));
    let is_whole = digits.bytes().all(|byte| byte.is_ascii_digit() || byte == b'_');
    refuse_if(
        is_whole && number.parse::<i64>().is_err() && number.parse::<u64>().is_err(),
        format!("the bare number {number:.80}, which has over 64 bits"),
        &format!("write `'{number:.80}'::DECIMAL(38, 0)`, or add `.0` for the nearest double"),
    )
}

//! Lets an output beside `unnest` have an input's name, as in `SELECT x::INT AS x, unnest(l) AS i`.
//!
//! DataFusion computes such an item before it unnests, next to every column that the list reads, and
//! so finds two of one name. An item that mentions the `unnest` is computed after it.

use std::collections::HashSet;
use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, GroupByExpr, Select, SelectItem, Statement, Value, VisitorMut,
};

use super::cast_names::only_when;
use crate::syntax::{column_name, has_cast, is_subquery};
use crate::visit::{change, visit_expressions};

pub fn defer_shadowing(query: &mut Statement) {
    let ControlFlow::Continue(()) = change(query, &mut Lists);
}

struct Lists;

impl VisitorMut for Lists {
    type Break = Infallible;

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        // These may name an output, and could not hold an `unnest`.
        let is_plain = matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty())
            && select.having.is_none()
            && select.qualify.is_none();
        // One with a name is of a list, and not of a struct.
        let unnest = select.projection.iter().find_map(|item| match item {
            SelectItem::ExprWithAlias { expr, .. } if !has(expr, is_subquery) => {
                find(expr, is_unnest)
            }
            _ => None,
        });
        if let Some(unnest) = unnest.filter(|_| is_plain) {
            defer(&mut select.projection, &unnest);
        }
        ControlFlow::Continue(())
    }
}

fn defer(items: &mut [SelectItem], unnest: &Expr) {
    let mut read = HashSet::new();
    for item in &*items {
        let _ = visit_expressions(item, |expr| {
            read.extend(column_name(expr));
            ControlFlow::<()>::Continue(())
        });
    }
    for item in items {
        let SelectItem::ExprWithAlias { expr, alias } = item else { continue };
        let name = alias.value.to_lowercase();
        let is_itself = !has_cast(expr) && column_name(expr).as_ref() == Some(&name);
        if read.contains(&name) && !is_itself && !has(expr, is_unnest) && !has(expr, is_subquery) {
            let always = Expr::BinaryOp {
                left: Box::new(Expr::value(Value::Boolean(true))),
                op: BinaryOperator::Or,
                right: Box::new(Expr::IsNull(Box::new(unnest.clone()))),
            };
            only_when(expr, always);
        }
    }
}

pub fn is_unnest(expr: &Expr) -> bool {
    matches!(expr, Expr::Function(call) if call.name.to_string().to_lowercase().starts_with("unnest"))
}

fn has(expr: &Expr, test: fn(&Expr) -> bool) -> bool {
    find(expr, test).is_some()
}

/// The outermost part of `expr` that passes `test`.
fn find(expr: &Expr, test: fn(&Expr) -> bool) -> Option<Expr> {
    let visit = |it: &Expr| {
        if test(it) { ControlFlow::Break(it.clone()) } else { ControlFlow::Continue(()) }
    };
    visit_expressions(expr, visit).break_value()
}

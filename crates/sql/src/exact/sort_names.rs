//! Makes `ORDER BY x` sort by the output `x`, when another output is the input's `x`.
//!
//! DataFusion looks for a sort key among the SELECT list's expressions before their names. So it
//! takes `x AS y`, or the group key `x::DATE AS y`, for `x`. Such an item is disguised.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Query, SelectItem, SetExpr, Statement, TableFactor, TableWithJoins, VisitorMut,
};

use super::cast_names::disguise;
use super::sort_inputs::is_grouped;
use crate::visit::change;

pub fn disguise_shadowed(query: &mut Statement) {
    let ControlFlow::Continue(()) = change(query, &mut Sorted);
}

struct Sorted;

impl VisitorMut for Sorted {
    type Break = Infallible;

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        if query.order_by.is_some() {
            in_body(&mut query.body);
        }
        ControlFlow::Continue(())
    }
}

fn in_body(body: &mut SetExpr) {
    let select = match body {
        SetExpr::Select(select) => select,
        SetExpr::Query(inner) => return in_body(&mut inner.body),
        _ => return,
    };
    let alias = |item: &SelectItem| match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(alias.value.to_lowercase()),
        _ => None,
    };
    let aliases: Vec<_> = select.projection.iter().map(alias).collect();
    let is_grouped = is_grouped(select);
    let all_named = select.from.iter().all(are_named);
    for (item, own) in select.projection.iter_mut().zip(&aliases) {
        let expr = match item {
            SelectItem::ExprWithAlias { expr, .. } => expr,
            SelectItem::UnnamedExpr(expr) if has_cast(expr) => expr,
            _ => continue,
        };
        // A column of a table that has a name is told apart by it.
        let is_mistaken = if has_cast(expr) { is_grouped } else { !all_named };
        let name = column_name(expr);
        if is_mistaken && name.is_some() && name != *own && aliases.contains(&name) {
            disguise(expr, "shadowed".into());
        }
    }
}

fn are_named(from: &TableWithJoins) -> bool {
    let joined = from.joins.iter().map(|join| &join.relation);
    joined.chain([&from.relation]).all(|table| {
        matches!(table, TableFactor::Table { .. } | TableFactor::Derived { alias: Some(_), .. })
    })
}

pub fn has_cast(expr: &Expr) -> bool {
    match expr {
        Expr::Nested(inner) => has_cast(inner),
        _ => matches!(expr, Expr::Cast { .. }),
    }
}

/// The column that it is, but for casts.
pub fn column_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Identifier(name) => Some(name.value.to_lowercase()),
        Expr::CompoundIdentifier(parts) => Some(parts.last()?.value.to_lowercase()),
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } => column_name(inner),
        _ => None,
    }
}

//! Keeps a sort key from being taken for an output that differs from it in a cast or in brackets.
//!
//! DataFusion knows an aggregate, a window or a group key by its text without those. So
//! `ORDER BY sum(x)` would sort by the output `sum(x)::TEXT`, and `ORDER BY t` by the group key
//! `t::DATE`. Such an output is disguised.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, Ident, OrderBy, OrderByKind, Query, SelectItem, Statement, Value, VisitMut,
    VisitorMut, visit_expressions, visit_expressions_mut,
};

use super::cast_names::{disguise, drop_qualifiers, outline, spans_rows};
use super::sort_inputs::{is_grouped, outputs, sole_select, spelling};
use super::unnest_names::is_subquery;

/// Gives whether there was one.
pub fn disguise_lookalikes(query: &mut Statement) -> bool {
    let mut sorts = Sorts { disguised: false };
    let Continue(()) = query.visit(&mut sorts);
    sorts.disguised
}

struct Sorts {
    disguised: bool,
}

impl VisitorMut for Sorts {
    type Break = Infallible;

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        let (Some(select), Some(OrderBy { kind: OrderByKind::Expressions(keys), .. })) =
            (sole_select(&mut query.body), &query.order_by)
        else {
            return Continue(());
        };
        let names = outputs(select).into_iter().map(|(name, _)| Expr::Identifier(name.clone()));
        let names: Vec<_> = names.map(|name| spelling(&name)).collect();
        let mut parts = Parts {
            outputs: select
                .projection
                .iter_mut()
                .filter_map(expression)
                .map(|it| form(it))
                .collect(),
            group_keys: match &select.group_by {
                GroupByExpr::Expressions(keys, _) => keys.iter().map(form).collect(),
                GroupByExpr::All(_) => Vec::new(),
            },
            outlines: BTreeSet::new(),
        };
        for key in keys.iter().filter(|key| !names.contains(&spelling(&key.expr))) {
            form(&key.expr).visit(&mut parts)?;
        }
        let is_grouped = is_grouped(select);
        for item in &mut select.projection {
            let Some(expr) = expression(item) else { continue };
            let find_call = |it: &Expr| if spans_rows(it) { Break(()) } else { Continue(()) };
            if !parts.outlines.contains(&outline(expr, false))
                || !is_grouped && visit_expressions(&*expr, find_call).is_continue()
            {
                continue;
            }
            let text = expr.to_string();
            disguise(expr, "lookalike".into());
            if let SelectItem::UnnamedExpr(expr) = item {
                let alias = Ident::with_quote('"', text);
                *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
            }
            self.disguised = true;
        }
        Continue(())
    }
}

fn expression(item: &mut SelectItem) -> Option<&mut Expr> {
    match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    }
}

/// Equal for two spellings of one expression.
fn form(expr: &Expr) -> Expr {
    let mut expr = expr.clone();
    let Continue(()) = visit_expressions_mut(&mut expr, |part| {
        drop_qualifiers(part);
        Continue::<Infallible>(())
    });
    spelling(&expr)
}

/// Gathers the parts of sort keys that DataFusion looks for by their text.
struct Parts {
    outputs: Vec<Expr>,
    group_keys: Vec<Expr>,
    outlines: BTreeSet<String>,
}

impl VisitorMut for Parts {
    type Break = Infallible;

    fn pre_visit_expr(&mut self, part: &mut Expr) -> ControlFlow<Infallible> {
        let is_output = self.outputs.contains(part);
        if !is_output && !matches!(part, Expr::Cast { .. } | Expr::Value(_)) {
            self.outlines.insert(outline(part, false));
        }
        // Each of these is one column by then.
        if is_output || self.group_keys.contains(part) || spans_rows(part) || is_subquery(part) {
            *part = Expr::value(Value::Null);
        }
        Continue(())
    }
}

//! Settles an expression in an `ORDER BY` that follows a set operation or a finished query in brackets.
//!
//! DataFusion sees only the outputs there. Other engines also look inside, so that
//! `SELECT -x AS x ... UNION ALL ... ORDER BY -x` sorts by the output, and not by its negation.

use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::sql::sqlparser::ast::{
    Expr, OrderBy, OrderByKind, Query, Select, SelectItem, SetExpr, Statement, VisitorMut,
};
use rebundle_model::Problem;

use super::sort_inputs::{has_outside_calls, hiding, outputs, sole_select, spelling};
use crate::errors::unsupported;
use crate::visit::change;

pub fn settle(query: &mut Statement) -> Result<(), Problem> {
    change(query, &mut OuterSorts).break_value().map_or(Ok(()), Err)
}

struct OuterSorts;

impl VisitorMut for OuterSorts {
    type Break = Problem;

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Problem> {
        let (None, Some(OrderBy { kind: OrderByKind::Expressions(keys), .. })) =
            (sole_select(&mut query.body), &mut query.order_by)
        else {
            return Continue(());
        };
        let arms = arms(&query.body);
        let Some(&Some(first)) = arms.first() else { return Continue(()) };
        for key in keys.iter_mut().map(|key| &mut key.expr) {
            let written = spelling(key);
            if matches!(written, Expr::Identifier(_) | Expr::Value(_)) {
                continue;
            }
            let repeated = |arm| outputs(arm).into_iter().find(|(_, it)| spelling(it) == written);
            if let Some((name, _)) = repeated(first) {
                *key = Expr::Identifier(name.clone());
                continue;
            }
            let is_unclear = match arms[..] {
                [_] => hiding(first).iter().any(|(name, _)| has_outside_calls(key, name)),
                _ => arms
                    .iter()
                    .flatten()
                    .flat_map(|it| &it.projection)
                    .any(|it| is_item(it, &written)),
            };
            if is_unclear {
                return Break(unsupported(
                    format!(
                        "`ORDER BY {key}`, which may mean the inputs or the outputs of the query before it,"
                    ),
                    "sort by an output's bare name, or write `SELECT * FROM (...) ORDER BY ...`",
                ));
            }
        }
        Continue(())
    }
}

fn is_item(item: &SelectItem, written: &Expr) -> bool {
    matches!(item, SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }
        if spelling(expr) == *written)
}

/// From left to right. None for `VALUES`.
fn arms(body: &SetExpr) -> Vec<Option<&Select>> {
    match body {
        SetExpr::Select(select) => vec![Some(select)],
        SetExpr::Query(inner) => arms(&inner.body),
        SetExpr::SetOperation { left, right, .. } => [arms(left), arms(right)].concat(),
        _ => vec![None],
    }
}

//! Binds an `ORDER BY` that follows a set operation, or a finished query in brackets.
//!
//! DataFusion sees only the outputs there. Other engines also look inside, so that
//! `SELECT -x AS x ... UNION ALL ... ORDER BY -x` sorts by the output, and not by its negation.

use datafusion::error::Result;
use datafusion::sql::sqlparser::ast::{
    Expr, Ident, OrderByExpr, Select, SelectItem, SetExpr, TableAlias,
};
use itertools::Itertools;

use super::Binder;
use super::expressions::has_part;
use super::select::Output;
use crate::errors::refuse;
use crate::syntax::{normal, path, spans_rows};

impl Binder<'_> {
    pub(super) fn sorted_body(
        &mut self,
        body: &mut SetExpr,
        keys: &mut [OrderByExpr],
        itself: Option<&TableAlias>,
    ) -> Result<Vec<Output>> {
        let (arms, mut computed) = (arms(body), Vec::new());
        for OrderByExpr { expr: key, .. } in keys {
            let written = self.types.spelling(key);
            let repeated =
                |arm: &Option<_>| items((*arm)?).find(|(_, it)| self.types.spelling(it) == written);
            if matches!(written, Expr::Identifier(_) | Expr::Value(_)) {
                *key = written;
            } else if let Some((Some(name), _)) = repeated(&arms[0]) {
                *key = Expr::Identifier(name.clone());
            } else if arms.len() > 1 && arms.iter().any(|arm| repeated(arm).is_some()) {
                return unclear(key);
            } else {
                computed.push(key);
            }
        }
        let is_one_select = matches!(arms[..], [Some(_)]);
        let outputs = self.body(body, itself)?;
        let hides_input = |expr: &Expr| {
            let name = path(expr).first().map(normal);
            name.is_some()
                && outputs.iter().any(|it| it.name == name && (it.table.is_none() || it.is_merged))
        };
        for key in computed {
            if is_one_select && has_part(key, spans_rows, hides_input) {
                return unclear(key);
            }
            let scope = self.scope_of(&outputs);
            self.within(scope, |binder| binder.bind(key))?;
        }
        Ok(outputs)
    }
}

fn unclear<T>(key: &Expr) -> Result<T> {
    refuse(
        format!(
            "`ORDER BY {key}`, which may mean the inputs or the outputs of the query before it,"
        ),
        "sort by an output's bare name, or write `SELECT * FROM (...) ORDER BY ...`",
    )
}

/// Each with its alias.
fn items(select: &Select) -> impl Iterator<Item = (Option<&Ident>, &Expr)> {
    select.projection.iter().flat_map(|item| match item {
        SelectItem::UnnamedExpr(expr) => vec![(None, expr)],
        SelectItem::ExprWithAlias { expr, alias } => vec![(Some(alias), expr)],
        SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options) => {
            let replaced = options.opt_replace.iter().flat_map(|it| &it.items);
            replaced.map(|it| (Some(&it.column_name), &it.expr)).unique_by(|it| it.0).collect()
        }
        _ => Vec::new(),
    })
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

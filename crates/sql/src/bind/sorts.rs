//! Binds `ORDER BY`. A bare name means an output first, and a name in an expression an input.
//!
//! DataFusion looks for a sort key among the outputs by its text, without casts or brackets. So it
//! is given a sort that sees only columns:
//!
//! ```sql
//! SELECT x, y + 1 AS __sort_key_0 FROM t |> SELECT * |> ORDER BY __sort_key_0
//! |> SELECT * EXCLUDE (__sort_key_0)
//! ```

use std::mem;

use datafusion::error::Result;
use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, GroupByExpr, Ident, OrderBy, OrderByExpr, OrderByKind, PipeOperator, Query,
    Select, SelectItem, SetExpr, Value,
};
use itertools::Itertools;

use super::Binder;
use super::expressions::{Next, Part, has_part, top_down};
use super::scope::{owners, qualifier};
use super::select::{Output, called, is_aggregate};
use crate::errors::refuse;
use crate::syntax::{
    excluding, is_grouped, is_subquery, normal, path, plain_query, quoted, spans_rows, unbracketed,
};

/// How the name of a [`Hidden`] output starts.
pub const HIDDEN: &str = "__sort_key_";

/// An output that only a sort reads.
pub struct Hidden {
    /// Each further line has a bare name in it that is both an input's and another output's.
    alias: Ident,
    expr: Expr,
}

pub fn keys(order: &mut Option<OrderBy>) -> &mut [OrderByExpr] {
    match order {
        Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) => keys,
        _ => &mut [],
    }
}

impl Binder<'_> {
    /// Leaves keys that read only outputs, and gives the hidden outputs that this takes.
    pub(super) fn sort_keys(
        &mut self,
        select: &Select,
        outputs: &[Output],
        keys: &mut [OrderByExpr],
    ) -> Result<Vec<Hidden>> {
        let (mut hidden, mut last_position) = (Vec::new(), 0);
        for OrderByExpr { expr: key, .. } in keys {
            *key = unbracketed(key).clone();
            match key {
                Expr::Value(position) => {
                    last_position = last_position.max(position.to_string().parse().unwrap_or(0))
                }
                Expr::Identifier(name) if called(outputs, &normal(name)).is_some() => {}
                _ => self.hide_inputs(key, select, outputs, &mut hidden)?,
            }
        }
        if last_position > outputs.len() && !hidden.is_empty() {
            return refuse(
                format!("position {last_position}, which is outside the SELECT list"),
                "name the column",
            );
        }
        Ok(hidden)
    }

    fn hide_inputs(
        &mut self,
        key: &mut Expr,
        select: &Select,
        outputs: &[Output],
        hidden: &mut Vec<Hidden>,
    ) -> Result<()> {
        top_down(key, &mut |part| {
            let part = match part {
                Part::Query(query) => return self.bind(query).map(|()| Next::Skip),
                Part::Expr(part) => part,
            };
            if has_part(part, spans_rows, |it| self.means_output(it, select, outputs)) {
                return Ok(Next::Enter);
            }
            let written = part.clone();
            self.bind(part)?;
            let is_passed = |name: &Expr| {
                self.input(name).is_some_and(|(table, name)| {
                    called(outputs, &name).is_some_and(|it| it.table == Some(table.id))
                })
            };
            let reads_input = |it: &Expr| {
                spans_rows(it) || is_subquery(it) || !path(it).is_empty() && !is_passed(it)
            };
            let mut same = outputs
                .iter()
                .filter(|it| it.expr.as_deref() == Some(part))
                .flat_map(|it| &it.name);
            if let Some(name) =
                same.find(|name| called(outputs, name).is_some() && !matches!(part, Expr::Value(_)))
            {
                *part = Expr::Identifier(quoted(name));
            } else if has_part(part, |_| false, reads_input) {
                let is_read = |name: &&String| {
                    has_part(
                        &written,
                        is_aggregate,
                        |it| matches!(path(it), [it] if normal(it) == **name),
                    )
                };
                let unclear = outputs
                    .iter()
                    .filter(|it| it.table.is_none())
                    .flat_map(|it| &it.name)
                    .filter(is_read);
                let alias = quoted(
                    [&format!("{HIDDEN}{}", hidden.len())].into_iter().chain(unclear).join("\n"),
                );
                let expr = mem::replace(part, Expr::Identifier(alias.clone()));
                hidden.push(Hidden { alias, expr });
            }
            Ok(Next::Skip)
        })
    }

    /// Whether `expr` is a name that no input answers to, and an output may.
    fn means_output(&self, expr: &Expr, select: &Select, outputs: &[Output]) -> bool {
        let names = path(expr).iter().map(normal).collect_vec();
        if names.is_empty() || self.scopes.iter().any(|it| qualifier(it, &names).is_some()) {
            return false;
        }
        let name = &names[0];
        let inputs = owners(self.nearest(), name).len();
        let Some(output) = called(outputs, name) else {
            // As in `ORDER BY "count(*)"`.
            return inputs == 0
                && name.contains(['(', ' '])
                && outputs.iter().any(|it| it.name.is_none());
        };
        // `DISTINCT` does not count: DuckDB still sorts by the input, from any one of the equal rows.
        let has_groups =
            is_grouped(select) || has_part(&select.projection, |_| false, is_aggregate);
        let is_gone = has_groups && output.table.is_none() && is_only_aggregated(select, name);
        inputs != 1 || is_gone
    }
}

/// Such an input is gone once rows are merged.
pub fn is_only_aggregated(select: &Select, input: &str) -> bool {
    let reads = |it: &Expr| path(it).iter().any(|it| normal(it) == input);
    !has_part(&select.projection, spans_rows, reads)
        && !has_part(&select.group_by, spans_rows, reads)
}

/// Takes a query whose keys are bound.
pub fn write_as_pipes(query: &mut Query, hidden: Vec<Hidden>) {
    let all_but = |hidden: &[Hidden]| PipeOperator::Select {
        exprs: vec![SelectItem::Wildcard(excluding(hidden.iter().map(|it| it.alias.clone())))],
    };
    for pipe in mem::take(&mut query.pipe_operators) {
        query
            .pipe_operators
            .extend(matches!(pipe, PipeOperator::OrderBy { .. }).then(|| all_but(&[])));
        query.pipe_operators.push(pipe);
    }
    let exprs = keys(&mut query.order_by).to_vec();
    if exprs.is_empty()
        || query.body.as_select().is_some_and(|it| matches!(it.distinct, Some(Distinct::On(_))))
    {
        return;
    }
    let mut sorted = plain_query();
    mem::swap(&mut sorted.body, &mut query.body);
    sorted.pipe_operators = vec![all_but(&[]), PipeOperator::OrderBy { exprs }];
    if let SetExpr::Select(select) = &mut *sorted.body
        && !hidden.is_empty()
    {
        sorted.pipe_operators.push(all_but(&hidden));
        let items = hidden
            .into_iter()
            .map(|Hidden { alias, expr }| SelectItem::ExprWithAlias { expr, alias });
        select.projection.extend(items);
    }
    (*query.body, query.order_by) = (SetExpr::Query(sorted), None);
}

/// `GROUP BY ALL` would group by the `hidden` outputs too.
pub fn pin_groups(group_by: &mut GroupByExpr, outputs: &[Output], hidden: &[Hidden]) {
    let is_key = |expr: &Expr| !has_part(expr, |_| false, is_aggregate);
    if matches!(group_by, GroupByExpr::All(_)) && hidden.iter().any(|it| is_key(&it.expr)) {
        let keys = outputs.iter().positions(|it| it.expr.as_deref().is_none_or(is_key));
        let keys = keys.map(|at| Expr::value(Value::Number((at + 1).to_string(), false)));
        *group_by = GroupByExpr::Expressions(keys.collect(), Vec::new());
    }
}
